//! Seeded property tests of the encodings and parsers.

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::patch::{apply_patch, create_patch};
use cellswarm_types::{
    CellName, DeltaBuilder, DeltaPacker, FencingToken, LogRecord, RangeWrite, Section, Value,
    list_changed_sections,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

type Write = (Section, Vec<u8>, Option<Bytes>);
/// The position of an edit, the number of bytes that it removes, and the bytes that it inserts.
type Edit = (Index, usize, Vec<u8>);

/// Half of the strings have only two distinct bytes, so that they contain many false matches.
fn generate_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![vec(any::<u8>(), 0..max_length), vec(0..2u8, 0..max_length)]
}

fn generate_text(alphabet: &str, max_length: usize) -> impl Strategy<Value = String> {
    vec(select(Vec::from_iter(alphabet.chars())), 0..max_length).prop_map(String::from_iter)
}

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    vec((any::<Index>(), 0..20usize, generate_bytes(20)), 0..5)
}

fn generate_writes() -> impl Strategy<Value = Vec<Write>> {
    let section = select(&[Section::State, Section::Senders, Section::Logs]);
    let entry = proptest::option::weighted(0.8, generate_bytes(100).prop_map(Bytes::from));
    // The long keys have a length extension even when they are shortened.
    let key = (select(&[0, 0, 8]), vec(0..2u8, 0..3))
        .prop_map(|(prefix_length, suffix)| [vec![1; prefix_length], suffix].concat());
    vec((section, key, entry), 0..20)
}

fn apply_edits(source: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = source.to_vec();
    for (position, removed_length, inserted) in edits {
        let start = position.index(bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + removed_length), inserted.iter().copied());
    }
    bytes
}

