//! The outcomes of a filter's [tests](TagTest) on a dictionary.
//!
//! A test of one tag is evaluated on that tag's distinct values, and one of several on each series.
//! A dictionary only grows, so the outcomes are cached, and later queries evaluate only what is new.
//!
//! A test can fail with an error, as a cast of a name to a number does. The dictionary also holds
//! series that a query would never have read, so such a failure is only noted here. It is raised if
//! the series has a row that the rest of the filter selects, which is the same on every replica.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use parking_lot::RwLockReadGuard;
use trefoil_kernels::bitset::BitSet;
use trefoil_model::{ColumnRole, ErrorKind, Filter, Result, Stamp, TagTest};
use trefoil_resources::{Cache, Share};

use super::{Dictionary, Selection, Series};
use crate::View;
use crate::predicate::Predicate;
use crate::read::scan::bug;
use crate::version::Version;

/// So many values or series are evaluated at a time.
const STEP: u32 = 1024;
const ENTRY_BYTES: u64 = 192;

/// By the dictionary's id and the test's digest.
static CACHE: LazyLock<Cache<(u64, u128), Arc<Verdicts>>> = LazyLock::new(|| {
    Cache::new("tag_tests", Share::Dictionaries, Share::Dictionaries.bytes() / 8, 2 * ENTRY_BYTES)
});

/// What one test says of the first `known` codes of its tag, or of the first `known` series.
#[derive(Clone, Default)]
pub(super) struct Verdicts {
    /// Which of the table's tags it reads, if only one.
    pub tag: Option<usize>,
    known: u32,
    passes: BitSet,
    fails: BitSet,
}

/// What to do with the series on which a test fails with an error.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failures {
    Exclude,
    Include,
}

impl Verdicts {
    /// The codes or the series that pass.
    pub fn passing(&self, failures: Failures) -> BitSet {
        let mut passing = self.passes.clone();
        if failures == Failures::Include {
            self.fails.iter().for_each(|failed| passing.insert(failed));
        }
        passing
    }

    pub fn has_failures(&self) -> bool {
        self.fails.iter().next().is_some()
    }

    pub fn fails_on(&self, series: &Series, id: u32) -> bool {
        self.fails.contains(self.tag.map_or(id, |tag| series.code(id, tag)))
    }

    /// Those of a dictionary's codes or series that it has yet to cover.
    fn missing(&self, series: &Series) -> Range<u32> {
        self.known..self.tag.map_or(series.len(), |tag| series.codes_of(tag)) as u32
    }

    /// Evaluates some tags, the first of which is code or series `first`. Failures are found by halving.
    fn judge(&mut self, test: &TagTest, first: u32, tags: &[ArrayRef]) {
        let count = tags[0].len();
        match test.evaluate(tags) {
            Ok(outcomes) => {
                let passing = (first..).zip(&outcomes).filter(|(_, it)| *it == Some(true));
                passing.for_each(|(at, _)| self.passes.insert(at));
            }
            Err(_) if count == 1 => self.fails.insert(first),
            Err(_) => {
                for half in [0..count / 2, count / 2..count] {
                    let tags: Vec<_> =
                        tags.iter().map(|it| it.slice(half.start, half.len())).collect();
                    self.judge(test, first + half.start as u32, &tags);
                }
            }
        }
    }
}

impl Dictionary {
    /// A test's verdicts on all that the dictionary held when this was called.
    pub(super) fn verdicts(&self, test: &TagTest) -> Arc<Verdicts> {
        self.verdicts_up_to(test, u32::MAX).0
    }

