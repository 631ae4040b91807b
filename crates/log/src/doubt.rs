//! How a member that has started earns its vote back.
//!
//! A disk that went back in time looks just like an honest one. So at every start, the member may have
//! acknowledged entries that it no longer holds, and cast votes that it does not remember, some of
//! them still on their way. A newcomer that bears the name of a removed member is in the same place.
//! So it starts out *silent*: it takes no entries, and answers no heartbeat, fence or vote. It looks
//! for a *floor*, a place in the log that covers all it can have promised, in two ways at once.
//!
//! **A leader vouches.** The member answers heartbeats with a number drawn for this start. The
//! leader appends an empty entry, and names it as the floor once it has committed. Since the member
//! was silent, a majority holds that entry without it, and all before it. A campaign that the member
//! voted in began before that entry existed, so this majority will never support it.
//!
//! **A survey**, when there is no leader. Voters report their term and their log, and so many must
//! answer that every majority has an honest member among them. A campaign needs pre-votes from a
//! majority that has reached the term before, so the member cannot have voted more than one term
//! above the highest reported. It moves the voters to the term after that, which ends every campaign
//! and every lead that it may have supported, and asks again. The most advanced log is the floor.
//!
//! With a floor the member takes entries again, and helps to elect only candidates whose log reaches
//! the floor, as it would have if it remembered. Once its own log does, the doubt is over. It needs no
//! leader for that, since it fetches the most advanced log from whoever reported it. If nothing comes
//! of either, the disk that held the floor may have lost it since, and it surveys again.
//!
//! **A [mark](crate::mark) or a [receipt](crate::receipt)** is wrong only if the whole machine went back.
//! It spares the member no question, but bounds each wait: once a voter has had [`SILENCE_TICKS`] to report,
//! or to hand over its entries, a majority will do without it. And the member asks only once, and has
//! a leader confirm its lead in place of the entry, which with three voters is as good. But it never does
//! without an entry that it knows to be committed.
//!
//! A voter whose disk is known to be gone will never report. But it is then the one bad disk, so a
//! majority is enough. A member whose own files [may be a copy](crate::Options::may_be_a_copy) waits for it all the same.
//!
//! A survey does not notice a second old or empty disk, and a sole voter has nobody to survey. Both are left
//! to what [peers remember](crate::lineage).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_model::{LogIndex, LogPosition, MemberId, PartitionId, Term};

use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::lapse::Lapse;
use crate::membership::Membership;

/// After this long without a leader, a survey asks less often, or one that has ended starts again.
const PATIENCE_TICKS: usize = 10 * ELECTION_TICKS;
/// How long a member that has its mark waits for a voter.
pub(crate) const SILENCE_TICKS: usize = 3 * ELECTION_TICKS;

/// Which groups a node doubts. It is saved with the log, so a restart settles no open doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reboots {
    /// Goes up at each start that could not show that the disk was current.
    pub count: u64,
    /// The count at the last of them that no [receipt](crate::receipt) has excused since.
    pub doubted: u64,
    /// Groups above this were created after the last of them.
    pub bound: Option<PartitionId>,
}

impl Reboots {
    /// The step is `random`, so that the count tells this reboot from any that the disk has forgotten.
    pub fn one_more(self, random: u32) -> Self {
        let count = self.count + 1 + u64::from(random);
        Self { count, doubted: count, bound: None }
    }

    /// Doubts only what was doubted `then`. The count stays, since groups may have been cleared at it.
    pub fn excused_since(self, then: Self) -> Self {
        Self { count: self.count, doubted: then.doubted, bound: then.bound.or(self.bound) }
    }

    /// Whether a group is in doubt, given the count at which it was last cleared.
    pub fn doubts(&self, group: PartitionId, cleared: u64) -> bool {
        cleared < self.doubted && self.bound.is_none_or(|bound| group <= bound)
    }
}

/// Whether a log that ends at `last` is at least as advanced as one that ends at `floor`.
pub(crate) fn reaches(last: LogPosition, floor: LogPosition) -> bool {
    (last.term, last.index) >= (floor.term, floor.index)
}

/// What a member's disk holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: LogPosition,
    pub committed: LogPosition,
    pub membership: Membership,
    /// The changes that are in its log and not in effect, unless it has skipped part of the log.
    pub changes: Option<Vec<Membership>>,
    /// If nothing speaks for its disk, the [count](Reboots::doubted) of the reboot that lost its mark.
    pub doubted_reboot: Option<u64>,
}

