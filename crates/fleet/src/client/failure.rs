//! Why a request has no answer, by whichever protocol it went.

use std::fmt::{self, Display, Formatter};

#[derive(Debug)]
pub struct Failure {
    /// None if the server did not say: it could not be reached, or hung up.
    pub sqlstate: Option<String>,
    pub message: String,
}

impl Failure {
    pub fn coded(sqlstate: &str, message: &str) -> Self {
        Self { sqlstate: Some(sqlstate.to_owned()), message: format!("{sqlstate}: {message}") }
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self { sqlstate: None, message: error.to_string() }
    }
}

impl From<tonic::Status> for Failure {
    fn from(status: tonic::Status) -> Self {
        let sqlstate = status.metadata().get("sqlstate").and_then(|code| code.to_str().ok());
        Self { sqlstate: sqlstate.map(str::to_owned), message: status.message().to_owned() }
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(error) => Self::coded(error.code().code(), error.message()),
            None => Self { sqlstate: None, message: format!("{:#}", anyhow::Error::from(error)) },
        }
    }
}
