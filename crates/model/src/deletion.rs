//! What a `DELETE` removes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Filter, Keys, Table, Tag, TagSet, TimeRange};

/// The rows of some series in one range of time. The default is all rows.
///
/// It is logged, and every replica must find the same series from it without fail. So it has values of
/// tags, and no expressions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The times of the rows.
    pub time: TimeRange,
    /// The values that some tags must have, by their positions in the table.
    pub tags: BTreeMap<usize, TagSet>,
    /// The positions of some tags that must also have one of the `combinations` together.
    pub listed: Vec<usize>,
    /// Each has a value for each of the `listed` tags. If none is listed, they say nothing.
    pub combinations: BTreeSet<Vec<Tag>>,
}

/// How closely a [`Deletion`] that comes from a statement's plan says which rows that means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    /// Just those.
    Exact,
    /// Just those, once its combinations have been filled in.
    Listed,
    /// Some of those.
    Loose,
}

impl Deletion {
    /// No rows.
    pub fn of_nothing() -> Self {
        Self { time: TimeRange { first: 1, last: 0 }, ..Self::default() }
    }

    /// Tells whether it covers the row at some [place](Keys::rows) among a table's keys.
    pub fn coverage<'a>(
        &'a self,
        table: &Table,
        keys: &'a Keys,
    ) -> impl Fn((usize, usize)) -> bool + use<'a> {
        let tag = |column| table.tags.iter().position(|it| it == column).expect("it is a tag");
        let sets =
            Vec::from_iter(self.tags.iter().map(|(column, set)| (tag(column), set.searcher())));
        let listed = Vec::from_iter(self.listed.iter().map(tag));
        move |place| {
            let combination =
                || Vec::from_iter(listed.iter().map(|&it| keys.tag(it, place).clone()));
            self.time.contains(keys.times[place.0])
                && sets.iter().all(|(tag, contains)| contains(keys.tag(*tag, place)))
                && (listed.is_empty() || self.combinations.contains(&combination()))
        }
    }

    /// A filter that passes all of its rows, and others only if some tags are listed.
    pub fn filter(&self) -> Filter {
        let mut tags = self.tags.clone();
        for (at, &column) in self.listed.iter().enumerate() {
            let values = || BTreeSet::from_iter(self.combinations.iter().map(|it| it[at].clone()));
            tags.entry(column).or_insert_with(|| TagSet::of(values()));
        }
        Filter { time: self.time, tags, ..Filter::default() }
    }
}
