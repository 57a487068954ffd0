//! The query string and body of `/v1/state`.

use cellswarm_types::{CellError, CellPattern};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::EventQuery;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct CellStateQuery {
    /// The cells' type, in which `*` matches any text. The default is `*`.
    #[serde(rename = "type")]
    pub type_pattern: Option<String>,
    /// The cells' name, in which `*` matches any text. The default is `*`.
    #[serde(rename = "name")]
    pub name_pattern: Option<String>,
    /// The state key to read. A cell without it does not match.
    pub key: String,
    /// A JSON Pointer into the key's value, such as `/ph`. A cell without that field does not match.
    pub field: Option<String>,
    /// One of `=`, `!=`, `<`, `<=`, `>` and `>=`, followed by a JSON scalar, such as `> 6.5`.
    #[serde(rename = "where")]
    pub condition: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// The maximum number of cells: 1 to 10,000, by default 1,000.
    pub limit: Option<u32>,
}

impl CellStateQuery {
    /// Selects the whole value of `key` in the cells that match `pattern`.
    pub fn new(pattern: &CellPattern, key: &str) -> Self {
        let EventQuery { type_pattern, name_pattern, .. } = EventQuery::new(pattern, None);
        Self { type_pattern, name_pattern, key: key.to_owned(), ..Self::default() }
    }

    pub fn parse_pattern(&self) -> Result<CellPattern, CellError> {
        let (type_pattern, name_pattern) = (self.type_pattern.clone(), self.name_pattern.clone());
        EventQuery { type_pattern, name_pattern, ..EventQuery::default() }.parse_pattern()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueryPage {
    /// In an arbitrary order that is the same for every query.
    pub cells: Vec<QueriedCell>,
    /// The number of this page's cells that did not answer, and so may or may not match.
    pub unavailable_count: u64,
    /// False if a cell is unavailable, or if the nodes that did not answer could be a cell's majority.
    pub is_complete: bool,
    /// The `after` of the next page; null on the last page. Any page can be short, or empty.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueriedCell {
    /// `TYPE/NAME`.
    pub cell: String,
    /// The key's value, or its `field`. Text that is not JSON is a string.
    pub value: serde_json::Value,
    pub version: u64,
    /// True if `value` is null because it has over 4 KiB, or is not UTF-8.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_omitted: bool,
}
