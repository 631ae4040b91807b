//! What a replica should hold, kept as a plain map, and ways to hold a replica against it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;
use trefoil_exact::rank;
use trefoil_model::{
    Assignment, Column, ColumnRole, ColumnType, Deletion, Filter, Keys, LogIndex, LogPosition,
    OnConflict, Result, Rows, Stamp, Table, TableChanges, TableDefinition, Tag, TagColumn, Term,
    ValueRange, WriteId,
};
use trefoil_store::{Checkpoint, Delete, Options, Replica, Verdict, View, Write};

pub const SECOND: i64 = 1_000_000;
/// The start of an hour.
pub const EPOCH: i64 = 1_800_000_000 * SECOND;

/// A cell of any column. Floats are their bits, so that equal means bit for bit.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Null,
    Integer(i64),
    Text(String),
}

impl Cell {
    pub fn double(value: f64) -> Self {
        Self::Integer(value.to_bits() as i64)
    }

    pub fn integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    pub fn tag(&self) -> Tag {
        match self {
            Self::Integer(integer) => Tag::Integer(*integer),
            Self::Text(text) => text.as_str().into(),
            Self::Null => panic!("keys are never null"),
        }
    }
}

/// A cell for each column of the table.
pub type Row = Vec<Cell>;

/// A table whose key is its first `key` columns.
pub fn table(
    columns: &[(&str, ColumnType)],
    key: usize,
    layouts: &[(&str, &[&str])],
) -> Arc<Table> {
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let definition = TableDefinition {
        name: "t".into(),
        columns: columns.iter().map(|&(name, ty)| Column { name: name.into(), ty }).collect(),
        primary_key: columns[..key].iter().map(|&(name, _)| name.into()).collect(),
        layouts: layouts.iter().map(|&(name, order)| (name.into(), names(order))).collect(),
        shard_by: columns[1..key].iter().take(1).map(|&(name, _)| name.into()).collect(),
        ..TableDefinition::default()
    };
    Arc::new(Table::new(definition).unwrap())
}

pub fn open(dir: &Path, table: &Arc<Table>, layout: usize, options: &Options) -> Result<Replica> {
    let layout = table.layouts[layout % table.layouts.len()].clone();
    Replica::open(dir, Arc::clone(table), layout, options.clone())
}

pub fn position(index: usize) -> LogPosition {
    LogPosition { index: LogIndex(index as u64), term: Term(1) }
}

/// Copies a checkpoint's files into a new directory.
pub fn stage(checkpoint: &Checkpoint) -> tempfile::TempDir {
    let staging = tempfile::tempdir().unwrap();
    for (name, path) in checkpoint.files() {
        fs::copy(path, staging.path().join(name)).unwrap();
    }
    staging
}

/// A log of writes, and every version of every row that it makes.
#[derive(Clone)]
pub struct Model {
    pub table: Arc<Table>,
    pub log: Vec<Write>,
    /// The entries that delete rows instead, each with the stamp at which it is counted, by their ids.
    pub deletions: BTreeMap<u64, (Deletion, Stamp)>,
    /// How many rows each write added that leaves existing ones alone, by its id.
    pub added: BTreeMap<u64, u64>,
    /// A row that has been deleted is empty.
    versions: BTreeMap<Row, Vec<(Stamp, Row)>>,
}

impl Model {
    pub fn new(table: &Arc<Table>) -> Self {
        Self {
            table: Arc::clone(table),
            log: Vec::new(),
            deletions: BTreeMap::new(),
            added: BTreeMap::new(),
            versions: BTreeMap::new(),
        }
    }

    /// The stamp of the last of the first `entries` writes.
    pub fn stamp_at(&self, entries: usize) -> Stamp {
        self.log[..entries].last().map_or(Stamp(EPOCH), |write| write.stamp)
    }

    pub fn stamp(&self) -> Stamp {
        self.stamp_at(self.log.len())
    }

    /// Appends a write of whole rows, stamped so many microseconds after the last.
    pub fn write(&mut self, later: i64, rows: &[Row]) {
        self.upsert(later, rows, OnConflict::Replace);
    }

