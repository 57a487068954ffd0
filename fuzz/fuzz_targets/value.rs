#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(value) = cellswarm_types::Value::decode(bytes) {
        cellswarm_fuzz::check_value_round_trip(value);
    }
});
