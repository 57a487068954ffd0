//! The reference model: the list of appended records, and a generator of valid next records.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellswarm_storage::{
    FileSystem, MemoryFileSystem, Recovered, StorageEvent, StorageResult, Store, StoreOptions,
};
use cellswarm_types::{
    Ballot, CellId, CellName, Config, DeltaBuilder, LogPosition, LogRecord, RecordHeader,
    RecordUpdate, ReplicaId, Section, StoredCell, Value, ValueId, ValueStatus,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const CELL_COUNT: u32 = 24;

pub type CellStates = BTreeMap<CellId, (StoredCell, Option<Value>)>;

/// Returns `default_count` seeds, multiplied by the environment variable `SEED_FACTOR`.
pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..default_count * std::env::var("SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

pub fn open_store(disk: &MemoryFileSystem, seed: u64) -> StorageResult<(Store, Recovered)> {
    Store::open(Arc::new(disk.clone()), StoreOptions::new_small(seed))
}

pub fn lose_power(disk: &MemoryFileSystem, seed: u64) {
    disk.lose_power(seed, StoreOptions::new_small(0).page_bytes);
}

pub fn read_files(disk: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let read_file = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut content = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut content, 0).unwrap();
        (name, content)
    };
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

pub fn list_damaged_cells(events: Vec<StorageEvent>) -> impl Iterator<Item = CellId> {
    events.into_iter().filter_map(|event| match event {
        StorageEvent::ValueDamaged { cell } => Some(cell),
        _ => None,
    })
}

/// Runs all due maintenance, and returns its events.
pub fn finish_maintenance(store: &mut Store) -> StorageResult<Vec<StorageEvent>> {
    let mut events = Vec::new();
    while store.needs_maintenance() {
        events.extend(store.run_maintenance_step()?);
    }
    Ok(events)
}

pub fn create_header(index: u32) -> RecordHeader {
    RecordHeader {
        name: CellName::new("kv", &index.to_string()).unwrap(),
        config: Config::default(),
        promised: Ballot::ZERO,
        accepted: ValueId::default(),
        status: ValueStatus::Idle,
    }
}

pub fn apply_record(cells: &mut CellStates, record: &LogRecord) {
    match record {
        LogRecord::Replace { header, value } => {
            let state = (StoredCell::Record(*header.clone()), Some(Value::decode(value).unwrap()));
            cells.insert(header.name.id(), state);
        }
        LogRecord::Tombstone { cell, config } => {
            cells.insert(*cell, (StoredCell::Tombstone(config.clone()), None));
        }
        LogRecord::Update { cell, update } => {
            let Some((StoredCell::Record(header), value)) = cells.get_mut(cell) else {
                panic!("cell {cell} has no record to update");
            };
            header.apply_update(update);
            if let RecordUpdate::Accept { delta, .. } = update {
                value.take_if(|value| value.apply_delta(delta).is_err());
            }
        }
    }
}

#[derive(Clone)]
pub struct Model {
    pub random: Xoshiro256PlusPlus,
    pub records: Vec<LogRecord>,
    pub cells: CellStates,
    /// The highest position that the store reported as durable.
    pub synced_position: LogPosition,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { random, records: Vec::new(), cells: CellStates::new(), synced_position: 0 }
    }

    pub fn generate_record(&mut self) -> LogRecord {
        let header = create_header(self.random.random_range(0..CELL_COUNT));
        let cell = header.name.id();
        let value = self.cells.get(&cell).and_then(|(_, value)| value.clone());
        let record = match (self.random.random_range(0..60), value) {
            (0, _) => LogRecord::Tombstone { cell, config: self.generate_config() },
            (1, _) | (_, None) => {
                let mut value = Value::default();
                value[Section::State].set(b"initial", Some(self.generate_bytes(400)));
                let header = RecordHeader { config: self.generate_config(), ..header };
                LogRecord::Replace { header: Box::new(header), value: value.encode() }
            }
            (_, Some(value)) => LogRecord::Update { cell, update: self.generate_update(value) },
        };
        apply_record(&mut self.cells, &record);
        self.records.push(record.clone());
        record
    }

    fn generate_update(&mut self, mut value: Value) -> RecordUpdate {
        let ballot = Ballot { round: self.random.random_range(0..100), proposer: ReplicaId(1) };
        let status = match self.random.random_range(0..10) {
            0 => return RecordUpdate::Promise(ballot),
            1 => return RecordUpdate::EnterNextEpoch,
            2 => ValueStatus::Sealed {
                next: self.generate_config().into(),
                next_status: cellswarm_types::NextEpochStatus::PendingWork,
            },
            3 => ValueStatus::PendingWork,
            4 => ValueStatus::DeferrableTimers,
            _ => ValueStatus::Idle,
        };
        // Extending an entry yields a patch, whose result depends on every earlier delta.
        let key = [self.random.random_range(0..4)];
        let previous = value[Section::State].get(&key).unwrap_or_default();
        let entry = (previous.len() < 60).then(|| [previous, &self.generate_bytes(12)].concat());
        let mut builder = DeltaBuilder::default();
        builder.set(&mut value, Section::State, &key, entry.map(Bytes::from));
        RecordUpdate::Accept {
            ballot: self.random.random_bool(0.2).then_some(ballot),
            version: self.records.len() as u64,
            status,
            delta: builder.take_delta(&value),
        }
    }

    fn generate_config(&mut self) -> Config {
        let members = [ReplicaId(self.random.random_range(1..=3)), ReplicaId(4)];
        Config {
            epoch: self.random.random(),
            rule_revision: members.len() as u64 % 2 * 300,
            members: members.into_iter().collect(),
        }
    }

    fn generate_bytes(&mut self, max_length: usize) -> Bytes {
        (0..self.random.random_range(0..=max_length)).map(|_| self.random.random()).collect()
    }

    /// Performs one random operation on `store`, and checks its result.
    pub fn run_operation(&mut self, store: &mut Store) -> StorageResult<()> {
        match self.random.random_range(0..40) {
            0 => store.record_synced_position()?,
            1 => store.run_scrub_step()?,
            2..5 => {
                let cell = create_header(self.random.random_range(0..CELL_COUNT)).name.id();
                let expected = self.cells.get(&cell).and_then(|(_, value)| value.clone());
                assert_eq!(store.load_value(cell)?, expected, "wrong value of cell {cell}");
                if self.random.random_bool(0.05) {
                    store.request_fold(cell);
                }
            }
            5..11 => self.synced_position = store.sync_log()?,
            11..20 => assert!(store.run_maintenance_step()?.is_empty(), "wrong value in a fold"),
            _ => {
                assert_eq!(store.append_record(&self.generate_record()), self.records.len() as u64)
            }
        }
        Ok(())
    }

    /// Performs `count` operations, then syncs and records the position, as a clean shutdown does.
    pub fn run_operations(&mut self, store: &mut Store, count: usize) -> StorageResult<()> {
        (0..count).try_for_each(|_| self.run_operation(store))?;
        self.synced_position = store.sync_log()?;
        store.record_synced_position()
    }

    /// Asserts that the store holds a prefix of the records that includes all synced ones, and
    /// continues from that prefix.
    pub fn verify_recovery(&mut self, store: &Store, recovered: &Recovered) {
        assert_eq!(self.verify_damaged_recovery(store, recovered), [], "values were lost");
    }

    /// Like [`Self::verify_recovery`], but a value may be reported as damaged. Returns those cells.
    pub fn verify_damaged_recovery(&mut self, store: &Store, recovered: &Recovered) -> Vec<CellId> {
        assert!(recovered.position >= self.synced_position, "synced records were lost");
        assert!(recovered.position <= self.records.len() as u64, "discarded records reappeared");
        self.synced_position = recovered.position;
        self.records.truncate(recovered.position as usize);
        self.cells.clear();
        self.records.iter().for_each(|record| apply_record(&mut self.cells, record));
        let expected_headers = self.cells.iter().map(|(&cell, (stored, _))| (cell, stored.clone()));
        assert!(recovered.cells.iter().eq(expected_headers), "recovered headers differ");
        self.verify_values(store).unwrap()
    }

    /// Asserts that no load returns a wrong value. Returns the cells whose values are damaged.
    pub fn verify_values(&self, store: &Store) -> StorageResult<Vec<CellId>> {
        let mut damaged_cells = Vec::new();
        for (&cell, (_, expected)) in &self.cells {
            match store.load_value(cell)? {
                None if expected.is_some() => damaged_cells.push(cell),
                value => assert!(value == *expected, "wrong value of cell {cell}"),
            }
        }
        Ok(damaged_cells)
    }
}

/// Returns a cleanly closed disk with data files of each kind, and the segments of several boots.
pub fn create_populated_disk(seed: u64) -> (MemoryFileSystem, Model, ReplicaId) {
    let (disk, mut model) = (MemoryFileSystem::default(), Model::new(seed));
    let [.., replica] = [1000, 30, 30].map(|operation_count| {
        let (mut store, recovered) = open_store(&disk, model.random.random()).unwrap();
        model.run_operations(&mut store, operation_count).unwrap();
        recovered.replica
    });
    (disk, model, replica)
}
