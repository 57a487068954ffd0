//! Decides which peer sends next, and which timer fires next, without scanning the peers.
//!
//! Priorities are strict. Within a priority, peers send one packet each in round-robin order.
//!
//! # Invariant
//!
//! `schedule_peer` is called after each change of a peer. Otherwise its data would stay queued.
//! Entries may be outdated: a peer with nothing to send is skipped, and an early timer is harmless.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cellswarm_types::{Priority, ReplicaId, Timestamp};

use crate::peer::Peer;
use crate::wire::HandshakeId;
use crate::{PRIORITIES, PRIORITY_COUNT};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Peer(ReplicaId),
    Handshake(HandshakeId),
}

/// Records which entries the scheduler has for one peer.
#[derive(Default)]
pub struct ScheduleEntry {
    pub is_ready: [bool; PRIORITY_COUNT],
    pub timer_at: Option<Timestamp>,
}

#[derive(Default)]
pub struct Scheduler {
    /// By priority: each peer that has a packet to send, and since when it has waited.
    ready_peers: [VecDeque<(ReplicaId, Timestamp)>; PRIORITY_COUNT],
    timers: BTreeSet<(Timestamp, Timer)>,
    /// Since when live traffic has been waiting without interruption.
    live_backlog_since: Option<Timestamp>,
    last_live_delay: Duration,
}

impl Scheduler {
    pub fn schedule_peer(&mut self, now: Timestamp, peer: &mut Peer) {
        for priority in PRIORITIES {
            if peer.schedule.is_ready[priority as usize] {
                continue;
            }
            match peer.get_send_time(now, priority) {
                Some(time) if time <= now => self.push_ready_peer(now, peer, priority),
                Some(time) => self.advance_peer_timer(time, peer),
                None => {}
            }
        }
        if let Some(time) = peer.get_next_timeout() {
            self.advance_peer_timer(time, peer);
        }
    }

    fn push_ready_peer(&mut self, now: Timestamp, peer: &mut Peer, priority: Priority) {
        peer.schedule.is_ready[priority as usize] = true;
        self.ready_peers[priority as usize].push_back((peer.id, now));
        if priority == Priority::Live {
            self.live_backlog_since.get_or_insert(now);
        }
    }

    /// Makes the timer of `peer` fire no later than `time`.
    pub fn advance_peer_timer(&mut self, time: Timestamp, peer: &mut Peer) {
        if peer.schedule.timer_at.is_none_or(|current_time| time < current_time) {
            if let Some(current_time) = peer.schedule.timer_at.replace(time) {
                self.cancel_timer(current_time, Timer::Peer(peer.id));
            }
            self.set_timer(time, Timer::Peer(peer.id));
        }
    }

    /// The caller clears the peer's `is_ready` flag.
    pub fn pop_ready_peer(&mut self) -> Option<(ReplicaId, Priority)> {
        PRIORITIES.into_iter().find_map(|priority| {
            self.ready_peers[priority as usize].pop_front().map(|(peer, _)| (peer, priority))
        })
    }

    /// Call once the peer from `pop_ready_peer` has been scheduled again.
    pub fn update_live_backlog(&mut self) {
        if self.ready_peers[Priority::Live as usize].is_empty() {
            self.live_backlog_since = None;
            self.last_live_delay = Duration::ZERO;
        }
    }

    pub fn record_live_delay(&mut self, delay: Duration) {
        self.last_live_delay = delay;
    }

    /// The duration of the backlog limits the result, to exclude time spent waiting for one peer.
    pub fn get_live_queue_delay(&self, now: Timestamp) -> Option<Duration> {
        let &(_, ready_since) = self.ready_peers[Priority::Live as usize].front()?;
        Some((now - ready_since).max(self.last_live_delay).min(now - self.live_backlog_since?))
    }

    pub fn set_timer(&mut self, time: Timestamp, timer: Timer) {
        self.timers.insert((time, timer));
    }

    pub fn cancel_timer(&mut self, time: Timestamp, timer: Timer) {
        self.timers.remove(&(time, timer));
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn pop_expired_timer(&mut self, now: Timestamp) -> Option<Timer> {
        self.get_next_timeout().filter(|&time| time <= now)?;
        self.timers.pop_first().map(|(_, timer)| timer)
    }
}
