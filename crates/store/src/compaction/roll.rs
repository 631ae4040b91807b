//! Writing a [rollup](super::rollup) from summaries, some rosters at a time.

use std::sync::Arc;

use trefoil_model::{ColumnType, ErrorKind, Result, Table};

use super::rollup::Plan;
use crate::Arrangement;
use crate::files::directory::{Directory, Kind};
use crate::predicate::Predicate;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::{RowSet, Visibility, range_of};
use crate::segment::census::{Census, Values};
use crate::segment::output::Output;
use crate::segment::page::PAGE_RANKS;
use crate::segment::write::{Outline, empty_index};
use crate::segment::{Muster, Places, Ranks, Reader, Segment, Skimmed};
use crate::series::Selection;
use crate::value_column::ValueColumn;
use crate::version::Version;

/// The summaries that are added up at once, of each column and of all, unless one roster has more.
const AT_ONCE: usize = 1 << 15;
const ALL_AT_ONCE: usize = 1 << 19;
/// Rows are read for the tiers of cohorts only from segments that have at most this share of them all.
const STRAYS_SHARE: u64 = 16;

/// Makes the file of a rollup, durably, in a layout's order.
pub fn roll_up(
    directory: &Directory,
    version: &Version,
    Arrangement { layout, cohort_tags }: &Arrangement,
    Plan { periods, cohort_periods, sources, .. }: &Plan,
) -> Result<Segment> {
    let ranking = version.dictionary.ranking(&layout.order, version.dictionary.len());
    let mut present = vec![false; ranking.len()];
    sources.iter().try_for_each(|it| it.for_each_series(|id| present[id as usize] = true))?;
    let ranks = &Ranks::new(&ranking, |id| present[id as usize]);

    let (periods, horizon) = (*periods, Visibility::ALWAYS);
    let (grain, block_rows, stray) = (0, 0, false);
    let outline =
        Outline { layout, grain, stray, ranks, periods, block_rows, horizon, paging: None };
    let mut index = empty_index(&outline, version.table.values.len());
    let indexes = || sources.iter().map(|it| &it.index);
    index.time = range_of(indexes().flat_map(|it| [it.time.first, it.time.last]));
    for source in indexes() {
        index.rows += source.rows - source.replaced_rows;
        index.last_written = index.last_written.max(source.last_written.max(source.last_replaced));
    }

    let file = directory.claim(Kind::Rollup);
    let mut out = Output::create(&file.path)?;
    let mut tier = Places::default();
    let columns = RowSet::new(&version.table).values;
    let types: Vec<ColumnType> = columns.iter().map(|cells| cells.ty).collect();
    let numbers: Vec<ValueColumn> =
        columns.iter().filter(|it| it.ty != ColumnType::Text).cloned().collect();
    let at_once = AT_ONCE.min(ALL_AT_ONCE / numbers.len().max(1));
    let (rosters, mut all_rows) = ((at_once / PAGE_RANKS / periods.len()).max(1), 0);
    for (first, ids) in (0..).step_by(rosters).zip(ranks.series.chunks(rosters * PAGE_RANKS)) {
        let mut census = Census::new(periods, ids.len(), &types);
        let series = Some(Selection::of(ranks.of.len(), ids.to_vec()));
        let predicate = Predicate { series, ..Predicate::ALL };
        let mut pruner = predicate.pruner(version);
        for source in sources {
            let own = source.index.series.periods;
            let period_of = |at| periods.of(own.time(at).first.max(source.index.time.first));
            let new_periods: Vec<usize> = (0..own.len()).map(period_of).collect();
            let add = |Skimmed { series, period, rows, summaries }: Skimmed| {
                let rank = ranks.of[series as usize] as usize - first * PAGE_RANKS;
                all_rows += u64::from(rows);
                // One that cannot count a series' rows is kept, lest it be made again, but never used.
                if census
                    .add_summaries((rank, new_periods[period]), rows, summaries.iter())
                    .is_none()
                {
                    index.last_written = Visibility::NEVER;
                }
            };
            let mut wanted = source.rosters_matching(source.index.series, pruner.ranks_in(source));
            source.skim(
                source.index.series,
                &mut wanted,
                0..own.len(),
                &predicate,
                &numbers,
                add,
            )?;
        }
        out.put_pages((ranks, first), &census, &mut tier)?;
    }
    if all_rows != index.rows && index.last_written != Visibility::NEVER {
        let message = format!("{}: summaries do not count the rows", directory.path.display());
        return Err(ErrorKind::Corrupt.error(message));
    }
    index.tiers.push(out.put_plain(&tier)?);

    let (dictionary, held) = (&*version.dictionary, (index.time, index.rows));
    let muster = Muster::new(
        (dictionary, &ranking, *cohort_tags),
        &ranks.series,
        held,
        (&types, cohort_periods),
    );
    if let Some(mut muster) = muster
        && add_cohorts(&mut muster, (&version.table, sources), (&columns, &numbers), index.rows)?
    {
        out.put_cohorts(Some(muster), &mut index)?;
    }
    out.end(directory, file, index)
}

/// Adds up the sources by cohorts, and says whether that gave all of so many `rows`. Each source
/// gives its coarsest summaries that are fine enough. A few strays may have none, and give their rows.
fn add_cohorts(
    muster: &mut Muster,
    (table, sources): (&Table, &[Arc<Segment>]),
    (columns, numbers): (&[ValueColumn], &[ValueColumn]),
    rows: u64,
) -> Result<bool> {
    let (periods, mut counted) = (muster.periods(), 0);
    for source in sources {
        let index = &source.index;
        let are_alike = index.cohort_tags(table) == muster.tags;
        let mut tiers = index.cohorts.iter().filter(|_| are_alike).chain([&index.series]);
        if let Some(&tier) = tiers.find(|it| it.periods.nest_in(periods.length(), index.time)) {
            let add = |Skimmed { series, period, rows, summaries }: Skimmed| {
                let period = periods.of(tier.periods.time(period).first.max(index.time.first));
                let (census, rank) = muster.finest(series);
                let added = census.add_summaries((rank as usize, period), rows, summaries.iter());
                counted += added.map_or(0, |()| u64::from(rows));
            };
            let mut rosters = source.rosters_matching(tier, None);
            source.skim(
                tier,
                &mut rosters,
                0..tier.periods.len(),
                &Predicate::ALL,
                numbers,
                add,
            )?;
        } else if index.rows <= (rows / STRAYS_SHARE).min(u32::MAX.into()) {
            let (blocks, mut some) = (0..index.blocks.len() as u32, RowSet::of(columns.into()));
            let mut reader = Reader::open(index, &source.file.path, blocks.collect(), &some)?;
            let as_written = WithReplacements::with(Arc::clone(source), Replacements::default());
            while reader.read(&as_written, &Predicate::ALL, &mut some)? {
                let mut values = Values::new(&some);
                for run in some.runs() {
                    let cohort = muster.finest(some.series[run.start]);
                    values.add_run(run, cohort, None);
                }
                counted += some.len() as u64;
                some.clear();
            }
        }
    }
    Ok(counted == rows)
}
