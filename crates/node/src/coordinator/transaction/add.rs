//! Adding a statement's changes to a transaction.
//!
//! Rows that rest on stored ones are locked first, and then judged at a fresh stamp, which becomes their guard. So a
//! statement hears of a duplicate key or a changed row at once, and the commit need only look for later changes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use trefoil_catalog::{Catalog, Footprint, Partition, TablePremise};
use trefoil_cluster::{Counted, Snapshot};
use trefoil_model::{
    Content, Deletion, EncodedRows, ErrorKind, Expectation, Gathered, OnConflict, PartChange,
    Result, Saved, Stamp, TableId, TableKind, TimeRange, TimeSet,
};
use trefoil_store::{Judgement, Verdict};

use super::changes::NewPart;
use super::{Coordinator, rows_have_changed};
use crate::coordinator::write::{Prepared, Traits};
use crate::locks::LockHolder;
use crate::replica::branches::{CountInBranch, Judge};
use crate::replica::delete::Count;
use crate::replica::footprint::{check_groups, joined};
use crate::replica::lead::LARGE_WRITE;
use crate::runtime::threads::blocking;

pub(super) const ASKED_AT_ONCE: usize = 64;
/// A statement with more rows than this locks their table, without hashing their keys for that.
const MOST_LOCKED_KEYS: usize = 100_000;
/// The keys of a larger part are hashed only if they must be locked or judged.
const ALWAYS_HASHED: usize = 1000;

/// A part of a statement's rows, with what its keys and its rule say.
struct Piece {
    rows: EncodedRows,
    count: usize,
    rule: OnConflict,
    is_rounded: bool,
    times: TimeSet,
    keys: Option<Vec<u64>>,
}

/// The pieces of one partition, in order.
type Pieces = (Arc<Partition>, Traits, Vec<Piece>);

impl Piece {
    fn of(rows: EncodedRows, is_locked: bool, finals: &TimeSet) -> Result<Self> {
        let unreadable = || ErrorKind::Internal.error("the keys of some rows do not decode");
        let (keys, rule, is_rounded) = rows.keys_and_rule().ok_or_else(unreadable)?;
        let times = keys.times.chunk_by(i64::eq).map(|it| TimeRange { first: it[0], last: it[0] });
        let times = joined(&TimeSet::default(), times, finals);
        let mut piece = Self { rows, count: keys.len(), rule, is_rounded, times, keys: None };
        if is_locked || piece.needs_verdict() || piece.count <= ALWAYS_HASHED {
            piece.keys = Some(keys.hashes());
        }
        Ok(piece)
    }

    /// Whether its effect depends on which of its keys are stored, and with what values.
    fn needs_verdict(&self) -> bool {
        self.is_rounded || matches!(self.rule, OnConflict::Fail | OnConflict::Nothing)
    }

    /// The stamp at which its statement read its rows, if it did.
    fn read(&self) -> Option<Stamp> {
        match self.rule.expectation()? {
            Expectation::AsRead(stamp) => Some(stamp),
            Expectation::Absent => None,
        }
    }
}

/// Whether several connections can change a table's rows, so that locks are of use.
fn is_shared(catalog: &Catalog, table: TableId) -> bool {
    let entry = catalog.tables.get(&table);
    entry.is_some_and(|it| it.restoring.is_none() && it.table.continuous().is_none())
}

impl Coordinator {
    pub(super) async fn prepare(
        &self,
        snapshot: &Snapshot,
        table: TableId,
        mut rows: Gathered,
    ) -> Result<Prepared> {
        rows.sender = rows.sender.or_else(|| self.sender.clone());
        self.writer.prepare(snapshot.stamp, table, rows).await
    }

    /// The holder that must lock these rows, if they are to be locked.
    fn holder_for(&self, prepared: &Prepared) -> Option<Arc<LockHolder>> {
        let (catalog, table) = (self.writer.catalog.copy.get(), prepared.table());
        let is_locked = match catalog.tables.get(&table)?.table.declaration.kind {
            TableKind::Keyed => true,
            // Nobody else can bring the key of a new row.
            TableKind::Keyless => prepared.rests_on_a_read(),
            _ => prepared.writes.iter().any(|it| it.expectation.is_some()),
        };
        (is_locked && is_shared(&catalog, table)).then(|| self.locks.lock().clone()).flatten()
    }

