//! Reading what a replica holds from its files alone, for a person.
//!
//! These files may be the last copy of some rows. So whatever can be read is, and the rest is named as a failure.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::util::display::array_value_to_string;
use serde::Serialize;
use trefoil_model::{
    ColumnRole, Error, LogPosition, Part, PartitionId, Result, Stamp, Table, TimeRange,
    TransactionId,
};

use crate::files::directory::{Kind, MANIFEST, StoredFile, corrupt, failed, unreadable};
use crate::files::manifest::Manifest;
use crate::memtable::{Chunk, Unread};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility, range_of};
use crate::segment::Segment;
use crate::version::Version;

/// How often to start again on a replica whose node merges its files away meanwhile.
const ATTEMPTS: usize = 8;

/// What a replica's files hold.
#[derive(Debug)]
pub struct Inspection {
    /// Whose replica it is.
    pub partition: PartitionId,
    /// Its table as it is stored. Only the catalog knows what SQL calls the columns by now.
    pub table: Arc<Table>,
    /// The last entry of the log that the files hold.
    pub flushed: LogPosition,
    /// No commit after this stamp that has changed the table's definition is in the files.
    pub last_commit: Option<Stamp>,
    /// The segments and the packs, by their first times.
    pub files: Vec<FileDescription>,
    /// The parts of transactions whose outcome the replica had yet to apply, each with its file.
    pub staged: Vec<(PathBuf, TransactionId, Part)>,
    /// What could not be read.
    pub failures: Vec<Error>,
}

/// The saved rows of one file.
#[derive(Clone, Debug, Serialize)]
pub struct FileDescription {
    /// The file.
    pub path: PathBuf,
    /// `segment` or `pack`. A pack's rows are in no order, so it has no layout, order or grain.
    pub kind: &'static str,
    /// The name of the layout that the rows are in, which may not be the replica's yet.
    pub layout: String,
    /// The key columns, most significant first.
    #[serde(skip)]
    pub order: Vec<ColumnRole>,
    /// The length, in microseconds, of the periods by which `order` sorts time. Rows of one period are
    /// sorted by the tags that follow the time, and then by their exact time.
    pub grain: i64,
    /// The columns of `stored_rows`: those of `order`, the rest of the key, and then the values.
    #[serde(skip)]
    pub columns: Vec<ColumnRole>,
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
    /// Every block of a segment.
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

/// One row of a segment or a pack.
#[derive(Clone, Debug, Serialize)]
pub struct StoredRow {
    /// Its stored values as text, or nothing for a null.
    pub cells: Vec<Option<String>>,
    /// When it was written, unless the horizon has passed that.
    pub stamp: Option<Stamp>,
    /// When it was replaced or deleted, if it was.
    pub replaced_at: Option<Stamp>,
}

/// Reads the `wanted` files of the replica in `dir`, with at most `max_rows` of each one's rows in stored order.
/// `None` if the folder has no file of a replica. Safe while the node runs.
pub fn inspect(
    dir: &Path,
    wanted: &dyn Fn(&Path) -> bool,
    max_rows: usize,
) -> Result<Option<Inspection>> {
    let path = dir.join(MANIFEST);
    let names = fs::read_dir(dir).map_err(failed(dir))?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<std::io::Result<Vec<_>>>().map_err(failed(dir))?;
    let is_of_replica = |name: &str| name == MANIFEST || Kind::number_in(name).is_some();
    if !names.iter().filter_map(|name| name.to_str()).any(is_of_replica) {
        return Ok(None);
    }
    let mut attempts = 1..;
    loop {
        let before = fs::read(&path).map_err(unreadable(&path))?;
        let found = Inspection::of(dir, wanted, max_rows)?;
        let has_moved_on = || fs::read(&path).is_ok_and(|now| now != before);
        if found.failures.is_empty() || attempts.next() == Some(ATTEMPTS) || !has_moved_on() {
            return Ok(Some(found));
        }
    }
}

impl Inspection {
    fn of(dir: &Path, wanted: &dyn Fn(&Path) -> bool, max_rows: usize) -> Result<Self> {
        let manifest = Manifest::read(&dir.join(MANIFEST))?;
        let version = manifest.load(|kind, number| Ok(StoredFile::listed(dir, kind, number)))?;
        let version = Arc::new(version);
        let mut found = Self {
            partition: version.owner.partition,
            table: Arc::clone(&version.table),
            flushed: version.flushed.position,
            last_commit: version.transactions.last_commits.values().copied().max(),
            files: Vec::new(),
            staged: Vec::new(),
            failures: Vec::new(),
        };
        let awake = version.awake();
        for kind in Kind::ALL {
            match (kind, &awake) {
                (Kind::Segment, Ok(version)) => {
                    // The newest are the likeliest to be merged away, so they are read first.
                    let all = version.segments.iter().rev();
                    for segment in all.filter(|it| wanted(&it.data.file.path)) {
                        let outcome = found.add_segment(version, segment, max_rows);
                        found.failures.extend(outcome.err());
                    }
                }
                (Kind::Pack, Ok(version)) => {
                    for file in version.packs().filter(|it| wanted(&it.path)) {
                        let is_own = |it: &&Unread| it.home.file.number == file.number;
                        let outcome = match version.unread.iter().find(is_own) {
                            None => found.add_pack(version, file, max_rows),
                            Some(unread) => {
                                found.failures.push(unread.why.clone());
                                found.add_pack(&version.with_mended_packs(), file, max_rows)
                            }
                        };
                        found.failures.extend(outcome.err());
                    }
                }
                (Kind::Staged, _) => found.add_staged(&version, wanted),
                // It has the tags of all rows in segments and packs.
                (Kind::Series, _) => found.failures.extend(awake.clone().err()),
                (Kind::Segment | Kind::Pack, Err(_)) => {}
                // These only repeat what segments and the manifest say.
                (Kind::Rollup | Kind::Checkpoint, _) => {}
            }
        }
        found.files.sort_by_key(|file| file.time.first);
        Ok(found)
    }

