//! Saying which ranges of files some work is about to read, so that others can fetch them meanwhile, many at once.
//!
//! The store reads only with blocking calls, and knows no threads. But once a [`Fetch`] has run, its range is at hand
//! and reading it does not wait. Here that means the operating system's cache. For files in an object store it would
//! mean a local copy of the range, and nothing else would change.

use std::cell::RefCell;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::blocks::part_with;
use super::reads::{read_timed, requests};
use super::{Extent, Segment, Tier};
use crate::value_column::ValueColumn;

/// Which pages of time vectors a block needs shows only in its keys. So up to this many are fetched on the chance.
const FEW_PAGES: usize = 8;

/// Some ranges of one file, none of which is near another.
pub struct Fetch {
    path: Arc<Path>,
    ranges: Vec<Range<u64>>,
}

impl Fetch {
    fn of(path: &Path, mut extents: Vec<Extent>) -> Self {
        extents.retain(|extent| extent.len > 0);
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup_by_key(|extent| extent.offset);
        Self { path: path.into(), ranges: requests(extents).collect() }
    }

    /// The reads that it takes.
    pub fn requests(&self) -> usize {
        self.ranges.len()
    }

    /// The bytes of those.
    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// The same, in parts of at most so many requests, for as many threads.
    pub fn split(&self, requests: usize) -> impl Iterator<Item = Self> {
        self.ranges
            .chunks(requests)
            .map(|some| Self { path: Arc::clone(&self.path), ranges: some.into() })
    }

    /// Waits until the ranges are at hand. Whoever then reads them will find out about any failure.
    pub fn run(&self) {
        const STEP: u64 = 1 << 20;
        let Ok(file) = super::opened::open(&self.path) else { return };
        // The allocator would keep smaller buffers for this thread, a few of each size.
        let mut bytes = Vec::with_capacity(STEP as usize);
        for range in &self.ranges {
            for start in range.clone().step_by(STEP as usize) {
                bytes.resize((range.end - start).min(STEP) as usize, 0);
                if read_timed(&file, &mut bytes, start).is_err() {
                    return;
                }
            }
        }
    }
}

thread_local! {
    static MISSED: RefCell<Option<Vec<Fetch>>> = const { RefCell::new(None) };
}

/// Runs some planning without reading any index that is not in memory. If it has missed some, its outcome is
/// dropped, and what would fetch them is returned instead.
pub fn unless_it_must_read<T>(plan: impl FnOnce() -> T) -> Result<T, Vec<Fetch>> {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            MISSED.take();
        }
    }
    let _even_after_a_panic = Reset;
    MISSED.set(Some(Vec::new()));
    let outcome = plan();
    MISSED.take().filter(|missed| !missed.is_empty()).map_or(Ok(outcome), Err)
}

impl Segment {
    /// Whether some parts of its index are to be left unread, for [`unless_it_must_read`].
    pub(super) fn puts_off(&self, parts: impl Iterator<Item = Extent>) -> bool {
        MISSED.with_borrow_mut(|missed| {
            let Some(missed) = missed else { return false };
            let lacking = Vec::from_iter(parts.filter(|&part| !self.index.cached.has(part)));
            !lacking.is_empty()
                && missed.push_mut(Fetch::of(&self.file.path, lacking)).requests() > 0
        })
    }

    /// What reading these values of some blocks takes.
    pub fn fetch_of_blocks(&self, blocks: &[u32], like: &[ValueColumn]) -> Fetch {
        let (index, path) = (&self.index, &self.file.path);
        let Ok(lists) = index.lists(path, blocks) else { return Fetch::of(path, Vec::new()) };
        let stored = like.iter().map(|cells| cells.value).filter(|&value| value < index.values);
        let parts = Vec::from_iter(stored.map(|value| part_with(value, index.values)).chain([0]));
        let mut extents = Vec::new();
        for some in blocks.chunk_by(|&a, &b| std::ptr::eq(lists.list(a), lists.list(b))) {
            extents.extend(
                some.iter()
                    .flat_map(|&block| parts.iter().map(move |&part| (block, part)))
                    .map(|(block, part)| lists.parts(block)[part]),
            );
            let pages = lists.list(some[0]).pages.iter().map(|page| page.extent);
            let lacking = Vec::from_iter(pages.filter(|&page| !index.cached.has(page)));
            if lacking.len() <= FEW_PAGES.max(some.len()) {
                extents.extend(lacking);
            }
        }
        Fetch::of(path, extents)
    }

    /// What [skimming](Self::skim) takes.
    pub fn fetch_of_summaries(
        &self,
        tier: Tier,
        rosters: &[usize],
        periods: Range<usize>,
    ) -> Fetch {
        Fetch::of(
            &self.file.path,
            self.extents_of_summaries(tier, rosters, periods).unwrap_or_default(),
        )
    }
}

/// Takes fetches until there are enough to keep a disk busy for a while.
pub fn batch(fetches: impl Iterator<Item = Option<Fetch>>) -> Vec<Fetch> {
    const MOST_REQUESTS: usize = 256;
    const MOST_BYTES: u64 = 16 << 20;
    let (mut batch, mut requests, mut bytes) = (Vec::new(), 0, 0);
    for fetch in fetches.flatten() {
        (requests, bytes) = (requests + fetch.requests(), bytes + fetch.bytes());
        batch.push(fetch);
        if requests >= MOST_REQUESTS || bytes >= MOST_BYTES {
            break;
        }
    }
    batch
}
