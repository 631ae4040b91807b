//! Views, and scans of them.
//!
//! A filter is resolved once, to a set of series. The block indexes then say which blocks could
//! hold one of them in the time range. A scan reads those blocks.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, TimestampMicrosecondArray};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use trefoil_model::{
    Audit, ColumnRole, ColumnType, Cost, Error, ErrorKind, Filter, LogPosition, Result, Stamp,
    TimeRange,
};

use super::estimate::{SCAN_OPERATIONS, cost_of_chunk, share_of_series};
use crate::audit::{audit, check_manifest};
use crate::memtable::Part;
use crate::predicate::Predicate;
use crate::rowset::{RowSet, range_of};
use crate::segment::ahead::{self, Fetch};
use crate::segment::{Reader, Segment};
use crate::series::{Handle, SelectedRanks};
use crate::value_column::ValueColumn;
use crate::version::Version;

/// The blocks in a morsel.
const MORSEL_BLOCKS: usize = 64;
/// A batch ends with the block that brings it to this many rows or bytes.
const BATCH_ROWS: usize = 6144;
const BATCH_BYTES: usize = 4 << 20;
/// It is cut into several if its copies of long tags would take more than about this.
const BATCH_TAG_BYTES: usize = 512 << 10;

/// Finds the blocks that a predicate may want.
pub struct Pruner<'a> {
    predicate: &'a Predicate,
    version: &'a Version,
    /// The wanted ranks in each order met so far. There is one, unless some segments are foreign.
    ranks: Vec<SelectedRanks>,
}

impl Predicate {
    pub fn pruner<'a>(&'a self, version: &'a Version) -> Pruner<'a> {
        Pruner { predicate: self, version, ranks: Vec::new() }
    }
}

impl Pruner<'_> {
    pub fn blocks_of(&mut self, segment: &Segment) -> Vec<u32> {
        self.blocks_in(segment, self.predicate.time)
    }

    /// The same for another range of time than the predicate's.
    pub fn blocks_in(&mut self, segment: &Segment, time: TimeRange) -> Vec<u32> {
        match segment.index.time.overlaps(time) {
            true => segment.blocks_matching(time, self.ranks_in(segment)),
            false => Vec::new(),
        }
    }

    /// The wanted series in a segment's order, unless all are wanted.
    pub fn ranks_in(&mut self, segment: &Segment) -> Option<&SelectedRanks> {
        let (selection, order) = (self.predicate.series.as_ref()?, &segment.index.layout.order);
        let at = self.ranks.iter().position(|ranks| ranks.serves(order));
        let at = at.unwrap_or_else(|| {
            let bounds = self.version.segments.iter().map(|other| other.data.index.series_bound);
            self.ranks.push(selection.ranks(
                &self.version.dictionary,
                order,
                bounds.max().unwrap_or(0) as usize,
            ));
            self.ranks.len() - 1
        });
        Some(&self.ranks[at])
    }
}

/// Blocks to read.
enum Piece {
    /// Some blocks of the segment at this position.
    Segment(usize, Vec<u32>),
    /// A part of the chunk at this position of the memtable.
    Chunk(usize, Part),
}

/// A replica at one log position.
#[derive(Clone)]
pub struct View(pub(crate) Arc<Version>);

impl View {
    /// The last entry that the view reflects.
    pub fn position(&self) -> LogPosition {
        self.0.applied.position
    }

    /// A range that has the times of all its rows.
    pub fn times(&self) -> TimeRange {
        let flushed = self.0.segments.iter().map(|segment| segment.data.index.time);
        let all = flushed.chain(self.0.memtable.iter().map(|chunk| chunk.time));
        range_of(all.flat_map(|time| [time.first, time.last]))
    }

    /// The stamp of the last write that the view reflects.
    pub fn last_write(&self) -> Stamp {
        self.0.applied.stamp
    }

    /// The digest of the live rows, as it was kept while entries applied.
    pub fn digest(&self) -> u128 {
        self.0.applied.digest.0
    }

    /// Whether the replica has been left alone since it was opened, or for a while.
    pub fn is_dormant(&self) -> bool {
        self.0.dictionary.is_empty()
    }

    /// About the memory that its series take, or would once they were read.
    pub fn series_bytes(&self) -> u64 {
        let stored = self.0.series_file.as_ref().filter(|_| self.is_dormant());
        stored.map_or_else(|| self.0.dictionary.bytes(), |file| file.memory)
    }

    /// Refuses what [`scan`](Self::scan) would refuse before it read anything.
    pub fn check_scan(&self, stamp: Stamp, columns: &[usize]) -> Result<()> {
        self.0.check_readable(stamp)?;
        self.0.check_columns(columns.iter().copied())
    }

