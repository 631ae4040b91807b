//! Remembering what replicas have quoted for a scan, and which of them have its tiles.
//!
//! Only a replica knows the orders that its segments really have. Asking costs a round trip to
//! every node, though, and no answer is worth waiting long for: a poor choice is only slower. So a
//! panel waits only for the first quotes of its fingerprint. After that, one that finds them ageing goes
//! ahead with them, and has them renewed on the side.
//!
//! A quote says how much of the window its replica has cached. From then on this node keeps that
//! figure by itself: a replica that has just answered has all of it, and loses it as the window slides.
//! No quote knows what the edges of a window cost, so the price of a refresh is the work that the last ones took.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_catalog::Partition;
use trefoil_model::{NodeId, PartitionId, TableId, TimeRange};
use trefoil_resources::{Cache, Share};
use trefoil_router::{Agreement, BUSY_PATIENCE, FilterFingerprint, Quote, is_refresh};

use super::dispatcher::Dispatcher;
use super::inquiry::{ByNode, PATIENCE};
use super::sample::Sample;
use crate::messages::Subject;

/// A large load that has yet to be flushed costs the same in every layout, but not for long. So
/// quotes that have not settled are kept only up to this price, or for a dashboard, which must not wait for them.
const MAX_UNSETTLED_PRICE: Duration = Duration::from_millis(5);
/// A scan that is this dear, and is no dashboard's refresh, is worth quotes of its own.
const WORTH_ASKING: Duration = Duration::from_millis(50);
/// About the memory that is kept for one scan, for each partition's quotes, and for each replica that is warm.
const BYTES: (usize, usize, usize) = (512, 240, 64);

/// When quotes are renewed.
#[derive(Clone, Copy)]
struct Life {
    usual: Duration,
    /// If a replica is missing from them, or has not [settled](Quote::is_settled).
    unsettled: Duration,
}

/// A general fingerprint's quotes are used by many queries. An exact one's may serve only one panel, and
/// renewing them at each refresh would cost as much as the refresh.
const GENERAL: Life = Life { usual: Duration::from_secs(30), unsettled: Duration::from_secs(5) };
const EXACT: Life = Life { usual: Duration::from_secs(900), unsettled: Duration::from_secs(25) };
/// After so many usual lives in which nobody has wanted them, quotes are not used at all.
const MAX_LIVES: u32 = 10;

/// What is known of the scans of one fingerprint.
#[derive(Default)]
struct Memory {
    /// Each partition's quotes, and when they were last asked for.
    quotes: BTreeMap<PartitionId, (Vec<(NodeId, Quote)>, Instant)>,
    /// Of a general fingerprint: whether its quotes may stand for those of its exact fingerprints.
    agreement: Agreement,
    /// Of an exact fingerprint, as are the rest: the share of the window that a replica had cached, and when.
    cached: BTreeMap<(PartitionId, NodeId), (f32, Instant)>,
    /// The window of the last scan, and when that was.
    last: Option<(TimeRange, Instant)>,
    is_refreshed: bool,
    /// The replicas' work on the last two answers.
    work: [Duration; 2],
    /// Its weight in the cache.
    weighed: usize,
}

type Shared = Arc<Mutex<Memory>>;

pub(super) struct Remembered(Cache<(TableId, FilterFingerprint), Shared>);

/// The quotes for each partition of a scan.
pub(super) struct Quoted {
    pub partitions: Vec<ByNode>,
    /// The scan's exact fingerprint, unless it is only being explained.
    pub fingerprint: Option<FilterFingerprint>,
    /// Whether it is a dashboard's refresh.
    pub is_refresh: bool,
    /// The least that it has lately taken, or zero.
    pub least_work: Duration,
}

impl Default for Remembered {
    fn default() -> Self {
        Self(Cache::new("quotes", Share::Plans, Share::Plans.bytes() / 4, 2 << 10))
    }
}

impl Remembered {
    /// What is known of a scan that has so many partitions, of which it will have so many quoted.
    fn of(
        &self,
        key: (TableId, FilterFingerprint),
        (partitions, quoted): (usize, usize),
    ) -> Shared {
        let memory = self.0.get(&key).unwrap_or_default();
        let mut known = memory.lock();
        let (quoted, warm) = (quoted.max(known.quotes.len()), partitions.max(known.cached.len()));
        let bytes = BYTES.0 + BYTES.1 * quoted + BYTES.2 * warm;
        if bytes > known.weighed {
            known.weighed = bytes;
            self.0.insert(key, memory.clone(), bytes as u64);
        }
        drop(known);
        memory
    }

    /// Notes that these replicas have answered a scan with so much `work`, and next need read only its edges.
    pub fn note_cached(
        &self,
        key: (TableId, FilterFingerprint),
        replicas: impl Iterator<Item = (PartitionId, NodeId)>,
        work: Duration,
    ) {
        let (Some(memory), now) = (self.0.peek(&key), Instant::now()) else { return };
        let mut memory = memory.lock();
        memory.cached.extend(replicas.map(|replica| (replica, (1.0, now))));
        memory.work = [memory.work[1], work];
    }
}

