//! The cell pattern of a placement rule, and the template that its captures complete.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use smallvec::SmallVec;

const MAX_PATTERN_BYTES: usize = 256;
const MAX_CAPTURE_COUNT: usize = 4;

/// The captured texts, in the order of the pattern.
pub(super) type Captures<'a> = SmallVec<[&'a str; MAX_CAPTURE_COUNT]>;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Element {
    Literal(String),
    Capture(String),
    Wildcard,
}

fn parse_elements(mut text: &str) -> Result<Vec<Element>, String> {
    if !(1..=MAX_PATTERN_BYTES).contains(&text.len()) || text.contains(char::is_control) {
        return Err(format!(
            "it must be 1 to {MAX_PATTERN_BYTES} bytes without control characters"
        ));
    }
    let mut elements = Vec::new();
    while !text.is_empty() {
        let (element, rest) = if let Some(rest) = text.strip_prefix('*') {
            (Element::Wildcard, rest.trim_start_matches('*'))
        } else if let Some(rest) = text.strip_prefix('{') {
            let (name, rest) = rest.split_once('}').ok_or("a '{' has no '}'")?;
            if name.is_empty()
                || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
            {
                return Err("a capture's name must be ASCII letters, digits or '_'".into());
            }
            (Element::Capture(name.into()), rest)
        } else if text.starts_with('}') {
            return Err("a '}' has no '{'".into());
        } else {
            let (literal, rest) = text.split_at(text.find(['*', '{', '}']).unwrap_or(text.len()));
            (Element::Literal(literal.into()), rest)
        };
        elements.push(element);
        text = rest;
    }
    Ok(elements)
}

/// `TYPE/NAME`. A `*` matches any text, and as little as possible. A `{capture}` matches at least one
/// character, and ends at the next literal character of the pattern.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Pattern(Vec<Element>);

impl Pattern {
    pub fn parse(text: &str) -> Result<Self, String> {
        let pattern = Self(parse_elements(text)?);
        let is_variable = |element: &Element| !matches!(element, Element::Literal(_));
        if pattern.0.windows(2).any(|pair| pair.iter().all(is_variable)) {
            return Err(
                "a literal character must separate a capture from '*' and from other captures"
                    .into(),
            );
        }
        let capture_count = pattern.list_capture_names().count();
        if capture_count > MAX_CAPTURE_COUNT
            || BTreeSet::from_iter(pattern.list_capture_names()).len() < capture_count
        {
            return Err(format!(
                "it can have at most {MAX_CAPTURE_COUNT} captures, with different names"
            ));
        }
        let example = String::from_iter(pattern.0.iter().map(|element| match element {
            Element::Literal(literal) => literal,
            _ => "x",
        }));
        match example.parse::<cellswarm_types::CellName>() {
            Ok(_) => Ok(pattern),
            Err(_) => Err("it must be a valid TYPE/NAME, such as \"bed/{room}_*\"".into()),
        }
    }

    fn list_capture_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|element| match element {
            Element::Capture(name) => Some(name.as_str()),
            _ => None,
        })
    }

    /// `name` is a whole cell name. It and the pattern have one '/' each, so no element spans it.
    pub fn match_name<'a>(&self, name: &'a str) -> Option<Captures<'a>> {
        let (mut captures, mut text) = (Captures::new(), name);
        let mut segments = self.0.split(|element| *element == Element::Wildcard).peekable();
        text = match_segment(segments.next()?, text, &mut captures)?;
        // The leftmost match of a segment leaves the most text for the next ones.
        while let Some(segment) = segments.next() {
            let is_last = segments.peek().is_none();
            if is_last && segment.is_empty() {
                return Some(captures);
            }
            let capture_count = captures.len();
            text = text.char_indices().find_map(|(start, _)| {
                captures.truncate(capture_count);
                let rest = match_segment(segment, &text[start..], &mut captures)?;
                (!is_last || rest.is_empty()).then_some(rest)
            })?;
        }
        text.is_empty().then_some(captures)
    }

    /// Returns a shortest name that matches both patterns.
    pub fn find_common_name(&self, other: &Self) -> Option<String> {
        // The search takes quadratic time, and most rules of one swarm differ at their start.
        if let (Element::Literal(left), Element::Literal(right)) = (&self.0[0], &other.0[0])
            && !(left.starts_with(right) || right.starts_with(left))
        {
            return None;
        }
        let (left, right) = (self.list_steps(), other.list_steps());
        let mut visited = BTreeSet::new();
        let mut queue = VecDeque::from([(0, 0, String::new())]);
        while let Some((left_index, right_index, name)) = queue.pop_front() {
            // Neither part of a cell name is empty.
            let is_part_empty = name.is_empty() || name.ends_with('/');
            if !visited.insert((left_index, right_index, is_part_empty)) {
                continue;
            }
            let (left_step, right_step) = (left.get(left_index), right.get(right_index));
            if left_step.is_none() && right_step.is_none() && !is_part_empty {
                return Some(name);
            }
            if left_step.is_some_and(|step| step.is_repeated) {
                queue.push_front((left_index + 1, right_index, name.clone()));
            }
            if right_step.is_some_and(|step| step.is_repeated) {
                queue.push_front((left_index, right_index + 1, name.clone()));
            }
            if let Some((left_step, right_step)) = left_step.zip(right_step)
                && let Some(character) = left_step.find_common_character(right_step)
                && !(character == '/' && is_part_empty)
            {
                queue.push_back((
                    left_index + usize::from(!left_step.is_repeated),
                    right_index + usize::from(!right_step.is_repeated),
                    format!("{name}{character}"),
                ));
            }
        }
        None
    }

    /// Returns the pattern as a nondeterministic automaton.
    fn list_steps(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for (index, element) in self.0.iter().enumerate() {
            let create_step =
                |character, is_exact, is_repeated| Step { character, is_exact, is_repeated };
            match element {
                Element::Literal(literal) => steps
                    .extend(literal.chars().map(|character| create_step(character, true, false))),
                Element::Wildcard => steps.push(create_step('/', false, true)),
                Element::Capture(_) => {
                    let terminator = get_terminator(&self.0, index).unwrap_or('/');
                    steps.extend(
                        [false, true]
                            .map(|is_repeated| create_step(terminator, false, is_repeated)),
                    );
                }
            }
        }
        steps
    }

    pub fn may_match_type(&self, type_name: &str) -> bool {
        let cells = Self(vec![Element::Literal(format!("{type_name}/")), Element::Wildcard]);
        self.find_common_name(&cells).is_some()
    }
}

