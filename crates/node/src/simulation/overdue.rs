//! The one wait that a storm may leave to an operator: a disk was emptied while it was one of a group's two voters,
//! since the third was [overdue](crate::replica::overdue). No saved write may be lost by ending it.
//!
//! And a story of the wait that must not be: survivors are rebooted just after a lost node has become overdue.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::sleep;
use trefoil_log::Status;
use trefoil_model::{MemberId, NodeId, PartitionId};

use super::clients::Clients;
use super::weather::{Setup, any, ms, up_to};
use super::world::World;

/// Set in a process whose seed is to be that story.
const WANTED: &str = "TREFOIL_SIMULATED_OVERDUE";
/// A tick of the log, and a few round trips and fsyncs in fair weather.
const DEMOTION_TAKES: Duration = Duration::from_millis(100);

/// By then every fault has run its course, and a group that can elect a leader has.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(15);

pub fn is_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

pub fn adapt(setup: Setup) -> Setup {
    if is_wanted() { Setup { grace: ms(5000), ..setup } } else { setup }
}

impl World {
    pub async fn reboot_survivors_just_after_the_grace_time(&'static self, clients: Clients) {
        self.insist("the first writes", || clients.write_everywhere()).await;
        // Some groups fall asleep meanwhile.
        sleep(up_to(ms(8000))).await;
        let lost = any(&Vec::from_iter(&self.machines));
        let mut survivors = Vec::from_iter(self.machines.iter().filter(|it| it.id != lost.id));
        lost.crash(&self.checker);
        for node in survivors.iter().filter_map(|machine| machine.node()) {
            while !node.cluster.leaders.peers.is_suspect(lost.id) {
                sleep(ms(1)).await;
            }
        }
        sleep(self.setup.grace + DEMOTION_TAKES).await;
        survivors.shuffle(&mut rand::rng());
        for machine in &survivors[..any(&[1, survivors.len()])] {
            machine.crash(&self.checker);
            machine.reboot();
            machine.start(false);
        }
        self.insist("a write without the lost node", || clients.write_everywhere()).await;
        lost.start(false);
        self.insist("a read of every replica", || clients.read_everywhere()).await;
        self.insist("three ready replicas of everything", || self.says_it_is_safe()).await;
    }

    pub fn note_groups_of_two(&self, wiped: NodeId) {
        for other in self.machines.iter().filter(|it| it.id != wiped) {
            let are_these_two = |voters: &[MemberId]| {
                let votes = |node| voters.iter().any(|voter| voter.node == node);
                voters.len() == 2 && votes(wiped) && votes(other.id)
            };
            let groups = other.log_disk.lock().groups_with_voters(are_these_two);
            self.wiped_of_two.lock().extend(groups);
        }
    }

    pub async fn force_groups_that_lost_one_of_two_voters(&self) -> Option<()> {
        let emptied = MemberId { node: *self.wiped.get()?, incarnation: 0 };
        (self.setup.grace < OPERATORS_PATIENCE).then_some(())?;
        sleep(OPERATORS_PATIENCE).await;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for node in self.machines.iter().filter_map(|machine| machine.node()) {
            let catalog = node.cluster.reporter.voter.group().map(|it| (PartitionId::CATALOG, it));
            for (id, group) in node.cluster.local.groups().into_iter().chain(catalog) {
                let status = group.status().borrow().clone();
                // A recovery never carries on from a replica that is being built, whose move could then not end.
                if status.voters.contains(&node.me) {
                    groups.entry(id).or_default().push((status, group));
                }
            }
        }
        groups.retain(|_, members| !members.iter().any(|(status, _)| status.leading));
        // The emptied disk may have been the only one to know that the demotion had committed.
        let is_stuck = |it: &Status| {
            let mut rolls = [&it.voters].into_iter().chain(&it.next_voters);
            rolls.any(|voters| voters.len() == 2 && voters.contains(&emptied))
        };
        for (id, members) in groups.iter().filter(|all| all.1.iter().any(|(it, _)| is_stuck(it))) {
            assert!(
                self.wiped_of_two.lock().contains(id),
                "group {id} is stuck by a demotion that its other voter saved only after the disk was emptied"
            );
            let (_, foremost) =
                members.iter().max_by_key(|(it, _)| (it.last.term, it.last.index))?;
            foremost.force_alone(0).await.ok()?;
            self.checker.count("groups of two voters that lost one", 1);
        }
        Some(())
    }
}

#[test]
fn survivors_that_are_rebooted_just_after_the_grace_time_do_not_wait_for_the_lost_node() {
    super::endure_some(0..12, |command| _ = command.env(WANTED, "1"), &["writes saved"]);
}
