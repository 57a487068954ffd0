//! Checks which attempts the client sends, and what it reports, for scripted responses.

mod mock;

use std::time::Duration;

use cellswarm_client::{Client, ClientConfig, ClientError, ExplicitId, Message, Reply};
use cellswarm_types::{CellError, ErrorCode, MAX_PAYLOAD_BYTES, Response, SequenceDetails};
use futures_util::FutureExt;
use mock::{INITIAL_VERSION, MockSwarm, ReceivedCall, Step, respond_with_version};

const CURRENT_VERSION: u64 = 90;

fn respond_with_error(code: ErrorCode) -> Step {
    Step::Respond(Err(code.with_message("scripted")))
}

fn respond_with_expiry() -> Step {
    let details = SequenceDetails { highest_sequence: 0, version: CURRENT_VERSION };
    Step::Respond(Err(CellError {
        sequence: Some(details),
        ..ErrorCode::SequenceExpired.with_message("scripted")
    }))
}

async fn send_call(client: &Client) -> Result<Reply, ClientError> {
    client.call(&"kv/a".parse().unwrap(), "add", "{}").await
}

/// Sends one call, and asserts that it reaches the nodes `N` times.
async fn run_script<const N: usize>(
    steps: [Step; N],
) -> (Result<Reply, ClientError>, [ReceivedCall; N]) {
    let use_hedging = steps.iter().any(|step| matches!(step, Step::Ignore));
    let swarm = MockSwarm::start(2, steps).await;
    let result =
        send_call(&Client::new(ClientConfig { use_hedging, ..swarm.config.clone() }).unwrap())
            .await;
    (result, swarm.list_calls().try_into().unwrap())
}

#[tokio::test]
async fn resends_the_same_id_through_another_node() {
    let errors = [ErrorCode::Unavailable, ErrorCode::Overloaded].map(respond_with_error);
    for first_step in [Step::Ignore, Step::CloseConnection].into_iter().chain(errors) {
        let (result, [first, second]) = run_script([first_step, respond_with_version(41)]).await;
        assert_eq!(result.unwrap().version, 41);
        assert_eq!((first.id, first.id.since), (second.id, Some(INITIAL_VERSION)));
        assert_ne!(first.node_index, second.node_index);
    }
}

#[tokio::test]
async fn resends_the_same_id_over_a_new_connection_to_the_only_node() {
    let swarm = MockSwarm::start(1, [Step::Ignore, respond_with_version(41)]).await;
    let result = send_call(&Client::new(swarm.config.clone()).unwrap()).await;
    assert_eq!(result.unwrap().version, 41);
    let [first, second] = swarm.list_calls().try_into().unwrap();
    assert_eq!(first.id, second.id);
}

#[tokio::test]
async fn renumbers_a_message_whose_only_delivery_expired() {
    let (result, [first, second]) =
        run_script([respond_with_expiry(), respond_with_version(91)]).await;
    assert_eq!(result.unwrap().version, 91);
    assert!(second.id.sequence > first.id.sequence);
    assert_eq!(second.id.since, Some(CURRENT_VERSION));
}

#[tokio::test]
async fn does_not_renumber_a_message_that_may_have_been_delivered_twice() {
    let results = [
        run_script([
            Step::Respond(Err(ErrorCode::Unavailable.with_message("scripted"))),
            respond_with_expiry(),
        ])
        .await
        .0,
        run_script([Step::CloseConnection, respond_with_expiry()]).await.0,
        run_script([Step::Ignore, respond_with_expiry()]).await.0,
    ];
    for result in results {
        assert!(matches!(result, Err(ClientError::OutcomeUnknown(_))), "{result:?}");
    }
}

#[tokio::test]
async fn reports_a_refusal_as_final_only_if_it_holds_for_every_attempt() {
    let refusal = respond_with_error(ErrorCode::Unauthorized);
    let (result, _) = run_script([refusal.clone()]).await;
    assert!(matches!(result, Err(ClientError::Rejected(_))));
    let (result, _) = run_script([Step::CloseConnection, refusal]).await;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown(_))));
    let (result, _) =
        run_script([Step::CloseConnection, respond_with_error(ErrorCode::HandlerError)]).await;
    assert_eq!(result.unwrap_err().get_code(), ErrorCode::HandlerError);
}

#[tokio::test]
async fn keeps_the_id_and_attempt_history_of_a_message_after_a_timeout() {
    let swarm = MockSwarm::start(1, [Step::Ignore, respond_with_expiry()]).await;
    let client = Client::new(swarm.config.clone()).unwrap();
    let mut message = client.prepare_message(&"kv/a".parse().unwrap(), "add", "{}").await.unwrap();
    for client in [client.with_timeout(Duration::from_millis(50)), client] {
        assert!(matches!(
            client.send_message(&mut message).await,
            Err(ClientError::OutcomeUnknown(_))
        ));
    }
    let [first, second] = swarm.list_calls().try_into().unwrap();
    assert_eq!(first.id, second.id);
}

