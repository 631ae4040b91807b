//! `search_path`, and what it means for the statements that define or write a table.
//!
//! Only the tables of `public` can be changed. So a name without a schema must lead there, as it
//! would in a query.

use trefoil_model::{ErrorKind, Namespace, Result};
use trefoil_pgcatalog::is_catalog_relation;
use trefoil_sql::statement::{Command, only_read};

use super::Session;

impl Session {
    /// Fails if a statement would change a table whose name does not lead to `public`.
    pub(super) fn check_search_path(&self, command: &Command) -> Result<()> {
        let path = self.variables.settings.conventions.search_path;
        for name in command.changed_tables().iter().filter(|name| !name.has_schema) {
            let may_have_it = |schema: &Namespace| match schema {
                Namespace::Public => true,
                Namespace::System => trefoil_plan::system::TABLES.contains(&&**name),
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
