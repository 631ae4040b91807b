//! `search_path`, and what it means for the statements that define or write a table.
//!
//! Only the tables of `public` can be changed. So a name without a schema must lead there, as it
//! would in a query.

use trefoil_model::{ErrorKind, Namespace, Result, SearchPath};
use trefoil_pgcatalog::is_catalog_relation;

use super::Session;
use super::sql::{Command, only_read};

/// Reads the setting's value. As in PostgreSQL, a name that no schema has is passed over.
pub(super) fn parse(value: &str, user: &str) -> Option<SearchPath> {
    let mut is_quoted = false;
    let items = value.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let name = |item: &str| match item.strip_prefix('"') {
        Some(rest) => Some(rest.strip_suffix('"')?.to_owned()),
        None => (!item.contains(char::is_whitespace)).then(|| item.to_lowercase()),
    };
    let names = items.map(|item| name(item.trim())).collect::<Option<Vec<_>>>()?;
    let schema = |name: &String| Namespace::named(if name == "$user" { user } else { name });
    Some(names.iter().filter_map(schema).collect())
}

impl Session {
    /// Fails if a statement would change a table whose name does not lead to `public`.
    pub(super) fn check_search_path(&self, command: &Command) -> Result<()> {
        let path = self.variables.settings.conventions.search_path;
        for name in command.changed_tables().iter().filter(|name| !name.has_schema) {
            let may_have_it = |schema: &Namespace| match schema {
                Namespace::Public => true,
                Namespace::System => crate::system::TABLES.contains(&&**name),
                other => is_catalog_relation(Some(other.name()), name),
            };
            let found = match command {
                Command::CreateTable { .. } => path.current(),
                _ => path.searched().find(may_have_it),
            };
            let error = match found {
                Some(Namespace::Public) => continue,
                Some(other) => only_read(other),
                None => ErrorKind::UndefinedTable
                    .error(format!("no schema in search_path can have a table \"{name}\"")),
            };
            return Err(
                error.with_hint("Write public before the table's name, or RESET search_path.")
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_schemas_count() {
        use Namespace::*;
        for (value, listed) in [
            (r#""$user", public"#, Some(vec![System, Public])),
            (r#"other-one,PUBLIC , "System""#, Some(vec![Public])),
            (r#""public, system""#, Some(vec![])),
            ("", Some(vec![])),
            ("public system", None),
            ("\"public", None),
        ] {
            assert_eq!(parse(value, "system"), listed.map(SearchPath::from_iter), "{value}");
        }
    }
}
