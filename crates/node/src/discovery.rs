//! Finding nodes that are not where the catalog says, or are not in this node's epoch.
//!
//! A node that moves tells the catalog its new address. That needs a leader, and so fails when most
//! voters have moved at once. So while some peer is silent, a node *introduces* itself at the addresses
//! where that peer might be: the catalog's, those on its join list, and those that it has been told
//! of. Whoever answers says who it is. Only that is believed, so nodes that have exchanged their
//! addresses are not mistaken for each other. The catalog is put right once it has a leader again.
//!
//! The voters may also all have been replaced while a node was away. If no majority of those that it knows
//! answers, it copies the catalog of any node that has a later one with other voters.
//!
//! Introductions are the only thing that passes between epochs. They are how a node that has missed
//! a forced recovery learns that its disk is out of date. But a node whose own side has a majority, and has
//! been serving, does not give way: the recovery was then made on a node that was only cut off, or on copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use trefoil_catalog::{Applicant, Catalog, Epoch};
use trefoil_model::{Error, ErrorKind, MemberId, NodeId, Result, Severity};

use crate::catalog::client::{CatalogClient, Past};
use crate::catalog::copy::{Update, Whole};
use crate::catalog::voter::Voter;
use crate::disk::Disk;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::report::Notices;
use crate::threads::blocking;

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const IDLE_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// In a large cluster, all nodes may be looking for the same few voters.
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// How many silent nodes are looked for at a time. The catalog's voters come first.
const MOST_SOUGHT: usize = 16;
const MOST_HINTS: usize = 4096;
/// The small file with an epoch of this node's, and a later one that it has refused to give way to.
const APART: &str = "apart";

/// The later epoch that a node which is in `own` has refused to give way to, if any.
pub(crate) fn refused_epoch(disk: &Disk, own: &Epoch) -> Result<Option<Epoch>> {
    let apart: Option<(Epoch, Epoch)> = disk.load(APART)?;
    Ok(apart.filter(|(then, _)| then == own).map(|(_, refused)| refused))
}

/// Tells whoever is at an address who is calling, and asks the same.
#[derive(Serialize, Deserialize)]
struct Introduce {
    node: NodeId,
    address: String,
}

