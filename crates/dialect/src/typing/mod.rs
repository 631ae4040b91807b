//! Gives scalar expressions the types and the meanings that they have in PostgreSQL.
//!
//! An expression is typed from its leaves up. At each operator, function and cast, the tables of
//! [`trefoil_scalar`] choose a signature, and the arguments are converted to just what it takes. So
//! DataFusion's own coercion finds nothing left to do, and none of its functions can be reached.
//!
//! Comparisons, lists, `LIKE`, `CASE` and the logical operators become DataFusion's own nodes, which
//! its optimiser and our pruning understand. All else becomes a call of a builtin.

pub mod blanks;
mod buckets;
mod calls;
mod collation;
mod conditions;
mod labels;
mod padding;
mod syntax;
mod type_names;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::sql::sqlparser::ast;
pub use labels::Label;
pub use padding::Padding;
use trefoil_model::{Conventions, ErrorKind};
use trefoil_scalar::time::Moment;
use trefoil_scalar::{Call, Function, Interval, TimeStyle, Type, Value, Zone, text};
use trefoil_sql::failure::into_datafusion;
pub use type_names::short_name;

use super::scalar::builtin;
use crate::parameters;

/// How many nodes may be copied for one expression. `x BETWEEN a AND b` and the like use `x` twice,
/// so nesting them doubles it each time.
const MAX_COPIED_NODES: usize = 100_000;

/// An expression and its type.
#[derive(Clone, Debug)]
pub struct Typed {
    /// What computes it.
    pub expr: Expr,
    /// Its type in PostgreSQL.
    pub ty: Type,
    /// Its Arrow type, unless that is the usual one for `ty`.
    held_as: Option<DataType>,
    /// Whether it is a decimal literal that a double [can stand for](as_double).
    may_be_double: bool,
    /// Its type in PostgreSQL, if that is one which is held as text.
    pub label: Option<Label>,
    /// Its [type of text](Self::padding), where it otherwise passes for a `text`.
    pub padding: Padding,
}

impl Typed {
    fn new(expr: Expr, ty: Type) -> Self {
        Self { expr, ty, held_as: None, may_be_double: false, label: None, padding: Padding::Text }
    }

    /// An expression that has been bound already, and has this Arrow type.
    pub fn of(expr: Expr, arrow: DataType) -> Result<Self> {
        let ty = match (&expr, Type::of(&arrow)) {
            (Expr::Literal(ScalarValue::Utf8(_), _), _) => Type::Unknown,
            (_, Some(_)) if arrow == DataType::Utf8 && blanks::name_of(&expr).is_some() => {
                Type::Unknown
            }
            (_, Some(ty)) => ty,
            (_, None) => return Err(refusal("a nested array or a record", "Use its elements.")),
        };
        Ok(Self { held_as: Some(arrow), ..Self::new(expr, ty) })
    }

    /// Its name, if it is a parameter whose type is still to be found.
    fn untyped_parameter(&self) -> Option<&String> {
        let Expr::Placeholder(placeholder) = &self.expr else { return None };
        (self.ty == Type::Unknown && blanks::is_parameter(&self.expr)).then_some(&placeholder.id)
    }

    /// Its name, if it is a parameter that was taken for a text or an array of them. One that was declared so is held otherwise.
    fn inferred_text(&self) -> Option<&String> {
        let Expr::Placeholder(placeholder) = &self.expr else { return None };
        let is_one = match self.held_as.as_ref()? {
            DataType::List(element) => *element.data_type() == DataType::Utf8View,
            other => *other == DataType::Utf8View,
        };
        (is_one && blanks::is_parameter(&self.expr)).then_some(&placeholder.id)
    }

    /// A quoted literal.
    fn unknown(text: &str) -> Self {
        Self::new(lit(text), Type::Unknown)
    }

    /// The text of a quoted literal.
    fn literal(&self) -> Option<&str> {
        self.expr.as_literal().filter(|_| self.ty == Type::Unknown)?.try_as_str()?
    }
}

/// The types by which some operands choose a signature, or the type that they share.
///
/// A decimal literal is a `numeric`, and would make one of the other operands in every row. So it counts as a
/// [`Type::Decimal`] beside one, and also beside an integer if it is `only_compared` with that.
fn types_of<'a>(
    operands: impl IntoIterator<Item = &'a Typed> + Clone,
    only_compared: bool,
) -> Vec<Type> {
    let suits = |it: &Typed| it.ty == Type::Decimal || only_compared && it.ty.is_integer();
    let is_by_doubles = operands.clone().into_iter().any(suits);
    let ty = |it: &Typed| if is_by_doubles && it.may_be_double { Type::Decimal } else { it.ty };
    operands.into_iter().map(ty).collect()
}

