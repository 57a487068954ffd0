//! The messages between nodes. The encoding is positional: changing an order changes the wire format.

use bytes::Bytes;
use cellswarm_types::{
    Ballot, CellId, CellName, CellResult, Config, Epoch, Priority, RecordHeader, ReplicaId,
    Request, ValueId, ValueStatus, Version,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::batching::{Batch, Bundle};
use crate::cell::calendar::InitialCalendarBound;
use crate::proxy::RequestBatch;
use crate::snapshot::SnapshotPatch;
use crate::subscription::SubscriptionMessage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Register {
        cell: CellId,
        epoch: Epoch,
        body: RegisterMessage,
    },
    Request(Box<ForwardedRequest>),
    Reply(ForwardedReply),
    Ping {
        sent_at_us: u64,
    },
    Pong {
        ping_sent_at_us: u64,
        can_vote: bool,
        /// The sender has only the capacity that it reserves for repair.
        is_full: bool,
    },
    /// Asks for the latest config of `cell`. Only a node that knows one answers.
    Locate {
        cell: CellId,
    },
    Location {
        cell: CellId,
        config: Config,
    },
    /// Installs the initial value. `config` and `calendar_bound` are those that the directory stores.
    Create {
        name: CellName,
        config: Config,
        calendar_bound: Option<InitialCalendarBound>,
    },
    Subscription(Box<SubscriptionMessage>),
    Batch(Batch),
    /// The sender has dropped an abbreviated batch, because it could not restore its subjects.
    BatchUnresolved,
    Bundle(Bundle),
    /// Votes for each request of the batch `id` whose bit in `missing_bits` is clear.
    Votes {
        id: u64,
        missing_bits: u64,
    },
    /// From a proxy to the host.
    Requests(RequestBatch),
    /// The host has not received the proxy's requests with `indexes`.
    RequestsLost {
        cell: CellId,
        indexes: std::ops::Range<u64>,
    },
    /// Asks for a `FailureReport`, for all cells of `host` that the sender may take over.
    QueryFailure {
        host: ReplicaId,
    },
    /// `host` does not answer the sender's pings.
    FailureReport {
        host: ReplicaId,
    },
}

/// A message about one epoch of one cell.
///
/// `round` stands for a ballot whose proposer is the sender of a request or the receiver of a vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegisterMessage {
    Accept(Accept),
    /// An `Accept` that the receiver also passes to the member at `target_rank`.
    AcceptAndRelay {
        accept: Accept,
        target_rank: usize,
    },
    /// An `Accept` of the member at `proposer_rank`, which gets the answer.
    RelayedAccept {
        accept: Accept,
        proposer_rank: usize,
    },
    Accepted {
        round: u64,
        version: Version,
    },
    /// The base of an `Accept` differs from the acceptor's value, which is `accepted`.
    Behind {
        round: u64,
        accepted: ValueId,
    },
    Confirm {
        round: u64,
        read_round: u64,
    },
    Confirmed {
        round: u64,
        read_round: u64,
    },
    Prepare {
        round: u64,
    },
    /// `is_restored` means that the acceptor has accepted nothing since it restarted.
    Promise {
        round: u64,
        accepted: ValueId,
        is_restored: bool,
    },
    Rejected {
        promised: Ballot,
    },

    /// `is_invited` means that the host asked the sender to take over.
    PreVote {
        is_invited: bool,
    },
    PreVoteGranted {
        promised_round: u64,
    },
    PreVoteDeclined {
        host: ReplicaId,
    },
    QueryClaim,
    Claim {
        is_claimed: bool,
    },
    /// The host asks the receiver to take over. The receiver may decline if the cell's
    /// `message_rate` is given.
    Invite {
        message_rate: Option<u32>,
    },
    InviteDeclined,

    /// Tells a replica with an older value, or none, to send `Pull`.
    Offer {
        accepted: ValueId,
        is_urgent: bool,
    },
    /// Asks for a `Snapshot` relative to the value with `signature`.
    Pull {
        signature: Bytes,
        is_urgent: bool,
    },
    Snapshot(Box<Snapshot>),
    /// The sender's stored value fails its checksum. Asks for an `Offer`.
    ValueDamaged,

    /// The seal `sealed` is committed, and `host` will activate the `next` epoch.
    SealCommitted {
        sealed: ValueId,
        next: Box<Config>,
        host: ReplicaId,
    },
    QueryInstalled,
    /// The sender holds a synced record of the epoch. This is never a vote.
    Installed,
    NoRecord,
    Moved(Box<Config>),
}

