//! Serves the binary client protocol on one connection, with no task per request.
//!
//! # Invariant
//!
//! Input and payloads count against the token's budget for requests, and output against that for
//! responses. Otherwise clients that send without reading could exhaust the node's memory.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use cellswarm_api::Scope;
use cellswarm_api::frame::{
    MAX_IN_FLIGHT_REQUESTS, RequestCodec, RequestFrame, ResponseCodec, compute_write_pause,
};
use cellswarm_api::headers::MAX_TIMEOUT_MS;
use cellswarm_control::{Call, Control, Credential, Deadline, Reservation};
use cellswarm_node::TaggedResult;
use cellswarm_protocol::{OfferedCall, Precheck};
use cellswarm_types::{CellError, CellName, CellResult, ErrorCode, Operation, Request};
use futures_util::future::{Fuse, FusedFuture, FutureExt};
use slab::Slab;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::http::{create_deadline, to_status_code};
use crate::state::ServerState;
use crate::timed_socket::get_input_age;

const READ_BUFFER_BYTES: usize = 2 << 10;
/// A connection may use this much in each direction without reserving any of its budget.
const UNRESERVED_BYTES: usize = 4 * READ_BUFFER_BYTES;
/// Requests are not read while this many response bytes are unsent.
const BACKPRESSURE_BYTES: usize = 64 << 10;
/// This many response bytes fill a packet, so they do not wait for the end of a pause.
const FULL_PACKET_BYTES: usize = 1300;
const MAX_RESULTS_PER_BATCH: usize = 32;
/// A connection's calls are prechecked for this long after one was refused.
const PRECHECK_DURATION: Duration = Duration::from_secs(1);
/// The system calls for a few refusals cost more than the refusals, so an overloaded node reads a
/// prechecked connection only at this interval.
const OVERLOAD_READ_PAUSE: Duration = Duration::from_millis(80);
/// The input that one precheck covers, unless a single frame is longer.
const MAX_PRECHECKED_BYTES: usize = 64 << 10;
/// A read within this time of the previous input has waited too briefly to justify a system call.
const MIN_MEASURED_INPUT_AGE: Duration = Duration::from_millis(100);

pub struct Session {
    state: Arc<ServerState>,
    credential: Arc<Credential>,
    is_audited: bool,
    socket: RawFd,
    input: Vec<u8>,
    /// All of `input` had reached the socket by this time, from which its timeouts count.
    input_time: Instant,
    output: Vec<u8>,
    response_codec: ResponseCodec,
    /// Indexed by the tag that is passed to the node.
    requests: Slab<PendingRequest>,
    payload_bytes: usize,
    request_memory: Reservation,
    response_memory: Reservation,
    last_latency: Duration,
    precheck_end_time: Instant,
    /// Holds at most one result for each entry of `requests`.
    results: mpsc::UnboundedReceiver<TaggedResult>,
    result_sender: mpsc::UnboundedSender<TaggedResult>,
}

struct PendingRequest {
    client_tag: u32,
    payload_bytes: usize,
    start_time: Instant,
}

impl Session {
    pub fn new(
        state: Arc<ServerState>,
        credential: Arc<Credential>,
        is_audited: bool,
        socket: RawFd,
    ) -> Self {
        let (result_sender, results) = mpsc::unbounded_channel();
        let memory = credential.memory.create_share();
        Self {
            state,
            credential,
            is_audited,
            socket,
            input: Vec::new(),
            input_time: Instant::now(),
            output: Vec::new(),
            response_codec: ResponseCodec::default(),
            requests: Slab::new(),
            payload_bytes: 0,
            request_memory: memory.requests.create_reservation(UNRESERVED_BYTES),
            response_memory: memory.responses.create_reservation(UNRESERVED_BYTES),
            last_latency: Duration::ZERO,
            precheck_end_time: Instant::now(),
            results,
            result_sender,
        }
    }