/// Gives the expression that a name stands for.
pub(crate) type Names<'a> = &'a dyn Fn(&ast::Ident) -> Result<Typed>;

/// Types the scalar expressions of one query.
pub struct Typer<'a> {
    functions: &'a dyn ContextProvider,
    /// The types of `$1`, `$2` and so on, as far as they are known.
    parameters: &'a [Option<DataType>],
    /// The parameters of unknown type that have been used as a date or a timestamp, and as which first.
    used_as_times: RefCell<HashMap<String, Type>>,
    /// The positions of those that have been used as a decimal, and whether a double would not do for them.
    used_as_decimals: RefCell<Vec<usize>>,
    needs_exact_decimals: Cell<bool>,
    /// What each parameter that the client gave no type was first used as.
    first_uses: RefCell<HashMap<String, (Type, Option<Label>)>>,
    /// Whether the query's text may have [`blanks`].
    has_blanks: bool,
    /// Who is connected and whose rights it uses, unless the plan is for every user.
    user: Option<[&'a str; 2]>,
    zone: Arc<str>,
    /// How dates and names are read.
    pub conventions: Conventions,
    /// What `current_schema()` gives.
    pub current_schema: Option<String>,
    /// How literals are read within a view, which keeps that from when it was made.
    pub literal_style: Option<TimeStyle>,
    /// The literals outside views that have been read as times, each with its type.
    pub time_literals: RefCell<Vec<(String, Type)>>,
    /// Whether buckets follow the rules from before format 17, as the views and defaults of that time do.
    pub has_old_buckets: bool,
    /// Which expressions have been given a collation.
    pub collation: collation::Collation,
    copied_nodes: Cell<usize>,
    /// Counts the calls that ordinary values can make fail, such as a division by a column.
    hazards: Cell<usize>,
    /// Counts all calls that depend on a row. Extreme values can make most of them fail.
    calls: Cell<usize>,
}

