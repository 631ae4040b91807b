//! Writing a [rollup](crate::rollup) from summaries, some rosters at a time. No row is read.

use trefoil_model::{ColumnType, ErrorKind, Layout, Result};

use super::blocks::Blocks;
use super::lazy::Lazy;
use super::page::{self, PAGE_RANKS};
use super::summary::Survey;
use super::write::{Outline, Output, empty_index};
use super::{Contents, Ranks, Segment, Skimmed};
use crate::cells::Cells;
use crate::directory::{Directory, Kind};
use crate::rollup::Plan;
use crate::rowset::{Life, RowSet, range_of};
use crate::scan::Sieve;
use crate::series::Selection;
use crate::version::Version;

/// The summaries of each column that are added up at once, unless one roster has more.
const AT_ONCE: usize = 1 << 15;

/// Makes the file of a rollup, durably, in a layout's order.
pub fn roll_up(
    directory: &Directory,
    version: &Version,
    layout: &Layout,
    Plan { periods, sources, .. }: &Plan,
) -> Result<Segment> {
    let ranking = version.dictionary.ranking(&layout.order, version.dictionary.len());
    let mut present = vec![false; ranking.len()];
    sources.iter().try_for_each(|it| it.for_each_series(|id| present[id as usize] = true))?;
    let ranks = &Ranks::new(&ranking, |id| present[id as usize]);

    let (periods, horizon) = (*periods, Life::ALWAYS);
    let outline = Outline { layout, stray: false, ranks, periods, block_rows: 0, horizon };
    let (mut index, indexes) = (empty_index(&outline), || sources.iter().map(|it| &it.index));
    index.time = range_of(indexes().flat_map(|it| [it.time.first, it.time.last]));
    for source in indexes() {
        index.rows += source.rows - source.replaced_rows;
        index.last_written = index.last_written.max(source.last_written.max(source.last_replaced));
    }

    let file = directory.claim(Kind::Rollup);
    let mut out = Output::create(&file.path)?;
    let mut tier = out.put_rosters(ranks, periods)?;
    let columns = RowSet::new(&version.table).values;
    let numbers: Vec<Cells> =
        columns.iter().filter(|it| it.ty != ColumnType::Text).cloned().collect();
    let (rosters, mut all_rows) = ((AT_ONCE / PAGE_RANKS / periods.len()).max(1), 0);
    for (first, ids) in (0..).step_by(rosters).zip(ranks.series.chunks(rosters * PAGE_RANKS)) {
        // A place for each of these series in the first period, then in the next.
        let mut rows = vec![0u32; ids.len() * periods.len()];
        let blank = |cells: &Cells| vec![Survey::new(cells.ty); rows.len()];
        let mut surveys: Vec<Vec<Survey>> = columns.iter().map(blank).collect();
        let series = Some(Selection::of(ranks.of.len(), ids.to_vec()));
        let sieve = Sieve { series, ..Sieve::ALL };
        let mut pruner = sieve.pruner(version);
        for source in sources {
            let own = source.index.series.periods;
            let period_of = |at| periods.of(own.time(at).first.max(source.index.time.first));
            let starts: Vec<usize> = (0..own.len()).map(|at| period_of(at) * ids.len()).collect();
            let add = |Skimmed { series, period, rows: more, summaries }: Skimmed| {
                let place =
                    starts[period] + ranks.of[series as usize] as usize - first * PAGE_RANKS;
                all_rows += u64::from(more);
                // One that cannot count a series' rows is kept, lest it be made again, but never used.
                let Some(total) = rows[place].checked_add(more) else {
                    return index.last_written = Life::NEVER;
                };
                rows[place] = total;
                for (cells, summary) in numbers.iter().zip(summaries) {
                    surveys[cells.value][place].add_summary(cells.ty, summary);
                }
            };
            let mut wanted = source.rosters_matching(source.index.series, pruner.ranks_in(source));
            source.skim(source.index.series, &mut wanted, 0..own.len(), &sieve, &numbers, add)?;
        }
        for (roster, start) in (first..).zip((0..ids.len()).step_by(PAGE_RANKS)) {
            for period in 0..periods.len() {
                let start = period * ids.len() + start;
                let places = start..start + index.series.ranks_in(roster);
                let own =
                    columns.iter().zip(&surveys).map(|(it, all)| (it.ty, &all[places.clone()]));
                tier.pages[period * index.series.rosters() + roster] =
                    out.put(|bytes| page::encode(&rows[places.clone()], own, bytes))?;
            }
        }
    }
    if all_rows != index.rows && index.last_written != Life::NEVER {
        let message = format!("{}: summaries do not count the rows", directory.path.display());
        return Err(ErrorKind::Corrupt.error(message));
    }
    index.blocks = Blocks::new(&[], out.put(|bytes| bytes.push(0))?);
    index.contents = Lazy::at(out.put_plain(&Contents { stripes: Vec::new(), tiers: vec![tier] })?);
    out.end(directory, file, index)
}
