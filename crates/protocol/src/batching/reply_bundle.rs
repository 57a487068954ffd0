//! Encodes the successful replies of a [`Bundle`], each relative to the previous one. A patch would
//! be as short, but costs a hot cell's host more CPU time.

use bytes::Bytes;
use cellswarm_types::codec::{decode_next, encode_into};
use cellswarm_types::{ReplicaId, Response, Version};
use serde::{Deserialize, Serialize};

use super::{Bundle, MAX_BATCH_BYTES};
use crate::message::{Feedback, ForwardedReply, ReplyStatus, RequestNumber, ReturnPath};

/// The fields that rarely differ within a bundle.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct SharedFields {
    boot_count: u64,
    host: ReplicaId,
    feedback: Feedback,
    /// See [`Response::encode_flags`].
    flags: u32,
}

#[derive(Clone, Copy, Default)]
struct PreviousReply {
    shared: SharedFields,
    counter: u64,
    version: Version,
}

/// The return path and the body follow it.
#[derive(Serialize, Deserialize)]
struct ReplyHeader {
    changed_fields: Option<SharedFields>,
    was_proposed: bool,
    counter_step: i64,
    version_step: i64,
}

#[derive(Default)]
pub(super) struct ReplyBundler {
    output: Vec<u8>,
    previous: PreviousReply,
}

impl ReplyBundler {
    /// If `reply` does not fit into the open bundle, returns that bundle and starts another.
    pub fn add_reply(&mut self, reply: &ForwardedReply, response: &Response) -> Option<Bundle> {
        let (previous_length, mut full_bundle) = (self.output.len(), None);
        self.append_entry(reply, response);
        if self.output.len() > MAX_BATCH_BYTES {
            self.output.truncate(previous_length);
            full_bundle = self.take_bundle();
            self.append_entry(reply, response);
        }
        full_bundle
    }

    pub fn take_bundle(&mut self) -> Option<Bundle> {
        self.previous = PreviousReply::default();
        Bundle::drain_output(&mut self.output, true)
    }

    fn append_entry(&mut self, reply: &ForwardedReply, response: &Response) {
        let (RequestNumber { boot_count, counter }, feedback) = (reply.number, reply.feedback);
        let Response { version, host, .. } = *response;
        let shared = SharedFields { boot_count, host, feedback, flags: response.encode_flags() };
        let previous =
            std::mem::replace(&mut self.previous, PreviousReply { shared, counter, version });
        let header = ReplyHeader {
            changed_fields: (shared != previous.shared).then_some(shared),
            was_proposed: reply.was_proposed,
            counter_step: counter.wrapping_sub(previous.counter).cast_signed(),
            version_step: version.wrapping_sub(previous.version).cast_signed(),
        };
        encode_into(&(header, &reply.return_path, &response.body), &mut self.output);
    }
}

/// Ends at the first malformed reply.
pub(super) fn decode_replies(mut input: &[u8]) -> impl Iterator<Item = ForwardedReply> {
    let mut previous = PreviousReply::default();
    std::iter::from_fn(move || {
        let (header, return_path, body): (ReplyHeader, ReturnPath, Bytes) =
            decode_next(&mut input).ok()?;
        previous = PreviousReply {
            shared: header.changed_fields.unwrap_or(previous.shared),
            counter: previous.counter.wrapping_add_signed(header.counter_step),
            version: previous.version.wrapping_add_signed(header.version_step),
        };
        let SharedFields { boot_count, host, feedback, flags } = previous.shared;
        let response = Response::from((previous.version, host, flags, body));
        Some(ForwardedReply {
            number: RequestNumber { boot_count, counter: previous.counter },
            return_path,
            was_proposed: header.was_proposed,
            feedback,
            status: ReplyStatus::Completed(Ok(response)),
        })
    })
}
