//! Verifies that the link limits are in force: every link's configuration is read back, and one
//! link's rate, loss and MTU are measured with UDP traffic. Call it before the boards have traffic.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt::{ip_mtu, set_socket_recv_buffer_size_force};
use serde::{Deserialize, Serialize};

use crate::network::{FRAME_OVERHEAD_BYTES, LOSS_PERCENT, MTU_BYTES, get_client_address};
use crate::{LINK_BITS_PER_SECOND, Namespace, Network, get_board_address};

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

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkMeasurement {
    pub send_mbit_per_second: f64,
    pub receive_mbit_per_second: f64,
    pub loss_percent: f64,
}

pub fn verify_links(network: &Network) -> Result<LinkMeasurement> {
    network.verify_rate_limits()?;
    let (board, client) = connect_sockets(network)?;
    let mtu = ip_mtu(&board)? as usize;
    ensure!(mtu == MTU_BYTES, "the MTU is {mtu}, expected {MTU_BYTES}");
    let measurement = LinkMeasurement {
        send_mbit_per_second: measure_rate(&board, &client)?,
        receive_mbit_per_second: measure_rate(&client, &board)?,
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
    let count = namespace.run_tool(&["tc", "qdisc", "show"], "")?.matches(&rate).count();
    ensure!(count == expected_count, "{count} devices have `{rate}`, expected {expected_count}");
    Ok(())
}

/// Returns a socket on the first board and one in the client namespace.
fn connect_sockets(network: &Network) -> Result<(UdpSocket, UdpSocket)> {
    let open_socket = |namespace: &Namespace, address| {
        namespace.call_function(move || {
            let socket = UdpSocket::bind((address, 0))?;
            set_socket_recv_buffer_size_force(&socket, RECEIVE_BUFFER_BYTES)?;
            socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
            Ok(socket)
        })
    };
    let (&index, namespace) = network.boards.first_key_value().context("there is no board")?;
    let board = open_socket(namespace, get_board_address(index))?;
    let client = open_socket(&network.client, get_client_address(network.layout.machine_index))?;
    board.connect(client.local_addr()?)?;
    client.connect(board.local_addr()?)?;
    Ok((board, client))
}

fn measure_rate(sender: &UdpSocket, receiver: &UdpSocket) -> Result<f64> {
    let payload = [0; MTU_BYTES - IP_AND_UDP_HEADER_BYTES];
    let (count, duration) = transfer_packets(sender, receiver, &payload, RATE_BURST_PACKETS)?;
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
