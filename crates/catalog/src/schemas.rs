//! Every table's schema is listed, and only a listed schema has rights.
//!
//! Release 0.3.0 listed no schema that came back with a table from the trash. Such a schema vanished with its last
//! table, and left its rights to the next schema of that name. The catalog's leader mends both.

use trefoil_model::{TEMPORARY, WHOLE_DATABASE};

use crate::{Catalog, Change, Redefinition};

/// Whether a schema exists without having been made. The database counts as one.
pub(crate) fn is_built_in(schema: &str) -> bool {
    ["public", WHOLE_DATABASE, TEMPORARY].contains(&schema)
}

impl Catalog {
    /// The change that lists a table's schema, unless it is listed or built in.
    pub fn listing_of(&self, schema: &str) -> Option<Redefinition> {
        (!is_built_in(schema) && !self.schemas.contains(schema))
            .then(|| Redefinition::CreateSchema(schema.into()))
    }

    /// The next change that mends the schemas, if they need one.
    pub fn mending_of_schemas(&self) -> Option<Change> {
        let of_tables = || self.tables_at(self.changed).map(|it| it.table.schema());
        let has_vanished =
            |name: &&String| self.listing_of(name).is_some() && of_tables().all(|it| it != *name);
        let change = match self.schema_rights.keys().find(has_vanished) {
            Some(name) => Redefinition::DropSchema(name.clone()),
            None => of_tables().find_map(|it| self.listing_of(it))?,
        };
        // There may be no room for another schema.
        self.clone().redefine(self.changed, std::slice::from_ref(&change)).ok()?;
        Some(Change::Redefine(vec![change]))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Edit, SchemaEdit, UserId, format};

    use super::*;
    use crate::example::{TABLE, at, catalog_with_windows};

    /// As 0.3.0 left it: the table is in the unlisted schema `work`, which has an owner.
    fn with_an_unlisted_schema() -> Catalog {
        let mut catalog = Catalog { format: format::PREVIOUS, ..catalog_with_windows(0) };
        let changes = vec![
            Redefinition::Edit(TABLE, Edit::Move("work".into(), "t".into())),
            Redefinition::Schema("work".into(), SchemaEdit::Owner(Some(UserId(7)))),
        ];
        catalog.apply(at(1), &Change::Redefine(changes)).unwrap();
        catalog
    }

    fn mend(catalog: &mut Catalog, second: i64) {
        catalog.apply(at(second), &catalog.mending_of_schemas().unwrap()).unwrap();
        assert_eq!(catalog.mending_of_schemas(), None);
    }

    #[test]
    fn an_unlisted_schema_is_listed_and_so_outlasts_its_tables() {
        let mut catalog = with_an_unlisted_schema();
        mend(&mut catalog, 2);
        catalog.apply(at(3), &Change::DropTable(TABLE)).unwrap();
        assert!(catalog.schemas_at(at(3)).contains("work"));
        assert_eq!(catalog.schema_rights["work"].owner, Some(UserId(7)));
    }

    #[test]
    fn a_vanished_schema_loses_its_rights() {
        let mut catalog = with_an_unlisted_schema();
        catalog.apply(at(2), &Change::DropTable(TABLE)).unwrap();
        mend(&mut catalog, 3);
        assert!(catalog.schemas_at(at(3)).is_empty() && catalog.schema_rights.is_empty());
    }
}
