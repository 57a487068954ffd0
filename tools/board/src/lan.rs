//! One broadcast domain: hosts on a bridge, with no rate limit and no route to any other network.

use std::net::Ipv4Addr;

use anyhow::Result;

use crate::Namespace;

pub struct Lan {
    /// Each has an `eth0` without an address.
    pub hosts: Vec<Namespace>,
    _switch: Namespace,
}

impl Lan {
    pub fn create(host_count: usize) -> Result<Self> {
        let switch = Namespace::create()?;
        switch.run_batch("ip", "link add switch up type bridge\n")?;
        let attach_host = |index| {
            let host = Namespace::create()?;
            let commands = format!(
                "link add port{index} type veth peer name eth0 netns {}
                 link set port{index} master switch up\n",
                host.get_path()
            );
            switch.run_batch("ip", &commands)?;
            host.run_batch("ip", "link set lo up\nlink set eth0 up\n")?;
            Ok(host)
        };
        Ok(Self {
            hosts: (0..host_count).map(attach_host).collect::<Result<_>>()?,
            _switch: switch,
        })
    }

    /// Replaces a host's address by `address`/24, as a new DHCP lease does.
    pub fn set_address(&self, host_index: usize, address: Ipv4Addr) -> Result<()> {
        let commands = format!("address flush dev eth0\naddress add {address}/24 dev eth0\n");
        self.hosts[host_index].run_batch("ip", &commands)?;
        // This has the effect of a DHCP client's ARP announcement.
        let command = format!("neighbor flush to {address}\n");
        self.hosts.iter().try_for_each(|host| host.run_batch("ip", &command))
    }
}
