//! What an operator does after a disaster: restoring copies, giving up on nodes, and moving the cluster.
//!
//! The clients' windows are all opened at the start of a run. A catalog that has gone back shows only
//! when windows are opened before and after, so these faults also write to a table of *days*, each row
//! in a window of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::network::Condition;
use super::{Nemesis, both_ways, disk, remove};
use crate::history::{Event, Micros, Recovery};
use crate::workload::{Connection, persist};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

impl Nemesis<'_> {
    /// Copies each disk in turn while clients write, and later puts all the copies back.
    pub(super) async fn restore(&mut self, nodes: &[usize]) -> Result<()> {
        let kept_before = self.workload.recorder.now();
        // The catalog's voters go first, so that another node's copy may know more than all of theirs.
        let voters = self.ask(nodes[0], "SELECT node FROM system.nodes WHERE catalog_voter").await;
        let (voters, mut order) = (voters.unwrap_or_default(), nodes.to_vec());
        order.sort_by_key(|&node| !voters.contains(&self.cluster.id(node).to_string()));
        for node in order {
            self.add_day(node).await?;
            self.cluster.signal(node, Signal::STOP)?;
            // A write that the kernel has begun ends even so.
            self.wait(100..101).await;
            disk::copy(&self.cluster.path(node, "disk/data"), &self.cluster.path(node, "copy"))?;
            self.cluster.signal(node, Signal::CONT)?;
            self.wait(500..1_500).await;
        }
        self.add_day(nodes[0]).await?;

        let start = self.before_disaster().await?;
        self.cluster.end(nodes, Signal::KILL).await?;
        self.workload.restored_to.store(kept_before, std::sync::atomic::Ordering::Relaxed);
        for &node in nodes {
            let copy = self.cluster.path(node, "copy");
            disk::copy(&copy, &self.cluster.path(node, "disk/data"))
                .and_then(|()| remove(&copy))?;
            let config = self.cluster.path(node, "config.toml").display().to_string();
            let trusted = self
                .cluster
                .command(node, &["recover", "--trust-disk", &config, "--replace"])
                .await?;
            ensure!(trusted.is_none(), "cannot trust the disk of node {node}: {trusted:?}");
        }
        for &node in nodes {
            self.cluster.start(node)?;
            self.wait(0..500).await;
        }
        // A new epoch waits for every node that has been neither removed nor named.
        let (departed, url) = (self.cluster.departed().join(","), self.workload.url(nodes[0]));
        let name_them = async || {
            let arguments = ["recover", "--lost", &departed, "--url", &url];
            Ok(self.cluster.command(nodes[0], &arguments).await?.is_none())
        };
        if !departed.is_empty() && !persist(self.patience, name_them).await? {
            self.stuck(format!("`trefoil recover --lost {departed}` fails after a restore"))?;
        }
        self.after_recovery(nodes, start, kept_before, 0).await?;
        self.check_days(nodes).await
    }

    /// Loses most of the nodes while a survivor is behind, and has the rest carry on. The lost ones then
    /// return all the same, some with their disks.
    pub(super) async fn recover(&mut self, nodes: &[usize]) -> Result<String> {
        let (lost, survivors) = nodes.split_at(nodes.len().div_ceil(2));
        let behind = survivors[0];
        let ids: Vec<_> = lost.iter().map(|&node| self.cluster.id(node).to_string()).collect();
        let ids = ids.join(",");
        // Three lost nodes may have held all of a partition.
        let mut emptied = if lost.len() < 3 { 0 } else { self.held_only_by(lost[0], &ids).await };
        self.cluster.network.set(&both_ways(&[behind], nodes), Condition::Cut);
        self.add_day(survivors.get(1).copied().unwrap_or(lost[0])).await?;
        self.wait(1_000..3_000).await;

        let start = self.before_disaster().await?;
        if lost.len() >= 3 {
            emptied |= self.held_only_by(lost[0], &ids).await;
        }
        self.cluster.end(lost, Signal::KILL).await?;
        self.break_connections(&both_ways(&[behind], nodes)).await;
        self.cluster.network.heal();
        let ids = [vec![ids], self.cluster.departed()].concat().join(",");
        let (url, mut refusal) = (self.workload.url(behind), None);
        let name_them = async || {
            refusal =
                self.cluster.command(behind, &["recover", "--lost", &ids, "--url", &url]).await?;
            Ok(refusal.is_none())
        };
        if !persist(self.patience, name_them).await? {
            self.stuck(format!("`trefoil recover` fails: {}", refusal.unwrap_or_default()))?;
        }
        self.after_recovery(survivors, start, self.all_have_before, emptied).await?;

        let mut wiped = Vec::new();
        for &node in lost {
            if self.rng.random_ratio(1, 3) {
                remove(&self.cluster.path(node, "disk/data"))?;
                wiped.push(node);
            }
        }
        lost.iter().try_for_each(|&node| self.cluster.start(node))?;
        self.check_days(nodes).await?;
        Ok(format!("{lost:?} lost, {wiped:?} emptied, {behind} behind"))
    }

    /// The windows in which some partition has no settled replica but on the nodes with these `ids`, as
    /// [`Recovery::emptied`] has them. All, if that cannot be found out.
    async fn held_only_by(&self, node: usize, ids: &str) -> u64 {
        let table = &self.workload.table;
        let sql = format!(
            "SELECT CASE WHEN table_name = '{}' THEN extract(epoch FROM window_start)::bigint ELSE 0 END \
             FROM system.replicas GROUP BY table_name, window_start, partition \
             HAVING count(*) <> 3 OR count(*) FILTER (WHERE node IN ({ids})) = 3",
            table.name
        );
        let Some(starts) = self.ask(node, &sql).await else { return u64::MAX };
        let window = |start: &String| table.window_at(start.parse().ok()?);
        let bit = |start| 1 << window(start).unwrap_or(u8::MAX).min(Recovery::OTHER_TABLES);
        starts.iter().fold(0, |all, start| all | bit(start))
    }

    /// Stops every node, and has it come back at another address.
    pub(super) async fn readdress(&mut self, nodes: &[usize]) -> Result<String> {
        let signal = if self.rng.random() { Signal::TERM } else { Signal::KILL };
        self.down(nodes, signal).await?;
        let address = self.cluster.readdress().await?;
        if self.rng.random() {
            nodes.iter().try_for_each(|&node| self.lose_mark(node))?;
        }
        Ok(format!("to {address}"))
    }

    /// Sets right any clock that another fault has left wrong, since a lone survivor has no other.
    async fn before_disaster(&mut self) -> Result<Micros> {
        if self.cluster.has_false_clocks() {
            self.workload.nodes().try_for_each(|node| self.cluster.set_clock(node, 0))?;
            self.wait(2_000..2_001).await;
        }
        Ok(self.workload.recorder.now())
    }

    /// Ends the time in which writes may be lost, which is as soon as one of these nodes serves.
    async fn after_recovery(
        &self,
        nodes: &[usize],
        start: Micros,
        kept_before: Micros,
        emptied: u64,
    ) -> Result<()> {
        let serves = async || Ok(self.ask(nodes[0], "SELECT trefoil_snapshot()").await.is_some());
        if !persist(self.patience, serves).await? {
            self.stuck(format!("node {} does not serve after a recovery", nodes[0]))?;
        }
        let recorder = &self.workload.recorder;
        let end = recorder.now();
        let accepted = self.accept_the_loss(nodes[0]).await?.then(|| recorder.now());
        recorder.record(&Event::ForcedRecovery(Recovery {
            start,
            end,
            kept_before,
            emptied,
            accepted,
        }))
    }

    /// Runs the command that `status` names if the clients' table may have a part of a transaction. Says whether it had to.
    async fn accept_the_loss(&self, node: usize) -> Result<bool> {
        let (url, mut has_asked) = (self.workload.url(node), false);
        let warnings = format!(
            "SELECT message FROM system.problems WHERE kind = 'table_incomplete' AND message LIKE 'table \"{}\"%'",
            self.workload.table.name
        );
        let accept = async || {
            let Some(warnings) = self.ask(node, &warnings).await else { return Ok(false) };
            let Some(warning) = warnings.first() else { return Ok(true) };
            let named =
                warning.split_once("--lost-partitions ").and_then(|it| it.1.split_once('`'));
            let (partitions, _) = named.context("the warning names no partitions")?;
            has_asked = true;
            let arguments = ["recover", "--lost-partitions", partitions, "--url", &url];
            self.cluster.command(node, &arguments).await.map(|_| false)
        };
        if !persist(self.patience, accept).await? {
            self.stuck("the loss of a part of a transaction cannot be accepted".into())?;
        }
        Ok(has_asked)
    }

    pub(super) fn stuck(&self, detail: String) -> Result<()> {
        let recorder = &self.workload.recorder;
        recorder.record(&Event::Stuck { at: recorder.now(), detail })
    }

    /// The first column of an answer.
    pub(super) async fn ask(&self, node: usize, sql: &str) -> Option<Vec<String>> {
        let connection = Connection::open(&self.workload.url(node), CALL_TIMEOUT).await.ok()?;
        let rows = connection.query(sql).await.ok()?;
        rows.iter().map(|row| row.get(0).map(String::from)).collect()
    }

    fn days(&self) -> String {
        format!("{}_days", self.workload.table.name)
    }

    /// Writes a row in a window that has never been used, and returns its number if it was saved.
    async fn add_day(&mut self, node: usize) -> Result<Option<u32>> {
        self.days_used += 1;
        let (table, day) = (self.days(), self.days_used);
        let create = format!(
            "CREATE TABLE IF NOT EXISTS {table} (time timestamptz, a int, b int, day int, \
             PRIMARY KEY (time, a, b)) WITH (layouts = 'by_time (time), by_a (a), by_b (b)', shards = 1)"
        );
        let insert = format!("INSERT INTO {table} VALUES ({}, 0, 0, {day})", time_of(day));
        let add =
            async || Ok(self.ask(node, &create).await.and(self.ask(node, &insert).await).is_some());
        Ok(persist(self.patience, add).await?.then_some(day))
    }

    /// Adds a day through each node. All nodes must then have the same days, those among them, and each
    /// in its own window.
    async fn check_days(&mut self, nodes: &[usize]) -> Result<()> {
        let mut saved = BTreeSet::new();
        for &node in nodes {
            match self.add_day(node).await? {
                Some(day) => saved.insert(day.to_string()),
                None => return self.stuck(format!("node {node} opens no window after a recovery")),
            };
        }
        let all = format!("SELECT day FROM {} ORDER BY day", self.days());
        let mut expected = None;
        for &node in nodes {
            let mut found = None;
            persist(self.patience, async || Ok(found.insert(self.ask(node, &all).await).is_some()))
                .await?;
            let Some(found) = found.flatten() else {
                return self.stuck(format!("node {node} reads no days after a recovery"));
            };
            let expected = expected.get_or_insert_with(|| found.clone());
            let mut flaw = (found != *expected || !saved.iter().all(|day| found.contains(day)))
                .then(|| format!("has {found:?}, of {expected:?} and the saved {saved:?}"));
            for day in (1..=self.days_used).filter(|_| flaw.is_none()).collect::<Vec<_>>() {
                let one = format!("SELECT day FROM {} WHERE time = {}", self.days(), time_of(day));
                let own =
                    Vec::from_iter(found.iter().filter(|it| **it == day.to_string()).cloned());
                let wrong = self.ask(node, &one).await.filter(|it| *it != own);
                flaw = flaw.or(wrong.map(|it| format!("has {it:?} in the window of day {day}")));
            }
            if let Some(flaw) = flaw {
                let (recorder, detail) = (&self.workload.recorder, format!("node {node} {flaw}"));
                recorder.record(&Event::Forked { at: recorder.now(), detail })?;
            }
        }
        Ok(())
    }
}

fn time_of(day: u32) -> String {
    let date = chrono::DateTime::UNIX_EPOCH + chrono::Days::new(10_000 + u64::from(day));
    format!("'{}'", date.to_rfc3339())
}
