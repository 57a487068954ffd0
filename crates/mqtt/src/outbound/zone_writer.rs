//! Keeps the [`ZoneCopy`] of a persistent session current, and deletes those of the zones that it has left.

use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellError, SwarmTime};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join_all};
use rmqtt_codec::types::QoS;
use tokio::time::Instant;

use super::filter::{Filter, FilterSource, StoredFilter};
use super::spare_supply::SpareSupply;
use crate::connection::ConnectionContext;
use crate::epoch::ConnectionEpoch;
use crate::session_store::{EntryKey, SpareBlocks, ZoneCopy, add_spare_blocks, replace_zone_copy};

/// After a write has been in flight for this long, a SUBACK no longer waits for it.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A copy lacks the filters beyond this size.
const MAX_COPY_BYTES: usize = 32 << 10;
/// The encoded size of a filter without its text, or of an entry without its value.
const BYTES_PER_ITEM: usize = 32;

/// Returns the spare blocks of the zone's entry, if the session may need more.
pub type ZoneWrite = BoxFuture<'static, Result<Option<SpareBlocks>, CellError>>;
/// A zone whose copy is deleted, and the spare blocks of that copy.
type DeletedCopy = (String, SpareBlocks);

#[derive(Default)]
pub struct ZoneWriter {
    /// This node's zone.
    zone: Option<String>,
    is_zone_recorded: bool,
    /// The progress that an earlier release has stored, without which the filters would repeat commands.
    pub legacy_entries: Vec<(EntryKey, Bytes)>,
    /// That of the loaded copy.
    pub session_epoch: Option<ConnectionEpoch>,
    pub is_outdated: bool,
    /// The write in flight, and the time from which it counts as stalled.
    write: Option<(ZoneWrite, Instant)>,
    deletion: Option<BoxFuture<'static, Result<Vec<DeletedCopy>, CellError>>>,
    spare_supply: SpareSupply,
}

impl ZoneWriter {
    /// Returns `None` unless the session is persistent and this node has a zone.
    pub fn new(connection: &ConnectionContext) -> Option<Box<Self>> {
        let zone = connection.session.server.control.node().get_zone();
        (zone.is_some() && connection.record.is_persistent())
            .then(|| Self { zone, ..Self::default() }.into())
    }

    /// Starts to delete the copies of the other zones that the record names in `entries`.
    pub fn load_record(
        writer: &mut Option<Box<Self>>,
        connection: &ConnectionContext,
        entries: &[(EntryKey, Bytes)],
    ) {
        let mut zones = Vec::from_iter(entries.iter().filter_map(|(key, _)| match key {
            EntryKey::Zone(zone) => Some(zone.clone()),
            _ => None,
        }));
        if let Some(writer) = writer
            && let Some(zone) = &writer.zone
        {
            writer.is_outdated = true;
            writer.is_zone_recorded = zones.extract_if(.., |other| other == zone).count() > 0;
        }
        if !zones.is_empty() {
            writer.get_or_insert_default();
        }
        let Some(writer) = writer else { return };
        writer.spare_supply.load_record(entries);
        if zones.is_empty() {
            return;
        }
        let (session, epoch) = (connection.session.clone(), connection.terms.epoch);
        let delete_copy = move |zone: String| {
            let (control, client_key) = (session.server.control.clone(), session.client_key);
            async move {
                let (members, mut blocks) = (control.swarm.get_members(), None);
                if members.iter().any(|member| member.profile.zone.as_ref() == Some(&zone)) {
                    let is_earlier =
                        |stored: Option<&ZoneCopy>| stored.is_some_and(|copy| copy.epoch < epoch);
                    blocks =
                        replace_zone_copy(&control, (&zone, client_key), None, is_earlier).await?;
                }
                Ok((zone, blocks.unwrap_or_default()))
            }
        };
        writer.deletion = Some(try_join_all(zones.into_iter().map(delete_copy)).boxed());
    }

    /// Returns this node's zone once, unless the record names it.
    pub fn take_unrecorded_zone(&mut self) -> Option<String> {
        self.zone.clone().filter(|_| !std::mem::replace(&mut self.is_zone_recorded, true))
    }

    pub fn needs_write(&self) -> bool {
        self.is_outdated && self.zone.is_some() && self.write.is_none()
    }

    /// True if the zone's cell answers, but lacks a change. That includes spare blocks, which would be lost
    /// if the client left at its SUBACK.
    pub fn is_writing(&self, connection: &ConnectionContext) -> bool {
        let now = connection.now;
        let awaits_blocks =
            self.spare_supply.is_pending() && !connection.record.is_unavailable(now);
        self.write
            .as_ref()
            .map_or(self.needs_write() || awaits_blocks, |(_, stall_time)| now < *stall_time)
    }