/// How many of so many voters must report. With an even number that is one more than its own
/// majorities call for, since a leader may still count by the membership before.
fn enough(voters: usize) -> usize {
    voters.min(voters / 2 + 2)
}

/// What a survey needs next.
#[derive(Debug, PartialEq)]
pub(crate) enum Finding {
    /// Reports from these, or from some of them.
    Missing(BTreeSet<MemberId>),
    /// This member to move to a term, and the others after it.
    Term(u64),
    Floor(LogPosition),
    /// A floor that has committed, but that only a former voter still holds. Nobody who may lead has
    /// it, so it must come by checkpoint.
    Stranded(LogPosition),
}

pub(crate) struct Doubt {
    /// Tells the answers to this start from those to an earlier one.
    pub nonce: u64,
    pub floor: Option<LogPosition>,
    /// Whether a mark or a receipt speaks for the disk.
    pub is_marked: bool,
    pub is_surveying: bool,
    /// Up to here its log is that of the last peer that it fetched from.
    pub fetched: u64,
    /// The term that the survey moves the voters to, or 0 while it only asks.
    pub term: u64,
    /// Those who have called on this member, and so may know of voters that it has forgotten.
    pub callers: BTreeSet<MemberId>,
    /// Members whose disks are known to be gone. Such a one is the bad disk that a survey allows for.
    pub emptied: BTreeSet<MemberId>,
    /// Those who have committed its floor, if that is [stranded](Finding::Stranded).
    pub keepers: Vec<MemberId>,
    /// The last entry that any report has shown to be committed. No wait ends with a floor below it.
    committed: LogPosition,
    reports: BTreeMap<MemberId, Report>,
    ticks: usize,
    /// For how many more ticks it waits, if it is marked.
    wait: usize,
}

