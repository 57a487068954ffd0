//! The main loop of a script process, and its cache of loaded scripts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_engine::script::protocol::{Failure, LOAD_CPU_TIME, Query, RunTask, Task};
use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;
use cellswarm_types::codec;

use crate::channel::Channel;
use crate::compile::{Prelude, compile_prelude, compile_script};
use crate::cpu_timer::{CpuDeadline, set_cpu_timer, start_cpu_ticks};
use crate::heap::ARENA_BYTES;
use crate::process_limits::{
    DataLimit, apply_memory_limits, drop_capabilities, limit_compiler_memory,
};
use crate::remote_transaction::{RemoteTransaction, query_node};
use crate::sandbox::Sandbox;
use crate::shared_runtime::SharedRuntime;
use crate::state_cache::RetainedCaches;

/// No run of a batch starts after this, so that the batch ends while the event loop still waits.
const MAX_BATCH_CPU_TIME: Duration = Duration::from_millis(4);
/// This many scripts take turns without the cost of applying their differences.
const MAX_RUNTIME_COUNT: usize = 4;

/// Serves tasks from standard input until the node closes it or exits.
pub fn serve_requests() -> io::Result<()> {
    // The node attributes an abort to the script. oxc panics when it cannot allocate.
    std::panic::set_hook(Box::new(|_| std::process::abort()));
    apply_memory_limits()?;
    drop_capabilities()?;
    start_cpu_ticks();
    let mut cache = ScriptCache {
        prelude: compile_prelude().map_err(io::Error::other)?,
        runtimes: Vec::new(),
        scripts: Vec::new(),
        zone: Arc::default(),
        data_limit: DataLimit::from_current_usage()?,
    };
    let (mut channel, mut frame) = (Channel::from_standard_streams()?, Vec::new());
    let mut states = RetainedCaches::default();
    loop {
        channel.receive_frame(&mut frame);
        channel = execute_batch(&frame, channel, &mut cache, &mut states)?;
        channel.send_frame();
    }
}

/// Executes the first of the encoded `tasks`, and as many others as fit into the limits of a batch.
fn execute_batch(
    mut tasks: &[u8],
    mut channel: Channel,
    scripts: &mut ScriptCache,
    states: &mut RetainedCaches,
) -> io::Result<Channel> {
    // What the previous run has left, if that is known.
    let mut previous_state = None;
    let mut deadline = CpuDeadline::new(channel.sent_cpu_time, MAX_BATCH_CPU_TIME);
    loop {
        let task = match codec::decode_next(&mut tasks).map_err(io::Error::other)? {
            Task::Compile { source } => {
                limit_compiler_memory()?;
                set_cpu_timer(Some(LOAD_CPU_TIME));
                channel.append_message(&compile_script(source, scripts.select_runtime()));
                set_cpu_timer(None);
                return Ok(channel);
            }
            Task::Run(task) => task,
        };
        let state = match (&task.state, previous_state) {
            (Some(excerpt), previous_state) => {
                states.offer_cache(previous_state.unwrap_or_default());
                states.take_cache(excerpt)
            }
            (None, Some(previous_state)) => previous_state,
            (None, None) => return Ok(channel),
        };
        if *scripts.zone != *task.zone {
            scripts.zone = task.zone.into();
            // Top-level code may have used the time zone.
            scripts.scripts.clear();
        }
        let (zone, sandbox) = (scripts.zone.clone(), scripts.load_script(&task, &mut channel));
        let transaction = RemoteTransaction::new(channel, &task, zone, state);
        (channel, previous_state) = match sandbox {
            Ok(sandbox) => sandbox.run_task(&task, transaction),
            Err(failure) => return Ok(transaction.finish(Err(failure)).0),
        };
        if tasks.is_empty() || deadline.has_passed() {
            states.offer_cache(previous_state.unwrap_or_default());
            return Ok(channel);
        }
    }
}

struct ScriptCache {
    prelude: Prelude,
    runtimes: Vec<&'static SharedRuntime>,
    /// By script ID, the least recently used first.
    scripts: Vec<(u64, Box<Sandbox>)>,
    /// The time zone in which `scripts` were loaded.
    zone: Arc<str>,
    data_limit: DataLimit,
}

impl ScriptCache {
    fn load_script(&mut self, task: &RunTask, channel: &mut Channel) -> Result<&Sandbox, Failure> {
        let index = self.scripts.iter().rposition(|(id, _)| *id == task.script_id);
        let cached = index.map(|index| self.scripts.remove(index).1);
        let sandbox = match cached {
            Some(sandbox) => sandbox,
            None => {
                // The new image, and as much for native buffers.
                self.limit_memory(2 * MAX_MEMORY_BYTES);
                let code: Bytes = query_node(channel, Query::Code)?;
                set_cpu_timer(Some(LOAD_CPU_TIME));
                let result = Sandbox::load_module(self.select_runtime(), &code, self.zone.clone());
                set_cpu_timer(None);
                Box::new(result?)
            }
        };
        let mut byte_count = sandbox.count_resident_bytes();
        let evicted_index = self.scripts.iter().rposition(|(_, sandbox)| {
            byte_count += sandbox.count_resident_bytes();
            byte_count > task.limits.cache_bytes
        });
        self.scripts.drain(..evicted_index.map_or(0, |index| index + 1));
        self.scripts.push((task.script_id, sandbox));
        self.limit_memory(task.limits.memory_bytes);
        Ok(&self.scripts[self.scripts.len() - 1].1)
    }

    /// Returns the runtime that has the fewest scripts.
    fn select_runtime(&mut self) -> &'static SharedRuntime {
        if self.runtimes.len() < MAX_RUNTIME_COUNT.min(self.scripts.len() + 1) {
            self.runtimes.push(SharedRuntime::create_runtime(&self.prelude));
        }
        let count_scripts = |&runtime: &&SharedRuntime| {
            self.scripts.iter().filter(|(_, script)| std::ptr::eq(script.runtime, runtime)).count()
        };
        self.runtimes.iter().copied().min_by_key(count_scripts).expect("one was created above")
    }

    /// Allows `free_bytes` besides the loaded scripts and the regions that they share.
    fn limit_memory(&mut self, free_bytes: usize) {
        let script_bytes: usize =
            self.scripts.iter().map(|(_, sandbox)| sandbox.count_resident_bytes()).sum();
        let shared_bytes = MAX_MEMORY_BYTES + MAX_RUNTIME_COUNT * ARENA_BYTES;
        self.data_limit.set_allowance(script_bytes + shared_bytes + free_bytes);
    }
}
