//! Writing a segment, in memory that does not depend on its rows.
//!
//! The writer is told the series, the grain and the periods of the summaries first. Then it takes one
//! batch of [runs](super::runs) after another, each of which belongs after those before it. A batch is
//! [planned](super::plan) as the segment's runs, and those are written a block at a time.
//!
//! Last, the blocks are [read back](super::survey), which gives the digest and the summaries. If so many
//! series and columns would take too much memory, that takes a pass for each few rosters.

use std::ops::Range;

use foldhash::HashMap;
use trefoil_exact::Digest;
use trefoil_kernels::rice::Packer;
use trefoil_kernels::varint::put_section;
use trefoil_model::{ColumnType, Layout, Result, Stamp, TimeRange};

use super::blocks::{Block, Blocks, List, MAX_BLOCK_ROWS, Stripe, part_with, parts_of};
use super::census::Census;
use super::column::Encoder;
use super::keys::{Keys, Place, Run, VectorRef, replaced_runs};
use super::output::Output;
use super::page::PAGE_RANKS;
use super::plan::{Plan, Planned, Source};
use super::sort::{Order, Ranks};
use super::survey::Survey;
use super::tiers::{Muster, Places, Tier};
use super::value_pages::{Context, PageEncoder, Paging, Planner};
use super::vectors::{MAX_TIMES, MIN_PAGED, PageWriter};
use super::{Bounds, Extent, Index, Periods, Runs, Segment};
use crate::files::directory::{Directory, Kind, StoredFile};
use crate::rowset::{RowSet, Visibility, range_of};
use crate::series::Dictionary;
use crate::value_column::ValueColumn;

/// Where a block has several parts, those of so many blocks or bytes are written part by part. A scan
/// of one column then reads long stretches that it wants all of.
const GROUP_BLOCKS: usize = 32;
const GROUP_BYTES: usize = 8 << 20;
/// A block is read whole, so its cells take at most this much memory, and so does its text, unless one row has more.
pub(super) const BLOCK_BYTES: usize = 8 << 20;
/// Runs of so many rows have so few keys that setting out on a block costs more than those, so they get larger blocks,
/// unless several values make each as large already.
const LONG_RUN: u32 = 128;
/// A block of pages is so many times as large as the usual one, since it has whole strips.
const PAGED_TIMES: usize = 4;

/// What must be known of a segment before its first row.
pub struct Outline<'a> {
    pub layout: &'a Layout,
    pub grain: i64,
    pub stray: bool,
    /// These two may have room for rows that never come.
    pub ranks: &'a Ranks,
    pub periods: Periods,
    pub block_rows: usize,
    /// Rows that were replaced by then are left out.
    pub horizon: Stamp,
    pub paging: Option<Paging>,
}

pub struct Writer<'a> {
    outline: Outline<'a>,
    dictionary: &'a Dictionary,
    file: StoredFile,
    out: Output,
    index: Index,
    census_bytes: usize,
    muster: Option<Muster>,
    plan: Plan,
    pages: PageWriter,
    /// Where each of the shared vectors is, with its number and its page's position, once it has those.
    places: Vec<Option<(Place, u32, u32)>>,
    /// The block at hand: its keys, the position there of each shared vector, and its loose rows' values.
    keys: Keys,
    own_vectors: HashMap<u32, u32>,
    values: Vec<ValueColumn>,
    packer: Packer,
    encoder: Encoder,
    planner: Planner,
    page_encoder: PageEncoder,
    /// The parts of the blocks that are yet to be written.
    group: Vec<Vec<Vec<u8>>>,
    /// All the blocks so far, the places of their parts, and each block's pages of vectors.
    blocks: Vec<Block>,
    extents: Vec<Extent>,
    pages_used: Vec<(usize, u32)>,
    left_out: Digest,
}

