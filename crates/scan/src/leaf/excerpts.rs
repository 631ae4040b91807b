//! The only stretches of some series that a scan needs, as for a join to a few events in a long history.
//!
//! A filter has one range of time for all its series. So a replica reads each excerpt with a filter of its own.

use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, Tag, TagSet, TimeRange};

use crate::route::Route;

/// To begin an excerpt takes about as long as to read so many rows.
const ROWS_OF_AN_EXCERPT: u64 = 4000;
const MAX_EXCERPTS: usize = 4096;
/// A run of rows is decoded from its start, so excerpts that are nearer than this are read as one.
const LEAST_GAP: i64 = 300_000_000;

/// They only prune: a scan may give rows outside them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Excerpts {
    /// The positions in the table of the tags that name series.
    columns: Vec<usize>,
    /// Distinct values of those, each with some times that are in order and apart.
    owners: Vec<(Vec<Tag>, Vec<TimeRange>)>,
}

impl Excerpts {
    /// Each of the `owners` has its own values of the tags in `columns`, and its times in order.
    pub fn new(columns: Vec<usize>, mut owners: Vec<(Vec<Tag>, Vec<TimeRange>)>) -> Self {
        for (_, times) in &mut owners {
            times.dedup_by(|next, kept| {
                let is_near = next.first < kept.last.saturating_add(LEAST_GAP);
                kept.last = if is_near { next.last } else { kept.last };
                is_near
            });
        }
        Self { columns, owners }
    }

    fn times(&self) -> impl Iterator<Item = TimeRange> {
        self.owners.iter().flat_map(|it| &it.1).copied()
    }

    /// About how many of a route's rows they hold, if its filter has only their series.
    pub fn rows(&self, route: &Route) -> u64 {
        let window = route.times.intersect(route.filter.time);
        let shares: f64 = self.times().map(|it| window.share_in(it)).sum();
        (route.rows as f64 * shares / self.owners.len().max(1) as f64) as u64
    }

    /// Whether to read them one by one is likely to be quicker than to read all of a route's rows.
    pub(super) fn repay(&self, route: &Route) -> bool {
        let count = self.times().count();
        count <= MAX_EXCERPTS && self.rows(route) + count as u64 * ROWS_OF_AN_EXCERPT < route.rows
    }

    /// The parts of a filter that lie in them. No row passes two.
    pub(crate) fn of<'a>(&'a self, filter: &'a Filter) -> impl Iterator<Item = Filter> + 'a {
        let passes =
            |(column, tag)| filter.tags.get(column).is_none_or(|it: &TagSet| it.contains(tag));
        let owners =
            self.owners.iter().filter(move |it| self.columns.iter().zip(&it.0).all(passes));
        owners.flat_map(move |(tags, times)| {
            let times =
                times.iter().map(|it| it.intersect(filter.time)).filter(|it| !it.is_empty());
            times.map(move |time| {
                let mut part = Filter { time, ..filter.clone() };
                let sets = tags.iter().map(|tag| TagSet::of([tag.clone()]));
                part.tags.extend(self.columns.iter().copied().zip(sets));
                part
            })
        })
    }
}
