//! Runs the systems alternately, shares the time limit among the runs, and records their results.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;

use crate::Options;
use crate::measurement::{Run, measure_run};
use crate::scenario::Scenario;
use crate::system::System;

const MAX_PEER_ATTEMPTS: usize = 2;

pub struct Comparison<'a> {
    options: &'a Options,
    output: File,
    deadline: Option<Instant>,
    remaining_run_count: u32,
    /// The runs of peers that have no result, so that the ratios exclude them.
    pub failed_runs: Vec<String>,
}

impl<'a> Comparison<'a> {
    pub fn new(options: &'a Options) -> Result<Self> {
        let Options { scenarios, systems, rounds, time_limit_seconds, output, .. } = options;
        let time_limit = time_limit_seconds.map(|seconds| Duration::from_secs(seconds.into()));
        Ok(Self {
            options,
            output: File::create(output)
                .with_context(|| format!("cannot create {}", output.display()))?,
            deadline: time_limit.map(|limit| Instant::now() + limit),
            remaining_run_count: (scenarios.len() * systems.len() * rounds).try_into()?,
            failed_runs: Vec::new(),
        })
    }

    /// Returns the runs of each system. In one round, all systems get the same arrivals.
    pub async fn run_scenario(&mut self, mut scenario: Scenario) -> Result<Vec<Vec<Run>>> {
        let Options { systems, rounds, threads, .. } = self.options;
        let mut runs: Vec<_> = systems.iter().map(|_| Vec::new()).collect();
        scenario.workload.thread_count = *threads;
        for _ in 0..*rounds {
            scenario.workload.seed = rand::random();
            for (system, runs) in systems.iter().zip(&mut runs) {
                runs.extend(self.run_system(system, &scenario).await?);
            }
        }
        Ok(runs)
    }

    /// A failure of cellswarm is an error. A peer that fails every attempt has no result.
    async fn run_system(&mut self, system: &System, scenario: &Scenario) -> Result<Option<Run>> {
        let start_time = Instant::now();
        let remaining_time = self.deadline.map(|deadline| deadline - start_time);
        let deadline = remaining_time.map(|time| start_time + time / self.remaining_run_count);
        self.remaining_run_count -= 1;
        if !system.supports_scenario(scenario) {
            return Ok(None);
        }
        let label = format!("{} {}", scenario.name, system.name);
        for _ in 0..MAX_PEER_ATTEMPTS {
            match measure_run(system, scenario, self.options, deadline).await {
                Ok(run) => {
                    println!("{label:28} {run}, in {} s", start_time.elapsed().as_secs());
                    let line =
                        json!({"scenario": scenario.name, "system": system.name, "run": run});
                    writeln!(self.output, "{line}")?;
                    return Ok(Some(run));
                }
                Err(error) if system.is_peer() => println!("{label} failed: {error:#}"),
                Err(error) => return Err(error.context(format!("{label} failed"))),
            }
        }
        self.failed_runs.push(label);
        Ok(None)
    }
}
