//! The intervals and timeouts of floating addresses, and their relations.

use std::time::Duration;

/// The longest time between two calls of [`crate::Election::advance`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A standby takes over at most this plus [`PROBE_TIMEOUT`] after the holder fails.
pub const STANDBY_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The transport repeats a probe six times within it, so packet loss alone causes no takeover.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// A node that is no standby probes at this interval times its rank, in case no standby can serve.
pub const PROBE_INTERVAL_PER_RANK: Duration = Duration::from_secs(2);
/// A holder probes one random member this often, to notice that it is cut off.
pub const ISOLATION_PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// An older probe result or quorum check does not justify a takeover.
pub const MAX_EVIDENCE_AGE: Duration = Duration::from_millis(1500);
/// A node holds no address for this long after it starts, stalls or loses its quorum, so a node in
/// a crash loop does not disconnect devices again and again.
pub const HOLD_DOWN_DURATION: Duration = Duration::from_secs(3);
/// A node that leaves releases an address after this time even if no standby has taken it.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that is cut off keeps its addresses for at most this long while TCP repeats its last data.
/// That covers six retransmissions.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(13);
/// The kernel removes an address that is not renewed, as when the process is killed or paused.
pub const ADDRESS_LIFETIME: Duration = Duration::from_secs(2);
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(400);
/// The delays between the announcements of a move. Linux answers one tickle ACK in 500 ms.
pub const ANNOUNCEMENT_DELAYS_MS: [u64; 4] = [100, 500, 1000, 2000];
/// Corrects a device that missed the announcements of a move.
pub const IDLE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);

const _: () = {
    assert!(4 * RENEWAL_INTERVAL.as_millis() <= ADDRESS_LIFETIME.as_millis());
    assert!(
        STANDBY_PROBE_INTERVAL.as_millis() + PROBE_TIMEOUT.as_millis()
            < MAX_EVIDENCE_AGE.as_millis()
    );
};
