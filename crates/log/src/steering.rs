//! Moves a group towards a roster, one safe change at a time.
//!
//! Every member comes and goes as a learner. On the way in, that lets it catch up before anything
//! depends on it. On the way out, the entry that drops it shows that a majority knows it no longer
//! votes: had it deleted its log any sooner, they might wait for its vote for ever.
//!
//! A successor is promoted before the voter that it replaces is demoted, so a group never falls to two
//! voters. One that is silent may come back, and it can then make up for a disk that was lost meanwhile.
//! In between the two share one vote, as a [`Swap`]. Nothing else changes until that has ended.
//! Of five voters, one that is silent is demoted at once, since that leaves enough. One that answers is
//! not demoted while it is what lets the group lose another.
//!
//! The exception is a voter that is *overdue*: its node has been silent for the grace time. It is made a learner
//! until it has caught up again. The other two then hold every write, so no [survey](crate::doubt) needs it.

use serde::{Deserialize, Serialize};
use trefoil_model::MemberId;

use crate::membership::{Membership, Swap};

/// A group has no fewer voters than this on its way to a roster, unless the roster has.
const FEWEST_VOTERS: usize = 3;

/// Who should be in a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Orders rosters: one that is older than the group's membership is ignored.
    pub revision: u64,
    /// Who should vote. A roster without voters is ignored.
    pub voters: Vec<MemberId>,
    /// Who should only receive the log.
    pub learners: Vec<MemberId>,
}

/// What a leader knows of a member, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Presence {
    Overdue,
    Silent,
    /// It cannot be counted on, but it is too early to give up on it.
    Unsure,
    Answering,
    CaughtUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Add(MemberId),
    Promote(MemberId),
    /// Promotes the new member. Demoting the old one ends it.
    Swap(Swap),
    Demote(MemberId),
    Drop(MemberId),
    HandOver,
}

impl Step {
    pub fn changes_voters(self) -> bool {
        matches!(self, Self::Promote(_) | Self::Swap(_) | Self::Demote(_))
    }
}

impl Roster {
    pub(crate) fn members(&self) -> impl Iterator<Item = &MemberId> {
        self.voters.iter().chain(&self.learners)
    }

    /// The next step for the leader `me`, if one is needed and can be taken now.
    pub(crate) fn next_step(
        &self,
        now: &Membership,
        me: MemberId,
        presence: impl Fn(MemberId) -> Presence,
    ) -> Option<Step> {
        if self.revision < now.revision || self.voters.is_empty() {
            return None;
        }
        let unwanted = || now.voters.iter().copied().filter(|voter| !self.voters.contains(voter));
        let may_shrink = now.voters.len() > self.voters.len().min(FEWEST_VOTERS);
        let gone = unwanted().filter(|voter| may_shrink && presence(*voter) <= Presence::Silent);
        let overdue = (now.voters.iter().copied())
            .filter(|voter| now.voters.len() > 2 && presence(*voter) == Presence::Overdue);
        let strays = now.learners.iter().filter(|it| !self.members().any(|wanted| wanted == *it));
        let absent = self.members().filter(|wanted| !now.members().any(|it| it == *wanted));
        let ready = (now.learners.iter().copied())
            .filter(|it| self.voters.contains(it) && presence(*it) == Presence::CaughtUp);
        let lacking = self.voters.iter().filter(|wanted| !now.voters.contains(wanted)).count();
        let all_vote = lacking == 0;
        // An even number of voters loses nothing by one more. And of several, it is not known who replaces whom.
        let count = now.voters.len();
        let may_swap =
            count >= FEWEST_VOTERS && count % 2 == 1 && (lacking, unwanted().count()) == (1, 1);
        let replaced = unwanted().find(|_| may_swap);
        let promotion =
            |new| replaced.map_or(Step::Promote(new), |old| Step::Swap(Swap { old, new }));
        let abdication = (all_vote && !self.voters.contains(&me)).then_some(Step::HandOver);
        // How many more of these voters can fall silent, if a majority of them answers.
        let margin = |membership: &Membership| {
            let margins = membership.electorates().map(|voters| {
                let answering = voters.clone().filter(|it| presence(*it) >= Presence::Answering);
                answering.count().checked_sub(voters.count() / 2 + 1)
            });
            margins.min().flatten()
        };
        let margin_after = |step| margin(&self.take(step, now));
        let can_be_spared = |voter: &MemberId| {
            self.voters.len() < FEWEST_VOTERS
                || margin_after(Step::Demote(*voter)) >= margin(now).min(Some(1))
        };
        let relieved = unwanted().filter(|_| all_vote).filter(can_be_spared);

        let keeps_a_majority = |step: &Step| margin_after(*step).is_some();
        // Whoever can commit during a swap can do so after it. So it always ends, even if it is no longer wanted.
        if let Some(Swap { old, .. }) = now.swap {
            let is_settled = old == me && absent.count() == 0;
            let end = abdication.filter(|_| is_settled).unwrap_or(Step::Demote(old));
            return Some(end).filter(keeps_a_majority);
        }
        (gone.map(Step::Demote))
            .chain(strays.copied().map(Step::Drop))
            .chain(absent.copied().map(Step::Add))
            .chain(ready.map(promotion))
            .chain(overdue.map(Step::Demote))
            .chain(abdication)
            .chain(relieved.map(Step::Demote))
            .find(keeps_a_majority)
    }

