//! What a replica's tasks do about a failure: have the store repaired, try again, or give up.

use std::sync::Arc;
use std::time::Duration;

use trefoil_model::{ErrorKind, Result};

use super::Replica;
use crate::net::leaders::why_stopped;
use crate::runtime::threads::blocking;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// The pause after a task's last attempt, which doubles until one succeeds.
#[derive(Default)]
pub(super) struct Backoff(Duration);

impl Replica {
    /// Returns when the task may go on after `outcome`. An error is the end of the store.
    pub(super) async fn cope(
        self: &Arc<Self>,
        outcome: Result<()>,
        backoff: &mut Backoff,
    ) -> Result<()> {
        let Err(mut error) = outcome else {
            *backoff = Backoff::default();
            return Ok(());
        };
        if self.group.status().has_changed().is_err()
            || self.group.status().borrow().stopped.is_some()
        {
            return Err(why_stopped(&self.group));
        }
        if error.kind == ErrorKind::Io && !self.is_quarantined() {
            // This is how a write fails when the whole directory has gone.
            let replica = self.clone();
            error = blocking(move || replica.store.check_manifest()).await.err().unwrap_or(error);
        }
        match error.kind {
            _ if self.store.poison().is_some() => self.poisoned.notify_one(),
            ErrorKind::Corrupt => self.quarantine(error),
            ErrorKind::DiskFull | ErrorKind::Io | ErrorKind::Unavailable if backoff.0.is_zero() => {
                tracing::warn!("the replica of partition {} will keep trying: {error}", self.id);
            }
            ErrorKind::DiskFull | ErrorKind::Io | ErrorKind::Unavailable => {}
            _ => return Err(error),
        }
        tokio::time::sleep(backoff.0).await;
        backoff.0 = (backoff.0 * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        Ok(())
    }
}
