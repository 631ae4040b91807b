//! The index of a segment's blocks, which has two levels.
//!
//! The blocks are divided into up to 16 *stripes*, or more in a very large segment, whose bounds are always in memory. Each stripe
//! has a *list* in the file, with the bounds and the place of each of its blocks. So a query for a few
//! series reads one list of a few kilobytes, and then its blocks.
//!
//! A block is stored in *parts*: its keys, and each of its value columns. Each part has a checksum of
//! its own, so that a reader need not fetch the columns that it does not want. A table with a single
//! value keeps that with the keys, in one part.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_kernels::rice::{Packer, Unpacker};
use trefoil_kernels::varint::{Cursor, put_unsigned};
use trefoil_model::{Result, TimeRange};

use super::cached::Part;
use super::vectors::PageRef;
use super::{Bounds, Extent, Index, Segment, malformed};
use crate::series::SelectedRanks;

const MAX_STRIPES: usize = 16;
/// A shorter list would save less than it costs to ask for.
const MIN_STRIPE_BLOCKS: usize = 64;
/// A query of a few minutes looks through whole lists, however long the segment is.
const MAX_STRIPE_BLOCKS: usize = 512;
/// The most rows in a block, whatever the options say.
pub const MAX_BLOCK_ROWS: usize = 1 << 16;

/// What is known of a block without reading it.
#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub rows: u32,
    pub bounds: Bounds,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stripe {
    pub bounds: Bounds,
    pub list: Extent,
}

/// What is always in memory of the blocks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Blocks {
    pub(super) count: usize,
    /// The rows in the largest.
    pub most_rows: u32,
    /// Whether its stripes are kept short by having more of them.
    #[serde(deserialize_with = "trefoil_model::format::since_15")]
    has_short_stripes: bool,
    pub(super) stripes: Vec<Stripe>,
}

