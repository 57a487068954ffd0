//! The child's end of the pipes to its node.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use cellswarm_engine::script::protocol::{
    HEADER_BYTES, HostCall, RETAINED_BUFFER_BYTES, finish_frame, start_frame,
};
use cellswarm_types::{CellError, ErrorCode, codec};

use crate::cpu_timer::read_cpu_clock;

/// Above every limit of a transaction, whose errors are more specific.
pub const MAX_CALL_BYTES: usize = 2 << 20;

pub struct Channel {
    reader: BufReader<File>,
    writer: File,
    /// The frame to which messages are appended.
    output: Vec<u8>,
    /// The CPU clock when the latest frame was sent.
    pub sent_cpu_time: Duration,
}

impl Channel {
    pub fn from_standard_streams() -> io::Result<Self> {
        let reader = BufReader::new(io::stdin().as_fd().try_clone_to_owned()?.into());
        let mut channel = Self {
            reader,
            writer: io::stdout().as_fd().try_clone_to_owned()?.into(),
            output: Vec::new(),
            sent_cpu_time: Duration::ZERO,
        };
        start_frame(&mut channel.output);
        Ok(channel)
    }

    pub fn append_message(&mut self, message: &impl serde::Serialize) {
        codec::encode_into(message, &mut self.output);
    }

    /// Refuses a call that the node must not have to buffer.
    pub fn append_call(&mut self, call: &HostCall) -> Result<(), CellError> {
        let start = self.output.len();
        self.append_message(call);
        if self.output.len() - start <= MAX_CALL_BYTES {
            return Ok(());
        }
        self.output.truncate(start);
        Err(ErrorCode::HandlerError
            .with_message(format!("the arguments of a cell call have over {MAX_CALL_BYTES} bytes")))
    }

    pub fn is_frame_full(&self) -> bool {
        self.output.len() > RETAINED_BUFFER_BYTES
    }

    pub fn send_frame(&mut self) {
        let previous_time = std::mem::replace(&mut self.sent_cpu_time, read_cpu_clock());
        let cpu_time_us = u32::try_from((self.sent_cpu_time - previous_time).as_micros());
        self.output.extend(cpu_time_us.unwrap_or(u32::MAX).to_le_bytes());
        finish_frame(&mut self.output);
        exit_on_error(self.writer.write_all(&self.output));
        start_frame(&mut self.output);
    }

    /// Replaces the contents of `body`.
    pub fn receive_frame(&mut self, body: &mut Vec<u8>) {
        let mut header = [0; HEADER_BYTES];
        exit_on_error(self.reader.read_exact(&mut header));
        body.resize(u32::from_le_bytes(header) as usize, 0);
        body.shrink_to(RETAINED_BUFFER_BYTES);
        exit_on_error(self.reader.read_exact(body));
    }
}

/// A pipe fails only when the node has closed it or has exited.
fn exit_on_error(result: io::Result<()>) {
    if result.is_err() {
        std::process::exit(0);
    }
}
