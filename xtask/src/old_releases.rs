//! Builds the releases whose files no longer open, and tests the way forward from each.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::{cargo_in, python_in_tests, root, run, target};

/// Those of formats 3 and 10.
const COMMITS: [&str; 2] = ["6e7019f", "860ddf4"];

pub fn migrate_from_each() -> Result<()> {
    let outcomes = COMMITS.map(|commit| {
        let program = build(commit)?;
        let files = ["old_releases.py", "test_migrate.py"];
        run(python_in_tests("pytest")?.args(files).env("TREFOIL_SOURCE_BIN", program))
    });
    outcomes.into_iter().collect()
}

/// Only the program is kept.
fn build(commit: &str) -> Result<PathBuf> {
    let folder = target().join("old-releases").join(commit);
    let (program, archive) = (folder.with_extension("bin"), folder.join("source.tar"));
    if !program.exists() {
        fs::create_dir_all(&folder)?;
        run(Command::new("git").args(["archive", commit, "-o"]).arg(&archive).current_dir(root()))?;
        run(Command::new("tar").arg("-xf").arg(&archive).current_dir(&folder))?;
        run(cargo_in("dev", "build")
            .args(["--locked", "--package", "trefoil"])
            .envs([("CARGO_PROFILE_DEV_DEBUG", "false"), ("CARGO_INCREMENTAL", "0")])
            .env("CARGO_TARGET_DIR", folder.join("target"))
            .current_dir(&folder))?;
        fs::rename(folder.join("target/debug/trefoil"), &program)?;
        fs::remove_dir_all(folder)?;
    }
    Ok(program)
}
