//! Reading a replica's rows from its files alone.

use std::path::Path;

use trefoil_model::{ColumnRole, ColumnType, Result, Table};
use trefoil_store::{FileDescription, Inspection, inspect};

use crate::model::{Cell, Row};

pub fn inspected(dir: &Path, max_rows: usize) -> Result<Inspection> {
    Ok(inspect(dir, &|_| true, max_rows)?.expect("it is a replica's folder"))
}

/// The segments of a sound replica.
pub fn segments_in(dir: &Path, max_rows: usize) -> Result<Vec<FileDescription>> {
    let Some(found) = inspect(dir, &|_| true, max_rows)? else { return Ok(Vec::new()) };
    assert!(found.failures.is_empty(), "{:?}", found.failures);
    Ok(found.files.into_iter().filter(|it| it.kind == "segment").collect())
}

/// The rows that are shown as neither replaced nor deleted, sorted. The table has only numbers.
pub fn live_rows(found: &Inspection, table: &Table) -> Vec<Row> {
    let mut rows = Vec::new();
    for file in &found.files {
        for row in file.stored_rows.iter().filter(|it| it.replaced_at.is_none()) {
            let cell = |column: usize| {
                let role: ColumnRole = table.role(column);
                let at = file.columns.iter().position(|&it| it == role);
                let Some(text) = at.and_then(|at| row.cells[at].as_deref()) else {
                    return Cell::Null;
                };
                Cell::Integer(match table.columns[column].ty {
                    ColumnType::Timestamp => {
                        arrow::compute::kernels::cast_utils::string_to_timestamp_nanos(text)
                            .unwrap()
                            / 1000
                    }
                    ColumnType::Float32 => text.parse::<f32>().unwrap().to_bits().into(),
                    ColumnType::Float64 => text.parse::<f64>().unwrap().to_bits() as i64,
                    _ => text.parse().unwrap(),
                })
            };
            rows.push((0..table.columns.len()).map(cell).collect());
        }
    }
    rows.sort();
    rows
}
