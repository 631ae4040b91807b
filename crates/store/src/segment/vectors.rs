//! Time vectors: the timestamps that several series share, stored once for them all.
//!
//! A machine stamps all its sensors' readings with one clock, and sends them in one write. So their
//! runs have the same times and stamps, except where a reading is missing or was corrected. A *time
//! vector* is some rising times, each with a stamp. The writer [finds](super::sharing) one for each
//! run, and the run's [keys](super::keys) say only how it differs.
//!
//! Vectors are numbered, and kept in pages that lie between the blocks. A short one is cheaper to
//! repeat in each block that uses it.
//!
//! ```text
//! page   = vector ...
//! vector = length | first time | unit | pack of: the steps between times, in that unit; the stamps
//! ```

use std::ops::Range;

use trefoil_kernels::rice::{Packer, Unpacker};
use trefoil_kernels::varint::{Cursor, put_section, put_signed, put_unsigned};

use super::Extent;
use super::beat::{Beat, Jump};
use super::cached::Part;

/// A vector with fewer times than this is not put in a page.
pub const MIN_PAGED: usize = 8;
/// The most times in a vector.
pub const MAX_TIMES: usize = 8192;
/// A page ends with the vector that brings it to so many bytes, or to so many times.
const PAGE_BYTES: usize = 16 << 10;
const PAGE_TIMES: usize = 16 << 10;

#[derive(Clone, Default)]
pub struct TimeVector {
    pub times: Vec<i64>,
    pub stamps: Vec<i64>,
}

impl TimeVector {
    /// The step between its times, if it has several and they are evenly spaced.
    pub fn step(&self) -> Option<i64> {
        let step = self.times.get(1)? - self.times[0];
        self.times.windows(2).all(|pair| pair[1] - pair[0] == step).then_some(step)
    }
}

/// The greatest common divisor, or 1 if all are zero. Clocks often tick in whole milliseconds.
pub fn common_unit(values: impl Iterator<Item = i64>) -> i64 {
    let mut unit = 0;
    for mut value in values.map(i64::unsigned_abs) {
        if unit == 1 {
            break;
        }
        while unit != 0 && value != unit && value % unit != 0 {
            (unit, value) = (value % unit, unit);
        }
        unit = if unit == 0 { value } else { unit };
    }
    i64::try_from(unit).unwrap_or(1).max(1)
}

/// Where a page is, and the number of its first vector.
#[derive(Clone, Copy, Debug)]
pub struct PageRef {
    pub first: u32,
    pub extent: Extent,
}

/// The one of some pages, which are in order, that would have the vector of this number.
pub fn page_with(pages: &[PageRef], number: u32) -> Option<PageRef> {
    pages[..pages.partition_point(|page| page.first <= number)].last().copied()
}

/// Gathers vectors into pages.
#[derive(Default)]
pub struct PageWriter {
    /// The pages that have been written.
    pub pages: Vec<PageRef>,
    /// The next page, the times in it, and the number of its first vector.
    bytes: Vec<u8>,
    times: usize,
    first: u32,
    count: u32,
}

impl PageWriter {
    /// Adds a vector, and gives its number and its page's position.
    pub fn add(&mut self, vector: &TimeVector, packer: &mut Packer) -> (u32, u32) {
        let TimeVector { times, stamps } = vector;
        let mut steps: Vec<i64> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
        let (unit, mut pack) = (common_unit(steps.iter().copied()), Vec::new());
        steps.iter_mut().for_each(|step| *step /= unit);
        packer.push(&steps);
        packer.push(stamps);
        packer.finish(&mut pack);

        put_unsigned(&mut self.bytes, times.len() as u64);
        put_signed(&mut self.bytes, times[0]);
        put_unsigned(&mut self.bytes, unit as u64);
        put_section(&mut self.bytes, &pack);
        self.times += times.len();
        self.count += 1;
        (self.count - 1, self.pages.len() as u32)
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= PAGE_BYTES || self.times >= PAGE_TIMES
    }

    /// Has `put` write the page, unless it is empty, and begins another.
    pub fn end_page<E>(&mut self, put: impl FnOnce(&[u8]) -> Result<Extent, E>) -> Result<(), E> {
        if !self.bytes.is_empty() {
            self.pages.push(PageRef { first: self.first, extent: put(&self.bytes)? });
            self.bytes.clear();
            (self.times, self.first) = (0, self.count);
        }
        Ok(())
    }
}

/// The vectors of one page, decoded, end to end.
#[derive(Default)]
pub struct Page {
    /// Where each vector ends.
    ends: Vec<usize>,
    pub times: Vec<i64>,
    /// Empty, unless they were asked for.
    pub stamps: Vec<i64>,
    /// That of each vector, unless stamps were asked for, and the jumps of all those.
    pub beats: Vec<Option<Beat>>,
    pub jumps: Vec<Jump>,
}

impl Page {
    pub fn decode(bytes: &[u8], with_stamps: bool) -> Option<Self> {
        let (mut bytes, mut page) = (Cursor(bytes), Self::default());
        while !bytes.0.is_empty() {
            let start = Some(page.times.len()).filter(|&start| start < PAGE_TIMES)?;
            let len = bytes.size().filter(|len| (1..=MAX_TIMES).contains(len))?;
            let (mut time, unit) = (bytes.signed()?, bytes.unsigned()? as i64);
            let mut pack = Unpacker::new(bytes.section()?)?;
            page.times.resize(start + len, time);
            pack.read_start(len - 1, &mut page.times[start + 1..])?;
            for step in &mut page.times[start + 1..] {
                time = Some(time.wrapping_add(step.wrapping_mul(unit))).filter(|&it| it > time)?;
                *step = time;
            }
            if with_stamps {
                page.stamps.resize(start + len, 0);
                pack.read_start(len, &mut page.stamps[start..])?;
            } else {
                page.beats.push(Beat::find(&page.times[start..], &mut page.jumps));
            }
            page.ends.push(start + len);
        }
        page.times.shrink_to_fit();
        Some(page)
    }

    /// Where the vector at this position begins, if it has `len` times.
    pub fn start_of(&self, vector: usize, len: usize) -> Option<usize> {
        self.positions_of(vector).filter(|own| own.len() == len).map(|own| own.start)
    }

    /// Where the times of the vector at this position are.
    #[inline]
    pub fn positions_of(&self, vector: usize) -> Option<Range<usize>> {
        let start = vector.checked_sub(1).map_or(Some(&0), |before| self.ends.get(before))?;
        Some(*start..*self.ends.get(vector)?)
    }
}

impl Part for Page {
    fn bytes(&self) -> usize {
        8 * (self.ends.capacity()
            + self.times.capacity()
            + self.stamps.capacity()
            + self.jumps.capacity())
            + self.beats.capacity() * size_of::<Option<Beat>>()
    }
}
