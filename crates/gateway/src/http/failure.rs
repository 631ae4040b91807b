//! An error as an HTTP response. The body has the fields that InfluxDB's clients look for.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use trefoil_model::{Error, ErrorKind};

pub(super) struct Failure(pub Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl Failure {
    pub fn body(&self) -> Value {
        self.body_with(status_of(self.0.kind))
    }

    pub fn body_with(&self, status: StatusCode) -> Value {
        let Self(error) = self;
        let (sqlstate, hint) = (error.kind.sqlstate(), error.advice());
        json!({"code": code(status), "sqlstate": sqlstate, "message": error.message, "hint": hint})
    }

    pub fn with_status(self, status: StatusCode) -> Response {
        let mut response = (status, Json(self.body_with(status))).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Basic realm=\"Trefoil\", charset=\"UTF-8\"");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = status_of(self.0.kind);
        self.with_status(status)
    }
}

/// For SQL and the console. A collector's request gets the status of its [rejection](super::rejection).
fn status_of(kind: ErrorKind) -> StatusCode {
    use ErrorKind::*;
    match kind {
        WrongPassword | LoginRefused => StatusCode::UNAUTHORIZED,
        Forbidden | ReadOnly => StatusCode::FORBIDDEN,
        UndefinedTable => StatusCode::NOT_FOUND,
        TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        TooManyLogins | Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Cancelled => StatusCode::GATEWAY_TIMEOUT,
        Unavailable | Restart | OutcomeUnknown | DiskFull | OutOfMemory | TooManyConnections => {
            StatusCode::SERVICE_UNAVAILABLE
        }
        Corrupt | Mismatch | StaleDisk | UnknownFormat | Io | Internal => {
            StatusCode::INTERNAL_SERVER_ERROR
        }
        _ => StatusCode::BAD_REQUEST,
    }
}

/// InfluxDB's word for a status.
fn code(status: StatusCode) -> &'static str {
    match status {
        StatusCode::UNAUTHORIZED => "unauthorized",
        StatusCode::FORBIDDEN => "forbidden",
        StatusCode::NOT_FOUND => "not found",
        StatusCode::PAYLOAD_TOO_LARGE => "request too large",
        StatusCode::UNPROCESSABLE_ENTITY => "unprocessable entity",
        StatusCode::TOO_MANY_REQUESTS => "too many requests",
        StatusCode::INTERNAL_SERVER_ERROR => "internal error",
        StatusCode::SERVICE_UNAVAILABLE => "unavailable",
        StatusCode::GATEWAY_TIMEOUT => "timeout",
        _ => "invalid",
    }
}
