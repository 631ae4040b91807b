//! Counting and timing what is read from segments and rollups, and foreseeing it.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io;
use std::ops::{Add, AddAssign, Range, Sub};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trefoil_model::{Result, TimeRange};

use super::blocks::part_with;
use super::{Extent, Segment, malformed, read_into};
use crate::series::SelectedRanks;

/// Pieces of a file that are no further apart than this are read in one request.
const MAX_GAP: u64 = 16 << 10;
/// No request takes in another piece if that would make it longer than this.
const MAX_REQUEST: u64 = 256 << 10;
/// A read that is cached takes less than this, and a nanosecond a byte.
const QUICK: Duration = Duration::from_micros(60);
/// A longer wait counts as this long, so that one stall does not set the price of many reads.
const LONGEST: Duration = Duration::from_millis(50);

/// An amount of reading from files, whether the operating system had it cached or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reads {
    /// The bytes that were asked for.
    pub bytes: u64,
    /// The calls that asked for them.
    pub requests: u64,
}

/// How long some reads took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// How many they were.
    pub reads: u64,
    /// Those that took longer than if they had been cached.
    pub slow: u64,
    /// The time of those.
    pub time: Duration,
}

impl Waits {
    /// Those of some work on this thread.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let (before, outcome, after) = (WAITS.get(), work(), WAITS.get());
        let (reads, slow, time) =
            (after.reads - before.reads, after.slow - before.slow, after.time - before.time);
        (outcome, Self { reads, slow, time })
    }
}

impl std::iter::Sum for Waits {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            reads: a.reads + b.reads,
            slow: a.slow + b.slow,
            time: a.time + b.time,
        })
    }
}

thread_local! {
    static WAITS: Cell<Waits> = const { Cell::new(Waits { reads: 0, slow: 0, time: Duration::ZERO }) };
    static OF_THREAD: Cell<Reads> = const { Cell::new(Reads { bytes: 0, requests: 0 }) };
}
static OF_PROCESS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

impl Reads {
    /// All that this thread has read so far. The difference of two of these is what it read between.
    pub fn of_this_thread() -> Self {
        OF_THREAD.get()
    }

    /// All that this process has read so far, merges and audits included.
    pub fn of_process() -> Self {
        let [bytes, requests] = OF_PROCESS.each_ref().map(|it| it.load(Ordering::Relaxed));
        Self { bytes, requests }
    }

    /// What it takes to read some pieces of a file, in this order.
    pub(super) fn of_pieces(extents: impl IntoIterator<Item = Extent>) -> Self {
        let each = requests(extents)
            .map(|request| Self { bytes: request.end - request.start, requests: 1 });
        each.fold(Self::default(), Add::add)
    }
}

/// The requests in which some pieces of a file are read, in this order.
pub(super) fn requests(
    extents: impl IntoIterator<Item = Extent>,
) -> impl Iterator<Item = Range<u64>> {
    let mut extents = extents.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut request = extents.next().map(|first| first.offset..first.end())?;
        while extents.next_if(|next| try_extend(&mut request, *next)).is_some() {}
        Some(request)
    })
}

impl Add for Reads {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, requests: self.requests + other.requests }
    }
}

impl AddAssign for Reads {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Reads {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self { bytes: self.bytes - earlier.bytes, requests: self.requests - earlier.requests }
    }
}

/// Memory to read into, with anything in it. Fresh memory takes longer to clear than a read takes to fill it, so each thread
/// keeps a few.
pub(super) struct Buffer(pub Vec<u8>);

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

impl Buffer {
    const MAX_SPARE: usize = 3;

    pub fn take() -> Self {
        Self(SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let is_worth_keeping = (1..=2 * MAX_REQUEST).contains(&(self.0.capacity() as u64));
        _ = SPARE_BUFFERS.try_with(|spare| {
            let mut spare = spare.borrow_mut();
            if is_worth_keeping && spare.len() < Self::MAX_SPARE {
                spare.push(std::mem::take(&mut self.0));
            }
        });
    }
}

/// Makes a request take in the `next` piece if that follows closely enough, and says whether it did.
pub(super) fn try_extend(request: &mut Range<u64>, next: Extent) -> bool {
    let follows = (request.end..=request.end.saturating_add(MAX_GAP)).contains(&next.offset);
    let fits = follows && next.end() - request.start <= MAX_REQUEST;
    if fits {
        request.end = next.end();
    }
    fits
}

/// Fills `bytes` from a file, and counts that.
pub(super) fn read_counted(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    let reads = Reads { bytes: bytes.len() as u64, requests: 1 };
    OF_THREAD.set(OF_THREAD.get() + reads);
    OF_PROCESS[0].fetch_add(reads.bytes, Ordering::Relaxed);
    OF_PROCESS[1].fetch_add(reads.requests, Ordering::Relaxed);
    read_timed(file, bytes, offset)
}

/// Fills `bytes` from a file, and notes how long that took.
pub(super) fn read_timed(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    let began = Instant::now();
    file.read_exact_at(bytes, offset)?;
    let took = began.elapsed();
    super::stalls::note_read(took);
    let time = Some(took).filter(|&time| time > QUICK + Duration::from_nanos(bytes.len() as u64));
    let own = Waits {
        reads: 1,
        slow: time.is_some().into(),
        time: time.unwrap_or_default().min(LONGEST),
    };
    WAITS.set([WAITS.get(), own].into_iter().sum());
    Ok(())
}

/// Gives `visit` each of `wanted`, which are positions in `extents`, with its bytes, checked. They
/// are read in the file's order and in few requests. It gives nothing if they make no sense.
pub(super) fn read_each(
    (file, path): (&File, &Path),
    extents: &[Extent],
    wanted: &mut [usize],
    mut visit: impl FnMut(usize, &[u8]) -> Option<()>,
) -> Result<()> {
    if wanted.iter().any(|&at| at >= extents.len()) {
        return Err(malformed(path));
    }
    wanted.sort_unstable_by_key(|&at| (extents[at].offset, extents[at].len));
    let (mut window, mut rest) = (Buffer::take(), &*wanted);
    while let [first, later @ ..] = rest {
        let mut request = extents[*first].offset..extents[*first].end();
        let more = later.iter().take_while(|&&at| try_extend(&mut request, extents[at])).count();
        read_into(&mut window.0, (file, path), request.clone())?;
        for &at in &rest[..=more] {
            let extent = extents[at];
            let bytes =
                &window.0[(extent.offset - request.start) as usize..][..extent.len as usize];
            extent.check(bytes, path)?;
            visit(at, bytes).ok_or_else(|| malformed(path))?;
        }
        rest = &later[more..];
    }
    Ok(())
}

/// What some reading of one file would take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Price {
    /// Blocks of rows.
    pub blocks: u64,
    /// The reading of those from the file. It leaves out the indexes, which are mostly cached.
    pub reads: Reads,
}

impl Segment {
    /// The price of these `values` of the rows in `time` and, if given, with one of some ranks.
    pub fn price(&self, time: TimeRange, ranks: Option<&SelectedRanks>, values: &[usize]) -> Price {
        let (index, blocks) = (&self.index, self.blocks_matching(time, ranks));
        let mut price = Price { blocks: blocks.len() as u64, ..Price::default() };
        let Ok(lists) = index.lists(&self.file.path, &blocks) else { return price };
        let stored = values.iter().filter(|&&value| value < index.values);
        let parts = stored.map(|&value| part_with(value, index.values)).filter(|&part| part > 0);
        for part in parts.chain([0]) {
            price.reads += Reads::of_pieces(blocks.iter().map(|&at| lists.parts(at)[part]));
        }
        price
    }
}
