//! Restoring a backup, and checking one.
//!
//! The tables are created [unseen](trefoil_catalog::RestoreStep), and their windows are placed on whichever
//! nodes this cluster has. Each replica fetches its partition's files. An entry in the partition's log then
//! has all of them install those at one position, and says what their digest must be. No log ever depends on
//! the store: a replica that comes to the entry without the files copies a peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trefoil_backup::{Backup, Part, Report, TableBackup, WindowBackup};
use trefoil_catalog::{
    Change, Completion, Fix, Original, Partition, RESTORE_LEASE, RestoreStep, TableEntry,
    restore_was_dropped,
};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{
    Client, Error, ErrorKind, LogIndex, NodeId, Result, Rights, Table, TableId, format,
};

use super::stalls::patience;
use super::{Cleanup, Job, Retries, may_pass, report, while_renewing};
use crate::catalog::windows;
use crate::net::leaders::GroupMembers;
use crate::replica::backup::{Download, Install, Installed};

const MOST_REPLANS: usize = 10;

impl Job<'_> {
    pub(super) async fn verify(&self, name: Option<&str>) -> Result<Report> {
        let (name, backup, note) = self.repository.find(name, self.owner()).await?;
        self.check_present(&backup.tables).await?;
        let report = report(name, backup.snapshot.0, &backup.tables);
        self.note(0, report.bytes);
        let checks = Vec::from_iter(backup.parts().enumerate().map(|(at, it)| self.check(at, it)));
        stream::iter(checks).buffer_unordered(self.parts_at_once()).try_collect::<()>().await?;
        Ok(Report { moved_bytes: report.bytes, notes: Vec::from_iter(note), ..report })
    }

    /// Has some node read a part, beginning with the one whose `turn` it is.
    async fn check(&self, turn: usize, part: &Part) -> Result<()> {
        let call =
            Arc::new(Download { place: self.place.clone(), part: part.clone(), partition: None });
        let mut retries = Retries::default();
        loop {
            let mut nodes = Vec::from_iter(self.cluster.catalog().nodes.keys().copied());
            let first = turn % nodes.len();
            nodes.rotate_left(first);
            nodes.sort_by_cached_key(|&node| self.stalls.lock().is_stalled(node));
            let mut nodes = nodes.into_iter();
            let next = |errors: &[Error]| {
                let node = nodes.next().filter(|_| errors.iter().all(may_pass))?;
                Some((node, self.watched(node, call.clone())))
            };
            match self.ask_any(part.bytes, next).await {
                Ok(_) => break,
                Err(mut errors) => retries.after(Vec::from_iter(errors.pop())).await?,
            }
        }
        self.note(part.bytes, 0);
        Ok(())
    }

    pub(super) async fn restore(
        &self,
        name: Option<&str>,
        only: Option<(String, String)>,
        by: Arc<Client>,
    ) -> Result<Report> {
        let (name, mut backup, note) = self.repository.find(name, self.owner()).await?;
        // A node that may still be put back on the old release must get no file that it could not read.
        let written = self.cluster.catalog().format.max(format::PREVIOUS);
        if backup.format > written {
            let message = format!(
                "backup {name} has format version {}, and this cluster still writes version {written}",
                backup.format
            );
            let hint = "Run FINISH UPGRADE first, after which there is no way back. Or restore an earlier backup.";
            return Err(ErrorKind::UnknownFormat.error(message).with_hint(hint));
        }
        let (known, own) =
            (self.cluster.catalog(), self.owner().took(&name).then_some(backup.snapshot));
        let all = Vec::from_iter(backup.tables.iter().map(|it| it.table.clone()));
        if let Some(snapshot) = own.filter(|_| backup.format < 17) {
            for TableBackup { table, former_sources, .. } in &mut backup.tables {
                former_sources.extend(known.former_sources_then(table, &all, snapshot));
            }
        }
        if backup.format < 18 {
            for TableBackup { table, former_sources, .. } in &mut backup.tables {
                former_sources.extend(known.presumed_sources(table, &all));
                // Such a backup may call a bucket open although it has its rows.
                if table.continuous().is_some_and(|it| it.is_following)
                    && let Some(aggregate) = Arc::make_mut(table).continuous_mut()
                {
                    aggregate.holdings.outdate_live(Default::default());
                }
            }
        }
        for TableBackup { table, .. } in &mut backup.tables {
            let has_none = table.continuous().is_some_and(|it| !it.is_following);
            let is_gone = |name: &str| has_none || all.iter().all(|it| it.name != name);
            *table = table.with_source_names(|_, name| is_gone(name).then(String::new)).into();
        }
        let (originals, mut ties) = (originals(&backup), BTreeMap::new());
        let mut notes_so_far = Vec::from_iter(note);
        let mut completion = Completion {
            request: self.id,
            users: std::mem::take(&mut backup.users),
            decoys: backup.decoys,
            // A recovery gives a cluster another id.
            is_own: own.is_some()
                || originals.values().any(|it| known.find_original(*it).is_some()),
            is_whole: only.is_none(),
            by: Some(by),
            ..Completion::default()
        };
        if let Some((table, new_name)) = only {
            let Snapshot { stamp, catalog } = self.cluster.snapshot(None).await?;
            let is_renamed = table != new_name;
            let schemas = Vec::from_iter(catalog.schemas_at(stamp));
            let stored = narrow(&mut backup, &table, new_name, &schemas)?;
            if is_renamed {
                notes_so_far.extend(take_rights(&mut backup.tables[0].table));
                completion.renamed_from = Some((stored.clone(), originals.get(&stored).copied()));
            }
            let any_is_guarded =
                catalog.tables.values().any(|it| it.table.declaration.rights.has_row_security);
            ties = part_from_sources(&mut backup.tables[0].table, any_is_guarded, |name| {
                catalog.find_original(*originals.get(name)?)
            });
        }
        completion.tables = backup.tables.len();
        completion.schemas = std::mem::take(&mut backup.schemas);
        completion.schema_rights = std::mem::take(&mut backup.schema_rights);
        self.check_present(&backup.tables).await?;
        let mut report = report(name, backup.snapshot.0, &backup.tables);
        report.notes.extend(notes_so_far);
        self.note(0, report.bytes);

        let (catalog, id) = (self.cluster.catalog.clone(), self.id);
        let abandon = Cleanup::new(async move {
            let _ = catalog.change(Change::Restore(id, RestoreStep::Abandon)).await;
        });
        let step = |step| self.change(Change::Restore(id, step));
        let restoring = async {
            step(RestoreStep::Begin(backup.tables.iter().map(|it| it.table.clone()).collect()))
                .await?;
            report.moved_bytes = self.fill_all(&backup.tables).await?;
            let snapshot = self.cluster.snapshot(None).await?;
            report.notes.extend(notes(&snapshot, &backup));
            if !ties.is_empty() {
                step(RestoreStep::Tie(ties)).await?;
            }
            let originals = backup.tables.iter().map(|it| it.original).collect();
            step(RestoreStep::Trace(backup.time, originals)).await?;
            if snapshot.catalog.has(Fix::RESTORED_ADDED_COLUMNS) {
                step(RestoreStep::NoteAdded(
                    backup.tables.iter().map(|it| it.added_columns).collect(),
                ))
                .await?;
            }
            let pairs = snapshot.catalog.tables_of_restore(id).zip(&backup.tables);
            let traces = Vec::from_iter(
                pairs.filter_map(|(view, it)| snapshot.catalog.retracing(view, &it.former_sources)),
            );
            if !traces.is_empty() {
                self.change(Change::Redefine(traces)).await?;
            }
            let tables = Vec::from_iter(snapshot.catalog.tables_of_restore(id).map(|it| it.id));
            for (table, it) in tables.into_iter().zip(&backup.tables) {
                if it.feeds != Default::default() {
                    self.change(Change::Feed(table, it.feeds.clone())).await?;
                }
            }
            self.complete(&completion).await
        };
        let renew = || async { drop(step(RestoreStep::Renew).await) };
        let outcome = while_renewing(restoring, RESTORE_LEASE / 5, renew).await;
        // This does nothing to a restore that has finished.
        abandon.run().await;
        report.notes.extend(outcome?);
        self.cluster.spread_catalog().await;
        Ok(report)
    }

    /// Returns the notes of the plan that was carried out. A plan that is refused is made anew, while that changes it.
    async fn complete(&self, completion: &Completion) -> Result<Vec<String>> {
        let Snapshot { stamp, catalog } = self.cluster.snapshot(None).await?;
        let (mut plan, mut replans) = (completion.plan(&catalog, stamp), 0..MOST_REPLANS);
        loop {
            let refusal = match self.change(plan.0.clone()).await {
                Ok(()) => return Ok(plan.1),
                Err(error) if may_pass(&error) => return Err(error),
                Err(refusal) => refusal,
            };
            // It may have been refused because an earlier copy, whose answer was lost, has been carried out.
            let Snapshot { stamp, catalog } = self.cluster.snapshot(None).await.map_err(|it| {
                ErrorKind::OutcomeUnknown
                    .error(format!("the restore may have ended: {}", it.message))
            })?;
            if completion.is_done(&catalog) {
                return Ok(plan.1);
            }
            let next = completion.plan(&catalog, stamp);
            if next.0 == plan.0 || replans.next().is_none() {
                return Err(refusal);
            }
            plan = next;
        }
    }

    async fn change(&self, change: Change) -> Result<()> {
        let mut retries = Retries::default();
        loop {
            match self.cluster.catalog.change(change.clone()).await {
                Err(error) => retries.after(vec![error]).await?,
                Ok(()) => return Ok(()),
            }
        }
    }

    /// Returns the bytes that were fetched.
    async fn fill_all(&self, tables: &[TableBackup]) -> Result<u64> {
        let ids = Vec::from_iter(self.cluster.catalog().tables_of_restore(self.id).map(|it| it.id));
        if ids.len() != tables.len() {
            return Err(restore_was_dropped());
        }
        let fetched = AtomicU64::new(0);
        let mut opens = Vec::new();
        for (id, table) in ids.into_iter().zip(tables) {
            opens
                .extend(table.windows.iter().map(|window| self.open_to_fill(id, window, &fetched)));
        }
        // One window is placed at a time, so that each sees where the last one went.
        let fills = stream::iter(opens).buffered(1).try_flatten();
        fills.try_buffer_unordered(self.parts_at_once()).try_collect::<()>().await?;
        Ok(fetched.into_inner())
    }

    /// Opens a window, and returns the work of filling each of its partitions.
    async fn open_to_fill<'a>(
        &'a self,
        table: TableId,
        window: &'a WindowBackup,
        fetched: &'a AtomicU64,
    ) -> Result<stream::Iter<std::vec::IntoIter<Result<futures::future::BoxFuture<'a, Result<()>>>>>>
    {
        let mut retries = Retries::default();
        let partitions = loop {
            match self.open(table, window).await {
                Ok(partitions) => break partitions,
                Err(error) if error.kind == ErrorKind::Overloaded => return Err(error),
                Err(error) => retries.after(vec![error]).await?,
            }
        };
        let mut fills = Vec::new();
        for (partition, part) in partitions.into_iter().zip(&window.shards) {
            let fill = |part| futures::FutureExt::boxed(self.fill(partition, part, fetched));
            fills.extend(part.as_ref().map(fill).map(Ok));
        }
        Ok(stream::iter(fills))
    }

    /// A window has the shards that it had, with the same keys in each, whatever its table's are now.
    async fn open(&self, table: TableId, window: &WindowBackup) -> Result<Vec<Arc<Partition>>> {
        let catalog = self.cluster.snapshot(None).await?.catalog;
        if catalog.nodes.len() < catalog.expected_nodes {
            return Err(ErrorKind::Unavailable.error("not all of the cluster's nodes have joined"));
        }
        let entry = catalog.tables.get(&table).ok_or_else(restore_was_dropped)?;
        let changes = trefoil_model::TableChanges {
            shards: Some(window.shards.len() as u32),
            ..Default::default()
        };
        let (table_then, windows) = (entry.table.altered(&changes)?.into(), Default::default());
        let entry = TableEntry { table: table_then, windows, ..TableEntry::clone(entry) };
        let (peers, time) = (&self.cluster.leaders.peers, window.first);
        let (shards, _) = windows::plan(peers, &catalog, &entry, time).await?;
        let (map, within) = ((*window.map).clone(), Some(window.time(&entry.table)));
        self.cluster
            .catalog
            .change(Change::OpenWindow { table, time, shards, map, within })
            .await?;
        let catalog = self.cluster.catalog();
        let opened = catalog.tables.get(&table).and_then(|entry| entry.windows.get(&time));
        Ok(opened.ok_or_else(restore_was_dropped)?.partitions.clone())
    }

    /// Returns once a majority of the replicas have the part's rows, and no other is about to, unless it is far slower.
    async fn fill(
        &self,
        partition: Arc<Partition>,
        part: &Part,
        fetched: &AtomicU64,
    ) -> Result<()> {
        let (place, id) = (self.place.clone(), partition.id);
        let download = Arc::new(Download { place, part: part.clone(), partition: Some(id) });
        let (mut retries, mut staged) = (Retries::default(), Vec::new());
        let mut asks_all = false;
        let index: LogIndex = loop {
            let now = self.placed(&partition)?;
            let is_stalled = |&node: &NodeId| self.stalls.lock().is_stalled(node);
            let mut lacking = Vec::from_iter(now.nodes().filter(|node| !is_stalled(node)));
            if asks_all || !is_majority(&now, &lacking) {
                lacking = now.nodes().collect();
            }
            let leaves_some_out = lacking.len() < now.nodes().count();
            lacking.retain(|node| !staged.contains(node));
            let have = now.nodes().filter(|node| staged.contains(node)).count();
            let needed = (now.replicas.len() / 2 + 1).saturating_sub(have);
            let (done, mut errors) = self.ask_all(lacking, &download, needed).await;
            if let Some(damage) = errors.iter().find(|it| it.kind == ErrorKind::Corrupt) {
                return Err(damage.clone());
            }
            for (node, bytes) in done {
                staged.push(node);
                fetched.fetch_add(bytes, Relaxed);
            }
            if is_majority(&now, &staged) {
                let install = Install { partition: id, content: part.content };
                match self.cluster.leaders.ask(&GroupMembers::from(&*now), &install).await {
                    Ok(index) => break index,
                    Err(unconfirmed) => errors.push(unconfirmed.error),
                }
            }
            // No error is final while a stalled node might still make the majority.
            if !leaves_some_out || is_majority(&now, &staged) {
                retries.after(errors).await?;
            }
            asks_all = true;
        };

        let (mut retries, question) = (Retries::default(), Installed { partition: id, index });
        let (began, mut deadline) = (Instant::now(), None);
        loop {
            let now = self.placed(&partition)?;
            let replies = join_all(now.nodes().map(|node| self.call(node, &question))).await;
            let (mut whole, mut errors, mut is_at_work) = (Vec::new(), Vec::<Error>::new(), false);
            for (node, reply) in now.nodes().zip(replies) {
                match reply {
                    Ok(Some(content)) if content == part.content => whole.push(node),
                    Ok(Some(_)) => {
                        let message = format!("node {node} has other rows than {}", part.list);
                        return Err(ErrorKind::Mismatch.error(message));
                    }
                    Ok(None) => is_at_work = true,
                    Err(error) => errors.push(error),
                }
            }
            match (is_at_work, is_majority(&now, &whole)) {
                (true, true) => {
                    let time = Instant::now();
                    if time > *deadline.get_or_insert(time + patience(time - began)) {
                        break;
                    }
                }
                (true, false) => {}
                (false, true) => break,
                (false, false) => retries.after(errors).await?,
            }
        }
        self.note(part.bytes, 0);
        Ok(())
    }

    /// A partition as it is now. Its replicas may have been moved.
    fn placed(&self, partition: &Partition) -> Result<Arc<Partition>> {
        self.cluster.catalog().partition(partition.key()).cloned().ok_or_else(restore_was_dropped)
    }
}

