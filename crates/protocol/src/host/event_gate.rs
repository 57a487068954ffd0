//! Withholds a host's events from subscribers until they are committed.

use std::collections::VecDeque;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, EventStream, SwarmTime, Version};

use crate::subscription::{Notice, Segment};

pub(crate) struct EventGate {
    uncommitted: VecDeque<Segment>,
    /// By stream: a committed version above which no released event lies.
    end_versions: [Version; EventStream::ALL.len()],
    /// False until the adopted value is committed.
    is_open: bool,
}

impl EventGate {
    pub fn new(adopted_version: Version) -> Self {
        Self { uncommitted: VecDeque::new(), end_versions: [adopted_version; _], is_open: false }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns the time of the oldest withheld event.
    pub fn get_uncommitted_time(&self) -> Option<SwarmTime> {
        self.uncommitted.iter().find_map(|segment| Some(segment.events.first()?.swarm_time))
    }

    pub fn withhold_segments(&mut self, segments: Vec<Segment>) {
        self.uncommitted.extend(segments);
    }

    /// Returns an empty segment that tells a subscriber whether it has missed events of `stream`.
    pub fn create_announcement(&self, cell: &CellName, stream: EventStream) -> Option<Segment> {
        let base_version = self.end_versions[stream as usize];
        self.is_open.then(|| Segment {
            cell: cell.clone(),
            stream,
            base_version,
            events: Vec::new(),
            deletion: None,
        })
    }

    /// Adds the segments up to the version `committed` to `notices`. The first call announces the
    /// host, because its predecessor may have failed between a commit and its push.
    pub fn release_segments(
        &mut self,
        cell: &CellName,
        committed: Version,
        notices: &mut Vec<Notice>,
    ) {
        if !std::mem::replace(&mut self.is_open, true)
            && !is_mutation_active("host_without_announcement")
        {
            let announcements =
                EventStream::ALL.map(|stream| self.create_announcement(cell, stream));
            notices.extend(announcements.into_iter().flatten().map(Notice::Segment));
        }
        while let Some(segment) = self.uncommitted.pop_front_if(|segment| {
            segment.get_end_version() <= committed || is_mutation_active("push_before_commit")
        }) {
            let end_version = &mut self.end_versions[segment.stream as usize];
            *end_version = segment.get_end_version().max(*end_version);
            notices.push(Notice::Segment(segment));
        }
    }

    pub fn release_memory(&mut self) {
        self.uncommitted.shrink_to_fit();
    }
}
