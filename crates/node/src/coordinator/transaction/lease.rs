//! The task that looks after an open transaction, and winds it up when its owner has gone.
//!
//! Leaders discard the parts of a transaction whose lease has run out. Replicas and the catalog forget what changed below
//! the horizon. So each minute the lease is renewed, and the guards and premises that still hold are moved up.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trefoil_model::{ErrorKind, Result};

use super::Coordinator;

const EVERY: Duration = Duration::from_secs(60);

impl Coordinator {
    /// Starts the task, unless it is running. This comes before the first part is added.
    pub(super) fn keep_lease(self: &Arc<Self>) {
        self.keeper.call_once(|| {
            let coordinator = self.clone();
            tokio::spawn(async move {
                // Each by itself, since a check may take long.
                let keeping = async {
                    tokio::join!(coordinator.keep_renewing(), coordinator.keep_checking())
                };
                coordinator.dropped.run_until_cancelled(Box::pin(keeping)).await;
                coordinator.wind_up().await;
            });
        });
    }

    async fn keep_renewing(&self) {
        loop {
            sleep(EVERY).await;
            let Some(&transaction) = self.id.get() else { continue };
            if self.check_is_open().is_err() {
                return;
            }
            match self.writer.catalog.renew(transaction).await {
                Ok(()) => {}
                Err(error) if error.kind == ErrorKind::Conflict => return,
                Err(error) => {
                    tracing::debug!("cannot renew transaction {transaction} yet: {error}")
                }
            }
        }
    }

    async fn keep_checking(&self) {
        loop {
            sleep(EVERY).await;
            // The commit comes to the same failure, unless the part is rolled back or the cause has passed.
            if let Err(error) = self.move_up().await {
                tracing::debug!("cannot confirm the guards of a transaction: {error}");
            }
        }
    }

    async fn move_up(&self) -> Result<()> {
        let _turn = self.turn.lock().await;
        self.check_is_open()?;
        let fresh = self.fresh_stamp().await?;
        self.changes.lock().refresh_premises(&self.writer.catalog.copy.get(), fresh);
        // One by one, so that a changed row in one partition does not let the others fall behind.
        let mut outcome = Ok(());
        for partition in self.guarded_partitions() {
            outcome = outcome.and(self.check(vec![partition], fresh).await);
        }
        outcome
    }
}