    /// Takes the locks that a plain write of these rows needs, so that it spoils no open transaction.
    pub(super) async fn lock_rows_of(&self, prepared: &Prepared) -> Result<()> {
        match self.holder_for(prepared) {
            Some(holder) => Box::pin(self.locked_pieces(prepared, Some(holder))).await.map(drop),
            None => Ok(()),
        }
    }

    pub(super) async fn lock_table(&self, table: TableId) -> Result<()> {
        let Some(holder) = self.locks.lock().clone() else { return Ok(()) };
        self.wait_for_locks(holder.lock_table(table)).await
    }

    async fn wait_for_locks(&self, locking: impl Future<Output = Result<()>>) -> Result<()> {
        let Some(longest) = *self.longest_lock_wait.lock() else { return locking.await };
        let too_long = ErrorKind::LockNotAvailable.error("canceling statement due to lock timeout");
        tokio::time::timeout(longest, locking).await.unwrap_or(Err(too_long))
    }

    async fn locked_pieces(
        &self,
        prepared: &Prepared,
        holder: Option<Arc<LockHolder>>,
    ) -> Result<Vec<Pieces>> {
        let table = prepared.table();
        let locks_keys = holder.is_some() && prepared.rows <= MOST_LOCKED_KEYS;
        let finals = self.writer.catalog.copy.get().frozen_times(table);
        let writes =
            prepared.writes.iter().map(|it| (it.partition.clone(), it.traits, it.rows.clone()));
        let writes = Vec::from_iter(writes);
        let is_small = writes.iter().map(|it| it.2.decoded_bytes()).sum::<usize>() < LARGE_WRITE;
        let describe = move || -> Result<Vec<Pieces>> {
            let piece = |rows| Piece::of(rows, locks_keys, &finals);
            let mut all = Vec::new();
            for (partition, traits, rows) in writes {
                all.push((partition, traits, rows.into_iter().map(piece).collect::<Result<_>>()?));
            }
            Ok(all)
        };
        let all = if is_small { describe() } else { blocking(describe).await }?;
        match holder {
            Some(holder) if locks_keys => {
                let keys = all.iter().flat_map(|it| &it.2).flat_map(|it| it.keys.iter().flatten());
                let keys = Vec::from_iter(keys.copied());
                self.wait_for_locks(holder.lock(table, keys)).await?;
            }
            Some(holder) => self.wait_for_locks(holder.lock_table(table)).await?,
            None => {}
        }
        Ok(all)
    }

    /// See [`trefoil_cluster::Transaction::write`].
    pub(super) async fn add(
        self: &Arc<Self>,
        prepared: &Prepared,
        held: Option<Stamp>,
    ) -> Result<Saved> {
        if prepared.writes.is_empty() {
            return Ok(Saved::default());
        }
        let all = self.locked_pieces(prepared, self.holder_for(prepared)).await?;
        let _turn = self.turn.lock().await;
        self.check_is_open()?;
        self.keep_lease();
        let is_guarded = |it: &Piece| held.is_some() || it.needs_verdict() || it.read().is_some();
        let fresh = match all.iter().flat_map(|it| &it.2).any(is_guarded) {
            true => Some(self.fresh_stamp().await?),
            false => None,
        };
        self.changes.lock().begin_call(prepared.premise(), &self.writer.catalog.copy.get());

        let judged = self.check_groups(prepared, &all).await?;
        let add = |pieces| self.add_pieces(pieces, (held, fresh, judged), prepared);
        let adding = stream::iter(Vec::from_iter(all.into_iter().map(add)));
        let each: Vec<Saved> = adding.buffer_unordered(ASKED_AT_ONCE).try_collect().await?;
        if self.changes.lock().is_full() {
            self.stage_all().await?;
        }
        Ok(each.into_iter().fold(Saved::default(), Saved::and))
    }

