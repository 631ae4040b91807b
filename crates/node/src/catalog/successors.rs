//! The new disks whose requests to take a node's place are on their way into the catalog.
//!
//! Such a request is passed on only while the node is silent. But it cannot be called back, and may take effect
//! after the node has returned on its real disk. The cluster then does without that node until the disk is
//! [taken back](crate::membership::reinstate), so it must not say meanwhile that it can lose another.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_catalog::{Applicant, Catalog};
use trefoil_model::{MemberId, Problem, Severity};

/// Well beyond the time for which a request is sent again, and then waits for its entry to commit.
const ON_ITS_WAY_FOR: Duration = Duration::from_secs(15);
const MOST: usize = 64;

/// Those that this node has passed on, in whose place, and when. The latest is first.
#[derive(Default)]
pub(crate) struct Successors(Mutex<VecDeque<(Applicant, MemberId, Instant)>>);

impl Successors {
    pub fn expect(&self, applicant: &Applicant, old: MemberId) {
        let mut expected = self.0.lock();
        expected.retain(|(earlier, ..)| earlier.disk != applicant.disk);
        expected.push_front((applicant.clone(), old, Instant::now()));
        expected.truncate(MOST);
    }

    /// One for each node that may yet be displaced, as far as `catalog` tells.
    pub fn risks(&self, catalog: &Catalog) -> Vec<Problem> {
        let mut expected = self.0.lock();
        expected.retain(|(.., since)| since.elapsed() < ON_ITS_WAY_FOR);
        let open = expected.iter().filter(|(new, old, _)| catalog.displaced_by(new) == Some(*old));
        let nodes = BTreeSet::from_iter(open.map(|(_, old, _)| old.node));
        let risk = |node| {
            let message = format!("cannot lose a node: a new disk may yet replace node {node}'s");
            Severity::AtRisk.problem("redundancy", message)
        };
        nodes.into_iter().map(risk).collect()
    }
}
