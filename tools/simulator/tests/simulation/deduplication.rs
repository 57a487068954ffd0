//! Retries and unusual senders.

use std::time::Duration;

use cellswarm_checker::Operation;
use cellswarm_membership::Mode;
use cellswarm_simulator::{Crash, LinkState, Parameters};
use cellswarm_types::{CellDescription, ErrorCode, Request};

use crate::script::*;

#[test]
fn retries_of_a_lost_reply_have_one_effect_and_the_same_reply() {
    let (mut simulation, members) = start_swarm();
    let ingress = simulation.list_other_nodes(&members)[0];
    append_element(&mut simulation, ingress, 2);
    simulation.set_links(&members, &[ingress], LinkState::Dropping);
    let message_index = simulation
        .add_message(create_list_command(&get_scripted_cell(), Operation::Append(3)), true);
    simulation.send_message(ingress, message_index);
    simulation.run_for(SECOND);
    simulation.crash_node(ingress, Crash::Kill);

    simulation.crash_node(members[0], Crash::Kill);
    members[1..].iter().for_each(|&node| simulation.send_message(node, message_index));
    simulation.run_for(5 * SECOND);
    simulation.set_mode(members[1], Mode::Decommissioning);
    simulation.run_liveness_phase();
    simulation.execute_message(ingress, message_index);

    let retries = &simulation.get_history().messages[message_index].attempts[1..];
    let successes: Vec<_> =
        retries.iter().filter_map(|attempt| attempt.outcome.as_success()).collect();
    assert!(
        successes.len() >= 5 && successes.iter().all(|success| success.is_duplicate),
        "{retries:?}"
    );
    assert_eq!(read_list(&mut simulation, ingress), Some(vec![1, 2, 3]));
    assert!(simulation.verify_run().reconfiguration_count > 0);
}

#[test]
fn sensor_that_restarts_its_sequence_gets_an_explicit_answer() {
    let (mut simulation, [host, ingress, ..]) = start_swarm();
    let create_request =
        |sequence| create_sensor_request(sequence, "add", r#"{"key":"sensor","amount":1}"#);
    let first_response = simulation.execute_request(ingress, create_request(0)).unwrap();
    simulation.crash_node(host, Crash::PowerLoss);
    let retry_response = simulation.execute_request(ingress, create_request(0)).unwrap();
    assert!(retry_response.is_duplicate && retry_response.body == first_response.body);
    let other_request = create_sensor_request(0, "add", r#"{"key":"sensor","amount":2}"#);
    assert_eq!(
        simulation.execute_request(ingress, other_request).unwrap_err().code,
        ErrorCode::SequenceReused
    );
    for sequence in 1..100 {
        simulation.execute_request(ingress, create_request(sequence)).unwrap();
    }
    assert_eq!(
        simulation.execute_request(ingress, create_request(0)).unwrap().body,
        first_response.body
    );
    simulation.run_for(20 * SECOND);
    let response = simulation.execute_request(ingress, create_request(100)).unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&response.body).unwrap()["value"], 101);
    assert_eq!(
        simulation.execute_request(ingress, create_request(0)).unwrap_err().code,
        ErrorCode::AlreadyApplied
    );
    simulation.verify_run();
}

#[test]
fn thousands_of_senders_with_shared_counters_keep_a_cell_bounded() {
    let mut parameters = Parameters::default();
    parameters.engine.timer_delay = None;
    parameters.load.cell_count = 2;
    parameters.load.sender_count = 10_000;
    parameters.load.mean_message_interval = Duration::from_millis(1);
    let (mut simulation, [ingress, ..]) = start_swarm_with::<5>(parameters);
    let cell = create_cell_name("0");
    simulation.run_for(5 * SECOND);
    simulation.crash_node(simulation.list_members(&cell)[0], Crash::PowerLoss);
    simulation.run_for(15 * SECOND);
    simulation.run_liveness_phase();
    let request = Request::new(cell, cellswarm_types::Operation::Inspect);
    let description: CellDescription =
        simulation.execute_request(ingress, request).unwrap().decode_body().unwrap();
    assert!(
        description.sender_count > 3000 && description.sender_bytes < 512 << 10,
        "{description:?}"
    );
    simulation.verify_run();
}
