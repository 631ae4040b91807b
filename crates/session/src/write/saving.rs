//! Hands a load's batches to its transaction, or else straight to the partitions.

use std::sync::Arc;

use trefoil_cluster::Commit;
use trefoil_model::{ErrorKind, Gathered, OnConflict, Result, Rows, Saved, Stamp};
use trefoil_sql::off_the_reactor;

use super::{Load, memory, ties};
use crate::progress::{LOOK_FIRST, Tally};

/// Where a load's rows go.
pub(crate) enum Destination {
    /// To the partitions, in batches that its source ends. Each partition saves or refuses its share by itself.
    Plain,
    /// The same, for a table that nobody sees unless the load succeeds.
    Unseen,
    /// Into a transaction.
    Transaction {
        rows: Arc<dyn trefoil_cluster::Transaction>,
        /// The stamp of the transaction's snapshot, after which nobody else may have changed the rows.
        held: Option<Stamp>,
        /// Whether the end of the load is that of the transaction, which has only rows to commit.
        commits: bool,
    },
}

impl Load {
    /// Says whether its last rows are to commit its transaction.
    pub fn set_commits(&mut self, is_last: bool) {
        if let Destination::Transaction { commits, .. } = &mut self.destination {
            *commits = is_last;
        }
    }

    /// Keeps rows until their batch is full, or its last rows have come.
    pub(super) async fn hold(&mut self, mut rows: Rows) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.admit(&mut rows).await?;
        let number = |(burst, &time)| (time, self.next_row() + rows.keys.rows_of(burst).start);
        self.oldest = rows.keys.times.iter().enumerate().map(number).chain(self.oldest).min();
        off_the_reactor(usize::MAX, || self.held.push(&rows))?;
        drop(rows);
        if matches!(self.destination, Destination::Plain) {
            memory::check_size(self.held.earlier.size())?;
        } else if self.is_batch_full() {
            Box::pin(self.save_held(false)).await?;
            self.memory.release();
        }
        // Nothing else here need wait, and a time-out must be seen.
        tokio::task::yield_now().await;
        Ok(())
    }

    fn is_batch_full(&self) -> bool {
        self.held.is_nearly_full()
            || self.held.earlier.size() > self.buffer_bytes.min(memory::most_in_a_write() / 2)
            || self.bookkeeping_bytes() > memory::most_in_a_write() / 2
    }

    /// Saves a batch that others may follow, given its last rows, and gives back its memory.
    pub(super) async fn save(&mut self, rows: Rows) -> Result<()> {
        let saved = self.save_keeping_memory(rows, false).await;
        self.memory.release();
        saved
    }

    pub(super) async fn save_keeping_memory(
        &mut self,
        mut rows: Rows,
        is_last: bool,
    ) -> Result<()> {
        if !off_the_reactor(rows.len() / 4, || rows.is_one_part()) {
            self.hold(rows).await?;
        } else if !rows.is_empty() {
            self.admit(&mut rows).await?;
            self.held.last = Some(rows);
        }
        self.save_held(is_last).await
    }

    async fn save_held(&mut self, is_last: bool) -> Result<()> {
        if !is_last || self.held.rows() == 0 {
            self.confirm().await?;
        }
        // It may have passed out of the retention since it was checked.
        if let Some((time, row)) = self.oldest.take() {
            self.keep_fresh().await?;
            self.check_times(&[time], row)?;
        }
        self.check_collisions()?;
        self.check_values(is_last)?;
        self.keys = Default::default();
        if let Some(stamp) = self.read_at() {
            // A forced recovery since then may have lost what was read.
            self.cluster
                .catalog()
                .check_barrier(stamp)
                .map_err(trefoil_cluster::recency::for_unpinned)?;
        }
        if let Some(former) = self.former_attempt {
            Box::pin(self.skip_rows_of(former)).await?;
        }
        (self.held.attempt, self.held.room) = (self.attempt, Some(self.memory.pin()));
        (self.held.sender, self.held.columns) = (Some(self.sender.clone()), self.columns.clone());
        self.held.may_be_partial = !matches!(self.destination, Destination::Transaction { .. });
        (self.held.is_presumed, self.held.judged) = (self.is_presumed, self.judged());
        let rows = std::mem::take(&mut self.held);
        if rows.rows() == 0 { Ok(()) } else { self.write(rows, is_last).await }
    }

    async fn write(&mut self, rows: Gathered, is_last: bool) -> Result<()> {
        let (count, ties) = (rows.rows(), self.ties.as_mut().map(ties::Ties::end_batch));
        self.record(count);
        let written = match &self.destination {
            Destination::Transaction { rows: all, held: None, commits: true }
                if is_last && all.is_empty() =>
            {
                all.write_and_commit(&self.snapshot, self.id, rows)
            }
            Destination::Transaction { rows: all, held, .. } => {
                all.write(&self.snapshot, self.id, rows, *held)
            }
            Destination::Plain | Destination::Unseen => {
                self.cluster.write(&self.snapshot, self.id, rows)
            }
        };
        let written = written.await;
        self.recency.note_write();
        let Saved { rows, collisions } = written.inspect_err(|error| {
            self.record(if error.kind == ErrorKind::OutcomeUnknown { count } else { 0 });
        })?;
        if let (None, Some(number)) = (&self.collisions, collisions.first.first()) {
            // Of a plain write, only the partitions that found one have refused their rows.
            self.record(if rows > 0 { count } else { 0 });
            let is_tie = ties.is_some_and(|marked| marked.binary_search(number).is_ok());
            let error = if is_tie { ties::tie() } else { self.collision() };
            return Err(self.numbering.locate(error, self.saved + *number as usize - 1));
        }
        self.saved += count - collisions.count;
        self.skipped += count - collisions.count - rows;
        self.collisions.iter_mut().for_each(|all| all.merge(collisions.clone()));
        self.record(0);
        Ok(())
    }

    /// Saves the last batch, and returns the number of rows in all of them that were not passed over.
    pub(super) async fn finish(mut self, rows: Rows) -> Result<usize> {
        self.save_keeping_memory(rows, true).await?;
        self.memory.release();
        if let Destination::Transaction { rows, commits: true, .. } = &self.destination
            && !rows.is_empty()
            && !rows.may_have_committed()
        {
            let tally = Tally { caution: Some(LOOK_FIRST), ..Tally::default() };
            self.progress.lock().unfinished = Some(tally);
            let committed = rows.commit(Commit::default()).await;
            self.recency.note_write();
            committed?;
        }
        self.progress.lock().unfinished = None;
        Ok(if self.has_clients_keys() { self.saved } else { self.saved - self.skipped })
    }

    /// Notes what an error must say, given how many rows are on their way.
    pub(super) fn record(&self, in_doubt: usize) {
        let caution = self.caution();
        self.progress.lock().unfinished = Some(match self.destination {
            Destination::Plain => Tally { saved: self.saved, in_doubt, caution },
            _ => Tally { caution, ..Tally::default() },
        });
    }

    fn caution(&self) -> Option<&'static str> {
        match self.on_conflict {
            OnConflict::UpdateAsRead(..) => Some(LOOK_FIRST),
            OnConflict::DeleteAsRead(_) => Some("Run it again."),
            OnConflict::Fail => {
                Some("Send it again with ON CONFLICT, since its rows may be there.")
            }
            _ => self.is_keyless().then_some(
                "The table has no primary key, so rows that are sent again are saved twice. Wait a \
                 minute, look which are there, and send only the others.",
            ),
        }
    }
}
