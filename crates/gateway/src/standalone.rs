//! Runs a statement that comes without a connection, as those of Flight SQL and HTTP do.
//!
//! Each has a session to itself, so statements that only change a connection's state are refused.

use std::time::Instant;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Float64Type};
use datafusion::common::ScalarValue;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_session::{Argument, Budget, Outcome, Session};
use trefoil_sql::statement::Statement;

use crate::postgres::{parameter, types};
use crate::{supervise, unsent};

/// What a statement did, or has begun to do.
pub(crate) enum Effect {
    /// It is a query, which ends in an error if it outlasts `statement_timeout`.
    Rows(Answer),
    /// It is done, and has written this many rows.
    Done { command: &'static str, rows: usize },
}

pub(crate) fn parse(sql: &str) -> Result<Statement> {
    match <[_; 1]>::try_from(Statement::parse_all(sql)?) {
        Ok([statement]) if statement.is_about_the_connection() => Err(needs_a_connection()),
        Ok([statement]) => Ok(statement),
        Err(_) => Err(ErrorKind::Syntax.error("a request must hold exactly one statement")),
    }
}

fn needs_a_connection() -> Error {
    ErrorKind::Unsupported
        .error("this statement needs a connection, and each request here stands alone")
        .with_hint("Send settings with each request, or use the PostgreSQL protocol.")
}

/// The types to declare for these values. Text is left open, so that it takes the type that the statement implies.
pub(crate) fn declared(parameters: &[ScalarValue]) -> Vec<Option<DataType>> {
    parameters
        .iter()
        .map(|value| {
            types::arrow(&types::postgres(&as_meant(value.data_type())))
                .filter(|ty| !ty.is_string())
        })
        .collect()
}

/// The engine holds an `oid` and a `numeric` in two of Arrow's types by which a client means something else.
pub(crate) fn unambiguous(ty: &DataType) -> DataType {
    use DataType::*;
    let item = |it: &Field| it.clone().with_data_type(unambiguous(it.data_type())).into();
    match ty {
        UInt32 => Int64,
        LargeBinary => Binary,
        Dictionary(keys, values) => Dictionary(keys.clone(), unambiguous(values).into()),
        List(it) => List(item(it)),
        LargeList(it) => LargeList(item(it)),
        FixedSizeList(it, size) => FixedSizeList(item(it), *size),
        other => other.clone(),
    }
}

/// The same for one parameter, which needs no dictionary, and only one kind of list.
fn as_meant(ty: DataType) -> DataType {
    match ty {
        DataType::Dictionary(_, values) => as_meant(*values),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            DataType::new_list(as_meant(item.data_type().clone()), true)
        }
        other => unambiguous(&other),
    }
}

/// Runs a statement once.
pub(crate) async fn run(
    session: &mut Session,
    statement: &Statement,
    parameters: Vec<ScalarValue>,
) -> Result<Effect> {
    let (time_out, for_rows) = (session.time_out(), session.time_out());
    let work = async {
        let types = types_for(session, statement, &parameters).await?;
        execute(session, statement, parameters, &types).await
    };
    Ok(match supervise(work, time_out).await? {
        Outcome::Rows(answer) => {
            Effect::Rows(unsent::answer(answer).until_even_if_unread(for_rows))
        }
        Outcome::Counted(command, rows) => Effect::Done { command, rows: rows as usize },
        Outcome::Inserted(rows) => Effect::Done { command: "INSERT", rows },
        Outcome::Done(command) => Effect::Done { command, rows: 0 },
        _ => return Err(needs_a_connection()),
    })
}

/// Runs a statement for its effect, once for each row of parameters. All the runs are one transaction.
pub(crate) struct Repeated<'a> {
    session: &'a mut Session,
    statement: &'a Statement,
    /// Those of the first row. Arrow's columns have one type each.
    types: Option<Vec<DataType>>,
    saved: usize,
    /// The node's memory for loads, while its rows are counted elsewhere.
    loads: Option<Budget>,
}

impl<'a> Repeated<'a> {
    pub fn new(session: &'a mut Session, statement: &'a Statement) -> Result<Self> {
        if statement.is_query() {
            return Err(ErrorKind::Unsupported.error("a query cannot be sent as an update"));
        }
        session.batch_inserts();
        Ok(Self { session, statement, types: None, saved: 0, loads: None })
    }

    /// From now on the caller has the memory for its rows, so it neither holds nor waits for that of loads.
    pub fn cover_rows(&mut self) {
        self.loads.get_or_insert_with(|| self.session.draw_on(Budget::new(0)));
    }

    /// Ends that, by adding the rows to the transaction.
    pub async fn uncover_rows(&mut self) -> Result<()> {
        if let Some(loads) = self.loads.take() {
            self.saved += self.session.save_batch().await?;
            self.session.draw_on(loads);
        }
        Ok(())
    }

