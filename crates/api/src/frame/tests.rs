//! Encoding and decoding of request and response frames.

use cellswarm_types::ErrorCode;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

fn generate_message_id() -> impl Strategy<Value = MessageId> {
    (0..3_u64, any::<u64>(), any::<Option<u64>>(), any::<Option<u64>>()).prop_map(
        |(sender, sequence, since, retry_window)| MessageId {
            since,
            retry_window,
            ..MessageId::new(SenderId(sender), sequence)
        },
    )
}

fn generate_result() -> impl Strategy<Value = CellResult> {
    let fields = (any::<u64>(), 0..3_u64, any::<bool>(), vec(any::<u8>(), 0..300));
    prop_oneof![
        fields.prop_map(|(version, host, is_duplicate, body)| {
            Ok(Response {
                version,
                host: ReplicaId(host),
                is_duplicate,
                reset_count: 0,
                body: body.into(),
            })
        }),
        ".{0,80}".prop_map(|message| Err(ErrorCode::Overloaded.with_message(message))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn decodes_encoded_requests(
        fields in vec(
            (
                any::<u32>(),
                "kv/[aéè]{0,4}",
                "(add|get|)",
                0..3_u64,
                option::of(generate_message_id()),
                vec(any::<u8>(), 0..300),
            ),
            0..20,
        ),
    ) {
        let (mut encoder, mut decoder) = (RequestCodec::default(), RequestCodec::default());
        for &(tag, ref cell, ref method, timeout_ms, message_id, ref payload) in &fields {
            let request = RequestFrame { tag, cell, method, timeout_ms, message_id, payload };
            let mut output = Vec::new();
            encoder.encode_frame(&request, &mut output);
            for length in 0..output.len() {
                prop_assert_eq!(decoder.decode_frame(&mut &output[..length]), Ok(None));
            }
            prop_assert_eq!(decoder.decode_frame(&mut &output[..]), Ok(Some(request)));
        }
    }

    #[test]
    fn decodes_concatenated_responses(responses in vec((any::<u32>(), generate_result()), 0..20)) {
        let (mut encoder, mut decoder) = (ResponseCodec::default(), ResponseCodec::default());
        let mut output = Vec::new();
        responses.iter().for_each(|(tag, result)| encoder.encode_frame(*tag, result, &mut output));
        let mut input = &output[..];
        let decoded = std::iter::from_fn(|| decoder.decode_frame(&mut input).unwrap());
        prop_assert_eq!(decoded.collect::<Vec<_>>(), responses);
    }

    #[test]
    fn consumes_input_for_each_frame_decoded_from_arbitrary_bytes(bytes in vec(0..40_u8, 0..200)) {
        let (mut request_input, mut response_input) = (&bytes[..], &bytes[..]);
        if let Ok(Some(_)) = RequestCodec::default().decode_frame(&mut request_input) {
            prop_assert!(request_input.len() < bytes.len());
        }
        if let Ok(Some(_)) = ResponseCodec::default().decode_frame(&mut response_input) {
            prop_assert!(response_input.len() < bytes.len());
        }
    }
}

#[test]
fn encodes_a_typical_request_in_12_bytes_plus_payload() {
    let message_id = Some(MessageId {
        since: Some(900),
        retry_window: Some(0),
        ..MessageId::new(SenderId(7), 90)
    });
    let mut codec = RequestCodec::default();
    let lengths = ["kv/grow-bed-17123", "kv/grow-bed-17456"].map(|cell| {
        let request = RequestFrame {
            tag: 1,
            cell,
            method: "add",
            timeout_ms: 5000,
            message_id,
            payload: &[],
        };
        let mut output = Vec::new();
        codec.encode_frame(&request, &mut output);
        output.len()
    });
    assert_eq!(lengths, [40, 12]);
}

#[test]
fn rejects_an_oversized_frame_before_its_content_arrives() {
    let input = encode(&(MAX_FRAME_BYTES + 1));
    let result = ResponseCodec::default().decode_frame(&mut &input[..]);
    assert_eq!(result, Err(DecodeError("frame length")));
}

#[test]
fn repeated_overload_errors_take_three_bytes() {
    let results = ["a", "a", "b", "b"].map(|text| Err(ErrorCode::Overloaded.with_message(text)));
    let (mut encoder, mut decoder) = (ResponseCodec::default(), ResponseCodec::default());
    for (index, result) in results.into_iter().enumerate() {
        let mut frame = Vec::new();
        encoder.encode_frame(7, &result, &mut frame);
        assert_eq!(frame.len() == 3, index % 2 == 1);
        assert_eq!(decoder.decode_frame(&mut &frame[..]), Ok(Some((7, result))));
    }
}

#[test]
fn pauses_only_after_slow_calls_and_within_a_limit() {
    assert_eq!(compute_write_pause(Duration::from_millis(7)), None);
    assert!(compute_write_pause(Duration::from_millis(40)).unwrap() <= Duration::from_millis(5));
    assert!(compute_write_pause(Duration::MAX).unwrap() <= MAX_WRITE_PAUSE);
}
