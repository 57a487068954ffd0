//! [`export_cell!`](crate::export_cell), and the items that its expansion uses.

pub use crate::host::run_entry_point;
use crate::{Cell, Decode, Encode, Error, Result, host};

pub type MigrationHook = fn(&mut Cell, u32) -> Result;

pub struct Method {
    pub name: &'static str,
    pub is_read_only: bool,
    pub handler: fn(&[u8]) -> Result,
}

/// The methods of a type, as the test harness calls them.
pub struct CellType {
    pub methods: &'static [Method],
    pub migration_hook: Option<MigrationHook>,
}

/// Decodes `payload`, calls `handler` and passes its encoded reply to the host.
pub fn call_method<'a, P: Decode<'a>, R: Encode>(
    payload: &'a [u8],
    handler: impl FnOnce(&mut Cell, P) -> Result<R>,
) -> Result {
    let payload =
        P::decode(payload).map_err(|error| Error::new(format!("invalid payload: {error}")))?;
    host::set_reply(&handler(&mut Cell(()), payload)?.encode());
    Ok(())
}

pub fn call_migration_hook(hook: MigrationHook, source_deployment: u32) -> Result {
    hook(&mut Cell(()), source_deployment).map_err(|error| {
        Error::new(format!("migration from deployment {source_deployment} failed: {error}"))
    })
}

#[cfg(target_arch = "wasm32")]
pub use crate::host::read_payload;

/// Exports functions as the methods of a cell type, and defines `CELL_TYPE` for
/// [`TestCell`](crate::testing::TestCell). `read_only` and `migrate` are optional.
///
/// - `methods`: functions `fn(&mut Cell, Payload) -> Result<Reply>`.
/// - `read_only`: functions `fn(&Cell, Payload) -> Result<Reply>`. They need no disk write.
/// - `migrate`: a function `fn(&mut Cell, u32) -> Result`. It runs before the first method after
///   an upgrade, in the same transaction, and receives the deployment that last wrote the state.
#[macro_export]
macro_rules! export_cell {
    (
        methods: [$($method:ident),* $(,)?]
        $(, read_only: [$($read_only_method:ident),* $(,)?])?
        $(, migrate: $hook:path)? $(,)?
    ) => {
        #[cfg(not(target_arch = "wasm32"))]
        pub const CELL_TYPE: &$crate::export::CellType = &$crate::export::CellType {
            methods: &[
                $($crate::export_cell!(@describe $method, false),)*
                $($($crate::export_cell!(@describe $read_only_method, true),)*)?
            ],
            migration_hook: [$($hook as $crate::export::MigrationHook)?].first().copied(),
        };
        $($crate::export_cell!(@export $method, "call:");)*
        $($($crate::export_cell!(@export $read_only_method, "read:");)*)?
        $($crate::export_cell!(@entry_point "migrate", |source_deployment| {
            $crate::export::call_migration_hook($hook, source_deployment)
        });)?
    };
    (@describe $method:ident, $is_read_only:literal) => {
        $crate::export::Method {
            name: stringify!($method),
            is_read_only: $is_read_only,
            handler: |bytes| $crate::export_cell!(@call $method, bytes),
        }
    };
    (@export $method:ident, $prefix:literal) => {
        $crate::export_cell!(@entry_point concat!($prefix, stringify!($method)), |length| {
            $crate::export_cell!(@call $method, &$crate::export::read_payload(length))
        });
    };
    (@call $method:ident, $bytes:expr) => {
        $crate::export::call_method($bytes, |cell, payload| $method(cell, payload))
    };
    (@entry_point $name:expr, |$argument:ident| $body:block) => {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(export_name = $name)]
            extern "C" fn enter_cell($argument: u32) {
                $crate::export::run_entry_point(|| $body);
            }
        };
    };
}