#[tokio::test]
async fn does_not_deny_the_effect_of_an_id_that_another_process_may_have_sent() {
    for step in [respond_with_expiry(), respond_with_error(ErrorCode::Overloaded)] {
        let swarm = MockSwarm::start(1, [step]).await;
        let client = Client::new(swarm.config.clone()).unwrap();
        let id = ExplicitId { sender: "sensor".into(), sequence: 1, since: None };
        let mut message = Message::with_id(&"kv/a".parse().unwrap(), "add", "{}", id);
        let result = client.with_timeout(Duration::from_secs(1)).send_message(&mut message).await;
        assert!(matches!(result, Err(ClientError::OutcomeUnknown(_))), "{result:?}");
    }
}

#[tokio::test]
async fn reports_a_duplicate_only_after_a_second_attempt() {
    let Step::Respond(Ok(response)) = respond_with_version(41) else { unreachable!() };
    let stored_reply = Step::Respond(Ok(Response { is_duplicate: true, ..response }));
    assert!(!run_script([stored_reply.clone()]).await.0.unwrap().is_duplicate);
    assert!(run_script([Step::CloseConnection, stored_reply]).await.0.unwrap().is_duplicate);
}

#[tokio::test]
async fn limits_the_retries_to_an_overloaded_swarm() {
    let swarm = MockSwarm::start(2, [respond_with_error(ErrorCode::Overloaded)]).await;
    let client = Client::new(ClientConfig { use_hedging: false, ..swarm.config.clone() }).unwrap();
    for result in futures_util::future::join_all((0..2000).map(|_| send_call(&client))).await {
        assert_eq!(result.unwrap_err().get_code(), ErrorCode::Overloaded);
    }
    // The burst of 1,000, and a tenth of the 2,000 version reads.
    assert!((1000..=1200).contains(&client.get_statistics().retry_count));
    assert!(swarm.list_calls().len() <= 3200);
}

/// Returns the error of a single attempt.
async fn send_attempt(client: &Client, cell: &str) -> Option<ErrorCode> {
    let mut message = client.prepare_message_for_new_cell(&cell.parse().unwrap(), "add", "{}");
    client.send_single_attempt(&mut message).await.err().map(|error| error.get_code())
}

#[tokio::test]
async fn refuses_calls_to_a_refused_cell_itself_until_the_retry_delay_ends() {
    let refusal = CellError { retry_after_ms: Some(800), ..ErrorCode::Overloaded.with_message("") };
    let steps = [Step::Ignore, Step::Respond(Err(refusal)), respond_with_version(41)];
    let swarm = MockSwarm::start(1, steps).await;
    let client = Client::new(swarm.config.clone()).unwrap();
    assert_eq!(send_attempt(&client, "kv/a").now_or_never(), None);
    assert_eq!(send_attempt(&client, "kv/a").await, Some(ErrorCode::Overloaded));

    assert_eq!(send_attempt(&client, "kv/a").await, Some(ErrorCode::Overloaded));
    assert_eq!(swarm.list_calls().len(), 2);
    assert_eq!(send_attempt(&client, "kv/b").await, None);
    tokio::time::sleep(Duration::from_millis(800)).await;
    assert_eq!(send_attempt(&client, "kv/a").await, None);
}

#[tokio::test]
async fn waits_for_the_retry_delay_of_an_overloaded_node() {
    let refusal = CellError { retry_after_ms: Some(400), ..ErrorCode::Overloaded.with_message("") };
    let swarm = MockSwarm::start(1, [Step::Respond(Err(refusal)), respond_with_version(41)]).await;
    let (client, start_time) =
        (Client::new(swarm.config.clone()).unwrap(), std::time::Instant::now());
    send_call(&client).await.unwrap();
    assert!(start_time.elapsed().as_millis() >= 400);
}

/// Sends 4,000 concurrent calls to the nodes of `swarm` and to `live_count` nodes that answer.
async fn count_failed_calls(swarm: MockSwarm, live_count: usize) -> usize {
    let other_swarm = MockSwarm::start(live_count, [respond_with_version(41)]).await;
    let urls = [&swarm, &other_swarm].map(|swarm| swarm.config.urls.clone()).concat();
    let client = Client::new(ClientConfig { urls, ..swarm.config.clone() }).unwrap();
    let calls = (0..4000).map(async |_| {
        let cell = "kv/a".parse().unwrap();
        client.send_message(&mut client.prepare_message_for_new_cell(&cell, "add", "{}")).await
    });
    let results = futures_util::future::join_all(calls).await;
    results.iter().filter(|result| result.is_err()).count()
}

