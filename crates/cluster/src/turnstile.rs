//! Has a node's writers wait while a transaction, on any node, redefines their table.
//!
//! It only lets such a transaction commit among steady writers. No row depends on it: a node may miss a [`Hold`], or let
//! it lapse, and the commit is then [refused](crate::Cluster::replace).

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use trefoil_model::{Author, TableId};

/// For how long a hold lasts, unless it is sent again.
pub const HOLD_LASTS: Duration = Duration::from_millis(1500);
/// For how long a new hold waits for the writes that have begun.
pub const DRAIN_PATIENCE: Duration = Duration::from_secs(1);
const DRAIN_POLL: Duration = Duration::from_millis(2);

/// A transaction's wish that others should not write to some tables. One without tables ends it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    /// Tells it from its author's earlier ones, whose ends may come late.
    pub id: u64,
    /// The transaction's connection.
    pub author: Author,
    /// The tables.
    pub tables: Vec<TableId>,
}

/// The holds that one node knows of, and its writes that are under way.
#[derive(Default)]
pub struct Turnstile {
    state: Mutex<State>,
    released: Notify,
}

#[derive(Default)]
struct State {
    /// Each with its end.
    holds: Vec<(Hold, Instant)>,
    passes: BTreeMap<TableId, Weak<()>>,
}

/// Stands for a write that is under way.
pub struct Pass {
    _counted: Arc<()>,
}

impl Turnstile {
    /// Counts a write as under way. It must ask afterwards whether it [is held back](Self::is_closed).
    pub fn enter(&self, table: TableId) -> Pass {
        let passes = &mut self.state.lock().passes;
        let counted = passes.get(&table).and_then(Weak::upgrade).unwrap_or_else(|| {
            let first = Arc::new(());
            passes.retain(|_, it| it.strong_count() > 0);
            passes.insert(table, Arc::downgrade(&first));
            first
        });
        Pass { _counted: counted }
    }

    /// Whether a connection's writes to a table should wait.
    pub fn is_closed(&self, table: TableId, author: Author) -> bool {
        self.closed_until(table, author).is_some()
    }

    /// Whether another connection has a hold on a table.
    pub fn is_contested(&self, table: TableId, author: Author) -> bool {
        let is_rival = |it: &Hold| it.author != author && it.tables.contains(&table);
        self.state.lock().holds.iter().any(|it| is_rival(&it.0) && it.1 > Instant::now())
    }

    fn closed_until(&self, table: TableId, author: Author) -> Option<Instant> {
        let holds = &mut self.state.lock().holds;
        holds.retain(|it| it.1 > Instant::now());
        // Or two transactions could wait for one another.
        let may_wait = holds.iter().all(|it| it.0.author != author);
        holds.iter().filter(|it| may_wait && it.0.tables.contains(&table)).map(|it| it.1).max()
    }

    /// Waits until they need not.
    pub async fn until_open(&self, table: TableId, author: Author) {
        loop {
            let released = self.released.notified();
            let Some(end) = self.closed_until(table, author) else { return };
            let _ = tokio::time::timeout_at(end, released).await;
        }
    }

    /// Begins, renews or ends a hold. A new one waits a while for the writes that are under way.
    pub async fn hold(&self, hold: Hold) {
        let under_way: Vec<_> = {
            let State { holds, passes } = &mut *self.state.lock();
            let is_new = holds.iter().all(|it| it.0.id != hold.id);
            holds.retain(|it| it.0.id != hold.id && it.1 > Instant::now());
            if hold.tables.is_empty() {
                return self.released.notify_waiters();
            }
            let draining = if is_new { DRAIN_PATIENCE } else { Duration::ZERO };
            holds.push((hold.clone(), Instant::now() + draining + HOLD_LASTS));
            hold.tables.iter().filter(|_| is_new).filter_map(|it| passes.get(it).cloned()).collect()
        };
        let began = Instant::now();
        while under_way.iter().any(|it| it.strong_count() > 0) && began.elapsed() < DRAIN_PATIENCE {
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }
}