    /// Whether the replica has rows that are in no file yet.
    pub fn has_buffered_rows(&self) -> bool {
        !self.0.memtable.is_empty()
    }

    /// The memory of its rows that were not flushed, which it keeps after they have been.
    pub fn buffer_bytes(&self) -> usize {
        self.0.buffer_bytes
    }

    /// Whether its dictionary is in memory.
    pub fn is_at_hand(&self) -> bool {
        self.0.dictionary.is_at_hand()
    }

    /// Plans a scan of the rows that were live at `stamp` and pass `filter`: exactly, but
    /// for its value ranges.
    ///
    /// `columns` are positions in the table, in any order, possibly none. Batches have the
    /// matching projection of [`Table::arrow_schema`](trefoil_model::Table::arrow_schema).
    /// Refuses a stamp below the horizon.
    ///
    /// A scan may last for as long as its client likes. So it keeps the replica's series only if the replica does not:
    /// from the start if that is dormant, and otherwise [once it has become so](Morsel::series_to_load).
    pub fn scan(&self, stamp: Stamp, filter: &Filter, columns: &[usize]) -> Result<Vec<Morsel>> {
        self.check_scan(stamp, columns)?;
        self.0.check_columns(filter.tag_columns())?;
        let awake = Self(self.0.awake()?);
        awake.0.check_tests(stamp, filter)?;
        awake.plan(Predicate::new(&awake.0, stamp, filter), columns, self.is_dormant())
    }

    /// Plans a scan of a view that is awake.
    pub(crate) fn morsels(&self, predicate: Predicate, columns: &[usize]) -> Result<Vec<Morsel>> {
        self.plan(predicate, columns, true)
    }

    fn plan(
        &self,
        predicate: Predicate,
        columns: &[usize],
        keeps_series: bool,
    ) -> Result<Vec<Morsel>> {
        let mut scan = Scan::new(&self.0, predicate, columns)?;
        if !keeps_series {
            scan.version = self.0.with_dictionary(self.0.dictionary.emptied());
        }
        let scan = Arc::new(scan);

        let mut morsels: Vec<Morsel> = Vec::new();
        let mut add = |piece: Piece, blocks: usize| {
            if morsels.last().is_none_or(|last| last.blocks + blocks > MORSEL_BLOCKS) {
                let scan = Arc::clone(&scan);
                morsels.push(Morsel {
                    scan,
                    blocks: 0,
                    pieces: VecDeque::new(),
                    reading: None,
                    woken: None,
                    last_batch_rows: 0,
                    rest: None,
                    is_named_to_fetch: false,
                });
            }
            let morsel = morsels.last_mut().expect("one was just added if there was none");
            morsel.blocks += blocks;
            morsel.pieces.push_back(piece);
        };
        for piece in self.pieces(&scan.predicate) {
            match piece {
                Piece::Chunk(..) => add(piece, 1),
                Piece::Segment(at, blocks) => {
                    for blocks in blocks.chunks(MORSEL_BLOCKS) {
                        add(Piece::Segment(at, blocks.to_vec()), blocks.len());
                    }
                }
            }
        }
        Ok(morsels)
    }

    /// Recomputes the content from the files, bypassing every cache, and from the memtable. Fails
    /// with `Corrupt` if a checksum is wrong or the result is not the digest that was kept.
    pub fn audit(&self) -> Result<Audit> {
        let outcome = check_manifest(&self.0).and_then(|()| audit(&self.0));
        outcome.inspect_err(|error| self.0.alarm.note(error))
    }

    fn pieces<'a>(&'a self, predicate: &'a Predicate) -> impl Iterator<Item = Piece> + 'a {
        let mut pruner = predicate.pruner(&self.0);
        let segments = self.0.segments.iter().enumerate().filter_map(move |(at, segment)| {
            let blocks = pruner.blocks_of(&segment.data);
            (!blocks.is_empty()).then(|| {
                segment.data.note_demand();
                Piece::Segment(at, blocks)
            })
        });
        let chunks =
            self.0.memtable.iter().enumerate().filter(|(_, chunk)| chunk.may_match(predicate));
        segments.chain(chunks.flat_map(|(at, chunk)| {
            chunk.data.parts(predicate).map(move |part| Piece::Chunk(at, part))
        }))
    }
}

/// What the morsels of one scan share.
struct Scan {
    /// It may lack its dictionary.
    version: Arc<Version>,
    predicate: Predicate,
    /// The part of the series that the predicate wants.
    share: f64,
    schema: SchemaRef,
    roles: Vec<ColumnRole>,
    /// No rows, with the values that are wanted, each once.
    blank: RowSet,
}

