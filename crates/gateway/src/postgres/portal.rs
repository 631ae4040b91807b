//! What the extended protocol has a connection remember: statements that have been prepared, and
//! portals, which are statements with their parameters bound.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use arrow::array::timezone::Tz;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use pgwire::api::Type;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result, cut_name};
use trefoil_resources::Budget;
use trefoil_scalar::TimeStyle;
use trefoil_session::{RoundedOff, Session, Signature};
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{Declaration, Statement};

use super::inbox::protocol;
use super::inventory::{self, Origin};
use super::request::{Bind, Formats};
use super::results::{Cursor, check_width};
use super::{parameter, spelling, types};

#[derive(Default)]
pub(super) struct Prepared {
    /// `None` if its text was empty.
    pub statement: Option<Statement>,
    pub signature: Signature,
    /// The parameters' types, as the client knows them.
    pub parameters: Vec<Type>,
    /// The types that the client itself gave.
    given: Vec<Option<Type>>,
    pub origin: Origin,
    pub runs: AtomicU32,
    /// Whether the client has asked for its columns, and not only for a portal's.
    pub is_described: AtomicBool,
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

        let given = oids.iter().map(|&oid| Type::from_oid(oid).filter(|ty| *ty != Type::UNKNOWN));
        Self::of(session, statement, given.collect(), Origin::new(sql, false)).await
    }

    /// Prepares a statement that has been parsed. `given` holds the types that the client gave.
    pub async fn of(
        session: &Session,
        statement: Statement,
        given: Vec<Option<Type>>,
        origin: Origin,
    ) -> Result<Self> {
        let declared: Vec<_> = given.iter().map(|ty| types::declared(ty.as_ref()?)).collect();
        let signature = session.prepare(&statement, &declared).await?;
        signature.schema.as_deref().map(check_width).transpose()?;
        check_lacking_types(&statement, &given, &signature)?;
        for ty in spelling::COMPARED_AS_TEXT.iter().filter(|&ty| given.contains(&Some(ty.clone())))
        {
            check_lends_no_type(session, &statement, ty, &given, &signature).await?;
        }
        let (statement, signature) =
            with_casts(session, statement, &given, &declared, signature).await?;
        let parameter = |at: usize| match (given.get(at), signature.parameters.get(at)) {
            (Some(Some(given)), _) => given.clone(),
            (_, inferred) => inferred.map_or(Type::TEXT, types::postgres),
        };
        let parameters = (0..given.len().max(signature.parameters.len())).map(parameter).collect();
        Ok(Self {
            statement: Some(statement),
            signature,
            parameters,
            given,
            origin,
            runs: 0.into(),
            is_described: false.into(),
        })
    }

    /// The statement to bind some values to. An untyped argument of `time_bucket` is taken for an origin, and only its
    /// value can show it to be a zone, as that of a literal does. Where only a time will do, that still fails.
    /// A zone may change the bucket's type, unless the client has been told the columns, so that it `is_described`.
    pub async fn fitting<'a>(
        self: Arc<Self>,
        session: &Session,
        text: impl Fn(usize) -> Option<Cow<'a, str>>,
        is_described: bool,
    ) -> Arc<Self> {
        let is_zone = |&at: &usize| {
            matches!(self.parameters[at], Type::TIMESTAMPTZ | Type::TIMESTAMP | Type::DATE)
                && self.given.get(at).is_none_or(Option::is_none)
                && !self.is_for_a_column(at)
                && text(at).is_some_and(|it| {
                    !it.starts_with(char::is_numeric) && trefoil_scalar::Zone::named(&it).is_ok()
                })
        };
        let zones = Vec::from_iter((0..self.parameters.len()).filter(is_zone));
        let Some(statement) = self.statement.as_ref().filter(|_| !zones.is_empty()) else {
            return self;
        };
        let mut given = self.given.clone();
        given.resize(self.parameters.len(), None);
        zones.into_iter().for_each(|at| given[at] = Some(Type::TEXT));
        let prepare = |it| Box::pin(Self::of(session, it, given.clone(), Origin::default()));
        let fits = |other: &Self| !is_described || other.signature.schema == self.signature.schema;
        let mut other = prepare(statement.clone()).await.ok();
        if let Some(cast) = other.as_ref().filter(|it| !fits(it)).and_then(|it| it.cast_like(&self))
        {
            other = prepare(cast).await.ok();
        }
        other.filter(fits).map_or_else(|| self.clone(), Arc::new)
    }

    /// Its query, with a `timestamp` wherever one has been `described`. A zone has made an instant of such a bucket, by
    /// reading its time in the connection's zone, and this leads back.
    fn cast_like(&self, described: &Self) -> Option<Statement> {
        let (own, wanted) = (self.signature.schema.as_ref()?, described.signature.schema.as_ref()?);
        let (mut names, mut columns) = (Vec::new(), Vec::new());
        for (at, (own, wanted)) in own.fields().iter().zip(wanted.fields()).enumerate() {
            let change = (types::of_column(own), types::of_column(wanted));
            let cast =
                if change == (Type::TIMESTAMPTZ, Type::TIMESTAMP) { "::timestamp" } else { "" };
            columns.push(format!("c{at}{cast} AS {}", trefoil_scalar::quote_name(wanted.name())));
            names.push(format!("c{at}"));
        }
        let (columns, names) = (columns.join(", "), names.join(", "));
        let query = &self.statement.as_ref()?.query()?.text;
        Statement::parse_all(&format!("SELECT {columns} FROM ({query}\n) q({names})")).ok()?.pop()
    }

    /// The type that an argument of `EXECUTE` is converted to, and whether that is just a column's.
    pub fn target(&self, at: usize) -> (trefoil_scalar::Type, bool) {
        let ty = types::arrow(&self.parameters[at]).as_ref().and_then(trefoil_scalar::Type::of);
        (ty.unwrap_or(trefoil_scalar::Type::Text), self.is_for_a_column(at))
    }

    fn is_for_a_column(&self, at: usize) -> bool {
        self.given.get(at).is_none_or(Option::is_none)
            && self.statement.as_ref().is_some_and(Statement::inserts_values)
    }

    pub fn decode(
        &self,
        at: usize,
        bytes: Option<&[u8]>,
        binary: bool,
        style: TimeStyle,
    ) -> Result<ScalarValue> {
        let decoded = parameter::decode(&self.parameters[at], bytes, binary, style);
        // Text that does not fit its column is left for the INSERT, which knows its row and column.
        let may_be_long = || self.signature.parameters.get(at).is_some_and(parameter::may_be_long);
        let is_unfit = self.is_for_a_column(at) && decoded.is_err();
        match bytes.filter(|_| !binary) {
            Some(_) if is_unfit && !may_be_long() => {
                parameter::decode(&Type::TEXT, bytes, binary, style)
            }
            Some(text) => decoded.map(|value| self.unrounded(value, text)),
            None => decoded,
        }
    }

    /// An `INSERT` must know what was rounded off a time's text, since that could merge its row with another.
    pub fn unrounded(&self, value: ScalarValue, text: &[u8]) -> ScalarValue {
        match self.statement.as_ref().is_some_and(Statement::inserts_values) {
            true => RoundedOff::restore(value, text),
            false => value,
        }
    }
}

