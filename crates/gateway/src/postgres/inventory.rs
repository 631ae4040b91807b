//! What `pg_prepared_statements` and `pg_cursors` say of a connection.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use trefoil_model::{InventoryItem, InventoryKind};

use super::portal::{ByName, Portal, Prepared};

/// A longer text is not kept only to be shown.
const MAX_TEXT_BYTES: usize = 64 << 10;

/// How a prepared statement or a portal came to be.
#[derive(Default)]
pub(super) struct Origin {
    text: Option<Arc<str>>,
    /// By the node's clock.
    created: i64,
    from_sql: bool,
}

impl Origin {
    /// For what is being made from a text, by `PREPARE` or `DECLARE` or else by the protocol.
    pub fn new(text: &str, from_sql: bool) -> Self {
        Self { text: (text.len() <= MAX_TEXT_BYTES).then(|| text.into()), created: now(), from_sql }
    }

    pub fn bytes(&self) -> usize {
        self.text.as_deref().map_or(0, str::len)
    }

    fn item(&self, name: &str, kind: InventoryKind) -> InventoryItem {
        InventoryItem { name: name.into(), text: self.text.clone(), created: self.created, kind }
    }
}

/// In microseconds since 1970.
pub(super) fn now() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}

pub(super) fn list(
    statements: &ByName<Arc<Prepared>>,
    portals: &ByName<Portal>,
) -> Vec<InventoryItem> {
    let statements = statements.named().map(|(name, it)| {
        let parameters = it.parameters.iter().map(|ty| ty.oid()).collect();
        let (from_sql, runs) = (it.origin.from_sql, it.runs.load(Relaxed));
        it.origin.item(name, InventoryKind::Statement { parameters, from_sql, runs })
    });
    let portals = portals.named().map(|(name, it)| {
        let origin = &it.prepared.origin;
        let binary = origin.from_sql && it.formats.is_binary(0);
        let item = origin.item(name, InventoryKind::Cursor { hold: it.hold, binary });
        InventoryItem { created: it.created, ..item }
    });
    statements.chain(portals).collect()
}
