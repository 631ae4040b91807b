//! The catalog's leader: issues stamps, and changes the catalog.
//!
//! One task does both, a batch of requests at a time. For each batch it first confirms with a
//! quorum that it still leads, so no other leader can have issued a later stamp before the requests
//! arrived. Requests for stamps seldom need that: each is confirmed before it is queued, or by its asker's
//! [term check](super::term_check).
//!
//! A change gets a stamp too, and no further stamp is issued until it has been applied: whoever is
//! given a stamp is given every change below it. Whoever is given one to read at is also told of the
//! writes below it, from the [`WriteWatermarks`]. The [commits] of transactions are changes too.

mod commits;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use trefoil_catalog::{
    Catalog, Change, Fate, RecentCommits, Secrets, StampIssuer, Stamped, Step, Transition,
    WatermarkDelta, WriteWatermarks, request_is_too_old,
};
use trefoil_log::{Failure, Group, Roster, Status};
use trefoil_model::format::named;
use trefoil_model::{ErrorKind, PartitionId, Secret, Stamp, TableId, Term, TimeRange};
use trefoil_resources::metrics;

use self::commits::Arrivals;
use super::commits::TransactionOp;
use super::copy::Update;
use super::term_check::{self, Claim, OnTrust};
use super::timekeeper::{self, Timekeeper};
use super::voter::{Command, State, Voter};
use super::{lapses, windows};
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, leading_term};
use crate::net::peers::Ping;

/// Each node has only a few requests under way at a time.
const QUEUE: usize = 4096;
const CHORES_EVERY: Duration = Duration::from_millis(100);
const LONGEST_WATCH: Duration = Duration::from_secs(5);

/// A request to the catalog's leader, from a node whose copy is at `version`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CatalogRequest {
    pub version: u64,
    pub op: CatalogOp,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum CatalogOp {
    Stamps(StampsWanted),
    /// It is granted also if the request is settled already. The asker finds its fate in the catalog.
    Change(trefoil_catalog::Request, #[serde(with = "named")] Change),
    /// These need no request, since each names the phase that it was made for.
    Transitions(Vec<Transition>),
    /// The partitions of the window that holds `time`, wherever the leader sees fit.
    Window {
        table: TableId,
        time: i64,
        within: TimeRange,
    },
    /// An operator's word that the voters' clocks are right.
    AcceptClocks(trefoil_catalog::Request),
    Transaction(TransactionOp),
}

/// A request for consecutive stamps: first some to read at, and then those for writes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StampsWanted {
    pub reads: u64,
    /// The asker's watermark table covers the stamps up to this one.
    pub known: Stamp,
    /// So many for the writes of each partition, or of none, in turn.
    pub writes: Vec<(Option<Stamped>, u32)>,
}

impl StampsWanted {
    /// One request that stands for all these, in their order.
    pub fn sum<'a>(parts: impl Iterator<Item = &'a Self>, known: Stamp) -> Self {
        parts.fold(Self { known, ..Self::default() }, |mut sum, part| {
            sum.reads = sum.reads.saturating_add(part.reads);
            sum.writes.extend(&part.writes);
            sum
        })
    }

    pub fn for_writes(&self) -> u64 {
        self.writes.iter().map(|&(_, count)| u64::from(count)).sum()
    }
}

/// The stamps that were wanted. It is empty for any other operation.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CatalogResponse {
    pub first_read: Stamp,
    pub first_write: Stamp,
    /// What brings the asker's watermark table up to its stamps for reads, if it wanted any.
    pub writes: WatermarkDelta,
}

impl Call for CatalogRequest {
    /// With what brings the copy up to the stamp.
    type Reply = Result<(CatalogResponse, Update), LeaderError>;
    const NAME: &'static str = "petition";
}

/// Waits a while for the catalog to move past `version`.
#[derive(Serialize, Deserialize)]
pub(super) struct Watch {
    pub version: u64,
}

impl Call for Watch {
    type Reply = Result<Update, LeaderError>;
    const NAME: &'static str = "watch-catalog";
    const IS_AWAITED: bool = false;
}

type Reply = oneshot::Sender<Result<CatalogResponse, LeaderError>>;

struct Request {
    op: CatalogOp,
    /// The term that has been confirmed since the request arrived, or that its asker will have confirmed.
    claimed: Option<Term>,
    reply: Reply,
}

