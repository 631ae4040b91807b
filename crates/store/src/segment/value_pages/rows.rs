//! Reading a column of [pages](super) run by run, for readers of rows.

use trefoil_kernels::lanes::{Isa, LANES, PAGE_ROWS, Row};

use super::{Directory, Head, Pages};
use crate::segment::column::{Decoder, Pick};
use crate::segment::keys::{Run, replaced_runs};
use crate::value_column::ValueColumn;

/// Decodes one column after another, in the same memory.
#[derive(Default)]
pub struct RowDecoder {
    /// For each live run.
    wants: Vec<Want>,
    /// The rows of one page.
    rows: Vec<Row>,
}

/// What is yet to be done with a lane: so many cells are passed over, and then so many go to a position.
#[derive(Clone, Copy)]
struct Want {
    series: u32,
    skip: usize,
    take: usize,
    at: usize,
}

impl Want {
    /// Those that it takes of the rows that it has in the next page.
    #[inline]
    fn among(&mut self, mut rows: u32) -> u32 {
        let count = rows.count_ones() as usize;
        let skipped = self.skip.min(count);
        let taken = self.take.min(count - skipped);
        (self.skip, self.take) = (self.skip - skipped, self.take - taken);
        if taken == 0 {
            return 0;
        }
        (0..skipped).for_each(|_| rows &= rows - 1);
        (skipped + taken..count).for_each(|_| rows &= !(1 << rows.ilog2()));
        rows
    }
}

impl RowDecoder {
    /// Appends the rows of `picks`, which are of `runs` and in their order, from a block's directory and one of its columns
    /// of numbers.
    pub fn decode(
        &mut self,
        [directory, column]: [&[u8]; 2],
        (runs, picks): (&[Run], &[Pick]),
        decoder: &mut Decoder,
        out: &mut ValueColumn,
    ) -> Option<()> {
        let mut directory = Directory::parse(directory)?;
        let (packed, pages) = directory.column(column)?;
        let (mut at, mut picks) = (out.bits.len(), picks.iter().peekable());
        let (mut replaced, mut places) = (Vec::new(), Vec::new());
        self.wants.clear();
        for (position, run) in runs.iter().enumerate() {
            let rows = picks.next_if(|it| it.run == position).map_or(0..0, |it| it.rows.clone());
            let count = rows.len();
            if !run.is_replaced {
                self.wants.push(Want { series: run.series, skip: rows.start, take: count, at });
            } else if count > 0 {
                replaced.push(Pick { run: position - self.wants.len(), rows });
                places.extend(at..at + count);
            }
            at += count;
        }
        out.bits.resize(at, 0);
        if !replaced.is_empty() {
            let mut cells = out.emptied();
            decoder.decode(packed, &replaced_runs(runs), &replaced, &mut cells)?;
            places.into_iter().enumerate().for_each(|(row, at)| out.copy_from(at, &cells, row));
        }

        self.rows.resize(PAGE_ROWS, Row::default());
        let mut wants = &mut self.wants[..];
        while !wants.is_empty() {
            let head = directory.next_head()?;
            let own = wants.split_off_mut(..head.series.len())?;
            let series = head.series.iter().map(|&it| u32::from_le_bytes(it));
            series.eq(own.iter().map(|it| it.series)).then_some(())?;
            read_strip((&head, pages, directory.presence), own, &mut self.rows, out)?;
        }
        (!directory.has_more()).then_some(())
    }
}

fn read_strip(
    (head, pages, presence): (&Head, Pages, Option<Pages>),
    wants: &mut [Want],
    rows: &mut [Row],
    out: &mut ValueColumn,
) -> Option<()> {
    let (isa, mut next) = (Isa::chosen(), 0);
    let rows: &mut [Row; PAGE_ROWS] = rows.first_chunk_mut()?;
    while wants.iter().any(|it| it.take > 0) {
        (next * PAGE_ROWS < head.rows).then_some(())?;
        let page = pages.page(head, next)?;
        let with_values = isa.rows_of_lanes(&page);
        let mut taken = match presence {
            Some(presence) => isa.rows_of_lanes(&presence.page(head, next)?),
            None => with_values,
        };
        next += 1;
        let mut any = 0;
        for (own, want) in taken.iter_mut().zip(&mut *wants) {
            *own = want.among(*own);
            any |= *own;
        }
        if any == 0 {
            continue;
        }
        let some = any.trailing_zeros() as usize..any.ilog2() as usize + 1;
        isa.unpack_cells(&page, out.ty, some.clone(), &mut rows[some.start..]);
        for (lane, want) in (0..LANES).zip(&mut *wants) {
            let (mut left, start) = (taken[lane], want.at);
            want.at += left.count_ones() as usize;
            for cell in &mut out.bits[start..want.at] {
                *cell = rows[left.trailing_zeros() as usize % PAGE_ROWS].0[lane];
                left &= left - 1;
            }
            let mut nulls = taken[lane] & !with_values[lane];
            while nulls != 0 {
                let earlier = taken[lane] & ((1 << nulls.trailing_zeros()) - 1);
                out.set_null(start + earlier.count_ones() as usize);
                nulls &= nulls - 1;
            }
        }
    }
    Some(())
}
