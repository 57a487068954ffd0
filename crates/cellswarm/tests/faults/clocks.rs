//! No timer fires early in real time, and calendar time is right or unverified, in whatever order
//! nodes stop and return, and with right, absent or wrong wall clocks.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellswarm_api::{SwarmStatus, TimeSetting, TimeSourceSetting, TimeStatus, paths};
use cellswarm_checker::NodeIndex;
use cellswarm_client::{Client, Method};
use cellswarm_node::read_wall_clock;
use cellswarm_testbed::{
    NodeFault, Testbed, create_clock_environment, retry_until_success, wait_until,
};
use cellswarm_types::{CALENDAR_TOLERANCE_MS, CellName};
use jiff::Timestamp;
use serde::de::DeserializeOwned;

use crate::harness::{Scenario, sleep_seconds};

const ALL_NODES: [NodeIndex; 5] = [0, 1, 2, 3, 4];
const DAY_SECONDS: i64 = 24 * 3600;
const ALARM_SOURCE: &str = r#"
export const readOnly = ["hasFired", "getTime"];
export default {
  start(cell, delayMs) { cell.setTimer("fire", { delayMs }); return true; },
  fire: (cell) => cell.state.put("hasFired", true),
  hasFired: (cell) => cell.state.get("hasFired") ?? false,
  getTime: () => Date.now(),
};"#;

/// A cell with one timer.
struct Alarm {
    client: Client,
    cell: CellName,
    /// Precedes the setting of the timer.
    start_time: Instant,
    delay: Duration,
}

impl Alarm {
    async fn start(testbed: &Testbed, name: &str, delay_seconds: u64) -> Result<Self> {
        let mut alarm = Self {
            client: testbed.create_library_client()?,
            cell: CellName::new("alarm", name)?,
            start_time: Instant::now(),
            delay: Duration::from_secs(delay_seconds),
        };
        alarm.call_method::<u64>("getTime", 0).await?;
        alarm.start_time = Instant::now();
        alarm.call_method::<bool>("start", delay_seconds * 1000).await?;
        Ok(alarm)
    }

    async fn call_method<T: DeserializeOwned>(&self, method: &str, payload: u64) -> Result<T> {
        let call = async || Ok(self.client.call(&self.cell, method, payload.to_string()).await?);
        Ok(retry_until_success("the alarm answers", call).await?.parse_json()?)
    }

    /// Fails if the timer is early. Returns how late it is.
    async fn wait_for_firing(&self) -> Result<Duration> {
        wait_until("the timer fires", async || self.call_method("hasFired", 0).await).await?;
        let Self { cell, delay, .. } = self;
        let elapsed = self.start_time.elapsed();
        println!("{cell} fired after {elapsed:?} of {delay:?}");
        ensure!(elapsed >= *delay, "{cell} fired early");
        Ok(elapsed - *delay)
    }
}

/// Deploys the alarm, and lets every node store a verified time.
async fn prepare_swarm(testbed: &Testbed) -> Result<()> {
    let client = testbed.create_library_client()?;
    client.deploy_type("alarm", ALARM_SOURCE).await?;
    // The machine that runs this test may have neither an RTC nor NTP.
    if !client.get_json::<TimeStatus>(paths::TIME).await?.is_verified {
        set_time(testbed, 0).await?;
    }
    wait_for_right_time(testbed).await?;
    sleep_seconds(2).await;
    Ok(())
}

async fn set_time(testbed: &Testbed, offset_seconds: i64) -> Result<TimeStatus> {
    let time = Timestamp::from_millisecond(read_wall_clock() as i64 + offset_seconds * 1000)?;
    let setting = TimeSetting { time: time.to_string() };
    let path = format!("{}?force=true", paths::TIME);
    Ok(testbed.create_library_client()?.send_json(Method::PUT, &path, &setting).await?)
}

/// Panics if a node has verified a wrong time.
async fn count_verified_nodes(testbed: &Testbed) -> Result<usize> {
    let mut verified_count = 0;
    for node in testbed.list_healthy_nodes() {
        let client = testbed.get_client(node);
        let min_time = read_wall_clock() - CALENDAR_TOLERANCE_MS;
        let status: TimeStatus = client.get_json(paths::TIME).await?;
        let right_times = min_time..read_wall_clock() + CALENDAR_TOLERANCE_MS;
        assert!(
            !status.is_verified || right_times.contains(&status.unix_ms),
            "node {node} has {status:?}"
        );
        verified_count += usize::from(status.is_verified);
    }
    Ok(verified_count)
}

async fn wait_for_right_time(testbed: &Testbed) -> Result<()> {
    let is_verified = async || Ok(count_verified_nodes(testbed).await? == ALL_NODES.len());
    wait_until("every node has verified the time", is_verified).await
}

fn set_wall_clocks(testbed: &mut Testbed, nodes: &[NodeIndex], offset_seconds: i64) {
    for &node in nodes {
        testbed.get_process(node).options.environment = create_clock_environment(offset_seconds);
    }
}

fn remove_wall_clocks(testbed: &mut Testbed, nodes: &[NodeIndex]) {
    set_wall_clocks(testbed, nodes, 10 - read_wall_clock() as i64 / 1000);
}