impl Request {
    /// Whether a quorum must first confirm the lead. A step of a transaction shows that by being logged.
    fn needs_fence(&self, term: Term) -> bool {
        self.claimed != Some(term) && !matches!(self.op, CatalogOp::Transaction(_))
    }
}

/// Takes requests, and turns them away unless this node leads the catalog.
pub(crate) struct Oracle {
    voter: Arc<Voter>,
    requests: mpsc::Sender<Request>,
    /// Held while a window is opened. All nodes ask for the next one at once, and only one is planned.
    opening: tokio::sync::Mutex<()>,
}

/// The task behind an [`Oracle`].
pub(crate) struct OracleTask {
    voter: Arc<Voter>,
    requests: mpsc::Receiver<Request>,
}

impl Oracle {
    pub fn serve(voter: Arc<Voter>, handlers: &mut Handlers) -> OracleTask {
        let (sender, requests) = mpsc::channel(QUEUE);
        let oracle =
            Arc::new(Self { voter: voter.clone(), requests: sender, opening: Default::default() });
        handlers.serve(&oracle, Self::catalog_request);
        handlers.serve(&oracle, Self::on_trust);
        handlers.serve(&oracle, Self::watch);
        term_check::serve(&voter, handlers);
        OracleTask { voter, requests }
    }

    fn check_leading(&self) -> Result<Term, LeaderError> {
        leading_term(&self.voter.group().ok_or(LeaderError::NotLeader(None))?)
    }

    async fn catalog_request(
        self: Arc<Self>,
        catalog_request: CatalogRequest,
    ) -> Result<(CatalogResponse, Update), LeaderError> {
        let term = self.check_leading()?;
        // The node that passed the request on has looked too, but it may have been trying for seconds since,
        // and an empty disk may have given way to the real one meanwhile.
        if let CatalogOp::Change(_, Change::Join(applicant)) = &catalog_request.op
            && let Some(old) = self.voter.copy.get().predecessor_of(applicant)
        {
            // First, since the real disk may be back by the time that the ping has failed.
            self.voter.copy.successors.expect(applicant, old);
            if self.voter.peers.call(old.node, &Ping).await.is_ok() {
                let running = format!("node {} is running on another disk", old.node);
                return Err(LeaderError::Refused(ErrorKind::Unavailable.error(running)));
            }
        }
        if let CatalogOp::Change(_, Change::Join(applicant)) = &catalog_request.op {
            let (catalog, peers) = (self.voter.copy.get(), &self.voter.peers);
            let has_left = crate::membership::reinstate::check_has_left(applicant, &catalog, peers);
            has_left.await.map_err(LeaderError::Refused)?;
        }
        let is_for_stamps = matches!(catalog_request.op, CatalogOp::Stamps(_));
        let response = match catalog_request.op {
            CatalogOp::Window { table, time, within } => {
                self.open_window(table, time, within).await?
            }
            // A leader that knows less than its asker might refuse a sound transaction.
            CatalogOp::Transaction(_)
                if self.voter.state.borrow().catalog.version < catalog_request.version =>
            {
                return Err(LeaderError::NotLeader(None));
            }
            op @ CatalogOp::Stamps(_) => self.submit(op, self.confirm(term).await).await?,
            op => self.submit(op, None).await?,
        };
        let update = self.update_since(catalog_request.version);
        Ok((
            response,
            update.ok_or(if is_for_stamps {
                LeaderError::NotLeader(None)
            } else {
                LeaderError::Deposed
            })?,
        ))
    }

    /// The term, if a quorum confirms after this call that this node leads in it. The task that issues stamps would keep
    /// every other request waiting for that round trip.
    async fn confirm(&self, term: Term) -> Option<Term> {
        self.voter.group()?.fence(term).await.ok().map(|_| term)
    }

    /// What goes with a response. By then a true leader has applied all that any node has, so one that is behind
    /// its asker has been deposed, or leads from a disk that has lost changes.
    fn update_since(&self, version: u64) -> Option<Update> {
        let is_behind = self.voter.state.borrow().catalog.version < version;
        (!is_behind && self.voter.check_copy().is_ok()).then(|| self.voter.copy.since(version))
    }

