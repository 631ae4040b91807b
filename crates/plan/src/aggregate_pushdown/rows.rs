//! A scan's own rows as groups, one for each. Tiles then keep the few that pass its predicates, and summaries
//! rule out the periods that have none, so a search for rare rows is not made again at each refresh.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, TableScan};
use trefoil_model::{Grouping, Measure};
use trefoil_scan::states::ZoneStates;

use super::{Request, key_name, named, position_in};
use crate::table::UserTable;

/// What stands in for a scan, and a grouping that only counts its rows.
pub fn as_groups(scan: &TableScan, states: &ZoneStates) -> Option<(LogicalPlan, Arc<Grouping>)> {
    let source = UserTable::of(scan).filter(|_| scan.fetch.is_none())?;
    let mut request = Request::new(source, scan, states)?;
    let (table, count) =
        (request.table, Grouping { measures: vec![Measure::ROWS], ..request.grouping.clone() });
    table.tags.iter().for_each(|&tag| request.group_by(tag));
    let mut key = |name: &String| {
        let column = Expr::from(Column::from_name(name));
        if request.tag(&column).is_some() {
            return Some(column);
        }
        let formula = request.formula(&column)?;
        position_in(&mut request.grouping.row_keys, formula);
        Some(Column::from_name(key_name(formula)).into())
    };
    key(&table.columns[table.time].name)?;
    let schema = scan.projected_schema.clone();
    let columns = schema.fields().iter().map(|it| key(it.name())).collect::<Option<_>>()?;
    let answer = request.schema();
    let input = request.scan(answer, source, scan).ok()?;
    let rows = Projection::try_new_with_schema(named(columns, &schema), input, schema).ok()?;
    Some((LogicalPlan::Projection(rows), Arc::new(count)))
}
