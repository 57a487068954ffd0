//! A cell type for tests of timers, events and sends.
//!
//! Each tick draws a random ID, so a tick that a stale host ran differs from every committed one.

use std::time::Duration;

use cellswarm_sdk::{Cell, NoPayload, Result, Timer, export_cell};
use serde::Serialize;

const IDS_KEY: &str = "ids";

#[derive(Serialize)]
struct AppendRequest {
    key: &'static str,
    value: u64,
}

/// Returns the IDs of all ticks, in order.
fn get(cell: &Cell, _: NoPayload) -> Result<Vec<u64>> {
    Ok(cell.get(IDS_KEY)?.unwrap_or_default())
}

fn start(cell: &mut Cell, period_ms: u64) -> Result {
    cell.set_timer("tick", Timer::from_period(Duration::from_millis(period_ms)));
    Ok(())
}

fn stop(cell: &mut Cell, _: NoPayload) -> Result {
    cell.cancel_timer("tick");
    Ok(())
}

/// Stores a new ID, emits it, and appends it to the key `ids` of the `kv` cell of the same name.
fn tick(cell: &mut Cell, _: NoPayload) -> Result {
    let id = cell.generate_random() >> 16;
    let mut ids = get(cell, NoPayload)?;
    ids.push(id);
    cell.put(IDS_KEY, &ids);
    cell.emit("tick", &id);
    let destination = format!("kv/{}", cell.instance_name());
    cell.send(&destination, "append", &AppendRequest { key: IDS_KEY, value: id });
    Ok(())
}

export_cell! {
    methods: [start, stop, tick],
    read_only: [get],
}
