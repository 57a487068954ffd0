//! Delays the packets of chosen boards in a thread, because many kernels lack `netem`.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Namespace;
use crate::network::MTU_BYTES;
use crate::tun_device::{IP_HEADER_BYTES, create_tun_device, get_addresses, raise_thread_priority};

pub(crate) const DELAY_DEVICE: &str = "delay";
/// Over 100 boards' full links for 200 ms. Further packets are dropped.
const MAX_QUEUE_LENGTH: usize = 200_000;

/// The delay of each address's packets, in both directions.
pub(crate) type Delays = Arc<Mutex<HashMap<[u8; 4], RangeInclusive<Duration>>>>;

/// The thread runs until the process exits.
pub(crate) fn start_delay_thread(router: &Namespace) -> Result<Delays> {
    let (device, delays) = (create_tun_device(router, DELAY_DEVICE)?, Delays::default());
    let thread_delays = delays.clone();
    std::thread::spawn(move || delay_packets(&device, &thread_delays));
    Ok(delays)
}

fn delay_packets(mut device: &File, delays: &Delays) {
    raise_thread_priority();
    let (mut queue, mut packet) =
        (BinaryHeap::<Reverse<(Instant, Vec<u8>)>>::new(), [0; MTU_BYTES]);
    loop {
        let timeout = queue.peek().map(|entry| entry.0.0.saturating_duration_since(Instant::now()));
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let _ = poll(&mut [PollFd::new(&device, PollFlags::IN)], timeout.as_ref());
        while let Ok(length @ IP_HEADER_BYTES..) = device.read(&mut packet) {
            let delays = delays.lock().expect("no holder of the lock panics");
            let ranges =
                get_addresses(&packet).into_iter().filter_map(|address| delays.get(&address));
            let delay: Duration = ranges.map(|range| rand::random_range(range.clone())).sum();
            if queue.len() < MAX_QUEUE_LENGTH {
                queue.push(Reverse((Instant::now() + delay, packet[..length].to_vec())));
            }
        }
        while let Some(Reverse((_, packet))) =
            queue.peek().filter(|entry| entry.0.0 <= Instant::now())
        {
            let _ = device.write(packet);
            queue.pop();
        }
    }
}
