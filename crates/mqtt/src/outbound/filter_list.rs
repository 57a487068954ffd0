//! The filters of one connection, in a compact encoding, indexed by their levels before the first wildcard.
//!
//! A gateway's filters differ in little but a device's name, so each is stored as its difference
//! from the one before it in its bucket.

use cellswarm_types::codec;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::filter::{Filter, split_share_name};

/// The number of buckets doubles when they have this many filters on average.
const MAX_MEAN_BUCKET_LENGTH: usize = 64;

#[derive(Default)]
struct Bucket(Box<[u8]>);

fn count_equal_bytes<'a>(pairs: impl Iterator<Item = (&'a u8, &'a u8)>) -> usize {
    pairs.take_while(|(first, second)| first == second).count()
}

impl Bucket {
    fn encode(filters: &[Filter]) -> Self {
        let (mut output, mut previous, mut previous_start) = (Vec::new(), &[][..], None);
        for Filter { text, state, start_time } in filters {
            let text = text.as_bytes();
            let prefix_bytes = count_equal_bytes(text.iter().zip(previous));
            let suffix_bytes =
                count_equal_bytes(text[prefix_bytes..].iter().rev().zip(previous.iter().rev()));
            let difference =
                (prefix_bytes, &text[prefix_bytes..text.len() - suffix_bytes], suffix_bytes);
            let changed_start = (*start_time != previous_start).then_some(start_time);
            codec::encode_into(&(difference, state, changed_start), &mut output);
            (previous, previous_start) = (text, *start_time);
        }
        Self(output.as_slice().into())
    }

    fn decode(&self) -> Vec<Filter> {
        let (mut input, mut filters) = (&*self.0, Vec::<Filter>::new());
        while !input.is_empty() {
            let (difference, state, changed_start) =
                codec::decode_next(&mut input).expect("`encode` has written the bucket");
            let (prefix_bytes, infix, suffix_bytes): (usize, &[u8], usize) = difference;
            let start_time = Option::unwrap_or_else(changed_start, || filters.last()?.start_time);
            let previous = filters.last().map_or(&[][..], |filter| filter.text.as_bytes());
            let text =
                [&previous[..prefix_bytes], infix, &previous[previous.len() - suffix_bytes..]]
                    .concat();
            let text = String::from_utf8(text).expect("the parts form the original text").into();
            filters.push(Filter { text, state, start_time });
        }
        filters
    }
}

#[derive(Default)]
pub struct FilterList {
    buckets: Box<[Bucket]>,
    filter_count: usize,
    text_bytes: usize,
}

impl FilterList {
    pub fn new(filters: Vec<Filter>) -> Self {
        let bucket_count = filters.len().div_ceil(MAX_MEAN_BUCKET_LENGTH).next_power_of_two();
        let mut list = Self {
            buckets: std::iter::repeat_with(Bucket::default).take(bucket_count).collect(),
            filter_count: filters.len(),
            text_bytes: filters.iter().map(|filter| filter.text.len()).sum(),
        };
        let mut groups = Vec::from_iter(std::iter::repeat_with(Vec::new).take(bucket_count));
        filters
            .into_iter()
            .for_each(|filter| groups[list.locate_filter(&filter.text)].push(filter));
        list.buckets = groups.iter().map(|group| Bucket::encode(group)).collect();
        list
    }

    pub fn count_filters(&self) -> usize {
        self.filter_count
    }

    pub fn count_text_bytes(&self) -> usize {
        self.text_bytes
    }

    fn locate_prefix(&self, prefix: &str) -> usize {
        xxh3_64(prefix.trim_end_matches('/').as_bytes()) as usize % self.buckets.len().max(1)
    }

    fn locate_filter(&self, text: &str) -> usize {
        let (_, filter) = split_share_name(text);
        self.locate_prefix(filter.split(['+', '#']).next().unwrap_or_default())
    }

    pub fn list_filters(&self) -> impl Iterator<Item = Filter> {
        self.buckets.iter().flat_map(Bucket::decode)
    }

    /// Lists at least the filters that match `topic`.
    pub fn list_candidates(&self, topic: &str) -> Vec<Filter> {
        if self.buckets.len() <= 1 {
            return self.buckets.first().map(Bucket::decode).unwrap_or_default();
        }
        let ends = topic.match_indices('/').map(|(index, _)| index).chain([0, topic.len()]);
        let mut indexes =
            SmallVec::<[usize; 8]>::from_iter(ends.map(|end| self.locate_prefix(&topic[..end])));
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().flat_map(|index| self.buckets[index].decode()).collect()
    }

    pub fn find_filter(&self, text: &str) -> Option<Filter> {
        let filters = self.buckets.get(self.locate_filter(text))?.decode();
        filters.into_iter().find(|filter| &*filter.text == text)
    }

    /// Replaces the filter `text` with `filter`, or removes it. Returns the previous one.
    pub fn replace_filter(&mut self, text: &str, filter: Option<Filter>) -> Option<Filter> {
        let index = self.locate_filter(text);
        let mut filters = self.buckets.get(index).map(Bucket::decode).unwrap_or_default();
        let previous = filters.extract_if(.., |other| &*other.text == text).next();
        let (added_count, removed_count) =
            (usize::from(filter.is_some()), usize::from(previous.is_some()));
        self.filter_count = self.filter_count + added_count - removed_count;
        self.text_bytes = self.text_bytes + added_count * text.len() - removed_count * text.len();
        filters.extend(filter);
        match self.buckets.get_mut(index) {
            Some(bucket) => *bucket = Bucket::encode(&filters),
            None => *self = Self::new(filters),
        }
        if self.filter_count > self.buckets.len() * MAX_MEAN_BUCKET_LENGTH {
            *self = Self::new(self.list_filters().collect());
        }
        previous
    }
}

#[cfg(test)]
mod tests {
    use rmqtt_codec::types::QoS;

    use super::super::filter::{FilterOptions, FilterState};
    use super::*;

    #[test]
    fn finds_each_matching_filter_among_thousands() {
        let options = FilterOptions {
            qos: QoS::AtMostOnce,
            retains_as_published: false,
            receives_current_values: true,
        };
        let matching =
            ["#", "a/#", "a/+/c", "+/7/c", "a/7/#", "a/7/c/#", "a/7/c", "$share/g/a/7/c"];
        let others = (0..3000).map(|index| format!("a/{index}/d"));
        let mut list = FilterList::default();
        for text in matching.map(String::from).into_iter().chain(others) {
            let filter = Filter {
                text: text.as_str().into(),
                state: FilterState::new(options, 1),
                start_time: None,
            };
            assert!(list.replace_filter(&text, Some(filter)).is_none());
        }
        let candidates = list.list_candidates("a/7/c");
        assert!(matching.iter().all(|text| candidates.iter().any(|filter| &*filter.text == *text)));
        assert!(candidates.len() < 400, "{} candidates", candidates.len());
        assert!(list.replace_filter("a/7/c", None).is_some());
        assert!(list.find_filter("a/7/c").is_none());
        assert_eq!(list.count_filters(), 3007);
    }
}
