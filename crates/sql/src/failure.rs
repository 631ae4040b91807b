//! Errors on their way into and out of DataFusion, and panics turned into errors.

use std::any::Any;
use std::fmt;
use std::panic::AssertUnwindSafe;

use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use futures::FutureExt;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_scalar::Type;

/// One of our errors inside one of DataFusion's. Between the stages of a distributed plan only its
/// text survives, so the text is all of it.
#[derive(Debug)]
struct Carried(Error);

impl fmt::Display for Carried {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(&self.0).map_err(|_| fmt::Error)?)
    }
}

impl std::error::Error for Carried {}

/// Wraps an error so that [`from_datafusion`] gives it back unchanged, on any node.
pub fn into_datafusion(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(Carried(error)))
}

/// What a client should hear of a DataFusion error.
pub fn from_datafusion(error: DataFusionError) -> Error {
    classify(error.find_root())
}

/// What a client should hear of an Arrow error.
pub fn from_arrow(error: ArrowError) -> Error {
    from_datafusion(error.into())
}

fn classify(error: &DataFusionError) -> Error {
    use DataFusionError as E;
    match error {
        E::External(inner) => external(inner.as_ref()),
        E::ArrowError(inner, _) => arrow(inner),
        E::Context(_, inner) | E::Diagnostic(_, inner) => classify(inner),
        E::Shared(inner) => classify(inner),
        E::Collection(errors) if !errors.is_empty() => classify(&errors[0]),
        E::SQL(inner, _) => ErrorKind::Syntax.error(inner.to_string()),
        E::NotImplemented(message) => ErrorKind::Unsupported.error(in_sql_terms(message)),
        E::Plan(message) => match message.split_once("given name and argument types '") {
            Some((_, rest)) => {
                let call = in_sql_terms(rest.split('\'').next().unwrap_or_default());
                ErrorKind::UndefinedFunction.error(format!("function {call} does not exist"))
            }
            None => ErrorKind::InvalidQuery.error(in_sql_terms(message)),
        },
        E::SchemaError(inner, _) => match **inner {
            SchemaError::FieldNotFound { .. } => ErrorKind::UndefinedColumn,
            _ => ErrorKind::InvalidQuery,
        }
        .error(inner.to_string()),
        E::Configuration(message) => ErrorKind::InvalidParameter.error(message),
        E::Execution(message) => ErrorKind::BadData.error(in_sql_terms(message)),
        E::ResourcesExhausted(message) => ErrorKind::OutOfMemory.error(message),
        E::IoError(inner) => std::io::Error::new(inner.kind(), inner.to_string()).into(),
        E::Internal(message) => ErrorKind::Internal.error(in_sql_terms(message)),
        other => ErrorKind::Internal.error(other.to_string()),
    }
}

/// A message of DataFusion's or Arrow's, with SQL's name in place of each of Arrow's types.
fn in_sql_terms(mut message: &str) -> String {
    let mut out = String::new();
    while let Some(start) = message.find(|it: char| it.is_ascii_uppercase()) {
        let (before, rest) = message.split_at(start);
        let word = rest.find(|it: char| !it.is_ascii_alphanumeric()).unwrap_or(rest.len());
        let closings = rest.match_indices(')').take(3).map(|(at, _)| at + 1);
        let mut ends = [word].into_iter().chain(closings.filter(|_| rest[word..].starts_with('(')));
        let named = ends.find_map(|end| Some((end, Type::of(&rest[..end].parse().ok()?)?)));
        let (end, name) = named.map_or((word, rest[..word].into()), |it| (it.0, it.1.to_string()));
        out.extend([before, &name]);
        message = &rest[end..];
    }
    out + message
}

fn external(error: &(dyn std::error::Error + 'static)) -> Error {
    if let Some(ours) = error.downcast_ref::<Error>() {
        return ours.clone();
    }
    let text = error.to_string();
    serde_json::from_str(&text).unwrap_or_else(|_| ErrorKind::BadData.error(text))
}

fn arrow(error: &ArrowError) -> Error {
    use ArrowError as E;
    match error {
        E::ExternalError(inner) => external(inner.as_ref()),
        E::DivideByZero => ErrorKind::DivisionByZero.error("division by zero"),
        E::ArithmeticOverflow(message) => ErrorKind::NumberOutOfRange.error(in_sql_terms(message)),
        E::CastError(message) if message.starts_with("Can't cast value") => {
            ErrorKind::NumberOutOfRange.error(in_sql_terms(message))
        }
        E::CastError(message) | E::ParseError(message) => {
            ErrorKind::InvalidText.error(in_sql_terms(message))
        }
        E::NotYetImplemented(message) => ErrorKind::Unsupported.error(in_sql_terms(message)),
        E::MemoryError(message) => ErrorKind::OutOfMemory.error(message),
        E::IoError(message, inner) => std::io::Error::new(inner.kind(), message.clone()).into(),
        E::IpcError(message) => ErrorKind::Internal.error(in_sql_terms(message)),
        other => ErrorKind::BadData.error(in_sql_terms(&other.to_string())),
    }
}

/// The error of a query that needs more stack than there is.
pub fn too_deep() -> Error {
    ErrorKind::TooLarge
        .error("the query is nested too deeply")
        .with_hint("Write a long chain of ORs as an IN list, or split the query.")
}

/// Runs a part of one query, so that a panic in it fails that query alone.
///
/// It is no `async fn`, which would hold room for `work` twice, and be copied about at that size.
pub fn contain<T>(work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    let caught = AssertUnwindSafe(work).catch_unwind();
    caught.map(|outcome| outcome.unwrap_or_else(|panic| Err(panicked(&*panic))))
}

fn panicked(panic: &(dyn Any + Send)) -> Error {
    let message = panic.downcast_ref::<String>().map(String::as_str);
    let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
    ErrorKind::Internal.error(format!("the query panicked: {message}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_errors_survive_being_reduced_to_text() {
        let error = ErrorKind::SnapshotTooOld.error("too old").with_hint("Take another.");
        let DataFusionError::External(inner) = into_datafusion(error.clone()) else { panic!() };
        let sent = DataFusionError::External(inner.to_string().into()).context("in stage 2");
        assert_eq!(from_datafusion(sent), error);
    }

    #[test]
    fn arrows_types_are_given_their_names_in_sql() {
        let message = "Cannot add Utf8View to List(Int32), or Float64";
        assert_eq!(in_sql_terms(message), "Cannot add text to integer[], or double precision");
    }

    #[tokio::test]
    async fn a_panic_becomes_an_error() {
        let error = contain::<()>(async { panic!("oh no") }).await.unwrap_err();
        assert_eq!(error, ErrorKind::Internal.error("the query panicked: oh no"));
    }
}
