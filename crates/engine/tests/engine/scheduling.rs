//! Where runs execute, and what happens when code is missing or the workers are at capacity.

use std::sync::mpsc::channel;
use std::time::Duration;

use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_types::memory::VALUE_CACHE_BYTES;
use cellswarm_types::{Engine, ErrorCode, Invocation, RunStatus};

use crate::load_example;

fn create_compiled_driver() -> EngineDriver {
    let mut driver = EngineDriver::new(load_example("faulty"));
    driver.call_method("get", "").unwrap();
    driver
}

#[test]
fn only_runs_above_the_inline_budget_are_deferred() {
    let mut driver = create_compiled_driver();
    let invocation = driver.create_invocation("slow", r#"{"iterations":10}"#);
    assert!(matches!(driver.engine.run_handler(invocation), RunStatus::Finished(_)));

    let invocation = driver.create_invocation("slow", r#"{"iterations":10000000}"#);
    assert!(matches!(driver.engine.run_handler(invocation.clone()), RunStatus::Deferred));
    let (run_id, outcome) = driver.wait_for_outcome();
    assert_eq!(run_id, invocation.run_id);
    assert_eq!(outcome.result.as_ref().unwrap().reply, r#"{"value":1}"#);
}

#[test]
fn a_burst_of_expensive_runs_is_deferred_until_the_quota_refills() {
    let mut driver = create_compiled_driver();
    let cheap = driver.create_invocation("increment", "");
    let expensive = driver.create_invocation("slow", r#"{"iterations":100000}"#);
    let mut is_inline = |invocation: &Invocation, time| {
        let status = driver.engine.run_handler(Invocation { time, ..invocation.clone() });
        matches!(status, RunStatus::Finished(_))
    };
    let inline_count = (0..100).take_while(|_| is_inline(&expensive, 0)).count();
    assert!((1..30).contains(&inline_count), "{inline_count} runs executed inline");
    assert!(is_inline(&cheap, 0));
    assert!(is_inline(&expensive, 100));
}

#[test]
fn infinite_loops_do_not_delay_another_type() {
    let mut driver = create_compiled_driver();
    let spin = driver.create_invocation("spin", "");
    let spin = Invocation { payload: vec![b' '; 64 << 10].into(), ..spin };
    let mut is_deferred =
        |invocation| matches!(driver.engine.run_handler(invocation), RunStatus::Deferred);
    let deferred_count = (0..100).take_while(|_| is_deferred(spin.clone())).count();
    assert!(deferred_count < 100, "the queue is bounded");
    assert!(is_deferred(Invocation { is_committed_work: true, ..spin }), "timers have a reserve");

    driver.registry.install("kv", 1, load_example("kv").into());
    let get = Invocation {
        cell: "kv/a".parse().unwrap(),
        ..driver.create_invocation("get", r#"{"key":"a"}"#)
    };
    assert!(matches!(driver.engine.run_handler(get.clone()), RunStatus::Deferred));
    let earlier_count = (0..).take_while(|_| driver.wait_for_outcome().0 != get.run_id).count();
    assert!(earlier_count < deferred_count / 2, "{earlier_count} loops finished first");
}

#[test]
fn states_of_pending_runs_fit_into_the_value_cache() {
    const STATE_BYTES: usize = 250_000;
    let mut driver = create_compiled_driver();
    driver.state.set(b"large", Some(vec![0; STATE_BYTES].into()));
    let spin = driver.create_invocation("spin", "");
    let statuses = (0..100).map(|_| driver.engine.run_handler(spin.clone()));
    let deferred_count = statuses.filter(|status| matches!(status, RunStatus::Deferred)).count();
    assert!((1..=VALUE_CACHE_BYTES / STATE_BYTES).contains(&deferred_count), "{deferred_count}");
}

#[test]
fn missing_code_is_reported_until_it_is_installed() {
    let mut driver = create_compiled_driver();
    let (sender, receiver) = channel();
    driver
        .registry
        .set_missing_handler(move |name, number| sender.send((name.to_owned(), number)).unwrap());
    let invocation = Invocation { min_deployment: 3, ..driver.create_invocation("get", "") };
    assert!(matches!(driver.engine.run_handler(invocation.clone()), RunStatus::NotReady));
    assert_eq!(receiver.try_recv(), Ok(("test".into(), 3)));

    driver.registry.install("test", 4, load_example("faulty").into());
    driver.registry.install("test", 2, load_example("kv").into());
    assert_eq!(driver.run_invocation(invocation).deployment, 4);
}

#[test]
fn unknown_mark_applies_only_without_a_minimum_deployment() {
    let mut driver = create_compiled_driver();
    driver.registry.mark_unknown("absent", 0);
    let invocation =
        Invocation { cell: "absent/a".parse().unwrap(), ..driver.create_invocation("get", "") };
    assert!(matches!(driver.engine.run_handler(invocation.clone()), RunStatus::NotReady));
    let outcome = driver.run_invocation(Invocation { min_deployment: 0, ..invocation });
    assert_error(outcome.result, ErrorCode::UnknownType, "absent");
}

#[test]
fn least_recently_used_types_are_evicted() {
    let mut driver = create_compiled_driver();
    for index in 0..200 {
        driver.registry.install(&format!("type-{index}"), 1, load_example("kv").into());
        driver.call_method("get", "").unwrap();
    }
    assert_eq!(driver.registry.get_deployment("type-0"), None);
    assert_eq!(driver.registry.get_deployment("type-199"), Some(1));
}

fn create_slow_call(
    driver: &mut EngineDriver,
    index: usize,
    max_queue_delay: Duration,
) -> Invocation {
    Invocation {
        cell: format!("test/{index}").parse().unwrap(),
        max_queue_delay: Some(max_queue_delay),
        ..driver.create_invocation("spin", "")
    }
}

#[test]
fn calls_that_have_waited_for_too_long_are_refused_without_a_run() {
    const CALL_COUNT: usize = 50;
    let mut driver = create_compiled_driver();
    for index in 0..CALL_COUNT {
        let call = create_slow_call(&mut driver, index, Duration::from_millis(1));
        assert!(matches!(driver.engine.run_handler(call), RunStatus::Deferred));
    }
    let timer = Invocation { is_committed_work: true, ..driver.create_invocation("spin", "") };
    assert!(matches!(driver.engine.run_handler(timer.clone()), RunStatus::Deferred));
    let mut refusal_count = 0;
    for _ in 0..=CALL_COUNT {
        let (run_id, outcome) = driver.wait_for_outcome();
        match outcome.result.unwrap_err().code {
            ErrorCode::Overloaded if run_id != timer.run_id => refusal_count += 1,
            code => assert_eq!(code, ErrorCode::HandlerTrapped),
        }
    }
    assert!(refusal_count >= CALL_COUNT - 5, "only {refusal_count} calls were refused");
}

#[test]
fn slow_calls_to_large_cells_leave_capacity_to_other_cells_of_their_type() {
    let mut driver = create_compiled_driver();
    driver.state.set(b"large", Some(vec![0; 250_000].into()));
    let calls = Vec::from_iter(
        (0..100).map(|index| create_slow_call(&mut driver, index, Duration::from_secs(600))),
    );
    let deferred_calls =
        Vec::from_iter(calls.into_iter().take_while(|call| {
            matches!(driver.engine.run_handler(call.clone()), RunStatus::Deferred)
        }));
    let mut outcomes = deferred_calls.iter().map(|_| driver.wait_for_outcome());
    let (run_id, _) = outcomes
        .find(|(_, outcome)| {
            outcome.result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
        })
        .expect("the long worker refuses a part of the calls");
    assert!(deferred_calls.iter().any(|call| call.run_id == run_id));
    let call = Invocation {
        cell: "test/quiet".parse().unwrap(),
        ..driver.create_invocation("slow", r#"{"iterations":1000000}"#)
    };
    assert!(!matches!(driver.engine.run_handler(call), RunStatus::NotReady));
}

/// Returns a call that needs the short worker.
fn create_short_call(driver: &mut EngineDriver) -> Invocation {
    Invocation {
        cell: "test/quiet".parse().unwrap(),
        ..driver.create_invocation("slow", r#"{"iterations":1000000}"#)
    }
}

#[test]
fn slow_timers_of_two_types_leave_capacity_to_a_third() {
    let mut driver = create_compiled_driver();
    for type_name in ["first", "second"] {
        driver.registry.install(type_name, 1, load_example("faulty").into());
        for index in 0..8 {
            let timer = Invocation {
                cell: format!("{type_name}/{index}").parse().unwrap(),
                payload: vec![b' '; 256 << 10].into(),
                is_committed_work: true,
                ..driver.create_invocation("spin", "")
            };
            driver.engine.run_handler(timer);
        }
    }
    let call = create_short_call(&mut driver);
    assert!(matches!(driver.engine.run_handler(call), RunStatus::Deferred));
}

#[test]
fn repeated_slow_calls_leave_the_short_worker_to_a_quiet_cell() {
    let mut driver = create_compiled_driver();
    let call = create_slow_call(&mut driver, 0, Duration::from_secs(600));
    (0..4).for_each(|_| drop(driver.engine.run_handler(call.clone())));
    let quiet_call = create_short_call(&mut driver);
    driver.engine.run_handler(quiet_call.clone());
    while driver.wait_for_outcome().0 != quiet_call.run_id {}

    let call = Invocation { payload: vec![b' '; 128 << 10].into(), ..call };
    (0..20).for_each(|_| drop(driver.engine.run_handler(call.clone())));
    assert!(matches!(driver.engine.run_handler(quiet_call), RunStatus::Deferred));
}
