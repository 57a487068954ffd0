//! Finds in the session records since when commands wait for each shared subscription.
//!
//! The search reads all records, so it runs only for a member that finds unfinished commands from before its filter.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_control::Control;
use cellswarm_delivery::{GroupStart, StartTime};
use futures_util::{StreamExt, stream};
use rmqtt_codec::types::QoS;
use tokio::time::sleep;

use super::filter::get_group;
use crate::session_store::{SHARD_COUNT, list_stored_filters};

/// The later events of the member's cell wait this long at most.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

pub struct GroupStarts {
    starts: BTreeMap<u64, StartTime>,
    is_complete: bool,
}

impl GroupStarts {
    pub fn get_start(&self, group: u64) -> GroupStart {
        GroupStart { start: self.starts.get(&group).copied(), is_complete: self.is_complete }
    }
}

pub async fn find_group_starts(control: Arc<Control>) -> Arc<GroupStarts> {
    let shards = stream::iter(0..SHARD_COUNT).map(|index| list_stored_filters(&control, index));
    // A shard without a majority must delay no other.
    let shards = shards.buffer_unordered(SHARD_COUNT).take_until(sleep(SEARCH_TIMEOUT));
    let (mut shards, mut starts, mut shard_count) = (Box::pin(shards), BTreeMap::new(), 0);
    while let Some(result) = shards.next().await {
        shard_count += usize::from(result.is_ok());
        for (_, text, stored) in result.into_iter().flatten() {
            if let (Some(group), Some(start)) = (get_group(&text), stored.start_time)
                && stored.options.qos != QoS::AtMostOnce
            {
                let earliest: &mut StartTime = starts.entry(group).or_insert(start);
                *earliest = std::cmp::min_by_key(*earliest, start, |start| start.swarm_time);
            }
        }
    }
    Arc::new(GroupStarts { starts, is_complete: shard_count == SHARD_COUNT })
}
