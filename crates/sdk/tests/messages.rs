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

fn ask(cell: &mut Cell, delay_seconds: u64) -> Result {
    let id = cell.defer_reply(Some(Duration::from_secs(5)));
    cell.set_timer(
        "answer",
        Timer::from_delay(Duration::from_secs(delay_seconds)).with_payload(&id),
    );
    Ok(())
}

fn answer(cell: &mut Cell, id: String) -> Result {
    cell.reply(&id, &7);
    Ok(())
}

export_cell! { methods: [start, ask, answer], private: [stop], tracks_causes: true }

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

#[test]
fn deferred_reply_is_given_or_expires() {
    let mut cell = TestCell::new(CELL_TYPE, "pump/a");
    for (delay_seconds, expected) in [(1, Ok(json!(7))), (6, Err(ErrorCode::ReplyExpired))] {
        cell.call("ask", &delay_seconds).unwrap();
        assert_eq!(cell.take_replies(), []);
        cell.advance_time(Duration::from_secs(10)).unwrap();
        let [(method, result)] = cell.take_replies().try_into().unwrap();
        assert_eq!((method.as_str(), result.map_err(|error| error.code)), ("ask", expected));
    }
    assert_eq!(cell.receive_send("bed/a", "ask", &1).unwrap_err().code, ErrorCode::HandlerError);
}
