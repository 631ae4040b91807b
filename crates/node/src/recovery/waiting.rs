//! What a suspended node does until it can go on: it looks for the others, again and again.
//!
//! There are four ways out. A plan has been made with this disk, and it fetches that. The cluster has a
//! majority of every group without it, and it catches up, or else starts afresh because the cluster is
//! in a later epoch. Or enough nodes answer, and it has them recover.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use trefoil_catalog::Catalog;
use trefoil_model::{Error, ErrorKind, Result};

use super::party::Party;
use super::{ELECTION_PATIENCE, FetchCatalog, FetchPlan, Recovery, Stage};
use crate::membership::discovery::{Introduce, Introduction, least_pause};
use crate::membership::suspension::Suspension;
use crate::report::Report;

/// A survey reads every log, so one that led to no plan is not made again at once.
const SURVEY_PAUSE: Duration = Duration::from_secs(1);

/// What a node has learnt while looking for the others.
pub(super) struct Search {
    /// The latest that anyone has.
    pub catalog: Arc<Catalog>,
    /// Whether the node that this disk is a copy of is still running. The cluster around that one is
    /// then left alone, and only the join list says where to look.
    has_original: bool,
}

impl Search {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self { catalog, has_original: false }
    }
}

/// What a suspended node's clients are told.
pub(super) fn refusal(why: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable.error(format!("this node is waiting for a forced recovery: {why}"))
}

/// Whether two nodes may take part in one recovery. Copies that are to be a clone deal only with one another,
/// and with the clone that the others have begun.
fn belong_together(one: &Introduction, other: &Introduction) -> bool {
    let are_strangers = one.epoch.is_stranger_to(&other.epoch);
    match (one.is_cloning, other.is_cloning) {
        (true, false) => are_strangers && other.epoch.follows(&one.epoch),
        (false, true) => belong_together(other, one),
        _ => !are_strangers,
    }
}

impl Recovery {
    /// Ends only if the cluster has gone on without this disk, with one of its nodes.
    pub(super) async fn keep_trying(self: &Arc<Self>) -> Introduce {
        let mut search = Search::new(self.parts.client.copy.get());
        let (mut complete_since, mut said) = (None, None);
        loop {
            let Stage::Suspended(own) = self.stage.borrow().clone() else {
                return std::future::pending().await;
            };
            match self.try_once(own, &mut search, &mut complete_since).await {
                Ok(Some(successor)) => return successor,
                Ok(None) => {}
                Err(obstacle) if said.as_ref() != Some(&obstacle) => {
                    let refusal = Error { hint: obstacle.hint.clone(), ..refusal(&obstacle) };
                    tracing::warn!("{refusal}. {}", refusal.hint.as_deref().unwrap_or_default());
                    self.parts.client.suspend(refusal);
                    said = Some(obstacle);
                }
                Err(_) => {}
            }
            tokio::time::sleep(least_pause(&search.catalog)).await;
        }
    }

    /// Returns a node to give way to, if there is one, and fails with what it is waiting for.
    async fn try_once(
        self: &Arc<Self>,
        own: Suspension,
        search: &mut Search,
        complete_since: &mut Option<Instant>,
    ) -> Result<Option<Introduce>> {
        let was_complete_since = complete_since.take();
        let party = self.gather(search).await?;
        let epoch = self.parts.client.copy.get().epoch.clone();
        let later = || party.nodes.iter().filter(|node| node.epoch.follows(&epoch));
        for node in later().filter(|_| own.is_surveyed) {
            if let Some(plan) = self.ask(node, &FetchPlan(own.ticket)).await?? {
                return self.clone().accept(plan).await.map(|()| None);
            }
        }
        let successor = later().next();
        if (successor.is_some() || !own.is_surveyed) && self.is_spare(&party, &search.catalog).await
        {
            return match successor {
                Some(successor) => Ok(Some(successor.into())),
                None => self.resume().await.map(|()| None),
            };
        }

        party.check_is_enough_for(&search.catalog).map_err(|error| self.explain(error))?;
        let since = *complete_since.insert(was_complete_since.unwrap_or_else(Instant::now));
        let is_due =
            party.nodes.iter().all(|node| node.is_suspended) || since.elapsed() > ELECTION_PATIENCE;
        if is_due && let Err(obstacle) = self.carry_out(party, &search.catalog).await {
            tokio::time::sleep(SURVEY_PAUSE).await;
            return Err(obstacle);
        }
        Ok(None)
    }

    /// Whether each of this node's groups can elect a leader without it. A running node may not be enough: after a
    /// reboot it waits to hear from this one, which cannot answer for a group that its copy is too old to know.
    async fn is_spare(&self, party: &Party, catalog: &Catalog) -> bool {
        if !party.has_leader() {
            return false;
        }
        let report = async |node: &Introduction| {
            Some((node.member.node, self.ask(node, &Report).await.ok()?.memberships))
        };
        let reports: HashMap<_, _> =
            join_all(party.nodes.iter().map(report)).await.into_iter().flatten().collect();
        party.can_spare(self.parts.discovery.peers.me.node, catalog, |node, group| {
            reports.get(&node)?.groups.get(&group)
        })
    }

    /// Adds to the advice about a missing node, if that may only not have been looked for.
    pub(super) fn explain(&self, mut error: Error) -> Error {
        if self.parts.discovery.is_cloning {
            let advice = error.hint.take().unwrap_or_default();
            let more =
                "Each node of a clone must be trusted with --clone, and be on the join list.";
            return error.with_hint(format!("{advice} {more}"));
        }
        error
    }

    /// Finds the nodes that could take part in a recovery, and the latest catalog among them.
    pub(super) async fn gather(&self, search: &mut Search) -> Result<Party> {
        let discovery = &self.parts.discovery;
        let listed = search.catalog.nodes.values().map(|entry| entry.addresses.peer.clone());
        let mut addresses =
            Vec::from_iter(listed.filter(|_| !search.has_original && !discovery.is_cloning));
        addresses.extend(discovery.seeds().chain(discovery.take_hints(|_| true)));
        let answers: Vec<_> = discovery.ask(addresses.into_iter()).collect().await;

        let me = discovery.introduction();
        let mut answers = Vec::from_iter(answers.into_iter().map(|(_, it)| it));
        answers.retain(|other| belong_together(&me, other));
        let is_me = |other: &Introduction| other.member.node == me.member.node;
        let original = answers.iter().find(|other| is_me(other) && !other.is_suspended);
        if let Some(Introduction { address, epoch, .. }) = original.cloned() {
            if !std::mem::replace(&mut search.has_original, true) {
                tracing::warn!("the node that this disk is a copy of is running at {address}");
            }
            answers.retain(|other| other.is_suspended || other.epoch != epoch);
        }
        let party = Party::of(me, answers);
        party.nodes.iter().for_each(|node| discovery.note(node));

        let foremost = party.foremost();
        if (&foremost.epoch, foremost.version) != (&search.catalog.epoch, search.catalog.version) {
            search.catalog = self.ask(foremost, &FetchCatalog).await?;
        }
        Ok(party)
    }
}
