//! Having a panel's second replicas work out its tiles too, when the [`Standby`] policy says so.
//!
//! The same scan is sent to them as an analyst's, so it gets only the time that panels leave. Its answer is
//! thrown away, and so is any error.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trefoil_model::Grouping;
use trefoil_router::{Class, Standby};

use super::fetch::Fetch;
use super::route::{Dispatcher, Route, Target};
use super::scanner::{Scan, Work};

/// The scans that a node may have under way for this.
const AT_ONCE: usize = 2;
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) struct Warmer {
    policy: Mutex<Standby>,
    places: Arc<Semaphore>,
}

impl Warmer {
    pub fn new(threads: usize) -> Self {
        Self { policy: Mutex::new(Standby::new(threads)), places: Semaphore::new(AT_ONCE).into() }
    }
}

impl Dispatcher {
    /// Notes that the replicas which a route chose have worked out this aggregate, and so have its tiles.
    /// If it is a refresh, the next ones may be sent it too. None needs tiles if this node `has_buckets`.
    pub(super) fn note_cached(
        self: &Arc<Self>,
        route: &Route,
        grouping: &Arc<Grouping>,
        has_buckets: bool,
    ) {
        let Some(shape) = route.shape.filter(|_| route.shortcuts && route.tiles) else { return };
        let (key, recent) =
            ((route.entry.id, shape), || route.targets.iter().filter(|it| !it.is_long_ago));
        self.remembered.note_cached(key, recent(), if has_buckets { usize::MAX } else { 1 });
        if !route.is_refresh || has_buckets {
            return;
        }
        let fill = recent().filter_map(Target::stand_in).map(|second| second.fill).sum();
        let nodes = self.cluster.catalog().nodes.len();
        if !self.warmer.policy.lock().wants(fill, nodes, Instant::now())
            || self.is_saturated(Class::Panel)
        {
            return;
        }
        let Ok(place) = self.warmer.places.clone().try_acquire_owned() else { return };
        let second =
            |target: &Target| Some(Target { replicas: vec![target.stand_in()?], ..*target });
        let seconds = Vec::from_iter(recent().filter_map(second));
        let work =
            Work::Totals { grouping: grouping.clone(), shortcuts: true, tiles: true, known: None };
        let fetch = Fetch {
            dispatcher: self.clone(),
            scan: Arc::new(Scan { stamp: route.stamp, filter: route.filter.clone(), work }),
            tally: Arc::default(),
            batches: None,
        };
        self.scanner.bulk().handle(Class::Analyst).spawn(async move {
            if let Ok(Ok(_)) = tokio::time::timeout(PATIENCE, fetch.run(seconds.clone())).await {
                fetch.dispatcher.remembered.note_cached(key, seconds.iter(), 1);
            }
            drop(place);
        });
    }
}
