#![no_main]

use cellswarm_transport::wire::{decode_datagram, decode_frame};

// The input serves both as a datagram and as the decrypted frames of one.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = decode_datagram(bytes);
    let mut input = bytes;
    while let Ok(frame) = decode_frame(&mut input) {
        let mut encoding = Vec::new();
        frame.encode_into(&mut encoding);
        assert_eq!(decode_frame(&mut &encoding[..]), Ok(frame));
    }
});
