//! The benchmark of stalls: each way of losing a leader, over and over, one at a time.
//!
//! Unlike the fault test's schedule it aims: at the catalog's leader, or at a node that leads a busy
//! partition and not the catalog. Each loss begins with every replica ready, and is recorded as
//! lasting until the node has been back for a while, since its return can stall the others too.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::FutureExt;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::network::Condition;
use super::{Nemesis, both_ways, hangs, links};
use crate::health;
use crate::history::{Event, Fault, seconds};
use crate::workload::persist;

/// Milliseconds that a node is away: well over the stall that is promised.
const AWAY: u64 = 3_000;
const RETURN: u64 = 1_500;

/// A way in which a leader is lost.
#[derive(Clone, Copy, ValueEnum)]
pub enum Loss {
    Killed,
    Paused,
    CutOff,
    Unheard,
    Deaf,
    CutFromOne,
    /// Only its small messages get out
    BlackHoled,
    /// What it is sent comes 20 to 400 ms late
    Slow,
    /// Cut off and let back in turn, for up to a second each
    Flapping,
    /// Its fsyncs take up to 0.5 s
    SlowDisk,
    HungDisk,
}

impl Nemesis<'_> {
    /// Loses each kind of leader in each way, `rounds` times.
    pub async fn drill(mut self, losses: &[Loss], rounds: usize) -> Result<()> {
        self.wait(RETURN..RETURN + 1).await;
        for _ in 0..rounds {
            for &loss in losses {
                let how =
                    loss.to_possible_value().expect("none is hidden").get_name().replace('-', " ");
                for (of_catalog, who) in [(false, "a partition's"), (true, "the catalog's")] {
                    let leader = self.find_leader(of_catalog).await?;
                    self.lose(leader, loss, format!("{who} leader {how}")).await?;
                }
            }
        }
        Ok(())
    }

    async fn find_leader(&mut self, of_catalog: bool) -> Result<usize> {
        let mut found = None;
        let look = async || {
            if let Some((catalog, busy)) = health::leaders(&self.workload).await {
                let others: Vec<_> = busy.into_iter().filter(|&node| node != catalog).collect();
                found =
                    if of_catalog { Some(catalog) } else { others.choose(&mut self.rng).copied() };
            }
            Ok(found.is_some())
        };
        persist(self.patience, look).await?;
        found.context("the cluster did not settle between two losses")
    }

    async fn lose(&mut self, node: usize, loss: Loss, name: String) -> Result<()> {
        let rest: Vec<_> = self.workload.nodes().filter(|&other| other != node).collect();
        let cut = match loss {
            Loss::Killed | Loss::Paused | Loss::SlowDisk | Loss::HungDisk => Vec::new(),
            Loss::CutOff | Loss::Flapping => both_ways(&[node], &rest),
            Loss::Unheard | Loss::BlackHoled => links(&[node], &rest),
            Loss::Deaf | Loss::Slow => links(&rest, &[node]),
            Loss::CutFromOne => both_ways(&[node], &[*rest.choose(&mut self.rng).expect("two")]),
        };
        // Long enough that no call from the time of the last loss meets this one, and uneven, so
        // that it falls anywhere between two heartbeats or pings.
        self.wait(400..600).await;
        let start = self.workload.recorder.now();
        match loss {
            Loss::Killed => self.cluster.end(&[node], Signal::KILL).await?,
            Loss::Paused => self.cluster.signal(node, Signal::STOP)?,
            Loss::BlackHoled => self.cluster.network.set(&cut, Condition::Narrow),
            Loss::Slow => {
                let delay = Duration::from_millis(self.rng.random_range(20..400));
                self.cluster.network.set(&cut, Condition::Slow(delay));
            }
            Loss::Flapping | Loss::SlowDisk | Loss::HungDisk => {}
            _ => self.cluster.network.set(&cut, Condition::Cut),
        }
        let (began, folder) = (Instant::now(), self.cluster.path(node, ""));
        while began.elapsed() < Duration::from_millis(AWAY) {
            match loss {
                Loss::Flapping => {
                    self.cluster.network.set(&cut, Condition::Cut);
                    self.wait(100..1_000).await;
                    self.cluster.network.heal();
                    self.wait(100..1_000).await;
                }
                Loss::SlowDisk | Loss::HungDisk => {
                    let time = if matches!(loss, Loss::SlowDisk) { 500 } else { AWAY };
                    let wait = tokio::time::sleep(Duration::from_millis(time)).map(Ok);
                    hangs::hang(&folder, ("fsync", "*"), wait).await?;
                }
                _ => self.wait(AWAY..AWAY + 1).await,
            }
        }
        if self.rng.random() {
            self.break_connections(&cut).await;
        }
        self.cluster.network.heal();
        self.cluster.signal(node, Signal::CONT)?;
        self.cluster.start(node)?;
        self.wait(RETURN..RETURN + 1).await;

        let end = self.workload.recorder.now();
        eprintln!("{:>10} to {:>10}  {name} [{node}]", seconds(start), seconds(end));
        let fault = Fault { name, nodes: vec![node], start, end, graceful: false };
        self.workload.recorder.record(&Event::Fault(fault))
    }
}
