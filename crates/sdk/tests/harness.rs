//! [`TestCell`] has the transaction semantics of a node.

use std::time::Duration;

use cellswarm_sdk::testing::{ErrorCode, TestCell};
use cellswarm_sdk::{Cell, NoPayload, Raw, Result, Timer, export_cell, json};

fn store(cell: &mut Cell, Raw(bytes): Raw<&[u8]>) -> Result<usize> {
    cell.log("storing");
    cell.emit("stored", &Raw(bytes));
    cell.put("value", &Raw(bytes));
    assert!(!bytes.is_empty(), "the payload is empty");
    Ok(bytes.len())
}

fn store_later(cell: &mut Cell, value: u32) -> Result {
    let timer = Timer::from_delay(Duration::from_secs(1));
    cell.set_timer("later", timer.with_method("store").with_payload(&value));
    Ok(())
}

fn get(cell: &Cell, _: NoPayload) -> Result<Option<u32>> {
    cell.get("value")
}

fn double_value(cell: &mut Cell, _source_deployment: u32) -> Result {
    cell.put("value", &get(cell, NoPayload)?.map(|value| 2 * value));
    Ok(())
}

export_cell! { methods: [store, store_later], read_only: [get], migrate: double_value }

#[test]
fn failed_calls_keep_only_their_log_lines() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    assert_eq!(cell.call("store", &Raw("ON")), Ok(json!(2)));
    let error = cell.call("store", &NoPayload).unwrap_err();
    assert_eq!(error.to_string(), "handler_trapped: the handler panicked: the payload is empty");
    let error = cell.call("store", &Raw(vec![0; 300 << 10])).unwrap_err();
    assert_eq!(error.code, ErrorCode::HandlerError);
    assert_eq!(cell.call("load", &NoPayload).unwrap_err().code, ErrorCode::UnknownMethod);

    assert_eq!(cell.get_state("value"), Some(json!("ON")));
    assert_eq!((cell.take_events().len(), cell.take_log_lines().len()), (1, 3));
}

#[test]
fn read_after_an_upgrade_sees_migrated_state_without_storing_it() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    cell.put_state("value", &21);
    assert_eq!(cell.call("get", &NoPayload), Ok(json!(21)));
    cell.upgrade_type(CELL_TYPE);
    assert_eq!(cell.call("get", &NoPayload), Ok(json!(42)));
    assert_eq!(cell.get_state("value"), Some(json!(21)));
}

#[test]
fn timer_calls_the_method_that_it_names() {
    let mut cell = TestCell::new(CELL_TYPE, "test/cell");
    cell.call("store_later", &7).unwrap();
    assert_eq!(cell.get_state("value"), None);
    cell.advance_time(Duration::from_secs(1)).unwrap();
    assert_eq!(cell.get_state("value"), Some(json!(7)));
}

mod versioned {
    use super::*;

    fn convert_value(cell: &mut Cell, _source_deployment: u32, stored_version: u32) -> Result {
        if stored_version < 2 { double_value(cell, 0) } else { Ok(()) }
    }

    export_cell! { methods: [store, store_later], read_only: [get], state_version: 2, migrate: convert_value }

    #[test]
    fn state_version_prevents_a_second_conversion() {
        let mut cell = TestCell::new(super::CELL_TYPE, "test/cell");
        cell.put_state("value", &21);
        for _ in 0..2 {
            cell.upgrade_type(CELL_TYPE);
            cell.call("store_later", &0).unwrap();
            assert_eq!(cell.get_state("value"), Some(json!(42)));
        }
    }
}
