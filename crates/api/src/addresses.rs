//! The bodies of `/v1/addresses`.

use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use cellswarm_types::{CellError, ErrorCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const MAX_FLOATING_ADDRESSES: usize = 512;

/// `FIRST-LAST`, or one address. It has at most [`MAX_FLOATING_ADDRESSES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressRange {
    first: Ipv4Addr,
    last: Ipv4Addr,
}

impl AddressRange {
    pub fn list_addresses(self) -> impl Iterator<Item = Ipv4Addr> {
        self.first..=self.last
    }
}

impl FromStr for AddressRange {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let requirement = match [first, last].map(|part| part.trim().parse::<Ipv4Addr>()) {
            [Ok(first), Ok(last)] if first > last => "must start with its lower address".into(),
            [Ok(first), Ok(last)]
                if (last.to_bits() - first.to_bits()) as usize >= MAX_FLOATING_ADDRESSES =>
            {
                format!("must have at most {MAX_FLOATING_ADDRESSES} addresses")
            }
            [Ok(first), Ok(last)] => return Ok(Self { first, last }),
            _ => "must be one IPv4 address or FIRST-LAST, such as 10.0.0.200-10.0.0.215".into(),
        };
        Err(ErrorCode::InvalidRequest
            .with_message(format!("address range \"{text:.80}\" {requirement}")))
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.first, self.last)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct AddressQuery {
    /// The zone whose nodes alone may hold the addresses.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FloatingAddress {
    #[schema(value_type = String, format = Ipv4)]
    pub address: Ipv4Addr,
    /// The zone whose nodes alone may hold it; null if any node may.
    #[serde(default)]
    pub zone: Option<String>,
    /// The names of the nodes that hold it: normally one, and briefly none or two during a move.
    pub nodes: Vec<String>,
    pub connection_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressList {
    pub addresses: Vec<FloatingAddress>,
}

/// The pool after a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressPool {
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<Ipv4Addr>,
}

/// How clients reach one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeNetwork {
    /// The floating addresses that the node holds, each with its number of connections.
    #[schema(value_type = std::collections::BTreeMap<String, u32>)]
    pub floating_addresses: std::collections::BTreeMap<Ipv4Addr, u32>,
    /// Why the node can hold no floating address; null if it can.
    pub floating_address_fault: Option<String>,
    /// True if the node runs without MQTT, because its default port was in use at its start.
    #[serde(default)]
    pub is_mqtt_disabled: bool,
    /// The MQTT connections from other machines to an address that does not float.
    pub direct_device_count: u32,
    /// The size of the kernel's IPv4 neighbor table; null if it is unknown or not in use.
    pub neighbor_table_limit: Option<u32>,
    pub neighbor_count: u32,
}
