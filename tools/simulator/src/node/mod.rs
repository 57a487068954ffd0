//! A simulated board: its disk and configuration, which outlive each of its processes.

mod board_fault;
mod clock;
mod cpu;
mod process;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use board_fault::{BoardFault, Interruptions};
use cellswarm_checker::NodeIndex;
use cellswarm_membership::{PlacementRules, Profile};
use cellswarm_runtime::{Settings, open_store};
use cellswarm_storage::{DiskFault, MemoryFileSystem, OpenMode, Origin, StoreOptions};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{ReplicaId, Timestamp};
pub(crate) use clock::MAX_DRIFT_PPM;
pub use cpu::CpuCosts;
pub(crate) use process::{Input, Outputs, Process};

use crate::Parameters;
use crate::disk::DiskDriver;
use crate::network::create_address;
use crate::random::Random;
use crate::time_check::TimeCheck;
use crate::true_clock::{TrueClock, WallClock};

const WALL_CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_BYTES: u64 = 128;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// Unsynced writes stay in the page cache, where a later power loss can still discard them.
    Kill,
    /// Each unsynced page is kept, discarded or torn.
    PowerLoss,
}

pub(crate) struct Node {
    pub profile: Profile,
    pub file_system: MemoryFileSystem,
    /// The rules in the node's copy of the catalog.
    pub rules: Arc<PlacementRules>,
    pub process: Option<Process>,
    pub fault: BoardFault,
    pub is_paused: bool,
    pub is_disk_stalled: bool,
    pub is_destroyed: bool,
    /// True if an injected fault justifies the retirement of the replica ID.
    pub has_damaged_data: bool,
    /// True once a file has been damaged. A damaged value survives a restart.
    pub has_damaged_file: bool,
    pub wall_clock: WallClock,
    next_sample_time: Timestamp,
    true_clock: Rc<TrueClock>,
    disk_fault: Option<DiskFault>,
    random: Random,
}

impl Node {
    pub fn new(
        index: NodeIndex,
        parameters: &Parameters,
        true_clock: Rc<TrueClock>,
        random: Random,
    ) -> Self {
        let mut profile =
            Profile::new(format!("node-{index}"), ReplicaId::default(), create_address(index, 0));
        profile.power = Some(format!("power-{}", index % parameters.power_domain_count));
        profile.zone = index.checked_rem(parameters.zone_count).map(|zone| format!("zone-{zone}"));
        if index == 0 {
            profile.weight = parameters.first_node_weight;
        }
        Self {
            profile,
            file_system: MemoryFileSystem::default(),
            rules: Arc::default(),
            process: None,
            fault: BoardFault::default(),
            is_paused: false,
            is_disk_stalled: false,
            is_destroyed: false,
            has_damaged_data: false,
            has_damaged_file: false,
            wall_clock: WallClock::default(),
            next_sample_time: Timestamp(0),
            true_clock,
            disk_fault: None,
            random,
        }
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        let process = self.process.as_ref().filter(|_| !self.is_paused)?;
        Some(self.fault.skip_pause(process.get_next_time(self.is_disk_stalled)))
    }

    pub fn set_disk_fault(&mut self, fault: Option<DiskFault>) {
        self.disk_fault = fault;
        self.file_system.set_fault(fault);
    }

    /// Starts a process that joins the first `node_count` nodes. A disk fault may prevent that.
    pub fn start_process(
        &mut self,
        now: Timestamp,
        parameters: &Parameters,
        node_count: usize,
        mode: OpenMode,
    ) {
        let options = self.create_store_options(parameters, mode);
        let (store, stored) = match open_store(Arc::new(self.file_system.clone()), options) {
            Ok(opened) => opened,
            Err(_) if self.disk_fault.is_some() => return,
            Err(error) => {
                panic!("storage: {} cannot open a working disk: {error}", self.profile.name)
            }
        };
        if let Origin::Retired { reason } = &stored.recovered.origin {
            let is_justified = std::mem::take(&mut self.has_damaged_data);
            assert!(
                is_justified,
                "storage: {} retired an undamaged disk: {reason}",
                self.profile.name
            );
        }
        self.profile.replica = stored.recovered.replica;
        tracing::info!(time = now.0, name = self.profile.name, replica = %self.profile.replica, "starting");
        let settings = Settings {
            join_addresses: (0..node_count).map(|index| create_address(index, 0)).collect(),
            grace_period: parameters.grace_period,
            value_cache_bytes: parameters.value_cache_bytes,
            awake_replica_count: parameters.awake_replica_count,
            max_inbox_bytes: parameters.max_inbox_bytes,
            hot_ingress_count: parameters.hot_ingress_count,
            ..Settings::new(self.profile.clone(), SwarmKey::from_bytes([1; 32]))
        };
        let mut disk = DiskDriver::new(now, store, parameters.max_disk_latency);
        disk.may_have_damaged_values = self.has_damaged_file;
        self.process = Some(Process::new(
            now,
            settings,
            stored,
            disk,
            parameters,
            TimeCheck(self.true_clock.clone()),
            self.random.split_generator(),
        ));
        self.apply_rules();
        self.wall_clock.restart_clock(self.true_clock.get_unix_ms(), &mut self.random);
        self.next_sample_time = now;
        self.sample_wall_clock(now);
    }

    /// Passes `rules` to the process, if there is one.
    pub fn apply_rules(&mut self) {
        if let Some(process) = &mut self.process {
            let membership = process.runtime.get_membership_mut();
            membership.set_placement_rules(self.rules.clone(), self.rules.get_revision());
        }
    }

    /// Passes the wall clock to the process, if a sample is due.
    pub fn sample_wall_clock(&mut self, now: Timestamp) {
        if let Some(process) = self.process.as_mut().filter(|_| now >= self.next_sample_time) {
            let sample = self.wall_clock.take_sample(self.true_clock.get_unix_ms());
            process.runtime.record_wall_clock(process.clock.to_local_time(now), sample);
            self.next_sample_time = now + WALL_CLOCK_SAMPLE_INTERVAL;
        }
    }

    /// Ends the process, if there is one, in the middle of its pending writes.
    pub fn crash_process(&mut self, crash: Crash) {
        if let Some(process) = self.process.take() {
            self.limit_disk_operations(3);
            process.disk.interrupt_operation();
        }
        if crash == Crash::PowerLoss {
            self.file_system.lose_power(self.random.draw_seed(), PAGE_BYTES);
        }
        self.file_system.set_fault(self.disk_fault);
    }

    /// Starts the recovery of a stopped node's store, and loses power during it.
    pub fn interrupt_recovery(&mut self, parameters: &Parameters) {
        self.limit_disk_operations(16);
        let options = self.create_store_options(parameters, OpenMode::Normal);
        drop(open_store(Arc::new(self.file_system.clone()), options));
        self.crash_process(Crash::PowerLoss);
    }

    fn limit_disk_operations(&mut self, max_count: usize) {
        let operation_count = self.random.draw_index(max_count + 1) as u64;
        if self.disk_fault.is_none() {
            self.file_system.schedule_fault(Some(DiskFault::ReadOnly), operation_count);
        }
    }

    fn create_store_options(&mut self, parameters: &Parameters, mode: OpenMode) -> StoreOptions {
        StoreOptions {
            mode,
            page_bytes: PAGE_BYTES,
            log_bytes: parameters.log_bytes,
            step_bytes: parameters.log_bytes / 4,
            ..StoreOptions::new_small(self.random.draw_seed())
        }
    }
}
