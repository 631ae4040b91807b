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
    /// The writers that have had their wait, for as long as they keep its pass.
    admitted: Vec<Weak<(TableId, Author)>>,
}

/// Stands for a write that is under way.
pub struct Pass {
    _counted: Arc<()>,
    _admitted: Option<Arc<(TableId, Author)>>,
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
        Pass { _counted: counted, _admitted: None }
    }

    /// Whether a connection's writes to a table should wait.
    pub fn is_closed(&self, table: TableId, author: Author) -> bool {
        self.closed_until(table, author).is_some()
    }

    /// Whether another connection has a hold on a table.
    pub fn is_contested(&self, table: TableId, author: Author) -> bool {
        self.contested_until(table, author).is_some()
    }

    fn contested_until(&self, table: TableId, author: Author) -> Option<Instant> {
        let holds = &mut self.state.lock().holds;
        holds.retain(|it| it.1 > Instant::now());
        let is_rival = |it: &Hold| it.author != author && it.tables.contains(&table);
        holds.iter().filter(|it| is_rival(&it.0)).map(|it| it.1).max()
    }

    fn closed_until(&self, table: TableId, author: Author) -> Option<Instant> {
        let (end, state) = (self.contested_until(table, author)?, self.state.lock());
        // Or two transactions could wait for one another.
        let holds_any = state.holds.iter().any(|it| it.0.author == author);
        let has_waited =
            state.admitted.iter().filter_map(Weak::upgrade).any(|it| *it == (table, author));
        (!holds_any && !has_waited).then_some(end)
    }

    /// Waits until a connection's writes need not. The next hold waits for the pass, so that holds cannot starve a writer.
    pub async fn until_open(&self, table: TableId, author: Author) -> Pass {
        self.until(|| self.closed_until(table, author)).await;
        let (pass, own) = (self.enter(table), Arc::new((table, author)));
        let admitted = &mut self.state.lock().admitted;
        admitted.retain(|it| it.strong_count() > 0);
        admitted.push(Arc::downgrade(&own));
        Pass { _admitted: Some(own), ..pass }
    }

    /// Waits until no other connection holds a table. If this one holds any, that may take for ever.
    pub async fn until_uncontested(&self, table: TableId, author: Author) {
        self.until(|| self.contested_until(table, author)).await;
    }

    async fn until(&self, end: impl Fn() -> Option<Instant>) {
        loop {
            let released = self.released.notified();
            let Some(end) = end() else { return };
            let _ = tokio::time::timeout_at(end, released).await;
        }
    }

    /// Begins, renews or ends a hold. A new one waits a while for the writes that are under way.
    pub async fn hold(&self, hold: Hold) {
        let under_way: Vec<_> = {
            let State { holds, passes, .. } = &mut *self.state.lock();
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
