//! An error as an HTTP response. The body has the fields that InfluxDB's clients look for.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use trefoil_model::{Error, ErrorKind};

pub(super) struct Failure(pub Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (Self(error), (status, code)) = (&self, classify(self.0.kind));
        let (sqlstate, hint) = (error.kind.sqlstate(), error.advice());
        let body =
            json!({"code": code, "sqlstate": sqlstate, "message": error.message, "hint": hint});
        let mut response = (status, Json(body)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Basic realm=\"Trefoil\", charset=\"UTF-8\"");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}

/// Telegraf drops a batch that gets 400, and sends it again after 429 or 5xx. So only bad input may get 400.
fn classify(kind: ErrorKind) -> (StatusCode, &'static str) {
    use ErrorKind::*;
    match kind {
        WrongPassword | LoginRefused => (StatusCode::UNAUTHORIZED, "unauthorized"),
        Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
        UndefinedTable => (StatusCode::NOT_FOUND, "not found"),
        TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "request too large"),
        TooManyLogins | Overloaded => (StatusCode::TOO_MANY_REQUESTS, "too many requests"),
        Cancelled => (StatusCode::GATEWAY_TIMEOUT, "timeout"),
        Unavailable | OutcomeUnknown | DiskFull | OutOfMemory | TooManyConnections => {
            (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
        }
        Corrupt | Mismatch | StaleDisk | Io | Internal => {
            (StatusCode::INTERNAL_SERVER_ERROR, "internal error")
        }
        _ => (StatusCode::BAD_REQUEST, "invalid"),
    }
}
