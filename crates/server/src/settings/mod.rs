//! The settings of a node. Each is declared once, as a flag, and is also an environment variable
//! and a key of the TOML file, in that order of precedence.

mod file;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellswarm_control::KeyFile;
use cellswarm_engine::Limits;
use cellswarm_membership::{DEFAULT_GRACE_PERIOD, DEFAULT_WEIGHT, normalize_label};
use cellswarm_node::{DEFAULT_DISCOVERY_PORT, NodeConfig};
use cellswarm_protocol::Settings as ProtocolSettings;
use cellswarm_storage::{OpenMode, WearBudget, read_hardware_id};
use clap::builder::BoolishValueParser;
use clap::{Args, Command, FromArgMatches, ValueEnum, value_parser};
use rustls::pki_types::{InvalidDnsNameError, ServerName};

use crate::http::parse_origin;

const MAX_CONFIG_BYTES: u64 = 1 << 20;
const MEGABYTE: u64 = 1_000_000;
const GIGABYTE: f64 = 1e9;

#[derive(Clone, Debug, Args)]
pub struct NodeSettings {
    /// TOML file whose keys are the names of these flags
    #[arg(long, env = "CELLSWARM_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Unique and stable name of this node [default: from the serial number or MAC address]
    #[arg(long, env = "CELLSWARM_NAME")]
    pub name: Option<String>,
    /// Directory for this node's replicas, created if absent [required]
    #[arg(long, env = "CELLSWARM_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Swarm key from `cellswarm keygen` [required]
    #[arg(long, env = "CELLSWARM_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// UDP address for traffic between nodes
    #[arg(long, env = "CELLSWARM_LISTEN", value_name = "IP:PORT", default_value = "0.0.0.0:7400")]
    pub listen: SocketAddr,
    /// Address at which other nodes reach --listen [default: detected]
    #[arg(long, env = "CELLSWARM_ADVERTISE", value_name = "IP:PORT")]
    pub advertise: Option<SocketAddr>,
    /// TCP address for HTTP and HTTPS
    #[arg(long, env = "CELLSWARM_HTTP", value_name = "IP:PORT", default_value = "0.0.0.0:7401")]
    pub http: SocketAddr,
    /// TCP address for MQTT, with and without TLS [default: port 1883 on the IP of --http, if free]
    #[arg(long, env = "CELLSWARM_MQTT", value_name = "IP:PORT")]
    pub mqtt: Option<SocketAddr>,
    /// The --listen addresses of any other nodes, separated by commas
    #[arg(long, env = "CELLSWARM_JOIN", value_name = "HOST:PORT", value_delimiter = ',')]
    pub join: Vec<String>,
    /// UDP port on which nodes of one subnet find each other if --listen is 0.0.0.0; 0 disables it
    #[arg(long, env = "CELLSWARM_DISCOVERY_PORT", value_name = "PORT")]
    #[arg(default_value_t = DEFAULT_DISCOVERY_PORT)]
    pub discovery_port: u16,
    /// Power domain: nodes with the same label can lose power together
    #[arg(long, env = "CELLSWARM_POWER", value_name = "LABEL")]
    pub power: Option<String>,
    /// Rack: nodes with the same label can fail together
    #[arg(long, env = "CELLSWARM_RACK", value_name = "LABEL")]
    pub rack: Option<String>,
    /// Zone: the board's room or switch, in which placement rules can keep cells
    #[arg(long, env = "CELLSWARM_ZONE", value_name = "LABEL")]
    pub zone: Option<String>,
    /// This node's share of replicas, relative to other nodes
    #[arg(long, env = "CELLSWARM_WEIGHT", default_value_t = DEFAULT_WEIGHT)]
    pub weight: u32,
    /// Time for which a node may be down before its replicas move
    #[arg(long, env = "CELLSWARM_GRACE_PERIOD_SECONDS", value_name = "SECONDS")]
    #[arg(default_value_t = DEFAULT_GRACE_PERIOD.as_secs() as u32)]
    pub grace_period_seconds: u32,
    /// Memory for the values of hosted cells
    #[arg(long, env = "CELLSWARM_CACHE_MIB", value_name = "MIB")]
    #[arg(default_value_t = (ProtocolSettings::DEFAULT_VALUE_CACHE_BYTES >> 20) as u16)]
    pub cache_mib: u16,
    /// Memory of the node and its child processes, which limits its replicas [default: the cgroup's
    /// limit, or half of the machine's memory]
    #[arg(long, env = "CELLSWARM_MEMORY_MIB", value_name = "MIB")]
    #[arg(value_parser = value_parser!(u32).range(64..))]
    pub memory_mib: Option<u32>,
    /// Limit on the state of one cell; use the same value on every node
    #[arg(long, env = "CELLSWARM_MAX_STATE_KIB", value_name = "KIB")]
    #[arg(default_value_t = (Limits::default().max_state_bytes >> 10) as u16)]
    #[arg(value_parser = value_parser!(u16).range(1..=1024))]
    pub max_state_kib: u16,
    /// Flash writes to spend on syncing partly filled pages early; 0 is unlimited, for SSDs
    #[arg(long, env = "CELLSWARM_WEAR_BUDGET_GB_PER_DAY", value_name = "GB")]
    #[arg(default_value_t = get_default_wear_gigabytes(), value_parser = parse_gigabytes)]
    pub wear_budget_gb_per_day: f64,
    /// Flash writes that a burst of traffic may spend beyond the daily budget
    #[arg(long, env = "CELLSWARM_WEAR_BURST_MB", value_name = "MB")]
    #[arg(default_value_t = (WearBudget::default().burst_bytes / MEGABYTE) as u32)]
    pub wear_burst_mb: u32,
    /// What to do if the data directory is a copy [default: stop with an error]
    #[arg(long, env = "CELLSWARM_COPIED_DATA", value_name = "ACTION", ignore_case = true)]
    pub copied_data: Option<CopiedDataAction>,
    // Starts an upgrade without a token. Off because a board that reboots early could then not return
    // to its release; turn it on for one start if `cellswarm upgrade start` fails (journal/upgrades.md).
    /// Convert a data directory of 0.5.0 or earlier without waiting for the upgrade to start
    #[arg(long, env = "CELLSWARM_CONVERT_DATA", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, value_name = "BOOL")]
    pub convert_data: bool,
    /// Limit on client connections
    #[arg(long, env = "CELLSWARM_MAX_CONNECTIONS", value_name = "COUNT", default_value_t = 2560)]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub max_connections: u32,
    // Saves clients the TLS handshake and its setup. Off because anyone on the network could read
    // tokens; turn it on only for a trusted network or behind a TLS proxy (journal/tls.md).
    /// Accept tokens over plain HTTP from other machines, and not only over HTTPS
    #[arg(long, env = "CELLSWARM_ALLOW_PLAIN_HTTP", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, value_name = "BOOL")]
    pub allow_plain_http: bool,
    // Admits devices that cannot do TLS. Off because anyone on the network could read their
    // tokens; turn it on only with tokens that are limited to the devices' types (journal/mqtt.md).
    /// Accept tokens over plain MQTT from other machines, and not only over TLS
    #[arg(long, env = "CELLSWARM_ALLOW_PLAIN_MQTT", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, value_name = "BOOL")]
    pub allow_plain_mqtt: bool,
    /// Further host names or IP addresses for this node's certificate, separated by commas
    #[arg(long, env = "CELLSWARM_TLS_NAME", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = parse_tls_name)]
    pub tls_name: Vec<String>,
    /// Your own certificate chain in PEM, presented instead of the swarm's certificate
    #[arg(long, env = "CELLSWARM_TLS_CERT_FILE", value_name = "FILE")]
    pub tls_cert_file: Option<PathBuf>,
    /// The private key of --tls-cert-file in PEM: RSA, ECDSA or Ed25519
    #[arg(long, env = "CELLSWARM_TLS_KEY_FILE", value_name = "FILE")]
    pub tls_key_file: Option<PathBuf>,
    /// Origins of web pages that may use the API, such as https://farm.example, separated by commas
    #[arg(long, env = "CELLSWARM_ALLOW_ORIGIN", value_name = "ORIGIN", value_delimiter = ',')]
    #[arg(value_parser = parse_origin)]
    pub allow_origin: Vec<String>,
    /// Least severe level to log: error, warn, info, debug or trace
    #[arg(long, env = "CELLSWARM_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    pub log_level: tracing::Level,
    /// Format of the log on stderr
    #[arg(long, env = "CELLSWARM_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    #[arg(ignore_case = true)]
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum CopiedDataAction {
    /// Keep its votes: the original has not run since the copy and never will
    Current,
    /// Take a new replica ID and fetch the replicas from other nodes
    Retire,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

fn get_default_wear_gigabytes() -> f64 {
    WearBudget::default().padding_bytes_per_day.map_or(0.0, |bytes| bytes.get() as f64 / GIGABYTE)
}

fn parse_gigabytes(text: &str) -> Result<f64, &'static str> {
    let is_valid = |gigabytes: &f64| gigabytes.is_finite() && *gigabytes >= 0.0;
    text.parse().ok().filter(is_valid).ok_or("expected a number that is not negative, such as 3.5")
}

fn parse_tls_name(text: &str) -> Result<String, InvalidDnsNameError> {
    ServerName::try_from(text).map(|_| text.to_owned())
}

fn require_setting<T: Clone>(value: &Option<T>, key: &str) -> Result<T> {
    let (flag, variable) = (key.replace('_', "-"), key.to_uppercase());
    value.clone().with_context(|| {
        format!("--{flag} is required; pass it, set CELLSWARM_{variable}, or set {key} in the --config file")
    })
}

impl NodeSettings {
    /// Completes the settings from their `config` file. `flags` are those that `self` was parsed from.
    pub fn merge_config_file(self, flags: impl IntoIterator<Item = OsString>) -> Result<Self> {
        let Some(path) = &self.config else { return Ok(self) };
        let load_settings = || {
            let text = io::read_to_string(File::open(path)?.take(MAX_CONFIG_BYTES + 1))?;
            ensure!(text.len() as u64 <= MAX_CONFIG_BYTES, "it exceeds {MAX_CONFIG_BYTES} bytes");
            Self::parse_with_defaults(&text, flags)
        };
        load_settings().with_context(|| format!("cannot load the config file {}", path.display()))
    }

