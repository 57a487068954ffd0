//! Schedules the writes of the runtime's named files. Each file has at most one write in progress.

use std::time::Duration;

use cellswarm_storage::StorageResult;
use cellswarm_types::{Engine, RateBucket, Timestamp, codec};
use rand::RngExt;

use super::Runtime;
use crate::context::Context;
use crate::startup::Observations;
use crate::{Event, StateFile};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Changes of the member table within this delay share one write.
const MEMBERS_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
/// After a site-wide power loss the swarm resumes from the latest write of any node, so each node of
/// a larger swarm can write less often. See journal/swarm-clock.md.
const OBSERVATIONS_INTERVAL_PER_MEMBER: Duration = Duration::from_secs(1);
const MIN_OBSERVATIONS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_OBSERVATIONS_INTERVAL: Duration = Duration::from_secs(30);
/// The calendar's lease allows this long for the write that renews it.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(3);
/// Limits the wear of evidence writes to one page a second, after a burst.
const EVIDENCE_INTERVAL_PER_PAGE: Duration = Duration::from_secs(1);
const MAX_EVIDENCE_DEBT: Duration = Duration::from_secs(8);
const MIN_EVIDENCE_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_BYTES: usize = 4096;
/// Peers that are not members are forgotten once there are more than this many.
const MAX_FORMER_PEER_COUNT: usize = 64;

#[derive(Default)]
struct FileState {
    due_time: Option<Timestamp>,
    is_writing: bool,
}

#[derive(Default)]
pub(super) struct FileSchedule {
    files: [FileState; StateFile::ALL.len()],
    scheduled_snapshot_version: Option<u64>,
    /// Of the latest durable evidence file.
    evidence_sequence: u64,
    evidence_budget: RateBucket,
    next_evidence_time: Timestamp,
}

impl FileSchedule {
    pub fn new(evidence_sequence: u64) -> Self {
        Self { evidence_sequence, ..Self::default() }
    }

    /// Returns the evidence file that does not hold the latest durable content.
    fn get_next_evidence_file(&self) -> StateFile {
        StateFile::EVIDENCE[(self.evidence_sequence + 1) as usize % StateFile::EVIDENCE.len()]
    }

    fn charge_evidence_write(&mut self, now: Timestamp, byte_count: usize) {
        let cost = EVIDENCE_INTERVAL_PER_PAGE * byte_count.div_ceil(PAGE_BYTES) as u32;
        self.evidence_budget.charge_cost(now, cost);
        let delay = self.evidence_budget.get_debt(now).saturating_sub(MAX_EVIDENCE_DEBT);
        self.next_evidence_time = now + delay.max(MIN_EVIDENCE_INTERVAL);
    }

    /// Schedules a write of `file` for `time` at the latest.
    pub fn schedule_write(&mut self, file: StateFile, time: Timestamp) {
        let due_time = self.files[file as usize].due_time.get_or_insert(time);
        *due_time = time.min(*due_time);
    }

    fn get_due_time(&self, file: StateFile) -> Option<Timestamp> {
        let state = &self.files[file as usize];
        state.due_time.filter(|_| !state.is_writing)
    }
}

impl<E: Engine> Runtime<E> {
    /// Reports the outcome of an [`Event::WriteFile`]. A failed write is repeated, and the disk is
    /// unhealthy until it succeeds.
    pub fn handle_file_written(&mut self, file: StateFile, result: StorageResult<()>) {
        self.files.files[file as usize].is_writing = false;
        let is_retry = self.context.disk.handle_file_write(file, result.as_ref().err());
        match (file, result) {
            (_, Err(error)) => {
                if !is_retry {
                    tracing::error!(%error, "cannot write a state file");
                }
                self.files.schedule_write(file, self.context.local.now + RETRY_INTERVAL);
            }
            (StateFile::Genesis, Ok(())) => self.handle_genesis_written(),
            (StateFile::Observations, Ok(())) => self.context.local.clock.finish_write(),
            (StateFile::Members, Ok(())) => {}
            (StateFile::Versions, Ok(())) => self.apply_written_versions(),
            (StateFile::FirstEvidence | StateFile::SecondEvidence, Ok(())) => {
                self.files.evidence_sequence += 1;
            }
        }
    }

