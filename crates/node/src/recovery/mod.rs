//! Forced recovery: carrying on from whatever disks are left, at an operator's word.
//!
//! The word is either `trefoil recover --trust-disk`, for a disk that was restored from a copy, or
//! `trefoil recover --lost`, for nodes that will never return. If the catalog still has a leader and
//! only some [partitions] are stuck, those are revived while the cluster runs. In every other case the
//! catalog itself may have gone back, and the cluster enters a new [`Epoch`](trefoil_catalog::Epoch):
//!
//! 1. The nodes that answer form a [party]. It must have every node that has not been removed, except
//!    those that the operator has named and a minority whose disks are empty.
//! 2. Its coordinator has each node suspend its log and [survey] what it holds.
//! 3. From these it makes one [plan], and saves it. That is the moment at which the recovery happens.
//! 4. Each node saves the plan, restarts, and [adopts](adopt) it before it does anything else.
//!
//! A suspended node stays so through restarts, and [keeps trying](waiting) to get there. So a recovery
//! that is cut short is taken up again. Restarting leaves no cache, connection or request from before.

mod adopt;
mod fillings;
mod partitions;
mod party;
mod permit;
mod plan;
mod sides;
mod survey;
mod transactions;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use trefoil_catalog::{Applicant, Basis, Catalog, Change};
use trefoil_log::Log;
use trefoil_model::{Error, ErrorKind, MemberId, NodeId, PartitionId, Result};

pub(crate) use self::adopt::prepare;
use self::party::{Losses, Party};
pub use self::permit::RecoveryPermit;
use self::plan::Plan;
use self::survey::Holdings;
use crate::catalog::client::CatalogClient;
use crate::catalog::voter::Voter;
use crate::disk::Disk;
use crate::membership::discovery::{Discovery, Introduction};
use crate::membership::rejoin;
use crate::membership::suspension::{PLAN, SUSPENSION, Suspension};
use crate::net::call::{Call, Handlers};
use crate::replica::local::LocalReplicas;
use crate::runtime::threads::{blocking, finish};

/// How the line of a recovery's outcome begins that gives the cluster's new id.
pub const NEW_ID: &str = "the cluster's new id is ";
/// How long nodes that are not suspended are given to elect leaders, before they are stopped too.
const ELECTION_PATIENCE: Duration = Duration::from_secs(5);
/// Lets the plan reach the other nodes, and the answer reach the operator.
const RESTART_AFTER: Duration = Duration::from_millis(500);

impl Suspension {
    /// What the node's clients are told until it knows more.
    pub fn refusal(self) -> Error {
        waiting::refusal("it is looking for the other nodes")
    }
}

/// Whom a call by address is meant for. One that arrives late must not begin a second recovery.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Addressee {
    member: MemberId,
    epoch: u64,
    /// A copy may advertise the address of its original, which must not be stopped in its place.
    is_suspended: bool,
}

impl From<&Introduction> for Addressee {
    fn from(node: &Introduction) -> Self {
        Self { member: node.member, epoch: node.epoch.id(), is_suspended: node.is_suspended }
    }
}

/// Has a party's coordinator carry out a recovery.
#[derive(Serialize, Deserialize)]
struct Coordinate(Addressee, Party);

impl Call for Coordinate {
    /// What it did, in words.
    type Reply = Result<Vec<String>>;
    const NAME: &'static str = "coordinate-recovery";
    const TIMEOUT: Duration = Duration::from_secs(600);
}

/// Suspends a node, and asks what it holds.
#[derive(Serialize, Deserialize)]
struct Survey(Addressee);

impl Call for Survey {
    type Reply = Result<Holdings>;
    const NAME: &'static str = "survey-disk";
    const TIMEOUT: Duration = Duration::from_secs(300);
}

/// Gives a node the plan.
#[derive(Serialize, Deserialize)]
struct Adopt(Arc<Plan>);

impl Call for Adopt {
    type Reply = Result<()>;
    const NAME: &'static str = "adopt-plan";
}

/// Asks for the last plan that a node saved, if this ticket is in it.
#[derive(Serialize, Deserialize)]
struct FetchPlan(u64);

impl Call for FetchPlan {
    type Reply = Result<Option<Arc<Plan>>>;
    const NAME: &'static str = "fetch-plan";
}

#[derive(Serialize, Deserialize)]
struct FetchCatalog;

impl Call for FetchCatalog {
    type Reply = Arc<Catalog>;
    const NAME: &'static str = "fetch-catalog";
}

/// The parts of a node that a recovery works with.
pub(crate) struct Parts {
    pub disk: Arc<Disk>,
    pub log: Arc<Log>,
    pub client: Arc<CatalogClient>,
    pub voter: Arc<Voter>,
    pub local: Arc<LocalReplicas>,
    pub discovery: Arc<Discovery>,
    /// What this node tells the catalog about itself.
    pub applicant: Applicant,
}

