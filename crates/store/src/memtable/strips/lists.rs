//! Which chunks have frames in some ranges of time, in lists that can be read together.
//!
//! A refresh reads a few hundred bytes from each of about a hundred chunks, none of which is near the processor. So each
//! level of their pointers is followed in a loop of its own, where the misses overlap, and the values of one list
//! are asked for while the list before it is added.

use std::sync::Arc;

use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{Stamp, TimeRange};

use super::{Memtable, roster_of, stack};
use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::value_column::ValueColumn;

/// The most plain frames in a strip, and the most packed chunks. It then stays near the processor.
const MAX_FRAMES: usize = 64;
const MAX_PACKED: usize = 12;
/// So many strips of plain frames, or pages, are asked for before their list is opened.
const EARLY_STRIPS: usize = 192;
const EARLY_PAGES: usize = 40;

/// Chunks of one roster that are all plain or all packed, about in order of time.
#[derive(Clone)]
pub struct FrameList {
    /// Their positions in the memtable.
    pub chunks: Vec<usize>,
    /// If this is given, the frames of all other writes are left out.
    pub(super) only: Option<Stamp>,
    /// The roster's strips that have wanted series, each with the lanes of those.
    pub(super) strips: Arc<[(usize, u16)]>,
}

impl FrameList {
    /// That of the frames which one write has in a chunk, unless none of its series is wanted.
    pub fn of_write(all: &Memtable, at: usize, stamp: Stamp, wanted: &Predicate) -> Option<Self> {
        Some(Self { chunks: vec![at], only: Some(stamp), strips: strips_of(all, at, wanted)? })
    }

    /// Takes off its chunks from a position on.
    pub fn split_off(&mut self, at: usize) -> Self {
        Self { chunks: self.chunks.split_off(at), only: self.only, strips: self.strips.clone() }
    }

    /// How many of its first strips [`prefetch`](Self::prefetch) asks for.
    pub(super) fn early_strips(&self, all: &Memtable) -> usize {
        let is_plain = all[self.chunks[0]].data.frame().is_some();
        let most = if is_plain { EARLY_STRIPS } else { EARLY_PAGES };
        most.div_ceil(self.chunks.len()).min(self.strips.len())
    }

    /// Begins to load into the processor's cache what is read first, of the values that `like` has.
    pub fn prefetch(&self, all: &Memtable, like: &[ValueColumn]) {
        let chunks = self.chunks.iter().map(|&at| &*all[at].data);
        let values = like.iter().map(|it| it.value);
        stack::prefetch(chunks, &self.strips[..self.early_strips(all)], values);
    }
}

/// The wanted strips of a chunk's roster, if there are any.
fn strips_of(all: &Memtable, at: usize, wanted: &Predicate) -> Option<Arc<[(usize, u16)]>> {
    all[at].may_have_series(wanted).then_some(())?;
    let strips = roster_of(&all[at].data).strips_with(wanted.series.as_ref());
    (!strips.is_empty()).then(|| strips.into())
}

/// Pairs of a position among some `ranges`, which are in order and apart, and that of a chunk with rows in that range.
pub fn chunks_in(all: &Memtable, ranges: &[TimeRange]) -> Vec<(usize, usize)> {
    debug_assert!(ranges.is_sorted_by(|a, b| a.last < b.first), "the ranges are not in order");
    let mut found = Vec::with_capacity(all.len().min(256));
    for (at, chunk) in all.iter().enumerate() {
        let mut range = ranges.partition_point(|it| it.last < chunk.time.first);
        while ranges.get(range).is_some_and(|it| it.first <= chunk.time.last) {
            found.push((range, at));
            range += 1;
        }
    }
    found
}

/// Takes the frames and the packed chunks out of what [`chunks_in`] has found. Returns the lists of those that a predicate
/// may want, each with the position of its range.
pub fn take_frames(
    all: &Memtable,
    found: &mut Vec<(usize, usize)>,
    wanted: &Predicate,
) -> Vec<(usize, FrameList)> {
    found.iter().for_each(|&(_, at)| all[at].data.prefetch());
    let mut taken = Vec::with_capacity(found.len());
    found.retain(|&(range, at)| {
        let chunk: &Chunk = &all[at].data;
        let Some((roster, ticks)) = chunk.ticks() else { return true };
        let is_plain = chunk.frame().is_some();
        if !is_plain || ticks[0].stamp <= wanted.stamp {
            taken.push(((roster.id, range as u32, is_plain), all[at].time.last, at));
        }
        false
    });
    taken.sort_unstable();
    let rosters = || taken.chunk_by(|a, b| a.0.0 == b.0.0);
    rosters().for_each(|own| roster_of(&all[own[0].2].data).prefetch());
    let mut lists = Vec::with_capacity(16);
    for own in rosters() {
        let Some(strips) = strips_of(all, own[0].2, wanted) else { continue };
        for &(.., at) in own {
            prefetch(&all[at].data.values);
            if let Some(packed) = all[at].data.packed() {
                packed.prefetch_places(strips[0].0);
                all[at].replacements.prefetch();
            }
        }
        for family in own.chunk_by(|a, b| a.0 == b.0) {
            let (_, range, is_plain) = family[0].0;
            let most = if is_plain { MAX_FRAMES } else { MAX_PACKED };
            for list in family.chunks(family.len().div_ceil(family.len().div_ceil(most))) {
                let chunks = list.iter().map(|it| it.2).collect();
                lists.push((
                    range as usize,
                    FrameList { chunks, only: None, strips: Arc::clone(&strips) },
                ));
            }
        }
    }
    lists
}
