//! Decides whether the commands from before a member's own filter wait for its group.
//!
//! They do if the record of a session has the group's filter with an earlier start. The filters in the
//! group's consumer may be outdated or missing, so they count only while a record does not answer.

use cellswarm_types::{ConsumerReply, Event};

use crate::queue::{History, Queue};
use crate::{Delivery, Environment, FilterStart, QueueKey, StartTime};

/// What the records of all sessions show about one group.
#[derive(Clone, Copy, Debug)]
pub struct GroupStart {
    /// The earliest start of the group's filter in a session that can resume.
    pub start: Option<StartTime>,
    /// False if some records did not answer.
    pub is_complete: bool,
}

impl Delivery {
    /// True if [`Self::handle_group_start`] must precede [`Self::handle_reply`] of `reply`.
    pub fn needs_group_start(
        &self,
        environment: &impl Environment,
        key: QueueKey,
        reply: &ConsumerReply,
    ) -> bool {
        let stored = reply.commands.iter().chain(&reply.expired_commands);
        let mut commands = stored.chain(&reply.dropped_commands);
        let queue = self.queues.get(&key).filter(|_| key.group.is_some());
        queue.is_some_and(|queue| {
            commands.any(|command| queue.precedes_member(environment, command))
        })
    }

    pub fn handle_group_start(&mut self, key: QueueKey, start: GroupStart) {
        if let Some(history) = self.queues.get_mut(&key).and_then(|queue| queue.history.as_mut()) {
            history.group_start = Some(start);
        }
    }
}

impl Queue {
    /// True if the group would select `command`, were its filter older than this member's.
    pub(crate) fn precedes_member(&self, environment: &impl Environment, command: &Event) -> bool {
        let clock = environment.read_clock();
        let follows_command = |start: Option<StartTime>| {
            start.is_some_and(|start| start.follows_event(command, &clock))
        };
        environment.match_event(&self.cell, command).iter().any(|matched| {
            matched.filter.group == self.key.group
                && follows_command(matched.filter.start)
                && !follows_command(matched.route_addition)
        })
    }

    /// Returns the earlier starts of the connection's filters, for the commands of `history`.
    pub(crate) fn list_filter_starts(&self, history: &History) -> Vec<FilterStart> {
        let (Some(hash), Some(group)) = (self.key.group, history.group_start) else {
            return self.state.filters.clone();
        };
        let stored = self.state.filters.iter().copied().filter(|_| !group.is_complete);
        stored.chain(group.start.map(|start| FilterStart::new(hash, start))).collect()
    }
}
