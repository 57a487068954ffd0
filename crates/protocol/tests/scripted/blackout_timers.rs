//! Timers that are due when all replicas return from a power loss.

use cellswarm_types::{TimerSchedule, TimerSetting, codec};

use crate::cluster::{ScriptedCluster, create_call};
use crate::packing::{create_cells_with_call, create_packing_cluster, encode_timer};

const CELL_COUNT: usize = 2500;
const OUTAGE_MS: u64 = 40_000;

fn cut_power(cluster: &mut ScriptedCluster) {
    (0..5).for_each(|index| cluster.nodes[index].is_running = false);
    cluster.run_for(OUTAGE_MS);
}

fn encode_periodic_timer(delay_ms: u64) -> Vec<u8> {
    let schedule = TimerSchedule::Period { delay_ms, period_ms: 600_000 };
    codec::encode(&("timer", Some(TimerSetting::new("append", "!".into(), schedule))))
}

fn count_firings(cluster: &ScriptedCluster) -> usize {
    cluster.sum_statistic(|statistics| statistics.timer_firings_total) as usize
}

#[test]
fn due_one_shot_timers_fire_within_5_s_of_a_blackout() {
    let mut cluster = create_packing_cluster();
    create_cells_with_call(&mut cluster, CELL_COUNT, "set_timer", &encode_timer(OUTAGE_MS));
    cut_power(&mut cluster);
    (0..5).for_each(|index| cluster.restart_node(index));
    cluster.run_for(5000);
    assert_eq!(count_firings(&cluster), CELL_COUNT);
    cluster.run_for(7000);
    assert_eq!(count_firings(&cluster), CELL_COUNT);
}

/// The host starts first, so it must also notice the return of each cell's majority.
#[test]
fn due_one_shot_timers_precede_the_campaigns_for_distant_and_repeating_timers() {
    const PUMP_COUNT: usize = 20;
    for deferrable_timer in [encode_timer(86_400_000), encode_periodic_timer(600_000)] {
        let mut cluster = create_packing_cluster();
        create_cells_with_call(&mut cluster, CELL_COUNT, "set_timer", &deferrable_timer);
        for index in 0..PUMP_COUNT {
            let call = create_call(&format!("pump/{index}"), "set_timer", encode_timer(10_000));
            let handle = cluster.submit_request(9, call);
            cluster.wait_for_result(handle).unwrap();
        }
        cut_power(&mut cluster);
        cluster.restart_node(0);
        cluster.run_for(3000);
        (1..5).for_each(|index| cluster.restart_node(index));
        cluster.run_for(1000);
        assert_eq!(count_firings(&cluster), PUMP_COUNT);
        let hosted_count = cluster.sum_statistic(|statistics| statistics.hosted_cell_count);
        assert!(hosted_count < CELL_COUNT as u64 / 4, "{hosted_count} cells have a host");
    }
}

/// A restarted node campaigns for at most 480 such cells per second, whichever of their timers are due.
#[test]
#[should_panic(expected = "known issue: due timers wait")]
fn known_issue_due_repeating_timers_wait_for_the_campaigns_after_a_blackout() {
    let mut cluster = create_packing_cluster();
    create_cells_with_call(
        &mut cluster,
        CELL_COUNT,
        "set_timer",
        &encode_periodic_timer(OUTAGE_MS),
    );
    cut_power(&mut cluster);
    (0..5).for_each(|index| cluster.restart_node(index));
    let [early_count, final_count] = [5000, 7000].map(|duration_ms| {
        cluster.run_for(duration_ms);
        count_firings(&cluster)
    });
    assert_eq!(final_count, CELL_COUNT);
    assert_eq!(early_count, CELL_COUNT, "known issue: due timers wait for over 5 s");
}
