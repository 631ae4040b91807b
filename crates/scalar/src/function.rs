//! One signature of a function, an operator or a cast, and how it is run on a batch of rows.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::take;
use arrow::datatypes::DataType;
use trefoil_model::{ErrorKind, Result};

use crate::column::{Argument, conform, internal, reader, to_array};
use crate::text::{Letters, Pattern, Patterns};
use crate::{Type, Value, Zone};

/// The most that one call may make for one batch of rows. Functions allocate without asking the
/// memory pool, so `repeat('x', 2000000000)` could otherwise take a node down.
const MAX_BATCH_BYTES: usize = 64 << 20;

/// Fails if a result of this size is too large. Whatever can make far more than it was given asks
/// this before it allocates.
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_BATCH_BYTES {
        return Ok(());
    }
    Err(ErrorKind::OutOfMemory.error("a function would make over 64 MiB for one batch of rows"))
}

/// What a function takes in one position, or returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parameter {
    /// This type.
    Exactly(Type),
    /// `T`: the type that all the `T` and `T[]` arguments of a call have in common.
    Element,
    /// `T[]`: an array of that type.
    Array,
    /// `any`: each such argument keeps its own type.
    Any,
}

impl Parameter {
    fn named(name: &str) -> Self {
        match name {
            "T" => Self::Element,
            "T[]" => Self::Array,
            "any" => Self::Any,
            _ => Self::Exactly(Type::named(name).unwrap_or_else(|| panic!("no type {name}"))),
        }
    }
}

impl fmt::Display for Parameter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exactly(Type::Array(element)) => write!(f, "{}[]", element.name()),
            Self::Exactly(ty) => f.write_str(ty.name()),
            Self::Element => f.write_str("T"),
            Self::Array => f.write_str("T[]"),
            Self::Any => f.write_str("any"),
        }
    }
}

/// What a function may need to know besides its arguments' values.
pub(crate) struct Context {
    /// The connection's time zone.
    pub zone: Zone,
    /// The types of the arguments.
    pub types: Vec<Type>,
    pub result: Type,
    pub letters: Letters,
    patterns: RefCell<Patterns>,
}

impl Context {
    pub fn new(zone: Zone, types: Vec<Type>, result: Type) -> Self {
        Self { zone, types, result, letters: Letters::Unicode, patterns: RefCell::default() }
    }

    /// A regular expression, compiled.
    pub fn pattern(&self, source: &str, flags: &str) -> Result<Arc<Pattern>> {
        self.patterns.borrow_mut().get(source, flags, self.letters)
    }
}

pub(crate) type RowBody = fn(&[Value], &Context) -> Result<Value<'static>>;
pub(crate) type BatchBody = fn(&[Argument], usize) -> Result<ArrayRef>;

pub(crate) type QuickBody = fn(&[Argument], usize) -> Option<ArrayRef>;

