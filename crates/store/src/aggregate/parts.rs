//! The states that a grouping's measures are worked out from.
//!
//! Measures share what they can: `avg(value)` and `sum(value)` need the same count and the same sum.

use trefoil_model::{
    ColumnRole, ColumnType, Condition, ErrorKind, Function, Grouping, Measure, Operand, Result,
    Table,
};

use super::formulas::Aggregate;

/// One state to keep for each cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which of the grouping's conditions its rows must pass.
    pub only: Option<usize>,
    pub of: Operand,
    pub kind: Kind,
    /// That of the operand, unless that is a row or a call.
    pub ty: ColumnType,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Count,
    Sum,
    Least,
    Greatest,
    First,
    Last,
    /// The distinct values of a tag.
    Members,
    /// The states of any other aggregate function, which is the formula at this position.
    Call(usize),
}

impl Kind {
    /// Whether a row may be added to it any number of times.
    pub fn ignores_repeats(self) -> bool {
        matches!(self, Self::Least | Self::Greatest | Self::First | Self::Last)
    }
}

impl Part {
    /// What a measure is worked out from. A plain `count(*)` needs nothing, since each cell counts
    /// its rows. One that is null without values needs their count, which comes first.
    pub fn needed_by(table: &Table, aggregate: &Aggregate, measure: Measure) -> Result<Vec<Self>> {
        let Measure { function, of, only } = measure;
        let kinds: &[Kind] = match function {
            _ if measure == Measure::ROWS => &[],
            Function::Count => &[Kind::Count],
            Function::Sum
            | Function::PartOfSum
            | Function::Mean
            | Function::SumElseZero
            | Function::MeanElseZero => &[Kind::Count, Kind::Sum],
            Function::Min => &[Kind::Count, Kind::Least],
            Function::Max => &[Kind::Count, Kind::Greatest],
            Function::First => &[Kind::First],
            Function::Last => &[Kind::Last],
            Function::Distinct => &[Kind::Members],
            Function::Call { .. } if let Operand::Formula(call) = of => &[Kind::Call(call)],
            Function::Call { .. } => &[],
        };
        let ty = operand_type(table, aggregate, measure)
            .filter(|_| only.is_none_or(|only| only < aggregate.grouping.conditions.len()))
            .ok_or_else(|| ErrorKind::Internal.error(format!("cannot measure {measure:?}")))?;
        let passing = matches!(function, Function::SumElseZero | Function::MeanElseZero)
            .then_some(Self { only, of: Operand::Row, kind: Kind::Count, ty: ColumnType::Int64 });
        Ok(kinds.iter().map(|&kind| Self { only, of, kind, ty }).chain(passing).collect())
    }

    /// The parts of all a grouping's measures, each once. Those that have the same condition, and
    /// within those the same operand, are neighbours. Checks the grouping too.
    pub fn all_for(table: &Table, aggregate: &Aggregate) -> Result<Vec<Self>> {
        let grouping = &*aggregate.grouping;
        if !is_well_formed(table, grouping) || grouping.formulas.len() != aggregate.formulas.len() {
            return Err(ErrorKind::Internal.error(format!("cannot group by {grouping:?}")));
        }
        let mut parts = Vec::new();
        for &measure in &grouping.measures {
            parts.extend(Self::needed_by(table, aggregate, measure)?);
        }
        parts.sort_unstable_by_key(|part| (part.only, part.of, part.kind));
        parts.dedup();
        Ok(parts)
    }
}

/// The type of a measure's operand, if its function takes that.
fn operand_type(table: &Table, aggregate: &Aggregate, measure: Measure) -> Option<ColumnType> {
    use ColumnType::{Boolean, Float32, Float64, Int16, Int32, Int64, Timestamp};
    let is_by_time = matches!(measure.function, Function::First | Function::Last);
    let ty = match (measure.function, measure.of) {
        (Function::Count, Operand::Row) => return Some(Int64),
        (Function::Call { .. }, Operand::Formula(at)) => {
            return aggregate.formulas.get(at).map(|_| Int64);
        }
        (Function::Distinct, Operand::Column(tag)) if table.tags.contains(&tag) => {
            return Some(table.columns[tag].ty);
        }
        (Function::Call { .. } | Function::Distinct, _) | (_, Operand::Row) => return None,
        (_, Operand::Column(at)) => table.columns.get(at).filter(|_| !table.tags.contains(&at))?.ty,
        (_, Operand::Formula(at)) => {
            let found = aggregate.formulas.get(at)?.data_type();
            [Float64, Float32, Int64, Int32, Int16, Boolean]
                .into_iter()
                .find(|it| it.arrow() == *found)?
        }
    };
    (ty.arrow().is_numeric() || is_by_time && matches!(ty, Boolean | Timestamp)).then_some(ty)
}

