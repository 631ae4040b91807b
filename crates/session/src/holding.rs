//! Keeps up a transaction's [`Hold`] on other writers, for as long as its client keeps it busy.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use trefoil_cluster::Cluster;
use trefoil_cluster::turnstile::{HOLD_LASTS, Hold, SERIAL_ORDER};
use trefoil_model::{Author, Sender, TableId};

/// No transaction stops a table's ingest for longer.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
const SETTLING_POLL: Duration = Duration::from_millis(10);

/// Says whether one of the transaction's statements is running. Dropping it ends the holds.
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

    /// One whose holds outlast it for as long as a write of this connection may still land.
    pub fn until_settled(self, sender: Sender) -> Self {
        let stand_in = Self::default();
        let mut busy = stand_in.0.subscribe();
        tokio::spawn(async move {
            while busy.changed().await.is_ok() {
                self.set_busy(*busy.borrow());
            }
            self.set_busy(true);
            while sender.is_unsettled() {
                tokio::time::sleep(SETTLING_POLL).await;
            }
        });
        stand_in
    }

    /// Returns once the nodes hold back others' writes to these tables.
    pub async fn add(&self, cluster: Arc<dyn Cluster>, author: Author, tables: Vec<TableId>) {
        self.keep_up(cluster, Hold { id: rand::random(), author, tables, is_waiting: false }).await;
    }

    /// Tells the nodes that the holder of these tables is waiting for another.
    pub async fn add_waiting(
        &self,
        cluster: Arc<dyn Cluster>,
        author: Author,
        tables: Vec<TableId>,
    ) {
        self.keep_up(cluster, Hold { id: rand::random(), author, tables, is_waiting: true }).await;
    }

    async fn keep_up(&self, cluster: Arc<dyn Cluster>, hold: Hold) {
        let busy = self.0.subscribe();
        let (begun, has_begun) = oneshot::channel();
        tokio::spawn(async move {
            cluster.hold_back(hold.clone()).await;
            let _ = begun.send(());
            renew(&hold, busy, LONGEST_HOLD, |it| cluster.hold_back(it)).await;
            cluster.hold_back(Hold { tables: Vec::new(), ..hold }).await;
        });
        let _ = has_begun.await;
    }
}

/// Sends a hold again and again, until its holder is gone or has kept tables for the `longest` time.
async fn renew<F: Future>(
    hold: &Hold,
    mut busy: watch::Receiver<bool>,
    longest: Duration,
    send: impl Fn(Hold) -> F,
) {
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
    // The turn to commit stops no ingest, and must last until all is saved.
    let longest = if hold.tables == [SERIAL_ORDER] { Duration::MAX } else { longest };
    tokio::select! {
        _ = tokio::time::timeout(longest, renewing) => {}
        _ = ended.wait_for(|_| false) => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_turn_to_commit_outlasts_the_longest_hold_on_a_table() {
        let holding = Holding::default();
        let [table, turn] = [TableId(1), SERIAL_ORDER].map(|it| Hold {
            id: 0,
            author: Author(1),
            tables: vec![it],
            is_waiting: false,
        });
        let [table, mut turn] = [&table, &turn].map(|it| {
            Box::pin(renew(it, holding.0.subscribe(), Duration::ZERO, std::future::ready))
        });
        table.await;
        assert!(tokio::time::timeout(Duration::from_millis(100), &mut turn).await.is_err());
        drop(holding);
        turn.await;
    }
}
