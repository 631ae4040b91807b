//! The rows of one statement, whether they came as text or as binary.

use chrono::{DateTime, Utc};
use tokio_postgres::types::{FromSql, Type};
use tokio_postgres::{Row, SimpleQueryMessage, SimpleQueryRow};

use crate::check::Cell;

pub enum Reply {
    Text(Vec<SimpleQueryMessage>),
    Binary(Vec<Row>),
}

impl Reply {
    pub fn rows(&self) -> impl Iterator<Item = Vec<Cell<'_>>> {
        let text = self.records().map(|row| (0..row.len()).map(|n| row.get(n).into()).collect());
        let binary = if let Self::Binary(rows) = self { &rows[..] } else { &[] };
        let cell = |row, n| Row::try_get(row, n).unwrap_or(Cell::Unreadable);
        text.chain(binary.iter().map(move |row| (0..row.len()).map(|n| cell(row, n)).collect()))
    }

    /// The rows of a reply in text, whose cells can be asked for by name.
    pub fn records(&self) -> impl Iterator<Item = &SimpleQueryRow> {
        let messages = if let Self::Text(messages) = self { &messages[..] } else { &[] };
        messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        })
    }

    /// The first cell of a reply in text, unless it is null or there is none.
    pub fn scalar(&self) -> Option<&str> {
        self.records().next()?.try_get(0).ok()?
    }
}

type Unreadable = Box<dyn std::error::Error + Sync + Send>;

impl<'a> FromSql<'a> for Cell<'a> {
    fn from_sql(ty: &Type, raw: &'a [u8]) -> Result<Self, Unreadable> {
        Ok(match *ty {
            Type::TEXT | Type::VARCHAR => Self::Text(FromSql::from_sql(ty, raw)?),
            Type::INT8 => Self::Integer(FromSql::from_sql(ty, raw)?),
            Type::FLOAT8 => Self::Float(FromSql::from_sql(ty, raw)?),
            Type::TIMESTAMPTZ => Self::Time(DateTime::<Utc>::from_sql(ty, raw)?.timestamp_micros()),
            _ => Self::Unreadable,
        })
    }

    fn from_sql_null(_: &Type) -> Result<Self, Unreadable> {
        Ok(Self::Null)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}