impl<'a> Writer<'a> {
    pub fn create(
        directory: &Directory,
        outline: Outline<'a>,
        muster: Option<Muster>,
        dictionary: &'a Dictionary,
        blank: RowSet,
        census_bytes: usize,
    ) -> Result<Self> {
        let file = directory.claim(Kind::Segment);
        Ok(Self {
            out: Output::create(&file.path)?,
            index: empty_index(&outline, blank.values.len()),
            census_bytes,
            muster,
            plan: Plan::default(),
            pages: PageWriter::default(),
            places: Vec::new(),
            keys: Keys::default(),
            own_vectors: HashMap::default(),
            values: blank.values,
            packer: Packer::default(),
            encoder: Encoder::default(),
            planner: Planner::default(),
            page_encoder: PageEncoder::default(),
            group: Vec::new(),
            blocks: Vec::new(),
            extents: Vec::new(),
            pages_used: Vec::new(),
            left_out: Digest::default(),
            outline,
            dictionary,
            file,
        })
    }

    /// Sorts and writes the rows of some ranks in some time. They all belong after those written so far.
    pub fn append(&mut self, runs: &mut Runs, some: Range<u32>, time: TimeRange) -> Result<()> {
        let Outline { ranks, grain, horizon, block_rows, paging, .. } = self.outline;
        let row_bytes = runs.rows.fixed_bytes(1);
        let [block_rows, of_long_runs, of_pages] = [1, 2, PAGED_TIMES]
            .map(|it| (it * block_rows).min(MAX_BLOCK_ROWS).min((BLOCK_BYTES / row_bytes).max(1)));
        let max_run = block_rows.min(MAX_TIMES / 2);
        let order = Order { ranks, grain, horizon, max_run, has_pages: paging.is_some() };
        let mut plan = std::mem::take(&mut self.plan);
        plan.make(runs, (some, time), &order)?;
        self.left_out += runs.rows.digest_of(&plan.sorter.expired, self.dictionary);
        let kept = runs.rows.len() - plan.sorter.expired.len();
        let text = runs.rows.bytes_without(&plan.sorter.expired) - runs.rows.fixed_bytes(kept);
        self.index.row_bytes += text as u64;

        let new = plan.sharing.vectors[plan.sharing.written..].iter().flat_map(|it| &it.stamps);
        let stamps = new.chain(plan.sharing.differences.restamped.iter().map(|it| &it.1));
        self.index.last_written =
            stamps.fold(self.index.last_written, |last, &it| last.max(Stamp(it)));
        self.places.resize(plan.sharing.vectors.len(), None);
        let (all, mut written, mut planned) = (Vec::from_iter(plan.in_order()), 0, 0);
        while let Some(paging) = paging.filter(|_| planned < all.len()) {
            let (series, most) = (self.dictionary.read(), [of_pages, BLOCK_BYTES]);
            let context = Context { paging, plan: &plan, ranks, series: &series, grain, most };
            let (count, suits_pages) = self.planner.plan(&all[planned..], &context);
            drop(series);
            let block = &all[planned..planned + count];
            if suits_pages && self.page_encoder.encode((runs, &plan), block, &self.planner)? {
                self.write_packed(
                    (runs, &plan),
                    &all[written..planned],
                    [block_rows, of_long_runs],
                )?;
                self.write_block((runs, &plan), block, true)?;
                written = planned + count;
            }
            planned += count;
        }
        self.write_packed((runs, &plan), &all[written..], [block_rows, of_long_runs])?;
        plan.sharing.end_batch();
        self.places.truncate(plan.sharing.written);
        self.planner.truncate(plan.sharing.written);
        self.plan = plan;
        Ok(())
    }

    /// Writes some runs in blocks without pages, which have at most so many rows, or so many if their runs are long.
    fn write_packed(
        &mut self,
        batch @ (_, plan): (&Runs, &Plan),
        mut runs: &[&Planned],
        [usual, of_long_runs]: [usize; 2],
    ) -> Result<()> {
        while let [first, later @ ..] = runs {
            let (mut rows, mut text) = (first.len as usize, plan.text_bytes(first));
            let fits = |run: &&&Planned| {
                let is_long = run.len >= LONG_RUN && self.index.values == 1;
                (rows, text) = (rows + run.len as usize, text + plan.text_bytes(run));
                rows <= if is_long { of_long_runs } else { usual } && text <= BLOCK_BYTES
            };
            let (block, rest) = runs.split_at(1 + later.iter().take_while(fits).count());
            self.write_block(batch, block, false)?;
            runs = rest;
        }
        Ok(())
    }