    /// Each block is read by itself, so that a damaged one costs no other.
    fn add_segment(
        &mut self,
        version: &Version,
        segment: &WithReplacements<Segment>,
        max_rows: usize,
    ) -> Result<()> {
        let (table, index, path) = (&version.table, &segment.data.index, &segment.data.file.path);
        let order = Vec::from_iter(index.layout.order.iter().map(|&column| table.role(column)));
        let mut file = FileDescription {
            layout: index.layout.name.clone(),
            grain: index.grain,
            rows: index.rows,
            paged_rows: index.paged_rows,
            series: index.series.ranks.into(),
            bytes: segment.data.index_extent.end(),
            time: index.time,
            ..FileDescription::empty(version, (path, "segment"), order)
        };
        let (all, mut rows, mut lost) = (Predicate::ALL, RowSet::new(table), Vec::new());
        for at in 0..index.blocks.len() as u32 {
            rows.clear();
            let mut read = || {
                let lists = index.lists(path, &[at])?;
                if !segment.stored(&all, vec![at], &rows)?.read(&mut rows)? {
                    return Err(corrupt(path, "has an empty block"));
                }
                let texts = Texts::of(version, &rows)?;
                let key = |row| file.order.iter().filter_map(|&it| texts.cell(row, it)).collect();
                file.blocks.push(BlockDescription {
                    rows: lists.block(at).rows.into(),
                    bytes: lists.parts(at).iter().map(|part| u64::from(part.len)).sum(),
                    time: lists.block(at).bounds.time,
                    first_key: key(0),
                    last_key: key(rows.len() - 1),
                });
                file.add_rows(&texts, max_rows);
                Ok(())
            };
            lost.extend(read().err());
        }
        let unread = file.rows - file.blocks.iter().map(|block| block.rows).sum::<u64>();
        self.files.push(file);
        let first = lost.into_iter().next();
        first.map_or(Ok(()), |why| Err(why.context(format!("{unread} rows are not shown"))))
    }

