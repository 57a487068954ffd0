#![no_main]

use cellswarm_membership::{Membership, Profile, Settings};
use cellswarm_types::{CellId, ReplicaId, Timestamp};

libfuzzer_sys::fuzz_target!(|messages: Vec<(u8, &[u8])>| {
    let profile = Profile::new("a", ReplicaId(0), ([127, 0, 0, 1], 1).into());
    let mut membership = Membership::new(Timestamp(0), Settings::new(profile, 1, 1), None).unwrap();
    for (step, (sender, message)) in (0..).zip(messages) {
        let now = Timestamp(step * 300_000);
        let _ = membership.handle_message(now, ReplicaId(sender.into()), message);
        membership.advance(now);
        while membership.poll_transmit().is_some() {}
    }
    let target = membership.select_replicas(CellId(1));
    assert!(target.iter().all(|&replica| membership.get_member(replica).is_some()));
});
