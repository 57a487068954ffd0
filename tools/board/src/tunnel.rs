//! Carries IP packets between the routers of several machines, over TCP, which adds no loss.
//!
//! Virtual networks limit packets per second long before bytes per second, so a machine sends one
//! batch to each of its peers per [`BATCH_PERIOD`]. The machines form a grid, and only those of one
//! row or column are peers. A packet therefore waits for at most two batches, however many machines
//! there are, and 64 machines have 14 peers each.

mod control;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::net::sockopt::{Timeout, set_socket_timeout};

pub use self::control::TunnelMeasurement;
use self::control::{ControlState, is_control_packet};
use crate::network::{MTU_BYTES, get_client_address};
use crate::tun_device::{IP_HEADER_BYTES, create_tun_device, get_addresses, raise_thread_priority};
use crate::{Namespace, NetworkLayout, get_board_address};

const TUNNEL_DEVICE: &str = "tunnel";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(200);
const BATCH_PERIOD: Duration = Duration::from_millis(2);
/// Sending one batch takes about 100 µs on a VM, and the thread also reads the packets.
const MAX_PEERS_PER_THREAD: usize = 7;
/// Up to this number, all machines are in one row.
const MAX_SINGLE_ROW_LENGTH: usize = MAX_PEERS_PER_THREAD + 1;
const BUFFER_BYTES: usize = 64 << 10;
/// IP packets beyond it are dropped and counted.
const MAX_BATCH_BYTES: usize = 16 << 20;

pub struct Tunnel {
    machine_index: usize,
    machine_count: usize,
    device: File,
    /// The machine of each board and client.
    machines_by_address: HashMap<[u8; 4], usize>,
    /// The unsent packets, by the index of the peer.
    batches: BTreeMap<usize, Mutex<Vec<u8>>>,
    control: Mutex<ControlState>,
}

/// Returns the peer of `source` that is `destination` or one of its peers. The last row may be short.
fn select_next_hop(source: usize, destination: usize, machine_count: usize) -> usize {
    let row_length = match machine_count {
        ..=MAX_SINGLE_ROW_LENGTH => machine_count,
        _ => (machine_count - 1).isqrt() + 1,
    };
    let get_index =
        |row_of: usize, column_of: usize| row_of - row_of % row_length + column_of % row_length;
    match get_index(source, destination) {
        index if index == source => destination,
        index if index < machine_count => index,
        _ => get_index(destination, source),
    }
}

/// Connects to this machine's peers. The threads run until the process exits.
pub(crate) fn start_tunnel(router: &Namespace, layout: &NetworkLayout) -> Result<Arc<Tunnel>> {
    let (machine_index, machine_count) = (layout.machine_index, layout.count_machines());
    let device = create_tun_device(router, TUNNEL_DEVICE)?;
    router.run_batch("ip", &format!("route add default dev {TUNNEL_DEVICE}\n"))?;
    let own_address = layout.machine_addresses[machine_index];
    let listener = TcpListener::bind(own_address)
        .with_context(|| format!("cannot listen on the machine address {own_address}"))?;
    set_socket_timeout(&listener, Timeout::Recv, Some(CONNECT_TIMEOUT))?;
    let list_addresses = |index| {
        let addresses =
            layout.list_boards(index).map(get_board_address).chain([get_client_address(index)]);
        addresses.map(move |address| (address.octets(), index))
    };
    let peers = (0..machine_count).filter(|&index| {
        index != machine_index && select_next_hop(machine_index, index, machine_count) == index
    });
    let tunnel = Arc::new(Tunnel {
        machine_index,
        machine_count,
        device,
        machines_by_address: (0..machine_count).flat_map(list_addresses).collect(),
        batches: peers.map(|index| (index, Mutex::default())).collect(),
        control: Mutex::default(),
    });
    let connect_to_peer =
        |&index: &usize| Ok((index, connect_to_machine(layout.machine_addresses[index])?));
    let mut streams = tunnel.batches.keys().map(connect_to_peer).collect::<Result<Vec<_>>>()?;
    for _ in 0..streams.len() {
        let (stream, tunnel) =
            (listener.accept().context("a machine did not connect")?.0, tunnel.clone());
        stream.set_read_timeout(None)?;
        spawn(move || {
            let _ = tunnel.receive_packets(stream);
            tunnel.record_closed_connection();
        });
    }
    let thread_count = streams.len().div_ceil(MAX_PEERS_PER_THREAD);
    for remaining_count in (1..=thread_count).rev() {
        let thread_streams = streams.split_off(streams.len() - streams.len() / remaining_count);
        let (tunnel, reads_device) = (tunnel.clone(), remaining_count == 1);
        spawn(move || tunnel.send_batches(thread_streams, reads_device));
    }
    let probing_tunnel = tunnel.clone();
    spawn(move || probing_tunnel.send_probes());
    Ok(tunnel)
}