/// Refuses a parameter of a type that we lack, where its text would not do.
fn check_lacking_types(
    statement: &Statement,
    given: &[Option<Type>],
    signature: &Signature,
) -> Result<()> {
    // A UUID compares as its text does, but an answer must not pass it off as one.
    let is_shown =
        |at| signature.schema.is_some() && signature.parameters.get(at) == Some(&DataType::Utf8);
    let needs_cast = |at: usize| {
        let ty = given.get(at)?.as_ref()?;
        (spelling::ONLY_FOR_CASTS.contains(ty) || *ty == Type::UUID && is_shown(at)).then_some(ty)
    };
    if (0..given.len()).all(|at| needs_cast(at).is_none()) {
        return Ok(());
    }
    let uncast = statement.parameters_not_cast_to_text()?.into_iter().find_map(needs_cast);
    uncast.map_or(Ok(()), |ty| Err(needs_a_cast(ty)))
}

/// Refuses parameters of a type that is held as text, if anything else would take that type from them.
///
/// PostgreSQL reads the literal in `$1 = 'A0EE...'` as a UUID too. To find such places, the statement is
/// prepared once more with booleans for those parameters. A literal then cannot be read, and an untyped
/// parameter or a column of the answer gets another type.
async fn check_lends_no_type(
    session: &Session,
    statement: &Statement,
    ty: &Type,
    given: &[Option<Type>],
    signature: &Signature,
) -> Result<()> {
    let is_one = |at: usize| given.get(at).and_then(Option::as_ref) == Some(ty);
    if !statement.parameters_not_cast_to_text()?.into_iter().any(is_one) {
        return Ok(());
    }
    let stand_in = if ty.name().starts_with('_') { &Type::BOOL_ARRAY } else { &Type::BOOL };
    let declare = |at| types::declared(if is_one(at) { stand_in } else { given[at].as_ref()? });
    let declared = Vec::from_iter((0..given.len()).map(declare));
    let lends = match session.prepare(statement, &declared).await {
        Ok(other) => {
            let differs =
                |at| !is_one(at) && other.parameters.get(at) != signature.parameters.get(at);
            other.schema != signature.schema || (0..signature.parameters.len()).any(differs)
        }
        Err(error) if error.kind == ErrorKind::InvalidText => true,
        // The parameter meets a text.
        Err(error) if ["42", "0A"].contains(&&error.kind.sqlstate()[..2]) => false,
        Err(error) => return Err(error),
    };
    if lends { Err(needs_a_cast(ty)) } else { Ok(()) }
}