impl Doubt {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            floor: None,
            is_marked: false,
            is_surveying: true,
            fetched: 0,
            term: 0,
            callers: BTreeSet::new(),
            emptied: BTreeSet::new(),
            keepers: Vec::new(),
            committed: LogPosition::default(),
            reports: BTreeMap::new(),
            ticks: 0,
            wait: SILENCE_TICKS,
        }
    }

    /// Says whether it is time to ask again.
    pub fn tick(&mut self, has_leader: bool) -> bool {
        (self.ticks, self.wait) = (self.ticks + 1, self.wait.saturating_sub(1));
        if let Some(floor) = self.floor.filter(|_| self.has_waited_enough()) {
            let lesser = self.reports.values().map(|it| it.last).filter(|it| !reaches(*it, floor));
            let lesser = lesser.max_by_key(|it| (it.term, it.index)).unwrap_or_default();
            if reaches(lesser, self.committed) {
                self.set_floor(lesser);
            }
        }
        if self.floor.is_some() && has_leader {
            (self.is_surveying, self.ticks) = (false, 0);
        } else if !self.is_surveying && self.ticks >= PATIENCE_TICKS {
            (self.is_surveying, self.term, self.reports) = (true, 0, BTreeMap::new());
        }
        let gap = if self.ticks < PATIENCE_TICKS { HEARTBEAT_TICKS } else { ELECTION_TICKS };
        self.ticks.is_multiple_of(gap)
    }

    pub fn has_waited_enough(&self) -> bool {
        self.is_marked && self.wait == 0
    }

    /// For a sign that what it waits for is on its way.
    pub fn wait_anew(&mut self) {
        self.wait = SILENCE_TICKS;
    }

    pub fn set_floor(&mut self, floor: LogPosition) {
        (self.floor, self.is_surveying, self.ticks) = (Some(floor), false, 0);
        self.keepers.clear();
        self.wait_anew();
    }

    pub fn find_keepers(&mut self, floor: LogPosition) {
        let keepers = self.reports.iter().filter(|(_, it)| reaches(it.committed, floor));
        self.keepers = keepers.map(|(member, _)| *member).collect();
    }

    /// Says whether it is that member's first report.
    pub fn note(&mut self, from: MemberId, report: Report) -> bool {
        let earlier = self.reports.get(&from).map(|it| it.term);
        if earlier.is_none() {
            // Whatever has brought one voter back may bring another.
            (self.ticks, self.wait) = (0, self.wait.max(ELECTION_TICKS));
        }
        let Membership { since, term, .. } = report.membership;
        for committed in
            [report.committed, LogPosition { index: LogIndex(since), term: Term(term) }]
        {
            if reaches(committed, self.committed) {
                self.committed = committed;
            }
        }
        if earlier <= Some(report.term) {
            self.reports.insert(from, report);
        }
        earlier.is_none()
    }

    pub fn highest_term(&self) -> u64 {
        self.reports.values().fold(0, |term, it| it.term.max(term))
    }

    /// Who has reported the most advanced log that has not been given up, and where that ends.
    pub fn holder(&self) -> Option<(MemberId, LogPosition)> {
        let logs = self.reports.iter().map(|(member, report)| (*member, report.last));
        logs.filter(|(_, last)| self.floor.is_none_or(|floor| reaches(floor, *last)))
            .max_by_key(|(_, last)| (last.term, last.index))
    }

    fn latest_membership(&self) -> Option<&Membership> {
        let memberships = self.reports.values().map(|report| &report.membership);
        memberships.max_by_key(|membership| membership.order())
    }

    /// Judges the reports so far, which must include this member's own.
    pub fn finding(&self) -> Finding {
        // This member may have forgotten changes of membership too, so the reports say who votes.
        let current = self.latest_membership().expect("its own");
        let rank =
            |report: &&Report| (report.last.term, report.last.index, report.changes.is_some());
        let foremost = self.reports.values().max_by_key(rank).expect("its own");
        let changes =
            foremost.changes.iter().flatten().filter(|next| next.order() > current.order());

        let report = |voter: &MemberId| self.reports.get(voter).filter(|it| it.term >= self.term);
        let mut missing = BTreeSet::new();
        let waits = !self.has_waited_enough();
        for voters in changes.filter(|_| waits).chain([current]).flat_map(Membership::electorates) {
            let voters = Vec::from_iter(voters);
            let is_emptied = |voter| self.emptied.contains(voter) && report(voter).is_none();
            let needed = match !waits || voters.iter().any(is_emptied) {
                true => voters.len() / 2 + 1,
                false => enough(voters.len()),
            };
            if voters.iter().filter_map(report).count() < needed {
                missing.extend(voters.iter().filter(|voter| report(voter).is_none()));
            }
        }
        if foremost.changes.is_none() && waits {
            // Someone else holds what it skipped.
            missing.extend(current.voters.iter().chain(&current.learners));
        }
        match current.voters.iter().filter_map(report).max_by_key(rank) {
            Some(foremost) if missing.is_empty() && (self.term > 0 || self.is_marked) => {
                if reaches(foremost.last, self.committed) {
                    Finding::Floor(foremost.last)
                } else {
                    Finding::Stranded(self.committed)
                }
            }
            Some(_) if missing.is_empty() => Finding::Term(self.highest_term() + 2),
            _ => Finding::Missing(missing),
        }
    }

    /// An emptied voter whose report the survey needed, had it not taken that for the only bad disk.
    pub fn passed_over(&self) -> Option<MemberId> {
        self.latest_membership()?.electorates().find_map(|voters| {
            let mut silent = voters.clone().filter(|voter| !self.reports.contains_key(voter));
            let all = voters.count();
            let is_short = !self.is_marked && all - silent.clone().count() < enough(all);
            silent.find(|voter| is_short && self.emptied.contains(voter))
        })
    }

    /// The lapse that the reports show, if some majority of the voters has nobody in it who has reported with a mark.
    pub fn lapse(&self, group: PartitionId) -> Option<Lapse> {
        let membership @ Membership { voters, .. } = self.latest_membership()?;
        // The reporters come last, so that a node's present disk stands for it, and not an earlier one.
        let silent = voters.iter().filter(|voter| !self.reports.contains_key(voter));
        let mut reboots =
            Vec::from_iter(silent.map(|voter| (voter.node, voter.incarnation.into())));
        let reported =
            |voter: &MemberId| Some((voter.node, self.reports.get(voter)?.doubted_reboot?));
        reboots.extend(voters.iter().filter_map(reported));
        let has_no_mark =
            |voter: &MemberId| self.reports.get(voter).is_none_or(|it| it.doubted_reboot.is_some());
        // What committed before a swap is only on a majority of the old voters, so either set is enough.
        let mut electorates = membership.electorates();
        electorates.any(|it| it.clone().filter(has_no_mark).count() > it.count() / 2).then(|| {
            Lapse {
                is_of_catalog: group == PartitionId::CATALOG,
                reboots: reboots.into_iter().collect(),
                reporters: self.reports.keys().map(|member| member.node).collect(),
            }
        })
    }

    /// What it waits for, for an operator.
    pub fn describe(&self, me: MemberId, is_newcomer: bool) -> String {
        const WHY: &str = "its disk may be an old copy";
        if let Some(floor) = self.floor {
            return format!("catching up to entry {} before it counts as current", floor.index);
        } else if is_newcomer {
            return "new to the group, and waiting to hear from its leader".into();
        } else if !self.reports.contains_key(&me) {
            return WHY.into();
        }
        let Finding::Missing(missing) = self.finding() else {
            return format!("{WHY}: waiting for most of the catalog's voters to check it");
        };
        let others = missing.iter().filter(|member| **member != me);
        let nodes = Vec::from_iter(others.map(|member| member.node.to_string()));
        let remedy = match self.is_marked {
            true => "a majority will do".into(),
            false => format!(
                "`trefoil recover --lost {}` ends the wait for disks that are gone for good",
                nodes.join(",")
            ),
        };
        let nodes = nodes.join(" and node ");
        format!("{WHY} ({remedy}): waiting for a leader, or to hear from node {nodes}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::{Swap, member_id};

    fn voters(since: u64, ids: &[u64]) -> Membership {
        let voters = ids.iter().copied().map(member_id).collect();
        Membership { since, voters, ..Membership::default() }
    }

    fn report(term: u64, index: u64, membership: &Membership) -> Report {
        let last = LogPosition { index: LogIndex(index), term: Term(1) };
        Report {
            term,
            last,
            committed: LogPosition::default(),
            membership: membership.clone(),
            changes: Some(Vec::new()),
            doubted_reboot: None,
        }
    }

    fn missing(ids: &[u64]) -> Finding {
        Finding::Missing(ids.iter().copied().map(member_id).collect())
    }

    #[test]
    fn every_majority_holds_two_of_those_who_must_report() {
        assert_eq!([1, 2, 3, 4, 5, 6].map(enough), [1, 2, 3, 4, 4, 5]);
    }

    #[test]
    fn only_logs_that_were_reported_beyond_every_forgotten_vote_make_the_floor() {
        let (mut doubt, five) = (Doubt::new(0), voters(0, &[1, 2, 3, 4, 5]));
        (1..=3).for_each(|id| _ = doubt.note(member_id(id), report(id, 5, &five)));
        assert_eq!(doubt.finding(), missing(&[4, 5]));
        doubt.note(member_id(4), report(7, 5, &five));
        assert_eq!(doubt.finding(), Finding::Term(9));

        doubt.term = 9;
        (1..=3).for_each(|id| _ = doubt.note(member_id(id), report(9, 5, &five)));
        assert_eq!(doubt.finding(), missing(&[4, 5]));
        doubt.note(member_id(4), report(9, 6, &five));
        doubt.note(member_id(4), report(7, 5, &five));
        assert_eq!(doubt.finding(), Finding::Floor(report(9, 6, &five).last));
    }

    #[test]
    fn a_voter_whose_disk_is_gone_is_not_waited_for_but_a_majority_is() {
        let (mut doubt, three) = (Doubt::new(0), voters(0, &[1, 2, 3]));
        doubt.note(member_id(1), report(1, 5, &three));
        doubt.emptied.insert(member_id(3));
        assert_eq!(doubt.finding(), missing(&[2, 3]));
        doubt.note(member_id(2), report(1, 5, &three));
        assert_eq!(doubt.finding(), Finding::Term(3));
        doubt.emptied.clear();
        assert_eq!(doubt.finding(), missing(&[3]));
    }

    #[test]
    fn only_a_mark_ends_the_wait_for_a_silent_voter_and_only_with_a_majority() {
        let three = voters(0, &[1, 2, 3]);
        let floor = Finding::Floor(report(1, 2, &three).last);
        for (is_marked, reports, expected) in
            [(true, 2, floor), (true, 1, missing(&[2, 3])), (false, 2, missing(&[3]))]
        {
            let mut doubt = Doubt { is_marked, ..Doubt::new(0) };
            (1..=reports).for_each(|id| _ = doubt.note(member_id(id), report(1, id, &three)));
            for _ in 0..SILENCE_TICKS {
                assert!(matches!(doubt.finding(), Finding::Missing(_)));
                doubt.tick(false);
            }
            assert_eq!(doubt.finding(), expected);
        }
    }

    #[test]
    fn there_is_a_lapse_unless_every_majority_has_a_voter_with_a_mark() {
        // Each letter is a voter that has a Mark, has Lost it, or is Silent.
        for (group, lapsed) in [
            ("L", 1),
            ("LM", 0),
            ("LL", 2),
            ("LMM", 0),
            ("LLM", 2),
            ("LMS", 2),
            ("LLMMM", 0),
            ("LLMMS", 3),
        ] {
            let all = voters(0, &Vec::from_iter((1..=group.len() as u64).map(|node| node << 32)));
            let mut doubt = Doubt::new(0);
            for (id, voter) in (1..).zip(group.chars()).filter(|&(_, voter)| voter != 'S') {
                let doubted_reboot = (voter == 'L').then_some(id);
                doubt.note(member_id(id << 32), Report { doubted_reboot, ..report(1, 5, &all) });
            }
            assert_eq!(
                doubt.lapse(PartitionId(1)).map_or(0, |it| it.reboots.len()),
                lapsed,
                "{group}"
            );
        }
    }

    #[test]
    fn a_lapse_names_the_reboot_of_a_node_whose_earlier_disk_still_has_a_vote() {
        let (mut doubt, both) = (Doubt::new(0), voters(0, &[1, 2]));
        doubt.note(member_id(1), Report { doubted_reboot: Some(77), ..report(1, 5, &both) });
        let reboots = doubt.lapse(PartitionId(1)).unwrap().reboots;
        assert_eq!(reboots, [(member_id(1).node, 77)].into());
    }

    #[test]
    fn during_a_swap_the_old_voters_and_the_new_are_each_surveyed() {
        let swap = Some(Swap { old: member_id(3), new: member_id(4) });
        let during = Membership { swap, ..voters(0, &[1, 2, 3, 4]) };
        let floor = || Finding::Floor(report(1, 5, &during).last);
        for (is_marked, reporters, expected) in [
            (true, &[1, 2][..], floor()),
            (true, &[1, 3], missing(&[2, 4])),
            (true, &[1, 3, 4], floor()),
            (false, &[1, 2, 3], missing(&[4])),
            (false, &[1, 2, 4], missing(&[3])),
        ] {
            let mut doubt = Doubt { is_marked, ..Doubt::new(0) };
            reporters.iter().for_each(|&id| _ = doubt.note(member_id(id), report(1, 5, &during)));
            (0..SILENCE_TICKS).for_each(|_| _ = doubt.tick(false));
            assert_eq!(doubt.finding(), expected, "{reporters:?}");
        }
    }

    #[test]
    fn what_only_a_former_voter_holds_is_not_given_up() {
        let (old, new) = (voters(0, &[1, 2, 3]), Membership { term: 1, ..voters(13, &[1, 2]) });
        let mut doubt = Doubt { term: 5, ..Doubt::new(0) };
        doubt.note(member_id(1), report(5, 0, &old));
        doubt.note(member_id(2), report(5, 12, &old));
        doubt.note(member_id(3), report(3, 20, &new));
        assert_eq!(doubt.finding(), Finding::Stranded(report(3, 13, &new).last));
    }

    #[test]
    fn a_mark_gives_up_a_floor_only_if_that_is_not_known_to_be_committed() {
        let three = voters(0, &[1, 2, 3]);
        let (short, long) = (report(1, 5, &three), report(1, 9, &three));
        let changed = Membership { term: 1, ..voters(9, &[1, 2, 3]) };
        for (second, expected) in [
            (long.clone(), short.last),
            (Report { committed: long.last, ..long.clone() }, long.last),
            (report(1, 7, &changed), long.last),
        ] {
            let mut doubt = Doubt { is_marked: true, ..Doubt::new(0) };
            doubt.note(member_id(1), short.clone());
            doubt.note(member_id(2), second);
            doubt.set_floor(long.last);
            (0..SILENCE_TICKS).for_each(|_| _ = doubt.tick(false));
            assert_eq!(doubt.floor, Some(expected));
        }
    }

    #[test]
    fn a_forgotten_change_of_membership_widens_the_survey() {
        let (old, new) = (voters(0, &[1, 2]), voters(4, &[1, 2, 3]));
        let skipped = Report { changes: None, ..report(1, 9, &old) };
        let cases = [
            (report(1, 3, &old), Finding::Term(3)),
            (report(1, 4, &new), missing(&[3])),
            (Report { changes: Some(vec![new.clone()]), ..report(1, 4, &old) }, missing(&[3])),
            (skipped, missing(&[1, 2])),
        ];
        for (second, expected) in cases {
            let mut doubt = Doubt::new(0);
            doubt.note(member_id(1), report(1, 3, &old));
            doubt.note(member_id(2), second);
            assert_eq!(doubt.finding(), expected);
        }
    }
}
