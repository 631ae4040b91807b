//! Evaluates a query a row at a time.
//!
//! The [`Binder`] walks the syntax tree once. It resolves names, settles types, and turns each node
//! into a closure. Every source of rows gets a *cursor*: a place in the [`Env`] that holds the row it
//! is at. A column is read from its cursor wherever it is named, so a subquery that refers to an outer
//! row needs no special treatment. It is simply run again for each such row.

mod aggregate;
mod call;
mod convert;
mod expr;
mod from;
mod join;
mod query;
mod scope;
mod select;

use std::cell::{Cell, OnceCell, RefCell};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::rc::Rc;

use arrow::datatypes::DataType;
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::Type;

use crate::Value;
use crate::catalog::Catalog;
use crate::types::Ty;
use query::Cte;
use scope::Scope;

/// Looking at a row is one step. This many take a few seconds.
const MAX_STEPS: usize = 50_000_000;
/// What keeping one value costs, so that the same limit bounds memory to about 200 MB.
const STEPS_PER_VALUE: usize = 10;

/// A row with no values stands for one of nulls.
pub(crate) type Row = Rc<[Value]>;
type Rows = Rc<Vec<Row>>;
type Compute<T> = Rc<dyn Fn(&Env) -> Result<T>>;
/// A place in [`Env::current`].
type Cursor = usize;

/// The state of a running query.
pub(crate) struct Env {
    pub catalog: Rc<Catalog>,
    current: RefCell<Vec<Row>>,
    steps: Cell<usize>,
}

impl Env {
    fn read(&self, cursor: Cursor, column: usize) -> Value {
        self.current.borrow()[cursor].get(column).cloned().unwrap_or(Value::Null)
    }

    fn set(&self, cursor: Cursor, row: Row) {
        self.current.borrow_mut()[cursor] = row;
    }

    /// The rows that these cursors are at, to come back to later.
    fn save(&self, cursors: &[Cursor]) -> Result<Vec<Row>> {
        self.spend(cursors.len() * STEPS_PER_VALUE)?;
        Ok(cursors.iter().map(|&cursor| self.current.borrow()[cursor].clone()).collect())
    }

    fn restore(&self, cursors: &[Cursor], rows: &[Row]) {
        cursors.iter().zip(rows).for_each(|(&cursor, row)| self.set(cursor, row.clone()));
    }

    fn spend(&self, steps: usize) -> Result<()> {
        self.steps.set(self.steps.get() + steps);
        if self.steps.get() <= MAX_STEPS {
            return Ok(());
        }
        Err(ErrorKind::TooLarge
            .error("this query of the catalog is too much work")
            .with_hint("Join its tables by their oids, or ask about fewer objects."))
    }

    /// Pays for a value that is kept.
    fn keep(&self, value: Value) -> Result<Value> {
        self.spend(STEPS_PER_VALUE + value.heap_bytes() / 4).map(|()| value)
    }

