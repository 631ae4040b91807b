//! What a founder does when another cluster comes for it.
//!
//! A node that has lost its disk and its [list of peers](crate::acquaintances) cannot tell its start from a first
//! one, and [founds](crate::join) a cluster if nobody calls in time. Its earlier cluster keeps calling, though. While
//! the new one is still empty, the node gives it up and joins the caller, as it would have before founding. Once it
//! has tables, users or other nodes, either side may have saved writes, so it keeps them and tells an operator.

use std::sync::Arc;
use std::time::Duration;

use trefoil_model::{ErrorKind, Result, Severity};

use crate::catalog::client::CatalogClient;
use crate::disk::Disk;
use crate::net::door::Door;
use crate::net::lane::Ends;
use crate::renew;
use crate::report::Notices;
use crate::threads::blocking;

const KIND: &str = "other_cluster";
/// A cluster calls a missing node far more often than this.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// For a node that has no seeds, and so asked nobody before it founded. Ends the process if the node gives way.
pub(crate) async fn listen(
    door: Arc<Door>,
    catalog: Arc<CatalogClient>,
    disk: Arc<Disk>,
    notices: Arc<Notices>,
) -> Result<()> {
    let (mut calls, me) = (door.foreign_calls(), catalog.peers().me);
    loop {
        let Ok(call) = tokio::time::timeout(REMEMBERED_FOR, calls.changed()).await else {
            notices.withdraw(KIND);
            continue;
        };
        call.expect("the door is held here");
        let Some(Ends { from, to, address, .. }) = calls.borrow_and_update().clone() else {
            continue;
        };
        let now = catalog.confirm().await;
        if to.node != me.node || now.founder != Some(me) {
            continue;
        }
        let caller = format!("node {} of another cluster, at {address},", from.node);
        if now.tables.is_empty() && now.users.iter().count() <= 1 && now.nodes.len() == 1 {
            let why = format!("{caller} has this node for a member, and its own cluster is empty");
            let error = ErrorKind::Restart.error(why.clone());
            blocking(move || renew::retire_to_join(&disk, why, address)).await?;
            return Err(error);
        }
        let message = format!(
            "{caller} takes node {} for a member: if this node had lost its disk, it has founded a second \
             cluster; export what has been written here, and start it on an empty disk with `--join {address}`",
            me.node
        );
        notices.post(KIND, Severity::Unhealthy.problem(KIND, message));
    }
}
