//! Removing a node that has been drained.
//!
//! The catalog keeps the node's entry, since old Raft groups name their founders, and since whoever
//! takes its number later must get a new incarnation. It only forgets the node's addresses. Nobody
//! calls or lists a drained node that has none. If the node is started again after all, it announces
//! its addresses as any node does, and is listed as drained once more.

use std::sync::Arc;

use trefoil_model::{ErrorKind, NodeId, Result};

use crate::{Addresses, Catalog};

impl Catalog {
    /// Whether a node has been drained, and is no longer anywhere.
    pub fn is_removed(&self, node: NodeId) -> bool {
        let entry = self.nodes.get(&node);
        entry.is_some_and(|entry| entry.draining && entry.addresses.peer.is_empty())
            && self.is_empty_handed(node)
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