/// Returns the character at which the capture `elements[index]` ends.
fn get_terminator(elements: &[Element], index: usize) -> Option<char> {
    match elements.get(index + 1)? {
        Element::Literal(literal) => literal.chars().next(),
        _ => None,
    }
}

/// Matches literals and captures at the start of `text`, and returns the rest.
fn match_segment<'a>(
    segment: &[Element],
    mut text: &'a str,
    captures: &mut Captures<'a>,
) -> Option<&'a str> {
    for (index, element) in segment.iter().enumerate() {
        text = if let Element::Literal(literal) = element {
            text.strip_prefix(literal.as_str())?
        } else {
            let length =
                get_terminator(segment, index).map_or(Some(text.len()), |end| text.find(end));
            let (capture, rest) = text.split_at(length.filter(|&length| length > 0)?);
            captures.push(capture);
            rest
        };
    }
    Some(text)
}

/// Accepts only `character` if `is_exact`, and otherwise all but `character` and '/'.
struct Step {
    character: char,
    is_exact: bool,
    /// The step accepts any number of characters, including none.
    is_repeated: bool,
}

impl Step {
    fn accepts_character(&self, character: char) -> bool {
        (character == self.character) == self.is_exact && (self.is_exact || character != '/')
    }

    fn find_common_character(&self, other: &Self) -> Option<char> {
        let mut candidates = ['x', 'y', 'z', self.character, other.character].into_iter();
        candidates.find(|&character| {
            self.accepts_character(character) && other.accepts_character(character)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Part {
    Literal(String),
    /// An index into [`Captures`].
    Capture(usize),
}

/// Literal text and captures of one pattern, such as `room-{room}`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Template(Vec<Part>);

impl Template {
    pub fn parse(text: &str, pattern: &Pattern) -> Result<Self, String> {
        let parts = parse_elements(text)?.into_iter().map(|element| match element {
            Element::Literal(literal) => Ok(Part::Literal(literal)),
            Element::Capture(name) => {
                let index = pattern.list_capture_names().position(|other| other == name);
                index
                    .map(Part::Capture)
                    .ok_or(format!("the cell pattern has no capture {{{name}}}"))
            }
            Element::Wildcard => {
                Err("it cannot contain '*'; use a capture of the cell pattern".into())
            }
        });
        parts.collect::<Result<_, String>>().map(Self)
    }

    pub fn fill_captures<'a>(&'a self, captures: &Captures<'a>) -> Cow<'a, str> {
        let get_text = |part: &'a Part| match part {
            Part::Literal(literal) => literal.as_str(),
            Part::Capture(index) => captures[*index],
        };
        match &self.0[..] {
            [part] => get_text(part).into(),
            parts => parts.iter().map(get_text).collect(),
        }
    }

    /// True if some captures of `pattern` turn this template into `text`. `normalize` is applied to the
    /// template's literals.
    pub fn can_produce(
        &self,
        pattern: &Pattern,
        text: &str,
        normalize: fn(&str) -> String,
    ) -> bool {
        let captures = pattern
            .0
            .iter()
            .enumerate()
            .filter(|(_, element)| matches!(element, Element::Capture(_)));
        let terminators =
            Vec::from_iter(captures.map(|(index, _)| get_terminator(&pattern.0, index)));
        let mut offsets = BTreeSet::from([0]);
        for part in &self.0 {
            let list_ends = |start: usize| -> Vec<usize> {
                match part {
                    Part::Literal(literal) => {
                        let rest = text[start..].strip_prefix(&normalize(literal));
                        Vec::from_iter(rest.map(|rest| text.len() - rest.len()))
                    }
                    Part::Capture(index) => text[start..]
                        .char_indices()
                        .take_while(|&(_, character)| {
                            character != '/' && Some(character) != terminators[*index]
                        })
                        .map(|(offset, character)| start + offset + character.len_utf8())
                        .collect(),
                }
            };
            offsets = offsets.into_iter().flat_map(list_ends).collect();
        }
        offsets.contains(&text.len())
    }
}
