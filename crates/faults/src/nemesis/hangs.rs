//! Calls that hang inside a node: its lookups of names, its messages, and its reads and fsyncs of files.
//!
//! A library is preloaded into the nodes, and obeys files in each node's folder. No lookup leaves its process.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{HOLD, Kind, Nemesis, links};

const SOURCES: [(&str, &str); 2] = [
    ("fsync.c", include_str!("../../../../tests/harness/fsync.c")),
    ("names.c", include_str!("../../../../tests/harness/names.c")),
];
/// The file that says how many milliseconds a lookup takes.
pub const LOOKUP_TIME: &str = "lookup-time";
/// Longer than connecting may take.
const SLOW_LOOKUP_MILLIS: u32 = 1200;

/// Builds the library, and returns its path.
pub fn build_library(dir: &Path) -> Result<PathBuf> {
    let (library, mut compiler) = (dir.join("hangs.so"), Command::new("cc"));
    compiler.args(["-w", "-shared", "-fPIC", "-o"]).arg(&library);
    for (name, source) in SOURCES {
        fs::write(dir.join(name), source)?;
        compiler.arg(dir.join(name));
    }
    let status = compiler.args(["-ldl", "-lpthread"]).status().context("this fault needs `cc`")?;
    ensure!(status.success(), "cc failed");
    Ok(library)
}

/// Holds up a node's `calls` on some files during `meanwhile`. Returns how many it has held.
pub async fn hang(
    folder: &Path,
    (calls, files): (&str, &str),
    meanwhile: impl Future<Output = Result<()>>,
) -> Result<u64> {
    let (rule, count) = (folder.join("rule-0"), folder.join("rule-0.count"));
    fs::write(&count, "")?;
    std::os::unix::fs::symlink(format!("hang 0 0 {} {calls} *:{files}", u32::MAX), &rule)?;
    let outcome = meanwhile.await;
    fs::remove_file(rule)?;
    // The calls look every 20 ms.
    tokio::time::sleep(Duration::from_millis(25)).await;
    outcome.and(Ok(fs::metadata(count)?.len()))
}

impl Nemesis<'_> {
    /// Has something hang in the first of the nodes, or in all, and says what.
    pub(super) async fn block(&mut self, kind: Kind, nodes: &[usize]) -> Result<String> {
        let (node, folder) = (nodes[0], self.cluster.path(nodes[0], ""));
        if let Kind::SilentNames | Kind::SlowNames = kind {
            let time = if kind == Kind::SlowNames { SLOW_LOOKUP_MILLIS } else { i32::MAX as u32 };
            self.set_lookup_time(nodes, time)?;
            self.cluster.end(&[node], Signal::KILL).await?;
            // All must dial again.
            self.break_connections(&links(nodes, nodes)).await;
            self.cluster.network.heal();
            self.cluster.start(node)?;
            self.wait(HOLD.end..2 * HOLD.end).await;
            return self.set_lookup_time(nodes, 0).map(|()| String::new());
        }
        let held = match kind {
            // The loss of a peer is a message.
            Kind::BlockedOutput => {
                let loss = async {
                    self.cluster.end(&nodes[1..2], Signal::KILL).await?;
                    self.wait(HOLD.end..HOLD.end + 1).await;
                    Ok(())
                };
                hang(&folder, ("write", "*/node-*/log"), loss).await?
            }
            _ => {
                let wait = async {
                    self.wait(HOLD).await;
                    Ok(())
                };
                hang(&folder, ("read", "*.segment"), wait).await?
            }
        };
        Ok(format!("{held} calls held"))
    }

    fn set_lookup_time(&self, nodes: &[usize], millis: u32) -> Result<()> {
        let set = |&node| fs::write(self.cluster.path(node, LOOKUP_TIME), millis.to_string());
        Ok(nodes.iter().try_for_each(set)?)
    }
}
