//! Faults, which a client cannot cause: they are left to a command that the driver is given.
//!
//! The command gets two more arguments, the fault and a node's number. A fault that can be undone
//! lasts until the command's input ends, so a driver that dies leaves none behind.

use std::collections::BTreeMap;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use crate::client::system::Replica;
use crate::traffic::Layout;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The node is killed, and never comes back.
    Lose,
    /// All the nodes of its zone are killed, and come back once the stage has ended.
    LoseZone,
    /// Every node is stopped and started again, each once the cluster can spare it.
    Restart,
    /// Its replicas apply their logs seconds late.
    Lag,
    /// It runs for only a part of the time.
    Slow,
    /// It keeps only a few of its cores, and is not told.
    Starve,
}

/// The user's command, with its two arguments.
pub fn fault_command(command: &str, fault: &str, node: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{command} \"$@\""), "sh", fault, node]);
    shell
}

/// Returns once `until` has ended and the command has.
pub async fn inflict(
    command: &str,
    fault: Fault,
    node: &str,
    until: impl Future<Output = ()>,
) -> Result<()> {
    let fault = match fault {
        Fault::Lose => "lose",
        Fault::LoseZone => "outage",
        Fault::Restart => "restart",
        Fault::Lag => "lag",
        Fault::Slow => "slow",
        Fault::Starve => "starve",
    };
    let mut shell = fault_command(command, fault, node);
    let child = shell.stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
    let mut child = child.context("starting --fault-command")?;
    let input = child.stdin.take();
    let lasting = async {
        until.await;
        drop(input);
        Ok(())
    };
    let succeeding = async {
        let status = child.wait().await?;
        ensure!(status.success(), "`{command} {fault} {node}` failed with {status}");
        Ok(())
    };
    tokio::try_join!(lasting, succeeding).map(drop)
}

/// The node with the busiest `by_sensor` replicas. Most of what those do is for panels that span
/// sites, whose work in each partition goes by its rows.
pub fn victim(replicas: &[Replica]) -> Option<String> {
    let mut nodes = BTreeMap::<&str, (u64, u64)>::new();
    for replica in replicas {
        let (by_sensor, all) = nodes.entry(&replica.node).or_default();
        *by_sensor += if replica.layout == Layout::BySensor.name() { replica.rows } else { 0 };
        *all += replica.rows;
    }
    nodes.into_iter().max_by_key(|&(_, rows)| rows).map(|(node, _)| node.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_victim_has_the_most_rows_by_sensor_or_failing_that_the_most_rows() {
        let replica = |(node, layout, rows): (&str, &str, u64)| Replica {
            node: node.to_owned(),
            layout: layout.to_owned(),
            rows,
            ..Replica::default()
        };
        let all = [("1", "by_time", 90), ("2", "by_time", 5), ("2", "by_sensor", 7)].map(replica);
        assert_eq!(victim(&all).as_deref(), Some("2"));
        assert_eq!(victim(&all[..2]).as_deref(), Some("1"));
    }
}