impl Blocks {
    /// Their stripes are yet to be added.
    pub(super) fn new(count: usize, most_rows: u32) -> Self {
        Self { count, most_rows, has_short_stripes: true, stripes: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// The blocks in each stripe but the last.
    pub(super) fn stripe_len(&self) -> usize {
        let most = if self.has_short_stripes { MAX_STRIPE_BLOCKS } else { usize::MAX };
        self.count.div_ceil(MAX_STRIPES).clamp(MIN_STRIPE_BLOCKS, most)
    }

    /// The positions of a stripe's blocks.
    fn of_stripe(&self, stripe: usize) -> Range<usize> {
        let start = |stripe: usize| stripe.saturating_mul(self.stripe_len()).min(self.count);
        start(stripe)..start(stripe + 1)
    }
}

/// The parts of a block of so many value columns.
pub fn parts_of(values: usize) -> usize {
    if values == 1 { 1 } else { values.saturating_add(1) }
}

/// The part that has one of so many value columns.
pub fn part_with(value: usize, values: usize) -> usize {
    if values == 1 { 0 } else { value + 1 }
}

/// The blocks of one stripe.
#[derive(Default)]
pub struct List {
    pub blocks: Vec<Block>,
    /// The parts of the first block, then of the next, and so on.
    pub extents: Vec<Extent>,
    /// The pages of time vectors that the blocks use, in order.
    pub pages: Vec<PageRef>,
}

impl Part for List {
    fn bytes(&self) -> usize {
        size_of_val(&*self.blocks) + size_of_val(&*self.extents) + size_of_val(&*self.pages)
    }
}

impl List {
    /// The positions of the blocks whose leading tags lie among those of some ranks, or of all.
    fn near(&self, ranks: Option<&SelectedRanks>) -> Range<usize> {
        let ends = |Block { bounds, .. }: &Block| [bounds.series[0][0], bounds.series[1][1]];
        let near = ranks.map_or(0..self.blocks.len(), |ranks| ranks.among(&self.blocks, ends));
        near.start..near.end.max(near.start)
    }

    /// Appends the number of pages, all the checksums, and a pack with a sequence for each other field.
    pub fn encode(&self, packer: &mut Packer, out: &mut Vec<u8>) {
        let pages: Vec<Extent> = self.pages.iter().map(|page| page.extent).collect();
        put_unsigned(out, pages.len() as u64);
        out.extend(self.extents.iter().chain(&pages).flat_map(|it| it.checksum.to_le_bytes()));
        for field in 0..FIELDS {
            packer.push(&Vec::from_iter(self.blocks.iter().map(|block| fields(block)[field])));
        }
        let parts = self.extents.len() / self.blocks.len();
        for part in 0..parts {
            pack_places(self.extents[part..].iter().step_by(parts), packer);
        }
        pack_places(pages.iter(), packer);
        packer.push(&Vec::from_iter(self.pages.iter().map(|page| page.first.into())));
        packer.finish(out);
    }

    /// Decodes the list of one of an index's stripes.
    pub fn decode(index: &Index, stripe: usize, bytes: &[u8]) -> Option<Self> {
        let (count, parts) = (index.blocks.of_stripe(stripe).len(), parts_of(index.values));
        let (mut bytes, mut values) = (Cursor(bytes), Vec::new());
        let (pages, all_parts) = (bytes.size()?, count.checked_mul(parts).filter(|&it| it > 0)?);
        let checksums = bytes.bytes(all_parts.checked_add(pages)?.checked_mul(4)?)?.as_chunks().0;
        let blank = |&it| Extent { checksum: u32::from_le_bytes(it), ..Extent::default() };
        let mut extents: Vec<Extent> = checksums.iter().map(blank).collect();

        let (mut pack, mut all) = (Unpacker::new(bytes.0)?, vec![[0; FIELDS]; count]);
        for field in 0..FIELDS {
            pack.read(count, &mut values)?;
            all.iter_mut().zip(&values).for_each(|(fields, &value)| fields[field] = value);
        }
        let blocks = all.into_iter().map(|fields| block_of(fields, index.series_bound));
        let blocks = blocks.collect::<Option<_>>()?;
        for part in 0..parts {
            unpack_places(&mut pack, extents[part..all_parts].iter_mut().step_by(parts))?;
        }
        unpack_places(&mut pack, extents[all_parts..].iter_mut())?;
        pack.read(pages, &mut values)?;
        let page = |(extent, &first): (Extent, &i64)| PageRef { first: first as u32, extent };
        let pages = extents.drain(all_parts..).zip(&values).map(page).collect();
        Some(Self { blocks, extents, pages })
    }
}

const FIELDS: usize = 7;

/// A block as numbers that are much like those of the block before.
fn fields(&Block { rows, bounds: Bounds { time, series } }: &Block) -> [i64; FIELDS] {
    let [[a, b], [c, d]] = series.map(|ends| ends.map(i64::from));
    [rows.into(), time.first, time.last - time.first, a, b - a, c - b, d - c]
}

fn block_of([rows, first, span, steps @ ..]: [i64; FIELDS], series_bound: u32) -> Option<Block> {
    let mut series = 0u32;
    let [a, b, c, d] = steps.map(|step| {
        series = series.wrapping_add(step as u32);
        series
    });
    let time = TimeRange { first, last: first.checked_add(span)? };
    let fits = (1..=MAX_BLOCK_ROWS as i64).contains(&rows) && a.max(b).max(c).max(d) < series_bound;
    fits.then_some(Block { rows: rows as u32, bounds: Bounds { time, series: [[a, b], [c, d]] } })
}

/// Packs the distance of each extent from the end of the one before, and then their lengths.
fn pack_places<'a>(extents: impl Iterator<Item = &'a Extent> + Clone, packer: &mut Packer) {
    let mut end = 0;
    let distance = |it: &Extent| (it.offset - std::mem::replace(&mut end, it.end())) as i64;
    packer.push(&Vec::from_iter(extents.clone().map(distance)));
    packer.push(&Vec::from_iter(extents.map(|extent| extent.len.into())));
}

fn unpack_places<'a>(
    pack: &mut Unpacker,
    extents: impl ExactSizeIterator<Item = &'a mut Extent>,
) -> Option<()> {
    let (mut distances, mut lens, mut end) = (Vec::new(), Vec::new(), 0u64);
    pack.read(extents.len(), &mut distances)?;
    pack.read(extents.len(), &mut lens)?;
    for ((extent, distance), len) in extents.zip(distances).zip(lens) {
        (extent.offset, extent.len) = (end.checked_add(distance as u64)?, len.try_into().ok()?);
        end = extent.end();
    }
    Some(())
}

/// The lists of some of a segment's stripes.
pub struct Lists {
    of_stripes: Vec<Option<Arc<List>>>,
    stripe_len: usize,
    parts: usize,
}

/// These take the position of a block whose list is among them.
impl Lists {
    pub fn stripe(&self, block: u32) -> usize {
        block as usize / self.stripe_len
    }

    pub fn list(&self, block: u32) -> &List {
        let list = &self.of_stripes[self.stripe(block)];
        list.as_ref().expect("the list was asked for")
    }

    pub fn block(&self, block: u32) -> &Block {
        &self.list(block).blocks[block as usize % self.stripe_len]
    }

