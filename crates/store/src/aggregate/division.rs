//! Divides totals that have large states, so that several threads can merge or finish them.

use foldhash::HashMap;

use super::Aggregate;
use super::names::Names;
use super::sheet::Column;
use super::totals::{Cells, Totals};

/// A division has at least so many bytes of states, which take about two milliseconds.
const LEAST_BYTES: usize = 512 << 10;

impl Totals {
    /// The bytes of the states of its calls.
    pub fn call_bytes(&self) -> usize {
        self.cells.as_ref().map_or(0, |it| (0..it.keys.len()).map(|at| it.call_bytes(at)).sum())
    }

    /// At least one and at most so many others, which have each of its cells once. Their answers follow one another.
    pub fn divided(mut self, aggregate: &Aggregate, most: usize) -> Vec<Self> {
        let grouping = &aggregate.answer().grouping;
        // Such keys join cells of different names or buckets, as loose groups do.
        let are_apart =
            grouping.tag_keys.is_empty() && grouping.time_keys.is_empty() && self.loose.is_none();
        let bytes = self.call_bytes();
        let count = most.min(bytes / LEAST_BYTES);
        let Some(cells) = self.cells.take_if(|_| are_apart && count > 1) else { return vec![self] };
        let (each, mut passed) = (bytes / count + 1, 0);
        let division = |cell: usize| {
            let own = cells.call_bytes(cell);
            passed += own;
            ((passed - own) / each, cell)
        };
        let order = Vec::from_iter(cells.order().into_iter().map(division));
        let totals = |some: &[(usize, usize)]| Self {
            cells: Some(cells.select(some.iter().map(|it| it.1)).into()),
            ..std::mem::take(&mut self)
        };
        order.chunk_by(|a, b| a.0 == b.0).map(totals).collect()
    }
}

impl Cells {
    fn call_bytes(&self, cell: usize) -> usize {
        let bytes = |column: &Column| match column {
            Column::Calls(_, states) => states[cell].heap_bytes(),
            _ => 0,
        };
        self.sheet.columns.iter().map(bytes).sum()
    }

    fn select(&self, cells: impl Iterator<Item = usize> + Clone) -> Self {
        let (mut names, mut numbers) = (Names::default(), HashMap::default());
        let key = |cell: usize| {
            let (bucket, group) = self.keys[cell];
            let number = numbers.entry(group).or_insert_with(|| {
                names.push(self.names.get(group));
                names.len() as u32 - 1
            });
            (bucket, *number)
        };
        let keys = cells.clone().map(key).collect();
        Self { names, keys, sheet: self.sheet.select(cells), members: self.members.clone() }
    }
}
