//! Decoding the wanted rows of 16 runs abreast, for a reader of rows.
//!
//! A run is decoded from its start, and each value waits for the one before. So a second of every series would cost
//! minutes of each, one after another. With a run in each [lane](trefoil_kernels::lanes), they wait together.

use std::ops::Range;

use trefoil_kernels::lanes::{
    Heads, Isa, LANES, Places, Row, Sequences, Small, SmallIntegers, Take,
};
use trefoil_kernels::rice::Unpacker;
use trefoil_model::ColumnType;

use super::column::Pick;
use super::keys::RunColumns;
use crate::value_column::ValueColumn;

/// It pays if so many lanes are busy, on average.
const BUSY_LANES: usize = 6;

/// Decodes one column after another, in the same memory.
#[derive(Default)]
pub struct Abreast {
    scales: SmallIntegers,
    heads: Heads,
    sequences: Sequences,
    places: Places,
    present: Vec<u16>,
    rows: Vec<Row>,
}

/// A range around the rows of some picks.
#[inline]
fn hull(picks: &[Pick]) -> Range<usize> {
    let around =
        |all: Range<usize>, it: &Pick| all.start.min(it.rows.start)..all.end.max(it.rows.end);
    picks.iter().fold(picks[0].rows.clone(), around)
}

impl Abreast {
    /// Whether these are quicker decoded abreast than one by one.
    pub fn suits(picks: &[Pick]) -> bool {
        let steps: usize = picks.chunks(LANES).map(|some| hull(some).end).sum();
        picks.iter().map(|it| it.rows.end).sum::<usize>() >= BUSY_LANES * steps
    }

    /// Appends the rows of `picks`, none of which is empty, from a pack of numbers, and says so, unless some lie too
    /// far apart for a lane. It gives nothing if the pack is malformed.
    pub fn decode(
        &mut self,
        bytes: &[u8],
        runs: &RunColumns,
        picks: &[Pick],
        out: &mut ValueColumn,
    ) -> Option<bool> {
        let Self { scales, heads, sequences, places, present, rows } = self;
        let (isa, mut pack, start) = (Isa::chosen(), Unpacker::new(bytes)?, out.bits.len());
        let scales = (scales.read(&mut pack, runs.len, Small::Plain)?, out.ty);
        isa.read_heads(&pack, runs.lens(), heads)?;
        for some in picks.chunks(LANES) {
            let (mut takes, all) = ([Take::default(); LANES], hull(some));
            for (take, pick) in takes.iter_mut().zip(some) {
                *take = Take { sequence: pick.run as u32, count: pick.rows.end as u32 };
            }
            sequences.clear();
            if isa.take((&mut pack, heads), &takes[..some.len()], scales, 0, sequences)? != 0 {
                out.bits.truncate(start);
                return Some(false);
            }
            for (lane, pick) in some.iter().enumerate() {
                places.set(lane, 0..pick.rows.end as u32);
            }
            isa.present(places, 0..all.end, all.end, present);
            rows.resize(rows.len().max(all.len()), Row::default());
            isa.decode(sequences, places, all.clone(), rows);
            places.clear(0..all.end);
            for (lane, pick) in (0..LANES).zip(some) {
                let own = &rows[pick.rows.start - all.start..pick.rows.end - all.start];
                out.bits.extend(own.iter().map(|row| row.0[lane]));
            }
        }
        if out.ty == ColumnType::Float32 {
            let narrowed = |bits| (f64::from_bits(bits) as f32).to_bits().into();
            out.bits[start..].iter_mut().for_each(|cell| *cell = narrowed(*cell));
        }
        Some(true)
    }
}
