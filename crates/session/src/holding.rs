//! Keeps up a transaction's [`Hold`] on other writers, for as long as its client keeps it busy.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use trefoil_cluster::Cluster;
use trefoil_cluster::turnstile::{HOLD_LASTS, Hold};
use trefoil_model::{Author, TableId};

/// No transaction stops a table's ingest for longer.
const LONGEST_HOLD: Duration = Duration::from_secs(30);

/// Says whether one of the transaction's statements is running. Dropping it ends the hold.
pub(super) struct Holding(watch::Sender<bool>);

impl Default for Holding {
    fn default() -> Self {
        Self(watch::Sender::new(true))
    }
}

impl Holding {
    pub fn set_busy(&self, is_busy: bool) {
        self.0.send_if_modified(|was| std::mem::replace(was, is_busy) != is_busy);
    }

    /// Returns once the nodes hold back others' writes to these tables.
    pub async fn begin(&self, cluster: Arc<dyn Cluster>, author: Author, tables: Vec<TableId>) {
        let hold = Hold { id: rand::random(), author, tables };
        let busy = self.0.subscribe();
        let (begun, has_begun) = oneshot::channel();
        tokio::spawn(async move {
            cluster.hold_back(hold.clone()).await;
            let _ = begun.send(());
            renew(&hold, busy, |it| cluster.hold_back(it)).await;
            cluster.hold_back(Hold { tables: Vec::new(), ..hold }).await;
        });
        let _ = has_begun.await;
    }
}

/// Sends a hold again and again, until its holder is gone or has kept tables for too long.
async fn renew<F: Future>(hold: &Hold, mut busy: watch::Receiver<bool>, send: impl Fn(Hold) -> F) {
    let mut ended = busy.clone();
    let renewing = async {
        loop {
            let pause = tokio::time::sleep(HOLD_LASTS / 4);
            if busy.has_changed().unwrap_or(false) | *busy.borrow_and_update() {
                // A silent node must not make the others' holds lapse.
                let _ = tokio::time::timeout_at(pause.deadline(), send(hold.clone())).await;
            }
            pause.await;
        }
    };
    tokio::select! {
        _ = tokio::time::timeout(LONGEST_HOLD, renewing) => {}
        _ = ended.wait_for(|_| false) => {}
    }
}
