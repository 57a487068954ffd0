//! A seeded schedule of random faults.
//!
//! Episodes follow each other with little time to recover. Only a loss of disk content waits for
//! repair before and after, because the promises cover the loss of a minority of the disks.

use std::time::Duration;

use anyhow::Result;
use cellswarm_checker::NodeIndex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::{Damage, DiskFault, NetworkFault, NodeFault, Testbed, Ticker};

const PROCESS_FAULTS: [NodeFault; 3] = [NodeFault::Kill, NodeFault::Pause, NodeFault::PowerLoss];
const DISK_FAULTS: [DiskFault; 4] =
    [DiskFault::Stalled, DiskFault::Full, DiskFault::ReadOnly, DiskFault::FailingSync];
const DAMAGES: [Damage; 3] = [Damage::FlipBit, Damage::Truncate, Damage::Delete];
/// The ticker's state grows with each tick, so its period follows from the duration of the run.
const TICK_COUNT: u32 = 500;

/// Injects random faults for `duration`, while a timer emits events to two subscribers.
pub async fn run_random_faults(testbed: &mut Testbed, duration: Duration) -> Result<()> {
    let period = (duration / TICK_COUNT).max(Duration::from_millis(200));
    let mut ticker = Ticker::start(testbed, "random-faults", period).await?;
    ticker.add_subscriber(&testbed.create_library_client()?);
    ticker.add_subscriber(&testbed.get_client(0));
    let (mut seeds, start_time) = (StdRng::seed_from_u64(testbed.options.seed), Instant::now());
    while start_time.elapsed() < duration {
        let (mut random, mut nodes) =
            (StdRng::seed_from_u64(seeds.random()), testbed.list_healthy_nodes());
        nodes.shuffle(&mut random);
        Episode { testbed, random, nodes }.run_faults().await?;
    }
    testbed.wait_until_repaired().await?;
    ticker.stop_and_check(testbed).await
}

struct Episode<'a> {
    testbed: &'a mut Testbed,
    random: StdRng,
    /// All nodes, in random order.
    nodes: Vec<NodeIndex>,
}

impl Episode<'_> {
    async fn run_faults(mut self) -> Result<()> {
        match self.random.random_range(0..10) {
            0..3 => self.fail_power_domain().await?,
            3..5 => self.degrade_network(),
            5..7 => {
                self.degrade_network();
                self.sleep_up_to(2000).await;
                self.fail_random_nodes()?;
            }
            7 => self.fail_random_nodes()?,
            8 => self.testbed.inject_fault(&self.nodes, NodeFault::PowerLoss)?,
            _ => return self.lose_disk_content().await,
        }
        self.sleep_up_to(6000).await;
        self.testbed.end_all_faults().await?;
        self.testbed.network.release_held_datagrams().await;
        self.sleep_up_to(3000).await;
        Ok(())
    }

    async fn sleep_up_to(&mut self, max_milliseconds: u64) {
        sleep(Duration::from_millis(self.random.random_range(0..max_milliseconds))).await;
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())].clone()
    }

    fn choose_node_fault(&mut self) -> NodeFault {
        if self.random.random_ratio(2, 3) {
            self.choose_item(&PROCESS_FAULTS)
        } else {
            NodeFault::Disk(self.choose_item(&DISK_FAULTS))
        }
    }

    /// Every cell keeps its majority, so the failover time is checked.
    async fn fail_power_domain(&mut self) -> Result<()> {
        let (nodes, fault) =
            (self.testbed.list_power_domain(self.nodes[0]), self.choose_node_fault());
        self.testbed.fail_hosts(&nodes, fault, Duration::ZERO).await
    }

    /// Some cells may lose their majority.
    fn fail_random_nodes(&mut self) -> Result<()> {
        for index in 0..self.random.random_range(1..=self.nodes.len() / 2) {
            let fault = self.choose_node_fault();
            self.testbed.inject_fault(&[self.nodes[index]], fault)?;
        }
        Ok(())
    }

    fn degrade_network(&mut self) {
        let fault = self.choose_item(&NetworkFault::ALL);
        let (first, others) =
            self.nodes.split_at(self.random.random_range(1..=self.nodes.len() / 2));
        let (second, third) = others.split_at(others.len() / 2);

        self.testbed
            .print_step(format!("{fault:?} with the groups {first:?}, {second:?}, {third:?}"));
        self.testbed.network.inject_fault(fault, [first, second, third]);
    }

    async fn lose_disk_content(&mut self) -> Result<()> {
        let node = self.nodes[0];
        self.testbed.wait_until_repaired().await?;
        self.testbed.inject_fault(&[node], NodeFault::Kill)?;
        match self.random.random_range(0..3) {
            0 => {
                self.testbed.print_step("wiping its data directory");
                self.testbed.get_data_directory(node).remove_all()?;
            }
            1 => {
                let image = self.testbed.get_data_directory(node).capture_image()?;
                self.testbed.restore_nodes(&[node]).await?;
                self.sleep_up_to(4000).await;
                self.testbed.inject_fault(&[node], NodeFault::Kill)?;
                self.testbed.print_step("rolling back its data directory");
                self.testbed.get_data_directory(node).restore_image(&image)?;
            }
            _ => {
                let damage = self.choose_item(&DAMAGES);
                let path = self.choose_item(&self.testbed.get_data_directory(node).list_files()?);
                self.testbed.print_step(format!("{damage:?} in {}", path.display()));
                self.testbed.get_data_directory(node).damage_file(
                    &path,
                    damage,
                    self.random.random(),
                )?;
            }
        }
        self.testbed.restore_nodes(&[node]).await?;
        self.testbed.wait_until_repaired().await
    }
}