    async fn on_trust(
        self: Arc<Self>,
        OnTrust(CatalogRequest { version, op }, recollection): OnTrust,
    ) -> Result<(Claim, CatalogResponse, Update), LeaderError> {
        let group = self.voter.group().ok_or(LeaderError::NotLeader(None))?;
        let Status { leading, leader, term, voters, .. } = group.status().borrow().clone();
        let has_gone_back = recollection.is_some_and(|it| group.is_given_away_by(&it));
        if !leading || has_gone_back || !matches!(op, CatalogOp::Stamps(_)) {
            return Err(LeaderError::NotLeader(leader));
        }
        let response = self.submit(op, Some(term)).await?;
        let claim = Claim { leader: self.voter.peers.me, term, voters };
        Ok((claim, response, self.update_since(version).ok_or(LeaderError::NotLeader(None))?))
    }

    async fn submit(
        &self,
        op: CatalogOp,
        claimed: Option<Term>,
    ) -> Result<CatalogResponse, LeaderError> {
        let (reply, replied) = oneshot::channel();
        let request = Request { op, claimed, reply };
        self.requests.send(request).await.map_err(|_| LeaderError::NotLeader(None))?;
        replied.await.map_err(|_| LeaderError::Deposed)?
    }

    /// Anyone who is ahead may answer, since the caller may not even have heard of the leader.
    async fn watch(self: Arc<Self>, Watch { version }: Watch) -> Result<Update, LeaderError> {
        let mut catalog = self.voter.copy.watch_all();
        if catalog.borrow().version <= version {
            self.check_leading()?;
            let moved = catalog.wait_for(|catalog| catalog.version > version);
            let _ = tokio::time::timeout(LONGEST_WATCH, moved).await;
        }
        Ok(self.voter.copy.since(version))
    }

    async fn open_window(
        &self,
        table: TableId,
        time: i64,
        within: TimeRange,
    ) -> Result<CatalogResponse, LeaderError> {
        let turn = self.opening.lock().await;
        let catalog = self.voter.copy.get();
        let (joined, expected) = (catalog.nodes.len(), catalog.expected_nodes);
        if joined < expected {
            let waiting = format!("only {joined} of the first {expected} nodes have joined");
            return Err(LeaderError::Refused(ErrorKind::Unavailable.error(waiting)));
        }
        // A new leader's copy may lack the table for a moment yet.
        let entry = catalog.tables.get(&table).ok_or(LeaderError::NotLeader(None))?;
        if entry.window_at(time).is_some() {
            drop(turn);
            return self
                .submit(
                    CatalogOp::Stamps(StampsWanted {
                        writes: vec![(None, 1)],
                        ..Default::default()
                    }),
                    None,
                )
                .await;
        }
        let plan = windows::plan(&self.voter.peers, &catalog, entry, time).await;
        let (shards, map) = plan.map_err(LeaderError::Refused)?;
        let change = Change::OpenWindow { table, time, shards, map, within: Some(within) };
        let request = catalog.request(rand::random(), change.subjects());
        self.submit(CatalogOp::Change(request, change), None).await
    }
}

impl OracleTask {
    /// Answers whoever asked just before this node gave up its seat.
    pub fn turn_away_the_rest(&mut self) {
        while let Ok(request) = self.requests.try_recv() {
            let _ = request.reply.send(Err(LeaderError::NotLeader(None)));
        }
    }

    pub async fn run(&mut self, group: &Group) {
        let mut chores = tokio::time::interval(CHORES_EVERY);
        chores.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut leader_term: Option<LeaderTerm> = None;
        let mut batch = Vec::new();
        loop {
            let has_deferred = !batch.is_empty();
            let chores_due = tokio::select! {
                () = std::future::ready(()), if has_deferred => false,
                _ = self.requests.recv_many(&mut batch, QUEUE) => false,
                _ = chores.tick() => true,
            };
            let outcome = async {
                if chores_due {
                    timekeeper::follow(&self.voter.peers, group);
                }
                let term = leading_term(group)?;
                let leader_term = match leader_term.take_if(|leader_term| leader_term.term == term)
                {
                    Some(current) => leader_term.insert(current),
                    None => leader_term.insert(LeaderTerm::begin(&self.voter, group, term).await?),
                };
                if chores_due {
                    leader_term.do_chores().await?;
                    let arrivals = Arrivals { queue: &mut self.requests, deferred: &mut batch };
                    leader_term.tidy_transactions(leader_term.timekeeper.running(), arrivals).await;
                    return Ok(());
                }
                if batch.iter().any(|request| request.needs_fence(term)) {
                    group.fence(term).await.map_err(|failure| LeaderError::of(failure, group))?;
                }
                let time = leader_term.timekeeper.running();
                let transactions = leader_term.grant_all(&mut batch, time).await;
                let arrivals = Arrivals { queue: &mut self.requests, deferred: &mut batch };
                leader_term.grant_transaction_ops(transactions, time, arrivals).await;
                Ok::<_, LeaderError>(())
            };
            if let Err(leader_error) = outcome.await {
                batch
                    .drain(..)
                    .for_each(|request| _ = request.reply.send(Err(leader_error.clone())));
            }
        }
    }
}

