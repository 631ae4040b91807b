//! The forms that parts of the catalog had before format 18. They are only read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Deserialize;
use trefoil_model::{Stamp, TableId, with_old_form};

use crate::fillings::Fillings;
use crate::originals::Restored;
use crate::{Feeds, Lineage, Missed, User};

with_old_form!(Lineage, OldLineage);
with_old_form!(User, OldUser);

/// A [`Lineage`]. The first two variants are the `Option` of format 15, and format 17 chained the others to that.
#[derive(Deserialize)]
enum OldLineage {
    First,
    CopyOf(TableId),
    Traced(Option<TableId>, BTreeSet<TableId>, BTreeMap<usize, TableId>, Option<Restored>),
    Filled(Fillings, Box<OldLineage>),
    Upgraded(Stamp, Box<OldLineage>),
    Missed(BTreeSet<(i64, Stamp, Missed)>, Box<OldLineage>),
    Fed(Arc<Feeds>, Box<OldLineage>),
    Spare(BTreeSet<usize>, Box<OldLineage>),
}

impl From<OldLineage> for Lineage {
    fn from(stored: OldLineage) -> Self {
        match stored {
            OldLineage::First => Self::default(),
            OldLineage::CopyOf(first) => Self { copy_of: Some(first), ..Self::default() },
            OldLineage::Traced(copy_of, origins, ties, restored) => {
                Self { copy_of, origins, ties, restored, ..Self::default() }
            }
            OldLineage::Upgraded(at, rest) => Self { upgraded: Some(at), ..Self::from(*rest) },
            OldLineage::Missed(_missed, rest) => Self::from(*rest),
            OldLineage::Spare(spare_columns, rest) => Self { spare_columns, ..Self::from(*rest) },
            OldLineage::Fed(feeds, rest) => Self { feeds, ..Self::from(*rest) },
            OldLineage::Filled(fillings, rest) => Self { fillings, ..Self::from(*rest) },
        }
    }
}

/// Format 17 kept the stamp of a user's promotion among its settings.
#[derive(Deserialize)]
#[serde(transparent)]
struct OldUser(#[serde(with = "User")] User);

impl From<OldUser> for User {
    fn from(OldUser(mut user): OldUser) -> Self {
        user.promoted = user.settings.remove(" promoted").and_then(|it| it.parse().ok()).map(Stamp);
        user
    }
}
