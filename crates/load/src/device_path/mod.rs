//! The device path as a [`Target`]: sensors publish JSON readings over MQTT 3.1.1 to TypeScript
//! cells. One reading in 100 emits a command to a relay on another node.

mod connection;
mod device;
mod relay_log;

use std::cell::Cell;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, mpsc as thread_mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use cellswarm_client::{ClientConfig, ClientError, ErrorCode, Protocol, Reply};
use cellswarm_types::{CellName, compute_trace_id};
pub use connection::{MqttStream, build_publish, open_mqtt_stream};
pub use relay_log::{
    COMMANDS_EXPECTED, COMMANDS_ON_TIME, COMMANDS_RECEIVED, COMMANDS_SKIPPED, COMMANDS_UNDELIVERED,
    COMMANDS_WHILE_DISCONNECTED, INGRESS_LATENCY_BUCKETS_MS,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::device::{Action, DeviceGroup, Outcome, Request, start_device};
use crate::thread_target::ThreadTarget;
use crate::{
    BlobMethods, CounterMethods, Failure, LoadGenerator, MethodCall, StateLayout, SwarmTarget,
    Target, Workload, format_instance_name, format_type_name,
};

pub const SENSOR_SOURCE: &[u8] = include_bytes!("sensor.ts");
pub const DEFAULT_DEVICES_PER_NODE: usize = 30;
/// The error code of a publish without a message ID whose connection ended before the PUBACK.
const CONNECTION_LOST: &str = "connection_lost";
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const COMMAND_TIMEOUT: Duration = Duration::from_millis(relay_log::COMMAND_TIMEOUT_MS);
const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// In hundredths of a degree. `sensor.ts` emits a command above `COMMAND_TEMPERATURE`.
const TEMPERATURES: Range<u32> = 2001..3001;
const COMMAND_TEMPERATURE: u32 = 2990;

/// The type in `sensor.ts`, with the state of the given `blob` cells beside its statistics.
#[derive(Clone, Copy)]
pub struct SensorMethods(pub BlobMethods);

impl SensorMethods {
    fn format_reading(
        &self,
        cell_number: u64,
        probe: usize,
        temperature: u32,
        time_ms: u64,
    ) -> MethodCall {
        let temperature = f64::from(temperature) / 100.0;
        let mut fields =
            format!(r#""probe":{probe},"temperature":{temperature},"timeMs":{time_ms}"#);
        if self.0.layout == StateLayout::Value {
            let max_offset = self.0.size.get_byte_count(cell_number) - size_of::<f32>();
            fields += &format!(r#","offset":{}"#, rand::random_range(0..=max_offset));
        }
        ("record", format!("{{{fields}}}"))
    }
}

impl CounterMethods for SensorMethods {
    const TYPE_NAME: &'static str = "bench-sensor";
    const READ_METHOD: &'static str = BlobMethods::READ_METHOD;

    fn build_create_call(&self, cell_number: u64) -> MethodCall {
        self.0.build_create_call(cell_number)
    }

    fn build_write_call(&self, cell_number: u64) -> MethodCall {
        let temperature = rand::random_range(TEMPERATURES.start..=COMMAND_TEMPERATURE);
        self.format_reading(cell_number, 0, temperature, 0)
    }

    fn parse_counter(reply: &Reply) -> Result<u64, ClientError> {
        BlobMethods::parse_counter(reply)
    }
}

pub struct DeviceSettings {
    /// The MQTT address of each node. The connections have no TLS.
    pub addresses: Vec<SocketAddr>,
    /// Device `i` starts on node `i % addresses.len()`.
    pub devices: Range<usize>,
    pub token: String,
    /// Publishes at QoS 0 instead of 1.
    pub use_qos_0: bool,
    /// Lets each connection have 1,024 unacknowledged publishes instead of 64.
    pub use_gateways: bool,
    /// Puts a message ID in each topic, and resends unacknowledged publishes after a reconnect.
    pub use_message_ids: bool,
    /// Replaces each device after this time by one with a new connection, client ID and sender.
    pub device_lifetime: Option<Duration>,
    /// Lets a device reconnect to any address, as with a DNS name that lists them all. Otherwise it
    /// chooses among the nodes that answer other devices, and so never a node without devices.
    pub use_all_addresses: bool,
    /// How many of the first cell's senders use HTTP instead of MQTT.
    pub http_sender_count: usize,
    /// False for a broker that runs no handler, and so emits no command.
    pub has_relays: bool,
    /// Receives the acknowledged publishes that the nodes trace.
    pub traces: Option<thread_mpsc::Sender<PublishTrace>>,
}

pub struct PublishTrace {
    pub trace_id: u64,
    pub published_at: SystemTime,
    pub acknowledged_at: SystemTime,
}

impl DeviceSettings {
    /// Returns the settings of devices that publish at QoS 1 without message IDs.
    pub fn new(addresses: Vec<SocketAddr>, devices: Range<usize>, token: String) -> Self {
        Self {
            addresses,
            devices,
            token,
            use_qos_0: false,
            use_gateways: false,
            use_message_ids: false,
            device_lifetime: None,
            use_all_addresses: false,
            http_sender_count: 0,
            has_relays: true,
            traces: None,
        }
    }
}

/// Starts a generator for the cells `bench-sensor/PREFIX-NUMBER`. `config` creates and reads them.
pub fn start_device_generator(
    settings: DeviceSettings,
    config: &ClientConfig,
    workload: &Workload,
    name_prefix: &str,
    methods: SensorMethods,
) -> Result<LoadGenerator> {
    let http_config =
        ClientConfig { protocol: Protocol::Http, use_direct_routing: false, ..config.clone() };
    start_broker_generator(settings, workload, name_prefix, methods, |use_http| {
        let config = if use_http { &http_config } else { config };
        SwarmTarget::new(config.clone(), workload, name_prefix, methods)
    })
}

/// Like [`start_device_generator`], for any MQTT broker. `create_target(false)` returns the target
/// that creates and reads the cells, and `create_target(true)` that of the HTTP senders.
pub fn start_broker_generator<T: Target<Write: Send> + Send>(
    settings: DeviceSettings,
    workload: &Workload,
    name_prefix: &str,
    methods: SensorMethods,
    create_target: impl Fn(bool) -> Result<T>,
) -> Result<LoadGenerator> {
    let (device_count, thread_count) = (settings.devices.len(), workload.thread_count);
    ensure!(
        device_count >= thread_count,
        "the device count is {device_count}, but must be at least the thread count, {thread_count}"
    );
    let node_count = workload.node_numbers.len();
    ensure!(
        device_count >= thread_count * node_count,
        "the device count is {device_count}, but each of {thread_count} threads needs one on each of {node_count} nodes"
    );
    let settings = Arc::new(settings);
    LoadGenerator::start_with_local_targets(workload, |thread_index| {
        let cells = create_target(false)?;
        // During an outage each HTTP call opens a TLS connection, which takes most of a core.
        let http_cells = (settings.http_sender_count > 0)
            .then(|| {
                ThreadTarget::start_thread(
                    format!("load-http-{thread_index}"),
                    create_target(true)?,
                )
            })
            .transpose()?;
        let (name_prefix, type_count) = (name_prefix.to_owned(), workload.type_count);
        let (settings, node_numbers) = (settings.clone(), workload.node_numbers.clone());
        Ok(move || {
            let group = Rc::<DeviceGroup>::default();
            // With node numbers, the threads take turns at a device on every node.
            let turn_length = node_count.max(1);
            let indices = settings.devices.clone().filter(|index| {
                (index - settings.devices.start) / turn_length % thread_count == thread_index
            });
            let node_indices = indices.map(|index| index % settings.addresses.len());
            let devices = node_indices.map(Cell::new).map(Rc::new).map(|node_index| DeviceHandle {
                requests: start_device(settings.clone(), group.clone(), node_index.clone()),
                node_index,
            });
            DeviceTarget {
                cells,
                http_cells,
                methods,
                name_prefix,
                type_count,
                node_numbers,
                devices: devices.collect(),
                settings,
                group,
                thread_count,
            }
        })
    })
}

struct DeviceHandle {
    requests: mpsc::Sender<Request>,
    node_index: Rc<Cell<usize>>,
}

struct DeviceTarget<T> {
    cells: T,
    http_cells: Option<ThreadTarget<T>>,
    methods: SensorMethods,
    name_prefix: String,
    type_count: u64,
    node_numbers: Vec<usize>,
    devices: Vec<DeviceHandle>,
    settings: Arc<DeviceSettings>,
    group: Rc<DeviceGroup>,
    thread_count: usize,
}

enum Write<T> {
    Mqtt(Reading),
    /// `None` during an attempt.
    Http(Option<Box<T>>),
}

struct Reading {
    cell_number: u64,
    probe: usize,
    failure: Option<Failure>,
}

impl<T> DeviceTarget<T> {
    /// Returns the device at `offset` among those of the cell: its relay, then its probes.
    fn get_device(&self, cell_number: u64, offset: usize) -> &DeviceHandle {
        let (number, node_count) = (cell_number as usize, self.node_numbers.len());
        let Some(node_index) = crate::workload::select_node_index(cell_number, node_count) else {
            return &self.devices[(number / self.thread_count + offset) % self.devices.len()];
        };
        // The relay is on the next node.
        let node_index = (node_index + usize::from(offset == 0)) % node_count;
        let turn =
            (number / node_count / self.thread_count + offset) % (self.devices.len() / node_count);
        &self.devices[turn * node_count + node_index]
    }

    fn format_cell_name(&self, cell_number: u64) -> String {
        let type_name = format_type_name(SensorMethods::TYPE_NAME, cell_number, self.type_count);
        format!(
            "{type_name}/{}",
            format_instance_name(&self.name_prefix, cell_number, &self.node_numbers)
        )
    }

    fn format_relay_topic(&self, cell_number: u64) -> String {
        format!("cells/{}/events/relay", self.format_cell_name(cell_number))
    }

    async fn subscribe_relay(&self, cell_number: u64) -> Result<(), Failure> {
        if !self.settings.has_relays {
            return Ok(());
        }
        let filter = self.format_relay_topic(cell_number);
        self.run_action(self.get_device(cell_number, 0), Action::Subscribe { filter }).await?;
        Ok(())
    }

    async fn publish_reading(&self, cell_number: u64, probe: usize) -> Result<(), Failure> {
        let (relay_log, temperature) = (&self.group.relay_log, rand::random_range(TEMPERATURES));
        let time_ms = relay_log.borrow().get_time_ms();
        let (method, payload) =
            self.methods.format_reading(cell_number, probe, temperature, time_ms);
        let cell_name = self.format_cell_name(cell_number);
        let topic = format!("cells/{cell_name}/{method}");
        let trace = self.settings.traces.as_ref().and_then(|traces| {
            let cell: CellName = cell_name.parse().ok()?;
            Some((traces, compute_trace_id(cell.id(), payload.as_bytes())?, SystemTime::now()))
        });
        let device = self.get_device(cell_number, 1 + probe);
        let causes_command = self.settings.has_relays && temperature > COMMAND_TEMPERATURE;
        let is_timed =
            self.run_action(device, Action::Publish { topic, payload, causes_command }).await?;
        if let Some((traces, trace_id, published_at)) = trace {
            let _ = traces.send(PublishTrace {
                trace_id,
                published_at,
                acknowledged_at: SystemTime::now(),
            });
        }
        if causes_command {
            let topic = self.format_relay_topic(cell_number);
            relay_log.borrow_mut().record_reading(topic, time_ms, is_timed);
        }
        Ok(())
    }

    /// Returns the field of [`Outcome::Completed`].
    async fn run_action(&self, device: &DeviceHandle, action: Action) -> Result<bool, Failure> {
        let (outcome, receiver) = oneshot::channel();
        let request =
            Request { action, queued_at: Instant::now(), retransmission_count: None, outcome };
        let outcome = match device.requests.try_send(request) {
            Ok(()) => timeout(ACKNOWLEDGEMENT_TIMEOUT, receiver).await,
            Err(_) => Ok(Ok(Outcome::NotSent)),
        };
        let (code, is_outcome_unknown) = match outcome {
            Ok(Ok(Outcome::Completed { is_timed })) => return Ok(is_timed),
            Ok(Ok(Outcome::NotSent)) => (ErrorCode::Overloaded.as_str(), false),
            Ok(Err(_)) => (CONNECTION_LOST, true),
            Err(_) => (ErrorCode::Unavailable.as_str(), true),
        };
        let last_error = self.group.last_error.borrow();
        Err(Failure {
            code,
            message: format!("no MQTT acknowledgement; last connection error: {last_error}"),
            is_transient: true,
            is_outcome_unknown,
        })
    }
}

impl<T: Target<Write: Send> + Send> Target for DeviceTarget<T> {
    type Write = Write<T::Write>;

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        let counter = self.cells.create_cell(cell_number).await?;
        self.subscribe_relay(cell_number).await.map(|()| counter)
    }

    async fn open_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        let counter = self.cells.read_counter(cell_number).await?;
        self.subscribe_relay(cell_number).await.map(|()| counter)
    }

    /// Each thread of each machine has a connection to every node, which the devices do not need.
    fn finish_setup(&self) {
        self.cells.close_connections();
    }

    fn get_ingress_index(&self, cell_number: u64, probe: usize) -> Option<usize> {
        let uses_http = (1..=self.settings.http_sender_count).contains(&probe);
        (!uses_http).then(|| self.get_device(cell_number, 1 + probe).node_index.get())
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        self.cells.read_counter(cell_number).await
    }

    async fn prepare_write(&self, cell_number: u64, probe: usize) -> Result<Self::Write, Failure> {
        if let Some(http_cells) = &self.http_cells
            && (1..=self.settings.http_sender_count).contains(&probe)
        {
            return Ok(Write::Http(Some(http_cells.prepare_write(cell_number, probe).await?)));
        }
        Ok(Write::Mqtt(Reading { cell_number, probe, failure: None }))
    }

    async fn send_write(&self, write: &mut Self::Write) -> Result<Option<u64>, Failure> {
        match write {
            Write::Http(slot) => {
                let (http_cells, message) =
                    self.http_cells.as_ref().zip(slot.take()).expect("no attempt is cancelled");
                let (result, message) = http_cells.send_write(message).await;
                *slot = Some(message);
                result
            }
            // Only the device resends, because a new publish could take effect again.
            Write::Mqtt(Reading { failure: Some(failure), .. }) => {
                Err(Failure { is_transient: false, ..failure.clone() })
            }
            Write::Mqtt(reading) => {
                let result = self.publish_reading(reading.cell_number, reading.probe).await;
                reading.failure = result.clone().err();
                result.map(|()| None)
            }
        }
    }

    fn acknowledges_writes(&self) -> bool {
        !self.settings.use_qos_0
    }

    fn list_statistics(&self) -> Vec<(&'static str, u64)> {
        let mut statistics = self.group.relay_log.borrow().list_statistics();
        statistics.push(("reconnects", self.group.reconnect_count.get()));
        statistics
    }

    async fn wait_for_effects(&self) {
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        while self.group.relay_log.borrow().has_missing_commands() && Instant::now() < deadline {
            sleep(COMMAND_POLL_INTERVAL).await;
        }
        self.group.relay_log.borrow_mut().classify_missing_commands();
    }

    fn find_violation(&self) -> Option<String> {
        self.group.relay_log.borrow().violation.clone()
    }
}
