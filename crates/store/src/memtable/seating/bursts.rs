//! Framing a write a machine at a time, without finding the series of any row but the first.
//!
//! A [burst](trefoil_model::Keys) is one line of a roster at one time. If it is later than all the line's rows, its own
//! are new, and each goes to the slot of its last tag. A burst that repeats or corrects an earlier one of the same
//! write goes to the same cells. Older bursts are left to be looked up, and share no key with the frames.

use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use trefoil_model::{Keys, Stamp, TagRef};

use super::Seating;
use super::hall::{Hall, Matrix};
use super::plan::{NO_DRAFT, Plan, Planner};
use crate::memtable::{Chunk, VACANT};
use crate::series::{Dictionary, Series};
use crate::value_column::ValueColumn;

/// Names take so many times as long to look up as series do, so each must serve so many rows.
const ROWS_PER_NAME: usize = 4;
/// If more than one row in so many is left over, those may fill the frames that the others would leave gaps in.
const ROWS_PER_LEFT_OVER: usize = 8;
/// The first slot of a column that a roster lacks. One that really begins there is taken to be lacking too.
pub(super) const NO_COLUMN: u16 = u16::MAX;

/// A hall that the write has rows in.
pub(super) struct Visit<'a> {
    at: u32,
    hall: &'a Hall,
    matrix: &'a Matrix,
    /// The first slot of the column of each value of the write's last tag.
    pub columns: Vec<u16>,
    lacks_some: bool,
}

/// Deals a write's bursts to drafts. It gives up as soon as the write turns out not to suit that.
pub(super) struct BurstPlanner<'a> {
    seating: &'a Seating,
    all: &'a Series,
    planner: Planner<'a>,
    visits: Vec<Visit<'a>>,
    /// The position there of the last line's hall.
    last: usize,
    /// By hall, line and time.
    drafts: HashMap<(u32, u16, i64), u32>,
    name: Vec<u8>,
    names_left: usize,
    /// The rows that are not the latest of their lines, and the most that may be left over.
    old: usize,
    most_left: usize,
}

impl Seating {
    /// The frames of a write's new bursts, and the positions of its other rows. Unless the `last_wins` whole among
    /// rows of one key, no key may come twice. Nothing if the write does not suit this, or has a series without a seat.
    pub fn frame_bursts(
        &mut self,
        (keys, values): (&Keys, impl FnOnce() -> Vec<ValueColumn>),
        last_wins: bool,
        stamp: Stamp,
        dictionary: &Dictionary,
    ) -> Option<(Vec<Chunk>, Vec<u32>)> {
        let all = dictionary.read();
        let plan = self.plan_bursts(keys, &all)?;
        let others = Vec::from_iter(plan.listed().flatten().map(|row| row as u32));
        let chunks = self.frames(&plan, &values(), stamp);
        self.keep_bursts(&plan, &chunks, (keys.len(), others.len()), last_wins, &all)?;
        Some((chunks, others))
    }

    /// Notes the times of a plan's frames, of a write of so many `rows` with so many `others`. Fails, and notes nothing, if
    /// they have a row in a vacant slot, or have lost one that counts.
    pub(super) fn keep_bursts(
        &mut self,
        plan: &Plan,
        chunks: &[Chunk],
        (rows, others): (usize, usize),
        last_wins: bool,
        all: &Series,
    ) -> Option<()> {
        let has_stranger = plan.frames.iter().zip(chunks).any(|(draft, chunk)| {
            let matrix = self.hall(draft.hall).matrix(all).zip(chunk.frame());
            matrix.is_none_or(|(matrix, frame)| matrix.has_vacant_among(&frame.present))
        });
        let distinct = others + chunks.iter().map(Chunk::len).sum::<usize>();
        if has_stranger || (!last_wins && distinct < rows) {
            return None;
        }
        for draft in &plan.frames {
            let hall = self.halls[draft.hall as usize].as_mut().expect("series are seated in it");
            for (last, line) in hall.last_times.iter_mut().zip(&draft.lines) {
                if line.rows > 0 {
                    last.of_bursts = last.of_bursts.max(line.time);
                    last.of_all = last.of_all.max(line.time);
                }
            }
        }
        self.count_down(rows);
        Some(())
    }

