//! Committing: the guards are checked at a stamp V, and the catalog's leader commits unless a guarded partition has been
//! written since V.
//!
//! If one has, the guards are checked again, while the guarded partitions' leaders [hold](crate::replica::hold) their writes back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Change, CommitRecord, Guards, Partition};
use trefoil_cluster::Commit;
use trefoil_model::{ErrorKind, Result, Stamp, TableId, TransactionId};

use super::add::ASKED_AT_ONCE;
use super::{Coordinator, Fate, rows_have_changed};
use crate::catalog::commits::CommitAnswer;
use crate::coordinator::write::{Prepared, check_is_there, statement_has_ended};
use crate::replica::branches::Check;
use crate::replica::hold::{Hold, HoldWrites, LONGEST_HOLD, ReleaseWrites};
use crate::replica::questions::LastWrite;

/// Each hold is twice as long as the one before.
const FIRST_HOLD: Duration = Duration::from_millis(100);
/// The most keys of a partition that the catalog's leader is told of.
const MOST_TOLD_KEYS: usize = 1000;
/// The longest that a client which cancels a commit waits for its outcome.
const LONGEST_COMMIT: Duration = Duration::from_secs(30);

impl Coordinator {
    /// See [`trefoil_cluster::Transaction::commit`].
    pub(super) async fn commit(self: &Arc<Self>, commit: Commit) -> Result<()> {
        self.check_is_open()?;
        let has_conditions = !commit.unwritten.is_empty() || commit.serializable.is_some();
        let (is_empty, as_write) = {
            let changes = self.changes.lock();
            let may_be_plain = commit.change.is_none() && !has_conditions;
            (changes.is_empty(), may_be_plain.then(|| self.as_plain_write(&changes)).flatten())
        };
        if is_empty && (commit.change.is_none() || !has_conditions) {
            let coordinator = self.clone();
            return self.decide(|_| coordinator.commit_without_rows(commit.change)).await;
        }
        if let Some(write) = as_write {
            return self.decide(|abandoned| self.clone().commit_as_write(write, abandoned)).await;
        }
        {
            let _turn = self.turn.lock().await;
            self.stage_all().await?;
        }
        self.commit_staged(commit).await
    }

    async fn commit_without_rows(self: Arc<Self>, change: Option<Change>) -> Result<()> {
        let outcome = match change {
            Some(change) => self.writer.catalog.change(change).await,
            None => Ok(()),
        };
        self.settle(Fate::MaybeWritten, &outcome);
        outcome
    }

    /// The transaction as one plain write, if it has only blind rows of one partition, and none is staged.
    fn as_plain_write(&self, changes: &super::Changes) -> Option<Prepared> {
        let mut shares = changes.live_shares();
        let (share, None) = (shares.next()?, shares.next()) else { return None };
        let [premise] = changes.premises().try_into().ok()?;
        let (rows, traits) = share.as_plain_rows()?;
        let rows = (share.partition.clone(), rows, traits);
        Some(Prepared::of_block(rows, changes.rows(), premise, self.sender.clone()))
            .filter(Prepared::is_plain)
    }

    async fn commit_as_write(
        self: Arc<Self>,
        write: Prepared,
        abandoned: CancellationToken,
    ) -> Result<()> {
        let outcome = self.writer.clone().save(write, abandoned).await;
        self.settle(Fate::MaybeWritten, &outcome);
        outcome.map(drop)
    }

    async fn commit_staged(self: &Arc<Self>, commit: Commit) -> Result<()> {
        self.prepare_large_shares().await?;
        let transaction = self.id().await?;
        let (guarded, commit) = (self.guarded_partitions(), Arc::new(commit));
        if self.try_to_commit(transaction, &guarded, &commit).await? {
            return Ok(());
        }
        let mut lasts = FIRST_HOLD;
        loop {
            let (_holds, ends) = self.hold(Hold { transaction, lasts }, &guarded).await;
            // Transactions that were staged before the hold may still commit first, each of them once.
            loop {
                if self.try_to_commit(transaction, &guarded, &commit).await? {
                    return Ok(());
                } else if Instant::now() >= ends {
                    break;
                }
            }
            if lasts == LONGEST_HOLD {
                return Err(ErrorKind::Conflict
                    .error("others kept writing to the transaction's partitions while its rows were checked")
                    .with_hint("Run the transaction again, or change fewer rows in it."));
            }
            lasts = LONGEST_HOLD.min(2 * lasts);
        }
    }