/// What will not be as it was in the tables.
fn notes(snapshot: &Snapshot, backup: &Backup) -> Vec<String> {
    let mut notes = Vec::new();
    for TableBackup { table, windows, .. } in &backup.tables {
        if table.continuous().is_some() && table.reads("") {
            let name = &table.name;
            notes.push(format!(
                "\"{name}\" has its stored buckets, and follows no table until ALTER MATERIALIZED VIEW {name} COMPUTE FROM a time AS its query"
            ));
        }
        let oldest = table.accepted_times(snapshot.now()).first;
        if windows.iter().any(|window| window.time(table).last < oldest) {
            notes.push(format!(
                    "table \"{}\" has rows that are past its retention: they are restored, and \
                     expire after its trash_retention (a day by default) unless the retention is raised",
                    table.name
                ));
        }
    }
    notes
}

/// The very table that each of a backup's names meant, where it says.
fn originals(backup: &Backup) -> BTreeMap<String, Original> {
    let own =
        backup.tables.iter().filter(|it| backup.format >= 18 || it.table.continuous().is_none());
    own.filter_map(|it| Some((it.table.name.clone(), it.original?))).collect()
}

/// Takes the names of its tables and its grants from a view that is restored alone. Returns those of its own
/// tables that this cluster has, as `find` gives them. An aggregate gets none, since it has missed their writes.
/// A stored view that lacks one of its tables is locked if any table here is guarded, since that may be a copy.
fn part_from_sources(
    view: &mut Arc<Table>,
    any_is_guarded: bool,
    find: impl Fn(&str) -> Option<TableId>,
) -> BTreeMap<usize, TableId> {
    let Some(query) = view.query() else { return BTreeMap::new() };
    let sources = query.sources.iter().enumerate().filter(|_| view.continuous().is_none());
    let ties = sources.filter_map(|(at, it)| Some((at, find(&it.table)?))).collect();
    let mut parted = view.with_source_names(|_, _| Some(String::new()));
    let rights = Arc::make_mut(&mut Arc::make_mut(&mut parted.declaration).rights);
    rights.narrow_to(&Rights::default());
    rights.has_row_security |= any_is_guarded
        && view.materialized().is_some()
        && query.sources.iter().any(|it| find(&it.table).is_none());
    *view = parted.into();
    ties
}