/// One term as leader.
struct LeaderTerm {
    voter: Arc<Voter>,
    group: Group,
    term: Term,
    issuer: StampIssuer,
    timekeeper: Timekeeper,
    watermarks: WriteWatermarks,
    recent: RecentCommits,
    /// What partitions have published, until the next change for transactions takes it along.
    published: BTreeMap<PartitionId, Stamp>,
    /// The highest ceiling proposed so far.
    proposed: Stamp,
    /// Set once an entry's fate is unknown. It may be a change that later stamps would have to show.
    deposed: bool,
}

impl LeaderTerm {
    async fn begin(voter: &Arc<Voter>, group: &Group, term: Term) -> Result<Self, LeaderError> {
        let ceiling = wait_for(voter, |state| state.applied.term >= term).await.ceiling;
        let timekeeper = Timekeeper::take_over(&voter.peers, group, ceiling)?;
        tracing::info!("leading the catalog in term {term}");
        let issuer = StampIssuer::above(ceiling);
        let mut leader_term = Self {
            timekeeper,
            voter: voter.clone(),
            group: group.clone(),
            term,
            issuer,
            watermarks: WriteWatermarks::above(ceiling),
            recent: RecentCommits::default(),
            published: BTreeMap::new(),
            proposed: ceiling,
            deposed: false,
        };
        let has_gap = leader_term.timekeeper.has_gap();
        // After an outage, no client may be given a stamp that stands for the time before it.
        leader_term.keep_time().await?;
        let (time, ceiling) = (leader_term.timekeeper.running(), voter.state.borrow().ceiling);
        if StampIssuer::time_behind(time) > ceiling || (has_gap && time > ceiling) {
            // No ceiling is logged first, or a successor might find that one, and no gap.
            let stamp = leader_term.issuer.issue(1, time, time).expect("none is above the ceiling");
            leader_term.commit(Command::Change(stamp, Change::SkipStamps(ceiling))).await?;
        }
        let raising = crate::upgrade::raising(&voter.state.borrow().catalog);
        if let Some(raising) = raising {
            leader_term.change(raising, leader_term.timekeeper.running()).await?;
        }
        for lapse in voter.lapses.unnoted() {
            leader_term.change(lapses::noting(lapse), leader_term.timekeeper.running()).await?;
        }
        leader_term.mend_schemas().await?;
        Ok(leader_term)
    }

    async fn keep_time(&mut self) -> Result<(), LeaderError> {
        let catalog = self.voter.state.borrow().catalog.clone();
        match self.timekeeper.correct(&catalog.time) {
            Some(setting) => self.set_time(Change::SetTime(setting)).await,
            None => Ok(()),
        }
    }

    async fn set_time(&mut self, setting: Change) -> Result<(), LeaderError> {
        self.change(setting, self.timekeeper.running()).await?;
        self.timekeeper.note_setting();
        Ok(())
    }

