//! The cells of tiles that earlier queries worked out.
//!
//! Nothing is ever invalidated, so writing pays nothing for the cache. An entry says at which stamp
//! it was true, and a query asks the replica's [changes](crate::changes) which of its slabs a write
//! has touched between that stamp and its own.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use quick_cache::Weighter;
use trefoil_model::{Filter, Grid, Grouping, Stamp, TagSet, TagTest, TimeRange};

use super::excerpt::{Excerpt, Label};
use super::groups::Groups;
use super::packed::Packed;
use super::sheet::Part;
use super::{Totals, Whole};
use crate::series::Selection;
use crate::shelf::{ByBytes, Shelf, shelf};
use crate::version::Version;

/// What an entry is expected to weigh, and what it weighs besides its cells and its filter.
const USUAL_BYTES: u64 = 16 << 10;
const KEY_BYTES: usize = 1 << 10;
/// An entry must fit in one, so there are few.
const SHARDS: usize = 4;
/// Finding the groups of so many series takes longer than the rest of a refresh, so they are kept,
/// in this share of the cache.
const CROWD: usize = 4096;
const CROWDS_SHARE: u64 = 16;
/// Excerpts save less for their size than slabs do, and must not push those out.
const EXCERPTS_SHARE: u64 = 8;
/// The share of the cache for the totals of [whole replicas](super::wholes).
const WHOLES_SHARE: u64 = 16;

/// Partial aggregates, for any number of replicas, in bounded memory. Clones share them.
#[derive(Clone)]
pub struct Cache {
    slabs: Arc<Shelf<Key, Arc<Slabs>>>,
    crowds: Arc<Shelf<CrowdKey, Resolved>>,
    excerpts: Arc<Shelf<u64, Arc<Excerpt>>>,
    wholes: Arc<Shelf<Whole, Totals>>,
}

/// A replica, the series that it had, a filter on their tags, and the tags that group them.
type CrowdKey = (u64, usize, BTreeMap<usize, TagSet>, Vec<TagTest>, Vec<usize>);
/// The series that pass a filter, unless all do, and their groups.
pub type Resolved = (Option<Selection>, Arc<Groups>);

impl Cache {
    /// A cache of about so many bytes at most.
    pub fn new(bytes: u64) -> Self {
        let (crowds, excerpts) = (bytes / CROWDS_SHARE, bytes / EXCERPTS_SHARE);
        let wholes = bytes / WHOLES_SHARE;
        let slabs = shared(bytes - crowds - excerpts - wholes);
        Self { slabs, crowds: shared(crowds), excerpts: shared(excerpts), wholes: shared(wholes) }
    }

    /// The bytes that it holds.
    pub fn bytes(&self) -> u64 {
        self.slabs.weight() + self.crowds.weight() + self.excerpts.weight() + self.wholes.weight()
    }

    /// Keeps the totals of a whole replica.
    pub fn remember(&self, whole: Whole, totals: Totals) {
        self.wholes.insert(whole, totals);
    }

    /// Those totals, if it still has them.
    pub fn recall(&self, whole: &Whole) -> Option<Totals> {
        self.wholes.get(whole)
    }

    /// What `resolve` gives for a grouping and a filter that at `most` so many series pass, or gave
    /// since the last new series came.
    pub(super) fn resolved(
        &self,
        version: &Version,
        (filter, grouping): (&Filter, &Grouping),
        most: usize,
        resolve: impl FnOnce() -> Resolved,
    ) -> Resolved {
        if most < CROWD {
            return resolve();
        }
        let series = version.dictionary.len();
        let key = (
            version.changes.id,
            series,
            filter.tags.clone(),
            filter.tests.clone(),
            grouping.tags.clone(),
        );
        self.crowds.get(&key).unwrap_or_else(|| {
            let resolved = resolve();
            if resolved.0.as_ref().map_or(series, Selection::len) >= CROWD {
                self.crowds.insert(key, resolved.clone());
            }
            resolved
        })
    }

    pub(super) fn get(&self, key: &Key) -> Option<Arc<Slabs>> {
        self.slabs.get(key)
    }

    pub(super) fn excerpt(&self, label: Label) -> Option<Arc<Excerpt>> {
        self.excerpts.get(&label.id)
    }

