//! Server-sent events.

use crate::support::{Swarm, assert_contains, wait_until};

const SCRIPT: &str = "export default {
    emit(cell, count) { for (let index = 0; index < count; index++) cell.emit('tick', index); },
    pulse(cell) { cell.emit('pump', 'on', { expiresInMs: 1500 }); cell.emit('pulsed', 1); },
    log(cell) { cell.log('first line'); },
    forward(cell) { cell.send('absent/a', 'run', {}); },
};";
const SUBSCRIBE: &str = "GET /v1/cells/source/a/events";

async fn start_swarm() -> Swarm {
    let swarm = Swarm::start(3).await;
    swarm.deploy_script("source", SCRIPT);
    swarm
}

#[tokio::test]
async fn resumes_on_another_node_and_reports_a_gap() {
    let swarm = start_swarm().await;
    let mut events = swarm.build_request(0, SUBSCRIBE).open_stream();
    swarm.build_call(1, "source/a/emit", "2").send().expect_json();
    let [name, data, id] = events.read_event().unwrap();
    assert_eq!([name, data], ["tick", "0"]);

    let resume_stream = || {
        swarm.build_request(2, SUBSCRIBE).with_header(&format!("Last-Event-ID: {id}")).open_stream()
    };
    assert_eq!(resume_stream().read_event().unwrap()[..2], ["tick", "1"]);
    for _ in 0..10 {
        swarm.build_call(1, "source/a/emit", "250").send().expect_json();
    }
    assert_eq!(resume_stream().read_event().unwrap()[0], "$gap");
}

#[tokio::test]
async fn streams_the_cells_that_match_the_query_and_the_token() {
    let swarm = start_swarm().await;
    swarm.build_call(1, "source/bed-1/emit", "1").send().expect_json();
    let (_, token) = swarm.create_token("--scope read --cell source/bed-*");
    let open_stream = |query| {
        swarm.build_request(0, &format!("GET /v1/{query}")).with_token(&token).open_stream()
    };
    let streams = ["events?type=source&event=tick", "events?type=&event=tick"].map(open_stream);
    let mut logs = open_stream("logs");
    for address in
        ["source/hidden/emit", "source/bed-1/pulse", "source/bed-2/emit", "source/bed-3/log"]
    {
        swarm.build_call(1, address, "1").send().expect_json();
    }
    for mut events in streams {
        let [name, data, _] = events.read_event().unwrap();
        let data: serde_json::Value = serde_json::from_str(&data).unwrap();
        assert_eq!(name, "tick");
        assert_eq!([&data["cell"], &data["payload"]], ["source/bed-2", "0"]);
    }
    assert_contains(&logs.read_event().unwrap()[1], "first line");

    for (query, status, code) in [
        ("type=absent", 404, "unknown_type"),
        ("type=$catalog", 400, "invalid_request"),
        ("event=a%20b", 400, "invalid_request"),
        ("evnt=tick", 400, "invalid_request"),
    ] {
        swarm
            .build_request(0, &format!("GET /v1/events?{query}"))
            .send()
            .expect_error(status, code);
    }
}

#[tokio::test]
async fn replays_an_expired_event_as_a_gap() {
    let swarm = start_swarm().await;
    swarm.build_call(1, "source/a/pulse", "1").send().expect_json();
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    for (request, position) in [(SUBSCRIBE, "0-0-0"), ("GET /v1/events?type=source", "0")] {
        let header = format!("Last-Event-ID: {position}");
        let mut events = swarm.build_request(2, request).with_header(&header).open_stream();
        let [name, data, _] = events.read_event().unwrap();
        assert_eq!(name, "$gap");
        assert_contains(&data, r#""expired":"#);
        assert_eq!(events.read_event().unwrap()[0], "pulsed");
    }
}

#[tokio::test]
async fn ends_a_stream_when_its_token_is_revoked() {
    let swarm = start_swarm().await;
    let (id, token) = swarm.create_token("--scope read");
    let mut logs =
        swarm.build_request(2, "GET /v1/cells/source/a/logs").with_token(&token).open_stream();
    swarm.build_call(1, "source/a/log", "{}").send().expect_json();
    assert_eq!(logs.read_event().unwrap()[..2], ["log", "first line"]);

    swarm.run_command(&format!("token revoke {id}")).unwrap();
    let [name, data, _] = logs.read_event().unwrap();
    assert_eq!(name, "$error");
    assert_contains(&data, "unauthorized");
    assert_eq!(logs.read_event(), None);
}

#[tokio::test]
async fn logs_a_send_to_an_unknown_type() {
    let swarm = start_swarm().await;
    let mut logs = swarm.build_request(0, "GET /v1/cells/source/a/logs").open_stream();
    swarm.build_call(0, "source/a/forward", "{}").send().expect_json();
    assert_contains(&logs.read_event().unwrap()[1], "unknown_type");
    wait_until(|| {
        swarm.build_request(0, "GET /v1/cells/source/a").send().expect_json()["outbox_count"] == 0
    });
}