    /// Runs the statement. One without parameters is run only once.
    pub async fn push(&mut self, parameters: Vec<ScalarValue>) -> Result<()> {
        if !parameters.is_empty() {
            self.session.begin_message();
        }
        if !self.session.joins_batch(self.statement)
            && !self.session.renew_batch(self.statement).await?
        {
            self.saved += self.session.save_batch().await?;
        }
        let types = match &self.types {
            Some(types) => types,
            None => self.types.insert(types_for(self.session, self.statement, &parameters).await?),
        };
        match execute(self.session, self.statement, parameters, types).await? {
            Outcome::Inserted(rows) => self.saved += rows,
            Outcome::Counted(_, rows) => self.saved += rows as usize,
            Outcome::Batched(_) | Outcome::Done(_) => {}
            Outcome::Rows(_) => {
                return Err(ErrorKind::Unsupported.error("a query cannot be sent as an update"));
            }
            _ => return Err(needs_a_connection()),
        }
        Ok(())
    }

    /// Adds the rows of a batch from `first` on, as far as they can [repeat](trefoil_session::Repeat) the one before.
    /// Returns how many those were.
    pub async fn repeat(&mut self, batch: &RecordBatch, first: usize) -> Result<usize> {
        let is_as_meant = |(array, ty): (&ArrayRef, &DataType)| match array.data_type() {
            DataType::Utf8 | DataType::Utf8View => !parameter::may_be_long(ty),
            DataType::Boolean | DataType::Null => true,
            own => own.is_primitive() && as_meant(own.clone()) == *own,
        };
        let are_as_meant = batch.columns().iter().zip(self.types.iter().flatten()).all(is_as_meant);
        let Some(mut repeat) = self.session.repeat(self.statement).filter(|_| are_as_meant) else {
            return Ok(0);
        };
        let (mut row, mut arguments) = (first, Vec::new());
        while row < batch.num_rows() {
            arguments.clear();
            arguments.extend(batch.columns().iter().map_while(|array| argument(array, row)));
            if arguments.len() < batch.num_columns() || repeat.push(&arguments)?.is_none() {
                break;
            }
            row += 1;
        }
        repeat.finish().await.map(|()| row - first)
    }

    /// Commits, and returns the number of rows written in all.
    pub async fn finish(self) -> Result<usize> {
        self.session.close_message();
        let last = self.session.save_batch().await?;
        commit(self.session).await.map(|()| self.saved + last)
    }
}

/// Commits whatever a request's statements have left to commit.
pub(crate) async fn commit(session: &mut Session) -> Result<()> {
    match session.commit_implicit() {
        Some(commit) => commit.await,
        None => Ok(()),
    }
}

fn argument(array: &ArrayRef, row: usize) -> Option<Argument<'_>> {
    Some(match array.data_type() {
        _ if array.is_null(row) => Argument::Value(ScalarValue::Null),
        DataType::Utf8 => Argument::Text(array.as_string::<i32>().value(row).as_bytes()),
        DataType::Utf8View => Argument::Text(array.as_string_view().value(row).as_bytes()),
        DataType::Float64 => Argument::Value(array.as_primitive::<Float64Type>().value(row).into()),
        _ => Argument::Value(ScalarValue::try_from_array(array, row).ok()?),
    })
}

async fn types_for(
    session: &Session,
    statement: &Statement,
    parameters: &[ScalarValue],
) -> Result<Vec<DataType>> {
    if parameters.is_empty() {
        return Ok(Vec::new());
    }
    let types = session.prepare(statement, &declared(parameters)).await?.parameters;
    if types.len() != parameters.len() {
        let (given, needed) = (parameters.len(), types.len());
        return Err(ErrorKind::Protocol
            .error(format!("there are {given} parameters, and the statement needs {needed}")));
    }
    Ok(types)
}

async fn execute(
    session: &mut Session,
    statement: &Statement,
    mut parameters: Vec<ScalarValue>,
    types: &[DataType],
) -> Result<Outcome> {
    let mut digits = parameter::LongDigits::default();
    for (at, (value, ty)) in parameters.iter_mut().zip(types).enumerate() {
        let meant = as_meant(value.data_type());
        if meant != value.data_type() {
            let invalid =
                |error| ErrorKind::BadData.error(format!("parameter ${}: {error}", at + 1));
            *value = value.cast_to(&meant).map_err(invalid)?;
        }
        // An INSERT reads text as its column's type by itself.
        let is_left = statement.inserts_values() && !parameter::may_be_long(ty);
        if let Some(Some(text)) = value.try_as_str().filter(|_| !is_left) {
            let parsed = parameter::decode(
                &types::postgres(ty),
                Some(text.as_bytes()),
                false,
                session.time_style(),
            );
            *value =
                parsed.map_err(|error| error.context(format_args!("parameter ${}", at + 1)))?;
        }
        digits.count(value)?;
    }
    session.execute(statement, &parameters, types, Instant::now()).await
}
