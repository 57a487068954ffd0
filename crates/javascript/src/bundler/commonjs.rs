//! Converts CommonJS files to ES modules, with esbuild's rules for imports between the two formats.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use oxc::syntax::module_record::{ExportImportName, ImportImportName, ModuleRecord};
use rquickjs::Context;
use serde_json::json;

use crate::bundle::SourceFile;
use crate::compile::{compile_files_from, compile_prelude};
use crate::modules::install_files;
use crate::promises::fail_on_unhandled_rejection;
use crate::required_modules::format_loader_name;
use crate::sandbox::{Intrinsics, create_runtime, install_globals};

/// The specifier by which an adapter imports its CommonJS file.
pub const ADAPTED_SPECIFIER: &str = "commonjs";

/// Returns the result of `require` for the namespace of an ES module.
const CONVERT_NAMESPACE: &str = "function $convert(namespace){\
    const all=Object.defineProperty({},'__esModule',{value:true});\
    for(const key of Object.getOwnPropertyNames(namespace))\
    Reflect.defineProperty(all,key,{get:()=>namespace[key],enumerable:true});\
    return all}";

pub enum RequiredFile {
    CommonJs,
    Module { file_index: usize },
}

/// Returns a module whose export `$load` runs `code` once, and returns its `module.exports`. The
/// function is hoisted, so circular `require` calls work. `requests` has each specifier that `code`
/// requires, with its target. `is_package` selects the values of prelude/loading.js.
pub fn wrap_code(code: &str, requests: &[(String, RequiredFile)], is_package: bool) -> String {
    let (mut header, mut cases) = (String::new(), String::new());
    for (index, (specifier, target)) in requests.iter().enumerate() {
        let literal = json!(specifier);
        let value = match *target {
            RequiredFile::CommonJs => {
                header += &format!("import*as $import{index} from{literal};");
                format!("$import{index}.$load()")
            }
            RequiredFile::Module { file_index } => {
                format!("$require[{index}]??=$convert({}())", format_loader_name(file_index))
            }
        };
        cases += &format!("if(name==={literal})return {value};");
    }
    if requests.iter().any(|(_, target)| matches!(target, RequiredFile::Module { .. })) {
        header += CONVERT_NAMESPACE;
    }
    format!(
        "{header}var $module;\
         function $require(name){{{cases}throw new Error('cannot require '+name)}}\
         function $run(module,exports,require){{{code}\n}}\
         export function $load(){{const outer=$isPackageLoading;\
         if(!$module)try{{$module={{exports:{{}}}};$isPackageLoading={is_package};\
         $run.call($module.exports,$module,$module.exports,$require)}}\
         catch(error){{$module=null;throw error}}finally{{$isPackageLoading=outer}}\
         return $module.exports}}"
    )
}

/// The ES module through which one file imports one CommonJS file.
pub struct Adapter {
    pub export_names: BTreeSet<String>,
    /// True after `import * as` or `export *`, for which the importer does not list the names.
    pub needs_all_names: bool,
    /// If true, the default export is `module.exports` even if that has `__esModule`, as in Node.js.
    pub ignores_module_flag: bool,
}

impl Adapter {
    pub fn new(importer: &ModuleRecord, specifier: &str, ignores_module_flag: bool) -> Self {
        let (mut export_names, mut needs_all_names) = (BTreeSet::new(), false);
        for entry in &importer.import_entries {
            match &entry.import_name {
                _ if entry.module_request.name != specifier => {}
                ImportImportName::Name(name) => _ = export_names.insert(name.name.to_string()),
                ImportImportName::NamespaceObject => needs_all_names = true,
                ImportImportName::Default(_) => {}
            }
        }
        for entry in importer.indirect_export_entries.iter().chain(&importer.star_export_entries) {
            match &entry.import_name {
                _ if entry.module_request.as_ref().is_none_or(|name| name.name != specifier) => {}
                ExportImportName::Name(name) => _ = export_names.insert(name.name.to_string()),
                _ => needs_all_names = true,
            }
        }
        Self { export_names, needs_all_names, ignores_module_flag }
    }

    /// The source also stores the exports in `$load[file_index]`, for live bindings.
    pub fn generate_source(&self, file_index: usize) -> String {
        let default =
            if self.ignores_module_flag { "all" } else { "all?.__esModule?all.default:all" };
        let mut source = generate_loader(default) + &format!("$load[{file_index}]=all;");
        for (index, name) in self.export_names.iter().filter(|name| *name != "default").enumerate()
        {
            let name = json!(name);
            source += &format!("const ${index}=all[{name}];export{{${index} as{name}}};");
        }
        source
    }
}

/// Returns a module whose default export is `expression`, in which `all` is `module.exports`.
fn generate_loader(expression: &str) -> String {
    format!(
        "import{{$load}}from'{ADAPTED_SPECIFIER}';const all=$load();export default {expression};"
    )
}

/// Runs the CommonJS file of the adapter `files[index]`, without I/O, and returns the names of its
/// exports. Syntax cannot show them: lodash, for example, computes them. Overwrites the adapter.
pub fn list_export_names(files: &mut [SourceFile], index: usize) -> Result<Vec<String>> {
    const LOAD_TIMEOUT: Duration = Duration::from_secs(30);
    files[index].source = generate_loader(
        "(function listNames(value){\
         return Object(value)!==value||value===Object.prototype||value===Function.prototype?[]:\
         [...Object.getOwnPropertyNames(value),...listNames(Object.getPrototypeOf(value))]})(all)",
    );
    let code = compile_files_from(files, index).map_err(Error::msg)?;
    let prelude = compile_prelude().map_err(Error::msg)?;
    let (runtime, deadline) = (create_runtime()?, Instant::now() + LOAD_TIMEOUT);
    runtime.set_interrupt_handler(Some(Box::new(move || Instant::now() > deadline)));
    let entry_point = install_files(&runtime, code.files, index);
    let names = Context::custom::<Intrinsics>(&runtime)?.with(|context| {
        fail_on_unhandled_rejection(&context, &code.line_map, false, || {
            install_globals(&context, &prelude)?;
            entry_point.evaluate_script(&context)?.get("default")
        })
    });
    names.map_err(|failure| Error::msg(failure.error.message))
}
