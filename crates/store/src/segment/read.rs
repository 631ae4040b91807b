//! Reading blocks: the keys first, and then the values of only those runs and columns that are wanted.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use trefoil_kernels::varint::Cursor;
use trefoil_model::{ColumnType, Result, Stamp};

use super::blocks::{Lists, part_with};
use super::column::{Decoder, Pick};
use super::expand::Expander;
use super::hidden::Hidden;
use super::keys::{Keys, Run};
use super::reads::{Buffer, try_extend};
use super::value_pages::RowDecoder;
use super::vectors::{Page, PageRef};
use super::{Index, Segment, malformed, read_into};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::RowSet;
use crate::value_column::ValueColumn;

/// Reads some blocks of one segment in turn. Every call must be to the same method, and pass the same
/// segment, predicate and columns, since what it has learnt of replacements and time vectors is kept.
pub struct Reader {
    source: Source,
    /// Found at the first block that has wanted rows.
    hidden: Option<Hidden>,
    keys: Keys,
    /// Where the rest of the first part of the block at hand lies in its window.
    after_keys: Range<usize>,
    expander: Expander,
    decoder: Decoder,
    of_pages: RowDecoder,
}

/// The parts of the blocks, as they come from the file.
pub struct Source {
    pub path: PathBuf,
    file: Arc<File>,
    lists: Lists,
    /// The blocks to read, and the position among them of the one after that at hand.
    blocks: Vec<u32>,
    next: usize,
    /// For each part: bytes that were read ahead, and where they are in the file.
    windows: Vec<(Buffer, Range<u64>)>,
    /// Where the first part of the block at hand has its directory of [pages](super::value_pages), which may be empty,
    /// and all after that.
    directory: Range<usize>,
    from_keys: Range<usize>,
}

/// Which runs a call wants.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub replaced: bool,
    pub visibilities: bool,
}

impl Reader {
    /// For `blocks`, which are ascending positions in the index, and the values that `like` has.
    pub fn open(index: &Index, path: &Path, blocks: Vec<u32>, like: &RowSet) -> Result<Self> {
        let source = Source::open(index, (super::opened::open(path)?, path), blocks, &like.values)?;
        let (keys, expander, decoder, of_pages) = Default::default();
        Ok(Self { source, hidden: None, keys, after_keys: 0..0, expander, decoder, of_pages })
    }

    /// Appends the rows of the next block that pass, or says that there is no block left.
    pub fn read(
        &mut self,
        of: &WithReplacements<Segment>,
        predicate: &Predicate,
        out: &mut RowSet,
    ) -> Result<bool> {
        let (index, start, first_run) = (&of.data.index, out.len(), out.long_runs.len());
        // A snapshot that is newer than the file sees all its live runs, and none of the others.
        let visibilities = !of.data.is_summarised_at(predicate.stamp);
        if !self.read_block(
            index,
            predicate,
            Wanted { replaced: visibilities, visibilities },
            out,
        )? {
            return Ok(false);
        }
        if out.len() == start {
            return Ok(true);
        }
        let hidden = self.hidden.get_or_insert_with(|| Hidden::new(&of.replacements, predicate));
        let mut gone = hidden.among(out, first_run);
        if visibilities {
            gone.extend(not_live_at(predicate.stamp, out, start));
            gone.sort_unstable();
            gone.dedup();
            out.visibility.clear();
            out.visibilities.clear();
        }
        if !gone.is_empty() {
            out.remove(&gone);
        }
        of.replacements.tombstones.remove_from(out, start, predicate.stamp);
        Ok(true)
    }

    /// Appends every row of the next block, without its visibility, or says that there is none left.
    pub fn read_all(&mut self, index: &Index, out: &mut RowSet) -> Result<bool> {
        self.read_block(index, &Predicate::ALL, Wanted { replaced: true, visibilities: false }, out)
    }

    /// Appends the rows of the next block that have the predicate's times and series, with the visibilities
    /// that the file gives them, or says that there is no block left.
    pub fn read_with_visibilities(
        &mut self,
        index: &Index,
        predicate: &Predicate,
        out: &mut RowSet,
    ) -> Result<bool> {
        self.read_block(index, predicate, Wanted { replaced: true, visibilities: true }, out)
    }

    pub(super) fn read_block(
        &mut self,
        index: &Index,
        predicate: &Predicate,
        wanted: Wanted,
        out: &mut RowSet,
    ) -> Result<bool> {
        let has_one = self.next_keys(index, predicate, wanted)?;
        if has_one {
            self.decode_rows(index, (predicate, wanted), &[], out)?;
        }
        Ok(has_one)
    }

