//! Systems other than Linux, on which a node holds no floating address.

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::RawFd;

use crate::{NetworkChanges, Subnet};

pub enum HostNetwork {}

impl HostNetwork {
    pub fn open() -> io::Result<Self> {
        Err(io::Error::other("floating addresses need Linux"))
    }

    pub fn list_subnets(&self) -> Vec<Subnet> {
        match *self {}
    }

    pub fn apply_changes(&self, _changes: &NetworkChanges) -> io::Result<()> {
        match *self {}
    }

    pub fn has_unacknowledged_data(&self, _addresses: &[Ipv4Addr]) -> bool {
        match *self {}
    }

    pub fn find_conflict(
        &self,
        _addresses: &[Ipv4Addr],
    ) -> io::Result<Option<(Ipv4Addr, [u8; 6])>> {
        match *self {}
    }
}

pub(crate) fn reset_connection(_socket: RawFd) {}
