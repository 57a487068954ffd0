//! Runs that are prepared in a batch have the outcomes that they would have alone.

use cellswarm_engine::Limits;
use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_handler_api::RandomSequence;
use cellswarm_types::{Engine, ErrorCode, Invocation, KeyRange, RunOutcome};
use serde_json::json;

use crate::{create_driver, inspect_script};

/// The log shows the random seed, and so whether the outcome is that of the prepared run.
const SCRIPT: &str = "let runCount = 0;
    const operations = [
      ({ state }, key, digit) => state.put(key, digit),
      ({ state }, key, digit) => state.put(key, (state.get(key) ?? 0) + digit),
      ({ state }, key) => state.delete(key),
      ({ state }, key) => state.get(key),
      ({ state }, key) => state.listKeys(key[0]).join(),
      ({ state }, key, digit) => state.writeRange('blob', digit * 300, Uint8Array.of(key, digit)),
      ({ state }, key, digit) => [state.getLength('blob'), ...state.readRange('blob', digit * 300, 2)],
      ({ state }, key) => state.writeRange('blob', state.getLength('blob'), Uint8Array.of(key)),
      ({ state }) => { state.delete('blob'); state.writeRange('blob', 0, new Uint8Array(5000)); },
      (cell, key, digit) => cell.emit(digit ? 'valid' : 'not valid', Date.now()),
      (cell, key, digit) => { if (digit < 2) throw new Error(key); },
    ];
    export const migrate = ({ state }, source) => state.put('source', source);
    export default { run(cell, steps: [number, number, number][]) {
      cell.log(Math.random());
      return [runCount++, ...steps.map(([kind, key, digit]) => operations[kind](cell, `${key}`, digit) ?? null)];
    } };";

fn generate_payload(random: &mut RandomSequence) -> String {
    let step_count = random.generate_number() % 5;
    let steps = (0..step_count).map(|_| [11, 30, 10].map(|limit| random.generate_number() % limit));
    if step_count == 0 { "[[true]]".into() } else { json!(Vec::from_iter(steps)).to_string() }
}

/// Returns the outcome without the parts that may differ, and its log lines.
fn run_invocation(driver: &mut EngineDriver, invocation: Invocation) -> (RunOutcome, Vec<String>) {
    let mut outcome = driver.run_invocation(invocation);
    outcome.result.iter_mut().for_each(|effects| effects.state_id = None);
    let log_lines = std::mem::take(&mut outcome.log_lines);
    (outcome, log_lines)
}

#[test]
fn outcomes_are_those_of_single_runs_whatever_the_forecast() {
    let (mut driver, mut reference) = (create_driver(SCRIPT), create_driver(SCRIPT));
    let (mut random, mut prepared_count) = (RandomSequence::new(1), 0);
    driver.state.set(b"blob", Some(vec![0; 5000].into()));
    let create_invocation = |driver: &mut EngineDriver, payload: &str, random_seed| Invocation {
        calendar: Default::default(),
        random_seed,
        ..driver.create_invocation("run", payload)
    };
    for round in 0..300 {
        let payloads = Vec::from_iter((0..8).map(|_| generate_payload(&mut random)));
        let mut forecast = Vec::from_iter(
            payloads.iter().map(|payload| create_invocation(&mut driver, payload, 1)),
        );
        forecast
            .insert(0, Invocation { cell: "test/other".parse().unwrap(), ..forecast[0].clone() });
        driver.engine.prepare_runs(forecast);
        if round % 100 == 50 {
            let script = format!("{SCRIPT} runCount = {round};");
            [&driver, &reference].iter().for_each(|driver| driver.deploy_module(&script));
        }
        for payload in &payloads {
            let deviation = random.generate_number() % 40;
            match deviation {
                0 => continue,
                1 => _ = driver.state.set(b"1", Some(round.to_string().into())),
                _ => {}
            }
            // The script process has no cache of a new table.
            reference.state = driver.state.iter().collect();
            let [actual, expected] = [&mut driver, &mut reference].map(|driver| {
                let mut invocation = create_invocation(driver, payload, 2);
                invocation.is_read_only = deviation == 2;
                invocation.calendar.unix_ms = u64::from(deviation == 3);
                run_invocation(driver, invocation)
            });
            assert_eq!(actual.0, expected.0, "round {round}, payload {payload}");
            assert_eq!(driver.state, reference.state);
            prepared_count += usize::from(actual.1 != expected.1);
        }
    }
    assert!(prepared_count > 0, "no prepared outcome was used");
}

fn add_padding(driver: &mut EngineDriver) {
    for number in 0..30 {
        driver.state.set(format!("{number}-padding").as_bytes(), Some(vec![b'1'; 400].into()));
    }
    driver.state.set(b"blob", Some(vec![0; 5000].into()));
}

