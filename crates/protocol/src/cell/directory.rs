//! Directory cells, which agree once on the first config of every other cell.
//!
//! # Invariant
//!
//! An entry never changes. Otherwise two sides of a partition could each start the same cell.

use std::ops::Bound;

use cellswarm_types::codec::{decode_next, encode, encode_into};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, CellId, CellName, Config, ErrorCode, Section, UnixTime, Value, get_generation,
    get_generation_start,
};
use serde::{Deserialize, Serialize};

use super::calendar::InitialCalendarBound;
use super::{Transaction, decode_entry};

/// Keeps a directory cell small enough to transfer in one message.
const MAX_DIRECTORY_BYTES: usize = 4 << 20;

/// An [`InitialCalendarBound`] follows it, if the cell has one.
type DirectoryEntry = (CellName, Config);

/// What a replica needs to install the first record of a cell.
#[derive(Serialize, Deserialize)]
pub(crate) struct Creation {
    pub config: Config,
    pub calendar_bound: Option<InitialCalendarBound>,
}

/// The answer to `Register` and `Lookup`.
#[derive(Serialize, Deserialize)]
pub(crate) enum LookupResult {
    Present(Creation),
    /// With the calendar time, if it was requested.
    Absent(Option<UnixTime>),
}

fn get_key(cell: CellId) -> [u8; 8] {
    cell.0.to_be_bytes()
}

/// Adds `name` to the `value` of a directory cell that is being recovered, unless it is present.
/// `config` may be of any epoch: only an initial one is ever used to create the cell.
pub fn insert_directory_entry(value: &mut Value, name: &CellName, config: &Config) {
    let key = get_key(name.id());
    if value[Section::State].get(&key).is_none() {
        value[Section::State].set(&key, Some(encode(&(name, config)).into()));
    }
}

/// Returns the entries in the `value` of a directory cell.
pub fn list_directory_entries(value: &Value) -> impl Iterator<Item = (CellName, Config)> {
    value[Section::State].iter().map(|(_, entry)| decode_entry(entry))
}

impl Transaction<'_> {
    fn get_directory_entry(&self, name: &CellName) -> Option<(CellName, Creation)> {
        let mut entry = self.cell.value[Section::State].get(&get_key(name.id()))?;
        let (name, config) = decode_next(&mut entry).expect("entries are protected by checksums");
        Some((
            name,
            Creation { config, calendar_bound: (!entry.is_empty()).then(|| decode_entry(entry)) },
        ))
    }

    pub(super) fn look_up_cell(
        &mut self,
        name: &CellName,
        reads_time: bool,
    ) -> Result<LookupResult, CellError> {
        match self.get_directory_entry(name).filter(|entry| entry.0 == *name) {
            Some((_, creation)) => Ok(LookupResult::Present(creation)),
            None if !reads_time => Ok(LookupResult::Absent(None)),
            None if !self.cell.is_clock_ready() => Err(ErrorCode::Unavailable
                .with_message(format!("the host of {} is still comparing clocks", self.cell.name))),
            None => {
                self.cell.store_inherited_limit();
                self.cell.store_calendar_bound(true);
                Ok(LookupResult::Absent(Some(self.cell.clock.calendar.unix_ms)))
            }
        }
    }

    /// Inserts `name` if it is absent, and returns its stored creation.
    pub(super) fn register_cell(
        &mut self,
        name: &CellName,
        config: &Config,
    ) -> Result<Creation, CellError> {
        match self
            .get_directory_entry(name)
            .filter(|_| !is_mutation_active("overwrite_directory_entry"))
        {
            Some((stored_name, creation)) if stored_name == *name => Ok(creation),
            Some((stored_name, _)) => Err(create_collision_error(name, &stored_name)),
            None if self.cell.value[Section::State].byte_count() >= MAX_DIRECTORY_BYTES => {
                Err(ErrorCode::TooLarge.with_message(format!(
                    "cell {name} was not created: {} has reached {MAX_DIRECTORY_BYTES} bytes",
                    self.cell.name
                )))
            }
            None => {
                self.cell.outbox().enqueue_activation(name)?;
                // A cell of this name may have existed before a restore or recovery of the directory, and
                // the new one's fencing tokens must be higher.
                let epoch = get_generation_start(get_generation(self.cell.new_version));
                let config = Config { epoch, ..config.clone() };
                let (mut entry, calendar_bound) =
                    (encode(&(name, &config)), self.cell.get_initial_calendar_bound());
                calendar_bound.inspect(|calendar_bound| encode_into(calendar_bound, &mut entry));
                self.cell.set(Section::State, &get_key(name.id()), Some(entry.into()));
                Ok(Creation { config, calendar_bound })
            }
        }
    }

    pub(super) fn list_cells(&self, after: Option<CellId>, limit: u32) -> Vec<CellName> {
        let after = after.map(get_key);
        let start = after.as_ref().map_or(Bound::Unbounded, |key| Bound::Excluded(&key[..]));
        let entries = self.cell.value[Section::State].iter_from(start).take(limit as usize);
        entries.map(|(_, entry)| decode_entry::<DirectoryEntry>(entry).0).collect()
    }
}

pub(super) fn create_collision_error(name: &CellName, existing_name: &CellName) -> CellError {
    ErrorCode::InvalidRequest.with_message(format!(
        "cell name {name} has the same 64-bit hash as the existing cell {existing_name}; choose another name"
    ))
}
