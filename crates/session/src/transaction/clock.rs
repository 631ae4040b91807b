//! A transaction's one `now()`: the time of the first snapshot that any of its statements has used.

use trefoil_cluster::Snapshot;
use trefoil_model::Result;
use trefoil_sql::statement::Statement;

use crate::Session;

#[derive(Default)]
pub(super) struct Time {
    now: Option<i64>,
    /// Whether `now` may be the time of a stale snapshot. Other connections share that, so no write is dated by it.
    may_be_stale: bool,
}

impl Session {
    /// Gives the next statement its transaction's `now()`, unless the client has pinned a snapshot.
    pub(crate) fn keep_time(&mut self) {
        let (settings, time) = (&mut self.variables.settings, &mut self.transaction.time);
        let (last, is_pinned) = (settings.recency.take_last_time(), settings.snapshot.is_some());
        if time.now.is_none() && last.is_some() && self.transaction.has_queried && !is_pinned {
            *time = Time { now: last, may_be_stale: !settings.max_staleness.is_zero() };
        }
        settings.transaction_time = time.now.filter(|_| !is_pinned);
    }

    /// Gives the transaction the time of the snapshot that it holds, unless it has one.
    pub(super) fn begin_time_at(&mut self, snapshot: &Snapshot, is_fresh: bool) {
        let settings = &mut self.variables.settings;
        if self.transaction.time.now.is_none() && settings.snapshot.is_none() {
            let may_be_stale = !is_fresh && !settings.max_staleness.is_zero();
            self.transaction.time = Time { now: Some(snapshot.now()), may_be_stale };
            settings.transaction_time = Some(snapshot.now());
        }
    }

    /// Takes note of the fresh snapshot of a write, which is the statement's `now()` unless the transaction had one.
    pub(crate) fn note_time(&mut self, snapshot: &Snapshot) {
        let now = self.variables.settings.now(snapshot);
        self.transaction.time = Time { now: Some(now), may_be_stale: false };
    }

    /// Moves a `now()` that may be stale on to the present, for a write and the rest of its transaction.
    pub(super) async fn freshen_time(&mut self) -> Result<()> {
        if self.transaction.time.may_be_stale {
            let now = Some(self.engine.cluster().snapshot_to_write().await?.now());
            self.transaction.time = Time { now, may_be_stale: false };
            self.variables.settings.transaction_time = now;
        }
        Ok(())
    }

    /// Keeps the query that computes a write's arguments from taking a stale snapshot's time.
    pub async fn freshen_arguments(&mut self, statement: &Statement) -> Result<()> {
        if statement.0.changed_tables().is_empty() {
            return Ok(());
        }
        self.variables.settings.recency.note_write();
        self.keep_time();
        let time = &mut self.transaction.time;
        time.may_be_stale |= time.now.is_none() && !self.variables.settings.max_staleness.is_zero();
        self.freshen_time().await
    }
}
