//! What a stock MQTT relay is told after an outage, and what its subscriptions cost the node.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use cellswarm_load::{MqttStream, open_mqtt_stream};
use cellswarm_testbed::{create_clock_environment, retry_until_success};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v3::{Codec, Connect, ConnectAckReason, Packet, SubscribeReturnCode};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::support::Swarm;

const SCRIPT: &str = "export default {
    dose(cell, delayMs) {
        cell.emitText('pump', 'ON', { expiresInMs: delayMs + 1000, fallback: 'FALLBACK' });
        cell.setTimer('stop', { delayMs });
    },
    rest(cell, [method, delayMs]) { this.stop(cell); cell.setTimer('cycle', { delayMs, method }); },
    fail() { throw new Error('the handler always fails'); },
    emit(cell, events) { for (const event of events) cell.emitText(...event); },
    stop(cell) { cell.emitText('pump', 'OFF'); },
    forward(cell) { cell.send('doser/a', 'stop', null); },
};";
const TOPIC: &str = "cells/doser/a/events/pump";
const PATTERN: &str = "cells/doser/+/events/pump";
/// A deleted cell without fallbacks is dormant after this long.
const DORMANCY_DELAY: Duration = Duration::from_secs(8);
const PACKET_TIMEOUT: Duration = Duration::from_secs(30);

/// An MQTT 3.1.1 connection.
struct Relay(MqttStream);

impl Relay {
    /// Starts a clean session.
    async fn connect(swarm: &Swarm, client_id: &str, filters: &[String]) -> Self {
        let try_connect = async || {
            let (address, token) = (swarm.cluster.nodes[0].mqtt_address(), swarm.cluster.token());
            let mut relay = Self(open_mqtt_stream(address, token, client_id).await?);
            relay.add_filters(filters, QoS::AtMostOnce).await?;
            Ok(relay)
        };
        retry_until_success("the relay subscribes", try_connect).await.unwrap()
    }

    /// Starts or resumes a persistent session.
    async fn open_session(swarm: &Swarm) -> Self {
        let try_connect = async || {
            let socket = TcpStream::connect(swarm.cluster.nodes[0].mqtt_address()).await?;
            let mut relay = Self(MqttStream::new(socket, Codec::default()));
            let connect = Connect {
                clean_session: false,
                client_id: "valve".into(),
                username: Some("valve".into()),
                password: Some(swarm.cluster.token().to_owned().into()),
                ..Connect::default()
            };
            relay.0.send(connect.into()).await?;
            match relay.receive_packet().await? {
                Packet::ConnectAck(ack)
                    if ack.return_code == ConnectAckReason::ConnectionAccepted =>
                {
                    Ok(relay)
                }
                packet => bail!("CONNECT was answered with {packet:?}"),
            }
        };
        retry_until_success("the session opens", try_connect).await.unwrap()
    }

    async fn add_filters(&mut self, filters: &[String], qos: QoS) -> Result<()> {
        let packet_id = NonZeroU16::MIN;
        let topic_filters = filters.iter().map(|filter| (filter.clone().into(), qos)).collect();
        self.0.send(Packet::Subscribe { packet_id, topic_filters }).await?;
        let status = vec![SubscribeReturnCode::Success(qos); filters.len()];
        assert_eq!(self.receive_packet().await?, Packet::SubscribeAck { packet_id, status });
        Ok(())
    }

    /// Returns a command of QoS 2 when its exchange is complete.
    async fn receive_command(&mut self) -> Bytes {
        let mut payloads = BTreeMap::new();
        loop {
            match self.receive_packet().await.unwrap() {
                Packet::Publish(publish) => {
                    let Some(packet_id) = publish.packet_id else { return publish.payload };
                    payloads.insert(packet_id, publish.payload);
                    self.0.send(Packet::PublishReceived { packet_id }).await.unwrap();
                }
                Packet::PublishRelease { packet_id } => {
                    self.0.send(Packet::PublishComplete { packet_id }).await.unwrap();
                    if let Some(payload) = payloads.remove(&packet_id) {
                        return payload;
                    }
                }
                packet => panic!("expected a publish, received {packet:?}"),
            }
        }
    }

    async fn receive_packet(&mut self) -> Result<Packet> {
        Ok(timeout(PACKET_TIMEOUT, self.0.next()).await?.context("the connection closed")??.0)
    }
}

async fn restart_site(swarm: &mut Swarm, outage_seconds: u64, has_lost_clocks: bool) {
    swarm.cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    sleep(Duration::from_secs(outage_seconds)).await;
    for node in &mut swarm.cluster.nodes {
        if has_lost_clocks {
            node.options.environment = create_clock_environment(-100 * 86_400);
        }
        node.start_process().unwrap();
    }
}

/// Each event is the arguments of `emitText`.
fn emit_events(swarm: &Swarm, events: Vec<Value>) {
    swarm.run_command(&format!("call doser/a emit {} --timeout 30", json!(events))).unwrap();
}

fn create_command(name: &str, payload: &str) -> Value {
    json!([name, payload, {"retain": false}])
}