    /// Starts the scheduled writes with this batch, in preparation for an exit.
    pub fn flush_files(&mut self) {
        for state in &mut self.files.files {
            state.due_time = state.due_time.and(Some(self.context.local.now));
        }
    }

    /// Starts a scheduled write of the member table now. Returns true if the table is durable.
    pub fn flush_member_table(&mut self) -> bool {
        let state = &mut self.files.files[StateFile::Members as usize];
        state.due_time = state.due_time.and(Some(self.context.local.now));
        let snapshot_version = Some(self.context.membership.get_snapshot_version());
        self.files.scheduled_snapshot_version == snapshot_version
            && state.due_time.is_none()
            && !state.is_writing
    }

    pub fn is_writing_files(&self) -> bool {
        self.files.files.iter().any(|state| state.is_writing)
    }

    /// Returns the time until the scheduled write.
    pub(super) fn schedule_observations(&mut self) -> Duration {
        let mean_interval = (OBSERVATIONS_INTERVAL_PER_MEMBER * self.gossip.member_count)
            .clamp(MIN_OBSERVATIONS_INTERVAL, MAX_OBSERVATIONS_INTERVAL);
        let interval = self.rng.random_range(Duration::ZERO..2 * mean_interval);
        self.files.schedule_write(StateFile::Observations, self.context.local.now + interval);
        interval
    }

    /// Starts the writes that are due, and returns the time of the next one.
    pub(super) fn advance_files(&mut self) -> Option<Timestamp> {
        let now = self.context.local.now;
        let write_time = now + MEMBERS_DELAY_PER_MEMBER * self.gossip.member_count;
        let snapshot_version = Some(self.context.membership.get_snapshot_version());
        if self.context.has_member_table
            && snapshot_version != self.files.scheduled_snapshot_version
        {
            self.files.scheduled_snapshot_version = snapshot_version;
            self.files.schedule_write(StateFile::Members, write_time);
        }
        // Until an observation is on disk here, a power loss could hide the rollback that it proves.
        let evidence_file = self.files.get_next_evidence_file();
        if !self.files.files[evidence_file as usize].is_writing
            && self.context.local.witnesses.take_new_evidence()
        {
            self.files.schedule_write(evidence_file, self.files.next_evidence_time);
        }
        for file in StateFile::ALL {
            if self.files.get_due_time(file).is_some_and(|due_time| due_time <= now) {
                self.files.files[file as usize] = FileState { due_time: None, is_writing: true };
                let content = self.encode_file(file)?;
                self.context.events.push_back(Event::WriteFile { file, content });
            }
        }
        StateFile::ALL.into_iter().filter_map(|file| self.files.get_due_time(file)).min()
    }

    fn encode_file(&mut self, file: StateFile) -> Option<Vec<u8>> {
        Some(match file {
            StateFile::Genesis => codec::encode(self.genesis.record.as_ref()?),
            StateFile::Versions => {
                let versions = &mut self.context.local.versions;
                versions.written = versions.requested;
                codec::encode(&versions.written)
            }
            StateFile::Members => codec::encode(&self.context.membership.create_snapshot()),
            StateFile::Observations => {
                self.remove_former_peers();
                let lease_duration = self.schedule_observations() + MAX_WRITE_DURATION;
                let local = &mut self.context.local;
                let observations = Observations {
                    swarm_id: local.swarm_id,
                    swarm_time: local.get_swarm_time(),
                    peers: local.witnesses.list_observations(),
                };
                codec::encode(&(observations, local.clock.start_write(local.now, lease_duration)))
            }
            StateFile::FirstEvidence | StateFile::SecondEvidence => {
                let (local, sequence) = (&self.context.local, self.files.evidence_sequence + 1);
                let content = local.witnesses.encode_evidence(sequence);
                self.files.charge_evidence_write(local.now, content.len());
                content
            }
        })
    }

    fn remove_former_peers(&mut self) {
        let Context { local, membership, transport, has_member_table, .. } = &mut self.context;
        let mut peers = local.witnesses.list_peers();
        peers.retain(|&peer| membership.get_member(peer).is_none());
        if *has_member_table && peers.len() > MAX_FORMER_PEER_COUNT {
            for peer in peers {
                local.witnesses.remove_peer(peer);
                transport.remove_peer(peer);
            }
        }
    }
}
