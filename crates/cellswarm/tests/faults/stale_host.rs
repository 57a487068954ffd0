//! A host that has been replaced, or cut off, must not act on its local state.

use std::time::Duration;

use cellswarm_checker::Operation::{Add, Append, CompareAndSwap, Get, Put};
use cellswarm_checker::{Command, Outcome, Promise, Reply};
use cellswarm_client::Message;
use cellswarm_testbed::{ATTEMPT_TIMEOUT, NetworkFault, NodeFault, Ticker, wait_until};
use cellswarm_types::ErrorCode;
use futures_util::future::join_all;
use tokio::task::JoinSet;

use crate::harness::*;

#[test]
fn fault_02_paused_host_serves_nothing_stale() {
    const QUEUED_TIMEOUT: Duration = Duration::from_secs(40);
    let report = Scenario::new(6).run_steps(async |testbed| {
        let mut ticker = Ticker::start(testbed, "paused", Duration::from_millis(200)).await?;
        let [a, b, ..] = testbed.list_replicas(&ticker.cell).await?;
        for client in
            [testbed.get_client(a), testbed.get_client(b), testbed.create_library_client()?]
        {
            ticker.add_subscriber(&client);
        }
        testbed.fail_hosts(&[a], NodeFault::Pause, Duration::from_secs(1)).await?;

        let mut queued_requests = JoinSet::new();
        for cell in testbed.list_all_cells() {
            for operation in [Get, Add(1)] {
                let clients = testbed.clients.clone();
                let message = clients.create_message(Command::new(&cell, "probe", operation));
                queued_requests
                    .spawn(async move { clients.send_attempt(message, a, QUEUED_TIMEOUT).await });
            }
        }
        sleep_seconds(30).await;
        testbed.restore_nodes(&[a]).await?;
        assert!(!queued_requests.join_all().await.contains(&Outcome::NoResponse));
        sleep_seconds(2).await;
        ticker.stop_and_check(testbed).await
    });
    assert_ne!(report[Promise::Events].checked_count, 0);
}

#[test]
fn fault_03_returning_host_discards_cached_state() {
    Scenario::new(6).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, b, ..] = cell.replicas;
        cell.apply_operation(testbed, Put(1), &[a]).await?;
        testbed.network.isolate_group(&[a]);
        cell.apply_operation(testbed, Put(2), &[b]).await?;
        testbed.network.heal_links();
        wait_until("a is the host again", async || {
            Ok(testbed.list_replicas(&cell.name).await?[0] == a)
        })
        .await?;
        assert_eq!(cell.apply_operation(testbed, Get, &[a]).await?, create_scalar_reply(2));
        Ok(())
    });
}

#[test]
fn fault_04_late_accepts_are_refused() {
    Scenario::new(5).run_steps(async |testbed| {
        let cell = TargetCell::new(testbed).await?;
        let [a, others @ ..] = cell.replicas;
        cell.apply_operation(testbed, Append(0), &[a]).await?;
        testbed.network.inject_fault(NetworkFault::HeldDatagrams, [&[a], &others, &[]]);
        // Several stale versions, so that the last is higher than the new host's.
        for element in 1..=4 {
            let message = testbed.clients.create_message(cell.create_command(Append(element)));
            testbed.clients.send_attempt(message, a, Duration::from_millis(30)).await;
        }
        assert_eq!(cell.apply_operation(testbed, Append(10), &others).await?, Reply::Length(2));
        assert_ne!(testbed.network.release_held_datagrams().await, 0);

        // A restart makes the next host adopt what the replicas stored.
        sleep_seconds(1).await;
        testbed.inject_fault(&others, NodeFault::Kill)?;
        testbed.end_all_faults().await?;
        cell.apply_operation(testbed, Append(11), &[a]).await.map(drop)
    });
}

#[test]
fn fault_06_cut_off_host_answers_unavailable() {
    Scenario::new(6).run_steps(async |testbed| {
        let (cell, clients) = (TargetCell::new(testbed).await?, &testbed.clients);
        let [a, ..] = cell.replicas;
        let failing_swap = CompareAndSwap { expected: Some(9), value: 2 };
        let messages = [Put(1), failing_swap, Get]
            .map(|operation| clients.create_message(cell.create_command(operation)));
        let send_invalid_payload = async |sequence| {
            let message = Message::with_id(&cell.name, "add", "{}", create_id("invalid", sequence));
            send_unrecorded(testbed, a, message).await.unwrap_err().get_code()
        };
        wait_until("the write succeeds", async || {
            Ok(clients.send_attempt(messages[0], a, ATTEMPT_TIMEOUT).await.is_acknowledged())
        })
        .await?;
        wait_until("the handler fails", async || {
            Ok(send_invalid_payload(0).await == ErrorCode::HandlerError)
        })
        .await?;

        testbed.network.isolate_group(&[a]);
        let cut_time = clients.get_time();
        let (outcomes, error_codes) = tokio::join!(
            join_all(messages.map(|message| clients.send_attempt(message, a, ATTEMPT_TIMEOUT))),
            join_all([0, 1].map(send_invalid_payload)),
        );
        assert_eq!(outcomes, vec![Outcome::Error(ErrorCode::Unavailable); 3]);
        assert_eq!(error_codes, [ErrorCode::Unavailable; 2]);
        for cell in testbed.list_all_cells() {
            testbed.record_quorum_loss(&cell, &[a], cut_time);
        }
        Ok(())
    });
}
