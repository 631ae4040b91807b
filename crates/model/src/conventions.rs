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

/// One of the schemas that every cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Namespace {
    /// `pg_catalog`.
    PgCatalog,
    /// `public`, which is where users' tables go by default.
    Public,
    /// `information_schema`.
    InformationSchema,
    /// `system`.
    System,
}

impl Namespace {
    const ALL: [Self; 4] = [Self::PgCatalog, Self::Public, Self::InformationSchema, Self::System];

    /// The one with this name, if there is one.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name() == name)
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

/// The most schemas that a path can list.
const MAX_SCHEMAS: usize = 8;

/// Where a table is looked for when its name has no schema. It is part of each cached plan's key, so it holds only
/// the hashes of the schemas' names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchPath {
    /// Each is there once, and zeros follow the last.
    schemas: [u64; MAX_SCHEMAS],
    /// Whether the connection has temporary tables, which come before all others unless it lists their schema.
    pub has_temporary: bool,
}

fn hash(schema: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(crate::cut_name(schema).as_bytes()) | 1
}

impl Default for SearchPath {
    fn default() -> Self {
        Self::of(["public"]).expect("it is short")
    }
}

impl SearchPath {
    /// The path of these schemas, which need not exist, unless they are too many.
    pub fn of<'a>(schemas: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        let mut path = Self { schemas: [0; MAX_SCHEMAS], has_temporary: false };
        for schema in schemas.into_iter().map(hash) {
            *path.schemas.iter_mut().find(|it| [0, schema].contains(it))? = schema;
        }
        Some(path)
    }

    /// The schemas that it names and that exist, in their order, given those that users have `made`.
    pub fn listed<'a>(self, made: impl Iterator<Item = &'a str> + Clone) -> Vec<&'a str> {
        let all = Namespace::ALL
            .into_iter()
            .map(Namespace::name)
            .map(|it| it as &'a str)
            .chain([crate::TEMPORARY]);
        let named = |wanted| all.clone().chain(made.clone()).find(|it| hash(it) == wanted);
        self.schemas.into_iter().take_while(|&it| it != 0).filter_map(named).collect()
    }

    /// Those that are searched: `pg_catalog` comes before the listed ones, unless it is one of them.
    pub fn searched<'a>(self, made: impl Iterator<Item = &'a str> + Clone) -> Vec<&'a str> {
        let (listed, catalog) = (self.listed(made), Namespace::PgCatalog.name());
        let implied = Some(catalog).filter(|it| !listed.contains(it));
        let temporary =
            Some(crate::TEMPORARY).filter(|it| self.has_temporary && !listed.contains(it));
        temporary.into_iter().chain(implied).chain(listed).collect()
    }

    /// Whether it names a schema that not every cluster has.
    pub fn depends_on_catalog(self) -> bool {
        self.schemas
            .into_iter()
            .any(|it| it != 0 && !Namespace::ALL.iter().any(|own| hash(own.name()) == it))
    }

    /// Whether a table could come to hide one of this schema from it.
    pub fn may_hide(self, schema: &str) -> bool {
        let is_fixed = |it: &u64| {
            Namespace::ALL.iter().any(|&own| own != Namespace::Public && hash(own.name()) == *it)
        };
        let first = self.schemas.into_iter().find(|it| !is_fixed(it));
        let comes_first = schema == crate::TEMPORARY && !self.schemas.contains(&hash(schema));
        !comes_first && (self.has_temporary || first != Some(hash(schema)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_catalog_is_searched_first_unless_it_is_listed() {
        let searched = |listed: &str| {
            SearchPath::of(listed.split(' ')).unwrap().searched(["work"].into_iter()).join(" ")
        };
        assert_eq!(searched("none"), "pg_catalog");
        assert_eq!(searched("system work system public work"), "pg_catalog system work public");
        assert_eq!(searched("public pg_catalog"), "public pg_catalog");
    }
}
