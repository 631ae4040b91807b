//! Harm to a node's files, knowing no more of them than their names.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

/// The size of the file system that a node gets when disks are to be filled. It lives in memory.
const SMALL_DISK: &str = "size=1g";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileKind {
    Segment,
    Manifest,
    Log,
}

impl FileKind {
    fn of(file: &Path) -> Option<Self> {
        let name = file.file_name()?.to_str()?;
        match file.extension().and_then(|extension| extension.to_str()) {
            Some("segment" | "series") => Some(Self::Segment),
            Some("raftlog" | "rewrite") => Some(Self::Log),
            _ => ["manifest", "catalog"].contains(&name).then_some(Self::Manifest),
        }
    }
}

/// Flips a bit in, truncates or deletes one file of this kind. Says which, if there was one.
pub fn damage(data: &Path, kind: FileKind, rng: &mut impl Rng) -> Result<Option<String>> {
    let mut candidates = Vec::new();
    list_live(data, &mut candidates);
    candidates.retain(|file| FileKind::of(file) == Some(kind));
    candidates.sort();
    let Some(path) = candidates.choose(rng) else { return Ok(None) };
    let (file, content) = match (File::options().write(true).open(path), fs::read(path)) {
        (Ok(file), Ok(content)) => (file, content),
        // A merge has just removed it.
        _ => return Ok(None),
    };
    // A log may end in space that was set aside and never written.
    let Some(last) = content.iter().rposition(|&byte| byte != 0) else { return Ok(None) };
    let (at, name) = (rng.random_range(0..=last), path.strip_prefix(data)?.display());
    Ok(Some(match rng.random_range(0..3) {
        0 => {
            file.write_all_at(&[content[at] ^ (1 << rng.random_range(0..8))], at as u64)?;
            format!("a bit flipped at {at} of {last} in {name}")
        }
        1 => {
            file.set_len(at as u64)?;
            format!("{name} cut at {at} of {last}")
        }
        _ => {
            remove(path)?;
            format!("{name} deleted")
        }
    }))
}

fn list_live(folder: &Path, files: &mut Vec<PathBuf>) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        // No node reads what an earlier disk has left, so harming that would test nothing.
        if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("former-")) {
            continue;
        }
        if path.is_dir() { list_live(&path, files) } else { files.push(path) }
    }
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    let status = Command::new("cp").arg("-a").args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}

/// Gives `folder` a small file system of its own.
pub fn mount_small(folder: &Path) -> Result<()> {
    let mut mount = Command::new("mount");
    let status = mount.args(["-t", "tmpfs", "-o", SMALL_DISK, "tmpfs"]).arg(folder).status()?;
    ensure!(status.success(), "cannot mount a file system on {}", folder.display());
    Ok(())
}

/// Grows `filler`, which is on a [small](mount_small) file system, until there is no room.
pub fn fill(filler: &Path) -> Result<()> {
    let zeros = vec![0; 1 << 20];
    let mut file = File::options().create(true).append(true).open(filler)?;
    loop {
        match file.write_all(&zeros) {
            Err(error) if error.kind() == ErrorKind::StorageFull => return Ok(()),
            written => written?,
        }
    }
}

/// Grows or shrinks the filler of a [small](mount_small) disk, until the node's replicas take about 72% of the
/// room that they have.
pub fn nearly_fill(disk: &Path) -> Result<()> {
    const WAL_SIZE: u64 = 512 << 20;
    let [stored, log] = ["data/replicas", "data/log"].map(|folder| {
        let mut files = Vec::new();
        list_live(&disk.join(folder), &mut files);
        files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>()
    });
    let filler = File::options().create(true).append(true).open(disk.join("filler"))?;
    let space = rustix::fs::fstatvfs(&filler)?;
    let room = filler.metadata()?.len() + space.f_bavail * space.f_frsize;
    let for_the_log =
        WAL_SIZE / 8 + WAL_SIZE.saturating_sub(log).min(space.f_blocks * space.f_frsize / 8);
    let length = room.saturating_sub(for_the_log + stored * 28 / 72).max(1);
    let before = filler.metadata()?.len();
    match length.checked_sub(before).filter(|&more| more > 0) {
        Some(more) => {
            Ok(rustix::fs::fallocate(&filler, rustix::fs::FallocateFlags::empty(), before, more)?)
        }
        None => Ok(filler.set_len(length)?),
    }
}
