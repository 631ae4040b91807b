//! The sizes that shape a replica.

/// Sizes that shape a replica's files. The defaults suit production; tests shrink them.
#[derive(Clone, Debug)]
pub struct Options {
    /// The rows in a block, which is the least that a scan can read.
    pub block_rows: usize,
    /// A buffer that takes this much memory wants a flush. At twice this size it is full.
    pub buffer_bytes: usize,
    /// The largest segment, counting 16 bytes a row, 8 a value, and text. Writing one takes about
    /// a fiftieth as much memory, and a sixth if its rows come in another order.
    pub segment_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { block_rows: 4096, buffer_bytes: 32 << 20, segment_bytes: 1536 << 20 }
    }
}
