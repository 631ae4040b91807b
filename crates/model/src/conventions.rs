//! The settings that decide what a statement's text means.

use serde::{Deserialize, Serialize};

/// How a connection's dates and names are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Conventions {
    /// From `DateStyle`.
    pub date_order: DateOrder,
    /// From `search_path`.
    pub search_path: SearchPath,
}

/// What a short number at the start of a date is, as `DateStyle` says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DateOrder {
    /// The month.
    #[default]
    Mdy,
    /// The day.
    Dmy,
    /// The year.
    Ymd,
}

/// One of SQL's schemas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Namespace {
    /// `pg_catalog`.
    PgCatalog,
    /// `public`, which has all of the users' tables.
    Public,
    /// `information_schema`.
    InformationSchema,
    /// `system`.
    System,
}

impl Namespace {
    /// The one with this name, if there is one.
    pub fn named(name: &str) -> Option<Self> {
        let all = [Self::PgCatalog, Self::Public, Self::InformationSchema, Self::System];
        all.into_iter().find(|it| it.name() == name)
    }

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::PgCatalog => "pg_catalog",
            Self::Public => "public",
            Self::InformationSchema => "information_schema",
            Self::System => "system",
        }
    }
}

/// Where a table is looked for when its name has no schema. It lists each schema at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchPath([Option<Namespace>; 4]);

impl Default for SearchPath {
    fn default() -> Self {
        Self::from_iter([Namespace::Public])
    }
}

impl FromIterator<Namespace> for SearchPath {
    fn from_iter<I: IntoIterator<Item = Namespace>>(schemas: I) -> Self {
        let mut path = Self([None; 4]);
        for schema in schemas {
            let place = path.listed().take_while(|&it| it != schema).count();
            path.0[place] = Some(schema);
        }
        path
    }
}

impl SearchPath {
    /// The schemas that it names, in their order.
    pub fn listed(self) -> impl Iterator<Item = Namespace> {
        self.0.into_iter().flatten()
    }

    /// Those that are searched: `pg_catalog` comes first, unless it has been given another place.
    pub fn searched(self) -> impl Iterator<Item = Namespace> {
        let implied = Some(Namespace::PgCatalog).filter(|it| !self.0.contains(&Some(*it)));
        implied.into_iter().chain(self.listed())
    }

    /// Where a new table would go, which is what `current_schema()` gives.
    pub fn current(self) -> Option<Namespace> {
        self.listed().next()
    }
}

#[cfg(test)]
mod tests {
    use super::Namespace::*;
    use super::*;

    #[test]
    fn the_catalog_is_searched_first_unless_it_is_listed() {
        let searched =
            |listed: &[_]| Vec::from_iter(SearchPath::from_iter(listed.to_vec()).searched());
        assert_eq!(searched(&[]), [PgCatalog]);
        assert_eq!(
            searched(&[System, Public, System, Public, System]),
            [PgCatalog, System, Public]
        );
        assert_eq!(searched(&[Public, PgCatalog]), [Public, PgCatalog]);
    }
}
