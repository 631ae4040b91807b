//! An aggregate as a replica is asked for it: a condition, keys and measures, without its window.
//!
//! Its parts are sorted by what they depend on, because that decides how often they are worked out.
//! What depends only on tags is worked out once for each series, what depends only on time once for
//! each bucket, and the rest for each row. Anything that the store cannot compute by itself is a
//! [`Formula`], which the SQL layer encodes and runs for it.
//!
//! Equal groupings give equal answers, so a grouping is also the key under which tiles are cached.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Column, ColumnType, ShardKey, Table, TimeRange};

/// The type of a sum of `bigint`s, which no number of rows can overflow.
pub const WHOLE_NUMBER: DataType = DataType::Decimal128(38, 0);

/// Groups the rows that pass a condition, and measures each group.
///
/// Its answer has the start of the bucket if there is a grid, the tags, the row keys and the measures.
/// Where `tag_keys` or `time_keys` join several groups, it has the bucket and tags of one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grouping {
    /// What a row must pass, besides the filter on time and tags.
    pub condition: Condition,
    /// The tags to group by, as positions in the table.
    pub tags: Vec<usize>,
    /// Formulas of those tags. If there are any, groups that agree in all of them are one.
    pub tag_keys: Vec<usize>,
    /// The buckets of time to group by.
    pub grid: Option<Grid>,
    /// Formulas of the time, each of which changes at most once within a bucket. If there are any,
    /// buckets that agree in all of them are one. If one does change, the grouping is declined.
    pub time_keys: Vec<usize>,
    /// Formulas of any columns, to group by as well.
    pub row_keys: Vec<usize>,
    /// What to find for each group. With none, the answer is just the groups that have rows.
    pub measures: Vec<Measure>,
    /// The conditions that measures name. There are at most [`Self::MAX_CONDITIONS`].
    pub conditions: Vec<Condition>,
    /// The formulas that all the other fields name, by their positions here.
    pub formulas: Vec<Formula>,
    /// The constants that formulas and limits name, by their positions here.
    pub constants: Vec<Constant>,
    /// Stretches of each series' time, which are told apart or are all that is wanted.
    pub spans: Option<Arc<Spans>>,
    /// An aggregate of its groups. If there is one, the answer is that one's.
    pub outer: Option<Arc<Outer>>,
}

/// A double that is the same throughout a series, as its rated power is, or throughout each of its buckets, as a price is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Constant {
    /// A formula of tags, and of the time if there is a grid.
    pub formula: usize,
    /// It changes at most once within one of these buckets. If it does, the grouping is declined.
    pub grid: Option<Grid>,
}

/// Some stretches of time for each of some sets of series, such as those during which each machine had a fault.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spans {
    /// A formula of tags that gives the number of a series' set, if it has one.
    pub owner: usize,
    /// Each span's set and time. They are in that order, and those of one set are apart.
    pub all: Vec<(u32, TimeRange)>,
    /// The row key, if any, that is given the start of a row's span in place of its time, and a null outside of all.
    pub key: Option<usize>,
    /// The rows that count.
    pub wanted: SpanRows,
}

/// Some rows, by where they lie among their series' [`Spans`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SpanRows {
    /// Wherever they lie.
    All,
    /// Those in any span.
    Inside,
    /// Those in none.
    Outside,
}

/// An aggregate over the groups of a chart, such as the sum over turbines of their means.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outer {
    /// A grouping of the rows of its [`table`](Self::table), which are the inner groups.
    pub grouping: Arc<Grouping>,
    /// The type of each inner measure.
    pub types: Vec<ColumnType>,
    /// The inner groups that have rows in several partitions of a window, in order. Each is a hash of the
    /// window and the tags. No replica can finish those.
    pub shared: Vec<ShardKey>,
    /// Whether the replicas are only to say which groups they have.
    pub is_census: bool,
}

impl Outer {
    /// The table of the rows, with a further column for each inner measure.
    pub fn table(&self, rows: &Table) -> Table {
        let mut table = rows.clone();
        for (at, &ty) in self.types.iter().enumerate() {
            table.values.push(table.columns.len());
            table.columns.push(Column { name: Grouping::measure_name(at), ty });
        }
        table
    }

    /// Whether it can be worked out from the `inner` groups one at a time. It must keep their buckets or
    /// drop them, and may keep some of their tags. All else that it reads must be their measures.
    pub fn fits(&self, rows: &Table, inner: &Grouping) -> bool {
        use Function::{Distinct, First, Last};
        let outer = &*self.grouping;
        let measures = rows.columns.len()..rows.columns.len() + inner.measures.len();
        let reads_measures = |at: usize| {
            outer
                .formulas
                .get(at)
                .is_some_and(|it| it.columns.iter().all(|it| measures.contains(it)))
        };
        let is_folded = |measure: &Measure| match measure.of {
            _ if matches!(measure.function, First | Last | Distinct) => false,
            Operand::Row => true,
            Operand::Column(column) => measures.contains(&column),
            Operand::Formula(at) => reads_measures(at),
        };
        let is_tested = |it: &Condition| {
            it.on_tags.is_none() && !it.tests_values() && it.on_rows.is_none_or(reads_measures)
        };
        let has_plain_keys = |it: &Grouping| it.time_keys.is_empty() && it.row_keys.is_empty();
        inner.grid.is_some()
            && (outer.grid.is_none() || outer.grid == inner.grid)
            && [inner, outer].into_iter().all(has_plain_keys)
            && inner.tag_keys.is_empty()
            && outer.tags.iter().all(|tag| inner.tags.contains(tag))
            && outer.measures.iter().all(is_folded)
            && outer.all_conditions().all(is_tested)
            && outer.outer.is_none()
            && self.types.len() == inner.measures.len()
    }
}

