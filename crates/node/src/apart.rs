//! What a node does when it meets a later epoch: it gives way, stays apart, or waits for an operator.
//!
//! A later epoch usually means that the cluster has been recovered without this disk. But it may also come
//! from a node that was only cut off, or from copies that were started to rehearse a restore. Giving way to
//! those would end a sound cluster, and serving beside a real restore would answer with old rows. Where the
//! evidence fits both, the epoch is *disputed*: the node keeps its disk and serves nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Basis, Catalog, Epoch};
use trefoil_model::{Error, ErrorKind, MemberId, NodeId, Result, Severity};

use crate::catalog::client::CatalogClient;
use crate::discovery::{Discovery, Introduction, superseded_by};
use crate::disk::Disk;
use crate::net::call::{Call, Handlers};
use crate::report::Notices;
use crate::threads::blocking;

const FILE: &str = "apart";
const DISPUTED: &str = "recovery_disputed";

/// What a node has decided about the epochs that follow its `own`. It outlasts a restart.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    own: Epoch,
    /// It never gives way to these, nor to any that follow them.
    refused: Vec<Epoch>,
    /// With the address at which each was met.
    disputed: BTreeMap<String, Epoch>,
}

impl Record {
    fn refuses(&self, other: &Epoch) -> bool {
        self.refused.iter().any(|it| other == it || other.follows(it))
    }
}

/// Asks a restored node how it stands to these members, which are running at these addresses.
#[derive(Serialize, Deserialize)]
struct Question(Vec<(MemberId, String)>);

#[derive(Serialize, Deserialize)]
struct Testimony {
    /// Whether one of them is part of its cluster, at another address. Such a disk has not missed the
    /// recovery: a copy of it took part.
    has_copies: bool,
    /// Its join list.
    seeds: Vec<String>,
    /// Those of its cluster's nodes.
    addresses: Vec<String>,
}

impl Call for Question {
    type Reply = Testimony;
    const NAME: &'static str = "question-restored-node";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

impl Testimony {
    /// Whether its join list leads out of its own cluster, to one of these addresses. That of a rehearsal does not.
    fn invites(&self, addresses: &[String]) -> bool {
        let (own, others) = (with_aliases(&self.addresses), with_aliases(addresses));
        let mut seeds = self.seeds.iter().map(|seed| with_aliases(std::slice::from_ref(seed)));
        seeds.any(|names| names.is_disjoint(&own) && !names.is_disjoint(&others))
    }
}

/// Asks a node for its epoch, unless it is waiting for a recovery.
#[derive(Serialize, Deserialize)]
pub(crate) struct WhichEpoch;

impl Call for WhichEpoch {
    type Reply = Option<Epoch>;
    const NAME: &'static str = "which-epoch";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

/// Whether a node with an empty disk must keep out of an `epoch`, given those of `all` its seeds. Its list may
/// lead both to copies and to the cluster that they came from, which may be down.
pub(crate) fn may_be_copies(epoch: &Epoch, all: &[Option<Epoch>], is_any_silent: bool) -> bool {
    let is_original = |it: &Epoch| epoch.follows(it) && epoch.basis_after(it) != Basis::Originals;
    let is_declared = epoch.basis_after(&Epoch::default()) == Basis::Rehearsal;
    all.iter().flatten().any(is_original) || (is_declared && is_any_silent)
}

/// What an address at which a later epoch answers is to this node's cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Member,
    /// That of a node which has been removed or written off, so that its machine was free.
    GivenUp,
    /// Only the join list leads there, beside members. It may be where one of them used to be.
    Listed,
    /// Only the join list leads there, and to no member. So it was written for another cluster than this side.
    Chosen,
}

#[derive(Clone, Copy, Debug)]
struct Evidence {
    basis: Basis,
    /// Whether it was ordered with a password that this side has replaced.
    is_usurper: bool,
    /// Whether this side has a majority, and has been serving.
    is_serving: bool,
    place: Place,
    /// Whether copies of this side's running nodes took part, elsewhere. That is assumed if it does not answer.
    has_copies: bool,
    /// Whether it answers at the addresses of most voters, so that it runs in the cluster's place.
    has_taken_over: bool,
    /// Whether its join list names nodes of this side, so that it expects them to join it.
    invites: bool,
    /// Whether all this side's voters are running.
    is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    GiveWay,
    Refuse,
    /// Carry on, as if it had not been met. It may yet answer at an address that says more.
    Overlook,
    Dispute,
}

impl Evidence {
    /// Adds what the two sides' join lists say. It may have to look up names.
    fn with_lists(
        mut self,
        testimony: Option<Testimony>,
        seeds: &[String],
        mut members: Vec<String>,
        own_address: &str,
    ) -> Self {
        if let Some(testimony) = testimony {
            (self.has_copies, self.invites) = (testimony.has_copies, testimony.invites(&members));
        }
        members.retain(|it| it != own_address);
        if self.place == Place::Listed && with_aliases(seeds).is_disjoint(&with_aliases(&members)) {
            self.place = Place::Chosen;
        }
        self
    }