impl Memory {
    /// Notes a scan of this window, and says whether it is a refresh. Several dashboards may show the
    /// same panel, so one that has been refreshed stays so for as long as its window keeps moving.
    fn note_scan(&mut self, window: TimeRange, now: Instant) -> bool {
        if let Some((earlier, at)) = self.last.replace((window, now)) {
            self.is_refreshed = is_refresh(earlier, window, now - at)
                || self.is_refreshed && earlier != window && now - at < GENERAL.usual;
        }
        self.is_refreshed
    }

    /// Remembers `fresh`, after filling its gaps from older quotes: a replica that was late to
    /// answer once should not lose its queries to one that reads twenty times as much.
    fn keep(&mut self, partition: PartitionId, fresh: &mut ByNode, now: Instant) {
        let old = self.quotes.remove(&partition).map(|(old, _)| old).unwrap_or_default();
        // An old figure for no rows would look better than it is.
        for (node, old) in old.into_iter().filter(|(_, old)| old.rows > 0) {
            fresh.entry(node).or_insert(old);
        }
        self.quotes.insert(partition, (fresh.clone().into_iter().collect(), now));
    }

    fn forget_old(&mut self, now: Instant) {
        self.quotes.retain(|_, (_, asked)| now - *asked < EXACT.usual * MAX_LIVES);
        self.cached.retain(|_, (_, noted)| now - *noted < EXACT.usual * MAX_LIVES);
    }

    fn note_agreement(&mut self, partitions: &[Arc<Partition>], fresh: &[ByNode]) {
        let mut prices = Vec::new();
        for (partition, known) in partitions.iter().zip(fresh) {
            for replica in &partition.replicas {
                let quote = known.get(&replica.member.node);
                let Some(quote) = quote.filter(|quote| quote.is_settled) else { return };
                prices.resize(prices.len().max(replica.layout + 1), Duration::ZERO);
                prices[replica.layout] += quote.cold;
            }
        }
        self.agreement.note(&prices);
    }
}

/// The memories of a scan's exact fingerprint and of its general one. They are never locked together.
#[derive(Clone)]
struct Memories {
    exact: Shared,
    general: Shared,
}

impl Memories {
    /// Returns the quotes as the next query will find them, so that both choose alike.
    fn learn(&self, partitions: &[Arc<Partition>], mut fresh: Vec<ByNode>) -> Vec<ByNode> {
        let (now, mut exact) = (Instant::now(), self.exact.lock());
        let is_refreshed = exact.is_refreshed;
        let lasts = |known: &ByNode| {
            is_refreshed
                || known.values().any(|quote| quote.is_settled)
                || known.values().all(|quote| quote.price() <= MAX_UNSETTLED_PRICE)
        };
        exact.forget_old(now);
        for (partition, known) in partitions.iter().zip(&mut fresh) {
            for (&node, quote) in known.iter().filter(|(_, quote)| quote.blocks > 0) {
                exact.cached.insert((partition.id, node), (quote.cached, now));
            }
            if lasts(known) {
                exact.keep(partition.id, known, now);
            }
        }
        drop(exact);
        let mut general = self.general.lock();
        general.note_agreement(partitions, &fresh);
        // Most fingerprints are never shared, and their quotes would only take room.
        if general.agreement.holds() {
            general.forget_old(now);
            for (partition, known) in partitions.iter().zip(&mut fresh).filter(|it| lasts(it.1)) {
                general.keep(partition.id, known, now);
            }
        }
        fresh
    }
}

impl Dispatcher {
    /// Quotes for each partition of a scan that reads at `time`.
    pub(super) async fn quotes(
        self: &Arc<Self>,
        sample: &Sample<'_>,
        subject: &Subject,
        time: i64,
        is_explained: bool,
    ) -> Quoted {
        let Some(first) = sample.asked.first().filter(|_| !is_explained) else {
            let partitions =
                sample.spread(self.inquire(&sample.asked, subject).wait(PATIENCE).await);
            return Quoted {
                partitions,
                fingerprint: None,
                is_refresh: false,
                least_work: Duration::ZERO,
            };
        };
        let Subject { filter, grouping, shortcuts, tiles } = subject;
        let (exact, general) = FilterFingerprint::of(filter, (grouping, shortcuts, tiles), time);
        let thinned = sample.thinned(|partitions| self.are_unsorted(partitions));
        let mut chosen = thinned.as_ref().unwrap_or(sample);
        let memories = Memories {
            exact: self
                .remembered
                .of((first.table, exact), (sample.asked.len(), chosen.asked.len())),
            general: self.remembered.of((first.table, general), (0, 1)),
        };
        let is_refresh = memories.exact.lock().note_scan(filter.time, Instant::now());
        let scan = (subject, (exact, general), is_refresh);
        let mut known = self.recall_or_ask(&chosen.asked, scan, &memories).await;
        // A witness without rows shows that the partitions differ, and says nothing of those that have some.
        let is_empty = |known: &ByNode| known.values().all(|quote| quote.blocks == 0);
        if thinned.is_some() && known.iter().any(is_empty) {
            chosen = sample;
            known = self.recall_or_ask(&chosen.asked, scan, &memories).await;
        }

        let window = filter.time.last.min(time).saturating_sub(filter.time.first).max(1) as f32;
        let (memory, now) = (memories.exact.lock(), Instant::now());
        let note_cached = |partitions: &[Arc<Partition>], known: &mut [ByNode], is_guess: bool| {
            for (partition, known) in partitions.iter().zip(known) {
                for (&node, quote) in known {
                    let left = |&(share, at): &(f32, Instant)| {
                        share - (now - at).as_micros() as f32 / window
                    };
                    let otherwise = if is_guess { quote.cached } else { 0.0 };
                    quote.cached =
                        memory.cached.get(&(partition.id, node)).map_or(otherwise, left).max(0.0);
                }
            }
        };
        note_cached(&chosen.asked, &mut known, false);
        let mut partitions = chosen.spread(known);
        if chosen.asked.len() < sample.asked.len() {
            note_cached(sample.all, &mut partitions, true);
        }
        let least_work =
            if is_refresh { memory.work[0].min(memory.work[1]) } else { Duration::ZERO };
        Quoted { partitions, fingerprint: Some(exact), is_refresh, least_work }
    }

