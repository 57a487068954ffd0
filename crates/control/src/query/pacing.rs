//! Spreads the hosts' reports over the time that a 10 Mbit/s link needs for them, so that they displace
//! no live traffic at the ingress. Only a long report waits, so all hosts load their values at once.

use std::time::Duration;

/// The time of a report with [`UNDELAYED_MATCH_COUNT`] matches. The hosts are asked at this interval.
pub(super) const REQUEST_INTERVAL: Duration = Duration::from_micros(800);
const UNDELAYED_MATCH_COUNT: usize = 10;
const MATCH_DURATION: Duration = Duration::from_micros(40);
/// A longer report is a transfer, which the transport paces.
const MAX_PACED_MATCHES: usize = 50;

/// Returns how long the host that is asked at `host_index` delays its report. It assumes that the
/// reports before it have `match_count` matches too.
pub(super) fn compute_report_delay(host_index: usize, match_count: usize) -> Duration {
    let delayed_count = match_count.min(MAX_PACED_MATCHES).saturating_sub(UNDELAYED_MATCH_COUNT);
    MATCH_DURATION * (host_index * delayed_count) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_long_reports() {
        let get_reply_time =
            |match_count| REQUEST_INTERVAL * 300 + compute_report_delay(300, match_count);
        let times = [0, 10, 30, 50, 5000].map(|count| get_reply_time(count).as_millis());
        assert_eq!(times, [240, 240, 480, 720, 720]);
    }
}
