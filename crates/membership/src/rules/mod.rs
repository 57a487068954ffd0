//! Placement rules, which narrow the members among which a cell's name is hashed.
//!
//! # Invariant
//!
//! At most one rule of a set matches a name, and none matches a system cell. A rule selects only a
//! target, so nodes with different rules disagree about where a cell should be, and never about
//! where it is.

mod pattern;
mod zones;

use std::borrow::Cow;

use cellswarm_types::{CellError, CellName, ErrorCode, validate_identifier};
use pattern::{Pattern, Template};
pub use zones::{Availability, RulePlacement, ZoneMember, find_cell_zone};

/// Each placement of a cell compares its name with every rule.
pub const MAX_RULE_COUNT: usize = 256;
/// The system cell `$room/ZONE/INDEX` is placed in `ZONE`, without a rule.
pub const ZONE_CELL_KIND: &str = "room";

/// The members to which a rule narrows a cell. In a rule, the text is a template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope<T> {
    /// The members with this zone label, in any letter case.
    Zone(T),
    /// The member with this name as the host, and followers in its zone.
    Node(T),
}

impl<T> Scope<T> {
    pub fn get_text(&self) -> &T {
        let (Self::Zone(text) | Self::Node(text)) = self;
        text
    }

    /// Returns `zone` or `node`.
    pub fn get_kind(&self) -> &'static str {
        if matches!(self, Self::Zone(_)) { "zone" } else { "node" }
    }

    fn replace_text<U>(&self, text: U) -> Scope<U> {
        if matches!(self, Self::Zone(_)) { Scope::Zone(text) } else { Scope::Node(text) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacementRule {
    name: String,
    pattern: Pattern,
    scope: Scope<Template>,
}

impl PlacementRule {
    pub fn new(name: &str, cell_pattern: &str, scope: Scope<&str>) -> Result<Self, CellError> {
        validate_identifier("rule name", name)?;
        let create_error = |field: &str, text: &str, cause: String| {
            ErrorCode::InvalidRequest.with_message(format!(
                "{field} \"{text:.80}\" of placement rule {name} is invalid: {cause}"
            ))
        };
        let pattern = Pattern::parse(cell_pattern)
            .map_err(|cause| create_error("cell pattern", cell_pattern, cause))?;
        let template = Template::parse(scope.get_text(), &pattern)
            .map_err(|cause| create_error(scope.get_kind(), scope.get_text(), cause))?;
        Ok(Self { name: name.into(), pattern, scope: scope.replace_text(template) })
    }

    /// Exactly one of `zone` and `node` must be present.
    pub fn from_fields(
        name: &str,
        cell_pattern: &str,
        zone: Option<&str>,
        node: Option<&str>,
    ) -> Result<Self, CellError> {
        let scope = zone.map(Scope::Zone).xor(node.map(Scope::Node)).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "placement rule {name:.80} must have either `zone` or `node`"
            ))
        })?;
        Self::new(name, cell_pattern, scope)
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns `zone` or `node`.
    pub fn get_scope_kind(&self) -> &'static str {
        self.scope.get_kind()
    }

    /// Returns a cell name that both rules match.
    pub fn find_common_cell(&self, other: &Self) -> Option<String> {
        self.pattern.find_common_name(&other.pattern)
    }

    /// True if the rule gives some cell the zone or the name of `member`.
    pub fn can_select_member(&self, member: &ZoneMember) -> bool {
        match &self.scope {
            Scope::Zone(template) => (member.zone.as_ref())
                .is_some_and(|zone| template.can_produce(&self.pattern, zone, str::to_lowercase)),
            Scope::Node(template) => {
                template.can_produce(&self.pattern, &member.member.name, str::to_owned)
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlacementRules {
    revision: u64,
    rules: Vec<PlacementRule>,
}

impl PlacementRules {
    /// `rules` must not overlap. Each catalog revision from `revision` on has them, or later ones.
    pub fn new(revision: u64, rules: Vec<PlacementRule>) -> Self {
        Self { revision, rules }
    }

    /// Returns 0 if the swarm has never had a rule.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    pub fn list_rules(&self) -> &[PlacementRule] {
        &self.rules
    }

    /// True if a rule matches some cell of `type_name`.
    pub fn may_match_type(&self, type_name: &str) -> bool {
        !type_name.starts_with('$')
            && self.rules.iter().any(|rule| rule.pattern.may_match_type(type_name))
    }

    /// Returns the rule that matches `cell`, and its scope with the captures filled in.
    pub fn find_scope<'a>(
        &'a self,
        cell: &'a CellName,
    ) -> Option<(&'a PlacementRule, Scope<Cow<'a, str>>)> {
        self.rules.iter().take_while(|_| !cell.is_system()).find_map(|rule| {
            let captures = rule.pattern.match_name(cell.as_str())?;
            Some((rule, rule.scope.replace_text(rule.scope.get_text().fill_captures(&captures))))
        })
    }

    /// Like [`Self::find_scope`], and also for the system cells of a zone.
    pub(crate) fn select_scope<'a>(&'a self, cell: &'a CellName) -> Option<Scope<Cow<'a, str>>> {
        if cell.is_system() && cell.type_name()[1..] == *ZONE_CELL_KIND {
            return cell.instance_name().rsplit_once('/').map(|(zone, _)| Scope::Zone(zone.into()));
        }
        self.find_scope(cell).map(|(_, scope)| scope)
    }
}
