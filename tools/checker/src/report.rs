//! The verdicts of one history.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use serde::Serialize;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durable,
    Linearizable,
    Once,
    NoDivergence,
    Failover,
    Events,
}

impl Promise {
    pub const ALL: [Self; 6] = [
        Self::Durable,
        Self::Linearizable,
        Self::Once,
        Self::NoDivergence,
        Self::Failover,
        Self::Events,
    ];

    /// Returns the name of the promise and the unit of its [`Verdict::checked_count`].
    pub fn get_labels(self) -> (&'static str, &'static str) {
        match self {
            Self::Durable => ("durable", "acknowledged writes"),
            Self::Linearizable => ("linearizable", "replies"),
            Self::Once => ("once", "writes"),
            Self::NoDivergence => ("no divergence", "attempts"),
            Self::Failover => ("failover", "host failures"),
            Self::Events => ("events", "deliveries"),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// Zero means that the history gave no evidence about this promise.
    pub checked_count: usize,
    pub violation_count: usize,
    /// The descriptions of the first few violations.
    pub examples: Vec<String>,
}

impl Verdict {
    pub(crate) fn add_violation(&mut self, description: String) {
        self.violation_count += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(description);
        }
    }
}

/// Index it with a [`Promise`] to get that promise's verdict.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    verdicts: BTreeMap<Promise, Verdict>,
    /// One entry per host failure after which the cell answered, in ascending order.
    pub failover_times: Vec<Duration>,
}

impl Report {
    pub fn list_violated_promises(&self) -> Vec<Promise> {
        Promise::ALL.into_iter().filter(|&promise| self[promise].violation_count > 0).collect()
    }

    pub fn is_valid(&self) -> bool {
        self.list_violated_promises().is_empty()
    }
}

impl Default for Report {
    fn default() -> Self {
        let verdicts = Promise::ALL.map(|promise| (promise, Verdict::default())).into();
        Self { verdicts, failover_times: Vec::new() }
    }
}

impl Index<Promise> for Report {
    type Output = Verdict;

    fn index(&self, promise: Promise) -> &Verdict {
        &self.verdicts[&promise]
    }
}

impl IndexMut<Promise> for Report {
    fn index_mut(&mut self, promise: Promise) -> &mut Verdict {
        self.verdicts.entry(promise).or_default()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, Verdict { checked_count, violation_count, examples }) in &self.verdicts {
            let (name, unit) = promise.get_labels();
            let status = match (violation_count, checked_count) {
                (0, 0) => "not exercised".to_owned(),
                (0, _) => "held".to_owned(),
                _ => format!("VIOLATED {violation_count} times"),
            };
            writeln!(formatter, "{name:<14} {status} ({checked_count} {unit})")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "  - {example}"))?;
        }
        if let Some(maximum) = self.failover_times.last() {
            let median = self.failover_times[self.failover_times.len() / 2];
            writeln!(formatter, "failover time: median {median:.2?}, maximum {maximum:.2?}")?;
        }
        Ok(())
    }
}
