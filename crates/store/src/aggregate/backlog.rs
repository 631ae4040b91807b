//! Values that wait until there are many of each cell, for a sketch or a formula of which the store knows nothing.
//!
//! A strip has only a few values for each cell. A formula costs much for each batch, and a sketch for each
//! time that it is added to. So values wait until there are many, and then go cell by cell.

use parking_lot::Mutex;
use trefoil_kernels::lanes::LANES;
use trefoil_model::Result;

use super::bands::Bands;

/// So many bytes of values wait at most, or so many values once the strips have moved on to later intervals.
const MAX_BYTES: usize = 2 << 20;
const MANY_VALUES: usize = 16 << 10;
/// The bound on cells for a [drain](Backlog::drain) that leaves nothing.
pub const ALL_CELLS: usize = usize::MAX;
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
    values: Memory<T>,
    len: usize,
    /// The values that are being drained, cell by cell.
    sorted: Memory<T>,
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
        gather((
            &mut self.values.at_least(self.len + LANES * (rows + 1))[self.len..],
            &mut self.ends,
        ));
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

    /// If it should be drained before it takes a strip with these bands, the bound on the cells to drain. The cells that
    /// the strip goes on with can wait, so that most are handed over once.
    pub fn due(&self, bands: &Bands) -> Option<usize> {
        if size_of::<T>() * self.len >= MAX_BYTES {
            return Some(ALL_CELLS);
        }
        let mut firsts = bands.iter().map(|it| it.1);
        let first = firsts.next().filter(|&it| self.len >= MANY_VALUES && it >= self.latest)?;
        (firsts.last()? > self.latest).then_some(first)
    }

    pub fn bytes(&self) -> usize {
        size_of::<T>() * self.len + size_of_val(&self.pieces[..])
    }

    /// Gives `add` each cell below a bound with all its values, in order of cells.
    pub fn drain(
        &mut self,
        bound: usize,
        mut add: impl FnMut(u32, &[T]) -> Result<()>,
    ) -> Result<()> {
        let Self { values, len, sorted, pieces, ends, latest } = self;
        let due = || pieces.iter().filter(|it| (it[0] as usize) < bound);
        let (first, last) =
            due().fold((u32::MAX, 0), |all, it| (all.0.min(it[0]), all.1.max(it[0])));
        if first > last {
            return Ok(());
        }
        ends.clear();
        ends.resize((last - first) as usize + 1, 0);
        due().for_each(|[cell, start, end]| ends[(cell - first) as usize] += end - start);
        let total = ends.iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        let (values, sorted) = (&mut values.0[..], sorted.at_least(total as usize));
        (*len, *latest) = (0, if bound == ALL_CELLS { 0 } else { *latest });
        pieces.retain_mut(|[cell, start, end]| {
            let (own, count) = (*start as usize..*end as usize, *end - *start);
            let stays = *cell as usize >= bound;
            if stays {
                values.copy_within(own, *len);
                (*start, *end, *len) = (*len as u32, *len as u32 + count, *len + count as usize);
            } else {
                let next = &mut ends[(*cell - first) as usize];
                sorted[*next as usize..][..own.len()].copy_from_slice(&values[own]);
                *next += count;
            }
            stays
        });
        let mut start = 0;
        for (cell, &end) in (first..).zip(&*ends) {
            if end > start {
                add(cell, &sorted[start as usize..end as usize])?;
            }
            start = end;
        }
        Ok(())
    }
}

/// Values that have anything until they are set.
#[derive(Default)]
struct Memory<T: Value>(Vec<T>);

impl<T: Value> Memory<T> {
    fn at_least(&mut self, len: usize) -> &mut [T] {
        if self.0.is_empty() {
            self.0 = T::spare().lock().pop().unwrap_or_default();
        }
        self.0.resize(self.0.len().max(len), T::default());
        &mut self.0
    }
}

impl<T: Value> Drop for Memory<T> {
    fn drop(&mut self) {
        if !self.0.is_empty()
            && let mut spare = T::spare().lock()
            && spare.len() < MAX_SPARE
        {
            spare.push(std::mem::take(&mut self.0));
        }
    }
}
