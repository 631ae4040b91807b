//! Whether a deletion that has waited for its transaction's commit would take just the rows that it counted.
//!
//! The commit saves its new rows first. So the rows that count are those which the deletion covers, but for the keys that
//! follow it in its entry. The answer depends on the log alone.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use trefoil_model::{Content, Deletion, EncodedRows, OnConflict, Result, Rows, Stamp};

use super::apply::{look_up_all, of_known_series};
use super::delete::predicate_of;
use crate::rowset::Visibility;
use crate::version::Version;

/// About so many keys are remembered at a time.
const KEYS_IN_A_PASS: usize = 800_000;

/// Whether a deletion's rows are at `stamp` as they were when they were `counted`, apart from its `own` keys.
pub fn is_as_counted(
    version: &Version,
    (rows, counted): (&Deletion, Stamp),
    own: &[EncodedRows],
    stamp: Stamp,
) -> Result<bool> {
    // A replica's own horizon is never later than this, but may differ from its peers'.
    if counted < stamp.horizon() {
        return Ok(false);
    }
    let change = version.change_since(counted, &predicate_of(version, rows, Visibility::NEVER)?)?;
    Ok(change == change_of_keys(version, own, counted)?)
}

/// What has been added since a stamp to the content of the rows with these keys, which may come more than once.
fn change_of_keys(version: &Version, parts: &[EncodedRows], since: Stamp) -> Result<Content> {
    let total = parts.iter().map(|it| Ok(it.decode()?.len())).sum::<Result<usize>>()?;
    let (passes, mut change) = (total.div_ceil(KEYS_IN_A_PASS) as u64, Content::default());
    for pass in 0..passes {
        let mut seen = HashSet::default();
        for part in parts {
            let all = Rows::new(part.decode()?.keys, Vec::new());
            let (times, (rows, series)) =
                (all.keys.times_of_rows(), of_known_series(version, &all));
            let is_next = |&(row, id): &(u32, u32)| {
                let key = (id, times[row as usize]);
                FixedState::default().hash_one(key) % passes == pass && seen.insert(key)
            };
            let (rows, series): (Vec<_>, Vec<_>) =
                rows.into_iter().zip(series).filter(is_next).unzip();
            let mut keys = all.select(rows);
            let mut content_at = |stamp| -> Result<Content> {
                keys.on_conflict = OnConflict::DeleteAsRead(stamp);
                let (rows, digest) =
                    look_up_all(version, &keys, series.clone(), usize::MAX)?.removed;
                Ok(Content { rows, digest: digest.0 })
            };
            change = change + content_at(Visibility::NEVER)? - content_at(since)?;
        }
    }
    Ok(change)
}