fn connect_to_machine(address: SocketAddr) -> Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    let stream = loop {
        match TcpStream::connect_timeout(&address, CONNECT_TIMEOUT) {
            Err(_) if Instant::now() < deadline => sleep(CONNECT_RETRY_DELAY),
            result => {
                break result.with_context(|| format!("cannot reach the machine {address}"))?;
            }
        }
    };
    stream.set_nodelay(true)?;
    Ok(stream)
}

impl Tunnel {
    fn route_packet(&self, packet: &[u8]) {
        let [_, destination] = get_addresses(packet);
        let Some(&machine_index) = self.machines_by_address.get(&destination) else { return };
        if machine_index != self.machine_index {
            let peer = select_next_hop(self.machine_index, machine_index, self.machine_count);
            let mut batch = self.batches[&peer].lock().expect("no holder of the lock panics");
            if batch.len() < MAX_BATCH_BYTES || is_control_packet(packet) {
                return batch.extend_from_slice(packet);
            }
            drop(batch);
            self.lock_control().measurement.dropped_count += 1;
        } else if is_control_packet(packet) {
            self.handle_control_packet(packet);
        } else {
            let _ = (&self.device).write(packet);
        }
    }

    /// One thread reads the device, so that packets keep their order. Write errors are ignored: a
    /// machine that has exited is silent, as its boards are.
    fn send_batches(&self, streams: Vec<(usize, TcpStream)>, reads_device: bool) {
        raise_thread_priority();
        let (mut packet, mut batch) = ([0; MTU_BYTES], Vec::new());
        let (interval, mut send_time) = (BATCH_PERIOD / streams.len() as u32, Instant::now());
        for (peer, stream) in streams.iter().cycle() {
            while reads_device
                && let Ok(length @ IP_HEADER_BYTES..) = (&self.device).read(&mut packet)
            {
                // An address of this machine arrives here only if it has no route.
                if self.machines_by_address.get(&get_addresses(&packet)[1])
                    != Some(&self.machine_index)
                {
                    self.route_packet(&packet[..length]);
                }
            }
            std::mem::swap(
                &mut *self.batches[peer].lock().expect("no holder of the lock panics"),
                &mut batch,
            );
            let _ = (&*stream).write_all(&batch);
            batch.clear();
            send_time = (send_time + interval).max(Instant::now() - interval);
            sleep(send_time.saturating_duration_since(Instant::now()));
        }
    }

    /// The total length in each IPv4 header delimits the packets.
    fn receive_packets(&self, stream: TcpStream) -> io::Result<()> {
        raise_thread_priority();
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, stream);
        let mut packet = [0; MTU_BYTES];
        loop {
            reader.read_exact(&mut packet[..IP_HEADER_BYTES])?;
            let length = usize::from(u16::from_be_bytes([packet[2], packet[3]]));
            let payload =
                packet.get_mut(IP_HEADER_BYTES..length).ok_or(io::ErrorKind::InvalidData)?;
            reader.read_exact(payload)?;
            self.route_packet(&packet[..length]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_machine_reaches_every_other_through_at_most_one_mutual_peer() {
        for count in 2..=70 {
            let is_peer =
                |left, right| left != right && select_next_hop(left, right, count) == right;
            for source in 0..count {
                for destination in (0..count).filter(|&destination| destination != source) {
                    let hop = select_next_hop(source, destination, count);
                    assert!(hop < count && is_peer(source, hop) && is_peer(hop, source));
                    assert!(hop == destination || is_peer(hop, destination));
                }
                let peer_count = (0..count).filter(|&other| is_peer(source, other)).count();
                assert!(peer_count <= 7.max(2 * count.isqrt()), "{peer_count} of {count}");
            }
        }
    }
}
