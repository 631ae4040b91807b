//! Many clients at once, through every node, and the audit that ends a run.

mod calls;
mod changer;
mod client;
mod connection;
mod deriver;
mod layouts;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::calls::Calls;
use self::client::Client;
pub use self::connection::Connection;
use crate::history::{Event, Form, Outcome, Question, Recorder, Role};
use crate::lanes::{Cell, LAYOUTS, Lane, SITES, Scope, Statement, Table, WINDOWS};

/// A stamp can be pinned for ten minutes. This leaves room for slow calls on either side.
const PIN_LIFE: Duration = Duration::from_secs(9 * 60);
const RECENT_PINS: usize = 64;
const LANES_IN_AUDIT_READ: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What the clients of one run share.
pub struct Workload {
    pub recorder: Recorder,
    pub table: Table,
    pub calls: Calls,
    /// Shared by those who wait for every replica to be ready, which another change of layouts would put off.
    pub settling: tokio::sync::RwLock<()>,
    /// When the copying began for the last restore of all disks. It is set while every node is down.
    pub restored_to: AtomicU64,
    seed: u64,
    ballast: u32,
    urls: Mutex<Vec<String>>,
    /// The lane that each writing client is in.
    open_lanes: Mutex<BTreeMap<usize, Lane>>,
    /// Snapshots to read again: the latest ones, and a sample of all that may still be pinned.
    pins: Mutex<[VecDeque<(Instant, i64, Scope)>; 2]>,
    /// For each node, how many writes through it were corrected before it had answered them.
    overtaken: Mutex<BTreeMap<usize, usize>>,
    lanes: AtomicU32,
    clients: AtomicUsize,
    connections: AtomicU64,
    stop: AtomicBool,
}

impl Workload {
    pub fn new(urls: Vec<String>, history: &Path, seed: u64, ballast: u32) -> Result<Arc<Self>> {
        let (recorder, began) = (Recorder::create(history)?, chrono::Utc::now());
        let table = Table::new(began);
        recorder.record(&Event::Began {
            utc: began.to_rfc3339(),
            table: table.name.clone(),
            seed,
        })?;
        Ok(Arc::new(Self {
            recorder,
            table,
            calls: Calls::default(),
            settling: Default::default(),
            restored_to: AtomicU64::new(0),
            seed,
            ballast,
            urls: Mutex::new(urls),
            open_lanes: Mutex::default(),
            pins: Mutex::default(),
            overtaken: Mutex::default(),
            lanes: AtomicU32::new(0),
            clients: AtomicUsize::new(0),
            connections: AtomicU64::new(0),
            stop: AtomicBool::new(false),
        }))
    }

    /// The places of the nodes.
    pub fn nodes(&self) -> Range<usize> {
        1..self.urls.lock().len() + 1
    }

    pub fn url(&self, node: usize) -> String {
        self.urls.lock()[node - 1].clone()
    }

    /// Sends a lost node's clients to its replacement.
    pub fn redirect(&self, node: usize, url: String) {
        self.urls.lock()[node - 1] = url;
    }

    /// Creates the table, and starts the clients.
    pub async fn start(self: &Arc<Self>) -> Result<JoinSet<Result<()>>> {
        let create = async {
            let connection = Connection::open(&self.url(1), Duration::from_secs(60)).await?;
            connection.query(&self.table.create()).await
        };
        if let Err(failure) = create.await {
            bail!("cannot create the table: {}", failure.message);
        }
        let each =
            [Role::Writer, Role::Writer, Role::Writer, Role::Reader, Role::Reader, Role::Watcher];
        let everywhere = self.nodes().flat_map(|node| each.map(|role| (role, node)));
        let others = [Role::Bulk, Role::Bulk, Role::Late].into_iter().zip(self.nodes().cycle());
        let correctors = self.nodes().map(|node| (Role::Corrector, node));
        let clients = everywhere
            .chain(others)
            .chain(correctors)
            .map(|(role, node)| Client::new(self, role, node));
        Ok(clients.map(Client::run).collect())
    }

