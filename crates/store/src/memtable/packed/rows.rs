//! Reading a [packed](super::Packed) chunk as rows, a series at a time.

use trefoil_kernels::bitset::ones;
use trefoil_kernels::lanes::{Isa, LANES, PAGE_ROWS, Row, lanes_in};
use trefoil_model::{ErrorKind, Result};

use super::{Packed, ticks_in};
use crate::memtable::{Chunk, Ended};
use crate::predicate::Predicate;
use crate::replacements::Replacements;
use crate::rowset::{RowSet, Visibility};
use crate::value_column::ValueColumn;

/// A part of a chunk has about so many cells at most.
const PART_CELLS: usize = 32 << 10;

/// One of some shares of the rows that a predicate wants of a chunk.
#[derive(Clone, Copy)]
pub struct Part {
    index: u32,
    of: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    /// About what share of those rows it has.
    pub fn share(self) -> f64 {
        1.0 / f64::from(self.of)
    }

    fn of<T>(self, all: &[T]) -> &[T] {
        let start = |index: u32| all.len() * index as usize / self.of as usize;
        &all[start(self.index)..start(self.index + 1)]
    }
}

impl Chunk {
    /// Parts that have all the rows which a predicate wants, and none of which takes much memory.
    pub fn parts(&self, predicate: &Predicate) -> impl ExactSizeIterator<Item = Part> + use<> {
        let of = self.packed().map_or(1, |Packed { roster, ticks, .. }| {
            let series = predicate.series.as_ref().map_or(usize::MAX, |it| it.len());
            let rows = series.min(roster.members()) * ticks_in(ticks, predicate.time).len();
            (rows * self.values.len()).div_ceil(PART_CELLS).clamp(1, roster.strips()) as u32
        });
        (0..of).map(move |index| Part { index, of })
    }
}

impl Packed {
    /// The rows, by slot, that a predicate would pass if they had not been replaced or deleted by its stamp.
    pub fn ended(&self, marks: &Replacements, predicate: &Predicate) -> Result<Vec<Ended>> {
        let (roster, mut ended) = (&*self.roster, Vec::new());
        for replacement in marks.hiding(predicate) {
            let find = |slot: u32| {
                let (line, strip) = (slot as usize % roster.lines, roster.strip_of(slot as usize));
                let row = self.ticks.iter().position(|tick| {
                    tick.time.contains(replacement.time)
                        && tick.of_line(line) == Some(replacement.time)
                })?;
                let lane = slot as usize - roster.slots_of(strip).start;
                let has_it = self.page(0, strip).mask(row) >> lane & 1 == 1;
                has_it.then_some(Ended { slot, row: row as u32, until: replacement.until })
            };
            let found = roster.slot_of(replacement.series).and_then(find);
            ended.push(found.ok_or_else(|| ErrorKind::Corrupt.error("a replacement fits no row"))?);
        }
        for tombstone in marks.tombstones.as_of(predicate.stamp) {
            let (time, until) = (predicate.time.intersect(tombstone.time), tombstone.until);
            for (strip, lanes) in roster.strips_with(predicate.series.as_ref()) {
                let first = roster.slots_of(strip).start;
                let of_lanes = Isa::chosen().rows_of_lanes(&self.page(0, strip));
                for lane in lanes_in(lanes).filter(|it| tombstone.has(roster.series[first + it])) {
                    let (slot, line) = ((first + lane) as u32, (first + lane) % roster.lines);
                    let is_in = |&row: &u32| time.contains(self.ticks[row as usize].times.of(line));
                    let rows = ones(of_lanes[lane].into()).filter(is_in);
                    ended.extend(rows.map(|row| Ended { slot, row, until }));
                }
            }
        }
        ended.sort_unstable();
        ended.dedup_by_key(|it| (it.slot, it.row));
        Ok(ended)
    }

    /// Appends a part of the rows that have the predicate's times and series. If they are wanted as they are `stored`,
    /// they all come, with their visibilities, and otherwise only those that are live at its stamp.
    pub fn read(
        &self,
        (values, marks): (&[ValueColumn], &Replacements),
        (predicate, part): (&Predicate, Part),
        stored: bool,
        out: &mut RowSet,
    ) -> Result<()> {
        let (roster, rows) = (&*self.roster, ticks_in(&self.ticks, predicate.time));
        let strips = roster.strips_with(predicate.series.as_ref());
        let strips = part.of(&strips);
        if rows.is_empty() || strips.is_empty() {
            return Ok(());
        }
        let (mut wanted, mut visibilities) = (0u32, [0; PAGE_ROWS]);
        for row in rows.clone() {
            let stamp = self.ticks[row].stamp;
            wanted |= u32::from(stored || stamp <= predicate.stamp) << row;
            if stored {
                visibilities[row] = out.add_visibility(Visibility::starting(stamp));
            }
        }
        let ended = self.ended(marks, predicate)?;
        let (isa, mut cells, mut picks) = (Isa::chosen(), [Row::default(); PAGE_ROWS], Vec::new());
        for &(strip, lanes) in strips {
            let (first, of_lanes) =
                (roster.slots_of(strip).start, isa.rows_of_lanes(&self.page(0, strip)));
            picks.clear();
            for lane in lanes_in(lanes) {
                let (slot, start) = (first + lane, out.len());
                let own = &ended[ended.partition_point(|it| (it.slot as usize) < slot)..];
                let own = &own[..own.partition_point(|it| it.slot as usize == slot)];
                let hidden = own.iter().fold(0, |all, it| all | 1 << it.row);
                let (line, has) = (slot % roster.lines, of_lanes[lane] & wanted);
                for row in ones((if stored { has } else { has & !hidden }).into()) {
                    let (tick, at) = (&self.ticks[row as usize], row as usize - rows.start);
                    if !predicate.time.contains(tick.times.of(line)) {
                        continue;
                    }
                    out.times.push(tick.times.of(line));
                    picks.push(at * LANES + lane);
                    if stored {
                        let visibility = match hidden >> row & 1 {
                            0 => visibilities[row as usize],
                            _ => {
                                let until = own[own.partition_point(|it| it.row < row)].until;
                                out.add_visibility(Visibility { from: tick.stamp, until })
                            }
                        };
                        out.visibility.push(visibility);
                    }
                }
                out.series.resize(out.times.len(), roster.series[slot]);
                if out.len() > start + 1 {
                    out.long_runs.push(start as u32..out.len() as u32);
                }
            }
            for column in out.values.iter_mut().filter(|_| !picks.is_empty()) {
                let Ok(at) = values.binary_search_by_key(&column.value, |it| it.value) else {
                    column.push_nulls(picks.len());
                    continue;
                };
                isa.unpack_cells(&self.page(at, strip), column.ty, rows.clone(), &mut cells);
                column.bits.extend(picks.iter().map(|&at| cells[at / LANES].0[at % LANES]));
            }
        }
        Ok(())
    }
}
