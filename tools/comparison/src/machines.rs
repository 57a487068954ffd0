//! The emulated machines of one run: their addresses, cores, links and data directory.

use std::net::{IpAddr, Ipv4Addr};

use anyhow::Result;
use cellswarm_board::{LINK_BITS_PER_SECOND, Network, NetworkLayout, get_board_address};
use tempfile::TempDir;

use crate::Options;
use crate::scenario::Scenario;

/// The link rate while cells are created, which is not measured.
const SETUP_BITS_PER_SECOND: u64 = 100 * LINK_BITS_PER_SECOND;
const SLOW_LINK_BITS_PER_SECOND: u64 = 3_000_000;

pub struct Machines {
    pub addresses: Vec<IpAddr>,
    pub directory: TempDir,
    network: Option<Network>,
    server_cores: String,
}

impl Machines {
    /// With board links, the calling thread moves to the namespace of their clients.
    pub fn create(scenario: &Scenario, options: &Options) -> Result<Self> {
        let layout = NetworkLayout::new_local(scenario.node_count);
        let network = scenario.has_board_links.then(|| Network::create(layout)).transpose()?;
        if let Some(network) = &network {
            network.set_link_rate(SETUP_BITS_PER_SECOND)?;
            network.client.move_current_thread()?;
        }
        let get_address = |index| match network {
            Some(_) => IpAddr::V4(get_board_address(index)),
            None => IpAddr::V4(Ipv4Addr::LOCALHOST),
        };
        let cores = if network.is_some() { &options.board_cores } else { &options.server_cores };
        Ok(Self {
            addresses: (0..scenario.node_count).map(get_address).collect(),
            directory: tempfile::tempdir_in(&options.data_directory)?,
            network,
            server_cores: cores.clone(),
        })
    }

    pub fn limit_links(&self, scenario: &Scenario) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        network.set_link_rate(LINK_BITS_PER_SECOND)?;
        if scenario.has_slow_link {
            network.set_board_link_rate(0, SLOW_LINK_BITS_PER_SECOND)?;
        }
        Ok(())
    }

    /// Returns a command prefix that runs a program on a node's link, on the caller's cores.
    pub fn build_link_prefix(&self, node_index: usize) -> Vec<String> {
        let paths = self.network.iter().map(|network| network.boards[&node_index].get_path());
        paths.flat_map(|path| ["nsenter".to_owned(), format!("--net={path}")]).collect()
    }

    /// Like [`Self::build_link_prefix`], but on the servers' cores.
    pub fn build_server_prefix(&self, node_index: usize) -> Vec<String> {
        let mut prefix = self.build_link_prefix(node_index);
        prefix.extend(["taskset", "--cpu-list", &self.server_cores].map(str::to_owned));
        prefix
    }
}
