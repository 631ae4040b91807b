//! Reading [frames](super::Frame) as [strips](crate::strip): 16 slots are the lanes, and each frame is a row.

use trefoil_kernels::lanes::{LANES, number};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ColumnType, Result, TimeRange};

use super::packed::PageReader;
use super::{Chunk, Frame};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Visit};
use crate::value_column::ValueColumn;

/// The most frames in a strip.
const MAX_FRAMES: usize = 64;
/// About so many readings are read at a time.
const READINGS: usize = 16 << 10;

type Memtable = [WithReplacements<Chunk>];

/// Takes the frames out of some positions in a memtable. Returns those that a predicate may want, in
/// lists that can be read together: of one roster, and each later than the one before. A packed chunk is
/// a list by itself.
pub fn take_frames(all: &Memtable, chunks: &mut Vec<usize>, wanted: &Predicate) -> Vec<Vec<usize>> {
    let (mut frames, mut packed) = (Vec::with_capacity(chunks.len()), Vec::new());
    chunks.retain(|&at| {
        if all[at].data.packed().is_some() {
            packed.extend(all[at].may_match(wanted).then(|| vec![at]));
            return false;
        }
        let Some(frame) = all[at].data.frame() else { return true };
        frames.extend((frame.tick.stamp <= wanted.stamp).then_some((
            frame.roster.id,
            all[at].time,
            at,
        )));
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
    packed.extend(lists.filter(has_wanted).map(|list| list.iter().map(|it| it.2).collect()));
    packed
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
    telling: Tags,
    pages: PageReader,
    strip: Strip,
}

impl FrameReader {
    /// Begins with a list from [`take_frames`], and the values that `like` has. Series that agree in the `telling` tags
    /// may be stacked.
    pub fn open(
        &mut self,
        all: &Memtable,
        frames: Vec<usize>,
        (wanted, telling): (&Predicate, Tags),
        like: &[ValueColumn],
    ) {
        self.strip.set_values(like);
        (self.frames, self.done, self.telling) = (frames, 0, telling);
        let first = &all[self.frames[0]];
        if let Some(packed) = first.data.packed() {
            return self.pages.open(first, packed, wanted);
        }
        self.slots.clear();
        frame_at(all, self.frames[0]).roster.list(wanted.series.as_ref(), &mut self.slots);
        self.hidden.clear();
        for (row, &at) in self.frames.iter().enumerate() {
            let hidden = all[at].hidden_slots(frame_at(all, at), wanted);
            self.hidden.extend(hidden.into_iter().map(|slot| (slot, row)));
        }
        self.hidden.sort_unstable();
    }

    /// Gives `visit` some more strips, and says whether any are left after those.
    pub fn read(&mut self, all: &Memtable, visit: Visit) -> Result<bool> {
        let Self { frames, slots, done, hidden, telling, pages, strip } = self;
        if let Some(packed) = all[frames[0]].data.packed() {
            return pages.read((&all[frames[0]].data, packed), (strip, *telling), visit);
        }
        let rows = Vec::from_iter(frames.iter().map(|&at| (frame_at(all, at), all[at].time)));
        let of_value = |value| frames.iter().map(move |&at| all[at].data.column(value));
        let mut columns = Vec::with_capacity(strip.columns.len() * rows.len());
        strip.columns.iter().for_each(|it| columns.extend(of_value(it.value)));
        let mut next =
            &slots[*done..slots.len().min(*done + READINGS / LANES / rows.len() * LANES)];
        *done += next.len();
        // The stretches of a frame are too short for the processor to read ahead by itself.
        for near in next.chunk_by(|a, b| b - a < LANES as u32) {
            let near = near[0] as usize..=near[near.len() - 1] as usize;
            columns.iter().flatten().for_each(|cells| prefetch(&cells.bits[near.clone()]));
        }
        let (roster, mut blocks) =
            (&*rows[0].0.roster, Vec::with_capacity(STACK_ROWS / rows.len()));
        while let Some(&first) = next.first() {
            let reach = roster.alike_from(first, *telling).min(STACK_ROWS / rows.len() * LANES);
            let alike =
                next[..reach.min(next.len())].partition_point(|&slot| slot - first < reach as u32);
            let own = next.split_off(..alike.max(LANES).min(next.len())).expect("it has so many");
            blocks.clear();
            blocks.extend(own.chunks(LANES));
            strip.series.clear();
            strip.series.extend(blocks[0].iter().map(|&slot| roster.series[slot as usize]));
            fill(strip, &blocks, &rows, &columns);
            let from = &hidden[hidden.partition_point(|it| it.0 < first)..];
            for (slot, row) in from.iter().take_while(|it| it.0 <= own[own.len() - 1]) {
                if let Ok(at) = own.binary_search(slot) {
                    strip.present[row * blocks.len() + at / LANES] &= !(1 << (at % LANES));
                }
            }
            let (width, lines) = (blocks.len() as u32, roster.lines as u32);
            visit(strip, &|row, lane| {
                let slot =
                    blocks[(row as u32 % width) as usize].get(lane).map_or(0, |slot| slot % lines);
                rows[(row as u32 / width) as usize].0.tick.times.of(slot as usize)
            })?;
        }
        Ok(*done < slots.len())
    }
}

/// Gives a strip the readings that some frames have in some `blocks` of slots. `columns` has each value of each frame.
fn fill(
    strip: &mut Strip,
    blocks: &[&[u32]],
    frames: &[(&Frame, TimeRange)],
    columns: &[Option<&ValueColumn>],
) {
    let (width, len) = (blocks.len(), blocks.len() * frames.len());
    (strip.is_stack, strip.shared_tags) = (width > 1, 0);
    strip.spans.clear();
    frames.iter().for_each(|&(_, span)| strip.spans.extend(std::iter::repeat_n(span, width)));
    strip.present.resize(len, 0);
    strip.columns.iter_mut().for_each(|numbers| numbers.reset(len));
    for (block, &slots) in blocks.iter().enumerate() {
        let (first, reach) = (slots[0], (slots[slots.len() - 1] - slots[0]) as usize + 1);
        let is_whole = reach == slots.len();
        for ((Frame { present, .. }, _), own) in
            frames.iter().zip(strip.present[block..].iter_mut().step_by(width))
        {
            let window = present.window(first);
            *own = match reach {
                _ if is_whole => window as u16 & u16::MAX >> (LANES - slots.len()),
                ..=64 => mask_of(slots, |slot| window >> (slot - first) & 1 == 1),
                _ => mask_of(slots, |slot| present.contains(slot)),
            };
        }
        for (numbers, columns) in strip.columns.iter_mut().zip(columns.chunks(frames.len())) {
            for (cells, row) in columns.iter().zip((block..).step_by(width)) {
                let Some(cells) = cells else {
                    numbers.set_nulls(row, u16::MAX, len);
                    continue;
                };
                let (own, bits) = (&mut numbers.rows[row].0, &cells.bits[..]);
                match bits[first as usize..].first_chunk().filter(|_| is_whole) {
                    Some(bits) => *own = *bits,
                    None => own.iter_mut().zip(slots).for_each(|(it, &at)| *it = bits[at as usize]),
                }
                if numbers.ty == ColumnType::Float32 {
                    *own = own.map(|cell| number(numbers.ty, cell));
                }
                if cells.has_nulls()
                    && let nulls @ 1.. = mask_of(slots, |slot| cells.is_null(slot as usize))
                {
                    numbers.set_nulls(row, nulls, len);
                }
            }
        }
    }
}

#[inline]
fn mask_of(slots: &[u32], has: impl Fn(u32) -> bool) -> u16 {
    slots.iter().rfold(0, |mask, &slot| mask << 1 | u16::from(has(slot)))
}
