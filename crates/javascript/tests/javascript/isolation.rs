//! The restoration of the heap between runs, and the child's cache of the state.

use std::collections::BTreeMap;

use cellswarm_engine::testing::assert_error;
use cellswarm_handler_api::RandomSequence;
use cellswarm_types::{ErrorCode, Invocation};
use serde_json::{Value, json};

use crate::create_driver;

#[test]
fn every_part_of_a_large_heap_is_restored() {
    let mut driver = create_driver(
        "const rows = Array.from({ length: 8000 }, (_, index) => ({ index, text: 'a' + index }));
        const bytes = new Uint8Array(1 << 18), map = new Map([[1, 1]]);
        export const textPayload = ['run'];
        export default {
          run(cell, source) { eval(source); },
          check: () => [rows.every((row, index) => row.index === index && row.text === 'a' + index),
            rows.length, bytes.includes(1), map.size, typeof Math.random(), [].extra ?? null],
        };",
    );
    for source in [
        "rows[4321].index = 0; bytes[200_000] = 1; map.clear(); Array.prototype.extra = 1",
        "rows.forEach((row) => { row.text += 'b'; row.self = row; }); bytes.fill(1)",
        "rows.length = 0; bytes.buffer.transfer(); delete Math.random; delete cell.state",
        "for (let i = 0; i < 2e4; i++) { const cycle = {}; cycle['k' + i] = cycle; rows.push(i); }",
        "for (;;) rows.push({})",
        "for (;;) rows.reverse()",
    ] {
        driver.run_method("run", source);
        let reply = driver.call_method("check", "").unwrap();
        assert_eq!(reply, r#"[true,8000,false,1,"number",null]"#, "after {source}");
    }
}

#[test]
fn types_keep_their_own_code_through_evictions() {
    let mut driver = create_driver("export default { get() {} };");
    for index in (0..8).chain(0..8) {
        let source = format!(
            "const table = new Uint8Array(2e6).fill({index}); export default {{ get: () => table[1e6]++ }};"
        );
        driver.registry.install(&format!("type-{index}"), 1, source.into());
        let cell = format!("type-{index}/a").parse().unwrap();
        let outcome = driver.execute_invocation(Invocation::new(cell, "get", "".into()));
        assert_eq!(outcome.result.unwrap().reply, index.to_string());
    }
}

/// The tables make some images fit into their arena, and others overflow it.
#[test]
fn types_that_share_an_arena_never_see_each_other() {
    let mut driver = create_driver("export default { get() {} };");
    for index in 0..24 {
        let source = format!(
            "const table = Array.from({{ length: {index} ** 2 * 4 + 1 }}, () => ({{ index: {index} }}));
            Array.prototype.owner{index} = Math.owner = {index};
            export default {{ run() {{
              const isIntact = table.every((row) => row.index === {index});
              const reply = [isIntact, Math.owner, Object.keys(Array.prototype)];
              table.forEach((row) => row.index++);
              Array.prototype.changed = Math.owner++;
              return reply;
            }} }};"
        );
        driver.registry.install(&format!("type-{index}"), 1, source.into());
    }
    let mut random = RandomSequence::new(1);
    for _ in 0..400 {
        let index = random.generate_number() % 24;
        let cell = format!("type-{index}/a").parse().unwrap();
        let outcome = driver.execute_invocation(Invocation::new(cell, "run", "".into()));
        assert_eq!(outcome.result.unwrap().reply, format!(r#"[true,{index},["owner{index}"]]"#));
    }
}

#[test]
fn reads_agree_with_a_model_for_small_and_large_states() {
    for key_count in [4, 300] {
        let mut driver = create_driver(
            "export default { run: ({ state }, operations) => operations.map(([kind, key, digit]) => {
              if (kind === 0) state.put(key, digit);
              if (kind === 1) state.writeRange(key, 0, Uint8Array.of(48 + digit));
              if (kind === 2) state.delete(key);
              return kind > 2 || digit % 2 ? (state.get(key) ?? null) : 'unread';
            }) };",
        );
        let (mut random, mut model) = (RandomSequence::new(key_count), BTreeMap::new());
        for _ in 0..300 {
            let (mut operations, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..random.generate_number() % 60 {
                let [kind, key, digit] =
                    [6, key_count, 10].map(|limit| random.generate_number() % limit);
                match kind {
                    0 | 1 => _ = model.insert(key, digit),
                    2 => _ = model.remove(&key),
                    _ => {}
                }
                operations.push(json!([kind, key.to_string(), digit]));
                expected.push(if kind > 2 || digit % 2 == 1 {
                    json!(model.get(&key))
                } else {
                    json!("unread")
                });
            }
            let reply = driver.call_method("run", &json!(operations).to_string()).unwrap();
            assert_eq!(serde_json::from_str::<Vec<Value>>(&reply).unwrap(), expected);
        }
    }
}

#[test]
fn error_of_a_buffered_call_has_its_line_and_no_later_log_lines() {
    let mut driver = create_driver(
        "export default { run(cell) {
          cell.log('before');
          cell.emit('invalid name');
          cell.log('after');
        } };",
    );
    let outcome = driver.run_method("run", "");
    assert_eq!(outcome.log_lines, ["before"]);
    assert_error(outcome.result, ErrorCode::HandlerError, "(line 3)");
}
