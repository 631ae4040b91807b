//! Work that other nodes do for one of this node's queries, and must stop when it no longer wants it.
//!
//! Each of those nodes keeps a call open to this one, which ends when the work is cancelled. It also
//! ends if this node dies, so no message can be lost that would leave the work running.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use trefoil_model::NodeId;

/// Names such work across the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CancellationId {
    /// The node that wants the work.
    pub gateway: NodeId,
    /// Which of that node's it is.
    pub number: u64,
}

type Tokens = Arc<Mutex<HashMap<CancellationId, CancellationToken>>>;

/// The work that this node still wants.
pub struct Cancellations {
    last: AtomicU64,
    wanted: Tokens,
}

/// Cancels the work when it is dropped.
pub struct CancelGuard {
    pub id: CancellationId,
    wanted: Tokens,
}

impl Default for Cancellations {
    fn default() -> Self {
        // A node that has restarted must not use the numbers of its last run.
        let last = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
        Self { last: last.into(), wanted: Tokens::default() }
    }
}

impl Cancellations {
    pub fn register(&self, gateway: NodeId) -> CancelGuard {
        let id = CancellationId { gateway, number: self.last.fetch_add(1, Relaxed) };
        self.wanted.lock().insert(id, CancellationToken::new());
        CancelGuard { id, wanted: self.wanted.clone() }
    }

    pub(super) async fn wait(&self, id: CancellationId) {
        let token = self.wanted.lock().get(&id).cloned();
        if let Some(token) = token {
            token.cancelled().await;
        }
    }
}

impl Drop for CancelGuard {
    fn drop(&mut self) {
        self.wanted.lock().remove(&self.id).inspect(|token| token.cancel());
    }
}