    /// Its frames may have rows in vacant slots.
    fn plan_bursts(&self, keys: &Keys, all: &Series) -> Option<Plan> {
        let (last_tag, stem) = keys.tags.split_last()?;
        let mut planner = BurstPlanner::new(self, all, (keys.ends.len(), keys.len()))?;
        let (mut slots, mut places) = (vec![0; keys.len()], Vec::with_capacity(keys.ends.len()));
        for (burst, &time) in keys.times.iter().enumerate() {
            let rows = keys.rows_of(burst);
            let tags = stem.iter().map(|tag| (&tag.dictionary[tag.codes[burst] as usize]).into());
            let any_series = || all.find_one(keys, (burst, rows.start));
            let columns = last_tag.dictionary.iter().map(TagRef::from);
            let (place, line) = planner.find_line(tags, any_series, columns)?;
            let Visit { columns, lacks_some, .. } = &planner.visits[place];
            let (codes, columns) = (&last_tag.codes[rows.clone()], &columns[..]);
            if *lacks_some && codes.iter().any(|&code| columns[code as usize] == NO_COLUMN) {
                return None;
            }
            for (slot, &code) in slots[rows.clone()].iter_mut().zip(codes) {
                *slot = columns[code as usize] + line;
            }
            places.push(place);
            planner.add((place, line), time, rows)?;
        }

        let (plan, visits) = planner.finish(slots)?;
        let is_seated = |row: usize| {
            let hall = visits[places[keys.burst_of(row)]].hall;
            hall.roster.series[usize::from(plan.slots[row])] != VACANT
        };
        let are_seated = plan.listed().flatten().all(is_seated);
        are_seated.then_some(plan)
    }
}

impl<'a> BurstPlanner<'a> {
    /// For a write of so many bursts and rows.
    pub fn new(
        seating: &'a Seating,
        all: &'a Series,
        (bursts, rows): (usize, usize),
    ) -> Option<Self> {
        Some(Self {
            names_left: (rows / ROWS_PER_NAME).checked_sub(bursts)?,
            seating,
            all,
            planner: Planner::new(&seating.halls),
            visits: Vec::new(),
            last: 0,
            drafts: HashMap::with_capacity(bursts),
            name: Vec::new(),
            old: 0,
            most_left: rows / ROWS_PER_LEFT_OVER,
        })
    }

    /// The visit and the line of a `stem`, given a way to find any of its series, and the values of the write's last tag.
    #[inline]
    pub fn find_line<'t>(
        &mut self,
        stem: impl Iterator<Item = TagRef<'t>>,
        any_series: impl FnOnce() -> Option<u32>,
        columns: impl ExactSizeIterator<Item = TagRef<'t>>,
    ) -> Option<(usize, u16)> {
        let visit = self.visits.get(self.last);
        if let Some(line) = visit.and_then(|it| it.matrix.lines.find(stem, &mut self.name)) {
            return Some((self.last, line));
        }
        let seat = self.seating.seats.get(any_series()? as usize)?;
        self.last =
            self.visits.iter().position(|it| it.at == seat.hall).unwrap_or(self.visits.len());
        if self.last == self.visits.len() {
            self.names_left = self.names_left.checked_sub(columns.len())?;
            let hall = self.seating.halls.get(seat.hall as usize)?.as_ref()?;
            let matrix = hall.matrix(self.all)?;
            matrix.columns.prefetch();
            matrix.lines.prefetch();
            let first_slot = |tag| {
                let column = matrix.columns.find([tag], &mut self.name);
                column.map_or(NO_COLUMN, |column| column * hall.roster.lines as u16)
            };
            let columns = Vec::from_iter(columns.map(first_slot));
            let lacks_some = columns.contains(&NO_COLUMN);
            self.visits.push(Visit { at: seat.hall, hall, matrix, columns, lacks_some });
        }
        Some((self.last, seat.line))
    }

    /// Takes the next burst, which is in a line that has been found.
    #[inline]
    pub fn add(
        &mut self,
        (visit, line): (usize, u16),
        time: i64,
        rows: Range<usize>,
    ) -> Option<()> {
        let Visit { at, hall, .. } = self.visits[visit];
        if time <= hall.last_times[usize::from(line)].of_all {
            self.old += rows.len();
            self.planner.put(NO_DRAFT, rows);
            return (self.old <= self.most_left).then_some(());
        }
        match self.drafts.entry((at, line, time)) {
            Entry::Occupied(draft) => self.planner.put(*draft.get(), rows),
            Entry::Vacant(draft) => _ = draft.insert(self.planner.add((at, line), time, rows)),
        }
        Some(())
    }

    pub fn finish(self, slots: Vec<u16>) -> Option<(Plan, Vec<Visit<'a>>)> {
        let plan = self.planner.finish(slots);
        let left: usize = plan.listed().map(|rows| rows.len()).sum();
        (left <= self.most_left && !plan.frames.is_empty()).then_some((plan, self.visits))
    }
}
