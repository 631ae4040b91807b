//! Showing a person what a segment holds, from the files alone.

use std::fs;
use std::path::{Path, PathBuf};

use arrow::util::display::array_value_to_string;
use serde::Serialize;
use trefoil_model::{ColumnRole, ErrorKind, LogPosition, Result, Stamp, TimeRange};

use crate::files::directory::{MANIFEST, StoredFile, failed};
use crate::files::manifest::Manifest;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility};
use crate::segment::Segment;
use crate::version::Version;

/// How often to start again on a replica whose node merges its files away meanwhile.
const ATTEMPTS: usize = 8;

/// What one segment file holds.
#[derive(Clone, Debug, Serialize)]
pub struct SegmentDescription {
    /// The file.
    pub path: PathBuf,
    /// The table's name.
    pub table: String,
    /// The name of the layout that the rows are in, which may not be the replica's yet.
    pub layout: String,
    /// The key columns, most significant first.
    pub order: Vec<String>,
    /// The length, in microseconds, of the periods by which `order` sorts time. Rows of one period are
    /// sorted by the tags that follow the time, and then by their exact time.
    pub grain: i64,
    /// The columns of `stored_rows`: those of `order`, then the values.
    pub columns: Vec<String>,
    /// Rows, replaced ones included.
    pub rows: u64,
    /// Those in blocks of pages, which are larger and quicker to aggregate.
    pub paged_rows: u64,
    /// Series that have rows here.
    pub series: u64,
    /// The size of the file.
    pub bytes: u64,
    /// The earliest and latest time, in microseconds.
    pub time: TimeRange,
    /// The last entry of the log that the replica's files hold.
    pub flushed: LogPosition,
    /// Every block.
    pub blocks: Vec<BlockDescription>,
    /// The first rows, in stored order.
    pub stored_rows: Vec<StoredRow>,
}

/// One block of a segment.
#[derive(Clone, Debug, Serialize)]
pub struct BlockDescription {
    /// Rows, replaced ones included.
    pub rows: u64,
    /// Its size in the file.
    pub bytes: u64,
    /// The earliest and latest time, in microseconds.
    pub time: TimeRange,
    /// The key of the first row, in the segment's order.
    pub first_key: Vec<String>,
    /// The key of the last row.
    pub last_key: Vec<String>,
}

/// One row of a segment.
#[derive(Clone, Debug, Serialize)]
pub struct StoredRow {
    /// Its columns as text, or nothing for a null. Times are in RFC 3339, with six decimals.
    pub cells: Vec<Option<String>>,
    /// When it was written, unless the horizon has passed that.
    pub stamp: Option<Stamp>,
    /// When it was replaced, if it was.
    pub replaced_at: Option<Stamp>,
}

/// Describes the segment at `path`, or every segment under that directory, with at most
/// `max_rows` of each one's rows in stored order. Safe while the node runs.
pub fn inspect(path: &Path, max_rows: usize) -> Result<Vec<SegmentDescription>> {
    if fs::metadata(path).map_err(failed(path))?.is_dir() {
        return inspect_tree(path, max_rows);
    }
    let dir = path.parent().unwrap_or(Path::new("."));
    let wanted = |segment: &Path| segment.file_name() == path.file_name();
    let found = match dir.join(MANIFEST).exists() {
        true => inspect_replica(dir, &wanted, max_rows)?,
        false => Vec::new(),
    };
    if found.is_empty() {
        let message = format!("{} is not a segment of a replica", path.display());
        let hint = "Name a .segment file beside its manifest, or a directory that holds some.";
        return Err(ErrorKind::InvalidParameter.error(message).with_hint(hint));
    }
    Ok(found)
}

fn inspect_tree(dir: &Path, max_rows: usize) -> Result<Vec<SegmentDescription>> {
    if dir.join(MANIFEST).is_file() {
        return inspect_replica(dir, &|_| true, max_rows);
    }
    let mut children = Vec::new();
    for entry in fs::read_dir(dir).map_err(failed(dir))? {
        let entry = entry.map_err(failed(dir))?;
        if entry.file_type().map_err(failed(dir))?.is_dir() {
            children.push(entry.path());
        }
    }
    children.sort();
    let mut found = Vec::new();
    for child in children {
        match inspect_tree(&child, max_rows) {
            Err(_) if !child.exists() => {}
            described => found.extend(described?),
        }
    }
    Ok(found)
}