/// Returns the delta of `writes`.
fn apply_writes(value: &mut Value, writes: Vec<Write>) -> Bytes {
    let mut builder = DeltaBuilder::default();
    writes.into_iter().for_each(|(section, key, entry)| builder.set(value, section, &key, entry));
    builder.take_delta(value)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn patch_reproduces_its_target(
        source in generate_bytes(2000),
        unrelated in generate_bytes(2000),
        edits in generate_edits(),
    ) {
        for target in [apply_edits(&source, &edits), unrelated] {
            prop_assert_eq!(apply_patch(&source, &create_patch(&source, &target)), Ok(target));
        }
    }

    #[test]
    fn patch_of_small_edits_is_small(source in vec(any::<u8>(), 4000), edits in generate_edits()) {
        let patch = create_patch(&source, &apply_edits(&source, &edits));
        prop_assert!(patch.len() <= 8 + 64 * edits.len(), "the patch has {} bytes", patch.len());
    }

    #[test]
    fn patch_of_a_shifted_list_of_similar_records_has_only_the_new_fields(
        hashes in vec(any::<[u8; 4]>(), 33),
        constant_bytes in 4..200usize,
    ) {
        let create_record = |(number, hash): (u8, &[u8; 4])| {
            [&[number, number][..], hash, &vec![b'x'; constant_bytes], &[number]].concat()
        };
        let records = Vec::from_iter((0..).zip(&hashes).map(create_record));
        let patch = create_patch(&records[..32].concat(), &records[1..].concat());
        prop_assert!(patch.len() <= 100, "the patch has {} bytes", patch.len());
    }

    #[test]
    fn patch_that_copies_beyond_its_source_is_refused(
        length in prop_oneof![15..40usize, 15..usize::MAX],
        offset in prop_oneof![0..40usize, any::<usize>()],
    ) {
        let patch = encode(&((0u8, offset), (0xf0u8, length - 15)));
        prop_assert_eq!(apply_patch(&[0; 32], &patch).is_ok(), offset.saturating_add(length) <= 32);
    }

    #[test]
    fn packed_deltas_unpack_unchanged_even_if_malformed(
        batches in vec((generate_writes(), generate_edits()), 0..4),
        damage in generate_edits(),
    ) {
        let (mut value, mut deltas) = (Value::default(), Vec::new());
        for (writes, edits) in batches {
            let edit_entry = |(section, key, entry): Write| {
                (section, key, entry.map(|entry| apply_edits(&entry, &edits).into()))
            };
            deltas.push(apply_writes(&mut value, writes.clone()));
            let delta = apply_writes(&mut value, writes.into_iter().map(edit_entry).collect());
            deltas.extend([delta.repeat(2).into(), apply_edits(&delta, &damage).into(), delta]);
        }
        let (mut packer, mut packed) = (DeltaPacker::default(), Vec::new());
        deltas.iter().for_each(|delta| packer.pack_delta(delta, &mut packed));
        let unpack_deltas = |mut input: &[u8]| {
            let mut packer = DeltaPacker::default();
            Vec::from_iter(std::iter::from_fn(|| {
                let mut delta = Vec::new();
                packer.unpack_delta(&mut input, &mut delta).ok().map(|()| delta)
            }))
        };
        prop_assert_eq!(unpack_deltas(&packed), deltas);
        // Damaged input must not panic.
        unpack_deltas(&apply_edits(&packed, &damage));
    }

    #[test]
    fn deltas_of_one_builder_reproduce_range_writes_mixed_with_puts(
        batches in vec(vec((0..2u8, 0..8u8, any::<Index>(), generate_bytes(80)), 0..4), 0..20),
    ) {
        let (mut builder, [mut host, mut follower]) = <(DeltaBuilder, [Value; 2])>::default();
        for writes in batches {
            for (key, kind, position, data) in writes {
                let length = host[Section::State].get(&[key]).map_or(0, <[u8]>::len);
                if kind > 2 && length > data.len() {
                    let offset = position.index(length - data.len() + 1);
                    let write = RangeWrite { key: vec![key], offset, data };
                    builder.write_range(&mut host, &write);
                } else {
                    let entry = (kind > 0).then(|| vec![0; if kind == 1 { 100 } else { 1100 }].into());
                    builder.set(&mut host, Section::State, &[key], entry);
                }
            }
            follower.apply_delta(&builder.take_delta(&host))?;
            prop_assert_eq!(&follower, &host);
        }
    }

    #[test]
    fn delta_lists_exactly_the_changed_sections(batches in vec(generate_writes(), 0..5)) {
        let mut value = Value::default();
        for writes in batches {
            let original = value.clone();
            let mut sections = Vec::from_iter(list_changed_sections(&apply_writes(&mut value, writes)));
            sections.dedup();
            let is_changed = |&section: &Section| value[section] != original[section];
            prop_assert_eq!(sections, Vec::from_iter(Section::ALL.into_iter().filter(is_changed)));
        }
    }

    #[test]
    fn deltas_reproduce_the_value_singly_and_concatenated(batches in vec(generate_writes(), 0..5)) {
        let [mut expected, mut follower, mut folded] = <[Value; 3]>::default();
        let mut concatenated = Vec::new();
        for writes in batches {
            let delta = apply_writes(&mut expected, writes);
            follower.apply_delta(&delta)?;
            prop_assert_eq!(&follower, &expected);
            concatenated.extend(delta);
        }
        folded.apply_delta(&concatenated)?;
        prop_assert_eq!(folded.encode(), expected.encode());
    }

    #[test]
    fn incremental_checksum_equals_that_of_the_whole_value(batches in vec(generate_writes(), 0..5)) {
        let (mut value, mut builder) = (Value::default(), DeltaBuilder::default());
        for writes in batches {
            let expected = apply_writes(&mut value.clone(), writes.clone());
            for (section, key, entry) in writes {
                builder.set(&mut value, section, &key, entry);
            }
            prop_assert_eq!(builder.take_delta(&value), expected);
        }
    }

    #[test]
    fn delta_on_a_diverged_base_is_refused_or_restores_equality(
        [initial, divergence, writes] in [generate_writes(), generate_writes(), generate_writes()],
    ) {
        let mut expected = Value::default();
        apply_writes(&mut expected, initial);
        let mut follower = expected.clone();
        apply_writes(&mut follower, divergence);
        let delta = apply_writes(&mut expected, writes);
        if !delta.is_empty() && follower.apply_delta(&delta).is_ok() {
            prop_assert_eq!(follower, expected);
        }
    }

    #[test]
    fn value_decodes_only_from_its_complete_encoding(writes in generate_writes(), end: Index) {
        let mut value = Value::default();
        apply_writes(&mut value, writes);
        let encoding = value.encode();
        prop_assert_eq!(Value::decode(&encoding), Ok(value));
        prop_assert!(Value::decode(&encoding[..end.index(encoding.len())]).is_err());
        prop_assert!(Value::decode(&[&encoding[..], &[0]].concat()).is_err());
    }

    #[test]
    fn damaged_input_is_refused_or_decodes_consistently(
        writes in generate_writes(),
        edits in generate_edits(),
    ) {
        let mut value = Value::default();
        let damaged_delta = apply_edits(&apply_writes(&mut value, writes), &edits);
        let decoded = Value::decode(&apply_edits(&value.encode(), &edits));
        let changed = value.apply_delta(&damaged_delta).map(|()| value);
        for value in [decoded, changed].into_iter().flatten() {
            prop_assert_eq!(Value::decode(&value.encode()), Ok(value));
        }
        if let Ok(record) = decode::<LogRecord>(&damaged_delta) {
            prop_assert_eq!(decode(&encode(&record)), Ok(record));
        }
    }

    #[test]
    fn valid_cell_name_is_a_user_cell_and_parses_from_its_text(
        type_name in generate_text("abAB01_-.$/é", 4),
        instance_name in generate_text("ab1.$ /\né🌱", 4),
    ) {
        let parsed = format!("{type_name}/{instance_name}").parse::<CellName>().ok();
        prop_assert_eq!(&parsed, &CellName::new(&type_name, &instance_name).ok());
        if let Some(name) = parsed {
            prop_assert_eq!((name.type_name(), name.instance_name()), (&*type_name, &*instance_name));
            prop_assert!(!name.is_system() && name.get_directory(256).is_directory());
        }
    }

    #[test]
    fn fencing_token_parses_from_its_text(version: u64, index: u16) {
        let token = FencingToken { version, index };
        prop_assert_eq!(token.to_string().parse::<FencingToken>()?, token);
    }

    #[test]
    fn fencing_token_with_a_field_out_of_range_is_refused(
        generation in 0..1u64 << 25,
        counter in 0..1u64 << 41,
        index in 0..1u32 << 17,
    ) {
        let is_in_range = generation < 1 << 24 && counter < 1 << 40 && index < 1 << 16;
        let text = format!("{generation}-{counter}-{index}");
        prop_assert_eq!(text.parse::<FencingToken>().is_ok(), is_in_range);
    }
}

