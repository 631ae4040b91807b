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
//! Introductions are the only thing that passes between epochs, and each tells both nodes the other's. A node
//! that hears of one which [replaces](Epoch::replaces) its own *gives way*: it stops serving at once, and
//! [retires](super::rejoin) its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};
use trefoil_catalog::{Applicant, Catalog, Epoch};
use trefoil_model::{Error, ErrorKind, MemberId, NodeId};

use crate::catalog::client::{CatalogClient, Past};
use crate::catalog::copy::{Update, Whole};
use crate::catalog::voter::Voter;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const IDLE_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// In a large cluster, all nodes may be looking for the same few voters.
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// How many silent nodes are looked for at a time. The catalog's voters come first.
const MOST_SOUGHT: usize = 16;
const MOST_HINTS: usize = 4096;

/// Tells whoever is at an address who is calling, and asks the same.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Introduce {
    pub node: NodeId,
    pub address: String,
    pub epoch: Epoch,
}

impl From<&Introduction> for Introduce {
    fn from(it: &Introduction) -> Self {
        Self { node: it.member.node, address: it.address.clone(), epoch: it.epoch.clone() }
    }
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
    /// Whether it waits as a copy that an operator has trusted for a clone.
    pub is_cloning: bool,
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
    pub is_cloning: bool,
    /// A node of an epoch that has replaced this one.
    successor: SetOnce<Introduce>,
}

impl Discovery {
    pub fn serve(
        config: &crate::Config,
        peers: Arc<Peers>,
        client: Arc<CatalogClient>,
        voter: Arc<Voter>,
        is_cloning: bool,
        handlers: &mut Handlers,
    ) -> Arc<Self> {
        let (address, seeds) = (config.advertise.peer.clone(), config.join.clone());
        let (found, hints, hinted, successor) = Default::default();
        let discovery = Arc::new(Self {
            peers,
            client,
            voter,
            address,
            seeds,
            found,
            hints,
            hinted,
            is_cloning,
            successor,
        });
        handlers.serve(&discovery, |discovery, caller: Introduce| async move {
            discovery.gives_way_to(&caller);
            discovery.note_hint(caller.node, caller.address);
            discovery.introduction()
        });
        handlers.serve(&discovery, |discovery, CopyCatalog(epoch, voters)| async move {
            let catalog = discovery.client.copy.get();
            (catalog.epoch == epoch && catalog.voters != voters).then(|| catalog.into())
        });
        discovery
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
            is_cloning: self.is_cloning,
            applicants: self.client.applicants(),
            hints: hints.into_iter().collect(),
        }
    }

    /// Gives way if the `other` node's epoch replaces this one, and says whether it does. A node that waits for a
    /// recovery serves nobody, and may be about to enter that epoch.
    pub fn gives_way_to(&self, other: &Introduce) -> bool {
        let gives_way =
            other.epoch.replaces(&self.client.copy.get().epoch) && !self.client.is_suspended();
        if gives_way {
            let replaced = superseded_by(&other.epoch).message;
            self.client.withhold(Some(ErrorKind::Unavailable.error(replaced)));
            let _ = self.successor.set(other.clone());
        }
        gives_way
    }

    fn own_call(&self) -> Introduce {
        // What is to become a clone has nothing to tell the cluster that it came from.
        let epoch =
            if self.is_cloning { Epoch::default() } else { self.client.copy.get().epoch.clone() };
        Introduce { node: self.peers.me.node, address: self.address.clone(), epoch }
    }

    /// Whether the join list has more than this node, under whichever name.
    pub async fn has_other_seeds(&self) -> bool {
        let [only] = &self.seeds[..] else { return self.seeds.len() > 1 };
        let answer = self.peers.call_at(only, &self.own_call()).await;
        *only != self.address && !answer.is_ok_and(|it| it.address == self.address)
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
            let answer = self.peers.call_at(&address, &self.own_call()).await.ok()?;
            if !answer.is_cloning {
                self.gives_way_to(&(&answer).into());
            }
            (answer.address != self.address).then_some((address, answer))
        };
        FuturesUnordered::from_iter(addresses.into_iter().map(ask)).filter_map(std::future::ready)
    }

    /// Keeps looking for nodes, until it meets one whose epoch has replaced this one.
    pub async fn until_replaced(&self) -> Introduce {
        tokio::select! {
            biased;
            successor = self.successor.wait() => successor.clone(),
            never = self.keep_looking() => match never {},
            never = self.keep_calling_the_replaced() => match never {},
        }
    }

    /// Old machines may know none of the addresses of the cluster that has replaced theirs, and may run the previous release.
    async fn keep_calling_the_replaced(&self) -> Infallible {
        let mut catalog = self.client.copy.get();
        while !catalog.former_addresses.is_empty() {
            let is_vacant = |it: &&String| {
                catalog.nodes.values().all(|node| node.disk == 0 || node.addresses.peer != **it)
            };
            if is_voter(&catalog, self.peers.me.node) {
                let vacant = catalog.former_addresses.iter().filter(is_vacant);
                let tell = async |address: &String| {
                    let answer = self.peers.call_release_at(address, &self.own_call(), true).await;
                    answer.is_ok_and(|it| !it.is_cloning && self.gives_way_to(&(&it).into()))
                };
                join_all(Vec::from_iter(vacant.map(tell))).await;
            }
            tokio::time::sleep(IDLE_PAUSE).await;
            catalog = self.client.copy.get();
        }
        std::future::pending().await
    }

    /// Looks for every node when it starts, and later for the silent ones.
    async fn keep_looking(&self) -> Infallible {
        let (mut pause, mut sought) = (SHORTEST_PAUSE, None);
        loop {
            let catalog = self.client.copy.get();
            let mut silent = match sought {
                None => catalog.nodes.keys().copied().collect(),
                Some(_) => self.peers.suspects(),
            };
            silent.sort_by_key(|&node| (!is_voter(&catalog, node), node));
            silent.truncate(MOST_SOUGHT);
            self.look_for(&silent, &catalog).await;
            let longest = if silent.is_empty() { IDLE_PAUSE } else { LONGEST_PAUSE };
            let is_as_before = sought.as_ref() == Some(&silent);
            pause = if is_as_before { (pause * 2).min(longest) } else { SHORTEST_PAUSE };
            sought = Some(silent);
            tokio::time::sleep(least_pause(&catalog)).await;
            let _ = tokio::time::timeout(pause - SHORTEST_PAUSE, self.hinted.notified()).await;
        }
    }

    async fn look_for(&self, nodes: &[NodeId], catalog: &Catalog) {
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
        let mut answers = self.ask(expected.into_iter().chain(hinted));
        while let Some((address, answer)) = answers.next().await {
            // A copy of a node's disk may have been started elsewhere, and must not replace it.
            if answer.epoch == catalog.epoch && !answer.is_suspended {
                self.note(&answer);
                if self.peers.is_suspect(answer.member.node) {
                    self.peers.relocate(answer.member, &answer.address);
                }
                if is_orphan && answer.version > catalog.version {
                    is_orphan = !self.copy_catalog(&address, catalog).await;
                }
            }
        }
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

pub(crate) fn superseded_by(epoch: &Epoch) -> Error {
    ErrorKind::StaleDisk
        .error(format!("the cluster has been recovered without this disk, and is in {epoch}"))
}
