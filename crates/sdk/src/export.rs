//! [`export_cell!`](crate::export_cell), and the items that its expansion uses.

pub use crate::host::run_entry_point;
use crate::{Cell, Decode, Encode, Error, Result, host};

/// Receives the deployment that last wrote the state, and the state's version.
pub type MigrationEntry = fn(u32, u32) -> Result;

/// A function with the deployment, or with the deployment and the version, after its cell.
pub trait MigrationHook<const ARGUMENT_COUNT: usize> {
    fn call_hook(self, source_deployment: u32, stored_version: u32) -> Result;
}

impl<F: FnOnce(&mut Cell, u32) -> Result> MigrationHook<2> for F {
    fn call_hook(self, source_deployment: u32, _: u32) -> Result {
        self(&mut Cell(()), source_deployment)
    }
}

impl<F: FnOnce(&mut Cell, u32, u32) -> Result> MigrationHook<3> for F {
    fn call_hook(self, source_deployment: u32, stored_version: u32) -> Result {
        self(&mut Cell(()), source_deployment, stored_version)
    }
}

pub struct Method {
    pub name: &'static str,
    pub is_read_only: bool,
    pub is_private: bool,
    pub handler: fn(&[u8]) -> Result,
}

/// The methods of a type, as the test harness calls them.
pub struct CellType {
    pub methods: &'static [Method],
    pub migration_hook: Option<MigrationEntry>,
    pub state_version: Option<u32>,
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

pub fn call_migration_hook<const ARGUMENT_COUNT: usize>(
    hook: impl MigrationHook<ARGUMENT_COUNT>,
    source_deployment: u32,
    stored_version: u32,
) -> Result {
    hook.call_hook(source_deployment, stored_version).map_err(|error| {
        Error::new(format!("migration from deployment {source_deployment} failed: {error}"))
    })
}

#[cfg(target_arch = "wasm32")]
pub use crate::host::read_payload;

/// Exports functions as the methods of a cell type, and defines `CELL_TYPE` for
/// [`TestCell`](crate::testing::TestCell). All keys but `methods` are optional.
///
/// - `methods`: functions `fn(&mut Cell, Payload) -> Result<Reply>`.
/// - `read_only`: functions `fn(&Cell, Payload) -> Result<Reply>`. They need no disk write.
/// - `private`: like `methods`, but only the cell's own timers, callbacks and sends can run them.
/// - `tracks_causes`: `true` gives each call a cause ID, although no method reads the message.
/// - `state_version`: a decimal integer that names the format of the state, and is stored with it.
/// - `migrate`: a function `fn(&mut Cell, u32, u32) -> Result`. It runs before the first method after
///   an upgrade, in the same transaction. It receives the deployment that last wrote the state, and
///   the stored version or 0. The last parameter is optional.
#[macro_export]
macro_rules! export_cell {
    (
        methods: [$($method:ident),* $(,)?]
        $(, read_only: [$($read_only_method:ident),* $(,)?])?
        $(, private: [$($private_method:ident),* $(,)?])?
        $(, tracks_causes: $tracks_causes:literal)?
        $(, state_version: $version:literal)?
        $(, migrate: $hook:path)? $(,)?
    ) => {
        #[cfg(not(target_arch = "wasm32"))]
        pub const CELL_TYPE: &$crate::export::CellType = &$crate::export::CellType {
            methods: &[
                $($crate::export_cell!(@describe $method, false, false),)*
                $($($crate::export_cell!(@describe $read_only_method, true, false),)*)?
                $($($crate::export_cell!(@describe $private_method, false, true),)*)?
            ],
            migration_hook: [$(
                (|source, version| $crate::export::call_migration_hook($hook, source, version))
                    as $crate::export::MigrationEntry
            )?]
            .first()
            .copied(),
            state_version: [$($version)?].first().copied(),
        };
        $($crate::export_cell!(@export $method, "call:");)*
        $($($crate::export_cell!(@export $read_only_method, "read:");)*)?
        $($($crate::export_cell!(@export $private_method, "private:");)*)?
        $($crate::export_cell!(@entry_point concat!("tracks-causes:", $tracks_causes), |_unused| {
            let _: bool = $tracks_causes;
            Ok(())
        });)?
        $($crate::export_cell!(@entry_point "migrate", |source, version| {
            $crate::export::call_migration_hook($hook, source, version)
        });)?
        $($crate::export_cell!(@entry_point concat!("state-version:", $version), |_unused| {
            let _: u32 = $version;
            Ok(())
        });)?
    };
    (@describe $method:ident, $is_read_only:literal, $is_private:literal) => {
        $crate::export::Method {
            name: stringify!($method),
            is_read_only: $is_read_only,
            is_private: $is_private,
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
    (@entry_point $name:expr, |$($argument:ident),+| $body:block) => {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(export_name = $name)]
            extern "C" fn enter_cell($($argument: u32),+) {
                $crate::export::run_entry_point(|| $body);
            }
        };
    };
}
