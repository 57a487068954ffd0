//! Timers that are due when all replicas return from a power loss.

use crate::packing::{create_cells_with_call, create_packing_cluster, encode_timer};

/// A restarted node campaigns for at most 480 cells per second, whichever of their timers are due.
#[test]
#[should_panic(expected = "known issue: due timers wait")]
fn known_issue_due_timers_wait_for_the_campaigns_after_a_blackout() {
    const CELL_COUNT: u64 = 2500;
    let mut cluster = create_packing_cluster();
    create_cells_with_call(&mut cluster, CELL_COUNT as usize, "set_timer", &encode_timer(40_000));
    (0..5).for_each(|index| cluster.nodes[index].is_running = false);
    cluster.run_for(40_000);
    (0..5).for_each(|index| cluster.restart_node(index));
    let [early_count, final_count] = [5000, 7000].map(|duration_ms| {
        cluster.run_for(duration_ms);
        cluster.sum_statistic(|statistics| statistics.timer_firings_total)
    });
    assert_eq!(final_count, CELL_COUNT);
    assert_eq!(early_count, CELL_COUNT, "known issue: due timers wait for over 5 s");
}
