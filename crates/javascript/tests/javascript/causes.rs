//! `cell.message` and private methods.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::{Cause, CauseId, Engine, ErrorCode, Invocation, MessageContext, MessageKind};
use serde_json::Value;

use crate::{create_driver, inspect_script};

#[test]
fn only_a_type_that_reads_the_message_tracks_causes() {
    for (method, tracks_causes) in [
        ("run: (cell) => cell.message", true),
        ("run: (actor: Cell) => actor!.message?.caller", true),
        ("run: ({ message }) => message", true),
        ("run(cell) { const { state, message: own } = cell; return own; }", true),
        ("run: (cell) => cell['message']", true),
        ("run() { return this.cell.message; }", true),
        ("run: (cell, { message }) => cell.log('cell.message', message)", false),
        ("run: (cell, failure) => cell.emit('failed', { message: failure.message })", false),
        ("run() { try {} catch (failure) { return failure.message; } }", false),
        ("run: () => Promise.reject().catch((error) => error.message)", false),
    ] {
        let description = inspect_script(format!("export default {{ {method} }};")).unwrap();
        assert_eq!(description.methods[0].tracks_causes, tracks_causes, "{method}");
    }
}

#[test]
fn undetected_read_fails_with_advice() {
    let source = "export default { run: (cell) => cell['mess' + 'age'].kind };";
    let result = create_driver(source).call_method("run", "");
    assert_error(result, ErrorCode::HandlerError, "export const tracksCauses = true");
    let mut driver = create_driver(&format!("export const tracksCauses = true; {source}"));
    assert_eq!(driver.call_method("run", "").unwrap(), r#""call""#);
    let result = inspect_script(format!("export const tracksCauses = 'yes'; {source}"));
    assert_error(result, ErrorCode::InvalidRequest, "must be a boolean");
}

#[test]
fn prepared_run_has_the_cause_of_its_own_message() {
    let mut driver = create_driver("export default { run: (cell) => cell.message };");
    let causes = [None, Some(1), Some(2)].map(|byte| {
        byte.map(|byte| Cause { id: CauseId([byte; 8]), caller: None, received_at: 0 }.into())
    });
    let template = driver.create_invocation("run", "");
    let invocations = causes.map(|cause| Invocation {
        message: MessageContext { cause, ..MessageContext::default() },
        ..template.clone()
    });
    for _ in 0..20 {
        driver.engine.prepare_runs(invocations.to_vec());
        for invocation in invocations.iter().rev() {
            let outcome =
                driver.run_invocation(Invocation { random_seed: 9, ..invocation.clone() });
            let message: Value = serde_json::from_slice(&outcome.result.unwrap().reply).unwrap();
            let cause = outcome.cause.unwrap();
            assert_eq!(message["causeId"], cause.id.to_string());
            assert!(invocation.message.cause.as_ref().is_none_or(|expected| *expected == cause));
        }
    }
}

#[test]
fn only_its_own_cell_runs_a_private_method() {
    let mut driver = create_driver(
        "export const privateMethods = ['stop']; export default { stop(cell, _: number) {} };",
    );
    let own_name = driver.create_invocation("stop", "1").cell;
    for (kind, source, is_allowed) in [
        (MessageKind::Call, None, false),
        (MessageKind::Send, "other/cell".parse().ok(), false),
        (MessageKind::Send, Some(own_name), true),
        (MessageKind::Timer, None, true),
        (MessageKind::Callback, None, true),
    ] {
        let message = MessageContext { kind, source, cause: None };
        let invocation = Invocation { message, ..driver.create_invocation("stop", "1") };
        match driver.run_invocation(invocation).result {
            Ok(_) => assert!(is_allowed, "{kind:?}"),
            result if !is_allowed => assert_error(result, ErrorCode::UnknownMethod, "is private"),
            Err(error) => panic!("{kind:?}: {error}"),
        }
    }
    let result =
        inspect_script("export const privateMethods = ['halt']; export default { a() {} };");
    assert_error(result, ErrorCode::InvalidRequest, "privateMethods must be an array of method");
}
