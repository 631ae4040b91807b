//! Tells a client and its operators of rows that are never committed, since that client may believe them to be saved.

use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::Instant;
use trefoil_model::Severity;

use crate::Session;

const PATIENCE: Duration = Duration::from_secs(60);

/// Lists its transaction among the node's problems after a while, until it is dropped.
pub(super) struct Reminder {
    /// When the client is to be warned, unless it has been.
    due: Option<Instant>,
    listing: AbortHandle,
}

impl Drop for Reminder {
    fn drop(&mut self) {
        self.listing.abort();
    }
}

impl Session {
    /// A door calls this whenever it waits for its client. It gives a warning at most once in a transaction.
    pub fn take_warning(&mut self) -> Option<&'static str> {
        if !self.transaction.has_rows() {
            self.transaction.reminder = None;
            return None;
        }
        let reminder = self.transaction.reminder.get_or_insert_with(|| {
            let (cluster, client) = (self.engine.cluster().clone(), self.client.clone());
            let due = Instant::now() + PATIENCE;
            let listing = tokio::spawn(async move {
                tokio::time::sleep_until(due).await;
                let message = format!(
                    "a transaction of user \"{}\" on node {} has had rows for over a minute, which are not saved until it commits",
                    client.user,
                    cluster.node()
                );
                tracing::warn!(client = %client.address, "{message}");
                let _listed = cluster.list_problem(Severity::Warning.problem("uncommitted", message));
                std::future::pending::<()>().await;
            });
            Reminder { due: Some(due), listing: listing.abort_handle() }
        });
        reminder.due.take_if(|due| *due <= Instant::now())?;
        Some(
            "this transaction's rows have waited for over a minute, and are not saved until COMMIT",
        )
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.transaction.has_rows() && !self.transaction.may_have_committed() {
            let (user, client) = (&self.client.user, self.client.address);
            tracing::warn!(user, %client, "a client has hung up, and its uncommitted rows are discarded");
        }
    }
}