impl Grouping {
    /// The most conditions that the measures of one grouping may have.
    pub const MAX_CONDITIONS: usize = 63;

    /// The name of a measure's column. It starts with an invisible character, as no table's would.
    pub fn measure_name(at: usize) -> String {
        format!("\u{2063}measure {at}")
    }

    /// The grouping whose columns its answer has: the outer one, or else itself.
    pub fn answer(&self) -> &Self {
        self.outer.as_ref().map_or(self, |outer| &outer.grouping)
    }

    /// The same grouping, without any outer one.
    pub fn inner(&self) -> Self {
        Self { outer: None, ..self.clone() }
    }

    /// What stays the same of it while the events behind its spans begin and end. That is only good for a key.
    pub fn without_listed_spans(&self) -> Cow<'_, Self> {
        let Some(&Spans { owner, key, wanted, .. }) = self.spans.as_deref() else {
            return Cow::Borrowed(self);
        };
        let spans = Some(Arc::new(Spans { owner, all: Vec::new(), key, wanted }));
        let mut lasting = Self { spans, ..self.clone() };
        if let Some(owner) = lasting.formulas.get_mut(owner) {
            (owner.code, owner.text) = Default::default();
        }
        Cow::Owned(lasting)
    }

    /// Its own condition, and then those of its measures.
    pub fn all_conditions(&self) -> impl Iterator<Item = &Condition> + Clone {
        [&self.condition].into_iter().chain(&self.conditions)
    }

    /// The positions in the table of all the columns that it reads. One may come more than once.
    pub fn columns(&self) -> impl Iterator<Item = usize> + '_ {
        let operand =
            |it: &Measure| if let Operand::Column(column) = it.of { Some(column) } else { None };
        let in_sets = self.all_conditions().flat_map(Condition::columns_tested);
        let in_formulas = self.formulas.iter().flat_map(|it| &it.columns).chain(&self.tags);
        in_formulas.copied().chain(in_sets).chain(self.measures.iter().filter_map(operand))
    }

    /// Whether a count, a sum, a least and a greatest value can tell all that it asks about a series,
    /// provided that the last two settle its conditions on values.
    pub fn fits_summaries(&self) -> bool {
        self.fits_summaries_but_for_ends() && !self.has_ends()
    }

    /// Whether the latest rows of each group are all that it needs, and the groups are known beforehand.
    pub fn needs_only_latest(&self) -> bool {
        let is_latest = |function| {
            matches!(function, Function::Last | Function::Call { needs_only_latest: true })
        };
        self.measures.iter().all(|measure| is_latest(measure.function) && measure.only.is_none())
            && self.grid.is_none()
            && self.row_keys.is_empty()
            && self.spans.is_none()
    }

    /// Whether the formula at this position is the [key](Spans::key) of its spans.
    pub fn is_span_key(&self, formula: usize) -> bool {
        self.spans.as_ref().is_some_and(|it| it.key == Some(formula))
    }

    /// Whether it asks for a first or a last value. Summaries tell only which period holds that.
    pub fn has_ends(&self) -> bool {
        self.measures.iter().any(|it| matches!(it.function, Function::First | Function::Last))
    }

    /// Whether summaries can tell all else that it asks.
    pub fn fits_summaries_but_for_ends(&self) -> bool {
        let fits = |measure: &Measure| match measure.function {
            Function::First | Function::Last => true,
            _ => !matches!(measure.of, Operand::Formula(_)),
        };
        self.row_keys.iter().all(|&key| self.is_span_key(key))
            && self.measures.iter().all(fits)
            && self.all_conditions().all(|condition| condition.on_rows.is_none())
    }
}

/// Buckets of time of one width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// In microseconds, and positive.
    pub width: i64,
    /// A time at which a bucket begins.
    pub origin: i64,
}

impl Grid {
    /// The bucket that holds `time`, as far as times can be counted.
    pub fn bucket(self, time: i64) -> TimeRange {
        let before = time.rem_euclid(self.width) - self.origin.rem_euclid(self.width);
        let before = before.rem_euclid(self.width);
        TimeRange {
            first: time.saturating_sub(before),
            last: time.saturating_add(self.width - 1 - before),
        }
    }

