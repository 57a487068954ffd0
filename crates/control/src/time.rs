//! Shows and sets calendar time, the time zone and the time sources.
//!
//! The catalog stores the settings and orders the operator's changes. The runtime keeps the time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_api::TimeStatus;
use cellswarm_membership::Mode;
use cellswarm_node::{CalendarSource, TimeSettings, read_wall_clock};
use cellswarm_time_zone::find_time_zone;
use cellswarm_types::{
    CALENDAR_EPOCHS_PER_ERA, CalendarTime, CellError, ClockReading, ErrorCode, MAX_ROUTINE_STEP_MS,
    ReplicaId, UnixTime,
};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::{
    CatalogEntries, CatalogStore, Deadline, PeerService, ServiceId, Swarm,
    create_unknown_member_error,
};

const SETTINGS_KEY: &str = "time/settings";
/// The years 2000 to 2199. Any other year is a typing error or an unset clock.
const SETTABLE_TIMES: std::ops::Range<i64> = 946_684_800_000..7_258_118_400_000;
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_EPOCH_POLL_COUNT: u32 = 14;
/// Exceeds the time for which a starting node tries to learn the length of its outage.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct ReadWallClock;

impl PeerService for ReadWallClock {
    const ID: ServiceId = ServiceId::ReadWallClock;
    type Reply = UnixTime;
}

/// Succeeds once the peer has the calendar's `epoch` on disk.
#[derive(Serialize, Deserialize)]
struct ConfirmCalendar {
    epoch: u64,
}

impl PeerService for ConfirmCalendar {
    const ID: ServiceId = ServiceId::ConfirmCalendar;
    type Reply = ();
}

pub(crate) fn get_settings(entries: &CatalogEntries) -> TimeSettings {
    entries.get(SETTINGS_KEY).unwrap_or_default()
}

/// Reports and sets the swarm's calendar time.
pub struct TimeService {
    swarm: Swarm,
    catalog: Arc<CatalogStore>,
}

