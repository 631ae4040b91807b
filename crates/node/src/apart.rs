//! What a node does when it meets a later epoch: it gives way, stays apart, or waits for an operator.
//!
//! A later epoch usually means that the cluster has been recovered without this disk. But it may also come
//! from a node that was only cut off, or from copies that were started to rehearse a restore. Giving way to
//! those would end a sound cluster, and serving beside a real restore would answer with old rows. Where the
//! evidence fits both, the epoch is *disputed*: the node keeps its disk and serves nobody.

use std::collections::BTreeMap;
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

/// Asks whether any of these members is part of the answerer's cluster, at another address than this. Such
/// a disk has not missed the recovery: a copy of it took part.
#[derive(Serialize, Deserialize)]
struct HasCopies(Vec<(MemberId, String)>);

impl Call for HasCopies {
    type Reply = bool;
    const NAME: &'static str = "has-copies";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

/// What an address at which a later epoch answers is to this node's cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Member,
    /// That of a node which has been removed or written off, so that its machine was free.
    GivenUp,
    /// Only a list of this node's leads there.
    Listed,
}

#[derive(Clone, Copy, Debug)]
struct Evidence {
    basis: Basis,
    /// Whether it was ordered with a password that this side has replaced.
    is_usurper: bool,
    /// Whether this side has a majority, and has been serving.
    is_serving: bool,
    place: Place,
    /// Whether copies of this side's running nodes took part, elsewhere.
    has_copies: bool,
    /// Whether it answers at the addresses of most voters, so that it runs in the cluster's place.
    has_taken_over: bool,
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
    fn verdict(self) -> Verdict {
        match (self.basis, self.place, self.has_copies) {
            _ if self.is_serving || self.is_usurper => Verdict::Refuse,
            (Basis::Rehearsal, ..) => Verdict::Refuse,
            (Basis::Originals, ..) => Verdict::GiveWay,
            (Basis::Copies, Place::GivenUp, true) => Verdict::Overlook,
            (Basis::Copies, Place::Listed, false) => Verdict::GiveWay,
            (Basis::Copies, _, false) if self.has_taken_over => Verdict::GiveWay,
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
        client: Arc<CatalogClient>,
        (disk, notices): (Arc<Disk>, Arc<Notices>),
        handlers: &mut Handlers,
    ) -> Result<Self> {
        handlers.serve(&client, |client, HasCopies(members)| async move {
            let catalog = client.copy.get();
            members.iter().any(|(member, address)| {
                let entry = catalog.nodes.get(&member.node).filter(|it| it.member == *member);
                entry.is_some_and(|it| it.disk != 0 && it.addresses.peer != *address)
            })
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
        answers.insert(me.address.clone(), Introduction { disputed: Vec::new(), ..me });

        let is_ours = |it: &&Introduction| it.epoch == *own && !it.is_suspended;
        let side = Vec::from_iter(answers.values().filter(is_ours));
        let is_most = |count: usize| count > catalog.voters.len() / 2;
        let voting = catalog.voters.iter().filter(|&&it| side.iter().any(|node| node.member == it));
        let is_serving = is_most(voting.count()) && side.iter().any(|it| it.has_served);
        let later = |address: &String| answers.get(address).filter(|it| it.epoch.follows(own));
        let has_taken_over = is_most(voters.iter().filter_map(later).count());
        let running = HasCopies(side.iter().map(|it| (it.member, it.address.clone())).collect());

        for (address, epoch) in std::mem::take(&mut record.disputed) {
            let answer = answers.get(&address);
            let is_new = new == Some(&*address);
            let is_listed = is_new || discovery.seeds().any(|seed| seed == address);
            let names = [Some(&address), answer.map(|it| &it.address)];
            let place = place_of(catalog, &Vec::from_iter(names.into_iter().flatten()))
                .or(is_listed.then_some(Place::Listed));
            // Silence settles nothing, since a restored node may only be restarting. But a member that is back
            // in its place does, and so does an operator who has taken the address off the list.
            let Some(place) = place.filter(|_| answer.filter(is_ours).is_none()) else { continue };
            let has_copies = match later(&address) {
                Some(_) => peers.call_at(&address, &running).await.ok(),
                None => None,
            };
            let evidence = Evidence {
                basis: epoch.basis_after(own),
                is_usurper: epoch.rests_on_replaced_password(catalog),
                is_serving,
                place,
                has_copies: has_copies.unwrap_or(true),
                has_taken_over,
            };
            match evidence.verdict() {
                Verdict::GiveWay => return Err(superseded_by(&epoch)),
                Verdict::Refuse if !record.refuses(&epoch) => record.refused.push(epoch),
                Verdict::Refuse => {}
                Verdict::Overlook if is_new || has_copies.is_some() => {}
                Verdict::Overlook | Verdict::Dispute => _ = record.disputed.insert(address, epoch),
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
        for (basis, place, has_copies, has_taken_over, expected) in [
            (Originals, Member, true, false, GiveWay),
            (Rehearsal, Member, false, true, Refuse),
            (Copies, Member, false, true, GiveWay),
            (Copies, Listed, false, false, GiveWay),
            (Copies, Member, false, false, Dispute),
            (Copies, Member, true, true, Dispute),
            (Copies, Listed, true, false, Dispute),
            (Copies, GivenUp, false, false, Dispute),
            (Copies, GivenUp, true, false, Overlook),
        ] {
            let (is_serving, is_usurper) = (false, false);
            let it = Evidence { basis, is_usurper, is_serving, place, has_copies, has_taken_over };
            assert_eq!(it.verdict(), expected, "{it:?}");
            assert_eq!(Evidence { is_serving: true, ..it }.verdict(), Refuse);
            assert_eq!(Evidence { is_usurper: true, ..it }.verdict(), Refuse);
        }
    }
}
