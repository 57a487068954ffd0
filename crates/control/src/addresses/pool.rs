//! Adds floating addresses to the catalog, and removes them.
//!
//! # Invariant
//!
//! An address enters the pool only if a node can hold it and no machine answers for it. Otherwise
//! a typing error could take over the address of a router or a device. A restore also keeps the
//! addresses that no node can hold yet, and `doctor` reports them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use cellswarm_api::{AddressPool, AddressRange, MAX_FLOATING_ADDRESSES};
use cellswarm_floating::{HostNetwork, Pool};
use cellswarm_membership::normalize_label;
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, CatalogEntries, Deadline, FloatingAddressService, PeerService, ServiceId};

const POOL_KEY: &str = "floating-addresses";
/// The zone of each address of the pool that has one.
const ZONES_KEY: &str = "floating-address-zones";

/// Asks a node to check the addresses in its subnets for conflicts.
#[derive(Serialize, Deserialize)]
pub(super) struct AddressCheck(Vec<Ipv4Addr>);

impl PeerService for AddressCheck {
    const ID: ServiceId = ServiceId::CheckAddresses;
    /// The addresses that the node can hold, or why it can hold none.
    type Reply = Result<Vec<Ipv4Addr>, String>;
}

impl Catalog {
    /// Returns the pool in ascending order.
    pub fn list_floating_addresses(&self) -> Vec<Ipv4Addr> {
        self.entries.get(POOL_KEY).unwrap_or_default()
    }

    pub fn get_address_zones(&self) -> BTreeMap<Ipv4Addr, String> {
        self.entries.get(ZONES_KEY).unwrap_or_default()
    }

    pub fn get_address_pool(&self) -> Pool {
        read_pool(&self.entries)
    }
}

fn read_pool(entries: &CatalogEntries) -> Pool {
    let addresses: Vec<Ipv4Addr> = entries.get(POOL_KEY).unwrap_or_default();
    let mut zones: BTreeMap<Ipv4Addr, String> = entries.get(ZONES_KEY).unwrap_or_default();
    addresses.into_iter().map(|address| (address, zones.remove(&address))).collect()
}

fn create_conflict_error(address: Ipv4Addr, user: &str) -> CellError {
    ErrorCode::Conflict.with_message(format!(
        "{address} is in use by {user}; choose unused addresses outside the DHCP range"
    ))
}

impl FloatingAddressService {
    /// An address that is already in the pool gets `zone`.
    pub async fn add_floating_addresses(
        &self,
        range: AddressRange,
        zone: Option<&str>,
        deadline: Deadline,
    ) -> Result<AddressPool, CellError> {
        let catalog = self.catalog.refresh_catalog(deadline).await?;
        let pool = catalog.list_floating_addresses();
        let new_addresses = range.list_addresses().filter(|address| !pool.contains(address));
        let zone = zone.map(normalize_label);
        match self.check_addresses(new_addresses.collect(), zone.as_ref(), deadline).await {
            Err(error) if error.code == ErrorCode::InvalidRequest && catalog.is_restoring() => {}
            result => result?,
        }
        let list_entries = || range.list_addresses().map(|address| (address, zone.clone()));
        self.edit_pool(deadline, |pool| pool.extend(list_entries())).await
    }

    pub async fn remove_floating_addresses(
        &self,
        range: AddressRange,
        deadline: Deadline,
    ) -> Result<AddressPool, CellError> {
        let pool = self.catalog.refresh_catalog(deadline).await?.list_floating_addresses();
        let removed: BTreeSet<_> =
            range.list_addresses().filter(|address| pool.contains(address)).collect();
        if removed.is_empty() {
            return Err(ErrorCode::NotFound.with_message(format!(
                "{range} contains no floating address; see `cellswarm address list`"
            )));
        }
        self.edit_pool(deadline, |pool| pool.retain(|address, _| !removed.contains(address))).await
    }

