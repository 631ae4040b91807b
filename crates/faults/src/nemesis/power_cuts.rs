//! Records when two or more nodes are without their marks or disks at once, which may end snapshots.
//!
//! It only watches, so the next fault does not wait for the cluster to get over one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinHandle;

use crate::health;
use crate::history::{Event, Micros};
use crate::workload::Workload;

#[derive(Default)]
pub struct PowerCuts {
    /// The nodes that have lost their marks in the present fault.
    pub unmarked: BTreeSet<usize>,
    /// The node whose disk a fault has harmed, until the cluster is whole.
    pub harmed: Option<usize>,
    /// The nodes that earlier faults left without marks, each with a task that ends once they have caught up.
    watches: Vec<(BTreeSet<usize>, JoinHandle<Result<()>>)>,
}

impl PowerCuts {
    /// To be called when the fault that began at `start` has left every node running.
    pub fn watch(&mut self, workload: Arc<Workload>, start: Micros) {
        let nodes = std::mem::take(&mut self.unmarked);
        if nodes.is_empty() {
            return;
        }
        let behind = self.watches.iter().filter(|(_, task)| !task.is_finished());
        let all = behind.flat_map(|(nodes, _)| nodes).chain(&nodes).chain(&self.harmed);
        let is_power_cut = BTreeSet::from_iter(all).len() > 1;
        let task = tokio::spawn(async move {
            health::until_all_ready(&workload).await;
            let event = Event::PowerCut { start, end: workload.recorder.now() };
            if is_power_cut { workload.recorder.record(&event) } else { Ok(()) }
        });
        self.watches.push((nodes, task));
    }

    /// Waits for the last to be recorded. A cluster that stays unready fails the run's last check.
    pub async fn finish(self, patience: Duration) -> Result<()> {
        for (_, task) in self.watches {
            let Ok(outcome) = tokio::time::timeout(patience, task).await else { break };
            outcome??;
        }
        Ok(())
    }
}
