//! Lays rows out as [sheets](super::Sheets).

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type};
use foldhash::HashMap;

use super::cells::{Column, GROUP, History, PADDING};
use super::{JOINS, LOOSE, Layout, OPENS, Places};
use crate::rows::narrow::are_floats;
use crate::rows::{Keys, Rows, encode, is_all_null, steps};

/// With fewer, what is said of each column outweighs its cells.
const LEAST_LINES: usize = 4;
const LEAST_ROWS: usize = 256;
/// A burst is loose if it has under one in so many of the columns.
const LOOSE_BELOW: usize = 4;
/// At most one row in so many may be loose.
const ROWS_PER_LOOSE: usize = 8;

/// The sections of some rows.
pub(in crate::rows) struct Written {
    pub keys: Vec<u8>,
    pub masks: Vec<u8>,
    /// Those of each value that is not all null.
    pub values: Vec<Option<Vec<u8>>>,
}

/// One of the rows' values, on its way into the sheets.
struct Source<'a> {
    cells: Cow<'a, [u64]>,
    are_doubles: bool,
    history: History,
    out: Vec<u8>,
}

/// Nothing unless the rows are numbers without nulls, and fill at least half of their sheets.
pub(in crate::rows) fn put(rows: &Rows) -> Option<Written> {
    let (keys, last) = (&rows.keys, rows.keys.tags.last()?);
    let is_plain =
        |it: &ArrayRef| is_all_null(it) || it.null_count() == 0 && it.data_type().is_numeric();
    if rows.len() < LEAST_ROWS
        || !rows.rounded.is_empty()
        || is_all_null(rows.values.first()?)
        || !rows.values.iter().all(is_plain)
    {
        return None;
    }
    let (layout, first_bursts) = lay_out(keys)?;
    let Layout { lines, columns, sheets, .. } = layout;
    let source = |array| {
        let (history, out) =
            (History::new(columns, lines, sheets), Vec::with_capacity(2 * rows.len()));
        let (cells, are_doubles) = (cells_of(array)?, *array.data_type() == DataType::Float64);
        Some(Source { cells, are_doubles, history, out })
    };
    let with_cells = rows.values.iter().filter(|it| !is_all_null(it));
    let mut sources = with_cells.map(source).collect::<Option<Vec<_>>>()?;

    let (mut masks, mut places) = (Vec::with_capacity(layout.mask_bytes()), Places::new(&layout));
    let (mut present, mut were_floats) = (vec![false; lines], vec![false; lines]);
    let (mut cells, mut words) = (vec![0; lines], vec![0; lines.next_multiple_of(GROUP)]);
    for group in layout.groups() {
        if layout.kinds[group.start] == OPENS {
            let bursts = || group.clone().filter(|&burst| layout.kinds[burst] != LOOSE);
            places.fill(bursts().map(|it| (layout.line_of(it), keys.rows_of(it))), &last.codes)?;
            for (at, source) in sources.iter_mut().enumerate() {
                let Source { cells: all, are_doubles, history, out } = source;
                were_floats.fill(false);
                for burst in bursts().filter(|_| *are_doubles) {
                    were_floats[layout.line_of(burst)] = are_floats(&all[keys.rows_of(burst)]);
                }
                put_bits(out, &were_floats);
                for column in 0..columns {
                    places.gather(column, all, &mut cells, &mut present);
                    if at == 0 {
                        put_bits(&mut masks, &present);
                    }
                    if present.contains(&true) {
                        let were_floats = are_doubles.then_some(&were_floats[..]);
                        let own = Column { cells: &cells, present: &present, were_floats };
                        history.put(out, column, own, &mut words);
                    }
                }
            }
        }
        for burst in group.filter(|&burst| layout.kinds[burst] == LOOSE) {
            for Source { cells, out, .. } in &mut sources {
                out.extend(cells[keys.rows_of(burst)].iter().flat_map(|it| it.to_le_bytes()));
            }
        }
    }

    sources.iter_mut().for_each(|it| it.out.extend([0; PADDING]));
    let mut written = sources.into_iter().map(|it| it.out);
    let values = rows.values.iter().map(|it| if is_all_null(it) { None } else { written.next() });
    let (values, keys) = (values.collect(), put_keys(keys, &layout, &first_bursts));
    Some(Written { keys, masks, values })
}

