//! A QuickJS runtime that has evaluated the prelude. Many scripts start from it.
//!
//! # Invariant
//!
//! The runtime is never destroyed, and a script's values are never freed. So loading a script must
//! create no value that owns Rust memory, such as a native function.

use std::cell::RefCell;
use std::rc::Rc;

use rquickjs::{Context, Ctx, Function, Runtime, Value};

use crate::bindings::{HostState, SharedHostState, create_host_object};
use crate::compile::Prelude;
use crate::heap::{Arena, ImageBuilder, PoolAllocator};
use crate::image_hints::ImageHints;
use crate::modules::ModuleLoader;
use crate::raw::ImageValue;
use crate::sandbox::{Intrinsics, configure_runtime, evaluate_prelude};

/// If the tables of atoms and shapes were nearly full, every run would resize them.
const MIN_FREE_ENTRY_COUNT: i64 = 128;
/// The free entries of a runtime without a script, so that a small script need not reserve any.
const INITIAL_FREE_ENTRY_COUNT: i64 = 384;

pub struct SharedRuntime {
    pub arena: &'static Arena,
    pub context: Context,
    pub cell: ImageValue,
    pub state: SharedHostState,
    pub loader: ModuleLoader,
    pub stub_evaluator: ImageValue,
    /// Also keeps the native functions alive. If a run freed one, all images would refer to a freed closure.
    host: ImageValue,
    /// The atoms and the shapes without a script.
    entry_counts: [i64; 2],
}

impl SharedRuntime {
    pub fn create_runtime(prelude: &Prelude) -> &'static Self {
        const EXPECTATION: &str = "the prelude is valid, and fits into an arena";
        let arena = &*Box::leak(Box::new(Arena::new()));
        let builder = ImageBuilder::new(arena);
        let runtime = configure_runtime(Runtime::new_with_alloc(PoolAllocator).expect(EXPECTATION));
        let context = Context::custom::<Intrinsics>(&runtime).expect(EXPECTATION);
        let loader = ModuleLoader::install_loader(&runtime);
        let zone = cellswarm_types::CalendarTime::default().zone;
        let state = Rc::new(RefCell::new(HostState { zone, transaction: None, first_error: None }));
        let create_values = |context: Ctx| -> rquickjs::Result<_> {
            let host = create_host_object(&context, &state)?;
            let cell = evaluate_prelude(&context, prelude, &host)?;
            let member_names = prelude.member_names.clone();
            host.get::<_, Function>("warmUpImage")?
                .call::<_, ()>((member_names, [(); 0].to_vec()))?;
            host.get::<_, Function>("reserveEntries")?
                .call::<_, ()>((INITIAL_FREE_ENTRY_COUNT,))?;
            let values: [Value; 3] =
                [host.into_value(), cell, loader.create_stub_evaluator(&context)?.into_value()];
            Ok(values.each_ref().map(ImageValue::new))
        };
        let [host, cell, stub_evaluator] = context.with(create_values).expect(EXPECTATION);
        runtime.run_gc();
        let entry_counts = count_entries(&runtime);
        builder.finish_reference();
        Box::leak(Box::new(Self {
            arena,
            context,
            cell,
            state,
            loader,
            stub_evaluator,
            host,
            entry_counts,
        }))
    }

    /// Adds what `hints` predict to the image that is being built.
    pub fn warm_up_image(&self, context: &Ctx, hints: ImageHints) -> rquickjs::Result<()> {
        self.get_host_function(context, "warmUpImage")?.call((hints.member_names, hints.key_lists))
    }

    /// Grows the tables of the image that is being built, if its script may have filled them.
    pub fn reserve_entries(&self) -> rquickjs::Result<()> {
        let counts = count_entries(self.context.runtime()).into_iter().zip(self.entry_counts);
        let added_count = counts.map(|(count, initial_count)| count - initial_count).max();
        if added_count <= Some(INITIAL_FREE_ENTRY_COUNT - MIN_FREE_ENTRY_COUNT) {
            return Ok(());
        }
        self.context.with(|context| {
            self.get_host_function(&context, "reserveEntries")?.call((MIN_FREE_ENTRY_COUNT,))
        })
    }

    fn get_host_function<'js>(
        &self,
        context: &Ctx<'js>,
        name: &str,
    ) -> rquickjs::Result<Function<'js>> {
        // SAFETY: the callers pass the context of `self`.
        unsafe { self.host.clone_value(context) }.get::<rquickjs::Object>()?.get(name)
    }
}

fn count_entries(runtime: &Runtime) -> [i64; 2] {
    let usage = runtime.memory_usage();
    [usage.atom_count, usage.shape_count]
}
