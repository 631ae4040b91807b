//! Builds earlier releases from the repository's history, to test the way forward from each.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::{PROFILE, cargo, cargo_in, python_in_tests, root, run, target};

/// The previous release, of format 18. It shares a cluster with this one.
const PREVIOUS: &str = "a8b54d98";
/// The last release that is left by a full stop.
const OF_FORMAT_17: &str = "72c7a752";
/// Release 0.2.0. It writes the old data that no archive can hold, since its age matters: trash, retention and aggregates.
const OF_FORMAT_15: &str = "27786b8d";
/// Those of formats 3 and 10, whose files no longer open.
const COMMITS: [&str; 2] = ["6e7019f", "860ddf4"];

pub fn migrate_from_each() -> Result<()> {
    let outcomes = COMMITS.map(|commit| {
        let program = build(commit)?;
        let files = ["upgrades/old_releases.py", "files/test_migrate.py"];
        run(python_in_tests("pytest")?.args(files).env("TREFOIL_SOURCE_BIN", program))
    });
    outcomes.into_iter().collect()
}

pub fn previous() -> Result<PathBuf> {
    // Its tests carry little load, and this level builds in less time.
    build_beside_ours(PREVIOUS, "1")
}

pub fn of_format_17() -> Result<PathBuf> {
    build_beside_ours(OF_FORMAT_17, "2")
}

pub fn of_format_15() -> Result<PathBuf> {
    build_beside_ours(OF_FORMAT_15, "2")
}

/// The program of a recent commit. It is kept with the compiled libraries, which it shares.
fn build_beside_ours(commit: &str, opt_level: &str) -> Result<PathBuf> {
    let libraries =
        root().join(env::var_os("CARGO_BUILD_BUILD_DIR").map_or_else(target, PathBuf::from));
    kept_in(&libraries, commit, |source| {
        // Another level of optimisation keeps its crates apart from ours, which have the same names.
        // Naming the examples resolves the features that the tests do.
        run(cargo("build")
            .args(["--locked", "--workspace", "--bin", "trefoil", "--examples"])
            .envs([("CARGO_PROFILE_CHECKED_OPT_LEVEL", opt_level), ("CARGO_INCREMENTAL", "0")])
            .env("CARGO_BUILD_BUILD_DIR", &libraries)
            .env("CARGO_TARGET_DIR", source.join("target"))
            .current_dir(source))?;
        Ok(source.join("target").join(PROFILE))
    })
}

fn build(commit: &str) -> Result<PathBuf> {
    kept_in(&target(), commit, |source| {
        run(cargo_in("dev", "build")
            .args(["--locked", "--package", "trefoil"])
            .envs([("CARGO_PROFILE_DEV_DEBUG", "false"), ("CARGO_INCREMENTAL", "0")])
            .env("CARGO_TARGET_DIR", source.join("target"))
            .current_dir(source))?;
        Ok(source.join("target/debug"))
    })
}

/// Only the program is kept. `compile` is given the source, and returns the folder that has the program.
fn kept_in(
    dir: &Path,
    commit: &str,
    compile: impl FnOnce(&Path) -> Result<PathBuf>,
) -> Result<PathBuf> {
    let folder = dir.join("old-releases").join(commit);
    let (program, archive) = (folder.with_extension("bin"), folder.join("source.tar"));
    if !program.exists() {
        fs::create_dir_all(&folder)?;
        run(Command::new("git").args(["archive", commit, "-o"]).arg(&archive).current_dir(root()))
            .context(
                "the tests of upgrades need the repository's history (git fetch --unshallow)",
            )?;
        // With its commit's time, a file would look older than what another release has left in a shared build folder.
        run(Command::new("tar").arg("-xmf").arg(&archive).current_dir(&folder))?;
        fs::copy(compile(&folder)?.join("trefoil"), folder.join("trefoil"))?;
        fs::rename(folder.join("trefoil"), &program)?;
        fs::remove_dir_all(folder)?;
    }
    Ok(program)
}