    /// The verdicts of some tests, and the contents, of which they cover every series.
    pub(super) fn read_with_verdicts(
        &self,
        tests: &[TagTest],
    ) -> (Vec<Arc<Verdicts>>, RwLockReadGuard<'_, Series>) {
        // The writer is held up only for the series that it has added in between.
        let mut all: Vec<_> = tests.iter().map(|test| self.verdicts(test)).collect();
        let series = self.read();
        for (test, verdicts) in tests.iter().zip(&mut all) {
            let missing = verdicts.missing(&series);
            if !missing.is_empty() {
                let tags = self.tags_for(&series, test, missing.clone());
                Arc::make_mut(verdicts).judge(test, missing.start, &tags);
            }
        }
        (all, series)
    }

    /// Evaluates at most so many more codes or series, and also says whether any are left.
    fn verdicts_up_to(&self, test: &TagTest, most: u32) -> (Arc<Verdicts>, bool) {
        let key = (self.id, test.digest());
        let mut verdicts = CACHE.get(&key).unwrap_or_else(|| {
            let tag = (test.columns().len() == 1).then(|| self.tag_at(test.columns()[0]));
            Arc::new(Verdicts { tag, ..Verdicts::default() })
        });
        let missing = verdicts.missing(&self.read());
        let end = missing.end.min(missing.start.saturating_add(most));
        for first in (missing.start..end).step_by(STEP as usize) {
            let tags = self.tags_for(&self.read(), test, first..end.min(first + STEP));
            Arc::make_mut(&mut verdicts).judge(test, first, &tags);
        }
        if end > missing.start {
            Arc::make_mut(&mut verdicts).known = end;
            CACHE.insert(key, verdicts.clone(), ENTRY_BYTES + u64::from(end) / 4);
        }
        (verdicts, end < missing.end)
    }

    /// The arguments of a test for some codes of its one tag, or else for some series.
    fn tags_for(&self, series: &Series, test: &TagTest, range: Range<u32>) -> Vec<ArrayRef> {
        let column = |&column: &usize| {
            let tag = self.tag_at(column);
            let value = |at: u32| match test.columns().len() {
                1 => &series.tags[tag].values[at as usize],
                _ => series.value(at, tag),
            };
            let array = super::array_of(range.clone().map(value), self.table.columns[column].ty);
            array.expect("a tag fits its column's type")
        };
        test.columns().iter().map(column).collect()
    }

    fn tag_at(&self, column: usize) -> usize {
        match self.table.role(column) {
            ColumnRole::Tag(tag) => tag,
            _ => panic!("a filter tests column {column}, which is not a tag"),
        }
    }
}

impl View {
    /// Does a bounded part of evaluating a filter's tests, and says whether more is left. A scan
    /// would do it all in one step. Nothing is done for a view whose dictionary is not in memory.
    pub fn evaluate_some_tests(&self, filter: &Filter) -> bool {
        if self.0.check_columns(filter.tag_columns()).is_err() {
            return false;
        }
        let is_useful = !filter.tests.is_empty() && self.is_at_hand();
        let Some(Ok(version)) = is_useful.then(|| self.0.awake()) else { return false };
        filter.tests.iter().any(|test| version.dictionary.verdicts_up_to(test, STEP).1)
    }
}

impl Version {
    /// Fails with a test's own error, if it has one for a row that the rest of the filter selects.
    pub(crate) fn check_tests(self: &Arc<Self>, stamp: Stamp, filter: &Filter) -> Result<()> {
        let Some(failing) = Selection::failing(&self.dictionary, filter) else { return Ok(()) };
        let predicate =
            Predicate { stamp, time: filter.time, series: Some(failing), ..Predicate::ALL };
        let all: Vec<usize> = self.table.tags.clone();
        let morsels = View(self.clone()).morsels(predicate, &all)?;
        let Some(rows) = morsels.into_iter().flatten().next().transpose()? else { return Ok(()) };
        for test in &filter.tests {
            let tags = test.columns().iter().map(|&column| self.dictionary.tag_at(column));
            test.evaluate(rows.project(&Vec::from_iter(tags)).map_err(bug)?.columns())?;
        }
        Err(ErrorKind::Internal.error("a test of tags failed once, and then did not"))
    }
}
