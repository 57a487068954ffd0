//! Identical boards that have no name, no join address and no fixed IP address.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use crate::imaged_site::ImagedSite;
use crate::support::{assert_contains, check_output, wait_until};

fn start_site(board_count: usize) -> ImagedSite {
    let mut site = ImagedSite::create(6);
    // The image was booted once before it was duplicated.
    site.start_board(0, "");
    site.kill_board(0);
    for index in 1..board_count {
        site.run_script(index, &format!("cp -a data-0 data-{index}")).unwrap();
    }
    // The nodes start before they have an address.
    (0..board_count).for_each(|index| site.start_board(index, ""));
    site.move_to_subnet(0);
    site.initialize_swarm(board_count);
    assert_eq!(site.wait_for_members().len(), board_count);
    site.increment_counters(0, 1);
    site
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn boards_keep_their_identity_and_data_when_addresses_change() {
    const BOARD_COUNT: usize = 5;
    type Change = fn(&mut ImagedSite);
    let changes: [(&str, Change); 4] = [
        ("one address changes", |site| site.set_address(1, 0, 100)),
        ("all addresses change", |site| site.move_to_subnet(1)),
        ("boards exchange addresses", |site| {
            (0..BOARD_COUNT)
                .for_each(|index| site.set_address(index, 1, (index + 1) % BOARD_COUNT + 1));
        }),
        ("all addresses change during a power loss", |site| {
            (0..BOARD_COUNT).for_each(|index| site.kill_board(index));
            site.move_to_subnet(2);
            (0..BOARD_COUNT).for_each(|index| site.start_board(index, ""));
        }),
    ];
    let mut site = start_site(BOARD_COUNT);
    let replica_ids = site.wait_for_members();
    for ((description, apply_change), expected_value) in changes.into_iter().zip(2..) {
        apply_change(&mut site);
        let start_time = Instant::now();
        assert_eq!(site.wait_for_members(), replica_ids, "{description}");
        site.increment_counters(1, expected_value);
        println!("{description}: recovered after {:.1?}", start_time.elapsed());
    }
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn copy_of_a_member_stops_until_it_is_told_to_retire() {
    let mut site = start_site(3);
    site.kill_board(0);
    site.run_script(3, "cp -a data-0 data-3").unwrap();
    site.start_board(0, "");
    for (serial_number, expected) in [(0, "--name is required"), (4, "appears to be a copy")] {
        let error = check_output(&mut site.build_node_command(3, serial_number, "")).unwrap_err();
        assert_contains(&error, expected);
    }
    site.start_board(3, "--copied-data retire");
    assert_eq!(site.wait_for_members().len(), 4);
    site.increment_counters(3, 2);
}

#[test]
#[ignore = "requires root or a user namespace; scripts/test runs it"]
fn complete_swarm_sends_no_beacon_and_admits_only_its_own_key() {
    let mut site = start_site(3);
    let bind_socket = || Ok(UdpSocket::bind("0.0.0.0:7402")?);
    let socket = site.lan.hosts[site.operator_index].call_function(bind_socket).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    let receive_beacon = || socket.recv(&mut [0; 64]);

    site.start_board(4, "--listen 127.0.0.1:7400");
    site.start_board(5, "--discovery-port 0");
    wait_until(|| receive_beacon().is_err());

    site.kill_board(4);
    site.run_script(4, "$CELLSWARM keygen other.key").unwrap();
    site.start_board(4, "--key-file other.key");
    (0..3).for_each(|_| wait_until(|| receive_beacon().is_ok()));
    // Had these boards joined, they would remain in the member list.
    (4..=5).for_each(|index| site.kill_board(index));
    site.start_board(3, "");
    assert_eq!(site.wait_for_members().len(), 4);
    site.increment_counters(3, 2);
}
