//! Detects that a cell is hot, and assigns each ingress a follower as its [proxy](crate::proxy).

use std::ops::Range;
use std::time::Duration;

use cellswarm_types::{ReplicaId, ReplicaSet, Timestamp};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::Settings;
use crate::context::Context;
use crate::inbound_request::InboundRequest;

const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// A hot cell becomes cold below this fraction of the rate or of the ingresses that made it hot.
const HYSTERESIS_DIVISOR: u32 = 2;
/// The difference in ingresses that two proxies may have.
const MAX_IMBALANCE: usize = 2;
/// Bounds the entries of nodes that have left the swarm.
const MAX_INGRESSES_PER_PROXY: usize = 1024;

const MAX_STEP_LIMIT: usize = 256;
/// A backlog lengthens the polls until the node's queue delay exceeds this.
const MAX_POLL_DELAY: Duration = Duration::from_millis(45);

struct ProxyState {
    replica: ReplicaId,
    ingresses: FxHashSet<ReplicaId>,
    /// The index with which its next batch should start.
    next_index: Option<u64>,
}

impl ProxyState {
    fn add_ingress(&mut self, ingress: ReplicaId) {
        if self.ingresses.len() >= MAX_INGRESSES_PER_PROXY {
            self.ingresses.clear();
        }
        self.ingresses.insert(ingress);
    }
}

#[derive(Default)]
struct HotState {
    proxies: SmallVec<[ProxyState; 4]>,
    step_limit: usize,
}

#[derive(Default)]
pub(crate) struct FanIn {
    sample_ends_at: Timestamp,
    request_count: u32,
    /// One bit per hash of an ingress.
    ingress_bits: u64,
    hot: Option<Box<HotState>>,
}

impl FanIn {
    pub fn record_request(&mut self, context: &Context, inbound: &InboundRequest) {
        let (ingress, uses_proxy) = (inbound.get_ingress(), inbound.forwarded.uses_proxy);
        let now = context.now;
        if self.sample_ends_at <= now {
            // The first request to a new host shows whether the cell was hot before.
            let is_first = self.request_count == 0;
            if is_first && uses_proxy {
                self.hot.get_or_insert_default();
            } else if !self.is_hot(now)
                || !self.has_reached_thresholds(context.settings, HYSTERESIS_DIVISOR)
            {
                self.hot = None;
            }
            (self.sample_ends_at, self.request_count, self.ingress_bits) =
                (now + SAMPLE_DURATION, 0, 0);
        }
        self.request_count += 1;
        self.ingress_bits |= 1 << (ingress.0 % u64::from(u64::BITS));
        if self.has_reached_thresholds(context.settings, 1) {
            self.hot.get_or_insert_default();
        }
        // A new host keeps the earlier assignments, because a change reorders a backlog.
        if let Some(HotState { proxies, .. }) = self.hot.as_deref_mut()
            && proxies.iter().all(|proxy| !proxy.ingresses.contains(&ingress))
            && let Some(proxy) = proxies.iter_mut().find(|proxy| proxy.replica == inbound.sender)
        {
            proxy.add_ingress(ingress);
        }
    }

    pub fn is_hot(&self, now: Timestamp) -> bool {
        self.hot.is_some() && now < self.sample_ends_at + SAMPLE_DURATION
    }

    /// Returns the steps that a poll may run even beyond the limit of the scheduler.
    pub fn get_step_limit(&self) -> usize {
        self.hot.as_ref().map_or(0, |hot| hot.step_limit)
    }

    /// Follows each poll that leaves a backlog after `step_count` steps.
    pub fn adjust_step_limit(&mut self, step_count: usize, queue_delay: Duration) {
        if let Some(hot) = &mut self.hot {
            hot.step_limit = match queue_delay > MAX_POLL_DELAY {
                true => step_count * 3 / 4,
                false => MAX_STEP_LIMIT.min(step_count * 5 / 4),
            };
        }
    }

    /// Takes the `followers` that can be proxies. Only a hot cell evaluates the iterator.
    pub fn update_proxies(&mut self, followers: impl Iterator<Item = ReplicaId>) {
        let Some(hot) = &mut self.hot else { return };
        let followers: ReplicaSet = followers.collect();
        hot.proxies.retain(|proxy| followers.contains(&proxy.replica));
        for replica in followers {
            if hot.proxies.iter().all(|proxy| proxy.replica != replica) {
                let ingresses = FxHashSet::default();
                hot.proxies.push(ProxyState { replica, ingresses, next_index: None });
            }
        }
    }

    /// An ingress keeps its proxy, unless that exceeds [`MAX_IMBALANCE`].
    pub fn assign_proxy(&mut self, ingress: ReplicaId) -> Option<ReplicaId> {
        let proxies = &mut self.hot.as_mut()?.proxies;
        if proxies.iter().any(|proxy| proxy.replica == ingress) {
            return Some(ingress);
        }
        let min_count = proxies.iter().map(|proxy| proxy.ingresses.len()).min()?;
        if let Some(current) = proxies.iter_mut().find(|proxy| proxy.ingresses.contains(&ingress)) {
            if current.ingresses.len() <= min_count + MAX_IMBALANCE {
                return Some(current.replica);
            }
            current.ingresses.remove(&ingress);
        }
        let proxy = proxies.iter_mut().find(|proxy| proxy.ingresses.len() == min_count)?;
        proxy.add_ingress(ingress);
        Some(proxy.replica)
    }

    /// Notes a batch with `indexes`, and returns those that `proxy` has sent in lost batches.
    pub fn detect_loss(&mut self, proxy: ReplicaId, indexes: &Range<u64>) -> Option<Range<u64>> {
        let state = self.hot.as_mut()?.proxies.iter_mut().find(|state| state.replica == proxy)?;
        Some(state.next_index.replace(indexes.end)?..indexes.start).filter(|lost| !lost.is_empty())
    }

    fn has_reached_thresholds(&self, settings: &Settings, divisor: u32) -> bool {
        let rate = self.request_count as f32 / SAMPLE_DURATION.as_secs_f32();
        rate as u32 >= settings.get_hot_rate() / divisor
            && self.ingress_bits.count_ones() >= settings.hot_ingress_count / divisor
    }
}
