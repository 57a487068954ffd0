#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    cellswarm_fuzz::check_round_trip::<cellswarm_protocol::Message>(bytes);
});
