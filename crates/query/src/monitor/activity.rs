//! The last minutes of a node's rates and waits, so that the console's charts are full as soon as it opens.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use chrono::Utc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_resources::metrics::{self, Buckets};
use trefoil_router::Class;

use super::Outcome;

pub(super) const STEP_SECONDS: i64 = 2;
pub(super) const STEPS_KEPT: usize = 150;

/// What happened in one step, or else since the process began.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Step {
    pub rows: u64,
    pub refused: u64,
    pub hedges: u64,
    /// Of panels, analysts' queries and writes.
    pub waits: [Buckets; 3],
    /// By the names of the table and the layout.
    pub scans: BTreeMap<(String, String), u64>,
}

impl Step {
    fn so_far() -> Self {
        let classes = [Class::Panel, Class::Analyst].map(Class::name);
        let refused =
            classes.map(|class| metrics::QUERIES.with([class, Outcome::Refused.name()]).get());
        let [panels, analysts] = classes.map(|class| metrics::QUERY_WAIT.with([class]).buckets());
        let mut scans = BTreeMap::new();
        metrics::LAYOUT_SCANS.each(|[table, layout], count| {
            _ = scans.insert((table.into(), layout.into()), count.get())
        });
        Self {
            rows: metrics::ROWS_WRITTEN.get(),
            refused: refused.iter().sum(),
            hedges: metrics::HEDGES.get(),
            waits: [panels, analysts, metrics::WRITE_WAIT.buckets()],
            scans,
        }
    }

    /// Combines each count with the same one of `other`.
    pub fn combine(&mut self, other: &Self, how: fn(u64, u64) -> u64) {
        self.rows = how(self.rows, other.rows);
        self.refused = how(self.refused, other.refused);
        self.hedges = how(self.hedges, other.hedges);
        self.waits = std::array::from_fn(|at| self.waits[at].combine(other.waits[at], how));
        for (layout, &count) in &other.scans {
            let own = self.scans.entry(layout.clone()).or_default();
            *own = how(*own, count);
        }
        self.scans.retain(|_, count| *count > 0);
    }
}

#[derive(Default)]
pub(super) struct Activity(Mutex<VecDeque<Step>>);

impl Activity {
    pub fn start() -> Arc<Self> {
        let activity = Arc::default();
        tokio::spawn(keep_sampling(Arc::downgrade(&activity)));
        activity
    }

    /// The last steps that have ended, the latest first.
    pub fn latest(&self, steps: usize) -> Vec<Step> {
        self.0.lock().iter().take(steps).cloned().collect()
    }
}

/// Steps end on whole seconds of the wall clock, so that those of different nodes line up if their clocks agree.
async fn keep_sampling(activity: Weak<Activity>) {
    let (mut before, step_millis) = (Step::so_far(), STEP_SECONDS * 1000);
    loop {
        // A timer may end a little early by the wall clock, which must not make a step of the rest.
        let left =
            step_millis - (Utc::now().timestamp_millis() + 100).rem_euclid(step_millis) + 100;
        tokio::time::sleep(Duration::from_millis(left as u64)).await;
        let Some(activity) = activity.upgrade() else { return };
        let now = Step::so_far();
        let mut step = now.clone();
        step.combine(&std::mem::replace(&mut before, now), u64::saturating_sub);
        let mut steps = activity.0.lock();
        steps.push_front(step);
        steps.truncate(STEPS_KEPT);
    }
}
