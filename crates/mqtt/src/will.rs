//! A client's will: a publish that any node can run after the connection has been lost.
//!
//! # Invariant
//!
//! A will uses the last sequences of its connection's epoch. So it takes effect once however many
//! nodes run it, and in no cell after a publish of the client's next connection.

use bytes::Bytes;
use cellswarm_control::Deadline;
use cellswarm_types::{CellError, SwarmTime};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::LastWill;
use serde::{Deserialize, Serialize};

use crate::MqttServer;
use crate::epoch::ConnectionEpoch;
use crate::inbound::{CallPosition, MissCache, resolve_publish};
use crate::retry::OPERATION_TIMEOUT;
use crate::session::Session;
use crate::session_store::ClientKey;

/// This format is stored.
#[derive(Serialize, Deserialize)]
pub struct Will {
    token_key: String,
    client_label: String,
    topic: String,
    payload: Bytes,
    is_retained: bool,
    user_properties: Vec<(String, String)>,
    pub delay_seconds: u32,
}

impl Will {
    pub fn new(session: &Session, will: &LastWill) -> Self {
        let properties = will.user_properties.iter();
        Self {
            token_key: session.credential.catalog_key().into(),
            client_label: session.client_label.to_string(),
            topic: will.topic.to_string(),
            payload: Bytes::copy_from_slice(&will.message),
            is_retained: will.retain,
            user_properties: properties
                .map(|(key, value)| (key.to_string(), value.to_string()))
                .collect(),
            delay_seconds: will.will_delay_interval_sec.unwrap_or(0),
        }
    }

    fn to_publish(&self) -> Publish {
        let properties = self.user_properties.iter();
        let properties: Vec<_> =
            properties.map(|(key, value)| (key.as_str().into(), value.as_str().into())).collect();
        Publish {
            dup: false,
            retain: self.is_retained,
            qos: QoS::AtMostOnce,
            topic: self.topic.as_str().into(),
            packet_id: None,
            payload: self.payload.clone(),
            properties: Some(properties.into()),
        }
    }

    /// Fails only with a transient error, after which the caller may run the will again.
    pub async fn run_calls(
        &self,
        server: &MqttServer,
        client_key: ClientKey,
        epoch: ConnectionEpoch,
        issue_time: SwarmTime,
    ) -> Result<(), CellError> {
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        let record_drop =
            |reason| server.record_dropped_publish(&self.client_label, &self.topic, &reason);
        let handle_error = |error: CellError| {
            if error.code.is_transient() {
                return Err(error);
            }
            record_drop(error.into());
            Ok(())
        };
        let credential = match server.control.authenticate_key(&self.token_key, deadline).await {
            Ok(credential) => credential,
            Err(error) => return handle_error(error),
        };
        let (publish, mut misses) = (self.to_publish(), MissCache::default());
        let calls = deadline
            .run("resolving a will", resolve_publish(server, &credential, &publish, &mut misses))
            .await?;
        for (call, sequence) in calls.into_iter().zip(epoch.get_will_sequences()) {
            let position =
                CallPosition { sequence, oldest_sequence: sequence, predecessor: None, issue_time };
            let request = match call {
                Ok(call) => call.build_request(client_key, position),
                Err(reason) => {
                    record_drop(reason);
                    continue;
                }
            };
            match server.control.node().submit(request, OPERATION_TIMEOUT).await {
                Ok(_) => _ = server.metrics.committed_publishes.inc(),
                Err(error) => handle_error(error)?,
            }
        }
        Ok(())
    }
}
