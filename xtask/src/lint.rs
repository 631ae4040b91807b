//! Lints what is not Rust: Python, JavaScript, the files for Kubernetes and the links in Markdown.

use std::collections::HashSet;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{install_python_packages, root, run, target};

const PYTHON_PACKAGES: (&str, &str) = ("lint-venv", ".ci/requirements.txt");
const OLDEST_KUBERNETES: &str = "1.32";
const NODE_PACKAGES: [&str; 3] = ["eslint@10.17.0", "@eslint/js@10.0.1", "globals@17.16.0"];

/// A linter that fails does not hide the rest.
pub fn lint() -> Result<()> {
    let python = install_python_packages(PYTHON_PACKAGES)?;
    let python = |arguments: &[&str], files: &[String]| {
        run(Command::new(&python).args(arguments).args(files).current_dir(root()))
    };
    let all = files(&["*.py"])?;
    let source = Vec::from_iter(all.iter().filter(|it| !it.starts_with("tests/")).cloned());
    let outcomes = [
        python(&["scripts/check_links.py"], &files(&["*.md"])?),
        python(&["-m", "ruff", "check"], &all),
        python(&["-m", "mypy", "--strict", "--cache-dir", "target/mypy"], &source),
        python(
            &["-m", "kubernetes_validate", "--strict", "-k", OLDEST_KUBERNETES],
            &files(&["deploy/kubernetes/*.yaml"])?,
        ),
        eslint(&files(&["*.js", "*.cjs", "*.mjs"])?),
    ];
    outcomes.into_iter().collect()
}

fn eslint(files: &[String]) -> Result<()> {
    let folder = target().join("eslint");
    let install = ["install", "--silent", "--no-audit", "--prefer-offline", "--prefix"];
    run(Command::new("npm").args(install).arg(&folder).args(NODE_PACKAGES))?;
    let modules = folder.join("node_modules");
    run(Command::new(modules.join(".bin/eslint"))
        .args(["--config", ".ci/eslint.config.cjs"])
        .args(files)
        .env("NODE_PATH", modules)
        .current_dir(root()))
}

/// The project's files that match, committed or not, but for those from before the linters.
fn files(patterns: &[&str]) -> Result<Vec<String>> {
    let exempt = fs::read_to_string(root().join(".ci/unlinted.txt"))?;
    let exempt = HashSet::<_>::from_iter(exempt.lines());
    let listed = Command::new("git")
        .args(["ls-files", "-z", "--cached", "--others", "--exclude-standard"])
        .args(patterns)
        .current_dir(root())
        .output()
        .context("cannot run git")?;
    ensure!(listed.status.success(), "{}", String::from_utf8_lossy(&listed.stderr));
    let names = String::from_utf8(listed.stdout)?;
    let is_wanted = |name: &&str| !exempt.contains(name) && root().join(name).exists();
    Ok(names.split_terminator('\0').filter(is_wanted).map(String::from).collect())
}