    /// If it `has_pages`, those have just been coded.
    fn write_block(
        &mut self,
        (all, plan): (&Runs, &Plan),
        runs: &[&Planned],
        has_pages: bool,
    ) -> Result<()> {
        trefoil_resources::give_way();
        let mut parts = vec![Vec::new(); parts_of(self.index.values)];
        if has_pages {
            let (encoder, planner) =
                (std::mem::take(&mut self.page_encoder), std::mem::take(&mut self.planner));
            let series = (self.outline.ranks, self.dictionary);
            let vector = |run: &Planned| Ok(self.page_vector(plan, run.fit.vector)?.1);
            encoder.put_directory((runs, &planner), series, vector, &mut parts[0])?;
            (self.page_encoder, self.planner) = (encoder, planner);
        }
        let is_paged = |cells: &ValueColumn| has_pages && cells.ty != ColumnType::Text;
        self.keys.clear();
        self.own_vectors.clear();
        self.values.iter_mut().for_each(ValueColumn::clear);
        for run in runs {
            self.add_keys(plan, run)?;
            let Source::Loose { is_replaced, .. } = run.source else { continue };
            let positions = plan.loose_rows(run).iter().map(|&row| row as usize);
            for (cells, all) in self.values.iter_mut().zip(&all.rows.values) {
                if is_replaced || !is_paged(cells) {
                    cells.extend(all, positions.clone());
                }
            }
            if is_replaced {
                self.keys.untils.extend(positions.map(|row| all.rows.visibility_of(row).until.0));
            }
        }

        let Self { index, keys, .. } = self;
        let last = keys.untils.iter().copied().max().map_or(Visibility::ALWAYS, Stamp);
        index.last_replaced = index.last_replaced.max(last);
        index.replaced_rows += keys.untils.len() as u64;
        index.rows += keys.rows() as u64;
        index.paged_rows += if has_pages { keys.rows() as u64 } else { 0 };
        index.row_bytes += all.rows.fixed_bytes(keys.rows()) as u64;
        let stretches = runs.chunk_by(|a, b| b.rank.wrapping_sub(a.rank) <= 1);
        let bounds = Bounds::new(
            runs.iter().flat_map(|run| [run.time.first, run.time.last]),
            stretches.map(|some| [some[0].rank, some[some.len() - 1].rank]),
            &self.outline.ranks.series,
        );
        self.blocks.push(Block { rows: keys.rows() as u32, bounds });

        keys.encode(bounds.time.first, &mut self.packer, &mut parts[0]);
        for cells in &self.values {
            let part = &mut parts[part_with(cells.value, index.values)];
            if is_paged(cells) {
                let (replaced, mut packed) = (replaced_runs(&keys.runs), Vec::new());
                if !replaced.is_empty() {
                    self.encoder.encode(&replaced, (|_| None, &all.stock), cells, &mut packed);
                }
                put_section(part, &packed);
                self.page_encoder.put_pages(cells.value, part);
                continue;
            }
            let scaled = |at: usize| plan.scaled(runs[at], cells.value);
            self.encoder.encode(&keys.runs, (scaled, &all.stock), cells, part);
        }
        let is_single = parts.len() == 1;
        self.group.push(parts);
        let bytes: usize = self.group.iter().flatten().map(Vec::len).sum();
        if is_single || self.group.len() == GROUP_BLOCKS || bytes >= GROUP_BYTES {
            self.write_group()?;
        }
        Ok(())
    }

