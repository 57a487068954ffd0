//! Damaged messages and log records are refused or decode consistently, and never panic.

use std::fmt::Debug;
use std::sync::{LazyLock, mpsc};

use cellswarm_protocol::Message;
use cellswarm_types::LogRecord;
use cellswarm_types::codec::{decode, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cluster::*;

/// The messages and records of a cell's creation, batched write, failover and move.
static SAMPLES: LazyLock<(Vec<Message>, Vec<LogRecord>)> = LazyLock::new(|| {
    let (sender, messages) = mpsc::channel();
    let mut cluster = ScriptedCluster::new();
    cluster.set_filter(move |_, _, message| {
        sender.send(message.clone()).unwrap();
        Action::Deliver
    });
    cluster.call(9, "forward", "a").unwrap();
    cluster.execute_request(0, create_call(OTHER_CELL, "append", "a")).unwrap();
    cluster.submit_request(0, create_call(OTHER_CELL, "append", "b"));
    cluster.call(0, "append", "b").unwrap();
    cluster.nodes[0].is_running = false;
    cluster.call(9, "get", "").unwrap();
    cluster.set_target([2, 3, 4, 5, 6]);
    cluster.run_for(4000);
    let records = cluster.nodes.iter().flat_map(|node| node.environment.log.clone());
    (messages.try_iter().collect(), records.collect())
});

fn check_decoding<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    sample: &T,
    edits: &[(Index, u8)],
) {
    let mut bytes = encode(sample);
    assert_eq!(decode::<T>(&bytes).as_ref(), Ok(sample));
    assert!(decode::<T>(&bytes[..edits[0].0.index(bytes.len())]).is_err());
    for (offset, byte) in edits {
        *offset.get_mut(&mut bytes) = *byte;
    }
    if let Ok(decoded) = decode::<T>(&bytes) {
        assert_eq!(decode(&encode(&decoded)), Ok(decoded));
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn damaged_message_or_record_is_refused_or_round_trips(
        sample: Index,
        edits in vec(any::<(Index, u8)>(), 1..4),
    ) {
        check_decoding(sample.get(&SAMPLES.0), &edits);
        check_decoding(sample.get(&SAMPLES.1), &edits);
    }
}
