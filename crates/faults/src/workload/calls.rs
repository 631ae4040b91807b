//! A call that began during a graceful restart must succeed, so the next fault may not strike it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The writes and reads that are under way.
#[derive(Default)]
pub struct Calls {
    recent: Mutex<Arc<()>>,
    protected: Mutex<Weak<()>>,
}

impl Calls {
    /// The call holds this until it ends.
    pub fn begin(&self) -> Arc<()> {
        self.recent.lock().clone()
    }

    /// Protects those that have begun so far.
    pub fn protect(&self) {
        *self.protected.lock() = Arc::downgrade(&std::mem::take(&mut *self.recent.lock()));
    }

    /// Each has a time limit, so this has one too. New calls go on meanwhile.
    pub async fn until_protected_have_ended(&self) {
        while self.protected.lock().strong_count() > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_fault_waits_only_for_the_calls_from_before_the_end_of_a_graceful_restart() {
        let calls = Calls::default();
        let waits = || calls.until_protected_have_ended().now_or_never().is_none();
        let earlier = calls.begin();
        assert!(!waits());
        calls.protect();
        let _later = calls.begin();
        assert!(waits());
        drop(earlier);
        assert!(!waits());
    }
}