    fn verdict(self) -> Verdict {
        match (self.basis, self.place, self.has_copies) {
            _ if self.is_serving || self.is_usurper => Verdict::Refuse,
            (Basis::Rehearsal, ..) => Verdict::Refuse,
            (Basis::Originals, ..) => Verdict::GiveWay,
            (Basis::Copies, _, false) if self.has_taken_over => Verdict::GiveWay,
            (Basis::Copies, Place::Chosen, false) => Verdict::GiveWay,
            (Basis::Copies, Place::Member | Place::Listed, false) if self.invites => {
                Verdict::GiveWay
            }
            (Basis::Copies, Place::GivenUp, true) => Verdict::Overlook,
            (Basis::Copies, Place::GivenUp, _) if self.is_whole => Verdict::Overlook,
            (Basis::Copies, Place::Listed, _) if self.is_whole && !self.invites => {
                Verdict::Overlook
            }
            (Basis::Copies, ..) => Verdict::Dispute,
        }
    }
}

pub(crate) struct Apart {
    record: Mutex<Record>,
    /// The epochs that other nodes of this side dispute. This one may have no way to meet them.
    hearsay: Mutex<Vec<(NodeId, Epoch)>>,
    /// Held while the node makes up its mind.
    judging: tokio::sync::Mutex<()>,
    client: Arc<CatalogClient>,
    disk: Arc<Disk>,
    notices: Arc<Notices>,
}

impl Apart {
    pub fn serve(
        (client, seeds): (Arc<CatalogClient>, Vec<String>),
        (disk, notices): (Arc<Disk>, Arc<Notices>),
        handlers: &mut Handlers,
    ) -> Result<Self> {
        handlers.serve(&Arc::new((client.clone(), seeds)), |it, Question(members)| async move {
            let (catalog, seeds) = (it.0.copy.get(), it.1.clone());
            let has_copies = members.iter().any(|(member, address)| {
                let entry = catalog.nodes.get(&member.node).filter(|it| it.member == *member);
                entry.is_some_and(|it| it.disk != 0 && it.addresses.peer != *address)
            });
            Testimony { has_copies, seeds, addresses: addresses_of_members(&catalog) }
        });
        handlers.serve(&client, |client, WhichEpoch| async move {
            (!client.is_suspended()).then(|| client.copy.get().epoch.clone())
        });
        let own = client.copy.get().epoch.clone();
        let saved = disk.load::<Record>(FILE)?.filter(|it| it.own == own);
        let record = Mutex::new(saved.unwrap_or(Record { own, ..Record::default() }));
        let (hearsay, judging) = Default::default();
        let apart = Self { record, hearsay, judging, client, disk, notices };
        if !apart.client.is_suspended() {
            apart.enforce();
        }
        Ok(apart)
    }

    /// The epochs that this node has met itself, and disputes.
    pub fn disputed(&self) -> Vec<Epoch> {
        self.record.lock().disputed.values().cloned().collect()
    }

    pub fn is_waiting(&self) -> bool {
        !self.record.lock().disputed.is_empty() || !self.hearsay.lock().is_empty()
    }

    /// Whether a recovery of this side must leave out the nodes of the `other` epoch.
    pub fn keeps_from(&self, other: &Epoch) -> bool {
        let mut disputed = self.disputed();
        disputed.extend(self.hearsay.lock().iter().map(|(_, epoch)| epoch.clone()));
        self.record.lock().refuses(other)
            || disputed.iter().any(|it| other == it || other.follows(it))
    }