    /// Says whether it has committed. If not, the guards must be checked again.
    async fn try_to_commit(
        self: &Arc<Self>,
        transaction: TransactionId,
        guarded: &[Arc<Partition>],
        commit: &Arc<Commit>,
    ) -> Result<bool> {
        let turn = self.turn.lock().await;
        let has_guards = !guarded.is_empty() || !commit.unwritten.is_empty();
        let checked = if has_guards { self.fresh_stamp().await? } else { transaction.began };
        tokio::try_join!(
            self.check(guarded.to_vec(), checked),
            self.check_unwritten(&commit.unwritten, checked)
        )?;
        drop(turn);
        let partitions = guarded.iter().map(|it| it.id).collect();
        let tables = commit.unwritten.iter().map(|it| it.0).collect();
        let guards = Guards { checked, partitions, tables, ..Guards::default() };
        let (coordinator, commit) = (self.clone(), commit.clone());
        self.decide(|abandoned| coordinator.send_commit(transaction, commit, guards, abandoned))
            .await
    }

    async fn send_commit(
        self: Arc<Self>,
        transaction: TransactionId,
        commit: Arc<Commit>,
        mut guards: Guards,
        abandoned: CancellationToken,
    ) -> Result<bool> {
        // The turn is kept until the fate is known, so that no part is discarded meanwhile.
        let turn = self.turn.lock().await;
        self.check_is_open()?;
        let _on_its_way = self.sender.as_ref().map(|it| it.note_on_its_way(LONGEST_COMMIT));
        let check_waits = || match abandoned.is_cancelled() {
            true => Err(statement_has_ended()),
            false => check_is_there(self.sender.as_ref()),
        };
        check_waits()?;
        let (mut record, partitions, mends) = {
            let changes = self.changes.lock();
            let keys = changes
                .live_shares()
                .filter_map(|it| Some((it.partition.id, it.keys(MOST_TOLD_KEYS)?)));
            guards.keys = keys.collect();
            let is_refresh = matches!(commit.change, Some(Change::Upkeep(_)));
            let shares = changes.live_shares().map(|it| it.to_commit(transaction, is_refresh));
            let record = CommitRecord {
                transaction,
                shares: shares.collect(),
                premises: changes.premises(),
                serializable: commit.serializable.clone(),
            };
            let partitions = Vec::from_iter(changes.live_shares().map(|it| it.partition.clone()));
            (record, partitions, changes.mends())
        };
        commit.change.iter().for_each(|change| record.pass_buckets_kept_by(change));
        let oldest = record.premises.iter().map(|it| it.seen).fold(transaction.began, Stamp::min);
        let (change, check_waits) =
            (commit.change.clone(), self.sender.as_ref().map(|_| check_waits));
        let answer = self.writer.catalog.commit(record.into(), change, guards, check_waits).await;
        if let Ok(CommitAnswer::CheckAgain) = answer {
            return Ok(false);
        }
        self.settle(Fate::MaybeCommitted, &answer);
        drop(turn);
        if answer.as_ref().is_err_and(|it| it.kind == ErrorKind::Conflict) {
            // An outage is no conflict. A stamp brings the copy of the catalog up to the refusal.
            let _ = self.writer.catalog.write_stamps(None, 1).await;
            self.check_barrier(oldest)?;
        }
        answer?;
        self.tell_leaders(&partitions);
        self.writer.note_mended(mends).await;
        Ok(true)
    }

    /// The next query would otherwise wait until the leaders' copies of the catalog have followed.
    fn tell_leaders(&self, partitions: &[Arc<Partition>]) {
        let writer = self.writer.clone();
        let leaders = partitions.iter().map(|it| writer.leaders.guess(&writer.members(it)));
        let leaders = BTreeSet::from_iter(leaders);
        tokio::spawn(async move { writer.catalog.spread_to(leaders.into_iter()).await });
    }

    /// The partitions that have guarded parts, in the order in which all transactions take their holds.
    pub(super) fn guarded_partitions(&self) -> Vec<Arc<Partition>> {
        let changes = self.changes.lock();
        let guarded = changes.live_shares().filter(|it| it.unchanged_until().is_some());
        guarded.map(|it| it.partition.clone()).collect()
    }

