//! Gives back the stored columns of a transaction that is rolled back, so that later ones can take their places.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::RwLock;
use trefoil_catalog::Change;
use trefoil_cluster::Cluster;
use trefoil_model::TableId;

use crate::Session;

/// The columns that one statement has added. They become spare when this is dropped, unless a commit may have shown them.
pub(in crate::definitions) struct Reserved {
    cluster: Arc<dyn Cluster>,
    table: TableId,
    columns: Vec<usize>,
    giving_back: Arc<RwLock<()>>,
}

impl Reserved {
    pub fn new(session: &Session, table: TableId, columns: Vec<usize>) -> Self {
        let (cluster, giving_back) =
            (session.engine.cluster().clone(), session.giving_back.clone());
        Self { cluster, table, columns, giving_back }
    }

    /// They are about to be shown to all.
    pub fn keep(mut self) {
        self.columns.clear();
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.columns.is_empty(), Handle::try_current()) {
            let change = Change::SpareColumns(self.table, std::mem::take(&mut self.columns));
            let (cluster, busy) = (self.cluster.clone(), self.giving_back.clone().try_read_owned());
            // If this fails, they only go on taking room.
            runtime.spawn(async move { drop((cluster.change(change).await, busy)) });
        }
    }
}
