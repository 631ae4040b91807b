//! Applying the entries of [transactions](crate::transaction).

use std::sync::Arc;

use trefoil_model::{LogPosition, Part, PartChange, Result, Stamp, TransactionId};

use super::Replica;
use crate::transaction::staged::{Publish, StagedPart};
use crate::version::Version;
use crate::write::apply::{Change, Step, check_order};

impl Replica {
    /// Applies an entry that stages parts. One whose number it has already is ignored.
    pub fn stage(
        &self,
        position: LogPosition,
        transaction: TransactionId,
        parts: &[Part],
    ) -> Result<()> {
        let parts = Vec::from_iter(parts.iter().map(|part| (part.number, StagedPart::of(part))));
        self.finish_entry(position, |version| {
            let all = Arc::make_mut(&mut version.transactions);
            parts.into_iter().for_each(|(number, part)| all.add((transaction, number), part));
        })
    }

    /// Applies an entry that drops all of a transaction's parts.
    pub fn discard(&self, position: LogPosition, transaction: TransactionId) -> Result<()> {
        self.finish_entry(position, |it| Arc::make_mut(&mut it.transactions).remove(transaction))
    }

    /// Applies the next part of an entry that publishes a commit. Says whether the entry is now applied, and the
    /// transaction's parts are dropped. The replica's last stamp tells which part is next, as for a
    /// [large write](Self::apply_part).
    ///
    /// A commit that is not above the last write changes no row. Nor does one of which a part is missing.
    pub fn publish_next(&self, position: LogPosition, publish: Publish) -> Result<bool> {
        let Publish { transaction, stamp: last, parts, tables } = publish;
        let view = self.view();
        let (reached, first) = (view.last_write(), Stamp(last.0 + 1 - parts.len() as i64));
        if position.index <= view.position().index {
            return Ok(true);
        }
        let is_begun = view.unfinished_write() == Some(last);
        if reached < last && !parts.is_empty() && (is_begun || view.has_staged(transaction, parts))
        {
            let stamp = if is_begun { Stamp(reached.0 + 1) } else { first };
            check_order(reached, stamp)?;
            let number = parts.iter().nth((stamp.0 - first.0) as usize).expect("a part is left");
            let part = view.0.transactions.require((transaction, number))?.read()?;
            // A version that is still referred to would be copied.
            drop(view);
            match part.change {
                PartChange::Rows(rows) => {
                    let step = Step { id: None, stamp, rows: &rows.decode()? };
                    self.apply_rows(position, Some(step), Some(last))?;
                }
                PartChange::Deletion { rows, counted } => {
                    self.delete(position, (None, stamp), (&rows, counted), Some(last))?;
                }
            }
            if stamp < last {
                return Ok(false);
            }
        } else {
            drop(view);
        }
        self.finish_entry(position, |version| {
            let is_whole = version.transactions.has_all(transaction, parts);
            let all = Arc::make_mut(&mut version.transactions);
            all.remove(transaction);
            if version.applied.stamp <= last && is_whole && !tables.is_empty() {
                Arc::make_mut(&mut all.last_commits).extend(tables.iter().map(|&it| (it, last)));
            }
            if version.applied.stamp < last {
                Change::default().commit(version, last);
            }
        })?;
        Ok(true)
    }

    /// Makes an edit that cannot fail, and moves past the entry, unless that has been applied already.
    fn finish_entry(&self, position: LogPosition, edit: impl FnOnce(&mut Version)) -> Result<()> {
        self.directory.check_healthy()?;
        let (_applying, _applier) = (self.applying.lock(), self.applier.lock());
        let mut current = self.current.write();
        if position.index > current.applied.position.index {
            let version = Arc::make_mut(&mut current);
            edit(version);
            version.applied.position = position;
        }
        Ok(())
    }
}
