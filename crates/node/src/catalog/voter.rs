//! A voter of the catalog: applies the catalog's log.
//!
//! The whole state is small, so now and then it is saved as one file, together with the position
//! that it covers, and the log is let go behind it. That file is also the checkpoint that a new or
//! long absent voter copies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_catalog::{Catalog, Change, TransactionStep};
use trefoil_log::{Entry, Group, GroupSpec, Log};
use trefoil_model::{
    ErrorKind, LogIndex, LogPosition, NodeId, PartitionId, Problem, Result, Stamp, format,
};

use super::copy::{CatalogCopy, Update};
use super::lapses::CatalogLapses;
use super::oracle::OracleTask;
use crate::disk::Disk;
use crate::membership::sole_voter::Inquiry;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::why_stopped;
use crate::net::peers::Peers;
use crate::runtime::clock::Reading;
use crate::runtime::threads::blocking;

const FILE: &str = "voter";
const SAVE_EVERY_ENTRIES: u64 = 1000;
const READ_BYTES: usize = 1 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(200);
const TELL_OF_FORK_EVERY: Duration = Duration::from_millis(500);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// An entry of the catalog's log.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Command {
    /// Lets the leader issue stamps up to here.
    Ceiling(Stamp),
    /// A change as format 12 logged it.
    Change12(Stamp, #[serde(deserialize_with = "format::as_12")] Change),
    /// A change as formats 15 and 17 logged it.
    Change17(Stamp, #[serde(deserialize_with = "format::as_17")] Change),
    Change(Stamp, #[serde(with = "format::named")] Change),
}

impl Command {
    pub fn encode(&self) -> Bytes {
        let bytes = postcard::to_stdvec(self).expect("commands always serialise");
        // An `Option` within an `Option` would not, without `named::nested`.
        debug_assert_eq!(
            postcard::from_bytes(&bytes).as_ref(),
            Ok(self),
            "a command survives its encoding"
        );
        bytes.into()
    }
}

/// The change in an entry, if somebody asked for it and the cluster would not make it again by itself.
pub(crate) fn requested_change(entry: &Entry) -> Option<Change> {
    let (Command::Change(_, change) | Command::Change17(_, change) | Command::Change12(_, change)) =
        postcard::from_bytes(&entry.data).ok()?
    else {
        return None;
    };
    let change = if let Change::Filled(_, change) = change { *change } else { change };
    let commits = |it: &Change| {
        let is_commit = |(_, step): &_| matches!(step, TransactionStep::Commit { .. });
        matches!(it, Change::Transactions(steps) if steps.iter().any(is_commit))
    };
    if change.leaves().into_iter().any(commits) {
        return Some(change);
    }
    let Change::Once(request, change) = change else { return None };
    let has_subject = request.subjects != Default::default()
        || matches!(*change, Change::CreateTable { .. } | Change::Together(_));
    has_subject.then_some(*change)
}

/// What the log comes to, up to `applied`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub applied: LogPosition,
    pub ceiling: Stamp,
    pub catalog: Arc<Catalog>,
}

impl State {
    pub fn save(&self, disk: &Disk) -> Result<()> {
        disk.save(FILE, self)
    }

    /// Applies the next entry of the log, and returns the change that it made, if any.
    pub fn apply(&mut self, entry: &Entry) -> Result<Option<(Stamp, Change)>> {
        self.applied = entry.position;
        if entry.data.is_empty() {
            return Ok(None);
        }
        let command = postcard::from_bytes(&entry.data).map_err(|error| {
            ErrorKind::Corrupt.error(format!("entry {}: {error}", entry.position.index))
        })?;
        match command {
            Command::Ceiling(ceiling) => {
                self.ceiling = self.ceiling.max(ceiling);
                Ok(None)
            }
            // The leader tried it first. If it fails after all, it does so on every voter.
            Command::Change(stamp, change)
            | Command::Change17(stamp, change)
            | Command::Change12(stamp, change) => {
                self.ceiling = self.ceiling.max(stamp);
                let applied = Arc::make_mut(&mut self.catalog).apply(stamp, &change);
                Ok(applied.ok().map(|()| (stamp, change)))
            }
        }
    }
}

/// Asks a voter for its state.
#[derive(Serialize, Deserialize)]
struct CopyState;

impl Call for CopyState {
    type Reply = State;
    const NAME: &'static str = "copy-catalog";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
}

/// Tells a voter that this node's copy of the catalog is from another history than the leader's.
#[derive(Serialize, Deserialize)]
struct CopyHasForked(NodeId);

impl Call for CopyHasForked {
    type Reply = ();
    const NAME: &'static str = "copy-has-forked";
}

/// This node's member of the catalog's group, while it has one.
pub(crate) type Seat = Arc<Mutex<Option<Group>>>;

/// This node's seat among the catalog's voters, which stays empty on most nodes.
pub(crate) struct Voter {
    pub group: Seat,
    pub state: watch::Sender<State>,
    /// How far the state in the file goes.
    saved: Mutex<LogPosition>,
    pub(super) copy: Arc<CatalogCopy>,
    pub(super) peers: Arc<Peers>,
    pub lapses: Arc<CatalogLapses>,
    disk: Arc<Disk>,
}

impl Voter {
    pub fn new(
        disk: Arc<Disk>,
        copy: Arc<CatalogCopy>,
        peers: Arc<Peers>,
        handlers: &mut Handlers,
    ) -> Result<Arc<Self>> {
        let state: State = disk.load(FILE)?.unwrap_or_default();
        copy.accept(Update::Whole(state.catalog.clone().into()));
        let (saved, state) = (state.applied.into(), watch::Sender::new(state));
        let lapses = CatalogLapses::serve(disk.clone(), handlers);
        let voter =
            Arc::new(Self { group: Seat::default(), state, saved, copy, peers, lapses, disk });
        handlers.serve(&voter, |voter, CopyState| async move { voter.state.borrow().clone() });
        handlers.serve(&voter, |voter, CopyHasForked(node)| async move {
            voter.group().inspect(|group| group.note_fork(node));
        });
        Ok(voter)
    }

    /// Stops the catalog's group once this node's copy has forked. Its voters may be unable to tell by themselves.
    pub async fn keep_telling_of_forks(self: Arc<Self>) -> Result<()> {
        let news = CopyHasForked(self.peers.me.node);
        loop {
            tokio::time::sleep(TELL_OF_FORK_EVERY).await;
            if self.check_copy().is_err() {
                let nodes = Vec::from_iter(self.copy.get().nodes.keys().copied());
                join_all(nodes.into_iter().map(|node| self.peers.call(node, &news))).await;
            }
        }
    }

    /// This node's member of the catalog's group, while it has one.
    pub fn group(&self) -> Option<Group> {
        self.group.lock().clone()
    }

    /// Fails if this node's copy of the catalog has met changes that do not follow from it.
    pub fn check_copy(&self) -> Result<()> {
        self.copy.check_not_forked()
    }

    /// The version of this node's copy of the catalog, whether or not it has a seat.
    pub fn catalog_version(&self) -> u64 {
        self.copy.get().version
    }

    /// The nodes that a request to join, which this one has passed on, may yet displace.
    pub fn pending_replacements(&self) -> Vec<Problem> {
        self.copy.successors.risks(&self.copy.get())
    }

    /// Whether this node votes in the catalog's group, and whether it leads it.
    pub fn role(&self) -> (bool, bool) {
        let Some(group) = self.group() else { return (false, false) };
        let status = group.status().borrow().clone();
        (status.voters.contains(&self.peers.me), status.leading)
    }

    /// What this node's wall clock says, and the cluster's time if this node helps to keep it.
    pub fn times(&self) -> (i64, Option<i64>) {
        let Reading { wall, running } = self.peers.running_clock.reading();
        let running = running.filter(|_| self.group().is_some());
        (wall, running.map(|running| running.stamp.0 + self.copy.get().time.offset()))
    }

    /// Runs a member of the catalog's group, and `oracle` on it, whenever the catalog wants one here.
    pub async fn keep_seat(
        self: Arc<Self>,
        log: Arc<Log>,
        mut oracle: OracleTask,
        inquiry: Arc<Inquiry>,
    ) -> Result<()> {
        let me = self.peers.me;
        // Only the founder ever has a catalog without one.
        let has_seat = |catalog: &Arc<Catalog>| {
            let mut voters = catalog.voters.iter().chain(&catalog.leaving_voters);
            catalog.founder.is_none() || voters.any(|&voter| voter == me)
        };
        let (mut latest, mut settled) = (self.copy.watch(), self.copy.settled());
        loop {
            let founder = latest.wait_for(has_seat).await.expect("the copy is held here").founder;
            let applied = self.save_for_seat().await;
            let spec = || GroupSpec {
                id: PartitionId::CATALOG,
                founders: vec![founder.unwrap_or(me)],
                newcomer: founder.is_some(),
                preferred_leader: None,
                applied,
            };
            let group = until_read(|| log.start(spec())).await?;
            *self.group.lock() = Some(group.clone());

            let has_left = |saved: &Option<Arc<Catalog>>| {
                saved.as_ref().is_some_and(|saved| !has_seat(saved) && !has_seat(&self.copy.get()))
            };
            tokio::select! {
                outcome = self.keep_applying(&group) => return outcome,
                Err(stale) = inquiry.release_catalog(&group) => return Err(stale),
                () = oracle.run(&group) => {}
                _ = settled.wait_for(has_left) => {}
            }
            *self.group.lock() = None;
            oracle.turn_away_the_rest();
            match log.remove(PartitionId::CATALOG).await {
                // A suspended log removes nothing, and the node restarts before it goes on.
                Err(error) if error.kind == ErrorKind::Unavailable => return Ok(()),
                outcome => outcome?,
            }
        }
    }

    /// The position that a new log begins after. The log takes it for durable, and the state that an
    /// earlier seat has left in memory is not.
    async fn save_for_seat(&self) -> LogPosition {
        let state = self.state.borrow().clone();
        while *self.saved.lock() != state.applied {
            if let Err(error) = self.save(state.clone()).await {
                tracing::warn!("cannot save the catalog's state, and so cannot vote yet: {error}");
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
        }
        state.applied
    }

    pub(super) async fn keep_applying(&self, group: &Group) -> Result<()> {
        let mut status = group.status();
        let mut saved = self.state.borrow().applied.index;
        loop {
            let now = status.borrow_and_update().clone();
            let applied = self.state.borrow().applied.index;
            // A few small entries would keep whole files of the write-ahead log from being deleted.
            let most_unsaved = if now.is_overdue { 1 } else { SAVE_EVERY_ENTRIES };
            if let Some(at_least) = now.needs_checkpoint {
                self.copy_state(group, at_least).await?;
            } else if applied.0 >= saved.0 + most_unsaved {
                saved = applied;
                let state = self.state.borrow().clone();
                match self.save(state).await {
                    Ok(()) => group.release(applied),
                    Err(error) => tracing::warn!("cannot save the catalog's state: {error}"),
                }
            } else if applied < now.committed {
                let entries = until_read(|| {
                    let reader = group.clone();
                    blocking(move || reader.read(LogIndex(applied.0 + 1), READ_BYTES))
                });
                entries.await?.iter().try_for_each(|entry| self.apply(entry))?;
            } else if status.changed().await.is_err() {
                return Err(why_stopped(group));
            }
        }
    }

    fn apply(&self, entry: &Entry) -> Result<()> {
        let mut state = self.state.borrow().clone();
        let (after, base) = (state.catalog.version, Some(state.catalog.changed));
        if let Some(change) = state.apply(entry)? {
            self.copy.accept(Update::Changes { after, base, changes: vec![change] });
        }
        // After the copy, so that whoever sees the entry applied finds the copy up to date.
        self.state.send_replace(state);
        Ok(())
    }

    async fn copy_state(&self, group: &Group, at_least: LogIndex) -> Result<()> {
        // A voter that is leaving may be the only one that has any state yet.
        let catalog = self.copy.get();
        for voter in catalog.voters.iter().chain(&catalog.leaving_voters) {
            if let Ok(state) = self.peers.call(voter.node, &CopyState).await
                && state.applied.index >= at_least.max(self.state.borrow().applied.index)
            {
                if state.catalog.has_forked_from(&self.copy.get()) {
                    // The copy takes note of that, and this voter's side stays as it is.
                    self.copy.accept(Update::Whole(state.catalog.into()));
                    break;
                }
                // The next attempt writes a new file.
                if let Err(error) = self.save(state.clone()).await {
                    tracing::warn!("cannot save a copy of the catalog's state: {error}");
                    tokio::time::sleep(SAVE_AGAIN_AFTER).await;
                    break;
                }
                self.copy.accept(Update::Whole(state.catalog.clone().into()));
                let position = state.applied;
                self.state.send_replace(state);
                return group.restore(position).await;
            }
        }
        tokio::time::sleep(RETRY_AFTER).await;
        Ok(())
    }

    async fn save(&self, state: State) -> Result<()> {
        let (disk, applied) = (self.disk.clone(), state.applied);
        blocking(move || state.save(&disk)).await.map(|()| *self.saved.lock() = applied)
    }
}

/// Waits for a failure to read the log to pass. One that lasts is for [`crate::bad_sector`] to deal with.
async fn until_read<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    loop {
        match read().await {
            Err(error) if error.kind == ErrorKind::Io => {
                tracing::warn!("cannot read the catalog's log yet: {error}");
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
            outcome => return outcome,
        }
    }
}
