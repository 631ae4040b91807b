//! The outcomes of recent attempts to commit, by which each takes effect at most once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Stamp, TransactionId};

/// How long after its deadline a coordinator can still learn an attempt's outcome.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// The outcomes of this many microseconds of deadlines are copied together, and forgotten together.
const GROUP: i64 = 1_000_000;

/// One request to commit a transaction, of which any number of copies may be on their way.
///
/// A coordinator makes another attempt only once it knows that the last one has not committed and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// The transaction.
    pub transaction: TransactionId,
    /// No copy commits at a later stamp.
    pub deadline: Stamp,
}

/// What has become of an [`Attempt`]. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has committed at this stamp.
    Committed(Stamp),
    /// No copy has committed, and none will.
    Withdrawn,
}

/// Outcomes, grouped by the end of the second that their deadline is in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outcomes(BTreeMap<Stamp, Arc<Vec<(Attempt, Outcome)>>>);

impl Outcomes {
    pub fn get(&self, attempt: Attempt) -> Option<Outcome> {
        let group = self.0.get(&group_of(attempt))?;
        group.binary_search_by_key(&attempt, |it| it.0).ok().map(|at| group[at].1)
    }

    /// Does nothing if the attempt has an outcome, or may have had one that is forgotten by `stamp`.
    pub fn note(&mut self, attempt: Attempt, outcome: Outcome, stamp: Stamp) {
        if is_expired(group_of(attempt), stamp) {
            return;
        }
        let group = self.0.entry(group_of(attempt)).or_default();
        if let Err(at) = group.binary_search_by_key(&attempt, |it| it.0) {
            Arc::make_mut(group).insert(at, (attempt, outcome));
        }
    }

    pub fn has_expired(&self, stamp: Stamp) -> bool {
        self.0.keys().next().is_some_and(|&group| is_expired(group, stamp))
    }

    pub fn forget_expired(&mut self, stamp: Stamp) {
        self.0.retain(|&group, _| !is_expired(group, stamp));
    }
}

fn group_of(attempt: Attempt) -> Stamp {
    Stamp((attempt.deadline.0 / GROUP + 1).saturating_mul(GROUP))
}

fn is_expired(group: Stamp, stamp: Stamp) -> bool {
    group.plus(KEPT_FOR) < stamp
}
