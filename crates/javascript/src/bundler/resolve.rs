//! Configures `oxc_resolver` to find the files that esbuild finds for the platform `browser`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use oxc_resolver::{
    CompilerOptions, ResolveError, ResolveOptions, Resolver, TsConfig, TsconfigDiscovery,
};

#[derive(Clone, Copy)]
pub enum ImportKind {
    Import,
    /// An `import` that prefers the field `main` of package.json to `module`.
    ImportMain,
    Require,
    /// An `import` of types only, which follows the rules of tsc.
    Type,
}

/// Caches the file system, so it serves one bundle.
#[derive(Default)]
pub struct ImportResolver(Resolver);

impl ImportResolver {
    /// Returns a canonical path, or `None` if a `browser` map replaces the module with `false`.
    pub fn resolve_import(
        &self,
        importer: &Path,
        specifier: &str,
        kind: ImportKind,
    ) -> Result<Option<PathBuf>> {
        match self.configure_resolver(importer, kind).resolve_file(importer, specifier) {
            Ok(resolution) => Ok(Some(resolution.into_path_buf())),
            Err(ResolveError::Ignored(_)) => Ok(None),
            Err(_) if specifier.starts_with("node:") => {
                bail!("a cell has no I/O, and no modules of Node.js")
            }
            Err(ResolveError::NotFound(_)) if !specifier.starts_with(['.', '/']) => {
                bail!("the npm package {specifier} is not installed, or lacks that file")
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the options of the tsconfig.json that applies to `path`, if there is one.
    pub fn find_compiler_options(&self, path: &Path) -> Result<Option<CompilerOptions>> {
        let resolver = self.configure_resolver(path, ImportKind::Type);
        let config = resolver.find_tsconfig(path)?;
        // That search skips a tsconfig.json if it cannot read that file, or one that it refers to.
        let candidates = path.ancestors().map(|directory| directory.join("tsconfig.json"));
        for candidate in candidates.filter(|candidate| candidate.is_file() && !is_in_package(path))
        {
            let loaded = resolver.resolve_tsconfig(&candidate).with_context(|| {
                format!("cannot read {} or a file that it refers to as UTF-8", candidate.display())
            })?;
            let is_applied = |config: &Arc<TsConfig>| {
                config.path == loaded.path
                    || loaded.references_resolved.iter().any(|other| other.path == config.path)
            };
            if config.as_ref().is_some_and(is_applied) {
                break;
            }
        }
        Ok(config.map(|config| config.compiler_options.clone()))
    }

    fn configure_resolver(&self, importer: &Path, kind: ImportKind) -> Resolver {
        let (conditions, main_fields) = match kind {
            ImportKind::Import => ("browser module import", "browser module main"),
            ImportKind::ImportMain => ("browser module import", "browser main module"),
            ImportKind::Require => ("browser module require", "browser main module"),
            ImportKind::Type => ("types import", "types main"),
        };
        let (extensions, aliases) = match kind {
            ImportKind::Type => (".ts .tsx .d.ts .js .mjs", ".*ts .d.*ts .*js"),
            _ if is_in_package(importer) => (".js .ts .json .mjs .cjs", ".*js .*ts"),
            _ => (".tsx .ts .js .json .mjs .cjs", ".*js .*ts"),
        };
        let split_words = |text: &str| text.split(' ').map(str::to_owned).collect::<Vec<_>>();
        // TypeScript lets `./a.js` refer to `./a.ts`, and `./a.mjs` to `./a.mts`.
        let extension_alias = ["", "m", "c"]
            .map(|prefix| (format!(".{prefix}js"), split_words(&aliases.replace('*', prefix))));
        self.0.clone_with_options(ResolveOptions {
            tsconfig: Some(TsconfigDiscovery::Auto),
            alias_fields: vec![split_words("browser")],
            condition_names: split_words(conditions),
            main_fields: split_words(main_fields),
            extensions: split_words(extensions),
            extension_alias: extension_alias.into(),
            node_path: false,
            ..ResolveOptions::default()
        })
    }
}

pub fn is_in_package(path: &Path) -> bool {
    path.iter().any(|component| component == "node_modules")
}

pub fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    extensions.iter().any(|extension| path.extension().is_some_and(|actual| actual == *extension))
}

/// Returns true if the extension of `path`, or the nearest package.json, declares an ES module.
pub fn is_node_module(path: &Path) -> bool {
    let read_manifest = |directory: &Path| std::fs::read(directory.join("package.json")).ok();
    let manifest = path.ancestors().find_map(read_manifest).unwrap_or_default();
    let json = manifest.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&manifest);
    has_extension(path, &["mjs", "mts"])
        || serde_json::from_slice(json)
            .is_ok_and(|json: serde_json::Value| json["type"] == "module")
}

/// Returns the value of `useDefineForClassFields`, or the default that `target` gives it.
pub fn defines_class_fields(options: &CompilerOptions) -> Option<bool> {
    options.use_define_for_class_fields.or_else(|| {
        let edition = options.target.as_ref()?.get("ES".len()..)?.parse::<u32>();
        Some(!edition.is_ok_and(|edition| edition < 2022))
    })
}
