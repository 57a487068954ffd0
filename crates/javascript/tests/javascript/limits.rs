//! Isolation between runs, and the limits on time, memory and stack.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use cellswarm_engine::testing::assert_error;
use cellswarm_types::ErrorCode::{HandlerError, HandlerTrapped, StateTooLarge};

use crate::{WORKER_PROGRAM, create_driver};

#[test]
fn no_data_passes_between_runs() {
    let mut driver = create_driver(
        "let moduleVariable;
        export default { run(cell) {
          const observed = [moduleVariable, globalThis.a, [].b, cell.c, cell.state.get('job')];
          moduleVariable = globalThis.a = Object.prototype.b = cell.c = 1;
          (async () => { for (let i = 0; i < 9; i++) await i; moduleVariable = 2; })();
          return observed.map((value) => value ?? null);
        } };",
    );
    for _ in 0..3 {
        assert_eq!(driver.call_method("run", "").unwrap(), "[null,null,null,null,null]");
    }
}

#[test]
fn failed_runs_change_nothing_and_later_runs_succeed() {
    for (body, code, expected_text) in [
        ("for (;;) try { for (;;); } catch {}", HandlerTrapped, "CPU time limit of 1s"),
        ("/(a+)+b/.test('a'.repeat(64))", HandlerTrapped, "CPU time limit"),
        ("[].includes.call({ length: 2 ** 53 - 1 }, 1)", HandlerTrapped, "CPU time limit"),
        ("let list; for (;;) list = { list };", HandlerTrapped, "memory limit"),
        ("globalThis.all = []; for (;;) all.push({});", HandlerTrapped, "memory limit"),
        ("new Uint8Array(1 << 30)", HandlerTrapped, "memory limit"),
        ("(function recurse() { recurse(); })()", HandlerTrapped, "stack size"),
        ("JSON.parse('['.repeat(1e6))", HandlerTrapped, "stack size"),
        ("try { cell.state.put('a', 'x'.repeat(3e5)); } catch {}", StateTooLarge, "262144"),
        ("await new Promise(() => {})", HandlerError, "never settled"),
        ("(async () => { await 1; throw Error('not awaited'); })()", HandlerError, "not awaited"),
        ("cell.emitText('a', 'é'.repeat(2e6))", HandlerError, "4000000, above the limit of 8192"),
        (
            "cell.state.writeRange('a', 0, new Uint8Array(3e6))",
            HandlerError,
            "arguments of a cell call",
        ),
        ("await import('os')", HandlerError, "os"),
        ("try { await Promise.reject(1); } catch {} throw 2", HandlerError, "2"),
        ("throw { code: 7 }", HandlerError, r#"{"code":7}"#),
        ("cell.state.put(1, 1)", HandlerError, "string"),
    ] {
        let mut driver = create_driver(&format!(
            "export default {{
              async fail(cell) {{ cell.state.put('key', 1); {body} }},
              get: (cell) => cell.state.listKeys(),
            }};"
        ));
        assert_error(driver.call_method("fail", ""), code, expected_text);
        assert_eq!(driver.call_method("get", "").unwrap(), "[]", "{body}");
    }
}

#[test]
fn run_above_the_short_budget_succeeds() {
    let mut driver = create_driver("export default { run: () => new Uint8Array(6e6).length };");
    assert_eq!(driver.call_method("run", "").unwrap(), "6000000");
}

#[test]
fn read_only_method_cannot_write() {
    let mut driver = create_driver(
        "export const readOnly = ['get'];
        export default { get(cell) { try { cell.state.put('a', 1); } catch {} } };",
    );
    assert_error(driver.call_method("get", ""), HandlerError, "read-only");
}

#[test]
fn script_process_exits_when_its_socket_closes() {
    let (socket, child_socket) = UnixStream::pair().unwrap();
    let mut child =
        Command::new(WORKER_PROGRAM).stdin(OwnedFd::from(child_socket)).spawn().unwrap();
    drop(socket);
    assert!(child.wait().unwrap().success());
}