    /// The membership after `step`.
    pub(crate) fn take(&self, step: Step, now: &Membership) -> Membership {
        let mut next = Membership { revision: self.revision, ..now.clone() };
        match step {
            Step::Add(member) => next.learners.push(member),
            Step::Drop(member) => next.learners.retain(|learner| *learner != member),
            Step::Promote(member) => {
                next.learners.retain(|learner| *learner != member);
                next.voters.push(member);
            }
            Step::Swap(swap) => {
                next = Membership { swap: Some(swap), ..self.take(Step::Promote(swap.new), now) };
            }
            Step::Demote(member) => next = next.demoting(member),
            Step::HandOver => {}
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::{member_id, raft_id};

    /// All the steps that member 1 takes as leader. Each digit is a member.
    fn steps(voters: &str, wanted: &str, silent: &str, lagging: &str, revision: u64) -> String {
        let members = |digits: &str| -> Vec<_> {
            digits.bytes().map(|digit| member_id(u64::from(digit - b'0'))).collect()
        };
        let presence = |member| match member {
            _ if members(silent).contains(&member) => Presence::Silent,
            _ if members(lagging).contains(&member) => Presence::Answering,
            _ => Presence::CaughtUp,
        };
        let roster = Roster { revision, voters: members(wanted), learners: Vec::new() };
        let mut now = Membership { revision: 5, ..Membership::founded_by(&members(voters)) };
        let mut story = Vec::new();
        while let Some(step) = roster.next_step(&now, member_id(1), presence) {
            let (verb, member) = match step {
                Step::Add(member) => ("add", member),
                Step::Promote(member) => ("promote", member),
                Step::Swap(swap) => ("swap in", swap.new),
                Step::Demote(member) => ("demote", member),
                Step::Drop(member) => ("drop", member),
                Step::HandOver => return story.join(", ") + ", hand over",
            };
            story.push(format!("{verb} {}", raft_id(member)));
            now = roster.take(step, &now);
        }
        story.join(", ")
    }

    #[test]
    fn an_overdue_voter_is_a_learner_until_it_has_caught_up_and_two_voters_remain() {
        let [me, second, third] = [1, 2, 3].map(member_id);
        let roster = Roster { revision: 0, voters: vec![me, second, third], learners: Vec::new() };
        let step =
            |now: &Membership, those: &[MemberId], are| {
                roster.next_step(now, me, |it| {
                    if those.contains(&it) { are } else { Presence::CaughtUp }
                })
            };
        let three = Membership::founded_by(&roster.voters);
        assert_eq!(step(&three, &[third], Presence::Overdue), Some(Step::Demote(third)));
        assert_eq!(step(&three, &[second, third], Presence::Overdue), None);
        let two = roster.take(Step::Demote(third), &three);
        assert_eq!(step(&two, &[second, third], Presence::Overdue), None);
        assert_eq!(step(&two, &[third], Presence::Answering), None);
        assert_eq!(step(&two, &[third], Presence::CaughtUp), Some(Step::Promote(third)));
    }

    /// Members 3 and 4 share a zone.
    #[test]
    fn a_group_can_lose_any_zone_at_every_step_of_a_move() {
        let [a, b, old, new] = [1, 2, 3, 4].map(member_id);
        let roster = Roster { revision: 0, voters: vec![a, b, new], learners: Vec::new() };
        let mut now = Membership::founded_by(&[a, b, old]);
        while let Some(step) = roster.next_step(&now, a, |_| Presence::CaughtUp) {
            now = roster.take(step, &now);
            for zone in [&[a][..], &[b], &[old, new]] {
                assert!(now.has_majority(|voter| !zone.contains(&voter)), "{now:?} needs {zone:?}");
            }
        }
        assert_eq!(now, Membership::founded_by(&roster.voters));
    }

    /// Any other change could leave two majorities that do not meet.
    #[test]
    fn a_swap_ends_before_anything_else_changes_whatever_is_wanted_by_then() {
        let all @ [a, b, old, new, _] = [1, 2, 3, 4, 5].map(member_id);
        let swap = Some(Swap { old, new });
        let now = Membership { swap, ..Membership::founded_by(&[a, b, old, new]) };
        for (wanted, me, overdue) in (1..32).flat_map(|it| [(it, a, b), (it, old, a), (it, b, new)])
        {
            let voters = (0..5).filter(|at| wanted >> at & 1 == 1).map(|at| all[at]).collect();
            let roster = Roster { revision: 0, voters, learners: Vec::new() };
            let presence = |it| if it == overdue { Presence::Overdue } else { Presence::CaughtUp };
            let step = roster.next_step(&now, me, presence).unwrap();
            assert!(step == Step::Demote(old) || (step, me) == (Step::HandOver, old), "{step:?}");
        }
    }

    #[test]
    fn a_group_moves_in_the_order_that_risks_least() {
        let cases = [
            ("123", "123", "3", "", ""),
            ("1", "123", "", "", "add 2, add 3, promote 2, promote 3"),
            ("123", "124", "", "", "add 4, swap in 4, demote 3, drop 3"),
            ("123", "124", "3", "", "add 4, swap in 4, demote 3, drop 3"),
            ("12345", "12346", "5", "", "demote 5, drop 5, add 6, promote 6"),
            ("12345", "1234", "", "", "demote 5, drop 5"),
            ("12345", "1234", "4", "", ""),
            ("12345", "123", "4", "", "demote 4, drop 4, demote 5, drop 5"),
            ("123", "124", "", "4", "add 4"),
            ("123", "124", "4", "", "add 4"),
            ("123", "234", "", "", "add 4, swap in 4, hand over"),
            ("12345", "12346", "", "", "add 6, swap in 6, demote 5, drop 5"),
            ("123", "12", "2", "", ""),
            ("123", "1", "3", "", "demote 3, drop 3, demote 2, drop 2"),
            ("123", "145", "3", "45", "add 4, add 5"),
            ("123", "", "", "", ""),
        ];
        for (voters, wanted, silent, lagging, expected) in cases {
            assert_eq!(steps(voters, wanted, silent, lagging, 5), expected, "{voters} to {wanted}");
            assert_eq!(steps(voters, wanted, silent, lagging, 4), "", "an old roster");
        }
    }
}