impl<'a> Typer<'a> {
    /// `parameters` has the types that are known of `$1`, `$2` and so on.
    pub fn new(
        functions: &'a dyn ContextProvider,
        parameters: &'a [Option<DataType>],
        has_blanks: bool,
        user: Option<[&'a str; 2]>,
        conventions: Conventions,
    ) -> Self {
        let zone = functions.options().execution.time_zone.as_deref().unwrap_or("+00:00").into();
        Self {
            functions,
            parameters,
            used_as_times: RefCell::default(),
            used_as_decimals: RefCell::default(),
            needs_exact_decimals: Cell::new(false),
            first_uses: RefCell::default(),
            has_blanks,
            user,
            zone,
            conventions,
            current_schema: None,
            literal_style: None,
            time_literals: RefCell::default(),
            has_old_buckets: false,
            collation: Default::default(),
            copied_nodes: Cell::new(0),
            hazards: Cell::new(0),
            calls: Cell::new(0),
        }
    }

    /// The Arrow type that values of a type have in this query.
    pub fn arrow(&self, ty: Type) -> DataType {
        ty.arrow(&self.zone)
    }

    /// The values, converted to the type that they have in common. `what` names their place.
    fn unified(&self, what: &str, values: Vec<Typed>) -> Result<Vec<Typed>> {
        values.iter().try_for_each(Typed::check_is_text)?;
        let ty = trefoil_scalar::common_type(what, types_of(&values, false));
        let ty = ty.map_err(into_datafusion)?;
        values.into_iter().map(|value| self.cast(value, ty)).collect()
    }

    /// A value that must be a boolean, as the argument of `what`.
    pub fn condition(&self, value: Typed, what: &str) -> Result<Expr> {
        if !value.ty.fits(Type::Bool) {
            let message = format!("argument of {what} must be type boolean, not type {}", value.ty);
            return Err(error(ErrorKind::DatatypeMismatch, message));
        }
        Ok(self.cast(value, Type::Bool)?.expr)
    }

    /// Whether syntax is a parameter that has no type, and has not been used as a time.
    pub fn is_untyped(&self, syntax: &ast::Expr) -> bool {
        let ast::Expr::Value(value) = syntax else { return false };
        let is_new = |name: &String| !self.used_as_times.borrow().contains_key(name);
        matches!(value.value, ast::Value::Placeholder(_))
            && self.value(&value.value).is_ok_and(|it| it.untyped_parameter().is_some_and(is_new))
    }

    /// Other types to bind the query with, if it has a parameter that is a decimal. That is described as a
    /// double, which is wrong where 2.5 is rounded, or a `bigint` is looked up.
    pub fn with_exact_decimals(&self) -> Option<Vec<Option<DataType>>> {
        let positions = self.used_as_decimals.borrow();
        let last = *positions.iter().max().filter(|_| self.needs_exact_decimals.get())?;
        let mut types = self.parameters.to_vec();
        types.resize(types.len().max(last + 1), None);
        positions.iter().for_each(|&at| types[at] = Some(self.arrow(Type::Numeric)));
        Some(types)
    }

    /// The type of each parameter's first use. That use may be missing from the plan, as in `pg_typeof`.
    pub fn first_uses(&self) -> HashMap<String, DataType> {
        let uses = self.first_uses.borrow();
        uses.iter().map(|(name, &(ty, _))| (name.clone(), self.arrow(ty))).collect()
    }

    fn note_first_use(&self, value: &Typed, ty: Type, label: Option<Label>) {
        if let Some(name) = value.untyped_parameter().or(value.inferred_text()) {
            self.first_uses.borrow_mut().entry(name.clone()).or_insert((ty, label));
        }
    }

    /// A parameter that was first used as a name stays one.
    fn as_first_used(&self, value: Typed) -> Result<Typed> {
        let label = value.inferred_text().and_then(|name| self.first_uses.borrow().get(name)?.1);
        match label {
            Some(label @ Label::Name) => self.cast_to_label(value, label),
            _ => Ok(value),
        }
    }

    fn note_use(&self, value: &Typed, ty: Type) {
        self.note_first_use(value, ty, None);
        if let Expr::Placeholder(parameter @ Placeholder { field: None, .. }) = &value.expr
            && ty == Type::Decimal
            && self.first_uses.borrow().get(&parameter.id).is_none_or(|first| first.0 == ty)
        {
            self.used_as_decimals.borrow_mut().extend(parameters::position(parameter));
        }
        if let Some(name) = value.untyped_parameter()
            && matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz)
        {
            self.used_as_times.borrow_mut().entry(name.clone()).or_insert(ty);
        }
    }

    /// A parameter that has been used as a time stays one. By itself, `$1 + interval '1 day'` is an interval.
    fn as_used_before(&self, value: Typed) -> Result<Typed> {
        let used = |name: &String| self.used_as_times.borrow().get(name).copied();
        match value.untyped_parameter().and_then(used) {
            Some(ty) => self.cast(value, ty),
            None => Ok(value),
        }
    }

