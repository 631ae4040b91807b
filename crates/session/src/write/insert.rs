//! `INSERT`.
//!
//! Literals and parameters go straight into rows. The few cells that are expressions are evaluated
//! by the engine first, as the columns of a `SELECT`, all at the load's one snapshot so that they
//! agree on `now()`.

use std::fmt::Write;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, ScalarValue};
use foldhash::HashMap;
use futures::TryStreamExt;
use trefoil_cluster::Settings;
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_model::{ErrorKind, Result, Table};
use trefoil_query::Engine;
use trefoil_scalar::Type;
use trefoil_sql::lexer::{Lexer, Token, mentions};
use trefoil_sql::statement::{Cell, Plain, Target, Values};
use trefoil_sql::{Query, off_the_reactor};

use super::builder::{Field, RowsBuilder, in_column};
use super::ingest::{Ingest, batch_bytes};
use super::numerics::{is_numeric, with_exact_numerics};
use super::rounding::nanoseconds_in;
use super::{BATCH_BYTES, Load, find_table, target_columns};
use crate::parameters::coerce;

/// Planning takes more than linear time in a query's columns, so expressions go in groups.
const EXPRESSIONS_PER_QUERY: usize = 256;
const MAX_EXPRESSIONS: usize = 100_000;
/// The most that one statement's expressions and parameters may come to, in results and in rows.
const MAX_EXPANSION: usize = 2 * BATCH_BYTES;
/// Parameters that are no larger than this make rows that are not much larger than their text.
const SHORT_BYTES: usize = 128;
/// The most that is made before its memory is reserved.
const UNRESERVED_BYTES: usize = 256 << 10;

/// A short `INSERT` can make a long value, and put it in any number of rows.
struct Expansion<'a> {
    bytes: usize,
    reserved: &'a mut usize,
}

impl Expansion<'_> {
    async fn add(&mut self, load: &mut Load, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes > MAX_EXPANSION {
            let message = format!("an INSERT's values come to over {} MiB", MAX_EXPANSION >> 20);
            return Err(ErrorKind::TooLarge.error(message));
        }
        *self.reserved += bytes;
        load.memory.grow_to(*self.reserved).await
    }
}

/// The cells that have to be evaluated.
#[derive(Default)]
struct Expressions<'a> {
    ctes: &'a str,
    distinct: Vec<&'a str>,
    /// For each such cell in turn, its place in `distinct`.
    uses: Vec<usize>,
    /// The places of those that may be a mean or an `extract`, and go to a `numeric` column.
    numerics: Vec<usize>,
}

impl<'a> Expressions<'a> {
    fn find(values: &'a Values, table: &Table, columns: &[usize]) -> Result<Self> {
        let (mut found, mut seen) = (Self::default(), HashMap::default());
        if values.are_surely_plain_in(table, columns) {
            return Ok(found);
        }
        values.for_each(|cell| {
            if cell.plain_in(table, columns[cell.position]).is_some() {
                return Ok(());
            }
            let next = found.distinct.len();
            let place = if may_be_volatile(cell.text) {
                next
            } else {
                *seen.entry(cell.text).or_insert(next)
            };
            if place == MAX_EXPRESSIONS {
                let message = format!("an INSERT has over {MAX_EXPRESSIONS} different expressions");
                return Err(ErrorKind::TooLarge.error(message));
            }
            if place == next {
                found.distinct.push(cell.text);
            }
            found.uses.push(place);
            if is_numeric(table, columns[cell.position])
                && ["extract", "select"].iter().any(|it| mentions(cell.text, it))
            {
                found.numerics.push(place);
            }
            Ok(())
        })?;
        found.ctes = values.ctes();
        // They are checked although no cell uses them.
        found.distinct.extend((found.uses.is_empty() && !found.ctes.is_empty()).then_some("NULL"));
        Ok(found)
    }

