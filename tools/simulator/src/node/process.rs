//! One boot of a node: the event loop around the production [`Runtime`].

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use cellswarm_protocol::OverloadPolicy;
use cellswarm_runtime::{CpuTimes, Event, Runtime, Settings, StateFile, StoredState};
use cellswarm_storage::{Command, StorageEvent, StorageResult};
use cellswarm_types::{
    CellResult, LogRecord, RecordUpdate, Request, RunOutcome, SubscriptionCommand, Timestamp,
    ValueStatus,
};

use super::BoardFault;
use super::clock::Clock;
use super::cpu::{CpuCosts, WorkCounts};
use crate::Parameters;
use crate::disk::DiskDriver;
use crate::engine::{EngineState, NativeEngine};
use crate::network::{Datagram, Network};
use crate::random::Random;
use crate::time_check::TimeCheck;

/// The transmission time of the datagrams that the socket buffers.
const SEND_BUFFER_DURATION: Duration = Duration::from_millis(3);
const MAX_DEFERRED_RUN_DURATION: Duration = Duration::from_millis(8);
/// Like the event loop, a batch takes no further inputs after this long.
const MAX_INPUT_DURATION: Duration = Duration::from_millis(40);
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// This many consecutive batches that end with an expired timeout are a busy loop.
const MAX_OVERDUE_BATCH_COUNT: u32 = 1000;

pub(crate) enum Input {
    Datagram(Datagram),
    Request { request_id: u64, request: Box<Request>, timeout: Duration },
    Subscription(SubscriptionCommand),
    Storage(StorageEvent),
    FileWritten(StateFile, StorageResult<()>),
    RunOutcome(u64, Box<RunOutcome>),
}

#[derive(Default)]
pub(crate) struct Outputs {
    pub results: Vec<(u64, CellResult)>,
    /// True if the batch logged a step of an activation, a transfer or a reconfiguration.
    pub has_transition: bool,
}

pub(crate) struct Process {
    pub runtime: Runtime<NativeEngine>,
    pub disk: DiskDriver,
    pub clock: Clock,
    pub is_initialized: bool,
    /// The simulation time of the next batch, unless an input arrives earlier.
    pub wake_time: Timestamp,
    address: SocketAddr,
    pub engine_state: Rc<EngineState>,
    cpu_costs: CpuCosts,
    cpu_times: CpuTimes,
    next_cpu_sample_time: Timestamp,
    /// The end of the last batch.
    busy_until: Timestamp,
    /// True while the datagrams of a batch wait for its end.
    has_unsent_output: bool,
    random: Random,
    /// By arrival time, then by order of insertion.
    inputs: BTreeMap<(Timestamp, u64), Input>,
    input_count: u64,
    deferred_outcomes: Receiver<(u64, RunOutcome)>,
    link_free_time: Timestamp,
    overdue_batch_count: u32,
}

impl Process {
    pub fn new(
        now: Timestamp,
        settings: Settings,
        stored: StoredState,
        disk: DiskDriver,
        parameters: &Parameters,
        time_check: TimeCheck,
        mut random: Random,
    ) -> Self {
        let (sender, deferred_outcomes) = channel();
        let engine_state = Rc::<EngineState>::default();
        let engine = NativeEngine {
            state: engine_state.clone(),
            parameters: parameters.engine,
            random: random.split_generator(),
            time_check,
            catalog_revision: 0,
            failing_timers: Default::default(),
            deferred_outcomes: sender,
        };
        let mut seed = [0; 32];
        random.fill_bytes(&mut seed);
        Self {
            address: settings.profile.node_address,
            runtime: Runtime::new(Timestamp(0), settings, stored, engine, seed)
                .expect("the profile is valid"),
            disk,
            clock: Clock::new(now, &mut random),
            is_initialized: false,
            wake_time: now,
            engine_state,
            cpu_costs: parameters.cpu_costs,
            cpu_times: CpuTimes::default(),
            next_cpu_sample_time: now,
            busy_until: now,
            has_unsent_output: false,
            random,
            inputs: BTreeMap::new(),
            input_count: 0,
            deferred_outcomes,
            link_free_time: now,
            overdue_batch_count: 0,
        }
    }

    pub fn schedule_input(&mut self, time: Timestamp, input: Input) {
        self.input_count += 1;
        self.inputs.insert((time, self.input_count), input);
        self.wake_time = self.wake_time.min(time);
    }

    pub fn get_next_time(&self, is_disk_stalled: bool) -> Timestamp {
        let disk_time = (!is_disk_stalled).then(|| self.disk.get_next_time());
        disk_time.map_or(self.wake_time, |time| time.min(self.wake_time)).max(self.busy_until)
    }