impl RegisterMessage {
    /// True if a node without a record of the epoch answers with `NoRecord` or `Moved`.
    pub(crate) fn is_request(&self) -> bool {
        matches!(
            self,
            Self::Accept(_)
                | Self::AcceptAndRelay { .. }
                | Self::Confirm { .. }
                | Self::Prepare { .. }
                | Self::PreVote { .. }
                | Self::QueryClaim
                | Self::Pull { .. }
                | Self::ValueDamaged
                | Self::QueryInstalled
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accept {
    pub round: u64,
    pub version: Version,
    /// The ballot of the value that `delta` applies to, if it differs from this message's ballot.
    pub base_ballot: Option<Ballot>,
    /// `version` minus the version that `delta` applies to.
    pub version_step: u64,
    pub status: ValueStatus,
    pub delta: Bytes,
}

/// A copy of the sender's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub header: RecordHeader,
    pub patch: SnapshotPatch,
    pub is_urgent: bool,
}

/// Identifies a request among all that one replica ID has ever taken as an ingress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestNumber {
    pub boot_count: u64,
    pub counter: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A client, a timer or the node itself.
    External,
    /// A cell's committed send, or a read that its delivery needs.
    Outbox,
}

/// The nodes that a request passed before its last sender, the ingress first.
pub type ReturnPath = SmallVec<[ReplicaId; 2]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedRequest {
    pub number: RequestNumber,
    pub return_path: ReturnPath,
    pub timeout_ms: u32,
    /// True if an earlier host proposed this copy of the request, with an unknown outcome.
    pub was_proposed: bool,
    /// True if the ingress knows the cell to be hot, so that its first receiver acts as a proxy.
    pub uses_proxy: bool,
    pub origin: Origin,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedReply {
    pub number: RequestNumber,
    pub return_path: ReturnPath,
    /// True if an earlier host proposed this copy of the request.
    pub was_proposed: bool,
    pub feedback: Feedback,
    pub status: ReplyStatus,
}

/// What a host tells an ingress about its capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    /// True if the host's queues are above their target delay.
    pub is_congested: bool,
    /// How long the ingress must wait before it uses the request's credit again.
    pub credit_delay_ms: u16,
    /// The follower through which the ingress should send, if the cell is hot.
    pub proxy: Option<ReplicaId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyStatus {
    Completed(CellResult),
    /// This copy was dropped, and the ingress should keep asking the same node.
    Pending,
    /// The host keeps this copy, and lacks the earlier requests of its stream above `last_sequence`.
    /// Another reply follows.
    Gap {
        last_sequence: u64,
    },
    /// This copy has probably not reached a working host, so the ingress should send another.
    Lost,
    /// The node is not a replica of the cell. It may know a config.
    NotReplica(Option<Config>),
    /// Like `NotReplica(None)`, and the node has no memory for a new cell.
    Full,
    /// The node is a replica, but can neither host the cell nor reach a host.
    Refused,
}

impl ReplyStatus {
    /// False if the copy of the request may still take effect, and get another reply.
    pub(crate) fn is_final(&self) -> bool {
        !matches!(self, Self::Lost | Self::Gap { .. })
    }
}

impl Message {
    /// True if the message shows that its sender receives this node's messages.
    pub(crate) fn is_answer(&self) -> bool {
        use RegisterMessage::{Accepted, Confirmed};
        matches!(
            self,
            Self::Pong { .. }
                | Self::Reply(_)
                | Self::Bundle(Bundle { has_replies: true, .. })
                | Self::Votes { .. }
                | Self::Register { body: Accepted { .. } | Confirmed { .. }, .. }
        )
    }

    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Register { body, .. } => match body {
                // The first commit of an activation.
                RegisterMessage::Accept(Accept { base_ballot: Some(_), delta, .. })
                    if delta.is_empty() =>
                {
                    Priority::Control
                }
                RegisterMessage::Accept(_)
                | RegisterMessage::AcceptAndRelay { .. }
                | RegisterMessage::RelayedAccept { .. } => Priority::Live,
                RegisterMessage::Pull { is_urgent, .. } => get_transfer_priority(*is_urgent),
                RegisterMessage::Snapshot(snapshot) => get_transfer_priority(snapshot.is_urgent),
                _ => Priority::Control,
            },
            Self::Ping { .. } | Self::Pong { .. } => Priority::Probe,
            Self::Votes { .. } | Self::QueryFailure { .. } | Self::FailureReport { .. } => {
                Priority::Control
            }
            Self::Subscription(message) => message.get_priority(),
            Self::Batch(batch) if !batch.is_write => Priority::Control,
            _ => Priority::Live,
        }
    }

    pub(crate) fn get_transfer_key(&self) -> u64 {
        match self {
            Self::Register { cell, .. } => get_cell_transfer_key(*cell, self.get_priority()),
            Self::Subscription(message) => message.get_transfer_key(),
            Self::Request(request) => request.number.get_request_transfer_key(),
            Self::Reply(reply) => reply.number.get_reply_transfer_key(),
            _ => 0,
        }
    }
}

impl RequestNumber {
    pub(crate) fn get_request_transfer_key(self) -> u64 {
        self.counter
    }

    pub(crate) fn get_reply_transfer_key(self) -> u64 {
        !self.counter
    }
}

fn get_transfer_priority(is_urgent: bool) -> Priority {
    if is_urgent { Priority::Live } else { Priority::Background }
}

pub(crate) fn get_cell_transfer_key(cell: CellId, priority: Priority) -> u64 {
    cell.0 ^ priority as u64
}
