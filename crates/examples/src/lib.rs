//! The built modules of the cell types in `examples/`, embedded so that running them needs no Wasm
//! toolchain. `scripts/build-examples` rebuilds them.

pub const KV: &[u8] = include_bytes!("../modules/kv.wasm");
pub const BLOB: &[u8] = include_bytes!("../modules/blob.wasm");
/// Fails in every way that a handler can. It is for tests, and not in [`EXAMPLE_TYPES`].
pub const FAULTY: &[u8] = include_bytes!("../modules/faulty.wasm");
/// Fires a periodic timer that emits an event and sends a message. It is for tests, like [`FAULTY`].
pub const TICKER: &[u8] = include_bytes!("../modules/ticker.wasm");

/// The type name and module of each example that a development cluster deploys.
pub const EXAMPLE_TYPES: &[(&str, &[u8])] = &[
    ("kv", KV),
    ("blob", BLOB),
    ("grow-bed", include_bytes!("../modules/grow_bed.wasm")),
    ("dosing-controller", include_bytes!("../modules/dosing_controller.wasm")),
    ("pump", include_bytes!("../modules/pump.wasm")),
    ("climate-zone", include_bytes!("../modules/climate_zone.wasm")),
];