/// Stops all nodes 1 s into a dose, and returns the first command of the reconnected relay.
async fn interrupt_dose(dose_seconds: u64, outage_seconds: u64, has_lost_clocks: bool) -> Bytes {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    let mut relay = Relay::connect(&swarm, "relay", &[TOPIC.into()]).await;
    swarm.build_call(1, "doser/a/dose", &(1000 * dose_seconds).to_string()).send().expect_json();
    assert_eq!(relay.receive_command().await, "ON");
    sleep(Duration::from_secs(1)).await;
    restart_site(&mut swarm, outage_seconds, has_lost_clocks).await;
    Relay::connect(&swarm, "relay", &[TOPIC.into()]).await.receive_command().await
}

#[tokio::test]
async fn fault_24_relay_stays_off_after_a_measured_outage() {
    let command = interrupt_dose(15, 20, false).await;
    // The relay can subscribe before or after the overdue `stop` runs.
    assert!(command == "FALLBACK" || command == "OFF", "{command:?}");
}

#[tokio::test]
async fn fault_24_relay_stays_off_after_an_outage_of_unknown_length() {
    assert_eq!(interrupt_dose(15, 20, true).await, "FALLBACK");
}

#[tokio::test]
async fn short_outage_of_unknown_length_ends_a_long_dose() {
    assert_eq!(interrupt_dose(3600, 2, true).await, "FALLBACK");
}

#[tokio::test]
async fn relay_continues_a_dose_that_outlasts_a_measured_outage() {
    assert_eq!(interrupt_dose(3600, 2, false).await, "ON");
}

#[tokio::test]
async fn relay_gets_its_value_despite_a_failed_or_interrupted_timer() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    swarm.build_call(1, "doser/a/rest", r#"["fail",1]"#).send().expect_json();
    swarm.build_call(1, "doser/b/rest", r#"["stop",3600000]"#).send().expect_json();
    restart_site(&mut swarm, 0, true).await;
    for topic in [TOPIC, "cells/doser/b/events/pump"] {
        let mut relay = Relay::connect(&swarm, "relay", &[topic.into()]).await;
        assert_eq!(relay.receive_command().await, "OFF");
    }
}

#[tokio::test]
async fn deletion_switches_a_relay_to_the_fallback() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    emit_events(&swarm, vec![json!(["pump", "ON", {"fallback": "OFF"}])]);
    let value = swarm.run_command("cell inspect doser/a").unwrap()["current_values"][0].take();
    assert_eq!(
        ["name", "payload", "fallback"].map(|key| value[key].clone()),
        ["pump", "ON", "OFF"]
    );
    let mut relay = Relay::connect(&swarm, "relay", &[TOPIC.into()]).await;
    assert_eq!(relay.receive_command().await, "ON");
    swarm.run_command("cell delete doser/a").unwrap();
    assert_eq!(relay.receive_command().await, "OFF");

    drop(relay);
    sleep(DORMANCY_DELAY).await;
    restart_site(&mut swarm, 0, false).await;
    for filter in [PATTERN, TOPIC] {
        let mut relay = Relay::connect(&swarm, "relay", &[filter.into()]).await;
        assert_eq!(relay.receive_command().await, "OFF");
    }
}

#[tokio::test]
async fn sleeping_valve_gets_its_command_after_many_other_events() {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    Relay::open_session(&swarm).await.add_filters(&[TOPIC.into()], QoS::ExactlyOnce).await.unwrap();
    emit_events(&swarm, vec![create_command("pump", "PULSE")]);
    for event in [json!(["reading", "1"]), create_command("sample", "1")] {
        (0..2).for_each(|_| emit_events(&swarm, vec![event.clone(); 150]));
    }
    assert_eq!(Relay::open_session(&swarm).await.receive_command().await, "PULSE");
}

#[tokio::test]
async fn pattern_gets_each_command_once_across_a_restart_of_the_site() {
    let mut swarm = Swarm::start(3).await;
    swarm.deploy_script("doser", SCRIPT);
    emit_events(&swarm, vec![create_command("pump", "before")]);
    // A node restarts from the swarm time in this file, which it writes at random intervals.
    while swarm.cluster.nodes.iter().any(|node| {
        let path = swarm.directory.path().join(&node.options.name).join("observations.dat");
        path.metadata().unwrap().modified().unwrap().elapsed().unwrap_or_default().as_secs() < 3
    }) {
        sleep(Duration::from_millis(20)).await;
    }
    let mut relay = Relay::open_session(&swarm).await;
    relay.add_filters(&[PATTERN.into()], QoS::ExactlyOnce).await.unwrap();
    emit_events(&swarm, vec![create_command("pump", "1")]);
    assert_eq!(relay.receive_command().await, "1");

    restart_site(&mut swarm, 0, false).await;
    emit_events(&swarm, vec![create_command("pump", "2")]);
    let mut relay = Relay::open_session(&swarm).await;
    assert_eq!(relay.receive_command().await, "2");

    // The pattern's checkpoint trails by 20 s.
    sleep(Duration::from_secs(22)).await;
    let mut relay = Relay::open_session(&swarm).await;
    emit_events(&swarm, vec![create_command("pump", "3")]);
    assert_eq!(relay.receive_command().await, "3");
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
