//! What tells a table's former rights from its next ones, so that a `REVOKE` costs what it takes away.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_model::{Grantee, Holder, Policy, Privilege, Rights, UserId};

/// Each flag says whether the former rights had the grant beside it. The next ones are otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RightsDifference {
    has_row_security: bool,
    owner: Option<UserId>,
    grants: Vec<(bool, Grantee, Privilege)>,
    column_grants: Vec<(bool, Grantee, Privilege, Vec<u32>)>,
    /// What it had under each name whose policy differs.
    policies: Vec<(String, Option<Policy>)>,
}

impl RightsDifference {
    pub fn between(own: &Rights, next: &Rights) -> Self {
        let Rights { grants, has_row_security, policies, owner, column_grants } = own;
        let mut columns = Vec::<(bool, Grantee, Privilege, Vec<u32>)>::new();
        for (had, (to, privilege, at)) in differing(column_grants, &next.column_grants) {
            match columns.last_mut().filter(|it| (it.0, it.1, it.2) == (had, to, privilege)) {
                Some(run) => run.3.push(at as u32),
                None => columns.push((had, to, privilege, vec![at as u32])),
            }
        }
        let names = BTreeSet::from_iter(policies.keys().chain(next.policies.keys()));
        let changed = names.into_iter().filter(|&it| policies.get(it) != next.policies.get(it));
        Self {
            has_row_security: *has_row_security,
            owner: *owner,
            grants: differing(grants, &next.grants).map(|(had, it)| (had, it.0, it.1)).collect(),
            column_grants: columns,
            policies: changed.map(|name| (name.clone(), policies.get(name).cloned())).collect(),
        }
    }

    /// Turns the next rights into the former ones, but leaves the grants to those who do not `count`.
    pub fn undo(&self, rights: &mut Rights, counts: impl Fn(Grantee) -> bool) {
        (rights.has_row_security, rights.owner) = (self.has_row_security, self.owner);
        for &(had, to, privilege) in self.grants.iter().filter(|it| counts(it.1)) {
            put(&mut rights.grants, had, (to, privilege));
        }
        for (had, to, privilege, columns) in self.column_grants.iter().filter(|it| counts(it.1)) {
            for &at in columns {
                put(&mut rights.column_grants, *had, (*to, *privilege, at as usize));
            }
        }
        for (name, policy) in &self.policies {
            match policy {
                Some(policy) => rights.policies.insert(name.clone(), policy.clone()),
                None => rights.policies.remove(name),
            };
        }
    }
}

/// A copy without the grants and policies that are for others.
pub(crate) fn part_for(rights: &Rights, user: Holder) -> Rights {
    let of_one = |to| {
        let (first, last) = ((to, Privilege::Select, 0), (to, Privilege::Extend, usize::MAX));
        rights.column_grants.range(first..=last).copied()
    };
    let is_own = |grant: &(Grantee, Privilege)| user.grantees().any(|it| it == grant.0);
    let policies = rights.policies.iter().filter(|it| it.1.is_for(user));
    Rights {
        grants: rights.grants.iter().copied().filter(is_own).collect(),
        column_grants: user.grantees().flat_map(of_one).collect(),
        policies: policies.map(|(name, it)| (name.clone(), it.clone())).collect(),
        ..*rights
    }
}

/// What only one of two sets has, and whether that is the first.
fn differing<'a, T: Copy + Ord>(
    own: &'a BTreeSet<T>,
    next: &'a BTreeSet<T>,
) -> impl Iterator<Item = (bool, T)> {
    own.difference(next).map(|&it| (true, it)).chain(next.difference(own).map(|&it| (false, it)))
}

fn put<T: Ord>(set: &mut BTreeSet<T>, has_it: bool, item: T) {
    _ = if has_it { set.insert(item) } else { set.remove(&item) };
}
