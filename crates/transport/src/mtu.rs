//! Finds the longest datagram that reaches one peer: packetization layer path MTU discovery, as in
//! RFC 8899.
//!
//! Data packets are the first probes. A receiver states the length of its longest recent datagram
//! in its next packet, so a path that carries full packets costs no packet. If several long ones
//! stay unconfirmed, the sender tests the full length with padded probes, and bisects if those are
//! lost too.
//!
//! # Invariant
//!
//! A padded probe counts as lost only if the short probe behind it is acknowledged. Otherwise each
//! outage would lower the MTU.

use std::time::Duration;

use cellswarm_types::Timestamp;

use crate::wire::{MAX_DATAGRAM_BYTES, MIN_DATAGRAM_BYTES, MtuAck};

/// This many unconfirmed packets start a search, once the oldest has reached the timeout.
const MAX_UNCONFIRMED_PACKETS: usize = 3;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(100);
/// A length is too long after this many consecutive losses.
const MAX_LOST_PROBES: u8 = 4;
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// A search ends after this many consecutive timeouts.
const MAX_TIMEOUTS: u8 = 4;
/// This long after a search, a long packet starts a search for a higher MTU.
const RAISE_INTERVAL: Duration = Duration::from_secs(30);
const RESOLUTION_BYTES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    SendPadded,
    SendShort,
    AwaitAck { until: Timestamp },
}

struct Search {
    step: Step,
    /// The longest length that has arrived.
    low_bytes: usize,
    /// The longest length that still may arrive.
    high_bytes: usize,
    /// The length of the padded probe. There is none until the peer has answered a short one.
    probe_bytes: Option<usize>,
    lost_count: u8,
    timeout_count: u8,
}

impl Search {
    fn new() -> Self {
        Self {
            step: Step::SendShort,
            low_bytes: MIN_DATAGRAM_BYTES,
            high_bytes: MAX_DATAGRAM_BYTES,
            probe_bytes: None,
            lost_count: 0,
            timeout_count: 0,
        }
    }
}

#[derive(Default)]
pub struct MtuDiscovery {
    /// The MTU if it is below [`MAX_DATAGRAM_BYTES`], and when to search for a higher one.
    reduction: Option<(usize, Timestamp)>,
    /// The lengths of the longest packets that the peer has not confirmed. An empty slot is 0.
    unconfirmed_lengths: [u16; MAX_UNCONFIRMED_PACKETS],
    unconfirmed_since: Timestamp,
    search: Option<Box<Search>>,
    probe_id: u8,
    /// The longest of the peer's datagrams since the last confirmation, if it was long.
    received_bytes: Option<u16>,
    /// The answer to the peer's last probes.
    probe_ack: MtuAck,
    pub is_probe_ack_due: bool,
}

impl MtuDiscovery {
    pub fn get_max_datagram_bytes(&self) -> usize {
        self.reduction.map_or(MAX_DATAGRAM_BYTES, |(byte_count, _)| byte_count)
    }

    pub fn record_received_packet(&mut self, datagram_bytes: usize) {
        if datagram_bytes > MIN_DATAGRAM_BYTES {
            self.received_bytes = self.received_bytes.max(Some(datagram_bytes as u16));
        }
    }

    pub fn record_received_probe(&mut self, id: u8, datagram_bytes: usize) {
        let previous = Some(self.probe_ack).filter(|ack| ack.probe_id == Some(id));
        let datagram_bytes = previous.unwrap_or_default().datagram_bytes.max(datagram_bytes as u16);
        self.probe_ack = MtuAck { probe_id: Some(id), datagram_bytes };
        self.is_probe_ack_due = true;
    }

    pub fn take_probe_ack(&mut self) -> Option<MtuAck> {
        std::mem::take(&mut self.is_probe_ack_due).then_some(self.probe_ack)
    }

    pub fn take_confirmation(&mut self) -> Option<MtuAck> {
        Some(MtuAck { probe_id: None, datagram_bytes: self.received_bytes.take()? })
    }

