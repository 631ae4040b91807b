//! Keeps rows that a source sends again out of the log.
//!
//! A replica applies one entry at a time, and looks up every old row. So a source that sends hours
//! again would keep all three busy, and queries would wait for the fresh rows behind it. Instead the
//! leader looks up a large write of old rows first, on a background thread. If the partition holds
//! every one of them already, the write is logged without its rows.
//!
//! Such a write takes effect at the lookup, which comes after a fence and so after every write that
//! was acknowledged before this one began. Whatever lands between the lookup and the entry was
//! concurrent with it, and counts as later. The entry still records the write's id, so that a copy
//! which was delayed cannot undo a correction. If even one row differs, the write is logged whole:
//! part of it cannot take effect earlier than the rest.

use std::time::Duration;

use trefoil_model::{Parts, Result, Rows};
use trefoil_store::View;

use super::Replica;
use super::local::ReplicaContext;

/// Fewer rows than this are applied too soon to matter, and newer ones are seldom repeats.
const LEAST_ROWS: usize = 4096;
const LEAST_AGE: Duration = Duration::from_secs(60);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(2);

/// Whether rows that are written at `now` are worth looking up before they are logged.
pub(crate) fn may_be_duplicates(rows: &Rows, now: i64) -> bool {
    let old = now - LEAST_AGE.as_micros() as i64;
    rows.len() >= LEAST_ROWS && rows.keys.times.last().is_some_and(|&time| time < old)
}

impl Replica {
    /// A leader's store with every write that has been acknowledged, if it gets there soon.
    pub(super) async fn up_to_date_view(&self) -> Option<View> {
        self.view(Some(self.committed_fence().await.ok()?), CATCH_UP_PATIENCE).await.ok()
    }

    /// No rows, if these would change nothing. Otherwise, or if that cannot be told, the same rows.
    pub(super) async fn unless_held(&self, rows: Parts, context: &ReplicaContext) -> Parts {
        let Some(view) = self.up_to_date_view().await else { return rows };
        let sent = rows.clone();
        let compare = move || -> Result<Option<Parts>> {
            let mut none = None;
            for part in sent.iter() {
                // History that is loaded for the first time shows that by any one of its keys.
                if let Some(key) = part.sheets().and_then(|it| it.any_key_of(it.bursts() / 2))
                    && view.stored_among(&Rows::new(key, Vec::new()))?.next().is_none()
                {
                    return Ok(None);
                }
                let rows = part.decode()?;
                if !view.holds(&rows)? {
                    return Ok(None);
                }
                none = Some(rows.slice(0..0).encode()?.into());
            }
            Ok(none)
        };
        context.comparisons.run(compare).await.ok().flatten().unwrap_or(rows)
    }
}
