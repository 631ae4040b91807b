//! Something about a cluster that its operator should know, and how grave it is.

use serde::{Deserialize, Serialize};

/// How grave a [`Problem`] is, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    /// Worth attention, although the cluster is healthy.
    Warning,
    /// The cluster is not healthy, but this does not keep it from losing a node.
    Unhealthy,
    /// The cluster might not survive the loss of one more node.
    AtRisk,
    /// Some requests are being refused already.
    Unavailable,
}

/// A row of `system.problems`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Problem {
    /// How grave it is.
    pub severity: Severity,
    /// A fixed word for scripts to match, such as `node_down`.
    pub kind: String,
    /// What is wrong, for a person.
    pub message: String,
}

impl Severity {
    /// A problem of this severity.
    pub fn problem(self, kind: &str, message: impl Into<String>) -> Problem {
        Problem { severity: self, kind: kind.into(), message: message.into() }
    }

    /// The word in `system.problems`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Warning => "warning",
            Self::Unhealthy => "unhealthy",
            Self::AtRisk => "at_risk",
            Self::Unavailable => "unavailable",
        }
    }

    /// The severity that has this [name](Self::name). An unknown one is taken for the gravest.
    pub fn named(name: &str) -> Self {
        let known = [Self::Warning, Self::Unhealthy, Self::AtRisk];
        known.into_iter().find(|severity| severity.name() == name).unwrap_or(Self::Unavailable)
    }
}
