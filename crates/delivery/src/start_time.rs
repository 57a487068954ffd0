//! The moment from which a filter or a route gets commands.

use cellswarm_types::{CalendarStart, ClockReading, Event, SwarmTime};
use serde::{Deserialize, Serialize};

/// This format is stored. Filters and routes of release 0.4.0 have none, which precedes every event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartTime {
    pub swarm_time: SwarmTime,
    pub calendar: CalendarStart,
}

impl StartTime {
    pub fn new(clock: &ClockReading) -> Self {
        Self { swarm_time: clock.swarm_time, calendar: CalendarStart::new(clock) }
    }

    /// Swarm time, which can lag on a node, decides only if the timelines cannot.
    pub fn follows_event(self, event: &Event, clock: &ClockReading) -> bool {
        self.calendar.follows_command(event.get_age(clock), clock)
            || (event.swarm_time < self.swarm_time && !self.calendar.precedes_command(event, clock))
    }
}