    pub fn record_sent_packet(&mut self, now: Timestamp, datagram_bytes: usize) {
        if self.search.is_none()
            && self.reduction.is_some_and(|(max_bytes, raise_at)| {
                raise_at <= now && datagram_bytes > max_bytes / 2
            })
        {
            self.search = Some(Box::new(Search::new()));
        }
        if datagram_bytes > MIN_DATAGRAM_BYTES {
            if self.unconfirmed_lengths == [0; MAX_UNCONFIRMED_PACKETS] {
                self.unconfirmed_since = now;
            }
            if let Some(shortest) = self.unconfirmed_lengths.iter_mut().min() {
                *shortest = (*shortest).max(datagram_bytes as u16);
            }
        }
    }

    /// Returns when `poll_probe` has a probe, or a timeout to handle.
    pub fn get_probe_time(&self) -> Option<Timestamp> {
        match self.search.as_ref().map(|search| search.step) {
            Some(Step::AwaitAck { until }) => Some(until),
            Some(_) => Some(Timestamp::default()),
            None => self.is_suspect().then(|| self.unconfirmed_since + CONFIRMATION_TIMEOUT),
        }
    }

    fn is_suspect(&self) -> bool {
        !self.unconfirmed_lengths.contains(&0)
    }

    /// Returns the ID of the probe that is due, and the length to pad its datagram to.
    pub fn poll_probe(&mut self, now: Timestamp) -> Option<(u8, usize)> {
        self.get_probe_time().filter(|&time| time <= now)?;
        let search = self.search.get_or_insert_with(|| Box::new(Search::new()));
        if matches!(search.step, Step::AwaitAck { .. }) {
            search.timeout_count += 1;
            if search.timeout_count == MAX_TIMEOUTS {
                self.finish_search();
                return None;
            }
            search.step = Step::SendShort;
        }
        if search.step == Step::SendPadded {
            search.step = Step::SendShort;
            return search.probe_bytes.map(|byte_count| (self.probe_id, byte_count));
        }
        search.step = Step::AwaitAck { until: now + PROBE_TIMEOUT };
        Some((self.probe_id, 0))
    }

    pub fn handle_ack(&mut self, now: Timestamp, ack: MtuAck) {
        for length in &mut self.unconfirmed_lengths {
            if *length != 0 && *length <= ack.datagram_bytes {
                (*length, self.unconfirmed_since) = (0, now);
            }
        }
        let needs_search = self.is_suspect() || self.reduction.is_some_and(|(_, time)| time <= now);
        let max_bytes = self.get_max_datagram_bytes();
        let Some(search) = self.search.as_mut().filter(|_| ack.probe_id.is_some()) else { return };
        search.low_bytes = search.low_bytes.max(MAX_DATAGRAM_BYTES.min(ack.datagram_bytes.into()));
        if ack.probe_id != Some(self.probe_id) {
            return;
        }
        self.probe_id = self.probe_id.wrapping_add(1);
        (search.step, search.timeout_count) = (Step::SendPadded, 0);
        let Some(probe_bytes) = search.probe_bytes else {
            search.probe_bytes = Some(MAX_DATAGRAM_BYTES);
            self.search.take_if(|_| !needs_search);
            return;
        };
        if search.low_bytes < probe_bytes {
            search.lost_count += 1;
            if search.lost_count < MAX_LOST_PROBES {
                return;
            }
            search.high_bytes = probe_bytes - 1;
        }
        let Search { low_bytes, high_bytes, .. } = **search;
        (search.probe_bytes, search.lost_count) = (Some((low_bytes + high_bytes).div_ceil(2)), 0);
        let is_finished = high_bytes < low_bytes + RESOLUTION_BYTES;
        // Until the search has ended, data uses a length that is not known to be too long.
        let max_bytes = if max_bytes > high_bytes { low_bytes } else { max_bytes.max(low_bytes) };
        let raise_at = if is_finished { now + RAISE_INTERVAL } else { now };
        self.reduction = (max_bytes < MAX_DATAGRAM_BYTES).then_some((max_bytes, raise_at));
        if is_finished {
            self.finish_search();
        }
    }

    fn finish_search(&mut self) {
        (self.search, self.unconfirmed_lengths) = Default::default();
    }
}
