//! The times that failed requests have given their lines without one. A resend may come to any node, so all are told.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Fix;
use trefoil_cluster::Cluster;

use crate::cluster::ClusterHandle;
use crate::net::call::{Call, Handlers};

/// InfluxDB's clients wait for up to about two minutes between tries.
const KEPT_FOR: Duration = Duration::from_secs(5 * 60);
const MOST_KEPT: usize = 50_000;

/// The digest of a request, and its time unless that is to be forgotten. Since format 20.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Note {
    pub request: u128,
    pub time: Option<i64>,
}

impl Call for Note {
    type Reply = ();
    const NAME: &'static str = "note-undated";
    const TIMEOUT: Duration = Duration::from_secs(1);
    const IS_AWAITED: bool = false;
}

/// By request, each with the moment when it was noted.
#[derive(Default)]
pub(crate) struct Times(Mutex<BTreeMap<u128, (i64, Instant)>>);

impl Times {
    pub fn take(&self, request: u128) -> Option<i64> {
        let (time, noted) = self.0.lock().remove(&request)?;
        (noted.elapsed() < KEPT_FOR).then_some(time)
    }

    fn note(&self, Note { request, time }: Note) {
        let mut all = self.0.lock();
        all.remove(&request);
        if all.len() >= MOST_KEPT {
            let mut moments = Vec::from_iter(all.values().map(|it| it.1));
            let median = *moments.select_nth_unstable(MOST_KEPT / 2).1;
            all.retain(|_, it| it.1 > median);
        }
        all.extend(time.map(|time| (request, (time, Instant::now()))));
    }
}

pub(crate) fn serve(handlers: &mut Handlers) -> Arc<Times> {
    let times = Arc::<Times>::default();
    handlers.serve(&times, |times, note: Note| async move { times.note(note) });
    times
}

impl ClusterHandle {
    pub(crate) fn spread_undated(&self, note: Note) -> BoxFuture<'static, ()> {
        self.undated.note(note);
        let (catalog, peers, me) = (self.catalog(), self.leaders.peers.clone(), self.node());
        let telling = tokio::spawn(async move {
            if catalog.has(Fix::UNDATED_LINES) {
                let others = catalog.nodes.keys().filter(|&&node| node != me);
                join_all(others.map(|&node| peers.call(node, &note))).await;
            }
        });
        telling.map(drop).boxed()
    }
}