    /// Fails if others have changed a guarded row of these partitions up to a fresh stamp. The caller has the turn.
    pub(super) async fn check(&self, partitions: Vec<Arc<Partition>>, fresh: Stamp) -> Result<()> {
        let checks = Vec::from_iter(partitions.iter().map(|it| self.check_partition(it, fresh)));
        stream::iter(checks).buffer_unordered(ASKED_AT_ONCE).try_collect().await
    }

    async fn check_partition(&self, partition: &Arc<Partition>, fresh: Stamp) -> Result<()> {
        let (unchanged_until, passed, next_number) = {
            let share = &self.changes.lock().shares[&partition.id];
            (share.unchanged_until(), share.passed, share.next_number())
        };
        if unchanged_until.is_some_and(|it| self.writer.last_write(partition.id) > it) {
            let staged = self.staged_in(partition).await?;
            let threshold = self.writer.threshold(partition, fresh);
            let call = Check { partition: partition.id, threshold, staged, passed };
            if !self.writer.ask_a_replica(partition, &call).await? {
                return Err(rows_have_changed());
            }
        }
        let mut changes = self.changes.lock();
        let share = changes.shares.get_mut(&partition.id).expect("a share is never removed");
        share.passed = Some((next_number, fresh));
        Ok(())
    }

    /// Fails if one of these tables has been written between its stamp and a fresh one.
    async fn check_unwritten(&self, tables: &[(TableId, Stamp)], fresh: Stamp) -> Result<()> {
        let (catalog, mut checks) = (self.writer.catalog.copy.get(), Vec::new());
        for &(table, since) in tables {
            self.check_barrier(since)?;
            let all = catalog.tables.get(&table).into_iter().flat_map(|it| it.partitions());
            // A watermark is only a bound.
            let suspects = all.filter(|it| self.writer.last_write(it.id) > since);
            checks.extend(suspects.map(|it| self.check_unwritten_since(it, since, fresh)));
        }
        stream::iter(checks).buffer_unordered(ASKED_AT_ONCE).try_collect().await
    }

    async fn check_unwritten_since(
        &self,
        partition: &Arc<Partition>,
        since: Stamp,
        fresh: Stamp,
    ) -> Result<()> {
        let call = LastWrite(partition.id, self.writer.threshold(partition, fresh));
        let last = self.writer.ask_a_replica(partition, &call).await?;
        if last > since { Err(was_written_meanwhile()) } else { Ok(()) }
    }

    /// Has the leaders hold back their writes. Also returns when the first hold ends. A leader that fails to is passed over.
    async fn hold(self: &Arc<Self>, hold: Hold, partitions: &[Arc<Partition>]) -> (Holds, Instant) {
        let mut holds = Holds { coordinator: self.clone(), hold, partitions: Vec::new() };
        let mut ends = None;
        for partition in partitions {
            holds.partitions.push(partition.clone());
            let call = HoldWrites(partition.id, hold);
            let _ = self.writer.leaders.ask(&self.writer.members(partition), &call).await;
            ends.get_or_insert_with(|| Instant::now() + hold.lasts);
        }
        (holds, ends.unwrap_or_else(Instant::now))
    }
}

fn was_written_meanwhile() -> trefoil_model::Error {
    ErrorKind::Conflict
        .error("others may have written meanwhile to a table or a column that is being replaced")
        .with_hint("No definition has changed. Stop those writers, or rename the table before you copy it, and run the transaction again.")
}

/// Ends a transaction's holds when it is dropped.
struct Holds {
    coordinator: Arc<Coordinator>,
    hold: Hold,
    partitions: Vec<Arc<Partition>>,
}

impl Drop for Holds {
    fn drop(&mut self) {
        let (writer, hold) = (self.coordinator.writer.clone(), self.hold);
        let partitions = std::mem::take(&mut self.partitions);
        // A node that is stopping has no runtime, and the holds end by themselves.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            let calls =
                partitions.iter().map(|it| (writer.members(it), ReleaseWrites(it.id, hold)));
            let calls = Vec::from_iter(calls);
            let mut asking = Vec::new();
            for (members, call) in &calls {
                asking.push(writer.leaders.ask(members, call));
            }
            join_all(asking).await;
        });
    }
}
