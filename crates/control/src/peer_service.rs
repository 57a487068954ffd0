//! Typed calls between nodes.
//!
//! A request can be delivered more than once, so every handler must be idempotent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_membership::Member;
use cellswarm_types::codec::{self, DecodeError};
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};
use futures_util::stream::{self, Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

use crate::swarm::is_live_member;
use crate::{Deadline, Swarm};

/// Limits the replies that converge on one link at a time.
pub(crate) const MAX_CONCURRENT_MEMBER_CALLS: usize = 32;
/// The same for short replies. No member of a site of 300 waits for another's reply.
const MAX_CONCURRENT_SURVEY_CALLS: usize = 384;
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

/// The request of one service.
pub(crate) trait PeerService: Serialize + DeserializeOwned + Send + Sync + 'static {
    const ID: ServiceId;
    type Reply: Serialize + DeserializeOwned + Send;
}

/// The numbers are part of the wire format.
pub enum ServiceId {
    Mqtt = 13,
    ReportStatus = 14,
    CountCells = 15,
    ProposeGenesis = 16,
    AnnounceCatalog = 17,
    FetchCatalog = 18,
    PrefetchModule = 19,
    FetchModuleChunk = 20,
    SetMode = 21,
    QueryModule = 22,
    RaiseVersions = 23,
    QueryActivity = 32,
    RemoveReplica = 33,
    QueryVoteAbility = 34,
    CheckStop = 35,
    SurveyShard = 36,
    QueryGeneration = 37,
    PromiseGeneration = 38,
    FreezeCells = 39,
    FetchCopy = 40,
    InstallCell = 41,
    QueryHeldCells = 42,
    FindUnheldCells = 43,
    QueryStoredCells = 44,
    QueryShardRevisions = 45,
    QueryFailures = 48,
    QueryRunCounts = 49,
    SurveyDeletions = 52,
    ReadWallClock = 56,
    ConfirmCalendar = 57,
    ProbeAddresses = 60,
    CheckAddresses = 61,
    ListAuditEntries = 68,
    StoreAuditCopy = 69,
    SurveyState = 72,
    ConfirmClaims = 73,
    SurveyFollowers = 74,
    ListHostedCells = 75,
}

impl Swarm {
    /// Serves `S` with `handler`, which also receives `service` and the caller's replica ID.
    pub(crate) fn register_service<T, S, F>(
        &self,
        service: &Arc<T>,
        handler: fn(Arc<T>, ReplicaId, S) -> F,
    ) where
        T: Send + Sync + 'static,
        S: PeerService,
        F: Future<Output = Result<S::Reply, CellError>> + Send + 'static,
    {
        let service = service.clone();
        self.node.register_service(S::ID as u8, move |caller, request: Bytes| {
            let service = service.clone();
            async move {
                let result = match codec::decode(&request) {
                    Ok(request) => handler(service, caller, request).await,
                    Err(error) => Err(convert_decode_error(error)),
                };
                codec::encode(&result).into()
            }
        });
    }

    /// Calls a service on `peer`, which may be this node.
    pub(crate) async fn call_service<S: PeerService>(
        &self,
        peer: ReplicaId,
        request: &S,
        priority: Priority,
        deadline: Deadline,
    ) -> Result<S::Reply, CellError> {
        let request = codec::encode(request).into();
        let timeout = deadline.get_remaining_time();
        let reply = self.node.call_peer(peer, S::ID as u8, priority, request, timeout).await?;
        codec::decode(&reply).map_err(convert_decode_error)?
    }

    /// Returns the reply of each of `members`, or the first error with its member's name.
    /// A member that gossip reports down fails at once, which leaves time for a retry without it.
    pub(crate) async fn call_members<S: PeerService>(
        &self,
        members: &[Member],
        request: &S,
        deadline: Deadline,
    ) -> Result<Vec<(ReplicaId, S::Reply)>, CellError> {
        let call_member = |index: usize| async move {
            let profile = &members[index].profile;
            match self
                .call_live_member(profile.replica, request, Priority::Background, deadline)
                .await
            {
                Ok(reply) => Ok((profile.replica, reply)),
                Err(error) => {
                    Err(error.code.with_message(format!("{}: {}", profile.name, error.message)))
                }
            }
        };
        let calls = stream::iter(0..members.len()).map(call_member);
        calls.buffer_unordered(MAX_CONCURRENT_MEMBER_CALLS).try_collect().await
    }

    /// Like [`Self::call_service`], but fails as soon as gossip reports `member` down.
    pub(crate) async fn call_live_member<S: PeerService>(
        &self,
        member: ReplicaId,
        request: &S,
        priority: Priority,
        deadline: Deadline,
    ) -> Result<S::Reply, CellError> {
        tokio::select! {
            result = self.call_service(member, request, priority, deadline) => result,
            error = self.wait_for_failure(member) => Err(error),
        }
    }

    /// Calls `members`, one per `start_interval`, and yields their results as they arrive.
    /// `create_deadline` runs at the start of each call.
    pub(crate) fn survey_members<'a, S: PeerService>(
        &'a self,
        members: Vec<ReplicaId>,
        request: &'a S,
        start_interval: Duration,
        create_deadline: impl Fn() -> Deadline + Copy + Send + 'a,
    ) -> impl Stream<Item = (ReplicaId, Result<S::Reply, CellError>)> {
        let start_time = Instant::now();
        let calls =
            stream::iter(members.into_iter().zip(0..)).map(move |(member, index)| async move {
                sleep_until(start_time + start_interval * index).await;
                (
                    member,
                    self.call_live_member(member, request, Priority::Live, create_deadline()).await,
                )
            });
        calls.buffer_unordered(MAX_CONCURRENT_SURVEY_CALLS)
    }

    async fn wait_for_failure(&self, replica: ReplicaId) -> CellError {
        let is_live_replica =
            |member: &Member| member.profile.replica == replica && member.is_alive();
        _ = self
            .node
            .watch_members()
            .wait_for(|members| !members.iter().any(is_live_replica))
            .await;
        ErrorCode::Unavailable.with_message("the node went down during the request; retry")
    }

    /// Returns the replies of the live members that answer in time.
    pub(crate) async fn query_live_members<S: PeerService>(
        &self,
        request: &S,
    ) -> BTreeMap<ReplicaId, S::Reply> {
        let (members, create_deadline) =
            (self.list_live_replicas(), || Deadline::after(QUERY_TIMEOUT));
        let replies = self.survey_members(members, request, Duration::ZERO, create_deadline);
        replies
            .filter_map(|(member, reply)| async move { Some((member, reply.ok()?)) })
            .collect()
            .await
    }

    /// Returns the name of a live member that has no reply in `replies`.
    pub(crate) fn find_missing_member<T>(
        &self,
        replies: &BTreeMap<ReplicaId, T>,
    ) -> Option<String> {
        let is_missing = |member: &&Member| {
            is_live_member(member) && !replies.contains_key(&member.profile.replica)
        };
        Some(self.get_members().iter().find(is_missing)?.profile.name.clone())
    }
}

pub(crate) fn convert_decode_error(error: DecodeError) -> CellError {
    ErrorCode::Unavailable
        .with_message(format!("{error}; check that all nodes run compatible versions"))
}
