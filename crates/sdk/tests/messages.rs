use std::time::Duration;

use cellswarm_sdk::testing::{ErrorCode, TestCell};
use cellswarm_sdk::{Cell, Message, NoPayload, Result, Timer, export_cell, json};

fn start(cell: &mut Cell, _: NoPayload) -> Result<Message> {
    cell.set_timer("stop", Timer::from_delay(Duration::from_secs(1)));
    Ok(cell.get_message())
}

fn stop(cell: &mut Cell, _: NoPayload) -> Result {
    cell.emit("stopped", &cell.get_message());
    Ok(())
}

export_cell! { methods: [start], private: [stop], tracks_causes: true }

#[test]
fn private_timer_inherits_the_cause() {
    let mut cell = TestCell::new(CELL_TYPE, "pump/a");
    let mut message = cell.call_as("operator", "start", &()).unwrap();
    assert_eq!(message["caller"], "operator");
    cell.advance_time(Duration::from_secs(1)).unwrap();
    message["kind"] = json!("timer");
    assert_eq!(cell.take_events(), [("stopped".into(), message)]);

    assert_eq!(cell.call("stop", &()).unwrap_err().code, ErrorCode::UnknownMethod);
    assert_eq!(
        cell.receive_send("pump/b", "stop", &()).unwrap_err().code,
        ErrorCode::UnknownMethod
    );
    cell.receive_send("pump/a", "stop", &()).unwrap();
    cell.run_callback("stop", &()).unwrap();
}
