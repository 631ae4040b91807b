//! A segment's tables of series, in pieces, so that a selective query reads only a little of them.
//!
//! Within a segment, a *rank* counts only the series that the segment has rows of. A *roster* says
//! which series some consecutive ranks are. A *page* says, for the ranks of one roster in one period,
//! how many rows each has, and for each value column its frame and [summary](super::summary).
//!
//! ```text
//! page   = rows | column ...
//! column = widths | lengths of records | records
//! ```
//!
//! Everything but the records has a fixed width, so a reader goes straight to the ranks that it
//! wants. A page without rows has no bytes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use trefoil_model::{ColumnType, Result};

use super::summary::Survey;
use super::{Extent, malformed};
use crate::directory::unreadable;
use crate::wire::{Cursor, Numbers, put_numbers, put_section, put_signed};

/// The ranks in a roster, and in a page.
pub const PAGE_RANKS: usize = 256;
/// Reading so many bytes that are not wanted costs about as much as another call.
const MAX_GAP: u64 = 8 << 10;

pub fn encode_roster(series: &[u32], out: &mut Vec<u8>) {
    let mut previous = 0;
    for &id in series {
        put_signed(out, i64::from(id) - previous);
        previous = id.into();
    }
}

/// Gives `visit` each place in a roster of `ranks`, and its series, which is below `bound`.
#[inline]
pub fn decode_roster(
    bytes: &[u8],
    ranks: usize,
    bound: u32,
    mut visit: impl FnMut(u8, u32),
) -> Option<()> {
    let (mut bytes, mut id) = (Cursor(bytes), 0u32);
    for place in 0..ranks {
        id = id.wrapping_add(bytes.signed()? as u32);
        visit(place as u8, (id < bound).then_some(id)?);
    }
    Some(())
}

/// Appends a page, given the live rows of each of its ranks and their surveys in each column.
pub fn encode<'a>(
    rows: &[u32],
    columns: impl Iterator<Item = (ColumnType, &'a [Survey])>,
    out: &mut Vec<u8>,
) {
    if rows.iter().all(|&rows| rows == 0) {
        return;
    }
    put_numbers(out, rows);
    let (mut section, mut records, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
    for (ty, surveys) in columns {
        if ty != ColumnType::Text {
            for (survey, &rows) in surveys.iter().zip(rows) {
                let start = records.len();
                survey.encode(ty, rows, &mut records);
                lengths.push((records.len() - start) as u32);
                section.push(survey.frame().width);
            }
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
    /// The width of each rank's frame.
    pub widths: &'a [u8],
    lengths: Numbers<'a>,
    /// The records of the ranks from `place` on.
    records: Cursor<'a>,
    place: usize,
}

impl<'a> Page<'a> {
    pub fn parse(bytes: &'a [u8], ranks: usize) -> Option<Self> {
        let mut columns = Cursor(bytes);
        let rows = if bytes.is_empty() { zeros(ranks) } else { columns.numbers(ranks)? };
        Some(Self { ranks, rows, columns })
    }

    /// The column of this one of the table's values.
    pub fn column(&self, value: usize) -> Option<PageColumn<'a>> {
        let mut sections = self.columns;
        let mut records = match sections.0 {
            [] => sections,
            _ => Cursor(std::iter::from_fn(|| sections.section()).nth(value)?),
        };
        let (widths, lengths) = match records.0 {
            [] => (&ZEROS[..self.ranks], zeros(self.ranks)),
            _ => (records.bytes(self.ranks)?, records.numbers(self.ranks)?),
        };
        Some(PageColumn { widths, lengths, records, place: 0 })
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

static ZEROS: [u8; PAGE_RANKS] = [0; PAGE_RANKS];

fn zeros(ranks: usize) -> Numbers<'static> {
    Numbers::Bytes(&ZEROS[..ranks])
}

/// Gives `visit` each of `wanted`, which are positions in `extents`, with its bytes, checked. They
/// are read in the file's order and in few calls. It gives nothing if they make no sense.
pub fn read_each(
    (file, path): (&File, &Path),
    extents: &[Extent],
    wanted: &mut [usize],
    mut visit: impl FnMut(usize, &[u8]) -> Option<()>,
) -> Result<()> {
    wanted.sort_unstable_by_key(|&at| extents[at].end());
    let mut window = Vec::new();
    let is_near = |&a: &usize, &b: &usize| extents[b].offset <= extents[a].end() + MAX_GAP;
    for run in wanted.chunk_by(is_near) {
        let offset = run.iter().map(|&at| extents[at].offset).min().unwrap_or(0);
        window.resize((extents[run[run.len() - 1]].end() - offset) as usize, 0);
        file.read_exact_at(&mut window, offset).map_err(unreadable(path))?;
        for &at in run {
            let extent = extents[at];
            let bytes = &window[(extent.offset - offset) as usize..][..extent.len as usize];
            extent.check(bytes, path)?;
            visit(at, bytes).ok_or_else(|| malformed(path))?;
        }
    }
    Ok(())
}
