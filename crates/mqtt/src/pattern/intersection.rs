//! Finds a text that two patterns match, by unifying their levels.

use super::{Captures, Level, Pattern};

impl Pattern {
    /// Returns a text that both patterns match. Captures have equal values in it only where the
    /// patterns require that.
    pub fn find_common_text(&self, other: &Self) -> Option<String> {
        let level_count = self.0.len();
        let has_distinct_literals = self.0.iter().zip(&other.0).any(
            |pair| matches!(pair, (Level::Literal(left), Level::Literal(right)) if left != right),
        );
        if level_count != other.0.len() || has_distinct_literals {
            return None;
        }
        let mut levels: Vec<_> =
            self.rename_captures("1").chain(other.rename_captures("2")).collect();
        let mut indexes: Vec<_> = (0..level_count).collect();
        while !indexes.is_empty() {
            // A literal has one solution, so it precedes the pairs of captures, which have several.
            let has_literal = |&index: &usize| {
                [index, index + level_count]
                    .iter()
                    .any(|&index| matches!(levels[index], Level::Literal(_)))
            };
            let index = indexes.swap_remove(indexes.iter().position(has_literal).unwrap_or(0));
            for (name, value) in unify_levels(&levels[index], &levels[index + level_count])? {
                levels.iter_mut().for_each(|level| level.substitute_capture(&name, &value));
            }
        }
        levels.truncate(level_count);
        let (unified, mut captures) = (Self(levels), Captures::default());
        unified.list_capture_names().for_each(|name| _ = captures.get_or_insert(name, name));
        let text = unified.render_text(&captures)?;
        let is_match = |pattern: &Self| pattern.match_text(&text, Captures::default()).is_some();
        (is_match(self) && is_match(other)).then_some(text)
    }

    fn rename_captures(&self, tag: &str) -> impl Iterator<Item = Level> {
        self.0.iter().cloned().map(move |mut level| {
            if let Level::Capture { name, .. } = &mut level {
                name.push_str(tag);
            }
            level
        })
    }
}

impl Level {
    fn substitute_capture(&mut self, capture_name: &str, value: &Self) {
        let Self::Capture { prefix, name, suffix } = &*self else { return };
        *self = match value {
            _ if name != capture_name => return,
            Self::Literal(text) => Self::Literal(format!("{prefix}{text}{suffix}")),
            Self::Capture { prefix: inner_prefix, name, suffix: inner_suffix } => Self::Capture {
                prefix: format!("{prefix}{inner_prefix}"),
                name: name.clone(),
                suffix: format!("{inner_suffix}{suffix}"),
            },
        };
    }
}

/// Returns the values of captures that can make both levels equal, in their order of substitution.
fn unify_levels(left: &Level, right: &Level) -> Option<Vec<(String, Level)>> {
    match (left, right) {
        _ if left == right => Some(Vec::new()),
        (Level::Literal(text), level) | (level, Level::Literal(text)) => {
            let mut captures = Captures::default();
            level.match_text(text, &mut captures).then_some(())?;
            let values = captures.0.iter();
            Some(values.map(|&(name, value)| (name.into(), Level::Literal(value.into()))).collect())
        }
        (
            Level::Capture { prefix, name, suffix },
            Level::Capture { prefix: right_prefix, name: right_name, suffix: right_suffix },
        ) => {
            let [longer_prefix, longer_suffix] = [(prefix, right_prefix), (suffix, right_suffix)]
                .map(|(left, right)| std::cmp::max_by_key(left, right, |text| text.len()));
            if name == right_name {
                // As in `ab{x}` and `{x}ba`: the shortest solution is a start of the extra prefix.
                let extra = longer_prefix.get(prefix.len().min(right_prefix.len())..)?;
                let value =
                    (1..=extra.len()).filter_map(|length| extra.get(..length)).find(|value| {
                        [prefix, *value, suffix].concat()
                            == [right_prefix, *value, right_suffix].concat()
                    })?;
                return Some(vec![(name.clone(), Level::Literal(value.into()))]);
            }
            let build_value = |prefix: &str, suffix: &str| {
                Some(Level::Capture {
                    prefix: longer_prefix.strip_prefix(prefix)?.into(),
                    name: name.clone(),
                    suffix: longer_suffix.strip_suffix(suffix)?.into(),
                })
            };
            Some(vec![
                (name.clone(), build_value(prefix, suffix)?),
                (right_name.clone(), build_value(right_prefix, right_suffix)?),
            ])
        }
    }
}
