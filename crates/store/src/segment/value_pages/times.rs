//! [Time vectors](crate::segment::vectors) as the readers of strips want them.
//!
//! A row of a strip takes one time from each of 16 vectors, which are mostly neighbours in their page. End to end, each of those
//! times would lie in another line of the processor's cache. So here a line has the same position of eight vectors.
//! A vector also repeats its last time for each tick that it lacks, so that a time is found where it is first looked for.

use crate::segment::beat::Beat;
use crate::segment::cached::Part;
use crate::segment::vectors::Page;

const ABREAST: usize = 8;
/// A vector is filled up only if it has a time in one of so many ticks.
const MAX_SPARSENESS: usize = 2;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([i64; ABREAST]);

/// The vectors of one page.
pub struct Interleaved {
    /// Where each one's lines begin and end.
    vectors: Box<[[u32; 2]]>,
    lines: Box<[Line]>,
}

/// The times of one vector, in order.
#[derive(Clone, Copy, Default)]
pub struct Vector<'a> {
    lines: &'a [Line],
    place: usize,
}

impl Interleaved {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let page = Page::decode(bytes, false)?;
        let own = |(at, beat): (usize, &Option<Beat>)| {
            Some(filled(&page.times[page.positions_of(at)?], beat))
        };
        let all = page.beats.iter().enumerate().map(own).collect::<Option<Vec<_>>>()?;
        let (mut vectors, mut lines) = (Vec::with_capacity(all.len()), Vec::new());
        for some in all.chunks(ABREAST) {
            let start = lines.len();
            lines.resize(start + some.iter().map(|it| it.len()).max()?, Line::default());
            for (place, times) in some.iter().enumerate() {
                lines[start..].iter_mut().zip(times).for_each(|(line, &time)| line.0[place] = time);
                vectors.push([start, start + times.len()].map(|it| it as u32));
            }
        }
        Some(Self { vectors: vectors.into(), lines: lines.into() })
    }

    /// The one at this position, if there is one.
    #[inline]
    pub fn vector(&self, at: usize) -> Option<Vector<'_>> {
        let [start, end] = self.vectors.get(at)?.map(|it| it as usize);
        Some(Vector { lines: &self.lines[start..end], place: at % ABREAST })
    }
}

/// Some times with one for each tick of their beat, unless that would take too many.
fn filled(times: &[i64], beat: &Option<Beat>) -> Vec<i64> {
    let Some(Beat { step, first_tick, .. }) = *beat else { return times.into() };
    let mut all = Vec::with_capacity(times.len());
    for &time in times {
        let tick = time.div_euclid(step).abs_diff(first_tick) as usize;
        if tick > MAX_SPARSENESS * times.len() {
            return times.into();
        }
        all.resize(all.len().max(tick), all.last().copied().unwrap_or(time));
        all.push(time);
    }
    all
}

impl Part for Interleaved {
    const IS_SECOND: bool = true;

    fn bytes(&self) -> usize {
        size_of_val(&*self.vectors) + size_of_val(&*self.lines)
    }
}

impl<'a> Vector<'a> {
    #[inline]
    pub fn get(self, position: usize) -> Option<&'a i64> {
        Some(&self.lines.get(position)?.0[self.place % ABREAST])
    }

    /// The position of the time that it has in a tick, given one that is near.
    #[inline]
    pub fn search(self, near: usize, (tick, step): (i64, i64)) -> usize {
        let near = near.min(self.lines.len().saturating_sub(1));
        let Some(&time) = self.get(near) else { return 0 };
        // Unless a gap lies between, it is as many positions away as it is ticks.
        let guess = (near as i64).wrapping_sub(time.wrapping_sub(tick).div_euclid(step)) as usize;
        match self.get(guess) {
            Some(time) if (tick..tick + step).contains(time) => guess,
            _ => self.lines.partition_point(|it| it.0[self.place] < tick),
        }
    }
}
