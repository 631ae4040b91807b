//! The [profiles](Profile) that this node keeps of the replicas which its queries come across.
//!
//! They are renewed on the side while they are in use, so a query usually asks nobody before it is routed. It waits
//! only for a partition that this node has no profile of, or that may have outgrown it: a profile is trusted for
//! half as long as the partition's size has been steady. A dashboard's refresh does not wait for that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_catalog::{Partition, Placement};
use trefoil_model::{Cardinalities, NodeId, PartitionId, Profile, Stamp, Stretch, Table};
use trefoil_resources::{Cache, Share};
use trefoil_router::Pricer;

use super::calls;
use super::dispatcher::Dispatcher;
use super::inquiry::{Heard, Inquiry, PATIENCE};

/// Merges and sorting change a replica without any write, so even a sealed partition's profiles are renewed.
const RENEWAL: Duration = Duration::from_secs(4);
const SEALED_RENEWAL: Duration = Duration::from_secs(20);
const LONGEST_TRUST: Duration = Duration::from_secs(60);
/// A partition's size is steady while its rows change by less than this factor from one profile to the next.
const STEADY: f64 = 1.5;
/// An order that begins with the time has a grain about so many times finer than others have.
const FINER_GRAIN: i64 = 10;
/// If none of a partition's nodes has read a file yet, as after a reboot, each read is taken to wait this long for the disk.
const UNKNOWN_WAIT: Duration = Duration::from_micros(100);

pub(super) struct Profiles(Cache<PartitionId, Arc<Known>>);

impl Default for Profiles {
    fn default() -> Self {
        Self(Cache::new("replica_profiles", Share::Plans, Share::Plans.bytes() / 16, 4 << 10))
    }
}

/// What this node knows of one partition.
pub(super) struct Known {
    /// Each replica that can be priced.
    replicas: Vec<(Placement, Pricer)>,
    pub counts: Arc<Cardinalities>,
    are_counts_guessed: bool,
    rows: f64,
    last_write: Stamp,
    /// That of the partition's placement.
    revision: u64,
    /// Whether every replica gave a profile of its own.
    is_whole: bool,
    /// Whether none had files in another's order.
    is_sorted: bool,
    pub made: Instant,
    steady_since: Instant,
    /// When a renewal was last begun.
    asked: Mutex<Instant>,
}

impl Known {
    pub fn pricer(&self, replica: &Placement) -> Option<&Pricer> {
        self.replicas
            .iter()
            .find(|(known, _)| known.member == replica.member)
            .map(|(_, pricer)| pricer)
    }

    /// Whether the next profiles will most likely be much the same: all replicas gave one, each is in its own order, and
    /// the partition has long grown steadily.
    pub fn is_settled(&self, partition: &Partition) -> bool {
        self.is_whole
            && self.is_sorted
            && self.revision == partition.revision
            && self.trust() >= 2 * RENEWAL
    }

    fn trust(&self) -> Duration {
        ((self.made - self.steady_since) / 2).min(LONGEST_TRUST)
    }

    fn renewal(&self, partition: &Partition) -> Duration {
        match partition.seal() {
            _ if self.revision != partition.revision => RENEWAL / 16,
            _ if !self.is_whole => RENEWAL / 4,
            Some(_) => SEALED_RENEWAL,
            None => RENEWAL,
        }
    }

    /// Nothing, if no replica has given a profile.
    fn new(
        table: &Table,
        partition: &Partition,
        heard: &Heard<Profile>,
        old: Option<&Self>,
        made: Instant,
    ) -> Option<Self> {
        let fullest = heard.values().flatten().max_by_key(|profile| profile.last_write)?;
        let counted = heard.values().flatten().filter_map(|profile| profile.cardinalities.as_ref());
        let counted = counted.max_by_key(|it| it.series as u64);
        let counted = counted.or(old.filter(|it| !it.are_counts_guessed).map(|it| &it.counts));
        let counts = counted.filter(|it| it.values.len() == table.tags.len()).cloned();
        let series = fullest.stretches.iter().map(|it| it.file_series).fold(0.0, f64::max);
        let are_counts_guessed = counts.is_none();
        let counts =
            counts.unwrap_or_else(|| Cardinalities::guessed(series, table.tags.len()).into());
        let (rows, mut replicas, mut is_whole) = (fullest.rows(), Vec::new(), !are_counts_guessed);
        // A node that has yet to read must not look slower than its peers, or it would never be read.
        let read_wait =
            heard.values().flatten().filter_map(|it| it.read_wait).min().unwrap_or(UNKNOWN_WAIT);
        for replica in &partition.replicas {
            let pricer = match heard.get(&replica.member.node) {
                // One that is far behind would look cheap.
                Some(Some(own))
                    if own.rows() * STEADY >= rows || own.last_write == fullest.last_write =>
                {
                    replicas.push((*replica, Pricer::new(table, own, &counts, read_wait)));
                    continue;
                }
                Some(None) => None,
                // Being slow to answer once must not lose a replica its queries.
                _ => like(fullest, table, replica)
                    .map(|it| Pricer::new(table, &it, &counts, read_wait)),
            };
            replicas.extend(pricer.map(|pricer| (*replica, pricer)));
            is_whole = false;
        }
        let is_steady = |old: &&Self| rows <= old.rows * STEADY && old.rows <= rows * STEADY;
        Some(Self {
            replicas,
            counts,
            are_counts_guessed,
            rows,
            last_write: fullest.last_write,
            revision: partition.revision,
            is_whole,
            is_sorted: heard.values().flatten().all(|profile| profile.orders.len() <= 1),
            made,
            steady_since: old.filter(is_steady).map_or(made, |old| old.steady_since.min(made)),
            asked: made.into(),
        })
    }
}