#[test]
fn change_of_a_counter_costs_five_bytes_and_a_checksum_whatever_its_key() {
    let create_write =
        |key: &str, entry: &'static str| (Section::State, key.into(), Some(entry.into()));
    let mut value = Value::default();
    apply_writes(
        &mut value,
        vec![create_write("humidity", "70"), create_write("temperature", "2130")],
    );
    assert_eq!(apply_writes(&mut value, vec![create_write("temperature", "2131")]).len(), 5 + 5);
}

#[test]
fn delta_of_format_1_applies_before_a_current_one() {
    let put = |key: &[u8]| encode(&(Section::State, key, 1u8, &b"abcdef"[..]));
    let patch = encode(&(Section::State, &b"a"[..], 2u8, encode(&(&b"x"[..], 3u8, 2u8))));
    let delete = encode(&(Section::State, &b"b"[..], 0u8));
    let stored_delta = [put(b"a"), put(b"b"), patch, delete].concat();
    let mut expected = Value::default();
    apply_writes(&mut expected, vec![(Section::State, "a".into(), Some("xcde".into()))]);
    let delta =
        apply_writes(&mut expected, vec![(Section::State, "a".into(), Some("xcdf".into()))]);

    let mut value = Value::default();
    value.apply_delta(&[&stored_delta[..], &delta].concat()).unwrap();
    assert_eq!(value, expected);
}
