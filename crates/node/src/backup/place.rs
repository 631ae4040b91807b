//! Keeps backups and the nodes' own files apart.

use std::path::{Path, PathBuf};

use trefoil_backup::Location;
use trefoil_model::{ErrorKind, Result};

/// The folders of a data directory in which a node deletes what it does not know, by how their names begin.
const NODES_OWN: [&str; 5] = ["log", "replicas", "backups", "scratch", "former-"];

/// Fails if a folder for backups holds `data_dir`, or is any node's data directory, or lies among its files.
pub fn check_place(location: &Location, data_dir: Option<&Path>) -> Result<()> {
    let Some(place) = location.folder().as_deref().map(resolved) else { return Ok(()) };
    let is_among_its_files = |dir: &&Path| {
        let first = place.strip_prefix(dir).ok().and_then(|inside| inside.iter().next());
        let is_own = |name: &str| NODES_OWN.iter().any(|own| name.starts_with(own));
        first.is_none_or(|name| is_own(&name.to_string_lossy()))
            && dir.join("lock").is_file()
            && dir.join("replicas").is_dir()
    };
    let within = data_dir.map(resolved).filter(|dir| dir.starts_with(&place));
    let Some(dir) = within.as_deref().or(place.ancestors().find(is_among_its_files)) else {
        return Ok(());
    };
    Err(ErrorKind::InvalidParameter
        .error(format!("{} overlaps a node's data directory, {}", location.place, dir.display()))
        .with_hint("Give backups a folder of their own, on another disk."))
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
