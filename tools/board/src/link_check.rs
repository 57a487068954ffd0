//! Verifies that the link limits are in force: every link's configuration is read back, and one
//! link's rate, loss and MTU are measured with UDP traffic. Call it before the boards have traffic.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt::{ip_mtu, set_socket_recv_buffer_size_force};
use serde::{Deserialize, Serialize};

use crate::network::{FRAME_OVERHEAD_BYTES, LOSS_PERCENT, MTU_BYTES, get_client_address};
use crate::{LINK_BITS_PER_SECOND, Namespace, Network, get_board_address, get_monotonic_ns};

const IP_AND_UDP_HEADER_BYTES: usize = 28;
const ETHERNET_HEADER_BYTES: usize = 14;
const RECEIVE_BUFFER_BYTES: usize = 32 << 20;
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(200);
const BURST_COUNT: usize = 100;
const BURST_INTERVAL: Duration = Duration::from_millis(10);
/// 37 Mbit/s in full frames.
const RATE_BURST_PACKETS: usize = 30;
/// 3 Mbit/s in minimal frames.
const LOSS_BURST_PACKETS: usize = 50;
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// The time for which the last probe is awaited.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkMeasurement {
    pub send_mbit_per_second: f64,
    pub receive_mbit_per_second: f64,
    pub loss_percent: f64,
}

pub fn verify_links(network: &Network) -> Result<LinkMeasurement> {
    network.verify_rate_limits()?;
    let (&index, _) = network.boards.first_key_value().context("there is no board")?;
    let ProbeSockets([board, client]) = ProbeSockets::connect(network, index)?;
    let mtu = ip_mtu(&board)? as usize;
    ensure!(mtu == MTU_BYTES, "the MTU is {mtu}, expected {MTU_BYTES}");
    let measurement = LinkMeasurement {
        send_mbit_per_second: measure_rate(&board, &client, RATE_BURST_PACKETS)?,
        receive_mbit_per_second: measure_rate(&client, &board, RATE_BURST_PACKETS)?,
        loss_percent: measure_loss(&board, &client)?.midpoint(measure_loss(&client, &board)?),
    };
    let rate = measurement.send_mbit_per_second.max(measurement.receive_mbit_per_second);
    // 0.5 percentage points are five standard deviations of the measured loss.
    ensure!(
        rate * 1e6 <= LINK_BITS_PER_SECOND as f64 * 1.02
            && (measurement.loss_percent - f64::from(LOSS_PERCENT)).abs() <= 0.5,
        "measured {measurement:?}, expected {LINK_BITS_PER_SECOND} bit/s and {LOSS_PERCENT}% loss"
    );
    Ok(measurement)
}

impl Network {
    /// Reads back the configuration of every board's link. The boards may have traffic.
    pub fn verify_rate_limits(&self) -> Result<()> {
        verify_device_rates(&self.router, self.boards.len())?;
        self.boards.values().try_for_each(|board| verify_device_rates(board, 1))
    }
}

fn verify_device_rates(namespace: &Namespace, expected_count: usize) -> Result<()> {
    let rate = format!("rate {}Mbit", LINK_BITS_PER_SECOND / 1_000_000);
    let output = namespace.run_tool(&["tc", "qdisc", "show"], "")?;
    let is_link = |line: &&str| line.contains("dev board") || line.contains("dev eth0");
    let count = output.lines().filter(is_link).filter(|line| line.contains(&rate)).count();
    ensure!(count == expected_count, "{count} devices have `{rate}`, expected {expected_count}");
    Ok(())
}

/// Returns the measured Mbit/s of the uplinks between two of this machine's boards, times the number
/// of machines. Fails if that exceeds `bits_per_second`.
pub fn verify_uplink(network: &Network, boards: [usize; 2], bits_per_second: u64) -> Result<f64> {
    let machine_count = network.layout.count_machines() as u64;
    let offered_rate = 2 * bits_per_second / machine_count;
    boards.iter().try_for_each(|&index| network.set_board_link_rate(index, 2 * offered_rate))?;
    let ProbeSockets([sender, receiver]) = ProbeSockets::connect_hosts(
        boards.map(|index| (&network.boards[&index], get_board_address(index))),
    )?;
    let burst_packets = offered_rate as f64 * BURST_INTERVAL.as_secs_f64() / (8 * MTU_BYTES) as f64;
    let rate =
        measure_rate(&sender, &receiver, burst_packets.ceil() as usize)? * machine_count as f64;
    boards
        .iter()
        .try_for_each(|&index| network.set_board_link_rate(index, LINK_BITS_PER_SECOND))?;
    // The first three frames are a burst.
    let limit =
        (1.02 * bits_per_second as f64 + (3 * 8 * MTU_BYTES as u64 * machine_count) as f64) / 1e6;
    ensure!(
        rate > 0.0 && rate <= limit,
        "an uplink of {bits_per_second} bit/s carried {rate:.2} Mbit/s"
    );
    Ok(rate)
}

