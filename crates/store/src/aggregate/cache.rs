//! The cells of tiles that earlier queries worked out.
//!
//! Nothing is ever invalidated, so writing pays nothing for the cache. Cached tiles say at which stamp
//! they were true, and a query asks the replica's [changes](crate::changes) which times a write has
//! touched between that stamp and its own.
//!
//! An entry is for one aggregate of one replica, and holds the tiles of the last few *windows* that it
//! was asked over. A query may take tiles from all of them, and replaces only the one that it follows.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use serde::Serialize;
use sha2::{Digest, Sha256};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{Filter, Grouping, Outer, Result, Stamp, TagTest, TimeRange};
use trefoil_resources::Share;

use super::core::KeptCore;
use super::needs::Needs;
use super::partial::Slab;
use super::scope::{KeptScope, Scope};
use super::spans::KeptSpans;
use super::tiles::SECOND;
use super::{Aggregate, Totals, Whole};
use crate::version::Version;

/// What an entry is expected to weigh, and what it weighs besides its cells.
const USUAL_BYTES: u64 = 8 << 10;
const KEY_BYTES: usize = 384;
/// Finding the groups of so many series takes longer than looking them up, so their scope is kept, in this
/// share of the cache.
const CROWD: usize = 32;
const SCOPES_SHARE: u64 = 7;
/// An entry has at most so many windows, and drops one that has not been asked for in so long.
const MAX_WINDOWS: usize = 4;
const MAX_IDLE: i64 = 900 * SECOND;
/// A window follows another if both its ends are as far from the present, to within this.
const DRIFT: u64 = 30 * SECOND as u64;

type Named<K, V> = trefoil_resources::Cache<K, V>;

/// Partial aggregates, for any number of replicas, in bounded memory. Clones share them.
#[derive(Clone)]
pub struct Cache {
    tiles: Named<Name, Kept>,
    scopes: Named<Series, Arc<KeptScope>>,
    has_tiles: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Name {
    Windows(Key),
    Whole(Whole),
}

/// What is kept under a [`Name`] of the same name.
#[derive(Clone)]
enum Kept {
    Windows(Entry),
    Whole(Arc<Totals>),
}

impl Kept {
    fn windows(self) -> Option<Entry> {
        if let Self::Windows(entry) = self { Some(entry) } else { None }
    }
}

/// The windows of one key, the most recently used first.
pub type Entry = Arc<[Arc<Window>]>;

impl Cache {
    /// A cache of about so many bytes at most.
    pub fn new(bytes: u64) -> Self {
        let scopes = bytes / SCOPES_SHARE;
        Self {
            tiles: Named::new("tiles", Share::Tiles, bytes - scopes, USUAL_BYTES),
            scopes: Named::new("selections", Share::Tiles, scopes, USUAL_BYTES),
            has_tiles: true,
        }
    }

    /// The same cache, for aggregates that use summaries but neither use nor make tiles.
    pub fn without_tiles(&self) -> Self {
        Self { has_tiles: false, ..self.clone() }
    }

    pub(super) fn has_tiles(&self) -> bool {
        self.has_tiles
    }

    /// The bytes that it holds.
    pub fn bytes(&self) -> u64 {
        self.tiles.bytes() + self.scopes.bytes()
    }

    /// Keeps the totals of a whole replica.
    pub fn remember(&self, whole: Whole, totals: Totals) {
        let bytes = KEY_BYTES + totals.bytes();
        self.tiles.insert(Name::Whole(whole), Kept::Whole(totals.into()), bytes as u64);
    }

    /// Those totals, if it still has them.
    pub fn recall(&self, whole: &Whole) -> Option<Totals> {
        match self.tiles.get(&Name::Whole(whole.clone())).filter(|_| self.has_tiles)? {
            Kept::Whole(totals) => Some(Arc::unwrap_or_clone(totals)),
            Kept::Windows(_) => None,
        }
    }

    /// What `resolve` makes of the scope of a key, whose filter at `most` so many series pass. That is kept
    /// until a new series comes.
    pub(super) fn in_scope<T>(
        &self,
        (version, filter, key): (&Version, &Filter, &Key),
        most: usize,
        resolve: impl FnOnce(&mut Scope) -> Result<T>,
    ) -> Result<T> {
        let bound = version.dictionary.len();
        let known = (most >= CROWD).then(|| self.scopes.get(&key.series)).flatten();
        let known = known.filter(|known| known.bound == bound);
        let mut scope =
            known.as_ref().map_or_else(|| Scope::of(version, filter), |it| it.scope(version));
        let resolved = resolve(&mut scope)?;
        if most >= CROWD && !known.is_some_and(|it| it.has_all_of(&scope)) {
            let kept = scope.kept(bound);
            let bytes = KEY_BYTES + kept.bytes();
            self.scopes.insert(key.series, Arc::new(kept), bytes as u64);
        }
        Ok(resolved)
    }

