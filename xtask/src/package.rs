//! Packs a release build with its documents, for hosts that have no compiler.

use std::env::consts::{ARCH, OS};
use std::fs;
use std::process::Command;

use anyhow::Result;

use crate::{cargo_in, root, run, target};

const BESIDE_THE_PROGRAM: [&str; 5] = ["CHANGELOG.md", "LICENSE", "README.md", "deploy", "docs"];

pub fn package() -> Result<()> {
    run(cargo_in("release", "build").arg("--locked"))?;
    let name = format!("trefoil-{}-{ARCH}-{OS}", env!("CARGO_PKG_VERSION"));
    let (folder, archive) = (target().join(&name), target().join(format!("{name}.tar.gz")));
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir(&folder)?;
    let program = target().join("release/trefoil");
    let mut copy = Command::new("cp");
    run(copy.arg("-R").args(BESIDE_THE_PROGRAM).args([&program, &folder]).current_dir(root()))?;
    run(Command::new("tar").arg("-czf").arg(&archive).arg(&name).current_dir(target()))?;
    fs::remove_dir_all(folder)?;
    println!("{}", archive.display());
    Ok(())
}
