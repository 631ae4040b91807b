//! The sizes that shape a replica.

/// Sizes that shape a replica's files. The defaults suit production; tests shrink them.
///
/// Bytes are those that rows take in memory: 16 a row, 8 a value, and their text.
#[derive(Clone, Debug)]
pub struct Options {
    /// The rows in a block, which is the least that a scan can read.
    pub block_rows: usize,
    /// A buffer of this size wants a flush. At twice this size it is full.
    pub buffer_bytes: usize,
    /// The largest segment. A merge holds one in memory, and up to twice as much again to sort it.
    pub segment_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { block_rows: 4096, buffer_bytes: 16 << 20, segment_bytes: 80 << 20 }
    }
}
