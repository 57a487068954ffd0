//! Withholds a host's answers until they are true.
//!
//! # Invariant
//!
//! An answer leaves only when the version that it saw is committed. One that created no version
//! also needs a majority to confirm the host's ballot, in a round that started after its request
//! arrived. Otherwise a deposed host could answer from stale state. The repetition of an answer that
//! has already left is as true as that answer's delayed packet would be.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::prefetch::{Prefetch, prefetch_memory};
use cellswarm_types::{CellResult, Timestamp, Version};
use rustc_hash::FxBuildHasher;
use smallvec::{SmallVec, smallvec};

use super::fan_in::FanIn;
use super::replication::Replication;
use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::message::{RegisterMessage, ReplyStatus};
use crate::record::{ReplicaRecord, get_quorum_value};

const CONFIRM_RETRY_INTERVAL: Duration = Duration::from_millis(40);

struct WithheldAnswer {
    version: Version,
    /// 0 for an answer that needs no confirmation.
    read_round: u64,
    inbound: InboundRequest,
    result: CellResult,
}

impl WithheldAnswer {
    fn count_bytes(&self) -> usize {
        self.result
            .as_ref()
            .map_or_else(|error| error.message.len(), |response| response.body.len())
    }
}

/// A collision would only skip the confirmation of another stored reply, which is committed too.
fn compute_fingerprint(inbound: &InboundRequest) -> u64 {
    FxBuildHasher.hash_one(inbound.get_key())
}

pub(crate) struct OutputGate {
    writes: VecDeque<WithheldAnswer>,
    reads: VecDeque<WithheldAnswer>,
    byte_count: usize,
    started_round: u64,
    confirmed_round: u64,
    /// The last round that each member confirmed, by rank.
    member_rounds: SmallVec<[u64; 5]>,
    /// The start of the oldest unconfirmed round, if there is one.
    confirm_waiting_since: Option<Timestamp>,
    confirm_sent_at: Timestamp,
    /// The fingerprint of the request whose answer left last.
    answered_request: u64,
}

impl Prefetch for OutputGate {
    fn prefetch_level(&self, depth: usize) {
        let Some(answer) = self.writes.front().or(self.reads.front()) else { return };
        match depth {
            1 => prefetch_memory(answer),
            2 => prefetch_memory(&*answer.inbound.forwarded),
            _ => prefetch_memory(answer.inbound.forwarded.request.cell.as_str()),
        }
    }
}

impl OutputGate {
    pub fn new(member_count: usize) -> Self {
        Self {
            writes: VecDeque::new(),
            reads: VecDeque::new(),
            byte_count: 0,
            started_round: 0,
            confirmed_round: 0,
            member_rounds: smallvec![0; member_count],
            confirm_waiting_since: None,
            confirm_sent_at: Timestamp::default(),
            answered_request: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.writes.len() + self.reads.len()
    }

    /// The total length of the withheld replies.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn confirm_waiting_since(&self) -> Option<Timestamp> {
        self.confirm_waiting_since
    }

    /// Withholds the answer to a request that created `version`.
    pub fn withhold_write(
        &mut self,
        mut inbound: InboundRequest,
        version: Version,
        result: CellResult,
    ) {
        inbound.forwarded.was_proposed = true;
        crate::request_trace::trace_request("executed", &inbound.forwarded.request);
        let answer = WithheldAnswer { version, read_round: 0, inbound, result };
        self.byte_count += answer.count_bytes();
        self.writes.push_back(answer);
    }

    /// Withholds the answer to a request that saw `version` and changed nothing.
    pub fn withhold_read(&mut self, inbound: InboundRequest, version: Version, result: CellResult) {
        let is_stored = result
            .as_ref()
            .map_or_else(|error| error.is_duplicate, |response| response.is_duplicate);
        // The rounds of `reads` never decrease.
        let is_repetition = is_stored
            && self.reads.is_empty()
            && self.answered_request == compute_fingerprint(&inbound);
        let is_exempt = is_repetition || is_mutation_active("read_without_quorum");
        let read_round = if is_exempt { 0 } else { self.get_next_round() };
        let answer = WithheldAnswer { version, read_round, inbound, result };
        self.byte_count += answer.count_bytes();
        self.reads.push_back(answer);
    }