    fn row(&self, scalars: &[Scalar]) -> Result<Vec<Value>> {
        scalars.iter().map(|scalar| self.keep(scalar.eval(self)?)).collect()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Column {
    pub name: String,
    pub ty: Ty,
}

impl Column {
    pub fn new(name: &str, ty: impl Into<Ty>) -> Self {
        Self { name: name.into(), ty: ty.into() }
    }
}

/// Something that gives rows.
#[derive(Clone)]
pub(crate) struct Plan {
    pub columns: Vec<Column>,
    pub rows: Compute<Rows>,
}

impl Plan {
    fn new(columns: Vec<Column>, rows: impl Fn(&Env) -> Result<Vec<Row>> + 'static) -> Self {
        Self { columns, rows: Rc::new(move |env| rows(env).map(Rc::new)) }
    }

    /// The same rows, which are found only once.
    fn cached(self) -> Self {
        let (cache, rows) = (OnceCell::<Result<Rows>>::new(), self.rows);
        let rows = Rc::new(move |env: &Env| cache.get_or_init(|| rows(env)).clone());
        Self { columns: self.columns, rows }
    }
}

/// Something that gives one value.
#[derive(Clone)]
struct Scalar {
    ty: Ty,
    origin: Origin,
    /// If it is a parameter, its [`Parameter::declared`].
    declared: Option<Type>,
    compute: Compute<Value>,
}

/// What a scalar is, where that matters to the expression around it.
#[derive(Clone, Debug, PartialEq)]
enum Origin {
    Computed,
    Constant(Value),
    /// A parameter whose type is not known yet.
    Parameter(usize),
    Column(Cursor, usize),
}

impl Scalar {
    fn new(ty: impl Into<Ty>, compute: impl Fn(&Env) -> Result<Value> + 'static) -> Self {
        Self { ty: ty.into(), origin: Origin::Computed, declared: None, compute: Rc::new(compute) }
    }

    fn constant(ty: impl Into<Ty>, value: Value) -> Self {
        Self {
            origin: Origin::Constant(value.clone()),
            ..Self::new(ty, move |_| Ok(value.clone()))
        }
    }

    fn column(ty: Ty, cursor: Cursor, at: usize) -> Self {
        let read = Self::new(ty, move |env| Ok(env.read(cursor, at)));
        Self { origin: Origin::Column(cursor, at), ..read }
    }

    /// A function of this scalar, which is null if this is.
    fn map(self, ty: impl Into<Ty>, then: impl Fn(Value, &Env) -> Result<Value> + 'static) -> Self {
        Self::new(ty, move |env| match self.eval(env)? {
            Value::Null => Ok(Value::Null),
            value => then(value, env),
        })
    }

    fn eval(&self, env: &Env) -> Result<Value> {
        env.spend(1)?;
        (self.compute)(env)
    }

    fn is_true(&self, env: &Env) -> Result<bool> {
        Ok(self.eval(env)? == Value::Bool(true))
    }
}

/// Values in SQL's order, in which nulls equal one another.
struct Key(Vec<Value>);

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        let mut orders = self.0.iter().zip(&other.0).map(|(left, right)| left.compare(right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Key {}

/// `$1` or the like.
#[derive(Clone, Default)]
pub(crate) struct Parameter {
    /// `None` until its use decides. Text is treated so too, since drivers send names as text.
    ty: Option<Type>,
    value: Option<Value>,
    inferred: Option<Type>,
    /// The type of text that the client gave it or its elements, or else `unknown`.
    declared: Type,
}

impl Parameter {
    pub fn new(arrow: Option<&DataType>, value: Option<Value>) -> Self {
        // A text that was inferred is held otherwise.
        let declared = match arrow {
            Some(DataType::List(element)) if *element.data_type() == DataType::Utf8 => Type::Text,
            Some(DataType::Utf8) => Type::Text,
            Some(DataType::LargeUtf8) => Type::Varchar,
            _ => Type::Unknown,
        };
        let ty = arrow.and_then(Type::of).filter(|ty| !ty.is_string() && *ty != Type::Unknown);
        Self { ty, value, inferred: None, declared }
    }
}

/// Turns one statement into closures.
pub(crate) struct Binder {
    pub catalog: Rc<Catalog>,
    parameters: Vec<Parameter>,
    /// Whether it is only being prepared, so that its parameters have no values.
    is_preparing: bool,
    cursors: usize,
    /// Each cursor that has been read so far, once for each time.
    reads: Vec<Cursor>,
    /// The `SELECT`s that enclose what is being bound, outermost first.
    scopes: Vec<Scope>,
    ctes: Vec<Cte>,
}

impl Binder {
    pub fn new(catalog: Rc<Catalog>, parameters: Vec<Parameter>, is_preparing: bool) -> Self {
        let (cursors, reads, scopes, ctes) = Default::default();
        Self { catalog, parameters, is_preparing, cursors, reads, scopes, ctes }
    }

    /// A whole statement, with its columns as a client is sent them.
    pub fn statement(&mut self, query: &sqlparser::ast::Query) -> Result<Plan> {
        let plan = self.query(query)?;
        self.for_client(plan)
    }

    pub fn parameter_types(&self) -> impl Iterator<Item = Type> {
        self.parameters.iter().map(|it| it.ty.or(it.inferred).unwrap_or(Type::Text))
    }

    /// The state in which to run what has been bound.
    pub fn finish(self) -> Env {
        let current = RefCell::new(vec![Row::default(); self.cursors]);
        Env { catalog: self.catalog, current, steps: Cell::new(0) }
    }

    fn new_cursor(&mut self) -> Cursor {
        self.cursors += 1;
        self.cursors - 1
    }

    /// Binds something, and says which of the cursors outside it that reads.
    fn tracked<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, BTreeSet<Cursor>)> {
        let (first_own, first_read) = (self.cursors, self.reads.len());
        let bound = bind(self)?;
        let outside: BTreeSet<_> =
            self.reads.drain(first_read..).filter(|&it| it < first_own).collect();
        self.reads.extend(&outside);
        Ok((bound, outside))
    }
}