    /// Fails if an aggregate would ignore one of some rows. Returns a stamp up to which none has frozen their groups.
    async fn check_groups(&self, prepared: &Prepared, all: &[Pieces]) -> Result<Stamp> {
        let (catalog, TablePremise { table, seen, .. }) =
            (self.writer.catalog.copy.get(), prepared.premise());
        if let Some(judged) = prepared.judged {
            return Ok(judged);
        }
        let frozen = catalog.frozen_times(table);
        for (write, (.., pieces)) in prepared.writes.iter().zip(all) {
            if pieces.iter().any(|it| !it.times.intersect(&frozen).is_empty()) {
                check_groups(&catalog, table, &write.rows).await?;
            }
        }
        Ok(seen.max(catalog.changed))
    }

    /// Adds one partition's pieces. It stops at the first whose collisions have it refused.
    async fn add_pieces(
        &self,
        (partition, traits, pieces): Pieces,
        (held, fresh, judged): (Option<Stamp>, Option<Stamp>, Stamp),
        prepared: &Prepared,
    ) -> Result<Saved> {
        let (catalog, skips_collisions) =
            (self.writer.catalog.copy.get(), prepared.skips_collisions());
        let finals = catalog.frozen_times(partition.table);
        let mut all = Saved::default();
        for piece in pieces {
            let since = piece.read().into_iter().chain(held).min();
            since.map_or(Ok(()), |since| catalog.check_window_since(&partition, since))?;
            let guard = fresh.filter(|_| since.is_some() || piece.needs_verdict());
            let mut saved = Saved { rows: piece.count, ..Saved::default() };
            if let Some(fresh) = guard {
                match self.judge(&partition, &piece, since, fresh).await? {
                    Some(Verdict::Applied { added }) if piece.rule == OnConflict::Nothing => {
                        saved.rows = added as usize;
                    }
                    Some(Verdict::Collided(collisions)) if skips_collisions => {
                        saved = Saved { rows: piece.count - collisions.count, collisions };
                    }
                    Some(Verdict::Collided(collisions)) => {
                        return Ok(Saved { rows: 0, collisions });
                    }
                    _ => {}
                }
            }
            let rows = saved.rows;
            all = all.and(saved);
            if rows == 0 {
                continue;
            }
            // A row that moves is not gone: a group that is kept meanwhile would count it a second time.
            let deletes =
                matches!(piece.rule, OnConflict::DeleteAsRead(_)) && prepared.judged.is_none();
            let read = piece.read();
            let new = NewPart {
                change: PartChange::Rows(piece.rows),
                guard,
                rows,
                keys: piece.keys.as_deref(),
                footprint: footprint(
                    &catalog,
                    partition.table,
                    piece.times,
                    (read, judged),
                    deletes,
                ),
                traits: Some(traits),
            };
            self.changes.lock().push(&partition, new, &finals);
        }
        Ok(all)
    }

    /// Fails if a piece has a duplicate key, or if others have changed its rows `since`. Gives a verdict if it needs one.
    async fn judge(
        &self,
        partition: &Arc<Partition>,
        piece: &Piece,
        since: Option<Stamp>,
        fresh: Stamp,
    ) -> Result<Option<Verdict>> {
        since.map_or(Ok(()), |since| self.check_barrier(since))?;
        let since = since.filter(|&since| self.writer.last_write(partition.id) > since);
        if since.is_none() && !piece.needs_verdict() {
            return Ok(None);
        }
        let meets_own_rows = piece.needs_verdict() && {
            let changes = self.changes.lock();
            let share = changes.shares.get(&partition.id);
            share.is_some_and(|it| it.may_touch(piece.keys.as_deref(), &piece.times))
        };
        let staged = match meets_own_rows {
            true => Some(self.staged_in(partition).await?),
            false => None,
        };
        let at = (self.writer.threshold(partition, fresh), fresh);
        let rows = piece.rows.clone().into();
        let call = Judge { partition: partition.id, at, staged, since, rows };
        match self.writer.ask_a_replica(partition, &call).await? {
            Judgement { verdict: Verdict::Unexpected, .. } => Err(Expectation::Absent.error()),
            Judgement { has_changed: true, .. } => Err(rows_have_changed()),
            Judgement { verdict, .. } => Ok(Some(verdict)),
        }
    }

