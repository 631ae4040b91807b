//! What a write takes for granted, which its leader checks once the write has its stamp.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_catalog::Catalog;
use trefoil_model::{Author, ErrorKind, PartitionId, Result, ShardKey, Stamp, TableId, Term};

use super::Replica;
use super::lead::APPLYING_PATIENCE;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, leading_term};

/// The most that a leader adds to a deadline for the time that it has held the write back.
const LONGEST_HOLD: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Premise {
    pub author: Option<Author>,
    /// The snapshot in which its statement found the table, and the columns that it gives values.
    pub seen: Stamp,
    pub columns: Vec<usize>,
    /// As its [rows](trefoil_model::Gathered::bucket) have it.
    pub bucket: Option<(ShardKey, u64)>,
    /// It is not logged at a later stamp, since its client may have given up, and corrected the rows.
    pub deadline: Stamp,
}

pub(crate) fn missed_its_deadline() -> trefoil_model::Error {
    ErrorKind::Unavailable.error("the write was too long on its way")
}

impl Premise {
    pub(super) fn held_for(self, time: Duration) -> Self {
        Self { deadline: self.deadline.plus(time.min(LONGEST_HOLD)), ..self }
    }

    /// Fails unless the write may be logged at `stamp`. The catalog must have every change below that.
    pub(super) fn check(&self, catalog: &Catalog, table: TableId, stamp: Stamp) -> Result<()> {
        if stamp > self.deadline {
            return Err(missed_its_deadline());
        }
        self.check_table(catalog, table, stamp)
    }

    /// Fails if the statement's names no longer mean at `stamp` what they meant to it.
    pub fn check_table(&self, catalog: &Catalog, table: TableId, stamp: Stamp) -> Result<()> {
        let entry = catalog.tables.get(&table);
        // They may have been counted before the snapshot was last renewed.
        if entry
            .zip(self.bucket)
            .is_some_and(|(it, (bucket, rivals))| it.lineage.feeds.rivals_of(bucket) > rivals)
        {
            return Err(ErrorKind::Conflict.error("another bucket has begun to feed these series"));
        }
        let entry = entry.filter(|_| catalog.changed > self.seen);
        // The cluster's own writes go by ids.
        let Some(entry) = entry.filter(|_| self.author.is_some()) else { return Ok(()) };
        if let Some((old, new)) = entry.name_at(self.seen).zip(entry.name_at(stamp))
            && old != new
        {
            let error = ErrorKind::Conflict.error(format!("table \"{old}\" was renamed meanwhile"));
            return Err(error.with_hint("Run the statement again."));
        }
        entry.table_as_of(stamp).check_takes_rows_of(&entry.table_as_of(self.seen), &self.columns)
    }
}

/// The last writes that a leader has appended, as far back as they have one author.
#[derive(Clone, Copy)]
pub(super) struct Run {
    term: Term,
    author: Option<Author>,
    /// No earlier write is stamped above this.
    after: Stamp,
    last: Stamp,
}

/// Asks a replica for the stamp of its last write, once it has reached a threshold.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastWrite(pub PartitionId, pub trefoil_model::Threshold);

impl Call for LastWrite {
    type Reply = Result<Stamp>;
    const NAME: &'static str = "last-write";
    const TIMEOUT: Duration = Duration::from_secs(3600);
}

/// Asks a leader for a stamp that no write is above, but for this author's.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastOthersWrite(pub PartitionId, pub Author);

impl Call for LastOthersWrite {
    type Reply = Result<Stamp, LeaderError>;
    const NAME: &'static str = "last-others-write";
    const TIMEOUT: Duration = Duration::from_secs(30);
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    super::foresight::serve(local, handlers);
    handlers.serve(local, |local, LastOthersWrite(partition, author)| async move {
        let replica = local.member_of(partition)?;
        leading_term(&replica.group)?;
        let fence = replica.committed_fence().await?;
        let view = replica.view(Some(fence), APPLYING_PATIENCE).await;
        let last = view.map_err(LeaderError::Refused)?.last_write();
        let run =
            replica.inbox.run.lock().filter(|it| it.author == Some(author) && last <= it.last);
        Ok(run.map_or(last, |it| it.after.min(last)))
    });
}

impl Replica {
    /// Takes note of a write that is about to be appended.
    pub(super) fn note_author(&self, term: Term, author: Option<Author>, stamp: Stamp) {
        let mut run = self.inbox.run.lock();
        let after = match run.filter(|it| it.term == term) {
            Some(run) if run.author == author => run.after,
            Some(run) => run.last,
            None if self.progress.borrow().applied.term == term => self.store.view().last_write(),
            // It has yet to apply what earlier leaders logged.
            None => stamp,
        };
        *run = Some(Run { term, author, after, last: stamp });
    }
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Change, Feed, Feeds};
    use trefoil_model::{Column, ColumnType, Table, TableDefinition};

    use super::*;

    #[test]
    fn a_rival_bucket_stops_a_write_whose_snapshot_was_renewed_after_it_came() {
        let (mut catalog, table) = (Catalog::default(), TableId(1));
        let definition = Table::new(TableDefinition {
            name: "t".into(),
            columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
            primary_key: vec!["time".into()],
            ..TableDefinition::default()
        });
        catalog
            .apply(Stamp(1), &Change::CreateTable { table: definition.unwrap().into(), request: 1 })
            .unwrap();
        let buckets = ["north", "south"].map(|it| ShardKey::of([&it.into()]));
        let holds = buckets.map(|bucket| {
            let feeds =
                Feeds { buckets: vec![Feed::new(bucket, [].into_iter())], ..Feeds::default() };
            let seen = Stamp(catalog.changed.0 + 1);
            catalog.apply(seen, &Change::Feed(table, feeds.into())).unwrap();
            let (author, bucket) = (Some(Author(1)), Some((buckets[0], 0)));
            Premise { author, seen, bucket, ..Premise::default() }
                .check_table(&catalog, table, seen)
                .is_ok()
        });
        assert_eq!(holds, [true, false]);
    }
}
