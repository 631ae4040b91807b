//! Counts the memory of answers that wait for their clients.
//!
//! An answer is made a piece at a time, and only as fast as its client reads. But each holds a few pieces that
//! no share covers, and clients can leave any number of answers unread. So while the node is short of memory,
//! and such pieces are much of the reason, an answer that would take more is refused. One whose pieces are no
//! larger than before goes on.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::StreamExt;
use trefoil_cluster::Answer;
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_model::{ErrorKind, Result};
use trefoil_resources::{Budget, is_exhausted, is_short};

/// The part of the budget that waiting pieces may take even when memory is short.
const SHARE: usize = 32;
/// Smaller pieces are refused only once memory is exhausted, and those that wait take `SMALL_SHARE` of the budget.
const SMALL_BYTES: usize = 16 << 10;
const SMALL_SHARE: usize = 4;
/// However short a chunk is, it keeps the buffer that it was cut from.
const CHUNK_OVERHEAD: usize = 8 << 10;

static ALL: AtomicUsize = AtomicUsize::new(0);

/// Counts so many bytes, until it is dropped.
struct Count(usize);

impl Count {
    fn new(bytes: usize) -> Self {
        ALL.fetch_add(bytes, Relaxed);
        Self(bytes)
    }

    /// Counts a batch in place of the earlier ones, if it is much larger.
    fn cover(&mut self, batch: &RecordBatch) -> Result<()> {
        let bytes = batch.columns().iter().map(expanded_bytes).fold(0, usize::saturating_add);
        let total = Budget::current().total() as usize;
        let bytes = bytes.min(total);
        if bytes > 2 * self.0 {
            let is_refused = match bytes < SMALL_BYTES {
                true => is_exhausted() && ALL.load(Relaxed) > total / SMALL_SHARE,
                false => is_short() && ALL.load(Relaxed) > total / SHARE,
            };
            if is_refused {
                return Err(ErrorKind::Overloaded
                    .error("this node is short of memory, and many answers wait for their clients")
                    .with_hint("Read or close the answers and cursors that are open."));
            }
            *self = Self::new(bytes);
        }
        Ok(())
    }
}

impl Drop for Count {
    fn drop(&mut self) {
        ALL.fetch_sub(self.0, Relaxed);
    }
}

/// The same answer, which counts for as long as it lives.
pub(crate) fn answer(answer: Answer) -> Answer {
    let mut count = Count(0);
    let cover =
        move |batch: Result<RecordBatch>| batch.and_then(|it| count.cover(&it).map(|()| it));
    Answer { batches: answer.batches.map(cover).boxed(), ..answer }
}

/// The same bytes, which count until they have been written. An HTTP server may queue them beyond the end of their answer.
pub(crate) fn chunk(bytes: Bytes) -> Bytes {
    struct Chunk(Bytes, #[expect(dead_code, reason = "it is only held")] Count);

    impl AsRef<[u8]> for Chunk {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let count = Count::new(bytes.len() + CHUNK_OVERHEAD);
    Bytes::from_owner(Chunk(bytes, count))
}
