//! The constants of flow control, and the relations between them. docs/flow-control.md has the rules.

use std::time::Duration;

// Paths

/// The shortest interval between two reports to one peer.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(25);
/// An older report says nothing about the present.
pub const PATH_OBSERVATION_LIFETIME: Duration = Duration::from_secs(1);
/// Behind a queue of [`MIN_CONGESTION_DELAY`], this much loss is congestion.
pub const CONGESTION_LOSS_RATIO: f32 = 0.1;
pub const MIN_CONGESTION_DELAY: Duration = Duration::from_millis(2);
/// From this queue delay on, a path with a recent loss has no spare capacity.
pub const SPARE_CAPACITY_DELAY: Duration = Duration::from_millis(5);
/// From this queue delay on, no path has any. Background transfers slow down, and a limited rate rises
/// only slowly.
pub const SHORT_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// From this queue delay on, messages wait to share packets.
pub const LONG_QUEUE_DELAY: Duration = Duration::from_millis(40);
/// From this queue delay on, a path is overloaded even without loss.
pub const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// The same just after an outage of the path. It exceeds the queues of two switch ports.
pub const RESUMPTION_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// In bytes per second, for each peer and for each of foreground and background traffic.
pub const MIN_PACING_RATE: f32 = 1500.0;
/// However low its rate, a path carries a foreground packet this often. A longer wait would only cause
/// retransmissions, so the ingresses' windows limit the traffic below that.
pub const MAX_PACKET_INTERVAL: Duration = Duration::from_millis(150);
/// How far packets may run ahead of their rate.
pub const PACING_BURST: Duration = Duration::from_millis(20);
/// A limit ends after this long without a report.
pub const PACING_LIFETIME: Duration = Duration::from_secs(3);
/// An unfragmented message is dropped after this long in the transport's queue.
pub const MAX_MESSAGE_AGE: Duration = Duration::from_secs(1);
/// A timeout is not shortened once it is set, so it assumes no longer delay of a path than this.
pub const MAX_PATH_DELAY: Duration = Duration::from_millis(600);
/// From this many paths without spare capacity on, the cause is taken to be a shared link.
pub const MIN_DELAYED_PATHS: usize = 3;
/// They must also be one in this many measured paths, because among hundreds a few are always delayed.
pub const MEASURED_PATHS_PER_DELAYED_PATH: usize = 4;

// Background work

/// The interval of maintenance, at which the protocol reads the delays of the paths.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// In exchanges per second and node.
pub const INITIAL_BACKGROUND_RATE: f32 = 10.0;
pub const MIN_BACKGROUND_RATE: f32 = 1.0;

// Failure detection

