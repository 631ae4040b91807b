//! Keeps a blind deletion from taking half of a transaction.
//!
//! Such a deletion is logged only where it has counted rows. It takes effect there at its own stamp, and in effect at its
//! count in all other partitions. A commit in between that wrote to both kinds would lose some of its rows and keep
//! others. So the deletion is refused, and sent again to all the partitions that have had a commit since its count.

use std::sync::Arc;

use trefoil_model::{Error, ErrorKind, PartitionId, Result, Stamp};

use super::{CommitRecord, TablePremise};
use crate::{Catalog, Fix, Partition, TableEntry};

impl Catalog {
    /// The other partitions in which a deletion must be logged, if it was `counted` at a stamp and is `logged` in these.
    pub fn partitions_to_delete_in<'a>(
        &self,
        entry: &'a TableEntry,
        logged: &[PartitionId],
        counted: Stamp,
    ) -> Vec<&'a Arc<Partition>> {
        let raced = entry.partitions().filter(|it| self.last_shared_commit(it.key()) > counted);
        let (own, others): (Vec<_>, Vec<_>) = raced.partition(|it| logged.contains(&it.id));
        if own.is_empty() { Vec::new() } else { others }
    }

    /// Fails if a client's blind deletion on this premise needs more partitions than those that it is `logged` in.
    pub fn check_deletion(&self, premise: &TablePremise, logged: &[PartitionId]) -> Result<()> {
        let is_of_a_range = premise.by_name && premise.columns.is_empty();
        let entry = self.tables.get(&premise.table).filter(|_| is_of_a_range);
        match entry.filter(|_| self.has(Fix::WHOLE_DELETIONS)) {
            Some(it) if !self.partitions_to_delete_in(it, logged, premise.seen).is_empty() => {
                Err(Self::deletion_would_tear())
            }
            _ => Ok(()),
        }
    }

    /// The same, for a commit that has no guards. It passes one that is more than a deletion.
    pub fn check_unguarded_deletion(&self, record: &CommitRecord) -> Result<()> {
        let only_deletes = record.shares.iter().flat_map(|it| &it.footprints).all(|it| it.deletes);
        let ([premise], true) = (&record.premises[..], only_deletes) else { return Ok(()) };
        let logged = Vec::from_iter(record.shares.iter().map(|it| it.partition.id()));
        self.check_deletion(premise, &logged)
    }

    /// The refusal after which a deletion is sent to more partitions.
    pub fn deletion_would_tear() -> Error {
        ErrorKind::Conflict
            .error("transactions kept writing to other partitions of the table during the deletion")
            .with_hint("Run the statement again.")
    }
}
