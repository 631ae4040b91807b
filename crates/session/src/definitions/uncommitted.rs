//! Changes of definitions that only one connection sees, and the unseen tables that they show.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use trefoil_catalog::{Catalog, Change, RESTORE_LEASE, Redefinition, RestoreStep, was_lost};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Client, Error, ErrorKind, Result, TEMPORARY, Table, TableId, full_name};
use trefoil_scalar::quote_name;

use super::alter::Reserved;

/// Each statement of the connection goes through them all.
const MAX_CHANGES: usize = 2000;
/// The audit log has had each statement already.
const MAX_SUMMARISED: usize = 10;

/// A table that the catalog keeps for as long as this does, unless it has been shown to all.
struct Unseen {
    cluster: Arc<dyn Cluster>,
    request: u64,
    renewing: AbortHandle,
    is_shown: AtomicBool,
}

impl Drop for Unseen {
    fn drop(&mut self) {
        self.renewing.abort();
        // If this fails, the lease runs out. If a commit whose outcome is open comes first, this does nothing.
        if let (false, Ok(runtime)) = (*self.is_shown.get_mut(), Handle::try_current()) {
            let (cluster, abandon) =
                (self.cluster.clone(), Change::Restore(self.request, RestoreStep::Abandon));
            runtime.spawn(async move { cluster.change(abandon).await });
        }
    }
}

/// One change that waits.
struct Entry {
    change: Redefinition,
    /// The table that it shows.
    unseen: Option<Arc<Unseen>>,
    /// Whether it follows from a change of rows, and no statement has asked for it.
    is_implied: bool,
    /// Whose rights must cover it, now and at the commit, unless it only follows from a change that they have covered.
    by: Option<Arc<Client>>,
}

impl From<Redefinition> for Entry {
    fn from(change: Redefinition) -> Self {
        Self { change, unseen: None, is_implied: false, by: None }
    }
}

/// Oldest first. When they are given up, in whichever way, so are the tables that they would have shown, and the columns.
#[derive(Default)]
pub(crate) struct Uncommitted {
    entries: Vec<Entry>,
    /// The columns that they add, each with the place of its statement's first change.
    columns: Vec<(usize, Reserved)>,
}

impl From<Vec<Redefinition>> for Uncommitted {
    fn from(changes: Vec<Redefinition>) -> Self {
        Self::of(changes.into_iter().map(Entry::from).collect())
    }
}

impl Uncommitted {
    fn of(entries: Vec<Entry>) -> Self {
        Self { entries, columns: Vec::new() }
    }

    /// Changes that follow from a change of rows.
    pub fn implied(changes: Vec<Redefinition>) -> Self {
        Self::of(changes.into_iter().map(|it| Entry { is_implied: true, ..it.into() }).collect())
    }

    /// Makes them a client's.
    pub(super) fn sign(&mut self, client: &Arc<Client>) {
        self.entries
            .iter_mut()
            .filter(|it| !it.is_implied)
            .for_each(|it| it.by = Some(client.clone()));
    }

    /// Fails unless those who have asked for them may make them after a snapshot.
    pub fn check_rights(&self, before: &Snapshot) -> Result<()> {
        let changes = self.entries.iter().map(|it| (&it.change, it.by.as_deref()));
        super::owners::check_may_make(before, &Vec::from_iter(changes))
    }

    /// Whether a statement has asked for any of them.
    pub fn has_stated(&self) -> bool {
        self.entries.iter().any(|it| !it.is_implied)
    }

