//! The usual storms, with writes that go by their node's last stamp, as small uploads do.
//!
//! Such a write may be saved only if its snapshot has every definition that was acknowledged before it began.

use parking_lot::Mutex;
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::Result;

use super::endure_some;
use super::machine::RunningNode;
use super::world::world;

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_PRESUMPTIONS";

/// The table whose creation was acknowledged last. A process runs one storm.
static LAST_CREATED: Mutex<Option<String>> = Mutex::new(None);

pub fn note_created(name: String) {
    *LAST_CREATED.lock() = Some(name);
}

/// What a write takes for granted.
pub struct Presumption {
    pub snapshot: Snapshot,
    /// Whether that lacks a table which was there when the write began.
    is_wrong: bool,
}

impl Presumption {
    /// For a write that begins now, in such a storm, if its node has had a stamp a moment ago.
    pub fn of(node: &RunningNode) -> Option<Self> {
        std::env::var_os(WANTED)?;
        let snapshot = node.cluster.recent_snapshot()?;
        let lacks = |name: &String| snapshot.catalog.table_at(name, snapshot.stamp).is_none();
        let is_wrong = LAST_CREATED.lock().as_ref().is_some_and(lacks);
        Some(Self { snapshot, is_wrong })
    }

    pub fn check(&self, outcome: &Result<()>) {
        assert!(!self.is_wrong || outcome.is_err(), "a write was saved by an old catalog");
        world().checker.count("presumed writes saved", outcome.is_ok().into());
        world().checker.count("wrong presumptions", self.is_wrong.into());
    }
}

#[test]
fn a_presumed_write_is_saved_only_if_nothing_has_been_redefined() {
    let wanted = ["presumed writes saved", "wrong presumptions"];
    endure_some(0..24, |command| _ = command.env(WANTED, "1"), &wanted);
}
