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
pub(crate) struct Supervisor(watch::Sender<Option<Error>>);

impl Supervisor {
    pub fn spawn(
        &self,
        name: &'static str,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        // Unboxed, it would take its room three times over: once in each future that passes it on.
        let (supervisor, task) = (self.clone(), Box::pin(task));
        tokio::spawn(async move {
            if let Err(error) = failing_on_panic(task).await {
                supervisor.fail(error.context(name));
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

/// Runs a task, and gives an error in place of its panic.
pub(crate) async fn failing_on_panic<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    AssertUnwindSafe(task).catch_unwind().await.unwrap_or_else(|panic| {
        let said = panic.downcast_ref::<String>().map(String::as_str);
        let said = said.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(ErrorKind::Internal.error(format!("panic: {said}")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_on_another_thread_becomes_an_error_that_says_why() {
        let job = crate::runtime::threads::blocking(|| -> Result<()> { panic!("too long") });
        assert_eq!(failing_on_panic(job).await.unwrap_err().message, "panic: too long");
    }
}
