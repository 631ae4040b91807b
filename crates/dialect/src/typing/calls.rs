//! Calls of functions by name: those of the table, and the few that need more than a signature.

use std::collections::HashSet;
use std::sync::LazyLock;

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;
use trefoil_scalar::text::excerpt;
use trefoil_scalar::{Type, Value};
use trefoil_sql::failure::into_datafusion;
use trefoil_sql::statement::{ASSIGN, ASSIGN_TO_COLUMN};

use super::conditions::{first_of, of_type};
use super::type_names::Target;
use super::{Label, Names, Padding, Typed, Typer, error, folded, refusal};

/// The table's functions that stand for syntax, and have no name in SQL.
const UNNAMED: [&str; 15] = [
    "all",
    "any",
    "array",
    "as_char",
    "as_name",
    "as_names",
    "as_regtype",
    "as_timestamp",
    "as_timestamptz",
    "ascii_only",
    "compare",
    "compare_with_nulls",
    "first_present",
    "modified",
    "subscript",
];

const INTERVAL_PARTS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

/// The names of DataFusion's own functions. Some are installed for plans to use, but not for queries.
static DATAFUSIONS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let functions = SessionStateDefaults::default_scalar_functions();
    let names =
        functions.iter().flat_map(|it| it.aliases().iter().cloned().chain([it.name().into()]));
    names.filter(|name| name != "version").collect()
});

const LISTED: &str = "docs/sql.md lists the functions that there are.";

fn described(name: &str, arguments: &[Typed]) -> String {
    let types: Vec<_> = arguments.iter().map(|it| it.ty.to_string()).collect();
    format!("function {}({})", excerpt(name), excerpt(&types.join(", ")))
}

fn name_of(function: &ast::Function) -> String {
    let parts = function.name.0.iter().filter_map(|part| part.as_ident()).map(folded);
    let name = parts.collect::<Vec<_>>().join(".");
    name.strip_prefix("pg_catalog.").unwrap_or(&name).into()
}

/// The arguments, if the syntax is a plain call of this name.
pub(super) fn arguments_of<'a>(name: &str, syntax: &'a ast::Expr) -> Option<Vec<&'a ast::Expr>> {
    let ast::Expr::Function(function) = syntax else { return None };
    let ast::FunctionArguments::List(list) = &function.args else { return None };
    let plain = |argument: &'a ast::FunctionArg| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    };
    (name_of(function) == name).then(|| list.args.iter().map(plain).collect())?
}

pub(super) fn only_argument_of<'a>(name: &str, syntax: &'a ast::Expr) -> Option<&'a ast::Expr> {
    arguments_of(name, syntax).filter(|all| all.len() == 1)?.pop()
}

