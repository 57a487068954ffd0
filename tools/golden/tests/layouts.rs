//! The declaration of every type whose encoding serde derives, and of the enums whose numbers are stored or sent.
//!
//! Postcard encodes by position, so these declarations determine the bytes of each field and variant,
//! also of private types and of those that no sample contains.

use std::collections::BTreeSet;
use std::path::Path;

use cellswarm_golden::{GoldenFile, ROOT_DIRECTORY};

/// The crates whose types reach another node, a disk or a backup.
const SOURCE_PATHS: [&str; 15] = [
    "api/src",
    "calendar/src",
    "cellswarm/src/backup_file.rs",
    "control/src",
    "delivery/src",
    "floating/src",
    "membership/src",
    "mqtt/src",
    "protocol/src",
    "runtime/src",
    "sinks/src/cursor.rs",
    "sinks/src/definitions.rs",
    "storage/src",
    "transport/src",
    "types/src",
];

/// Their discriminants are part of a key or of a message.
const NUMBERED_ENUMS: [&str; 3] = ["MetadataKey", "ResourceKind", "ServiceId"];

fn read_sources(path: &Path) -> Vec<String> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) => vec![std::fs::read_to_string(path).unwrap()],
    }
}

/// Returns the line without its comment and visibility, or `None` if it does not affect the encoding.
fn normalize_line(line: &str) -> Option<String> {
    let code = line.split("//").next()?.trim();
    let is_relevant = !code.is_empty() && (!code.starts_with("#[") || code.starts_with("#[serde"));
    is_relevant.then(|| {
        ["pub(crate) ", "pub(super) ", "pub(in crate::cell) ", "pub "]
            .iter()
            .fold(code.into(), |code: String, word| code.replace(word, ""))
    })
}

/// Returns the item that starts in the first of `lines`, which rustfmt ends at the same indentation.
fn read_item(lines: &[&str]) -> String {
    let get_indentation = |line: &str| line.len() - line.trim_start().len();
    let is_last_line = |line: &&str| {
        get_indentation(line) == get_indentation(lines[0]) && line.ends_with(['}', ';'])
    };
    let item = &lines[..=lines.iter().position(is_last_line).unwrap()];
    Vec::from_iter(item.iter().filter_map(|line| normalize_line(line))).join("\n    ")
}

/// Returns the items that start with `keyword`, and whether serde derives the encoding of each.
fn list_items(source: &str, keyword: &str) -> Vec<(String, bool)> {
    let lines = Vec::from_iter(source.lines());
    let starts_item =
        |line: &str| normalize_line(line).is_some_and(|code| code.starts_with(keyword));
    let read_item_with_attributes = |index: usize| {
        let preceding = lines[..index].iter().rev().map(|line| line.trim());
        let attributes = Vec::from_iter(
            preceding.take_while(|line| !line.is_empty() && !line.ends_with(['{', '}', ';'])),
        );
        let attributes = attributes.iter().rev().filter(|line| !line.starts_with("//"));
        let serde_attributes = attributes.clone().filter(|line| line.starts_with("#[serde"));
        let prefix: String = serde_attributes.map(|line| format!("{line}\n    ")).collect();
        (
            prefix + &read_item(&lines[index..]),
            attributes.clone().any(|line| line.contains("erialize")),
        )
    };
    (0..lines.len())
        .filter(|&index| starts_item(lines[index]))
        .map(read_item_with_attributes)
        .collect()
}

fn list_declarations(source: &str) -> Vec<String> {
    let is_numbered =
        |item: &str| NUMBERED_ENUMS.iter().any(|name| item.starts_with(&format!("enum {name} ")));
    let items = ["struct ", "enum "].into_iter().flat_map(|keyword| list_items(source, keyword));
    items.filter(|(item, is_derived)| *is_derived || is_numbered(item)).map(|item| item.0).collect()
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric())
}

/// Returns the top-level type aliases of `sources` that one of `declarations` uses.
fn list_used_aliases(sources: &[String], declarations: &[String]) -> BTreeSet<String> {
    let lines = declarations.iter().flat_map(|item| item.lines());
    let field_types = lines.filter_map(|line| Some(line.split_once([':', '('])?.1));
    let words = BTreeSet::from_iter(field_types.flat_map(split_words));
    let lines = sources.iter().flat_map(|source| source.lines());
    let top_level = lines.filter(|line| !line.starts_with(' ')).filter_map(normalize_line);
    let is_used_alias = |code: &String| {
        code.starts_with("type ")
            && split_words(code).nth(1).is_some_and(|name| words.contains(name))
    };
    top_level.filter(is_used_alias).collect()
}

#[test]
fn matches_the_golden_layouts() {
    let mut golden = GoldenFile::default();
    let (mut all_sources, mut all_declarations) = (Vec::new(), Vec::new());
    for path in SOURCE_PATHS {
        let sources = read_sources(&Path::new(ROOT_DIRECTORY).join("crates").join(path));
        let declarations: BTreeSet<_> =
            sources.iter().flat_map(|source| list_declarations(source)).collect();
        assert!(!declarations.is_empty(), "{path} has no serialized type");
        golden.add_line(format!("# {path}"));
        declarations.iter().for_each(|declaration| golden.add_line(declaration));
        all_sources.extend(sources);
        all_declarations.extend(declarations);
    }
    golden.add_line("# aliases");
    list_used_aliases(&all_sources, &all_declarations)
        .iter()
        .for_each(|alias| golden.add_line(alias));
    golden.assert_unchanged("layouts");
}

#[test]
fn lists_the_fields_in_order_and_ignores_comments() {
    let source = "use a::b;\n\n/// Text.\n#[derive(Serialize)]\npub struct A {\n    pub x: u8,\n\n    /// Text.\n    y: u8,\n}\n\nstruct B(u8);\n\nenum ServiceId {\n    D = 1,\n}\n";
    let expected =
        ["struct A {\n    x: u8,\n    y: u8,\n    }", "enum ServiceId {\n    D = 1,\n    }"];
    assert_eq!(list_declarations(source), expected);
}

#[test]
fn lists_long_derives_nested_types_and_used_aliases() {
    let source = "type X = u8;\ntype Y = u8;\n\n#[derive(\n    Serialize,\n)]\nstruct A(X);\n\nfn f() {\n    #[derive(Deserialize)]\n    enum B {\n        C,\n    }\n}\n";
    let declarations = list_declarations(source);
    assert_eq!(declarations, ["struct A(X);", "enum B {\n    C,\n    }"]);
    assert_eq!(list_used_aliases(&[source.into()], &declarations), ["type X = u8;".into()].into());
}
