//! Carries IP packets between the routers of several machines.
//!
//! Each pair of machines has one TCP connection per direction, which adds no loss. Packets are sent
//! in batches, because virtual networks limit packets per second long before bytes per second.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::net::sockopt::{Timeout, set_socket_timeout};

use crate::network::{MTU_BYTES, get_client_address};
use crate::{Namespace, NetworkLayout, get_board_address};

pub(crate) const TUNNEL_DEVICE: &str = "tunnel";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Sending one batch takes about 100 µs on a VM. The rest of each interval is for packets.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(200);
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(300);
/// The time between two batches to one machine, unless that needs less than the minimum interval.
const TARGET_BATCH_DELAY: Duration = Duration::from_millis(10);
const THREAD_NICE_VALUE: i32 = -10;
const BUFFER_BYTES: usize = 64 << 10;
const IP_HEADER_BYTES: usize = 20;

/// The reverse direction of each connection carries no data. Closing it means "this machine is done".
pub(crate) struct Tunnel {
    incoming_streams: Vec<TcpStream>,
    outgoing_streams: Vec<TcpStream>,
}

impl Tunnel {
    pub fn wait_for_peers(&self) {
        for stream in &self.incoming_streams {
            let _ = stream.shutdown(Shutdown::Write);
        }
        for mut stream in &self.outgoing_streams {
            let _ = stream.read_to_end(&mut Vec::new());
        }
    }
}

/// Connects to every other machine. The forwarding threads run until the process exits.
pub(crate) fn start_tunnel(router: &Namespace, layout: &NetworkLayout) -> Result<Tunnel> {
    let device = Arc::new(router.call_function(open_device)?);
    let commands = format!(
        "link set {TUNNEL_DEVICE} txqueuelen 20000 up\nroute add default dev {TUNNEL_DEVICE}\n"
    );
    router.run_batch("ip", &commands)?;
    let own_address = layout.machine_addresses[layout.machine_index];
    let listener = TcpListener::bind(own_address)
        .with_context(|| format!("cannot listen on the machine address {own_address}"))?;
    set_socket_timeout(&listener, Timeout::Recv, Some(CONNECT_TIMEOUT))?;
    let (mut streams, mut routes) = (Vec::new(), HashMap::new());
    for (index, &address) in layout.machine_addresses.iter().enumerate() {
        if index != layout.machine_index {
            let boards = layout.list_boards(index).map(get_board_address);
            let destinations = boards.chain([get_client_address(index)]);
            routes.extend(destinations.map(|address| (address.octets(), streams.len())));
            streams.push(connect_to_machine(address)?);
        }
    }
    let (mut incoming_streams, mut writers) = (Vec::new(), Vec::new());
    for outgoing_stream in &streams {
        writers.push(BufWriter::with_capacity(BUFFER_BYTES, outgoing_stream.try_clone()?));
        let (stream, device) =
            (listener.accept().context("a machine did not connect")?.0, device.clone());
        stream.set_read_timeout(None)?;
        incoming_streams.push(stream.try_clone()?);
        spawn(move || receive_packets(stream, &device));
    }
    spawn(move || send_packets(&device, &routes, writers));
    Ok(Tunnel { incoming_streams, outgoing_streams: streams })
}

fn open_device() -> Result<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let device = options.open("/dev/net/tun").context("cannot open /dev/net/tun")?;
    // SAFETY: all-zero bytes are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(TUNNEL_DEVICE.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: `TUNSETIFF` takes a pointer to an `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } < 0 {
        return Err(io::Error::last_os_error()).context("cannot create a TUN device");
    }
    Ok(device)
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

/// Busy boards must not slow the network. If the kernel refuses, the thread keeps its priority.
fn raise_thread_priority() {
    let _ = rustix::process::setpriority_process(None, THREAD_NICE_VALUE);
}

/// Write errors are ignored: a machine that has exited is silent, as its boards are.
fn send_packets(
    mut device: &File,
    routes: &HashMap<[u8; 4], usize>,
    mut streams: Vec<BufWriter<TcpStream>>,
) {
    raise_thread_priority();
    let mut packet = [0; MTU_BYTES];
    let interval = (TARGET_BATCH_DELAY / streams.len().max(1) as u32)
        .clamp(MIN_BATCH_INTERVAL, MAX_BATCH_INTERVAL);
    for flush_index in (0..streams.len()).cycle() {
        let flush_time = Instant::now() + interval;
        while let Ok(length @ IP_HEADER_BYTES..) = device.read(&mut packet) {
            if let Some(&index) = routes.get(&packet[16..IP_HEADER_BYTES]) {
                let _ = streams[index].write_all(&packet[..length]);
            }
        }
        let _ = streams[flush_index].flush();
        sleep(flush_time.saturating_duration_since(Instant::now()));
    }
}

/// The total length in each IPv4 header delimits the packets.
fn receive_packets(stream: TcpStream, mut device: &File) -> io::Result<()> {
    raise_thread_priority();
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, stream);
    let mut packet = [0; MTU_BYTES];
    loop {
        reader.read_exact(&mut packet[..IP_HEADER_BYTES])?;
        let length = usize::from(u16::from_be_bytes([packet[2], packet[3]]));
        let payload = packet.get_mut(IP_HEADER_BYTES..length).ok_or(io::ErrorKind::InvalidData)?;
        reader.read_exact(payload)?;
        device.write_all(&packet[..length])?;
    }
}
