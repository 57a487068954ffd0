//! Converts CommonJS files to ES modules.

use std::collections::BTreeSet;

use oxc::ast::ast::{CallExpression, Program, StaticMemberExpression};
use oxc::ast_visit::{Visit, walk};
use oxc::syntax::module_record::{ExportImportName, ImportImportName, ModuleRecord};
use serde_json::json;

#[derive(Default)]
pub struct Usage {
    /// The literal arguments of `require`.
    pub specifiers: BTreeSet<String>,
    /// The names in `exports.NAME` and `module.exports.NAME`.
    pub export_names: Vec<String>,
}

impl<'a> Visit<'a> for Usage {
    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.specifiers.extend(call.common_js_require().map(|literal| literal.value.to_string()));
        walk::walk_call_expression(self, call);
    }

    fn visit_static_member_expression(&mut self, member: &StaticMemberExpression<'a>) {
        let object = &member.object;
        if object.is_specific_id("exports") || object.is_specific_member_access("module", "exports")
        {
            self.export_names.push(member.property.name.to_string());
        }
        walk::walk_static_member_expression(self, member);
    }
}

pub fn find_usage(program: &Program) -> Usage {
    let mut usage = Usage::default();
    usage.visit_program(program);
    usage
}

/// Returns a module whose export `$load` runs `code` once, and returns its `module.exports`. The
/// function is hoisted, so circular `require` calls work.
pub fn wrap_code<'a>(code: &str, specifiers: impl Iterator<Item = &'a String>) -> String {
    let (mut imports, mut cases) = (String::new(), String::new());
    for (index, specifier) in specifiers.enumerate() {
        let (name, literal) = (format!("$import{index}"), json!(specifier));
        let member = if specifier.ends_with(".json") { ".default" } else { "" };
        imports += &format!("import*as {name} from{literal};");
        cases += &format!("if(name==={literal})return {name}.$load?{name}.$load():{name}{member};");
    }
    format!(
        "{imports}var $module;\
         function $require(name){{{cases}throw new Error('cannot require '+name)}}\
         function $run(module,exports,require,process){{{code}\n}}\
         export function $load(){{if(!$module){{$module={{exports:{{}}}};\
         $run.call($module.exports,$module,$module.exports,$require,{{env:{{NODE_ENV:'production'}}}})}}\
         return $module.exports}}"
    )
}

/// Returns a module that loads the CommonJS file `specifier`. It exports `export_names`, and the
/// names that `importer` imports from it.
pub fn create_adapter(importer: &ModuleRecord, specifier: &str, export_names: &[String]) -> String {
    let mut names: BTreeSet<&str> = export_names.iter().map(String::as_str).collect();
    for entry in &importer.import_entries {
        if let ImportImportName::Name(name) = &entry.import_name
            && entry.module_request.name == specifier
        {
            names.insert(name.name.as_str());
        }
    }
    for entry in &importer.indirect_export_entries {
        if let ExportImportName::Name(name) = &entry.import_name
            && entry.module_request.as_ref().is_some_and(|request| request.name == specifier)
        {
            names.insert(name.name.as_str());
        }
    }
    names.remove("default");
    let mut source = format!(
        "import{{$load}}from{};const all=$load();export default all?.__esModule?all.default:all;",
        json!(specifier)
    );
    for (index, name) in names.into_iter().map(|name| json!(name)).enumerate() {
        source += &format!("const ${index}=all[{name}];export{{${index} as{name}}};");
    }
    source
}
