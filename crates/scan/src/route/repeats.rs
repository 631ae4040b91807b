//! What this node remembers of each scan that may come again: whether it is a dashboard's, and where it is warm.
//!
//! A replica that has just answered has all the scan's tiles, and loses them as the window slides. No price
//! knows what the edges of a window cost, so that of a refresh is at least the work that the last ones took.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use trefoil_catalog::Partition;
use trefoil_model::{Filter, Grouping, NodeId, PartitionId, TableId, TimeRange};
use trefoil_resources::{Cache, Share};
use trefoil_router::{ScanFingerprint, is_refresh};

use super::prices::Priced;

/// Several dashboards may show one panel, so it stays a refresh while its window moves at least this often.
const REFRESH_LIFE: Duration = Duration::from_secs(30);
/// A replica that has not been asked for so long is taken to have lost the tiles.
const TILE_LIFE: Duration = Duration::from_secs(9_000);
/// A sliding window's prices change slowly, so its refreshes go by the same ones for so long.
const PRICE_LIFE: Duration = Duration::from_secs(45);
/// About the memory that is kept for one scan, and for each of its partitions.
const BYTES: (usize, usize) = (256, 256);

pub(super) struct Repeats(Cache<ScanFingerprint, Arc<Mutex<Repeat>>>);

/// What is known of the scans of one fingerprint.
#[derive(Default)]
pub(super) struct Repeat {
    /// When each replica last answered it.
    warm: HashMap<(PartitionId, NodeId), Instant>,
    /// The window of the last scan, and when that was.
    last: Option<(TimeRange, Instant)>,
    pub is_refresh: bool,
    /// The replicas' work on the last two answers.
    work: [Duration; 2],
    /// By how much replicas' own [estimates](super::estimates) have shown its rows and its price to be off, and when.
    pub correction: Option<([f64; 2], Instant)>,
    prices: Option<Prices>,
    /// Its weight in the cache.
    weighed: usize,
}

/// The quotes of some partitions, each of which had a revision of its placement then.
struct Prices {
    placements: Vec<(PartitionId, u64)>,
    priced: Priced,
    made: Instant,
}

impl Default for Repeats {
    fn default() -> Self {
        Self(Cache::new("repeated_scans", Share::Plans, 3 * Share::Plans.bytes() / 16, 2 << 10))
    }
}

/// That of a scan which reads at `now`, under the `settings` that decide its price.
pub(super) fn fingerprint(
    (table, filter, grouping): (TableId, &Filter, Option<&Arc<Grouping>>),
    settings: (bool, bool),
    now: i64,
) -> ScanFingerprint {
    let grouping = grouping.map(|it| it.without_listed_spans());
    let rest =
        FixedState::default().hash_one((table, &filter.tags, &filter.tests, grouping, settings));
    ScanFingerprint::new(rest, filter.time, now)
}

impl Repeats {
    /// What is known of a scan that is only being explained, and so leaves no trace.
    pub fn peek(&self, fingerprint: ScanFingerprint) -> Arc<Mutex<Repeat>> {
        self.0.peek(&fingerprint).unwrap_or_default()
    }

    /// Notes a scan of this window and so many partitions, and gives what is known of it.
    pub fn note_scan(
        &self,
        fingerprint: ScanFingerprint,
        window: TimeRange,
        partitions: usize,
    ) -> Arc<Mutex<Repeat>> {
        let (shared, now) = (self.0.get(&fingerprint).unwrap_or_default(), Instant::now());
        let mut repeat = shared.lock();
        if let Some((earlier, at)) = repeat.last.replace((window, now)) {
            repeat.is_refresh = is_refresh(earlier, window, now - at)
                || repeat.is_refresh && earlier != window && now - at < REFRESH_LIFE;
        }
        let bytes = BYTES.0 + BYTES.1 * partitions.max(repeat.warm.len());
        if bytes > repeat.weighed {
            repeat.weighed = bytes;
            self.0.insert(fingerprint, shared.clone(), bytes as u64);
        }
        drop(repeat);
        shared
    }

    /// Notes that these replicas have answered a scan with so much `work`, and next need read only its edges.
    pub fn note_answer(
        &self,
        fingerprint: ScanFingerprint,
        replicas: impl Iterator<Item = (PartitionId, NodeId)>,
        work: Duration,
    ) {
        let (Some(repeat), now) = (self.0.peek(&fingerprint), Instant::now()) else { return };
        let mut repeat = repeat.lock();
        if repeat.warm.len() == repeat.warm.capacity() {
            repeat.warm.retain(|_, at| now - *at < TILE_LIFE);
        }
        repeat.warm.extend(replicas.map(|replica| (replica, now)));
        repeat.work = [repeat.work[1], work];
    }
}

impl Repeat {
    /// The quotes that an earlier refresh was given for the same replicas, unless they are old.
    pub fn prices(&self, partitions: &[Arc<Partition>]) -> Option<Priced> {
        let Prices { placements, priced, made } = self.prices.as_ref()?;
        let are_alike =
            partitions.iter().map(|it| (it.id, it.revision)).eq(placements.iter().copied());
        (are_alike && made.elapsed() < PRICE_LIFE).then(|| priced.clone())
    }

    /// Keeps a refresh's quotes, if they are [lasting](Priced::is_lasting).
    pub fn keep_prices(&mut self, partitions: &[Arc<Partition>], priced: &Priced) {
        self.prices = priced.is_lasting.then(|| Prices {
            placements: partitions.iter().map(|it| (it.id, it.revision)).collect(),
            priced: priced.clone(),
            made: Instant::now(),
        });
    }

    /// The share of a window of so many microseconds for which a replica still has tiles.
    pub fn cached(&self, replica: (PartitionId, NodeId), window: f32, now: Instant) -> f32 {
        self.warm
            .get(&replica)
            .map_or(0.0, |&at| (1.0 - (now - at).as_micros() as f32 / window).max(0.0))
    }

    /// The least that a refresh has lately taken, or zero.
    pub fn least_work(&self) -> Duration {
        if self.is_refresh { self.work[0].min(self.work[1]) } else { Duration::ZERO }
    }
}
