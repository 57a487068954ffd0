//! One machine's part of a site network: a namespace per board, one for clients, and a router.
//!
//! # Invariants
//!
//! Every packet to or from a board passes that board's rate limit, and every packet passes the loss
//! rule once, at the router of its destination. No namespace has a link to the machine's network.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};

use crate::Namespace;
use crate::delay::Delays;
use crate::tunnel::{Tunnel, start_tunnel};

pub const LINK_BITS_PER_SECOND: u64 = 10_000_000;
pub(crate) const LOSS_PERCENT: u32 = 1;
pub(crate) const MTU_BYTES: usize = 1500;
/// Preamble, frame check sequence and interframe gap, which a veth device does not count.
pub const FRAME_OVERHEAD_BYTES: usize = 24;
const MAX_BOARD_COUNT: usize = 1000;
const SETUP_THREAD_COUNT: usize = 8;
const MAX_MACHINE_COUNT: usize = 250;
/// All addresses are in 198.18.0.0/15, which is reserved for benchmarks.
const ROUTER_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 19, 255, 254);
const FIRST_BOARD_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
pub(crate) const ROUTER_MAC: &str = "02:00:00:00:00:01";
pub(crate) const HOST_MAC: &str = "02:00:00:00:00:02";
/// Without `gso_max_segs 1`, the loss rule would see up to 64 KiB of segments as one packet.
pub(crate) const DEVICE_OPTIONS: &str = "mtu 1500 gso_max_segs 1 numtxqueues 1 numrxqueues 1";

pub fn get_board_address(board_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_BOARD_ADDRESS.to_bits() + board_index as u32)
}

pub(crate) fn get_client_address(machine_index: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 19, 0, machine_index as u8 + 1)
}

/// Assigns boards to machines round-robin, so that a lost power strip relieves them all equally.
#[derive(Clone, Debug)]
pub struct NetworkLayout {
    pub board_count: usize,
    pub machine_index: usize,
    /// The tunnel endpoint of each machine. It is empty if there is only one machine.
    pub machine_addresses: Vec<SocketAddr>,
}

impl NetworkLayout {
    pub fn new_local(board_count: usize) -> Self {
        Self { board_count, machine_index: 0, machine_addresses: Vec::new() }
    }

    pub fn count_machines(&self) -> usize {
        self.machine_addresses.len().max(1)
    }

    pub fn list_boards(&self, machine_index: usize) -> impl Iterator<Item = usize> + use<> {
        (machine_index..self.board_count).step_by(self.count_machines())
    }

    pub fn validate(&self) -> Result<()> {
        let Self { board_count, machine_index, .. } = *self;
        let machine_count = self.count_machines();
        ensure!(
            machine_index < machine_count && machine_count <= MAX_MACHINE_COUNT,
            "the machine index {machine_index} must be below the machine count {machine_count}, \
             which must be at most {MAX_MACHINE_COUNT}"
        );
        ensure!(
            (machine_count..=MAX_BOARD_COUNT).contains(&board_count),
            "the board count is {board_count}, but must be {machine_count} to {MAX_BOARD_COUNT}"
        );
        Ok(())
    }
}

/// Drops the packets from each board index in `sources` to each in `destinations`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockedPath {
    pub sources: Vec<usize>,
    pub destinations: Vec<usize>,
}

pub struct Network {
    pub layout: NetworkLayout,
    /// This machine's boards, by index.
    pub boards: BTreeMap<usize, Namespace>,
    /// Its own link has no rate limit, because it represents many devices.
    pub client: Namespace,
    pub(crate) router: Namespace,
    /// `None` on a single machine.
    pub tunnel: Option<Arc<Tunnel>>,
    pub(crate) delays: OnceLock<Delays>,
}

impl Network {
    /// With several machines, it waits until each has called this function.
    pub fn create(layout: NetworkLayout) -> Result<Self> {
        layout.validate()?;
        let router = create_router()?;
        let client = attach_host(&router, "client", get_client_address(layout.machine_index))?;
        let boards = attach_boards(&router, &layout)?;
        let tunnel =
            (layout.count_machines() > 1).then(|| start_tunnel(&router, &layout)).transpose()?;
        Ok(Self { layout, boards, client, router, tunnel, delays: OnceLock::new() })
    }

    /// Changes the rate of every board's link, which is initially [`LINK_BITS_PER_SECOND`].
    pub fn set_link_rate(&self, bits_per_second: u64) -> Result<()> {
        self.boards.keys().try_for_each(|&index| self.set_board_link_rate(index, bits_per_second))
    }

    /// Like [`Self::set_link_rate`], for one board of this machine.
    pub fn set_board_link_rate(&self, board_index: usize, bits_per_second: u64) -> Result<()> {
        limit_link(&self.router, &self.boards[&board_index], board_index, bits_per_second)
    }

