//! Describes a replica to the router, from the indexes that are in memory.

use trefoil_model::{Layout, Profile, Result, Stretch, TimeRange};

use crate::segment::{Segment, grain};
use crate::{Options, View};

/// With more stretches than this, all that are of one kind are joined, however far apart they lie.
const MAX_STRETCHES: usize = 24;
/// About what a row takes in a new file.
const ROW_BYTES: f64 = 1.0;

impl View {
    /// Reads no file, except the dictionary of a replica that is dormant and `must_count_tags`.
    pub fn profile(&self, must_count_tags: bool) -> Result<Profile> {
        let awake = (must_count_tags || self.is_at_hand()).then(|| self.0.awake()).transpose()?;
        let cardinalities = awake.map(|version| version.dictionary.cardinalities());
        let (mut orders, mut files) = (vec![self.0.order.to_vec()], Vec::new());
        for segment in self.0.segments.iter().map(|it| &*it.data).filter(|it| it.index.rows > 0) {
            let order = &segment.index.layout.order;
            if !orders.contains(order) {
                orders.push(order.clone());
            }
            files.push(of_segment(segment, orders.iter().position(|it| it == order).unwrap_or(0)));
        }
        files.sort_by_key(|it| (kind(it), it.time.first));
        let mut stretches = joined(files, follows);
        if stretches.len() > MAX_STRETCHES {
            stretches = joined(stretches, |_, _| true);
        }
        stretches.extend(self.of_memtable(cardinalities.as_ref().map_or(1.0, |it| it.series)));
        let (last_write, read_wait) = (self.last_write(), None);
        Ok(Profile { last_write, orders, stretches, cardinalities, read_wait })
    }

    /// The files that the memtable will become. Late rows are counted apart, lest they stretch the time of the rest.
    fn of_memtable(&self, series: f64) -> Vec<Stretch> {
        let chunks = self.0.memtable.iter().map(|it| (it.time, it.data.len() as f64));
        let mut chunks = Vec::from_iter(chunks.filter(|(time, _)| !time.is_empty()));
        chunks.sort_unstable_by_key(|(time, _)| time.first);
        let (few, mut passed) = (chunks.iter().map(|it| it.1).sum::<f64>() / 32.0, 0.0);
        let is_late = |&&(_, rows): &&(TimeRange, f64)| {
            passed += rows;
            passed < few
        };
        let (late, usual) = chunks.split_at(chunks.iter().take_while(is_late).count());
        let (table, block_rows) = (&self.0.table, Options::default().block_rows);
        let declared =
            table.layouts.iter().find(|it| *it.order == *self.0.order).and_then(|it| it.grain);
        let layout = Layout { name: String::new(), order: self.0.order.to_vec(), grain: declared };
        let file = |chunks: &[(TimeRange, f64)]| {
            let time = chunks.iter().map(|it| it.0).reduce(hull)?;
            let rows: f64 = chunks.iter().map(|it| it.1).sum();
            let file_series = series.min(rows);
            let contents = grain::Contents {
                time,
                rows: rows as u64,
                series: file_series as usize,
                block_rows,
                are_read_narrowly: false,
            };
            Some(Stretch {
                time,
                grain: grain::choose(table, &layout, contents),
                files: 1.0,
                file_span: time.length(),
                file_series,
                rows,
                blocks: (rows / block_rows as f64).ceil(),
                bytes: rows * ROW_BYTES,
                ..Stretch::default()
            })
        };
        [late, usual].into_iter().filter_map(file).collect()
    }
}

fn of_segment(segment: &Segment, order: usize) -> Stretch {
    let index = &segment.index;
    let tier = |at: usize| index.cohorts.iter().rev().nth(at);
    Stretch {
        order,
        time: index.time,
        grain: index.grain.max(1),
        files: 1.0,
        file_span: index.time.length(),
        file_series: index.series.ranks.into(),
        rows: index.rows as f64,
        blocks: index.blocks.len() as f64,
        bytes: segment.index_extent.offset as f64,
        paged: index.paged_rows as f64 / index.rows as f64,
        series_period: index.series.periods.length(),
        cohort_periods: std::array::from_fn(|at| tier(at).map_or(0, |it| it.periods.length())),
        file_cohorts: tier(0).map_or(0.0, |it| it.ranks.into()),
    }
}

/// Only files of one kind are joined: those of one order and grain, and of about the same length and size.
fn kind(it: &Stretch) -> (usize, i64, [i32; 2]) {
    (it.order, it.grain, [it.file_span, it.rows / it.files].map(|it| (it.log2() / 2.0) as i32))
}

/// Whether two stretches leave no gap that is longer than one of their files.
fn follows(earlier: &Stretch, later: &Stretch) -> bool {
    later.time.first as f64 - earlier.time.last as f64 <= earlier.file_span
}

fn joined(mut all: Vec<Stretch>, may_join: fn(&Stretch, &Stretch) -> bool) -> Vec<Stretch> {
    all.dedup_by(|next, kept| {
        let joins = kind(kept) == kind(next) && may_join(kept, next);
        let files = kept.files + next.files;
        let mean =
            |of: fn(&Stretch) -> f64| (of(kept) * kept.files + of(next) * next.files) / files;
        if joins {
            *kept = Stretch {
                time: hull(kept.time, next.time),
                files,
                file_span: mean(|it| it.file_span),
                file_series: mean(|it| it.file_series),
                paged: mean(|it| it.paged),
                file_cohorts: mean(|it| it.file_cohorts),
                rows: kept.rows + next.rows,
                blocks: kept.blocks + next.blocks,
                bytes: kept.bytes + next.bytes,
                ..*next
            };
        }
        joins
    });
    all
}

fn hull(one: TimeRange, other: TimeRange) -> TimeRange {
    TimeRange { first: one.first.min(other.first), last: one.last.max(other.last) }
}
