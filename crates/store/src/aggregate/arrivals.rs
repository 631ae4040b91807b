//! Batches that came after their tile was cached, and are added to it.
//!
//! One source in a hundred is some seconds late, so most refreshes of many sources find a tile that has been written to.
//! A write that only adds frames leaves the tile's cells true of all other rows. Those frames carry the write's stamp, and so
//! can be read by themselves for as long as the memtable has them.

use trefoil_model::{Stamp, TimeRange};

use crate::changes::Touch;
use crate::version::Version;

/// The frames that one write added in some time.
#[derive(Clone)]
pub struct Arrival {
    pub stamp: Stamp,
    pub time: TimeRange,
    /// The positions in the memtable of the chunks that have them.
    pub chunks: Vec<usize>,
}

impl Arrival {
    /// That of a touch, if its rows replaced none and the memtable still has them all as frames.
    pub fn of(touch: &Touch, version: &Version) -> Option<Self> {
        let (&Touch { stamp, time, new_rows, .. }, mut found) = (touch, 0);
        let expected = new_rows?.get() as usize;
        let has_some = |&at: &usize| {
            let chunk = &version.memtable[at];
            let rows =
                if chunk.time.overlaps(time) { chunk.data.rows_of_frames(stamp, time) } else { 0 };
            found += rows;
            rows > 0
        };
        let chunks = Vec::from_iter((0..version.memtable.len()).filter(has_some));
        (found == expected).then_some(Self { stamp, time, chunks })
    }
}