pub(crate) type RunStarts = fn(&[Argument], &Context) -> Option<Vec<usize>>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Body {
    /// Computes one row, and is not asked if an argument is null.
    Strict(RowBody),
    /// Computes one row, whose arguments may be null.
    Lenient(RowBody),
    /// Computes a whole batch of this many rows. Arithmetic does, for speed.
    Batch(BatchBody),
    /// The same, where a null argument need not make the result null.
    LenientBatch(BatchBody),
    /// Stands for the signature that takes these types instead.
    Widened(&'static [Type]),
    /// A comparison or an aggregate, which the query engine does by itself.
    Comparison,
}

/// One signature of a function, an operator or a cast.
#[derive(Debug)]
pub struct Function {
    /// The function's name, or the operator. A cast is named for the type that it gives.
    pub name: &'static str,
    /// What it takes.
    pub parameters: Vec<Parameter>,
    /// Whether the last parameter may be repeated.
    pub is_variadic: bool,
    /// What it gives.
    pub returns: Parameter,
    pub(crate) body: Body,
    /// Gives the same results as a body of one row, for those batches that it has a quicker way for.
    pub(crate) quick: Option<QuickBody>,
    /// Finds the rows whose result may differ from that of the row before, if that is quicker than to work it out.
    pub(crate) run_starts: Option<RunStarts>,
}

impl Function {
    /// Reads a signature such as `date_trunc(text, timestamptz) timestamptz` or `concat(any...) text`.
    pub(crate) fn new(signature: &str, body: Body) -> Self {
        let (name, rest) = signature.split_once('(').expect("a signature has parameters");
        let (parameters, returns) = rest.split_once(") ").expect("a signature has a result");
        let names = parameters.trim_end_matches("...").split(", ").filter(|it| !it.is_empty());
        Self {
            // The table is built once, and lives as long as the process.
            name: name.to_owned().leak(),
            parameters: names.map(Parameter::named).collect(),
            is_variadic: parameters.ends_with("..."),
            returns: Parameter::named(returns),
            body,
            quick: None,
            run_starts: None,
        }
    }

    /// Whether it is a comparison, which the query engine must do by itself.
    pub fn is_comparison(&self) -> bool {
        matches!(self.body, Body::Comparison)
    }

    /// Whether its result is null whenever an argument is.
    pub fn is_strict(&self) -> bool {
        !matches!(self.body, Body::Lenient(_) | Body::LenientBatch(_))
    }

    /// Whether it can give another result for the same arguments.
    pub fn is_volatile(&self) -> bool {
        self.name == "random"
    }

    /// Whether it takes a [`Type::Decimal`], which Arrow cannot tell from a double.
    pub fn takes_decimal(&self) -> bool {
        let types = [Type::Decimal, Type::Decimal.array()];
        types.iter().any(|&ty| self.parameters.contains(&Parameter::Exactly(ty)))
    }

    /// The parameters for a call with this many arguments, if it takes that many.
    pub(crate) fn parameters_for(&self, count: usize) -> Option<impl Iterator<Item = Parameter>> {
        let own = self.parameters.len();
        let fits = count == own || (self.is_variadic && count > own);
        fits.then(|| (0..count).map(move |at| self.parameters[at.min(own - 1)]))
    }

    /// The result's type, if this is the signature for arguments that have already been converted
    /// to these types. A node that is sent a plan finds the signature again in this way.
    pub fn result_for(&self, types: &[Type]) -> Option<Type> {
        let as_held = |ty: Type| match ty {
            Type::Decimal => Type::Float8,
            Type::Array(Type::Decimal) => Type::Float8.array(),
            other => other,
        };
        let mut element = None;
        for (parameter, &ty) in self.parameters_for(types.len())?.zip(types) {
            let fits = match parameter {
                Parameter::Exactly(wanted) => as_held(wanted) == ty,
                Parameter::Element => *element.get_or_insert(ty) == ty,
                Parameter::Array => ty.element().is_some_and(|it| *element.get_or_insert(it) == it),
                Parameter::Any => true,
            };
            fits.then_some(())?;
        }
        match (self.body, self.returns) {
            (Body::Widened(_) | Body::Comparison, _) => None,
            (_, Parameter::Exactly(ty)) => Some(ty),
            (_, Parameter::Array) => element.map(Type::array),
            _ => element,
        }
    }

    /// The result for each of `rows` rows. `types` are those that [`Self::result_for`] accepted.
    pub fn call(
        &self,
        mut arguments: Vec<Argument>,
        types: Vec<Type>,
        rows: usize,
        zone: &Arc<str>,
    ) -> Result<ArrayRef> {
        let mismatch = || ErrorKind::Internal.error(format!("{self} was given other types"));
        let result = self.result_for(&types).ok_or_else(mismatch)?;
        let output = result.arrow(zone);
        for (argument, ty) in arguments.iter_mut().zip(&types) {
            argument.values = conform(&argument.values, &ty.arrow(zone))?;
        }
        let is_null = |it: &Argument| it.is_constant && it.values.logical_null_count() > 0;
        let results = match self.body {
            _ if self.is_strict() && arguments.iter().any(is_null) => {
                Ok(new_null_array(&output, rows))
            }
            _ if let Some(results) = self.quick.and_then(|quick| quick(&arguments, rows)) => {
                Ok(results)
            }
            Body::Batch(body) | Body::LenientBatch(body) => body(&arguments, rows),
            Body::Strict(body) | Body::Lenient(body) => {
                let context = Context::new(Zone::of_connection(zone)?, types, result);
                self.by_rows(body, &arguments, &context, rows, &output)
            }
            _ => Err(mismatch()),
        };
        // PostgreSQL's numeric would have had room for it.
        results.map_err(|error| match error.kind {
            ErrorKind::NumberOutOfRange if self.takes_decimal() && result == Type::Decimal => {
                let message =
                    "a decimal is held as a double, and this result is beyond a double's range";
                ErrorKind::Unsupported.error(message).with_hint("Cast an operand to numeric.")
            }
            _ => error,
        })
    }

    /// Rows are sorted by their tags and time, so neighbours often have the same arguments. Each
    /// run of such rows is computed once.
    fn by_rows(
        &self,
        body: RowBody,
        arguments: &[Argument],
        context: &Context,
        rows: usize,
        output: &DataType,
    ) -> Result<ArrayRef> {
        let starts = self.run_starts.and_then(|find| find(arguments, context));
        let starts = starts.map_or_else(|| run_starts(arguments, rows), Ok)?;
        let readers: Vec<_> = arguments.iter().map(|argument| reader(&argument.values)).collect();
        let mut values = vec![Value::Null; arguments.len()];
        let (mut results, mut bytes) = (Vec::with_capacity(starts.len()), 0);
        for (run, &row) in starts.iter().enumerate() {
            for (at, read) in readers.iter().enumerate() {
                if run == 0 || !arguments[at].is_constant {
                    values[at] = read(row);
                }
            }
            let is_null = self.is_strict() && values.iter().any(Value::is_null);
            let result = if is_null { Value::Null } else { body(&values, context)? };
            bytes += result.heap_bytes() * (starts.get(run + 1).unwrap_or(&rows) - row);
            check_size(bytes)?;
            results.push(result);
        }
        let results = to_array(&results, output)?;
        if starts.len() == rows {
            return Ok(results);
        }
        let mut runs = Vec::with_capacity(rows);
        for run in 0..starts.len() {
            runs.resize(*starts.get(run + 1).unwrap_or(&rows), run as u32);
        }
        take(&results, &UInt32Array::from(runs), None).map_err(internal)
    }
}

/// The rows in which some argument has other bits than in the row before.
fn run_starts(arguments: &[Argument], rows: usize) -> Result<Vec<usize>> {
    let mut varying = arguments.iter().filter(|it| !it.is_constant).map(|it| &it.values);
    if rows < 2 || varying.clone().any(|values| values.data_type().is_nested()) {
        return Ok((0..rows).collect());
    }
    let changes = varying.try_fold(None, |so_far, values| {
        let changes = distinct(&values.slice(1, rows - 1), &values.slice(0, rows - 1));
        let changes = changes.map_err(internal)?.into_parts().0;
        Result::<_>::Ok(Some(so_far.map_or(changes.clone(), |so_far| &so_far | &changes)))
    })?;
    let later = changes.iter().flat_map(|changes| changes.set_indices()).map(|row| row + 1);
    Ok(std::iter::once(0).chain(later).collect())
}

impl fmt::Display for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parameters: Vec<_> = self.parameters.iter().map(ToString::to_string).collect();
        let more = if self.is_variadic { "..." } else { "" };
        write!(f, "{}({}{more}) {}", self.name, parameters.join(", "), self.returns)
    }
}
