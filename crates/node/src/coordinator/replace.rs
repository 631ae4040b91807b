//! Commits definitions that replace tables or columns, unless that would lose what others have written meanwhile.
//!
//! The watermarks say which partitions may have been written, and their leaders say by whom. The catalog's leader then makes
//! the change only if it has stamped no write for them since. Later writes fail by their [premise](crate::replica::premise).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use trefoil_catalog::{Change, Partition};
use trefoil_cluster::turnstile::{DRAIN_PATIENCE, Hold, Turnstile};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Author, Result, Stamp, TableId};

use crate::catalog::oracle::{Unwritten, was_written_meanwhile};
use crate::cluster::ClusterHandle;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::GroupMembers;
use crate::replica::premise::LastOthersWrite;

const ASKED_AT_ONCE: usize = 64;

impl Call for Hold {
    type Reply = ();
    const NAME: &'static str = "hold-back";
    const TIMEOUT: Duration = DRAIN_PATIENCE.saturating_add(Duration::from_millis(500));
    const IS_AWAITED: bool = false;
}

pub(crate) fn serve(handlers: &mut Handlers) -> Arc<Turnstile> {
    let turnstile = Arc::<Turnstile>::default();
    handlers.serve(&turnstile, |turnstile, hold: Hold| async move { turnstile.hold(hold).await });
    super::serial_order::serve(&turnstile, handlers);
    turnstile
}

impl ClusterHandle {
    pub(crate) async fn spread_hold(&self, hold: Hold) {
        let (catalog, peers) = (self.catalog(), &self.leaders.peers);
        join_all(catalog.nodes.keys().map(|&node| peers.call(node, &hold))).await;
    }

    pub(crate) async fn change_unless_written(
        &self,
        change: Change,
        author: Author,
        replaced: Vec<(TableId, Stamp)>,
    ) -> Result<()> {
        if replaced.is_empty() {
            return self.catalog.change(change).await;
        }
        let since = self.unwritten_until(author, &replaced).await?;
        let tables = replaced.into_iter().map(|it| it.0).collect();
        self.catalog.change_if(change, Unwritten { tables, since }).await
    }

    /// A fresh stamp, up to which only the author has written to these tables since theirs.
    pub(crate) async fn unwritten_until(
        &self,
        author: Author,
        replaced: &[(TableId, Stamp)],
    ) -> Result<Stamp> {
        let Snapshot { stamp, catalog } = self.snapshot(None).await?;
        let mut checks = Vec::new();
        for &(table, since) in replaced {
            let all = catalog.tables.get(&table).into_iter().flat_map(|it| it.partitions());
            let written = all.filter(|it| self.last_write(&[it.id], stamp) > since);
            checks.extend(written.map(|it| self.check_only_author(it.clone(), author, since)));
        }
        stream::iter(checks).buffer_unordered(ASKED_AT_ONCE).try_collect::<()>().await?;
        Ok(stamp)
    }

    async fn check_only_author(
        &self,
        partition: Arc<Partition>,
        author: Author,
        since: Stamp,
    ) -> Result<()> {
        let (members, call) =
            (GroupMembers::from(&*partition), LastOthersWrite(partition.id, author));
        let last = self.leaders.ask(&members, &call).await.map_err(|it| it.error)?;
        if last > since { Err(was_written_meanwhile()) } else { Ok(()) }
    }
}