#[tokio::test]
async fn moves_more_requests_from_a_silent_node_than_the_hedge_budget_allows() {
    assert_eq!(count_failed_calls(MockSwarm::start(1, [Step::Ignore]).await, 1).await, 0);
}

#[tokio::test]
async fn moves_a_request_from_a_second_failed_node_without_hedge_budget() {
    assert_eq!(count_failed_calls(MockSwarm::start(40, [Step::LosePower]).await, 60).await, 0);
}

#[tokio::test]
async fn refuses_an_oversized_payload_without_sending_it() {
    let swarm = MockSwarm::start(1, [Step::Ignore]).await;
    let client = Client::new(swarm.config.clone()).unwrap();
    let result = client.call(&"kv/a".parse().unwrap(), "put", vec![0; MAX_PAYLOAD_BYTES + 1]).await;
    assert_eq!(result.unwrap_err().get_code(), ErrorCode::TooLarge);
    assert!(swarm.list_calls().is_empty());
}

#[tokio::test]
async fn moves_an_idempotent_write_from_a_silent_node() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (mut urls, has_node_failed) = (Vec::new(), Arc::new(AtomicBool::new(false)));
    for _ in 0..2 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let has_node_failed = has_node_failed.clone();
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            if has_node_failed.swap(true, Ordering::Relaxed) {
                stream.read_u8().await.unwrap();
                stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7").await.unwrap();
            }
            std::future::pending::<()>().await;
        });
    }
    let client = Client::new(ClientConfig::new(urls, "token"))
        .unwrap()
        .with_timeout(Duration::from_secs(30));
    let reply = client.send_bytes::<u8>(cellswarm_client::Method::PUT, "/", Default::default());
    assert_eq!(reply.await.unwrap(), 7);
}

#[tokio::test]
async fn moves_an_idempotent_write_from_an_unreachable_node_after_its_deadline() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (mut urls, mut connections) = (Vec::new(), futures_util::stream::FuturesUnordered::new());
    for _ in 0..2 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        // The listener closes, so a probe fails to connect.
        connections.push(async move { listener.accept().await.unwrap().0 });
    }
    let client = Client::new(ClientConfig::new(urls, "token")).unwrap();
    let client = client.with_timeout(Duration::from_secs(40));
    let answer_second_attempt = async {
        use futures_util::StreamExt;
        let _unanswered_stream = connections.next().await.unwrap();
        let start_time = tokio::time::Instant::now();
        let mut stream = connections.next().await.unwrap();
        assert!(start_time.elapsed() >= Duration::from_secs(15));
        stream.read_u8().await.unwrap();
        stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7").await.unwrap();
        std::future::pending::<()>().await;
    };
    let reply = client.send_bytes::<u8>(cellswarm_client::Method::PUT, "/", Default::default());
    tokio::select! {
        reply = reply => assert_eq!(reply.unwrap(), 7),
        () = answer_second_attempt => {}
    }
}

#[tokio::test]
async fn repeats_a_write_within_its_timeout_but_after_the_deadline_of_its_first_attempt() {
    use futures_util::StreamExt;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

    let check_retry = async |timeout_s, closes_connection| {
        let (mut urls, mut connections) =
            (Vec::new(), futures_util::stream::FuturesUnordered::new());
        for _ in 0..2 {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            connections.push(async move { (listener.accept().await.unwrap().0, listener) });
        }
        let client = Client::new(ClientConfig::new(urls, "token")).unwrap();
        let client = client.with_timeout(Duration::from_secs(timeout_s));
        let start_time = tokio::time::Instant::now();
        let answer_second_attempt = async {
            let (stream, _listener) = connections.next().await.unwrap();
            let mut lines = BufReader::new(stream).lines();
            let timeout_ms: u128 = loop {
                let line = lines.next_line().await.unwrap().unwrap();
                if let Some(value) = line.strip_prefix("cell-timeout-ms: ") {
                    break value.parse().unwrap();
                }
            };
            if closes_connection {
                drop(lines);
            }
            let (mut stream, _) = connections.next().await.unwrap();
            assert!(start_time.elapsed().as_millis() >= timeout_ms);
            stream.read_u8().await.unwrap();
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7").await.unwrap();
            std::future::pending::<()>().await;
        };
        let reply = client.send_bytes::<u8>(cellswarm_client::Method::PUT, "/", Default::default());
        tokio::select! {
            reply = reply => assert_eq!(reply.unwrap(), 7),
            () = answer_second_attempt => {}
        }
    };
    tokio::join!(check_retry(10, false), check_retry(10, true), check_retry(14, false));
}
