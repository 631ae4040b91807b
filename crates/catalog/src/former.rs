//! The declarations that a table has lately had, which earlier snapshots still see.
//!
//! From format 17 on, each is kept as what tells it from the next. A change then costs what it replaces, however
//! long the rest of the declaration is.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Declaration, Declared, Materialized, Rights, Stamp, TableKind};

use crate::{Catalog, TableEntry};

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
    rights: Option<Arc<Rights>>,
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

    fn between(own: &Declaration, next: &Declaration) -> Self {
        fn unless_same<T: Clone + PartialEq>(own: &T, next: &T) -> Option<T> {
            (own != next).then(|| own.clone())
        }
        let changed = own.columns.iter().filter(|&(at, it)| next.columns.get(at) != Some(it));
        let later = next.columns.keys().filter(|at| !own.columns.contains_key(at));
        Self::Unlike(Difference {
            schema: own.schema.clone(),
            materialized: own.materialized.clone(),
            kind: unless_same(&own.kind, &next.kind),
            columns: changed.map(|(&at, it)| (at, it.clone())).collect(),
            later_columns: later.copied().collect(),
            comment: unless_same(&own.comment, &next.comment),
            rights: unless_same(&own.rights, &next.rights),
        })
    }

    /// Its kind, unless that is left to the next.
    pub fn kind(&self) -> Option<&TableKind> {
        match self {
            Self::Public(whole) | Self::InSchema(_, whole) => Some(&whole.kind),
            Self::Unlike(own) => own.kind.as_ref(),
        }
    }

    /// Its rights, unless those are left to the next.
    pub fn rights(&self) -> Option<&Rights> {
        match self {
            Self::Public(whole) | Self::InSchema(_, whole) => Some(&whole.rights),
            Self::Unlike(own) => own.rights.as_deref(),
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
        } = own;
        columns.is_empty()
            && later_columns.is_empty()
            && kind.is_none()
            && comment.is_none()
            && rights.is_none()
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

    fn condense_declarations(&mut self, horizon: Stamp) {
        self.former_declarations.retain(|(until, _)| horizon < *until);
        let mut next = Declaration::clone(&self.table.declaration);
        let latest = self.former_declarations.iter_mut().rev();
        for (_, former) in latest.take_while(|it| it.1.is_whole()) {
            let own = former.before(Declaration::default());
            *former = FormerDeclaration::between(&own, &next).into();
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
        for entry in self.tables.values_mut() {
            let ends = entry.former_declarations.first().zip(entry.former_declarations.last());
            if ends.is_some_and(|(first, last)| first.0 <= stamp.horizon() || last.1.is_whole()) {
                Arc::make_mut(entry).condense_declarations(stamp.horizon());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{ColumnEdit, Edit};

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
