//! The status of a collector's request that has failed as a whole. It decides whether the collector drops its points.
//!
//! | sender | sends a request again after |
//! | --- | --- |
//! | Prometheus | 5xx |
//! | Telegraf's `influxdb` output | 5xx |
//! | Telegraf's `influxdb_v2` output | 5xx, 429, 401 and 403, and in halves after 413 |
//! | InfluxDB's client libraries | 5xx and 429 |
//! | OTLP, by its specification | 429, 502, 503 and 504 |
//! | OpenTelemetry's exporter for Python | 5xx and 408 |
//!
//! So 503 is the status for "send it again". It has no `Retry-After`: InfluxDB's clients would use up their five retries
//! at that pace, where their own last three minutes.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use trefoil_model::{Error, ErrorKind};
use trefoil_session::Unsaved;

use super::Failure;

pub(super) struct Rejection(pub Unsaved);

impl Rejection {
    /// For an error of the login, the parameters or the body, before any point has been looked at.
    pub fn at_the_door(error: Error) -> Self {
        Self(Unsaved::Refused(error))
    }

    /// Lists what may make a collector drop a whole request. It sends it again after anything else.
    fn status(&self) -> StatusCode {
        use ErrorKind::*;
        let Unsaved::Refused(error) = &self.0 else { return StatusCode::SERVICE_UNAVAILABLE };
        match error.kind {
            WrongPassword | LoginRefused => StatusCode::UNAUTHORIZED,
            Forbidden | ReadOnly => StatusCode::FORBIDDEN,
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            InvalidBinary | InvalidParameter | Unsupported => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for Rejection {
    /// The error is also among the response's extensions, if the request is to be sent again.
    fn into_response(self) -> Response {
        let (status, Self(Unsaved::Refused(error) | Unsaved::Failed(error))) =
            (self.status(), self);
        let passing = status.is_server_error().then(|| error.clone());
        let mut response = with_advice(error).with_status(status);
        if let Some(error) = passing {
            response.extensions_mut().insert(error);
        }
        response
    }
}

/// Collectors show only the message.
pub(super) fn with_advice(error: Error) -> Failure {
    Failure(Error { message: format!("{error}. {}", error.advice()), ..error })
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde::de::value::{Error as NoVariant, U32Deserializer};

    use super::*;

    fn every_kind() -> impl Iterator<Item = ErrorKind> {
        (0..).map_while(|at| ErrorKind::deserialize(U32Deserializer::<NoVariant>::new(at)).ok())
    }

    fn status(unsaved: Unsaved) -> u16 {
        Rejection(unsaved).into_response().status().as_u16()
    }

    #[test]
    fn no_kind_of_failure_makes_a_collector_drop_its_points() {
        assert!(every_kind().any(|kind| kind == ErrorKind::Terminated));
        for kind in every_kind() {
            assert_eq!(status(kind.error("it failed").into()), 503, "{kind:?}");
        }
    }

    #[test]
    fn a_whole_request_is_dropped_only_for_its_user_its_size_or_its_form() {
        let of = |kind: ErrorKind| (kind.sqlstate(), status(Unsaved::Refused(kind.error("no"))));
        let mut dropped = Vec::from_iter(every_kind().map(of).filter(|it| it.1 != 503));
        dropped.sort_unstable();
        let expected = [
            ("0A000", 400),
            ("22023", 400),
            ("22P03", 400),
            ("25006", 403),
            ("28000", 401),
            ("28P01", 401),
            ("42501", 403),
            ("54000", 413),
        ];
        assert_eq!(dropped, expected);
    }
}