    /// Every node seals its own partitions, and each change holds up all stamps for an fsync. So the
    /// transitions of a batch make one change, after the rest. The operations on transactions are returned, to come last.
    async fn grant_all(
        &mut self,
        batch: &mut Vec<Request>,
        time: Stamp,
    ) -> Vec<(TransactionOp, Reply)> {
        let (mut transitions, mut waiting, mut transactions) = (Vec::new(), Vec::new(), Vec::new());
        for Request { op, reply, .. } in batch.drain(..) {
            // Its asker has given up, or was answered another way. To spend an fsync on it would keep the
            // next ones waiting until they give up too.
            if reply.is_closed() {
                continue;
            }
            match op {
                CatalogOp::Transitions(more) => {
                    transitions.extend(more);
                    waiting.push(reply);
                }
                CatalogOp::Transaction(op) => transactions.push((op, reply)),
                op => _ = reply.send(self.grant(op, time).await),
            }
        }
        if !waiting.is_empty() {
            let outcome = self.change(Change::Transitions(transitions), time).await;
            for reply in waiting {
                let _ = reply.send(outcome.clone().map(|()| CatalogResponse::default()));
            }
        }
        transactions
    }

    async fn grant(&mut self, op: CatalogOp, time: Stamp) -> Result<CatalogResponse, LeaderError> {
        match op {
            CatalogOp::Stamps(wanted) => return self.grant_stamps(wanted, time).await,
            CatalogOp::Change(request, _) | CatalogOp::AcceptClocks(request)
                if !self.is_open(&request)? => {}
            CatalogOp::Change(request, change) => {
                let may_drain = self.voter.state.borrow().catalog.check_drain(&change);
                may_drain.map_err(LeaderError::Refused)?;
                if self.voter.state.borrow().catalog.secrets.is_none() {
                    let [decoys, tokens] = rand::random::<[[u8; 32]; 2]>().map(Secret);
                    self.change(Change::Secrets(Secrets { decoys, tokens }), time).await?;
                }
                self.change(Change::Once(request, change.into()), time).await?;
            }
            CatalogOp::Transitions(_) | CatalogOp::Transaction(_) => {
                unreachable!("those of a batch are made together")
            }
            CatalogOp::AcceptClocks(request) => {
                let catalog = self.voter.state.borrow().catalog.clone();
                let setting =
                    self.timekeeper.accept(&catalog.time).map_err(LeaderError::Refused)?;
                self.set_time(Change::Once(request, Change::SetTime(setting).into())).await?;
            }
            CatalogOp::Window { .. } => unreachable!("a window is planned before it is queued"),
        }
        Ok(CatalogResponse::default())
    }

    fn is_open(&self, request: &trefoil_catalog::Request) -> Result<bool, LeaderError> {
        match self.voter.state.borrow().catalog.requests.fate(request) {
            Fate::Forgotten => Err(LeaderError::Refused(request_is_too_old())),
            fate => Ok(fate == Fate::Open),
        }
    }

    /// The reads come first, so that they need not wait for the writes of their own batch.
    async fn grant_stamps(
        &mut self,
        wanted: StampsWanted,
        time: Stamp,
    ) -> Result<CatalogResponse, LeaderError> {
        metrics::STAMP_REQUESTS.with(["leader"]).inc();
        let total = u32::try_from(wanted.reads.saturating_add(wanted.for_writes()));
        let too_many =
            |_| LeaderError::Refused(ErrorKind::Overloaded.error("too many stamps at once"));
        let total = total.map_err(too_many)?;
        let first_read = self.issue(total, time).await?;
        let first_write = Stamp(first_read.0 + wanted.reads as i64);
        let writes = if wanted.reads > 0 {
            self.watermarks.since(wanted.known)
        } else {
            WatermarkDelta::default()
        };
        self.watermarks.note_writes(first_write, &wanted.writes);
        Ok(CatalogResponse { first_read, first_write, writes })
    }

    async fn change(&mut self, change: Change, time: Stamp) -> Result<(), LeaderError> {
        let stamp = self.issue(1, time).await?;
        self.change_at(stamp, change).await
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.voter.state.borrow().catalog.clone()
    }

    /// Makes a change at the last stamp that has been issued.
    async fn change_at(&mut self, stamp: Stamp, change: Change) -> Result<(), LeaderError> {
        let before = self.catalog();
        let mut trial = Catalog::clone(&before);
        trial.apply(stamp, &change).map_err(LeaderError::Refused)?;
        trial.check_schemas(&before, stamp, &change).map_err(LeaderError::Refused)?;
        trial.check_references(&before, &change).map_err(LeaderError::Refused)?;
        trial.check_temporary_room(&before).map_err(LeaderError::Refused)?;
        super::size::check(&change, &before, &trial, stamp).map_err(LeaderError::Refused)?;
        let last_write = |id| self.recent.last_write(id, &self.watermarks);
        let change = trial.with_fillings(&before, change, last_write);
        self.commit(Command::Change(stamp, change)).await
    }

