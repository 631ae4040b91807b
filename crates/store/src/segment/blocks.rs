//! Ruling out a segment's blocks: first by the bounds of each *stripe* of them, and then, if any
//! stripe is left, by their own. Those take 56 bytes a block, and are seldom all needed.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Result, TimeRange};

use super::lazy::Lazy;
use super::{Bounds, Extent, Segment};
use crate::series::SelectedRanks;

/// The blocks that can be ruled out at a stroke.
pub const STRIPE_BLOCKS: usize = 32;

/// What is known of a block without reading it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub extent: Extent,
    pub rows: u32,
    pub bounds: Bounds,
}

/// What the index knows of the blocks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Blocks {
    count: usize,
    /// The rows in the largest.
    pub most_rows: u32,
    pub(super) list: Lazy<Vec<Block>>,
}

impl Blocks {
    /// For a list that has been written at `extent`.
    pub(super) fn new(list: &[Block], extent: Extent) -> Self {
        let most_rows = list.iter().map(|block| block.rows).max().unwrap_or(0);
        Self { count: list.len(), most_rows, list: Lazy::at(extent) }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// The list, from the cache or else from the segment at `path`.
    pub fn list(&self, path: &Path) -> Result<Arc<Vec<Block>>> {
        let list = self.list.get(path)?;
        if list.len() == self.count { Ok(list) } else { Err(super::malformed(path)) }
    }
}

/// Whatever cannot be read rules nothing out, and whoever reads the blocks will find the damage.
impl Segment {
    /// The stripes that may have rows in `time` and, if given, with one of some ranks, each as its
    /// blocks.
    pub fn stripes(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<Range<usize>> {
        let (count, contents) = (self.index.blocks.count, self.contents().ok());
        let all = 0..count.div_ceil(STRIPE_BLOCKS);
        let matching: Vec<usize> = match contents.as_ref().map(|it| &it.stripes[..]) {
            Some(stripes) => {
                let near = ranks.map_or(all, |ranks| ranks.among(stripes, Bounds::ends));
                near.filter(|&at| stripes[at].admit(time, ranks)).collect()
            }
            None => all.collect(),
        };
        let blocks = |at: usize| at * STRIPE_BLOCKS..count.min((at + 1) * STRIPE_BLOCKS);
        matching.into_iter().map(blocks).collect()
    }

    /// The blocks that may have such rows.
    pub fn blocks_matching(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<u32> {
        let (stripes, mut matching) = (self.stripes(time, ranks), Vec::new());
        let list = stripes.first().and_then(|_| self.index.blocks.list(&self.file.path).ok());
        let Some(list) = list else {
            return stripes.into_iter().flatten().map(|at| at as u32).collect();
        };
        for stripe in stripes {
            let (mut found, mut count) = ([0; STRIPE_BLOCKS], 0);
            for (at, block) in (stripe.start as u32..).zip(&list[stripe]) {
                found[count] = at;
                count += usize::from(block.bounds.admit(time, ranks));
            }
            matching.extend_from_slice(&found[..count]);
        }
        matching
    }

    /// How many blocks match, and of how many, in one in `stride` of some [`stripes`](Self::stripes).
    /// That takes the list of blocks, which must be in memory unless it `may_read` it.
    pub fn share_matching(
        &self,
        (stripes, stride): (&[Range<usize>], usize),
        may_read: bool,
        time: TimeRange,
        ranks: Option<&SelectedRanks>,
    ) -> Option<(usize, usize)> {
        let list = stripes.first().map(|_| &self.index.blocks.list)?;
        let list = if may_read { list.get(&self.file.path).ok() } else { list.peek() }?;
        (list.len() == self.index.blocks.count).then_some(())?;
        let (mut found, mut tried) = (0, 0);
        for stripe in stripes.chunks(stride).map(|some| &list[some[some.len() / 2].clone()]) {
            found += stripe.iter().filter(|block| block.bounds.admit(time, ranks)).count();
            tried += stripe.len();
        }
        Some((found, tried))
    }
}
