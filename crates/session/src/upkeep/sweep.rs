//! Deletes an aggregate's stored groups that have gone, as soon as a job has stored the piece in their place.

use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{AggregatePart, GroupKey, Result, TimeRange, stored_name};
use trefoil_scalar::quote_name;
use trefoil_sql::Query;

use super::filler::{Filler, Look, column_name, ends_of, sql_name};
use crate::write::{StoredKeys, delete_other_groups};

/// Some of a job's stored rows that it has yet to go through. Together they have no gaps, unlike its pieces.
pub(super) struct Unswept<'a> {
    pub time: TimeRange,
    /// A key, with the value that they are above and the one that they reach. Either end may be open.
    pub values: Option<(GroupKey, [Option<&'a ScalarValue>; 2])>,
}

impl Filler {
    /// Deletes those up to a `last` time, but for the groups that have been computed at this look.
    pub(super) async fn sweep(
        &self,
        look: &Look,
        (rows, last): (&mut Unswept<'_>, i64),
        computed: &StoredKeys,
    ) -> Result<()> {
        let table = &look.snapshot.catalog.tables[&self.id].table_as_of(look.snapshot.stamp);
        let name = |&at: &usize| quote_name(&stored_name(table, at)).to_string();
        let key = Vec::from_iter([table.time].iter().chain(&table.tags).map(name));
        let (columns, view, start) = (key.join(", "), sql_name(table), &key[0]);
        let mut sql = format!("SELECT {columns} FROM {view} WHERE {start} BETWEEN $1 AND $2");
        let mut parameters = ends_of(TimeRange { last, ..rows.time });
        if let Some((key, ends)) = rows.values {
            for (end, operator) in ends.into_iter().zip([">", "<="]) {
                let Some(end) = end else { continue };
                parameters.push(end.clone());
                let column = column_name(table, key.column);
                sql += &format!(" AND {column} {operator} ${}", parameters.len());
            }
        }
        let aggregate_part = Some((self.id, AggregatePart::STORED));
        let settings = Settings { aggregate_part, ..look.settings() };
        let stored = self.engine.run(&Query::new(&sql), parameters, &settings).await?;
        let target = (&look.snapshot, self.id, table);
        delete_other_groups(&**self.engine.cluster(), target, stored, computed).await?;
        rows.time.first = last + 1;
        Ok(())
    }
}