    /// Queries whose columns, one after another, are the distinct expressions.
    fn queries(&self) -> impl Iterator<Item = Query> {
        // Each query would draw the random values of a `WITH` anew.
        let most = if may_be_volatile(self.ctes) { MAX_EXPRESSIONS } else { EXPRESSIONS_PER_QUERY };
        self.distinct.chunks(most).map(|group| {
            let mut sql = format!("{}SELECT ", self.ctes);
            for (at, text) in group.iter().enumerate() {
                let comma = if at == 0 { "" } else { ", " };
                write!(sql, "{comma}({text}) AS \"{at}\"").expect("a string takes any text");
            }
            Query::new(&sql)
        })
    }
}

/// Whether two cells with this same text can have different values.
fn may_be_volatile(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    text.contains("rand") || text.contains("uuid")
}

/// The types of the parameters: as declared, or of the column that each stands for, or as its
/// expression implies.
pub(crate) async fn parameter_types(
    engine: &Arc<Engine>,
    settings: &Settings,
    target: &Target,
    values: &Values,
    declared: &[Option<DataType>],
) -> Result<Vec<DataType>> {
    let mut types = declared.to_vec();
    types.resize(declared.len().max(values.parameters), None);
    if types.contains(&None) {
        let (_, table) = find_table(
            &settings.view(engine.cluster().snapshot(None).await?),
            settings.conventions.search_path,
            &target.table,
        )?;
        let columns = target_columns(&table, &target.columns, values.width)?;
        let mut expressions = off_the_reactor(values.bytes(), || {
            values.for_each(|cell| {
                let column = columns[cell.position];
                if let Some(&Plain::Parameter(index)) = cell.plain_in(&table, column) {
                    let declared = table.converted(column).and_then(|it| Type::named(&it.name));
                    let declared =
                        declared.filter(|ty| !ty.is_string()).map(|ty| ty.arrow(&"+00:00".into()));
                    types[index]
                        .get_or_insert(declared.unwrap_or(table.columns[column].ty.arrow()));
                }
                Ok(())
            })?;
            Expressions::find(values, &table, &columns)
        })?;
        expressions.distinct.retain(|text| text.contains('$') || !values.ctes().is_empty());
        let mut implied = types.clone();
        for query in expressions.queries() {
            let prepared = engine.prepare(&query, &types, settings).await?;
            // A query calls text those parameters that it does not use, and a later one may know better.
            let known =
                implied.iter_mut().zip(prepared.parameters).filter(|(_, ty)| !ty.is_string());
            known.for_each(|(slot, ty)| *slot = slot.take().or(Some(ty)));
        }
        types = implied;
    }
    Ok(types.into_iter().map(|ty| ty.unwrap_or(DataType::Utf8)).collect())
}