#[test]
fn evicted_pages_change_no_outcome_of_single_or_prepared_runs() {
    let (mut driver, mut reference) = (create_driver(SCRIPT), create_driver(SCRIPT));
    [&mut driver, &mut reference].into_iter().for_each(add_padding);
    let mut random = RandomSequence::new(2);
    let create_invocation = |driver: &mut EngineDriver, payload: &str| Invocation {
        calendar: Default::default(),
        ..driver.create_invocation("run", payload)
    };
    for round in 0..200 {
        driver.evict_state();
        driver.read_pages(&KeyRange::Prefix(format!("{}", round % 3).into()));
        let payloads = Vec::from_iter((0..4).map(|_| generate_payload(&mut random)));
        let forecast = payloads.iter().map(|payload| create_invocation(&mut driver, payload));
        let forecast = Vec::from_iter(forecast.filter(|_| round % 2 == 0));
        driver.engine.prepare_runs(forecast);
        if round % 50 == 25 {
            [&driver, &reference].iter().for_each(|driver| driver.deploy_module(SCRIPT));
        }
        for payload in &payloads {
            let [actual, expected] = [&mut driver, &mut reference].map(|driver| {
                let invocation = create_invocation(driver, payload);
                run_invocation(driver, invocation).0
            });
            assert_eq!(actual, expected, "round {round}, payload {payload}");
        }
        driver.read_pages(&KeyRange::ALL);
        assert_eq!(driver.state, reference.state);
    }
    assert!(driver.miss_count > 200, "{} misses", driver.miss_count);
}

#[test]
fn script_cannot_catch_a_miss() {
    let mut driver = crate::create_evaluator();
    add_padding(&mut driver);
    let failures = ["'caught'", "throw 1", "for (;;);", "new Uint8Array(1 << 30)"];
    for (index, failure) in failures.into_iter().enumerate() {
        driver.evict_state();
        let source = format!("try {{ cell.state.getLength('blob') }} catch {{ {failure} }}");
        assert_eq!(driver.call_method("run", &source).as_deref(), Ok("5000"));
        assert_eq!(driver.miss_count, index + 1);
    }
}

#[test]
fn miss_does_not_end_the_batch_of_other_cells() {
    let mut driver = create_driver(SCRIPT);
    add_padding(&mut driver);
    driver.evict_state();
    let payloads = ["[[3,5,0]]", "[[0,7,1]]", "[]"];
    let mut count_prepared_runs = || {
        driver.run_method("run", "[]");
        let forecast = payloads.iter().enumerate().map(|(index, payload)| Invocation {
            cell: format!("test/{index}").parse().unwrap(),
            ..driver.create_invocation("run", payload)
        });
        let forecast = forecast.collect();
        driver.engine.prepare_runs(forecast);
        driver.engine.count_prepared_runs()
    };
    // A batch may also end because the machine is busy.
    assert!((0..1000).any(|_| count_prepared_runs() == payloads.len()));
}

#[test]
fn range_writes_carry_only_the_edited_bytes() {
    let mut driver = create_driver(SCRIPT);
    let mut expected = vec![0; 5000];
    driver.state.set(b"blob", Some(expected.clone().into()));
    let effects = driver.run_method("run", "[[5,7,1],[5,8,9],[5,6,1]]").result.unwrap();
    assert_eq!((effects.writes.len(), effects.range_writes.len()), (0, 3));
    expected[300..302].copy_from_slice(&[6, 1]);
    expected[2700..2702].copy_from_slice(&[8, 9]);
    assert_eq!(driver.state.get(b"blob"), Some(&expected[..]));
}

#[test]
fn run_that_exceeds_a_limit_does_not_affect_the_rest_of_its_batch() {
    let source = "export const textPayload = ['run'];
        export default { run({ state }, source) {
          state.put('count', (state.get('count') ?? 0) + 1);
          eval(source);
          return state.get('count');
        } };";
    inspect_script(source).unwrap();
    let limits = Limits { max_fuel: 100_000_000, ..Limits::default() };
    let (mut driver, mut expected_count) = (EngineDriver::with_limits(source, limits), 0);
    for failing_source in
        ["for (;;);", "[].includes.call({ length: 2 ** 53 - 1 }, 1)", "new Uint8Array(1 << 30)"]
    {
        // The first runs start the process, and show the engine that the type is fast.
        for sources in [&[""; 50][..], &["", failing_source, ""]] {
            let create_invocation = |driver: &mut EngineDriver, source| Invocation {
                calendar: Default::default(),
                ..driver.create_invocation("run", source)
            };
            let forecast =
                sources.iter().map(|source| create_invocation(&mut driver, source)).collect();
            driver.engine.prepare_runs(forecast);
            for source in sources {
                let invocation = create_invocation(&mut driver, source);
                let result = driver.run_invocation(invocation).result;
                if source.is_empty() {
                    expected_count += 1;
                    assert_eq!(result.unwrap().reply, expected_count.to_string());
                } else {
                    assert_error(result, ErrorCode::HandlerTrapped, "limit");
                }
            }
        }
    }
}