fn is_well_formed(table: &Table, grouping: &Grouping) -> bool {
    let reads_only = |formula: &usize, allowed: &dyn Fn(&usize) -> bool| {
        grouping.formulas.get(*formula).is_some_and(|it| it.columns.iter().all(allowed))
    };
    let is_column = |column: &usize| *column < table.columns.len();
    let is_tag = |column: &usize| table.tags.contains(column);
    let is_number = |column: usize| {
        is_column(&column)
            && matches!(table.role(column), ColumnRole::Value(_))
            && table.columns[column].ty.arrow().is_numeric()
    };
    let is_constant = |constant: &usize| *constant < grouping.constants.len();
    let is_time = |column: &usize| *column == table.time;
    grouping.tags.iter().all(is_tag)
        && grouping.formulas.iter().all(|formula| formula.constants.iter().all(is_constant))
        && grouping.constants.iter().all(|constant| {
            constant.grid.is_none_or(|grid| grid.width > 0)
                && reads_only(&constant.formula, &|it| is_tag(it) || is_time(it))
        })
        && grouping.spans.iter().all(|spans| {
            reads_only(&spans.owner, &is_tag)
                && spans
                    .key
                    .iter()
                    .all(|it| reads_only(it, &is_time) && grouping.row_keys.contains(it))
        })
        && grouping.grid.map_or(grouping.time_keys.is_empty(), |grid| grid.width > 0)
        && grouping.conditions.len() <= Grouping::MAX_CONDITIONS
        && grouping.formulas.iter().all(|formula| formula.columns.iter().all(is_column))
        && grouping.tag_keys.iter().all(|key| reads_only(key, &|it| grouping.tags.contains(it)))
        && grouping.time_keys.iter().all(|key| reads_only(key, &|&it| it == table.time))
        && grouping.row_keys.iter().all(|key| reads_only(key, &is_column))
        && grouping.all_conditions().all(|condition| {
            condition.on_tags.iter().all(|it| reads_only(it, &is_tag))
                && condition.on_values.iter().all(|set| is_number(set.column))
                && condition.on_limits.iter().all(|it| {
                    is_number(it.column)
                        && table.columns[it.column].ty.arrow().is_floating()
                        && is_constant(&it.constant)
                })
                && condition.on_rows.iter().all(|it| reads_only(it, &is_column))
        })
}

/// The values that must be read for a grouping, in order, as positions in [`Table::values`].
pub fn values_read(table: &Table, grouping: &Grouping) -> Vec<usize> {
    let measured = grouping.measures.iter().filter_map(|measure| match measure.of {
        Operand::Column(column) => Some(column),
        Operand::Row | Operand::Formula(_) => None,
    });
    let tested = grouping.all_conditions().flat_map(Condition::columns_tested);
    let computed = grouping.formulas.iter().flat_map(|formula| &formula.columns).copied();
    let value = |column| match table.role(column) {
        ColumnRole::Value(value) => Some(value),
        ColumnRole::Time | ColumnRole::Tag(_) => None,
    };
    let mut values: Vec<usize> = measured.chain(tested).chain(computed).filter_map(value).collect();
    values.sort_unstable();
    values.dedup();
    values
}

/// The tags by which a grouping tells one series from another.
pub fn tags_read<'a>(table: &'a Table, grouping: &'a Grouping) -> impl Iterator<Item = usize> {
    let counted = grouping.measures.iter().filter_map(|measure| match measure.of {
        Operand::Column(column) => Some(column),
        Operand::Row | Operand::Formula(_) => None,
    });
    let computed = grouping.formulas.iter().flat_map(|formula| &formula.columns).copied();
    let others = counted.chain(computed).filter(|column| table.tags.contains(column));
    grouping.tags.iter().copied().chain(others)
}
