//! What an ingress has learned about where cells are. Any entry may be outdated or missing.

use cellswarm_types::{CellId, Config, ReplicaId};
use rustc_hash::FxHashMap;

/// The capacity of a hash table with 16,384 slots.
const GENERATION_CAPACITY: usize = 14_336;
/// Only hot cells have a proxy, so most of this many entries would be outdated.
const MAX_PROXY_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Route {
    pub host: Option<ReplicaId>,
    pub config: Option<Box<Config>>,
}

/// A bounded map: when the current generation is full, it replaces the previous one.
#[derive(Default)]
pub(super) struct RouteCache {
    current: FxHashMap<CellId, Route>,
    previous: FxHashMap<CellId, Route>,
    proxies: FxHashMap<CellId, ReplicaId>,
}

impl RouteCache {
    pub fn get(&self, cell: CellId) -> Option<&Route> {
        self.current.get(&cell).or_else(|| self.previous.get(&cell))
    }

    pub fn set_host(&mut self, cell: CellId, host: Option<ReplicaId>) {
        self.get_or_insert(cell).host = host;
    }

    pub fn get_proxy(&self, cell: CellId) -> Option<ReplicaId> {
        self.proxies.get(&cell).copied()
    }

    pub fn set_proxy(&mut self, cell: CellId, proxy: Option<ReplicaId>) {
        if self.proxies.len() >= MAX_PROXY_COUNT {
            self.proxies.clear();
        }
        match proxy {
            Some(proxy) => self.proxies.insert(cell, proxy),
            None => self.proxies.remove(&cell),
        };
    }

    /// Stores `config` and returns true, unless one of the same or a later epoch is known.
    pub fn learn_config(&mut self, cell: CellId, config: Config) -> bool {
        let route = self.get_or_insert(cell);
        let is_later = route.config.as_ref().is_none_or(|known| known.epoch < config.epoch);
        if is_later {
            route.host.take_if(|host| !config.contains(*host));
            route.config = Some(Box::new(config));
        }
        is_later
    }

    fn get_or_insert(&mut self, cell: CellId) -> &mut Route {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.entry(cell).or_insert_with(|| self.previous.remove(&cell).unwrap_or_default())
    }
}
