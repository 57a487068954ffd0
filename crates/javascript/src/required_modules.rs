//! Evaluates an ES module at the `require` call of a CommonJS file, which may be during a run.
//!
//! # Invariant
//!
//! QuickJS must not link a module that it is evaluating, as it would after a circular `require`. So
//! every module is linked before any code runs, and `require` evaluates a stub that imports the
//! module. No stub is evaluated during its own evaluation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::CString;

use rquickjs::object::Property;
use rquickjs::{Ctx, Error, Exception, Function, Module, Object, Promise, Result, Value, qjs};

use crate::modules::format_module_name;
use crate::promises::mark_rejection_handled;

/// Starts the name of each stub. Its import specifiers are the names of modules.
pub const STUB_PREFIX: &str = "stub-";

/// Its state is in the heap, so a module that one run evaluates is unevaluated in the next.
const CREATE_LOADER: &str = "(evaluate, index, namespace) => {
  let isStarted = false;
  return () => {
    if (isStarted) return namespace;
    const outer = $isPackageLoading;
    isStarted = true;
    $isPackageLoading = false;
    try { evaluate(index); }
    catch (error) { isStarted = false; throw error; }
    finally { $isPackageLoading = outer; }
    return namespace;
  };
}";

/// Returns the name of the global function that evaluates file `index` and returns its namespace.
pub fn format_loader_name(index: usize) -> String {
    format!("$loadModule{index}")
}

/// The linked stubs of one script, by the index of their file.
#[derive(Default)]
pub struct Stubs(RefCell<BTreeMap<usize, *mut qjs::JSModuleDef>>);

impl Stubs {
    /// Links the files with `indexes`, and defines the loader of each. `evaluator` must be a function
    /// that passes its argument to [`Self::evaluate_stub`].
    pub fn define_loaders<'js>(
        &self,
        context: &Ctx<'js>,
        indexes: &[usize],
        evaluator: Value<'js>,
    ) -> Result<()> {
        if indexes.is_empty() {
            return Ok(());
        }
        // QuickJS links only before an evaluation, so the first import aborts that.
        Module::declare(context.clone(), format!("{STUB_PREFIX}abort"), "throw 0")?;
        let (mut source, mut stubs) = (format!("import'{STUB_PREFIX}abort';"), Vec::new());
        for &index in indexes {
            stubs.push((index, declare_stub(context, index)?));
            source += &format!("import'{STUB_PREFIX}{index}';");
        }
        mark_rejection_handled(&Module::evaluate(context.clone(), STUB_PREFIX, source)?);
        let create_loader: Function = context.eval(CREATE_LOADER)?;
        for (index, stub) in stubs {
            // SAFETY: `context` owns the module `stub`, which is linked.
            let exports: Object = unsafe {
                convert_result(
                    context,
                    qjs::JS_GetModuleNamespace(context.as_raw().as_ptr(), stub),
                )?
                .get()?
            };
            self.0.borrow_mut().insert(index, stub);
            let arguments = (evaluator.clone(), index, exports.get::<_, Value>("namespace")?);
            let loader = Property::from(create_loader.call::<_, Function>(arguments)?);
            context.globals().prop(format_loader_name(index), loader)?;
        }
        Ok(())
    }

    /// # Safety
    ///
    /// `context` must have the heap in which the loaders were defined. Each of them calls this function
    /// only while its stub is not being evaluated.
    pub unsafe fn evaluate_stub(&self, context: &Ctx, index: usize) -> Result<()> {
        let stub = self.0.borrow().get(&index).copied();
        let stub = stub.ok_or_else(|| Error::new_loading(format_module_name(index)))?;
        let raw_context = context.as_raw().as_ptr();
        // SAFETY: `JS_EvalFunction` consumes the reference that `JS_DupValue` adds.
        let completion: Promise = unsafe {
            let module = qjs::JS_MKPTR(qjs::JS_TAG_MODULE, stub.cast());
            qjs::JS_DupValue(raw_context, module);
            convert_result(context, qjs::JS_EvalFunction(raw_context, module))?.get()?
        };
        mark_rejection_handled(&completion);
        completion.result().unwrap_or_else(|| {
            let name = format_module_name(index);
            let message =
                format!("require() cannot wait for the top-level await in module '{name}'");
            Err(Exception::throw_message(context, &message))
        })
    }
}

/// Returns a pointer, because a [`Module`] inside a function of `context` would keep that alive.
fn declare_stub(context: &Ctx, index: usize) -> Result<*mut qjs::JSModuleDef> {
    let name = CString::new(format!("{STUB_PREFIX}{index}"))?;
    let source = CString::new(format!("export*as namespace from'{}'", format_module_name(index)))?;
    let flags = (qjs::JS_EVAL_TYPE_MODULE | qjs::JS_EVAL_FLAG_COMPILE_ONLY) as _;
    let (context, length) = (context.as_raw().as_ptr(), source.count_bytes() as _);
    // SAFETY: both strings end with a zero byte. The context keeps its own reference to the module.
    unsafe {
        let module = qjs::JS_Eval(context, source.as_ptr(), length, name.as_ptr(), flags);
        if qjs::JS_IsException(module) {
            return Err(Error::Exception);
        }
        qjs::JS_FreeValue(context, module);
        Ok(qjs::JS_VALUE_GET_PTR(module).cast())
    }
}

/// # Safety
///
/// `value` must be an exception, or an owned value of `context`.
unsafe fn convert_result<'js>(context: &Ctx<'js>, value: qjs::JSValue) -> Result<Value<'js>> {
    // SAFETY: the caller passes its ownership.
    unsafe {
        if qjs::JS_IsException(value) {
            return Err(Error::Exception);
        }
        Ok(Value::from_raw(context.clone(), value))
    }
}
