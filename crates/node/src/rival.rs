//! What a founder does when another cluster comes for it.
//!
//! A node that has lost its disk and its [list of peers](crate::acquaintances) cannot tell its start from a first
//! one, and [founds](crate::join) a cluster if nobody calls in time. Its earlier cluster keeps calling, though. While
//! the new one is still empty, the node gives it up and joins the caller, as it would have before founding. Once a
//! client has changed it or another node has joined, either side may have saved writes, so it keeps them and tells an
//! operator.
//!
//! The call may also come from a member that has yet to hear that its peer has moved away. So the node asks only for
//! the place that it was called by, and goes back to its own cluster if that is taken.

use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::{Applicant, Catalog, EventKind};
use trefoil_model::{ErrorKind, Result, Severity};

use crate::apart::with_aliases;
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
/// The applicant must have its answer before its call times out, or it would ask for ever.
const RESOLVED_WITHIN: Duration = Duration::from_secs(5);

/// For a node that has no seeds, and so asked nobody before it founded. Ends the process if the node gives way.
pub(crate) async fn listen(
    door: Arc<Door>,
    catalog: Arc<CatalogClient>,
    disk: Arc<Disk>,
    notices: Arc<Notices>,
    may_give_way: bool,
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
        if may_give_way && is_untouched(&now) {
            let why = format!("{caller} has this node for a member, and its own cluster is empty");
            let error = ErrorKind::Restart.error(why.clone());
            catalog.suspend(ErrorKind::Unavailable.error(why.clone()));
            // A statement is recorded before it runs. So it shows by now, or it can change nothing.
            if is_untouched(&catalog.copy.get()) {
                blocking(move || renew::retire_to_join(&disk, why, me.node, address)).await?;
            }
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

/// For the cluster that such a node applies to. The node may now advertise another name for the address at which it is
/// missed. It is admitted under the listed one, and gives its own when it starts, as any node does that has moved.
pub(crate) async fn spell_address_as_listed(applicant: &mut Applicant, catalog: &Catalog) {
    let Some(missed) = applicant.node.and_then(|node| catalog.nodes.get(&node)) else { return };
    let names = [&applicant.addresses.peer, &missed.addresses.peer].map(String::clone);
    if names[0] == names[1] {
        return;
    }
    let resolve = blocking(move || names.map(|name| with_aliases(&[name])));
    if let Ok([given, listed]) = tokio::time::timeout(RESOLVED_WITHIN, resolve).await
        && !given.is_disjoint(&listed)
    {
        applicant.addresses.peer.clone_from(&missed.addresses.peer);
    }
}

/// Whether no client has tried to change the cluster, and no other node has joined it.
fn is_untouched(catalog: &Catalog) -> bool {
    let is_a_change = |kind: EventKind| kind != EventKind::Node && !kind.is_refusal();
    // The audit log keeps only its newest events, and every new address of the node is one.
    let is_empty = catalog.tables.is_empty() && catalog.users.iter().count() <= 1;
    is_empty
        && catalog.nodes.len() == 1
        && !catalog.audit.events().any(|event| is_a_change(event.kind))
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Addresses, Applicant, Change};
    use trefoil_model::{Column, ColumnType, Stamp, Table, TableDefinition};

    use super::*;

    #[test]
    fn a_cluster_with_a_table_is_not_empty_although_its_audit_log_no_longer_tells_of_it() {
        let (mut catalog, addresses) = (Catalog::default(), Addresses::default());
        let founder = Applicant { node: None, disk: 1, addresses, zone: None, expected_nodes: 1 };
        catalog.apply(Stamp(1), &Change::Join(founder)).unwrap();
        assert!(is_untouched(&catalog));

        let columns = vec![Column { name: "time".into(), ty: ColumnType::Timestamp }];
        let (name, primary_key) = ("t".into(), vec!["time".into()]);
        let table =
            Table::new(TableDefinition { name, columns, primary_key, ..Default::default() });
        let change = Change::CreateTable { table: table.unwrap().into(), request: 0 };
        catalog.apply(Stamp(2), &change).unwrap();
        assert!(!is_untouched(&catalog));
    }
}
