//! Four cells of one host become hot at the same time, and together exceed its capacity.

use std::ops::Range;
use std::time::Duration;

use cellswarm_simulator::CpuCosts;
use cellswarm_types::Timestamp;

use crate::script::*;
use crate::site::Site;

const HOT_CELL_COUNT: usize = 4;
/// Messages per second to all hot cells. One host serves about a third of them, which is too few for the rate
/// of a cell to show that it is hot.
const RATE: u32 = 3200;

/// Runs the load for `ignored_duration` and 3 s more, and returns the interval of those 3 s.
fn run_hot_cells(ignored_duration: Duration) -> (Site, Range<Timestamp>) {
    let mut parameters = Site::create_parameters(14);
    let [datagram, handler_run] = [20, 800].map(Duration::from_micros);
    parameters.cpu_costs = CpuCosts { datagram, handler_run, ..CpuCosts::BOARD };
    let mut site = Site::new(parameters, 140);
    let host = site.simulation.list_members(&site.cells[0])[0];
    site.cells.retain(|cell| site.simulation.list_members(cell)[0] == host);
    site.cells = site.cells[..HOT_CELL_COUNT].to_vec();
    site.run_load(RATE, ignored_duration);
    let interval = site.run_load(RATE, 3 * SECOND);
    site.simulation.run_for(5 * SECOND);
    (site, interval)
}

#[test]
fn hot_cells_that_saturate_one_host_move_to_other_members() {
    let (site, interval) = run_hot_cells(10 * SECOND);
    assert_p99_latency(&site.simulation, &interval);
    site.simulation.verify_run();
}

/// The host must first measure the cells' rates and its own congestion.
#[test]
#[should_panic(expected = "attempts were late")]
fn known_issue_hot_cells_are_late_until_they_have_moved() {
    let (site, interval) = run_hot_cells(Duration::ZERO);
    assert_p99_latency(&site.simulation, &interval);
}
