//! Sends the calls that a node forwards to one peer, or their replies, as one message. Their
//! headers are alike, so each is encoded relative to the previous one.
//!
//! # Invariant
//!
//! Payloads and reply bodies are never compared, so a message's length does not show whether those
//! of two clients are equal. The requests to a peer stay in order, and so do the replies.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::{Operation, ReplicaId};
use serde::{Deserialize, Serialize};

use super::reply_bundle::{ReplyBundler, decode_replies};
use super::request_bundle::{RequestBundler, decode_requests};
use crate::context::Context;
use crate::message::{ForwardedReply, ForwardedRequest, Message, ReplyStatus};

/// With a longer payload or body, the header is a small part of a message.
const MAX_BODY_BYTES: usize = 400;

/// The unsent messages, by peer and whether they are replies.
pub(super) type OpenBundles = BTreeMap<(ReplicaId, bool), Vec<Message>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub(crate) has_replies: bool,
    messages: Bytes,
}

impl Bundle {
    /// Ends at the first malformed message.
    pub fn decode_messages(&self) -> impl Iterator<Item = Message> {
        let replies = decode_replies(if self.has_replies { &self.messages } else { &[] });
        replies.map(Message::Reply).chain(self.decode_requests().map(Message::Request))
    }

    pub(crate) fn decode_requests(&self) -> impl Iterator<Item = Box<ForwardedRequest>> {
        decode_requests(if self.has_replies { &[] } else { &self.messages })
    }

    /// Returns `None` if `output` is empty.
    pub(super) fn drain_output(output: &mut Vec<u8>, has_replies: bool) -> Option<Self> {
        let messages = Bytes::copy_from_slice(output.drain(..).as_slice());
        (!messages.is_empty()).then_some(Self { has_replies, messages })
    }
}

/// Returns the payload of a call or the body of a successful reply. A bundle has only those.
fn get_body(message: &mut Message) -> Option<&mut Bytes> {
    match message {
        Message::Request(forwarded) => match &mut forwarded.request.operation {
            Operation::Call { payload, .. } => Some(payload),
            _ => None,
        },
        Message::Reply(ForwardedReply { status: ReplyStatus::Completed(Ok(response)), .. }) => {
            Some(&mut response.body)
        }
        _ => None,
    }
}

impl Context<'_> {
    /// Sends a `Request` or `Reply` to `peer`, in a bundle if possible.
    pub fn add_to_bundle(&mut self, peer: ReplicaId, mut message: Message) {
        let key = (peer, matches!(message, Message::Reply(_)));
        let bundles = &mut self.node.batching.open_bundles;
        if get_body(&mut message).is_some_and(|body| body.len() <= MAX_BODY_BYTES) {
            return bundles.entry(key).or_default().push(message);
        }
        if let Some(earlier_messages) = bundles.remove(&key) {
            self.send_bundles(peer, earlier_messages);
        }
        self.transmit(peer, &message);
    }

    pub(super) fn close_bundles(&mut self) {
        while let Some(((peer, _), messages)) = self.node.batching.open_bundles.pop_first() {
            self.send_bundles(peer, messages);
        }
    }

    fn send_bundles(&mut self, peer: ReplicaId, messages: Vec<Message>) {
        if let [message] = &messages[..] {
            return self.transmit(peer, message);
        }
        let mut transmit_bundle = |bundle: Option<Bundle>| {
            if let Some(bundle) = bundle {
                self.transmit(peer, &Message::Bundle(bundle));
            }
        };
        let (mut requests, mut replies) = (RequestBundler::default(), ReplyBundler::default());
        for message in messages {
            transmit_bundle(match message {
                Message::Request(forwarded) => requests.add_request(*forwarded),
                Message::Reply(
                    ref reply @ ForwardedReply {
                        status: ReplyStatus::Completed(Ok(ref response)),
                        ..
                    },
                ) => replies.add_reply(reply, response),
                _ => unreachable!("a bundle has only calls and successful replies"),
            });
        }
        transmit_bundle(requests.take_bundle().or(replies.take_bundle()));
    }
}
