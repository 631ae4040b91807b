//! The declarations that a table has lately had, which earlier snapshots still see.
//!
//! From format 17 on, each is kept as what tells it from the next. A change then costs what it replaces, however
//! long the rest of the declaration is.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Declaration, Declared, Holder, Materialized, Rights, Stamp, TableKind};

use crate::former_rights::{RightsDifference, part_for};
use crate::{Catalog, Fix, TableEntry};

/// A declaration that has been replaced. The first two variants are encoded just as a [`Declaration`] is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FormerDeclaration {
    /// All of one that has no schema.
    Public(Whole),
    /// All of one that has this schema.
    InSchema(String, Whole),
    /// What tells it from the next.
    Unlike(Difference),
}

/// The fields of a [`Declaration`] after its schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whole {
    kind: TableKind,
    materialized: Option<Materialized>,
    columns: BTreeMap<usize, Option<Declared>>,
    comment: Option<String>,
    rights: Arc<Rights>,
}

/// The fields of a [`Declaration`], with `None` for those that the next has too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// These two are always kept, since they also change without a redefinition.
    schema: Option<String>,
    materialized: Option<Materialized>,
    kind: Option<TableKind>,
    /// The entries that the next lacks or has otherwise, and the positions of those that only the next has.
    columns: Vec<(usize, Option<Declared>)>,
    later_columns: Vec<usize>,
    #[serde(with = "trefoil_model::format::named::nested")]
    comment: Option<Option<String>>,
    /// Rights that differ are kept whole until format 20, and in the next field from then on.
    rights: Option<Arc<Rights>>,
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    other_rights: Option<RightsDifference>,
}

impl FormerDeclaration {
    pub(crate) fn whole(declaration: &Declaration) -> Self {
        let Declaration { schema, kind, materialized, columns, comment, rights, .. } =
            declaration.clone();
        let whole = Whole { kind, materialized, columns, comment, rights };
        match schema {
            None => Self::Public(whole),
            Some(schema) => Self::InSchema(schema, whole),
        }
    }

    fn between(own: &Declaration, next: &Declaration, keeps_whole_rights: bool) -> Self {
        fn unless_same<T: Clone + PartialEq>(own: &T, next: &T) -> Option<T> {
            (own != next).then(|| own.clone())
        }
        let changed = own.columns.iter().filter(|&(at, it)| next.columns.get(at) != Some(it));
        let later = next.columns.keys().filter(|at| !own.columns.contains_key(at));
        let rights = unless_same(&own.rights, &next.rights);
        let to_tell_apart = rights.as_ref().filter(|_| !keeps_whole_rights);
        Self::Unlike(Difference {
            schema: own.schema.clone(),
            materialized: own.materialized.clone(),
            kind: unless_same(&own.kind, &next.kind),
            columns: changed.map(|(&at, it)| (at, it.clone())).collect(),
            later_columns: later.copied().collect(),
            comment: unless_same(&own.comment, &next.comment),
            other_rights: to_tell_apart.map(|it| RightsDifference::between(it, &next.rights)),
            rights: rights.filter(|_| keeps_whole_rights),
        })
    }

    /// Its kind, unless that is left to the next.
    pub fn kind(&self) -> Option<&TableKind> {
        match self {
            Self::Public(whole) | Self::InSchema(_, whole) => Some(&whole.kind),
            Self::Unlike(own) => own.kind.as_ref(),
        }
    }

