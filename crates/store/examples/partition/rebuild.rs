//! Two ways to make a lost layout from a survivor's: sort after copying, or before.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use trefoil_model::{Layout, Table};
use trefoil_store::{Options, Replica};

use crate::timed;

/// The network is not measured. Its time is reckoned at a node's default copy rate.
const BYTES_A_SECOND: f64 = (128 << 20) as f64;

/// Rebuilds `lost` from `survivor` in both ways, and prints what each took.
pub fn compare(survivor: &Replica, table: &Arc<Table>, lost: &Layout) -> Result<()> {
    survivor.flush()?;
    let open = |dir: &Path| Replica::open(dir, Arc::clone(table), lost.clone(), Options::default());
    for sorts_first in [false, true] {
        let [mut on_survivor, mut installing, mut sorting] = [Duration::ZERO; 3];
        let (sorted, staging, new) =
            (tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?);
        let bytes = timed(&mut on_survivor, || {
            if !sorts_first {
                return send(survivor, staging.path());
            }
            let checkpoint = survivor.checkpoint()?;
            for (name, path) in checkpoint.files() {
                fs::hard_link(path, sorted.path().join(name))?;
            }
            let sorted = open(sorted.path())?;
            sort(&sorted)?;
            send(&sorted, staging.path())
        })?;
        let new = open(new.path())?;
        timed(&mut installing, || new.install(staging.path()))?;
        timed(&mut sorting, || sort(&new))?;
        ensure!(new.view().audit()? == survivor.view().audit()?, "the copy differs");

        let whole =
            on_survivor + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND) + installing;
        println!(
            "  to {}, {}: {:.1} MB sent, survivor's CPU {on_survivor:.2?}, checking {installing:.2?}, \
             three copies after {whole:.2?}, own order after {:.2?}",
            lost.name,
            if sorts_first { "sorted first" } else { "copied first" },
            bytes as f64 / 1e6,
            whole + sorting,
        );
    }
    Ok(())
}

/// Reads and writes every byte of a checkpoint, and says how many there are.
fn send(from: &Replica, staging: &Path) -> Result<usize> {
    let checkpoint = from.checkpoint()?;
    let copy = |(name, path): (String, _)| {
        let bytes = fs::read(path)?;
        fs::write(staging.join(name), &bytes)?;
        Ok(bytes.len())
    };
    checkpoint.files().into_iter().map(copy).sum()
}

fn sort(replica: &Replica) -> Result<()> {
    while replica.stats().foreign_segments > 0 {
        replica.merge()?;
    }
    Ok(())
}
