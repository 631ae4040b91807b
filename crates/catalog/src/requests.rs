//! Having each change take effect at most once, and never after a later one.
//!
//! A change whose answer is late is sent again, and any of its copies may arrive at any time. So it
//! travels as a [`Request`], with a random id and the version of the catalog that its sender had. The
//! catalog remembers the last requests that it applied, and applies another only if it can tell that
//! since that version it has applied neither the same request, nor one about the same table, node or user.
//!
//! The second rule is for a sender that has given up: its operator may have put things right since. A
//! sender that is still waiting learns that no copy will ever be applied, and asks anew.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind};

use crate::{Catalog, Change, UserChange};

/// Far more than are applied in the seconds for which a sender waits.
const REMEMBERED: usize = 1024;

/// What all copies of a change have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Drawn at random.
    pub id: u64,
    /// A version that the catalog had reached before the first copy was sent.
    pub version: u64,
    /// What the change is about.
    pub subjects: Subjects,
}

/// A set of tables, nodes and users, as one bit for each, so that its size is fixed. Two that share a
/// bit only cost a sender another try.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subjects(u64);

/// What has become of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has not been applied, and may be.
    Open,
    /// It has been applied.
    Applied,
    /// It has not been applied and never will be, since another of its subject was.
    Overtaken,
    /// It is too old to tell whether it was applied. It will not be from now on.
    Forgotten,
}

/// The last requests that were applied, each with the version that it made. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    applied: Arc<VecDeque<Request>>,
    /// Every request that was applied after this version is remembered.
    complete_after: u64,
}

impl Requests {
    /// What has become of a request so far.
    pub fn fate(&self, request: &Request) -> Fate {
        let since = || self.applied.iter().rev().take_while(|it| it.version > request.version);
        if since().any(|it| it.id == request.id) {
            Fate::Applied
        } else if request.version < self.complete_after {
            Fate::Forgotten
        } else if since().any(|it| it.subjects.0 & request.subjects.0 != 0) {
            Fate::Overtaken
        } else {
            Fate::Open
        }
    }

    pub(crate) fn note(&mut self, request: &Request, version: u64) {
        let applied = Arc::make_mut(&mut self.applied);
        if applied.len() >= REMEMBERED
            && let Some(oldest) = applied.pop_front()
        {
            self.complete_after = oldest.version;
        }
        applied.push_back(Request { version, ..*request });
    }
}

impl Catalog {
    /// A new request, from a node that has this catalog.
    pub fn request(&self, id: u64, subjects: Subjects) -> Request {
        Request { id, version: self.version, subjects }
    }
}

impl Subjects {
    /// The cluster's time.
    pub const TIME: Self = Self(1 << 63);

    fn table(id: u64) -> Self {
        Self::hashed(id.to_le_bytes(), 0..31)
    }

    fn node(id: u32) -> Self {
        Self::hashed(id.to_le_bytes(), 31..47)
    }

    fn user(name: &String) -> Self {
        Self::hashed(name, 47..63)
    }

    fn hashed(name: impl AsRef<[u8]>, bits: std::ops::Range<u64>) -> Self {
        let mix = |hash: u64, byte: &u8| hash.wrapping_mul(257).wrapping_add(u64::from(*byte));
        let hash = name.as_ref().iter().rev().fold(0, mix);
        Self(1 << (bits.start + hash % (bits.end - bits.start)))
    }

    fn all(each: impl Iterator<Item = Self>) -> Self {
        Self(each.fold(0, |all, one| all | one.0))
    }
}

impl Change {
    /// What it sets, and a later change may set otherwise. The other kinds only add something, or name
    /// the state that they were planned for, and do nothing in any other.
    pub fn subjects(&self) -> Subjects {
        match self {
            Self::DropTable(table)
            | Self::AlterTable(table, _)
            | Self::RestoreTable { table, .. }
            | Self::RestoreWindows(table) => Subjects::table(table.0),
            Self::Restore(restore, _) => Subjects::table(*restore),
            Self::Drain { node, .. } | Self::RemoveNode(node) | Self::SetCapacity(node, _) => {
                Subjects::node(node.0)
            }
            Self::Join(applicant) | Self::Reinstate(applicant) => {
                Subjects::all(applicant.node.iter().map(|node| Subjects::node(node.0)))
            }
            Self::Users { change: UserChange::Create(name, _), .. } => Subjects::user(name),
            Self::Users {
                change: UserChange::Alter(names, _) | UserChange::Drop { names, .. },
                ..
            } => Subjects::all(names.iter().map(Subjects::user)),
            Self::Redefine(changes) => {
                let of =
                    |it: &crate::Redefinition| Subjects::table(it.table().map_or(0, |id| id.0));
                Subjects::all(changes.iter().map(of))
            }
            Self::SetTime(_) => Subjects::TIME,
            Self::Together(changes) => Subjects::all(changes.iter().map(Self::subjects)),
            _ => Subjects::default(),
        }
    }
}

