//! An in-memory environment with a tiny built-in cell type.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_protocol::{Environment, RequestId};
use cellswarm_types::*;

#[derive(Default)]
pub struct TestEnvironment {
    pub sink_attempts: Vec<cellswarm_types::SinkAttempt>,
    pub now: Timestamp,
    pub swarm_time_offset: SwarmTime,
    /// Overrides `now` and `swarm_time_offset` as the swarm's time.
    pub fixed_swarm_time: Option<SwarmTime>,
    /// Overrides `target`.
    pub cell_targets: BTreeMap<CellId, ReplicaSet>,
    pub target: ReplicaSet,
    pub placement_version: u64,
    pub boot_counts: BTreeMap<ReplicaId, u64>,
    pub statuses: BTreeMap<ReplicaId, PeerStatus>,
    /// The members that have been down for long enough to leave the placement.
    pub evicted_count: usize,
    /// Overrides the setting from the next restart.
    pub awake_replica_count: Option<usize>,
    pub has_disk_failure: bool,
    pub is_engine_busy: bool,
    /// The concatenated payloads of the latest forecast.
    pub forecast_payloads: Vec<u8>,
    /// The number of runs in each forecast that had any.
    pub forecast_lengths: Vec<usize>,
    /// The IDs of the runs of the method `defer`. The test supplies their outcomes.
    pub deferred_run_ids: Vec<u64>,
    /// A run with one of these payloads fails.
    pub failing_payloads: &'static [&'static str],
    /// So does a run with one of these replies.
    pub failing_replies: &'static [&'static str],
    /// The number of deployments after the first.
    pub upgrade_count: u32,
    /// Each starts a timeline, and leaves the earlier ones without an upper bound.
    pub unknown_outage_count: u32,
    /// Added to the lower bounds of those earlier timelines.
    pub earlier_timeline_offset_ms: i64,
    pub calendar_offset_ms: u64,
    pub calendar_epoch: u64,
    /// The node is still comparing clocks with its peers.
    pub is_clock_starting: bool,
    pub is_congested: bool,
    pub utilization: f32,
    /// To each peer.
    pub transfer_bytes: usize,
    pub log: Vec<LogRecord>,
    pub synced_count: usize,
    pub sent: Vec<(ReplicaId, Vec<u8>)>,
    pub loads: Vec<(CellId, u64, Option<Value>)>,
    /// The number and contents of the only file with a base.
    pub base_file: (u64, Vec<u8>),
    pub page_reads: Vec<(u64, PageRead)>,
    pub requested_folds: Vec<CellId>,
    pub results: BTreeMap<RequestId, CellResult>,
}

impl TestEnvironment {
    pub fn replay_log(&self) -> BTreeMap<CellId, (StoredCell, Option<Value>)> {
        self.replay_cells(|_| true)
    }

    /// Skips the updates of the cells for which `is_selected` is false.
    pub fn replay_cells(
        &self,
        is_selected: impl Fn(CellId) -> bool,
    ) -> BTreeMap<CellId, (StoredCell, Option<Value>)> {
        let mut cells = BTreeMap::new();
        for record in &self.log {
            match record {
                LogRecord::Replace { header, value } => {
                    cells.insert(
                        header.name.id(),
                        (StoredCell::Record((**header).clone()), Value::decode(value).ok()),
                    );
                }
                LogRecord::Tombstone { cell, config } => {
                    cells.insert(*cell, (StoredCell::Tombstone(config.clone()), None));
                }
                LogRecord::Update { cell, .. } if !is_selected(*cell) => {}
                LogRecord::Update { cell, update } => {
                    let Some((StoredCell::Record(header), value)) = cells.get_mut(cell) else {
                        panic!("update of cell {cell}, which has no record");
                    };
                    header.apply_update(update);
                    if let RecordUpdate::Accept { delta, .. } = update {
                        value.take_if(|value| value.apply_delta(delta).is_err());
                    }
                }
            }
        }
        cells
    }
}

/// The state is one string. Every method that is not read-only appends its payload to it, and every
/// method replies with it. Some methods have a further effect.
impl Engine for TestEnvironment {
    fn get_deployment(&self, _: &CellName) -> DeploymentNumber {
        1 + self.upgrade_count
    }

