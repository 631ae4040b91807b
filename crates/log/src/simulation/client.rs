//! Callers, who propose and fence, and tell the checker what came of it.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::sync::oneshot::{self, error::TryRecvError};
use trefoil_model::{Fence, LogIndex, LogPosition, PartitionId, Result, Term};

use super::GROWING;
use super::checker::{Before, ProposalId};
use super::node::{NODES, member};
use super::weather::Sabotage;
use super::world::World;
use crate::budget::{Budget, Reply};
use crate::driver::Input;
use crate::lead::Request;
use crate::{Failure, Roster};

/// A request that has not been answered.
pub enum Call {
    Propose(PartitionId, Term, ProposalId, oneshot::Receiver<Result<LogIndex, Failure>>),
    Fence(PartitionId, Before, oneshot::Receiver<Result<Fence, Failure>>),
}

impl World {
    /// Calls on a member that claims to lead, or at times on one that does not.
    pub fn client(&mut self) {
        let anyone = self.rng.random_bool(0.1);
        let awake = self.nodes.iter().enumerate().filter(|(_, node)| node.paused_until <= self.now);
        let members = awake.flat_map(|(me, node)| {
            node.replicas
                .iter()
                .filter_map(move |(group, replica)| Some((me, *group, replica.status()?)))
        });
        let Some((node, group, status)) =
            members.filter(|(.., status)| anyone || status.leading).choose(&mut self.rng)
        else {
            return;
        };
        if self.steward.as_ref().is_some_and(|steward| steward.quiet.contains(&group)) {
            return;
        }
        if self.steward.is_none() && group == GROWING && self.rng.random_bool(0.2) {
            let newcomer = member(self.rng.random_range(0..NODES));
            // Once the storm is over, all must end up voting, so all are asked for.
            let everyone = if self.weather.fault_gap.is_none() { 0..NODES } else { 0..0 };
            let known = status.voters.iter().chain(&status.learners).copied();
            let voters = BTreeSet::from_iter(known.chain(everyone.map(member)).chain([newcomer]));
            let roster =
                Roster { revision: 0, voters: Vec::from_iter(voters), learners: Vec::new() };
            self.input(node, Input::Steer(group, status.term, roster));
        }
        for _ in 0..self.rng.random_range(1..=2) {
            let permit = Budget::new(1).take(0).unwrap();
            let request = if self.rng.random() {
                let (id, (reply, outcome)) = (self.next_proposal, Reply::new(permit));
                self.next_proposal += 1;
                self.calls.push(Call::Propose(group, status.term, id, outcome));
                Request::Propose(id.to_le_bytes().to_vec().into(), reply)
            } else {
                let (reply, outcome) = Reply::new(permit);
                let before = Before {
                    committed: self.checker.last_committed(group),
                    next_proposal: self.next_proposal,
                };
                self.calls.push(Call::Fence(group, before, outcome));
                Request::Fence(reply)
            };
            self.input(node, Input::Request(group, status.term, request));
        }
    }

    pub fn collect_answers(&mut self) -> Result<()> {
        let is_careless = self.weather.sabotage == Some(Sabotage::CallUnknownRefused);
        let checker = &mut self.checker;
        for mut call in std::mem::take(&mut self.calls) {
            match &mut call {
                Call::Propose(group, term, id, outcome) => match outcome.try_recv() {
                    Err(TryRecvError::Empty) => self.calls.push(call),
                    Ok(Ok(index)) => {
                        checker.tally.acknowledged += 1;
                        checker.committed(*group, LogPosition { index, term: *term }, Some(*id))?;
                    }
                    Ok(Err(Failure::Unknown)) | Err(_) if !is_careless => {
                        checker.tally.unknown += 1
                    }
                    _ => checker.refused(*id),
                },
                Call::Fence(group, before, outcome) => match outcome.try_recv() {
                    Err(TryRecvError::Empty) => self.calls.push(call),
                    Ok(Ok(fence)) => checker.fenced(*group, *before, fence),
                    _ => {}
                },
            }
        }
        Ok(())
    }
}
