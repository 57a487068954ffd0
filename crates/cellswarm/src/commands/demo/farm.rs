//! The simulated farm. Each bed has a pH sensor and the relay of an acid pump. Its pH rises until
//! the relay is on, which closes the loop through the swarm's cells.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use cellswarm_api::Route;
use cellswarm_api::paths::{self, format_path};
use cellswarm_client::{CellName, Client, Method};
use cellswarm_launcher::{LocalCluster, NodeProcess};
use futures_util::future::{join_all, select_all, try_join_all};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::POLL_INTERVAL;
use super::device::{DeviceConnection, ResponseTimeout};
use super::relay_check::RelayCommand;

pub const BED_COUNT: usize = 24;
pub const DOSE_MS: u64 = 1000;
const MIXING_MS: u64 = 500;
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// The readings of each sensor between two faults.
const HEALTHY_READING_COUNT: u64 = 15;
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// The change of pH from one reading to the next, with the pump off and on.
const PH_DRIFT: f64 = 0.03;
const PH_CHANGE_WHILE_DOSING: f64 = -0.03;

pub struct Bed {
    pub name: String,
    /// The grow bed, its dosing controller and its pump.
    pub cells: [CellName; 3],
    /// Every command that the relay has received.
    pub commands: RefCell<Vec<RelayCommand>>,
    pub relay_node_index: Cell<usize>,
    pub acknowledged_count: Cell<u64>,
    dose_start_time: Cell<Option<Instant>>,
    ph: Cell<f64>,
}

impl Bed {
    fn new(index: usize, node_count: usize) -> Result<Self> {
        let name = format!("row-{}", index + 1);
        let [bed, controller, pump] = ["grow-bed", "dosing-controller", "pump"]
            .map(|type_name| CellName::new(type_name, &name));
        Ok(Self {
            cells: [bed?, controller?, pump?],
            name,
            commands: RefCell::default(),
            relay_node_index: Cell::new(index % node_count),
            acknowledged_count: Cell::new(0),
            dose_start_time: Cell::new(None),
            ph: Cell::new(rand::random_range(6.1..6.5)),
        })
    }

    pub fn is_pump_on(&self) -> bool {
        self.dose_start_time.get().is_some()
    }

    async fn create_cells(&self, client: &Client) -> Result<()> {
        let [bed, controller, pump] = &self.cells;
        let settings = json!({"pump": pump, "dose_ms": DOSE_MS, "mixing_ms": MIXING_MS});
        client.call_json::<Value>(bed, "configure", &json!({"controller": controller})).await?;
        client.call_json::<Value>(controller, "configure", &settings).await?;
        client.call_json::<Value>(pump, "stop_dose", &Value::Null).await?;
        Ok(())
    }
}

pub struct Farm {
    pub beds: Vec<Bed>,
    /// From the first attempt of each reading to its acknowledgement.
    pub reading_latencies: RefCell<Vec<Duration>>,
    /// The time for which a relay was on, for each dose.
    pub dose_durations: RefCell<Vec<Duration>>,
    pub reconnection_count: Cell<u64>,
    /// Set it to make [`Self::run_sensors`] return once each pending reading is acknowledged.
    pub is_stopping: Cell<bool>,
    addresses: Vec<SocketAddr>,
    token: String,
}

impl Farm {
    /// Adds the routes and creates the cells.
    pub async fn create(cluster: &LocalCluster, client: &Client) -> Result<Self> {
        let routes = [
            (
                "ph",
                json!({"topic": "farm/{sender}/ph/{sequence}", "cell": "grow-bed/{sender}", "method": "record_ph"}),
            ),
            ("pump", json!({"topic": "farm/{bed}/pump", "cell": "pump/{bed}", "event": "pump"})),
        ];
        for (name, route) in routes {
            client
                .send_json::<Route>(Method::PUT, &format_path(paths::ROUTE, &[name]), &route)
                .await?;
        }
        let beds = (0..BED_COUNT).map(|index| Bed::new(index, cluster.nodes.len()));
        let beds = beds.collect::<Result<Vec<_>>>()?;
        try_join_all(beds.iter().map(|bed| bed.create_cells(client))).await?;
        Ok(Self {
            beds,
            reading_latencies: RefCell::default(),
            dose_durations: RefCell::default(),
            reconnection_count: Cell::new(0),
            is_stopping: Cell::new(false),
            addresses: cluster.nodes.iter().map(NodeProcess::mqtt_address).collect(),
            token: cluster.token().to_owned(),
        })
    }

