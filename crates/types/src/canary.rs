//! The cells that run a canary deployment.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CellError, CellName, CellPattern, ErrorCode};

const MAX_PATTERN_COUNT: usize = 64;
/// Makes the selection independent of the placement. Another seed is another cluster version.
const HASH_SEED: u64 = 0x63_61_6e_61_72_79;

/// Selects the cells that match any of `cells`, and `percent` of the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CanarySelector {
    pub cells: Vec<CellPattern>,
    pub percent: u8,
}

impl CanarySelector {
    /// The percentage depends only on the instance name, so it is the same for every type and site.
    pub fn matches_cell(&self, cell: &CellName) -> bool {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(cell.instance_name().as_bytes(), HASH_SEED);
        hash % 100 < self.percent.into()
            || self.cells.iter().any(|pattern| pattern.matches_cell(cell))
    }

    /// Returns the union with `addition`, which is an operator's request for a canary of `type_name`.
    pub fn extend_selection(&self, addition: &Self, type_name: &str) -> Result<Self, CellError> {
        let create_error = |message: String| Err(ErrorCode::InvalidRequest.with_message(message));
        if *addition == Self::default() || addition.percent > 100 {
            return create_error("a canary needs `cells`, or a `percent` from 1 to 100".into());
        }
        if (1..self.percent).contains(&addition.percent) {
            return Err(ErrorCode::Conflict.with_message(format!(
                "the canary of type \"{type_name}\" has {}% of its cells, and cannot shrink to {}%; \
                 roll it back first",
                self.percent, addition.percent
            )));
        }
        let mut union = Self { percent: self.percent.max(addition.percent), ..self.clone() };
        for pattern in &addition.cells {
            if !pattern.matches_type(type_name) {
                return create_error(format!(
                    "cell pattern \"{pattern}\" matches no cell of type \"{type_name}\""
                ));
            }
            if !union.cells.contains(pattern) {
                union.cells.push(pattern.clone());
            }
            if union.cells.len() > MAX_PATTERN_COUNT {
                return create_error(format!("a canary has at most {MAX_PATTERN_COUNT} patterns"));
            }
        }
        Ok(union)
    }
}

impl fmt::Display for CanarySelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percentage = (self.percent > 0).then(|| format!("{}%", self.percent));
        let parts = percentage.into_iter().chain(self.cells.iter().map(ToString::to_string));
        formatter.pad(&Vec::from_iter(parts).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_selector(patterns: &[&str], percent: u8) -> CanarySelector {
        CanarySelector {
            cells: patterns.iter().map(|text| text.parse().unwrap()).collect(),
            percent,
        }
    }

    fn list_selected(type_name: &str, percent: u8) -> Vec<u32> {
        let selector = create_selector(&[], percent);
        let is_selected = |index: &u32| {
            selector.matches_cell(&format!("{type_name}/bed-{index}").parse().unwrap())
        };
        (0..10_000).filter(is_selected).collect()
    }

    #[test]
    fn a_percentage_contains_every_lower_one_and_ignores_the_type() {
        let [none, small, large, all] =
            [0, 1, 20, 100].map(|percent| list_selected("doser", percent));
        assert_eq!((none.len(), all.len()), (0, 10_000));
        assert!((70..130).contains(&small.len()) && (1850..2150).contains(&large.len()));
        assert!(small.iter().all(|index| large.contains(index)));
        assert_eq!(list_selected("pump", 1), small);
        // Two releases must select the same cells during a rolling upgrade.
        assert_eq!(small[..3], [105, 172, 261]);
    }

    #[test]
    fn a_selection_only_grows() {
        let current = create_selector(&["doser/a"], 10);
        let extend = |patterns, percent| {
            let addition = create_selector(patterns, percent);
            current.extend_selection(&addition, "doser").map_err(|error| error.code)
        };
        assert_eq!(extend(&["doser/a", "*/b"], 0), Ok(create_selector(&["doser/a", "*/b"], 10)));
        assert_eq!(extend(&[], 10), Ok(current.clone()));
        assert_eq!(extend(&[], 9), Err(ErrorCode::Conflict));
        for result in [extend(&[], 0), extend(&[], 101), extend(&["pump/a"], 0)] {
            assert_eq!(result, Err(ErrorCode::InvalidRequest));
        }
    }
}
