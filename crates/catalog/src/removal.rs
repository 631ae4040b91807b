//! Removing a node that has been drained.
//!
//! The catalog keeps the node's entry, since old Raft groups name their founders, and since whoever
//! takes its number later must get a new incarnation. It only forgets the node's addresses. Nobody
//! calls or lists a drained node that has none. If the node is started again after all, it announces
//! its addresses as any node does, and is listed as drained once more.

use std::sync::Arc;

use trefoil_model::{ErrorKind, NodeId, Result};

use crate::{Addresses, Catalog, Change, REPLICAS};

impl Catalog {
    /// Whether a node has been drained, and is no longer anywhere.
    pub fn is_removed(&self, node: NodeId) -> bool {
        let entry = self.nodes.get(&node);
        entry.is_some_and(|entry| entry.draining && entry.addresses.peer.is_empty())
            && self.is_empty_handed(node)
    }

    /// Fails if a change drains a node, and too few others have disks. It is for the leader to ask, since
    /// applying the change counts nodes that were written off.
    pub fn check_drain(&self, change: &Change) -> Result<()> {
        let Change::Drain { node, draining: true } = change else { return Ok(()) };
        let staying = self.nodes.values().filter(|it| it.disk != 0 && !it.draining);
        let (own, others): (Vec<_>, Vec<_>) = staying.partition(|it| it.member.node == *node);
        // Draining a node that has no disk takes nothing away.
        if own.is_empty() || others.len() >= REPLICAS {
            return Ok(());
        }
        let others = others.len();
        Err(ErrorKind::InvalidParameter
            .error(format!("without node {node}, {others} nodes would hold {REPLICAS} replicas"))
            .with_hint("Add a node first."))
    }

    pub(crate) fn remove_node(&mut self, node: NodeId) -> Result<()> {
        let is_empty_handed = self.is_empty_handed(node);
        let Some(entry) = self.nodes.get_mut(&node) else {
            return Err(ErrorKind::UndefinedObject.error(format!("there is no node {node}")));
        };
        if !(entry.draining && is_empty_handed) {
            return Err(ErrorKind::InvalidParameter
                .error(format!("node {node} has not been drained"))
                .with_hint(format!("Run `trefoil drain {node}` first.")));
        }
        let Addresses { peer, .. } = std::mem::take(&mut Arc::make_mut(entry).addresses);
        self.former_addresses.retain(|it| *it != peer);
        self.nodes_version = self.version + 1;
        Ok(())
    }
}
