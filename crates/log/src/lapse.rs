//! Holds a group back until its owner has dealt with a loss that nobody can rule out.
//!
//! A [survey](crate::doubt) allows for one bad disk. If most voters have lost their marks at once, as in a power
//! cut, all the holders of a committed entry may have forgotten it, and the group looks just as if they had not.
//! It goes on, but first its owner must end whatever rests on those entries. The members without a mark stay
//! silent until then, and no leader can be elected without one. A restart changes nothing of that, since their
//! doubt is on disk.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;
use trefoil_model::NodeId;

/// A survey's finding that most of a group's voters may have lost their marks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lapse {
    /// Whether the group is the catalog's.
    pub is_of_catalog: bool,
    /// Those voters, each with the number that its node drew when it found its mark gone. One that has not
    /// reported has its incarnation instead.
    pub reboots: BTreeMap<NodeId, u64>,
    /// All who have reported.
    pub reporters: BTreeSet<NodeId>,
}

/// The lapses that a node's members have found, and whether each is dealt with. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Lapses(watch::Sender<BTreeMap<Lapse, bool>>);

impl Lapses {
    /// Waits for one of some kind that holds a member back.
    pub async fn next(&self, is_wanted: impl Fn(&Lapse) -> bool) -> Lapse {
        let find = |all: &BTreeMap<Lapse, bool>| {
            let mut held = all.iter().filter(|&(lapse, is_over)| !is_over && is_wanted(lapse));
            held.next().map(|(lapse, _)| lapse.clone())
        };
        let mut changes = self.0.subscribe();
        let all = changes.wait_for(|all| find(all).is_some()).await;
        find(&all.expect("the sender is held here")).expect("it was waited for")
    }

    /// Lets all members go on that have found this lapse, or will.
    pub fn release(&self, lapse: Lapse) {
        self.0.send_modify(|all| _ = all.insert(lapse, true));
    }

    /// Notes that a member has found a lapse, and says whether it must wait.
    pub(crate) fn holds_for(&self, lapse: Lapse) -> bool {
        let mut is_over = false;
        self.0.send_if_modified(|all| {
            let known = all.len();
            is_over = *all.entry(lapse).or_default();
            all.len() > known
        });
        !is_over
    }
}
