//! Loss, delay and a packet size limit on single boards' links.

use std::collections::HashMap;
use std::fmt::Write;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Result;

use crate::delay::{DELAY_DEVICE, start_delay_thread};
use crate::{Network, get_board_address};

/// The packet mark and the routing table that lead to the delay device.
const DELAY_MARK: u32 = 1;

/// Each applies to both directions of a link.
#[derive(Clone, Debug, PartialEq)]
pub enum LinkImpairment {
    LossPercent(u32),
    /// Longer IP packets are dropped without an ICMP error.
    MaxPacketBytes(usize),
    /// Each packet gets its own delay, so packets are reordered.
    Delay(RangeInclusive<Duration>),
}

impl Network {
    /// Atomically replaces all impairments. It ignores the boards of other machines.
    pub fn set_impairments(&self, impairments: &[(usize, LinkImpairment)]) -> Result<()> {
        let mut rules = "flush chain ip site impairments\nflush chain ip site delays\n".to_owned();
        let mut delays = HashMap::new();
        for (index, impairment) in
            impairments.iter().filter(|(index, _)| self.boards.contains_key(index))
        {
            let address = get_board_address(*index);
            for (device_field, address_field) in [("iifname", "saddr"), ("oifname", "daddr")] {
                let drop_prefix =
                    format!("add rule ip site impairments {device_field} \"board{index}\"");
                match impairment {
                    LinkImpairment::LossPercent(percent) => {
                        writeln!(
                            rules,
                            "{drop_prefix} numgen random mod 100 <= {} drop",
                            percent - 1
                        )
                    }
                    LinkImpairment::MaxPacketBytes(length) => {
                        writeln!(rules, "{drop_prefix} ip length > {length} drop")
                    }
                    LinkImpairment::Delay(range) => {
                        delays.insert(address.octets(), range.clone());
                        writeln!(
                            rules,
                            "add rule ip site delays iifname != \"{DELAY_DEVICE}\" iifname != \"zone*\" \
                             ip {address_field} {address} meta mark set {DELAY_MARK} accept"
                        )
                    }
                }?;
            }
        }
        if !delays.is_empty() && self.delays.get().is_none() {
            let _ = self.delays.set(start_delay_thread(&self.router)?);
            let commands = format!(
                "route add default dev {DELAY_DEVICE} table {DELAY_MARK}
                 rule add fwmark {DELAY_MARK} table {DELAY_MARK}\n"
            );
            self.router.run_batch("ip", &commands)?;
        }
        if let Some(shared_delays) = self.delays.get() {
            *shared_delays.lock().expect("no holder of the lock panics") = delays;
        }
        self.router.run_batch("nft", &rules)
    }
}