    /// Makes a table that nobody sees, and returns the change that shows it.
    pub async fn create(cluster: &Arc<dyn Cluster>, table: &Table) -> Result<Self> {
        let (request, renewer) = (rand::random(), cluster.clone());
        let renewing = tokio::spawn(async move {
            loop {
                tokio::time::sleep(RESTORE_LEASE / 10).await;
                let _ = renewer.change(Change::Restore(request, RestoreStep::Renew)).await;
            }
        });
        let renewing = renewing.abort_handle();
        let unseen = Arc::new(Unseen {
            cluster: cluster.clone(),
            request,
            renewing,
            is_shown: false.into(),
        });
        let stand_in = table.moved(TEMPORARY, &format!("{}_{request:016x}", table.own_name()));
        let begin = Change::Restore(request, RestoreStep::Begin(vec![stand_in.into()]));
        cluster.change(begin).await.map_err(never_seen)?;
        let id = cluster.catalog().tables_of_restore(request).next().ok_or_else(was_lost)?.id;
        let (schema, name) = (table.schema().into(), table.own_name().into());
        let show = Redefinition::Show { table: id, schema, name };
        Ok(Self::of(vec![Entry { unseen: Some(unseen), ..show.into() }]))
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn list(&self) -> Vec<Redefinition> {
        self.entries.iter().map(|it| it.change.clone()).collect()
    }

    /// The first table that they show.
    pub fn new_table(&self) -> TableId {
        self.shown().next().expect("they create a table").0
    }

    pub(super) fn reserve(&mut self, columns: Reserved) {
        self.columns.push((0, columns));
    }

    pub fn append(&mut self, later: Self) {
        self.columns
            .extend(later.columns.into_iter().map(|(at, it)| (self.entries.len() + at, it)));
        self.entries.extend(later.entries);
    }

    /// Gives up all but the first so many.
    pub fn truncate(&mut self, kept: usize) {
        self.entries.truncate(kept);
        self.columns.retain(|it| it.0 < kept);
    }

    /// Takes note that they have been made.
    pub fn keep(self) {
        self.entries
            .into_iter()
            .filter_map(|it| it.unseen)
            .for_each(|it| it.is_shown.store(true, Ordering::Relaxed));
    }

    /// Keeps the rows of their tables for as long as it lasts, although those are dropped.
    pub fn hold_tables(&self) -> impl Send + Sync + use<> {
        Vec::from_iter(self.entries.iter().filter_map(|it| it.unseen.clone()))
    }

    /// The tables that they show, each with its schema.
    fn shown(&self) -> impl Iterator<Item = (TableId, &str)> {
        self.entries.iter().filter_map(|it| match &it.change {
            Redefinition::Show { table, schema, .. } => Some((*table, &**schema)),
            _ => None,
        })
    }

    pub fn creates_any(&self) -> bool {
        self.shown().next().is_some()
    }

    pub fn has_temporary(&self) -> bool {
        self.shown().any(|it| it.1 == TEMPORARY)
    }

    pub fn check_room_beside(&self, others: &[Redefinition]) -> Result<()> {
        let all = self.entries.iter().map(|it| &it.change).chain(others);
        let count = all.filter(|it| !matches!(it, Redefinition::Expect(..))).count();
        if others.is_empty() || count <= MAX_CHANGES {
            return Ok(());
        }
        let message = format!(
            "a transaction and its temporary tables have at most {MAX_CHANGES} definitions"
        );
        Err(ErrorKind::TooLarge.error(message).with_hint("COMMIT, or DISCARD TEMP."))
    }

    /// Those that are for the catalog, and those about temporary tables, given the ones that there are.
    pub fn split_by(mut self, temporary: &Self) -> (Self, Self) {
        // A commit may show them although it fails.
        self.columns.drain(..).for_each(|(_, columns)| columns.keep());
        let all = self.shown().chain(temporary.shown());
        let ids = BTreeSet::from_iter(all.filter(|it| it.1 == TEMPORARY).map(|it| it.0));
        let (lasting, temporary) = self
            .entries
            .into_iter()
            .partition(|it| it.change.table().is_none_or(|id| !ids.contains(&id)));
        (Self::of(lasting), Self::of(temporary))
    }

    /// Adds changes to temporary tables. One that is dropped goes without a trace.
    pub fn add_temporary(&mut self, later: Self) {
        for entry in later.entries {
            match entry.change {
                Redefinition::Drop(table) => {
                    self.entries.retain(|it| it.change.table() != Some(table))
                }
                Redefinition::Expect(..) => {}
                _ => self.entries.push(entry),
            }
        }
    }

    /// Whether the catalog no longer has a table that they show.
    pub fn has_lost(&self, catalog: &Catalog) -> bool {
        self.shown().any(|it| !catalog.tables.contains_key(&it.0))
    }

    /// Gives up the tables that the catalog no longer has, and says whether there were any. Their names stay
    /// taken, so that a statement which is sent again reaches no other table.
    pub fn forget_lost(&mut self, catalog: &Catalog) -> bool {
        let is_lost =
            |it: &Redefinition| it.table().is_some_and(|id| !catalog.tables.contains_key(&id));
        self.entries
            .iter_mut()
            .filter(|it| is_lost(&it.change))
            .filter_map(|it| it.unseen.take())
            .count()
            > 0
    }

    /// What the audit log says of their commit.
    pub fn summary(&self, catalog: &Catalog) -> String {
        let about = |verb: &str, id: &TableId, name: Option<String>| {
            let table = &catalog.tables.get(id)?.table;
            let name = quote_name(name.as_ref().unwrap_or(&table.name));
            Some(format!("{verb} {} {name}", table.noun().to_uppercase()))
        };
        let each =
            self.entries.iter().filter(|it| !it.is_implied).filter_map(|it| match &it.change {
                Redefinition::Show { table, schema, name } => {
                    about("CREATE", table, Some(full_name(schema, name)))
                }
                Redefinition::Drop(table) | Redefinition::Supersede(table, ..) => {
                    about("DROP", table, None)
                }
                Redefinition::Edit(table, _)
                | Redefinition::Recompute(table, _)
                | Redefinition::RightsInTrash(table, _) => about("ALTER", table, None),
                Redefinition::Outdate(..) | Redefinition::DropWindows(..) => None,
                Redefinition::Keep(..) | Redefinition::KeepGroups(..) => None,
                Redefinition::Tie(..) | Redefinition::Expect(..) | Redefinition::Trace(..) => None,
                Redefinition::CreateSchema(name) => {
                    Some(format!("CREATE SCHEMA {}", quote_name(name)))
                }
                Redefinition::Schema(name, _) if name.is_empty() => Some("ALTER DATABASE".into()),
                Redefinition::Schema(name, _) => Some(format!("ALTER SCHEMA {}", quote_name(name))),
                Redefinition::DropSchema(name) => Some(format!("DROP SCHEMA {}", quote_name(name))),
            });
        let more = (each.clone().count() > MAX_SUMMARISED).then(|| "and more".into());
        Vec::from_iter(each.take(MAX_SUMMARISED).chain(more)).join(", ")
    }
}

/// Whatever becomes of a change that no client can see, the statement has had no effect.
pub(crate) fn never_seen(error: Error) -> Error {
    match error.kind {
        ErrorKind::OutcomeUnknown => ErrorKind::Unavailable.error(error.message),
        _ => error,
    }
}
