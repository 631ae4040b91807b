//! What the extended protocol has a connection remember: statements that have been prepared, and
//! portals, which are statements with their parameters bound.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use datafusion::common::ScalarValue;
use pgwire::api::Type;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_query::Session;
use trefoil_query::session::{Signature, Statement, off_the_reactor};

use super::inbox::protocol;
use super::request::{Bind, Formats};
use super::results::{Cursor, check_width};
use super::{parameter, types};

#[derive(Default)]
pub(super) struct Prepared {
    /// `None` if its text was empty.
    pub statement: Option<Statement>,
    pub signature: Signature,
    /// The parameters' types, as the client knows them.
    pub parameters: Vec<Type>,
    /// The types that the client itself gave.
    given: Vec<Option<Type>>,
}

impl Prepared {
    /// `oids` are the parameter types that the client gave, with 0 for "whatever fits".
    pub async fn new(session: &Session, sql: &str, oids: &[u32]) -> Result<Self> {
        let mut statements = Statement::parse_all(sql)?;
        if statements.len() > 1 {
            return Err(
                ErrorKind::Syntax.error("a prepared statement cannot hold several statements")
            );
        }
        let Some(statement) = statements.pop() else { return Ok(Self::default()) };

        let given: Vec<_> =
            oids.iter().map(|&oid| Type::from_oid(oid).filter(|ty| *ty != Type::UNKNOWN)).collect();
        let declared: Vec<_> = given.iter().map(|ty| types::arrow(ty.as_ref()?)).collect();
        let signature = session.prepare(&statement, &declared).await?;
        signature.schema.as_deref().map(check_width).transpose()?;
        let parameter = |at: usize| match (given.get(at), signature.parameters.get(at)) {
            (Some(Some(given)), _) => given.clone(),
            (_, inferred) => inferred.map_or(Type::TEXT, types::postgres),
        };
        let parameters = (0..given.len().max(signature.parameters.len())).map(parameter).collect();
        Ok(Self { statement: Some(statement), signature, parameters, given })
    }

    fn decode(
        &self,
        at: usize,
        bytes: Option<&[u8]>,
        binary: bool,
        zone: Tz,
    ) -> Result<ScalarValue> {
        let decoded = parameter::decode(&self.parameters[at], bytes, binary, zone);
        let untyped = !binary && self.given.get(at).is_none_or(Option::is_none);
        // Text that does not fit its column is left for the INSERT, which knows its row and column.
        if decoded.is_err()
            && untyped
            && self.statement.as_ref().is_some_and(Statement::inserts_values)
        {
            return parameter::decode(&Type::TEXT, bytes, binary, zone);
        }
        decoded
    }
}

pub(super) struct Portal {
    pub prepared: Arc<Prepared>,
    pub formats: Formats,
    pub stage: Stage,
}

pub(super) enum Stage {
    Bound(Vec<ScalarValue>),
    /// It has begun to send rows.
    Reading(Cursor),
    /// It has run, or failed, and must not run again.
    Spent,
}

impl Portal {
    pub fn new(prepared: Arc<Prepared>, bind: Bind, zone: Tz) -> Result<Self> {
        let (given, wanted) = (bind.parameters.len(), prepared.parameters.len());
        if given != wanted {
            return Err(protocol(&format!(
                "{given} parameters are bound, and {wanted} are needed"
            )));
        }
        bind.parameter_formats.check_count(given)?;
        if let Some(schema) = &prepared.signature.schema {
            bind.result_formats.check_count(schema.fields().len())?;
        }
        let decode = |at: usize| {
            let value = prepared.decode(
                at,
                bind.parameters[at],
                bind.parameter_formats.is_binary(at),
                zone,
            );
            value.map_err(|error| error.context(format_args!("parameter ${}", at + 1)))
        };
        let bytes = bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum();
        let values = off_the_reactor(bytes, || (0..given).map(decode).collect::<Result<_>>())?;
        Ok(Self { prepared, formats: bind.result_formats, stage: Stage::Bound(values) })
    }
}

/// A connection's statements or portals, by name. The one with no name is simply replaced.
pub(super) struct Named<T> {
    noun: &'static str,
    missing: ErrorKind,
    capacity: usize,
    /// Each with about the memory that it takes.
    entries: HashMap<String, (T, usize)>,
    bytes: usize,
}

impl<T> Named<T> {
    const MAX_BYTES: usize = 2 * crate::MAX_MESSAGE_BYTES;

    pub fn new(noun: &'static str, missing: ErrorKind, capacity: usize) -> Self {
        Self { noun, missing, capacity, entries: HashMap::new(), bytes: 0 }
    }

    pub fn insert(&mut self, name: &str, entry: T, bytes: usize) -> Result<()> {
        let noun = self.noun;
        if name.is_empty() {
            self.remove(name);
        } else if self.entries.contains_key(name) {
            let message = format!("{noun} \"{name}\" already exists");
            return Err(ErrorKind::DuplicateStatement.error(message));
        }
        let full = !name.is_empty() && self.entries.len() >= self.capacity;
        if full || self.bytes + bytes > Self::MAX_BYTES {
            return Err(ErrorKind::TooLarge
                .error(format!("this connection has too many {noun}s"))
                .with_hint("Close those that you no longer need."));
        }
        self.bytes += bytes;
        self.entries.insert(name.to_owned(), (entry, bytes));
        Ok(())
    }

    pub fn get(&mut self, name: &str) -> Result<&mut T> {
        let missing =
            || -> Error { self.missing.error(format!("{} \"{name}\" does not exist", self.noun)) };
        self.entries.get_mut(name).map(|(entry, _)| entry).ok_or_else(missing)
    }

    pub fn remove(&mut self, name: &str) {
        self.bytes -= self.entries.remove(name).map_or(0, |(_, bytes)| bytes);
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.bytes = 0;
    }
}
