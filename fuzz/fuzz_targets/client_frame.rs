#![no_main]

use cellswarm_api::frame::{RequestCodec, ResponseCodec};

fn check_requests(mut input: &[u8]) {
    let [mut decoder, mut encoder, mut second_decoder]: [RequestCodec; 3] = Default::default();
    while let Ok(Some(frame)) = decoder.decode_frame(&mut input) {
        let mut encoding = Vec::new();
        encoder.encode_frame(&frame, &mut encoding);
        assert_eq!(second_decoder.decode_frame(&mut &encoding[..]), Ok(Some(frame)));
    }
}

fn check_responses(mut input: &[u8]) {
    let [mut decoder, mut encoder, mut second_decoder]: [ResponseCodec; 3] = Default::default();
    while let Ok(Some((tag, result))) = decoder.decode_frame(&mut input) {
        let mut encoding = Vec::new();
        encoder.encode_frame(tag, &result, &mut encoding);
        assert_eq!(second_decoder.decode_frame(&mut &encoding[..]), Ok(Some((tag, result))));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_requests(bytes);
    check_responses(bytes);
});
