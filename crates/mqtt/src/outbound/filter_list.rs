//! The filters of one connection, in a compact encoding.
//!
//! A gateway's filters differ in little but a device's name, so each is stored as its difference
//! from the one before it.

use cellswarm_types::codec;

use super::filter::Filter;

#[derive(Default)]
pub struct FilterList(Box<[u8]>);

fn count_equal_bytes<'a>(pairs: impl Iterator<Item = (&'a u8, &'a u8)>) -> usize {
    pairs.take_while(|(first, second)| first == second).count()
}

impl FilterList {
    pub fn encode(filters: &[Filter]) -> Self {
        let (mut output, mut previous, mut previous_start) = (Vec::new(), &[][..], None);
        for filter in filters {
            let text = filter.text.as_bytes();
            let prefix_bytes = count_equal_bytes(text.iter().zip(previous));
            let suffix_bytes =
                count_equal_bytes(text[prefix_bytes..].iter().rev().zip(previous.iter().rev()));
            let difference =
                (prefix_bytes, &text[prefix_bytes..text.len() - suffix_bytes], suffix_bytes);
            codec::encode_into(
                &(
                    difference,
                    filter.options,
                    filter.replay_number,
                    (filter.start_time != previous_start).then_some(filter.start_time),
                    filter.is_provisional,
                ),
                &mut output,
            );
            (previous, previous_start) = (text, filter.start_time);
        }
        Self(output.as_slice().into())
    }

    pub fn decode(&self) -> Vec<Filter> {
        let (mut input, mut filters) = (&*self.0, Vec::<Filter>::new());
        while !input.is_empty() {
            let (difference, options, replay_number, changed_start, is_provisional) =
                codec::decode_next(&mut input).expect("`encode` has written the list");
            let (prefix_bytes, infix, suffix_bytes): (usize, &[u8], usize) = difference;
            let start_time = Option::unwrap_or_else(changed_start, || filters.last()?.start_time);
            let previous = filters.last().map_or(&[][..], |filter| filter.text.as_bytes());
            let text =
                [&previous[..prefix_bytes], infix, &previous[previous.len() - suffix_bytes..]]
                    .concat();
            let text = String::from_utf8(text).expect("the parts form the original text").into();
            filters.push(Filter { text, options, replay_number, start_time, is_provisional });
        }
        filters
    }
}
