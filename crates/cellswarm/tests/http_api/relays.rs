//! What a stock MQTT relay is told after an outage, and what its subscriptions cost the node.

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use cellswarm_load::{MqttStream, open_mqtt_stream};
use cellswarm_testbed::{create_clock_environment, retry_until_success};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v3::{Packet, SubscribeReturnCode};
use tokio::time::{sleep, timeout};

use crate::support::Swarm;

const SCRIPT: &str = "export default {
    dose(cell, delayMs) { cell.emitText('pump', 'ON'); cell.setTimer('stop', { delayMs }); },
    stop(cell) { cell.emitText('pump', 'OFF'); },
    forward(cell) { cell.send('doser/a', 'stop', null); },
};";
const TOPIC: &str = "cells/doser/a/events/pump";
const PACKET_TIMEOUT: Duration = Duration::from_secs(30);

/// A clean MQTT 3.1.1 session.
struct Relay(MqttStream);

impl Relay {
    async fn connect(swarm: &Swarm, client_id: &str, filters: &[String]) -> Self {
        let try_connect = async || {
            let (address, token) = (swarm.cluster.nodes[0].mqtt_address(), swarm.cluster.token());
            let mut relay = Self(open_mqtt_stream(address, token, client_id).await?);
            let (packet_id, qos) = (NonZeroU16::MIN, QoS::AtMostOnce);
            let topic_filters = filters.iter().map(|filter| (filter.clone().into(), qos)).collect();
            relay.0.send(Packet::Subscribe { packet_id, topic_filters }).await?;
            let status = vec![SubscribeReturnCode::Success(qos); filters.len()];
            assert_eq!(relay.receive_packet().await?, Packet::SubscribeAck { packet_id, status });
            Ok(relay)
        };
        retry_until_success("the relay subscribes", try_connect).await.unwrap()
    }

    async fn receive_command(&mut self) -> Bytes {
        match self.receive_packet().await.unwrap() {
            Packet::Publish(publish) => publish.payload,
            packet => panic!("expected a publish, received {packet:?}"),
        }
    }

    async fn receive_packet(&mut self) -> Result<Packet> {
        Ok(timeout(PACKET_TIMEOUT, self.0.next()).await?.context("the connection closed")??.0)
    }
}

/// Stops all nodes 1 s into a dose, and returns the first command of the reconnected relay.
async fn interrupt_dose(dose_seconds: u64, outage_seconds: u64, has_lost_clocks: bool) -> Bytes {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    let mut relay = Relay::connect(&swarm, "relay", &[TOPIC.into()]).await;
    swarm.build_call(1, "doser/a/dose", &(1000 * dose_seconds).to_string()).send().expect_json();
    assert_eq!(relay.receive_command().await, "ON");
    sleep(Duration::from_secs(1)).await;
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    sleep(Duration::from_secs(outage_seconds)).await;
    for node in &mut swarm.cluster.nodes {
        if has_lost_clocks {
            node.options.environment = create_clock_environment(-100 * 86_400);
        }
        node.start_process().unwrap();
    }
    Relay::connect(&swarm, "relay", &[TOPIC.into()]).await.receive_command().await
}

#[tokio::test]
async fn fault_24_relay_stays_off_after_a_measured_outage() {
    assert_eq!(interrupt_dose(15, 20, false).await, "OFF");
}

#[tokio::test]
async fn fault_24_relay_stays_off_after_an_outage_of_unknown_length() {
    assert_eq!(interrupt_dose(15, 20, true).await, "OFF");
}

#[tokio::test]
async fn relay_continues_a_dose_that_outlasts_a_measured_outage() {
    assert_eq!(interrupt_dose(3600, 2, false).await, "ON");
}

#[tokio::test]
async fn connected_relay_gets_a_withheld_command_once_its_timer_has_succeeded() {
    let create_script = |body: &str| {
        format!(
            "export default {{
                start(cell) {{ cell.emitText('pump', 'ON'); cell.setTimer('check', {{ delayMs: 1 }}); }},
                check(cell) {{ {body} }},
            }};"
        )
    };
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", &create_script("throw new Error('no probe');"));
    swarm.build_call(1, "doser/a/start", "null").send().expect_json();
    let mut relay = Relay::connect(&swarm, "relay", &[TOPIC.into()]).await;
    assert!(timeout(Duration::from_secs(1), relay.receive_command()).await.is_err());
    swarm.deploy_script("doser", &create_script(""));
    assert_eq!(relay.receive_command().await, "ON");
}

#[tokio::test]
async fn idle_subscriptions_do_not_hold_back_a_send() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    let mut idle_relays = Vec::new();
    for relay_index in 0..20 {
        let create_filter = |index| format!("cells/doser/idle-{index}/events/{relay_index}");
        let filters: Vec<_> = (0..128).map(create_filter).collect();
        idle_relays.push(Relay::connect(&swarm, &format!("idle-{relay_index}"), &filters).await);
    }
    for index in 0..128 {
        swarm.build_call(0, &format!("doser/idle-{index}/stop"), "null").send().expect_json();
    }
    let mut relay = Relay::connect(&swarm, "relay", &[TOPIC.into()]).await;
    // Some of these cells are hosted by the relays' node.
    for index in 0..30 {
        swarm.build_call(0, &format!("doser/source-{index}/forward"), "null").send().expect_json();
        assert_eq!(relay.receive_command().await, "OFF");
    }
}
