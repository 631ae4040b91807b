//! Blocks whose numbers are stored as the vector kernels want them, in [pages](trefoil_kernels::lanes::Page).
//!
//! The live runs of such a block are the lanes of some [strips](crate::strip), whose rows are [ticks](super::beat). An
//! aggregate then finds no keys or gaps, and reads any tick without those before it. That takes nearly twice the bytes
//! of [packed runs](super::column), so only recent rows are stored so. The block still has its keys, for readers of rows.
//!
//! ```text
//! block     = 0 | directory | keys | visibilities | value column ...
//! directory = pages in a column | presence | head ...
//! head      = lanes | rows | step | first tick | phases | tags that differ | each lane's series (4) | its time vector (4), if the phases differ
//! column    = the packed runs that have been replaced | pages
//! pages     = where each begins (4) | those of the first strip, then of the next, and so on
//! ```
//!
//! A null is left out of its page. The *presence* is pages without values, whose masks have all the rows. It is empty
//! if the block's only column has no null. A column of text is stored as in any other block.

mod plan;
mod rows;
mod strips;
mod write;

use std::ops::Range;

pub use plan::{Context, Paging, Planner};
pub use rows::RowDecoder;
pub use strips::{PagedBlock, VectorPages};
use trefoil_kernels::lanes::{Excerpt, LANES, PAGE_ROWS, Page};
use trefoil_kernels::varint::Cursor;
pub use write::PageEncoder;

use super::clocks::Axis;
use crate::series::Tags;

/// The most rows in a strip.
const MAX_TICKS: usize = 8192;

/// What a block says of its strips.
struct Directory<'a> {
    /// How many pages each column has.
    pages: usize,
    presence: Option<Pages<'a>>,
    /// The heads that are yet to be read, and the position of the next one's first page.
    heads: Cursor<'a>,
    next_page: usize,
}

/// What a directory says of one strip.
struct Head<'a> {
    axis: Axis,
    rows: usize,
    /// Bounds on the distance of a time from the start of its tick.
    phases: [i64; 2],
    /// Those in which its series agree.
    shared_tags: Tags,
    series: &'a [[u8; 4]],
    /// The number of each lane's time vector, unless the two phases are the same.
    vectors: &'a [[u8; 4]],
    first_page: usize,
}

/// The pages of one column, or of the presence.
#[derive(Clone, Copy)]
struct Pages<'a> {
    starts: &'a [[u8; 4]],
    bytes: &'a [u8],
}

impl<'a> Directory<'a> {
    #[inline]
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut heads = Cursor(bytes);
        let (pages, presence) = (heads.size()?, heads.section()?);
        let presence =
            if presence.is_empty() { None } else { Some(Pages::parse(presence, pages)?) };
        Some(Self { pages, presence, heads, next_page: 0 })
    }

    fn has_more(&self) -> bool {
        !self.heads.0.is_empty()
    }

    #[inline(always)]
    fn next_head(&mut self) -> Option<Head<'a>> {
        let bytes = &mut self.heads;
        let (lanes, rows, step) = (bytes.size()?, bytes.size()?, bytes.signed()?);
        let (first_tick, phases) = (bytes.signed()?, [bytes.signed()?, bytes.signed()?]);
        let is_sound = (1..=LANES).contains(&lanes)
            && (1..=MAX_TICKS).contains(&rows)
            && (0 <= phases[0] && phases[0] <= phases[1] && phases[1] < step);
        let origin = first_tick.checked_mul(step).filter(|_| is_sound)?;
        origin.checked_add(step.checked_mul(rows as i64)?)?;
        let shared_tags = !Tags::try_from(bytes.unsigned()?).ok()?;
        let series = bytes.bytes(4 * lanes)?.as_chunks().0;
        let vectors = bytes.bytes(if phases[0] < phases[1] { 4 * lanes } else { 0 })?.as_chunks().0;
        let first_page = self.next_page;
        self.next_page += rows.div_ceil(PAGE_ROWS);
        Some(Head {
            axis: Axis { step, origin },
            rows,
            phases,
            shared_tags,
            series,
            vectors,
            first_page,
        })
    }

    /// The packed runs and the pages of a column of numbers.
    #[inline]
    fn column(&self, bytes: &'a [u8]) -> Option<(&'a [u8], Pages<'a>)> {
        let mut bytes = Cursor(bytes);
        Some((bytes.section()?, Pages::parse(bytes.0, self.pages)?))
    }
}

impl<'a> Pages<'a> {
    #[inline]
    fn parse(bytes: &'a [u8], count: usize) -> Option<Self> {
        let (starts, bytes) = bytes.split_at_checked(4 * count)?;
        Some(Self { starts: starts.as_chunks().0, bytes })
    }

    /// That at a position among a strip's.
    #[inline(always)]
    fn page(self, head: &Head, at: usize) -> Option<Page<'a>> {
        let page = Page::parse(self.bytes_from(head, at)?)?;
        (page.rows() == PAGE_ROWS.min(head.rows - at * PAGE_ROWS)).then_some(page)
    }

    #[inline(always)]
    fn bytes_from(self, head: &Head, at: usize) -> Option<&'a [u8]> {
        self.bytes.get(u32::from_le_bytes(*self.starts.get(head.first_page + at)?) as usize..)
    }

    /// Replaces `out` by some lanes of some rows of a strip.
    #[inline]
    fn excerpts(
        self,
        head: &Head,
        (rows, lanes): (&Range<usize>, u16),
        out: &mut Vec<Excerpt<'a>>,
    ) -> Option<()> {
        out.clear();
        for page in rows.start / PAGE_ROWS..rows.end.div_ceil(PAGE_ROWS) {
            let start = page * PAGE_ROWS;
            let own = rows.start.saturating_sub(start)..PAGE_ROWS.min(rows.end - start);
            let at = start + own.start - rows.start;
            out.push(Excerpt { bytes: self.bytes_from(head, page)?, rows: own, lanes, at });
        }
        Some(())
    }
}
