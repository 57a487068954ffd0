//! Takes backups during the faults, as `cellswarm backup` does, and checks each complete one.

use std::collections::{BTreeMap, BTreeSet};

use cellswarm_types::{
    BackupNumber, CellName, CellResult, ErrorCode, Operation, Request, Section, SwarmTime, Value,
};

use crate::engine::{list_destinations, list_received_ids, list_sent_ids};

pub(crate) struct BackupClient {
    directory_count: u32,
    backup: Option<BackupNumber>,
    /// The requests that remain of this round, the next one last.
    requests: Vec<Request>,
    listed_names: BTreeSet<CellName>,
    snapshots: BTreeMap<CellName, Value>,
    /// The number of snapshots at the start of this round.
    previous_count: usize,
}

impl BackupClient {
    pub fn new(directory_count: u32) -> Self {
        let (requests, listed_names, snapshots) = Default::default();
        Self { directory_count, backup: None, requests, listed_names, snapshots, previous_count: 0 }
    }

    pub fn create_request(&mut self, swarm_time: SwarmTime) -> Request {
        self.backup.get_or_insert(swarm_time);
        if self.requests.is_empty() {
            self.previous_count = self.snapshots.len();
            let operation = Operation::ListCells { after: None, limit: u32::MAX };
            let directories = (0..self.directory_count).map(CellName::new_directory);
            self.requests.extend(directories.map(|cell| Request::new(cell, operation.clone())));
        }
        self.requests[self.requests.len() - 1].clone()
    }

    pub fn handle_result(&mut self, result: CellResult) {
        let response = match result {
            Ok(response) => response,
            Err(error) if error.code.is_transient() => return,
            // The clocks of the nodes differ, so the backup's number is too low or too high.
            Err(error) => {
                assert!(
                    matches!(error.code, ErrorCode::Conflict | ErrorCode::InvalidRequest),
                    "backup: {error}"
                );
                return *self = Self::new(self.directory_count);
            }
        };
        let (Some(Request { cell, .. }), Some(backup)) = (self.requests.pop(), self.backup) else {
            unreachable!("a result follows a request");
        };
        if cell.is_directory() {
            let mut names: Vec<CellName> =
                response.decode_body().expect("the body is a list of names");
            names.retain(|name| self.listed_names.insert(name.clone()));
            names.sort_by_key(|name| name.id().0.wrapping_mul(backup));
            let exports =
                names.into_iter().map(|name| Request::new(name, Operation::Export { backup }));
            self.requests.splice(..0, exports);
        } else if response.body != Value::default().encode() {
            self.snapshots
                .insert(cell, Value::decode(&response.body).expect("the body is a value"));
        }
        if self.requests.is_empty() && self.snapshots.len() == self.previous_count {
            check_cut(&self.snapshots);
            *self = Self::new(self.directory_count);
        }
    }
}

/// Asserts that a restore of `snapshots` would give each committed send one effect, and no other any.
fn check_cut(snapshots: &BTreeMap<CellName, Value>) {
    let empty_value = Value::default();
    let get_snapshot = |cell: &CellName| snapshots.get(cell).unwrap_or(&empty_value);
    // The keys of outbox and inbox entries end with the ID of the other cell.
    let count_entries = |cell: &CellName, section, other: &CellName| {
        let entries = get_snapshot(cell)[section].iter();
        entries.filter(|(key, _)| key.ends_with(&other.id().0.to_be_bytes())).count()
    };
    for destination in list_destinations() {
        let state = &get_snapshot(&destination)[Section::State];
        let recorded_sources =
            state.iter().filter_map(|(key, _)| str::from_utf8(key).ok()?.parse().ok());
        for source in snapshots.keys().cloned().chain(recorded_sources) {
            let sent_ids = list_sent_ids(&get_snapshot(&source)[Section::State], &destination);
            let received_ids = list_received_ids(state, &source);
            let removed_count =
                sent_ids.len() - count_entries(&source, Section::Outbox, &destination);
            let has_inbox_entry = count_entries(&destination, Section::Metadata, &source) > 0;
            assert!(
                sent_ids.starts_with(&received_ids)
                    && (removed_count == received_ids.len()
                        || removed_count < received_ids.len() && has_inbox_entry),
                "backup: {source} sent {sent_ids:?} and removed {removed_count}, but {destination} \
                 received {received_ids:?}"
            );
        }
    }
}