impl Call for Introduce {
    type Reply = Introduction;
    const NAME: &'static str = "introduce";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

/// Asks for a catalog of this epoch, if it has other voters than these.
#[derive(Serialize, Deserialize)]
struct CopyCatalog(Epoch, Vec<MemberId>);

impl Call for CopyCatalog {
    type Reply = Option<Whole>;
    const NAME: &'static str = "copy-catalog-with-other-voters";
}

/// Asks whether any of these members is part of the answerer's cluster, at another address than this, while
/// the epoch with this id may still go on.
#[derive(Serialize, Deserialize)]
struct HasCopies(u64, Vec<(MemberId, String)>);

impl Call for HasCopies {
    type Reply = bool;
    const NAME: &'static str = "has-copies";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

/// Whether the `other` node, which answers at an address from a later epoch, is one of a set of copies. Nothing
/// if it has ceased to answer.
///
/// It is if a member that is `running` in this epoch has a place in that one too, at another address. Such a
/// disk has not missed the recovery: a copy of it took part. But a recovery that had an original disk too was
/// real. It also is if the node has been removed from this cluster, and only a join list still leads there.
pub(crate) async fn is_rehearsal(
    peers: &Arc<Peers>,
    catalog: &Catalog,
    (other, address): (MemberId, &str),
    running: Vec<(MemberId, String)>,
) -> Option<bool> {
    let is_listed = catalog.nodes.values().any(|entry| entry.addresses.peer == address);
    if other == peers.me || (!is_listed && catalog.is_removed(other.node)) {
        return Some(true);
    }
    peers.call_at(address, &HasCopies(catalog.epoch.id(), running)).await.ok()
}

/// What a node says about itself to any node of its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub member: MemberId,
    /// The peer address that it advertises.
    pub address: String,
    pub epoch: Epoch,
    /// The version of its copy of the catalog.
    pub version: u64,
    pub leads_catalog: bool,
    /// Whether it is waiting for a [forced recovery](crate::recovery).
    pub is_suspended: bool,
    /// Whether this process has looked for a later epoch, found none, and heard from a leader of its own.
    pub has_served: bool,
    /// The nodes with unknown disks that have just asked it for admission.
    pub applicants: Vec<(Applicant, Past)>,
    /// Where it has found other nodes, and where it expects the catalog's voters.
    pub hints: Vec<(NodeId, String)>,
}

pub(crate) struct Discovery {
    pub peers: Arc<Peers>,
    client: Arc<CatalogClient>,
    voter: Arc<Voter>,
    address: String,
    seeds: Vec<String>,
    /// Where each node last answered.
    found: Mutex<BTreeMap<NodeId, String>>,
    /// Where nodes are said to be. Each hint is tried once.
    hints: Mutex<BTreeSet<(NodeId, String)>>,
    hinted: Notify,
    has_looked: AtomicBool,
    /// What the file [`APART`] says.
    apart: Mutex<Option<(Epoch, Epoch)>>,
    disk: Arc<Disk>,
    notices: Arc<Notices>,
}

impl Discovery {
    pub fn serve(
        config: &crate::Config,
        peers: Arc<Peers>,
        client: Arc<CatalogClient>,
        voter: Arc<Voter>,
        (disk, notices): (Arc<Disk>, Arc<Notices>),
        handlers: &mut Handlers,
    ) -> Result<Arc<Self>> {
        let (address, seeds) = (config.advertise.peer.clone(), config.join.clone());
        let (found, hints, hinted, has_looked) = Default::default();
        let apart = Mutex::new(disk.load(APART)?);
        let discovery = Arc::new(Self {
            peers,
            client,
            voter,
            address,
            seeds,
            found,
            hints,
            hinted,
            has_looked,
            apart,
            disk,
            notices,
        });
        handlers.serve(&discovery, |discovery, Introduce { node, address }| async move {
            discovery.note_hint(node, address);
            discovery.introduction()
        });
        handlers.serve(&discovery, |discovery, CopyCatalog(epoch, voters)| async move {
            let catalog = discovery.client.copy.get();
            (catalog.epoch == epoch && catalog.voters != voters).then(|| catalog.into())
        });
        handlers.serve(&discovery, |discovery, HasCopies(epoch, members)| async move {
            let catalog = discovery.client.copy.get();
            let has_moved = |(member, address): &(MemberId, String)| {
                let entry = catalog.nodes.get(&member.node).filter(|it| it.member == *member);
                entry.is_some_and(|it| it.disk != 0 && it.addresses.peer != *address)
            };
            !catalog.ended_epochs.contains(&epoch) && members.iter().any(has_moved)
        });
        Ok(discovery)
    }

    pub fn introduction(&self) -> Introduction {
        let catalog = self.client.copy.get();
        let voters = catalog.voters.iter().filter_map(|voter| catalog.nodes.get(&voter.node));
        // The catalog of a restored node may be that of a running cluster, which other copies must not find.
        let is_suspended = self.client.is_suspended();
        let voters = voters.filter(|_| !is_suspended);
        let mut hints: BTreeMap<_, _> =
            voters.map(|entry| (entry.member.node, entry.addresses.peer.clone())).collect();
        hints.extend(self.found.lock().clone());
        Introduction {
            member: self.peers.me,
            address: self.address.clone(),
            epoch: catalog.epoch.clone(),
            version: catalog.version,
            leads_catalog: self.voter.role().1,
            is_suspended,
            has_served: self.has_looked.load(Relaxed)
                && self.client.copy.settled().borrow().is_some(),
            applicants: self.client.applicants(),
            hints: hints.into_iter().collect(),
        }
    }

    fn note_hint(&self, node: NodeId, address: String) {
        let is_news = self.client.is_suspended()
            || self.peers.address_of(node).is_none_or(|known| known != address);
        let mut hints = self.hints.lock();
        if is_news && hints.len() < MOST_HINTS && hints.insert((node, address)) {
            self.hinted.notify_one();
        }
    }

    /// Keeps what a node has said about where it and others are.
    pub fn note(&self, answer: &Introduction) {
        self.found.lock().insert(answer.member.node, answer.address.clone());
        answer.hints.iter().for_each(|(node, address)| self.note_hint(*node, address.clone()));
    }

