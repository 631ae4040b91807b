//! Old logs of the catalog are replayed to the very catalog that the old program worked out, and saved.

use std::process::Command;

use tokio::runtime::Handle;
use trefoil_catalog::Catalog;
use trefoil_log::Log;
use trefoil_model::{LogIndex, PartitionId};

use crate::catalog::copy::CatalogCopy;
use crate::catalog::voter::State;
use crate::disk::Disk;
use crate::membership::identity::Identity;
use crate::net::packets::Outbox;
use crate::net::peers::Peers;

/// The catalog that the first node of an archive has saved, and the one that its log gives at the same version.
fn saved_and_replayed(name: &str) -> (Catalog, Catalog) {
    let dir = tempfile::tempdir().unwrap();
    let archive = format!("{}/../../tests/old_data/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xf", &archive, "node-1"]).current_dir(&dir).status();
    assert!(unpacked.unwrap().success());
    let disk = Disk::open(&dir.path().join("node-1/data")).unwrap();
    let identity = Identity::load(&disk).unwrap().unwrap();
    let saved: Catalog = disk.load("catalog").unwrap().unwrap();
    // These peers have no addresses, so nobody is called.
    let peers =
        Peers::new(identity, None, CatalogCopy::new(Catalog::default()).watch(), Handle::current());
    let log =
        Log::open(&disk.log(), identity.member, Default::default(), Outbox::new(peers)).unwrap();

    let mut state: State = disk.load("voter").unwrap().unwrap_or_default();
    assert!(state.catalog.version < saved.version, "there is something to replay");
    while state.catalog.version < saved.version {
        let next = LogIndex(state.applied.index.0 + 1);
        state.apply(&log.saved_entry(PartitionId::CATALOG, next).unwrap()).unwrap();
    }
    (saved, Catalog::clone(&state.catalog))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_logs_of_formats_15_to_18_are_replayed_to_the_catalogs_that_were_saved() {
    for name in ["format-15", "format-15-unfinished", "format-17", "format-18"] {
        let (saved, replayed) = saved_and_replayed(name);
        for (id, table) in &saved.tables {
            assert_eq!(replayed.tables.get(id), Some(table), "{name}");
        }
        assert!(replayed == saved, "{name}");
    }
}

/// Format 12 kept no record of past changes, which a replay does.
#[tokio::test(flavor = "multi_thread")]
async fn the_log_of_format_12_is_replayed_to_the_tables_and_users_that_were_saved() {
    let (saved, replayed) = saved_and_replayed("format-12");
    let definitions = |it: &Catalog| {
        Vec::from_iter(
            it.tables
                .values()
                .map(|it| (it.id, it.table.columns.clone(), it.dropped, it.windows.clone())),
        )
    };
    assert_eq!(definitions(&replayed), definitions(&saved));
    assert_eq!((replayed.users, replayed.nodes), (saved.users, saved.nodes));
}
