//! A roster while series have their seats in it, with what only applying needs to know of it.

use std::sync::{Arc, OnceLock};

use trefoil_kernels::bitset::BitSet;

use super::names::Names;
use crate::digest::SlotHashes;
use crate::memtable::{Chunk, Frame, Roster, VACANT};
use crate::series::Series;
use crate::value_column::ValueColumn;

pub struct Hall {
    pub roster: Arc<Roster>,
    /// How far in time the rows of one frame may be from its first, in microseconds.
    pub reach: u64,
    /// How many of its series have no seat in a newer one.
    pub seated: usize,
    /// The writes that it has made frames of.
    pub uses: usize,
    pub last_times: Box<[LastTimes]>,
    hashes: SlotHashes,
    /// Made when a write first comes in bursts.
    matrix: OnceLock<Option<Matrix>>,
}

/// Bounds on the times of one line's rows.
#[derive(Clone, Copy)]
pub struct LastTimes {
    /// No row of its series is later.
    pub of_all: i64,
    /// No row that was framed [by bursts](super::bursts) is later. Those leave their series' own last times as they are.
    pub of_bursts: i64,
}

/// What finds the slots of a write's rows by their tags, in a roster whose lines are stems.
pub struct Matrix {
    pub lines: Names,
    pub columns: Names,
    vacant: Box<[u32]>,
}

impl Matrix {
    pub fn has_vacant_among(&self, slots: &BitSet) -> bool {
        self.vacant.iter().any(|&slot| slots.contains(slot))
    }
}

impl Hall {
    pub fn new(roster: Roster, reach: u64, all: &Series) -> Self {
        let never = LastTimes { of_all: i64::MIN, of_bursts: i64::MIN };
        let hash = |&id: &u32| if id == VACANT { 0 } else { all.hash(id) };
        Self {
            reach,
            seated: roster.members(),
            uses: 0,
            last_times: vec![never; roster.lines].into(),
            hashes: roster.series.iter().map(hash).collect(),
            matrix: OnceLock::new(),
            roster: Arc::new(roster),
        }
    }

    /// Whether no series of its roster has been given a seat elsewhere.
    pub fn is_whole(&self) -> bool {
        self.seated == self.roster.members()
    }

    /// Nothing unless it is whole, or if it has only one column.
    pub fn matrix(&self, all: &Series) -> Option<&Matrix> {
        let Roster { lines, series, .. } = &*self.roster;
        let make = || {
            let is_member = |id: &&u32| **id != VACANT;
            let last = all.tag_count().checked_sub(1).filter(|_| series.len() > *lines)?;
            let stem = |line: usize| {
                let &id = series[line..].iter().step_by(*lines).find(is_member)?;
                Some((line, (0..last).map(move |tag| all.value(id, tag))))
            };
            let last_tag = |(at, column): (usize, &[u32])| {
                Some((at, [all.value(*column.iter().find(is_member)?, last)]))
            };
            Some(Matrix {
                lines: (0..*lines).filter_map(stem).collect(),
                columns: series.chunks(*lines).enumerate().filter_map(last_tag).collect(),
                vacant: (0..).zip(series).filter(|it| *it.1 == VACANT).map(|it| it.0).collect(),
            })
        };
        self.is_whole().then(|| self.matrix.get_or_init(make).as_ref())?
    }

    /// The chunk of one of its frames.
    pub fn chunk(&self, frame: Frame, values: Vec<ValueColumn>) -> Chunk {
        let digest = self.hashes.digest(frame.tick.times.all(), &frame.present, &values);
        Chunk::of_frame(frame, values, digest, self.uses == 0)
    }
}