pub const PROBE_INTERVAL: Duration = Duration::from_millis(30);
/// After this long without an answer, requests go to another replica.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_millis(60);
/// After this long without an answer, a host loses each cell for which a request waits.
pub const FAILURE_TIMEOUT: Duration = Duration::from_millis(200);
/// After this much further silence, the peer is lost, and its idle cells are taken over too.
pub const LOSS_DELAY: Duration = Duration::from_millis(800);
/// By then, gossip has reported a lost peer, unless other nodes reach it.
pub const LOSS_LIFETIME: Duration = Duration::from_secs(5);
pub const FAILED_PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// The pause after an answer from a peer that is in its rollback check.
pub const VERIFYING_PEER_PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Limits the pings to unreachable peers to 50 per second when a partition hides many.
pub const UNREACHABLE_PROBE_INTERVAL_PER_PEER: Duration = Duration::from_millis(20);
/// Below [`PEER_OBSERVATION_LIFETIME`], so that such a peer stays failed between two pings.
pub const MAX_UNREACHABLE_PROBE_INTERVAL: Duration = Duration::from_millis(1200);
/// Peers return together, so after one has returned, that limit is lifted for this long.
pub const RECOVERY_PROBE_DURATION: Duration = Duration::from_millis(400);
/// Each peer that returns makes deferrable work wait for its share of this, while the backlog is served.
pub const RECOVERY_TIME_OF_ALL_PEERS: Duration = Duration::from_secs(6);
pub const MAX_RECOVERY_TIME_PER_PEER: Duration = Duration::from_millis(250);
pub const MAX_RECOVERY_TIME: Duration = Duration::from_millis(2500);
/// After a slow answer, the next probe waits for this multiple of its delay. Otherwise the pings of
/// 300 nodes alone keep the link of a congested peer saturated.
pub const PAUSE_PER_ANSWER_DELAY: u32 = 8;
pub const MAX_PROBE_PAUSE: Duration = Duration::from_millis(800);
pub const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(300);
/// Older observations say nothing about the present.
pub const PEER_OBSERVATION_LIFETIME: Duration = Duration::from_millis(1500);
/// Each multiple of this round trip adds a timeout's base value to it.
pub const ROUND_TRIP_PER_BACKOFF_STEP: Duration = Duration::from_millis(40);
/// A longer round trip to one peer shows a pause or a stray packet, and not a full link.
pub const MAX_PING_ROUND_TRIP: Duration = Duration::from_secs(1);
pub const MAX_BACKOFF_STEPS: u32 = 5;
/// Any answer ends a silence, so this needs less margin than the timeout for one answer.
pub const ROUND_TRIPS_PER_FAILURE: u32 = 2;
pub const MAX_FAILURE_TIMEOUT: Duration = Duration::from_millis(1200);

// The load signal

/// A write passes four pairs of queues and a disk, and should take under 250 ms.
pub const TARGET_DELAY: Duration = Duration::from_millis(25);
/// The delay must exceed the target for this long. Each controller takes one step per interval.
pub const CONTROL_INTERVAL: Duration = Duration::from_millis(25);
/// The ingresses get this long to end a congestion, before a host refuses what they have sent.
pub const BURST_TOLERANCE: Duration = Duration::from_millis(150);
pub const CONGESTION_MEMORY: Duration = Duration::from_millis(400);

// The window of an ingress

/// Added in each congested interval. It keeps a minimum of 32 when the window is not the cause.
pub const CONGESTED_WINDOW_INCREMENT: u32 = 4;
/// The same while a shared link is overloaded. Each request in flight then lengthens a path's backlog.
pub const FULL_LINK_WINDOW_INCREMENT: u32 = 1;
/// The fraction that an interval removes at an infinite delay. At twice the target it is half.
pub const MAX_WINDOW_DECREASE: f32 = 0.125;
pub const INITIAL_WINDOW_SIZE: u32 = 64;
/// The window grows slowly for this many intervals after congestion.
pub const SLOW_GROWTH_INTERVALS: u32 = 40;
/// Fewer congested hosts limit only their own cells, through credits.
pub const MIN_CONGESTED_HOSTS: u32 = 3;
/// The hosts are judged on at least this many answers. With slow handlers, an interval has fewer.
pub const ANSWERS_PER_SAMPLE: u32 = 8;
pub const MAX_SAMPLE_INTERVALS: u32 = 10;
/// The minimum while every host is congested. Longer queues there would cause retransmissions.
pub const MIN_WINDOW_SIZE: u32 = 12;

// Admission at an ingress