    async fn issue(&mut self, count: u32, time: Stamp) -> Result<Stamp, LeaderError> {
        loop {
            let state = self.voter.state.borrow().clone();
            // A successor starts above the ceilings of this term, and may already have raised them.
            if self.deposed || state.applied.term != self.term {
                return Err(LeaderError::NotLeader(None));
            }
            if let Some(first) = self.issuer.issue(count, time, state.ceiling) {
                return Ok(first);
            }
            let wait = self.issuer.wait_for_room(count, self.timekeeper.running());
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
            let ceiling = self.issuer.ceiling_for(count, time.max(self.timekeeper.running()));
            // Losing the lead over a ceiling leaves the request itself undone.
            self.commit(Command::Ceiling(ceiling))
                .await
                .map_err(|_| LeaderError::NotLeader(None))?;
        }
    }

    async fn commit(&mut self, command: Command) -> Result<(), LeaderError> {
        let outcome = self.append(command).await;
        self.note_outcome(outcome)
    }

    /// Proposes an entry at once. The future ends when that has been applied, and its outcome must then be noted.
    fn append(&self, command: Command) -> impl Future<Output = Result<(), Failure>> + use<> {
        let (proposal, voter) =
            (self.group.propose(self.term, command.encode()), self.voter.clone());
        async move {
            let index = proposal.await?;
            wait_for(&voter, |state| state.applied.index >= index).await;
            Ok(())
        }
    }

    fn note_outcome(&mut self, outcome: Result<(), Failure>) -> Result<(), LeaderError> {
        self.deposed |= outcome == Err(Failure::Unknown);
        outcome.map_err(|failure| LeaderError::of(failure, &self.group))
    }

    async fn do_chores(&mut self) -> Result<(), LeaderError> {
        self.keep_time().await?;
        let time = self.timekeeper.running();
        if let Some(ceiling) = self.issuer.renewal(time, self.proposed) {
            self.proposed = ceiling;
            // Not waited for: stamps go on under the old ceiling meanwhile.
            drop(self.group.propose(self.term, Command::Ceiling(ceiling).encode()));
        }
        let catalog = self.voter.state.borrow().catalog.clone();
        let status = self.group.status().borrow().clone();
        if catalog.founder.is_some() {
            // A disk that has been written off stops as soon as it hears so, and must get no vote.
            let may_vote = |it: &&_| catalog.is_current(**it) || status.voters.contains(it);
            let voters = catalog.voters.iter().filter(may_vote).copied().collect();
            let revision = catalog.version;
            self.group.steer(self.term, Roster { revision, voters, learners: Vec::new() });
        }
        let has_left =
            |voter: &&_| !status.voters.contains(voter) && !status.learners.contains(voter);
        if let Some(&voter) = catalog.leaving_voters.iter().find(has_left) {
            self.change(Change::Repair(vec![Step::VoterLeft(voter)]), time).await?;
        }
        if catalog.has_anything_to_expire(time) {
            self.change(Change::Expire, time).await?;
        }
        self.mend_schemas().await
    }

    /// It runs before a term's first request, and again as a chore, since nodes of 0.3.0 may undo its work.
    async fn mend_schemas(&mut self) -> Result<(), LeaderError> {
        while let Some(mending) = self.catalog().mending_of_schemas() {
            self.change(mending, self.timekeeper.running()).await?;
        }
        Ok(())
    }
}

async fn wait_for(voter: &Voter, condition: impl FnMut(&State) -> bool) -> State {
    let mut state = voter.state.subscribe();
    state.wait_for(condition).await.expect("the voter holds the sender").clone()
}

/// Stands in for the catalog's leader, and gives every request the stamp zero.
#[cfg(test)]
pub(crate) fn serve_stamps(handlers: &mut Handlers) {
    handlers.serve(&Arc::new(()), |_, CatalogRequest { version, .. }| async move {
        let update = Update::Changes { after: version, base: None, changes: Vec::new() };
        Ok((CatalogResponse::default(), update))
    });
}

#[cfg(test)]
mod tests;