    pub fn parts(&self, block: u32) -> &[Extent] {
        &self.list(block).extents[block as usize % self.stripe_len * self.parts..][..self.parts]
    }
}

impl Index {
    /// The lists that have these blocks, which are ascending, from the cache or else from `path`.
    pub fn lists(&self, path: &Path, blocks: &[u32]) -> Result<Lists> {
        let stripe_len = self.blocks.stripe_len();
        let mut stripes: Vec<usize> = blocks.iter().map(|&at| at as usize / stripe_len).collect();
        stripes.dedup();
        let lists = self.lists_of(path, &stripes)?;
        let mut of_stripes = vec![None; self.blocks.stripes.len()];
        stripes.into_iter().zip(lists).for_each(|(at, list)| of_stripes[at] = Some(list));
        Ok(Lists { of_stripes, stripe_len, parts: parts_of(self.values) })
    }

    fn lists_of(&self, path: &Path, stripes: &[usize]) -> Result<Vec<Arc<List>>> {
        let extents = stripes.iter().map(|&at| Some(self.blocks.stripes.get(at)?.list));
        let extents: Vec<Extent> = extents.collect::<Option<_>>().ok_or_else(|| malformed(path))?;
        self.cached.get_all(path, &extents, |at, bytes| List::decode(self, stripes[at], bytes))
    }

    /// Whether it has a stripe for each block that it counts, and names no series beyond its bound.
    pub(super) fn has_sound_stripes(&self) -> bool {
        let Blocks { count, stripes, .. } = &self.blocks;
        let mut series = stripes.iter().flat_map(|stripe| stripe.bounds.series).flatten();
        // A list has a checksum of four bytes for each block.
        let listed: u64 = stripes.iter().map(|stripe| u64::from(stripe.list.len / 4)).sum();
        stripes.len() == count.div_ceil(self.blocks.stripe_len())
            && *count as u64 <= listed
            && series.all(|series| series < self.series_bound)
    }
}

/// Whatever cannot be read rules nothing out, and whoever reads the blocks will find the damage.
impl Segment {
    fn stripes_matching(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<usize> {
        let stripes = &self.index.blocks.stripes;
        (0..stripes.len()).filter(|&at| stripes[at].bounds.admit(time, ranks)).collect()
    }

    /// The stripes that may have rows in `time` and, if given, with one of some ranks, each as its
    /// blocks. This reads nothing.
    pub fn stripes(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<Range<usize>> {
        let matching = self.stripes_matching(time, ranks).into_iter();
        matching.map(|at| self.index.blocks.of_stripe(at)).collect()
    }

    /// The blocks that may have such rows.
    pub fn blocks_matching(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<u32> {
        let (stripes, blocks) = (self.stripes_matching(time, ranks), &self.index.blocks);
        let is_put_off = self.puts_off(stripes.iter().map(|&at| blocks.stripes[at].list));
        let Some(Ok(lists)) = (!is_put_off).then(|| self.index.lists_of(&self.file.path, &stripes))
        else {
            return stripes
                .into_iter()
                .flat_map(|at| blocks.of_stripe(at))
                .map(|at| at as u32)
                .collect();
        };
        let mut matching = Vec::new();
        for (&stripe, list) in stripes.iter().zip(lists) {
            let near = list.near(ranks);
            let all =
                ((blocks.of_stripe(stripe).start + near.start) as u32..).zip(&list.blocks[near]);
            matching.extend(all.filter(|(_, it)| it.bounds.admit(time, ranks)).map(|(at, _)| at));
        }
        matching
    }

    /// How many blocks match, and of how many, in one in `stride` of some [`stripes`](Self::stripes).
    /// That takes their lists, which must be in memory unless it `may_read` them.
    pub fn share_matching(
        &self,
        (stripes, stride): (&[Range<usize>], usize),
        may_read: bool,
        time: TimeRange,
        ranks: Option<&SelectedRanks>,
    ) -> Option<(usize, usize)> {
        let Index { blocks, cached, .. } = &*self.index;
        let middle = |some: &[Range<usize>]| some[some.len() / 2].start / blocks.stripe_len();
        let sample: Vec<usize> = stripes.chunks(stride).map(middle).collect();
        let is_at_hand = || sample.iter().all(|&at| cached.has(blocks.stripes[at].list));
        (!sample.is_empty() && (may_read || is_at_hand())).then_some(())?;
        let lists = self.index.lists_of(&self.file.path, &sample).ok()?;
        let near = lists.iter().flat_map(|list| &list.blocks[list.near(ranks)]);
        let all = lists.iter().map(|list| list.blocks.len()).sum();
        Some((near.filter(|block| block.bounds.admit(time, ranks)).count(), all))
    }
}