    /// The same by any rule, a row at a time.
    pub fn upsert(&mut self, later: i64, rows: &[Row], on_conflict: OnConflict) {
        let (stamp, key) = (Stamp(self.stamp().0 + later), 1 + self.table.tags.len());
        let (sequence, mut added) = (self.log.len() as u64, 0);
        for row in rows {
            let versions = self.versions.entry(row[..key].to_vec()).or_default();
            let old = versions.last().map(|(_, old)| old).filter(|old| !old.is_empty());
            added += u64::from(old.is_none());
            let row = old.map_or_else(|| row.clone(), |old| merged(old, row, key, &on_conflict));
            versions.push((stamp, row));
        }
        self.added.extend((on_conflict == OnConflict::Nothing).then_some((sequence, added)));
        let settled_below = sequence.saturating_sub(10);
        let id = WriteId { writer: sequence % 3, sequence, settled_below };
        self.log.push(Write { id, stamp, rows: to_rows(&self.table, rows, on_conflict) });
    }

    /// Appends a deletion, whose rows were counted so many entries earlier.
    pub fn delete(&mut self, later: i64, rows: Deletion, counted_before: usize) {
        let counted = self.stamp_at(self.log.len().saturating_sub(counted_before));
        self.write(later, &[]);
        let stamp = self.stamp();
        for (key, versions) in &mut self.versions {
            let listed = Vec::from_iter(rows.listed.iter().map(|&column| key[column].tag()));
            if rows.time.contains(key[0].integer().unwrap())
                && rows.tags.iter().all(|(&column, set)| set.contains(&key[column].tag()))
                && (listed.is_empty() || rows.combinations.contains(&listed))
            {
                versions.push((stamp, Row::new()));
            }
        }
        self.deletions.insert(self.log.len() as u64 - 1, (rows, counted));
    }

    /// Appends the deletion of the rows with these keys. Its entry in the log has no rows.
    pub fn delete_keys(&mut self, later: i64, rows: &[Row]) {
        self.write(later, &[]);
        let (stamp, key) = (self.stamp(), 1 + self.table.tags.len());
        for row in rows {
            self.versions.entry(row[..key].to_vec()).or_default().push((stamp, Row::new()));
        }
    }

    /// A copy without the writes after `stamp`.
    pub fn until(&self, stamp: Stamp) -> Self {
        let mut copy = self.clone();
        copy.log.retain(|write| write.stamp <= stamp);
        copy.versions.values_mut().for_each(|all| all.retain(|it| it.0 <= stamp));
        copy
    }

    /// Adds a value column, which is null in all rows so far. No replica is told.
    pub fn add_column(&mut self, ty: ColumnType) {
        let added_columns = vec![Column { name: format!("added{}", self.table.columns.len()), ty }];
        self.table = self
            .table
            .altered(&TableChanges { added_columns, ..Default::default() })
            .unwrap()
            .into();
        let rows = self.versions.values_mut().flatten().filter(|(_, row)| !row.is_empty());
        rows.for_each(|(_, row)| row.push(Cell::Null));
    }

    /// Appends a gateway's retry of an earlier write, which must change nothing.
    pub fn retry(&mut self, entry: usize) {
        self.log.push(Write { stamp: Stamp(self.stamp().0 + 1), ..self.log[entry].clone() });
    }

    /// Applies the log, up to its first `entries` writes.
    pub fn apply(&self, replica: &Replica, entries: usize) {
        for at in replica.applied().index.0 as usize..entries {
            let Write { id, stamp, .. } = self.log[at];
            let Some((rows, counted)) = self.deletions.get(&id.sequence).cloned() else {
                replica.apply(position(at + 1), Some(&self.log[at])).unwrap();
                let added = self.added.get(&id.sequence).copied().unwrap_or(0);
                let (verdict, is_retry) = (replica.verdict(id).unwrap(), id.sequence != at as u64);
                if !(is_retry && verdict == Verdict::Superseded) {
                    assert_eq!(verdict, Verdict::Applied { added });
                }
                continue;
            };
            // A count from below the horizon is not used.
            let content = replica.view().content_of(&rows, counted, || true).unwrap_or_default();
            let delete = Delete { id, rows, counted: (counted, content) };
            replica.apply_delete(position(at + 1), stamp, &delete).unwrap();
        }
    }

