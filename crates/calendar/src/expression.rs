//! Finds the local times that match a cron expression.

use cellswarm_types::UnixTime;
use croner::Cron;
use croner::parser::{CronParser, Year};
use jiff::civil::date;

use crate::local_time::find_next_transition;
use crate::{LocalTime, Occurrence};

const MAX_EXPRESSION_BYTES: usize = 256;
/// Every combination of date and weekday recurs within this many years.
const CALENDAR_CYCLE_YEARS: i32 = 40;
/// The name of each field and the number of its values, from the last field to the first.
const FIELD_SIZES: [(&str, u32); 6] =
    [("weekday", 7), ("month", 12), ("day", 31), ("hour", 24), ("minute", 60), ("second", 60)];

/// Holds `None` for an invalid expression, which matches nothing.
pub(crate) struct Expression(Option<Cron>);

impl Expression {
    pub fn new(text: &str) -> Self {
        Self(parse_cron(text).ok())
    }

    /// Returns the first match after `time`, or [`LocalTime::NEVER`].
    pub fn find_next(&self, time: LocalTime) -> LocalTime {
        let find_match = || self.0.as_ref()?.find_next_occurrence(&time.to_civil()?, false).ok();
        find_match().map_or(LocalTime::NEVER, LocalTime::from_civil)
    }

    /// Returns the first occurrence after `now`. The local times through `last_time` have fired.
    pub fn find_occurrence(&self, last_time: LocalTime, zone: &str, now: UnixTime) -> Occurrence {
        if !self.matches_every_hour() {
            return self.find_next(last_time).resolve_occurrence(zone, now);
        }
        let local_now = LocalTime::from_unix_time(now, zone);
        let next = self.find_next(local_now).resolve_occurrence(zone, now);
        let transition = find_next_transition(now, zone).filter(|&time| time <= next.unix_ms);
        transition.map_or(next, |time| {
            // If the offset decreases, the search includes the local times that repeat.
            let previous_second = LocalTime(LocalTime::from_unix_time(time, zone).0 - 1);
            self.find_next(previous_second.min(local_now)).resolve_occurrence(zone, time)
        })
    }

    /// Returns the last match at or before `time`.
    pub fn find_latest(&self, time: LocalTime) -> Option<LocalTime> {
        let latest = self.0.as_ref()?.find_previous_occurrence(&time.to_civil()?, true);
        latest.ok().map(LocalTime::from_civil)
    }

    pub fn matches_every_hour(&self) -> bool {
        let matches_hour = |cron: &Cron, hour| cron.pattern.hour_match(hour).unwrap_or(false);
        self.0.as_ref().is_some_and(|cron| (0..24).all(|hour| matches_hour(cron, hour)))
    }
}

fn parse_cron(text: &str) -> Result<Cron, String> {
    if text.len() > MAX_EXPRESSION_BYTES || !text.is_ascii() {
        return Err(format!("it must have at most {MAX_EXPRESSION_BYTES} ASCII characters"));
    }
    let parser = CronParser::builder().year(Year::Disallowed).build();
    parser.parse(text).map_err(|error| error.to_string().trim_end_matches('.').to_owned())
}

/// A step restarts with its field, so `*/90` as the minute would match every 60 minutes.
fn check_steps(expression: &str) -> Result<(), String> {
    for (field, (name, size)) in expression.split_whitespace().rev().zip(FIELD_SIZES) {
        let parse_step = |part: &str| part.split_once('/')?.1.parse::<u32>().ok();
        if let Some(step) = field.split([',', '#']).filter_map(parse_step).find(|&step| step > size)
        {
            return Err(format!(
                "the step {step} exceeds the {size} values of the {name} field, so use periodMs"
            ));
        }
    }
    Ok(())
}

/// Accepts five fields, or six of which the first is the second. Returns the message for the user.
pub fn validate_cron(expression: &str) -> Result<(), String> {
    // The search ends at the library's last year, so a late start bounds its duration.
    let start = date((croner::YEAR_UPPER_LIMIT - CALENDAR_CYCLE_YEARS) as i16, 1, 1).at(0, 0, 0, 0);
    let first_match = parse_cron(expression).and_then(|cron| {
        check_steps(expression)?;
        cron.find_next_occurrence(&start, true).map_err(|_| "no date matches it".to_owned())
    });
    first_match.map(drop).map_err(|cause| {
        format!(
            "cron \"{expression:.80}\" is invalid: {cause}; expected MINUTE HOUR DAY MONTH WEEKDAY, \
             such as \"0 6 * * *\""
        )
    })
}
