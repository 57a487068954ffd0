//! One connection of the binary protocol.
//!
//! Callers encode their frames into a shared buffer. One task writes that buffer and distributes
//! the responses, so concurrent calls share system calls and packets.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_api::frame::{
    MAX_IN_FLIGHT_REQUESTS, RequestCodec, RequestFrame, ResponseCodec, UPGRADE_PROTOCOL,
    compute_write_pause,
};
use cellswarm_api::paths;
use cellswarm_types::{CellId, CellResult, ErrorCode, Response};
use hyper::Method;
use hyper::header::{CONNECTION, UPGRADE};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;

use crate::backpressure::Backpressure;
use crate::health::Health;
use crate::http::{CONNECT_TIMEOUT, Endpoint, to_timeout_ms};
use crate::message::CellRequest;
use crate::{ClientError, HostId, Reply};

/// Below [`CONNECT_TIMEOUT`], so that a node which cannot verify the token has time to say so.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 8 << 10;
const MAX_UNSENT_BYTES: usize = 8 << 20;

type ReplyResult = Result<Reply, ClientError>;

/// Dropping it closes the connection.
pub(crate) struct Pipeline {
    shared: Arc<SharedState>,
    task: JoinHandle<()>,
}

struct SharedState {
    endpoint: Endpoint,
    health: Arc<Health>,
    queue: Mutex<Queue>,
    output_ready: Notify,
}

#[derive(Default)]
struct Queue {
    codec: RequestCodec,
    output: Vec<u8>,
    /// Indexed by tag. An entry stays until its response arrives, also if the caller has left.
    requests: Slab<PendingRequest>,
    backpressure: Backpressure,
    last_latency: Duration,
    is_connected: bool,
    /// The result of each request that arrives after the connection has ended.
    close_error: Option<ClientError>,
}

struct PendingRequest {
    cell: CellId,
    reply_sender: oneshot::Sender<ReplyResult>,
    start_time: Instant,
}

impl Pipeline {
    /// Connects in the background. Requests are queued until the connection is established.
    pub fn open(endpoint: Endpoint, health: Arc<Health>) -> Self {
        let shared = Arc::new(SharedState {
            endpoint,
            health,
            queue: Mutex::default(),
            output_ready: Notify::new(),
        });
        Self { task: tokio::spawn(shared.clone().run_connection()), shared }
    }

    pub fn is_connected(&self) -> bool {
        self.shared.queue.lock().is_connected
    }

    pub fn is_closed(&self) -> bool {
        self.task.is_finished()
    }

    pub async fn send_cell_request(
        &self,
        request: CellRequest<'_>,
        timeout: Duration,
    ) -> ReplyResult {
        let receiver = self.enqueue_request(request, timeout)?;
        receiver
            .await
            .unwrap_or_else(|error| Err(self.shared.endpoint.describe_interruption(&error)))
    }

    fn enqueue_request(
        &self,
        CellRequest { cell, call }: CellRequest<'_>,
        timeout: Duration,
    ) -> Result<oneshot::Receiver<ReplyResult>, ClientError> {
        let endpoint = &self.shared.endpoint;
        let queue = &mut *self.shared.queue.lock();
        if let Some(error) = &queue.close_error {
            return Err(error.clone());
        }
        let (request_count, unsent_bytes) = (queue.requests.len(), queue.output.len());
        if request_count >= MAX_IN_FLIGHT_REQUESTS || unsent_bytes >= MAX_UNSENT_BYTES {
            let message = format!(
                "the connection to {} has {request_count} unanswered requests and {unsent_bytes} \
                 unsent bytes; reduce the request rate",
                endpoint.url
            );
            return Err(ErrorCode::Overloaded.with_message(message).into());
        }
        let (cell_id, now) = (cell.id(), Instant::now());
        queue.backpressure.start_request(now, cell_id)?;
        let (reply_sender, receiver) = oneshot::channel();
        let request = PendingRequest { cell: cell_id, reply_sender, start_time: now };
        let frame = RequestFrame {
            tag: queue.requests.insert(request) as u32,
            cell: cell.as_str(),
            method: call.map_or("", |call| call.method),
            timeout_ms: to_timeout_ms(timeout),
            message_id: call.map(|call| call.identity.get_message_id()),
            payload: call.map_or(&[], |call| call.payload),
        };
        queue.codec.encode_frame(&frame, &mut queue.output);
        if unsent_bytes == 0 {
            self.shared.output_ready.notify_one();
        }
        Ok(receiver)
    }
}

