//! Keeps a member's [`Status`](crate::Status) up to date, waking its watchers only for news.

use raft::INVALID_ID;
use trefoil_model::{Error, LogIndex, Term};

use super::{Context, Member};
use crate::Hold;
use crate::membership::member_id;

impl Member {
    pub(super) fn publish(&self, context: &Context) {
        let (raft, log) = (&self.raft, &self.raft.raft_log);
        let (base, membership) = (log.store.base(), &log.store.record().membership);
        let own_gap = (self.released < base).then_some(base);
        let leaders_gap =
            self.leaders_base.filter(|base| *base > log.committed && self.fork().is_none());
        log.store.cache.set_readable(base, log.applied);
        let is_newcomer = log.store.record().is_newcomer;
        // Nobody has counted on a newcomer for any entry.
        let is_unproven = leaders_gap.is_some() && self.is_unproven && !is_newcomer;
        let doubt = self.doubt.as_ref().map(|doubt| doubt.describe(context.me, is_newcomer));
        let doubt = context.receipts.describe().or_else(|| self.hold.clone()).or(doubt);
        let doubt = self.fork().map(|fork| fork.describe()).or(doubt);
        let hold = if self.is_marked(context) { Hold::Restarted } else { Hold::InDoubt };
        let lacks_only_a_majority = self.doubt.as_ref().is_some_and(|it| it.has_waited_enough())
            && self.fork().is_none()
            && self.hold.is_none()
            && !context.receipts.is_mute();
        let wants_release = self.unreleased_bytes() > context.options.unreleased_bytes / 2;
        self.status.send_if_modified(|status| {
            (status.last, status.asleep) = (self.position(log.last_index()), self.is_asleep());
            status.next_voters = log.store.changes().last().map(|next| next.voters.clone());
            status.outgoing = membership.swap.map(|swap| swap.old);
            status.lagging.clear();
            let lagging = self.lead.iter().flat_map(|lead| lead.followers.lagging(raft));
            status.lagging.extend(lagging.map(member_id));
            let members_changed =
                status.voters != membership.voters || status.learners != membership.learners;
            if members_changed {
                (status.voters, status.learners) =
                    (membership.voters.clone(), membership.learners.clone());
            }
            let leader = (raft.leader_id != INVALID_ID).then(|| member_id(raft.leader_id).node);
            let leading = self.lead.as_ref().is_some_and(|lead| lead.is_established(raft));
            members_changed
                | set(&mut status.doubt, doubt)
                | set(&mut status.lacks_only_a_majority, lacks_only_a_majority)
                | set(&mut status.passed_over, self.passed_over)
                | set(&mut status.hold, self.hold.is_some().then_some(hold))
                | set(&mut status.is_forked, self.fork().is_some())
                | set(&mut status.is_full, !self.condition(context).has_room())
                | set(&mut status.wants_release, wants_release)
                | set(&mut status.is_overdue, self.released < self.overdue)
                | set(&mut status.is_unproven, is_unproven)
                | set(&mut status.term, Term(raft.term))
                | set(&mut status.leader, leader)
                | set(&mut status.leading, leading)
                | set(&mut status.first_index, LogIndex(base + 1))
                | set(&mut status.committed, LogIndex(log.applied))
                | set(&mut status.needs_checkpoint, own_gap.max(leaders_gap).map(LogIndex))
        });
    }

    /// Says why in the status, and answers everyone who waits.
    pub fn stop(self, why: Error) {
        self.status.send_modify(|status| {
            (status.leader, status.leading, status.needs_checkpoint) = (None, false, None);
            status.stopped = Some(why);
        });
        if let Some(lead) = self.lead {
            lead.end(&self.raft);
        }
    }
}

/// Says whether that was a change.
fn set<T: PartialEq>(field: &mut T, value: T) -> bool {
    std::mem::replace(field, value) != *field
}
