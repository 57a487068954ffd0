//! A blackout of boards that each host hundreds of cells with timers, with the CPU time of a board.

use std::time::Duration;

use cellswarm_simulator::{CpuCosts, Crash, Simulation};
use cellswarm_types::codec::encode;
use cellswarm_types::{CellName, Operation, Request, TimerSchedule};

use crate::script::*;
use crate::site::Site;

const NODE_COUNT: usize = 7;
const SCHEDULE_COUNT: usize = 700 * NODE_COUNT;
const PUMP_COUNT: usize = 10 * NODE_COUNT;
const CALL_RATE: u32 = 33 * NODE_COUNT as u32;
const STEP: Duration = Duration::from_millis(100);
const PERIODIC: TimerSchedule = TimerSchedule::Period { delay_ms: 900_000, period_ms: 900_000 };

fn create_timer_request(cell: &CellName, schedule: TimerSchedule) -> Request {
    let payload = encode(&vec![("timer", Some(schedule))]).into();
    let operation =
        Operation::Call { method: "set".into(), payload, is_read_only: false, min_deployment: 0 };
    Request::new(cell.clone(), operation)
}

fn has_fired(simulation: &Simulation, cell: &CellName) -> bool {
    let replicas = (0..NODE_COUNT).filter_map(|node| simulation.get_replica(node, cell));
    replicas.filter(|replica| replica.header.status.is_idle()).count() >= 3
}

#[test]
fn due_stops_fire_before_thousands_of_schedules_have_hosts() {
    let mut parameters = Site::create_parameters(NODE_COUNT);
    parameters.cpu_costs = CpuCosts { handler_run: Duration::from_micros(300), ..CpuCosts::BOARD };
    let mut site = Site::new(parameters, 20 * NODE_COUNT);
    let simulation = &mut site.simulation;
    let create_name = |index: usize| CellName::new("clock", &index.to_string()).unwrap();
    for index in 0..SCHEDULE_COUNT {
        let request = create_timer_request(&create_name(PUMP_COUNT + index), PERIODIC);
        simulation.execute_request(index % NODE_COUNT, request).unwrap();
    }
    let pumps = Vec::from_iter((0..PUMP_COUNT).map(create_name));
    let due_time = simulation.now() + 20 * SECOND;
    for pump in &pumps {
        let delay_ms = (due_time - simulation.now()).as_millis() as u64;
        let request = create_timer_request(pump, TimerSchedule::Delay { delay_ms });
        simulation.execute_request(0, request).unwrap();
    }
    simulation.run_for(due_time - simulation.now() - STEP);
    assert!(!pumps.iter().any(|pump| has_fired(simulation, pump)));
    (0..NODE_COUNT).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
    simulation.run_for(5 * SECOND);
    (0..NODE_COUNT).for_each(|node| simulation.start_node(node));
    let start_time = simulation.now();
    while !pumps.iter().all(|pump| has_fired(&site.simulation, pump)) {
        assert!(site.simulation.now() - start_time < 2 * SECOND, "a `stop` has not fired");
        site.run_load(CALL_RATE, STEP);
    }
    let interval = start_time..site.run_load(CALL_RATE, 5 * SECOND).end;
    site.simulation.run_for(5 * SECOND);
    let attempts = list_attempts(&site.simulation, &interval);
    let longest_call = attempts.iter().map(|attempt| attempt.end_time - attempt.start_time).max();
    assert!(longest_call.is_some_and(|duration| duration < 2 * SECOND), "{longest_call:?}");
}
