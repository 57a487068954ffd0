//! Patterns such as `cmnd/pump-{bed}/POWER`, which match topics and render topics and names.
//!
//! A level has at most one capture, so matching takes linear time. A captured value is never
//! parsed again, and never contains `/`.

mod intersection;

use cellswarm_types::{CellError, ErrorCode, validate_identifier};
use smallvec::SmallVec;

const MAX_PATTERN_BYTES: usize = 256;
const MAX_FILTER_BYTES: usize = 512;
const WILDCARDS: [char; 2] = ['+', '#'];

/// Maps capture names to values.
#[derive(Clone, Default)]
pub struct Captures<'a>(SmallVec<[(&'a str, &'a str); 5]>);

impl<'a> Captures<'a> {
    pub fn get(&self, name: &str) -> Option<&'a str> {
        self.0.iter().find(|(other, _)| *other == name).map(|(_, value)| *value)
    }

    /// Returns a copy that can also take values with a shorter lifetime.
    pub fn reborrow(&self) -> Captures<'_> {
        Captures(self.0.iter().copied().collect())
    }

    /// Returns the value of `name`, which becomes `value` if it had none.
    pub fn get_or_insert(&mut self, name: &'a str, value: &'a str) -> &'a str {
        self.get(name).unwrap_or_else(|| {
            self.0.push((name, value));
            value
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Level {
    Literal(String),
    Capture { prefix: String, name: String, suffix: String },
}

impl Level {
    fn parse(text: &str) -> Option<Self> {
        let is_literal = |text: &str| !text.contains(['{', '}', '+', '#', '\0']);
        if is_literal(text) {
            return Some(Self::Literal(text.into()));
        }
        let (prefix, remainder) = text.split_once('{')?;
        let (name, suffix) = remainder.split_once('}')?;
        (is_literal(prefix) && is_literal(suffix) && validate_identifier("capture", name).is_ok())
            .then(|| Self::Capture {
                prefix: prefix.into(),
                name: name.into(),
                suffix: suffix.into(),
            })
    }

    /// A name that is already in `captures` matches only its value.
    fn match_text<'a>(&'a self, text: &'a str, captures: &mut Captures<'a>) -> bool {
        match self {
            Self::Literal(literal) => literal == text,
            // An empty `String` has a dangling address, on which glibc's `memcmp` takes 100 times as long.
            Self::Capture { prefix, name, suffix } => Some(text)
                .and_then(
                    |text| if prefix.is_empty() { Some(text) } else { text.strip_prefix(prefix) },
                )
                .and_then(
                    |text| if suffix.is_empty() { Some(text) } else { text.strip_suffix(suffix) },
                )
                .filter(|value| !value.is_empty())
                .is_some_and(|value| captures.get_or_insert(name, value) == value),
        }
    }
}

#[derive(Debug, PartialEq)]
pub struct Pattern(Vec<Level>);

impl Pattern {
    /// `kind` names the pattern in the error message.
    pub fn parse(kind: &str, text: &str) -> Result<Self, CellError> {
        let has_valid_length = (1..=MAX_PATTERN_BYTES).contains(&text.len());
        let levels = has_valid_length.then(|| text.split('/').map(Level::parse).collect());
        levels.flatten().map(Self).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "{kind} \"{text:.80}\" must be 1 to {MAX_PATTERN_BYTES} bytes, with at most one \
                 {{capture}} in each level and without '+' or '#'"
            ))
        })
    }

    pub fn list_capture_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|level| match level {
            Level::Literal(_) => None,
            Level::Capture { name, .. } => Some(name.as_str()),
        })
    }

    /// Returns `captures` with those of `filter` added, if some topic matches both `self` and
    /// `filter`. A wildcard captures nothing.
    pub fn match_filter<'a>(
        &'a self,
        filter: &'a str,
        mut captures: Captures<'a>,
    ) -> Option<Captures<'a>> {
        let mut levels = self.0.iter();
        for text in filter.split('/') {
            if text == "#" {
                return Some(captures);
            }
            let level = levels.next()?;
            if text != "+" && !level.match_text(text, &mut captures) {
                return None;
            }
        }
        levels.next().is_none().then_some(captures)
    }

    /// Returns `captures` with those of `text` added, if `text` matches. It has no wildcards.
    pub fn match_text<'a>(
        &'a self,
        text: &'a str,
        mut captures: Captures<'a>,
    ) -> Option<Captures<'a>> {
        let mut texts = text.split('/');
        let mut match_level = |level: &'a Level| {
            texts.next().is_some_and(|text| level.match_text(text, &mut captures))
        };
        (self.0.iter().all(&mut match_level) && texts.next().is_none()).then_some(captures)
    }

    /// Returns `None` if a capture has no value.
    pub fn render_text(&self, captures: &Captures) -> Option<String> {
        let is_complete = self.list_capture_names().all(|name| captures.get(name).is_some());
        is_complete.then(|| self.render_with_default(captures, ""))
    }

    /// Uses `default` for each capture that has no value.
    pub fn render_with_default(&self, captures: &Captures, default: &str) -> String {
        let mut parts = SmallVec::<[&str; 16]>::new();
        for level in &self.0 {
            match level {
                Level::Literal(literal) => parts.extend(["/", literal]),
                Level::Capture { prefix, name, suffix } => {
                    parts.extend(["/", prefix, captures.get(name).unwrap_or(default), suffix]);
                }
            }
        }
        parts[1..].concat()
    }
}