    pub fn catch_up(&self, replica: &Replica) {
        self.apply(replica, self.log.len());
    }

    /// What a scan should return, sorted.
    pub fn expected(&self, stamp: Stamp, filter: &Filter, columns: &[usize]) -> Vec<Row> {
        let live =
            self.versions.values().filter_map(|all| all.iter().rfind(|(at, _)| *at <= stamp));
        let passes = |row: &&Row| {
            !row.is_empty()
                && filter.time.contains(row[self.table.time].integer().unwrap())
                && filter.tags.iter().all(|(&column, set)| set.contains(&row[column].tag()))
        };
        let project = |row: &Row| columns.iter().map(|&column| row[column].clone()).collect();
        let mut rows: Vec<Row> = live.map(|(_, row)| row).filter(passes).map(project).collect();
        rows.sort();
        rows
    }

    /// Checks one scan, and that its estimate has the same blocks.
    pub fn check(&self, view: &View, stamp: Stamp, filter: &Filter, columns: &[usize]) {
        let reached = self.stamp_at(view.position().index.0 as usize);
        let expected = self.expected(stamp.min(reached), filter, columns);
        let found = scan(&self.table, view, stamp, filter, columns).unwrap();
        let difference = found.iter().zip(&expected).find(|(found, expected)| found != expected);
        assert_eq!((difference, found.len()), (None, expected.len()), "{stamp} {filter:?}");

        let morsels = view.scan(stamp, filter, columns).unwrap();
        let estimate = view.estimate(filter).unwrap();
        let blocks: u64 = morsels.iter().map(|morsel| morsel.blocks()).sum();
        assert_eq!(view.estimate_by_sample(filter, usize::MAX).unwrap().blocks, blocks);
        // Beyond so many blocks it takes samples.
        let error = if estimate.total_blocks > 4096 { blocks / 10 } else { 0 };
        assert!(estimate.blocks.abs_diff(blocks) <= error, "{estimate:?} for {blocks} blocks");
        assert!(estimate.rows >= found.len() as u64 && estimate.blocks <= estimate.total_blocks);
        self.check_value_ranges(view, stamp, filter, columns, &expected);
    }

    /// Checks that a value range on one value loses no row within it, and lets in none that a scan
    /// without it lacks. Its end is the key of one of the rows.
    fn check_value_ranges(
        &self,
        view: &View,
        stamp: Stamp,
        filter: &Filter,
        columns: &[usize],
        all: &[Row],
    ) {
        // Every third column, to save time: which ones changes with the rows.
        for (at, &column) in columns.iter().enumerate().skip(all.len() / 3 % 3).step_by(3) {
            let ColumnRole::Value(value) = self.table.role(column) else { continue };
            let key = |row: &Row| {
                row[at].integer().map(|bits| match self.table.columns[column].ty {
                    ColumnType::Float64 => rank(f64::from_bits(bits as u64)),
                    ColumnType::Float32 => rank(f32::from_bits(bits as u32).into()),
                    _ => bits,
                })
            };
            let Some(end) = all.get(all.len() / 2).and_then(key) else { continue };
            let (least, greatest) = [(end, end), (end, i64::MAX), (i64::MIN, end)][all.len() % 3];
            let filter = Filter {
                value_ranges: vec![ValueRange { value, least, greatest }],
                ..filter.clone()
            };
            let found = scan(&self.table, view, stamp, &filter, columns).unwrap();
            let is_within =
                |row: &&Row| key(row).is_some_and(|key| (least..=greatest).contains(&key));
            assert!(found.iter().filter(is_within).eq(all.iter().filter(is_within)), "{filter:?}");
            assert!(found.iter().all(|row| all.binary_search(row).is_ok()), "{filter:?}");
        }
    }

    /// Checks all of a view as it is now.
    pub fn check_all(&self, view: &View) {
        let columns: Vec<usize> = (0..self.table.columns.len()).collect();
        self.check(view, self.stamp(), &Filter::default(), &columns);
    }
}

