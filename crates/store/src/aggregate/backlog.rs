//! Values that wait until there are many of each cell, for a sketch or a formula of which the store knows nothing.
//!
//! A strip has only a few values for each cell. A formula costs much for each batch, and a sketch for each
//! time that it is added to. So values wait until there are many, and then go cell by cell.

use parking_lot::Mutex;
use trefoil_kernels::lanes::LANES;
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::Result;

use super::bands::Bands;
use crate::segment::deal;

/// So many wait at most, or so many once the strips have moved on to later intervals.
const MAX_VALUES: usize = 256 << 10;
const MANY_VALUES: usize = 16 << 10;
/// A cell's values are handed over so many bytes at a time.
const BYTES_AT_ONCE: usize = 128 << 10;
/// A cell's pieces lie far apart. So many values of each are asked for so many pieces before they are needed.
const VALUES_AHEAD: usize = 128;
const PIECES_AHEAD: usize = 3;
/// Fresh memory costs more than the values that fill it, so a process keeps that of so many.
const MAX_SPARE: usize = 8;

/// What waits: a double, or the code of a [decimal](trefoil_exact::Decimals).
pub trait Value: Copy + Default + 'static {
    fn spare() -> &'static Mutex<Vec<Vec<Self>>>;
}

impl Value for f64 {
    fn spare() -> &'static Mutex<Vec<Vec<Self>>> {
        static SPARE: Mutex<Vec<Vec<f64>>> = Mutex::new(Vec::new());
        &SPARE
    }
}

impl Value for i32 {
    fn spare() -> &'static Mutex<Vec<Vec<Self>>> {
        static SPARE: Mutex<Vec<Vec<i32>>> = Mutex::new(Vec::new());
        &SPARE
    }
}

#[derive(Default)]
pub struct Backlog<T: Value> {
    /// Longer than `len`, since a value is stored before it is known to count.
    values: Vec<T>,
    len: usize,
    /// A cell, and where some of its values begin and end.
    pieces: Vec<[u32; 3]>,
    ends: Vec<u32>,
    /// The first cell of the latest interval that has any.
    latest: usize,
}

impl<T: Value> Backlog<T> {
    /// Takes the readings of so many rows, which `gather` lists by set and band as [the kernel](trefoil_kernels::lanes::Isa::gather)
    /// of that name does.
    pub fn push(
        &mut self,
        bands: &Bands,
        rows: usize,
        gather: impl FnOnce((&mut [T], &mut Vec<u32>)),
    ) {
        if self.values.is_empty() {
            self.values = T::spare().lock().pop().unwrap_or_default();
        }
        let most = self.len + LANES * (rows + 1);
        self.values.resize(self.values.len().max(most), T::default());
        gather((&mut self.values[self.len..], &mut self.ends));
        let before = self.len as u32;
        for ((_, first), ends) in bands.iter().zip(self.ends.chunks_exact(bands.sets.len())) {
            for (group, end) in bands.set_groups.iter().zip(ends) {
                if before + end > self.len as u32 {
                    self.pieces.push([first as u32 + group, self.len as u32, before + end]);
                    self.len = (before + end) as usize;
                }
            }
            self.latest = self.latest.max(first);
        }
    }

    /// Whether it should be drained before it takes a strip with these bands.
    pub fn is_due(&self, bands: &Bands) -> bool {
        let has_moved_on = || {
            let mut firsts = bands.iter().map(|it| it.1);
            firsts.next() >= Some(self.latest) && firsts.last() > Some(self.latest)
        };
        self.len >= MAX_VALUES || self.len >= MANY_VALUES && has_moved_on()
    }

    pub fn bytes(&self) -> usize {
        size_of::<T>() * self.len + size_of_val(&self.pieces[..])
    }

    /// Gives `add` each cell and its values, in order of cells. Very many come in several calls.
    pub fn drain(&mut self, mut add: impl FnMut(u32, &[T]) -> Result<()>) -> Result<()> {
        let cells = self.pieces.iter().map(|piece| piece[0] as usize);
        let Some((first, last)) = cells.clone().min().zip(cells.clone().max()) else {
            return Ok(());
        };
        let (mut own, mut order) = (Vec::with_capacity(self.len.min(MANY_VALUES)), Vec::new());
        deal(cells.map(|cell| cell - first), last - first + 1, (&mut self.ends, &mut order));
        let pieces = order.iter().map(|&at| {
            let [cell, start, end] = self.pieces[at as usize];
            (cell, &self.values[start as usize..end as usize])
        });
        let (mut coming, mut pieces) = (pieces.clone().skip(PIECES_AHEAD), pieces.peekable());
        while let Some((cell, values)) = pieces.next() {
            coming.next().inspect(|(_, it)| prefetch(&it[..it.len().min(VALUES_AHEAD)]));
            let len = own.len() + values.len();
            let goes_on = pieces.peek().is_some_and(|it| {
                it.0 == cell && size_of::<T>() * (len + it.1.len()) <= BYTES_AT_ONCE
            });
            if own.is_empty() && !goes_on {
                add(cell, values)?;
                continue;
            }
            own.extend_from_slice(values);
            if !goes_on {
                add(cell, &own)?;
                own.clear();
            }
        }
        self.pieces.clear();
        (self.len, self.latest) = (0, 0);
        Ok(())
    }
}

impl<T: Value> Drop for Backlog<T> {
    fn drop(&mut self) {
        if !self.values.is_empty()
            && let mut spare = T::spare().lock()
            && spare.len() < MAX_SPARE
        {
            spare.push(std::mem::take(&mut self.values));
        }
    }
}
