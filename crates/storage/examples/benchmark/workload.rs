//! Incompressible values, and deltas of 80 bytes of which half go to an eighth of the cells.

use std::time::Duration;

use cellswarm_storage::Store;
use cellswarm_types::{
    Ballot, CellId, CellName, Config, DeltaBuilder, LogRecord, RecordHeader, RecordUpdate, Section,
    Value, ValueId, ValueStatus,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use crate::Arguments;

const COUNTER_KEY: &[u8] = b"count";

pub struct Workload {
    random: Xoshiro256PlusPlus,
    rate: f64,
    /// Each cell with the number of its deltas.
    cells: Vec<(CellId, u64)>,
    /// The value of every cell, except for its counter.
    value: Value,
    builder: DeltaBuilder,
}

impl Workload {
    pub fn populate_store(mut store: Store, arguments: &Arguments) -> anyhow::Result<Self> {
        let (mut random, mut cells) = (Xoshiro256PlusPlus::seed_from_u64(1), Vec::new());
        let (mut value, mut bytes) = (Value::default(), vec![0; arguments.value_bytes]);
        random.fill_bytes(&mut bytes);
        value[Section::State].set(b"state", Some(bytes.into()));
        value[Section::State].set(COUNTER_KEY, Some(encode_counter(0)));
        for index in 0..arguments.cell_count {
            let header = Box::new(RecordHeader {
                name: CellName::new("bed", &index.to_string())?,
                config: Config::default(),
                promised: Ballot::ZERO,
                accepted: ValueId::default(),
                status: ValueStatus::Idle,
            });
            cells.push((header.name.id(), 0));
            store.append_record(&LogRecord::Replace { header, value: value.encode() });
            if store.get_unsynced_bytes() >= 256 << 10 {
                commit_and_maintain(&mut store)?;
            }
        }
        commit_and_maintain(&mut store)?;
        Ok(Self { random, rate: arguments.rate, cells, value, builder: DeltaBuilder::default() })
    }

    pub fn generate_arrival_gap(&mut self) -> Duration {
        Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / self.rate)
    }

    pub fn generate_delta(&mut self) -> (CellId, LogRecord) {
        let index = self.random.random::<f64>().powi(3) * self.cells.len() as f64;
        let (cell, version) = &mut self.cells[index as usize];
        *version += 1;
        let (builder, value) = (&mut self.builder, &mut self.value);
        // The delta must be a put, because a patch would depend on the previous cell's counter.
        builder.set(value, Section::State, COUNTER_KEY, None);
        builder.take_delta(value);
        builder.set(value, Section::State, COUNTER_KEY, Some(encode_counter(*version)));
        let (status, delta) = (ValueStatus::Idle, builder.take_delta(value));
        let update = RecordUpdate::Accept { ballot: None, version: *version, status, delta };
        (*cell, LogRecord::Update { cell: *cell, update })
    }

    pub fn verify_values(&self, store: &Store) -> anyhow::Result<()> {
        for &(cell, count) in &self.cells {
            let value = store.load_value(cell)?.unwrap_or_default();
            let is_correct =
                value[Section::State].get(COUNTER_KEY) == Some(&encode_counter(count)[..]);
            anyhow::ensure!(is_correct, "cell {cell} does not have the count {count}");
        }
        Ok(())
    }
}

fn encode_counter(count: u64) -> bytes::Bytes {
    count.to_le_bytes().repeat(9).into()
}

pub fn commit_and_maintain(store: &mut Store) -> anyhow::Result<()> {
    store.sync_log()?;
    while store.needs_maintenance() {
        store.run_maintenance_step()?;
    }
    Ok(())
}