    /// Judges a later epoch that has been `met` at an address, and those that are disputed. Fails if this node
    /// must give way.
    pub async fn judge(
        &self,
        discovery: &Discovery,
        met: Option<(&str, NodeId, &Epoch)>,
    ) -> Result<()> {
        let _turn = self.judging.lock().await;
        let (catalog, before) = (self.client.copy.get(), self.record.lock().clone());
        let news = met.filter(|(.., epoch)| !before.refuses(epoch));
        let mut is_apart = news.is_none();
        if news.is_some() || met.is_none() {
            if let Some((_, node, epoch)) = news
                && !discovery.introduction().has_served
                && !self.is_waiting()
            {
                // Asking around may take seconds, in which the old rows must not be served. If this call
                // is dropped meanwhile, the hearsay makes the next round of discovery finish it.
                self.hearsay.lock().push((node, epoch.clone()));
                let asking = "this node has met a later epoch, and is asking the others about it";
                self.client.withhold(Some(ErrorKind::Unavailable.error(asking)));
            }
            let mut record = before.clone();
            record.disputed.extend(news.map(|(address, _, epoch)| (address.into(), epoch.clone())));
            self.review(discovery, &catalog, &mut record, news.map(|it| it.0)).await?;
            is_apart = news.is_some_and(|(address, ..)| !record.disputed.contains_key(address));
            if record != before {
                *self.record.lock() = record.clone();
                let disk = self.disk.clone();
                if let Err(error) = blocking(move || disk.save(FILE, &record)).await {
                    tracing::warn!("cannot save that this node stays apart: {error}");
                }
            }
            self.enforce();
        }
        if let Some((_, node, epoch)) = met.filter(|_| is_apart) {
            let mut message = describe_rival(node, epoch, &catalog.epoch);
            if epoch.rests_on_replaced_password(&catalog) {
                message +=
                    "; that node was recovered with a password that had been replaced on this side";
            }
            if self.notices.post(FILE, Severity::Unhealthy.problem("recovered_apart", &message)) {
                tracing::error!("{message}");
            }
        }
        Ok(())
    }

    /// Notes that no later epoch answers any more.
    pub fn note_silence(&self) {
        self.notices.withdraw(FILE);
    }

    /// Leaves in `record` only the disputes that the evidence does not settle. One may be `new`.
    async fn review(
        &self,
        discovery: &Discovery,
        catalog: &Catalog,
        record: &mut Record,
        new: Option<&str>,
    ) -> Result<()> {
        let (peers, own) = (&discovery.peers, &catalog.epoch);
        let voters =
            Vec::from_iter(catalog.voters.iter().filter_map(|it| peers.address_of(it.node)));
        let addresses = voters.iter().chain(record.disputed.keys()).cloned();
        let mut answers: BTreeMap<_, _> = discovery.ask(addresses).collect().await;
        let me = discovery.introduction();
        let own_address = me.address.clone();
        answers.insert(me.address.clone(), Introduction { disputed: Vec::new(), ..me });

        let is_ours = |it: &&Introduction| it.epoch == *own && !it.is_suspended;
        let side = Vec::from_iter(answers.values().filter(is_ours));
        let is_most = |count: usize| count > catalog.voters.len() / 2;
        let voting = catalog.voters.iter().filter(|&&it| side.iter().any(|node| node.member == it));
        let voting = voting.count();
        let is_serving = is_most(voting) && side.iter().any(|it| it.has_served);
        let later = |address: &String| answers.get(address).filter(|it| it.epoch.follows(own));
        let has_taken_over = is_most(voters.iter().filter_map(later).count());
        let running = Question(side.iter().map(|it| (it.member, it.address.clone())).collect());

        for (address, epoch) in std::mem::take(&mut record.disputed) {
            let answer = answers.get(&address);
            let is_new = new == Some(&*address);
            let is_listed = is_new || discovery.seeds().any(|seed| seed == address);
            let names = [Some(&address), answer.map(|it| &it.address)];
            let place = place_of(catalog, &Vec::from_iter(names.into_iter().flatten()))
                .or(is_listed.then_some(Place::Listed));
            // Silence settles little, since a restored node may only be restarting. But a member that is back
            // in its place does, and so does an operator who has taken the address off the list.
            let Some(place) = place.filter(|_| answer.filter(is_ours).is_none()) else { continue };
            let mut evidence = Evidence {
                basis: epoch.basis_after(own),
                is_usurper: epoch.rests_on_replaced_password(catalog),
                is_serving,
                place,
                has_copies: true,
                has_taken_over,
                invites: false,
                is_whole: voting == catalog.voters.len(),
            };
            if matches!(evidence.verdict(), Verdict::Overlook | Verdict::Dispute) {
                let testimony = match later(&address) {
                    None => None,
                    Some(_) => peers.call_at(&address, &running).await.ok(),
                };
                let (seeds, mut members) = (discovery.seeds(), addresses_of_members(catalog));
                let (seeds, me) = (Vec::from_iter(seeds), own_address.clone());
                members.extend(side.iter().map(|it| it.address.clone()));
                evidence =
                    blocking(move || evidence.with_lists(testimony, &seeds, members, &me)).await;
            }
            match evidence.verdict() {
                Verdict::GiveWay => return Err(superseded_by(&epoch)),
                Verdict::Refuse if !record.refuses(&epoch) => record.refused.push(epoch),
                Verdict::Refuse | Verdict::Overlook => {}
                Verdict::Dispute => _ = record.disputed.insert(address, epoch),
            }
        }
        let heard =
            side.iter().flat_map(|it| it.disputed.iter().map(|epoch| (it.member.node, epoch)));
        let heard = heard.filter(|(_, epoch)| !is_serving && !record.refuses(epoch));
        *self.hearsay.lock() = heard.map(|(node, epoch)| (node, epoch.clone())).collect();
        Ok(())
    }

