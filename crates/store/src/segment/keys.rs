//! The keys and visibilities of a block's rows.
//!
//! A block is a list of *runs*: rows of one series, with rising times. A run does not store its times.
//! It names a [time vector](super::vectors) that has them all, and lists its *gaps*, where the vector
//! has times that the run lacks. The vector gives each time a stamp too, and a row that was written
//! at another is listed apart. Rows that have been replaced are in runs of their own.
//!
//! ```text
//! keys  = counts | pack of: series, vectors, gaps and replaced runs; the block's list of vectors
//! visibilities = count | pack of: short vectors' stamps; rows with other stamps; when rows were replaced
//! ```
//!
//! The visibilities are decoded only for a merge, or for a snapshot that is older than the segment.

use std::ops::Range;

use trefoil_kernels::lanes::SmallIntegers;
use trefoil_kernels::rice::{Packer, Unpacker};
use trefoil_kernels::varint::{Cursor, put_section, put_unsigned};

use super::vectors::{MAX_TIMES, MIN_PAGED, common_unit};

#[derive(Clone, Debug, Default)]
pub struct Run {
    pub series: u32,
    /// Its vector's position in [`Keys::vectors`], and its gaps' in [`Keys::gaps`].
    pub vector: u32,
    pub gaps: Range<u32>,
    /// Its first row's position in the block, and how many rows it has.
    pub row: u32,
    pub len: u32,
    pub is_replaced: bool,
}

impl Run {
    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.row as usize..(self.row + self.len) as usize
    }
}

/// After the gap before it, a run has `kept` of its vector's times, and then lacks `skipped` of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gap {
    pub kept: u32,
    pub skipped: u32,
}

/// Gives `visit` the positions of each stretch that some gaps leave of a vector of `len` times.
#[inline(always)]
pub fn for_each_kept(gaps: &[Gap], len: usize, mut visit: impl FnMut(Range<usize>)) {
    let mut at = 0;
    for gap in gaps {
        visit(at..at + gap.kept as usize);
        at += (gap.kept + gap.skipped) as usize;
    }
    visit(at..len);
}

/// Where a block finds one of its time vectors.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    /// It is short, and the block has it, from this position of [`Keys::times`] on.
    Inline(usize),
    /// It has this number in the segment's pages of vectors.
    Paged(u32),
    /// Likewise, but its times are evenly spaced, so its page is only needed for its stamps.
    Regular { number: u32, first: i64, step: i64 },
}

#[derive(Clone, Copy, Debug)]
pub struct VectorRef {
    pub len: u32,
    pub place: Place,
}

/// The keys and visibilities of one block after another, in the same memory.
#[derive(Default)]
pub struct Keys {
    pub runs: Vec<Run>,
    pub gaps: Vec<Gap>,
    pub vectors: Vec<VectorRef>,
    /// The inline vectors, end to end.
    pub times: Vec<i64>,
    pub stamps: Vec<i64>,
    /// The rows whose stamps are not their vectors', in order, each with its own.
    pub restamped: Vec<(u32, i64)>,
    /// When each row of the replaced runs was replaced.
    pub untils: Vec<i64>,
    scratch: [Vec<i64>; 2],
    series: SmallIntegers,
    small: [SmallIntegers; 4],
    /// The rows that are kept and skipped before each gap, both in one word.
    totals: Vec<u64>,
}

impl Keys {
    pub fn clear(&mut self) {
        self.runs.clear();
        self.gaps.clear();
        self.vectors.clear();
        self.times.clear();
        self.stamps.clear();
        self.restamped.clear();
        self.untils.clear();
    }

    pub fn rows(&self) -> usize {
        self.runs.last().map_or(0, |run| run.rows().end)
    }

    #[inline]
    pub fn gaps_of(&self, run: &Run) -> &[Gap] {
        &self.gaps[run.gaps.start as usize..run.gaps.end as usize]
    }

