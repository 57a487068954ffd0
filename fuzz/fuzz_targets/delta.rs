#![no_main]

use cellswarm_types::Value;

// The first changes of a delta create the entries that later ones patch or delete.
libfuzzer_sys::fuzz_target!(|delta: &[u8]| {
    let mut value = Value::default();
    if value.apply_delta(delta).is_ok() {
        cellswarm_fuzz::check_value_round_trip(value);
    }
});