    /// Lets each client end its call, so that the history holds everything that was sent.
    pub async fn stop(&self, clients: JoinSet<Result<()>>) -> Result<()> {
        self.stop.store(true, Ordering::Relaxed);
        clients.join_all().await.into_iter().collect()
    }

    /// Writes to every partition through every node, then reads all lanes back on each layout.
    /// Returns the first thing that could not be done within `patience`.
    pub async fn audit(self: &Arc<Self>, patience: Duration) -> Result<Option<String>> {
        let mut auditors: Vec<_> =
            self.nodes().map(|node| (node, Client::new(self, Role::Auditor, node))).collect();
        for (node, auditor) in &mut auditors {
            let write = async || {
                let (lane, cells) = (self.open_lane(usize::MAX), cells(0..WINDOWS));
                let statement = Statement { lane, number: 0, cells, ballast: 0, spoiled: false };
                Ok(auditor.write(&statement).await? == Outcome::Saved)
            };
            if !persist(patience, write).await? {
                return Ok(Some(format!("node {node} saves no write to all partitions")));
            }
        }
        let lanes: Vec<_> = (0..self.lanes.load(Ordering::Relaxed)).collect();
        let mut turns = (0..auditors.len()).cycle();
        for lanes in lanes.chunks(LANES_IN_AUDIT_READ) {
            for (layout, form) in LAYOUTS.iter().flat_map(|l| [(l, Form::Rows), (l, Form::Totals)])
            {
                let (node, auditor) = &mut auditors[turns.next().expect("there is a node")];
                let scope = Scope { lanes: lanes.to_vec(), ..Scope::default() };
                let layout = Some(layout.to_string());
                let question = Question { scope, form, layout, ..Question::default() };
                let read = async || Ok(auditor.read(question.clone()).await?.is_some());
                if !persist(patience, read).await? {
                    return Ok(Some(format!(
                        "node {node} answers no read of {:?}",
                        question.layout
                    )));
                }
            }
        }
        Ok(None)
    }

    pub fn overtaken(&self, node: usize) -> usize {
        self.overtaken.lock().get(&node).copied().unwrap_or(0)
    }

    fn stopping(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    fn open_lane(&self, client: usize) -> Lane {
        let lane = self.lanes.fetch_add(1, Ordering::Relaxed);
        self.open_lanes.lock().insert(client, lane);
        lane
    }

    /// A few lanes that are being written, one that was of late, and one of any age.
    fn choose_lanes(&self, rng: &mut impl Rng) -> Vec<Lane> {
        let mut lanes = self.open_lanes.lock().values().copied().choose_multiple(rng, 4);
        let next = self.lanes.load(Ordering::Relaxed);
        lanes.extend([next.saturating_sub(40), 0].map(|oldest| rng.random_range(oldest..=next)));
        lanes.sort_unstable();
        lanes.dedup();
        lanes
    }

    fn offer_pin(&self, stamp: i64, scope: &Scope, rng: &mut impl Rng) {
        let [recent, sample] = &mut *self.pins.lock();
        let pin = (Instant::now(), stamp, scope.clone());
        while sample.pop_front_if(|(taken, ..)| taken.elapsed() > PIN_LIFE).is_some() {}
        if rng.random_ratio(1, 20) {
            sample.push_back(pin.clone());
        }
        if recent.len() == RECENT_PINS {
            recent.pop_front();
        }
        recent.push_back(pin);
    }

    fn choose_pin(&self, rng: &mut impl Rng) -> Option<(i64, Scope)> {
        let pins = &self.pins.lock()[rng.random_range(0..2)];
        let (taken, stamp, scope) = pins.iter().choose(rng)?;
        (taken.elapsed() < PIN_LIFE).then(|| (*stamp, scope.clone()))
    }
}

fn cells(windows: Range<u8>) -> Vec<Cell> {
    windows.flat_map(|window| (0..SITES).map(move |site| Cell(site, window))).collect()
}

/// Repeats `attempt` until it says true, and says whether it did so within `patience`.
pub async fn persist(
    patience: Duration,
    mut attempt: impl AsyncFnMut() -> Result<bool>,
) -> Result<bool> {
    let deadline = Instant::now() + patience;
    while !attempt().await? {
        if Instant::now() > deadline {
            return Ok(false);
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(true)
}
