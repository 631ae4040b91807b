//! Lets a transaction that replaces or empties a table commit among steady writers, by the nodes'
//! [turnstiles](trefoil_cluster::turnstile). No answer depends on this: the commit fails if a writer has got through.

use std::time::Duration;

use trefoil_cluster::Snapshot;
use trefoil_model::{Result, TableId};
use trefoil_sql::statement::TableName;

use crate::Session;
use crate::holding::Holding;

/// For how long a transaction that has written waits at a turnstile. The holder may be waiting for its locks.
const WRITERS_PATIENCE: Duration = Duration::from_secs(2);

impl Session {
    /// A fresh snapshot to write at, once no other transaction holds the table with this name.
    pub(crate) async fn snapshot_in_turn(&mut self, name: &TableName) -> Result<Snapshot> {
        let cluster = self.engine.cluster().clone();
        let (turnstile, author, mut place) = (cluster.turnstile(), self.sender.author, None);
        loop {
            let snapshot = cluster.snapshot_to_write().await?;
            let seen = self.variables.settings.view(snapshot.clone());
            // The caller reports a wrong name, after it has checked the user's rights.
            let Ok(entry) = self.find_as(&seen, name, None) else { return Ok(snapshot) };
            let table = entry.id;
            self.check_not_replaced(name, &entry, &snapshot)?;
            if self.transaction.passes.contains_key(&table) {
                return Ok(snapshot);
            }
            let pass = turnstile.enter(table);
            if !turnstile.is_closed(table, author) {
                self.transaction.passes.insert(table, pass);
                return Ok(snapshot);
            }
            drop((pass, place.take()));
            let patience =
                if self.transaction.has_rows() { WRITERS_PATIENCE } else { Duration::MAX };
            // The name may mean another table afterwards.
            match tokio::time::timeout(patience, turnstile.until_open(table, author)).await {
                Ok(first_in_line) => place = Some(first_in_line),
                Err(_) => _ = self.transaction.passes.insert(table, turnstile.enter(table)),
            }
        }
    }

    /// Holds back others' writes to some tables, for as long as the transaction's client keeps it busy.
    pub(crate) async fn hold_tables(&mut self, tables: Vec<TableId>) {
        // A new hold waits for the writes that are under way, and would for the transaction's own.
        self.transaction.passes.retain(|table, _| !tables.contains(table));
        let holding = self.transaction.holds.push_mut(Holding::default());
        holding.begin(self.engine.cluster().clone(), self.sender.author, tables).await;
    }

    /// Says whether the connection is at work. Others do not wait for a client that is idle.
    pub(super) fn set_busy(&self, is_busy: bool) {
        self.transaction.holds.iter().for_each(|holding| holding.set_busy(is_busy));
    }
}
