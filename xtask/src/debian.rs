//! Unpacks the Debian packages that the tests need into `target/debian`.
//!
//! Nothing is installed on the system, so this needs no root: apt keeps its lists under that folder
//! too. On a system without apt nothing is done, and the tests look for the same files under `/`.

use std::fs;
use std::process::Command;

use anyhow::Result;

use crate::{root, run, target};

const LIST: &str = "tests/debian-packages.txt";

/// Makes sure that the folder holds the packages of the list.
pub fn unpack_packages() -> Result<()> {
    let (folder, wanted) = (target().join("debian"), fs::read_to_string(root().join(LIST))?);
    let (apt, unpacked) = (folder.join("apt"), folder.join("unpacked.txt"));
    if fs::read_to_string(&unpacked).is_ok_and(|unpacked| unpacked == wanted) {
        return Ok(());
    }
    if Command::new("apt-get").arg("--version").output().is_err() {
        eprintln!("There is no apt-get here. The tests need your system's equivalents of {LIST}.");
        return Ok(());
    }

    let (lists, downloads) = (apt.join("lists"), apt.join("archives"));
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(lists.join("partial"))?;
    fs::create_dir_all(downloads.join("partial"))?;
    let apt_get = |verb: &str| {
        let mut command = Command::new("apt-get");
        command.args(["-qq", verb]).current_dir(&downloads);
        command.arg(format!("-oDir::State::Lists={}", lists.display()));
        command.arg(format!("-oDir::Cache={}", apt.display()));
        command
    };
    run(&mut apt_get("update"))?;
    let names = wanted.lines().filter_map(|line| line.split('#').next()?.split_whitespace().next());
    // This fetches the packages and what they depend on, apart from whatever the system has already.
    let only_fetch =
        ["--download-only", "--no-install-recommends", "--yes", "-oDebug::NoLocking=1"];
    run(apt_get("install").args(only_fetch).args(names))?;
    for package in fs::read_dir(&downloads)? {
        let package = package?.path();
        if package.extension().is_some_and(|extension| extension == "deb") {
            run(Command::new("dpkg-deb").arg("--extract").arg(package).arg(&folder))?;
        }
    }
    fs::remove_dir_all(apt)?;
    Ok(fs::write(unpacked, wanted)?)
}