/// The statement with each parameter that is a `name` or a `"char"` cast to that, and its signature.
///
/// A boolean cannot stand in where a statement uses such a parameter as a text too, as PostgreSQL allows.
async fn with_casts(
    session: &Session,
    statement: Statement,
    given: &[Option<Type>],
    declared: &[Option<DataType>],
    signature: Signature,
) -> Result<(Statement, Signature)> {
    let cast_to = |ty: &Option<Type>| spelling::in_plans(ty.as_ref()?);
    let Some(ty) = given.iter().find(|ty| cast_to(ty).is_some()).and_then(Option::as_ref) else {
        return Ok((statement, signature));
    };
    let statement = statement.with_parameters_cast(&Vec::from_iter(given.iter().map(cast_to)))?;
    let cast = session.prepare(&statement, declared).await?;
    // A cast gives its name to a column that has none.
    let names = |it: &Signature| {
        Vec::from_iter(it.schema.iter().flat_map(|it| it.fields()).map(|it| it.name().clone()))
    };
    if names(&cast) == names(&signature) { Ok((statement, cast)) } else { Err(needs_a_cast(ty)) }
}

fn needs_a_cast(ty: &Type) -> Error {
    let error = ErrorKind::Unsupported.error(format!("the type {ty} is not supported here"));
    error.with_hint("Cast the parameter to text, as in $1::text.")
}

pub(super) struct Portal {
    pub prepared: Arc<Prepared>,
    pub formats: Formats,
    pub stage: Stage,
    /// From when its query is begun until it is first read.
    pub rerun: Option<Box<trefoil_session::Rerun>>,
    /// Whether it is a cursor that was declared to outlive its transaction.
    pub hold: bool,
    /// Its [number](Session::next_cursor), by which a rollback tells whether to close it.
    pub number: u64,
    pub created: i64,
}

pub(super) enum Stage {
    Bound(Vec<ScalarValue>),
    /// It has begun to send rows.
    Reading(Cursor),
    /// It has run, or failed, and must not run again.
    Spent,
}

impl Portal {
    /// Whether it is kept when its transaction ends, which is in this zone.
    pub fn outlives_transaction(&mut self, zone: Tz) -> bool {
        if let Stage::Reading(cursor) = &mut self.stage {
            cursor.hold(zone);
        }
        self.hold
    }

    pub fn new(prepared: Arc<Prepared>, bind: Bind, number: u64, style: TimeStyle) -> Result<Self> {
        let (given, wanted) = (bind.parameters.len(), prepared.parameters.len());
        if given != wanted {
            return Err(protocol(&format!(
                "{given} parameters are bound, and {wanted} are needed"
            )));
        }
        bind.parameter_formats.check_count(given)?;
        let mut digits = parameter::LongDigits::default();
        let decode = |at: usize| {
            let value = prepared.decode(
                at,
                bind.parameters[at],
                bind.parameter_formats.is_binary(at),
                style,
            );
            let value = value.and_then(|value| digits.count(&value).map(|()| value));
            value.map_err(|error| error.context(format_args!("parameter ${}", at + 1)))
        };
        let bytes = bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum();
        let values = off_the_reactor(bytes, || (0..given).map(decode).collect::<Result<_>>())?;
        let (formats, stage) = (bind.result_formats, Stage::Bound(values));
        Ok(Self {
            prepared,
            formats,
            stage,
            rerun: None,
            hold: false,
            number,
            created: inventory::now(),
        })
    }

    /// The portal of a query that `DECLARE` has started.
    pub fn declared(
        declaration: &Declaration,
        number: u64,
        answer: Answer,
        zone: Tz,
    ) -> Result<Self> {
        let (schema, formats) = (answer.schema.clone(), Formats(vec![declaration.binary]));
        let stage = Stage::Reading(Cursor::new(answer, &schema, zone)?);
        let signature = Signature { parameters: Vec::new(), schema: Some(schema) };
        let origin = Origin::new(&declaration.text, true);
        let prepared = Arc::new(Prepared { signature, origin, ..Prepared::default() });
        Ok(Self {
            prepared,
            formats,
            stage,
            rerun: None,
            hold: declaration.hold,
            number,
            created: inventory::now(),
        })
    }
}

