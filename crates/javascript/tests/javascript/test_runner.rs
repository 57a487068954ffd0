//! The runner of `*.test.ts` files, and the tests of the example.

use std::fs;
use std::path::Path;

use cellswarm_engine::script::set_worker_program;
use cellswarm_javascript::run_test_file;

use crate::WORKER_PROGRAM;

/// Returns the error of each test in `path`, which is empty if it passed.
fn collect_errors(path: &Path) -> Vec<String> {
    set_worker_program(WORKER_PROGRAM);
    let results = run_test_file(path).unwrap().into_iter();
    results.map(|result| result.error.unwrap_or_default()).collect()
}

/// The tests can load `cell.ts`, whose methods `emit` and `send` pass their payload as options.
fn run_tests(source: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let (path, import) = (
        directory.path().join("cell.test.ts"),
        "import { TestCell, assert, test } from 'cellswarm:test';",
    );
    fs::write(&path, format!("{import}{source}")).unwrap();
    let cell = "export default {
      emit: (cell, options) => cell.emitText('pump', 'ON', options),
      send: (cell, options) => cell.send('pump/a', 'emit', {}, options),
      recordError: (cell, { error }) => cell.state.put('error', error),
      sample: (cell, value) => cell.recordSample('ph', value),
    };";
    fs::write(directory.path().join("cell.ts"), cell).unwrap();
    let chain = "export const privateMethods = ['finish'];
    export default {
      start(cell) {
        cell.setTimer('finish', { delayMs: 5 });
        cell.send('chain/b', 'report', null, { onReply: 'finish' });
        return cell.message;
      },
      ask: (cell) => cell.send('chain/b', 'report', cell.deferReply(), { onReply: 'answer' }),
      answer: (cell, { payload }) => cell.reply(payload, 7),
      report: (cell) => cell.emit('message', cell.message),
      finish: (cell) => cell.emit('message', cell.message),
    };";
    fs::write(directory.path().join("chain.ts"), chain).unwrap();
    collect_errors(&path)
}

#[test]
fn failing_nested_test_fails_its_parent() {
    let errors = run_tests(
        "test('a', () => { let count = 0; test('inner', () => count++); assert.equal(count, 1); });
        test('b', () => { test('inner', () => assert.equal(1, 2)); });
        test('c', async () => { await 0; test('middle', () => { test('inner', async () => { await 0; throw null; }); }); });
        test('d', () => { try { test('inner', () => assert.ok(false)); } catch {} });",
    );
    assert_eq!((errors.len(), errors[0].as_str()), (4, ""));
    assert!(errors[1..].iter().all(|error| error.contains("inner: ")), "{errors:?}");
}

#[test]
fn fallback_becomes_current_at_the_expiry() {
    let errors = run_tests(
        "test('a', () => {
          const cell = new TestCell('cell.ts');
          for (const fallback of ['OFF', '', undefined]) {
            cell.call('emit', { expiresInMs: 500, fallback });
            cell.advanceTime(499);
            assert.equal(cell.getCurrentValue('pump'), 'ON');
            cell.advanceTime(1);
            assert.equal(cell.getCurrentValue('pump'), fallback);
          }
        });",
    );
    assert_eq!(errors, [""]);
}

#[test]
fn tests_of_the_greenhouse_pass() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/greenhouse");
    for name in ["alarms", "doser", "lights"] {
        let errors = collect_errors(&directory.join(format!("{name}.test.ts")));
        assert!(!errors.is_empty() && errors.concat().is_empty(), "{name}: {errors:?}");
    }
}

#[test]
fn expired_send_has_no_effect_and_runs_its_error_callback() {
    let errors = run_tests(
        "for (const [delayMs, expected] of [[999, ['ON', undefined]], [1000, [undefined, 'expired']]])
          test(`${delayMs}`, () => {
            const [source, pump] = [new TestCell('cell.ts'), new TestCell('cell.ts', 'pump/a')];
            source.advanceTime(5000);
            source.call('send', { expiresInMs: 1000, onError: 'recordError' });
            source.advanceTime(delayMs);
            source.deliverSends(pump);
            assert.equal([pump.getCurrentValue('pump'), source.getState('error')], expected);
          });",
    );
    assert_eq!(errors, ["", ""]);
}

#[test]
fn undelivered_sends_fill_the_outbox() {
    let errors = run_tests(
        "const fillOutbox = () => {
          const source = new TestCell('cell.ts');
          for (let index = 0; index < 1024; index++) source.call('send', {});
          return source;
        };
        test('full', () => fillOutbox().call('send', {}));
        test('taken', () => { const source = fillOutbox(); source.takeSends(); source.call('send', {}); });",
    );
    assert!(errors[0].contains("outbox_full") && errors[1].is_empty(), "{errors:?}");
}

#[test]
fn test_cell_keeps_history() {
    let errors = run_tests(
        "test('history', () => {
          const cell = new TestCell('cell.ts');
          cell.call('sample', 5);
          cell.advanceTime(7200000);
          cell.call('sample', 6);
          cell.call('sample', 7);
          const timeMs = Date.UTC(2030, 0, 1, 2);
          assert.equal(cell.getHistory('ph', 3600000), [{ timeMs, minimum: 6, mean: 6.5, maximum: 7, count: 2 }]);
          assert.equal(cell.getHistory('ph').length, 2);
          cell.deleteCell();
          assert.equal(cell.getHistory('ph'), []);
        });",
    );
    assert_eq!(errors, [""]);
}

#[test]
fn test_cells_pass_on_the_cause() {
    let errors = run_tests(
        "test('cause', () => {
          const [first, second] = ['chain/a', 'chain/b'].map((name) => new TestCell('chain.ts', name));
          const call = first.call('start', null, { caller: 'probe' });
          assert.equal([call.kind, call.caller, call.receivedAt], ['call', 'probe', Date.UTC(2030, 0)]);
          first.advanceTime(5);
          first.deliverSends(second);
          assert.equal(second.takeEvents()[0].payload, { ...call, kind: 'send', source: 'chain/a' });
          assert.equal(first.takeEvents().map(({ payload }) => payload), ['timer', 'callback'].map((kind) => ({ ...call, kind })));
          assert.throws(() => first.call('finish'), 'is private');
        });",
    );
    assert_eq!(errors, [""]);
}

#[test]
fn test_cell_defers_a_reply() {
    let errors = run_tests(
        "test('deferral', () => {
          const [first, second] = ['chain/a', 'chain/b'].map((name) => new TestCell('chain.ts', name));
          assert.equal(first.call('ask'), undefined);
          first.advanceTime(60000);
          first.call('ask');
          first.deliverSends(second);
          assert.equal(first.takeReplies(), [{ method: 'ask', error: 'reply_expired' }, { method: 'ask', reply: 7 }]);
        });",
    );
    assert_eq!(errors, [""]);
}
