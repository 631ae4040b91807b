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
        let (Self(error), (_, code)) = (self, classify(self.0.kind));
        let (sqlstate, hint) = (error.kind.sqlstate(), error.advice());
        json!({"code": code, "sqlstate": sqlstate, "message": error.message, "hint": hint})
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (status, _) = classify(self.0.kind);
        let mut response = (status, Json(self.body())).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Basic realm=\"Trefoil\", charset=\"UTF-8\"");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}

/// InfluxDB's clients send a batch again after 429 or 5xx, and Telegraf also after 401, 403 and 413. Any other status
/// has them drop it, so only bad input may get one. There is no `Retry-After`: the clients would use up their five
/// retries at that pace, where their own last three minutes.
fn classify(kind: ErrorKind) -> (StatusCode, &'static str) {
    use ErrorKind::*;
    match kind {
        WrongPassword | LoginRefused => (StatusCode::UNAUTHORIZED, "unauthorized"),
        Forbidden | ReadOnly => (StatusCode::FORBIDDEN, "forbidden"),
        UndefinedTable => (StatusCode::NOT_FOUND, "not found"),
        TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "request too large"),
        TooManyLogins | Overloaded => (StatusCode::TOO_MANY_REQUESTS, "too many requests"),
        Cancelled => (StatusCode::GATEWAY_TIMEOUT, "timeout"),
        Unavailable | Restart | OutcomeUnknown | DiskFull | OutOfMemory | TooManyConnections => {
            (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
        }
        Corrupt | Mismatch | StaleDisk | UnknownFormat | Io | Internal => {
            (StatusCode::INTERNAL_SERVER_ERROR, "internal error")
        }
        _ => (StatusCode::BAD_REQUEST, "invalid"),
    }
}
