//! One value column of one block.
//!
//! ```text
//! numbers = oddities | pack of: the scale of each run, then each run's integers
//! text    = oddities | lengths and bytes, compressed
//! ```
//!
//! Each run of numbers is put on a [scale](trefoil_kernels::scale) and [packed](trefoil_kernels::rice), and is decoded
//! only if it is wanted, and only as far as it is. The *oddities*, which most blocks lack, are the
//! nulls, and the floats that no decimal stands for: NaN, the infinities and -0. In the run itself
//! those repeat a neighbour, so that they cost it neither its scale nor a large difference.

use std::ops::Range;

use trefoil_kernels::rice::{Packer, Unpacker};
use trefoil_kernels::scale::{ladder, to_cells, to_integers};
use trefoil_kernels::varint::{Cursor, put_compressed, put_section, put_unsigned};
use trefoil_model::ColumnType;

use super::keys::Run;
use super::runs::{Integers, Scaled, Stock};
use crate::value_column::{ValueColumn, is_float, is_odd};

/// While one run is put on its scale, the first so many rows of a later one are asked for.
const AHEAD: usize = 6;
const AHEAD_ROWS: usize = 64;

/// Codes one column after another, in the same memory.
#[derive(Default)]
pub struct Encoder {
    packer: Packer,
    /// Those of each run, unless its rows are loose.
    scaled: Vec<Option<Scaled>>,
    scales: Vec<i64>,
    /// The integers of the run at hand, and of all the runs.
    integers: Vec<i64>,
    all: Vec<i64>,
}

impl Encoder {
    /// Appends a column of `runs`. Those that `scaled` gives are in `stock`, and `cells` are the rows of the others.
    pub(super) fn encode(
        &mut self,
        runs: &[Run],
        (scaled, stock): (impl Fn(usize) -> Option<Scaled>, &Stock),
        cells: &ValueColumn,
        out: &mut Vec<u8>,
    ) {
        self.scaled.clear();
        self.scaled.extend((0..runs.len()).map(scaled));
        let scaled = |at: usize| self.scaled[at];
        let has_odd_floats =
            cells.bits.iter().fold(false, |any, &bits| any | is_odd(cells.ty, bits));
        let is_ordinary = |row: usize| !(cells.is_null(row) || is_odd(cells.ty, cells.bits[row]));
        let has_oddities = has_odd_floats || cells.has_nulls();
        let loose = (0..runs.len()).filter(|&at| scaled(at).is_none());
        let (places, rows) =
            (loose.flat_map(|at| runs[at].rows()), runs[runs.len() - 1].rows().end);
        let list = || oddities(cells, (places, rows), is_ordinary);
        put_section(out, &has_oddities.then(list).unwrap_or_default());

        if cells.ty == ColumnType::Text {
            let (mut text, rows) = (Vec::new(), 0..cells.bits.len());
            rows.clone().for_each(|row| put_unsigned(&mut text, cells.text(row).len() as u64));
            rows.for_each(|row| text.extend_from_slice(cells.text(row)));
            return put_compressed(out, &text);
        }

        let Self { packer, scales, integers, all, .. } = self;
        let mut smoothed = Vec::new();
        scales.clear();
        all.clear();
        let mut loose = 0..0;
        for (at, run) in runs.iter().enumerate() {
            if let Some((run, scaled)) =
                runs.get(at + AHEAD).and_then(|it| Some((it, scaled(at + AHEAD)?)))
            {
                stock.prefetch(scaled.integers, (run.len as usize).min(AHEAD_ROWS));
            }
            if let Some(scaled) = scaled(at) {
                let Some(own) = stock.cells(scaled.integers, run.len as usize) else {
                    scales.push(scaled.scale.into());
                    continue;
                };
                scales.push(to_integers(cells.ty, own, integers) as i64);
                all.extend_from_slice(integers);
                continue;
            }
            loose = loose.end..loose.end + run.len as usize;
            let rows = loose.clone();
            let mut bits = &cells.bits[rows.clone()];
            if has_oddities {
                let mut last = rows.clone().find(|&row| is_ordinary(row));
                smoothed.clear();
                smoothed.extend(rows.map(|row| {
                    last = Some(row).filter(|&row| is_ordinary(row)).or(last);
                    last.map_or(0, |row| cells.bits[row])
                }));
                bits = &smoothed;
            }
            scales.push(to_integers(cells.ty, bits, integers) as i64);
            all.extend_from_slice(integers);
        }
        packer.push(scales);
        let mut start = 0;
        for (at, len) in runs.iter().map(|run| run.len as usize).enumerate() {
            match scaled(at).filter(|it| !matches!(it.integers, Integers::Cells(_))) {
                Some(scaled) => stock.pack(scaled.integers, len, packer),
                None => {
                    packer.push(&all[start..start + len]);
                    start += len;
                }
            }
        }
        packer.finish(out);
    }
}