    /// Its columns that are not just what is stored, except any that are left to the next.
    pub(crate) fn columns(&self) -> Box<dyn Iterator<Item = (usize, &Declared)> + '_> {
        match self {
            Self::Public(whole) | Self::InSchema(_, whole) => {
                Box::new(whole.columns.iter().filter_map(|(at, it)| Some((*at, it.as_ref()?))))
            }
            Self::Unlike(own) => {
                Box::new(own.columns.iter().filter_map(|(at, it)| Some((*at, it.as_ref()?))))
            }
        }
    }

    /// Whether it may have been replaced for a field that is not kept here, such as `on_duplicate`.
    pub(crate) fn may_hide_a_change(&self) -> bool {
        let Self::Unlike(own) = self else { return true };
        let Difference {
            schema: _,
            materialized: _,
            kind,
            columns,
            later_columns,
            comment,
            rights,
            other_rights,
        } = own;
        columns.is_empty()
            && later_columns.is_empty()
            && kind.is_none()
            && comment.is_none()
            && rights.is_none()
            && other_rights.is_none()
    }

    fn is_whole(&self) -> bool {
        !matches!(self, Self::Unlike(_))
    }

    /// The declaration, given the next.
    fn before(&self, mut next: Declaration) -> Declaration {
        let (schema, whole) = match self.clone() {
            Self::Public(whole) => (None, whole),
            Self::InSchema(schema, whole) => (Some(schema), whole),
            Self::Unlike(own) => {
                next.columns.retain(|at, _| !own.later_columns.contains(at));
                next.columns.extend(own.columns);
                if let Some(difference) = &own.other_rights {
                    difference.undo(Arc::make_mut(&mut next.rights), |_| true);
                }
                let whole = Whole {
                    kind: own.kind.unwrap_or(next.kind),
                    materialized: own.materialized,
                    columns: next.columns,
                    comment: own.comment.unwrap_or(next.comment),
                    rights: own.rights.unwrap_or(next.rights),
                };
                (own.schema, whole)
            }
        };
        let Whole { kind, materialized, columns, comment, rights } = whole;
        Declaration { schema, kind, materialized, columns, comment, rights, ..next }
    }
}

impl TableEntry {
    /// The declaration that it had at `stamp`, if it has had another since.
    pub(crate) fn former_declaration(&self, stamp: Stamp) -> Option<Declaration> {
        let first = self.former_declarations.iter().position(|it| stamp < it.0)?;
        let since = self.former_declarations[first..].iter();
        Some(since.rfold(Declaration::clone(&self.table.declaration), |next, it| it.1.before(next)))
    }

    /// Gives `visit` its present and its former rights, the latest first, each with the stamp at which they were replaced.
    /// They may be wrong about all but one user.
    pub fn visit_rights_of(&self, user: Holder, mut visit: impl FnMut(Stamp, &Rights)) {
        let mut rights = Cow::Borrowed(&*self.table.declaration.rights);
        visit(Stamp(i64::MAX), &rights);
        for (until, former) in self.former_declarations.iter().rev() {
            match &**former {
                FormerDeclaration::Public(Whole { rights: own, .. })
                | FormerDeclaration::InSchema(_, Whole { rights: own, .. })
                | FormerDeclaration::Unlike(Difference { rights: Some(own), .. }) => {
                    rights = Cow::Borrowed(own);
                }
                FormerDeclaration::Unlike(Difference {
                    other_rights: Some(difference), ..
                }) => {
                    if let Cow::Borrowed(all) = rights {
                        rights = Cow::Owned(part_for(all, user));
                    }
                    difference.undo(rights.to_mut(), |to| user.grantees().any(|it| it == to));
                }
                FormerDeclaration::Unlike(_) => {}
            }
            visit(*until, &rights);
        }
    }

    fn condense_declarations(&mut self, horizon: Stamp, keeps_whole_rights: bool) {
        self.former_declarations.retain(|(until, _)| horizon < *until);
        let mut next = Declaration::clone(&self.table.declaration);
        let latest = self.former_declarations.iter_mut().rev();
        for (_, former) in latest.take_while(|it| it.1.is_whole()) {
            let own = former.before(Declaration::default());
            *former = FormerDeclaration::between(&own, &next, keeps_whole_rights).into();
            next = own;
        }
    }
}

