//! Links and evaluates the compiled files of a script.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::object::Property;
use rquickjs::{Ctx, Error, Function, Module, Object, Runtime, Value};
use serde::{Deserialize, Serialize};

use crate::promises::settle_value;
use crate::required_modules::{STUB_PREFIX, Stubs};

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

/// The modules that one script can import.
#[derive(Default)]
pub struct ScriptFiles {
    /// A file's bytecode is empty once QuickJS has loaded it.
    files: RefCell<Vec<CompiledFile>>,
    stubs: Stubs,
}

impl ScriptFiles {
    pub fn new(files: Vec<CompiledFile>) -> Rc<Self> {
        Rc::new(Self { files: files.into(), stubs: Stubs::default() })
    }

    /// Runs the top-level code of file `entry_index` and of its imports, and returns its exports. The
    /// loader of `context` must have selected these files, and must have created `stub_evaluator`.
    pub fn evaluate_script<'js>(
        &self,
        context: &Ctx<'js>,
        entry_index: usize,
        stub_evaluator: Value<'js>,
    ) -> rquickjs::Result<Object<'js>> {
        let module = self.load_file(context, entry_index)?;
        let required_indexes = {
            let files = self.files.borrow();
            Vec::from_iter((0..files.len()).filter(|&index| files[index].is_required))
        };
        self.stubs.define_loaders(context, &required_indexes, stub_evaluator)?;
        run_module(context, module)
    }

    fn load_file<'js>(&self, context: &Ctx<'js>, index: usize) -> rquickjs::Result<Module<'js>> {
        let bytecode = std::mem::take(&mut self.files.borrow_mut()[index].bytecode);
        load_bytecode(context, &bytecode)
    }
}

/// Gives a runtime the files of the script that currently uses it.
#[derive(Clone, Default)]
pub struct ModuleLoader(Rc<RefCell<Rc<ScriptFiles>>>);

impl ModuleLoader {
    pub fn install_loader(runtime: &Runtime) -> Self {
        let loader = Self::default();
        runtime.set_loader(loader.clone(), loader.clone());
        loader
    }

    pub fn select_files(&self, files: &Rc<ScriptFiles>) {
        self.0.replace(files.clone());
    }

    /// Returns a function that evaluates the selected file with a given index, for `require`.
    pub fn create_stub_evaluator<'js>(
        &self,
        context: &Ctx<'js>,
    ) -> rquickjs::Result<Function<'js>> {
        let loader = self.clone();
        Function::new(context.clone(), move |context: Ctx<'js>, index: usize| {
            // SAFETY: the runtime has the heap of the selected script.
            unsafe { loader.get_files().stubs.evaluate_stub(&context, index) }
        })
    }

    fn get_files(&self) -> Rc<ScriptFiles> {
        self.0.borrow().clone()
    }
}

/// The first file of the only script of a runtime.
pub struct EntryPoint {
    loader: ModuleLoader,
    index: usize,
}

/// Makes `files` the only modules that `runtime` can import.
pub fn install_files(runtime: &Runtime, files: Vec<CompiledFile>, index: usize) -> EntryPoint {
    let loader = ModuleLoader::install_loader(runtime);
    loader.select_files(&ScriptFiles::new(files));
    EntryPoint { loader, index }
}

impl EntryPoint {
    /// Runs the top-level code of the script and of its imports, and returns its exports.
    pub fn evaluate_script<'js>(&self, context: &Ctx<'js>) -> rquickjs::Result<Object<'js>> {
        let stub_evaluator = self.loader.create_stub_evaluator(context)?.into_value();
        self.loader.get_files().evaluate_script(context, self.index, stub_evaluator)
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

impl Resolver for ModuleLoader {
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
        let script = self.get_files();
        let index = parse_module_name(base)
            .and_then(|index| script.files.borrow().get(index)?.imports.get(name).copied());
        let create_error = || Error::new_resolving_message(base, name, "use a static import");
        index.map(format_module_name).ok_or_else(create_error)
    }
}

impl Loader for ModuleLoader {
    fn load<'js>(
        &mut self,
        context: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        let index = parse_module_name(name).ok_or_else(|| Error::new_loading(name))?;
        self.get_files().load_file(context, index)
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
