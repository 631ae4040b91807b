//! Making a lost layout from a survivor's files.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use trefoil_model::{Layout, Table};
use trefoil_store::{Options, Predecessor, Replica};

use crate::timed;

/// Rebuilds `lost` from `survivor`, and prints what each step took. The network is left out.
pub fn measure(survivor: &Replica, table: &Arc<Table>, lost: &Layout) -> Result<()> {
    let (checkpoint, staging, dir) =
        (survivor.checkpoint()?, tempfile::tempdir()?, tempfile::tempdir()?);
    let new = Replica::open(dir.path(), Arc::clone(table), lost.clone(), Options::default())?;
    let [mut copying, mut checking, mut sorting] = [Duration::ZERO; 3];
    for (name, path) in checkpoint.files() {
        timed(&mut copying, || fs::write(staging.path().join(name), fs::read(path)?))?;
    }
    timed(&mut checking, || new.install_over(&Predecessor::Nothing, staging.path(), &drop))?;
    while new.stats().foreign_segments > 0 {
        timed(&mut sorting, || new.merge())?;
    }
    let stats = new.stats();
    ensure!(new.view().audit()? == survivor.view().audit()?, "the copy differs");

    let [copying, checking, sorting] =
        [copying, checking, sorting].map(|it| it.as_nanos() as f64 / stats.rows as f64);
    let (name, bytes) = (&lost.name, stats.bytes as f64 / stats.rows as f64);
    println!(
        "  to {name}, ns a row: copy {copying:.1}, check {checking:.1}, sort {sorting:.1}; {bytes:.3} bytes a row"
    );
    Ok(())
}
