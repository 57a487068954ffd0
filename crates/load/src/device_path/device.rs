//! One device: a connection that publishes readings, receives commands, and moves to another node
//! when its own is silent.
//!
//! It resends only publishes that have a message ID, so each takes effect at most once and the
//! counters can be checked.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::num::NonZeroU16;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use rmqtt_codec::types::QoS;
use rmqtt_codec::v3::{Packet, SubscribeReturnCode};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::DeviceSettings;
use super::connection::{
    KEEP_ALIVE_SECONDS, MqttStream, build_publish, count_retransmissions, open_mqtt_stream,
};
use super::relay_log::RelayLog;

/// The requests that wait for the connection.
const MAX_QUEUE_LENGTH: usize = 256;
const MAX_UNACKNOWLEDGED_COUNT: usize = 64;
const MAX_GATEWAY_UNACKNOWLEDGED_COUNT: usize = 1024;
/// A publish that cannot be written within this time is discarded, as a sensor's old reading is.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PING_DELAY: Duration = Duration::from_millis(750);
/// A publish at QoS 0 has no response, so only a ping shows that the node has failed.
const QOS_0_PING_INTERVAL: Duration = Duration::from_secs(10);
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(2500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) enum Action {
    Publish { topic: String, payload: String, causes_command: bool },
    Subscribe { filter: String },
}

/// A dropped sender means that the connection failed after the packet was written.
pub(super) enum Outcome {
    /// The request was acknowledged, or written at QoS 0. `is_timed` means that it causes a command,
    /// and that its connection has retransmitted nothing in the meantime.
    Completed {
        is_timed: bool,
    },
    NotSent,
}

pub(super) struct Request {
    pub action: Action,
    pub queued_at: Instant,
    /// That of its connection when it was written, if it causes a command.
    pub retransmission_count: Option<u32>,
    pub outcome: oneshot::Sender<Outcome>,
}

/// The state that the devices of one thread share.
#[derive(Default)]
pub(super) struct DeviceGroup {
    pub relay_log: RefCell<RelayLog>,
    pub reconnect_count: Cell<u64>,
    pub last_error: RefCell<String>,
    /// The nodes that have lately acknowledged a request.
    live_nodes: RefCell<HashMap<usize, Instant>>,
}

impl DeviceGroup {
    fn select_live_node(&self, node_count: usize) -> usize {
        let mut live_nodes = self.live_nodes.borrow_mut();
        live_nodes.retain(|_, time| time.elapsed() < PING_DELAY);
        let live_node = live_nodes.keys().nth(rand::random_range(0..live_nodes.len().max(1)));
        live_node.copied().unwrap_or_else(|| rand::random_range(0..node_count))
    }
}

struct Device {
    settings: Arc<DeviceSettings>,
    group: Rc<DeviceGroup>,
    /// Names the MQTT client and the sender of its messages.
    id: u64,
    last_sequence: u64,
    replacement_time: Option<Instant>,
    node_index: Rc<Cell<usize>>,
    requests: mpsc::Receiver<Request>,
    filters: Vec<String>,
    /// The filters of this connection that await their SUBACK.
    unconfirmed_filters: HashMap<NonZeroU16, String>,
    /// Each connection has its own, which the relay log keeps.
    last_read_time: Rc<Cell<Instant>>,
    unacknowledged: HashMap<NonZeroU16, Request>,
    last_packet_id: NonZeroU16,
}

/// Starts a device on the current thread. It runs until the returned sender is dropped.
pub(super) fn start_device(
    settings: Arc<DeviceSettings>,
    group: Rc<DeviceGroup>,
    node_index: Rc<Cell<usize>>,
) -> mpsc::Sender<Request> {
    let (sender, requests) = mpsc::channel(MAX_QUEUE_LENGTH);
    let remaining_lifetime = settings.device_lifetime.map(|time| time.mul_f64(rand::random()));
    let device = Device {
        settings,
        group,
        id: rand::random(),
        last_sequence: 0,
        replacement_time: remaining_lifetime.map(|lifetime| Instant::now() + lifetime),
        node_index,
        requests,
        filters: Vec::new(),
        unconfirmed_filters: HashMap::new(),
        last_read_time: Rc::new(Instant::now().into()),
        unacknowledged: HashMap::new(),
        last_packet_id: NonZeroU16::MAX,
    };
    tokio::task::spawn_local(device.run_connections());
    sender
}