/// Checks the rows of `INSERT ... VALUES`, and adds them to those in `builder`. What its expressions
/// and parameters come to is added to the bytes that the load has `reserved`.
pub(super) async fn build(
    (load, reserved): (&mut Load, &mut usize),
    builder: &mut RowsBuilder,
    (engine, settings): (&Arc<Engine>, &Settings),
    columns: &[usize],
    values: &Values,
    (parameters, types): (&[ScalarValue], &[DataType]),
) -> Result<()> {
    if parameters.len() < values.parameters {
        let message = format!("there is no parameter ${}", values.parameters);
        return Err(ErrorKind::InvalidQuery.error(message));
    }
    let table = &load.table.clone();
    let expressions =
        off_the_reactor(values.bytes(), || Expressions::find(values, table, columns))?;
    let (mut results, mut expansion) = (Vec::new(), Expansion { bytes: 0, reserved });
    for query in expressions.queries() {
        let settings = at_snapshot_of(load, settings);
        let parameters = coerce(parameters, types, &settings)?;
        let numerics = expressions.numerics.iter().filter_map(|it| it.checked_sub(results.len()));
        let numerics = Vec::from_iter(numerics);
        let query =
            with_exact_numerics((engine, &settings), (&query, &parameters), &numerics).await?;
        let answer = Box::pin(engine.run(&query, parameters, &settings)).await?;
        let batches: Vec<_> = answer.batches.try_collect().await?;
        let mut filled = batches.iter().filter(|batch| batch.num_rows() > 0);
        match (filled.next(), filled.next()) {
            (Some(row), None) if row.num_rows() == 1 => {
                expansion.add(load, batch_bytes(row)).await?;
                results.extend_from_slice(row.columns());
            }
            _ => {
                return Err(
                    ErrorKind::InvalidQuery.error("an expression in VALUES is not one value")
                );
            }
        }
    }

    let ctes_may_read_clock = load.may_read_clock(expressions.ctes);
    for (text, result) in expressions.distinct.iter().zip(&results) {
        if result.data_type().is_temporal() && (ctes_may_read_clock || load.may_read_clock(text)) {
            load.computed_times.note(result, load.style);
        }
    }

    let sizes: Vec<_> = results.iter().map(expanded_bytes).collect();
    let mut copied: usize = expressions.uses.iter().map(|&place| sizes[place]).sum();
    let is_long = values.bytes() > BATCH_BYTES / SHORT_BYTES;
    if parameters.iter().any(|value| is_long || value.size() > SHORT_BYTES) {
        let count = |cell: Cell| {
            if let Some(&Plain::Parameter(index)) = cell.plain_in(table, columns[cell.position]) {
                copied += parameters[index].size();
            }
            Ok(())
        };
        off_the_reactor(values.bytes(), || values.for_each(count))?;
    }
    expansion.add(load, copied).await?;

    // Defaults and conversions may make more still. The pass then stops to reserve, and the next skips what is done.
    let (mut uses, mut done) = (expressions.uses.iter(), 0);
    let (before, mut covered) = (builder.made_bytes(), values.bytes() + copied);
    loop {
        let (mut to_skip, mut has_stopped) = (done, false);
        let push = |cell: Cell| {
            if to_skip > 0 {
                to_skip -= 1;
                return Ok(());
            } else if builder.made_bytes() - before > covered + UNRESERVED_BYTES {
                has_stopped = true;
                return Err(ErrorKind::Internal.error("the rows have outgrown their reservation"));
            }
            done += 1usize;
            let pushed = match cell.plain_in(table, columns[cell.position]) {
                Some(plain) => push_plain(builder, cell.position, plain, parameters),
                None => {
                    let place = *uses.next().expect("each expression was found");
                    builder.push_array(cell.position, &results[place]).map(|()| {
                        if builder.is_key(cell.position)
                            && let Some(nanos) = nanoseconds_of(cell.text, parameters)
                        {
                            builder.note_nanoseconds(cell.position, nanos);
                        }
                    })
                }
            };
            pushed.map_err(|error| load.numbering.locate(error, cell.row))
        };
        let outcome = off_the_reactor(covered, || values.for_each(push));
        let lacking = (builder.made_bytes() - before).saturating_sub(covered);
        if !has_stopped {
            outcome?;
            return expansion.add(load, lacking).await;
        }
        let more = covered.min(MAX_EXPANSION - expansion.bytes).max(lacking);
        expansion.add(load, more).await?;
        covered += more;
    }
}

/// Those of the first literal or parameter in an expression that has any. The engine knows only microseconds.
fn nanoseconds_of(expression: &str, parameters: &[ScalarValue]) -> Option<i64> {
    let mut lexer = Lexer::new(expression);
    let mut tokens = std::iter::from_fn(|| lexer.next().ok().filter(|it| *it != Token::End));
    tokens.find_map(|token| match token {
        Token::Text(text) => nanoseconds_in(text.as_bytes()),
        Token::Parameter(index) => match parameters.get(index)? {
            ScalarValue::TimestampNanosecond(nanos, _) => *nanos,
            other => nanoseconds_in(other.try_as_str()??.as_bytes()),
        },
        _ => None,
    })
}

