//! Entries that must not be skipped.
//!
//! A leader may refuse one proposal for want of room, and take the next. A caller that proposes without waiting
//! can rule that out for the entries which the later ones rest on.

use std::sync::{Arc, OnceLock};

use crate::Failure;

/// Some proposals of one group. Once one has failed, every request that is made after them fails in the same way.
#[derive(Clone, Default)]
pub struct Prerequisites(Arc<OnceLock<Failure>>);

impl Prerequisites {
    /// Whether one of them has failed so far.
    pub fn have_failed(&self) -> bool {
        self.0.get().is_some()
    }
}

/// How a request stands to some [`Prerequisites`].
pub(crate) enum Dependency {
    None,
    /// It comes after them.
    After(Prerequisites),
    /// It comes after them, and is then one of them.
    Among(Prerequisites),
}

impl Dependency {
    /// Why the request must be refused, if it must.
    pub fn refusal(&self) -> Option<Failure> {
        let (Self::After(earlier) | Self::Among(earlier)) = self else { return None };
        // The request itself is not appended, whatever has become of the earlier one.
        earlier
            .0
            .get()
            .map(|it| if *it == Failure::Unknown { Failure::NotLeader } else { it.clone() })
    }

    pub fn note_failure(&self, failure: &Failure) {
        if let Self::Among(all) = self {
            all.0.get_or_init(|| failure.clone());
        }
    }
}
