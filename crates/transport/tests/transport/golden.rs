//! The bytes of a handshake, of a data packet and of a transfer, with seeded keys.

use cellswarm_golden::GoldenFile;

use crate::network::*;

#[test]
fn matches_the_golden_packets() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    for length in [20, 1600] {
        network.deliver_message(0, 1, length).unwrap();
    }
    let mut golden = GoldenFile::default();
    for Packet { destination, bytes, .. } in &network.captured_packets {
        golden.add_bytes(format!("to node {destination}"), bytes);
    }
    golden.assert_unchanged("packets");
}