/// What a scan returns, sorted.
pub fn scan(
    table: &Table,
    view: &View,
    stamp: Stamp,
    filter: &Filter,
    columns: &[usize],
) -> Result<Vec<Row>> {
    let mut rows: Vec<Row> = Vec::new();
    for batch in view.scan(stamp, filter, columns)?.into_iter().flatten() {
        let batch = batch?;
        assert_eq!(*batch.schema(), table.arrow_schema().project(columns).unwrap());
        let row = |row: usize| batch.columns().iter().map(|array| cell(array, row)).collect();
        rows.extend((0..batch.num_rows()).map(row));
    }
    rows.sort();
    Ok(rows)
}

pub fn cell(array: &ArrayRef, row: usize) -> Cell {
    Cell::Integer(match array.data_type() {
        _ if array.is_null(row) => return Cell::Null,
        DataType::Utf8View => return Cell::Text(array.as_string_view().value(row).into()),
        DataType::Decimal128(..) => {
            return Cell::Text(array.as_primitive::<Decimal128Type>().value(row).to_string());
        }
        DataType::Boolean => array.as_boolean().value(row).into(),
        DataType::Int16 => array.as_primitive::<Int16Type>().value(row).into(),
        DataType::Int32 => array.as_primitive::<Int32Type>().value(row).into(),
        DataType::Int64 => array.as_primitive::<Int64Type>().value(row),
        DataType::Float32 => array.as_primitive::<Float32Type>().value(row).to_bits().into(),
        DataType::Float64 => array.as_primitive::<Float64Type>().value(row).to_bits() as i64,
        _ => array.as_primitive::<TimestampMicrosecondType>().value(row),
    })
}

/// What `new` makes of `old`, whose values begin at the column `first`.
fn merged(old: &Row, new: &Row, first: usize, on_conflict: &OnConflict) -> Row {
    let assignments = match on_conflict {
        OnConflict::Replace => return new.clone(),
        OnConflict::Nothing => return old.clone(),
        OnConflict::Update(assignments) => assignments,
        other => unreachable!("the model has no {other:?}"),
    };
    let mut row = old.clone();
    for (at, assignment) in (first..).zip(assignments.iter()) {
        let coalesce = |a: &Row, b: &Row| if a[at] == Cell::Null { &b[at] } else { &a[at] }.clone();
        row[at] = match assignment {
            Assignment::New => new[at].clone(),
            Assignment::Old => continue,
            Assignment::NewUnlessNull => coalesce(new, old),
            Assignment::OldUnlessNull => coalesce(old, new),
        };
    }
    row
}

pub fn to_rows(table: &Table, rows: &[Row], on_conflict: OnConflict) -> Rows {
    let (mut times, mut columns, mut values) = (Vec::new(), Vec::new(), Vec::new());
    for (column, Column { ty, .. }) in table.columns.iter().enumerate() {
        let cells = rows.iter().map(|row| &row[column]);
        match table.role(column) {
            ColumnRole::Time => times = cells.filter_map(Cell::integer).collect(),
            ColumnRole::Value(_) => values.push(array(*ty, cells)),
            ColumnRole::Tag(_) => {
                let mut codes = BTreeMap::new();
                let mut tags = TagColumn::default();
                for cell in cells {
                    tags.codes.push(*codes.entry(cell).or_insert_with(|| {
                        tags.dictionary.push(cell.tag());
                        tags.dictionary.len() as u32 - 1
                    }));
                }
                columns.push(tags);
            }
        }
    }
    Rows { on_conflict, ..Rows::new(Keys::new(&times, columns), values) }
}

fn array<'a>(ty: ColumnType, cells: impl Iterator<Item = &'a Cell> + Clone) -> ArrayRef {
    let integers: Int64Array = cells.clone().map(Cell::integer).collect();
    match ty {
        ColumnType::Float64 => {
            Arc::new(integers.unary::<_, Float64Type>(|n| f64::from_bits(n as u64)))
        }
        ColumnType::Float32 => {
            Arc::new(integers.unary::<_, Float32Type>(|n| f32::from_bits(n as u32)))
        }
        ColumnType::Text => {
            let text = |cell: &'a Cell| if let Cell::Text(text) = cell { Some(text) } else { None };
            Arc::new(cells.map(text).collect::<StringViewArray>())
        }
        _ => arrow::compute::cast(&integers, &ty.arrow()).unwrap(),
    }
}