/// This node's side of forced recoveries.
pub(crate) struct Recovery {
    parts: Parts,
    stage: watch::Sender<Stage>,
    /// Held while the stage changes, which takes an fsync.
    changing: Mutex<()>,
    /// Held while this node coordinates.
    coordinating: Mutex<()>,
}

#[derive(Clone)]
enum Stage {
    Running,
    Suspended(Suspension),
    /// Nothing more happens in this process. With the plan, unless the node goes on without one.
    Restarting(Option<Arc<Plan>>),
}

impl Recovery {
    /// `suspension` is what [`prepare`] returned.
    pub fn serve(
        parts: Parts,
        suspension: Option<Suspension>,
        handlers: &mut Handlers,
    ) -> Arc<Self> {
        partitions::serve(&parts.local, handlers);
        let stage = watch::Sender::new(suspension.map_or(Stage::Running, Stage::Suspended));
        let (changing, coordinating) = Default::default();
        let recovery = Arc::new(Self { parts, stage, changing, coordinating });
        // Those that change the disk run to their end, even if the caller goes away.
        handlers.serve(&recovery, |it, Coordinate(to, party)| {
            finish(tokio::spawn(it.coordinate(to, party)))
        });
        handlers.serve(&recovery, |it, Survey(to)| finish(tokio::spawn(it.survey(to))));
        handlers.serve(&recovery, |it, Adopt(plan)| finish(tokio::spawn(it.accept(plan))));
        handlers.serve(&recovery, |it, FetchCatalog| async move { it.parts.client.copy.get() });
        handlers.serve(&recovery, |it, FetchPlan(ticket)| async move {
            let plan: Option<Plan> = blocking(move || it.parts.disk.load(PLAN)).await?;
            Ok(plan.filter(|plan| plan.tickets.contains(&ticket)).map(Arc::new))
        });
        recovery
    }

