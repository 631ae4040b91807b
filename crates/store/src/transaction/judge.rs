//! What a transaction's next rows would meet, found without applying them.

use std::iter::zip;
use std::sync::Arc;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use trefoil_model::{Collisions, EncodedRows, OnConflict, Result, Rows, Stamp};

use super::guard::Repeated;
use crate::series::Dictionary;
use crate::version::has_yet_to_hear;
use crate::{Verdict, View};

/// What a replica says of rows that a transaction is about to add.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judgement {
    /// Whether others have changed a row with one of their keys since the transaction read it.
    pub has_changed: bool,
    /// What writing them to the transaction's branch would give: `Applied`, `Unexpected` or `Collided`.
    pub verdict: Verdict,
}

impl View {
    /// Whether a row with a key of these parts has been added, written again or deleted after `since`. Always true if
    /// that is below the horizon.
    pub fn has_any_key_changed(&self, parts: &[EncodedRows], since: Stamp) -> Result<bool> {
        for part in parts.iter().take_while(|_| since < self.last_write()) {
            if self.have_keys_changed(&part.decode()?, since, Repeated::Counts)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The verdict that a write of these parts would get. It does not test whether rows are as they were read.
    pub fn verdict_on(&self, parts: &[EncodedRows]) -> Result<Verdict> {
        let (mut keys, mut added) = (SeenKeys::new(self), 0);
        let mut collisions = Collisions::default();
        for part in parts {
            let rows = part.decode()?;
            if rows.keys.tags.len() > self.0.table.tags.len() {
                return Err(has_yet_to_hear());
            } else if let OnConflict::Fail | OnConflict::Nothing = rows.on_conflict {
                let first = keys.first_among(&rows);
                let new = first.len() - self.stored_among(&first)?.count();
                match rows.on_conflict {
                    OnConflict::Nothing => added += new as u64,
                    _ if new < rows.len() => return Ok(Verdict::Unexpected),
                    _ => {}
                }
            } else if !rows.rounded.is_empty() {
                let rounded = (0..).zip(&rows.rounded.numbers).filter(|it| *it.1 != 0);
                let rounded = rows.select(rounded.map(|it| it.0).collect());
                let colliding = self.overwriting_among(&rounded)?;
                collisions.merge(Collisions::of(
                    colliding.map(|it| rounded.rounded.numbers[it]).collect(),
                ));
            }
        }
        Ok(match collisions.count {
            0 => Verdict::Applied { added },
            _ => Verdict::Collided(collisions),
        })
    }
}

/// The keys of a write's rows so far. Their series are numbered apart from the replica's.
struct SeenKeys {
    series: Dictionary,
    keys: HashSet<(u32, i64)>,
}

impl SeenKeys {
    fn new(view: &View) -> Self {
        Self { series: Dictionary::new(Arc::clone(&view.0.table)), keys: HashSet::default() }
    }

    /// The rows whose keys no earlier row has had, without their values.
    fn first_among(&mut self, rows: &Rows) -> Rows {
        let keys = zip(self.series.intern(rows), rows.keys.times_of_rows());
        let first = (0..).zip(keys).filter(|&(_, key)| self.keys.insert(key));
        Rows::new(rows.keys.clone(), Vec::new()).select(first.map(|it| it.0).collect())
    }
}
