//! Links and evaluates the compiled files of a script.

use std::collections::BTreeMap;

use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::object::Property;
use rquickjs::{Ctx, Error, Module, Object, Runtime};
use serde::{Deserialize, Serialize};

use crate::promises::settle_value;
use crate::required_modules::{STUB_PREFIX, define_loaders};

const MODULE_PREFIX: &str = "file-";

#[derive(Default, Serialize, Deserialize)]
pub struct CompiledFile {
    /// Empty if only types are imported from the file.
    pub bytecode: bytes::Bytes,
    pub imports: BTreeMap<String, usize>,
    pub is_required: bool,
}

/// Returns the name of the file `index` in QuickJS, and thus in stack traces.
pub fn format_module_name(index: usize) -> String {
    format!("{MODULE_PREFIX}{index}")
}

pub fn parse_module_name(name: &str) -> Option<usize> {
    name.strip_prefix(MODULE_PREFIX)?.parse().ok()
}

pub struct EntryPoint {
    bytecode: bytes::Bytes,
    /// The ES modules that CommonJS files require.
    required_indexes: Vec<usize>,
}

/// Makes `files` the only modules that `runtime` can import.
pub fn install_files(
    runtime: &Runtime,
    files: Vec<CompiledFile>,
    entry_index: usize,
) -> EntryPoint {
    let required_indexes = (0..files.len()).filter(|&index| files[index].is_required).collect();
    let (imports, mut bytecodes): (_, Vec<_>) =
        files.into_iter().map(|file| (file.imports, file.bytecode)).unzip();
    let bytecode = std::mem::take(&mut bytecodes[entry_index]);
    runtime.set_loader(FileResolver(imports), BytecodeLoader(bytecodes));
    EntryPoint { bytecode, required_indexes }
}

impl EntryPoint {
    /// Runs the top-level code of the script and of its imports, and returns its exports.
    pub fn evaluate_script<'js>(&self, context: &Ctx<'js>) -> rquickjs::Result<Object<'js>> {
        let module = load_bytecode(context, &self.bytecode)?;
        define_loaders(context, &self.required_indexes)?;
        run_module(context, module)
    }
}

/// Runs the top-level code of a module without imports, and returns its exports.
pub fn evaluate_module<'js>(context: &Ctx<'js>, bytecode: &[u8]) -> rquickjs::Result<Object<'js>> {
    run_module(context, load_bytecode(context, bytecode)?)
}

fn run_module<'js>(context: &Ctx<'js>, module: Module<'js>) -> rquickjs::Result<Object<'js>> {
    // Dependencies assign this variable. They cannot use `globalThis`, which some of them shadow.
    context.globals().prop("$isPackageLoading", Property::from(false).writable())?;
    let (module, completion) = module.eval()?;
    settle_value(completion.into_value())?;
    module.namespace()
}

fn load_bytecode<'js>(context: &Ctx<'js>, bytecode: &[u8]) -> rquickjs::Result<Module<'js>> {
    // SAFETY: bytecode comes only from `compile_module` in this executable, never from a client.
    unsafe { Module::load(context.clone(), bytecode) }
}

/// The imports of each file.
struct FileResolver(Vec<BTreeMap<String, usize>>);

impl Resolver for FileResolver {
    fn resolve<'js>(
        &mut self,
        _: &Ctx<'js>,
        base: &str,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        if base.starts_with(STUB_PREFIX) {
            return Ok(name.to_owned());
        }
        let index = parse_module_name(base).and_then(|index| self.0.get(index)?.get(name).copied());
        let create_error = || Error::new_resolving_message(base, name, "use a static import");
        index.map(format_module_name).ok_or_else(create_error)
    }
}

/// The bytecode of each file that QuickJS has not loaded yet.
struct BytecodeLoader(Vec<bytes::Bytes>);

impl Loader for BytecodeLoader {
    fn load<'js>(
        &mut self,
        context: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        let index = parse_module_name(name).ok_or_else(|| Error::new_loading(name))?;
        load_bytecode(context, &std::mem::take(&mut self.0[index]))
    }
}

/// Resolves every import to an empty module, so that a file can be compiled by itself.
pub struct EmptyImports;

impl Resolver for EmptyImports {
    fn resolve<'js>(
        &mut self,
        _: &Ctx<'js>,
        _: &str,
        _: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        Ok("empty".into())
    }
}

impl Loader for EmptyImports {
    fn load<'js>(
        &mut self,
        context: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        Module::declare(context.clone(), name, "")
    }
}
