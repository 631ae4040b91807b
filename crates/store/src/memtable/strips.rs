//! Reading [frames](super::Frame) as [strips](crate::strip): 16 slots are the lanes, and each frame is a row.

use trefoil_kernels::lanes::{LANES, number};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ColumnType, Result};

use super::{Chunk, Frame};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::strip::{Strip, Visit};
use crate::value_column::ValueColumn;

/// The most frames in a strip.
const MAX_FRAMES: usize = 64;
/// About so many readings are read at a time.
const READINGS: usize = 16 << 10;

type Memtable = [WithReplacements<Chunk>];

/// Takes the frames out of some positions in a memtable. Returns those that a predicate may want, in
/// lists that can be read together: of one roster, and each later than the one before.
pub fn take_frames(all: &Memtable, chunks: &mut Vec<usize>, wanted: &Predicate) -> Vec<Vec<usize>> {
    let mut frames = Vec::with_capacity(chunks.len());
    chunks.retain(|&at| {
        let Some(frame) = all[at].data.frame() else { return true };
        frames.extend((frame.stamp <= wanted.stamp).then_some((frame.roster.id, all[at].time, at)));
        false
    });
    frames.sort_unstable_by_key(|&(roster, time, _)| (roster, time.first));
    let lists = frames.chunk_by(|a, b| a.0 == b.0 && a.1.last < b.1.first);
    let lists = lists.flat_map(|list| list.chunks(MAX_FRAMES));
    let has_wanted = |list: &&[(_, _, usize)]| {
        let roster = &frame_at(all, list[0].2).roster;
        wanted.series.as_ref().is_none_or(|series| {
            series.admits(&roster.shared_codes) && series.any_in(roster.ends())
        })
    };
    lists.filter(has_wanted).map(|list| list.iter().map(|it| it.2).collect()).collect()
}

fn frame_at(all: &Memtable, at: usize) -> &Frame {
    all[at].data.frame().expect("it was found to be a frame")
}

/// Reads one list of frames after another, in the same memory.
#[derive(Default)]
pub struct FrameReader {
    frames: Vec<usize>,
    /// Those of the wanted series, ascending, and how many of them have been read.
    slots: Vec<u32>,
    done: usize,
    /// The slot and the row of each reading that has been replaced or deleted, in order.
    hidden: Vec<(u32, usize)>,
    strip: Strip,
}

impl FrameReader {
    /// Begins with a list from [`take_frames`], and the values that `like` has.
    pub fn open(
        &mut self,
        all: &Memtable,
        frames: Vec<usize>,
        wanted: &Predicate,
        like: &[ValueColumn],
    ) {
        let roster = &frame_at(all, frames[0]).roster;
        self.slots.clear();
        roster.list(wanted.series.as_ref(), &mut self.slots);
        self.hidden.clear();
        self.strip.spans.clear();
        for (row, &at) in frames.iter().enumerate() {
            let hidden = all[at].hidden_slots(frame_at(all, at), wanted);
            self.hidden.extend(hidden.into_iter().map(|slot| (slot, row)));
            self.strip.spans.push(all[at].time);
        }
        self.hidden.sort_unstable();
        self.strip.set_values(like);
        (self.frames, self.done) = (frames, 0);
    }

    /// Gives `visit` some more strips, and says whether any are left after those.
    pub fn read(&mut self, all: &Memtable, visit: Visit) -> Result<bool> {
        let Self { frames, slots, done, hidden, strip } = self;
        let rows = Vec::from_iter(frames.iter().map(|&at| frame_at(all, at)));
        let of_value = |value| frames.iter().map(move |&at| all[at].data.column(value));
        let columns = Vec::from_iter(strip.columns.iter().flat_map(|it| of_value(it.value)));
        let roster = &*rows[0].roster;
        let next = &slots[*done..slots.len().min(*done + READINGS / LANES / rows.len() * LANES)];
        // The stretches of a frame are too short for the processor to read ahead by itself.
        for near in next.chunk_by(|a, b| b - a < LANES as u32) {
            let near = near[0] as usize..=near[near.len() - 1] as usize;
            columns.iter().flatten().for_each(|cells| prefetch(&cells.bits[near.clone()]));
        }
        for slots in next.chunks(LANES) {
            *done += slots.len();
            let (first, last) = (slots[0], slots[slots.len() - 1]);
            let is_whole = (last - first) as usize + 1 == slots.len();
            let mask_of = |has: &dyn Fn(u32) -> bool| {
                slots.iter().rfold(0, |mask, &slot| mask << 1 | u16::from(has(slot)))
            };
            strip.series.clear();
            strip.series.extend(slots.iter().map(|&slot| roster.series[slot as usize]));
            strip.present.clear();
            strip.present.extend(rows.iter().map(|Frame { present, .. }| match is_whole {
                true => present.window(first) as u16 & u16::MAX >> (LANES - slots.len()),
                false => mask_of(&|slot| present.contains(slot)),
            }));
            let from = &hidden[hidden.partition_point(|it| it.0 < first)..];
            for (slot, row) in from.iter().take_while(|it| it.0 <= last) {
                strip.present[*row] &= !slots.binary_search(slot).map_or(0, |lane| 1 << lane);
            }

            for (numbers, columns) in strip.columns.iter_mut().zip(columns.chunks(rows.len())) {
                numbers.reset(rows.len());
                for (row, cells) in columns.iter().enumerate() {
                    let Some(cells) = cells else {
                        numbers.set_nulls(row, u16::MAX, rows.len());
                        continue;
                    };
                    let (own, bits) = (&mut numbers.rows[row].0, &cells.bits[..]);
                    match bits[first as usize..].first_chunk().filter(|_| is_whole) {
                        Some(bits) => *own = *bits,
                        None => {
                            own.iter_mut().zip(slots).for_each(|(it, &at)| *it = bits[at as usize])
                        }
                    }
                    if numbers.ty == ColumnType::Float32 {
                        *own = own.map(|cell| number(numbers.ty, cell));
                    }
                    if cells.has_nulls()
                        && let nulls @ 1.. = mask_of(&|slot| cells.is_null(slot as usize))
                    {
                        numbers.set_nulls(row, nulls, rows.len());
                    }
                }
            }
            let (mut lines, mut column) = ([0; LANES], 0..0);
            for (line, &slot) in lines.iter_mut().zip(slots) {
                if slot >= column.end {
                    let start = slot - slot % roster.lines as u32;
                    column = start..start + roster.lines as u32;
                }
                *line = (slot - column.start) as usize;
            }
            visit(strip, &|row, lane| rows[row].times.of(lines[lane]))?;
        }
        Ok(*done < slots.len())
    }
}