    pub async fn run_sensors(&self) {
        join_all(self.beds.iter().map(async |bed| {
            let node_index = bed.relay_node_index.clone();
            let (mut reading_time, timeout) = (Instant::now(), ResponseTimeout::default());
            while self
                .publish_readings(bed, &node_index, &timeout, &mut reading_time)
                .await
                .is_err()
            {
                self.select_next_node(&node_index).await;
            }
        }))
        .await;
    }

    /// Waits until every sensor has had [`HEALTHY_READING_COUNT`] further readings acknowledged.
    pub async fn wait_for_readings(&self) {
        let counts = Vec::from_iter(self.beds.iter().map(|bed| bed.acknowledged_count.get()));
        for (bed, initial_count) in self.beds.iter().zip(counts) {
            while bed.acknowledged_count.get() < initial_count + HEALTHY_READING_COUNT {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub async fn run_relays(&self) -> Infallible {
        select_all(self.beds.iter().map(|bed| Box::pin(self.run_relay(bed)))).await.0
    }

    async fn run_relay(&self, bed: &Bed) -> Infallible {
        let timeout = ResponseTimeout::default();
        loop {
            _ = self.record_commands(bed, &timeout).await;
            self.select_next_node(&bed.relay_node_index).await;
        }
    }

    /// The next connection repeats an unacknowledged reading, with the same sequence in its topic.
    async fn publish_readings(
        &self,
        bed: &Bed,
        node_index: &Cell<usize>,
        timeout: &ResponseTimeout,
        reading_time: &mut Instant,
    ) -> Result<()> {
        let mut connection =
            self.connect_device(node_index, format!("sensor-{}", bed.name), timeout).await?;
        loop {
            let sequence = bed.acknowledged_count.get() + 1;
            let topic = format!("farm/{}/ph/{sequence}", bed.name);
            connection.publish_message(topic, format!("{:.2}", bed.ph.get())).await?;
            bed.acknowledged_count.set(sequence);
            self.reading_latencies.borrow_mut().push(reading_time.elapsed());
            if self.is_stopping.get() {
                return Ok(());
            }
            sleep(READING_INTERVAL.saturating_sub(reading_time.elapsed())).await;
            let ph_change = if bed.is_pump_on() { PH_CHANGE_WHILE_DOSING } else { PH_DRIFT };
            bed.ph.update(|ph| (ph + ph_change).clamp(0.0, 14.0));
            *reading_time = Instant::now();
        }
    }

    async fn record_commands(&self, bed: &Bed, timeout: &ResponseTimeout) -> Result<Infallible> {
        let mut connection = self
            .connect_device(&bed.relay_node_index, format!("relay-{}", bed.name), timeout)
            .await?;
        connection.add_subscription(format!("farm/{}/pump", bed.name)).await?;
        loop {
            // No pump commits the default command, so the check reports a malformed payload.
            let command: RelayCommand =
                serde_json::from_slice(&connection.receive_payload().await?).unwrap_or_default();
            bed.commands.borrow_mut().push(command);
            let start_time = bed.dose_start_time.take();
            if command.on {
                bed.dose_start_time.set(start_time.or(Some(Instant::now())));
            } else if let Some(start_time) = start_time {
                self.dose_durations.borrow_mut().push(start_time.elapsed());
            }
        }
    }

    async fn connect_device<'a>(
        &self,
        node_index: &Cell<usize>,
        client_id: String,
        timeout: &'a ResponseTimeout,
    ) -> Result<DeviceConnection<'a>> {
        DeviceConnection::open(self.addresses[node_index.get()], &self.token, client_id, timeout)
            .await
    }

    async fn select_next_node(&self, node_index: &Cell<usize>) {
        node_index.update(|index| (index + 1) % self.addresses.len());
        self.reconnection_count.update(|count| count + 1);
        sleep(RECONNECT_DELAY).await;
    }
}
