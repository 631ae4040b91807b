//! Lag on purpose, to rehearse it.
//!
//! While the data directory has a file `apply-delay` with a number of milliseconds in it, the node's
//! replicas apply each entry at least that long after they learn that it is committed, and at most
//! twice that. They vote and store the log as ever, so writes are as safe and no answer changes.

use std::sync::Arc;
use std::time::Duration;

use trefoil_model::{LogIndex, Result};

use super::local::{LocalReplicas, ReplicaContext};
use crate::runtime::threads::blocking;

const FILE: &str = "apply-delay";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LONGEST: Duration = Duration::from_secs(60);

/// How far one replica has waited its way through its log.
#[derive(Default)]
pub(super) struct Delay {
    waited_for: LogIndex,
}

impl Delay {
    /// Returns the last entry that may be applied: at once, unless there is a delay.
    pub async fn wait(
        &mut self,
        node: &ReplicaContext,
        applied: LogIndex,
        committed: LogIndex,
    ) -> LogIndex {
        let delay = *node.apply_delay.lock();
        if delay.is_zero() {
            return LogIndex(u64::MAX);
        }
        if self.waited_for <= applied {
            tokio::time::sleep(delay).await;
            self.waited_for = committed;
        }
        self.waited_for
    }
}

pub(super) async fn keep_reading(local: Arc<LocalReplicas>) -> Result<()> {
    loop {
        let file = local.context.disk.root().join(FILE);
        let text = blocking(move || std::fs::read_to_string(file)).await.unwrap_or_default();
        let delay = Duration::from_millis(text.trim().parse().unwrap_or(0)).min(LONGEST);
        if std::mem::replace(&mut *local.context.apply_delay.lock(), delay) != delay {
            tracing::warn!("replicas now apply their logs {delay:?} late, because of {FILE}");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
