//! Merges the tiles of a ranking in two passes.
//!
//! A ranking of thousands of groups keeps a few, by one measure. So only that measure's columns are merged for
//! all groups. The other measures, which may be sketches, are merged for the [best](Best) alone.

use std::sync::Arc;

use trefoil_model::TimeRange;

use super::groups::Groups;
use super::partial::{Partial, Slab};
use super::parts::Part;
use super::question::Question;
use super::shortening::Best;

/// The second pass is worth making only if at most one group in so many is kept.
const KEPT_SHARE: usize = 3;

/// For each of a question's parts, whether it is wanted.
pub type Columns = Arc<[bool]>;

pub struct Ranking {
    best: Best,
    /// Those of the first pass.
    pub columns: Columns,
}

impl Ranking {
    /// That of a question with so many groups, if the first pass would leave out any column.
    pub fn of(question: &Question, groups: usize) -> Option<Self> {
        let (Question { version, aggregate, parts, .. }, grouping) =
            (question, question.grouping());
        let best = aggregate.shortening.best.filter(|it| it.groups <= groups / KEPT_SHARE)?;
        (grouping.grid.is_none() && grouping.row_keys.is_empty()).then_some(())?;
        let measure = *grouping.measures.get(best.measure)?;
        let needed = Part::needed_by(&version.table, aggregate, measure).ok()?;
        let columns = Columns::from_iter(parts.iter().map(|part| needed.contains(part)));
        columns.contains(&false).then_some(Self { best, columns })
    }

    /// Leaves rows only in the best cells of `all`, which has had the first pass, and gives those every column. The
    /// window is made up of some `slabs`, and of the `edges` among the intervals that were `read`.
    pub fn complete(
        &self,
        all: &mut Partial,
        slabs: &[Arc<Slab>],
        (edges, read): (&[TimeRange], &Partial),
        (question, groups): (&Question, &Groups),
    ) {
        let cells = all.occupied();
        let cells = self.best.of(&cells, all, question, groups).unwrap_or(cells);
        all.sheet.rows.fill(0);
        cells.iter().for_each(|&cell| all.sheet.clear(cell));
        let best = Vec::from_iter(cells.iter().map(|&cell| cell as u32));
        slabs.iter().for_each(|slab| all.add_groups_of(slab, &best, None));
        for edge in edges {
            let first = read.interval_at(edge.first) * read.groups;
            all.sheet.merge(cells.iter().map(|&cell| (cell, first + cell)), &read.sheet);
        }
    }
}