/// Leaves only one table in a backup, under a new name. That may begin with a schema of the backup, or one of those `here`.
/// Returns the name that it had.
fn narrow(backup: &mut Backup, table: &str, name: String, here: &[&str]) -> Result<String> {
    if name.is_empty() || name.ends_with('.') {
        return Err(ErrorKind::InvalidParameter.error("a table cannot have an empty name"));
    }
    trefoil_model::check_name(&name)?;
    let find = |name| {
        trefoil_model::find_named(
            backup.tables.iter().map(|it| (&*it.table.name, &it.table.name)),
            name,
        )
    };
    let stored =
        find(table).or_else(|| find(table.strip_prefix("public.")?)).cloned().unwrap_or_default();
    let named = |name: &str| {
        Vec::from_iter(backup.tables.iter().map(|it| &*it.table).filter(|it| it.name == name))
    };
    let locked = named(&stored).first().and_then(|it| it.locked(named));
    backup.tables.retain(|it| it.table.name == stored);
    let missing =
        || ErrorKind::UndefinedTable.error(format!("the backup has no table \"{table}\""));
    let only = backup.tables.first_mut().ok_or_else(missing)?;
    let restored = locked.unwrap_or_else(|| Table::clone(&only.table));
    let is_known = |schema| {
        schema == "public" || here.contains(&schema) || backup.schemas.iter().any(|it| it == schema)
    };
    let (schema, own) =
        name.split_once('.').filter(|it| is_known(it.0)).unwrap_or(("public", &name));
    only.table = Arc::new(if name == table {
        restored
    } else {
        restored.moved(schema, trefoil_model::cut_name(own))
    });
    backup.schema_rights.clear();
    backup.schemas.retain(|schema| schema == only.table.schema());
    Ok(stored)
}

/// Leaves a table that is restored under another name without grants and policies, which may have been withdrawn since.
/// It keeps its row security. Returns a note if it had any to lose.
fn take_rights(table: &mut Arc<Table>) -> Option<String> {
    let has_row_security = table.declaration.rights.has_row_security;
    let rights = &mut Arc::make_mut(&mut Arc::make_mut(table).declaration).rights;
    let had = std::mem::replace(rights, Rights { has_row_security, ..Rights::default() }.into());
    (!had.grants.is_empty() || !had.policies.is_empty()).then(|| {
        format!("table \"{}\" is restored without the grants and policies that it had under its own name", table.name)
    })
}

fn is_majority(partition: &Partition, nodes: &[NodeId]) -> bool {
    2 * partition.nodes().filter(|node| nodes.contains(node)).count() > partition.replicas.len()
}