impl Typer<'_> {
    pub(super) fn written_call(&self, function: &ast::Function, names: Names) -> Result<Typed> {
        let name = name_of(function);
        let written = match &function.args {
            ast::FunctionArguments::List(list) => &list.args[..],
            _ => &[],
        };
        let zero = || Typed::new(lit(0i32), Type::Int4);
        let mut arguments = Vec::new();
        for argument in written {
            use ast::FunctionArg::{Named, Unnamed};
            match argument {
                Unnamed(ast::FunctionArgExpr::Expr(value)) => {
                    arguments.push(self.bind(value, names)?)
                }
                Named { name: part, arg: ast::FunctionArgExpr::Expr(value), .. }
                    if let Some(at) = INTERVAL_PARTS.iter().position(|it| *it == folded(part))
                        && name == "make_interval" =>
                {
                    arguments.resize_with(arguments.len().max(at + 1), zero);
                    arguments[at] = self.bind(value, names)?;
                }
                _ => {
                    return Err(refusal(
                        "this kind of argument",
                        "Give each argument by its position.",
                    ));
                }
            }
        }
        if name == "make_interval" {
            arguments.resize_with(arguments.len().max(INTERVAL_PARTS.len()), zero);
        }
        self.function(&name, arguments)
    }

    pub(super) fn function(&self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        let now_as = |ty| self.cast(self.now()?, ty);
        match (name, arguments.len()) {
            // Nothing reads a clock: these are the times of the transaction's first snapshot, and of the query's.
            ("now" | "transaction_timestamp", 0) => self.now(),
            ("statement_timestamp" | "clock_timestamp", 0) => {
                let time = self.installed("statement_timestamp")?.call(Vec::new());
                Ok(Typed::new(time, Type::Timestamptz))
            }
            ("current_date", 0) => now_as(Type::Date),
            ("current_timestamp" | "localtimestamp" | "localtime", 0 | 1) => {
                let now = now_as(match name {
                    "localtime" => Type::Time,
                    "localtimestamp" => Type::Timestamp,
                    _ => Type::Timestamptz,
                })?;
                arguments
                    .into_iter()
                    .try_fold(now, |now, digits| self.call("modified", vec![now, digits]))
            }
            ("current_time", _) => {
                Err(refusal("the type time with time zone", "Use localtime or now()."))
            }
            (which @ ("current_user" | "session_user" | "current_role" | "user"), 0) => {
                let shared =
                    || refusal("the user's name in a shared plan", "Plan the query in full.");
                Ok(self
                    .constant(
                        self.user.ok_or_else(shared)?[usize::from(which != "session_user")].into(),
                        Type::Text,
                    )?
                    .labelled(Label::Name))
            }
            ("current_schema", 0) => {
                let schema = self.current_schema.as_deref();
                Ok(self.constant(schema.into(), Type::Text)?.labelled(Label::Name))
            }
            ("current_database" | "current_catalog", 0) => Ok(self
                .cast(self.of_connection(name, arguments)?, Type::Text)?
                .labelled(Label::Name)),
            (ASSIGN | ASSIGN_TO_COLUMN, 2) => {
                let ty = arguments[1].ty;
                self.assign(arguments.remove(0), ty, name == ASSIGN_TO_COLUMN)
            }
            ("age", 1) => {
                arguments.insert(0, now_as(Type::Date)?);
                self.call(name, arguments)
            }
            ("coalesce", 1..) => {
                let label = self.label_among(&arguments)?;
                let padding = Padding::among(&arguments);
                self.marked(Typed { padding, ..self.coalesce(arguments)? }, label)
            }
            // PostgreSQL compares types by their numbers, and would give one.
            ("nullif" | "greatest" | "least", 1..)
                if arguments.iter().any(|it| it.label == Some(Label::Regtype)) =>
            {
                Err(refusal(&format!("{name} of a regtype"), "Cast pg_typeof(x) to text."))
            }
            ("nullif", 2) => {
                arguments.iter().try_for_each(Typed::check_is_text)?;
                let (value, other) = (arguments.remove(0), arguments.remove(0));
                let value = self.beside(value, other.label)?;
                let label = value.label;
                // It has the type in which the two are compared.
                let padding = match (value.padding(), other.padding()) {
                    (Padding::Padded, Padding::Text) if other.ty != Type::Unknown => Padding::Text,
                    (Padding::Padded, _) | (Padding::Varchar, Padding::Padded) => Padding::Padded,
                    _ => Padding::Text,
                };
                self.marked(Typed { padding, ..self.null_if(value, other)? }, label)
            }
            ("greatest" | "least", 1..) => {
                let label = self.label_among(&arguments)?;
                let padding = Padding::among(&arguments);
                let arguments = self.unified(&name.to_uppercase(), arguments)?.into_iter();
                let arguments =
                    arguments.map(|it| self.marked(it, label)).collect::<Result<_>>()?;
                self.marked(Typed { padding, ..self.call(name, arguments)? }, label)
            }
            ("date_bin", 2 | 3) | ("time_bucket", 2..=5) => self.bucket(name, arguments),
            ("between symmetric", 3) => {
                let row = |at: usize| Result::<_>::Ok(vec![self.copy(&arguments[at])?]);
                let between = |low, high| self.between(row(0)?, row(low)?, row(high)?);
                Ok(Typed::new(between(1, 2)?.or(between(2, 1)?), Type::Bool))
            }
            ("pg_typeof", 1) => Ok(self
                .constant(arguments[0].type_name().into(), Type::Text)?
                .labelled(Label::Regtype)),
            ("trefoil_functions", 0) => {
                let is_variant = |name: &str| name.ends_with("_dmy") || name.ends_with("_ymd");
                let signatures = trefoil_scalar::all().filter(|it| !is_variant(it.name));
                let signatures = signatures.map(|it| Value::from(it.to_string()));
                self.constant(Value::Array(signatures.collect()), Type::Text.array())
            }
            ("row", _) => Err(refusal("a row as a value", "Use its fields one by one.")),
            (_, 1)
                if let Some(ty) =
                    Type::named(name).filter(|_| !matches!(name, "unknown" | "decimal")) =>
            {
                self.convert(arguments.remove(0), &Target::from(ty))
            }
            _ if trefoil_scalar::named(name).is_empty()
                || UNNAMED.contains(&name)
                || trefoil_scalar::cast_target(name).is_some() =>
            {
                self.of_connection(name, arguments)
            }
            _ => {
                // PostgreSQL has further signatures of some functions, mostly for these two types.
                let types: Vec<_> = arguments.iter().map(|it| it.ty).collect();
                let takes_so_many = trefoil_scalar::named(name)
                    .iter()
                    .any(|it| it.is_variadic || it.parameters.len() == types.len());
                let is_rare = !takes_so_many
                    || matches!(name, "gcd" | "lcm")
                    || types.iter().any(|ty| matches!(ty, Type::Bytea | Type::Time));
                if is_rare && trefoil_scalar::resolve(name, &types).is_err() {
                    return Err(refusal(&described(name, &arguments), LISTED));
                }
                self.call(name, arguments)
            }
        }
    }

    fn assign(&self, value: Typed, to: Type, keeps_fractions: bool) -> Result<Typed> {
        if !value.ty.can_be_assigned_to(to) {
            let message = format!(
                "an argument of type {} cannot be coerced to the expected type {to}",
                value.ty
            );
            return Err(error(ErrorKind::DatatypeMismatch, message));
        }
        match keeps_fractions && to.is_integer() && value.ty.is_number() {
            true => Ok(value),
            false => self.cast(value, to),
        }
    }

    /// A function that tells about the server or the connection, such as `version()`.
    fn of_connection(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let is_internal = name != "trefoil_snapshot" && name.starts_with("trefoil_");
        let function = self.functions.get_function_meta(name);
        let function = function.filter(|it| {
            !is_internal && !DATAFUSIONS.contains(name) && !super::builtin::is_one(it)
        });
        let Some(function) = function else {
            let (call, hint) = (described(name, &arguments), LISTED);
            return Err(match trefoil_scalar::is_in_postgres(name) {
                true => refusal(&call, hint),
                false => into_datafusion(
                    ErrorKind::UndefinedFunction
                        .error(format!("{call} does not exist"))
                        .with_hint(hint),
                ),
            });
        };
        let call = function.call(arguments.into_iter().map(|it| it.expr).collect());
        let wrong = |_| {
            error(
                ErrorKind::UndefinedFunction,
                format!("function {name} does not take these arguments"),
            )
        };
        let ty = call.get_type(&DFSchema::empty()).map_err(wrong)?;
        Typed::of(call, ty)
    }

    /// Later arguments are computed only where they are needed, unless they cost nothing.
    fn coalesce(&self, arguments: Vec<Typed>) -> Result<Typed> {
        let mut arguments = self.unified("COALESCE", arguments)?;
        let is_plain = |it: &Typed| matches!(it.expr, Expr::Literal(..) | Expr::Column(_));
        // Otherwise each is computed twice, and `random()` would be drawn twice.
        let draws = arguments.iter().rev().skip(1).any(|it| it.expr.is_volatile());
        if draws || arguments[1..].iter().all(is_plain) {
            return self.call("first_present", arguments);
        }
        let Typed { expr: last, ty, .. } = arguments.remove(arguments.len() - 1);
        let branch = |it: Typed| Ok((self.copy(&it)?.expr.is_not_null(), it.expr));
        let branches = arguments.into_iter().map(branch).collect::<Result<Vec<_>>>()?;
        Ok(Typed::new(of_type(first_of(branches, last), ty), ty))
    }

    /// The result has the type that the first argument has as an operand of `=`. PostgreSQL has that
    /// operator for any two integers, floats or timestamps, and so does not widen those.
    fn null_if(&self, value: Typed, other: Typed) -> Result<Typed> {
        if value.expr.is_volatile() {
            let what = "a volatile function such as random() in the first argument of nullif";
            return Err(refusal(what, "Work it out in a subquery in FROM."));
        }
        let call = trefoil_scalar::resolve("=", &[value.ty, other.ty]).map_err(into_datafusion)?;
        let keeps_type = match call.arguments[0] {
            Type::Float8 => value.ty == Type::Float4,
            Type::Timestamp | Type::Timestamptz => value.ty != Type::Unknown,
            ty => ty.is_integer() && value.ty.is_integer(),
        };
        let ty = if keeps_type { value.ty } else { call.arguments[0] };
        let is_equal = self.compare(self.copy(&value)?, Operator::Eq, other)?;
        let null = lit(ScalarValue::try_from(self.arrow(ty))?);
        let case = first_of([(is_equal, null)], self.cast(value, ty)?.expr);
        Ok(Typed::new(of_type(case, ty), ty))
    }
}
