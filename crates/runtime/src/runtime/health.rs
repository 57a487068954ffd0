//! Connects the health monitor to the transport, the disk and gossip.

use cellswarm_types::{Engine, Priority, Timestamp};

use super::Runtime;
use crate::StateFile;
use crate::context::Context;
use crate::health::{BatchSample, CpuTimes};
use crate::message::RuntimeMessage;

impl<E: Engine> Runtime<E> {
    /// Call it about twice a second.
    pub fn record_cpu_times(&mut self, times: CpuTimes) {
        self.context.health.record_cpu_times(self.context.local.now, times);
    }

    /// Returns the recent share of the time in which the event loop has run or waited for a CPU.
    pub fn get_utilization(&self) -> f32 {
        self.context.health.get_utilization()
    }

    /// Returns the time of the next probe.
    pub(super) fn advance_health(&mut self) -> Option<Timestamp> {
        let is_writing_files = self.is_writing_files();
        let Context { local, membership, transport, disk, health, input_delay, .. } =
            &mut self.context;
        let now = local.now;
        disk.record_file_activity(now, is_writing_files);
        let sample = BatchSample {
            input_delay: *input_delay,
            disk_delay: disk.get_operation_delay(now),
            disk_idle_duration: disk.get_idle_duration(now),
        };
        health.record_batch(now, sample);
        if membership.take_late_probe() {
            health.report_late_work(now);
        }
        if health.is_verdict_due(now) {
            let previous_cause = health.get_cause();
            let delayed_paths = transport.list_delayed_paths(now);
            health.set_delayed_peers(delayed_paths.into_iter().map(|(peer, _)| peer).collect());
            let gained_count = self.protocol.as_ref().map(|protocol| protocol.count_gained_cells());
            health.record_gained_cells(now, gained_count.unwrap_or_default());
            health.update_verdict(now, &transport.get_statistics(), membership);
            membership.set_degradation(health.get_cause(), health.get_late_duration());
            match health.get_cause() {
                cause if cause == previous_cause => {}
                Some(cause) => tracing::warn!(
                    cause = cause.get_name(),
                    delay_ms = health.list_delays()[cause as usize].as_millis() as u64,
                    "this node is degraded, so other nodes take over its cells"
                ),
                None => tracing::info!("this node is no longer degraded"),
            }
        }
        let next_time = health.advance_probes(now, membership);
        if std::mem::take(&mut health.needs_disk_probe) && self.protocol.is_some() {
            self.files.schedule_write(StateFile::Observations, now);
        }
        next_time
    }

    /// Passes the monitor's messages to the transport, which sends them at `sent_at`.
    pub(super) fn send_health_messages(&mut self, sent_at: Timestamp) {
        while let Some((peer, message)) = self.context.health.poll_message(sent_at) {
            let message = RuntimeMessage::Health(message).encode();
            self.context.send_to_peer(peer, Priority::Probe, 0, &message);
        }
    }
}
