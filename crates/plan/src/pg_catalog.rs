//! Hands queries of `pg_catalog` and `information_schema` to [`trefoil_pgcatalog`].
//!
//! A query that reads nothing else is evaluated there. Any other is planned
//! as usual, and is given the catalog's relations as tables in memory.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::Array;
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use futures::StreamExt;
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_dialect::called;
use trefoil_model::{ErrorKind, FIRST_USER, Result};
use trefoil_pgcatalog::{Database, NAME_BYTES, User};
use trefoil_sql::failure::from_datafusion;

use crate::statement::{Admitted, Wanted};
use crate::system::{self, SystemTables};

/// The query, if it reads only the catalog.
pub fn query(admitted: Admitted<'_>) -> Option<&ast::Query> {
    let ast::Statement::Query(query) = admitted.query else { return None };
    (admitted.wanted == Wanted::Rows && trefoil_pgcatalog::reads_only_the_catalog(query))
        .then_some(query)
}

/// What the catalog describes at a snapshot.
pub fn database(snapshot: &Snapshot, system: &dyn SystemTables, settings: &Settings) -> Database {
    let Snapshot { stamp, catalog } = snapshot;
    let columns = |&name: &&'static str| Some((name, system.table(name, Some(snapshot))?.schema()));
    let users = catalog.users.iter().map(|(name, user)| User {
        name: name.into(),
        roles: user.roles.iter().copied().collect(),
        can_login: user.can_login,
        connection_limit: user.connection_limit,
    });
    Database {
        stamp: *stamp,
        tables: catalog
            .tables_at(*stamp)
            .map(|entry| (entry.id, entry.table_as_of(*stamp)))
            .collect(),
        system_tables: system::TABLES.iter().filter_map(columns).collect(),
        users: users.collect(),
        current_user: settings.client.as_ref().map_or(FIRST_USER, |client| &client.user).into(),
        settings: settings.variables.clone(),
        inventory: settings.inventory.clone(),
        zone: settings.time_zone.as_str().into(),
        conventions: settings.conventions,
    }
}

/// Answers a query that reads only PostgreSQL's catalog.
pub fn answer(
    query: &ast::Query,
    parameters: &[ScalarValue],
    database: Database,
) -> Result<Answer> {
    let parameters = parameters.iter().map(|value| value.to_array().map_err(from_datafusion));
    let rows = trefoil_pgcatalog::run(query, &parameters.collect::<Result<Vec<_>>>()?, database)?;
    Ok(Answer { schema: rows.schema(), batches: futures::stream::iter([Ok(rows)]).boxed() })
}

/// One relation of the catalog, for DataFusion.
pub fn table(
    schema: Option<&str>,
    name: &str,
    database: Database,
) -> Result<Arc<dyn TableProvider>> {
    let rows = trefoil_pgcatalog::relation(schema, name, database)?;
    Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(from_datafusion)?))
}

/// Refuses a plan over the catalog that would miss a name because of a long text.
///
/// To the planner the catalog's names are texts, so it does not cut a text that is compared with one.
/// And its cast to `name` cuts even the name of a table, which can be longer here than in PostgreSQL.
pub fn check_long_texts(
    plan: &LogicalPlan,
    parameters: &[ScalarValue],
    database: impl FnOnce() -> Database,
) -> Result<()> {
    let (mut compared, mut cut) = (Vec::new(), Vec::new());
    let is_column =
        |it: &Expr| matches!(uncast(it), Expr::Column(_) | Expr::OuterReferenceColumn(..));
    let mut note = |expr: &Expr| {
        match (expr, called(expr)) {
            (_, Some(("as_name" | "as_names", texts))) => {
                cut.extend(texts.iter().flat_map(long_texts));
            }
            (Expr::BinaryExpr(BinaryExpr { left, right, .. }), _) => {
                for (one, other) in [(left, right), (right, left)] {
                    if is_column(one) {
                        compared.extend(long_texts(other));
                    }
                }
            }
            (Expr::InList(test), _) if is_column(&test.expr) => {
                compared.extend(test.list.iter().flat_map(long_texts));
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)))
        .map_err(from_datafusion)?;

    let names = LazyCell::new(|| trefoil_pgcatalog::names(database()));
    let misses_a_name = |text: &String| {
        // PostgreSQL does not cut a parameter that was declared as a text either.
        !parameters.iter().any(|it| matches!(it, ScalarValue::Utf8(Some(it)) if it == text))
            && !names.contains(text)
            && names.contains(&text[..text.floor_char_boundary(NAME_BYTES)])
    };
    let (what, hint) = if compared.iter().any(misses_a_name) {
        ("a text of over 63 bytes beside a shorter name", "Cast the text to name.")
    } else if cut.iter().any(|text| names.contains(text)) {
        ("a cast to name of a name that has over 63 bytes", "Use a text, without the cast.")
    } else {
        return Ok(());
    };
    let message = format!("{what} is not supported in this query of the catalog");
    Err(ErrorKind::Unsupported.error(message).with_hint(hint))
}

fn uncast(expr: &Expr) -> &Expr {
    match (expr, called(expr)) {
        (Expr::Cast(cast), _) => uncast(&cast.expr),
        (Expr::Alias(alias), _) => uncast(&alias.expr),
        (_, Some(("text" | "text_array", [value]))) => uncast(value),
        _ => expr,
    }
}

/// The texts of a constant, or of a constant array, that a `name` has no room for.
fn long_texts(expr: &Expr) -> Vec<String> {
    let long = |value: &ScalarValue| {
        value.try_as_str().flatten().filter(|text| text.len() > NAME_BYTES).map(String::from)
    };
    match uncast(expr).as_literal() {
        Some(ScalarValue::List(list)) if list.is_valid(0) => {
            let items = list.value(0);
            let item = |at| long(&ScalarValue::try_from_array(&items, at).ok()?);
            (0..items.len()).filter_map(item).collect()
        }
        value => Vec::from_iter(value.and_then(long)),
    }
}
