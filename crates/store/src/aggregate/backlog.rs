//! Values that wait for a formula of which the store knows nothing, such as a sketch.
//!
//! A strip has only a few values for each cell. A formula costs much for each batch, and a sketch for each
//! time that it is added to. So values wait until there are many, and then go cell by cell.

use trefoil_kernels::lanes::{LANES, Row, lanes_in};
use trefoil_model::Result;

use super::bands::Bands;
use super::stretches::Stretches;
use crate::rowset::RowSet;

/// So many wait at most, and so many of them are one batch.
const MAX_VALUES: usize = 256 << 10;
const BATCH_VALUES: usize = 16 << 10;
/// A set of no more lanes than this is read lane by lane.
const FEW_LANES: u32 = 4;

#[derive(Default)]
pub struct Backlog {
    /// Longer than `len`, since a value is stored before it is known to count.
    values: Vec<u64>,
    len: usize,
    /// A cell, and where some of its values begin and end.
    pieces: Vec<[u32; 3]>,
}

impl Backlog {
    /// Takes the readings that `masks` has.
    pub fn push(&mut self, bands: &Bands, rows: &[Row], masks: &[u16]) {
        let most = self.len + LANES * (rows.len() + 1);
        self.values.resize(self.values.len().max(most), 0);
        let (values, mut len) = (&mut self.values[..], self.len);
        for (band, first) in bands.iter() {
            let own = band.rows.start as usize..band.rows.end as usize;
            for (set, group) in bands.sets.iter().zip(&bands.set_groups) {
                let (start, lanes) = (len, set & band.lanes);
                let are_few = lanes.count_ones() <= FEW_LANES;
                for (row, mask) in rows[own.clone()].iter().zip(&masks[own.clone()]) {
                    let (out, mut taken) = (&mut values[len..][..LANES], 0);
                    let mut take = |lane: usize| {
                        out[taken % LANES] = row.0[lane];
                        taken += usize::from((mask & lanes) >> lane & 1);
                    };
                    if are_few {
                        lanes_in(lanes).for_each(take)
                    } else {
                        (0..LANES).for_each(&mut take)
                    }
                    len += taken;
                }
                let piece = [first as u32 + group, start as u32, len as u32];
                self.pieces.extend((len > start).then_some(piece));
            }
        }
        self.len = len;
    }

    pub fn is_full(&self) -> bool {
        self.len >= MAX_VALUES
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.values[..]) + size_of_val(&self.pieces[..])
    }

    /// Gives `add` them all, in batches that have nothing but the value at one position of `rows`.
    pub fn drain(
        &mut self,
        (mut rows, value): (RowSet, usize),
        mut add: impl FnMut(&RowSet, Stretches) -> Result<()>,
    ) -> Result<()> {
        self.pieces.sort_unstable_by_key(|piece| piece[0]);
        let (mut stretches, mut pieces) = (Stretches::default(), self.pieces.drain(..).peekable());
        while let Some([cell, start, end]) = pieces.next() {
            let bits = &mut rows.values[value].bits;
            bits.extend_from_slice(&self.values[start as usize..end as usize]);
            stretches.extend(cell, bits.len());
            if bits.len() >= BATCH_VALUES || pieces.peek().is_none() {
                add(&rows, std::mem::take(&mut stretches))?;
                rows.clear();
            }
        }
        self.len = 0;
        Ok(())
    }
}
