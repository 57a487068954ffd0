//! What the connections of a simulation share: cells, routes, the session's record and the reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellswarm_delivery::{FilterStart, LegacyProgress, StartTime};
use cellswarm_types::{CellId, CellName, ClockReading, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;

use crate::cell::Cell;
use crate::client::EventKey;

/// Selects the events of one cell or of all, and of one name or of all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterKey {
    pub cell_index: Option<usize>,
    pub name: Option<&'static str>,
}

impl FilterKey {
    pub fn compute_hash(self) -> u64 {
        cellswarm_delivery::hash_topic(&format!("{self:?}"))
    }

    pub fn matches_event(self, cell_index: usize, name: &str) -> bool {
        self.cell_index.is_none_or(|other| other == cell_index)
            && self.name.is_none_or(|other| other == name)
    }
}

pub struct Route {
    pub name: &'static str,
    /// The name in its topic. A filter's name is compared with this.
    pub topic_name: &'static str,
    pub addition: Option<StartTime>,
    pub removal: Option<StartTime>,
}

pub enum RecordWrite {
    Filter(FilterKey, Option<StartTime>),
    Block(u16, Option<CellName>),
    /// The flag is true for abandoned IDs, and false for resent ones.
    Page(bool, u16, u128),
}

#[derive(Default)]
pub struct Record {
    pub outage_end: Timestamp,
    pub owner_epoch: u64,
    pub filters: BTreeMap<FilterKey, StartTime>,
    pub removed_filters: Vec<FilterStart>,
    pub blocks: BTreeMap<u16, CellName>,
    pub pages: BTreeMap<(bool, u16), u128>,
    /// What an earlier release has stored.
    pub legacy_progress: BTreeMap<EventKey, LegacyProgress>,
}

impl Record {
    pub fn apply_write(&mut self, write: &RecordWrite) {
        match write {
            // A repeated SUBSCRIBE keeps the stored start.
            RecordWrite::Filter(key, Some(start)) => _ = self.filters.entry(*key).or_insert(*start),
            RecordWrite::Filter(key, None) => _ = self.filters.remove(key),
            RecordWrite::Block(index, Some(cell)) => _ = self.blocks.insert(*index, cell.clone()),
            RecordWrite::Block(index, None) => _ = self.blocks.remove(index),
            RecordWrite::Page(kind, index, page) => {
                *self.pages.entry((*kind, *index)).or_default() |= page
            }
        }
    }
}

/// The cell of the zone to which every connection's node belongs.
#[derive(Default)]
pub struct Zone {
    pub outage_end: Timestamp,
    pub spare_blocks: Range<u16>,
}

pub struct Site {
    pub now: Timestamp,
    pub random: Xoshiro256PlusPlus,
    pub cells: Vec<Cell>,
    pub routes: Vec<Route>,
    pub record: Record,
    pub zone: Option<Zone>,
    pub reported_events: BTreeSet<EventKey>,
    /// The time of the last report that names no event, by cell and topic.
    pub reported_topics: BTreeMap<(CellId, String), Timestamp>,
}

impl Site {
    pub fn read_clock(&self) -> ClockReading {
        ClockReading::from_timestamp(self.now)
    }

    pub fn find_cell_index(&self, name: &CellName) -> usize {
        self.cells.iter().position(|cell| cell.name == *name).expect("every cell exists")
    }

    pub fn is_routed(&self, name: &str) -> bool {
        self.routes.iter().any(|route| route.topic_name == name && route.removal.is_none())
    }
}