/// A call that waits for a credit is refused after this long, if its host or this node is overloaded.
pub const MAX_CREDIT_WAIT: Duration = Duration::from_millis(200);
/// A cell's turn releases its waiting requests up to this cost, so that they share one proposal.
pub const MAX_BATCH_COST: u32 = 128;
/// During overload, a cell's answers arrive in batches that are up to this far apart.
pub const OVERLOAD_STALL_TIMEOUT: Duration = Duration::from_millis(1200);
/// A request leaves the window after this long, so that unavailable cells cannot fill it.
pub const MAX_WINDOW_AGE: Duration = Duration::from_millis(400);
/// With many cells, most have had no service from one ingress. Refusals count as usage up to this
/// value, which tells a flood from a quiet cell and does not starve a busy one.
pub const MAX_REFUSAL_USAGE: u32 = 3;
/// During overload, this many windows of cells may wait.
pub const MAX_WAITING_WINDOWS: usize = 4;
/// The calls without a message ID all have the sender 0, which counts as this many senders.
pub const ANONYMOUS_SENDER_COUNT: u32 = 32;
/// Large requests to idle cells are ranked as small ones, up to one part in this many of all cost.
/// Otherwise they would never be sent while small ones wait.
pub const LARGE_REQUEST_SHARE_DIVISOR: u32 = 4;
/// A request that has used half of its timeout is not sent with less than this left for the answer.
pub const MIN_ANSWER_TIME: Duration = Duration::from_millis(250);
/// A queue that has not been empty for this long holds an overload, and not a burst.
pub const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// Refusals empty the queue for moments, so an overload ends only once it has been empty this long.
pub const MIN_IDLE_DURATION: Duration = Duration::from_millis(300);
/// During overload, a cell's queue takes further calls until its first has waited this long.
pub const MAX_CELL_WAIT: Duration = Duration::from_millis(200);
/// The same for a flow that its host limits, at any time. Credits release no batches.
pub const MAX_LIMITED_CELL_WAIT: Duration = Duration::from_millis(100);
/// During overload, all queues together hold as many calls as were answered in this time.
pub const MAX_INGRESS_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// That leaves request memory, and a binary connection's tags, to quiet cells.
pub const MAX_WAITING_CALLS: usize = 3000;
/// A cell within its fair share may have this many waiting calls even if the queues are full.
pub const RESERVED_CALLS_PER_CELL: usize = 8;
/// The longer an overload has lasted, the later clients retry.
pub const BUSY_TIME_PER_RETRY_DELAY: u32 = 8;

// Flows and credits

/// A cell is stalled if it has answered none of its requests for this long.
pub const FLOW_STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// A stalled cell gets one more request at this interval, because those in flight may be the cause.
pub const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// While the host has spare capacity, this many answers add a credit.
pub const ANSWERS_PER_NEW_CREDIT: u32 = 4;
/// The requests that a new flow may have in flight without credits. As in the slow start of TCP,
/// answers raise the limit.
pub const INITIAL_OPEN_LIMIT: usize = 32;
/// Committed work may exceed that limit by this many requests.
pub const COMMITTED_RESERVE: usize = 64;
/// After this many stream heads, the oldest request has a turn. It may belong to no stream.
pub const MAX_CONSECUTIVE_HEADS: u8 = 3;
/// After the failure of a request in the `HeadWindow`, it is closed for this long.
pub const HEAD_WINDOW_PAUSE: Duration = Duration::from_secs(1);

// Retransmission of requests

pub const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(30);
pub const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Below this utilization, an ingress repeats a request as soon as its answer is overdue.
pub const MAX_EARLY_COPY_UTILIZATION: f32 = 0.35;
/// A write takes a round trip to its host and one to the followers, and a sync.
pub const ROUND_TRIPS_PER_ANSWER: u32 = 3;
/// The longest interval between two copies of a request that its destination already holds.
pub const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The same under congestion. Only such a copy replaces a lost reply, so it counts toward a failover.
pub const MAX_SCALED_CHECK_INTERVAL: Duration = Duration::from_millis(800);
/// The pause after every replica has been tried.
pub const EXHAUSTION_DELAY: Duration = Duration::from_millis(50);
/// A cell whose host is silent may still answer through a relay. It is stalled after this long.
pub const FAILOVER_STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// The pause before another copy goes to a host that has a backlog.
pub const BUSY_HOST_DELAY: Duration = Duration::from_millis(300);
/// From this age on, a request's retries and searches count against the retry budget.
pub const SLOW_REQUEST_AGE: Duration = Duration::from_millis(300);
/// The budget allows a burst of 1,000 messages, then 100 per second and two per answer.
pub const RETRY_COST: Duration = Duration::from_millis(10);
pub const MAX_RETRY_DEBT: Duration = Duration::from_secs(10);
/// Searches are charged even beyond the budget. Without a bound, those of a partition would block
/// all retries for long after its end. Sends may use half of it, and so go before calls.
pub const MAX_RETRY_BUDGET_EXCESS: Duration = Duration::from_millis(200);
pub const RETRIES_PER_ANSWER: u32 = 2;
/// The time without any answer after which a request avoids its destination and searches further.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_millis(1000);