    /// Those of the block at hand.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Moves on to the next block and decodes its keys, or says that there is none left.
    pub(super) fn next_keys(
        &mut self,
        index: &Index,
        predicate: &Predicate,
        wanted: Wanted,
    ) -> Result<bool> {
        let has_one = self.source.advance()?;
        if has_one {
            self.after_keys = self.source.keys(index, predicate, Some(wanted), &mut self.keys)?;
        }
        Ok(has_one)
    }

    /// Whether the block at hand has [pages](super::value_pages).
    pub(super) fn has_pages(&self) -> bool {
        self.source.directory().is_some()
    }

    /// Appends some rows of one of the values that the block at hand has.
    pub(super) fn decode_picks(
        &mut self,
        index: &Index,
        picks: &[Pick],
        out: &mut ValueColumn,
    ) -> Result<()> {
        let Self { source, keys, after_keys, decoder, of_pages, .. } = self;
        source.decode((index, after_keys), (&keys.runs, picks), (decoder, of_pages), out)
    }

    /// The keys of the block at hand, and the bytes of one of the values that it has.
    pub(super) fn column(&mut self, index: &Index, value: usize) -> Result<(&Keys, &[u8])> {
        let part = part_with(value, index.values);
        let range = if part == 0 { self.after_keys.clone() } else { self.source.fetch(part)? };
        Ok((&self.keys, &self.source.windows[part].0.0[range]))
    }

    /// The page that has a vector of the block at hand, with its stamps, and the vector's position in it.
    pub(super) fn stamped_page_with(
        &mut self,
        index: &Index,
        number: u32,
    ) -> Result<(Arc<Page>, usize)> {
        let Source { file, path, lists, blocks, next, .. } = &self.source;
        self.expander.page_with(
            number,
            (index, (file, path), &lists.list(blocks[next - 1]).pages),
            true,
        )
    }

    /// Appends the wanted rows of the block at hand, but for those of the runs that are `taken`.
    pub(super) fn decode_rows(
        &mut self,
        index: &Index,
        (predicate, wanted): (&Predicate, Wanted),
        taken: &[bool],
        out: &mut RowSet,
    ) -> Result<()> {
        let Self { source, keys, after_keys, expander, decoder, of_pages, .. } = self;
        let (file, pages) = ((&*source.file, &*source.path), source.pages());
        let picks = expander.expand((index, file, pages), keys, (predicate, wanted), taken, out)?;
        if picks.is_empty() {
            return Ok(());
        }
        for cells in &mut out.values {
            source.decode((index, after_keys), (&keys.runs, picks), (decoder, of_pages), cells)?;
        }
        Ok(())
    }
}

/// The rows from `start` on, which alone have visibilities, that a snapshot does not see.
fn not_live_at(stamp: Stamp, rows: &RowSet, start: usize) -> impl Iterator<Item = usize> {
    let visibilities =
        rows.visibility.iter().map(|&visibility| rows.visibilities[visibility as usize]);
    (start..)
        .zip(visibilities)
        .filter(move |(_, visibility)| !visibility.covers(stamp))
        .map(|(row, _)| row)
}

impl Source {
    /// For `blocks`, which are ascending positions in the index, and these values.
    pub fn open(
        index: &Index,
        (file, path): (Arc<File>, &Path),
        blocks: Vec<u32>,
        like: &[ValueColumn],
    ) -> Result<Self> {
        let stored = like.iter().map(|cells| cells.value).filter(|&it| it < index.values);
        let last_part = stored.map(|value| part_with(value, index.values)).max().unwrap_or(0);
        Ok(Self {
            path: path.into(),
            file,
            lists: index.lists(path, &blocks)?,
            blocks,
            next: 0,
            windows: (0..=last_part).map(|_| (Buffer::take(), 0..0)).collect(),
            directory: 0..0,
            from_keys: 0..0,
        })
    }

    /// Moves on to the next block, or says that there is none.
    pub fn advance(&mut self) -> Result<bool> {
        if self.next == self.blocks.len() {
            return Ok(false);
        }
        self.next += 1;
        (self.directory, self.from_keys) = (0..0, self.fetch(0)?);
        if let [0, rest @ ..] = self.bytes(0, self.from_keys.clone()) {
            let mut rest = Cursor(rest);
            let len = rest.section().map(<[u8]>::len).filter(|&len| len > 0);
            let (len, end) =
                (len.ok_or_else(|| malformed(&self.path))?, self.from_keys.end - rest.0.len());
            (self.directory, self.from_keys.start) = (end - len..end, end);
        }
        Ok(true)
    }

    /// That of the block at hand, if it has [pages](super::value_pages).
    #[inline]
    pub fn directory(&self) -> Option<&[u8]> {
        (!self.directory.is_empty()).then(|| self.bytes(0, self.directory.clone()))
    }

