//! A cell type for tests, which fails in every way that a handler can.
//!
//! Each failing method first increments the counter, so `get` shows whether a failed run leaked
//! a write.

use std::hint::black_box;

use cellswarm_sdk::{Cell, NoPayload, Raw, Result, bail, export_cell};
use serde::{Deserialize, Serialize};

const COUNTER_KEY: &str = "counter";

#[derive(Serialize)]
struct Counter {
    value: u64,
}

#[derive(Deserialize)]
struct SlowRequest {
    iterations: u64,
}

fn get(cell: &Cell, _: NoPayload) -> Result<Counter> {
    Ok(Counter { value: cell.get(COUNTER_KEY)?.unwrap_or(0) })
}

fn increment(cell: &mut Cell, _: NoPayload) -> Result<Counter> {
    let value = get(cell, NoPayload)?.value + 1;
    cell.put(COUNTER_KEY, &value);
    Ok(Counter { value })
}

/// Increments the counter after a busy loop of about 10 fuel per iteration.
fn slow(cell: &mut Cell, SlowRequest { iterations }: SlowRequest) -> Result<Counter> {
    for iteration in 0..iterations {
        black_box(iteration);
    }
    increment(cell, NoPayload)
}

fn spin(cell: &mut Cell, _: NoPayload) -> Result {
    increment(cell, NoPayload)?;
    loop {
        black_box(0);
    }
}

fn allocate(cell: &mut Cell, _: NoPayload) -> Result {
    increment(cell, NoPayload)?;
    loop {
        black_box(vec![1_u8; 64 << 10].leak());
    }
}

fn recurse(cell: &mut Cell, _: NoPayload) -> Result<u64> {
    fn count_frames(depth: u64) -> u64 {
        if depth == u64::MAX { 0 } else { black_box(count_frames(depth + 1)) + 1 }
    }
    increment(cell, NoPayload)?;
    Ok(count_frames(0))
}

fn trap(cell: &mut Cell, _: NoPayload) -> Result {
    increment(cell, NoPayload)?;
    std::process::abort()
}

fn panic(cell: &mut Cell, _: NoPayload) -> Result {
    panic!("deliberate panic at counter {}", increment(cell, NoPayload)?.value)
}

fn outgrow_state(cell: &mut Cell, _: NoPayload) -> Result {
    let value = Raw(vec![0; 16 << 10]);
    loop {
        let index = increment(cell, NoPayload)?.value;
        cell.put(format!("value/{index}"), &value);
    }
}

fn write_then_fail(cell: &mut Cell, _: NoPayload) -> Result {
    let counter = increment(cell, NoPayload)?;
    cell.emit("uncommitted", &counter);
    cell.log("failing after a write");
    bail!("deliberate failure after a write")
}

export_cell! {
    methods: [increment, slow, spin, allocate, recurse, trap, panic, outgrow_state, write_then_fail],
    read_only: [get],
}
