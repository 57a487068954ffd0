//! Replaces each `${NAME}` in the strings of a site file. The file is parsed first, so a variable's
//! value is only text.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::{Table, Value};

pub type Variables = BTreeMap<String, String>;

#[derive(Deserialize)]
struct VariableSections {
    #[serde(default)]
    variables: Variables,
    #[serde(default)]
    contexts: BTreeMap<String, Variables>,
}

/// Parses the argument of `--set`.
pub fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("it must have the form KEY=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

/// Returns `file` without its sections of variables. `overrides` precede the variables of `context`,
/// and those precede the defaults.
pub fn expand_variables(
    mut file: Table,
    context: Option<&str>,
    overrides: &Variables,
) -> Result<Table> {
    let VariableSections { mut variables, mut contexts } = file.clone().try_into()?;
    file.retain(|key, _| !["variables", "contexts"].contains(&key));
    if let Some(name) = context.filter(|_| !contexts.is_empty()) {
        // The defaults could give a site the wrong time zone, for example after a typing error.
        let site_variables = contexts.remove(name);
        variables.extend(site_variables.with_context(|| format!("it has no [contexts.{name}]"))?);
    }
    variables.extend(overrides.clone());
    let mut used_names = BTreeSet::new();
    for (_, value) in &mut file {
        expand_value(value, &variables, &mut used_names)?;
    }
    if let Some(name) = variables.keys().find(|&name| !used_names.contains(name)) {
        bail!("the variable {name:?} is set, but no string has ${{{name}}}");
    }
    Ok(file)
}

fn expand_value(
    value: &mut Value,
    variables: &Variables,
    used_names: &mut BTreeSet<String>,
) -> Result<()> {
    let mut expand_child = |child| expand_value(child, variables, used_names);
    match value {
        Value::Array(items) => items.iter_mut().try_for_each(expand_child)?,
        Value::Table(table) => table.iter_mut().try_for_each(|(_, child)| expand_child(child))?,
        Value::String(text) => *text = expand_text(text, variables, used_names)?,
        _ => {}
    }
    Ok(())
}

fn expand_text(
    text: &str,
    variables: &Variables,
    used_names: &mut BTreeSet<String>,
) -> Result<String> {
    let (mut expanded, mut remainder) = (String::new(), text);
    while let Some((prefix, suffix)) = remainder.split_once("${") {
        expanded += prefix;
        if prefix.ends_with('$') {
            expanded.push('{');
            remainder = suffix;
            continue;
        }
        // `text` can be a sink's URL or header, so no error shows it.
        let (name, suffix) = suffix.split_once('}').context("a string has ${ without }")?;
        ensure!(
            variables.contains_key(name),
            "the variable {name:?} has no value; pass --set {name}=VALUE, add it to \
             [variables], or write $${{ for a literal ${{"
        );
        expanded += &variables[name];
        used_names.insert(name.to_owned());
        remainder = suffix;
    }
    Ok(expanded + remainder)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand_file(text: &str, context: Option<&str>, assignments: &[&str]) -> Result<Table> {
        let overrides = assignments.iter().map(|text| parse_assignment(text).unwrap()).collect();
        expand_variables(text.parse().unwrap(), context, &overrides)
    }

    #[test]
    fn later_sources_precede_and_values_stay_text() {
        let text = r#"route = { topics = ["${a}/${b}/${c}/{name}/$${a}"] }
            variables = { a = "1", b = "1", c = "1" }
            contexts.farm = { b = "2", c = "2" }"#;
        let file = expand_file(text, Some("farm"), &["c=\"\nx = ${a}"]).unwrap();
        assert_eq!(file.len(), 1);
        assert_eq!(file["route"]["topics"][0].as_str(), Some("1/2/\"\nx = ${a}/{name}/${a}"));
    }

    #[test]
    fn errors_name_the_variable_or_the_context() {
        for (text, context, assignments, expected) in [
            ("url = 'secret/${zone}'", None, &[][..], "pass --set zone=VALUE"),
            ("url = 'secret/${zone'", None, &["zone=UTC"], "has ${ without }"),
            ("zone = '${zone}'\nvariables.zone = 'UTC'", None, &["zome=UTC"], "\"zome\" is set"),
            ("contexts.farm-1 = {}", Some("farm-2"), &[], "no [contexts.farm-2]"),
        ] {
            let message = expand_file(text, context, assignments).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