/// About the memory of all the node's statements and portals.
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// How much that may be for a connection that keeps `own` bytes. Those that keep least are refused last.
fn most_kept(own: usize) -> usize {
    let share = (Budget::current().total() as usize / 8).max(2 * crate::MAX_MESSAGE_BYTES);
    match own {
        ..0x4000 => usize::MAX,
        0x4000..0x20_0000 => share + share / 2,
        _ => share,
    }
}

/// What [`ByName`] keeps.
pub(super) trait Kept {
    /// About the memory that it takes.
    fn bytes(&self) -> usize;
}

impl Kept for Arc<Prepared> {
    fn bytes(&self) -> usize {
        const FIELD_BYTES: usize = 160;
        let Signature { parameters, schema } = &self.signature;
        let fields = schema.iter().flat_map(|schema| schema.fields());
        size_of::<Prepared>()
            + self.origin.bytes()
            + self.statement.as_ref().map_or(0, Statement::kept_bytes)
            + size_of_val(&**parameters)
            + size_of_val(&*self.parameters)
            + size_of_val(&*self.given)
            + fields.map(|field| FIELD_BYTES + field.name().len()).sum::<usize>()
    }
}

impl Kept for Portal {
    fn bytes(&self) -> usize {
        let values = if let Stage::Bound(values) = &self.stage { &values[..] } else { &[] };
        // It keeps its statement, even when that has been closed.
        self.prepared.bytes() + values.iter().map(ScalarValue::size).sum::<usize>()
    }
}

/// A connection's statements or portals, by name. The one with no name is simply replaced.
pub(super) struct ByName<T> {
    noun: &'static str,
    missing: ErrorKind,
    taken: ErrorKind,
    capacity: usize,
    /// Each with about the memory that it takes.
    entries: HashMap<String, (T, usize)>,
    bytes: usize,
}

impl<T> Drop for ByName<T> {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(self.bytes, Relaxed);
    }
}

impl<T: Kept> ByName<T> {
    const MAX_BYTES: usize = 2 * crate::MAX_MESSAGE_BYTES;

    /// `missing` and `taken` are the kinds of error for a name that is not there, and one that is.
    pub fn new(noun: &'static str, missing: ErrorKind, taken: ErrorKind, capacity: usize) -> Self {
        Self { noun, missing, taken, capacity, entries: HashMap::new(), bytes: 0 }
    }

    pub fn insert(&mut self, name: &str, entry: T) -> Result<()> {
        let name = cut_name(name);
        let (noun, bytes) = (self.noun, name.len() + entry.bytes());
        if name.is_empty() {
            self.remove(name);
        } else if self.entries.contains_key(name) {
            let message = format!("{noun} \"{name}\" already exists");
            return Err(self.taken.error(message));
        }
        let full = !name.is_empty() && self.entries.len() >= self.capacity;
        if full || self.bytes + bytes > Self::MAX_BYTES {
            return Err(ErrorKind::TooLarge
                .error(format!("this connection has too many {noun}s"))
                .with_hint("Close those that you no longer need."));
        }
        if KEPT_BYTES.load(Relaxed) + bytes > most_kept(self.bytes + bytes) {
            return Err(ErrorKind::OutOfMemory
                .error("this node's connections keep too many prepared statements and portals")
                .with_hint("Close those that are no longer needed, or the connections."));
        }
        self.set_bytes(self.bytes + bytes);
        self.entries.insert(name.to_owned(), (entry, bytes));
        Ok(())
    }

    pub fn get(&mut self, name: &str) -> Result<&mut T> {
        let missing =
            || -> Error { self.missing.error(format!("{} \"{name}\" does not exist", self.noun)) };
        self.entries.get_mut(cut_name(name)).map(|(entry, _)| entry).ok_or_else(missing)
    }

    pub fn find(&mut self, name: &str) -> Option<&mut T> {
        self.entries.get_mut(cut_name(name)).map(|(entry, _)| entry)
    }

    /// All but the one with no name.
    pub fn named(&self) -> impl Iterator<Item = (&str, &T)> {
        self.entries.iter().map(|(name, (entry, _))| (&**name, entry)).filter(|it| !it.0.is_empty())
    }

    pub fn remove(&mut self, name: &str) {
        let freed = self.entries.remove(cut_name(name)).map_or(0, |(_, bytes)| bytes);
        self.set_bytes(self.bytes - freed);
    }

    pub fn retain(&mut self, keep: impl Fn(&mut T) -> bool) {
        self.entries.retain(|_, (entry, _)| keep(entry));
        self.set_bytes(self.entries.values().map(|(_, bytes)| bytes).sum());
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.set_bytes(0);
    }

    fn set_bytes(&mut self, bytes: usize) {
        KEPT_BYTES
            .fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
    }
}