impl Device {
    async fn run_connections(mut self) {
        while !self.requests.is_closed() {
            let Err(error) = self.run_connection().await else { continue };
            let addresses = &self.settings.addresses;
            self.group
                .last_error
                .replace(format!("{}: {error:#}", addresses[self.node_index.get()]));
            self.group.reconnect_count.update(|count| count + 1);
            self.group.live_nodes.borrow_mut().remove(&self.node_index.get());
            if !self.settings.use_message_ids {
                self.unacknowledged.clear();
            }
            sleep(RECONNECT_DELAY).await;
            self.node_index.set(match self.settings.use_all_addresses {
                true => rand::random_range(0..addresses.len()),
                false => self.group.select_live_node(addresses.len()),
            });
        }
    }

    async fn run_connection(&mut self) -> Result<()> {
        let address = self.settings.addresses[self.node_index.get()];
        let client_id = format!("device-{:016x}", self.id);
        let opening = open_mqtt_stream(address, &self.settings.token, &client_id);
        let mut stream = timeout(CONNECT_TIMEOUT, opening).await??;
        self.last_read_time = Rc::new(Instant::now().into());
        self.unconfirmed_filters.clear();
        for filter in self.filters.clone() {
            let packet_id = self.allocate_packet_id();
            self.unconfirmed_filters.insert(packet_id, filter.clone());
            stream.feed(build_subscribe(filter, packet_id)).await?;
        }
        self.unacknowledged.values_mut().for_each(|request| request.retransmission_count = None);
        let mut requests = Vec::from_iter(&self.unacknowledged);
        requests.sort_by_key(|(_, request)| request.queued_at);
        for (&packet_id, request) in requests {
            stream.feed(self.build_packet(request.action.clone(), packet_id)).await?;
        }
        let max_unacknowledged_count = if self.settings.use_gateways {
            MAX_GATEWAY_UNACKNOWLEDGED_COUNT
        } else {
            MAX_UNACKNOWLEDGED_COUNT
        };
        let mut liveness_checks = interval(LIVENESS_CHECK_INTERVAL);
        liveness_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silence_start, mut is_ping_pending) = (Instant::now(), false);
        let mut last_write_time = silence_start;
        loop {
            if !stream.write_buffer().is_empty() {
                timeout(RESPONSE_TIMEOUT, stream.flush()).await??;
                last_write_time = Instant::now();
            }
            let is_waiting = is_ping_pending || !self.unacknowledged.is_empty();
            if !is_waiting && self.try_replace_identity() {
                return Ok(timeout(RESPONSE_TIMEOUT, stream.send(Packet::Disconnect)).await??);
            }
            let has_capacity = self.unacknowledged.len() < max_unacknowledged_count;
            tokio::select! {
                biased;
                packet = stream.next() => {
                    (silence_start, is_ping_pending) = (Instant::now(), false);
                    self.last_read_time.set(silence_start);
                    let packet = packet.context("the node closed the connection")??.0;
                    self.handle_packet(&mut stream, packet).await?;
                }
                now = liveness_checks.tick() => {
                    let silence = if is_waiting { now - silence_start } else { Duration::ZERO };
                    ensure!(silence < RESPONSE_TIMEOUT, "no response for {silence:.1?}");
                    let is_idle = (now - last_write_time).as_secs() >= KEEP_ALIVE_SECONDS.into()
                        || self.settings.use_qos_0
                            && now - self.last_read_time.get() > QOS_0_PING_INTERVAL;
                    if !is_ping_pending && (is_idle || silence > PING_DELAY) {
                        is_ping_pending = true;
                        stream.feed(Packet::PingRequest).await?;
                    }
                }
                request = self.requests.recv(), if has_capacity => {
                    let Some(request) = request else { return Ok(()) };
                    self.write_request(&mut stream, request).await?;
                }
            }
            if !is_waiting {
                silence_start = Instant::now();
            }
        }
    }

    /// A relay is never replaced, because it would miss commands.
    fn try_replace_identity(&mut self) -> bool {
        let is_due = self.filters.is_empty()
            && self.replacement_time.is_some_and(|time| time <= Instant::now());
        if is_due {
            (self.id, self.last_sequence) = (rand::random(), 0);
            self.replacement_time = self.settings.device_lifetime.map(|time| Instant::now() + time);
        }
        is_due
    }

    async fn write_request(&mut self, stream: &mut MqttStream, mut request: Request) -> Result<()> {
        if request.queued_at.elapsed() > MAX_QUEUE_DELAY {
            let _ = request.outcome.send(Outcome::NotSent);
            return Ok(());
        }
        if let Action::Publish { topic, .. } = &mut request.action
            && self.settings.use_message_ids
        {
            self.last_sequence += 1;
            *topic += &format!("/probe-{:016x}/{}", self.id, self.last_sequence);
        }
        let packet_id = self.allocate_packet_id();
        let packet = self.build_packet(request.action.clone(), packet_id);
        match &request.action {
            Action::Subscribe { filter } if !self.filters.contains(filter) => {
                self.filters.push(filter.clone());
                self.unconfirmed_filters.insert(packet_id, filter.clone());
            }
            Action::Publish { causes_command: true, .. } => {
                request.retransmission_count = count_retransmissions(stream)
            }
            _ => {}
        }
        if self.settings.use_qos_0 && matches!(packet, Packet::Publish(_)) {
            let _ = request.outcome.send(Outcome::Completed { is_timed: false });
        } else {
            self.unacknowledged.insert(packet_id, request);
        }
        Ok(stream.feed(packet).await?)
    }

    fn build_packet(&self, action: Action, packet_id: NonZeroU16) -> Packet {
        match action {
            Action::Publish { topic, payload, .. } => {
                build_publish(topic, payload, (!self.settings.use_qos_0).then_some(packet_id))
            }
            Action::Subscribe { filter } => build_subscribe(filter, packet_id),
        }
    }

    async fn handle_packet(&mut self, stream: &mut MqttStream, packet: Packet) -> Result<()> {
        match packet {
            Packet::SubscribeAck { status, .. } if status == [SubscribeReturnCode::Failure] => {
                bail!("the node refused a subscription")
            }
            Packet::PublishAck { packet_id } | Packet::SubscribeAck { packet_id, .. } => {
                self.group.live_nodes.borrow_mut().insert(self.node_index.get(), Instant::now());
                if let Some(filter) = self.unconfirmed_filters.remove(&packet_id) {
                    let last_read_time = self.last_read_time.clone();
                    self.group.relay_log.borrow_mut().record_subscription(filter, last_read_time);
                }
                if let Some(request) = self.unacknowledged.remove(&packet_id) {
                    let is_timed = (request.retransmission_count)
                        .is_some_and(|count| count_retransmissions(stream) == Some(count));
                    let _ = request.outcome.send(Outcome::Completed { is_timed });
                }
            }
            Packet::Publish(publish) => {
                self.group.relay_log.borrow_mut().record_command(&publish, &self.last_read_time)?;
                if let Some(packet_id) = publish.packet_id {
                    stream.feed(Packet::PublishAck { packet_id }).await?;
                }
            }
            Packet::PingResponse => {}
            packet => bail!("unexpected packet {packet:?}"),
        }
        Ok(())
    }

    fn allocate_packet_id(&mut self) -> NonZeroU16 {
        loop {
            self.last_packet_id = self.last_packet_id.checked_add(1).unwrap_or(NonZeroU16::MIN);
            if !self.unacknowledged.contains_key(&self.last_packet_id) {
                return self.last_packet_id;
            }
        }
    }
}

fn build_subscribe(filter: String, packet_id: NonZeroU16) -> Packet {
    Packet::Subscribe { packet_id, topic_filters: vec![(filter.into(), QoS::AtLeastOnce)] }
}
