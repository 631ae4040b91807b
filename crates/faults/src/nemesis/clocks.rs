//! Clocks that are wrong together, as they are when all machines share a bad time source.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::{HOLD, Nemesis};
use crate::history::Event;
use crate::workload::{Connection, persist};

const DAY: i64 = 86_400;
/// Seconds. Most are beyond the table's retention, so that following them would lose every row.
const ERRORS: [i64; 5] = [7_200, 100 * DAY, 1_000 * DAY, -100 * DAY, 100 * DAY];
/// A node reads its clock's file once a second, and the voters read one another's clocks as often.
const NOTICED: std::ops::Range<u64> = 2_500..2_501;
const TOLERATED_SECONDS: f64 = 10.0;

impl Nemesis<'_> {
    /// Sets all clocks wrong, or all but one, and kills `killed` of the nodes meanwhile. Then it sets them
    /// right again, and the cluster's time must be right too, with no operator. Returns what it did.
    pub(super) async fn jump_clocks(&mut self, nodes: &[usize], killed: usize) -> Result<String> {
        let error = *ERRORS.choose(&mut self.rng).expect("there is one");
        let spared = usize::from(self.rng.random::<bool>());
        for (place, &node) in nodes.iter().rev().enumerate() {
            self.cluster.set_clock(node, if place < spared { 0 } else { error })?;
        }
        self.wait(NOTICED).await;
        self.down(&nodes[..killed], Signal::KILL).await?;
        nodes.iter().try_for_each(|&node| self.cluster.start(node))?;
        self.wait(NOTICED).await;
        self.wait(HOLD).await;
        nodes.iter().try_for_each(|&node| self.cluster.set_clock(node, 0))?;
        self.wait(NOTICED).await;

        let url = self.workload.url(nodes[0]);
        if !persist(self.patience, async || Ok(is_time_right(&url).await.is_some())).await? {
            let detail =
                format!("now() is wrong {:?} after the clocks were set right", self.patience);
            let recorder = &self.workload.recorder;
            recorder.record(&Event::Stuck { at: recorder.now(), detail })?;
        }
        Ok(format!("{error:+} s on {} nodes", nodes.len() - spared))
    }
}

async fn is_time_right(url: &str) -> Option<()> {
    let connection = Connection::open(url, Duration::from_secs(10)).await.ok()?;
    let rows = connection.query("SELECT extract(epoch FROM now())").await.ok()?;
    let now: f64 = rows.first()?.get(0)?.parse().ok()?;
    ((now - chrono::Utc::now().timestamp() as f64).abs() < TOLERATED_SECONDS).then_some(())
}