    pub(super) fn get(&self, key: &Key) -> Option<Entry> {
        let entry = self.tiles.get(&Name::Windows(*key))?.windows()?;
        entry[0].slabs.iter().for_each(|slab| prefetch(std::slice::from_ref(&**slab)));
        Some(entry)
    }

    /// The same, without counting as a use.
    pub(super) fn peek(&self, key: &Key) -> Option<Entry> {
        self.tiles.peek(&Name::Windows(*key)).filter(|_| self.has_tiles)?.windows()
    }

    /// Keeps a window, in place of any that it follows.
    pub(super) fn put(&self, key: Key, window: Window) {
        let before = self.peek(&key).unwrap_or_default();
        let stays = |old: &&Arc<Window>| {
            !old.is_followed_by(window.wanted, window.now)
                && window.now.saturating_sub(old.now) < MAX_IDLE
        };
        let mut windows: Vec<_> =
            before.iter().filter(stays).take(MAX_WINDOWS - 1).cloned().collect();
        windows.insert(0, Arc::new(window));

        let mut seen = HashSet::default();
        let slabs =
            windows.iter().flat_map(|it| it.slabs.iter().chain(it.core.iter().map(|it| &it.slab)));
        let slabs = slabs.filter(|slab| windows.len() == 1 || seen.insert(Arc::as_ptr(slab)));
        let spans = windows.iter().map(|window| size_of_val(&*window.spans));
        let bytes = KEY_BYTES + slabs.map(|slab| slab.bytes).chain(spans).sum::<usize>();
        self.tiles.insert(Name::Windows(key), Kept::Windows(windows.into()), bytes as u64);
    }
}

/// An aggregate of one replica, but for its window, its stamp and the times of its spans.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    series: Series,
    grouping: u128,
}

/// Names the series of a replica that pass a filter.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Series {
    replica: u64,
    filter: u128,
}

/// A filter may list thousands of machines, and to compare two groupings misses the processor's cache a dozen
/// times. So a key has only their digests, which are cryptographic.
fn digest_of(value: &impl Serialize) -> u128 {
    let digesting =
        postcard::to_io(value, Digesting(Sha256::new())).expect("plain data serialises");
    u128::from_le_bytes(*digesting.0.finalize().first_chunk().expect("it has 32 bytes"))
}

/// Spares the megabytes of a lookup's arrays a copy.
struct Digesting(Sha256);

impl std::io::Write for Digesting {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// A replica that has any shared group keeps no tiles, and to the others those make no difference.
fn digest_of_grouping(grouping: &Grouping) -> u128 {
    let grouping = &*grouping.without_listed_spans();
    match grouping.outer.as_deref() {
        Some(outer) if !outer.shared.is_empty() => {
            let outer = Some(Arc::new(Outer { shared: Vec::new(), ..outer.clone() }));
            digest_of(&Grouping { outer, ..grouping.inner() })
        }
        _ => digest_of(grouping),
    }
}

impl Key {
    /// The filter's value ranges only prune. The grouping has the conditions that they came from.
    pub fn new(version: &Version, filter: &Filter, aggregate: &Aggregate) -> Self {
        let tests = Vec::from_iter(filter.tests.iter().map(TagTest::digest));
        let series =
            Series { replica: version.changes.id, filter: digest_of(&(&filter.tags, tests)) };
        let (digested, grouping) = aggregate.derived.digest.get_or_init(|| {
            (Arc::clone(&aggregate.grouping), digest_of_grouping(&aggregate.grouping))
        });
        assert!(Arc::ptr_eq(digested, &aggregate.grouping), "an aggregate has another's digest");
        Self { series, grouping: *grouping }
    }

    /// A number that is the same for equal keys, and seldom for others.
    pub fn digest(&self) -> u64 {
        FixedState::default().hash_one(self)
    }
}

/// The slabs that one query used, in order of time, as they were at its stamp.
pub struct Window {
    pub stamp: Stamp,
    /// The time of that stamp, and the times that the query asked for.
    pub now: i64,
    pub wanted: TimeRange,
    pub needs: Needs,
    pub spans: KeptSpans,
    pub slabs: Vec<Arc<Slab>>,
    /// Those of its [core](super::core) once more, merged, if it has no buckets.
    pub core: Option<KeptCore>,
}

impl Window {
    /// Whether a question of the times `wanted` at `now` looks like a later refresh of its dashboard.
    pub fn is_followed_by(&self, wanted: TimeRange, now: i64) -> bool {
        let keeps = |end: fn(TimeRange) -> i64| {
            let age = |time, now: i64| now.saturating_sub(end(time).min(now));
            end(self.wanted) == end(wanted)
                || age(self.wanted, self.now).abs_diff(age(wanted, now)) <= DRIFT
        };
        keeps(|time| time.first) && keeps(|time| time.last)
    }
}
