//! The bodies of `/v1/placement`, and the zones of `/v1/status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Narrows the members that store the matching cells. It has either `zone` or `node`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleDefinition {
    /// `TYPE/NAME`, in which `*` matches any text, and a `{capture}` ends at the next literal character.
    pub cell: String,
    /// The zone among whose members the cell is hashed. It may use the captures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The preferred host, whose neighbors are the followers. It may use the captures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleList {
    /// By rule name.
    pub rules: BTreeMap<String, RuleDefinition>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RuleChangeQuery {
    /// Accepts a rule that selects no member, or a zone that cannot survive the loss of a power domain.
    pub force: bool,
    /// Makes every check, and changes nothing.
    pub dry_run: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneStatus {
    pub name: String,
    pub node_count: usize,
    /// The names of the placement rules that can put cells in this zone.
    pub rules: Vec<String>,
    /// What those cells survive without any node of another zone.
    pub tolerated_failures: crate::ToleratedFailures,
    pub loss: ZoneLoss,
}

/// The cells that have a live majority now, and would lose it with one zone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneLoss {
    /// User cells that match a placement rule.
    pub ruled_cells: u64,
    /// User cells that match none.
    pub site_wide_cells: u64,
    pub system_cells: u64,
}

impl std::ops::AddAssign for ZoneLoss {
    fn add_assign(&mut self, other: Self) {
        self.ruled_cells += other.ruled_cells;
        self.site_wide_cells += other.site_wide_cells;
        self.system_cells += other.system_cells;
    }
}
