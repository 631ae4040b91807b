//! A segment's summaries, in pieces, so that a selective query reads only a little of them.
//!
//! Within a segment, a *rank* counts only the series that the segment has rows of. A *roster* says
//! which series some consecutive ranks are. A *page* says, for the ranks of one roster in one period,
//! how many rows each has, and for each value column its [summary](super::summary).
//!
//! ```text
//! page   = rows | column ...
//! column = lengths of records | records
//! ```
//!
//! Everything but the records has a fixed width, so a reader goes straight to the ranks that it
//! wants. A page without rows has no bytes.

use trefoil_kernels::varint::{
    Cursor, Numbers, put_numbers, put_section, put_unsigned, unzigzag, zigzag,
};
use trefoil_model::ColumnType;

use super::{Index, Summary, Tier};
use crate::series::Selection;

/// The ranks in a roster, and in a page.
pub const PAGE_RANKS: usize = 256;

/// Appends runs of consecutive series: the step to each, doubled, and plus one if its length follows.
pub fn encode_roster(series: &[u32], out: &mut Vec<u8>) {
    let mut end = 0;
    for run in series.chunk_by(|&a, &b| a + 1 == b).flat_map(|run| run.chunks(u64::BITS as usize)) {
        put_unsigned(out, zigzag(i64::from(run[0]) - end) << 1 | u64::from(run.len() > 1));
        out.extend((run.len() > 1).then_some(run.len() as u8));
        end = i64::from(run[0]) + run.len() as i64;
    }
}

/// The wanted series of a roster, each after its place.
pub type Roster = Vec<(u8, u32)>;

/// Decodes the roster at this position of one of the index's tiers.
pub fn decode_roster(
    (index, tier): (&Index, Tier),
    at: usize,
    bytes: &[u8],
    wanted: Option<&Selection>,
) -> Option<Roster> {
    let (ranks, bound) = (tier.ranks_in(at), index.series_bound);
    let (mut bytes, mut roster, mut place, mut end) = (Cursor(bytes), Vec::new(), 0, 0u32);
    while place < ranks {
        let step = bytes.unsigned()?;
        let len = if step & 1 == 1 { bytes.byte()?.into() } else { 1 };
        let first = end.wrapping_add(unzigzag(step >> 1) as u32);
        end = first.checked_add(len).filter(|&end| end <= bound)?;
        (place + len as usize <= ranks && (1..=u64::BITS).contains(&len)).then_some(())?;
        let mut found =
            wanted.map_or(u64::MAX, |wanted| wanted.window(first)) & u64::MAX >> (u64::BITS - len);
        while found != 0 {
            roster
                .push((place as u8 + found.trailing_zeros() as u8, first + found.trailing_zeros()));
            found &= found - 1;
        }
        place += len as usize;
    }
    Some(roster)
}

/// Appends a page, given the live rows of each of its ranks and their summaries in each column. A
/// column of text has none.
pub fn encode<'a>(
    rows: &[u32],
    columns: impl Iterator<Item = (ColumnType, &'a [Summary])>,
    out: &mut Vec<u8>,
) {
    if rows.iter().all(|&rows| rows == 0) {
        return;
    }
    put_numbers(out, rows);
    let (mut section, mut records, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
    for (ty, summaries) in columns {
        for (summary, &rows) in summaries.iter().zip(rows) {
            let start = records.len();
            summary.encode(ty, rows, &mut records);
            lengths.push((records.len() - start) as u32);
        }
        if !records.is_empty() {
            put_numbers(&mut section, &lengths);
            section.append(&mut records);
        }
        put_section(out, &section);
        section.clear();
        lengths.clear();
    }
}

/// A page as it is stored.
pub struct Page<'a> {
    ranks: usize,
    /// The live rows of each rank.
    pub rows: Numbers<'a>,
    columns: Cursor<'a>,
}

/// One value column of a page.
pub struct PageColumn<'a> {
    lengths: Numbers<'a>,
    /// The records of the ranks from `place` on.
    records: Cursor<'a>,
    place: usize,
}

impl<'a> Page<'a> {
    pub fn parse(bytes: &'a [u8], ranks: usize) -> Option<Self> {
        let mut columns = Cursor(bytes);
        let rows = if bytes.is_empty() { Numbers::ZEROS } else { columns.numbers(ranks)? };
        Some(Self { ranks, rows, columns })
    }

    /// The column of this one of the table's values. In one that the page lacks, all records are empty.
    pub fn column(&self, value: usize) -> Option<PageColumn<'a>> {
        let (mut sections, mut records) = (self.columns, Cursor(&[]));
        for _ in 0..=value {
            records = Cursor(if sections.0.is_empty() { &[] } else { sections.section()? });
        }
        let is_empty = records.0.is_empty();
        let lengths = if is_empty { Numbers::ZEROS } else { records.numbers(self.ranks)? };
        Some(PageColumn { lengths, records, place: 0 })
    }
}

impl<'a> PageColumn<'a> {
    /// The record of a rank that comes after all those asked for so far.
    #[inline]
    pub fn record(&mut self, place: usize) -> Option<&'a [u8]> {
        if self.place < place {
            self.records.bytes(self.lengths.sum(self.place..place))?;
        }
        self.place = place + 1;
        self.records.bytes(self.lengths.get(place) as usize)
    }
}