    pub fn seeds(&self) -> impl Iterator<Item = String> {
        self.seeds.clone().into_iter()
    }

    /// The addresses, other than the catalog's, at which these nodes may be.
    pub fn take_hints(&self, is_sought: impl Fn(NodeId) -> bool) -> Vec<String> {
        let hints = std::mem::take(&mut *self.hints.lock());
        let all = hints.into_iter().chain(self.found.lock().clone());
        all.filter(|&(node, _)| is_sought(node)).map(|(_, address)| address).collect()
    }

    /// Introduces this node at each address, and yields the answers with where each came from.
    pub fn ask(
        &self,
        addresses: impl Iterator<Item = String>,
    ) -> impl Stream<Item = (String, Introduction)> {
        let addresses: BTreeSet<String> =
            addresses.filter(|address| !address.is_empty() && *address != self.address).collect();
        let ask = |address: String| async move {
            let call = Introduce { node: self.peers.me.node, address: self.address.clone() };
            let answer = self.peers.call_at(&address, &call).await.ok()?;
            (answer.address != self.address).then_some((address, answer))
        };
        FuturesUnordered::from_iter(addresses.into_iter().map(ask)).filter_map(std::future::ready)
    }

    /// Looks for every node when it starts, and later for the silent ones. Fails once the cluster
    /// turns out to have been recovered without this node.
    pub async fn keep_looking(&self) -> Error {
        let (mut pause, mut sought) = (SHORTEST_PAUSE, None);
        let mut rivals = BTreeSet::new();
        loop {
            let catalog = self.client.copy.get();
            let mut silent = match sought {
                None => catalog.nodes.keys().copied().collect(),
                Some(_) => self.peers.suspects(),
            };
            silent.sort_by_key(|&node| (!is_voter(&catalog, node), node));
            silent.truncate(MOST_SOUGHT);
            if let Err(superseded) = self.look_for(&silent, &catalog, &mut rivals).await {
                return superseded;
            }
            self.has_looked.store(true, Relaxed);
            let longest = if silent.is_empty() { IDLE_PAUSE } else { LONGEST_PAUSE };
            let is_as_before = sought.as_ref() == Some(&silent);
            pause = if is_as_before { (pause * 2).min(longest) } else { SHORTEST_PAUSE };
            sought = Some(silent);
            tokio::time::sleep(least_pause(&catalog)).await;
            let _ = tokio::time::timeout(pause - SHORTEST_PAUSE, self.hinted.notified()).await;
        }
    }

    async fn look_for(
        &self,
        nodes: &[NodeId],
        catalog: &Catalog,
        rivals: &mut BTreeSet<u64>,
    ) -> Result<()> {
        let mut is_orphan = self.knows_too_few_voters(catalog);
        let mut hinted = self.take_hints(|node| is_orphan || nodes.contains(&node));
        if is_orphan {
            let others = catalog.nodes.values().map(|entry| entry.addresses.peer.clone());
            hinted.extend(others.choose_multiple(&mut rand::rng(), MOST_SOUGHT));
        }
        let entries = nodes.iter().filter_map(|node| catalog.nodes.get(node));
        let mut expected: Vec<_> = entries.map(|entry| entry.addresses.peer.clone()).collect();
        if nodes.iter().any(|&node| is_voter(catalog, node)) {
            expected.extend(self.seeds());
        }
        let mut answers = self.ask(expected.iter().cloned().chain(hinted));
        let mut is_split = false;
        while let Some((address, answer)) = answers.next().await {
            let Introduction { member: MemberId { node, .. }, epoch, .. } = &answer;
            if *epoch == catalog.epoch {
                // A copy of a node's disk may have been started elsewhere, and must not replace it.
                if !answer.is_suspended {
                    self.note(&answer);
                    if self.peers.is_suspect(*node) {
                        self.peers.relocate(answer.member, &answer.address);
                    }
                    if is_orphan && answer.version > catalog.version {
                        is_orphan = !self.copy_catalog(&address, catalog).await;
                    }
                }
            } else if epoch.follows(&catalog.epoch) {
                // Nor may a cluster that was restored from such copies end the one that they are of.
                if expected.contains(&address) {
                    self.give_way_or_stay_apart((&answer, &address), catalog).await?;
                    is_split = true;
                }
            } else if !catalog.epoch.follows(epoch) && rivals.insert(epoch.id()) {
                tracing::error!("{}", describe_rival(&answer, &catalog.epoch));
            }
        }
        if !is_split {
            self.notices.withdraw(APART);
        }
        Ok(())
    }

