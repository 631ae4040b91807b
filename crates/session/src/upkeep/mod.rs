//! Stores the buckets of continuous aggregates, in the background.
//!
//! No answer depends on this, since a query computes whichever buckets are not [held](trefoil_model::Holdings). It
//! makes queries cheap, and lets raw rows expire. So it waits until a bucket's late rows are likely to have come.
//! One of the catalog's voters does it. If two believe that they should, the catalog keeps them apart.

mod chunks;
mod filler;
mod keeping;
mod outdating;
mod parting;
mod policy;
mod touched;
mod watch;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Table, TimeRange, TimeSet};
use trefoil_query::Engine;
use trefoil_sql::failure::contain;

use self::filler::Filler;
pub(crate) use self::filler::{rows_of, sql_name};
pub(crate) use self::watch::Watch;
use crate::Budget;

const ROUND: Duration = Duration::from_secs(2);
/// How long after its end a bucket is stored.
const SETTLING: Duration = Duration::from_secs(600);
/// How long one that was reopened, or that a job has left unfinished, waits. That bounds what corrections can cost.
const PAUSE: Duration = Duration::from_secs(300);
/// The same if its raw rows are waiting to expire.
const URGENT_PAUSE: Duration = Duration::from_secs(3);
/// How long one aggregate is worked on before the next has its turn.
const TURN: Duration = Duration::from_secs(30);

/// Runs for as long as its node does.
pub async fn keep_aggregates(engine: Arc<Engine>, loads: Budget) -> Infallible {
    let cluster = engine.cluster();
    // What is left of a pass in which a job has failed, so that one bad row does not hold up all later ones.
    let mut rests = BTreeMap::new();
    loop {
        tokio::time::sleep(ROUND).await;
        let catalog = cluster.catalog();
        rests.retain(|id, _| catalog.tables.contains_key(id));
        for (&id, entry) in &catalog.tables {
            let Some(aggregate) = entry.table.continuous() else { continue };
            if !aggregate.is_following
                || entry.dropped.is_some()
                || !is_in_charge(&**cluster, id.0 as usize)
            {
                continue;
            }
            let (filler, name) = (Filler::new(&engine, &loads, id), &entry.table.name);
            let mut left = rests.remove(&id).unwrap_or_default();
            if let Err(error) = contain(filler.fill(due, TURN, &mut left)).await {
                rests.insert(id, left);
                tracing::warn!("cannot store buckets of \"{name}\" yet: {error}");
            }
        }
    }
}

/// Whether this is the first voter that answers, counting from an aggregate's own place among them.
fn is_in_charge(cluster: &dyn Cluster, place: usize) -> bool {
    let voters = &cluster.catalog().voters;
    let in_turn = voters.iter().cycle().skip(place % voters.len().max(1)).take(voters.len());
    let me = cluster.node();
    in_turn.map(|it| it.node).find(|&it| it == me || !cluster.is_suspect(it)) == Some(me)
}

/// The buckets that should be stored now.
fn due(aggregate: &Table, snapshot: &Snapshot) -> Option<TimeSet> {
    let Snapshot { stamp, catalog } = snapshot;
    let (holdings, raw) =
        (&aggregate.continuous()?.holdings, catalog.raw_table_of(aggregate, *stamp)?);
    let waiting = |end: i64, pause| {
        let before = holdings.buckets_within(TimeRange { last: end - 1, ..TimeRange::default() });
        holdings.waiting_since(stamp.minus(pause)).intersect(&before)
    };
    let settled = waiting(snapshot.now() - SETTLING.as_micros() as i64, PAUSE);
    let expiring = waiting(catalog.accepted_times(&raw.table, *stamp).first, URGENT_PAUSE);
    Some(settled.iter().chain(expiring.iter()).collect())
}