    /// Atomically replaces all network faults. An offline board sends and receives nothing, so
    /// its peers see no TCP reset and no ICMP error.
    pub fn set_faults(&self, offline_boards: &[usize], paths: &[BlockedPath]) -> Result<()> {
        let mut conditions = Vec::new();
        if let Some(addresses) = format_address_set(offline_boards) {
            conditions.extend([format!("ip saddr {addresses}"), format!("ip daddr {addresses}")]);
        }
        conditions.extend(paths.iter().filter_map(|path| {
            let sources = format_address_set(&path.sources)?;
            Some(format!("ip saddr {sources} ip daddr {}", format_address_set(&path.destinations)?))
        }));
        let rules = conditions.iter().map(|rule| format!("add rule ip site faults {rule} drop\n"));
        let rules: String = rules.collect();
        self.router.run_batch("nft", &format!("flush chain ip site faults\n{rules}"))
    }
}

/// Returns `None` for an empty set, which nftables refuses.
pub(crate) fn format_address_set(boards: &[usize]) -> Option<String> {
    let addresses: Vec<_> =
        boards.iter().map(|&index| get_board_address(index).to_string()).collect();
    (!addresses.is_empty()).then(|| format!("{{ {} }}", addresses.join(", ")))
}

fn create_router() -> Result<Namespace> {
    let router = Namespace::create()?;
    // Delayed packets and those of an uplink arrive on a device that has no route to their source.
    let settings =
        [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")];
    for (name, value) in settings {
        router
            .call_function(|| Ok(std::fs::write(format!("/proc/sys/net/ipv4/{name}"), value)?))?;
    }
    // A drop in the sender's namespace would return an error to its socket, unlike a real loss.
    let rules = format!(
        "table ip site {{
            chain faults {{ }}
            chain impairments {{ }}
            chain delays {{ }}
            chain uplinks {{ }}
            chain prerouting {{
                type filter hook prerouting priority 0;
                meta mark set 0
                jump delays
                jump uplinks
            }}
            chain forward {{
                type filter hook forward priority 0;
                jump faults
                jump impairments
                oifname \"board*\" numgen random mod 100 < {LOSS_PERCENT} drop
                oifname \"client\" numgen random mod 100 < {LOSS_PERCENT} drop
            }}
        }}\n"
    );
    router.run_batch("nft", &rules)?;
    Ok(router)
}

fn attach_boards(router: &Namespace, layout: &NetworkLayout) -> Result<BTreeMap<usize, Namespace>> {
    let attach_board = |&index: &usize| {
        let board = attach_host(router, &format!("board{index}"), get_board_address(index))?;
        limit_link(router, &board, index, LINK_BITS_PER_SECOND)?;
        Ok((index, board))
    };
    let indices: Vec<_> = layout.list_boards(layout.machine_index).collect();
    std::thread::scope(|scope| {
        let threads: Vec<_> = indices
            .chunks(indices.len().div_ceil(SETUP_THREAD_COUNT))
            .map(|chunk| scope.spawn(move || chunk.iter().map(attach_board).collect::<Vec<_>>()))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("setup does not panic"))
            .collect()
    })
}

/// Creates a namespace whose `eth0` is connected to the router's device `port`.
fn attach_host(router: &Namespace, port: &str, address: Ipv4Addr) -> Result<Namespace> {
    let host = Namespace::create()?;
    // Permanent neighbor entries are exempt from the kernel's limit of 1,024 for all namespaces.
    let router_commands = format!(
        "link add {port} address {ROUTER_MAC} {DEVICE_OPTIONS} type veth \
             peer name eth0 address {HOST_MAC} {DEVICE_OPTIONS} netns {}
         link set {port} up
         route add {address}/32 dev {port}
         neighbor add {address} lladdr {HOST_MAC} dev {port} nud permanent\n",
        host.get_path()
    );
    router.run_batch("ip", &router_commands)?;
    let host_commands = format!(
        "link set lo up
         link set eth0 up
         address add {address}/32 dev eth0
         route add default via {ROUTER_ADDRESS} dev eth0 onlink congctl cubic
         neighbor add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev eth0 nud permanent\n"
    );
    host.run_batch("ip", &host_commands)?;
    Ok(host)
}

fn limit_link(
    router: &Namespace,
    board: &Namespace,
    board_index: usize,
    bits_per_second: u64,
) -> Result<()> {
    limit_rate(router, &format!("board{board_index}"), bits_per_second)?;
    limit_rate(board, "eth0", bits_per_second)
}

/// Limits what `device` sends, with a burst of three frames and a queue of 100 ms.
pub(crate) fn limit_rate(namespace: &Namespace, device: &str, bits_per_second: u64) -> Result<()> {
    let command = format!(
        "qdisc replace dev {device} root tbf rate {bits_per_second}bit burst 4700 latency 100ms \
         overhead {FRAME_OVERHEAD_BYTES} mpu 84\n"
    );
    namespace.run_batch("tc", &command)
}
