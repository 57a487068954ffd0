//! Detects that a cell is hot, and assigns each ingress a follower as its [proxy](crate::proxy).

use std::ops::Range;
use std::time::Duration;

use cellswarm_types::{ReplicaId, ReplicaSet, Timestamp};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;

const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// A cell becomes hot when a sample has [`crate::Settings::hot_ingress_count`] ingresses, and this
/// many times as many requests. It becomes cold below half of either.
const HOT_REQUESTS_PER_INGRESS: u32 = 25;

#[derive(Default)]
struct HotState {
    proxies: ReplicaSet,
    /// The index that each proxy's next batch should start with.
    next_indexes: SmallVec<[(ReplicaId, u64); 4]>,
}

#[derive(Default)]
pub(crate) struct FanIn {
    sample_ends_at: Timestamp,
    request_count: u32,
    /// One bit per hash of an ingress.
    ingress_bits: u64,
    hot: Option<Box<HotState>>,
}

fn hash_pair(ingress: ReplicaId, seed: u64) -> u64 {
    xxh3_64_with_seed(&ingress.0.to_le_bytes(), seed)
}

impl FanIn {
    pub fn record_request(&mut self, context: &Context, ingress: ReplicaId, uses_proxy: bool) {
        let (now, hot_ingress_count) = (context.now, context.settings.hot_ingress_count);
        if self.sample_ends_at <= now {
            // The first request to a new host shows whether the cell was hot before.
            let is_first = self.request_count == 0;
            if is_first && uses_proxy {
                self.hot.get_or_insert_default();
            } else if !self.is_hot(now) || !self.has_reached_thresholds(hot_ingress_count / 2) {
                self.hot = None;
            }
            (self.sample_ends_at, self.request_count, self.ingress_bits) =
                (now + SAMPLE_DURATION, 0, 0);
        }
        self.request_count += 1;
        self.ingress_bits |= 1 << (hash_pair(ingress, 0) % u64::from(u64::BITS));
        if self.has_reached_thresholds(hot_ingress_count) && crate::sw!("X_PROXY", 1) == 1 {
            self.hot.get_or_insert_default();
        }
    }

    pub fn is_hot(&self, now: Timestamp) -> bool {
        self.hot.is_some() && now < self.sample_ends_at + SAMPLE_DURATION
    }

    /// Takes the `followers` that can be proxies. Only a hot cell evaluates the iterator.
    pub fn update_proxies(&mut self, followers: impl Iterator<Item = ReplicaId>) {
        if let Some(hot) = &mut self.hot {
            hot.proxies = followers.collect();
        }
    }

    /// Uses rendezvous hashing, so that the loss of a proxy moves only its own ingresses.
    pub fn select_proxy(&self, ingress: ReplicaId) -> Option<ReplicaId> {
        let proxies = self.hot.as_ref()?.proxies.iter().copied();
        proxies.max_by_key(|&proxy| (proxy == ingress, hash_pair(ingress, proxy.0)))
    }

    /// Notes a batch with `indexes`, and returns those that `proxy` has sent in lost batches.
    pub fn detect_loss(&mut self, proxy: ReplicaId, indexes: &Range<u64>) -> Option<Range<u64>> {
        let next_indexes = &mut self.hot.as_mut()?.next_indexes;
        let Some((_, next_index)) = next_indexes.iter_mut().find(|entry| entry.0 == proxy) else {
            next_indexes.push((proxy, indexes.end));
            return None;
        };
        Some(std::mem::replace(next_index, indexes.end)..indexes.start)
            .filter(|missing| !missing.is_empty())
    }

    fn has_reached_thresholds(&self, ingress_count: u32) -> bool {
        self.request_count >= ingress_count * HOT_REQUESTS_PER_INGRESS
            && self.ingress_bits.count_ones() >= ingress_count
    }
}
