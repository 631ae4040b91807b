//! Holding what all the groups keep for other members to the node's [bound](crate::Options::kept_bytes).

use super::Driver;
use crate::election::ELECTION_TICKS;
use crate::member::Member;
use crate::truncation::allowance;

/// It looks at every group, also at the thousands that may be asleep.
const EVERY_TICKS: usize = 4 * ELECTION_TICKS;
/// A disk that is full has so many times less room for them.
const FULL_DISK_SHARE: u64 = 8;

impl Driver {
    pub(super) fn bound_tails(&mut self) {
        let context = &mut self.context;
        if !context.ticks.is_multiple_of(EVERY_TICKS) {
            return;
        }
        let share = if context.health.full.is_some() { FULL_DISK_SHARE } else { 1 };
        let kept = self.members.values().map(Member::kept_bytes).filter(|&bytes| bytes > 0);
        context.tail_allowance = allowance(kept.collect(), context.options.kept_bytes / share);
        for (&group, member) in &mut self.members {
            if member.kept_bytes() > context.tail_allowance {
                member.truncate(context);
                self.touched.insert(group);
            }
        }
    }
}
