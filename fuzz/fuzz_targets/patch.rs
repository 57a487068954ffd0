#![no_main]

use cellswarm_types::patch::{apply_patch, create_patch};

// The second string serves both as an arbitrary patch and as a target.
libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (source, bytes) = input;
    let _ = apply_patch(source, bytes);
    assert_eq!(apply_patch(source, &create_patch(source, bytes)).as_deref(), Ok(bytes));
});
