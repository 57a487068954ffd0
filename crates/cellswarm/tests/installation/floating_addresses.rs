//! Stock MQTT clients that know one floating address, while the board that holds it fails.
//!
//! `CELLSWARM_BOARD_COUNT` sets the number of boards, which is 5 by default.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Child, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use cellswarm_api::{AddressList, FloatingAddress};

use crate::imaged_site::ImagedSite;
use crate::support::{assert_contains, wait_until};

const POOL: &str = "198.18.0.200-198.18.0.215";
const RELAY_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 200);
/// Among boards 0 to 3, the one whose name ranks first for [`RELAY_ADDRESS`]. A board whose hold-down
/// ends earlier can hold the address briefly, and `mosquitto_sub` does not retry a reset handshake.
const PREFERRED_HOLDER_INDEX: usize = 1;
const RELAY_SOURCE: &str = r#"export default { set(cell, value) { cell.emit("power", value); } };"#;
const TOPIC: &str = "cells/relay/a/events/power";
const PAHO_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/installation/relay.py");
/// The promised 5 s, plus the 1 s for which both clients wait before they reconnect.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(6);
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    PowerLoss,
    /// The board keeps its link, but exchanges no packet with anyone.
    Cut,
    /// The board reaches the devices, but no other node.
    CutFromNodes,
    Kill,
    Pause,
    Shutdown,
}

/// A subscriber's process, and each line that it prints with its time.
struct Relay {
    process: Child,
    lines: Receiver<(Instant, String)>,
}

impl Relay {
    fn start(site: &ImagedSite, script: &str) -> Self {
        let mut command = site.build_script_command(site.operator_index, &format!("exec {script}"));
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let (sender, lines) = channel();
        let mut output =
            BufReader::new(process.stdout.take().unwrap()).lines().map_while(Result::ok);
        std::thread::spawn(move || output.try_for_each(|line| sender.send((Instant::now(), line))));
        Self { process, lines }
    }

    fn start_mosquitto(site: &ImagedSite, host: Ipv4Addr) -> Self {
        Self::start(
            site,
            &format!(
                "mosquitto_sub -h {host} -p 1883 --cafile ca.pem -u relay -P $CELLSWARM_TOKEN -q 1 -t {TOPIC}"
            ),
        )
    }

    fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    /// Returns the time from `start_time` until `command` arrived. Only the previous command may
    /// precede it.
    fn expect_command(&self, command: u32, start_time: Instant, timeout: Duration) -> Duration {
        loop {
            let result = self.lines.recv_timeout(timeout.saturating_sub(start_time.elapsed()));
            let (time, line) = result.unwrap_or_else(|error| panic!("command {command}: {error}"));
            assert!(time - start_time <= timeout, "command {command} took {:?}", time - start_time);
            if line == command.to_string() {
                return time - start_time;
            }
            assert_eq!(line, (command - 1).to_string());
        }
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn start_board(site: &mut ImagedSite, index: usize) {
    site.start_board(index, &format!("--power strip-{0} --rack rack-{0}", index % 6));
}

fn start_site(board_count: usize) -> ImagedSite {
    let mut site = ImagedSite::create(board_count);
    site.move_to_subnet(0);
    (0..board_count).for_each(|index| start_board(&mut site, index));
    site.initialize_swarm(board_count);
    site.run_script(site.operator_index, &format!("echo '{RELAY_SOURCE}' > relay.js")).unwrap();
    site.run_command(0, "deploy relay.js --type relay --timeout 30").unwrap();
    site.run_command(0, "call relay/a set 1 --timeout 30").unwrap();
    site
}

fn list_addresses(site: &ImagedSite) -> Vec<FloatingAddress> {
    let list = site.run_command(0, "address list").unwrap();
    serde_json::from_value::<AddressList>(list).unwrap().addresses
}

/// Returns the indexes of the boards whose kernels have [`RELAY_ADDRESS`].
fn list_holders(site: &ImagedSite) -> Vec<usize> {
    let has_address = |&index: &usize| {
        let bind_socket = || Ok(std::net::UdpSocket::bind((RELAY_ADDRESS, 0))?);
        site.lan.hosts[index].call_function(bind_socket).is_ok()
    };
    (0..site.operator_index).filter(has_address).collect()
}

fn has_finding(site: &ImagedSite, code: &str) -> bool {
    let status = site.run_command(0, "status").unwrap();
    status["findings"].as_array().unwrap().iter().any(|finding| finding["code"] == code)
}

fn format_drop_rules(family: &str, condition: &str) -> String {
    let chains = ["input", "output"].map(|hook| {
        format!("chain {hook} {{ type filter hook {hook} priority 0; {condition} drop; }};")
    });
    format!("nft 'table {family} fault {{ {} }}'", chains.concat())
}

impl Fault {
    fn inject(self, site: &mut ImagedSite, index: usize) {
        let pid = site.get_pid(index);
        let script = match self {
            Self::PowerLoss => format!("ip link set eth0 down && kill -KILL {pid}"),
            Self::Cut => ["ip", "arp"].map(|family| format_drop_rules(family, "")).join(" && "),
            Self::CutFromNodes => format_drop_rules("ip", "ip protocol udp"),
            Self::Kill => format!("kill -KILL {pid}"),
            Self::Pause => format!("kill -STOP {pid}"),
            Self::Shutdown => format!("kill -TERM {pid}"),
        };
        site.run_script(index, &script).unwrap();
    }

    fn undo(self, site: &mut ImagedSite, index: usize) {
        let script = match self {
            Self::PowerLoss | Self::Kill | Self::Shutdown => {
                site.kill_board(index);
                start_board(site, index);
                "ip link set eth0 up".into()
            }
            Self::Cut | Self::CutFromNodes => "nft flush ruleset".into(),
            Self::Pause => format!("kill -CONT {}", site.get_pid(index)),
        };
        site.run_script(index, &script).unwrap();
    }
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn idle_relays_get_their_command_after_their_board_fails() {
    let board_count =
        std::env::var("CELLSWARM_BOARD_COUNT").map_or(5, |text| text.parse().unwrap());
    let mut site = start_site(board_count);
    site.run_command(0, &format!("address add {POOL}")).unwrap();
    wait_until(|| list_addresses(&site).iter().all(|address| address.nodes.len() == 1));
    // Until every node's hold-down has ended, the preferred holder may not have the address.
    std::thread::sleep(Duration::from_secs(4));
    let [holder] = list_holders(&site)[..] else { panic!("the address needs one holder") };
    let other_board = (holder + 1) % board_count;
    let mut relays = [
        Relay::start_mosquitto(&site, RELAY_ADDRESS),
        Relay::start(
            &site,
            &format!("python3 '{PAHO_SCRIPT}' {RELAY_ADDRESS} $CELLSWARM_TOKEN {TOPIC}"),
        ),
    ];
    let mut command = 1;
    for relay in &relays {
        relay.expect_command(command, Instant::now(), STARTUP_TIMEOUT);
    }
    let mut deliver_command = |site: &ImagedSite, relays: &[Relay; 2], start_time| {
        command += 1;
        site.run_command(other_board, &format!("call relay/a set {command}")).unwrap();
        relays.each_ref().map(|relay| relay.expect_command(command, start_time, COMMAND_TIMEOUT))
    };
    let fetch_certificate = |site: &ImagedSite| {
        let script = format!(
            "curl -q -sSf --noproxy '*' --cacert ca.pem https://{RELAY_ADDRESS}:7401/ | grep -q '<html' &&
             openssl s_client -connect {RELAY_ADDRESS}:1883 < /dev/null | openssl x509"
        );
        site.run_script(site.operator_index, &script).unwrap()
    };
    let certificate = fetch_certificate(&site);

    for fault in [
        Fault::PowerLoss,
        Fault::Cut,
        Fault::CutFromNodes,
        Fault::Kill,
        Fault::Pause,
        Fault::Shutdown,
    ] {
        // The connections become idle, so that no retransmission reveals the fault to a client.
        std::thread::sleep(Duration::from_secs(1));
        let start_time = Instant::now();
        fault.inject(&mut site, holder);
        let [mosquitto_delay, paho_delay] = deliver_command(&site, &relays, start_time);
        wait_until(|| matches!(list_holders(&site)[..], [index] if index != holder));
        println!(
            "{fault:?}: mosquitto_sub {mosquitto_delay:.2?}, paho {paho_delay:.2?}, one holder by {:.2?}",
            start_time.elapsed()
        );
        assert_eq!(fetch_certificate(&site), certificate);
        // The command came on the old connection, just before its reset. The next test shows this
        // known issue, and that the client survives a handover without it.
        if fault == Fault::Shutdown && mosquitto_delay < RECONNECT_DELAY && relays[0].has_exited() {
            relays[0] = Relay::start_mosquitto(&site, RELAY_ADDRESS);
            relays[0].lines.recv_timeout(COMMAND_TIMEOUT).unwrap();
        }

        fault.undo(&mut site, holder);
        wait_until(|| list_holders(&site) == [holder]);
        println!("  after the return: {:.2?}", deliver_command(&site, &relays, Instant::now()));
    }
}

/// libmosquitto does not reconnect after a failed TLS write, here that of a PUBACK.
#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
#[should_panic(expected = "known issue: mosquitto_sub exited")]
fn known_issue_mosquitto_exits_if_a_reset_precedes_its_acknowledgement() {
    let mut site = start_site(5);
    site.run_command(0, &format!("address add {RELAY_ADDRESS}")).unwrap();
    // Until every node's hold-down has ended, the preferred holder may not have the address.
    std::thread::sleep(Duration::from_secs(4));
    wait_until(|| list_holders(&site).len() == 1);
    let relay = Relay::start_mosquitto(&site, RELAY_ADDRESS);
    let expect_command = |command| relay.expect_command(command, Instant::now(), STARTUP_TIMEOUT);
    let send_command = |site: &ImagedSite, command: u32| {
        site.run_command(
            list_holders(site)[0],
            &format!("call relay/a set {command} --timeout 30"),
        )
        .unwrap();
    };
    let stop_holder = |site: &mut ImagedSite| {
        let holder = list_holders(site)[0];
        Fault::Shutdown.inject(site, holder);
        wait_until(|| matches!(list_holders(site)[..], [index] if index != holder));
    };
    let signal_relay = |site: &ImagedSite, signal: &str| {
        site.run_script(site.operator_index, &format!("kill -{signal} {}", relay.process.id()))
            .unwrap();
    };
    expect_command(1);
    stop_holder(&mut site);
    send_command(&site, 2);
    expect_command(2);

    signal_relay(&site, "STOP");
    send_command(&site, 3);
    wait_until(|| {
        let script = format!("ss -Htn dst {RELAY_ADDRESS} | grep -qE '^ESTAB +[1-9]'");
        site.run_script(site.operator_index, &script).is_ok()
    });
    stop_holder(&mut site);
    signal_relay(&site, "CONT");
    expect_command(3);
    send_command(&site, 4);
    let result = relay.lines.recv_timeout(STARTUP_TIMEOUT);
    assert_ne!(result, Err(RecvTimeoutError::Disconnected), "known issue: mosquitto_sub exited");
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn a_stopping_node_hands_its_address_over_before_it_closes_connections() {
    let mut site = start_site(3);
    site.run_command(0, &format!("address add {RELAY_ADDRESS}")).unwrap();
    // Until every node's hold-down has ended, the preferred holder may not have the address.
    std::thread::sleep(Duration::from_secs(4));
    wait_until(|| list_holders(&site).len() == 1);
    let holder = list_holders(&site)[0];
    let connect_device = |site: &ImagedSite| {
        let connect_socket = || Ok(TcpStream::connect((RELAY_ADDRESS, 1883))?);
        site.lan.hosts[site.operator_index].call_function(connect_socket).unwrap()
    };
    let mut connection = connect_device(&site);
    connection.set_read_timeout(Some(COMMAND_TIMEOUT)).unwrap();
    // The first byte of a CONNECT. A node tracks a connection once it knows its protocol.
    connection.write_all(&[0x10]).unwrap();
    Fault::Shutdown.inject(&mut site, holder);
    assert_eq!(connection.read(&mut [0]).unwrap_or(0), 0);
    assert!(list_holders(&site).iter().any(|&index| index != holder));
    connect_device(&site);
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn a_degraded_node_hands_its_address_over_until_it_recovers() {
    let mut site = start_site(3);
    site.run_command(0, &format!("address add {RELAY_ADDRESS}")).unwrap();
    // Until every node's hold-down has ended, the preferred holder may not have the address.
    std::thread::sleep(Duration::from_secs(4));
    wait_until(|| list_holders(&site).len() == 1);
    let holder = list_holders(&site)[0];
    let rules = format_drop_rules("ip", "ip protocol udp numgen random mod 100 < 25");
    site.run_script(holder, &rules).unwrap();
    wait_until(|| has_finding(&site, "degraded_nodes"));
    wait_until(|| matches!(list_holders(&site)[..], [index] if index != holder));
    Fault::CutFromNodes.undo(&mut site, holder);
    wait_until(|| list_holders(&site) == [holder]);
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn pool_accepts_only_unused_addresses_and_follows_maintenance() {
    let mut site = start_site(3);
    site.set_address(site.operator_index, 0, 100);
    for (arguments, expected_message) in [
        ("add 198.18.0.2", "in use by node node-00000002"),
        ("add 198.18.0.90-198.18.0.110", "198.18.0.100 is in use by the machine with MAC"),
        ("add 198.18.1.200", "no host address of any node's subnet"),
        ("add 198.18.0.250-198.18.0.255", "no node can hold 198.18.0.255"),
        ("add 198.18.0.9-198.18.0.8", "lower address"),
        ("add 198.18.0.0-198.18.9.0", "at most 512"),
        ("add 198.18.0.0/24", "FIRST-LAST"),
        ("remove 198.18.0.200", "contains no floating address"),
    ] {
        let error = site.run_command(0, &format!("address {arguments}")).unwrap_err();
        assert_contains(&error, expected_message);
    }
    assert!(list_addresses(&site).is_empty());

    let direct_relay = Relay::start_mosquitto(&site, Ipv4Addr::new(198, 18, 0, 1));
    wait_until(|| has_finding(&site, "direct_devices"));
    drop(direct_relay);
    for _ in 0..2 {
        site.run_command(0, &format!("address add {POOL}")).unwrap();
        wait_until(|| list_holders(&site) == [PREFERRED_HOLDER_INDEX]);
    }
    let relay = Relay::start_mosquitto(&site, RELAY_ADDRESS);
    relay.expect_command(1, Instant::now(), STARTUP_TIMEOUT);
    wait_until(|| list_addresses(&site)[0].connection_count == 1);
    wait_until(|| !has_finding(&site, "direct_devices"));

    let holder = list_holders(&site)[0];
    site.run_command(0, &format!("drain node-{:08x}", holder + 1)).unwrap();
    wait_until(|| matches!(list_holders(&site)[..], [index] if index != holder));
    site.run_command(0, "call relay/a set 2").unwrap();
    relay.expect_command(2, Instant::now(), COMMAND_TIMEOUT);

    site.run_command(0, &format!("address remove {RELAY_ADDRESS}")).unwrap();
    wait_until(|| list_holders(&site).is_empty());
    assert_eq!(list_addresses(&site).len(), 15);
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn a_restart_of_all_nodes_ends_when_the_addresses_have_holders() {
    let mut site = start_site(3);
    site.run_command(0, &format!("address add {POOL}")).unwrap();
    wait_until(|| !has_finding(&site, "unheld_addresses"));
    let url = format!("https://{}:7401", site.ip_addresses[0]);
    let script = format!("$CELLSWARM reboot --together --url {url} -- touch restarting");
    let mut reboot = site.build_script_command(site.operator_index, &script).spawn().unwrap();
    wait_until(|| site.directory.path().join("restarting").exists());
    (0..3).for_each(|index| site.kill_board(index));
    (0..3).for_each(|index| start_board(&mut site, index));
    assert!(reboot.wait().unwrap().success());
    assert!(!has_finding(&site, "unheld_addresses"));
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn script_processes_inherit_no_capability() {
    let site = start_site(3);
    let read_capabilities = |pid: &str| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let find_field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let sets = ["CapPrm:\t", "CapEff:\t", "CapAmb:\t"]
            .map(|name| u64::from_str_radix(find_field(name).unwrap(), 16).unwrap());
        Some((find_field("PPid:\t")?.to_owned(), sets))
    };
    let node_pids = [0, 1, 2].map(|index| site.get_pid(index).to_string());
    // These are the bits of CAP_NET_ADMIN and CAP_NET_RAW.
    assert_eq!(read_capabilities(&node_pids[0]).unwrap().1, [0x3000; 3]);
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    let processes = processes.filter_map(|entry| read_capabilities(entry.file_name().to_str()?));
    let children: Vec<_> = processes.filter(|(parent, _)| node_pids.contains(parent)).collect();
    assert!(
        !children.is_empty() && children.iter().all(|(_, sets)| *sets == [0; 3]),
        "{children:?}"
    );
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn a_restore_keeps_the_addresses_that_no_other_machine_uses() {
    let source = start_site(3);
    source.run_command(0, &format!("address add {POOL}")).unwrap();
    source.run_command(0, "backup site.backup").unwrap();
    let backup = std::fs::read(source.directory.path().join("site.backup")).unwrap();
    drop(source);
    let start_destination = |subnet| {
        let mut site = ImagedSite::create(3);
        site.move_to_subnet(subnet);
        site.set_address(site.operator_index, subnet, 215);
        (0..3).for_each(|index| start_board(&mut site, index));
        site.initialize_swarm(3);
        std::fs::write(site.directory.path().join("site.backup"), &backup).unwrap();
        site
    };

    let site = start_destination(0);
    let error = site.run_command(0, "restore site.backup").unwrap_err();
    assert_contains(&error, "other machines use: 198.18.0.215;");
    wait_until(|| list_holders(&site) == [PREFERRED_HOLDER_INDEX]);
    assert_eq!(list_addresses(&site).len(), 15);
    Relay::start_mosquitto(&site, RELAY_ADDRESS).expect_command(1, Instant::now(), STARTUP_TIMEOUT);
    drop(site);

    let site = start_destination(1);
    site.run_command(0, "restore site.backup").unwrap();
    assert_eq!(list_addresses(&site).len(), 16);
    assert!(has_finding(&site, "unheld_addresses"));
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn cut_off_zone_keeps_its_address_and_replaces_its_holder() {
    const BOARD_COUNT: usize = 9;
    const ROOM_BOARD_COUNT: usize = 4;
    let mut site = ImagedSite::create(BOARD_COUNT);
    site.move_to_subnet(0);
    for index in 0..BOARD_COUNT {
        let zone = if index < ROOM_BOARD_COUNT { "room" } else { "hall" };
        site.start_board(index, &format!("--power strip-{index} --zone {zone}"));
    }
    site.initialize_swarm(BOARD_COUNT);
    site.run_script(site.operator_index, &format!("echo '{RELAY_SOURCE}' > relay.js")).unwrap();
    for command in [
        "deploy relay.js --type relay --timeout 30",
        "placement add relays --cell relay/a --zone room --force",
        "call relay/a set 1 --timeout 30",
        &format!("address add {RELAY_ADDRESS} --zone Room"),
    ] {
        site.run_command(0, command).unwrap();
    }
    let error = site.run_command(0, "address add 198.18.0.201 --zone attic").unwrap_err();
    assert_contains(&error, "no node has the zone");
    assert_eq!(list_addresses(&site)[0].zone.as_deref(), Some("room"));
    wait_until(|| list_holders(&site) == [PREFERRED_HOLDER_INDEX]);
    let relay = Relay::start_mosquitto(&site, RELAY_ADDRESS);
    relay.expect_command(1, Instant::now(), STARTUP_TIMEOUT);

    (ROOM_BOARD_COUNT..BOARD_COUNT).for_each(|index| Fault::CutFromNodes.inject(&mut site, index));
    wait_until(|| {
        let members = site.run_command(0, "members").unwrap();
        let members = members["members"].as_array().unwrap();
        members.iter().filter(|member| member["status"] == "alive").count() == ROOM_BOARD_COUNT
    });
    site.run_command(0, "call relay/a set 2").unwrap();
    relay.expect_command(2, Instant::now(), COMMAND_TIMEOUT);
    wait_until(|| list_holders(&site).len() == 1);
    let holder = list_holders(&site)[0];
    assert!(holder < ROOM_BOARD_COUNT);

    Fault::PowerLoss.inject(&mut site, holder);
    site.run_command((holder + 1) % ROOM_BOARD_COUNT, "call relay/a set 3").unwrap();
    // A reconnection also waits for the session's record, which has no majority.
    relay.expect_command(3, Instant::now(), 2 * COMMAND_TIMEOUT);
    wait_until(
        || matches!(list_holders(&site)[..], [index] if index != holder && index < ROOM_BOARD_COUNT),
    );
}