    fn add_keys(&mut self, plan: &Plan, run: &Planned) -> Result<()> {
        let vector = match self.own_vectors.get(&run.fit.vector) {
            Some(&vector) => vector,
            None => self.add_vector(plan, run.fit.vector)?,
        };
        let (keys, differences) = (&mut self.keys, &plan.sharing.differences);
        let (row, first_gap) = (keys.rows() as u32, keys.gaps.len() as u32);
        keys.gaps.extend_from_slice(differences.gaps_of(&run.fit));
        keys.restamped.extend(
            differences.restamped_of(&run.fit).iter().map(|&(at, stamp)| (row + at, stamp)),
        );
        keys.runs.push(Run {
            series: self.outline.ranks.series[run.rank as usize],
            vector,
            gaps: first_gap..keys.gaps.len() as u32,
            row,
            len: run.len,
            is_replaced: run.is_replaced(),
        });
        Ok(())
    }

    /// Gives the place and the number of a shared vector, which the block at hand finds in a page. Vectors go into pages as
    /// they are first used, so that those of neighbouring blocks lie together.
    fn page_vector(&mut self, plan: &Plan, at: u32) -> Result<(Place, u32)> {
        let shared = &plan.sharing.vectors[at as usize];
        let (place, number, page) = match self.places[at as usize] {
            Some(known) => known,
            None => {
                let (number, page) = self.pages.add(shared, &mut self.packer);
                if self.pages.is_full() {
                    self.pages.end_page(|bytes| self.out.put_bytes(bytes))?;
                }
                let regular = |step| Place::Regular { number, first: shared.times[0], step };
                let place = shared.step().map_or(Place::Paged(number), regular);
                *self.places[at as usize].insert((place, number, page))
            }
        };
        let used = (self.blocks.len(), page);
        self.pages_used.extend((self.pages_used.last() != Some(&used)).then_some(used));
        Ok((place, number))
    }

    /// Lists a shared vector in the block at hand.
    fn add_vector(&mut self, plan: &Plan, at: u32) -> Result<u32> {
        let shared = &plan.sharing.vectors[at as usize];
        let paged = (shared.times.len() >= MIN_PAGED).then(|| self.page_vector(plan, at));
        let (paged, keys) = (paged.transpose()?, &mut self.keys);
        let place = if let Some((place, _)) = paged {
            place
        } else {
            keys.times.extend(&shared.times);
            keys.stamps.extend(&shared.stamps);
            Place::Inline(keys.times.len() - shared.times.len())
        };
        keys.vectors.push(VectorRef { len: shared.times.len() as u32, place });
        self.own_vectors.insert(at, keys.vectors.len() as u32 - 1);
        Ok(keys.vectors.len() as u32 - 1)
    }

    fn write_group(&mut self) -> Result<()> {
        let (start, parts) = (self.extents.len(), parts_of(self.index.values));
        self.extents.resize(start + parts * self.group.len(), Extent::default());
        for part in 0..parts {
            for (at, block) in self.group.iter().enumerate() {
                self.extents[start + at * parts + part] = self.out.put_bytes(&block[part])?;
            }
        }
        self.group.clear();
        Ok(())
    }

    /// Makes the segment durable, if it has any rows, and gives the digest of those that were left
    /// out. Its own digest is that of the rows as they read back from the file, so comparing the two
    /// with what went in checks the coding too.
    pub fn finish(mut self, directory: &Directory) -> Result<(Option<Segment>, Digest)> {
        if self.blocks.is_empty() {
            return Ok((None, self.left_out));
        }
        self.plan = Plan::default();
        self.write_group()?;
        self.pages.end_page(|bytes| self.out.put_bytes(bytes))?;
        self.write_lists()?;
        self.out.flush()?;
        let (digest, tier) = self.read_back()?;
        let Self { mut index, mut out, file, muster, .. } = self;
        index.digest = digest;
        index.tiers.push(tier);
        out.put_cohorts(muster, &mut index)?;
        // Reading it back is no reason to keep its index in memory.
        index.cached = Default::default();
        Ok((Some(out.end(directory, file, index)?), self.left_out))
    }