// Cells without a majority

pub const SUSPENSION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A cell may have moved, or may have a majority that this node cannot see. So the requests take
/// turns at a further attempt, which together send 50 messages per second.
pub const ATTEMPT_INTERVAL_PER_MESSAGE: Duration = Duration::from_millis(20);
/// Half of the initial window, so that the backlog of an outage leaves room for new requests.
pub const MAX_RESUMED_REQUESTS: usize = 32;
/// This many may exceed the window, which attempts at cells without a majority can keep full.
pub const MIN_RESUMED_REQUESTS: usize = 8;
/// Admission counts no usage for a subscription's read. This ranks it after the calls of quiet cells.
pub const SUBSCRIPTION_READ_USAGE: u32 = 3;
/// A resumed request counts against that limit for this long at most.
pub const RESUMPTION_TIMEOUT: Duration = Duration::from_millis(200);
pub const RESERVED_BACKLOG_PER_CELL: usize = 16;
pub const NO_MAJORITY_RETRY_DELAY_MS: u32 = 800;

// Admission at a host

/// With a longer queue, a host would run only requests whose answers come too late.
pub const MAX_HOST_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// A queue of this length holds a flood, and not a few concurrent callers of a slow handler. It gets
/// a lower limit, because the ingresses repeat each request that waits for long.
pub const FLOOD_QUEUE_LENGTH: usize = 64;
pub const MAX_FLOOD_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// Limits the effect of a pause of the process on the mean service time.
pub const MAX_SERVICE_TIME_SAMPLE: Duration = Duration::from_millis(500);
pub const MIN_CREDIT_DELAY_MS: u16 = 4;
pub const MAX_CREDIT_DELAY_MS: u16 = 1000;

// Proxies

/// A batch stays open for this fraction of the host's latency, so fast disks keep a low latency.
pub const LATENCY_PER_BATCH_DELAY: u32 = 5;
pub const MAX_PROXY_BATCH_DELAY: Duration = Duration::from_millis(15);
/// The window holds what the host has answered in this time, which bounds the delay in its queue.
pub const PROXY_WINDOW_DURATION: Duration = Duration::from_millis(200);
pub const MIN_PROXY_WINDOW_SIZE: usize = 64;
/// A request without a reply after this long may be lost, with no later one to reveal that.
pub const PROXY_REPLY_TIMEOUT: Duration = Duration::from_millis(300);
/// A host that has answered nothing for this long gets pings.
pub const PROXY_PROBE_DELAY: Duration = Duration::from_millis(100);
/// How long a request is remembered. It covers the ingress's first retransmissions.
pub const PROXY_HISTORY_DURATION: Duration = Duration::from_millis(600);
/// Ordered requests may wait this much longer before they count as a flood, and cause credit delays.
pub const EXTRA_ORDERED_DELAY: Duration = Duration::from_millis(850);

// Relations

/// Asserts that each duration is shorter than the next.
macro_rules! assert_ascending {
    ($($duration:expr),+) => {
        const _: () = {
            let (durations, mut index) = ([$($duration),+], 1);
            while index < durations.len() {
                assert!(durations[index - 1].as_micros() < durations[index].as_micros());
                index += 1;
            }
        };
    };
}