    pub fn run_batch(
        &mut self,
        now: Timestamp,
        is_disk_stalled: bool,
        fault: &BoardFault,
        network: &mut Network,
    ) -> Outputs {
        if std::mem::take(&mut self.has_unsent_output) {
            let is_link_busy = self.send_datagrams(now, fault, network);
            self.update_wake_time(now, is_link_busy);
            return Outputs::default();
        }
        let input_time = self.inputs.keys().next().map_or(now, |&(time, _)| time);
        self.runtime.start_batch(self.clock.to_local_time(now), now - input_time);
        if now >= self.next_cpu_sample_time {
            self.next_cpu_sample_time = now + CPU_SAMPLE_INTERVAL;
            self.runtime.record_cpu_times(self.cpu_times);
        }
        let mut work = WorkCounts::default();
        if !is_disk_stalled {
            self.disk
                .finish_operation(now)
                .into_iter()
                .for_each(|input| self.handle_input(now, input));
        }
        while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 <= now)
            && fault.scale_cpu_time(self.cpu_costs.compute_duration(work)) < MAX_INPUT_DURATION
        {
            let ((arrival_time, _), input) = entry.remove_entry();
            work.datagram_count += u32::from(matches!(input, Input::Datagram(_)));
            work.request_count += u32::from(matches!(input, Input::Request { .. }));
            self.handle_input(arrival_time, input);
        }
        self.runtime.finish_batch();
        work.storage_command_count = self.runtime.get_storage_commands().len() as u32;
        work.handler_run_count = self.engine_state.run_count.take();
        self.use_cpu(now, fault, self.cpu_costs.compute_duration(work));
        self.has_unsent_output = self.busy_until > now;
        let is_link_busy = !self.has_unsent_output && self.send_datagrams(now, fault, network);
        self.update_wake_time(now, is_link_busy);
        let outputs = self.collect_outputs(now);
        if !is_disk_stalled {
            for (time, input) in self.disk.start_operation(now, fault, &mut self.random) {
                self.schedule_input(time, input);
            }
        }
        outputs
    }

    fn use_cpu(&mut self, now: Timestamp, fault: &BoardFault, cpu_time: Duration) {
        self.cpu_times.used += cpu_time;
        self.cpu_times.runnable += fault.scale_cpu_time(cpu_time);
        self.busy_until = self.busy_until.max(now) + fault.scale_cpu_time(cpu_time);
    }

    fn handle_input(&mut self, arrival_time: Timestamp, input: Input) {
        match input {
            Input::Datagram(mut datagram) => {
                let arrived_at = self.clock.to_local_time(arrival_time);
                self.runtime.handle_datagram(arrived_at, datagram.source, &mut datagram.bytes)
            }
            Input::Request { request_id, request, timeout } => {
                self.runtime.submit_request(request_id, *request, timeout, OverloadPolicy::Refuse)
            }
            Input::Subscription(command) => self.runtime.handle_subscription_command(command),
            Input::Storage(event) => self.runtime.handle_storage_event(event),
            Input::FileWritten(file, result) => self.runtime.handle_file_written(file, result),
            Input::RunOutcome(run_id, outcome) => self.runtime.handle_run_outcome(run_id, *outcome),
        }
    }

    /// Returns true if the link could not take every datagram.
    fn send_datagrams(
        &mut self,
        now: Timestamp,
        fault: &BoardFault,
        network: &mut Network,
    ) -> bool {
        while self.link_free_time <= now + SEND_BUFFER_DURATION {
            let mut bytes = Vec::new();
            let sent_at = self.clock.to_local_time(now);
            let Some(destination) = self.runtime.poll_transmit(sent_at, &mut bytes) else {
                return false;
            };
            let datagram = Datagram { source: self.address, destination, bytes };
            self.use_cpu(now, fault, self.cpu_costs.datagram);
            self.link_free_time = network.send_datagram(self.link_free_time.max(now), datagram);
        }
        true
    }

    fn update_wake_time(&mut self, now: Timestamp, is_link_busy: bool) {
        let timeout = self.clock.to_simulation_time(self.runtime.get_next_timeout());
        self.overdue_batch_count =
            if timeout.max(self.busy_until) <= now { self.overdue_batch_count + 1 } else { 0 };
        assert!(
            self.overdue_batch_count < MAX_OVERDUE_BATCH_COUNT,
            "liveness: the node at {} is in a busy loop",
            self.address
        );
        let input_time = self.inputs.keys().next().map(|&(time, _)| time);
        let other_times = [
            input_time,
            is_link_busy.then_some(self.link_free_time),
            self.has_unsent_output.then_some(now),
        ];
        self.wake_time = other_times.into_iter().flatten().fold(timeout, Timestamp::min);
    }

    fn collect_outputs(&mut self, now: Timestamp) -> Outputs {
        let commands = self.runtime.get_storage_commands();
        let mut outputs =
            Outputs { has_transition: commands.iter().any(is_transition), ..Outputs::default() };
        commands.iter().for_each(|command| tracing::trace!(?command));
        self.disk.commands.append(commands);
        while let Some(event) = self.runtime.poll_event() {
            match event {
                Event::RequestCompleted { request_id, result } => {
                    outputs.results.push((request_id, result))
                }
                Event::WriteFile { file, content } => self.disk.file_writes.push((file, content)),
                Event::Initialized(_) => self.is_initialized = true,
                _ => {}
            }
        }
        while let Ok((run_id, outcome)) = self.deferred_outcomes.try_recv() {
            let time = now + self.random.draw_duration(MAX_DEFERRED_RUN_DURATION);
            self.schedule_input(time, Input::RunOutcome(run_id, Box::new(outcome)));
        }
        outputs
    }
}

fn is_transition(command: &Command) -> bool {
    match command {
        Command::Append(LogRecord::Update {
            update: RecordUpdate::Accept { ballot, status, .. },
            ..
        }) => ballot.is_some() || matches!(status, ValueStatus::Sealed { .. }),
        command => matches!(command, Command::Append(_)),
    }
}
