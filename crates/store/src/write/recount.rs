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
    let mut change = Content::default();
    for (part, is_repeated) in parts.iter().zip(repeats(version, parts)?) {
        let all = Rows::new(part.decode()?.keys, Vec::new());
        let first = known_keys(version, &all).filter(|it| !is_repeated[it.0 as usize]);
        let (rows, series): (Vec<_>, Vec<_>) = first.map(|(row, key)| (row, key.0)).unzip();
        let mut keys = all.select(rows);
        let mut content_at = |stamp| -> Result<Content> {
            keys.on_conflict = OnConflict::DeleteAsRead(stamp);
            let (rows, digest) = look_up_all(version, &keys, series.clone(), usize::MAX)?.removed;
            Ok(Content { rows, digest: digest.0 })
        };
        change = change + content_at(Visibility::NEVER)? - content_at(since)?;
    }
    Ok(change)
}

/// For each row of each part, whether an earlier one has its key.
fn repeats(version: &Version, parts: &[EncodedRows]) -> Result<Vec<Vec<bool>>> {
    let (mut all, mut last_times, mut ascends) =
        (Vec::new(), vec![i64::MIN; version.dictionary.len()], true);
    for part in parts {
        let rows = part.decode()?;
        all.push(vec![false; rows.len()]);
        for (_, (id, time)) in known_keys(version, &rows) {
            ascends &= std::mem::replace(&mut last_times[id as usize], time) < time;
        }
    }
    let keys = if ascends { 0 } else { all.iter().map(Vec::len).sum::<usize>() };
    let passes = keys.div_ceil(KEYS_IN_A_PASS) as u64;
    for pass in 0..passes {
        let mut seen = HashSet::default();
        for (part, is_repeated) in parts.iter().zip(&mut all) {
            for (row, key) in known_keys(version, &part.decode()?) {
                is_repeated[row as usize] |=
                    FixedState::default().hash_one(key) % passes == pass && !seen.insert(key);
            }
        }
    }
    Ok(all)
}

/// The position, the series and the time of each row whose series the replica has.
fn known_keys(version: &Version, rows: &Rows) -> impl Iterator<Item = (u32, (u32, i64))> + use<> {
    let (times, (picked, series)) = (rows.keys.times_of_rows(), of_known_series(version, rows));
    picked.into_iter().zip(series).map(move |(row, id)| (row, (id, times[row as usize])))
}
