//! Asks again for the varied and mixed queries that were kept, at their own snapshots and without shortcuts.
//!
//! This is done between acts, where it slows no panel that is timed. It cannot wait for the end of
//! the run, because a snapshot is kept for only ten minutes.

use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::{Evidence, Outcomes};
use crate::chance::Chance;
use crate::check::{Cells, Table, Verdict};
use crate::client::{Pool, Request, Trip};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;

const SCANS_IN_FLIGHT: usize = 4;
const OLDEST_SNAPSHOT: Micros = 9 * 60 * SECOND;

/// Compares as many as it can by the deadline, in a random order. It changes the settings of the
/// pool's connections.
pub async fn rescan(fleet: &Fleet, pool: &Pool, outcomes: &Outcomes, deadline: Micros) {
    let mut kept = std::mem::take(&mut *outcomes.kept.lock());
    Chance::new(0).dice().shuffle(&mut kept);
    let scans = stream::iter(kept.iter_mut().enumerate());
    let scans = scans.for_each_concurrent(SCANS_IN_FLIGHT, |(client, kept)| async move {
        kept.against_scan = compare(fleet, (pool, client), &kept.evidence).await;
    });
    let _ = timeout(clock::until(deadline), scans).await;
    *outcomes.kept.lock() = kept;
}

async fn compare(
    fleet: &Fleet,
    (pool, client): (&Pool, usize),
    evidence: &Evidence,
) -> Option<Verdict> {
    let (snapshot, _) = match evidence {
        Evidence::Varied(sample) => sample.answer.as_ref().ok()?.as_of?,
        Evidence::Mixed(sample) => sample.answer.as_of()?,
        Evidence::Panel(_) | Evidence::Study(_) => return None,
    };
    let (_, sql) =
        Some(evidence.asked(fleet)).filter(|it| clock::now() - it.0.sent < OLDEST_SNAPSHOT)?;
    let sql = format!("SET trefoil.shortcuts = off; SET trefoil.snapshot = {snapshot}; {sql}");
    let reply = pool.query(client, Request::Simple(&sql), &mut Trip::default()).await;
    let reply =
        reply.inspect_err(|why| eprintln!("not compared with a scan: {why}: {sql}")).ok()?;
    match evidence {
        Evidence::Varied(sample) => {
            let (answer, scanned) =
                (sample.answer.as_ref().ok()?, Table::parse(fleet, &sample.panel, reply.rows()));
            Some(scanned.map_or_else(Verdict::Wrong, |scanned| answer.compare(&scanned)))
        }
        Evidence::Mixed(sample) => Some(sample.answer.compare(&Cells::new(reply.rows()))),
        Evidence::Panel(_) | Evidence::Study(_) => None,
    }
}