    fn parse_with_defaults(
        toml_text: &str,
        flags: impl IntoIterator<Item: Into<OsString> + Clone>,
    ) -> Result<Self> {
        let command = Self::augment_args(Command::new("node").no_binary_name(true));
        let matches = file::apply_defaults(command, toml_text)?.try_get_matches_from(flags)?;
        Ok(Self::from_arg_matches(&matches)?)
    }

    pub(crate) fn load_node_config(&self) -> Result<(NodeConfig, KeyFile)> {
        let name = self.name.clone().or_else(|| Some(format!("node-{}", read_hardware_id()?)));
        let name = require_setting(&name, "name").context(
            "this machine has no serial number or built-in Ethernet port to name the node",
        )?;
        let data_directory = require_setting(&self.data_dir, "data_dir")?;
        let key_file = KeyFile::load(&require_setting(&self.key_file, "key_file")?)?;
        let config = NodeConfig {
            advertised_address: self.advertise,
            join_addresses: self.join.clone(),
            discovery_port: self.discovery_port,
            power: self.power.as_deref().map(normalize_label).filter(|label| !label.is_empty()),
            rack: self.rack.as_deref().map(normalize_label).filter(|label| !label.is_empty()),
            zone: self.zone.as_deref().map(normalize_label).filter(|label| !label.is_empty()),
            weight: self.weight,
            grace_period: Duration::from_secs(self.grace_period_seconds.into()),
            value_cache_bytes: usize::from(self.cache_mib).saturating_mul(1 << 20),
            memory_limit_bytes: self
                .memory_mib
                .map_or_else(cellswarm_node::detect_memory_limit, |size| u64::from(size) << 20),
            open_mode: match self.copied_data {
                None => OpenMode::Normal,
                Some(CopiedDataAction::Current) => OpenMode::DeclareCopyCurrent,
                Some(CopiedDataAction::Retire) => OpenMode::RetireCopy,
            },
            wear_budget: WearBudget {
                padding_bytes_per_day: ((self.wear_budget_gb_per_day * GIGABYTE).ceil() as u64)
                    .try_into()
                    .ok(),
                burst_bytes: u64::from(self.wear_burst_mb) * MEGABYTE,
            },
            engine_limits: Limits {
                max_state_bytes: usize::from(self.max_state_kib) << 10,
                ..Limits::default()
            },
            prefix_quota: Some(&cellswarm_mqtt::SESSION_QUOTA),
            ..NodeConfig::new(name, data_directory, key_file.key.clone(), self.listen)
        };
        Ok((config, key_file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKAGED_CONFIG: &str = include_str!("../../../../packaging/cellswarm.toml");

    /// Returns the packaged config file's paragraphs, with every `#key = value` line enabled.
    fn list_packaged_paragraphs() -> Vec<String> {
        let enable_line = |line: &'static str| match line.as_bytes() {
            [b'#', b'a'..=b'z', ..] => &line[1..],
            _ => line,
        };
        let text = PACKAGED_CONFIG.lines().map(enable_line).collect::<Vec<_>>().join("\n");
        text.split("\n\n").map(String::from).collect()
    }

    #[test]
    fn packaged_config_names_every_setting() {
        let text = list_packaged_paragraphs().join("\n");
        NodeSettings::parse_with_defaults(&text, [""; 0]).unwrap();
        let table: toml::Table = text.parse().unwrap();
        for argument in NodeSettings::augment_args(Command::new("node")).get_arguments() {
            let key = argument.get_id().as_str();
            assert!(key == "config" || table.contains_key(key), "add {key} to cellswarm.toml");
        }
    }

    #[test]
    fn packaged_config_shows_the_actual_defaults() {
        let mut paragraphs = list_packaged_paragraphs();
        paragraphs.retain(|paragraph| !paragraph.contains("Example"));
        let [shown, actual] = [&paragraphs.join("\n"), PACKAGED_CONFIG]
            .map(|text| format!("{:?}", NodeSettings::parse_with_defaults(text, [""; 0]).unwrap()));
        assert_eq!(shown, actual);
    }

    #[test]
    fn names_an_environment_variable_after_each_flag() {
        for argument in NodeSettings::augment_args(Command::new("node")).get_arguments() {
            let expected = format!("CELLSWARM_{}", argument.get_id().as_str().to_uppercase());
            assert_eq!(argument.get_env(), Some(expected.as_ref()));
        }
    }
}
