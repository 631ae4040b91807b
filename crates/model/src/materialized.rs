//! Views whose rows are stored. To its replicas, such a view is a table like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::table::DAWN;
use crate::{Grid, Holdings, Scope, Stamp, Table, TableId, TableKind, TagSet, TimeRange, View};

/// What makes a table a materialized view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Materialized {
    /// Its query. The table's first columns are those of the answer.
    pub view: View,
    /// False while it is `WITH NO DATA`.
    pub is_populated: bool,
    /// If it keeps itself up to date.
    pub continuous: Option<Continuous>,
}

/// A materialized view that groups one table's rows by buckets of time, and always equals its query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuous {
    /// The other keys of its groups.
    pub keys: Vec<GroupKey>,
    /// Which buckets are stored.
    pub holdings: Holdings,
    /// The raw table whose writes it follows, or last did.
    pub source: Option<TableId>,
    /// The stamp at which it began to follow them, or stopped.
    pub switched: Stamp,
    /// Whether it follows them now.
    pub is_following: bool,
    /// From its refresh policy. Buckets that are older than this are [kept](Holdings::keep_groups) when their raw rows are deleted.
    #[serde(default, deserialize_with = "crate::format::since_18")]
    pub start_offset: Option<Duration>,
    /// The same in months, days and microseconds, unless it was set before format 20.
    #[serde(default, deserialize_with = "crate::format::since_18")]
    pub start_interval: Option<(i32, i32, i64)>,
    /// The stamp at which that was set.
    #[serde(default, deserialize_with = "crate::format::since_18")]
    pub policy_set: Stamp,
}

/// A column of a continuous aggregate by which it groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKey {
    /// Its position in the view.
    pub column: usize,
    /// If it is just a tag of the raw table, its position there. Any other may be null, and has a hidden tag with its text.
    pub tag: Option<usize>,
}

/// How a query that can be a continuous aggregate groups its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucketing {
    /// The buckets.
    pub grid: Buckets,
    /// The column of its answer that has their starts.
    pub column: usize,
    /// The other keys.
    pub keys: Vec<GroupKey>,
}

/// Cuts all of time into buckets. Each grid holds from its origin to the next one's, and the first before that too.
///
/// A calendar is listed, so that the catalog needs no rules of time zones, which another release may have otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buckets(Arc<Vec<Grid>>);

impl From<Grid> for Buckets {
    fn from(only: Grid) -> Self {
        Self(vec![only].into())
    }
}

impl Buckets {
    /// Those with these starts, which ascend. All earlier ones are treated as one, and so are all later ones.
    pub fn starting_at(starts: &[i64]) -> Self {
        let starts = starts.iter().copied().filter(|&it| it > DAWN);
        let all = Vec::from_iter([2 * DAWN].into_iter().chain(starts).chain([i64::MAX / 2]));
        let each = all.windows(2).map(|pair| Grid { origin: pair[0], width: pair[1] - pair[0] });
        let mut grids = Vec::from_iter(each);
        grids.dedup_by_key(|it| it.width);
        Self(grids.into())
    }

    /// The one that holds `time`.
    pub fn bucket(&self, time: i64) -> TimeRange {
        self.0[self.0.partition_point(|it| it.origin <= time).saturating_sub(1)].bucket(time)
    }
}

/// Some of a continuous aggregate's rows, for the server's own queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregatePart {
    /// The buckets of this time, computed from the raw rows. It lacks their kept groups.
    Computed(TimeRange),
    /// The [kept groups](Holdings::kept_groups) of this time.
    Kept(TimeRange),
    /// The buckets that are [deletable](Holdings::deletable), and all kept groups.
    Deletable,
    /// All the others.
    Live,
    /// What its query gives on just the raw rows of this time whose tags have these values.
    OfSeries(TimeRange, BTreeMap<usize, TagSet>),
}

impl AggregatePart {
    /// With no bucket to compute, it is all that is stored, right or not.
    pub const STORED: Self = Self::Computed(TimeRange { first: 1, last: 0 });
}

impl Continuous {
    /// One that has stored no bucket, and has yet to follow its table.
    pub fn new(keys: Vec<GroupKey>, grid: Buckets) -> Self {
        let (source, switched, is_following) = Default::default();
        let (start_offset, start_interval, policy_set) = Default::default();
        let holdings = Holdings::new(grid);
        Self {
            keys,
            holdings,
            source,
            switched,
            is_following,
            start_offset,
            start_interval,
            policy_set,
        }
    }

    /// Whether a deletion that was worked out at a stamp may not have known of its policy.
    pub fn has_policy_after(&self, stamp: Stamp) -> bool {
        self.start_offset.is_some() && self.policy_set.max(self.switched) > stamp
    }

    /// The groups of just the raw rows in a scope, if no group can have others too.
    pub fn scope_like(&self, raw: &Scope) -> Option<Scope> {
        let own = |(&tag, set): (&usize, &TagSet)| {
            Some((self.keys.iter().find(|it| it.tag == Some(tag))?.column, set.clone()))
        };
        raw.0.iter().map(|sets| sets.iter().map(own).collect()).collect::<Option<_>>().map(Scope)
    }
}

impl Table {
    /// What makes it a materialized view, if it is one.
    pub fn materialized(&self) -> Option<&Materialized> {
        self.declaration.materialized.as_ref()
    }

    /// Its query, if it is a view of either kind.
    pub fn query(&self) -> Option<&View> {
        self.view().or(self.materialized().map(|it| &it.view))
    }

    /// The same, to be changed.
    pub fn query_mut(&mut self) -> Option<&mut View> {
        let declaration = Arc::make_mut(&mut self.declaration);
        match &mut declaration.kind {
            TableKind::View(view) => Some(view),
            _ => declaration.materialized.as_mut().map(|it| &mut it.view),
        }
    }

    /// The same view, with the `new_name` of each source that gets one. That is asked with its position and its name.
    pub fn with_source_names(&self, new_name: impl Fn(usize, &str) -> Option<String>) -> Self {
        let mut view = self.clone();
        for (at, source) in self.query().iter().flat_map(|it| &it.sources).enumerate() {
            if let Some(name) = new_name(at, &source.table).filter(|it| *it != source.table)
                && let Some(query) = view.query_mut()
            {
                query.sources[at].table = name;
            }
        }
        view
    }

    /// A materialized view with its own row security turned on, if a table behind it has that. It is for one whose names
    /// will no longer lead to the tables that its rows came from. `named` gives those that a name leads to so far.
    pub fn locked<'a>(&'a self, named: impl Fn(&str) -> Vec<&'a Self>) -> Option<Self> {
        self.materialized()?;
        let (mut next, mut seen) = (vec![self], BTreeSet::new());
        while let Some(table) = next.pop() {
            if table.declaration.rights.has_row_security {
                let mut locked = self.clone();
                let rights = &mut Arc::make_mut(&mut locked.declaration).rights;
                Arc::make_mut(rights).has_row_security = true;
                return Some(locked);
            }
            let sources = table.query().into_iter().flat_map(|it| &it.sources);
            let meant = sources.flat_map(|it| named(&it.table));
            next.extend(meant.filter(|&it| seen.insert(ptr::from_ref(it))));
        }
        None
    }

    /// What makes it a continuous aggregate, if it is one.
    pub fn continuous(&self) -> Option<&Continuous> {
        self.materialized()?.continuous.as_ref()
    }

    /// The same, to be changed.
    pub fn continuous_mut(&mut self) -> Option<&mut Continuous> {
        Arc::make_mut(&mut self.declaration).materialized.as_mut()?.continuous.as_mut()
    }
}
