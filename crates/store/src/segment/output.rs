//! A segment or a rollup that is being written, as a file of checksummed pieces.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use trefoil_model::Result;
use trefoil_model::format::{HEADER_LEN, header};

use super::census::Census;
use super::page::{self, PAGE_RANKS};
use super::tiers::Places;
use super::{Extent, Index, Periods, Ranks, Segment};
use crate::directory::{Directory, StoredFile, failed};

pub struct Output {
    path: PathBuf,
    file: BufWriter<File>,
    offset: u64,
    scratch: Vec<u8>,
}

impl Output {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = BufWriter::with_capacity(1 << 18, File::create(path).map_err(failed(path))?);
        file.write_all(&header()).map_err(failed(path))?;
        Ok(Self { path: path.into(), file, offset: HEADER_LEN as u64, scratch: Vec::new() })
    }

    pub fn put_bytes(&mut self, bytes: &[u8]) -> Result<Extent> {
        self.file.write_all(bytes).map_err(failed(&self.path))?;
        let (len, checksum) = (bytes.len() as u32, crc32fast::hash(bytes));
        let extent = Extent { offset: self.offset, len, checksum };
        self.offset = extent.end();
        Ok(extent)
    }

    /// Appends the bytes that `encode` makes.
    pub fn put(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<Extent> {
        let mut bytes = std::mem::take(&mut self.scratch);
        bytes.clear();
        encode(&mut bytes);
        let extent = self.put_bytes(&bytes);
        self.scratch = bytes;
        extent
    }

    pub fn put_plain(&mut self, value: &impl Serialize) -> Result<Extent> {
        self.put(|bytes| _ = postcard::to_io(value, bytes).expect("plain data serialises"))
    }

    /// Appends the rosters, and gives places that have room for their pages.
    pub fn put_rosters(&mut self, ranks: &Ranks, periods: Periods) -> Result<Places> {
        let mut places = Places::default();
        for series in ranks.series.chunks(PAGE_RANKS) {
            places.rosters.push(self.put(|bytes| page::encode_roster(series, bytes))?);
            places.roster_ends.push([series[0], series[series.len() - 1]]);
        }
        places.pages = vec![Extent::default(); periods.len() * places.rosters.len()];
        Ok(places)
    }

    /// Appends a tier, and says where the list of its places is. Pages lie in the order of the rows,
    /// so that what a layout keeps together is read in one go.
    pub fn put_tier(&mut self, ranks: &Ranks, census: &Census) -> Result<Extent> {
        let mut places = self.put_rosters(ranks, census.periods)?;
        let rosters = places.rosters.len();
        let mut order: Vec<usize> = (0..places.pages.len()).collect();
        order.sort_by_key(|page| ranks.groups[page % rosters * PAGE_RANKS]);
        for at in order {
            places.pages[at] =
                self.put(|out| census.encode_page(at / rosters, at % rosters, out))?;
        }
        self.put_plain(&places)
    }

    /// Lets what has been appended be read.
    pub fn flush(&mut self) -> Result<()> {
        self.file.flush().map_err(failed(&self.path))
    }

    /// Appends the index, and makes the file durable.
    pub fn end(mut self, directory: &Directory, file: StoredFile, index: Index) -> Result<Segment> {
        let index_extent = self.put_plain(&index)?;
        self.flush()?;
        directory.sync(self.file.get_ref(), &self.path)?;
        Ok(Segment::new(file, index_extent, index.into()))
    }
}
