//! The series of one replica that pass a filter, and the groups that tags make of them.
//!
//! The panels of many dashboards differ only in their measures, buckets and windows, so they share these.

use std::sync::Arc;

use trefoil_model::Filter;

use super::groups::Groups;
use crate::series::{ListedSelection, Selection};
use crate::version::Version;

pub struct Scope {
    /// Unless all pass.
    pub series: Option<Selection>,
    groups: Groupings,
}

/// Each with the positions in the table of its tags.
type Groupings = Vec<(Box<[usize]>, Arc<Groups>)>;

/// A scope as the cache keeps it.
pub struct KeptScope {
    /// How many series the replica had before it was made.
    pub bound: usize,
    series: Option<ListedSelection>,
    groups: Groupings,
    /// What its groups took when it was made. They grow as they come to keep their names.
    group_bytes: usize,
}

impl KeptScope {
    pub fn scope(&self, version: &Version) -> Scope {
        let series = self.series.as_ref().map(|it| it.selection(version.dictionary.len()));
        Scope { series, groups: self.groups.clone() }
    }

    /// Whether it lacks nothing that a scope which was made of it has.
    pub fn has_all_of(&self, scope: &Scope) -> bool {
        self.group_bytes == scope.group_bytes()
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let series = self.series.as_ref().map_or(0, |some| size_of::<u32>() * some.len());
        series + self.group_bytes
    }
}

impl Scope {
    pub fn of(version: &Version, filter: &Filter) -> Self {
        Self::with(Selection::matching(&version.dictionary, filter))
    }

    pub fn with(series: Option<Selection>) -> Self {
        Self { series, groups: Vec::new() }
    }

    /// Its groups by these tags, which it has from then on.
    pub fn groups(&mut self, version: &Version, tags: &[usize]) -> Arc<Groups> {
        if let Some((_, known)) = self.groups.iter().find(|known| *known.0 == *tags) {
            return Arc::clone(known);
        }
        let groups = Arc::new(Groups::new(version, self.series.as_ref(), tags));
        self.groups.push((tags.into(), Arc::clone(&groups)));
        groups
    }

    /// What to keep of it, if the replica had `bound` series before it was made.
    pub fn kept(self, bound: usize) -> KeptScope {
        let group_bytes = self.group_bytes();
        KeptScope {
            bound,
            series: self.series.map(|it| it.listed()),
            groups: self.groups,
            group_bytes,
        }
    }

    fn group_bytes(&self) -> usize {
        self.groups.iter().map(|it| it.1.bytes()).sum()
    }
}