    async fn recall_or_ask(
        self: &Arc<Self>,
        partitions: &[Arc<Partition>],
        (subject, (exact, general), is_refresh): (
            &Subject,
            (FilterFingerprint, FilterFingerprint),
            bool,
        ),
        memories: &Memories,
    ) -> Vec<ByNode> {
        let now = Instant::now();
        let is_shared = memories.general.lock().agreement.holds();
        let (memory, fingerprint, life) = match is_shared {
            true => (&memories.general, general, GENERAL),
            false => (&memories.exact, exact, EXACT),
        };

        let mut due = Vec::new();
        let mut recalled: Vec<_> = {
            let memory = &mut *memory.lock();
            partitions
                .iter()
                .map(|it| self.recall(memory, it, (fingerprint, life), now, &mut due))
                .collect()
        };
        let least = |known: &ByNode| known.values().map(|quote| quote.cold).min();
        let price: Duration = recalled.iter().flatten().filter_map(least).sum();
        // A partition that lacked the last value cost nothing in any layout, which says nothing of
        // the next value. The router has it follow the others, so one of those must have had rows.
        let is_empty =
            recalled.iter().flatten().flat_map(ByNode::values).all(|quote| quote.rows == 0);
        if is_empty && is_shared || (is_empty || price > WORTH_ASKING) && !is_refresh {
            recalled.fill(None);
        } else if !due.is_empty() {
            let (dispatcher, subject, memories) = (self.clone(), subject.clone(), memories.clone());
            tokio::spawn(async move { dispatcher.learn(due, &subject, memories).await });
        }
        let unknown = partitions.iter().zip(&recalled).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(partition, _)| partition.clone()).collect();
        let mut fresh = self.learn(unknown, subject, memories.clone()).await.into_iter();
        recalled
            .into_iter()
            .map(|known| known.or_else(|| fresh.next()).unwrap_or_default())
            .collect()
    }

    /// What is remembered of a partition. If the caller is to renew that, it is added to `due`.
    fn recall(
        &self,
        memory: &mut Memory,
        partition: &Arc<Partition>,
        (fingerprint, life): (FilterFingerprint, Life),
        now: Instant,
        due: &mut Vec<Arc<Partition>>,
    ) -> Option<ByNode> {
        let (quotes, asked) = memory.quotes.get_mut(&partition.id)?;
        let (known, age) = (ByNode::from_iter(quotes.iter().copied()), now - *asked);
        let is_unsettled = |node| match known.get(&node) {
            Some(quote) => !quote.is_settled,
            None => !self.is_suspect(node),
        };
        if age > life.usual * MAX_LIVES {
            return None;
        }
        if age > fingerprint.spread(life.usual)
            || age > life.unsettled && partition.nodes().any(is_unsettled)
        {
            *asked = now;
            due.push(partition.clone());
        }
        Some(known)
    }

    /// Asks, and remembers. Answers that come too late for this query still serve the next.
    async fn learn(
        self: &Arc<Self>,
        partitions: Vec<Arc<Partition>>,
        subject: &Subject,
        memories: Memories,
    ) -> Vec<ByNode> {
        if partitions.is_empty() {
            return Vec::new();
        }
        let mut inquiry = self.inquire(&partitions, subject);
        // A replica that has given no quote is passed over, however good it is. When all are busy, that is a matter of luck.
        let grace = if self.is_busy() {
            self.estimate_grace.max(BUSY_PATIENCE)
        } else {
            self.estimate_grace
        };
        let fresh = memories.learn(&partitions, inquiry.wait(grace).await);
        if !inquiry.is_over() {
            tokio::spawn(async move { memories.learn(&partitions, inquiry.wait(PATIENCE).await) });
        }
        fresh
    }
}
