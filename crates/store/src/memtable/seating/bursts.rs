//! Framing a write a machine at a time, without finding the series of any row but the first.
//!
//! A [burst](trefoil_model::Keys) is one line of a roster at one time. If it is later than all the line's rows, its own
//! are new, and each goes to the slot of its last tag. A burst that repeats or corrects an earlier one of the same
//! write goes to the same cells. Older bursts are left to be looked up, and share no key with the frames.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashMapExt};
use trefoil_model::{Keys, Stamp};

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
const NO_COLUMN: u16 = u16::MAX;

/// A hall that the write has rows in.
struct Visit<'a> {
    at: u32,
    hall: &'a Hall,
    matrix: &'a Matrix,
    /// The first slot of the column of each value of the write's last tag.
    columns: Vec<u16>,
    lacks_some: bool,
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
        let has_stranger = plan.frames.iter().zip(&chunks).any(|(draft, chunk)| {
            let matrix = self.hall(draft.hall).matrix(&all).zip(chunk.frame());
            matrix.is_none_or(|(matrix, frame)| matrix.has_vacant_among(&frame.present))
        });
        let distinct = others.len() + chunks.iter().map(Chunk::len).sum::<usize>();
        if has_stranger || (!last_wins && distinct < keys.len()) {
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
        self.count_down(keys.len());
        Some((chunks, others))
    }

    /// Its frames may have rows in vacant slots.
    fn plan_bursts(&self, keys: &Keys, all: &Series) -> Option<Plan> {
        let (last_tag, stem) = keys.tags.split_last()?;
        let (bursts, most_left) = (keys.ends.len(), keys.len() / ROWS_PER_LEFT_OVER);
        let mut names_left = (keys.len() / ROWS_PER_NAME).checked_sub(bursts)?;
        let (mut planner, mut slots) = (Planner::new(&self.halls), vec![0; keys.len()]);
        let (mut visits, mut places) = (Vec::<Visit>::new(), Vec::with_capacity(bursts));
        let (mut drafts, mut name) = (HashMap::with_capacity(bursts), Vec::new());
        let (mut place, mut old) = (0, 0);
        for (burst, &time) in keys.times.iter().enumerate() {
            let rows = keys.rows_of(burst);
            let tags = stem.iter().map(|tag| &tag.dictionary[tag.codes[burst] as usize]);
            let line = visits.get(place).and_then(|it| it.matrix.lines.find(tags, &mut name));
            let line = match line {
                Some(line) => line,
                None => {
                    let seat = self.seats.get(all.find_one(keys, (burst, rows.start))? as usize)?;
                    place = visits.iter().position(|it| it.at == seat.hall).unwrap_or(visits.len());
                    if place == visits.len() {
                        names_left = names_left.checked_sub(last_tag.dictionary.len())?;
                        visits.push(self.visit(seat.hall, keys, all)?);
                    }
                    seat.line
                }
            };
            let Visit { at, hall, columns, lacks_some, .. } = &visits[place];
            let (codes, columns) = (&last_tag.codes[rows.clone()], &columns[..]);
            if *lacks_some && codes.iter().any(|&code| columns[code as usize] == NO_COLUMN) {
                return None;
            }
            for (slot, &code) in slots[rows.clone()].iter_mut().zip(codes) {
                *slot = columns[code as usize] + line;
            }
            places.push(place);

            if time <= hall.last_times[usize::from(line)].of_all {
                old += rows.len();
                (old <= most_left).then_some(())?;
                planner.put(NO_DRAFT, rows);
                continue;
            }
            match drafts.entry((*at, line, time)) {
                Entry::Occupied(draft) => planner.put(*draft.get(), rows),
                Entry::Vacant(draft) => _ = draft.insert(planner.add((*at, line), time, rows)),
            }
        }

        let plan = planner.finish(slots);
        let is_seated = |row: usize| {
            let hall = visits[places[keys.burst_of(row)]].hall;
            hall.roster.series[usize::from(plan.slots[row])] != VACANT
        };
        let is_good = plan.listed().map(|rows| rows.len()).sum::<usize>() <= most_left
            && plan.listed().flatten().all(is_seated);
        (is_good && !plan.frames.is_empty()).then_some(plan)
    }

    fn visit(&self, at: u32, keys: &Keys, all: &Series) -> Option<Visit<'_>> {
        let hall = self.halls.get(at as usize)?.as_ref()?;
        let (matrix, mut name) = (hall.matrix(all)?, Vec::new());
        matrix.columns.prefetch();
        matrix.lines.prefetch();
        let first_slot = |tag| {
            let column = matrix.columns.find([tag], &mut name);
            column.map_or(NO_COLUMN, |column| column * hall.roster.lines as u16)
        };
        let columns = Vec::from_iter(keys.tags.last()?.dictionary.iter().map(first_slot));
        Some(Visit { at, hall, matrix, lacks_some: columns.contains(&NO_COLUMN), columns })
    }
}
