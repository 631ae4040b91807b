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

use trefoil_kernels::lanes::{LANES, Small, SmallIntegers};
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

/// Those of some runs that have been replaced, as if a block had only those.
pub fn replaced_runs(all: &[Run]) -> Vec<Run> {
    let mut end = 0;
    let renumber = |run: &Run| {
        end += run.len;
        Run { row: end - run.len, ..run.clone() }
    };
    all.iter().filter(|run| run.is_replaced).map(renumber).collect()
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
    /// The runs as they are decoded, from which [`list_runs`](Self::list_runs) fills in the first two of these.
    pub columns: RunColumns,
    scratch: [Vec<i64>; 2],
    small: [SmallIntegers; 2],
}

/// The fields of a block's runs and of their gaps, each by itself.
#[derive(Default)]
pub struct RunColumns {
    pub len: usize,
    series: SmallIntegers,
    vectors: SmallIntegers,
    gap_counts: SmallIntegers,
    /// What each gap keeps, and one less than it skips.
    kept: SmallIntegers,
    skipped: SmallIntegers,
    /// With zeros after the last.
    lens: Vec<[i32; LANES]>,
    replaced: SmallIntegers,
}

impl RunColumns {
    #[inline]
    pub fn series(&self) -> &[i32] {
        self.series.totals()
    }

    /// Positions in [`Keys::vectors`].
    #[inline]
    pub fn vectors(&self) -> &[i32] {
        self.vectors.values()
    }

    #[inline]
    pub fn lens(&self) -> &[[i32; LANES]] {
        &self.lens
    }

    /// The positions of the runs that have been replaced, in order.
    #[inline]
    pub fn replaced(&self) -> &[i32] {
        self.replaced.values()
    }

    /// Where each run's gaps begin and the last one's end, what each gap keeps, and one less than it skips.
    #[inline]
    pub fn gaps(&self) -> [&[i32]; 3] {
        [self.gap_counts.totals(), self.kept.values(), self.skipped.values()]
    }
}

impl Keys {
    pub fn clear(&mut self) {
        self.columns.len = 0;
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

    /// Replaces its vectors and its columns by those of a block that has so many `rows`, and series below a bound. If none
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
        let (series, unit) = (bytes.size()? as u32, bytes.unsigned()? as i64);
        let fits = (1..=rows as usize).contains(&runs) && vectors <= runs && replaced <= runs;
        let mut pack = Unpacker::new(bytes.0).filter(|_| fits)?;

        self.columns.series.read(&mut pack, runs - 1, Small::Steps(series as i32))?;
        let all = self.columns.series().iter().map(|&series| series as u32);
        all.clone().fold(true, |fit, series| fit & (series < series_bound)).then_some(())?;
        if all.into_iter().any(is_wanted) {
            self.decode_vectors(&mut pack, vectors, origin, unit)?;
            self.decode_runs(&mut pack, runs, rows)?;
            self.columns.replaced.read(&mut pack, replaced, Small::Plain)?;
            self.columns.len = runs;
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
        let ([lens, codes], [firsts, steps]) = (&mut self.small, &mut self.scratch);
        let lens = lens.read(pack, count, Small::Plain)?;
        let (mut inline, mut inline_times, mut fits) = (0u32, 0u32, true);
        for &len in lens {
            let is_inline = (len as u32) < MIN_PAGED as u32;
            inline += u32::from(is_inline);
            inline_times += if is_inline { len as u32 } else { 0 };
            fits &= (1..=MAX_TIMES as i32).contains(&len);
        }
        let codes = codes.read(pack, count - inline as usize, Small::Plain).filter(|_| fits)?;
        let regular = codes.iter().map(|&code| code as u32 % 2).sum::<u32>();
        pack.read((regular + inline) as usize, firsts)?;
        pack.read((regular + inline_times - inline) as usize, steps)?;

        let mut codes = codes.iter().map(|&code| code as u32);
        let mut firsts = firsts.iter().map(|it| origin.wrapping_add(it.wrapping_mul(unit)));
        let mut steps = steps.iter().map(|it| it.checked_mul(unit).filter(|&step| step > 0));
        self.vectors.resize(count, VectorRef { len: 0, place: Place::Paged(0) });
        for (vector, &len) in self.vectors.iter_mut().zip(lens) {
            vector.len = len as u32;
            vector.place = if len < MIN_PAGED as i32 {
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
        }
        Some(())
    }

    fn decode_runs(&mut self, pack: &mut Unpacker, runs: usize, rows: u32) -> Option<()> {
        /// No vector is as long as this, and the gaps of a block cannot add up to 32 bits with it.
        const COUNTS: Small = Small::Counts(2 * MAX_TIMES as i32 - 1);
        let RunColumns { vectors, gap_counts, kept, skipped, lens, .. } = &mut self.columns;
        match self.vectors.len() {
            ..2 => vectors.set_to_zeros(runs),
            _ => _ = vectors.read(pack, runs, Small::Plain)?,
        }
        gap_counts.read(pack, runs, COUNTS)?;
        let gaps = gap_counts.totals()[runs] as usize;
        // A row lies between any two gaps of a run.
        (gaps / 2 <= rows as usize).then_some(())?;
        kept.read(pack, gaps, COUNTS)?;
        skipped.read(pack, gaps, COUNTS)?;

        lens.clear();
        lens.resize(runs.div_ceil(LANES), [0; LANES]);
        let (all, skipped) = (&self.vectors[..], skipped.totals());
        let (mut before, mut left) = (0, i64::from(rows));
        let each = vectors.values().iter().zip(&gap_counts.totals()[1..]);
        for (len, (&vector, &end)) in lens.as_flattened_mut().iter_mut().zip(each) {
            let lacking = skipped[end as usize].wrapping_add(end);
            *len = all.get(vector as usize)?.len as i32 - lacking.wrapping_sub(before);
            (before, left) = (lacking, left - i64::from(Some(*len).filter(|&len| len > 0)?));
        }
        (left == 0).then_some(())
    }

    /// Fills in its runs and their gaps, once it has [decoded](Self::decode) them.
    pub fn list_runs(&mut self) -> Option<()> {
        let (columns, mut row, mut fits) = (&self.columns, 0, true);
        if columns.len == 0 {
            return Some(());
        }
        let ([ends, kept, skipped], all_kept) = (columns.gaps(), columns.kept.totals());
        let gaps = kept.iter().zip(skipped);
        self.gaps
            .extend(gaps.map(|(&kept, &more)| Gap { kept: kept as u32, skipped: more as u32 + 1 }));
        self.runs.resize(columns.len, Run::default());
        let (series, vectors, lens) =
            (columns.series(), columns.vectors(), columns.lens.as_flattened());
        for (at, run) in self.runs.iter_mut().enumerate() {
            let (gaps, len) = (ends[at] as u32..ends[at + 1] as u32, lens[at] as u32);
            fits &= all_kept[gaps.end as usize].wrapping_sub(all_kept[gaps.start as usize]) as u32
                <= len;
            *run = Run {
                series: series[at] as u32,
                vector: vectors[at] as u32,
                gaps,
                row,
                len,
                is_replaced: false,
            };
            row += len;
        }
        for &run in columns.replaced() {
            self.runs.get_mut(run as usize)?.is_replaced = true;
        }
        fits.then_some(())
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
