//! Makes room in a cell's inbox: asks the least recent sources which sends they have removed.
//!
//! A source therefore has no obligation after a send, and a cell with few sources pays nothing.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use cellswarm_types::{
    CellId, CellResult, ErrorCode, Operation, Request, SourceProgress, Timestamp, Value, Version,
};

use super::sends::{HostRequestKey, submit_host_request};
use crate::cell::inbox::{get_inbox_entry, list_inbox_entries};
use crate::context::Context;

const MAX_QUERIES_IN_FLIGHT: usize = 256;
/// The shortest time between two passes over the inbox.
const PASS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct InboxEvictor {
    /// The sources that this pass has not asked, with the last versions of their entries, descending.
    candidates: Vec<(Version, CellId)>,
    next_pass_at: Timestamp,
    queried_sources: BTreeSet<CellId>,
    /// The answers that the host has not applied yet.
    pub(super) answers: Vec<(CellId, SourceProgress)>,
}

impl InboxEvictor {
    pub(super) fn handle_result(&mut self, source: CellId, result: CellResult) {
        self.queried_sources.remove(&source);
        match result.and_then(|response| response.decode_body()) {
            Ok(progress) => self.answers.push((source, progress)),
            // A recovery has lost the source.
            Err(error) if error.code == ErrorCode::UnknownCell => {
                let progress = SourceProgress { first_pending_sequence: u64::MAX, backup: 0 };
                self.answers.push((source, progress));
            }
            Err(_) => {}
        }
    }

    /// Returns the time of the next pass, if this one is complete.
    pub(super) fn query_sources(
        &mut self,
        context: &mut Context,
        destination: CellId,
        value: &Value,
    ) -> Option<Timestamp> {
        if self.candidates.is_empty() && self.next_pass_at <= context.now {
            self.next_pass_at = context.now + PASS_INTERVAL;
            let entries = list_inbox_entries(value);
            self.candidates.extend(entries.map(|entry| (entry.last_version, entry.source.id())));
            self.candidates.sort_unstable_by_key(|&candidate| Reverse(candidate));
        }
        while self.queried_sources.len() + self.answers.len() < MAX_QUERIES_IN_FLIGHT {
            let Some((version, source)) = self.candidates.pop() else {
                return Some(self.next_pass_at);
            };
            if let Some(entry) = get_inbox_entry(value, source)
                && entry.last_version == version
                && self.queried_sources.insert(source)
            {
                let request =
                    Request::new(entry.source, Operation::GetSourceProgress { destination });
                submit_host_request(
                    context,
                    destination,
                    HostRequestKey::SourceProgress(source),
                    request,
                );
            }
        }
        None
    }
}
