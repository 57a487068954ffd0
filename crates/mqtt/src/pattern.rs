//! Patterns such as `cmnd/pump-{bed}/POWER`, which match topics and render topics and names.
//!
//! A level has at most one capture, so matching takes linear time. A captured value is never
//! parsed again, and never contains `/`.

use std::collections::BTreeMap;

use cellswarm_types::{CellError, ErrorCode, validate_identifier};

const MAX_PATTERN_BYTES: usize = 256;
const MAX_FILTER_BYTES: usize = 512;
const WILDCARDS: [char; 2] = ['+', '#'];

/// Maps capture names to values.
pub type Captures = BTreeMap<String, String>;

#[derive(Debug, PartialEq)]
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
    fn match_text(&self, text: &str, captures: &mut Captures) -> bool {
        match self {
            Self::Literal(literal) => literal == text,
            Self::Capture { prefix, name, suffix } => text
                .strip_prefix(prefix)
                .and_then(|remainder| remainder.strip_suffix(suffix))
                .filter(|value| !value.is_empty())
                .is_some_and(|value| {
                    captures.entry(name.clone()).or_insert_with(|| value.into()) == value
                }),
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
    /// `filter`. A wildcard captures nothing. A topic name is a filter without wildcards.
    pub fn match_filter(&self, filter: &str, mut captures: Captures) -> Option<Captures> {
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

    /// Returns `None` if a capture has no value.
    pub fn render_text(&self, captures: &Captures) -> Option<String> {
        let levels = self.0.iter().map(|level| match level {
            Level::Literal(literal) => Some(literal.clone()),
            Level::Capture { prefix, name, suffix } => {
                Some(format!("{prefix}{}{suffix}", captures.get(name)?))
            }
        });
        Some(levels.collect::<Option<Vec<_>>>()?.join("/"))
    }
}

/// Checks a topic name against MQTT 5, section 4.7.
pub fn is_valid_topic(topic: &str) -> bool {
    !topic.is_empty() && !topic.contains(WILDCARDS) && !topic.contains('\0')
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
            let captures = pattern.match_filter(filter, Captures::new());
            let topic = captures.map(|captures| pattern.render_text(&captures));
            assert_eq!(topic.as_ref().map(Option::as_deref), expected, "{filter}");
        }
    }

    #[test]
    fn requires_equal_values_for_a_repeated_capture() {
        let pattern = Pattern::parse("topic", "{bed}/{bed}").unwrap();
        let is_match = |topic| pattern.match_filter(topic, Captures::new()).is_some();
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