    /// Whether this node has refused to give way to an epoch, or to one that led to it.
    pub fn stays_apart_from(&self, other: &Epoch) -> bool {
        self.apart.lock().as_ref().is_some_and(|(own, refused)| {
            *own == self.client.copy.get().epoch && (other == refused || other.follows(refused))
        })
    }

    /// Fails if this node must give way to one that is in a later epoch. A refusal is saved, so that it
    /// outlasts an election or a restart.
    async fn give_way_or_stay_apart(
        &self,
        (other, address): (&Introduction, &str),
        catalog: &Catalog,
    ) -> Result<()> {
        let mut message = describe_rival(other, &catalog.epoch);
        let is_usurper = other.epoch.rests_on_replaced_password(catalog);
        if is_usurper {
            message +=
                "; that node was recovered with a password that had been replaced on this side";
        }
        if !self.stays_apart_from(&other.epoch) {
            let voters = catalog.voters.iter().filter_map(|it| self.peers.address_of(it.node));
            let mut side: Vec<_> = self.ask(voters).map(|(_, answer)| answer).collect().await;
            side.push(self.introduction());
            side.retain(|it| it.epoch == catalog.epoch && !it.is_suspended);
            let voting =
                catalog.voters.iter().filter(|&&voter| side.iter().any(|it| it.member == voter));
            let has_served =
                voting.count() > catalog.voters.len() / 2 && side.iter().any(|it| it.has_served);
            if !has_served && !is_usurper {
                let running = side.into_iter().map(|it| (it.member, it.address)).collect();
                match is_rehearsal(&self.peers, catalog, (other.member, address), running).await {
                    Some(true) => {}
                    Some(false) => return Err(superseded_by(other)),
                    None => return Ok(()),
                }
            }
            tracing::error!("{message}");
            let (disk, apart) = (self.disk.clone(), (catalog.epoch.clone(), other.epoch.clone()));
            *self.apart.lock() = Some(apart.clone());
            if let Err(error) = blocking(move || disk.save(APART, &apart)).await {
                tracing::warn!("cannot save that this node stays apart: {error}");
            }
        }
        self.notices.post(APART, Severity::Unhealthy.problem("recovered_apart", message));
        Ok(())
    }

    fn knows_too_few_voters(&self, catalog: &Catalog) -> bool {
        let silent =
            catalog.voters.iter().filter(|voter| self.peers.is_suspect(voter.node)).count();
        silent > 0 && 2 * silent >= catalog.voters.len()
    }

    async fn copy_catalog(&self, address: &str, own: &Catalog) -> bool {
        let call = CopyCatalog(own.epoch.clone(), own.voters.clone());
        let whole = self.peers.call_at(address, &call).await.ok().flatten();
        let whole = whole.filter(|_| !self.client.is_suspended());
        whole.map(|whole| self.client.copy.accept(Update::Whole(whole))).is_some()
    }
}

pub(crate) fn least_pause(catalog: &Catalog) -> Duration {
    SHORTEST_PAUSE.max(PAUSE_PER_NODE * catalog.nodes.len() as u32)
}

fn is_voter(catalog: &Catalog, node: NodeId) -> bool {
    catalog.voters.iter().chain(&catalog.leaving_voters).any(|voter| voter.node == node)
}

pub(crate) fn superseded_by(Introduction { member, epoch, .. }: &Introduction) -> Error {
    let node = member.node;
    ErrorKind::StaleDisk.error(format!(
        "the cluster has been recovered without this disk: node {node} is in {epoch}"
    ))
}

/// Both sides may have acknowledged writes, so neither gives way to the other by itself.
fn describe_rival(Introduction { member, epoch, .. }: &Introduction, own: &Epoch) -> String {
    format!(
        "node {} is in {epoch} and this node in {own}, which come from separate recoveries or have both \
         been serving, and stay apart; empty the disks on the side that is to be given up",
        member.node
    )
}
