//! Power loss, and disks that fail or lose data.

use std::time::Duration;

use cellswarm_checker::{NodeIndex, Operation};
use cellswarm_runtime::DiskHealth;
use cellswarm_simulator::{Corruption, Crash, Parameters, Simulation};
use cellswarm_storage::{DiskFault, MemoryFileSystem};

use crate::script::*;

#[test]
fn write_survives_power_loss_of_the_only_shared_replica() {
    let (mut simulation, members) = start_swarm();
    isolate_nodes(&mut simulation, &members[..3]);
    append_element(&mut simulation, members[0], 2);
    simulation.crash_node(members[2], Crash::PowerLoss);
    isolate_nodes(&mut simulation, &members[2..]);
    simulation.start_node(members[2]);
    assert_eq!(read_list(&mut simulation, members[3]), Some(vec![1, 2]));
    simulation.verify_run();
}

/// Every process's clock restarts from zero.
#[test]
fn site_recovers_from_power_loss_without_two_of_its_nodes() {
    for seed in 0..3 {
        let (mut simulation, members) = start_swarm_with::<5>(Parameters {
            seed,
            grace_period: 20 * SECOND,
            ..Parameters::default()
        });
        append_element(&mut simulation, members[0], 2);
        members[..2].iter().for_each(|&node| simulation.destroy_node(node));
        let mut survivors = simulation.list_other_nodes(&members[..2]);
        survivors.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        survivors.rotate_left(2 * seed as usize);
        for node in survivors {
            simulation.run_for(SECOND * seed as u32);
            simulation.start_node(node);
        }
        assert_eq!(read_list(&mut simulation, members[4]), Some(vec![1, 2]));
        simulation.verify_run();
    }
}

#[test]
fn damage_to_any_file_of_two_replicas_is_repaired() {
    for corruption in Corruption::ALL {
        let (mut simulation, members) =
            start_swarm_with::<5>(Parameters { log_bytes: 2048, ..Parameters::default() });
        let get_replica = |simulation: &Simulation| {
            simulation.get_membership(members[0]).get_local_member().profile.replica
        };
        simulation.run_for(15 * SECOND);
        for name_pattern in
            ["observations", "data", "log", "manifest", "identity", "genesis", "members"]
        {
            let replica = get_replica(&simulation);
            for &node in &members[..2] {
                simulation.corrupt_file(node, name_pattern, corruption);
                simulation.crash_node(node, Crash::Kill);
            }
            simulation.run_liveness_phase();
            assert!(name_pattern != "identity" || get_replica(&simulation) != replica);
            simulation.start_load();
            simulation.run_for(SECOND);
        }
        simulation.verify_run();
    }
}

/// The simulation fails by itself if that replica retires its ID.
#[test]
fn cell_waits_while_the_only_running_holder_of_a_write_has_a_damaged_value() {
    let (mut simulation, members) =
        start_swarm_with::<5>(Parameters { log_bytes: 2048, ..Parameters::default() });
    isolate_nodes(&mut simulation, &members[..3]);
    append_element(&mut simulation, members[0], 2);
    simulation.run_for(5 * SECOND);
    members[..3].iter().for_each(|&node| simulation.crash_node(node, Crash::Kill));
    simulation.corrupt_stored_bytes(members[2], b"list-scripted");
    simulation.heal_network();
    simulation.start_node(members[2]);
    let end_time = simulation.now() + 45 * SECOND;
    while simulation.now() < end_time {
        let list = read_list(&mut simulation, members[3]);
        assert!(list.is_none(), "the cell continued from {list:?}");
    }
    assert!(simulation.get_statistics(members[2]).protocol.damaged_values_total > 0);
    members[..2].iter().for_each(|&node| simulation.start_node(node));
    simulation.run_liveness_phase();
    assert_eq!(read_list(&mut simulation, members[2]), Some(vec![1, 2]));
    simulation.verify_run();
}

