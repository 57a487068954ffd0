//! The query string and bodies of `/v1/cells/{type}/{name}/history`.

use cellswarm_types::history::{Bucket, HistorySamples};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    /// A duration before the present, such as `1h`, or an RFC 3339 time. The default is the first sample.
    pub since: Option<String>,
    /// In the same form. The default is the present.
    pub until: Option<String>,
    /// A duration such as `15m`. It is rounded up to a multiple of the finest stored interval, which
    /// is the default.
    pub interval: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeriesList {
    /// In order of name.
    pub series: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The length of the interval of each of `samples`.
    pub interval_ms: u64,
    /// The oldest first. An interval without a sample is omitted.
    pub samples: Vec<HistorySample>,
}

/// The summary of the samples of one interval.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistorySample {
    /// The start of the interval, in Unix milliseconds.
    pub time_ms: u64,
    pub minimum: f64,
    pub mean: f64,
    pub maximum: f64,
    pub count: u64,
    /// False if calendar time was unverified at one of the samples, so that `time_ms` may be wrong.
    pub is_time_verified: bool,
}

impl From<HistorySamples> for History {
    fn from(HistorySamples { interval_ms, buckets }: HistorySamples) -> Self {
        let convert_bucket = |(time_ms, bucket)| {
            let Bucket { minimum, mean, maximum, count, is_time_verified } = bucket;
            HistorySample { time_ms, minimum, mean, maximum, count, is_time_verified }
        };
        Self { interval_ms, samples: buckets.into_iter().map(convert_bucket).collect() }
    }
}