    /// A value as another type, in that type's usual Arrow form.
    pub fn cast(&self, value: Typed, to: Type) -> Result<Typed> {
        use Type::{Decimal, Float4, Float8, Int2, Int4, Int8, Numeric, Text, Unknown, Varchar};
        let (from, arrow) = (value.ty, self.arrow(to));
        self.note_use(&value, to);
        if !to.is_string() {
            value.check_is_text()?;
        }
        if [from, to].contains(&Type::Bytea) && (from.is_integer() || to.is_integer()) {
            return Err(refusal("a cast between bytea and an integer", "Use to_hex or encode."));
        } else if from.coercion(to).is_none() {
            return Err(error(ErrorKind::CannotCoerce, format!("cannot cast type {from} to {to}")));
        }
        // A constant is read straight as the float, so that its plan is that of a float's literal.
        let is_rounded = from == Numeric && matches!(to, Decimal | Float4 | Float8);
        if let Some(blank) = blanks::name_of(&value.expr).filter(|_| from == Unknown || is_rounded)
        {
            return self.blank_as(blank, from, to);
        } else if let Some(text) = value.literal() {
            return self.read(text, to);
        } else if is_rounded
            && let Some(ScalarValue::LargeBinary(Some(bytes))) = value.expr.as_literal()
            && let Ok(float) = self.read(&trefoil_scalar::Numeric::decode(bytes).to_string(), to)
        {
            return Ok(float);
        } else if value.is_marked() && to == Text {
            // The text is then another expression, and yet a `GROUP BY` finds the value within it.
            return Ok(Typed::new(cast(value.expr, arrow), to));
        } else if value.held_as.clone().unwrap_or_else(|| self.arrow(from)) == arrow {
            return Ok(Typed::new(value.expr, to));
        }
        // Arrow's casts are used only where they cannot fail or differ, since the optimiser can see
        // through those.
        let is_arrows = match (from, to) {
            (Unknown, _) | (Text | Varchar, Text | Varchar) | (Float4, Float8) => true,
            (Int2 | Int4 | Int8, Decimal | Float4 | Float8)
            | (Int2, Int4)
            | (Int2 | Int4, Int8) => true,
            _ => from == to && !matches!(to.element().unwrap_or(to), Numeric | Type::Interval),
        };
        let expr = match value.expr {
            Expr::Literal(constant, _) if is_arrows => lit(constant.cast_to(&arrow)?),
            expr if is_arrows => cast(expr, arrow),
            expr => {
                self.note_hazard(from.is_string());
                // A function takes the zone from its argument, which may have come with another.
                let own = self.arrow(from);
                let is_zoned = from.element().unwrap_or(from) == Type::Timestamptz;
                let is_foreign = is_zoned && value.held_as.is_some_and(|it| it != own);
                let expr = if is_foreign { cast(expr, own) } else { expr };
                let function = trefoil_scalar::cast(from, to, self.conventions.date_order);
                self.apply(function, &[from], vec![expr])?
            }
        };
        Ok(Typed::new(expr, to))
    }

    /// A quoted literal as a value of a type.
    fn read(&self, text: &str, ty: Type) -> Result<Typed> {
        let zone = Zone::of_connection(&self.zone).map_err(into_datafusion)?;
        let order = self.conventions.date_order;
        let parsed = text::parse(text, ty, self.literal_style.unwrap_or(TimeStyle { zone, order }));
        let is_time =
            |ty| matches!(ty, Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz);
        if self.literal_style.is_none() && is_time(ty.element().unwrap_or(ty)) {
            self.time_literals.borrow_mut().push((text.into(), ty));
        }
        // These words are refused everywhere else, because they read the clock.
        if parsed.is_err() && is_time(ty) {
            match Moment::parse_in(text, ty, order) {
                Ok(Moment::Now) => return self.cast(self.now()?, ty),
                Ok(Moment::FromToday(days, micros, None)) if ty != Type::Time => {
                    let after = Interval { months: 0, days: days as i32, micros };
                    let today = self.cast(self.now()?, Type::Date)?;
                    let after = self.constant(after.into(), Type::Interval)?;
                    return self.cast(self.call("+", vec![today, after])?, ty);
                }
                _ => {}
            }
        }
        self.constant(parsed.map_err(into_datafusion)?, ty)
    }

    fn constant(&self, value: Value, ty: Type) -> Result<Typed> {
        let array = trefoil_scalar::to_array(&[value], &self.arrow(ty)).map_err(into_datafusion)?;
        Ok(Typed::new(lit(ScalarValue::try_from_array(&array, 0)?), ty))
    }

    fn now(&self) -> Result<Typed> {
        Ok(Typed::new(self.installed("now")?.call(Vec::new()), Type::Timestamptz))
    }

    /// Chooses the signature of a function or an operator, and converts the arguments to it.
    fn resolve(&self, name: &str, arguments: Vec<Typed>) -> Result<(Call, Vec<Expr>)> {
        let resolve = |arguments: &[Typed]| {
            trefoil_scalar::resolve(
                name,
                &types_of(arguments, conditions::comparison(name).is_some()),
            )
        };
        // Some drivers declare every string that they bind as text, whatever it stands for. And a
        // double may be a numeric in PostgreSQL, so it is accepted by `round(x, 2)` and the like.
        let call = resolve(&arguments).or_else(|failure| {
            let loosen = |it: &Typed| match () {
                _ if blanks::is_parameter(&it.expr) && it.ty.is_string() => Typed::unknown(""),
                _ if it.ty == Type::Float8 => Typed::new(Expr::default(), Type::Decimal),
                _ => {
                    Typed { may_be_double: it.may_be_double, ..Typed::new(Expr::default(), it.ty) }
                }
            };
            resolve(&Vec::from_iter(arguments.iter().map(loosen))).map_err(|_| failure)
        });
        let call = call.map_err(|failure| {
            match arguments.iter().all(|it| matches!(it.ty, Type::Bytea | Type::Unknown)) {
                true if name.contains("~~") => refusal("LIKE on bytea", "Match encode(x, 'hex')."),
                _ => into_datafusion(failure),
            }
        })?;
        let converted = arguments.into_iter().zip(&call.arguments);
        let converted = converted.map(|(argument, &ty)| Ok(self.cast(argument, ty)?.expr));
        let converted = converted.collect::<Result<_>>()?;
        Ok((call, converted))
    }