    /// True if no zone has a filter that the connection lacks.
    pub fn is_settled(&self) -> bool {
        !self.needs_write() && self.write.is_none() && self.deletion.is_none()
    }

    /// Adds `filters` to `copy`, as far as they fit, and starts to write it. `complete_time` applies if
    /// all of them do.
    pub fn start_write(
        &mut self,
        connection: &ConnectionContext,
        mut copy: ZoneCopy,
        filters: impl Iterator<Item = (Filter, FilterSource)>,
        complete_time: SwarmTime,
    ) {
        let Some(zone) = self.zone.clone() else { return };
        let entry_bytes = self.legacy_entries.iter().map(|(_, value)| BYTES_PER_ITEM + value.len());
        let mut byte_count: usize = entry_bytes.sum();
        if byte_count <= MAX_COPY_BYTES {
            copy.entries.extend_from_slice(&self.legacy_entries);
        }
        copy.complete_time = complete_time;
        let mut needs_blocks = false;
        for (Filter { text, state, start_time }, source) in filters {
            needs_blocks |= state.options.qos == QoS::ExactlyOnce;
            byte_count += BYTES_PER_ITEM + text.len();
            if byte_count > MAX_COPY_BYTES {
                copy.complete_time = 0;
                break;
            }
            copy.filters.push((text, StoredFilter { options: state.options, start_time }, source));
        }
        let (control, client_key) =
            (connection.session.server.control.clone(), connection.session.client_key);
        let is_unread = connection.session.lacks_zone_copy.load(Ordering::Relaxed)
            && !connection.record.is_loaded();
        let write = async move {
            // The end of the connection is its last write, which a delayed one must not replace.
            let get_order = |copy: &ZoneCopy| (copy.epoch, copy.disconnect_time.is_some());
            let is_replaced = |stored: Option<&ZoneCopy>| {
                stored.is_none_or(|stored| {
                    // No filter is lost only because this connection could not read it.
                    get_order(stored) <= get_order(&copy)
                        && (!is_unread
                            || stored.filters.iter().all(|(text, ..)| copy.has_filter(text)))
                })
            };
            let blocks =
                replace_zone_copy(&control, (&zone, client_key), Some(&copy), is_replaced).await?;
            Ok(blocks.filter(|_| needs_blocks))
        };
        (self.write, self.is_outdated) =
            (Some((write.boxed(), connection.now + STALL_TIMEOUT)), false);
    }

    pub fn take_write(&mut self) -> Option<ZoneWrite> {
        self.write.take().map(|(write, _)| write)
    }

    /// A copy that cannot be stored ends no connection, because only a cut-off zone needs it.
    pub fn poll_requests(
        &mut self,
        context: &mut Context,
        connection: &mut ConnectionContext,
        session_epoch: ConnectionEpoch,
    ) {
        let log_error = |error: &CellError| tracing::warn!(%error, "cannot update a zone's copy of an MQTT session");
        if let Some((write, stall_time)) = &mut self.write {
            if let Poll::Ready(result) = write.poll_unpin(context) {
                if let Ok(Some(blocks)) = result.inspect_err(log_error) {
                    self.spare_supply.handle_zone_numbers(blocks.get_numbers(session_epoch));
                }
                self.write = None;
            } else if connection.now < *stall_time {
                connection.request_wake(*stall_time);
            }
        }
        if let Some(Poll::Ready(result)) =
            self.deletion.as_mut().map(|task| task.poll_unpin(context))
        {
            self.deletion = None;
            for (zone, blocks) in result.inspect_err(log_error).into_iter().flatten() {
                connection.record.delete_entry(EntryKey::Zone(zone));
                self.spare_supply.restore_numbers(connection, blocks.get_numbers(session_epoch));
            }
        }
        // The record can take back only the numbers that it has given away last.
        if self.write.is_none()
            && self.deletion.is_none()
            && let Some(blocks) = self.spare_supply.poll_blocks(connection)
            && let Some(zone) = self.zone.clone()
        {
            let (control, client_key) =
                (connection.session.server.control.clone(), connection.session.client_key);
            let write = async move {
                add_spare_blocks(&control, (&zone, client_key), session_epoch, blocks).await?;
                Ok(None)
            };
            self.write = Some((write.boxed(), connection.now + STALL_TIMEOUT));
            self.poll_requests(context, connection, session_epoch);
        }
    }
}
