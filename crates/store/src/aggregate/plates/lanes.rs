//! The series of a [rack](super::rack), in the order in which its plates have them.

use trefoil_kernels::lanes::LANES;

use crate::series::{Dictionary, Selection, Series, Tags};

/// The most that a rack has.
pub const MAX_LANES: usize = 16 << 10;
/// The last tag is like a sensor if each of its values has at least so many series on average.
const MIN_LANES: usize = 8;

/// Which series a rack has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Shelf {
    /// Those that have this code as their last tag's.
    LastCode(u32),
    /// [`MAX_LANES`] of them from this one on. Series are numbered as they first come, so a source's lie together.
    From(u32),
}

/// How many values the last tag has, if it is like a sensor.
fn sensors(all: &Series) -> Option<usize> {
    Some(all.codes_of(all.tag_count().checked_sub(1)?))
        .filter(|count| count * MIN_LANES <= all.len())
}

impl Shelf {
    /// Those of the first kind that may have wanted series. Only a `few` of those are looked at one by one.
    pub fn by_last_tag(all: &Series, wanted: Option<&Selection>, few: usize) -> Option<Vec<Self>> {
        let count = sensors(all)? as u32;
        let codes =
            wanted.and_then(|it| it.last_codes(all, few)).unwrap_or_else(|| (0..count).collect());
        Some(codes.into_iter().map(Self::LastCode).collect())
    }

    /// Those of the second kind that have any.
    pub fn by_number(all: &Series, wanted: Option<&Selection>) -> Vec<Self> {
        let has_any = |&first: &u32| {
            wanted.is_none_or(|it| it.any_in([first, first + (MAX_LANES as u32 - 1)]))
        };
        (0..all.len() as u32).step_by(MAX_LANES).filter(has_any).map(Self::From).collect()
    }

    /// How many series it has.
    pub fn len(self, all: &Series) -> usize {
        match self {
            Self::LastCode(code) => all.count_with_last_code(code),
            Self::From(first) => MAX_LANES.min(all.len() - first as usize),
        }
    }

    pub fn last_code(self) -> Option<u32> {
        if let Self::LastCode(code) = self { Some(code) } else { None }
    }

    /// Whether it may have any of the series from one to another.
    pub fn may_have(self, dictionary: &Dictionary, [first, last]: [u32; 2]) -> bool {
        match self {
            Self::LastCode(code) => dictionary.read().may_have_last_code([first, last], code),
            Self::From(own) => own <= last && (first.saturating_sub(own) as usize) < MAX_LANES,
        }
    }
}

/// They are sorted by their sensor and then by their other tags, so that a group's are mostly neighbours. Each 16 are a *block*.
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
    pub fn of(all: &Series, shelf: Shelf) -> Self {
        let codes = |id: u32| (0..all.tag_count()).map(move |tag| all.code(id, tag));
        let mut ids = match shelf {
            Shelf::LastCode(code) => all.with_last_code(code),
            Shelf::From(first) => (first..).take(shelf.len(all)).collect(),
        };
        ids.sort_by(|&a, &b| codes(a).cmp(codes(b)));
        if sensors(all).is_some() {
            ids.sort_by_key(|&id| all.last_code(id));
        }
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
