//! Orders deployments, so that no type sends to a method before that is deployed.
//!
//! A module does not declare its sends, so this searches it for the names of types and methods.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cellswarm_api::MethodInfo;

const QUOTES: [char; 3] = ['"', '\'', '`'];

pub struct Deployment<'a> {
    pub type_name: &'a str,
    pub module: &'a [u8],
    pub methods: &'a [MethodInfo],
    /// `None` for a new type.
    pub old_methods: Option<&'a [MethodInfo]>,
}

/// How a module names another type and its method, from the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    Substrings,
    StringLiterals,
    ConsecutiveArguments,
}

/// The deployment at `source_index` may send to `method`, which the one at `destination_index` adds.
pub struct Dependency<'a> {
    pub source_index: usize,
    pub destination_index: usize,
    pub method: &'a str,
    pub evidence: Evidence,
}

/// Returns a sort key for each of `deployments`, and the dependencies of existing types that this
/// order violates. A cycle is broken at a new type, which has no cells, or else at its weakest evidence.
pub fn order_deployments<'a>(deployments: &[Deployment<'a>]) -> (Vec<usize>, Vec<Dependency<'a>>) {
    let has_existing_source =
        |dependency: &Dependency| deployments[dependency.source_index].old_methods.is_some();
    let mut dependencies = list_dependencies(deployments);
    dependencies.sort_by_key(|other| Reverse((has_existing_source(other), other.evidence)));
    // Each set has its own deployment, and all that must precede it.
    let mut closures = Vec::from_iter((0..deployments.len()).map(|index| BTreeSet::from([index])));
    dependencies.retain(|dependency| {
        let predecessors = closures[dependency.destination_index].clone();
        if predecessors.contains(&dependency.source_index) && has_existing_source(dependency) {
            return true;
        }
        // If a new type breaks a cycle, its callers outside that cycle inherit its dependency.
        for (index, closure) in closures.iter_mut().enumerate() {
            if closure.contains(&dependency.source_index) && !predecessors.contains(&index) {
                closure.extend(&predecessors);
            }
        }
        false
    });
    (closures.iter().map(BTreeSet::len).collect(), dependencies)
}

fn list_dependencies<'a>(deployments: &[Deployment<'a>]) -> Vec<Dependency<'a>> {
    let mut dependencies = Vec::new();
    for (source_index, source) in deployments.iter().enumerate() {
        let text = String::from_utf8_lossy(source.module).replace(QUOTES, "\"");
        for (destination_index, destination) in deployments.iter().enumerate() {
            if source_index == destination_index || !text.contains(destination.type_name) {
                continue;
            }
            for MethodInfo { name: method, .. } in destination.methods {
                let has_method = |list: &[MethodInfo]| list.iter().any(|info| info.name == *method);
                let has_public_method = |list: &[MethodInfo]| {
                    list.iter().any(|info| info.name == *method && !info.is_private)
                };
                if has_public_method(destination.methods)
                    && !destination.old_methods.is_some_and(has_public_method)
                    && text.matches(method).count() > usize::from(has_method(source.methods))
                {
                    let evidence = classify_evidence(&text, destination.type_name, method);
                    dependencies.push(Dependency {
                        source_index,
                        destination_index,
                        method,
                        evidence,
                    });
                }
            }
        }
    }
    dependencies
}

/// `text` must contain both names, and no other quotes than `"`.
fn classify_evidence(text: &str, type_name: &str, method: &str) -> Evidence {
    let (cell_prefix, method_literal) = (format!("\"{type_name}/"), format!("\"{method}\""));
    let precedes_method = |remainder: &str| {
        remainder.split_once(',').is_some_and(|(cell, arguments)| {
            !cell.contains([';', '\n']) && arguments.trim_start().starts_with(&method_literal)
        })
    };
    if text.split(&cell_prefix).skip(1).any(precedes_method) {
        Evidence::ConsecutiveArguments
    } else if text.contains(&cell_prefix) && text.contains(&method_literal) {
        Evidence::StringLiterals
    } else {
        Evidence::Substrings
    }
}