/// A bit for each row that is null, and then each other row that is not ordinary, with its cell. `places` says which
/// of the block's `rows` each cell is.
fn oddities(
    cells: &ValueColumn,
    (places, rows): (impl Iterator<Item = usize>, usize),
    is_ordinary: impl Fn(usize) -> bool,
) -> Vec<u8> {
    let mut nulls = vec![0; if cells.has_nulls() { rows.div_ceil(8) } else { 0 }];
    let (mut floats, mut last) = (Vec::new(), 0);
    for (at, row) in places.enumerate().filter(|&(at, _)| !is_ordinary(at)) {
        if cells.is_null(at) {
            nulls[row / 8] |= 1 << (row % 8);
        } else {
            put_unsigned(&mut floats, (row - std::mem::replace(&mut last, row)) as u64);
            floats.extend(cells.bits[at].to_le_bytes());
        }
    }
    let mut bytes = Vec::new();
    put_compressed(&mut bytes, &nulls);
    put_compressed(&mut bytes, &floats);
    bytes
}

/// Some consecutive rows of one run that are to be decoded.
pub struct Pick {
    /// The run's position in its block.
    pub run: usize,
    /// Positions in the run.
    pub rows: Range<usize>,
}

/// Decodes one column after another, in the same memory.
#[derive(Default)]
pub struct Decoder {
    scales: Vec<i64>,
    integers: Vec<i64>,
    scratch: Vec<u8>,
}

impl Decoder {
    /// Appends the rows of `picks`, which are of `runs` and in their order.
    pub fn decode(
        &mut self,
        bytes: &[u8],
        runs: &[Run],
        picks: &[Pick],
        out: &mut ValueColumn,
    ) -> Option<()> {
        let (mut bytes, start) = (Cursor(bytes), out.bits.len());
        let mut oddities = Cursor(bytes.section()?);
        let rows = || {
            picks.iter().flat_map(|pick| {
                let first = runs[pick.run].row as usize;
                first + pick.rows.start..first + pick.rows.end
            })
        };
        if out.ty == ColumnType::Text {
            let text = bytes.compressed()?.expand(&mut self.scratch)?;
            decode_text(text, runs.last()?.rows().end, rows(), out)?;
        } else {
            self.decode_numbers(bytes.0, runs, picks, out)?;
        }
        if oddities.0.is_empty() {
            return Some(());
        }

        let nulls = oddities.compressed()?.expand(&mut self.scratch)?.0;
        for (at, row) in (start..).zip(rows()).take_while(|_| !nulls.is_empty()) {
            if nulls.get(row / 8)? >> (row % 8) & 1 == 1 {
                out.set_null(at);
            }
        }
        let mut floats = oddities.compressed()?.expand(&mut self.scratch)?;
        (floats.0.is_empty() || is_float(out.ty)).then_some(())?;
        let (mut row, mut cells) = (0, rows().zip(&mut out.bits[start..]).peekable());
        while !floats.0.is_empty() {
            row += floats.size()?;
            let stored = u64::from_le_bytes(floats.bytes(8)?.try_into().ok()?);
            while cells.next_if(|(at, _)| *at < row).is_some() {}
            if let Some((_, cell)) = cells.next_if(|(at, _)| *at == row) {
                *cell = stored;
            }
        }
        Some(())
    }

    fn decode_numbers(
        &mut self,
        bytes: &[u8],
        runs: &[Run],
        picks: &[Pick],
        out: &mut ValueColumn,
    ) -> Option<()> {
        let (mut pack, ladder, mut next) = (Unpacker::new(bytes)?, ladder(out.ty), 0);
        self.scales.resize(picks.last()?.run + 1, 0);
        pack.read_start(runs.len(), &mut self.scales)?;
        for Pick { run, rows } in picks {
            runs[next..*run].iter().for_each(|run| pack.skip(run.len as usize));
            next = run + 1;
            if self.integers.len() < rows.end {
                self.integers.resize(rows.end, 0);
            }
            pack.read_start(runs[*run].len as usize, &mut self.integers[..rows.end])?;
            let scale = *ladder.get(self.scales[*run] as usize)?;
            to_cells(scale, &self.integers[rows.clone()], &mut out.bits);
        }
        Some(())
    }
}

fn decode_text(
    mut bytes: Cursor,
    all_rows: usize,
    rows: impl Iterator<Item = usize>,
    out: &mut ValueColumn,
) -> Option<()> {
    let mut starts = vec![0; all_rows + 1];
    for row in 0..all_rows {
        starts[row + 1] = starts[row] + bytes.size()?;
    }
    for row in rows {
        out.push_text(bytes.0.get(starts[row]..starts[row + 1])?);
    }
    Some(())
}
