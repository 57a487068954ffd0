//! The declaration of every type whose encoding serde derives, and of every numbered enum.
//!
//! Postcard encodes by position, so these declarations determine the bytes of each field and variant,
//! also of private types and of those that no sample contains.

use std::collections::BTreeSet;
use std::path::Path;

use cellswarm_golden::{GoldenFile, ROOT_DIRECTORY};

/// The crates whose types reach another node, a disk or a backup.
const SOURCE_PATHS: [&str; 12] = [
    "api/src",
    "cellswarm/src/backup_file.rs",
    "control/src",
    "delivery/src",
    "floating/src",
    "membership/src",
    "mqtt/src",
    "protocol/src",
    "runtime/src",
    "storage/src",
    "transport/src",
    "types/src",
];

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
        ["pub(crate) ", "pub(super) ", "pub "]
            .iter()
            .fold(code.into(), |code: String, word| code.replace(word, ""))
    })
}

/// `source` must be formatted by rustfmt, which starts and ends a top-level item in the first column.
fn list_declarations(source: &str) -> Vec<String> {
    let (mut declarations, mut item) = (Vec::new(), Vec::new());
    for line in source.lines() {
        item.push(line);
        if line.starts_with([' ', '/', '#']) || !line.ends_with(['}', ';']) {
            continue;
        }
        let lines: Vec<_> = item.iter().filter_map(|line| normalize_line(line)).collect();
        let is_serde_derive =
            |line: &&str| line.starts_with("#[derive") && line.contains("erialize");
        let is_numbered = lines[0].starts_with("enum ")
            && lines
                .iter()
                .any(|line| line.contains(" = ") && line.starts_with(char::is_uppercase));
        if item.iter().any(is_serde_derive) || is_numbered {
            declarations.push(lines.join("\n    "));
        }
        item.clear();
    }
    declarations
}

#[test]
fn matches_the_golden_layouts() {
    let mut golden = GoldenFile::default();
    for path in SOURCE_PATHS {
        let sources = read_sources(&Path::new(ROOT_DIRECTORY).join("crates").join(path));
        let declarations: BTreeSet<_> =
            sources.iter().flat_map(|source| list_declarations(source)).collect();
        assert!(!declarations.is_empty(), "{path} has no serialized type");
        golden.add_line(format!("# {path}"));
        declarations.iter().for_each(|declaration| golden.add_line(declaration));
    }
    golden.assert_unchanged("layouts");
}

#[test]
fn lists_the_fields_in_order_and_ignores_comments() {
    let source = "use a::b;\n\n/// Text.\n#[derive(Serialize)]\npub struct A {\n    pub x: u8,\n\n    /// Text.\n    y: u8,\n}\n\nstruct B(u8);\n\nenum C {\n    D = 1,\n}\n";
    let expected = ["struct A {\n    x: u8,\n    y: u8,\n    }", "enum C {\n    D = 1,\n    }"];
    assert_eq!(list_declarations(source), expected);
}