    /// Ends only with the reason for the node to start over.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let (mut stage, Parts { disk, discovery, .. }) = (self.stage.subscribe(), &self.parts);
        let give_way = |successor| Err(rejoin::give_way(disk, discovery.peers.cluster, successor));
        tokio::select! {
            biased;
            _ = stage.wait_for(|now| !matches!(now, Stage::Running)) => {}
            successor = discovery.until_replaced() => return give_way(successor),
        }
        tokio::select! {
            biased;
            _ = stage.wait_for(|now| matches!(now, Stage::Restarting(_))) => {}
            successor = self.keep_trying() => return give_way(successor),
        }
        tokio::time::sleep(RESTART_AFTER).await;
        Err(ErrorKind::Restart.error(match &*stage.borrow() {
            Stage::Restarting(Some(plan)) => format!("entering {}", plan.catalog.epoch),
            _ => "the other nodes have all that this disk may have forgotten".into(),
        }))
    }

    /// Fails unless a recovery may be ordered here by a user whose password no majority has confirmed.
    pub fn check_is_permitted(&self) -> Result<()> {
        let Parts { disk, client, .. } = &self.parts;
        permit::check(disk, &client.copy.get(), client.peers().tls.is_some())
    }

    /// `trefoil recover --lost`. Returns what it did, in words.
    pub async fn without(
        self: &Arc<Self>,
        lost: &[NodeId],
        emptied: &[PartitionId],
    ) -> Result<Vec<String>> {
        let Parts { client, discovery, .. } = &self.parts;
        let mut search = waiting::Search::new(client.copy.get());
        // The first rounds may only tell of more nodes, or of their new addresses.
        for _ in 0..1 + usize::from(discovery.is_cloning) {
            self.gather(&mut search).await?;
        }
        let losses = Losses { nodes: lost.to_vec(), partitions: emptied.to_vec() };
        let party = self.gather(&mut search).await?;
        let party = party.without(losses, &search.catalog)?;
        let is_enough = party.check_is_enough_for(&search.catalog);
        let has_leader =
            async || timeout(ELECTION_PATIENCE, client.stamp()).await.is_ok_and(|it| it.is_ok());
        if !party.nodes.iter().any(|node| node.is_suspended) && has_leader().await {
            let (mut done, stuck) =
                partitions::recover(client, &discovery.peers, &party, is_enough.is_ok()).await?;
            let Some(stuck) = stuck.first() else {
                done.extend(self.give_up_fillings(emptied).await?);
                return Ok(done);
            };
            if let Err(error) = is_enough {
                let (stuck, done) = (stuck.describe(), done.len());
                return Err(error
                    .context(format!("{done} partitions carry on, but {stuck} needs all nodes")));
            }
        } else {
            is_enough.map_err(|error| self.explain(error))?;
        }
        self.carry_out(party, &search.catalog).await
    }

    /// Gives up what an earlier restore has left any of these partitions short of, and says so.
    async fn give_up_fillings(&self, named: &[PartitionId]) -> Result<Vec<String>> {
        let catalog = self.parts.client.copy.get();
        let mut short =
            Vec::from_iter(catalog.tables.values().flat_map(|it| it.short_partitions()));
        short.retain(|id| named.contains(id));
        if !short.is_empty() {
            self.parts.client.change(Change::GiveUpFillings(short.clone())).await?;
        }
        Ok(short
            .iter()
            .map(|id| format!("partition {id} answers with the rows that it has"))
            .collect())
    }

    async fn carry_out(&self, party: Party, catalog: &Catalog) -> Result<Vec<String>> {
        party.check_is_enough_for(catalog)?;
        let coordinator = party.coordinator(catalog).clone();
        self.ask(&coordinator, &Coordinate((&coordinator).into(), party)).await?
    }

    async fn ask<C: Call>(&self, node: &Introduction, call: &C) -> Result<C::Reply> {
        let peers = &self.parts.discovery.peers;
        Ok(match node.address == self.parts.applicant.addresses.peer {
            true => peers.call(peers.me.node, call).await?,
            false => peers.call_at(&node.address, call).await?,
        })
    }

    fn check_is_for_me(&self, to: Addressee) -> Result<()> {
        let member = self.parts.discovery.peers.me;
        let (client, is_suspended) = (&self.parts.client, to.is_suspended);
        if to == (Addressee { member, epoch: client.copy.get().epoch.id(), is_suspended })
            && (!is_suspended || client.is_suspended())
        {
            return Ok(());
        }
        Err(ErrorKind::Unavailable.error(format!("node {} has changed meanwhile", to.member.node)))
    }

    async fn coordinate(self: Arc<Self>, to: Addressee, party: Party) -> Result<Vec<String>> {
        self.check_is_for_me(to)?;
        let _turn = self.coordinating.lock().await;
        if let Stage::Restarting(Some(plan)) = &*self.stage.borrow() {
            return Ok(plan.summary.clone());
        }
        let survey = async |node: &Introduction| self.ask(node, &Survey(node.into())).await?;
        let holdings = try_join_all(party.nodes.iter().map(survey)).await?;
        party.check_is_enough_for(plan::latest_catalog(&holdings))?;
        let id = rand::random();
        let losses = party.losses.clone();
        let mut plan = blocking(move || Plan::make(&holdings, &losses, id)).await?;
        let cluster = plan.catalog.epoch.cluster_id(self.parts.discovery.peers.first_id);
        plan.summary.push(format!("{NEW_ID}{cluster}"));
        let plan = Arc::new(plan);
        self.clone().accept(plan.clone()).await?;
        plan.summary.iter().for_each(|line| tracing::warn!("forced recovery: {line}"));

        // Whoever misses this fetches the plan later.
        let (recovery, adopt) = (self.clone(), Adopt(plan.clone()));
        tokio::spawn(async move {
            join_all(party.nodes.iter().map(|node| recovery.ask(node, &adopt))).await;
        });
        Ok(plan.summary.clone())
    }

    async fn survey(self: Arc<Self>, to: Addressee) -> Result<Holdings> {
        self.check_is_for_me(to)?;
        let _turn = self.changing.lock().await;
        let stage = self.stage.borrow().clone();
        let (ticket, basis) = match stage {
            Stage::Running => (rand::random(), Basis::Originals),
            Stage::Suspended(suspension) => (suspension.ticket, suspension.basis),
            Stage::Restarting(_) => {
                let restarting = format!("node {} is about to restart", to.member.node);
                return Err(ErrorKind::Unavailable.error(restarting));
            }
        };
        let (disk, suspension) =
            (self.parts.disk.clone(), Suspension { ticket, is_surveyed: true, basis });
        blocking(move || disk.save(SUSPENSION, &suspension)).await?;
        // One that was waiting already goes on telling its clients for what.
        if !self.parts.client.is_suspended() {
            self.parts.client.suspend(waiting::refusal("it is under way"));
        }
        self.stage.send_replace(Stage::Suspended(suspension));
        survey::take(&self.parts, suspension).await
    }

    /// Saves a plan that this disk was surveyed for, and has the node restart.
    async fn accept(self: Arc<Self>, plan: Arc<Plan>) -> Result<()> {
        let _turn = self.changing.lock().await;
        let stage = self.stage.borrow().clone();
        if !matches!(stage, Stage::Suspended(own) if plan.tickets.contains(&own.ticket)) {
            return Err(ErrorKind::Unavailable.error("another recovery has come in between"));
        }
        let (disk, saved) = (self.parts.disk.clone(), plan.clone());
        blocking(move || disk.save(PLAN, &saved)).await?;
        self.stage.send_replace(Stage::Restarting(Some(plan)));
        Ok(())
    }

    /// Has a restored node start as it does after a reboot, unless a plan may be counting on it.
    async fn resume(&self) -> Result<()> {
        let _turn = self.changing.lock().await;
        if matches!(*self.stage.borrow(), Stage::Suspended(own) if !own.is_surveyed) {
            let disk = self.parts.disk.clone();
            blocking(move || disk.forget(SUSPENSION)).await?;
            self.stage.send_replace(Stage::Restarting(None));
        }
        Ok(())
    }
}