    pub fn get_started_round(&self) -> u64 {
        self.started_round
    }

    /// Makes a new gate ignore the confirmations of the rounds up to `round`.
    pub fn skip_rounds(&mut self, round: u64) {
        (self.started_round, self.confirmed_round) = (round, round);
    }

    /// Returns the first round that has not started yet.
    fn get_next_round(&self) -> u64 {
        self.started_round + 1
    }

    fn is_round_confirmed(&self, read_round: u64) -> bool {
        read_round <= self.confirmed_round
    }

    pub fn handle_confirmed(&mut self, record: &ReplicaRecord, rank: usize, read_round: u64) {
        self.member_rounds[rank] = self.member_rounds[rank].max(read_round);
        let confirmed_round =
            get_quorum_value(self.member_rounds.iter().copied(), record.config().quorum_size());
        if confirmed_round > self.confirmed_round {
            self.confirmed_round = confirmed_round;
            self.confirm_waiting_since = None;
        }
    }

    /// Sends the answers that are now true.
    pub fn release_answers(
        &mut self,
        context: &mut Context,
        committed: Option<Version>,
        fan_in: &mut FanIn,
    ) {
        let committed =
            if is_mutation_active("answer_before_commit") { Some(Version::MAX) } else { committed };
        for queue in [&mut self.writes, &mut self.reads] {
            while let Some(mut answer) = queue.pop_front_if(|answer| {
                Some(answer.version) <= committed && answer.read_round <= self.confirmed_round
            }) {
                self.byte_count -= answer.count_bytes();
                crate::request_trace::trace_request("committed", &answer.inbound.forwarded.request);
                self.answered_request = compute_fingerprint(&answer.inbound);
                answer.inbound.feedback.proxy = fan_in.assign_proxy(answer.inbound.get_ingress());
                answer.inbound.reply(context, ReplyStatus::Completed(answer.result));
            }
        }
    }

    /// Starts a confirmation round if reads wait for one, and returns the time to try again.
    ///
    /// A round first goes to the smallest majority, of the members that answered most recently.
    /// If it times out, the next one goes to all.
    pub fn confirm_reads(
        &mut self,
        context: &mut Context,
        record: &ReplicaRecord,
        replication: &Replication,
    ) -> Option<Timestamp> {
        let last_round = self.reads.back().map(|read| read.read_round);
        last_round.filter(|&round| !self.is_round_confirmed(round))?;
        // Until the write-back commits no answer can leave, and a majority may have no record.
        replication.committed()?;
        let ballot = replication.ballot();
        let retry_interval =
            context.scale_quorum_timeout(&record.config().members, CONFIRM_RETRY_INTERVAL);
        let is_retry = self.confirm_waiting_since.is_some();
        if !is_retry || context.now - self.confirm_sent_at >= retry_interval {
            self.started_round += 1;
            self.confirm_sent_at = context.now;
            self.confirm_waiting_since.get_or_insert(context.now);
            let members = &record.config().members;
            let mut ranks: SmallVec<[usize; 7]> = (0..members.len()).collect();
            if !is_retry {
                ranks.sort_by_cached_key(|&rank| {
                    let member = members[rank];
                    let is_down = !context.is_alive(member) || context.is_suspected(member);
                    let is_behind = !replication.is_current(member);
                    let is_down = (is_down, context.is_degraded(member));
                    (member != ballot.proposer, is_down, !self.member_rounds[rank], is_behind)
                });
                ranks.truncate(record.config().quorum_size());
            }
            for rank in ranks {
                let confirm = RegisterMessage::Confirm {
                    round: ballot.round,
                    read_round: self.started_round,
                };
                record.send(context, members[rank], confirm);
            }
        }
        Some(self.confirm_sent_at + retry_interval)
    }

    pub fn release_memory(&mut self) {
        self.writes.shrink_to_fit();
        self.reads.shrink_to_fit();
    }

    /// Discards the answers and returns their requests.
    pub fn into_requests(self) -> impl Iterator<Item = InboundRequest> {
        self.writes.into_iter().chain(self.reads).map(|answer| answer.inbound)
    }
}
