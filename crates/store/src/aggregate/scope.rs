//! The series of one replica that pass a filter, and the groups that tags make of them.
//!
//! The panels of many dashboards differ only in their measures, buckets and windows, so they share these.

use std::sync::Arc;

use trefoil_model::Filter;

use super::groups::Groups;
use crate::series::Selection;
use crate::version::Version;

#[derive(Clone)]
pub struct Scope {
    /// How many series the replica had when it was made, at least.
    pub bound: usize,
    /// Unless all pass.
    pub series: Option<Selection>,
    /// Each with the positions in the table of its tags.
    groups: Vec<(Box<[usize]>, Arc<Groups>)>,
}

impl Scope {
    pub fn of(version: &Version, filter: &Filter) -> Self {
        let bound = version.dictionary.len();
        Self { bound, ..Self::with(Selection::matching(&version.dictionary, filter)) }
    }

    /// One that is not to be kept.
    pub fn with(series: Option<Selection>) -> Self {
        Self { bound: 0, series, groups: Vec::new() }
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

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let selection = self.series.as_ref().map_or(0, |some| 4 * some.len() + self.bound / 8);
        selection + self.groups.iter().map(|it| it.1.bytes()).sum::<usize>()
    }
}
