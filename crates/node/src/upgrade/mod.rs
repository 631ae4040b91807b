//! Rolling upgrades: raising the version of the formats that the cluster writes.
//!
//! A new release writes the formats of the one before it, so nodes can be upgraded one at a time, and
//! put back. `FINISH UPGRADE` ends that, in two steps:
//!
//! 1. Every node *prepares*: it checks that it knows the new version, and saves a file of that version.
//!    The old program refuses a data directory with that file, and the node refuses peers that run it.
//! 2. The catalog names the new version, unless a node has joined since the first step began. Each node
//!    writes it from when it hears so.
//!
//! So no node that could be sent something in the new format can be running the old program. If the
//! second step never comes, nothing new has been written, and the statement can be sent again.
//!
//! A new cluster needs neither step, nor does one that has been stopped in a format which this release cannot write.
//! The catalog's first leader [raises](raising) their versions before it serves.

pub(crate) mod older_peers;
#[cfg(test)]
mod replay_tests;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_catalog::{Catalog, Change};
use trefoil_model::{Error, ErrorKind, NodeId, Result, format};

use crate::catalog::client::CatalogClient;
use crate::disk::{self, Disk};
use crate::net::call::{Call, Handlers};
use crate::net::leaders::Leaders;
use crate::net::versions::{PREPARED, oldest_allowed};
use crate::runtime::threads::blocking;

const FILE: &str = "format";

/// Asks whether a node knows a version and, if it is `binding`, to prepare for it.
#[derive(Serialize, Deserialize)]
struct Prepare {
    version: u8,
    binding: bool,
}

impl Call for Prepare {
    type Reply = Result<()>;
    const NAME: &'static str = "prepare_format";
}

/// Reads what an earlier process has prepared for. It must come before any peer is spoken to.
pub(crate) fn recall(disk: &Disk) -> Result<()> {
    // The log is about to get entries that an older program would take for damage. This file stops that
    // program before it reads them. There is no way back from here, so the previous format is passed over.
    if is_of_old_format(disk.root())? {
        disk.save_as(format::VERSION, FILE, &format::VERSION)?;
    }
    PREPARED.fetch_max(disk.load(FILE)?.unwrap_or(0), SeqCst);
    Ok(())
}

/// Whether a release that shares no cluster with this one has written this data directory, and could still open it.
fn is_of_old_format(root: &Path) -> Result<bool> {
    let newest = disk::version_in(root, FILE)?.or(disk::version_in(root, "identity")?);
    Ok(newest.is_some_and(|it| it < format::PREVIOUS))
}

/// The change that a leader must make before it serves, if its catalog is new or of a format that no node writes.
///
/// The latter gets the version that this node has prepared for, which shuts out any peer that does not know it.
pub(crate) fn raising(catalog: &Catalog) -> Option<Change> {
    let format = match catalog.founder {
        None => format::VERSION,
        Some(_) if catalog.format < format::PREVIOUS => oldest_allowed(),
        Some(_) => return None,
    };
    let nodes_version = catalog.nodes_version;
    (catalog.format < format).then_some(Change::SetFormat { format, nodes_version })
}

pub(crate) fn serve(disk: &Arc<Disk>, handlers: &mut Handlers) {
    handlers.serve(disk, |disk, Prepare { version, binding }| async move {
        check_known(version)?;
        if binding { prepare(disk, version).await } else { Ok(()) }
    });
}

fn check_known(version: u8) -> Result<()> {
    let newest = format::VERSION;
    let unknown = || format!("it knows no format after {newest}, and {version} is wanted");
    (version <= newest).then_some(()).ok_or_else(|| ErrorKind::UnknownFormat.error(unknown()))
}

async fn prepare(disk: Arc<Disk>, version: u8) -> Result<()> {
    static SAVING: Mutex<()> = Mutex::new(());
    if version <= oldest_allowed() {
        return Ok(());
    }
    blocking(move || {
        let _alone = SAVING.lock();
        if version > PREPARED.load(SeqCst) {
            disk.save_as(version, FILE, &version)?;
            PREPARED.fetch_max(version, SeqCst);
        }
        Ok(())
    })
    .await
}

/// Keeps this node writing the catalog's version. One that joins later prepares here.
pub(crate) async fn follow(
    mut catalogs: watch::Receiver<Arc<Catalog>>,
    disk: Arc<Disk>,
) -> Result<()> {
    loop {
        let is_newer = |catalog: &Arc<Catalog>| catalog.format > format::active();
        let Ok(version) = catalogs.wait_for(is_newer).await.map(|it| it.format) else {
            return Ok(());
        };
        adopt(disk.clone(), version).await?;
    }
}

/// Has this node write the version that the catalog names.
pub(crate) async fn adopt(disk: Arc<Disk>, version: u8) -> Result<()> {
    check_known(version).map_err(|error| error.context("this node needs a newer release"))?;
    prepare(disk, version).await?;
    if version > format::active() {
        format::activate(version);
        tracing::info!("writing format {version}");
    }
    Ok(())
}

/// Raises the cluster's version to this release's.
pub(crate) async fn finish(client: &CatalogClient, leaders: &Leaders) -> Result<()> {
    let (catalog, version) = (client.copy.get(), format::VERSION);
    if version <= catalog.format {
        return Ok(());
    }
    // A node without a disk comes back with an empty one, and is checked when it joins.
    let nodes =
        catalog.nodes.iter().filter(|(node, it)| it.disk != 0 && !catalog.is_removed(**node));
    let nodes = Vec::from_iter(nodes.map(|(&node, _)| node));
    // Asking first leaves every node free to go back, if one has been forgotten.
    for binding in [false, true] {
        let ask = async |&node| {
            let reply = leaders.peers.call(node, &Prepare { version, binding }).await;
            let reply = reply.unwrap_or_else(|silence| Err(silence.into()));
            reply.map_err(|error| not_ready(node, &error.message))
        };
        join_all(nodes.iter().map(ask)).await.into_iter().collect::<Result<()>>()?;
    }
    client
        .change(Change::SetFormat { format: version, nodes_version: catalog.nodes_version })
        .await?;
    client.spread().await;
    Ok(())
}

pub(crate) fn not_ready(node: NodeId, why: &str) -> Error {
    ErrorKind::InvalidParameter
        .error(format!("node {node} is not ready for the upgrade: {why}"))
        .with_hint("Start it on the new release, or drain and remove it.")
}