impl Drop for Pipeline {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl SharedState {
    async fn run_connection(self: Arc<Self>) {
        let Err(error) = self.exchange_frames().await;
        let mut queue = self.queue.lock();
        queue.close_error = Some(match &error {
            // A node that has refused the upgrade is reachable.
            ClientError::Rejected(_) => error.clone(),
            _ => self.endpoint.describe_unreachable("the connection was closed"),
        });
        for request in queue.requests.drain() {
            let _ = request.reply_sender.send(Err(error.clone()));
        }
    }

    async fn exchange_frames(&self) -> Result<Infallible, ClientError> {
        // No frame is written before the upgrade completes, so an interruption is not ambiguous.
        let stream = match tokio::time::timeout(CONNECT_TIMEOUT, self.upgrade_connection()).await {
            Err(_) => Err(self.endpoint.describe_unreachable("the connection attempt timed out")),
            Ok(Err(error @ ClientError::Interrupted { .. })) => {
                Err(self.endpoint.describe_unreachable(error.to_string()))
            }
            Ok(result) => result,
        }?;
        self.health.mark_responsive();
        self.queue.lock().is_connected = true;
        let (reader, writer) = tokio::io::split(TokioIo::new(stream));
        let Err(error) = tokio::try_join!(self.write_requests(writer), self.read_responses(reader));
        Err(self.endpoint.describe_interruption(&error))
    }

    async fn upgrade_connection(&self) -> Result<Upgraded, ClientError> {
        let request = self.endpoint.build_request(Method::GET, paths::PIPELINE, UPGRADE_TIMEOUT);
        let request = request.header(CONNECTION, "upgrade").header(UPGRADE, UPGRADE_PROTOCOL);
        let response = self.endpoint.open_response(request, Bytes::new()).await?;
        hyper::upgrade::on(response)
            .await
            .map_err(|error| self.endpoint.describe_interruption(&error))
    }

    async fn write_requests(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut batch = Vec::new();
        loop {
            self.output_ready.notified().await;
            std::mem::swap(&mut batch, &mut self.queue.lock().output);
            writer.write_all(&batch).await?;
            writer.flush().await?;
            batch.clear();
            let latency = self.queue.lock().last_latency;
            if let Some(pause) = compute_write_pause(latency) {
                tokio::time::sleep(pause).await;
            }
        }
    }

    async fn read_responses(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut codec = ResponseCodec::default();
        let mut buffer = Vec::new();
        loop {
            buffer.reserve(READ_BUFFER_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::other("the node closed the connection"));
            }
            let mut input = &buffer[..];
            while let Some((tag, result)) =
                codec.decode_frame(&mut input).map_err(io::Error::other)?
            {
                self.complete_request(tag, result)?;
            }
            buffer.drain(..buffer.len() - input.len());
        }
    }

    fn complete_request(&self, tag: u32, result: CellResult) -> io::Result<()> {
        let mut queue = self.queue.lock();
        let Some(request) = queue.requests.try_remove(tag as usize) else {
            return Err(io::Error::other(format!("unknown response tag {tag}")));
        };
        let (now, error) = (Instant::now(), result.as_ref().err());
        queue.last_latency = now - request.start_time;
        queue.backpressure.finish_request(now, request.cell, error);
        let overload_code =
            queue.backpressure.is_node_overloaded().then_some(ErrorCode::Overloaded);
        drop(queue);
        self.health.record_response(error.map(|error| error.code).or(overload_code));
        let result = result.map(|Response { version, host, is_duplicate, body, .. }| Reply {
            body,
            version,
            host: Some(HostId::Replica(host)),
            is_duplicate,
        });
        let _ = request.reply_sender.send(result.map_err(ClientError::from));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::ClientConfig;
    use crate::http::HttpClient;

    /// A caller's thread can be preempted between its choice of the pipeline and its request.
    #[tokio::test]
    async fn request_after_a_refused_upgrade_gets_the_error_of_the_node() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client = HttpClient::new(&ClientConfig::new([&url], "token")).unwrap();
        let pipeline =
            Pipeline::open(client.create_endpoint(&url).unwrap(), Health::new_unverified().into());
        let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        let error = ErrorCode::Unavailable.with_message("the node is not initialized");
        let body = serde_json::to_string(&cellswarm_api::ErrorBody::from(error)).unwrap();
        let response = format!("HTTP/1.1 503 \r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(response.as_bytes()).await.unwrap();
        while !pipeline.is_closed() {
            tokio::task::yield_now().await;
        }
        let request = CellRequest { cell: &"kv/a".parse().unwrap(), call: None };
        let error = pipeline.send_cell_request(request, UPGRADE_TIMEOUT).await.unwrap_err();
        assert!(matches!(error, ClientError::Rejected(_)), "{error:?}");
    }
}
