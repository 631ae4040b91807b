//! The series of a [rack](super::rack), in the order in which its plates have them.

use trefoil_kernels::lanes::LANES;

use crate::series::{Selection, Series, Tags};

/// They are sorted by their tags, so that a group's are mostly neighbours. Each 16 are a *block*.
pub struct Lanes {
    pub series: Box<[u32]>,
    pub blocks: Box<[Block]>,
}

#[derive(Clone, Copy)]
pub struct Block {
    /// The tags in which its series differ.
    pub within: Tags,
    /// Those in which its first differs from the one before.
    pub before: Tags,
}

impl Lanes {
    /// Those that have this code as their last tag's, or else all.
    pub fn of(all: &Series, code: Option<u32>) -> Self {
        let codes = |id: u32| (0..all.tag_count()).map(move |tag| all.code(id, tag));
        let mut ids = all.with_last_code(code);
        ids.sort_by(|&a, &b| codes(a).cmp(codes(b)));
        let steps = all.differences(&ids, all.tag_count());
        let block = |steps: &[Tags]| Block {
            within: steps[1..].iter().fold(0, |all, it| all | it),
            before: steps[0],
        };
        let blocks = steps.chunks(LANES).map(block).collect();
        Self { series: ids.into(), blocks }
    }

    pub fn len(&self) -> usize {
        self.series.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.series) + size_of_val(&*self.blocks)
    }

    /// For each block, the lanes whose series are wanted.
    pub fn masks(&self, wanted: Option<&Selection>) -> Vec<u16> {
        let mask = |block: &[u32]| match wanted {
            Some(some) => {
                block.iter().rfold(0, |mask, &id| mask << 1 | u16::from(some.contains(id)))
            }
            None => u16::MAX >> (LANES - block.len()),
        };
        self.series.chunks(LANES).map(mask).collect()
    }
}
