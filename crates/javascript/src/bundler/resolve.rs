//! Finds the file that an import refers to, by the rules that npm packages expect of a bundler.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

pub const PACKAGES_DIRECTORY: &str = "node_modules";
const SUFFIXES: [&str; 9] =
    ["", ".ts", ".js", ".mjs", ".cjs", ".json", "/index.ts", "/index.js", ".d.ts"];

/// Returns a canonical path. `condition` is `import` or `require`.
pub fn resolve_import(importer: &Path, specifier: &str, condition: &str) -> Result<PathBuf> {
    ensure!(!specifier.starts_with("node:"), "a cell has no I/O, and no modules of Node.js");
    let target = if specifier.starts_with(['.', '/']) {
        importer.parent().unwrap_or(importer).join(specifier)
    } else {
        resolve_package_path(importer, specifier, condition)?
    };
    let candidates = SUFFIXES.iter().map(|suffix| {
        let mut path = target.clone();
        path.as_mut_os_string().push(suffix);
        path
    });
    // TypeScript lets `./a.js` refer to `./a.ts`.
    let source = specifier.ends_with(".js").then(|| target.with_extension("ts"));
    let path = candidates.chain(source).find(|path| path.is_file());
    Ok(path.with_context(|| format!("{} is not a file", target.display()))?.canonicalize()?)
}

fn resolve_package_path(importer: &Path, specifier: &str, condition: &str) -> Result<PathBuf> {
    let name_end = specifier.match_indices('/').nth(specifier.starts_with('@').into());
    let (name, subpath) = specifier.split_at(name_end.map_or(specifier.len(), |(index, _)| index));
    let mut directories =
        importer.ancestors().map(|parent| parent.join(PACKAGES_DIRECTORY).join(name));
    let directory = directories
        .find(|directory| directory.is_dir())
        .with_context(|| format!("the npm package {name} is not installed"))?;
    let manifest: Value = serde_json::from_slice(&std::fs::read(directory.join("package.json"))?)?;
    let subpath = format!(".{subpath}");
    let target = if !manifest["exports"].is_null() {
        find_export(&manifest["exports"], &subpath, condition)
            .with_context(|| format!("the package {name} does not export {subpath}"))?
    } else if subpath == "." {
        let fields: &[_] = if condition == "import" {
            &["module", "browser", "main"]
        } else {
            &["browser", "main"]
        };
        fields.iter().find_map(|field| manifest[field].as_str()).unwrap_or("index").to_owned()
    } else {
        subpath
    };
    Ok(directory.join(target))
}

fn find_export(exports: &Value, subpath: &str, condition: &str) -> Option<String> {
    let subpaths = exports.as_object().filter(|map| map.keys().any(|key| key.starts_with('.')));
    let Some(subpaths) = subpaths else {
        return select_target(exports, condition).filter(|_| subpath == ".");
    };
    if let Some(target) = subpaths.get(subpath) {
        return select_target(target, condition);
    }
    let matches = subpaths.iter().filter_map(|(pattern, target)| {
        let (prefix, suffix) = pattern.split_once('*')?;
        Some((subpath.strip_prefix(prefix)?.strip_suffix(suffix)?, target))
    });
    let (capture, target) = matches.min_by_key(|(capture, _)| capture.len())?;
    Some(select_target(target, condition)?.replace('*', capture))
}

/// Prefers a build for browsers, which needs no modules of Node.js.
fn select_target(target: &Value, condition: &str) -> Option<String> {
    match target {
        Value::String(path) => Some(path.clone()),
        Value::Array(targets) => targets.iter().find_map(|target| select_target(target, condition)),
        _ => ["browser", condition, "default"]
            .iter()
            .find_map(|key| select_target(target.get(key)?, condition)),
    }
}