/// Commits a write at three replicas, stops two of them, and lets `lose_data` damage the third.
/// It also gets an image of that disk from before the write.
fn check_lost_vote(
    has_later_boot: bool,
    lose_data: fn(&mut Simulation, NodeIndex, MemoryFileSystem),
) {
    let (mut simulation, members) = start_swarm();
    let image = simulation.clone_disk(members[2]);
    if has_later_boot {
        simulation.crash_node(members[2], Crash::Kill);
        simulation.start_node(members[2]);
    }
    isolate_nodes(&mut simulation, &members[..3]);
    append_element(&mut simulation, members[0], 2);
    members[..2].iter().for_each(|&node| simulation.crash_node(node, Crash::Kill));
    // With stalled disks, the last two replicas observe the third one but cannot copy the write.
    members[3..].iter().for_each(|&node| simulation.set_disk_stalled(node, true));
    simulation.heal_network();
    simulation.run_for(10 * SECOND);
    lose_data(&mut simulation, members[2], image);
    simulation.start_node(members[2]);
    members[3..].iter().for_each(|&node| simulation.set_disk_stalled(node, false));
    for &ingress in &members[2..] {
        assert_eq!(
            read_list(&mut simulation, ingress),
            None,
            "the replica that lost its write voted"
        );
    }
    simulation.start_node(members[1]);
    assert_eq!(read_list(&mut simulation, members[3]), Some(vec![1, 2]));
    simulation.verify_run();
}

#[test]
fn replica_with_an_empty_disk_does_not_vote() {
    check_lost_vote(false, |simulation, node, _| {
        simulation.replace_disk(node, MemoryFileSystem::default())
    });
}

#[test]
pub fn replica_with_a_rolled_back_disk_does_not_vote() {
    for has_later_boot in [false, true] {
        check_lost_vote(has_later_boot, Simulation::replace_disk);
    }
}

/// Seven nodes, of which `holders` and `rolled_back` have a write that `lagging` lack. Those five
/// are down, and only `witnesses` know that the disk of `rolled_back` has lost the write.
struct HiddenRollback {
    simulation: Simulation,
    holders: [NodeIndex; 2],
    rolled_back: NodeIndex,
    lagging: [NodeIndex; 2],
    witnesses: Vec<NodeIndex>,
}

impl HiddenRollback {
    fn new(seed: u64) -> Self {
        Self::with_image_delay(seed, 3 * SECOND)
    }

    /// The disk returns to its state of `image_delay` after the failure of the lagging replicas.
    fn with_image_delay(seed: u64, image_delay: Duration) -> Self {
        let (mut simulation, members) =
            start_swarm_with::<5>(Parameters { seed, node_count: 7, ..Parameters::default() });
        let witnesses = simulation.list_other_nodes(&members);
        members[3..].iter().for_each(|&node| simulation.crash_node(node, Crash::Kill));
        simulation.run_for(image_delay);
        let image = simulation.clone_disk(members[2]);
        append_element(&mut simulation, members[0], 2);
        simulation.run_for(2 * SECOND);
        members[..3].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.replace_disk(members[2], image);
        let [first, second, rolled_back, fourth, fifth] = members;
        Self {
            simulation,
            holders: [first, second],
            rolled_back,
            lagging: [fourth, fifth],
            witnesses,
        }
    }