/// The profile that a replica would have with a peer's rows in its own order.
fn like(peer: &Profile, table: &Table, replica: &Placement) -> Option<Profile> {
    let layout = table.layouts.get(replica.layout)?;
    let is_by_time = |order: &[usize]| order.first() == Some(&table.time);
    let sorted = |stretch: &Stretch| {
        let derived = match (is_by_time(&peer.orders[stretch.order]), is_by_time(&layout.order)) {
            (true, false) => stretch.grain.saturating_mul(FINER_GRAIN),
            (false, true) => (stretch.grain / FINER_GRAIN).max(1),
            _ => stretch.grain,
        };
        Stretch {
            order: 0,
            grain: layout.grain.map_or(derived, |it| it.as_micros() as i64),
            ..*stretch
        }
    };
    let stretches = peer.stretches.iter().map(sorted).collect();
    Some(Profile { orders: vec![layout.order.clone()], stretches, ..Profile::default() })
}

/// How new the profiles of a scan must be.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Freshness {
    Any,
    Trusted,
    /// Made for this scan.
    New,
}

impl Dispatcher {
    /// What is known of each partition that a scan at `stamp` reads, unless none of its replicas has answered.
    pub(super) async fn profiles(
        self: &Arc<Self>,
        (table, partitions): (&Arc<Table>, &[Arc<Partition>]),
        stamp: Stamp,
        freshness: Freshness,
    ) -> Vec<Option<Arc<Known>>> {
        // What was known before a tag was added has the tags in other places.
        let fits = |known: &Arc<Known>| known.counts.values.len() == table.tags.len();
        let recall =
            || Vec::from_iter(partitions.iter().map(|it| self.profiles.0.get(&it.id).filter(fits)));
        let (known, now) = (recall(), Instant::now());
        let will_do = |partition: &Partition, known: &Known| match freshness {
            Freshness::New => false,
            // A replica that has been replaced may be the only one left.
            _ if !partition.replicas.iter().any(|it| known.pricer(it).is_some()) => false,
            Freshness::Any => true,
            Freshness::Trusted => {
                now - known.made < known.trust()
                    || self.cluster.last_write(&[partition.id], stamp) <= known.last_write
            }
        };
        let all = || partitions.iter().zip(&known);
        let needed = all()
            .filter(|(partition, known)| known.as_ref().is_none_or(|it| !will_do(partition, it)));
        let needed = Vec::from_iter(needed.map(|(partition, _)| partition.clone()));
        if !needed.is_empty() {
            // On the heap, so that the usual scan does not carry its state about.
            Box::pin(self.clone().renew(table.clone(), needed)).await;
            return recall();
        }
        // Once one is due, those that are halfway there go with it, so that the calls stay few.
        let is_due = |parts: u32| {
            move |(partition, known): &(&Arc<Partition>, &Option<Arc<Known>>)| {
                known
                    .as_ref()
                    .is_some_and(|it| now - *it.asked.lock() > it.renewal(partition) / parts)
            }
        };
        if all().any(|it| is_due(1)(&it)) {
            let claim = |(partition, known): (&Arc<Partition>, &Option<Arc<Known>>)| {
                known.iter().for_each(|it| *it.asked.lock() = now);
                partition.clone()
            };
            tokio::spawn(
                self.clone().renew(table.clone(), all().filter(is_due(2)).map(claim).collect()),
            );
        }
        known
    }

    /// Asks for profiles, and keeps them. Those that come too late for the caller still serve the next.
    async fn renew(self: Arc<Self>, table: Arc<Table>, partitions: Vec<Arc<Partition>>) {
        let (began, turn) =
            (Instant::now(), self.turns.load(std::sync::atomic::Ordering::Relaxed) as usize);
        // Only one replica of each is to read its dictionary for this, and another the next time.
        let counter = |partition: &Arc<Partition>| {
            let has_counts =
                self.profiles.0.peek(&partition.id).is_some_and(|it| !it.are_counts_guessed);
            let nodes =
                Vec::from_iter(partition.nodes().filter(|&it| !has_counts && !self.is_suspect(it)));
            Some((partition.id, *nodes.get(turn % nodes.len().max(1))?))
        };
        let counters = foldhash::HashSet::from_iter(partitions.iter().filter_map(counter));
        let ask = |dispatcher: Arc<Self>, node: NodeId, ids: Vec<PartitionId>| {
            let asked =
                Vec::from_iter(ids.into_iter().map(|id| (id, counters.contains(&(id, node)))));
            async move {
                match node == dispatcher.cluster.node() {
                    true => dispatcher.scanner.profiles(asked).await,
                    false => calls::profiles(&*dispatcher.cluster, node, asked).await,
                }
            }
        };
        let mut inquiry = self.inquire(partitions.iter().map(|it| (it.id, it.nodes())), ask);
        inquiry.wait(self.estimate_grace, PATIENCE).await;
        let keep = move |dispatcher: &Self, inquiry: &Inquiry<Profile>| {
            for (partition, heard) in partitions.iter().zip(&inquiry.heard) {
                let old = dispatcher.profiles.0.peek(&partition.id);
                if old.as_ref().is_none_or(|old| old.made <= began)
                    && let Some(known) = Known::new(&table, partition, heard, old.as_deref(), began)
                {
                    let bytes = size_of::<Known>()
                        + known.replicas.iter().map(|it| it.1.bytes()).sum::<usize>();
                    dispatcher.profiles.0.insert(partition.id, known.into(), bytes as u64);
                }
            }
        };
        keep(&self, &inquiry);
        if !inquiry.is_over() {
            tokio::spawn(async move {
                inquiry.wait(PATIENCE, PATIENCE).await;
                keep(&self, &inquiry);
            });
        }
    }
}
