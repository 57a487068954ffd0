//! The main loop of a script process, and its cache of loaded scripts.

use std::io;

use bytes::Bytes;
use cellswarm_engine::script::protocol::{Failure, LOAD_CPU_TIME, Query, RunTask, Task};
use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;
use cellswarm_types::codec;

use crate::channel::Channel;
use crate::compile::{Prelude, compile_prelude, compile_script};
use crate::cpu_timer::{install_cpu_timer_handler, set_cpu_timer};
use crate::process_limits::{
    DataLimit, apply_memory_limits, drop_capabilities, limit_compiler_memory,
};
use crate::remote_transaction::{RemoteTransaction, query_node};
use crate::sandbox::Sandbox;

/// Serves tasks from standard input until the node closes it or exits.
pub fn serve_requests() -> io::Result<()> {
    // The node attributes an abort to the script. oxc panics when it cannot allocate.
    std::panic::set_hook(Box::new(|_| std::process::abort()));
    apply_memory_limits()?;
    drop_capabilities()?;
    install_cpu_timer_handler();
    let mut cache = ScriptCache {
        prelude: compile_prelude().map_err(io::Error::other)?,
        scripts: Vec::new(),
        data_limit: DataLimit::from_current_usage()?,
    };
    let (mut channel, mut frame) = (Channel::from_standard_streams()?, Vec::new());
    loop {
        channel.receive_frame(&mut frame);
        match codec::decode(&frame).map_err(io::Error::other)? {
            Task::Compile { source } => {
                limit_compiler_memory()?;
                set_cpu_timer(Some(LOAD_CPU_TIME));
                channel.append_message(&compile_script(source, &cache.prelude));
                set_cpu_timer(None);
                channel.send_frame();
            }
            Task::Run(task) => {
                let sandbox = cache.load_script(&task, &mut channel);
                let transaction = RemoteTransaction::new(channel, &task);
                channel = match sandbox {
                    Ok(sandbox) => sandbox.run_task(&task, transaction),
                    Err(failure) => transaction.finish(Err(failure)),
                };
            }
        }
    }
}

struct ScriptCache {
    prelude: Prelude,
    /// By script ID, the least recently used first.
    scripts: Vec<(u64, Box<Sandbox>)>,
    data_limit: DataLimit,
}

impl ScriptCache {
    fn load_script(&mut self, task: &RunTask, channel: &mut Channel) -> Result<&Sandbox, Failure> {
        let index = self.scripts.iter().rposition(|(id, _)| *id == task.script_id);
        let cached = index.map(|index| self.scripts.remove(index).1);
        // Top-level code may have used the time zone.
        let sandbox = match cached.filter(|sandbox| sandbox.has_zone(&task.calendar.zone)) {
            Some(sandbox) => sandbox,
            None => {
                // The new image, and as much for native buffers.
                self.limit_memory(2 * MAX_MEMORY_BYTES);
                let code: Bytes = query_node(channel, Query::Code)?;
                set_cpu_timer(Some(LOAD_CPU_TIME));
                let result = Sandbox::load_module(&self.prelude, &code, task.calendar.zone.clone());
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

    /// Allows `free_bytes` besides the loaded scripts and the scratch region.
    fn limit_memory(&mut self, free_bytes: usize) {
        let script_bytes: usize =
            self.scripts.iter().map(|(_, sandbox)| sandbox.count_resident_bytes()).sum();
        self.data_limit.set_allowance(script_bytes + MAX_MEMORY_BYTES + free_bytes);
    }
}