    /// Where the bytes after the keys of the block at hand are.
    pub fn skip_keys(&self) -> Result<Range<usize>> {
        let mut bytes = Cursor(self.bytes(0, self.from_keys.clone()));
        bytes.section().and_then(|_| bytes.section()).ok_or_else(|| malformed(&self.path))?;
        Ok(self.from_keys.end - bytes.0.len()..self.from_keys.end)
    }

    /// The same, once it has decoded the keys. Runs are listed only for a reader `of_rows`.
    pub fn keys(
        &self,
        index: &Index,
        predicate: &Predicate,
        of_rows: Option<Wanted>,
        keys: &mut Keys,
    ) -> Result<Range<usize>> {
        let block = *self.lists.block(self.blocks[self.next - 1]);
        let mut bytes = Cursor(self.bytes(0, self.from_keys.clone()));
        let mut decode_keys = || {
            let known = (block.bounds.time.first, block.rows, index.series_bound);
            keys.decode(bytes.section()?, known, |series| predicate.wants(series))?;
            let visibilities = bytes.section()?;
            let Some(wanted) = of_rows else { return Some(()) };
            keys.list_runs()?;
            if wanted.visibilities && !keys.runs.is_empty() {
                keys.decode_visibilities(visibilities)?;
                let restamped = keys.restamped.iter_mut().map(|it| &mut it.1);
                index.correct_stamps(
                    keys.stamps.iter_mut().chain(restamped).chain(&mut keys.untils),
                );
            }
            Some(())
        };
        decode_keys().ok_or_else(|| malformed(&self.path))?;
        Ok(self.from_keys.end - bytes.0.len()..self.from_keys.end)
    }

    /// Appends some rows of one value of the block at hand.
    fn decode(
        &mut self,
        (index, after_keys): (&Index, &Range<usize>),
        (runs, picks): (&[Run], &[Pick]),
        (decoder, of_pages): (&mut Decoder, &mut RowDecoder),
        out: &mut ValueColumn,
    ) -> Result<()> {
        let Some((part, range)) = self.fetch_value(index, out.value, after_keys)? else {
            out.push_nulls(picks.iter().map(|pick| pick.rows.len()).sum());
            return Ok(());
        };
        let bytes = self.bytes(part, range);
        let outcome = match self.directory().filter(|_| out.ty != ColumnType::Text) {
            Some(directory) => of_pages.decode([directory, bytes], (runs, picks), decoder, out),
            None => decoder.decode(bytes, runs, picks, out),
        };
        outcome.ok_or_else(|| malformed(&self.path))
    }

    /// The position of the stripe of the block at hand.
    pub fn stripe(&self) -> usize {
        self.lists.stripe(self.blocks[self.next - 1])
    }

    /// The pages of time vectors that the blocks of that stripe may use.
    pub fn pages(&self) -> &[PageRef] {
        &self.lists.list(self.blocks[self.next - 1]).pages
    }

    /// The part and the range that have a value of the block at hand, unless its column was added to the
    /// table after the segment was written.
    pub fn fetch_value(
        &mut self,
        index: &Index,
        value: usize,
        after_keys: &Range<usize>,
    ) -> Result<Option<(usize, Range<usize>)>> {
        Ok(match part_with(value, index.values) {
            _ if value >= index.values => None,
            0 => Some((0, after_keys.clone())),
            part => Some((part, self.fetch(part)?)),
        })
    }

    #[inline]
    pub fn bytes(&self, part: usize, range: Range<usize>) -> &[u8] {
        &self.windows[part].0.0[range]
    }

    /// The same with whatever follows them in memory, which vectors may read but do not use.
    #[inline]
    pub fn bytes_from(&self, part: usize, start: usize) -> &[u8] {
        &self.windows[part].0.0[start..]
    }

    /// Brings a part of the block at hand into its window, checked, and says where in that it lies.
    /// The same part of the next blocks is read with it, as far as they are near.
    fn fetch(&mut self, part: usize) -> Result<Range<usize>> {
        let (Buffer(window), held) = &mut self.windows[part];
        let extent_of = |&block: &u32| self.lists.parts(block)[part];
        let extent = extent_of(&self.blocks[self.next - 1]);
        if extent.offset < held.start || extent.end() > held.end {
            let mut request = extent.offset..extent.end();
            let mut later = self.blocks[self.next..].iter().map(extent_of);
            while later.next().is_some_and(|next| try_extend(&mut request, next)) {}
            *held = 0..0;
            read_into(window, (&self.file, &self.path), request.clone())?;
            *held = request;
        }
        let start = (extent.offset - held.start) as usize;
        let range = start..start + extent.len as usize;
        extent.check(&window[range.clone()], &self.path)?;
        Ok(range)
    }
}