fn inspect_replica(
    dir: &Path,
    wanted: &dyn Fn(&Path) -> bool,
    max_rows: usize,
) -> Result<Vec<SegmentDescription>> {
    let attempt = || {
        let manifest = Manifest::read(&dir.join(MANIFEST))?;
        let version = manifest.load(|kind, number| Ok(StoredFile::listed(dir, kind, number)))?;
        let version = std::sync::Arc::new(version).awake()?;
        // The newest are the likeliest to be merged away, so they are read first.
        let segments = version.segments.iter().rev().filter(|found| wanted(&found.data.file.path));
        let described = segments.map(|segment| describe(&version, segment, max_rows));
        let mut described = described.collect::<Result<Vec<_>>>()?;
        described.sort_by_key(|segment| segment.time.first);
        Ok(described)
    };
    (1..ATTEMPTS).fold(attempt(), |outcome: Result<_>, _| outcome.or_else(|_| attempt()))
}

fn describe(
    version: &Version,
    segment: &WithReplacements<Segment>,
    max_rows: usize,
) -> Result<SegmentDescription> {
    let (table, index) = (&version.table, &segment.data.index);
    let order = &index.layout.order;
    let columns = || order.iter().chain(&table.values).copied();
    let name = |column: usize| table.columns[column].name.clone();

    let all: Vec<u32> = (0..index.blocks.len() as u32).collect();
    let lists = index.lists(&segment.data.file.path, &all)?;
    let (mut blocks, mut stored_rows) = (Vec::new(), Vec::new());
    segment.for_each_block(&mut RowSet::new(table), |rows| {
        let values = rows.values.iter().map(|cells| cells.clone().into_arrow());
        let values = values.collect::<Result<Vec<_>>>()?;
        let series = version.dictionary.read();
        let cell = |row: usize, column: usize| match table.role(column) {
            ColumnRole::Time => Some(time_text(rows.times[row])),
            ColumnRole::Tag(tag) => Some(series.value(rows.series[row], tag).to_string()),
            ColumnRole::Value(value) if values[value].is_null(row) => None,
            ColumnRole::Value(value) => array_value_to_string(&values[value], row).ok(),
        };
        let key = |row: usize| order.iter().filter_map(|&column| cell(row, column)).collect();

        let (block, parts) = (lists.block(blocks.len() as u32), lists.parts(blocks.len() as u32));
        blocks.push(BlockDescription {
            rows: block.rows.into(),
            bytes: parts.iter().map(|part| u64::from(part.len)).sum(),
            time: block.bounds.time,
            first_key: key(0),
            last_key: key(rows.len() - 1),
        });
        stored_rows.extend((0..rows.len().min(max_rows - stored_rows.len())).map(|row| {
            let visibility = rows.visibility_of(row);
            StoredRow {
                cells: columns().map(|column| cell(row, column)).collect(),
                stamp: (visibility.from != Visibility::ALWAYS).then_some(visibility.from),
                replaced_at: visibility.is_replaced().then_some(visibility.until),
            }
        }));
        Ok(())
    })?;
    Ok(SegmentDescription {
        path: segment.data.file.path.clone(),
        table: table.name.clone(),
        layout: index.layout.name.clone(),
        order: order.iter().copied().map(name).collect(),
        grain: index.grain,
        columns: columns().map(name).collect(),
        rows: index.rows,
        paged_rows: index.paged_rows,
        series: index.series.ranks.into(),
        bytes: segment.data.index_extent.end(),
        flushed: version.flushed.position,
        time: index.time,
        blocks,
        stored_rows,
    })
}

/// A time in a form that sorts as times do.
fn time_text(micros: i64) -> String {
    let time = arrow::temporal_conversions::timestamp_us_to_datetime(micros);
    time.map_or_else(|| micros.to_string(), |time| time.format("%FT%T%.6fZ").to_string())
}