    /// Returns when the client has closed its side or the node stops, and every request is answered.
    pub async fn serve_connection(mut self, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut shutdown = std::pin::pin!(self.state.shutdown.clone().cancelled_owned());
        let mut request_codec = RequestCodec::default();
        let mut results = Vec::new();
        let (mut is_open, mut needs_flush) = (true, false);
        let mut write_pause = std::pin::pin!(Fuse::terminated());
        let mut read_pause = std::pin::pin!(Fuse::terminated());
        let mut precheck = std::pin::pin!(Fuse::terminated());
        while is_open || needs_flush || !self.requests.is_empty() || !precheck.is_terminated() {
            let can_read = is_open
                && self.can_accept_request()
                && read_pause.is_terminated()
                && precheck.is_terminated();
            let can_write = write_pause.is_terminated() || self.output.len() >= FULL_PACKET_BYTES;
            self.input.reserve(if can_read { READ_BUFFER_BYTES } else { 0 });
            tokio::select! {
                biased;
                _ = self.results.recv_many(&mut results, MAX_RESULTS_PER_BATCH) => {
                    let now = Instant::now();
                    results.drain(..).for_each(|(tag, result)| self.queue_response(now, tag, result));
                }
                is_flushed = write_or_flush(&mut writer, &mut self.output), if needs_flush && can_write => {
                    needs_flush = !is_flushed?;
                    if !needs_flush && let Some(pause) = compute_write_pause(self.last_latency) {
                        write_pause.set(tokio::time::sleep(pause).fuse());
                    }
                }
                () = &mut write_pause => {}
                () = &mut read_pause => {}
                result = &mut precheck => {
                    let result: Option<Precheck> = result;
                    if result.as_ref().is_some_and(|result| result.is_node_saturated)
                        && self.input.len() < MAX_PRECHECKED_BYTES / 2
                    {
                        read_pause.set(tokio::time::sleep(OVERLOAD_READ_PAUSE).fuse());
                    }
                    self.start_requests(&mut request_codec, result)?;
                }
                () = &mut shutdown, if is_open => is_open = false,
                length = reader.read_buf(&mut self.input), if can_read => {
                    is_open = length? > 0;
                    if self.needs_precheck() {
                        self.read_available_input(&mut reader)?;
                    }
                    self.record_input_time();
                }
            }
            if precheck.is_terminated() && !self.input.is_empty() {
                if !(self.needs_precheck() && self.can_hold_input()) {
                    self.start_requests(&mut request_codec, None)?;
                } else if let Some(calls) = self.list_offered_calls(&request_codec)? {
                    let control = self.state.control.clone();
                    precheck.set(async move { control.node().precheck_calls(calls).await }.fuse());
                }
            }
            self.update_request_memory()?;
            needs_flush |= !self.output.is_empty();
        }
        writer.shutdown().await
    }

    fn record_input_time(&mut self) {
        let now = Instant::now();
        let may_have_waited = now - self.input_time >= MIN_MEASURED_INPUT_AGE;
        let age = if may_have_waited { get_input_age(self.socket) } else { Duration::ZERO };
        self.input_time = now.checked_sub(age).unwrap_or(now);
    }

    fn can_accept_request(&mut self) -> bool {
        self.response_memory.try_resize(self.output.len())
            && self.requests.len() < MAX_IN_FLIGHT_REQUESTS
            && self.output.len() < BACKPRESSURE_BYTES
    }

    fn needs_precheck(&self) -> bool {
        Instant::now() < self.precheck_end_time
    }

    /// Reads what has already arrived, as far as the token's budget allows.
    fn read_available_input(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        while self.input.len() < MAX_PRECHECKED_BYTES
            && self.reserve_request_bytes(self.input.len())
        {
            self.input.reserve(self.input.len());
            let Some(1..) = reader.read_buf(&mut self.input).now_or_never().transpose()? else {
                break;
            };
        }
        Ok(())
    }

    /// Returns the complete requests in `input`, or `None` if none can start.
    fn list_offered_calls(&mut self, codec: &RequestCodec) -> io::Result<Option<Vec<OfferedCall>>> {
        if !self.can_accept_request() {
            return Ok(None);
        }
        let (mut codec, mut remainder, mut calls) = (codec.clone(), &self.input[..], Vec::new());
        while self.requests.len() + calls.len() < MAX_IN_FLIGHT_REQUESTS
            && let Some(frame) = codec.decode_frame(&mut remainder).map_err(io::Error::other)?
        {
            let sender = frame.message_id.map_or(0, |id| id.sender.0);
            calls.push(OfferedCall { cell: CellName::compute_id(frame.cell), sender });
        }
        Ok(Some(calls).filter(|calls| !calls.is_empty()))
    }

    /// Starts or refuses the requests that `precheck` covers. Without one, starts the complete
    /// requests in `input`, as far as the limits allow.
    fn start_requests(
        &mut self,
        codec: &mut RequestCodec,
        precheck: Option<Precheck>,
    ) -> io::Result<()> {
        let mut input = std::mem::take(&mut self.input);
        let (mut remainder, start_time) = (&input[..], Instant::now());
        if let Some(Precheck { is_accepted, refusal, .. }) = precheck {
            let mut refusal_count = 0;
            for is_accepted in is_accepted {
                let frame = codec.decode_frame(&mut remainder).ok().flatten();
                let frame = frame.expect("a prechecked frame has been decoded before");
                if is_accepted {
                    self.start_request(start_time, frame, true);
                } else {
                    self.response_codec.encode_error(frame.tag, &refusal, &mut self.output);
                    refusal_count += 1;
                }
            }
            if refusal_count > 0 {
                self.precheck_end_time = start_time + PRECHECK_DURATION;
                self.state.metrics.record_refusals(refusal_count);
            }
        } else {
            while self.can_accept_request()
                && let Some(frame) = codec.decode_frame(&mut remainder).map_err(io::Error::other)?
            {
                self.start_request(start_time, frame, false);
            }
        }
        let decoded_bytes = input.len() - remainder.len();
        remove_prefix(&mut input, decoded_bytes);
        self.input = input;
        Ok(())
    }

    fn update_request_memory(&mut self) -> io::Result<()> {
        if self.requests.is_empty() && self.count_table_bytes() > READ_BUFFER_BYTES {
            self.requests = Slab::new();
        }
        if !self.can_hold_input() {
            return Err(io::Error::other("no memory is available for the rest of a frame"));
        }
        Ok(())
    }