    /// A power loss follows the write at once, so no node has stored evidence of it. The witnesses
    /// and the lagging replicas have started again.
    fn without_evidence(seed: u64, node_count: usize) -> Self {
        let (mut simulation, members @ [first, second, rolled_back, fourth, fifth]) =
            start_swarm_with(Parameters { seed, node_count, ..Parameters::default() });
        members[3..].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.run_for(14 * SECOND);
        // The rollback must hide only the scripted write. In a cell whose other two replicas were
        // running, no node waits for a holder, so a write there would be lost as documented.
        simulation.pause_load();
        simulation.run_for(SECOND);
        let image = simulation.clone_disk(rolled_back);
        append_element(&mut simulation, first, 2);
        let witnesses = simulation.list_other_nodes(&members);
        for &node in witnesses.iter().chain(&members[..3]) {
            simulation.crash_node(node, Crash::PowerLoss);
        }
        simulation.replace_disk(rolled_back, image);
        witnesses.iter().for_each(|&node| simulation.start_node(node));
        simulation.start_load();
        let (holders, lagging) = ([first, second], [fourth, fifth]);
        let mut rollback = Self { simulation, holders, rolled_back, lagging, witnesses };
        rollback.start_lagging_replicas();
        rollback
    }

    fn set_witnesses_paused(&mut self, is_paused: bool) {
        self.witnesses.iter().for_each(|&node| self.simulation.set_paused(node, is_paused));
    }

    fn start_lagging_replicas(&mut self) {
        self.lagging.iter().for_each(|&node| self.simulation.start_node(node));
    }

    /// Starts the rolled-back node, and reads the cell repeatedly for `duration`.
    fn start_rolled_back_replica(&mut self, duration: Duration) {
        self.simulation.start_node(self.rolled_back);
        let end_time = self.simulation.now() + duration;
        while self.simulation.now() < end_time {
            send_operation(&mut self.simulation, self.lagging[0], Operation::Get);
            self.simulation.run_for(SECOND / 4);
        }
    }

    fn verify_write_survives(mut self) {
        self.set_witnesses_paused(false);
        self.holders.iter().for_each(|&node| self.simulation.start_node(node));
        self.simulation.run_for(5 * SECOND);
        assert_eq!(read_list(&mut self.simulation, self.lagging[0]), Some(vec![1, 2]));
        self.simulation.verify_run();
    }
}

#[test]
fn rolled_back_replica_waits_for_late_witnesses() {
    for seed in 0..2 {
        let mut rollback = HiddenRollback::new(seed);
        rollback.set_witnesses_paused(true);
        rollback.start_lagging_replicas();
        rollback.start_rolled_back_replica(2 * SECOND);
        rollback.verify_write_survives();
    }
}

#[test]
fn relayed_evidence_reveals_a_rollback_while_the_witnesses_are_paused() {
    for seed in 0..2 {
        let mut rollback = HiddenRollback::new(seed);
        rollback.start_lagging_replicas();
        rollback.simulation.run_for(SECOND);
        rollback.set_witnesses_paused(true);
        rollback.start_rolled_back_replica(20 * SECOND);
        rollback.verify_write_survives();
    }
}

#[test]
fn evidence_of_a_rollback_survives_a_power_loss_of_the_witnesses() {
    for seed in 0..4 {
        let mut rollback = HiddenRollback::new(seed);
        for &node in &rollback.witnesses {
            rollback.simulation.crash_node(node, Crash::PowerLoss);
            rollback.simulation.start_node(node);
        }
        rollback.start_lagging_replicas();
        rollback.start_rolled_back_replica(6 * SECOND);
        rollback.verify_write_survives();
    }
}

#[test]
fn rolled_back_replica_waits_for_a_witness_of_its_previous_boot() {
    for seed in 0..4 {
        let mut rollback = HiddenRollback::with_image_delay(seed, 5 * SECOND);
        rollback.set_witnesses_paused(true);
        rollback.start_lagging_replicas();
        rollback.start_rolled_back_replica(25 * SECOND);
        rollback.verify_write_survives();
    }
}

