//! The fixed-size frames between the load generator and an owner, pipelined over TCP.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut};
use cellswarm_api::frame::compute_write_pause;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc;

pub type RequestFrame = [u8; 25];
pub type ReplyFrame = [u8; 12];
/// Carries each frame with the latency of the last operation.
pub type FrameSender<Frame> = mpsc::UnboundedSender<(Frame, Duration)>;
/// The bytes that a write changes.
pub type Edit = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Create,
    Read,
    Write,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    pub tag: u32,
    pub operation: Operation,
    pub entity_number: u32,
    pub edit: Edit,
}

impl Request {
    pub fn encode(&self) -> RequestFrame {
        let mut frame = RequestFrame::default();
        let mut output = &mut frame[..];
        output.put_u32(self.tag);
        output.put_u8(self.operation as u8);
        output.put_u32(self.entity_number);
        output.put_slice(&self.edit);
        frame
    }

    pub fn decode(frame: &RequestFrame) -> Option<Self> {
        let mut input = &frame[..];
        let operations = [Operation::Create, Operation::Read, Operation::Write];
        Some(Self {
            tag: input.get_u32(),
            operation: *operations.get(usize::from(input.get_u8()))?,
            entity_number: input.get_u32(),
            edit: input.try_into().ok()?,
        })
    }
}

pub struct Reply {
    pub tag: u32,
    pub counter: u64,
}

impl Reply {
    pub fn encode(&self) -> ReplyFrame {
        let mut frame = ReplyFrame::default();
        let mut output = &mut frame[..];
        output.put_u32(self.tag);
        output.put_u64(self.counter);
        frame
    }

    pub fn decode(frame: &ReplyFrame) -> Self {
        let mut input = &frame[..];
        Self { tag: input.get_u32(), counter: input.get_u64() }
    }
}

/// Starts a task that writes all waiting frames in one system call, with the pauses of cellswarm's
/// client protocol. The load generator's limit on outstanding messages bounds the channel.
pub fn split_stream<const N: usize>(
    stream: TcpStream,
) -> io::Result<(BufReader<OwnedReadHalf>, FrameSender<[u8; N]>)> {
    stream.set_nodelay(true)?;
    let (reader, mut writer) = stream.into_split();
    let (sender, mut receiver) = mpsc::unbounded_channel::<([u8; N], Duration)>();
    tokio::spawn(async move {
        let mut frames = Vec::new();
        while let Some((frame, latency)) = receiver.recv().await {
            frames.push(frame);
            frames.extend(std::iter::from_fn(|| Some(receiver.try_recv().ok()?.0)));
            writer.write_all(frames.as_flattened()).await?;
            frames.clear();
            if let Some(pause) = compute_write_pause(latency) {
                tokio::time::sleep(pause).await;
            }
        }
        io::Result::Ok(())
    });
    Ok((BufReader::new(reader), sender))
}
