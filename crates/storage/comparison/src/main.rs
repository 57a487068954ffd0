//! redb and fjall as the target of checkpoints at site load: writes, memory and bit flips.
//!
//! Usage: `snapshot-comparison redb|fjall values|deltas DIRECTORY`. With `values` a checkpoint
//! rewrites each changed value. With `deltas` it adds one key per changed cell, and folds those
//! keys once they are as long as the value.

use std::error::Error;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

use redb::{ReadableDatabase, ReadableTable};

const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("cells");
const CELL_COUNT: usize = 833;
const VALUE_BYTES: usize = 16_000;
const CHECKPOINT_COUNT: u64 = 60;
const CHECKPOINT_SECONDS: u64 = 120;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Changes = Vec<(u64, Option<usize>)>;

enum Database {
    Redb(redb::Database),
    Fjall(fjall::Database, fjall::Keyspace),
}

fn generate_number(state: &mut u64) -> u64 {
    *state ^= *state << 13;
    *state ^= *state >> 7;
    *state ^= *state << 17;
    *state
}

fn generate_bytes(state: &mut u64, length: usize) -> Vec<u8> {
    (0..length / 8).flat_map(|_| generate_number(state).to_le_bytes()).collect()
}

impl Database {
    fn open(engine: &str, path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)?;
        if engine == "redb" {
            return Ok(Self::Redb(
                redb::Builder::new().set_cache_size(2 << 20).create(path.join("data"))?,
            ));
        }
        let builder = fjall::Database::builder(path).cache_size(2 << 20).worker_threads(1);
        let database = builder.max_journaling_size(64 << 20).open()?;
        let options = || fjall::KeyspaceCreateOptions::default().max_memtable_size(4 << 20);
        let keyspace = database.keyspace("cells", options)?;
        Ok(Self::Fjall(database, keyspace))
    }

    fn write_changes(&self, changes: Changes, random: &mut u64) -> Result<()> {
        match self {
            Self::Redb(database) => {
                let transaction = database.begin_write()?;
                let mut table = transaction.open_table(TABLE)?;
                for (key, length) in changes {
                    match length {
                        Some(length) => {
                            drop(table.insert(key, &generate_bytes(random, length)[..])?)
                        }
                        None => drop(table.remove(key)?),
                    }
                }
                drop(table);
                transaction.commit()?;
            }
            Self::Fjall(database, keyspace) => {
                for (key, length) in changes {
                    match length {
                        Some(length) => {
                            keyspace.insert(key.to_be_bytes(), generate_bytes(random, length))?
                        }
                        None => keyspace.remove(key.to_be_bytes())?,
                    }
                }
                database.persist(fjall::PersistMode::SyncData)?;
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
        }
        Ok(())
    }

    fn hash_content(self) -> Result<u64> {
        let mut hasher = DefaultHasher::new();
        match self {
            Self::Redb(mut database) => {
                if !database.check_integrity()? {
                    return Err("the file needed repair".into());
                }
                for entry in database.begin_read()?.open_table(TABLE)?.iter()? {
                    hasher.write(entry?.1.value());
                }
            }
            Self::Fjall(_database, keyspace) => {
                for entry in keyspace.iter() {
                    hasher.write(&entry.value()?);
                }
            }
        }
        Ok(hasher.finish())
    }
}

fn read_files(path: &Path, files: &mut Vec<(PathBuf, Vec<u8>)>) -> Result<()> {
    if path.is_file() {
        files.push((path.into(), std::fs::read(path)?));
        return Ok(());
    }
    std::fs::read_dir(path)?.try_for_each(|entry| read_files(&entry?.path(), files))
}

fn measure_bit_flips(engine: &str, path: &Path, random: &mut u64) -> Result<()> {
    let expected = Database::open(engine, path)?.hash_content()?;
    let mut files = Vec::new();
    read_files(path, &mut files)?;
    let total_bytes: usize = files.iter().map(|(_, content)| content.len()).sum();
    let mut outcomes = std::collections::BTreeMap::<_, u32>::new();
    for _ in 0..20 {
        std::fs::remove_dir_all(path)?;
        let mut offset = generate_number(random) as usize % total_bytes;
        for (file, mut content) in files.iter().cloned() {
            content.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1);
            offset = offset.wrapping_sub(content.len());
            std::fs::create_dir_all(file.parent().unwrap())?;
            std::fs::write(file, content)?;
        }
        let outcome =
            match std::panic::catch_unwind(|| Database::open(engine, path)?.hash_content()) {
                Ok(Ok(hash)) if hash == expected => "unchanged",
                Ok(Ok(_)) => "silently different",
                Ok(Err(_)) => "error",
                Err(_) => "panic",
            };
        *outcomes.entry(outcome).or_default() += 1;
    }
    println!("{} MB on disk; bit flips: {outcomes:?}", total_bytes / 1_000_000);
    Ok(())
}

fn read_process_counter(file: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file}"))?;
    Ok(text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse()?)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, engine, schema, path] = &arguments[..] else {
        return Err("expected 3 arguments".into());
    };
    let (database, mut random) = (Database::open(engine, path.as_ref())?, 88172645463325252);
    let initial = (0..CELL_COUNT as u64).map(|cell| (cell << 32, Some(VALUE_BYTES))).collect();
    database.write_changes(initial, &mut random)?;
    let initial_bytes = read_process_counter("io", "wchar:")?;
    let mut chains = [(0, 0); CELL_COUNT];
    for _ in 0..CHECKPOINT_COUNT {
        let mut new_bytes = [0; CELL_COUNT];
        for _ in 0..170 * CHECKPOINT_SECONDS {
            let fraction = generate_number(&mut random) as f64 / 2f64.powi(64);
            new_bytes[(fraction.powi(3) * CELL_COUNT as f64) as usize] += 80;
        }
        let mut changes = Changes::new();
        for (cell, (key_count, delta_bytes)) in chains.iter_mut().enumerate() {
            let key = (cell as u64) << 32;
            *delta_bytes += new_bytes[cell];
            if *delta_bytes >= if schema == "values" { 1 } else { VALUE_BYTES } {
                changes.push((key, Some(VALUE_BYTES)));
                changes.extend((1..=*key_count).map(|index| (key + index, None)));
                (*key_count, *delta_bytes) = (0, 0);
            } else if new_bytes[cell] > 0 {
                *key_count += 1;
                changes.push((key + *key_count, Some(new_bytes[cell])));
            }
        }
        database.write_changes(changes, &mut random)?;
    }
    drop(database);
    let written_bytes = read_process_counter("io", "wchar:")? - initial_bytes;
    let daily_bytes = written_bytes * 86_400 / (CHECKPOINT_COUNT * CHECKPOINT_SECONDS);
    let peak_memory = read_process_counter("status", "VmHWM:")? / 1024;
    println!("{engine} {schema}: {:.1} GB/day, {peak_memory} MiB", daily_bytes as f64 / 1e9);
    measure_bit_flips(engine, path.as_ref(), &mut random)
}
