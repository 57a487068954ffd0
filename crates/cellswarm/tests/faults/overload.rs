//! More work than a node can do, and handlers that exceed their limits.

use std::time::{Duration, Instant};

use anyhow::Result;
use cellswarm_client::{CellError, Client, ClientError, Protocol, Reply};
use cellswarm_testbed::{Load, Testbed, retry_until_success};
use cellswarm_types::{CellName, ErrorCode};
use futures_util::future::join_all;
use serde_json::Value;

use crate::harness::*;

const SLOW_PAYLOAD: &str = r#"{"iterations":500000}"#;
const OVERLOAD_SECONDS: u64 = 8;

/// Retries one message ID while its outcome is unknown or it is refused for overload.
async fn call_until_final(
    client: &Client,
    cell: &CellName,
    method: &str,
) -> Result<Result<Reply, CellError>> {
    let prepare_message = async || Ok(client.prepare_message(cell, method, "{}").await?);
    let mut message = retry_until_success("a message ID is assigned", prepare_message).await?;
    retry_until_success("the cell answers", async || {
        match client.send_message(&mut message).await {
            Err(ClientError::Rejected(error)) if error.code != ErrorCode::Overloaded => {
                Ok(Err(error))
            }
            result => Ok(Ok(result?)),
        }
    })
    .await
}

async fn call_until_success(client: &Client, cell: &CellName, method: &str) -> Result<u64> {
    let reply = call_until_final(client, cell, method).await??;
    Ok(serde_json::from_value(reply.parse_json::<Value>()?["value"].take())?)
}

/// Returns the number of `slow` messages that eight closed loops complete in one second.
async fn measure_capacity(client: &Client, cell: &CellName) -> u32 {
    let start_time = Instant::now();
    let run_loop = async |_| {
        let mut success_count = 0;
        while start_time.elapsed() < Duration::from_secs(1) {
            success_count += u32::from(client.call(cell, "slow", SLOW_PAYLOAD).await.is_ok());
        }
        success_count
    };
    join_all((0..8).map(run_loop)).await.iter().sum()
}

fn read_resident_kibibytes(testbed: &mut Testbed, node: usize) -> Result<u64> {
    let pid = testbed.get_process(node).pid().expect("the node is running");
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    Ok(status.split_whitespace().skip_while(|&word| word != "VmRSS:").nth(1).unwrap().parse()?)
}

#[test]
fn fault_21_overload_is_refused_and_ends_without_restart() {
    Scenario::new(5).run_steps(async |testbed| {
        let (client, cell) = (testbed.create_library_client()?, CellName::new("faulty", "slow")?);
        call_until_success(&client, &cell, "increment").await?;
        let [host, ..] = testbed.list_replicas(&cell).await?;
        let capacity = measure_capacity(&client, &cell).await;
        let initial_total = call_until_success(&client, &cell, "increment").await?;

        let (start_time, load_client, load_cell) = (Instant::now(), client.clone(), cell.clone());
        let load = Load::start(5 * capacity, move || {
            let (client, cell, call_time) = (load_client.clone(), load_cell.clone(), start_time.elapsed());
            async move {
                let result = client.call(&cell, "slow", SLOW_PAYLOAD).await;
                (call_time..start_time.elapsed(), result.err().map(|error| error.get_code()))
            }
        });
        let mut resident_sizes = Vec::new();
        for _ in 0..2 {
            sleep_seconds(OVERLOAD_SECONDS / 2).await;
            resident_sizes.push(read_resident_kibibytes(testbed, host)?);
        }
        let results = load.stop_sending().await;
        let [successes, refusals, unknowns] = [None, Some(ErrorCode::Overloaded), Some(ErrorCode::Unavailable)].map(|expected| {
            Vec::from_iter(results.iter().filter(|(_, code)| *code == expected).map(|(interval, _)| interval))
        });
        let goodputs = Vec::from_iter((0..OVERLOAD_SECONDS).map(|second| successes.iter().filter(|interval| interval.end.as_secs() == second).count()));
        let quick_count = refusals.iter().filter(|interval| interval.end - interval.start < Duration::from_secs(1)).count();
        testbed.print_step(format!(
            "capacity {capacity}/s, goodput {goodputs:?}/s, {quick_count} of {} messages refused within 1 s, resident {resident_sizes:?} KiB",
            results.len()
        ));
        assert!(quick_count > results.len() / 4);
        assert!(goodputs.iter().all(|&goodput| goodput > capacity as usize / 10));
        assert!(resident_sizes[1] < resident_sizes[0] * 5 / 4);

        let applied_count = (call_until_success(&client, &cell, "increment").await? - initial_total - 1) as usize;
        assert!((successes.len()..=successes.len() + unknowns.len()).contains(&applied_count));
        testbed.write_to_cells(&testbed.list_all_cells()).await
    });
}

#[test]
fn fault_22_failing_handlers_change_no_state() {
    use ErrorCode::{HandlerError, HandlerTrapped, StateTooLarge};
    let failures = [
        ("spin", HandlerTrapped),
        ("allocate", HandlerTrapped),
        ("recurse", HandlerTrapped),
        ("trap", HandlerTrapped),
        ("panic", HandlerTrapped),
        ("outgrow_state", StateTooLarge),
        ("write_then_fail", HandlerError),
    ];
    Scenario::new(5).run_steps(async |testbed| {
        let cell = CellName::new("faulty", "failing")?;
        let mut expected_total = 0;
        for (node, protocol) in [(0, Protocol::Http), (1, Protocol::Binary)] {
            let client = testbed.clients.get_client(node, protocol);
            for (method, expected_code) in failures {
                let error = call_until_final(&client, &cell, method).await?.unwrap_err();
                assert_eq!(error.code, expected_code, "{method}: {error}");
                expected_total += 1;
                assert_eq!(call_until_success(&client, &cell, "increment").await?, expected_total);
            }
        }
        assert_eq!(testbed.inspect_cell(&cell).await?.key_count, 1);
        testbed.write_to_cells(&testbed.list_all_cells()).await
    });
}

/// It compares counts instead of limiting a time, so the machine's speed does not matter. A loop
/// that blocked its node would let at most one write end per loop.
#[test]
fn fault_22_looping_handler_does_not_block_other_cells_on_its_host() {
    const LOOP_COUNT: usize = 4;
    Scenario::new(5).run_steps(async |testbed| {
        let (client, cell) = (testbed.create_library_client()?, CellName::new("faulty", "loop")?);
        call_until_success(&client, &cell, "increment").await?;
        let [host, ..] = testbed.list_replicas(&cell).await?;
        let neighbors = testbed.list_hosted_cells(&[host]).await?;
        let (mut write_count, is_looping) = (0, std::cell::Cell::new(true));
        let write_repeatedly = async {
            while is_looping.get() {
                testbed.write_to_cells(&neighbors[..1]).await?;
                write_count += 1;
            }
            Ok(())
        };
        let run_loops = async {
            for _ in 0..LOOP_COUNT {
                call_until_final(&client, &cell, "spin").await?.unwrap_err();
            }
            is_looping.set(false);
            anyhow::Ok(())
        };
        tokio::try_join!(write_repeatedly, run_loops)?;
        testbed.print_step(format!("{write_count} writes during {LOOP_COUNT} loops"));
        assert!(write_count > 3 * LOOP_COUNT);
        assert_eq!(
            testbed.list_replicas(&neighbors[0]).await?[0],
            host,
            "the cell has failed over"
        );
        Ok(())
    });
}