    /// Appends two sections: the keys, whose times are counted from `origin`, and the visibilities.
    pub fn encode(&self, origin: i64, packer: &mut Packer, out: &mut Vec<u8>) {
        let Self { runs, gaps, vectors, .. } = self;
        // For each vector whose times the block gives: the first, and the steps from that.
        let (mut firsts, mut steps) = (Vec::new(), Vec::new());
        for vector in vectors {
            match vector.place {
                Place::Inline(start) => {
                    let times = &self.times[start..][..vector.len as usize];
                    firsts.push(times[0].wrapping_sub(origin));
                    steps.extend(times.windows(2).map(|pair| pair[1] - pair[0]));
                }
                Place::Regular { first, step, .. } => {
                    firsts.push(first.wrapping_sub(origin));
                    steps.push(step);
                }
                Place::Paged(_) => {}
            }
        }
        let unit = common_unit(steps.iter().chain(&firsts).copied());
        let replaced = || (0..).zip(runs).filter(|(_, run)| run.is_replaced).map(|(at, _)| at);

        let (mut bytes, mut values) = (Vec::new(), Vec::new());
        for count in [runs.len(), vectors.len(), replaced().count(), runs[0].series as usize] {
            put_unsigned(&mut bytes, count as u64);
        }
        put_unsigned(&mut bytes, unit as u64);
        let mut push = |sequence: &mut dyn Iterator<Item = i64>| {
            values.clear();
            values.extend(sequence);
            packer.push(&values);
        };
        push(&mut runs.windows(2).map(|it| i64::from(it[1].series) - i64::from(it[0].series)));
        push(&mut vectors.iter().map(|vector| vector.len.into()));
        push(&mut vectors.iter().filter_map(|vector| match vector.place {
            Place::Inline(_) => None,
            Place::Paged(number) => Some(2 * i64::from(number)),
            Place::Regular { number, .. } => Some(2 * i64::from(number) + 1),
        }));
        push(&mut firsts.iter().map(|first| first / unit));
        push(&mut steps.iter().map(|step| step / unit));
        push(&mut runs.iter().filter(|_| vectors.len() > 1).map(|run| run.vector.into()));
        packer.push_counts(runs.iter().map(|run| run.gaps.len() as u32));
        packer.push_counts(gaps.iter().map(|gap| gap.kept));
        packer.push_counts(gaps.iter().map(|gap| gap.skipped - 1));
        packer.push(&Vec::from_iter(replaced()));
        packer.finish(&mut bytes);
        put_section(out, &bytes);

        bytes.clear();
        if self.stamps.len() + self.restamped.len() + self.untils.len() > 0 {
            put_unsigned(&mut bytes, self.restamped.len() as u64);
            packer.push(&self.stamps);
            packer.push(&Vec::from_iter(self.restamped.iter().map(|&(row, _)| row.into())));
            packer.push(&Vec::from_iter(self.restamped.iter().map(|&(_, stamp)| stamp)));
            packer.push(&self.untils);
            packer.finish(&mut bytes);
        }
        put_section(out, &bytes);
    }

    /// Replaces them by the keys of a block that has so many `rows`, and series below a bound. If none
    /// of its series is wanted, that leaves no runs.
    pub fn decode(
        &mut self,
        bytes: &[u8],
        (origin, rows, series_bound): (i64, u32, u32),
        is_wanted: impl Fn(u32) -> bool,
    ) -> Option<()> {
        self.clear();
        let mut bytes = Cursor(bytes);
        let [runs, vectors, replaced] = [bytes.size()?, bytes.size()?, bytes.size()?];
        let (mut series, unit) = (bytes.size()? as u32, bytes.unsigned()? as i64);
        let fits = (1..=rows as usize).contains(&runs) && vectors <= runs && replaced <= runs;
        let mut pack = Unpacker::new(bytes.0).filter(|_| fits)?;

        // The series of all runs but the first.
        let (first, later) = (series, self.series.read(&mut pack, runs - 1)?);
        let mut greatest = first;
        for step in &mut *later {
            series = series.wrapping_add(*step as u32);
            (*step, greatest) = (series as i32, greatest.max(series));
        }
        (greatest < series_bound).then_some(())?;
        if !(is_wanted(first) || later.iter().any(|&series| is_wanted(series as u32))) {
            return Some(());
        }
        self.runs.push(Run { series: first, ..Run::default() });
        self.runs.extend(later.iter().map(|&it| Run { series: it as u32, ..Run::default() }));
        self.decode_vectors(&mut pack, vectors, origin, unit)?;
        self.decode_runs(&mut pack, rows)?;
        for &run in &*self.series.read(&mut pack, replaced)? {
            self.runs.get_mut(run as usize)?.is_replaced = true;
        }
        Some(())
    }

