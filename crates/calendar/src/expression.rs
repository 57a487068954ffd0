//! Finds the local times that match a cron expression.

use croner::Cron;
use croner::parser::{CronParser, Year};
use jiff::civil::date;

use crate::LocalTime;

const MAX_EXPRESSION_BYTES: usize = 256;
/// Every combination of date and weekday recurs within this many years.
const CALENDAR_CYCLE_YEARS: i32 = 40;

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

/// Accepts five fields, or six of which the first is the second. Returns the message for the user.
pub fn validate_cron(expression: &str) -> Result<(), String> {
    // The search ends at the library's last year, so a late start bounds its duration.
    let start = date((croner::YEAR_UPPER_LIMIT - CALENDAR_CYCLE_YEARS) as i16, 1, 1).at(0, 0, 0, 0);
    let first_match = parse_cron(expression).and_then(|cron| {
        cron.find_next_occurrence(&start, true).map_err(|_| "no date matches it".to_owned())
    });
    first_match.map(drop).map_err(|cause| {
        format!(
            "cron \"{expression:.80}\" is invalid: {cause}; expected MINUTE HOUR DAY MONTH WEEKDAY, \
             such as \"0 6 * * *\""
        )
    })
}