    fn get_catalog_revision(&self) -> u64 {
        0
    }

    fn get_run_cost(&self, _: &CellName) -> RunCost {
        RunCost::Batchable
    }

    fn prepare_runs(&mut self, invocations: Vec<Invocation>) {
        self.forecast_lengths.extend(Some(invocations.len()).filter(|&length| length > 0));
        self.forecast_payloads = invocations.into_iter().flat_map(|run| run.payload).collect();
    }

    fn run_handler(&mut self, invocation: Invocation) -> RunStatus {
        if self.is_engine_busy {
            return RunStatus::NotReady;
        }
        if invocation.method == "defer" {
            self.deferred_run_ids.push(invocation.run_id);
            return RunStatus::Deferred;
        }
        if let Some(effects) = crate::sends::run_sending_method(&invocation) {
            return RunStatus::Finished(RunOutcome::new(1, Ok(effects)));
        }
        if let Some(outcome) = crate::paging::run_paged_method(&invocation) {
            return RunStatus::Finished(outcome);
        }
        if invocation.payload.starts_with(b"read_time") {
            let time = invocation.calendar.unix_ms.to_string();
            let result = if invocation.payload == "read_time_and_fail" {
                Err(ErrorCode::HandlerError.with_message(time))
            } else {
                Ok(Effects { reply: time.into(), ..Effects::default() })
            };
            return RunStatus::Finished(RunOutcome {
                has_read_time: true,
                ..RunOutcome::new(1, result)
            });
        }
        let deployment = self.get_deployment(&invocation.cell);
        let is_failing = self.failing_payloads.iter().any(|&payload| invocation.payload == payload);
        let Invocation { method, payload, state, is_read_only, message, .. } = invocation;
        let text =
            Bytes::from([state.get(b"text").map_or(&[][..], |text| text), &payload].concat());
        let mut effects = Effects { reply: text.clone(), ..Effects::default() };
        if !is_read_only {
            effects.writes.push(("text".into(), Some(text)));
        }
        match method.as_str() {
            "apply_effects" => effects = codec::decode(&payload).unwrap(),
            "set_timer" => {
                effects =
                    Effects { timers: vec![codec::decode(&payload).unwrap()], ..Effects::default() }
            }
            "append_quietly" => effects.reply = Bytes::new(),
            "emit" => effects.events.push(EmittedEvent::new("changed", payload)),
            "forward" | "forward_failure" => effects.sends.push(CellSend::new(
                "test/sink".parse().unwrap(),
                if method == "forward" { "append" } else { "fail" },
                payload,
            )),
            "fan_out" => {
                let (destination, method) = if invocation.cell.as_str() == "test/relay" {
                    ("test/sink", "append_quietly")
                } else {
                    ("test/relay", "fan_out")
                };
                let send = CellSend::new(destination.parse().unwrap(), method, payload);
                effects.sends = vec![send; 60];
            }
            "schedule" => {
                let schedule = TimerSchedule::Delay { delay_ms: 2000 };
                let setting = TimerSetting::new("append", "!".into(), schedule);
                effects.timers.push(("timer".to_owned(), Some(setting)));
            }
            _ => {}
        }
        let result = if method == "fail"
            || is_failing
            || self.failing_replies.iter().any(|&reply| effects.reply == reply)
        {
            Err(ErrorCode::HandlerError.with_message("failed"))
        } else {
            Ok(effects)
        };
        let is_read_only = method == "get";
        RunStatus::Finished(RunOutcome {
            is_read_only,
            cause: message.cause,
            ..RunOutcome::new(deployment, result)
        })
    }
}

impl Environment for TestEnvironment {
    fn start_sink_attempt(&mut self, attempt: cellswarm_types::SinkAttempt) {
        self.sink_attempts.push(attempt);
    }

    fn now(&self) -> Timestamp {
        self.now
    }

    fn get_cluster_version(&self) -> cellswarm_types::version::ClusterVersion {
        cellswarm_types::version::MIN_CLUSTER_VERSION
    }

    fn get_swarm_time(&self) -> SwarmTime {
        self.fixed_swarm_time.unwrap_or(self.now.0 / 1000 + self.swarm_time_offset)
    }