/// A filter that starts with a wildcard matches no topic that starts with `$` (MQTT-4.7.2-1).
pub fn is_hidden_from_filter(topic: &str, filter: &str) -> bool {
    topic.starts_with('$') && filter.starts_with(WILDCARDS)
}

/// Checks a topic name against MQTT 5, section 4.7.
pub fn is_valid_topic(topic: &str) -> bool {
    !topic.is_empty() && !topic.contains(WILDCARDS) && !topic.contains('\0')
}

/// A receiver may treat a string with such a character as malformed (MQTT 5, section 1.5.4).
pub fn is_disallowed_character(character: char) -> bool {
    character.is_control()
        || ('\u{fdd0}'..='\u{fdef}').contains(&character)
        || u32::from(character) & 0xfffe == 0xfffe
}

/// True if no client may refuse a PUBLISH because of `topic`.
pub fn is_deliverable_topic(topic: &str) -> bool {
    is_valid_topic(topic) && !topic.contains(is_disallowed_character)
}

/// Checks a topic filter against MQTT 5, section 4.7, and against the length limit.
pub fn is_valid_filter(filter: &str) -> bool {
    let mut levels = filter.rsplit('/').enumerate();
    (1..=MAX_FILTER_BYTES).contains(&filter.len())
        && !filter.contains('\0')
        && levels.all(|(index, level)| {
            !level.contains(WILDCARDS) || level == "+" || (index, level) == (0, "#")
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn captures_only_the_levels_that_a_filter_names() {
        let pattern = Pattern::parse("topic", "cmnd/pump-{bed}/POWER").unwrap();
        let cases = [
            ("cmnd/pump-7/POWER", Some(Some("cmnd/pump-7/POWER"))),
            ("cmnd/pump-{x}/#", Some(Some("cmnd/pump-{x}/POWER"))),
            ("+/pump-7/POWER/#", Some(Some("cmnd/pump-7/POWER"))),
            ("cmnd/+/POWER", Some(None)),
            ("#", Some(None)),
            ("cmnd/pump-/POWER", None),
            ("cmnd/tasmotas/#", None),
            ("cmnd/pump-7", None),
            ("cmnd/pump-7/POWER/+", None),
        ];
        for (filter, expected) in cases {
            let captures = pattern.match_filter(filter, Captures::default());
            let topic = captures.map(|captures| pattern.render_text(&captures));
            assert_eq!(topic.as_ref().map(Option::as_deref), expected, "{filter}");
        }
    }

    #[test]
    fn requires_equal_values_for_a_repeated_capture() {
        let pattern = Pattern::parse("topic", "{bed}/{bed}").unwrap();
        let is_match = |topic| pattern.match_filter(topic, Captures::default()).is_some();
        assert_eq!(["a/a", "a/b"].map(is_match), [true, false]);
    }

    #[test]
    fn refuses_malformed_patterns_and_filters() {
        for text in ["", "a/+", "a/#", "{a}{b}", "{}", "{a", "a}", &"a".repeat(257)] {
            assert!(Pattern::parse("topic", text).is_err(), "{text}");
        }
        assert_eq!(["", "a/#/b", "a#", "a/b+"].map(is_valid_filter), [false; 4]);
        assert_eq!(["#", "+/a/#", "/", "a//+"].map(is_valid_filter), [true; 4]);
    }
}