/// Gives each burst a line and a sheet. Also returns the first burst of each line.
fn lay_out(keys: &Keys) -> Option<(Layout, Vec<usize>)> {
    let (columns, bursts) = (keys.tags.last()?.dictionary.len(), keys.ends.len());
    let is_loose = |burst: usize| LOOSE_BELOW * keys.rows_of(burst).len() < columns;
    let loose = (0..bursts).filter(|&it| is_loose(it)).map(|it| keys.rows_of(it).len());
    if columns > usize::from(u16::MAX) || loose.sum::<usize>() > keys.len() / ROWS_PER_LOOSE {
        return None;
    }
    let mut known = HashMap::<u64, u32>::default();
    let (mut first_bursts, mut line_of_bursts) = (Vec::new(), Vec::with_capacity(bursts));
    // The last sheet that has each line, counted from 1.
    let (mut taken_in, mut kinds, mut sheets) = (Vec::new(), Vec::with_capacity(bursts), 0);
    for burst in 0..bursts {
        let line = *known.entry(keys.stem_number(burst)?).or_insert_with(|| {
            first_bursts.push(burst);
            taken_in.push(0);
            first_bursts.len() as u32 - 1
        });
        // A loose burst takes its line too, so that no row which it must come after is in its sheet.
        let kind = match is_loose(burst) {
            true => LOOSE,
            false if taken_in[line as usize] == sheets => OPENS,
            false => JOINS,
        };
        sheets += usize::from(kind == OPENS);
        taken_in[line as usize] = sheets;
        (sheets * first_bursts.len() * columns <= 2 * keys.len()).then_some(())?;
        line_of_bursts.push(line);
        kinds.push(kind);
    }
    let layout = Layout { lines: first_bursts.len(), columns, sheets, line_of_bursts, kinds };
    (layout.lines >= LEAST_LINES).then_some((layout, first_bursts))
}

fn put_keys(keys: &Keys, layout: &Layout, first_bursts: &[usize]) -> Vec<u8> {
    let (mut out, (last, stem)) = (Vec::new(), keys.tags.split_last().expect("they have a layout"));
    let dictionaries = Vec::from_iter(keys.tags.iter().map(|tag| &tag.dictionary));
    encode::put(&mut out, &(dictionaries, keys.ends.len(), layout.lines));
    for tag in stem {
        steps::put(&mut out, &Vec::from_iter(first_bursts.iter().map(|&burst| tag.codes[burst])));
    }
    steps::put(&mut out, &keys.ends);
    steps::put(&mut out, &keys.times);
    steps::put(&mut out, &layout.line_of_bursts);
    steps::put(&mut out, &layout.kinds);
    let (mut loose, mut are_ascending) = (Vec::new(), true);
    for (burst, &kind) in layout.kinds.iter().enumerate() {
        let codes = &last.codes[keys.rows_of(burst)];
        match kind {
            LOOSE => loose.extend_from_slice(codes),
            _ => {
                are_ascending &=
                    codes.iter().zip(&codes[1..]).fold(true, |all, (a, b)| all & (a < b))
            }
        }
    }
    steps::put(&mut out, &loose);
    if !are_ascending {
        steps::put(&mut out, &last.codes);
    }
    out
}

fn put_bits(out: &mut Vec<u8>, bits: &[bool]) {
    // The product has the lowest bit of each byte in its highest byte.
    let byte = |some: &[bool; 8]| {
        (u64::from_le_bytes(some.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let (whole, rest) = bits.as_chunks();
    out.extend(whole.iter().map(byte));
    if !rest.is_empty() {
        out.push(rest.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit)));
    }
}

/// Integers sign-extended, and floats as their bits.
fn cells_of(array: &ArrayRef) -> Option<Cow<'_, [u64]>> {
    Some(match array.data_type() {
        DataType::Float64 => {
            array.as_primitive::<Float64Type>().values().inner().typed_data().into()
        }
        DataType::Int64 => array.as_primitive::<Int64Type>().values().inner().typed_data().into(),
        DataType::Float32 => array
            .as_primitive::<Float32Type>()
            .values()
            .iter()
            .map(|it| u64::from(it.to_bits()))
            .collect(),
        DataType::Int32 => {
            array.as_primitive::<Int32Type>().values().iter().map(|&it| it as u64).collect()
        }
        DataType::Int16 => {
            array.as_primitive::<Int16Type>().values().iter().map(|&it| it as u64).collect()
        }
        _ => return None,
    })
}
