//! The moment from which a filter or a route gets commands.

use std::cmp::{max_by_key, min_by_key};

use cellswarm_types::{CalendarStart, ClockReading, Event, SwarmTime};
use serde::{Deserialize, Serialize};

/// This format is stored. Filters and routes of release 0.4.0 have none, which precedes every event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartTime {
    pub swarm_time: SwarmTime,
    pub calendar: CalendarStart,
}

fn get_swarm_time(start: &Option<StartTime>) -> Option<SwarmTime> {
    start.map(|start| start.swarm_time)
}

impl StartTime {
    pub fn new(clock: &ClockReading) -> Self {
        Self { swarm_time: clock.swarm_time, calendar: CalendarStart::new(clock) }
    }

    pub fn select_earlier(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        min_by_key(first, second, get_swarm_time)
    }

    pub fn select_later(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        max_by_key(first, second, get_swarm_time)
    }

    /// Swarm time, which can lag on a node, decides only if the timelines cannot.
    pub fn follows_event(self, event: &Event, clock: &ClockReading) -> bool {
        self.calendar.follows_command(event.get_age(clock), clock)
            || (event.swarm_time < self.swarm_time && !self.calendar.precedes_command(event, clock))
    }
}
