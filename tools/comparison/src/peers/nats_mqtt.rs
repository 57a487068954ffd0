//! The device path on the MQTT listener of NATS, which acknowledges a publish once JetStream has
//! stored it.
//!
//! NATS is spared the rest of the job: no handler runs, and nothing is delivered. The stream keeps
//! its messages without a consumer, so that each cell's count can be verified.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use async_nats::Client;
use cellswarm_load::{
    BlobMethods, CounterMethods, DEFAULT_DEVICES_PER_NODE, DeviceSettings, Failure, LoadGenerator,
    SensorMethods, StateLayout, StateSize, Target, Workload, open_mqtt_stream,
    start_broker_generator,
};
use serde_json::{Value, json};
use tokio::sync::OnceCell;

use super::layout::Group;
use super::nats::{ensure_success, send_api_request};
use crate::system::CELL_NAME_PREFIX;

const STREAM_NAME: &str = "$MQTT_msgs";

async fn call_api(client: &Client, operation: &str, request: Value) -> Result<Value> {
    let response = send_api_request(client, operation, request).await?;
    ensure_success(&response).map(|()| response)
}

/// Fails until every server accepts MQTT connections, the first of which creates the stream.
pub async fn prepare_broker(group: &Group) -> Result<()> {
    for member in &group.members {
        open_mqtt_stream(member.mqtt_address, "", &format!("setup-{}", rand::random::<u64>()))
            .await?;
    }
    let client = async_nats::connect(group.members[0].client_address.to_string()).await?;
    let mut info = call_api(&client, &format!("STREAM.INFO.{STREAM_NAME}"), json!({})).await?;
    let replica_count = &info["config"]["num_replicas"];
    ensure!(*replica_count == group.members.len(), "{STREAM_NAME} has {replica_count} replicas");
    info["config"]["retention"] = "limits".into();
    call_api(&client, &format!("STREAM.UPDATE.{STREAM_NAME}"), info["config"].take()).await?;
    Ok(())
}

/// NATS stores one publish of a connection at a time, so `device_factor` gives it more connections.
pub fn start_generator(
    group: &Group,
    workload: &Workload,
    device_factor: usize,
) -> Result<LoadGenerator> {
    let addresses = group.members.iter().map(|member| member.mqtt_address).collect();
    let devices = 0..device_factor * DEFAULT_DEVICES_PER_NODE * group.members.len();
    let settings = DeviceSettings {
        has_relays: false,
        ..DeviceSettings::new(addresses, devices, String::new())
    };
    let methods =
        SensorMethods(BlobMethods { size: StateSize::FixedKib(1), layout: StateLayout::Keys });
    start_broker_generator(settings, workload, CELL_NAME_PREFIX, methods, |_| {
        Ok(MessageCounter { address: group.members[0].client_address, client: OnceCell::new() })
    })
}

/// Reads the number of stored publishes as a cell's counter.
struct MessageCounter {
    address: SocketAddr,
    client: OnceCell<Client>,
}

impl MessageCounter {
    async fn count_messages(&self, cell_number: u64) -> Result<u64> {
        let client =
            self.client.get_or_try_init(|| async_nats::connect(self.address.to_string())).await?;
        let type_name = SensorMethods::TYPE_NAME;
        let subject =
            format!("$MQTT.msgs.cells.{type_name}.{CELL_NAME_PREFIX}-{cell_number}.record");
        let request = json!({"subjects_filter": subject});
        let info = call_api(client, &format!("STREAM.INFO.{STREAM_NAME}"), request).await?;
        Ok(info["state"]["subjects"][subject].as_u64().unwrap_or(0))
    }
}

fn create_failure(message: String, is_transient: bool) -> Failure {
    Failure { code: "nats", message, is_transient, is_outcome_unknown: false }
}

impl Target for MessageCounter {
    type Write = std::convert::Infallible;

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        self.read_counter(cell_number).await
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        self.count_messages(cell_number)
            .await
            .map_err(|error| create_failure(format!("{error:#}"), true))
    }

    async fn prepare_write(&self, _: u64, _: usize) -> Result<Self::Write, Failure> {
        Err(create_failure("NATS accepts no HTTP senders".to_owned(), false))
    }

    async fn send_write(&self, write: &mut Self::Write) -> Result<Option<u64>, Failure> {
        match *write {}
    }
}
