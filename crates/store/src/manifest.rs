//! The manifest: the one file that says which others make up the replica, and at what position.
//!
//! Replacing it is the only step that changes a replica on disk. The position, the memory of
//! retries and the list of files are all in it, so a crash cannot separate them.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Result, Table};

use crate::directory::{Kind, StoredFile, corrupt, unseal};
use crate::marks::{Marked, Marks};
use crate::segment::{Extent, Segment};
use crate::series::Dictionary;
use crate::version::{Progress, SeriesFile, Version};
use crate::writers::Writers;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// Lets the files be checked and inspected without the catalog.
    pub table: Arc<Table>,
    pub progress: Progress,
    pub writers: Writers,
    series_file: Option<u64>,
    segments: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    number: u64,
    index: Extent,
    marks: Marks,
}

impl Manifest {
    /// Describes the flushed part of `version`, given the writers as they then were.
    pub fn of(version: &Version, writers: &Writers) -> Self {
        let entry = |segment: &Marked<Segment>| Entry {
            number: segment.data.file.number,
            index: segment.data.index_extent,
            // After a crash the later marks are made again, by the writes that made them.
            marks: segment.marks.as_of(version.flushed.stamp).cloned().collect(),
        };
        Self {
            table: Arc::clone(&version.table),
            progress: version.flushed,
            writers: writers.clone(),
            series_file: version.series_file.as_ref().map(|series| series.file.number),
            segments: version.segments.iter().map(entry).collect(),
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        Ok(unseal(path)?.0)
    }

    /// Reads a manifest that must be of `table`.
    pub fn read_of(path: &Path, table: &Arc<Table>) -> Result<Self> {
        let manifest = Self::read(path)?;
        if (&manifest.table.columns, &manifest.table.tags) != (&table.columns, &table.tags) {
            return Err(corrupt(path, "belongs to another table"));
        }
        Ok(Self { table: Arc::clone(table), ..manifest })
    }

    /// The name of each file that it lists, and for a segment where its index is.
    pub fn files(&self) -> impl Iterator<Item = (String, Option<Extent>)> {
        let series = self.series_file.map(|number| (Kind::Series.name(number), None));
        let segment = |entry: &Entry| (Kind::Segment.name(entry.number), Some(entry.index));
        series.into_iter().chain(self.segments.iter().map(segment))
    }

    /// Opens the files, which `find` supplies by kind and number.
    pub fn load(&self, find: impl Fn(Kind, u64) -> Result<StoredFile>) -> Result<Version> {
        let mut version = Version::empty(Arc::clone(&self.table));
        (version.applied, version.flushed) = (self.progress, self.progress);
        if let Some(number) = self.series_file {
            let file = find(Kind::Series, number)?;
            let (dictionary, bytes) = Dictionary::load(Arc::clone(&self.table), &file.path)?;
            version.series_file =
                Some(Arc::new(SeriesFile { file, series: dictionary.len(), bytes }));
            version.dictionary = Arc::new(dictionary);
        }
        let open = |entry: &Entry| {
            let segment = Segment::open(find(Kind::Segment, entry.number)?, entry.index)?;
            if segment.index.series_bound as usize > version.dictionary.len() {
                return Err(corrupt(&segment.file.path, "has series that the series file lacks"));
            }
            Ok(Marked { data: Arc::new(segment), marks: entry.marks.clone() })
        };
        version.segments = Arc::new(self.segments.iter().map(open).collect::<Result<_>>()?);
        Ok(version)
    }
}