/// What the sender of a [forgotten](Fate::Forgotten) request is told.
pub fn request_is_too_old() -> Error {
    ErrorKind::Unavailable.error("the catalog has changed too much since the request was made")
}

#[cfg(test)]
mod tests {
    use trefoil_model::{NodeId, TableChanges, TableId};

    use super::*;
    use crate::UserEdit;
    use crate::example::{at, catalog_with_windows};

    const TABLE: TableId = TableId(1);

    fn once(catalog: &Catalog, id: u64, change: Change) -> Change {
        Change::Once(catalog.request(id, change.subjects()), change.into())
    }

    fn users(change: UserChange) -> Change {
        Change::Users { change, request: 1, by: None }
    }

    /// Each is a change, and one that puts it right.
    fn corrections() -> Vec<(Change, Change)> {
        let shards = |shards| {
            Change::AlterTable(TABLE, TableChanges { shards: Some(shards), ..Default::default() })
        };
        let login = |can| users(UserChange::Alter(vec!["ada".into()], vec![UserEdit::Login(can)]));
        let restore = Change::RestoreTable { table: TABLE, name: "t".into() };
        let bob = || vec!["bob".to_owned()];
        vec![
            (shards(2), shards(3)),
            (Change::DropTable(TABLE), restore.clone()),
            (Change::Together(vec![Change::DropTable(TABLE)]), restore.clone()),
            (restore, Change::DropTable(TABLE)),
            (Change::SetCapacity(NodeId(1), 1000), Change::SetCapacity(NodeId(1), 2000)),
            (login(true), login(false)),
            (
                users(UserChange::Create("bob".into(), Vec::new())),
                users(UserChange::Drop { names: bob(), if_exists: true }),
            ),
        ]
    }

    #[test]
    fn no_late_copy_undoes_a_correction_whether_or_not_an_earlier_copy_arrived() {
        for ((mistake, correction), arrived) in
            corrections().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
        {
            let mut catalog = catalog_with_windows(1);
            catalog.apply(at(1), &users(UserChange::Create("ada".into(), Vec::new()))).unwrap();
            let mistake = once(&catalog, 1, mistake);
            if arrived {
                catalog.apply(at(2), &mistake).unwrap();
            }
            catalog.apply(at(3), &once(&catalog, 2, correction)).unwrap();
            let corrected = catalog.clone();
            assert!(catalog.apply(at(4), &mistake).is_err(), "{mistake:?}");
            assert_eq!(catalog, corrected);

            let Change::Once(request, _) = mistake else { unreachable!() };
            let fate = if arrived { Fate::Applied } else { Fate::Overtaken };
            assert_eq!(catalog.requests.fate(&request), fate);
        }
    }

    #[test]
    fn a_copy_is_not_applied_however_many_requests_came_between() {
        let mut catalog = Catalog::default();
        let request = catalog.request(0, Subjects::default());
        let first = Change::Once(request, Change::Expire.into());
        catalog.apply(at(1), &first).unwrap();
        for id in 1..=2 * REMEMBERED as u64 {
            catalog.apply(at(1), &once(&catalog, id, Change::Expire)).unwrap();
            assert!(catalog.apply(at(1), &first).is_err());
        }
        assert_eq!(catalog.requests.fate(&request), Fate::Forgotten);
        assert_eq!(catalog.requests.applied.len(), REMEMBERED);
    }

    #[test]
    fn changes_that_go_together_are_all_made_or_none() {
        let mut catalog = catalog_with_windows(1);
        let before = catalog.clone();
        let both = Change::Together(vec![Change::DropTable(TABLE), Change::DropTable(TableId(99))]);
        assert!(catalog.apply(at(1), &both).is_err());
        assert_eq!(catalog, before);
    }
}
