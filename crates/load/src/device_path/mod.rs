//! The device path as a [`Target`]: sensors publish JSON readings over MQTT 3.1.1 at QoS 1, without
//! message IDs, to TypeScript cells. One reading in 100 emits a command to a relay on another node.

mod connection;
mod device;
mod relay_log;

use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellswarm_client::{ClientConfig, ClientError, ErrorCode, Reply};
pub use connection::{MqttStream, build_publish, open_mqtt_stream};
pub use relay_log::{COMMANDS_EXPECTED, COMMANDS_ON_TIME, COMMANDS_RECEIVED};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::device::{Action, DeviceGroup, Outcome, Request, start_device};
use crate::{
    BlobMethods, CounterMethods, Failure, LoadGenerator, MethodCall, SwarmTarget, Target, Workload,
};

pub const SENSOR_SOURCE: &[u8] = include_bytes!("sensor.ts");
pub const DEFAULT_DEVICES_PER_NODE: usize = 30;
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// In hundredths of a degree. `sensor.ts` emits a command above `COMMAND_TEMPERATURE`.
const TEMPERATURES: Range<u32> = 2001..3001;
const COMMAND_TEMPERATURE: u32 = 2990;

/// The type in `sensor.ts`, with the state of the given `blob` cells beside its statistics.
#[derive(Clone, Copy)]
pub struct SensorMethods(pub BlobMethods);

fn format_reading(probe: usize, temperature: u32, time_ms: u64) -> MethodCall {
    let temperature = f64::from(temperature) / 100.0;
    ("record", format!(r#"{{"probe":{probe},"temperature":{temperature},"timeMs":{time_ms}}}"#))
}

impl CounterMethods for SensorMethods {
    const TYPE_NAME: &'static str = "bench-sensor";
    const READ_METHOD: &'static str = BlobMethods::READ_METHOD;

    fn build_create_call(&self, cell_number: u64) -> MethodCall {
        self.0.build_create_call(cell_number)
    }

    fn build_write_call(&self, _cell_number: u64) -> MethodCall {
        format_reading(0, TEMPERATURES.start, 0)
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
}

/// Starts a generator for the cells `bench-sensor/PREFIX-NUMBER`. `config` creates and reads them.
pub fn start_device_generator(
    settings: DeviceSettings,
    config: &ClientConfig,
    workload: &Workload,
    name_prefix: &str,
    methods: SensorMethods,
) -> Result<LoadGenerator> {
    let (device_count, thread_count) = (settings.devices.len(), workload.thread_count);
    ensure!(
        device_count >= thread_count,
        "the device count is {device_count}, but must be at least the thread count, {thread_count}"
    );
    let settings = Arc::new(settings);
    LoadGenerator::start_with_local_targets(workload, |thread_index| {
        let cells = SwarmTarget::new(config.clone(), workload, name_prefix, methods)?;
        let settings = settings.clone();
        Ok(move || {
            let group = Rc::<DeviceGroup>::default();
            let indices = settings.devices.clone().skip(thread_index).step_by(thread_count);
            let node_indices = indices.map(|index| index % settings.addresses.len());
            let devices =
                node_indices.map(|index| start_device(settings.clone(), group.clone(), index));
            DeviceTarget { cells, devices: devices.collect(), group, thread_count }
        })
    })
}

struct DeviceTarget {
    cells: SwarmTarget<SensorMethods>,
    devices: Vec<mpsc::Sender<Request>>,
    group: Rc<DeviceGroup>,
    thread_count: usize,
}

struct Reading {
    cell_number: u64,
    probe: usize,
    failure: Option<Failure>,
}

impl DeviceTarget {
    /// Uses the device at `device_offset` among those of the cell: its relay, then its probes.
    async fn run_action(
        &self,
        cell_number: u64,
        device_offset: usize,
        action: Action,
    ) -> Result<(), Failure> {
        let index = (cell_number as usize / self.thread_count + device_offset) % self.devices.len();
        let (outcome, receiver) = oneshot::channel();
        let request = Request { action, queued_at: Instant::now(), outcome };
        let outcome = match self.devices[index].try_send(request) {
            Ok(()) => timeout(ACKNOWLEDGEMENT_TIMEOUT, receiver).await.ok().and_then(Result::ok),
            Err(_) => Some(Outcome::NotSent),
        };
        let code = match outcome {
            Some(Outcome::Acknowledged) => return Ok(()),
            Some(Outcome::NotSent) => ErrorCode::Overloaded,
            None => ErrorCode::Unavailable,
        };
        let last_error = self.group.last_error.borrow();
        Err(Failure {
            code: code.as_str(),
            message: format!("no MQTT acknowledgement; last connection error: {last_error}"),
            is_transient: true,
            is_outcome_unknown: outcome.is_none(),
        })
    }
}

impl Target for DeviceTarget {
    type Write = Reading;

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        let counter = self.cells.create_cell(cell_number).await?;
        let filter = format!("cells/{}/events/relay", self.cells.build_cell_name(cell_number));
        self.run_action(cell_number, 0, Action::Subscribe { filter }).await?;
        Ok(counter)
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        self.cells.read_counter(cell_number).await
    }

    async fn prepare_write(&self, cell_number: u64, probe: usize) -> Result<Reading, Failure> {
        Ok(Reading { cell_number, probe, failure: None })
    }

    async fn send_write(&self, reading: &mut Reading) -> Result<Option<u64>, Failure> {
        // Without a message ID, a second publish could take effect again.
        if let Some(failure) = &reading.failure {
            return Err(Failure { is_transient: false, ..failure.clone() });
        }
        let (relay_log, temperature) = (&self.group.relay_log, rand::random_range(TEMPERATURES));
        let time_ms = relay_log.borrow().get_time_ms();
        let (method, payload) = format_reading(reading.probe, temperature, time_ms);
        let topic = format!("cells/{}/{method}", self.cells.build_cell_name(reading.cell_number));
        let action = Action::Publish { topic, payload };
        let result = self.run_action(reading.cell_number, 1 + reading.probe, action).await;
        reading.failure = result.clone().err();
        result?;
        relay_log.borrow_mut().expected_count += u64::from(temperature > COMMAND_TEMPERATURE);
        Ok(None)
    }

    fn list_statistics(&self) -> Vec<(&'static str, u64)> {
        let reconnects = ("reconnects", self.group.reconnect_count.get());
        self.group.relay_log.borrow().list_statistics().chain([reconnects]).collect()
    }

    async fn wait_for_effects(&self) {
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        while self.group.relay_log.borrow().has_missing_commands() && Instant::now() < deadline {
            sleep(COMMAND_POLL_INTERVAL).await;
        }
    }

    fn find_violation(&self) -> Option<String> {
        self.group.relay_log.borrow().violation.clone()
    }
}
