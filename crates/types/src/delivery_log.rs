//! What disk format 5 stores in a cell about the delivery of its commands to one MQTT client.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::FencingToken;

/// The variants are stored, and ordered by progress. Each commits before the packet that it permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeliveryStage {
    /// The PUBLISH may have been sent, and may be sent again with the same packet ID.
    Published,
    /// The PUBLISH may have been sent, and must not be sent again.
    PublishedOnce,
    /// The PUBREL may have been sent.
    Released,
    /// The client has acknowledged the command, or its loss has been reported.
    Completed,
}

/// One command on one topic. This format is stored, followed by fields that are no longer read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandDelivery {
    pub topic_hash: u64,
    pub token: FencingToken,
    pub packet_id: NonZeroU16,
    pub stage: DeliveryStage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryLog {
    /// A connection has cancelled the undelivered commands up to this token.
    pub low_watermark: FencingToken,
    /// A command up to this token may have been sent although `deliveries` lacks it.
    pub watermark: FencingToken,
    /// The open exchanges of each topic, and its last completed one.
    pub deliveries: Vec<CommandDelivery>,
}
