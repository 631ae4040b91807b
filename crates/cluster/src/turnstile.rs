//! Has a node's writers wait while a transaction, on any node, redefines their table.
//!
//! It only lets such a transaction commit among steady writers. No row depends on it: a node may miss a [`Hold`], or let
//! it lapse, and the commit is then [refused](crate::Commit::unwritten).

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
    places: Vec<Weak<Place>>,
}

/// A writer's place in the queue for a table. Later holds wait for it, and not it for them, so they cannot starve it.
struct Place {
    table: TableId,
    author: Author,
    /// The ids of the holds that it found.
    ahead: Vec<u64>,
}

/// Stands for a write that is under way.
pub struct Pass {
    _kept: Arc<dyn Send + Sync>,
}

impl State {
    /// Other connections' holds on a table.
    fn rivals(&self, table: TableId, author: Author) -> impl Iterator<Item = &(Hold, Instant)> {
        let is_rival = move |it: &Hold| it.author != author && it.tables.contains(&table);
        self.holds.iter().filter(move |it| is_rival(&it.0) && it.1 > Instant::now())
    }

    fn last_place(&self, table: TableId, author: Author) -> Place {
        Place { table, author, ahead: self.rivals(table, author).map(|it| it.0.id).collect() }
    }

    fn ahead_of(&self, place: &Place) -> impl Iterator<Item = &(Hold, Instant)> {
        self.rivals(place.table, place.author).filter(|it| place.ahead.contains(&it.0.id))
    }

    fn is_closed(&self, table: TableId, author: Author) -> bool {
        let mut places = self.places.iter().filter_map(Weak::upgrade);
        self.rivals(table, author).next().is_some()
            // Or two transactions could wait for one another.
            && !self.holds.iter().any(|it| it.0.author == author && it.1 > Instant::now())
            && !places.any(|it| (it.table, it.author) == (table, author))
    }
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
        Pass { _kept: counted }
    }

    /// Whether a connection's writes to a table should wait.
    pub fn is_closed(&self, table: TableId, author: Author) -> bool {
        self.state.lock().is_closed(table, author)
    }

    /// Waits until a connection's writes need not. That lasts for as long as it keeps the pass.
    pub async fn until_open(&self, table: TableId, author: Author) -> Pass {
        let (place, is_closed) = {
            let state = &mut *self.state.lock();
            let (place, is_closed) =
                (Arc::new(state.last_place(table, author)), state.is_closed(table, author));
            state.places.retain(|it| it.strong_count() > 0);
            state.places.push(Arc::downgrade(&place));
            (place, is_closed)
        };
        if is_closed {
            self.until_first(&place).await;
        }
        Pass { _kept: place }
    }

    async fn until_first(&self, place: &Place) {
        loop {
            let released = self.released.notified();
            let Some(end) = self.state.lock().ahead_of(place).map(|it| it.1).max() else { return };
            let _ = tokio::time::timeout_at(end, released).await;
        }
    }

    /// Begins, renews or ends a hold. A new one waits a while for the writes that are under way.
    pub async fn hold(&self, hold: Hold) {
        let under_way: Vec<Weak<dyn Send + Sync>> = {
            let state = &mut *self.state.lock();
            let holds = &mut state.holds;
            let is_new = holds.iter().all(|it| it.0.id != hold.id);
            holds.retain(|it| it.0.id != hold.id && it.1 > Instant::now());
            if hold.tables.is_empty() {
                return self.released.notify_waiters();
            }
            let draining = if is_new { DRAIN_PATIENCE } else { Duration::ZERO };
            holds.push((hold.clone(), Instant::now() + draining + HOLD_LASTS));
            if !is_new {
                return;
            }
            // A writer that is queued behind this connection does not move until its holds have ended.
            let goes_first = |it: &Arc<Place>| {
                hold.tables.contains(&it.table)
                    && it.author != hold.author
                    && !state.ahead_of(it).any(|ahead| ahead.0.author == hold.author)
            };
            let queued = state.places.iter().filter_map(Weak::upgrade).filter(goes_first);
            let passes = hold.tables.iter().filter_map(|it| state.passes.get(it));
            passes
                .map(|it| it.clone() as _)
                .chain(queued.map(|it| Arc::downgrade(&it) as _))
                .collect()
        };
        let began = Instant::now();
        while under_way.iter().any(|it| it.strong_count() > 0) && began.elapsed() < DRAIN_PATIENCE {
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }
}