    fn decode_vectors(
        &mut self,
        pack: &mut Unpacker,
        count: usize,
        origin: i64,
        unit: i64,
    ) -> Option<()> {
        let ([lens, codes, ..], [firsts, steps]) = (&mut self.small, &mut self.scratch);
        let lens = &*lens.read(pack, count)?;
        let (mut inline, mut inline_times, mut fits) = (0u32, 0u32, true);
        for &len in lens {
            let is_inline = (len as u32) < MIN_PAGED as u32;
            inline += u32::from(is_inline);
            inline_times += if is_inline { len as u32 } else { 0 };
            fits &= (1..=MAX_TIMES as i32).contains(&len);
        }
        let codes = &*codes.read(pack, count - inline as usize).filter(|_| fits)?;
        let regular = codes.iter().map(|&code| code as u32 % 2).sum::<u32>();
        pack.read((regular + inline) as usize, firsts)?;
        pack.read((regular + inline_times - inline) as usize, steps)?;

        let mut codes = codes.iter().map(|&code| code as u32);
        let mut firsts = firsts.iter().map(|it| origin.wrapping_add(it.wrapping_mul(unit)));
        let mut steps = steps.iter().map(|it| it.checked_mul(unit).filter(|&step| step > 0));
        for &len in lens {
            let place = if len < MIN_PAGED as i32 {
                let (start, mut time) = (self.times.len(), firsts.next()?);
                self.times.push(time);
                for _ in 1..len {
                    time = time.checked_add(steps.next()??)?;
                    self.times.push(time);
                }
                Place::Inline(start)
            } else {
                let code = codes.next()?;
                if code % 2 == 0 {
                    Place::Paged(code / 2)
                } else {
                    let (first, step) = (firsts.next()?, steps.next()??);
                    first.checked_add(step.checked_mul(len.into())?)?;
                    Place::Regular { number: code / 2, first, step }
                }
            };
            self.vectors.push(VectorRef { len: len as u32, place });
        }
        Some(())
    }

    /// Fills in runs that have only their series.
    fn decode_runs(&mut self, pack: &mut Unpacker, rows: u32) -> Option<()> {
        /// No vector is as long as this, and the gaps of a block cannot add up to 32 bits with it.
        const MAX_COUNT: u32 = 2 * MAX_TIMES as u32 - 1;
        let (runs, [vectors, counts, kept, skipped]) = (&mut self.runs[..], &mut self.small);
        if self.vectors.len() > 1 {
            for (&vector, run) in vectors.read(pack, runs.len())?.iter().zip(&mut *runs) {
                run.vector = vector as u32;
            }
        }
        let (counts, count) =
            (&*counts.read_counts(pack, runs.len())?, |it: i32| it as u32 & MAX_COUNT);
        let gaps = counts.iter().map(|&it| count(it)).sum::<u32>() as usize;
        // A row lies between any two gaps of a run.
        (gaps / 2 <= rows as usize).then_some(())?;
        let all = kept.read_counts(pack, gaps)?.iter().zip(&*skipped.read_counts(pack, gaps)?);
        self.gaps.extend(
            all.map(|(&kept, &skipped)| Gap { kept: count(kept), skipped: count(skipped) + 1 }),
        );
        // With these, no run needs a loop of its own.
        self.totals.resize(self.totals.len().max(gaps + 1), 0);
        let (totals, mut total) = (&mut self.totals[..], 0);
        for (own, gap) in totals[1..].iter_mut().zip(&self.gaps) {
            total += u64::from(gap.kept) | u64::from(gap.skipped) << 32;
            *own = total;
        }

        let (vectors, mut row, mut end, mut before) = (&self.vectors[..], 0u32, 0, 0);
        for (run, &gaps) in runs.iter_mut().zip(counts) {
            run.gaps = end..end + count(gaps);
            end = run.gaps.end;
            let own = totals[end as usize] - std::mem::replace(&mut before, totals[end as usize]);
            let len = vectors.get(run.vector as usize)?.len.checked_sub((own >> 32) as u32)?;
            (len > 0 && len >= own as u32).then_some(())?;
            (run.row, run.len) = (row, len);
            row += len;
        }
        (row == rows).then_some(())
    }

    /// Fills in the visibilities, after the keys.
    pub fn decode_visibilities(&mut self, bytes: &[u8]) -> Option<()> {
        let replaced = self.runs.iter().filter(|run| run.is_replaced).map(|run| run.len as usize);
        let (replaced, mut bytes) = (replaced.sum::<usize>(), Cursor(bytes));
        if bytes.0.is_empty() {
            return (replaced + self.times.len() == 0).then_some(());
        }
        let restamped = bytes.size().filter(|&count| count <= self.rows())?;
        let (mut pack, [rows, stamps]) = (Unpacker::new(bytes.0)?, &mut self.scratch);
        pack.read(self.times.len(), &mut self.stamps)?;
        pack.read(restamped, rows)?;
        pack.read(restamped, stamps)?;
        self.restamped.extend(rows.iter().zip(&*stamps).map(|(&row, &stamp)| (row as u32, stamp)));
        pack.read(replaced, &mut self.untils)
    }
}