/// Most nodes fail before the write and return first, so most witnesses answer without evidence.
#[test]
fn rolled_back_replica_waits_for_a_holder_although_most_witnesses_answer() {
    for (node_count, restarts_twice) in [(9, false), (9, true), (40, false)] {
        let (mut simulation, members @ [first, second, rolled_back, fourth, fifth]) =
            start_swarm_with(Parameters { node_count, ..Parameters::default() });
        let mut early_nodes = simulation.list_other_nodes(&members);
        let witnesses = Vec::from_iter(early_nodes.pop());
        for &node in early_nodes.iter().chain(&members[3..]) {
            simulation.crash_node(node, Crash::PowerLoss);
        }
        simulation.run_for(15 * SECOND);
        let image = simulation.clone_disk(rolled_back);
        append_element(&mut simulation, first, 2);
        simulation.run_for(2 * SECOND);
        members[..3].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.replace_disk(rolled_back, image);
        let (holders, lagging) = ([first, second], [fourth, fifth]);
        let mut rollback = HiddenRollback { simulation, holders, rolled_back, lagging, witnesses };
        rollback.set_witnesses_paused(true);
        early_nodes.iter().for_each(|&node| rollback.simulation.start_node(node));
        rollback.start_lagging_replicas();
        if restarts_twice {
            rollback.start_rolled_back_replica(10 * SECOND);
            rollback.simulation.crash_node(rolled_back, Crash::PowerLoss);
        }
        rollback.start_rolled_back_replica(10 * SECOND);
        rollback.verify_write_survives();
    }
}

#[test]
fn write_survives_a_rollback_without_evidence_if_a_holder_returns_in_time() {
    for seed in 0..4 {
        let mut rollback = HiddenRollback::without_evidence(seed, 7);
        rollback.start_rolled_back_replica(7 * SECOND);
        rollback.verify_write_survives();
    }
}

#[test]
fn rolled_back_replica_waits_30_seconds_if_only_the_other_holders_are_silent() {
    for node_count in [5, 7] {
        let mut rollback = HiddenRollback::without_evidence(0, node_count);
        rollback.start_rolled_back_replica(28 * SECOND);
        rollback.verify_write_survives();
    }
}

fn check_return_without_other_holders(grace_period: Duration, timeout: Duration) {
    for node_count in [5, 7] {
        let (mut simulation, members) =
            start_swarm_with::<5>(Parameters { node_count, grace_period, ..Parameters::default() });
        members[3..].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.run_for(15 * SECOND);
        members[..3].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        members[2..].iter().for_each(|&node| simulation.start_node(node));
        simulation.run_for(timeout - 5 * SECOND);
        require_failover(&mut simulation, members[3], &[get_scripted_cell()]);
        simulation.verify_run();
    }
}

#[test]
fn cell_returns_within_35_seconds_if_only_its_other_holders_stay_down() {
    check_return_without_other_holders(Parameters::default().grace_period, 35 * SECOND);
}

#[test]
fn short_grace_period_ends_the_wait_for_the_other_holders() {
    check_return_without_other_holders(20 * SECOND, 25 * SECOND);
}

/// Keeps every node with evidence silent for `duration` after the start of the rolled-back node.
fn check_rollback_without_evidence(image_delay: Duration, duration: Duration) {
    let mut rollback = HiddenRollback::with_image_delay(0, image_delay);
    rollback.set_witnesses_paused(true);
    rollback.start_lagging_replicas();
    rollback.start_rolled_back_replica(duration);
    let list = read_list(&mut rollback.simulation, rollback.lagging[0]);
    assert_ne!(list, Some(vec![1]), "known issue: the rolled-back replica voted");
}

#[test]
#[should_panic(expected = "known issue: the rolled-back replica voted")]
fn known_issue_rollback_is_missed_if_all_evidence_is_unreachable_for_30_seconds() {
    check_rollback_without_evidence(5 * SECOND, 35 * SECOND);
}

#[test]
#[should_panic(expected = "known issue: the rolled-back replica voted")]
fn known_issue_rollback_is_missed_if_it_equals_a_simultaneous_power_loss() {
    check_rollback_without_evidence(Duration::ZERO, 5 * SECOND);
}

