//! Reading the rows of some seconds, wherever they lie, into [plates](super::plate).

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::lanes::{LANES, Row, lanes_in, number};
use trefoil_model::{Result, TimeRange};

use super::draft::Draft;
use super::plate::Plate;
use super::rack::Rack;
use crate::aggregate::question::Question;
use crate::aggregate::tiles::SECOND;
use crate::aggregate::workspace::Workspace;
use crate::memtable::take_frames;
use crate::predicate::Predicate;
use crate::rowset::RowSet;
use crate::segment::Reader;
use crate::series::{Selection, Tags};
use crate::strip::{Strip, TimeOf};
use crate::value_column::{ValueColumn, is_float};

/// The most cells that the plates which are made together may have.
pub const MAX_CELLS: usize = 1 << 20;

/// A draft for each of some racks.
struct Drafts {
    all: Vec<Draft>,
    /// The draft and the lane of each series.
    seats: HashMap<u32, [u16; 2]>,
    /// Whether there were too many readings in a second.
    have_overflowed: bool,
}

/// The plates that some racks of one value have for some whole seconds, unless their rows do not suit that, and the blocks
/// that were read for them.
pub fn make(
    question: &Question,
    racks: &[&Arc<Rack>],
    time: TimeRange,
    Workspace { blocks: strips, frames, .. }: &mut Workspace,
) -> Result<(Option<Vec<Plate>>, u64)> {
    let (version, mut drafts, mut read) = (&*question.version, Drafts::new(racks, time), 0);
    let ids = racks.iter().flat_map(|rack| &rack.lanes.series).copied().collect();
    let mut series = Selection::of(version.dictionary.len(), ids);
    let codes = racks.iter().filter_map(|rack| rack.label.shelf.last_code());
    if let Some(most) = codes.clone().max() {
        series = series.having(version.table.tags.len() - 1, BitSet::of(most as usize + 1, codes));
    }
    let series = Some(series);
    let predicate = &Predicate { stamp: question.stamp, time, series, ..Predicate::ALL };
    let value = racks[0].label.value.map(|value| ValueColumn::new(&version.table, value));
    let (mut rows, mut pruner) = (RowSet::of(Vec::from_iter(value)), predicate.pruner(version));
    for segment in version.segments.iter().filter(|it| it.time.overlaps(time)) {
        let (file, blocks) = (&*segment.data, pruner.blocks_of(&segment.data));
        if blocks.is_empty() || drafts.have_overflowed {
            continue;
        }
        file.note_demand();
        read += blocks.len() as u64;
        if file.is_summarised_at(predicate.stamp) {
            strips.open(file, blocks, &rows.values)?;
            while strips
                .read(segment, predicate, &mut |it, time_of| drafts.add_strip(it, time_of))?
            {
            }
        } else {
            let mut reader = Reader::open(&file.index, &file.file.path, blocks, &rows)?;
            while reader.read(segment, predicate, &mut rows)? {
                drafts.take_rows(&mut rows);
            }
        }
    }
    let all = &version.memtable[..];
    let mut chunks = Vec::from_iter((0..all.len()).filter(|&at| all[at].time.overlaps(time)));
    read += chunks.len() as u64;
    for some in take_frames(all, &mut chunks, predicate) {
        frames.open(all, some, (predicate, Tags::MAX), &rows.values);
        while frames.read(all, &mut |strip, time_of| drafts.add_strip(strip, time_of))? {}
    }
    for at in chunks {
        all[at].read((predicate, crate::memtable::Part::WHOLE), &mut rows);
        drafts.take_rows(&mut rows);
    }
    let are_doubles = rows.values.iter().any(|it| is_float(it.ty));
    let plates = drafts.all.into_iter().map(|draft| Plate::new(draft, are_doubles));
    Ok(((!drafts.have_overflowed).then(|| plates.collect()).flatten(), read))
}

impl Drafts {
    fn new(racks: &[&Arc<Rack>], time: TimeRange) -> Self {
        let mut seats = HashMap::with_capacity(racks.iter().map(|it| it.lanes.len()).sum());
        for (rack, at) in racks.iter().zip(0..) {
            seats.extend(rack.lanes.series.iter().zip(0..).map(|(&id, lane)| (id, [at, lane])));
        }
        let seconds = (time.last - time.first) as usize / SECOND as usize + 1;
        let draft =
            |rack: &&Arc<Rack>| Draft::new(time.first, [rack.lanes.blocks.len(), seconds, 1]);
        Self { all: racks.iter().map(draft).collect(), seats, have_overflowed: false }
    }

    fn add_strip(&mut self, strip: &Strip, time_of: TimeOf) -> Result<()> {
        let (mut seats, numbers) = ([self.seats[&strip.series[0]]; LANES], strip.columns.first());
        seats.iter_mut().zip(&strip.series).for_each(|(seat, series)| *seat = self.seats[series]);
        let is_plain = seats.iter().all(|it| it[0] == seats[0][0])
            && numbers.is_none_or(|it| it.nulls.is_empty());
        let lanes = seats.map(|it| it[1].into());
        let blank = Row::default();
        for (row, (&present, &span)) in strip.present.iter().zip(&strip.spans).enumerate() {
            let values = numbers.map_or(&blank, |it| &it.rows[row]);
            let nulls = numbers.and_then(|it| it.nulls.get(row)).copied().unwrap_or(0);
            let mut times = [span.first; LANES];
            if span.first != span.last {
                time_of.of_row(row, present, &mut times);
            }
            let (draft, mut left) = (&mut self.all[usize::from(seats[0][0])], present);
            if let Some(second) = draft
                .second_of(span.first)
                .filter(|&it| is_plain && draft.second_of(span.last) == Some(it))
            {
                left = draft.put_row((&lanes, present), second, &times, values);
            }
            for lane in lanes_in(left) {
                self.add(
                    seats[lane],
                    times[lane],
                    (nulls >> lane & 1 == 0).then_some(values.0[lane]),
                );
            }
        }
        Ok(())
    }

    fn take_rows(&mut self, rows: &mut RowSet) {
        for (row, (series, &time)) in rows.series.iter().zip(&rows.times).enumerate() {
            let value = |it: &ValueColumn| it.number(row).map(|cell| number(it.ty, cell));
            self.add(self.seats[series], time, rows.values.first().map_or(Some(0), value));
        }
        rows.clear();
    }

    /// Adds a reading, unless it is of another time.
    fn add(&mut self, [at, lane]: [u16; 2], time: i64, value: Option<u64>) {
        let (most, draft) = (MAX_CELLS / self.all.len(), &mut self.all[usize::from(at)]);
        let Some(second) = draft.second_of(time) else { return };
        let (lane, offset) = (lane.into(), ((time - draft.first) % SECOND) as u32);
        if value.is_some_and(|number| draft.put(lane, second, offset, number)) {
            return;
        }
        while !self.have_overflowed && !draft.insert(lane, second, (offset, value)) {
            self.have_overflowed = 2 * draft.cells() > most;
            if !self.have_overflowed {
                *draft = draft.deepened();
            }
        }
    }
}