    /// Gives the digest of the blocks, and appends the tier of the series, as many rosters at a time as there is
    /// room for.
    fn read_back(&mut self) -> Result<(Digest, Extent)> {
        let Outline { ranks, periods, .. } = self.outline;
        let types: Vec<_> = self.values.iter().map(|cells| cells.ty).collect();
        let rows = RowSet::of(self.values.iter().map(ValueColumn::emptied).collect());
        let mut survey = Survey { index: &self.index, path: &self.file.path, ranks, rows };
        let roster_bytes = PAGE_RANKS * Census::bytes_of_a_rank(periods, types.len());
        let at_once = (self.census_bytes / roster_bytes).max(1) * PAGE_RANKS;
        let (mut digest, mut places) = (Digest::default(), Places::default());
        for start in (0..ranks.series.len()).step_by(at_once) {
            let some = start..ranks.series.len().min(start + at_once);
            let mut census = Census::new(periods, some.len(), &types);
            if start == 0 {
                digest = survey.all(self.dictionary, &mut census, self.muster.as_mut())?;
            } else {
                let has_some = |ends: [u32; 2]| {
                    let [first, last] = ends.map(|series| ranks.of[series as usize] as usize);
                    first < some.end && some.start <= last
                };
                let blocks = (0..)
                    .zip(&self.blocks)
                    .filter(|(_, it)| it.bounds.series.into_iter().any(has_some));
                survey.some(some.clone(), blocks.map(|it| it.0).collect(), &mut census)?;
            }
            self.out.put_pages((ranks, start / PAGE_RANKS), &census, &mut places)?;
        }
        Ok((digest, self.out.put_plain(&places)?))
    }

    fn write_lists(&mut self) -> Result<()> {
        let (ranks, parts) = (self.outline.ranks, parts_of(self.index.values));
        let most_rows = self.blocks.iter().map(|block| block.rows).max().unwrap_or(0);
        let mut all = Blocks::new(self.blocks.len(), most_rows);
        let (len, mut used) = (all.stripe_len(), &self.pages_used[..]);
        for (stripe, blocks) in self.blocks.chunks(len).enumerate() {
            let (own, later) = used.split_at(used.partition_point(|it| it.0 / len <= stripe));
            let mut pages: Vec<u32> = own.iter().map(|&(_, page)| page).collect();
            used = later;
            pages.sort_unstable();
            pages.dedup();
            let list = List {
                blocks: blocks.into(),
                extents: self.extents[stripe * len * parts..][..blocks.len() * parts].into(),
                pages: pages.into_iter().map(|page| self.pages.pages[page as usize]).collect(),
            };
            let list = self.out.put(|bytes| list.encode(&mut self.packer, bytes))?;

            let times = blocks.iter().flat_map(|it| [it.bounds.time.first, it.bounds.time.last]);
            let stretches = blocks.iter().flat_map(|block| block.bounds.series);
            let stretches = stretches.map(|ends| ends.map(|series| ranks.of[series as usize]));
            all.stripes.push(Stripe { bounds: Bounds::new(times, stretches, &ranks.series), list });
        }
        let times = all.stripes.iter().flat_map(|it| [it.bounds.time.first, it.bounds.time.last]);
        (self.index.time, self.index.blocks) = (range_of(times), all);
        Ok(())
    }
}

pub(crate) fn empty_index(outline: &Outline, values: usize) -> Index {
    let series = &outline.ranks.series;
    Index {
        layout: outline.layout.clone(),
        grain: outline.grain,
        values,
        time: range_of([]),
        stray: outline.stray,
        rows: 0,
        digest: Digest::default(),
        row_bytes: 0,
        replaced_rows: 0,
        last_replaced: Visibility::ALWAYS,
        last_written: Visibility::ALWAYS,
        stamp_shift: 0,
        paged_rows: 0,
        series_bound: series.iter().max().map_or(0, |id| id + 1),
        groups: outline.ranks.group_count(),
        blocks: Blocks::default(),
        series: Tier { number: 0, ranks: series.len() as u32, periods: outline.periods },
        cohorts: Vec::new(),
        cohort_tags: None,
        tiers: Vec::new(),
        cached: Default::default(),
    }
}