impl Scan {
    fn new(version: &Arc<Version>, predicate: Predicate, columns: &[usize]) -> Result<Self> {
        let table = &version.table;
        let schema = Arc::new(table.arrow_schema().project(columns).map_err(bug)?);
        let roles: Vec<ColumnRole> = columns.iter().map(|&column| table.role(column)).collect();
        let values = (0..table.values.len()).filter(|&at| roles.contains(&ColumnRole::Value(at)));
        let blank = RowSet::of(values.map(|value| ValueColumn::new(table, value)).collect());
        let share = share_of_series(version, &predicate);
        Ok(Self { version: Arc::clone(version), predicate, share, schema, roles, blank })
    }

    fn batch(&self, series: &Handle, rows: RowSet, may_code: bool) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let times = TimestampMicrosecondArray::from(rows.times);
        let times: ArrayRef = Arc::new(times.with_data_type(ColumnType::Timestamp.arrow()));
        let values = rows.values.into_iter().map(|cells| Ok((cells.value, cells.into_arrow()?)));
        let values = values.collect::<Result<Vec<(usize, ArrayRef)>>>()?;
        let column = |role: &ColumnRole| match *role {
            ColumnRole::Time => Ok(Arc::clone(&times)),
            ColumnRole::Tag(tag) => series.gather(tag, &rows.series, may_code),
            ColumnRole::Value(value) => {
                Ok(Arc::clone(&values[values.partition_point(|(at, _)| *at < value)].1))
            }
        };
        let columns: Vec<_> =
            self.roles.iter().map(column).collect::<Result<_, _>>().map_err(bug)?;
        let mut schema = Arc::clone(&self.schema);
        if may_code {
            let field = |(field, column): (&FieldRef, &ArrayRef)| {
                (**field).clone().with_data_type(column.data_type().clone())
            };
            let fields: Vec<_> = schema.fields().iter().zip(&columns).map(field).collect();
            schema = Arc::new(Schema::new(fields));
        }
        RecordBatch::try_new_with_options(schema, columns, &options).map_err(bug)
    }
}

pub fn bug(error: ArrowError) -> Error {
    ErrorKind::Internal.error(error.to_string())
}

/// A piece of a scan that one thread reads: some hundred thousand rows, in batches of bounded size.
pub struct Morsel {
    scan: Arc<Scan>,
    blocks: usize,
    pieces: VecDeque<Piece>,
    /// The position of the segment that is being read, its reader, and any narrower predicate for it.
    reading: Option<(usize, Reader, Option<Predicate>)>,
    /// The replica's series, if they had to be loaded again.
    woken: Option<Handle>,
    /// A guess at the size of the next.
    last_batch_rows: usize,
    /// Rows that were too many for one batch, and how many of them have been given.
    rest: Option<(RowSet, usize)>,
    is_named_to_fetch: bool,
}

impl Morsel {
    /// The blocks that reading it to the end reads.
    pub fn blocks(&self) -> u64 {
        self.blocks as u64
    }

    /// About what reading it to the end costs.
    pub fn cost(&self) -> Cost {
        let Scan { version, predicate, share, .. } = &*self.scan;
        let (share, time) = (*share, predicate.time);
        let cost = |piece: &Piece| match piece {
            Piece::Chunk(at, part) => {
                cost_of_chunk(&version.memtable[*at], share * part.share(), time)
            }
            Piece::Segment(at, blocks) => {
                version.segments[*at].data.cost_of_blocks(blocks.len() as u64, share, time)
            }
        };
        let cost: Cost = self.pieces.iter().map(cost).sum();
        Cost { rows: cost.rows * SCAN_OPERATIONS, ..cost }
    }

    /// See [`View::has_buffered_rows`].
    pub fn has_buffered_rows(&self) -> bool {
        !self.scan.version.memtable.is_empty()
    }