impl Catalog {
    /// Forgets the former declarations that no snapshot sees, and makes differences of the others.
    pub(crate) fn condense_declarations(&mut self, stamp: Stamp) {
        if self.replays_before(17) {
            return;
        }
        let keeps_whole_rights = !self.has(Fix::SMALL_FORMER_RIGHTS);
        for entry in self.tables.values_mut() {
            let ends = entry.former_declarations.first().zip(entry.former_declarations.last());
            if ends.is_some_and(|(first, last)| first.0 <= stamp.horizon() || last.1.is_whole()) {
                Arc::make_mut(entry).condense_declarations(stamp.horizon(), keeps_whole_rights);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use trefoil_model::{ColumnEdit, Edit, Grantee, Policy, Privilege, RightsEdit, UserId};

    use super::*;
    use crate::example::{TABLE, at, catalog_with_windows};
    use crate::{Change, Redefinition};

    #[test]
    fn a_declaration_of_format_15_is_read_as_a_whole_one() {
        for schema in [None, Some("work".to_owned())] {
            let (comment, columns) = (Some("why".into()), [(3, None)].into());
            let own = Declaration { schema, comment, columns, ..Declaration::default() };
            let old = (
                &own.schema,
                &own.kind,
                &own.materialized,
                &own.columns,
                &own.comment,
                &own.rights,
            );
            let former = trefoil_model::format::decode(15, &postcard::to_stdvec(&old).unwrap());
            assert_eq!(former, Ok(FormerDeclaration::whole(&own)));
        }
    }

    #[test]
    fn former_rights_take_only_what_has_changed_and_are_seen_as_they_were() {
        let (mut catalog, mut rng) = (catalog_with_windows(0), SmallRng::seed_from_u64(1));
        let mut seen = vec![catalog.tables[&TABLE].table.declaration.rights.clone()];
        let user = Holder { name: "u", id: UserId(1), role: None, teams: &[UserId(2)] };
        for second in 1..200 {
            catalog.format = if second < 20 { 18 } else { 20 };
            let to = vec![Grantee::User(UserId(rng.random_range(1..5)))];
            let (privilege, name) =
                (Privilege::ALL[rng.random_range(0..2)], format!("p{}", second % 3));
            let edit = match rng.random_range(0..8) {
                0 => RightsEdit::Grant(vec![privilege], to),
                1 => RightsEdit::Revoke(vec![privilege], to),
                2 => RightsEdit::RowSecurity(rng.random()),
                3 if seen[seen.len() - 1].policies.contains_key(&name) => {
                    RightsEdit::DropPolicy(name)
                }
                3 => {
                    let (condition, rows, owner_tags) = Default::default();
                    let policy =
                        Policy { command: None, grantees: to, condition, rows, owner_tags };
                    RightsEdit::CreatePolicy(name, policy)
                }
                _ => {
                    RightsEdit::Columns(rng.random(), vec![(privilege, rng.random_range(0..3))], to)
                }
            };
            let change = Change::Redefine(vec![Redefinition::Edit(TABLE, Edit::Rights(edit))]);
            catalog.apply(at(second), &change).unwrap();
            seen.push(catalog.tables[&TABLE].table.declaration.rights.clone());
        }
        let entry = &catalog.tables[&TABLE];
        for (then, rights) in (0..).zip(&seen).skip(1) {
            assert_eq!(&entry.table_as_of(at(then)).declaration.rights, rights);
        }
        entry.visit_rights_of(user, |until, rights| {
            let then = &seen[(1..200).position(|it| at(it) == until).unwrap_or(199)];
            assert_eq!(part_for(rights, user), part_for(then, user));
            assert_eq!(
                rights.columns_of(user, Privilege::Select),
                then.columns_of(user, Privilege::Select)
            );
        });
        for (until, former) in &entry.former_declarations {
            let FormerDeclaration::Unlike(own) = &**former else { panic!("it was left whole") };
            let is_old = *until < at(20);
            assert_eq!([own.rights.is_some(), own.other_rights.is_some()], [is_old, !is_old]);
        }
    }

    #[test]
    fn each_snapshot_sees_its_own_declaration_across_the_upgrade() {
        let (mut catalog, mut seen) = (catalog_with_windows(0), Vec::new());
        for second in 1..40 {
            catalog.format = if second < 15 { 15 } else { 17 };
            let text = (second % 5 > 0).then(|| second.to_string());
            let edit = match second % 4 {
                0 => Edit::Comment(text),
                1 => Edit::Move(format!("s{second}"), "t".into()),
                _ => Edit::Column(0, ColumnEdit::Comment(text)),
            };
            let change = Change::Redefine(vec![Redefinition::Edit(TABLE, edit)]);
            catalog.apply(at(second), &change).unwrap();
            let entry = &catalog.tables[&TABLE];
            seen.push((second, entry.table.declaration.clone()));
            for (then, declaration) in &seen {
                assert_eq!(&entry.table_as_of(at(*then)).declaration, declaration);
            }
            assert!(entry.former_declarations.iter().all(|it| it.1.is_whole() == (second < 15)));
        }
    }
}