    /// Has the node refuse its clients for as long as an epoch is disputed.
    fn enforce(&self) {
        let refusal = self.refusal();
        match &refusal {
            Some(Error { message, hint, .. }) => {
                let message = format!("{message}. {}", hint.as_deref().unwrap_or_default());
                if self.notices.post(DISPUTED, Severity::Unhealthy.problem(DISPUTED, &message)) {
                    tracing::error!("{message}");
                }
            }
            None => self.notices.withdraw(DISPUTED),
        }
        self.client.withhold(refusal);
    }

    fn refusal(&self) -> Option<Error> {
        let disputed = self.record.lock().disputed.clone();
        let (who, address, epoch) = match disputed.into_iter().next() {
            Some((address, epoch)) => ("it".into(), address, epoch),
            None => {
                let (node, epoch) = self.hearsay.lock().first().cloned()?;
                (format!("node {node}"), "one of the cluster's addresses".into(), epoch)
            }
        };
        let message = format!(
            "this node is waiting for an operator: {who} has met {epoch}, which was restored from \
             copies, at {address}, and cannot tell whether that has replaced this cluster"
        );
        Some(ErrorKind::Unavailable.error(message).with_hint(
            "If it has, empty this node's disk. If it is a rehearsal, stop the copies and start the \
             real node at that address, or name that node in `trefoil recover --lost` here, or take \
             the address off the join list if it is no member's.",
        ))
    }
}

fn addresses_of_members(catalog: &Catalog) -> Vec<String> {
    catalog.nodes.values().filter(|it| it.disk != 0).map(|it| it.addresses.peer.clone()).collect()
}

/// These addresses, and all that their names stand for.
pub(crate) fn with_aliases(addresses: &[String]) -> BTreeSet<String> {
    let resolved = addresses.iter().flat_map(|it| it.to_socket_addrs().into_iter().flatten());
    resolved.map(|it| it.to_string()).chain(addresses.iter().cloned()).collect()
}

/// What the catalog knows of a node that has these addresses.
fn place_of(catalog: &Catalog, names: &[&String]) -> Option<Place> {
    let mut entries = catalog.nodes.values().filter(|it| names.contains(&&it.addresses.peer));
    match entries.next() {
        Some(entry) if entry.disk != 0 => Some(Place::Member),
        Some(_) => Some(Place::GivenUp),
        None => {
            let mut former = catalog.removed_addresses.values();
            former.any(|it| names.contains(&it)).then_some(Place::GivenUp)
        }
    }
}

/// Both sides may have acknowledged writes, so neither gives way to the other by itself.
pub(crate) fn describe_rival(node: NodeId, epoch: &Epoch, own: &Epoch) -> String {
    format!(
        "node {node} is in {epoch} and this node in {own}, which come from separate recoveries or have \
         both been serving, and stay apart; empty the disks on the side that is to be given up"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_neither_gives_way_nor_serves_where_a_restore_may_be_real_or_a_rehearsal() {
        use {Basis::*, Place::*, Verdict::*};
        for (basis, place, signs, expected) in [
            (Originals, Member, "copies", GiveWay),
            (Rehearsal, Member, "taken over, invites", Refuse),
            (Copies, Member, "taken over", GiveWay),
            (Copies, Member, "invites", GiveWay),
            (Copies, Member, "", Dispute),
            (Copies, Member, "copies, taken over, invites", Dispute),
            (Copies, Member, "copies, whole", Dispute),
            (Copies, Chosen, "", GiveWay),
            (Copies, Chosen, "copies, whole", Dispute),
            (Copies, Listed, "invites", GiveWay),
            (Copies, Listed, "", Dispute),
            (Copies, Listed, "copies", Dispute),
            (Copies, Listed, "copies, invites, whole", Dispute),
            (Copies, Listed, "whole", Overlook),
            (Copies, GivenUp, "invites", Dispute),
            (Copies, GivenUp, "copies", Overlook),
            (Copies, GivenUp, "whole", Overlook),
        ] {
            let it = Evidence {
                basis,
                is_usurper: false,
                is_serving: false,
                place,
                has_copies: signs.contains("copies"),
                has_taken_over: signs.contains("taken over"),
                invites: signs.contains("invites"),
                is_whole: signs.contains("whole"),
            };
            assert_eq!(it.verdict(), expected, "{it:?}");
            assert_eq!(Evidence { is_serving: true, ..it }.verdict(), Refuse);
            assert_eq!(Evidence { is_usurper: true, ..it }.verdict(), Refuse);
        }
    }
}