    async fn edit_pool(
        &self,
        deadline: Deadline,
        edit: impl Fn(&mut Pool),
    ) -> Result<AddressPool, CellError> {
        let edit_entries = |entries: &mut CatalogEntries| {
            let mut pool = read_pool(entries);
            edit(&mut pool);
            if pool.len() > MAX_FLOATING_ADDRESSES {
                return Err(ErrorCode::TooLarge.with_message(format!(
                    "the pool would have {} floating addresses, above the limit of {MAX_FLOATING_ADDRESSES}",
                    pool.len()
                )));
            }
            let addresses = Vec::from_iter(pool.keys().copied());
            let zones = pool.into_iter().filter_map(|(address, zone)| Some((address, zone?)));
            entries.insert(POOL_KEY, &addresses);
            entries.insert(ZONES_KEY, &BTreeMap::from_iter(zones));
            Ok(AddressPool { addresses })
        };
        let pool = self.catalog.update_catalog(deadline, edit_entries).await?.value;
        tracing::info!(address_count = pool.addresses.len(), "changed the floating addresses");
        Ok(pool)
    }

    /// Asks the live nodes of `zone`, this one first, until one has checked each of `addresses`. Fails with
    /// `conflict` if one is in use, or else with `invalid_request` if no node can hold one.
    async fn check_addresses(
        &self,
        addresses: Vec<Ipv4Addr>,
        zone: Option<&String>,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let members = self.swarm.get_members();
        let zone_members = members.iter().filter(|member| member.profile.zone.as_ref() == zone);
        let zone_peers = Vec::from_iter(zone_members.map(|member| member.profile.replica));
        if let Some(zone) = zone.filter(|_| zone_peers.is_empty()) {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "no node has the zone \"{zone:.80}\"; see `cellswarm members`"
            )));
        }
        for member in members.iter() {
            let node_ip = member.profile.node_address.ip();
            if let Some(&address) = addresses.iter().find(|&&address| node_ip == address) {
                return Err(create_conflict_error(
                    address,
                    &format!("node {}", member.profile.name),
                ));
            }
        }
        let (mut unchecked, mut first_fault) = (AddressCheck(addresses), None);
        let mut peers = self.swarm.sample_live_peers(usize::MAX);
        peers.push(self.swarm.node.get_replica_id());
        peers.retain(|peer| zone.is_none() || zone_peers.contains(peer));
        while let Some(address) = unchecked.0.first() {
            let Some(peer) = peers.pop() else {
                let fault =
                    first_fault.as_deref().unwrap_or("it is no host address of any node's subnet");
                return Err(ErrorCode::InvalidRequest
                    .with_message(format!("no node can hold {address}: {fault}")));
            };
            match self.swarm.call_service(peer, &unchecked, Priority::Live, deadline).await? {
                Ok(checked) => unchecked.0.retain(|address| !checked.contains(address)),
                Err(fault) => first_fault = first_fault.or(Some(fault)),
            }
        }
        Ok(())
    }

    pub(super) async fn handle_address_check(
        self: Arc<Self>,
        _caller: ReplicaId,
        AddressCheck(mut addresses): AddressCheck,
    ) -> Result<Result<Vec<Ipv4Addr>, String>, CellError> {
        let Some(service) = self.service.get() else {
            return Ok(Err("the node is starting".into()));
        };
        let check = move |network: &HostNetwork| {
            let subnets = network.list_subnets();
            addresses.retain(|&address| subnets.iter().any(|subnet| subnet.can_hold(address)));
            let conflict =
                if addresses.is_empty() { Ok(None) } else { network.find_conflict(&addresses) };
            match conflict {
                Ok(None) => Ok(addresses),
                Ok(Some((address, mac))) => {
                    let mac = mac.map(|byte| format!("{byte:02x}")).join(":");
                    Err(create_conflict_error(
                        address,
                        &format!("the machine with MAC address {mac}"),
                    ))
                }
                Err(error) => Err(ErrorCode::Unavailable
                    .with_message(format!("cannot probe for the addresses: {error}"))),
            }
        };
        match service.access_network(check).await {
            Ok(result) => result.map(Ok),
            Err(fault) => Ok(Err(fault)),
        }
    }
}
