//! Open-loop load: messages start at a fixed rate, whether or not earlier ones have finished.

use std::time::Duration;

use cellswarm_checker::{Command, Operation, Workload};
use cellswarm_client::{Client, Protocol};
use cellswarm_types::CellName;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{interval, sleep};

use crate::clients::RETRY_DELAY;
use crate::{ATTEMPT_TIMEOUT, Clients, MessageIndex};

const MAX_ATTEMPT_COUNT: usize = 3;

/// A running load generator. Dropping it stops it.
pub struct Load<T = ()> {
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<Vec<T>>,
}

impl<T: Send + 'static> Load<T> {
    /// Spawns `rate` futures of `send_message` per second.
    pub fn start<F>(rate: u32, mut send_message: impl FnMut() -> F + Send + 'static) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            let mut ticks = interval(Duration::from_secs(1) / rate);
            let (mut tasks, mut results) = (JoinSet::new(), Vec::new());
            loop {
                tokio::select! {
                    _ = &mut stop_receiver => break,
                    _ = ticks.tick() => drop(tasks.spawn(send_message())),
                    Some(result) = tasks.join_next() => results.push(result.expect("no panic")),
                }
            }
            results.extend(tasks.join_all().await);
            results
        });
        Self { stop_sender, task }
    }

    /// Starts no more messages, waits for those in flight, and returns the results of all.
    pub async fn stop_sending(self) -> Vec<T> {
        drop(self.stop_sender);
        self.task.await.expect("the load generator does not panic")
    }
}

impl Clients {
    /// Starts recorded load with every `kv` operation. The first `cells` are the busiest. A fifth of
    /// the messages go through `library_client`, and a tenth are sent twice at the same time.
    pub(crate) fn start_mixed_load(
        &self,
        library_client: Client,
        cells: Vec<CellName>,
        rate: u32,
        seed: u64,
    ) -> Load {
        let (clients, mut workload) = (self.clone(), Workload::new(seed));
        Load::start(rate, move || {
            let cell_index = (rand::random::<f64>().powi(2) * cells.len() as f64) as usize;
            let command = workload.generate_command(&cells[cell_index]);
            let (clients, library_client) = (clients.clone(), library_client.clone());
            async move {
                match rand::random_range(0..10) {
                    0..2 => clients.send_through_library(&library_client, command).await,
                    2 => {
                        let index = clients.create_message(command);
                        tokio::join!(
                            clients.send_with_retries(index),
                            clients.send_with_retries(index)
                        );
                    }
                    _ => clients.send_with_retries(clients.create_message(command)).await,
                }
            }
        })
    }

    /// Starts recorded increments of one counter of `cell`, each sent once through a random node.
    pub fn start_hot_cell_load(&self, cell: &CellName, rate: u32) -> Load {
        let (clients, command) = (self.clone(), Command::new(cell, "hot", Operation::Add(1)));
        Load::start(rate, move || {
            let (clients, index) = (clients.clone(), clients.create_message(command.clone()));
            async move {
                let ingress = clients.select_ingress();
                clients.send_attempt_over(Protocol::Binary, index, ingress, ATTEMPT_TIMEOUT).await;
            }
        })
    }

    /// Includes the nodes that are down, as a client that knows only their URLs would.
    fn select_ingress(&self) -> usize {
        rand::random_range(0..self.get_node_count())
    }

    async fn send_with_retries(&self, index: MessageIndex) {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !self
                .send_attempt(index, self.select_ingress(), ATTEMPT_TIMEOUT)
                .await
                .is_retryable()
            {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
