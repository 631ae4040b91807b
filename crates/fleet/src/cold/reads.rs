//! What a query took from the disk, worked out from the reads that the nodes made.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde::Serialize;

/// The unit in which the operating system reads files and caches them.
const PAGE: u64 = 4_096;
/// An SSD transfers about this many bytes in the time that it takes to begin one request.
const BYTES_PER_REQUEST: u64 = 32 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reads {
    /// All that was asked of the operating system, with repeats.
    pub asked_bytes: u64,
    /// The distinct pages among that.
    pub bytes: u64,
    /// The stretches of adjacent pages that those form.
    pub requests: u64,
}

impl Reads {
    /// From a line for each read: its offset, its length and its file. The offset is `-` for a read
    /// that goes on from where the last such read of the file ended.
    pub fn parse(lines: &str) -> Result<Self> {
        let mut files = BTreeMap::<&str, (u64, BTreeSet<u64>)>::new();
        let mut reads = Self::default();
        for line in lines.lines() {
            let mut add = || {
                let (offset, rest) = line.split_once(' ')?;
                let (length, file) = rest.split_once(' ')?;
                let (length, (position, pages)) =
                    (length.parse::<u64>().ok()?, files.entry(file).or_default());
                let offset = match offset {
                    "-" => std::mem::replace(position, *position + length),
                    offset => offset.parse().ok()?,
                };
                if length > 0 {
                    pages.extend(offset / PAGE..(offset + length).div_ceil(PAGE));
                }
                reads.asked_bytes += length;
                Some(())
            };
            add().with_context(|| format!("`{line}` is not an offset, a length and a file"))?;
        }
        for (_, pages) in files.values() {
            let is_first = |&&page: &&u64| page == 0 || !pages.contains(&(page - 1));
            reads.bytes += pages.len() as u64 * PAGE;
            reads.requests += pages.iter().filter(is_first).count() as u64;
        }
        Ok(reads)
    }

    /// Bytes and requests as one figure, in megabytes. It is never zero, so that ratios exist.
    pub fn cost(self) -> f64 {
        (self.bytes + self.requests * BYTES_PER_REQUEST).max(PAGE) as f64 / 1e6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_counts_once_and_adjacent_pages_are_one_request() {
        for (lines, asked_bytes, pages, requests) in [
            ("", 0, 0, 0),
            ("0 1 a", 1, 1, 1),
            ("4095 2 a", 2, 2, 1),
            ("0 10 a\n0 10 a\n20 10 a", 30, 1, 1),
            ("4096 4096 a\n0 4096 a", 8_192, 2, 1),
            ("0 1 a\n8192 1 a", 2, 2, 2),
            ("0 1 a\n4096 1 a b", 2, 2, 2),
            ("- 4096 a\n- 10 a\n- 0 a", 4_106, 2, 1),
        ] {
            let expected = Reads { asked_bytes, bytes: pages * PAGE, requests };
            assert_eq!(Reads::parse(lines).unwrap(), expected, "{lines}");
        }
        assert!(Reads::parse("0 a").is_err());
    }
}