#[test]
fn cell_returns_with_two_lagging_replicas_and_one_restarted_holder() {
    // Without a relay, the lagging replicas cannot know of a rollback.
    for (has_relay, delay) in [(true, Duration::ZERO), (false, 30 * SECOND)] {
        let (mut simulation, members) = start_swarm();
        members[3..].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.run_for(5 * SECOND);
        append_element(&mut simulation, members[0], 2);
        simulation.crash_node(members[2], Crash::PowerLoss);
        members[..2].iter().for_each(|&node| simulation.set_paused(node, !has_relay));
        members[3..].iter().for_each(|&node| simulation.start_node(node));
        simulation.run_for(5 * SECOND);
        members[..2].iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.start_node(members[2]);
        simulation.run_for(delay);
        assert_eq!(read_list(&mut simulation, members[3]), Some(vec![1, 2]));
        simulation.verify_run();
    }
}

#[test]
fn node_that_was_cut_off_before_its_restart_delays_no_failover() {
    for (node_count, is_host_down_first) in [(5, false), (5, true), (9, false)] {
        let (mut simulation, members) =
            start_swarm_with::<5>(Parameters { node_count, ..Parameters::default() });
        let mut strip = members[3..].to_vec();
        strip.extend(simulation.list_other_nodes(&members).first());
        isolate_nodes(&mut simulation, &strip);
        simulation.run_for(8 * SECOND);
        strip.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
        simulation.heal_network();
        simulation.start_node(members[3]);
        simulation.run_for(if is_host_down_first { Duration::ZERO } else { 6 * SECOND });
        simulation.crash_node(members[0], Crash::PowerLoss);
        require_failover(&mut simulation, members[1], &[get_scripted_cell()]);
        assert_eq!(read_list(&mut simulation, members[1]), Some(vec![1]));
        simulation.verify_run();
    }
}

#[test]
fn cell_returns_with_three_of_seven_nodes() {
    let (mut simulation, members) =
        start_swarm_with::<5>(Parameters { node_count: 7, ..Parameters::default() });
    (0..7).for_each(|node| simulation.crash_node(node, Crash::PowerLoss));
    members[..3].iter().for_each(|&node| simulation.start_node(node));
    require_failover(&mut simulation, members[0], &[get_scripted_cell()]);
    simulation.verify_run();
}

#[test]
fn restart_with_a_full_disk_reports_it_until_space_is_freed() {
    let (mut simulation, [node, ..]) = start_swarm();
    simulation.set_message_interval(3600 * SECOND);
    simulation.run_for(5 * SECOND);
    simulation.crash_node(node, Crash::Kill);
    simulation.set_disk_fault(node, Some(DiskFault::Full));
    simulation.start_node(node);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.get_statistics(node).disk_health, DiskHealth::Full);
    simulation.set_disk_fault(node, None);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.get_statistics(node).disk_health, DiskHealth::Healthy);
}

#[test]
pub fn replica_with_a_corrupt_disk_does_not_vote() {
    check_lost_vote(false, |simulation, node, _| {
        simulation.corrupt_file(node, "identity", Corruption::BitFlip);
        simulation.crash_node(node, Crash::Kill);
    });
}

#[test]
fn cells_of_a_host_with_a_failing_disk_answer_within_5_seconds() {
    for fault in
        [Some(DiskFault::Full), Some(DiskFault::ReadOnly), Some(DiskFault::FailingSync), None]
    {
        let (mut simulation, [host, ..]) =
            start_swarm_with::<5>(Parameters { log_bytes: 2048, ..Parameters::default() });
        simulation.set_disk_fault(host, fault);
        simulation.set_disk_stalled(host, fault.is_none());
        for _ in 0..6 {
            require_failover(&mut simulation, host, &[get_scripted_cell()]);
        }
        assert!(
            !simulation.get_replica(host, &get_scripted_cell()).unwrap().is_host,
            "fault {fault:?}"
        );
        simulation.verify_run();
    }
}
