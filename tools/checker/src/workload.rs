//! A seeded generator of `kv` commands that meet the requirements stated on [`Operation`].

use std::collections::{BTreeMap, BTreeSet};

use cellswarm_types::CellName;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Command, Message, Operation};

/// A cell gets a new list and a new register after this many commands. That bounds the size of a
/// list read and the number of concurrent writes to one register.
const COMMANDS_PER_KEY_SET: u64 = 160;

#[derive(Debug, Default)]
struct CellProgress {
    command_count: u64,
    last_register_value: Option<u64>,
}

#[derive(Debug)]
pub struct Workload {
    random: StdRng,
    cells: BTreeMap<CellName, CellProgress>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), cells: BTreeMap::new() }
    }

    /// Returns the next command for `cell`. About a third of the commands are reads.
    pub fn generate_command(&mut self, cell: &CellName) -> Command {
        let progress = self.cells.entry(cell.clone()).or_default();
        let key_set = progress.command_count / COMMANDS_PER_KEY_SET;
        progress.command_count += 1;
        let value = progress.command_count;
        let (counter, list, register) =
            ("counter", &*format!("list-{key_set}"), &*format!("register-{key_set}"));
        let (key, operation) = match self.random.random_range(0..100) {
            0..25 => (counter, Operation::Add(1)),
            25..40 => (counter, Operation::Get),
            40..65 => (list, Operation::Append(value)),
            65..73 => (list, Operation::Get),
            73..83 => (register, Operation::Get),
            83..95 => {
                let expected = progress.last_register_value.replace(value);
                (register, Operation::CompareAndSwap { expected, value })
            }
            95..99 => {
                progress.last_register_value = Some(value);
                (register, Operation::Put(value))
            }
            _ => {
                progress.last_register_value = None;
                (register, Operation::Delete)
            }
        };
        Command::new(cell, key, operation)
    }

    /// Returns one read of each key that `messages` wrote. The durability check needs their replies.
    pub fn list_final_reads(messages: &[Message]) -> Vec<Command> {
        let writes = messages
            .iter()
            .map(|message| &message.command)
            .filter(|command| !command.is_read_only());
        let keys: BTreeSet<_> = writes.map(|command| (&command.cell, &command.key)).collect();
        keys.into_iter().map(|(cell, key)| Command::new(cell, key, Operation::Get)).collect()
    }
}
