//! The options of events, sends and timers.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::{CellSend, EmittedEvent, ErrorCode, TimerSchedule};

use crate::create_evaluator;

#[test]
fn options_reach_the_effects() {
    let source = "cell.emit('pump', 1, { expiresInMs: 500, fallback: null });
        cell.emitText('light', 'ON', { fallback: 'OFF' });
        cell.emitText('feed', 'GO', { retain: false });
        cell.send('kv/a', 'get', 2, { onReply: 'run', onError: 'stop', expiresInMs: 7 });
        cell.setTimer('stop', { cron: '0 6 * * *' });
        cell.setTimer('end', { at: 1e12, method: 'stop', retry: 'always' });";
    let effects = create_evaluator().run_method("run", source).result.unwrap();
    let expected_events = [
        EmittedEvent {
            expires_in_ms: Some(500),
            fallback: Some("null".into()),
            ..EmittedEvent::new("pump", "1".into())
        },
        EmittedEvent { fallback: Some("OFF".into()), ..EmittedEvent::new("light", "ON".into()) },
        EmittedEvent { is_retained: false, ..EmittedEvent::new("feed", "GO".into()) },
    ];
    assert_eq!(effects.events, expected_events);
    let expected_send = CellSend {
        on_reply: Some("run".into()),
        on_error: Some("stop".into()),
        expires_in_ms: Some(7),
        ..CellSend::new("kv/a".parse().unwrap(), "get", "2".into())
    };
    assert_eq!(effects.sends, [expected_send]);
    let settings = effects.timers.into_iter().filter_map(|(_, setting)| setting);
    let expected_timers = [
        (TimerSchedule::Cron { expression: "0 6 * * *".into() }, false),
        (TimerSchedule::At { unix_ms: 1_000_000_000_000 }, true),
    ];
    let timers: Vec<_> = settings.map(|timer| (timer.schedule, timer.retries_always)).collect();
    assert_eq!(timers, expected_timers);
}

#[test]
fn invalid_options_fail_the_run() {
    let mut driver = create_evaluator();
    for (source, expected_text) in [
        ("cell.emit('a', 1, { expiresInMS: 1 })", r#"emit has no option "expiresInMS""#),
        ("cell.emit('a', 1, 500)", "must be an object"),
        ("cell.emitText('a', '', { retain: 'false' })", "must be a boolean"),
        ("cell.emit('a', 1, { retain: false, fallback: 0 })", "a fallback and retain: false"),
        ("cell.emit('a', 1, { fallback: [NaN] })", "event a: fallback[0] is NaN"),
        ("cell.emitText('a', '', { fallback: 0 })", "fallback of emitText must be a string"),
        ("cell.emitText('a', '', { fallback: 'x'.repeat(8193) })", "8193"),
        ("cell.emitText('a', 1)", "string"),
        ("cell.emit('a', 1, { expiresInMs: NaN })", "got NaN"),
        ("cell.emit('a', 1, { expiresInMs: 1.8e12 })", "the expiry of event a"),
        ("cell.send('a/b', 'c', 1, { onreply: 'stop' })", r#"no option "onreply""#),
        ("cell.send('a/b', 'c', 1, { onReply() {} })", "must be a string"),
        ("cell.send('a/b', 'c', 1, { onReply: 'halt' })", r#"unknown method "halt""#),
        ("cell.send('a/b', 'c', 1, { onError: 'toString' })", r#"unknown method "toString""#),
        ("try { cell.setTimer('halt', { delayMs: 1 }); } catch {}", "type test has: run, stop"),
        ("cell.setTimer('stop', { delay: 1 })", r#"no option "delay""#),
        ("cell.setTimer('stop', {})", "exactly one of"),
        ("cell.setTimer('stop', { at: 1, periodMs: 100 })", "exactly one of"),
        ("cell.setTimer('stop', { delayMs: -1 })", "non-negative"),
        ("cell.setTimer('stop', { delayMs: 1, retry: 'never' })", "always"),
        ("cell.setTimer('stop', { cron: '0 25 * * *' })", "timer stop: "),
        ("cell.setTimer('stop', { at: 1.8e15 })", "after the year"),
        ("cell.state.writeRange('a', NaN, Uint8Array.of(1))", "got NaN"),
        ("new Date().toLocaleString('de-DE')", "only the locale"),
        ("new Date().toLocaleDateString('en-US', { month: 'long' })", r#"no option "month""#),
        ("new Date().toLocaleTimeString('en-US', { timeZone: 'Mars' })", "Mars"),
        ("(1.25).toLocaleString(undefined, { maximumFractionDigits: 1 })", "no locale or options"),
        ("'a2'.localeCompare('a10', undefined, { numeric: true })", "no locale or options"),
        ("'i'.toLocaleUpperCase('tr')", "no locale or options"),
    ] {
        assert_error(driver.call_method("run", source), ErrorCode::HandlerError, expected_text);
    }
}
