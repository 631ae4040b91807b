//! Holds a write's rows against what its user may do with each.

use trefoil_cluster::require_on;
use trefoil_model::{Error, ErrorKind, OnConflict, Privilege, Rows, Scope, Table, TableKind};

use super::{Load, collisions};

pub(super) fn is_in_scope(
    table: &Table,
    scope: &Scope,
    rows: &Rows,
    place: (usize, usize),
) -> bool {
    let tag = |column| table.tags.iter().position(|&it| it == column).expect("it is a tag");
    scope.contains(|column| rows.keys.tag(tag(column), place))
}

impl Load {
    /// The rows that one of these scopes lacks.
    pub(super) fn outside(&self, rows: &Rows, scopes: &[Scope]) -> impl Iterator<Item = usize> {
        let is_outside =
            move |&place: &_| !scopes.iter().all(|it| is_in_scope(&self.table, it, rows, place));
        rows.keys.rows().take_while(|_| !scopes.is_empty()).filter(is_outside).map(|it| it.1)
    }

    pub(super) fn violation(&self) -> Error {
        let message = format!("a row violates the row-level security of table \"{}\"", self.name);
        ErrorKind::Forbidden.error(message)
    }

    /// The readings that its rows may change, unless those are all.
    pub(super) fn changeable(&self) -> Option<Scope> {
        if self.must_match() {
            return Some(Scope::default());
        }
        let overwrites = matches!(self.on_conflict, OnConflict::Replace | OnConflict::Update(_));
        (overwrites && self.table.declaration.kind == TableKind::Readings).then_some(())?;
        let catalog = &self.snapshot.catalog;
        require_on(catalog, &self.client, &catalog.tables[&self.id].table, Privilege::Update)
            .unwrap_or(Some(Scope::default()))
    }

    /// Has the replicas refuse each row that would change a value which its user may not. They do that for
    /// [rounded](trefoil_model::Rounded) rows, and report them by their `number`.
    pub(super) fn spare_stored_values(&self, rows: &mut Rows, number: impl Fn(usize) -> u32) {
        let Some(scope) = self.changeable() else { return };
        let mut numbers = std::mem::take(&mut rows.rounded.numbers);
        numbers.resize(rows.len(), 0);
        self.outside(rows, &[scope]).for_each(|row| numbers[row] = number(row));
        rows.rounded.numbers = numbers;
    }

    /// Why the replicas have refused a row that would change a stored value.
    pub(super) fn collision(&self) -> Error {
        match self.changeable() {
            _ if self.is_keyless() && !self.has_clients_keys() => super::lanes::taken(self.id),
            _ if self.must_match() && self.duplicates.has_rounded => {
                collisions::collision_with_stored()
            }
            _ if self.must_match() => self.mismatch_with("a stored row"),
            None => collisions::collision_with_stored(),
            Some(_) => ErrorKind::Forbidden
                .error("permission denied: it would change a value of the stored row with its key")
                .with_hint("Ask an admin to GRANT UPDATE on the table."),
        }
    }
}
