//! The shared uplinks of zones. A packet between boards of different zones passes the outgoing queue
//! of its source's zone, and then the incoming queue of its destination's zone.
//!
//! Each queue is a `tbf` on a veth pair whose two ends are in the router. The machine of a packet's
//! source applies both queues, with its share of their rate.

use std::fmt::Write;
use std::fs::File;
use std::io::{Read, Seek};
use std::net::Ipv4Addr;
use std::ops::Range;

use anyhow::Result;

use crate::network::{DEVICE_OPTIONS, HOST_MAC, ROUTER_MAC, format_address_set, limit_rate};
use crate::{Network, get_board_address};

/// The first of the packet marks and routing tables that lead to the queues.
const FIRST_MARK: usize = 1000;
const NEXT_HOP_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 19, 255, 253);

/// Reads the traffic of this machine's part of the uplinks.
pub struct UplinkCounters(File);

impl UplinkCounters {
    /// Returns the bytes that have left all zones, Ethernet headers included.
    pub fn read_sent_bytes(&self) -> Option<f64> {
        let (mut file, mut text) = (&self.0, String::new());
        file.rewind().and_then(|()| file.read_to_string(&mut text)).ok()?;
        let lines = text.lines().filter_map(|line| line.trim_start().strip_prefix("zone-out"));
        lines
            .map(|line| line.split_once(':')?.1.split_whitespace().next()?.parse::<f64>().ok())
            .sum()
    }
}

fn format_address_range(boards: &Range<usize>) -> String {
    format!("{}-{}", get_board_address(boards.start), get_board_address(boards.end - 1))
}

impl Network {
    /// Call it at most once. `zones` are consecutive ranges of board indices. Clients are in every
    /// zone. The uplinks have no limit until [`Self::set_uplink_rate`].
    pub fn create_uplinks(&self, zones: &[Range<usize>]) -> Result<UplinkCounters> {
        // The kernel accepts a gateway only in a namespace that has a local address.
        let (mut commands, mut rules) = ("link set lo up\n".to_owned(), String::new());
        let all_boards = format_address_range(&(0..self.layout.board_count));
        for (zone, boards) in zones.iter().enumerate() {
            let [outgoing_mark, incoming_mark] =
                [0, 1].map(|offset| FIRST_MARK + 2 * zone + offset);
            for (direction, mark) in [("out", outgoing_mark), ("in", incoming_mark)] {
                writeln!(
                    commands,
                    "link add {direction}{zone} up address {ROUTER_MAC} {DEVICE_OPTIONS} type veth \
                         peer name zone-{direction}{zone} address {HOST_MAC} {DEVICE_OPTIONS}
                     link set zone-{direction}{zone} up
                     neighbor add {NEXT_HOP_ADDRESS} lladdr {HOST_MAC} dev {direction}{zone} nud permanent
                     route add default via {NEXT_HOP_ADDRESS} dev {direction}{zone} onlink table {mark}
                     rule add fwmark {mark} table {mark}"
                )?;
            }
            let (prefix, addresses) = ("add rule ip site uplinks", format_address_range(boards));
            writeln!(
                rules,
                "{prefix} iifname \"zone-out*\" ip daddr {addresses} meta mark set {incoming_mark}"
            )?;
            let local_boards =
                Vec::from_iter(self.boards.range(boards.clone()).map(|(&index, _)| index));
            if let Some(sources) = format_address_set(&local_boards) {
                writeln!(
                    rules,
                    "{prefix} iifname != \"zone*\" ip saddr {sources} ip daddr {all_boards} \
                     ip daddr != {addresses} meta mark set {outgoing_mark}"
                )?;
            }
        }
        self.router.run_batch("ip", &commands)?;
        self.router.run_batch("nft", &rules)?;
        self.router.call_function(|| Ok(UplinkCounters(File::open("/proc/thread-self/net/dev")?)))
    }

    /// Sets the rate of each of `zone_count` uplinks, in each direction and over all machines.
    pub fn set_uplink_rate(&self, zone_count: usize, bits_per_second: u64) -> Result<()> {
        let devices = (0..zone_count).flat_map(|zone| [format!("out{zone}"), format!("in{zone}")]);
        let share = bits_per_second / self.layout.count_machines() as u64;
        devices.into_iter().try_for_each(|device| limit_rate(&self.router, &device, share))
    }
}