    /// What it will read, and as many of the `later` ones as are worth fetching with it, unless it has been named already.
    pub fn next_fetches<'a>(&'a mut self, later: impl Iterator<Item = &'a mut Self>) -> Vec<Fetch> {
        let unnamed = [self].into_iter().chain(later).take_while(|it| !it.is_named_to_fetch);
        ahead::batch(unnamed.flat_map(|morsel| {
            morsel.is_named_to_fetch = true;
            let Scan { version, blank, predicate, .. } = &*morsel.scan;
            // Summaries are likely to rule out most blocks of a search for values.
            let pieces = morsel.pieces.iter().filter(|_| predicate.value_ranges.is_empty());
            pieces.map(|piece| match piece {
                Piece::Segment(at, blocks) => {
                    Some(version.segments[*at].data.fetch_of_blocks(blocks, &blank.values))
                }
                Piece::Chunk(..) => None,
            })
        }))
    }

    /// The memory of the replica's series, if it has let go of them since the scan began. The next batch
    /// then loads them, and the morsel keeps them.
    pub fn series_to_load(&self) -> Option<u64> {
        self.scan.version.dictionary.unkept_bytes()
    }

    /// The replica's series, for one batch. A copy of its version would count a reference to each chunk of the memtable.
    fn series(&mut self) -> Result<Handle> {
        let version = &self.scan.version;
        let own = self.woken.as_ref().unwrap_or(&version.dictionary);
        match if own.is_empty() { own.if_kept() } else { Some(own.clone()) } {
            Some(series) => Ok(series),
            None => Ok(self.woken.insert(version.awake()?.dictionary.clone()).clone()),
        }
    }

    /// As [`next`](Self::next), but a tag that is text may come as a dictionary with 32-bit keys.
    pub fn next_coded(&mut self) -> Option<Result<RecordBatch>> {
        self.advance(true)
    }

    fn advance(&mut self, may_code: bool) -> Option<Result<RecordBatch>> {
        let batch = self.next_batch(may_code);
        if let Err(error) = &batch {
            self.scan.version.alarm.note(error);
            self.pieces.clear();
            self.reading = None;
        }
        batch.transpose()
    }

    fn next_batch(&mut self, may_code: bool) -> Result<Option<RecordBatch>> {
        let series = self.series()?;
        let (mut rows, given) = match self.rest.take() {
            Some(rest) => rest,
            None => (self.next_rows(&series)?, 0),
        };
        let copied = |role: &ColumnRole| match *role {
            ColumnRole::Tag(tag) => series.copied_bytes(tag),
            _ => 0,
        };
        let most = BATCH_TAG_BYTES.checked_div(self.scan.roles.iter().map(copied).sum());
        let part = given..most.map_or(rows.len(), |most| rows.len().min(given + most + 1));
        if part.len() < rows.len() {
            let all = std::mem::replace(&mut rows, self.scan.blank.emptied());
            rows.extend_by_range(&all, part.clone());
            self.rest = (part.end < all.len()).then_some((all, part.end));
        }
        (rows.len() > 0).then(|| self.scan.batch(&series, rows, may_code)).transpose()
    }

    fn next_rows(&mut self, series: &Handle) -> Result<RowSet> {
        let mut rows = self.scan.blank.emptied();
        if self.scan.predicate.value_ranges.is_empty() {
            rows.reserve(self.last_batch_rows);
            self.fill(series, &mut rows)?;
            self.last_batch_rows = rows.len();
        } else {
            // Few rows may pass, and only those need their tags.
            let mut all = rows.emptied();
            while rows.len() < BATCH_ROWS / 4 && rows.bytes() < BATCH_BYTES {
                all.clear();
                self.fill(series, &mut all)?;
                if all.len() == 0 {
                    break;
                }
                rows.extend_in_value_ranges(&all, &self.scan.predicate.value_ranges);
            }
        }
        Ok(rows)
    }

    /// Reads blocks until there are rows for a batch, or no more.
    fn fill(&mut self, series: &Handle, rows: &mut RowSet) -> Result<()> {
        let Scan { version, predicate, blank, .. } = &*self.scan;
        loop {
            // Rows that were replaced or deleted leave their text behind, and a batch of none would end the scan.
            if rows.len() == 0 {
                rows.clear();
            } else if rows.len() >= BATCH_ROWS || rows.bytes() >= BATCH_BYTES {
                break;
            }
            if let Some((at, reader, narrower)) = &mut self.reading
                && reader.read(
                    &version.segments[*at],
                    narrower.as_ref().unwrap_or(predicate),
                    rows,
                )?
            {
                continue;
            }
            self.reading = None;
            match self.pieces.pop_front() {
                Some(Piece::Chunk(at, part)) => version.memtable[at].read((predicate, part), rows),
                Some(Piece::Segment(at, mut blocks)) => {
                    let segment = &*version.segments[at].data;
                    let narrower = match predicate.value_ranges.is_empty() {
                        true => None,
                        false => {
                            let awake = version.with_dictionary(series.clone());
                            segment.narrow(&awake, predicate, &mut blocks)?
                        }
                    };
                    if !blocks.is_empty() {
                        let reader =
                            Reader::open(&segment.index, &segment.file.path, blocks, blank)?;
                        self.reading = Some((at, reader, narrower));
                    }
                }
                None => break,
            }
        }
        Ok(())
    }
}

impl Iterator for Morsel {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.advance(false)
    }
}
