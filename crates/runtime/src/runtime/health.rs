//! Connects the health monitor to the transport, the disk and gossip.

use std::time::Duration;

use cellswarm_types::flow_control::MIN_DELAYED_PATHS;
use cellswarm_types::{Engine, Priority, Timestamp};

use super::Runtime;
use crate::StateFile;
use crate::context::Context;
use crate::health::BatchSample;
use crate::message::RuntimeMessage;

impl<E: Engine> Runtime<E> {
    /// Reports the CPU time of the process and its children since any fixed instant. Call it about
    /// twice a second.
    pub fn record_cpu_time(&mut self, total: Duration) {
        self.context.health.record_cpu_time(self.context.local.now, total);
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
            if transport.list_delayed_paths(now).len() >= MIN_DELAYED_PATHS {
                health.report_full_link(now);
            }
            health.update_verdict(now, transport.get_statistics().received_bytes, membership);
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
        for (peer, message) in std::mem::take(&mut self.context.health.messages) {
            let message = RuntimeMessage::Health(message).encode();
            self.context.send_to_peer(peer, Priority::Probe, 0, &message);
        }
        next_time
    }
}
