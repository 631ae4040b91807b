//! A segment or a rollup that is being written, as a file of checksummed pieces.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use trefoil_model::format::{HEADER_LEN, header};
use trefoil_model::{ErrorKind, Result};

use super::census::Census;
use super::page::{self, PAGE_RANKS};
use super::tiers::{Muster, Places, Tier};
use super::{Extent, Index, Ranks, Segment};
use crate::files::directory::{Directory, StoredFile, failed};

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
        let too_long = |_| ErrorKind::Internal.error("a piece of a segment is longer than 4 GiB");
        let len = u32::try_from(bytes.len()).map_err(too_long)?;
        self.file.write_all(bytes).map_err(failed(&self.path))?;
        let extent = Extent { offset: self.offset, len, checksum: crc32fast::hash(bytes) };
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

    /// Appends the rosters of some ranks from this one on, and their pages, which `census` has.
    ///
    /// Pages lie in the order of the rows, so that what a layout keeps together is read in one go. A
    /// roster lies just before its first page, and is read with it.
    pub fn put_pages(
        &mut self,
        (ranks, first): (&Ranks, usize),
        census: &Census,
        places: &mut Places,
    ) -> Result<()> {
        let (all, own) = (ranks.series.len().div_ceil(PAGE_RANKS), census.rosters());
        places.rosters.resize(all, Extent::default());
        places.roster_ends.resize(all, [0; 2]);
        places.pages.resize(all * census.periods.len(), Extent::default());
        let mut order: Vec<usize> = (0..own * census.periods.len()).collect();
        order.sort_by_key(|page| ranks.groups[(first + page % own) * PAGE_RANKS]);
        for (period, at) in order.into_iter().map(|page| (page / own, page % own)) {
            let roster = first + at;
            if period == 0 {
                let series = ranks.series.chunks(PAGE_RANKS).nth(roster).unwrap_or_default();
                places.rosters[roster] = self.put(|out| page::encode_roster(series, out))?;
                places.roster_ends[roster] = [series[0], series[series.len() - 1]];
            }
            places.pages[period * all + roster] =
                self.put(|out| census.encode_page(period, at, out))?;
        }
        Ok(())
    }

    /// Appends a whole tier, and says where the list of its places is.
    pub fn put_tier(&mut self, ranks: &Ranks, census: &Census) -> Result<Extent> {
        let mut places = Places::default();
        self.put_pages((ranks, 0), census, &mut places)?;
        self.put_plain(&places)
    }

    /// Appends the tiers of cohorts, and adds them to `index`.
    pub fn put_cohorts(&mut self, muster: Option<Muster>, index: &mut Index) -> Result<()> {
        index.cohort_tags = muster.as_ref().map(|it| it.tags);
        let Some((censuses, ranks)) = muster.and_then(Muster::finish) else { return Ok(()) };
        for census in censuses {
            let (number, periods) = (index.tiers.len(), census.periods);
            index.cohorts.push(Tier { number, ranks: ranks.series.len() as u32, periods });
            index.tiers.push(self.put_tier(&ranks, &census)?);
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The zeros are never touched, and so take no memory.
    #[test]
    fn a_piece_whose_length_would_wrap_is_not_written() {
        let dir = tempfile::tempdir().unwrap();
        let mut out = Output::create(&dir.path().join("segment")).unwrap();
        let outcome = out.put_bytes(&vec![0; (1 << 32) + 5]);
        assert_eq!(outcome.err().map(|error| error.kind), Some(ErrorKind::Internal));
    }
}
