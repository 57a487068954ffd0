//! Runs the writes of a [`Target`] on its own thread, so that its CPU time delays no other sender.

use std::rc::Rc;

use anyhow::Result;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};

use crate::{Failure, Target};

type Job<T> = Box<dyn FnOnce(Rc<T>) + Send>;

/// The thread exits when this is dropped. The worker bounds the number of queued jobs.
pub(crate) struct ThreadTarget<T>(mpsc::UnboundedSender<Job<T>>);

impl<T: Target<Write: Send> + Send> ThreadTarget<T> {
    pub fn start_thread(name: String, target: T) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (sender, mut jobs) = mpsc::unbounded_channel::<Job<T>>();
        std::thread::Builder::new().name(name).spawn(move || {
            let target = Rc::new(target);
            LocalSet::new().block_on(&runtime, async {
                while let Some(job) = jobs.recv().await {
                    job(target.clone());
                }
            });
        })?;
        Ok(Self(sender))
    }

    pub async fn prepare_write(
        &self,
        cell_number: u64,
        sender_index: usize,
    ) -> Result<Box<T::Write>, Failure> {
        self.run_job(async move |target| {
            target.prepare_write(cell_number, sender_index).await.map(Box::new)
        })
        .await
    }

    /// Returns `write` with the result, for a retry.
    pub async fn send_write(
        &self,
        mut write: Box<T::Write>,
    ) -> (Result<Option<u64>, Failure>, Box<T::Write>) {
        self.run_job(async move |target| (target.send_write(&mut write).await, write)).await
    }

    async fn run_job<R: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Rc<T>) -> R + Send + 'static,
    ) -> R {
        let (sender, result) = oneshot::channel();
        let _ = self.0.send(Box::new(|target| {
            spawn_local(async { drop(sender.send(job(target).await)) });
        }));
        result.await.expect("the thread of a target has panicked")
    }
}
