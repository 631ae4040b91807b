//! Stores the buckets of continuous aggregates, in the background.
//!
//! No answer depends on this, since a query computes whichever buckets are not [held](trefoil_model::Holdings). It
//! makes queries cheap, and lets raw rows expire. So it waits until a bucket's late rows are likely to have come.
//! One of the catalog's voters does it. If two believe that they should, the catalog keeps them apart.

mod filler;
mod parting;
mod revival;
mod sweep;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::Catalog;
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Table, TableId, TimeRange, TimeSet};
use trefoil_query::Engine;
use trefoil_sql::failure::contain;

pub(crate) use self::filler::{Filler, rows_of, sql_name};
pub(crate) use self::parting::parted_by;
use self::revival::Candidates;
use crate::{Budget, Session};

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
        revival::forget_dropped(&catalog);
        rests.retain(|id, _| catalog.tables.contains_key(id));
        for (&id, entry) in &catalog.tables {
            let Some(aggregate) = entry.table.continuous() else { continue };
            if !aggregate.is_following || !is_in_charge(&**cluster, id.0 as usize) {
                continue;
            }
            let (filler, name) = (Filler::new(&engine, &loads, id), &entry.table.name);
            if let Err(error) = contain(filler.revive_once()).await {
                tracing::warn!("cannot compare \"{name}\" with its table: {error}");
            }
            let mut left = rests.remove(&id).unwrap_or_default();
            if let Err(error) = contain(filler.fill(due, TURN, &mut left)).await {
                rests.insert(id, left);
                tracing::warn!("cannot store buckets of \"{name}\" yet: {error}");
            }
        }
    }
}

impl Session {
    /// Has an aggregate that has met other windows since an earlier catalog answer rightly from the next statement on.
    pub(crate) async fn revive_buckets(&self, before: &Catalog) {
        let catalog = self.engine.cluster().catalog();
        for &id in catalog.tables.keys() {
            if Candidates::of(&catalog, id).is_some_and(|it| Some(it) != Candidates::of(before, id))
            {
                // The change has been made all the same, and the background tries again and reports.
                let _ = Box::pin(Filler::new(&self.engine, &self.loads, id).revive_once()).await;
            }
        }
    }

    /// Must come before rows are deleted from a table, or they would seem never to have been loaded into it.
    pub(crate) async fn finish_comparing(&self, catalog: &Catalog, raw: TableId) {
        for (&id, entry) in &catalog.tables {
            if entry.table.continuous().is_some_and(|it| it.source == Some(raw))
                && Candidates::of(catalog, id).is_some_and(|it| it.may_have_rows())
            {
                // The deletion may be of the very row that fails the aggregate's query.
                let _ = Box::pin(Filler::new(&self.engine, &self.loads, id).revive_once()).await;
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