    /// The time of the buckets that lie wholly within a range.
    pub fn whole_buckets(self, time: TimeRange) -> TimeRange {
        const NOTHING: TimeRange = TimeRange { first: 0, last: -1 };
        // No row has a time near the ends of the integers, where buckets are cut short.
        let time = time.intersect(TimeRange { first: i64::MIN / 2, last: i64::MAX / 2 });
        if time.is_empty() {
            return NOTHING;
        }
        let (first, last) =
            (self.bucket(time.first - 1).last + 1, self.bucket(time.last + 1).first - 1);
        if first > last { NOTHING } else { TimeRange { first, last } }
    }
}

/// An aggregate function of one operand, over the rows of a group that pass a condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Measure {
    /// What is found.
    pub function: Function,
    /// What it is found of. It is worked out only for the rows that pass.
    pub of: Operand,
    /// Which of [`Grouping::conditions`] a row must pass, as in SQL's `FILTER`.
    pub only: Option<usize>,
}

impl Measure {
    /// `count(*)`.
    pub const ROWS: Self = Self { function: Function::Count, of: Operand::Row, only: None };

    /// A function of the column at this position in the table, over all of a group's rows.
    pub fn of(function: Function, column: usize) -> Self {
        Self { function, of: Operand::Column(column), only: None }
    }
}

/// What a [`Measure`] finds. Unless it says otherwise, its operand is a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// `count`.
    Count,
    /// `sum`.
    Sum,
    /// `avg`.
    Mean,
    /// `sum`, where a row that fails the measure's condition counts as zero.
    SumElseZero,
    /// The same for `avg`.
    MeanElseZero,
    /// The count and the unrounded sum, as bytes, to be added to others later.
    PartOfSum,
    /// `min`.
    Min,
    /// `max`.
    Max,
    /// `first(operand, time)`. Of the time column, that is `min(time)`.
    First,
    /// `last(operand, time)`. Of the time column, that is `max(time)`.
    Last,
    /// `count(DISTINCT operand)`, of a tag.
    Distinct,
    /// Any other aggregate. Its operand is a formula that holds the whole call.
    Call {
        /// Whether its result is that for the group's rows of the latest time alone.
        needs_only_latest: bool,
    },
}

/// What a [`Measure`] is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Operand {
    /// The row itself, as in `count(*)`.
    Row,
    /// The column at this position in the table.
    Column(usize),
    /// The formula at this position in [`Grouping::formulas`].
    Formula(usize),
}

/// A row passes if it passes each part. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Condition {
    /// A formula of tags that must be true.
    pub on_tags: Option<usize>,
    /// Sets that values must be in.
    pub on_values: Vec<ValueSet>,
    /// Limits that values must keep.
    pub on_limits: Vec<Limit>,
    /// A formula that must be true. It is worked out only for the rows that pass the other parts.
    pub on_rows: Option<usize>,
}

impl Condition {
    /// The positions in the table of the columns that its sets and limits are of.
    pub fn columns_tested(&self) -> impl Iterator<Item = usize> {
        let limited = self.on_limits.iter().map(|limit| limit.column);
        self.on_values.iter().map(|set| set.column).chain(limited)
    }

    /// Whether it has any sets or limits.
    pub fn tests_values(&self) -> bool {
        self.columns_tested().next().is_some()
    }
}

/// Compares a column of floats with one of [`Grouping::constants`]. A null on either side fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limit {
    /// The column's position in the table.
    pub column: usize,
    /// The constant's position.
    pub constant: usize,
    /// Whether values must be below it, and not above.
    pub is_upper: bool,
    /// Whether a value that equals it fails.
    pub is_strict: bool,
}

/// Some of the values that a numeric column can have. Null is never among them.
///
/// A series' least and greatest value in a period often show that all its rows are in a set, or none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueSet {
    /// The column's position in the table.
    pub column: usize,
    /// The least and the greatest key of each range, as in a [`ValueRange`](crate::ValueRange). The ranges are in
    /// order, and do not meet.
    pub keys: Vec<[i64; 2]>,
}

/// A deterministic expression, or a call of an aggregate function, in the SQL layer's encoding.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Formula {
    /// The columns that it reads, as positions in the table.
    pub columns: Vec<usize>,
    /// The [constants](Grouping::constants) that it reads, which it is given after those.
    pub constants: Vec<usize>,
    /// The encoding. It holds no name that the query chose.
    pub code: Bytes,
    /// The time zone in which its functions are found.
    pub zone: Arc<str>,
    /// As `EXPLAIN` shows it.
    pub text: Arc<str>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_holds_its_time_wherever_the_origin_is() {
        for (width, origin, time, expected) in [
            (10, 0, 25, (20, 29)),
            (10, 0, -1, (-10, -1)),
            (10, 1003, 22, (13, 22)),
            (10, -7, 23, (23, 32)),
            (i64::MAX, i64::MIN, 5, (-1, i64::MAX - 2)),
            (10, 0, i64::MAX, (i64::MAX - 7, i64::MAX)),
        ] {
            let bucket = Grid { width, origin }.bucket(time);
            assert_eq!((bucket.first, bucket.last), expected);
        }
    }
}