    fn can_hold_input(&mut self) -> bool {
        self.reserve_request_bytes(0) || self.input.len() <= UNRESERVED_BYTES
    }

    fn start_request(&mut self, start_time: Instant, frame: RequestFrame, is_prechecked: bool) {
        let (client_tag, payload_bytes) = (frame.tag, 0);
        let tag = self.requests.insert(PendingRequest { client_tag, payload_bytes, start_time });
        if let Err(error) = self.submit_request(tag, frame, is_prechecked) {
            self.queue_response(start_time, tag as u64, Err(error));
        }
    }

    fn submit_request(
        &mut self,
        tag: usize,
        frame: RequestFrame,
        is_prechecked: bool,
    ) -> Result<(), CellError> {
        let cell = frame.cell.parse()?;
        let age = self.requests[tag].start_time - self.input_time;
        let deadline = create_deadline(frame.timeout_ms.min(MAX_TIMEOUT_MS), age)?;
        if !self.reserve_request_bytes(frame.payload.len()) {
            return Err(ErrorCode::Overloaded
                .with_message("this token's memory for payloads is in use; retry later"));
        }
        self.requests[tag].payload_bytes = frame.payload.len();
        self.payload_bytes += frame.payload.len();
        let payload = Bytes::copy_from_slice(frame.payload);
        let call =
            Call { cell, method: frame.method.to_owned(), payload, message_id: frame.message_id };
        let (control, credential) = (self.state.control.clone(), self.credential.clone());
        let (tag, results) = (tag as u64, self.result_sender.clone());
        let is_audited = self.is_audited;
        let mut submission = Box::pin(async move {
            match build_request(&control, &credential, call, deadline).await {
                Ok(request) if is_audited => {
                    let call =
                        control.audit.submit_audited_call(&credential, "binary", request, deadline);
                    _ = results.send((tag, Box::pin(call).await));
                }
                Ok(request) if is_prechecked => control.node().submit_tagged_prechecked(
                    request,
                    deadline.get_remaining_time(),
                    tag,
                    &results,
                ),
                Ok(request) => control.node().submit_tagged(
                    request,
                    deadline.get_remaining_time(),
                    tag,
                    &results,
                ),
                Err(error) => _ = results.send((tag, Err(error))),
            }
        });
        // Only a catalog miss or an audited call is pending. It gets a task, so that it does not delay later requests.
        if submission.as_mut().now_or_never().is_none() {
            tokio::spawn(submission);
        }
        Ok(())
    }

    fn queue_response(&mut self, now: Instant, tag: u64, mut result: CellResult) {
        let request = self.requests.remove(tag as usize);
        self.payload_bytes -= request.payload_bytes;
        if let Ok(response) = &result
            && !self.response_memory.try_resize(self.output.len() + response.body.len())
        {
            result = Err(ErrorCode::Unavailable.with_message(
                "the reply was discarded because too many are unsent; retry with the same message ID",
            ));
        }
        let status =
            result.as_ref().map_or_else(|error| to_status_code(error.code), |_| StatusCode::OK);
        if status == StatusCode::TOO_MANY_REQUESTS {
            self.precheck_end_time = now + PRECHECK_DURATION;
        }
        self.last_latency = now - request.start_time;
        self.state.metrics.record_response(status, self.last_latency);
        self.response_codec.encode_frame(request.client_tag, &result, &mut self.output);
    }

    /// Makes the reservation cover the current use plus `additional_bytes`, if the budget allows.
    fn reserve_request_bytes(&mut self, additional_bytes: usize) -> bool {
        let used_bytes = self.input.len() + self.payload_bytes + self.count_table_bytes();
        self.request_memory.try_resize(used_bytes + additional_bytes)
    }

    fn count_table_bytes(&self) -> usize {
        self.requests.capacity() * size_of::<PendingRequest>()
    }
}

/// Authorizes `call`. An empty method reads the cell's version.
async fn build_request(
    control: &Control,
    credential: &Credential,
    call: Call,
    deadline: Deadline,
) -> Result<Request, CellError> {
    if !call.method.is_empty() {
        return control.authorizer.build_call(credential, call, deadline).await;
    }
    control.authorizer.authorize(credential, Scope::Read, &call.cell)?;
    control.catalog.require_type(call.cell.type_name(), deadline).await?;
    Ok(Request::new(call.cell, Operation::GetVersion))
}

/// Writes a part of `output`, or flushes if it is empty. Returns true after a flush. Cancel safe.
async fn write_or_flush(
    writer: &mut (impl AsyncWrite + Unpin),
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    if output.is_empty() {
        return writer.flush().await.map(|()| true);
    }
    let written_bytes = writer.write(output).await?;
    remove_prefix(output, written_bytes);
    if written_bytes == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(false) }
}

/// Also releases the capacity that a large frame has left.
fn remove_prefix(buffer: &mut Vec<u8>, length: usize) {
    buffer.drain(..length);
    buffer.shrink_to(UNRESERVED_BYTES.max(4 * buffer.len()));
}