/// Two connected UDP sockets.
pub struct ProbeSockets([UdpSocket; 2]);

impl ProbeSockets {
    /// Connects one of this machine's boards to the client namespace.
    pub fn connect(network: &Network, board_index: usize) -> Result<Self> {
        Self::connect_hosts([
            (&network.boards[&board_index], get_board_address(board_index)),
            (&network.client, get_client_address(network.layout.machine_index)),
        ])
    }

    fn connect_hosts(hosts: [(&Namespace, Ipv4Addr); 2]) -> Result<Self> {
        let [first, second] = hosts.map(|(namespace, address)| {
            namespace.call_function(move || {
                let socket = UdpSocket::bind((address, 0))?;
                set_socket_recv_buffer_size_force(&socket, RECEIVE_BUFFER_BYTES)?;
                socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
                Ok(socket)
            })
        });
        let (first, second) = (first?, second?);
        first.connect(second.local_addr()?)?;
        second.connect(first.local_addr()?)?;
        Ok(Self([first, second]))
    }

    /// Sends `count` IP packets of `packet_bytes` each way, and returns the delays of those that arrive.
    pub fn measure_delays(&self, packet_bytes: usize, count: usize) -> Result<Vec<Duration>> {
        let deadline = Instant::now() + PROBE_INTERVAL * count as u32 + PROBE_TIMEOUT;
        let receive_probes = |socket: &UdpSocket| {
            let (mut delays, mut send_time) = (Vec::new(), [0; 8]);
            while Instant::now() < deadline {
                if socket.recv(&mut send_time).is_ok() {
                    delays.push(Duration::from_nanos(
                        get_monotonic_ns() - u64::from_le_bytes(send_time),
                    ));
                }
            }
            delays
        };
        std::thread::scope(|scope| {
            let receivers = self.0.each_ref().map(|socket| scope.spawn(|| receive_probes(socket)));
            let mut payload = vec![0; packet_bytes - IP_AND_UDP_HEADER_BYTES];
            for _ in 0..count {
                payload[..8].copy_from_slice(&get_monotonic_ns().to_le_bytes());
                self.0.iter().try_for_each(|socket| socket.send(&payload).map(drop))?;
                std::thread::sleep(PROBE_INTERVAL);
            }
            Ok(receivers.map(|thread| thread.join().expect("a receiver does not panic")).concat())
        })
    }
}

fn measure_rate(sender: &UdpSocket, receiver: &UdpSocket, burst_packets: usize) -> Result<f64> {
    let payload = [0; MTU_BYTES - IP_AND_UDP_HEADER_BYTES];
    let (count, duration) = transfer_packets(sender, receiver, &payload, burst_packets)?;
    let bit_count = count * (MTU_BYTES + ETHERNET_HEADER_BYTES + FRAME_OVERHEAD_BYTES) * 8;
    Ok(bit_count as f64 / duration.as_secs_f64() / 1e6)
}

fn measure_loss(sender: &UdpSocket, receiver: &UdpSocket) -> Result<f64> {
    let (count, _) = transfer_packets(sender, receiver, &[0], LOSS_BURST_PACKETS)?;
    Ok(100.0 - 100.0 * count as f64 / (BURST_COUNT * LOSS_BURST_PACKETS) as f64)
}

/// Returns the number of received packets, and the time from the first send to the last receipt.
fn transfer_packets(
    sender: &UdpSocket,
    receiver: &UdpSocket,
    payload: &[u8],
    burst_packets: usize,
) -> Result<(usize, Duration)> {
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        let sending_thread = scope.spawn(|| {
            (0..BURST_COUNT).try_for_each(|_| {
                (0..burst_packets).try_for_each(|_| sender.send(payload).map(drop))?;
                std::thread::sleep(BURST_INTERVAL);
                std::io::Result::Ok(())
            })
        });
        let (mut count, mut duration) = (0, Duration::ZERO);
        loop {
            let has_sent_all = sending_thread.is_finished();
            match receiver.recv(&mut [0; MTU_BYTES]) {
                Ok(_) => (count, duration) = (count + 1, start_time.elapsed()),
                Err(_) if has_sent_all => break,
                Err(_) => {}
            }
        }
        sending_thread.join().expect("the sending thread does not panic")?;
        Ok((count, duration))
    })
}