    /// Keeps `slabs` and the excerpts that they name, in place of what was `found`.
    pub(super) fn put(
        &self,
        key: Key,
        slabs: Slabs,
        excerpts: &[Arc<Excerpt>],
        found: Option<&Slabs>,
    ) {
        if slabs.slabs.is_empty() {
            return;
        }
        let before = found.map_or(&[][..], |found| &found.excerpts);
        for gone in before.iter().filter(|label| !slabs.excerpts.contains(label)) {
            self.excerpts.remove(&gone.id);
        }
        for new in excerpts.iter().filter(|it| !before.contains(&it.label) && it.bytes().is_some())
        {
            self.excerpts.insert(new.label.id, Arc::clone(new));
        }
        self.slabs.insert(key, Arc::new(slabs));
    }
}

/// An aggregate of one replica, but for its window and its stamp.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key {
    replica: u64,
    filter: BTreeMap<usize, TagSet>,
    tests: Vec<TagTest>,
    tags: Vec<usize>,
    grid: Option<Grid>,
    parts: Vec<Part>,
    /// Keeps a day's tiles from taking the place of an hour's.
    rungs: usize,
}

impl Key {
    pub fn new(
        version: &Version,
        filter: &Filter,
        grouping: &Grouping,
        parts: &[Part],
        rungs: usize,
    ) -> Self {
        Self {
            replica: version.changes.id,
            filter: filter.tags.clone(),
            tests: filter.tests.clone(),
            tags: grouping.tags.clone(),
            grid: grouping.grid.map(|grid| Grid { origin: grid.origin % grid.width, ..grid }),
            parts: parts.to_vec(),
            rungs,
        }
    }
}

/// The cells of one tile: those of each group in its first bucket, then in the next, and so on.
pub struct Slab {
    pub time: TimeRange,
    /// How many there then were.
    pub groups: usize,
    pub cells: Packed,
    pub bytes: usize,
}

/// The slabs that the last query with some key used, in order of time, as they were at its stamp.
#[derive(Default)]
pub struct Slabs {
    pub stamp: Stamp,
    pub slabs: Vec<Arc<Slab>>,
    /// Those for its edges. If the cache lacks one, no other is made until the edge has passed it.
    pub excerpts: Vec<Label>,
}

impl Slabs {
    /// Those that are just as true at `stamp`, up to which `version` has applied its log.
    pub fn valid_at(&self, stamp: Stamp, version: &Version, series: Option<&Selection>) -> Self {
        let Some(touched) = version.changes.between(self.stamp, stamp, series) else {
            return Self::default();
        };
        let untouched = |own: TimeRange| !touched.iter().any(|time| time.overlaps(own));
        let slabs = self.slabs.iter().filter(|slab| untouched(slab.time)).cloned().collect();
        let excerpts = self.excerpts.iter().filter(|it| untouched(it.time)).copied().collect();
        Self { stamp, slabs, excerpts }
    }
}

impl Weighter<Key, Arc<Slabs>> for ByBytes {
    fn weight(&self, key: &Key, entry: &Arc<Slabs>) -> u64 {
        (key_bytes(&key.filter) + entry.slabs.iter().map(|slab| slab.bytes).sum::<usize>()) as u64
    }
}

impl Weighter<CrowdKey, Resolved> for ByBytes {
    fn weight(&self, (_, series, filter, ..): &CrowdKey, (selection, groups): &Resolved) -> u64 {
        let selection = selection.as_ref().map_or(0, |some| 4 * some.len() + series / 8);
        (key_bytes(filter) + selection + groups.bytes()) as u64
    }
}

impl Weighter<u64, Arc<Excerpt>> for ByBytes {
    fn weight(&self, _: &u64, excerpt: &Arc<Excerpt>) -> u64 {
        (KEY_BYTES + excerpt.bytes().unwrap_or(0)) as u64
    }
}

impl Weighter<Whole, Totals> for ByBytes {
    fn weight(&self, whole: &Whole, totals: &Totals) -> u64 {
        (key_bytes(&whole.filter) + totals.bytes()) as u64
    }
}

fn key_bytes(filter: &BTreeMap<usize, TagSet>) -> usize {
    let texts = postcard::experimental::serialized_size(filter).unwrap_or(0);
    KEY_BYTES + texts + filter.values().map(|set| size_of_val(&set.0[..])).sum::<usize>()
}

fn shared<K: Eq + Hash, V: Clone>(bytes: u64) -> Arc<Shelf<K, V>>
where
    ByBytes: Weighter<K, V>,
{
    shelf(bytes, USUAL_BYTES, SHARDS).into()
}
