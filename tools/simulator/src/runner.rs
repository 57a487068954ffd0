//! Runs seeds, in parallel, and turns a violation into a report that replays it.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::{Mutex, mpsc};

use crate::faults::FaultSchedule;
use crate::faults::outages::OutagePhase;
use crate::random::Random;
use crate::{FIRST_DEFERRING_SEED, Parameters, Simulation, Summary};

/// One in this many seeds starts with an [`OutagePhase`].
const OUTAGE_SEED_INTERVAL: u64 = 3;

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub mutation: Option<&'static str>,
    pub description: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, mutation, description } = self;
        writeln!(formatter, "seed {seed} failed: {}", description.trim_end())?;
        write!(formatter, "replay: cargo run -p cellswarm-simulator -- --seed {seed}")?;
        mutation.iter().try_for_each(|name| write!(formatter, " --mutation {name}"))?;
        write!(formatter, " --trace info")
    }
}

/// Runs the simulation that `seed` determines, with the deliberate fault `mutation` if there is one.
pub fn run_seed(seed: u64, mutation: Option<&'static str>) -> Result<Summary, Failure> {
    #[cfg(debug_assertions)]
    cellswarm_types::mutation::set_active_mutation(mutation);
    let result = catch_unwind(|| {
        let mut random = Random::new(seed);
        let mut parameters = Parameters::draw_parameters(&mut random);
        parameters.engine.defers_replies = seed >= FIRST_DEFERRING_SEED;
        let mut simulation = Simulation::new(parameters);
        simulation.relay.is_running = true;
        if seed.is_multiple_of(OUTAGE_SEED_INTERVAL) {
            OutagePhase::new(&mut simulation, Random::new(!seed)).run_phase();
        }
        let round_count = random.draw_element(&[1, 1, 1, 2]);
        let mut schedule = FaultSchedule::new(&mut simulation, random);
        (0..round_count).for_each(|_| schedule.run_phases());
        simulation.verify_run()
    });
    result.map_err(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Failure {
            seed,
            mutation,
            description: text.unwrap_or("panic without a message").to_owned(),
        }
    })
}

/// Runs `seeds` on `thread_count` threads, and passes each result to `handle_result`. Stops early
/// if that returns false.
pub fn run_seeds(
    seeds: Range<u64>,
    mutation: Option<&'static str>,
    thread_count: NonZeroUsize,
    handle_result: impl FnMut(Result<Summary, Failure>) -> bool,
) {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().expect("no thread panics with the lock").next();
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(thread_count.get());
        for sender in std::iter::repeat_n(sender, thread_count.get()) {
            scope.spawn(move || {
                std::iter::from_fn(take_seed)
                    .all(|seed| sender.send(run_seed(seed, mutation)).is_ok())
            });
        }
        receiver.into_iter().all(handle_result);
    });
}
