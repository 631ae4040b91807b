//! What a connection has `SET`, as far as queries are concerned.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, Redefinition};
use trefoil_model::{Client, Conventions, ErrorKind, InventoryItem, Result, SnapshotId, TableId};
use trefoil_router::Policy;

use crate::{Clearance, Recency, Snapshot};

/// The settings that a query runs under.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// `trefoil.snapshot`: read at this stamp instead of a fresh one.
    pub snapshot: Option<SnapshotId>,
    /// Whether that snapshot is its transaction's. The connection's own tables are then read as they are now.
    pub holds_snapshot: bool,
    /// What `now()` gives, if an earlier statement of the transaction has settled that.
    pub transaction_time: Option<i64>,
    /// What `clock_timestamp()` gives in a write that reads its transaction's snapshot.
    pub statement_time: Option<i64>,
    /// `trefoil.max_staleness`: how old a snapshot may be. A fresh one always satisfies it.
    pub max_staleness: Duration,
    /// What the connection has read and written, which a stale snapshot must not lack.
    #[serde(skip)]
    pub recency: Recency,
    /// `trefoil.layout`: use only this layout, or fail.
    pub layout: Option<String>,
    /// `trefoil.routing`.
    pub routing: Policy,
    /// `trefoil.shortcuts`: whether summaries and result caches may stand in for a scan.
    pub shortcuts: bool,
    /// `trefoil.tiles`: whether the shortcuts include tiles that earlier queries have cached.
    pub tiles: bool,
    /// `trefoil.plan_cache`: whether the plan of an earlier query of the same shape may be used.
    pub plan_cache: bool,
    /// `trefoil.distribute`.
    pub distribute: Distribute,
    /// `row_security`: whether policies narrow a query, rather than fail it.
    pub row_security: bool,
    /// `TimeZone`: a name or an offset, as Arrow spells them.
    pub time_zone: String,
    /// `DateStyle` and `search_path`.
    pub conventions: Conventions,
    /// Every setting as `SHOW` gives it.
    pub variables: Arc<[(String, String)]>,
    /// The connection's prepared statements and cursors, if the query may ask for them.
    pub inventory: Vec<InventoryItem>,
    /// Its temporary tables, and what its transaction has done to definitions so far.
    pub uncommitted: Vec<Redefinition>,
    /// What its transaction has done to users, without their passwords. Each has the number of its request.
    pub uncommitted_users: Vec<(u64, trefoil_catalog::UserChange)>,
    /// Its transaction's uncommitted changes of rows.
    pub own_writes: Arc<std::collections::BTreeMap<TableId, crate::OwnWrites>>,
    /// In the server's own queries, what the first use of this continuous aggregate stands for.
    pub aggregate_part: Option<(TableId, trefoil_model::AggregatePart)>,
    /// A table whose scans read these windows of its trash, and no others. Only the server's own queries have one.
    pub trashed_windows: Option<(TableId, Vec<trefoil_catalog::TrashKey>)>,
    /// Who is asking. Every session has a client. Without one, it is the node itself, which sees all.
    pub client: Option<Arc<Client>>,
    /// The node that it is connected to.
    pub node: trefoil_model::NodeId,
    /// What that client may read.
    pub clearance: Clearance,
    /// The version of the catalog that says so, and the stamp of its last change.
    pub cleared_at: trefoil_catalog::Revision,
}

impl Settings {
    /// Whether its clearance was worked out from this catalog.
    pub fn is_cleared_by(&self, catalog: &Catalog) -> bool {
        self.cleared_at == catalog.revision()
    }

    /// Brings its clearance up to date.
    pub fn clear_by(&mut self, catalog: &Catalog) {
        if let Some(clearance) = self.newer_clearance(catalog) {
            (self.clearance, self.cleared_at) = (clearance, catalog.revision());
        }
    }

    /// Fails if a catalog, which has come with a statement's snapshot, does not bear out its clearance for the tables
    /// that the statement `reads`.
    pub fn check_clearance(
        &self,
        catalog: &Catalog,
        reads: impl Fn(TableId) -> bool,
    ) -> Result<()> {
        let later = self.newer_clearance(catalog);
        if later.is_none_or(|it| self.clearance.is_borne_out_by(&it, catalog, reads)) {
            return Ok(());
        }
        let error =
            ErrorKind::Unavailable.error("the user's rights changed as the statement began");
        Err(error.with_hint("Send it again."))
    }

    fn newer_clearance(&self, catalog: &Catalog) -> Option<Clearance> {
        let client = self.client.as_ref().filter(|_| !self.is_cleared_by(catalog))?;
        let clearance = Clearance::of(catalog, client);
        Some(if self.row_security { clearance } else { clearance.without_row_security() })
    }

    /// What `now()` gives in a statement with this snapshot.
    pub fn now(&self, snapshot: &Snapshot) -> i64 {
        self.transaction_time.unwrap_or_else(|| snapshot.now())
    }

    /// Whether a table is temporary, or was created by the open transaction, so that nobody else can write to it.
    pub fn is_own(&self, id: TableId) -> bool {
        self.uncommitted
            .iter()
            .any(|it| matches!(it, Redefinition::Show { table, .. } if *table == id))
    }

    /// A snapshot as the connection sees it.
    pub fn view(&self, mut snapshot: Snapshot) -> Snapshot {
        // If others have changed the same users meanwhile, the commit reports that.
        if !self.uncommitted_users.is_empty()
            && let Ok(catalog) = snapshot.catalog.with_users(&self.uncommitted_users)
        {
            snapshot.catalog = catalog.laid_over(&snapshot.catalog).into();
        }
        snapshot.with_uncommitted(&self.uncommitted)
    }
}

/// Whether joins, sorts and groupings run in stages across nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribute {
    /// If they are large.
    #[default]
    Auto,
    /// Whenever they can.
    On,
    /// Never: they run on the node that the client is connected to.
    Off,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            snapshot: None,
            holds_snapshot: false,
            transaction_time: None,
            statement_time: None,
            max_staleness: Duration::ZERO,
            recency: Recency::default(),
            layout: None,
            routing: Policy::default(),
            shortcuts: true,
            tiles: true,
            plan_cache: true,
            distribute: Distribute::default(),
            row_security: true,
            time_zone: "+00:00".into(),
            conventions: Conventions::default(),
            variables: Arc::default(),
            inventory: Vec::new(),
            uncommitted: Vec::new(),
            uncommitted_users: Vec::new(),
            own_writes: Arc::default(),
            aggregate_part: None,
            trashed_windows: None,
            client: None,
            node: Default::default(),
            clearance: Clearance::default(),
            cleared_at: Default::default(),
        }
    }
}