    fn raise_swarm_time(&mut self, _: SwarmTime) {}

    fn read_clock(&self) -> ClockReading {
        let mut clock = ClockReading::from_timestamp(Timestamp(
            1000 * self.get_swarm_time() + self.now.0 % 1000,
        ));
        clock.calendar.unix_ms += self.calendar_offset_ms;
        clock.calendar_epoch = self.calendar_epoch;
        if self.is_clock_starting {
            std::sync::Arc::make_mut(&mut clock.timelines).is_complete = false;
            clock.calendar.is_verified = false;
        }
        for _ in 0..self.unknown_outage_count {
            let timelines = &mut std::sync::Arc::make_mut(&mut clock.timelines).bounds;
            let (TimelineId(id), bounds) = timelines[0];
            timelines[0].1.max_us = None;
            timelines[0].1.min_us += 1000 * self.earlier_timeline_offset_ms;
            timelines.insert(0, (TimelineId(id + 1), bounds));
            clock.calendar.is_verified = false;
        }
        clock
    }

    fn send_message(&mut self, peer: ReplicaId, _: Priority, _: u64, message: &[u8]) {
        self.sent.push((peer, message.to_vec()));
    }

    fn is_transfer_pending(&self, _: ReplicaId, _: u64) -> bool {
        false
    }

    fn count_transfer_bytes(&self, _: ReplicaId) -> usize {
        self.transfer_bytes
    }

    fn cancel_deferred_transfer(&mut self, _: ReplicaId, _: u64) -> bool {
        false
    }

    fn get_utilization(&self) -> f32 {
        self.utilization
    }

    fn get_queue_delay(&self) -> Duration {
        Duration::from_millis(if self.is_congested { 30 } else { 0 })
    }

    fn append_record(&mut self, record: LogRecord) -> LogPosition {
        self.log.push(record);
        self.log.len() as u64
    }

    fn request_value(&mut self, cell: CellId, load_id: u64) {
        let (_, value) = self.replay_cells(|other| other == cell).remove(&cell).unwrap();
        self.loads.push((cell, load_id, value));
    }

    fn request_pages(&mut self, read_id: u64, read: PageRead) {
        self.page_reads.push((read_id, read));
    }

    fn request_fold(&mut self, cell: CellId) {
        self.requested_folds.push(cell);
    }

    fn is_disk_healthy(&self) -> bool {
        !self.has_disk_failure
    }

    fn get_peer_status(&self, peer: ReplicaId) -> PeerStatus {
        self.statuses.get(&peer).copied().unwrap_or(PeerStatus::Unknown)
    }

    fn get_boot_count(&self, peer: ReplicaId) -> u64 {
        self.boot_counts.get(&peer).copied().unwrap_or(0)
    }

    fn list_live_peers(&self) -> Vec<ReplicaId> {
        self.statuses
            .iter()
            .filter(|(_, status)| status.is_alive())
            .map(|(&peer, _)| peer)
            .collect()
    }

    fn may_have_lost_replica_set(&self, _: SwarmTime, replica_count: usize) -> bool {
        self.statuses.values().filter(|status| !status.is_alive()).count() >= replica_count
    }

    fn count_members(&self) -> usize {
        self.statuses.len() - self.evicted_count
    }

    fn select_replicas(&self, cell: &cellswarm_types::CellName) -> ReplicaSet {
        self.select_replicas_by_id(cell.id())
    }

    fn select_replicas_by_id(&self, cell: CellId) -> ReplicaSet {
        self.cell_targets.get(&cell).unwrap_or(&self.target).clone()
    }

    fn count_misplaced_members(
        &self,
        _: &cellswarm_types::CellName,
        members: &[ReplicaId],
        target: &[ReplicaId],
    ) -> usize {
        members.iter().filter(|member| !target.contains(member)).count()
    }

    fn get_placement_version(&self) -> u64 {
        self.placement_version
    }

    fn report_unresponsive(&mut self, _: ReplicaId) {}

    fn complete_request(&mut self, request_id: RequestId, result: CellResult) {
        assert!(
            self.results.insert(request_id, result).is_none(),
            "request {request_id} completed twice"
        );
    }
}
