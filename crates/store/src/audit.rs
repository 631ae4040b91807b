//! Recomputing a replica's digests from its stored rows.

use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{Audit, ErrorKind, Result, Stamp};

use crate::directory::{MANIFEST, corrupt};
use crate::manifest::Manifest;
use crate::rowset::{Life, RowSet};
use crate::series::Dictionary;
use crate::version::Version;

/// Checks the manifest beside the version's files. It may be newer than the version, so only its
/// checksum can be judged.
pub fn check_manifest(version: &Version) -> Result<()> {
    let beside = version.files().next().map(|file| file.path.with_file_name(MANIFEST));
    beside.map_or(Ok(()), |path| Manifest::read(&path).map(drop))
}

/// Reads every byte of every numbered file, one segment at a time, and every row of the buffer.
pub fn audit(version: &Version) -> Result<Audit> {
    let mut tally = Tally { horizon: version.applied.stamp.horizon(), ..Tally::default() };
    let mut rows = RowSet::new(&version.table);

    if let Some(series) = &version.series_file {
        let (stored, _) = Dictionary::load(Arc::clone(&version.table), &series.file.path)?;
        if stored.len() != series.series {
            return Err(corrupt(&series.file.path, "is not the file that was written"));
        }
        for segment in version.segments.iter() {
            segment.data.check_index()?;
            segment.read_all(Life::NEVER, &mut rows)?;
            if tally.add(&rows, &stored) != segment.data.index.digest {
                return Err(corrupt(&segment.data.file.path, "does not match its digest"));
            }
            rows.clear();
        }
    }
    for chunk in &version.buffer {
        chunk.read_all(Life::NEVER, &mut rows)?;
        tally.add(&rows, &version.dictionary);
        rows.clear();
    }

    let kept = version.applied;
    if (tally.rows, tally.live) != (kept.rows, kept.digest) {
        return Err(ErrorKind::Corrupt.error(format!(
            "the replica stores {} rows with digest {:032x}, but applied {} with digest {:032x}",
            tally.rows, tally.live.0, kept.rows, kept.digest.0
        )));
    }
    Ok(Audit { rows: tally.rows, digest: tally.live.0, history: tally.history.0 })
}

#[derive(Default)]
struct Tally {
    horizon: Stamp,
    rows: u64,
    live: Digest,
    history: Digest,
}

impl Tally {
    /// Counts `rows` in, and returns the digest of them all, replaced or not.
    fn add(&mut self, rows: &RowSet, dictionary: &Dictionary) -> Digest {
        let mut by_life = vec![(0, Digest::default()); rows.lives.len()];
        rows.for_each_digest(dictionary, |row, digest| {
            let (count, sum) = &mut by_life[rows.life[row] as usize];
            (*count, *sum) = (*count + 1, *sum + digest);
        });
        for (&life, &(count, digest)) in rows.lives.iter().zip(&by_life) {
            if !life.is_replaced() {
                self.rows += count;
                self.live += digest;
            }
            // Merges forget what is below the horizon whenever they happen to run, so history
            // must not depend on it.
            if let Some(life) = life.above(self.horizon)
                && life != Life::starting(Life::ALWAYS)
            {
                self.history += Digest(digest.0.wrapping_mul(weight(life)));
            }
        }
        by_life.into_iter().map(|(_, digest)| digest).sum()
    }
}

/// An odd multiplier for the digests of rows with this life. Multiplying distributes over their
/// sum, so it does not matter how a layout groups them.
fn weight(life: Life) -> u128 {
    Digest::of([life.from.0.to_le_bytes(), life.until.0.to_le_bytes()].as_flattened()).0 | 1
}
