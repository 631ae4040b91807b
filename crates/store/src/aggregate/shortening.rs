//! What a replica may leave out of its totals, if the asker knows that no other partition has its values of some tag.

use std::cmp::Ordering;

use arrow::array::AsArray;
use arrow::datatypes::{Float64Type, Int64Type};
use serde::{Deserialize, Serialize};
use trefoil_exact::{canonical, rank};

use super::finish;
use super::groups::Groups;
use super::partial::Partial;
use super::question::Question;
use super::sheet::Column;
use super::totals::Totals;

/// The ways in which totals are made shorter. They suit only a grouping that has no outer one, and whose groups
/// no formula joins. The default has none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Shortening {
    /// The only groups that are wanted. Each group must lie in one partition, and be of tags alone.
    pub best: Option<Best>,
    /// Whether the distinct values of tags are only counted. Each must lie in one partition.
    pub counts_members: bool,
}

/// The first groups of a ranking. Others may be sent too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Best {
    /// How many.
    pub groups: usize,
    /// The position of the measure that ranks them, in SQL's order.
    pub measure: usize,
    /// Whether the greatest come first.
    pub is_descending: bool,
    /// Whether those without a value do.
    pub nulls_first: bool,
    /// Whether ties go by all the tags, in ascending order.
    pub then_by_tags: bool,
}

impl Best {
    /// Those of some cells that may be among them, unless that cannot be told or leaves out none.
    pub(super) fn of(
        self,
        cells: &[usize],
        partial: &Partial,
        question: &Question,
        groups: &Groups,
    ) -> Option<Vec<usize>> {
        let Question { version, aggregate, parts, .. } = question;
        let measure = *question.grouping().measures.get(self.measure)?;
        let last = self.groups.checked_sub(1).filter(|_| self.groups < cells.len())?;
        let values =
            finish::measure(&version.table, aggregate, (parts, measure), &partial.sheet, cells)
                .ok()?;
        let key = |value: Option<i64>| {
            (
                value.is_some() == self.nulls_first,
                value.map(|it| it ^ -i64::from(self.is_descending)),
            )
        };
        let keys: Vec<_> = match values.as_primitive_opt::<Float64Type>() {
            Some(floats) => floats.iter().map(|it| key(it.map(|it| rank(canonical(it))))).collect(),
            None => values.as_primitive_opt::<Int64Type>()?.iter().map(key).collect(),
        };
        let worst = *keys.clone().select_nth_unstable(last).1;
        let [mut best, mut tied] = [Ordering::Less, Ordering::Equal].map(|wanted| {
            Vec::from_iter(
                cells.iter().zip(&keys).filter(|it| it.1.cmp(&worst) == wanted).map(|it| *it.0),
            )
        });
        let room = self.groups - best.len();
        if self.then_by_tags && room < tied.len() {
            let names =
                groups.names_of(version, tied.iter().map(|&cell| partial.describe(cell).1 as u32));
            let mut named = Vec::from_iter(names.iter().zip(tied));
            tied = named.select_nth_unstable(room).0.iter().map(|it| it.1).collect();
        }
        best.extend(tied);
        Some(best)
    }
}

impl Totals {
    /// The same, with counts in place of sets of members if that is asked for.
    pub fn shortened(mut self, shortening: Shortening) -> Self {
        let Some(cells) = self.cells.as_mut().filter(|_| shortening.counts_members) else {
            return self;
        };
        cells.members.clear();
        for column in &mut cells.sheet.columns {
            if let Column::Members(sets) = column {
                *column = Column::Counts(sets.iter().map(|set| set.count()).collect());
            }
        }
        self
    }
}