impl TimeService {
    pub(crate) fn new(swarm: &Swarm, catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone(), catalog: catalog.clone() })
    }

    /// Waits up to `CLOCK_TIMEOUT` for a starting node to set its clocks. Until then, a new pattern
    /// would treat the events from just before the restart as new.
    pub async fn wait_for_clocks(&self) {
        let is_set =
            |clock: ClockReading| clock.timelines.is_complete || clock.calendar.is_verified;
        let started_at = Instant::now();
        while !is_set(self.swarm.node.read_clock())
            && self.swarm.get_members().len() > 1
            && started_at.elapsed() < CLOCK_TIMEOUT
        {
            tokio::time::sleep(CLOCK_POLL_INTERVAL).await;
        }
    }

    /// Must precede the loading of code, so that no handler runs in a wrong time zone.
    pub(crate) fn start_time_services(self: &Arc<Self>) {
        self.swarm.register_service(self, |_, _, ReadWallClock| async { Ok(read_wall_clock()) });
        self.swarm.register_service(self, Self::handle_calendar_confirmation);
        let (node, mut catalog) = (self.swarm.node.clone(), self.catalog.watch_catalog());
        catalog.mark_changed();
        tokio::spawn(async move {
            while catalog.changed().await.is_ok() {
                node.set_time_settings(get_settings(&catalog.borrow().entries));
            }
        });
    }

    pub async fn get_time_status(&self) -> Result<TimeStatus, CellError> {
        let TimeSettings { zone, sources, .. } = get_settings(&self.catalog.get_catalog().entries);
        let source = self.swarm.node.get_clock_status().await?.source.map(|source| match source {
            CalendarSource::Operator => "operator",
            CalendarSource::WallClocks if sources.is_empty() => "wall_clocks",
            CalendarSource::WallClocks => "time_sources",
        });
        let CalendarTime { unix_ms, .. } = self.swarm.node.read_clock().calendar;
        let time = Timestamp::from_second((unix_ms / 1000) as i64).unwrap_or(Timestamp::MAX);
        let offset = find_time_zone(&zone).unwrap_or(TimeZone::UTC).to_offset(time);
        Ok(TimeStatus {
            unix_ms,
            local_time: time.display_with_offset(offset).to_string(),
            zone: zone.to_string(),
            is_verified: source.is_some(),
            source: source.map(Into::into),
            time_sources: sources,
        })
    }

    /// Sets calendar time to the RFC 3339 `text`, as of this call. Returns once a majority of the
    /// live members has it on disk. A long step of verified time needs `is_forced`.
    pub async fn set_time(
        &self,
        text: &str,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let start_time = Instant::now();
        let time = text.parse::<Timestamp>().map(Timestamp::as_millisecond).ok();
        let time = time.filter(|time| SETTABLE_TIMES.contains(time)).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "time {:?} must be in the years 2000 to 2199 and in RFC 3339 format, with an \
                 offset, such as 2027-03-01T06:00:00+01:00",
                format!("{text:.64}")
            ))
        })?;
        // A node that has just started knows the verified time only after it has reached its peers.
        self.catalog.refresh_catalog(deadline).await?;
        deadline.run("comparing clocks", self.wait_for_clocks()).await?;
        let TimeStatus { unix_ms, local_time, is_verified, .. } = self.get_time_status().await?;
        let is_long_step = unix_ms.abs_diff(time as UnixTime) > MAX_ROUTINE_STEP_MS;
        if is_long_step && is_verified && !is_forced {
            return Err(ErrorCode::Conflict.with_message(format!(
                "time {text:.64} is more than 3 hours from the verified time {local_time}, and a \
                 wrong time fires calendar timers; nothing was changed, check it and use --force \
                 (?force=true)"
            )));
        }
        let edit = |settings: &mut TimeSettings| {
            if is_long_step && (time as UnixTime) < unix_ms {
                settings.revision = settings.revision.next_multiple_of(CALENDAR_EPOCHS_PER_ERA);
            }
        };
        let epoch = self.update_time_settings(deadline, edit).await?;
        self.swarm.node.set_calendar_time(epoch, time as UnixTime, start_time).await?;
        let confirmation_count =
            self.swarm.query_live_members(&ConfirmCalendar { epoch }).await.len();
        let live_count = self.swarm.get_members().iter().filter(|member| member.is_alive()).count();
        if confirmation_count <= live_count / 2 {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "{confirmation_count} of {live_count} live nodes have stored the new time; retry"
            )));
        }
        Ok(())
    }

    pub async fn set_time_zone(&self, name: &str, deadline: Deadline) -> Result<(), CellError> {
        let zone = find_time_zone(name)
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error.to_string()))?;
        let name = zone.iana_name().unwrap_or(name);
        self.update_time_settings(deadline, |settings| settings.zone = name.into()).await.map(drop)
    }

    pub async fn set_time_sources(
        &self,
        mut names: Vec<String>,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        names.sort();
        names.dedup();
        let members = self.swarm.get_members();
        // A backup can name nodes that join after the restore.
        let is_restoring = self.catalog.refresh_catalog(deadline).await?.is_restoring();
        for name in names.iter().filter(|_| !is_restoring) {
            if !members
                .iter()
                .any(|member| member.profile.name == *name && member.mode != Mode::Removed)
            {
                return Err(create_unknown_member_error(name));
            }
        }
        let edit = |settings: &mut TimeSettings| {
            (settings.sources, settings.sources_revision) = (names.clone(), settings.revision);
        };
        self.update_time_settings(deadline, edit).await.map(drop)
    }

    /// Returns the median of the wall clocks of the `member_count` live members.
    pub(crate) async fn read_median_wall_clock(
        &self,
        member_count: usize,
    ) -> Result<UnixTime, CellError> {
        let times = self.swarm.query_live_members(&ReadWallClock).await.into_values().collect();
        select_median_time(times, member_count)
    }

    /// Returns the new revision.
    async fn update_time_settings(
        &self,
        deadline: Deadline,
        edit: impl Fn(&mut TimeSettings),
    ) -> Result<u64, CellError> {
        let update = self.catalog.update_catalog(deadline, |entries| {
            let mut settings = get_settings(entries);
            settings.revision =
                settings.revision.max(self.swarm.node.read_clock().calendar_epoch) + 1;
            edit(&mut settings);
            entries.insert(SETTINGS_KEY, &settings);
            Ok(settings.revision)
        });
        Ok(update.await?.value)
    }

    async fn handle_calendar_confirmation(
        self: Arc<Self>,
        caller: ReplicaId,
        ConfirmCalendar { epoch }: ConfirmCalendar,
    ) -> Result<(), CellError> {
        for _ in 0..MAX_EPOCH_POLL_COUNT {
            if self.swarm.node.get_clock_status().await?.durable_epoch >= epoch {
                return Ok(());
            }
            if self.swarm.node.read_clock().calendar_epoch < epoch {
                self.swarm.node.start_clock_exchange(caller);
            }
            tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
        }
        Err(ErrorCode::Unavailable.with_message("the node has not stored the new time"))
    }
}

/// Fails unless over two thirds of `member_count` have answered, so that a third cannot falsify the
/// result. Calendar time never decreases by itself, so a result in the future would stay.
fn select_median_time(
    mut times: Vec<UnixTime>,
    member_count: usize,
) -> Result<UnixTime, CellError> {
    if 3 * times.len() <= 2 * member_count {
        return Err(ErrorCode::Unavailable.with_message(format!(
            "only {} of {member_count} nodes have reported their wall clock; retry",
            times.len()
        )));
    }
    times.sort_unstable();
    Ok(times[(times.len() - 1) / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_time_needs_over_two_thirds_of_the_clocks() {
        assert_eq!(select_median_time(vec![900, 10, 11], 3), Ok(11));
        assert_eq!(select_median_time(vec![900, 10, 11, 12], 5), Ok(11));
        for times in [vec![], vec![900], vec![900, 10]] {
            assert_eq!(select_median_time(times, 3).unwrap_err().code, ErrorCode::Unavailable);
        }
    }
}