    fn add_pack(&mut self, version: &Version, pack: &StoredFile, max_rows: usize) -> Result<()> {
        let is_own = |chunk: &&WithReplacements<Chunk>| {
            chunk.data.home.as_ref().is_some_and(|home| home.file.number == pack.number)
        };
        let chunks = Vec::from_iter(version.packed().iter().filter(is_own));
        if chunks.is_empty() {
            return Ok(());
        }
        let mut file = FileDescription {
            bytes: fs::metadata(&pack.path).map_err(unreadable(&pack.path))?.len(),
            time: range_of(chunks.iter().flat_map(|it| [it.time.first, it.time.last])),
            ..FileDescription::empty(version, (&pack.path, "pack"), Vec::new())
        };
        let (all, mut rows) = (Predicate::ALL, RowSet::new(&version.table));
        let mut is_here = vec![false; version.series()];
        for chunk in chunks {
            for part in chunk.data.parts(&all) {
                rows.clear();
                chunk.read_stored_part((&all, part), &mut rows)?;
                rows.series.iter().for_each(|&id| is_here[id as usize] = true);
                file.rows += rows.len() as u64;
                file.add_rows(&Texts::of(version, &rows)?, max_rows);
            }
        }
        file.series = is_here.into_iter().map(u64::from).sum();
        self.files.push(file);
        Ok(())
    }

    fn add_staged(&mut self, version: &Version, wanted: &dyn Fn(&Path) -> bool) {
        for ((transaction, _), part) in version.transactions.parts() {
            let path = &part.file().expect("a manifest lists only what has been flushed").path;
            match wanted(path).then(|| part.read()) {
                Some(Ok(part)) => self.staged.push((path.clone(), transaction, part)),
                Some(Err(why)) => self.failures.push(why),
                None => {}
            }
        }
    }
}

impl FileDescription {
    fn empty(
        version: &Version,
        (path, kind): (&Path, &'static str),
        order: Vec<ColumnRole>,
    ) -> Self {
        let table = &version.table;
        // A layout need not name a tag that was added after it.
        let key = [table.time].into_iter().chain(table.tags_in_key_order());
        let all = key.chain(table.values.iter().copied()).map(|column| table.role(column));
        Self {
            path: path.into(),
            kind,
            layout: String::new(),
            columns: order.iter().copied().chain(all.filter(|it| !order.contains(it))).collect(),
            order,
            grain: 0,
            rows: 0,
            paged_rows: 0,
            series: 0,
            bytes: 0,
            time: TimeRange::default(),
            flushed: version.flushed.position,
            blocks: Vec::new(),
            stored_rows: Vec::new(),
        }
    }

    fn add_rows(&mut self, texts: &Texts, max_rows: usize) {
        for row in 0..texts.rows.len().min(max_rows - self.stored_rows.len()) {
            let visibility = texts.rows.visibility_of(row);
            self.stored_rows.push(StoredRow {
                cells: self.columns.iter().map(|&column| texts.cell(row, column)).collect(),
                stamp: (visibility.from != Visibility::ALWAYS).then_some(visibility.from),
                replaced_at: visibility.is_replaced().then_some(visibility.until),
            });
        }
    }
}

/// Gives the cells of some rows as text.
struct Texts<'a> {
    version: &'a Version,
    rows: &'a RowSet,
    values: Vec<ArrayRef>,
}

impl<'a> Texts<'a> {
    fn of(version: &'a Version, rows: &'a RowSet) -> Result<Self> {
        let values = rows.values.iter().map(|cells| cells.clone().into_arrow());
        Ok(Self { version, rows, values: values.collect::<Result<_>>()? })
    }

    fn cell(&self, row: usize, column: ColumnRole) -> Option<String> {
        match column {
            ColumnRole::Time => Some(time_text(self.rows.times[row])),
            ColumnRole::Tag(tag) => {
                Some(self.version.dictionary.read().value(self.rows.series[row], tag).to_string())
            }
            ColumnRole::Value(value) => value_text(&self.values[value], row),
        }
    }
}

/// A stored value as text, or nothing for a null.
pub fn value_text(values: &dyn Array, row: usize) -> Option<String> {
    let text = || array_value_to_string(values, row).expect("every stored type can be shown");
    values.is_valid(row).then(text)
}

/// A time in RFC 3339 with six decimals, which sorts as times do.
pub fn time_text(micros: i64) -> String {
    let time = arrow::temporal_conversions::timestamp_us_to_datetime(micros);
    time.map_or_else(|| micros.to_string(), |time| time.format("%FT%T%.6fZ").to_string())
}
