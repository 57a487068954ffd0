//! `cellswarm time`: shows and sets calendar time, the time zone and the time sources.

use std::time::Instant;

use anyhow::{Result, bail};
use cellswarm_api::{TimeSetting, TimeSourceSetting, TimeStatus, TimeZoneSetting, paths};
use cellswarm_client::{Client, Method};
use jiff::Timestamp;

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

/// A request that was delayed or retried sets a time that is behind by its delay.
const MAX_LAG_MS: i64 = 500;
const MAX_ATTEMPT_COUNT: u32 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Set calendar time, forward or back; delays are not affected
    Set {
        /// Such as 2027-03-01T06:00:00+01:00 [default: this computer's time]
        #[arg(value_name = "RFC3339")]
        time: Option<Timestamp>,
        /// Move verified time by more than 3 hours, although that can fire calendar timers
        #[arg(long)]
        force: bool,
    },
    /// Set the site's time zone
    Zone {
        /// IANA name, such as Europe/Amsterdam
        name: String,
    },
    /// Trust only the wall clocks of these nodes, such as those with an RTC, GPS or NTP
    Sources {
        /// Names from `cellswarm members`
        #[arg(value_name = "NODE", required_unless_present = "all")]
        nodes: Vec<String>,
        /// Trust a majority of all members' wall clocks, which is the default
        #[arg(long, conflicts_with = "nodes")]
        all: bool,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    let status = match action {
        None => client.get_json(paths::TIME).await?,
        Some(Action::Set { time, force }) => {
            set_time(&client, time.unwrap_or_else(Timestamp::now), force).await?
        }
        Some(Action::Zone { name }) => {
            client.send_json(Method::PUT, paths::TIME_ZONE, &TimeZoneSetting { zone: name }).await?
        }
        Some(Action::Sources { nodes, .. }) => {
            client.send_json(Method::PUT, paths::TIME_SOURCES, &TimeSourceSetting { nodes }).await?
        }
    };
    output.print_result(&status, |status| {
        let sources = status.time_sources.join(", ");
        let sources = if sources.is_empty() { "all members" } else { &sources };
        format!("Time:     {}\nSources:  {sources}", format_time(status))
    })
}

async fn set_time(client: &Client, start: Timestamp, is_forced: bool) -> Result<TimeStatus> {
    let path = format!("{}?force={is_forced}", paths::TIME);
    let start_instant = Instant::now();
    let get_time = || start.checked_add(start_instant.elapsed());
    for _ in 0..MAX_ATTEMPT_COUNT {
        let setting = TimeSetting { time: get_time()?.to_string() };
        let status: TimeStatus = client.send_json(Method::PUT, &path, &setting).await?;
        if get_time()?.as_millisecond() - status.unix_ms as i64 <= MAX_LAG_MS {
            return Ok(status);
        }
    }
    bail!("the time is set, but slow requests left it more than {MAX_LAG_MS} ms behind; retry")
}

pub fn format_time(TimeStatus { local_time, zone, source, .. }: &TimeStatus) -> String {
    let verification = match source {
        Some(source) => format!("verified by the {}", source.replace('_', " ")),
        None => "unverified; run `cellswarm time set`".into(),
    };
    format!("{local_time} ({zone}), {verification}")
}