#[test]
fn fault_23_late_nodes_do_not_shorten_a_new_delay() {
    Scenario::new(5).run_steps(async |testbed| {
        prepare_swarm(testbed).await?;
        let earlier = Alarm::start(testbed, "earlier", 12).await?;
        remove_wall_clocks(testbed, &ALL_NODES);
        testbed.inject_fault(&[0, 1, 2], NodeFault::PowerLoss)?;
        sleep_seconds(12).await;
        testbed.inject_fault(&[3], NodeFault::PowerLoss)?;
        // This node's monotonic clock runs through the outage.
        testbed.inject_fault(&[4], NodeFault::Pause)?;
        testbed.restore_nodes(&[0, 1, 2]).await?;
        let later = Alarm::start(testbed, "later", 7).await?;
        assert_eq!(count_verified_nodes(testbed).await?, 0);

        testbed.restore_nodes(&[3, 4]).await?;
        let (lateness, _) = tokio::try_join!(earlier.wait_for_firing(), later.wait_for_firing())?;
        assert!(lateness < Duration::from_secs(12), "the outage did not count");
        wait_for_right_time(testbed).await
    });
}

#[test]
fn fault_23_majority_of_wall_clocks_measures_an_outage() {
    Scenario::new(5).run_steps(async |testbed| {
        prepare_swarm(testbed).await?;
        let alarm = Alarm::start(testbed, "dose", 13).await?;
        testbed.inject_fault(&ALL_NODES, NodeFault::PowerLoss)?;
        sleep_seconds(8).await;
        set_wall_clocks(testbed, &[0, 1], 400 * DAY_SECONDS);
        testbed.restore_nodes(&[0, 1, 2]).await?;
        assert!(
            !alarm.call_method::<bool>("hasFired", 0).await?
                || alarm.start_time.elapsed() > alarm.delay
        );
        assert_eq!(count_verified_nodes(testbed).await?, 0);

        testbed.restore_nodes(&[3, 4]).await?;
        assert!(
            alarm.wait_for_firing().await? < Duration::from_secs(8),
            "the outage did not count"
        );
        wait_for_right_time(testbed).await
    });
}

#[test]
fn fault_23_saved_wall_clocks_leave_time_to_the_operator() {
    Scenario::new(5).run_steps(async |testbed| {
        prepare_swarm(testbed).await?;
        let alarm = Alarm::start(testbed, "dose", 12).await?;
        let earlier_time: u64 = alarm.call_method("getTime", 0).await?;
        testbed.inject_fault(&ALL_NODES, NodeFault::PowerLoss)?;
        sleep_seconds(4).await;
        set_wall_clocks(testbed, &ALL_NODES, -4);
        testbed.restore_nodes(&ALL_NODES).await?;
        assert!(alarm.call_method::<u64>("getTime", 0).await? >= earlier_time);
        assert_eq!(count_verified_nodes(testbed).await?, 0);
        let status: SwarmStatus = alarm.client.get_json(paths::STATUS).await?;
        assert!(status.findings.iter().any(|finding| finding.code == "unverified_time"));

        set_time(testbed, DAY_SECONDS).await?;
        alarm.wait_for_firing().await?;
        set_time(testbed, 0).await?;
        wait_for_right_time(testbed).await
    });
}

#[test]
fn fault_23_time_source_measures_an_outage() {
    Scenario::new(5).run_steps(async |testbed| {
        prepare_swarm(testbed).await?;
        let alarm = Alarm::start(testbed, "dose", 9).await?;
        let setting =
            TimeSourceSetting { nodes: vec![testbed.get_process(4).options.name.clone()] };
        let _: TimeStatus =
            alarm.client.send_json(Method::PUT, paths::TIME_SOURCES, &setting).await?;
        testbed.inject_fault(&ALL_NODES, NodeFault::PowerLoss)?;
        sleep_seconds(6).await;
        remove_wall_clocks(testbed, &[0]);
        set_wall_clocks(testbed, &[1, 2, 3], DAY_SECONDS);
        testbed.restore_nodes(&ALL_NODES).await?;
        assert!(
            alarm.wait_for_firing().await? < Duration::from_secs(6),
            "the outage did not count"
        );
        wait_for_right_time(testbed).await
    });
}

#[test]
fn fault_23_read_only_method_never_sees_time_go_back() {
    Scenario::new(5).run_steps(async |testbed| {
        prepare_swarm(testbed).await?;
        let alarm = Alarm::start(testbed, "reader", 0).await?;
        remove_wall_clocks(testbed, &ALL_NODES);
        for _ in 0..2 {
            sleep_seconds(3).await;
            let earlier_time: u64 = alarm.call_method("getTime", 0).await?;
            testbed.inject_fault(&ALL_NODES, NodeFault::PowerLoss)?;
            testbed.restore_nodes(&[0, 1, 2]).await?;
            assert!(alarm.call_method::<u64>("getTime", 0).await? >= earlier_time);
            testbed.restore_nodes(&[3, 4]).await?;
        }
        Ok(())
    });
}
