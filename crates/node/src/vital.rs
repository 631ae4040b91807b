//! The tasks that a node cannot do without.
//!
//! A node that had silently lost one would go on leading groups that it no longer serves. It is
//! better off dead, since the cluster knows how to carry on without it.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::sync::watch;
use trefoil_model::{Error, ErrorKind, Result};

/// Spawns vital tasks, and tells of the first one that fails.
#[derive(Clone, Default)]
pub(crate) struct Vitals(watch::Sender<Option<Error>>);

impl Vitals {
    pub fn spawn(
        &self,
        name: &'static str,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let vitals = self.clone();
        tokio::spawn(async move {
            let outcome = AssertUnwindSafe(task).catch_unwind().await;
            if let Err(error) = outcome.unwrap_or_else(|_| Err(ErrorKind::Internal.error("panic")))
            {
                vitals.fail(error.context(name));
            }
        });
    }

    /// Ends the node.
    pub fn fail(&self, error: Error) {
        self.0.send_modify(|first| _ = first.get_or_insert(error));
    }

    pub async fn failed(&self) -> Error {
        let mut failure = self.0.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("the sender is held here");
        failure.clone().expect("it was waited for")
    }
}