/// Whether every cell is a literal or a parameter, so that none depends on a snapshot.
pub(super) fn is_plain(values: &Values, table: &Table, columns: &[usize]) -> bool {
    let found = off_the_reactor(values.bytes(), || Expressions::find(values, table, columns));
    found.is_ok_and(|expressions| expressions.distinct.is_empty())
}

/// Adds a literal or a parameter.
#[inline]
pub(super) fn push_plain(
    builder: &mut RowsBuilder,
    position: usize,
    plain: &Plain,
    parameters: &[ScalarValue],
) -> Result<()> {
    let field = match plain {
        Plain::Null => Field::Null,
        Plain::Boolean(value) => return push_value(builder, position, &(*value).into()),
        Plain::Number(number) => Field::Number(number),
        Plain::Text(text) => Field::Text(text.as_bytes()),
        Plain::Default => return builder.push_default(position),
        Plain::Parameter(index) => return push_value(builder, position, &parameters[*index]),
    };
    builder.push(position, field)
}

/// Adds a parameter. One of the rarer types goes by way of Arrow.
#[inline]
pub(super) fn push_value(
    builder: &mut RowsBuilder,
    position: usize,
    value: &ScalarValue,
) -> Result<()> {
    let is_text = builder.is_text(position);
    let field = match value {
        ScalarValue::Utf8(Some(text)) => Field::Text(text.as_bytes()),
        ScalarValue::Float64(Some(value)) if !is_text => Field::Float(*value),
        ScalarValue::Int64(Some(value)) => Field::Integer(*value),
        ScalarValue::TimestampMicrosecond(Some(time), Some(_)) if !is_text => Field::Time(*time),
        null if null.is_null() => Field::Null,
        // A column of type numeric would keep all the digits of the wider float.
        ScalarValue::Float32(Some(value)) if !is_text && !builder.has_rules() => {
            Field::Float((*value).into())
        }
        ScalarValue::Int32(Some(value)) => Field::Integer((*value).into()),
        ScalarValue::Int16(Some(value)) => Field::Integer((*value).into()),
        ScalarValue::Boolean(Some(value)) if !is_text => Field::Boolean(*value),
        other => {
            let unreadable = |error: DataFusionError| {
                in_column(ErrorKind::BadData.error(error.to_string()), builder.name(position))
            };
            return builder.push_array(position, &other.to_array().map_err(unreadable)?);
        }
    };
    builder.push(position, field)
}

/// Runs `INSERT ... SELECT`, and returns the number of rows.
pub(crate) async fn query(
    load: Load,
    engine: &Arc<Engine>,
    settings: &Settings,
    target: &Target,
    query: &Query,
    parameters: Vec<ScalarValue>,
) -> Result<usize> {
    let settings = at_snapshot_of(&load, settings);
    let exact = load.with_exact_numerics((engine, &settings), (query, &parameters), target).await?;
    let answer = engine.run(&exact, parameters.clone(), &settings).await?;
    let mut ingest = Ingest::new(load, &target.columns, answer.schema.fields().len())?;
    ingest.load.obey(target)?;
    ingest.load.takes_answer_of(query, target);
    Box::pin(ingest.load.inherit_feeds(engine, (query, &parameters), &ingest.columns, &settings))
        .await?;
    ingest.append_all(answer, (engine, &settings), (query, &parameters)).await?;
    ingest.finish().await
}

/// The settings, with the load's snapshot unless they have their transaction's. `clock_timestamp()` is the load's in either case.
pub(crate) fn at_snapshot_of(load: &Load, settings: &Settings) -> Settings {
    Settings {
        snapshot: settings.snapshot.or(Some(load.snapshot.id())),
        statement_time: settings.snapshot.map(|_| load.snapshot.now()),
        ..settings.clone()
    }
}
