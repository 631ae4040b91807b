//! Keeps backups and the nodes' own files apart.

use std::path::{Path, PathBuf};

use trefoil_backup::Location;
use trefoil_model::{ErrorKind, Result};

/// The folders of a data directory in which a node deletes what it does not know, by how their names begin.
const NODES_FOLDERS: [&str; 6] =
    ["log", trefoil_log::SET_ASIDE, "replicas", "backups", "scratch", "former-"];
/// The small files that it may come to have. A folder in the place of one would keep the node from starting.
const NODES_FILES: [&str; 16] = [
    "allow-recovery",
    "apply-delay",
    "catalog",
    "disk",
    "format",
    "founding",
    "hosted",
    "identity",
    "lapses",
    "inode",
    "lock",
    "recovery",
    "retired",
    "scrub",
    "suspended",
    "voter",
];

/// Fails if a folder for backups overlaps any node's data directory, or `data_dir`.
///
/// The data directories of a cluster are emptied and replaced as a matter of course. That of a node which
/// `is_alone` is not, and may be the only volume that its service or container can write. So it may have a place
/// beside the node's files, and then this returns true.
pub fn check_place(location: &Location, data_dir: Option<&Path>, is_alone: bool) -> Result<bool> {
    let Some(place) = location.folder().as_deref().map(resolved) else { return Ok(false) };
    let refusal = |dir: &Path| {
        Err(ErrorKind::InvalidParameter
            .error(format!(
                "{} overlaps a node's data directory, {}",
                location.place,
                dir.display()
            ))
            .with_hint("Give backups a folder of their own, on another disk."))
    };
    // Any of a node's folders may be a link to another disk.
    let overlaps = |own: PathBuf| own.starts_with(&place) || place.starts_with(own);
    let data_dir = data_dir.map(resolved);
    if let Some(dir) = &data_dir
        && (dir.starts_with(&place)
            || NODES_FOLDERS.iter().any(|it| overlaps(resolved(&dir.join(it)))))
    {
        return refusal(dir);
    }
    let is_data_dir = |dir: &&Path| dir.join("lock").is_file() && dir.join("replicas").is_dir();
    let Some(dir) = place.ancestors().find(is_data_dir) else { return Ok(false) };
    let is_free = |name: &str| {
        !NODES_FOLDERS.iter().any(|own| name.starts_with(own))
            && !NODES_FILES.contains(&name.trim_end_matches(".new"))
    };
    let first = place.strip_prefix(dir).ok().and_then(|inside| inside.iter().next());
    let is_beside = first.is_some_and(|name| is_free(&name.to_string_lossy()));
    match is_alone && is_beside && data_dir.as_deref().is_none_or(|own| own == dir) {
        true => Ok(true),
        false => refusal(dir),
    }
}

/// A path without links or `..`, of which the end need not exist yet.
fn resolved(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => {
            let path = resolved(parent).join(name);
            path.canonicalize().unwrap_or(path)
        }
        (Some(parent), None) => resolved(parent).parent().unwrap_or(Path::new("/")).to_owned(),
        (None, _) => path.to_owned(),
    })
}
