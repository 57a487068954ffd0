//! The cell type of a send graph. Each cell counts what it has sent, received and lost in its state.

use std::collections::BTreeMap;

use cellswarm_types::*;
use serde::{Deserialize, Serialize};

/// With [`LARGE_PADDING`], these fill almost half of a call's limit.
pub const SENDS_PER_LOAD_RUN: usize = 15;
pub const LARGE_PADDING: usize = 8000;
const STOP_COUNT: u64 = 8;
const REPORT_COUNT: u32 = 16;

/// What made a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    Call,
    Publish,
    RepeatingTimer,
    OneShotTimer,
    Forward,
    Callback,
    /// A one-shot timer with one small send.
    Stop,
    /// A repeating timer with one small send a second.
    Report,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CellPlan {
    /// The indexes of the cells that get this cell's sends in turn.
    pub destinations: Vec<usize>,
    /// The number of sends for each received one that has hops left.
    pub factor: usize,
    /// The number of hops that follow a send of `load`.
    pub hop_count: u32,
    /// If true, the `onReply` of each forwarded send makes one more.
    pub sends_in_callbacks: bool,
    /// The origin and number of the runs that add sends.
    pub load: Option<(Origin, u32)>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// By destination.
    pub sent: BTreeMap<usize, u32>,
    /// By source: the count, and the last number.
    pub received: BTreeMap<usize, (u32, u32)>,
    pub reordered_count: u32,
    pub stop_count: u64,
    /// The callbacks that are due for successful sends, less those that have run.
    pub missing_reply_count: i32,
    /// The destination and origin of each send that has failed, and whether it had left the cell.
    pub failures: Vec<(usize, Origin, bool)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct CellState {
    plan: CellPlan,
    turn: usize,
    pub counters: Counters,
}

#[derive(Serialize, Deserialize)]
struct Payload {
    origin: Origin,
    source: usize,
    /// Counts the sends of `source` to this destination, from 1.
    number: u32,
    hop_count: u32,
    padding: String,
}

#[derive(Deserialize)]
struct CallbackArgument {
    destination: String,
    payload: Payload,
    message: Option<String>,
}

pub fn get_cell_name(index: usize) -> String {
    format!("graph/{index}")
}

fn parse_cell_index(name: &str) -> Option<usize> {
    name.strip_prefix("graph/")?.parse().ok()
}

pub fn count_expected_stops(plan: &CellPlan) -> u64 {
    if plan.destinations.is_empty() { 0 } else { STOP_COUNT }
}

struct Run {
    index: usize,
    state: CellState,
    effects: Effects,
}

impl Run {
    fn add_sends(&mut self, origin: Origin, count: usize, hop_count: u32) {
        let CellState { plan, turn, counters } = &mut self.state;
        for _ in 0..if plan.destinations.is_empty() { 0 } else { count } {
            *turn += 1;
            let destination = plan.destinations[*turn % plan.destinations.len()];
            let number = counters.sent.entry(destination).or_default();
            *number += 1;
            let is_small = matches!(origin, Origin::Stop | Origin::Report);
            let padding = "x".repeat(if is_small { 4000 } else { LARGE_PADDING });
            let payload =
                Payload { origin, source: self.index, number: *number, hop_count, padding };
            let needs_reply = plan.sends_in_callbacks && origin == Origin::Forward;
            counters.missing_reply_count += i32::from(needs_reply);
            let name = get_cell_name(destination).parse().unwrap();
            self.effects.sends.push(CellSend {
                on_reply: needs_reply.then(|| "handle_reply".into()),
                on_error: Some("handle_error".into()),
                ..CellSend::new(name, "receive", serde_json::to_vec(&payload).unwrap().into())
            });
        }
    }

    /// The method runs `run_count` times, 1 s apart for `report`.
    fn set_timer(&mut self, name: String, method: &str, run_count: u32, delay_ms: u64) {
        let payload = codec::encode(&run_count).into();
        let setting = TimerSetting::new(method, payload, TimerSchedule::Delay { delay_ms });
        let setting = TimerSetting { retries_always: true, ..setting };
        self.effects.timers.extend((run_count > 0).then_some((name, Some(setting))));
    }

    fn start_timers(&mut self) {
        for index in 0..count_expected_stops(&self.state.plan) {
            self.set_timer(format!("stop-{index}"), "stop", 1, 2000 + 2500 * index);
        }
        match self.state.plan.load {
            // It would share the reserve of the reports.
            Some((Origin::RepeatingTimer, run_count)) => {
                return self.set_timer("repeat".into(), "repeat", run_count, 1000);
            }
            Some((Origin::OneShotTimer, run_count)) => (0..run_count)
                .for_each(|index| self.set_timer(format!("load-{index}"), "load", 1, 1000)),
            _ => {}
        }
        self.set_timer("report".into(), "report", REPORT_COUNT, 2000);
    }

    fn add_load(&mut self) {
        let CellPlan { load, hop_count, .. } = self.state.plan;
        self.add_sends(load.unwrap().0, SENDS_PER_LOAD_RUN, hop_count);
    }

    fn receive_send(&mut self, payload: Payload) {
        let counters = &mut self.state.counters;
        let (count, last_number) = counters.received.entry(payload.source).or_default();
        counters.reordered_count += u32::from(payload.number <= *last_number);
        (*count, *last_number) = (*count + 1, payload.number);
        if let Some(hop_count) = payload.hop_count.checked_sub(1) {
            self.add_sends(Origin::Forward, self.state.plan.factor, hop_count);
        }
    }

    fn handle_error(
        &mut self,
        CallbackArgument { destination, payload, message }: CallbackArgument,
    ) {
        let CellState { plan, counters, .. } = &mut self.state;
        let has_left = !message.unwrap().ends_with("this send had no effect");
        counters.failures.push((parse_cell_index(&destination).unwrap(), payload.origin, has_left));
        counters.missing_reply_count -=
            i32::from(plan.sends_in_callbacks && payload.origin == Origin::Forward);
    }
}

/// Returns `None` for a cell of another type. The method `get` returns the encoded [`CellState`].
pub fn run_graph_method(invocation: &Invocation) -> Option<Effects> {
    let Invocation { cell, method, payload, state, .. } = invocation;
    let index = parse_cell_index(cell.as_str()).filter(|_| method != "get")?;
    let state =
        state.get(b"text").map_or_else(CellState::default, |text| codec::decode(text).unwrap());
    let mut run = Run { index, state, effects: Effects::default() };
    let get_remaining_run_count = || codec::decode::<u32>(payload).unwrap() - 1;
    match method.as_str() {
        "configure" => run.state.plan = codec::decode(payload).unwrap(),
        "start" => run.start_timers(),
        "load" => run.add_load(),
        "repeat" => {
            run.add_load();
            run.set_timer("repeat".into(), "repeat", get_remaining_run_count(), 0);
        }
        "report" => {
            run.add_sends(Origin::Report, 1, 0);
            run.set_timer("report".into(), "report", get_remaining_run_count(), 1000);
        }
        "stop" => {
            run.state.counters.stop_count += 1;
            run.add_sends(Origin::Stop, 1, 0);
        }
        "receive" => run.receive_send(serde_json::from_slice(payload).unwrap()),
        "handle_reply" => {
            run.state.counters.missing_reply_count -= 1;
            run.add_sends(Origin::Callback, 1, 0);
        }
        "handle_error" => run.handle_error(serde_json::from_slice(payload).unwrap()),
        _ => panic!("unknown method {method}"),
    }
    run.effects.writes.push(("text".into(), Some(codec::encode(&run.state).into())));
    Some(run.effects)
}
