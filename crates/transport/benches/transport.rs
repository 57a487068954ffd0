//! Measures CPU time and memory directly, and latency and throughput on the simulated network.

#[path = "../tests/transport/network.rs"]
mod network;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cellswarm_transport::Transport;
use cellswarm_types::{Priority, Timestamp};
use network::*;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static ALLOCATION_COUNT: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: each call is forwarded unchanged to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed);
        ALLOCATION_COUNT.fetch_add(1, Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Node 0 and its peers, connected without the cost of a simulated link.
struct DirectNetwork {
    transports: Vec<Transport>,
    policy: RecordingPolicy,
    datagram: Vec<u8>,
}

impl DirectNetwork {
    fn deliver_messages(&mut self, source: usize, destination: usize, message: &[u8], count: u32) {
        for _ in 0..count {
            self.transports[source]
                .send_message(Timestamp(0), get_replica(destination), Priority::Live, 0, message)
                .unwrap();
        }
        while self.forward_packet(source, destination) || self.forward_packet(destination, source) {
        }
    }

    fn forward_packet(&mut self, source: usize, destination: usize) -> bool {
        let (Self { transports, policy, datagram }, now) = (self, Timestamp(0));
        let has_packet = transports[source].poll_transmit(now, datagram, policy).is_some();
        if has_packet {
            let received = transports[destination].handle_datagram(
                now,
                now,
                get_address(source),
                datagram,
                policy,
            );
            std::hint::black_box(received.map(Iterator::count));
        }
        has_packet
    }
}

fn measure_cpu_and_memory(peer_count: usize) {
    let transports =
        (0..=peer_count).map(|index| Transport::new(get_replica(index), KEY, rand::random()));
    let (policy, datagram) = Default::default();
    let mut network = DirectNetwork { transports: transports.collect(), policy, datagram };
    let start = Instant::now();
    for peer in 1..=peer_count {
        network.transports[0].set_peer_address(get_replica(peer), get_address(peer));
        network.deliver_messages(0, peer, &[0], 1);
    }
    println!(
        "{peer_count} peers, both ends: handshake {:.0?}",
        start.elapsed() / peer_count as u32
    );
    for (length, count) in [(100, 1), (100, 14), (1400, 1), (16_000, 1)] {
        const ROUND_COUNT: usize = 2000;
        let message = vec![0; length];
        let mut runs = [(); 15].map(|()| {
            let (start, initial_count) = (Instant::now(), ALLOCATION_COUNT.load(Relaxed));
            for round in 0..ROUND_COUNT {
                network.deliver_messages(0, 1 + round % peer_count, &message, count);
            }
            let allocation_count = ALLOCATION_COUNT.load(Relaxed) - initial_count;
            (start.elapsed() / ROUND_COUNT as u32, allocation_count)
        });
        runs.sort();
        let (duration, allocation_count) = runs[runs.len() / 2];
        let allocation_rate = allocation_count as f64 / ROUND_COUNT as f64;
        println!("  {count} x {length} bytes: {duration:.2?}, {allocation_rate:.2} allocations");
    }
    for peer in 1..=peer_count {
        network.deliver_messages(peer, 0, &[0; 2000], 1);
    }
    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    network.transports.swap_remove(0);
    let freed_bytes = initial_bytes - ALLOCATED_BYTES.load(Relaxed);
    println!("  idle memory: {} bytes per peer", freed_bytes / peer_count);
}

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}")
}

fn measure_transfers(name: &str, link: Link, priority: Priority, length: usize) {
    let mut network = Network::new(2, link, 1);
    let count = (50_000_000 / length).min(3000);
    let latencies = Vec::from_iter((0..count).map(|_| {
        network.run_for(SECOND);
        let number = network.try_send_message(0, 1, priority, length).unwrap();
        network.wait_for_delivery(number).unwrap()
    }));
    let byte_ratio = network.get_statistics(0).sent_bytes as f64 / (count * length) as f64;
    let percentiles = format_percentiles(latencies);
    println!("{name}, {priority:?}, {length} bytes: {percentiles}, {byte_ratio:.3} x bytes sent");
}

/// One node receives a live message each millisecond, and a backlog of background transfers.
fn measure_contention(sender_count: usize, background_length: usize, live_percent: usize) {
    let mut network = Network::new(sender_count + 2, BOARD_LINK, 1);
    network.deliver_message(1, 0, 2000).unwrap();
    let total_bytes = (sender_count * 1_000_000).min(6_400_000);
    for index in 0..(total_bytes / background_length).max(sender_count) {
        let source = 2 + index % sender_count;
        network.try_send_message(source, 0, Priority::Background, background_length).unwrap();
    }
    let numbers = Vec::from_iter((0..5000).map(|_| {
        network.run_for(MILLISECOND);
        network.send_live_message(1, 0, 1250 * live_percent / 100 - 65)
    }));
    let statistics = network.get_statistics(0);
    let link_percent = (statistics.received_bytes + 42 * statistics.received_packets) / 62_500;
    network.run_for(SECOND);
    let latencies =
        Vec::from_iter(numbers.iter().filter_map(|&number| network.get_latency(number)));
    println!(
        "{sender_count} senders of {background_length} bytes, live {live_percent}%: \
         link {link_percent}% used, {} of 5000 lost, {}",
        numbers.len() - latencies.len(),
        format_percentiles(latencies),
    );
}

fn main() {
    measure_cpu_and_memory(4);
    measure_cpu_and_memory(1000);
    for length in [2000, 16_000, 64_000, 1_000_000] {
        measure_transfers("board", BOARD_LINK, Priority::Live, length);
    }
    measure_transfers("board", BOARD_LINK, Priority::Background, 1_000_000);
    measure_transfers("10% faults", FAULTY_LINK, Priority::Live, 16_000);
    let fast_link = Link { megabits_per_second: 10_000, delay: MILLISECOND / 20, ..LOSSLESS_LINK };
    let delayed_link = Link { delay: 10 * MILLISECOND, ..BOARD_LINK };
    for priority in [Priority::Live, Priority::Background] {
        measure_transfers("10 Gbit/s", fast_link, priority, 1_000_000);
        measure_transfers("20 ms round trip", delayed_link, priority, 1_000_000);
    }
    for (sender_count, length, live_percent) in [
        (4, 16_000, 50),
        (4, 16_000, 90),
        (40, 16_000, 50),
        (40, 16_000, 90),
        (40, 2000, 50),
        (250, 16_000, 50),
        (250, 64_000, 50),
    ] {
        measure_contention(sender_count, length, live_percent);
    }
}
