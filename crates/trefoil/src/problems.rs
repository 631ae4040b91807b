//! Reading `system.problems`, from which `status` and `verify` take their verdicts.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trefoil_model::Severity;

use crate::client::{self, Client};

/// The kind of the warning about a node that has only just started.
const COLD_CACHES: &str = "cold_caches";

/// A row of `system.problems`.
#[derive(Serialize, Deserialize)]
pub struct Problem {
    severity: String,
    pub kind: String,
    pub message: String,
}

impl Problem {
    pub fn severity(&self) -> Severity {
        Severity::named(&self.severity)
    }

    /// Whether it keeps the cluster from losing any one node.
    pub fn is_risk(&self) -> bool {
        self.severity() >= Severity::AtRisk
    }

    /// Whether the next node should not be stopped yet.
    pub fn delays_a_restart(&self) -> bool {
        self.is_risk() || self.kind == COLD_CACHES
    }
}

/// The cluster's problems, the gravest last.
pub async fn problems(client: &Client) -> Result<Vec<Problem>> {
    let records = client.records("SELECT * FROM system.problems").await?;
    let mut problems: Vec<Problem> = client::typed(&records)?;
    problems.sort_by_key(Problem::severity);
    Ok(problems)
}