    /// See [`trefoil_cluster::Transaction::count_to_delete`].
    pub(super) async fn count_to_delete(
        &self,
        snapshot: &Snapshot,
        table: TableId,
        rows: Deletion,
    ) -> Result<(Counted, u64)> {
        let mut counted = self.writer.count_rows(snapshot, table, rows).await?;
        let _turn = self.turn.lock().await;
        let own = {
            let (changes, times) = (self.changes.lock(), counted.rows.time.into());
            let own = changes.live_shares().filter(|it| it.partition.table == table);
            Vec::from_iter(
                own.filter(|it| it.may_touch(None, &times)).map(|it| it.partition.clone()),
            )
        };
        let (rows, stamp) = (counted.rows.clone(), counted.stamp);
        let counts = own.into_iter().map(|it| self.count_in_branch(it, rows.clone(), stamp));
        let counts = stream::iter(Vec::from_iter(counts)).buffered(ASKED_AT_ONCE);
        let counts: Vec<_> = counts.try_collect().await?;

        let mut total = counted.total();
        for (partition, seen) in counts {
            match counted.partitions.iter().find(|it| it.0.id == partition.id) {
                Some((_, committed)) => total -= committed.rows,
                None if seen > 0 => counted.partitions.push((partition, Content::default())),
                None => {}
            }
            total += seen;
        }
        Ok((counted, total))
    }

    async fn count_in_branch(
        &self,
        partition: Arc<Partition>,
        rows: Arc<Deletion>,
        stamp: Stamp,
    ) -> Result<(Arc<Partition>, u64)> {
        let staged = self.staged_in(&partition).await?;
        let threshold = self.writer.threshold(&partition, stamp);
        let count = Count { partition: partition.id, rows, stamp, threshold };
        let (_, seen) =
            self.writer.ask_a_replica(&partition, &CountInBranch { count, staged }).await?;
        Ok((partition, seen))
    }

    /// See [`trefoil_cluster::Transaction::delete`].
    pub(super) async fn delete(self: &Arc<Self>, table: TableId, counted: Counted) -> Result<()> {
        if counted.partitions.is_empty() {
            return Ok(());
        }
        if is_shared(&self.writer.catalog.copy.get(), table) {
            self.lock_table(table).await?;
        }
        let _turn = self.turn.lock().await;
        self.check_is_open()?;
        let (fresh, stamp) = (self.fresh_stamp().await?, counted.stamp);
        self.check_barrier(stamp)?;
        let mut written = Vec::from_iter(counted.partitions.iter().map(|it| it.0.clone()));
        written.retain(|it| self.writer.last_write(it.id) > stamp);
        self.add_deletion(table, counted, Some(stamp));
        // The statement can still run again, if the rows changed before it had the lock.
        self.check(written, fresh).await
    }

    pub(super) fn add_deletion(
        self: &Arc<Self>,
        table: TableId,
        counted: Counted,
        guard: Option<Stamp>,
    ) {
        self.keep_lease();
        let Counted { rows, stamp, partitions, mends, .. } = counted;
        let (catalog, mut changes) = (self.writer.catalog.copy.get(), self.changes.lock());
        let (columns, by_name) = (Vec::new(), self.sender.is_some());
        changes.begin_call(
            TablePremise { table, seen: stamp, columns, bucket: None, by_name },
            &catalog,
        );
        changes.note_mends(&mends);
        let finals = catalog.frozen_times(table);
        for (partition, content) in partitions {
            let times = rows.time.intersect(partition.time).into();
            let new = NewPart {
                change: PartChange::Deletion {
                    rows: Deletion::clone(&rows),
                    counted: (stamp, content),
                },
                guard,
                rows: 0,
                keys: None,
                footprint: footprint(&catalog, table, times, (Some(stamp), stamp), true),
                traits: None,
            };
            changes.push(&partition, new, &finals);
        }
    }
}

/// That of rows which may have been `read`, and have been `judged` by their table's aggregates.
fn footprint(
    catalog: &Catalog,
    table: TableId,
    times: TimeSet,
    (read, judged): (Option<Stamp>, Stamp),
    deletes: bool,
) -> Footprint {
    let is_aggregate = catalog.tables.get(&table).is_some_and(|it| it.table.continuous().is_some());
    let read = if is_aggregate || deletes { read } else { Some(judged) };
    Footprint { times, read: read.filter(|_| catalog.watches_writes(table)), deletes }
}