    /// A call of one of the table's functions or operators.
    fn call(&self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        if labels::TAKE_NAMES_AS_TEXTS.contains(&name)
            && let Some(array) = arguments.first_mut()
        {
            array.label.take_if(|it| *it == Label::Names);
        }
        let is_array = |it: &Typed| it.ty.element().is_some();
        if (name.starts_with("array_") || name == "||" && arguments.iter().any(is_array))
            && let Some(label) = arguments.iter().find_map(|it| it.label)
        {
            return Err(if label == Label::Names { Label::Name } else { label }.in_an_array());
        }
        let (call, arguments) = self.resolve(name, arguments)?;
        self.note_hazard(match name {
            "/" | "%" | "mod" | "div" => {
                arguments[1].any_column_refs() || arguments[1].contains_outer()
            }
            "to_timestamp" => arguments.len() == 2,
            "ln" | "log" | "log10" | "sqrt" | "power" | "pow" | "^" | "asin" | "acos" => true,
            _ => matches!(name, "to_date" | "to_number" | "make_date" | "width_bucket"),
        });
        Ok(Typed::new(self.apply(call.function, &call.arguments, arguments)?, call.result))
    }

    /// A call of a function with arguments of these types.
    fn apply(&self, function: &Function, types: &[Type], mut arguments: Vec<Expr>) -> Result<Expr> {
        self.mind_collation(function, &mut arguments)?;
        let name = function.name.trim_end_matches("_array");
        if function.takes_decimal() && ["round", "int2", "int4", "int8"].contains(&name) {
            self.needs_exact_decimals.set(true);
        }
        let varies = arguments.iter().any(|it| it.any_column_refs() || it.contains_outer());
        self.calls.set(self.calls.get() + usize::from(varies));
        let installed = self.installed(&builtin::name_in_plans(function))?;
        let is_local = types.contains(&Type::Timestamp);
        Ok(if is_local { builtin::for_local_time(installed) } else { installed }.call(arguments))
    }

    fn installed(&self, name: &str) -> Result<Arc<datafusion::logical_expr::ScalarUDF>> {
        let missing = || error(ErrorKind::Internal, format!("{name} is not installed"));
        self.functions.get_function_meta(name).ok_or_else(missing)
    }

    /// A count that rises whenever a call is met which some row's values could make fail.
    pub fn risks(&self) -> usize {
        self.hazards.get() + self.calls.get()
    }

    /// The same for ordinary values.
    pub fn hazards(&self) -> usize {
        self.hazards.get()
    }

    /// Counts something that may fail for some row, if it `is_one`.
    pub fn note_hazard(&self, is_one: bool) {
        self.hazards.set(self.hazards.get() + usize::from(is_one));
    }

    /// An expression that is about to be used once more.
    fn copy(&self, value: &Typed) -> Result<Typed> {
        value.expr.apply(|_| {
            self.copied_nodes.set(self.copied_nodes.get() + 1);
            Ok(TreeNodeRecursion::Continue)
        })?;
        if self.copied_nodes.get() > MAX_COPIED_NODES {
            return Err(refusal(
                "an expression that expands this far",
                "Compute its parts in a subquery.",
            ));
        }
        Ok(value.clone())
    }
}

/// An error for an expression that PostgreSQL would not accept either.
fn error(kind: ErrorKind, message: impl Into<String>) -> DataFusionError {
    into_datafusion(kind.error(message.into()))
}

/// An error for an expression that PostgreSQL may accept. `instead` says what to write.
fn refusal(what: &str, instead: &str) -> DataFusionError {
    into_datafusion(
        ErrorKind::Unsupported.error(format!("{what} is not supported")).with_hint(instead),
    )
}

/// What an identifier stands for: as written if it is quoted, and otherwise in lower case.
fn folded(name: &ast::Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}