// As a queue grows, background work yields first, and live traffic is limited last.
assert_ascending!(
    MIN_CONGESTION_DELAY,
    SPARE_CAPACITY_DELAY,
    SHORT_QUEUE_DELAY,
    LONG_QUEUE_DELAY,
    RESUMPTION_QUEUE_DELAY,
    OVERLOAD_QUEUE_DELAY
);
// The protocol sees each measurement, and a limit outlasts the measurement that caused it.
assert_ascending!(
    REPORT_INTERVAL,
    MAINTENANCE_INTERVAL,
    PATH_OBSERVATION_LIFETIME,
    PACING_LIFETIME
);
// At the lowest rate, a full packet with its headers does not make the next message expire.
const _: () = assert!(
    1520.0 / MIN_PACING_RATE <= (MAX_MESSAGE_AGE.as_secs_f32() + PACING_BURST.as_secs_f32())
);
// One wait for a path does not make a request slow.
assert_ascending!(LONG_QUEUE_DELAY, MAX_PACKET_INTERVAL, MAX_RETRANSMISSION_TIMEOUT);
// One lost ping raises no suspicion, and a suspicion precedes a failure.
assert_ascending!(PROBE_INTERVAL, SUSPICION_TIMEOUT, FAILURE_TIMEOUT, MAX_FAILURE_TIMEOUT);
// A peer keeps its state between two pings.
assert_ascending!(FAILED_PROBE_INTERVAL, MAX_UNREACHABLE_PROBE_INTERVAL, PEER_OBSERVATION_LIFETIME);
assert_ascending!(HEALTH_CHECK_INTERVAL.saturating_add(MAX_PROBE_PAUSE), PEER_OBSERVATION_LIFETIME);
// A lost request is repeated before it counts against the retry budget, leaves the window, or is
// sent elsewhere.
assert_ascending!(
    MIN_RETRANSMISSION_TIMEOUT,
    MAX_RETRANSMISSION_TIMEOUT,
    SLOW_REQUEST_AGE,
    MAX_WINDOW_AGE,
    PROGRESS_TIMEOUT
);
assert_ascending!(MAX_CHECK_INTERVAL, MAX_SCALED_CHECK_INTERVAL, PROGRESS_TIMEOUT);
// One lost request does not stall a flow, and a stalled flow's probe has time to be answered.
assert_ascending!(
    MAX_RETRANSMISSION_TIMEOUT,
    FLOW_STALL_TIMEOUT,
    OVERLOAD_STALL_TIMEOUT,
    STALL_PROBE_INTERVAL
);
// The windows react before a host refuses, and a host refuses a flood before an ingress repeats it.
assert_ascending!(CONTROL_INTERVAL, BURST_TOLERANCE, CONGESTION_MEMORY, MAX_BURST_DURATION);
assert_ascending!(MAX_FLOOD_QUEUE_DELAY, MAX_RETRANSMISSION_TIMEOUT, MAX_HOST_QUEUE_DELAY);
// However the paths are delayed, a request is repeated within the 5 s of a failover.
assert_ascending!(
    MAX_RETRANSMISSION_TIMEOUT
        .saturating_mul(1 + MAX_BACKOFF_STEPS)
        .saturating_add(MAX_PATH_DELAY.saturating_mul(4)),
    Duration::from_secs(4)
);
// A proxy still knows a request when it reports its loss.
assert_ascending!(
    MAX_PROXY_BATCH_DELAY,
    PROXY_PROBE_DELAY,
    PROXY_REPLY_TIMEOUT,
    PROXY_HISTORY_DURATION
);
// A window that is not the cause of a congestion settles between its bounds.
const _: () = {
    let settled_size = (CONGESTED_WINDOW_INCREMENT as f32 / MAX_WINDOW_DECREASE) as u32;
    assert!(MIN_WINDOW_SIZE < settled_size && settled_size < INITIAL_WINDOW_SIZE);
};
// The backlog of an outage leaves half of a window to new requests.
const _: () = assert!(
    MIN_RESUMED_REQUESTS < MAX_RESUMED_REQUESTS
        && 2 * MAX_RESUMED_REQUESTS <= INITIAL_WINDOW_SIZE as usize
);
const _: () = assert!(INITIAL_OPEN_LIMIT <= MAX_BATCH_COST as usize);
