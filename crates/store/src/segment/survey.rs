//! Reading a new segment's blocks back from its file, for its digest and its summaries.
//!
//! Both then come from the bytes that queries will read, however those were put together.

use std::ops::Range;
use std::path::Path;

use trefoil_exact::Digest;
use trefoil_model::Result;

use super::census::{Census, Values};
use super::read::Wanted;
use super::{Index, Muster, Ranks, Reader};
use crate::predicate::Predicate;
use crate::rowset::RowSet;
use crate::series::{Dictionary, Selection};

pub struct Survey<'a> {
    pub index: &'a Index,
    pub path: &'a Path,
    pub ranks: &'a Ranks,
    /// No rows, with all the table's values.
    pub rows: RowSet,
}

impl Survey<'_> {
    /// Reads every row, and gives their digest. `census` has the first so many ranks, or all.
    pub fn all(
        &mut self,
        dictionary: &Dictionary,
        census: &mut Census,
        mut muster: Option<&mut Muster>,
    ) -> Result<Digest> {
        let Self { index, ranks, rows, .. } = self;
        let blocks = (0..index.blocks.len() as u32).collect();
        let (mut reader, mut digest) =
            (Reader::open(index, self.path, blocks, rows)?, Digest::default());
        while reader.read_all(index, rows)? {
            digest += rows.digest(dictionary);
            let mut values = Values::new(rows);
            for run in reader.keys().runs.iter().filter(|run| !run.is_replaced) {
                let rank = ranks.of[run.series as usize];
                let of_series = ((rank as usize) < census.ranks()).then_some((&mut *census, rank));
                match (of_series, muster.as_mut().map(|muster| muster.finest(run.series))) {
                    (Some(series), Some(cohort)) => {
                        values.add_run(run.rows(), cohort, Some(series))
                    }
                    (Some(one), None) | (None, Some(one)) => values.add_run(run.rows(), one, None),
                    (None, None) => {}
                }
            }
            rows.clear();
            trefoil_resources::give_way();
        }
        Ok(digest)
    }

    /// Reads the live rows of some ranks again, for a census of just those. `blocks` must include all that have any.
    pub fn some(
        &mut self,
        some: Range<usize>,
        blocks: Vec<u32>,
        census: &mut Census,
    ) -> Result<()> {
        let Self { index, ranks, rows, .. } = self;
        let series = Selection::of(ranks.of.len(), ranks.series[some.clone()].to_vec());
        let predicate = Predicate { series: Some(series), ..Predicate::ALL };
        let mut reader = Reader::open(index, self.path, blocks, rows)?;
        while reader.read_block(
            index,
            &predicate,
            Wanted { replaced: false, visibilities: false },
            rows,
        )? {
            let mut values = Values::new(rows);
            for run in rows.runs() {
                let rank = ranks.of[rows.series[run.start] as usize] - some.start as u32;
                values.add_run(run, (census, rank), None);
            }
            rows.clear();
        }
        Ok(())
    }
}
