//! A few of a node's peers, written down off its data disk.
//!
//! An emptied disk looks like a new one, and the node that founded a cluster would found another. So
//! it must first ask the peers on this list, and may found only once each has said that it is no longer
//! in that cluster. A disk from before those peers joined would carry on [alone](crate::sole_voter), so the list
//! also says which catalog it is from. The file is text: the cluster's id and that catalog's epoch and version,
//! and then an address on each line.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::Catalog;
use trefoil_model::{Error, ErrorKind, NodeId, Result};

use crate::catalog::copy::CatalogCopy;
use crate::join::Identity;
use crate::net::lane::ClusterId;
use crate::public_folder::{check_is_own, claim};
use crate::threads::blocking;

/// More than the catalog has voters. Any one of them is enough to prevent a rival.
const MOST: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Acquaintances {
    pub cluster: ClusterId,
    /// The number of the epoch, and the version at which the nodes last changed in it.
    as_of: (u64, u64),
    pub addresses: Vec<String>,
}

impl Acquaintances {
    /// A file that is there and cannot be read still says that there was a cluster, so that is an error.
    pub fn load(file: &Path) -> Result<Option<Self>> {
        let text = match check_is_own(file).and_then(|()| fs::read_to_string(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            outcome => outcome.map_err(|error| Error::from(error).context(file.display()))?,
        };
        let mut lines = text.lines();
        let mut head = lines.next().unwrap_or_default().split(' ');
        let cluster = head.next().and_then(|id| u128::from_str_radix(id, 16).ok());
        let cluster = cluster.map(ClusterId).ok_or_else(|| {
            ErrorKind::Io
                .error(format!("{} is not a list of peers", file.display()))
                .with_hint("Remove it, and name the cluster's other nodes with --join.")
        })?;
        let mut number = || head.next().and_then(|it| it.parse().ok()).unwrap_or(0);
        let as_of = (number(), number());
        Ok(Some(Self { cluster, as_of, addresses: lines.map(str::to_owned).collect() }))
    }

    /// The latest list of `cluster`'s that can be read in any of these files.
    pub fn latest(files: &[PathBuf], cluster: ClusterId) -> Option<Self> {
        let lists = files.iter().filter_map(|file| Self::load(file).ok().flatten());
        lists.filter(|list| list.cluster == cluster).max_by_key(|list| list.as_of)
    }

    pub fn epoch_number(&self) -> u64 {
        self.as_of.0
    }

    pub fn is_ahead_of(&self, catalog: &Catalog) -> bool {
        self.as_of > as_of(catalog)
    }

    /// The catalog's voters come first, since a cluster that works has most of them running.
    fn of(me: NodeId, cluster: ClusterId, catalog: &Catalog) -> Self {
        let mut others: Vec<_> =
            catalog.nodes.values().filter(|it| it.member.node != me && it.disk != 0).collect();
        others.sort_by_key(|other| !catalog.voters.contains(&other.member));
        let addresses = others.iter().take(MOST).map(|other| other.addresses.peer.clone());
        Self { cluster, as_of: as_of(catalog), addresses: addresses.collect() }
    }

    fn save(&self, file: &Path) -> io::Result<()> {
        // Nodes that share a configuration share the file.
        let draft = file.with_added_extension(std::process::id().to_string());
        let mut out = claim(&draft).and_then(|()| File::create(&draft))?;
        let (epoch, version) = self.as_of;
        writeln!(out, "{:032x} {epoch} {version}", self.cluster.0)?;
        self.addresses.iter().try_for_each(|address| writeln!(out, "{address}"))?;
        out.sync_all()?;
        fs::rename(draft, file)?;
        File::open(std::path::absolute(file)?.with_file_name(""))?.sync_all()
    }
}

fn as_of(catalog: &Catalog) -> (u64, u64) {
    (catalog.epoch.number() as u64, catalog.nodes_version)
}

/// Keeps `file` close behind the catalog, and never takes it back. A node that is alone leaves none.
pub(crate) async fn keep_noting(
    file: PathBuf,
    Identity { cluster, member }: Identity,
    copy: Arc<CatalogCopy>,
) -> Result<()> {
    let (mut changes, mut noted) =
        (copy.watch(), Acquaintances::latest(std::slice::from_ref(&file), cluster));
    loop {
        let known = Acquaintances::of(member.node, cluster, &changes.borrow_and_update());
        let is_news = |noted: &Acquaintances| known != *noted && known.as_of >= noted.as_of;
        if noted.as_ref().map_or(!known.addresses.is_empty(), is_news) {
            let to = file.clone();
            match blocking(move || known.save(&to).map(|()| known)).await {
                Ok(known) => noted = Some(known),
                Err(error) => {
                    tracing::warn!("cannot write {}: {error}", file.display());
                    tokio::time::sleep(RETRY_AFTER).await;
                    continue;
                }
            }
        }
        changes.changed().await.expect("the copy is held here");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_list_is_an_error_and_not_a_missing_one() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("peers");
        assert_eq!(Acquaintances::load(&file), Ok(None));
        let addresses = vec!["a:1".into(), "b:2".into()];
        let known = Acquaintances { cluster: ClusterId(7), as_of: (1, 9), addresses };
        known.save(&file).unwrap();
        assert_eq!(Acquaintances::load(&file), Ok(Some(known)));
        fs::write(&file, "").unwrap();
        assert!(Acquaintances::load(&file).is_err());
    }

    #[test]
    fn another_account_can_neither_forge_a_list_nor_have_one_written_through_a_link() {
        use std::os::unix::fs::{PermissionsExt, symlink};
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o1777)).unwrap();
        let (file, victim) = (dir.path().join("peers"), dir.path().join("victim"));
        fs::write(&victim, "kept").unwrap();
        symlink(&victim, file.with_added_extension(std::process::id().to_string())).unwrap();
        let known = Acquaintances { cluster: ClusterId(7), as_of: (1, 9), addresses: Vec::new() };
        known.save(&file).unwrap();
        assert_eq!(fs::read_to_string(&victim).unwrap(), "kept");
        assert_eq!(Acquaintances::load(&file), Ok(Some(known)));
        fs::set_permissions(&file, fs::Permissions::from_mode(0o666)).unwrap();
        assert!(Acquaintances::load(&file).is_err());
    }
}
