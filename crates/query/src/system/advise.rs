//! `trefoil_advise(table)`: one row that says which layouts would suit the table's queries.

use std::sync::Arc;

use datafusion::logical_expr::Expr;
use trefoil_catalog::TableEntry;
use trefoil_model::{ErrorKind, Layout, Result, Table, TableKind};
use trefoil_scalar::quote_name;
use trefoil_scan::advice::{Advice, Verdict};

use super::computed::Columns;

pub(super) type Row = (Arc<Table>, Advice);

/// The one of these tables that the arguments name.
pub(super) fn select(tables: Vec<Arc<TableEntry>>, arguments: &[Expr]) -> Result<Arc<TableEntry>> {
    let usage =
        || ErrorKind::InvalidParameter.error("trefoil_advise takes a table's name, as a constant");
    let is_name =
        matches!(arguments, [Expr::Literal(it, _)] if it.try_as_str().flatten().is_some());
    is_name.then_some(()).ok_or_else(usage)?;
    let entry = super::verify::select(tables, arguments)?.pop().ok_or_else(usage)?;
    match entry.table.declaration.kind == TableKind::Readings {
        true => Ok(entry),
        false => {
            Err(ErrorKind::Unsupported
                .error("advice needs a timestamptz in the table's primary key"))
        }
    }
}

/// As the option `layouts` takes them, with no more columns than need be named.
fn spelled(table: &Table, layouts: &[Layout]) -> String {
    let spell = |Layout { name, order, .. }: &Layout| {
        let is_enough = |named: &&[usize]| {
            named.contains(&table.time) && table.order_beginning(named) == *order
        };
        let named = (1..order.len()).map(|count| &order[..count]).find(is_enough).unwrap_or(order);
        let named = named.iter().filter_map(|&at| Some(quote_name(&table.declared_at(at)?.name)));
        format!("{} ({})", quote_name(name), Vec::from_iter(named).join(", "))
    };
    Vec::from_iter(layouts.iter().map(spell)).join(", ")
}

fn statement((table, advice): &Row) -> Option<String> {
    let layouts = spelled(table, &advice.best.as_ref().filter(|_| advice.is_worthwhile())?.layouts);
    let schema = Some(table.schema()).filter(|&it| it != "public").map(|it| quote_name(it) + ".");
    let name = schema.unwrap_or_default() + &quote_name(table.own_name());
    Some(format!("ALTER TABLE {name} SET (layouts = '{}')", layouts.replace('\'', "''")))
}

fn summary(advice: &Advice) -> String {
    match (&advice.present, &advice.best) {
        (None, _) if advice.scans == 0 => {
            "No query has read the table since it got these layouts, or since the nodes started."
                .into()
        }
        (None, _) => {
            "The rows that were read are not in files yet. Try again after CHECKPOINT.".into()
        }
        (Some(present), Some(best)) if advice.is_worthwhile() => format!(
            "Other layouts would take {:.0}% of the replicas' time, and {:.0}% of it while one is lost.",
            100.0 * best.costs.usual,
            100.0 * best.costs.with_one_lost / present.costs.with_one_lost
        ),
        _ => "Keep these layouts: no others that were tried gain enough.".into(),
    }
}

pub(super) fn columns(columns: &mut Columns<'_, Row>) {
    type Pick = fn(&Row) -> Option<&Verdict>;
    columns.text("table_name", |row| Some(row.0.name.clone()));
    columns.integer("scans", |row| Some(row.1.scans));
    columns.text("advice", |row| Some(summary(&row.1)));
    columns.text("statement", statement);
    let verdicts: [(_, Pick); 2] =
        [("present", |row| row.1.present.as_ref()), ("best", |row| row.1.best.as_ref())];
    for (which, pick) in verdicts {
        columns.text(&format!("{which}_layouts"), |row| Some(spelled(&row.0, &pick(row)?.layouts)));
        columns.float(&format!("{which}_cost"), |row| Some(pick(row)?.costs.usual));
        columns.float(&format!("{which}_cost_with_one_lost"), |row| {
            Some(pick(row)?.costs.with_one_lost)
        });
        columns.float(&format!("{which}_size"), |row| Some(pick(row)?.size));
    }
}
