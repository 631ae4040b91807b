//! Taking a backup.
//!
//! A snapshot can be read for only some minutes, and a backup may take days. So it begins by having every
//! replica *hold* its files as of the stamp, which takes a moment. From then on any one of a partition's
//! holders can send them, whatever is merged, moved, deleted or restarted meanwhile.
//!
//! A partition that has the digest which it had in the last backup is neither held nor sent, unless the store
//! turns out to have damaged it. Of any other, only the files that the store lacks are sent, by the same node as
//! last time if it is there.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use trefoil_backup::{
    Activity, Backup, Destination, MARKER_RENEWAL, Owner, Part, Pruned, Report, Repository, Start,
    TableBackup, WindowBackup,
};
use trefoil_catalog::{Partition, TableEntry};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Content, Error, ErrorKind, NodeId, Result, Stamp, Table, Threshold, format};

use super::{Cleanup, Job, REQUESTS_AT_ONCE, Retries, report, while_renewing};
use crate::net::call::Call;
use crate::net::peers::Peers;
use crate::replica::backup::{Download, Held, Hold, Release, RenewHolds, Upload};

const HOLDS_PER_NODE: usize = 4;
const PRUNE_RETRIES: usize = 2;

/// The parts of the last backup by their folders, each with its table if all its files are still there.
type Earlier = HashMap<String, (Part, Option<Arc<Table>>)>;

/// One partition that is to be in the backup.
struct Wanted {
    partition: Arc<Partition>,
    table: Arc<Table>,
    threshold: Threshold,
    to: Destination,
    /// The last backup's part, if it can stand for the partition should it have the same rows.
    earlier: Option<Part>,
}

/// What holding a partition has found.
enum Found {
    Empty,
    /// It has the rows of the earlier part, as these nodes have said.
    Unchanged(Part, Vec<NodeId>),
    Held {
        content: Content,
        bytes: u64,
        holders: Vec<NodeId>,
    },
}

/// A backup that is being taken.
struct Taking<'a> {
    job: &'a Job<'a>,
    stamp: Stamp,
    /// The latest version that any of its files has.
    format: AtomicU8,
    /// How many partitions each node is sending.
    sending: Mutex<HashMap<NodeId, usize>>,
    sent_bytes: AtomicU64,
}

impl Job<'_> {
    pub(super) async fn take(&self, full: bool, keep: Option<usize>) -> Result<Report> {
        let (peers, id) = (self.cluster.leaders.peers.clone(), self.id);
        let copy = self.cluster.catalog.copy.clone();
        let nodes = move || Vec::from_iter(copy.get().nodes.keys().copied());
        let release = Cleanup::new({
            let (peers, nodes) = (peers.clone(), nodes.clone());
            async move { tell(&peers, nodes(), Release { job: id, partition: None }).await }
        });
        let renew = || tell(&peers, nodes(), RenewHolds(id));
        let taking = while_renewing(self.take_and_commit(full), MARKER_RENEWAL, renew);
        let outcome = self.during(Activity::Taking(id), taking).await;
        release.run().await;

        let mut report = outcome?;
        if let Some(keep) = keep {
            let taken =
                format!("backup {} was taken, but older ones could not be deleted", report.backup);
            report.notes =
                self.prune(keep, &report.backup).await.map_err(|it| it.context(taken))?;
        }
        Ok(report)
    }

    /// Returns notes for whoever has just taken the backup `own`.
    async fn prune(&self, keep: usize, own: &str) -> Result<Vec<String>> {
        let mut retries = 0..PRUNE_RETRIES;
        let cluster = self.owner();
        let Pruned { gone, foreign } = loop {
            let prune = self.repository.prune(cluster, keep);
            match self.during(Activity::Pruning(self.id), prune).await {
                Ok(pruned) => break pruned,
                // A backup is being taken, and it or the next will prune.
                Err(error) if error.kind == ErrorKind::Overloaded => {
                    return Ok(vec![format!("older backups could not be deleted: {error}")]);
                }
                // What is missing may have been deleted by another prune.
                Err(error) if error.kind == ErrorKind::Corrupt && retries.next().is_some() => {}
                Err(error) => return Err(error),
            }
        };
        let mut notes = Vec::new();
        if !gone.is_empty() {
            notes.push(format!("older backups that were deleted: {}", gone.len()));
        }
        if gone.iter().any(|name| name == own) {
            notes.push("later snapshots were backed up meanwhile, so this one is not kept".into());
        }
        if foreign > 0 {
            notes.push(format!(
                "backups that do not bear this cluster's id, and were left alone: {foreign}"
            ));
        }
        Ok(notes)
    }

    pub(super) fn owner(&self) -> Owner {
        Owner::new(self.cluster.id().0, &self.cluster.leaders.peers.cluster.0.to_le_bytes())
    }

    /// Does `work` under the marker of an activity.
    async fn during<T>(
        &self,
        activity: Activity,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let location = self.place.location.clone();
        let end = Cleanup::new(async move {
            let _ = async { Repository::open(&location).await?.end(activity).await }.await;
        });
        self.repository.begin(activity).await?;
        let renew = || async { drop(self.repository.renew(activity).await) };
        let outcome = while_renewing(work, MARKER_RENEWAL, renew).await;
        end.run().await;
        outcome
    }

    async fn take_and_commit(&self, full: bool) -> Result<Report> {
        // A backup that is finished meanwhile may have an earlier snapshot, and must then have a lower number.
        let (start, earlier, snapshot) = loop {
            let start = self.repository.start().await?;
            let earlier = self.earlier_parts(&start).await?;
            let snapshot = self.snapshot_with_its_users().await?;
            if self.repository.is_current(&start).await? {
                break (start, earlier, snapshot);
            }
        };
        let Snapshot { stamp, catalog } = &snapshot;
        let entries: Vec<_> = catalog.tables_at(*stamp).map(|entry| entry.as_of(*stamp)).collect();
        entries
            .iter()
            .try_for_each(|entry| entry.check_readable(*stamp).and(entry.check_whole()))?;
        let mut wanted = Vec::new();
        for entry in &entries {
            wanted.extend(self.wanted(entry, *stamp, (&start, &earlier), full));
        }
        // Those that take writes come first, since only their horizons move.
        wanted.sort_by_key(|it| it.partition.seal().is_some());

        let (sending, sent_bytes) = Default::default();
        let format = format::active().into();
        let taking = Taking { job: self, stamp: *stamp, format, sending, sent_bytes };
        let holds = Vec::from_iter(wanted.iter().map(|it| taking.hold_at_first(it)));
        let at_once = HOLDS_PER_NODE * catalog.nodes.len();
        let found: Vec<Found> = stream::iter(holds).buffered(at_once).try_collect().await?;
        let sends = Vec::from_iter(wanted.iter().zip(found).map(|(it, found)| async {
            Result::<_>::Ok((it.partition.id, taking.send(it, found).await?))
        }));
        let mut parts: HashMap<_, _> =
            stream::iter(sends).buffer_unordered(self.parts_at_once()).try_collect().await?;

        let table = |entry: &Arc<TableEntry>| {
            let windows = entry.windows.iter().map(|(&first, window)| {
                let shards = window.partitions.iter().map(|it| parts.remove(&it.id).flatten());
                WindowBackup {
                    first,
                    last: Some(window.time.last),
                    shards: shards.collect(),
                    map: window.map.clone(),
                }
            });
            TableBackup {
                table: entry.table.clone(),
                windows: windows.collect(),
                original: Some(entry.original()),
                feeds: entry.lineage.feeds.clone(),
                added_columns: entry.columns_added.len(),
                former_sources: catalog.former_sources(entry),
            }
        };
        let backup = Backup {
            format: taking.format.load(Relaxed),
            snapshot: snapshot.id(),
            time: snapshot.now(),
            tables: entries.iter().map(table).collect(),
            users: catalog.users.iter().map(|(name, user)| (name.into(), user.clone())).collect(),
            schema_rights: (*catalog.schema_rights).clone(),
            schemas: catalog.schemas_at(*stamp).into_iter().map(Into::into).collect(),
            decoys: catalog.secrets.map(|secrets| secrets.decoys),
        };
        let presence = self.check_present(&backup.tables).await;
        // That would be why files are missing.
        self.repository.check_not_pruned(&start).await.and(presence)?;
        let time = chrono::DateTime::from_timestamp_micros(backup.time).unwrap_or_default();
        let label = time.format("%Y%m%dT%H%M%S%.3fZ").to_string();
        let name = self.repository.commit(&start, &backup, &label, self.owner()).await?;
        Ok(Report {
            moved_bytes: taking.sent_bytes.into_inner(),
            ..report(name, backup.snapshot.0, &backup.tables)
        })
    }

    /// A fresh snapshot, whose catalog has the users and schemas of just its stamp.
    ///
    /// A catalog may be later than the stamp that it comes with, and keeps no history of those. So the snapshot
    /// moves up to the catalog's last definition, which no stream of definitions can prevent.
    async fn snapshot_with_its_users(&self) -> Result<Snapshot> {
        let Snapshot { mut stamp, catalog } = self.cluster.snapshot(None).await?;
        if stamp < catalog.redefined {
            stamp =
                self.cluster.snapshot(Some(catalog.snapshot_id(catalog.redefined))).await?.stamp;
        }
        Ok(Snapshot { stamp, catalog })
    }

    async fn earlier_parts(&self, start: &Start) -> Result<Earlier> {
        let Some(name) = &start.latest else { return Ok(Earlier::new()) };
        let backup = match self.repository.read(name).await {
            Err(error) if error.kind == ErrorKind::Io => return Err(error),
            // A part of an older format must not be carried on into releases that cannot read it.
            Ok(backup) if backup.format == format::active() => backup,
            _ => return Ok(Earlier::new()),
        };
        let mut checks = Vec::new();
        for table in &backup.tables {
            checks.extend(table.parts().map(|part| async {
                let is_whole = self.repository.check_present(part).await.is_ok();
                (part.folder().to_owned(), (part.clone(), is_whole.then(|| table.table.clone())))
            }));
        }
        Ok(stream::iter(checks).buffer_unordered(REQUESTS_AT_ONCE).collect().await)
    }

    fn wanted(
        &self,
        entry: &TableEntry,
        stamp: Stamp,
        (start, earlier): (&Start, &Earlier),
        full: bool,
    ) -> Vec<Wanted> {
        let partitions: Vec<_> = entry.partitions().cloned().collect();
        let thresholds = self.cluster.thresholds(&partitions, stamp);
        let wanted = |(partition, threshold): (Arc<Partition>, _)| {
            let folder = Part::folder_for(&entry.table.name, partition.time.first, partition.shard);
            let (part, table) = earlier.get(&folder).cloned().unzip();
            let to = start.destination(folder, part.clone(), full);
            let fits = table.flatten().is_some_and(|table| entry.table.reads_files_of(&table));
            let earlier = part.filter(|_| fits && !to.full);
            Wanted { partition, table: entry.table.clone(), threshold, to, earlier }
        };
        partitions.into_iter().zip(thresholds).map(wanted).collect()
    }
}

impl Taking<'_> {
    async fn hold_at_first(&self, wanted: &Wanted) -> Result<Found> {
        let mut retries = Retries::default();
        loop {
            match self.hold(wanted, wanted.earlier.as_ref()).await {
                Ok(found) => {
                    if let Found::Held { bytes, .. } | Found::Unchanged(Part { bytes, .. }, _) =
                        found
                    {
                        self.job.note(0, bytes);
                    }
                    return Ok(found);
                }
                Err(errors) => {
                    retries.after(errors).await.map_err(|it| it.context(wanted.to.folder()))?
                }
            }
        }
    }

    /// Has all the replicas that can hold a partition, unless it has the rows of `earlier`. Fails if none does.
    async fn hold(&self, wanted: &Wanted, earlier: Option<&Part>) -> Result<Found, Vec<Error>> {
        let (job, Wanted { partition, threshold, .. }) = (self.job, wanted);
        let catalog = job.cluster.catalog();
        let nodes = Vec::from_iter(catalog.partition(partition.key()).unwrap_or(partition).nodes());
        let call = Hold {
            job: job.id,
            partition: partition.id,
            stamp: self.stamp,
            table: wanted.table.clone(),
            threshold: *threshold,
            unless: earlier.map(|part| part.content),
        };
        let (held, errors) = job.ask_all(nodes, &Arc::new(call), 1).await;
        let Some(&(_, Held { content, bytes })) = held.first() else { return Err(errors) };
        if held.iter().any(|(_, other)| other.content != content) {
            let error = ErrorKind::Mismatch.error("its replicas hold different rows");
            return Err(vec![error.with_hint("`trefoil verify` has the odd one out repaired.")]);
        }
        let holders = held.iter().map(|it| it.0).collect();
        Ok(match (bytes, earlier.filter(|_| content.rows > 0)) {
            (Some(bytes), _) => Found::Held { content, bytes, holders },
            (None, Some(part)) => Found::Unchanged(part.clone(), holders),
            (None, None) => Found::Empty,
        })
    }

    /// Has one of `readers` read every byte of an earlier part. Fails unless it is whole.
    async fn check(&self, wanted: &Wanted, part: &Part, mut readers: Vec<NodeId>) -> Result<()> {
        let call = Arc::new(Download {
            place: self.job.place.clone(),
            part: part.clone(),
            partition: None,
        });
        // If it is the store that fails, the next might only find the files in a cache.
        let is_the_stores = |it: &Error| matches!(it.kind, ErrorKind::Corrupt | ErrorKind::Io);
        let next = |errors: &[Error]| {
            (!errors.iter().any(is_the_stores))
                .then(|| self.begin(wanted, &mut readers, call.clone()))?
        };
        self.job.ask_any(part.bytes, next).await.map(drop).map_err(|errors| {
            let unread = ErrorKind::Unavailable.error("no node could read the last backup's files");
            errors.into_iter().find(is_the_stores).unwrap_or(unread)
        })
    }

    /// Returns the holders of a partition that has to be sent after all, since its earlier part is not whole.
    async fn hold_unless_whole(
        &self,
        wanted: &Wanted,
        part: &Part,
        readers: Vec<NodeId>,
    ) -> Result<Option<Vec<NodeId>>> {
        let (mut retries, mut verdict) =
            (Retries::default(), self.check(wanted, part, readers.clone()).await);
        while let Err(why) = verdict {
            let mut errors = match self.hold(wanted, None).await {
                Ok(Found::Held { content, holders, .. }) if content == part.content => {
                    return Ok(Some(holders));
                }
                Ok(_) => Vec::new(),
                Err(errors) => errors,
            };
            errors.insert(0, why.clone());
            retries.after(errors).await.map_err(|it| it.context(wanted.to.folder()))?;
            // The partition may be gone by now, and then only the earlier part can stand for it.
            verdict = match why.kind {
                ErrorKind::Corrupt => Err(why),
                _ => self.check(wanted, part, readers.clone()).await,
            };
        }
        Ok(None)
    }

    /// Has one holder send a partition. If none can, it is held again, which works for as long as it can be
    /// read at the stamp: for ever, unless it has been written to since.
    async fn send(&self, wanted: &Wanted, found: Found) -> Result<Option<Part>> {
        let (content, bytes, mut holders) = match found {
            Found::Empty => return Ok(None),
            Found::Unchanged(part, readers) => {
                let Some(holders) = self.hold_unless_whole(wanted, &part, readers).await? else {
                    self.job.note(part.bytes, 0);
                    return Ok(Some(part));
                };
                (part.content, part.bytes, holders)
            }
            Found::Held { content, bytes, holders } => (content, bytes, holders),
        };
        let (mut retries, mut to) = (Retries::default(), wanted.to.clone());
        loop {
            let mut errors = match self
                .send_from_any(wanted, &mut to, (content, bytes), holders.clone())
                .await
            {
                Ok(part) => {
                    let release =
                        Release { job: self.job.id, partition: Some(wanted.partition.id) };
                    tell(&self.job.cluster.leaders.peers, holders, release).await;
                    self.job.note(bytes, 0);
                    return Ok(Some(part));
                }
                Err(errors) => errors,
            };
            // That would not help if it is the store that fails.
            if errors.iter().all(|error| error.kind == ErrorKind::Unavailable) {
                match self.hold(wanted, None).await {
                    Ok(Found::Held { content: again, holders: more, .. }) if again == content => {
                        holders.retain(|node| !more.contains(node));
                        holders.extend(more);
                    }
                    Ok(_) => {}
                    Err(more) => errors.extend(more),
                }
            }
            retries.after(errors).await.map_err(|it| it.context(wanted.to.folder()))?;
        }
    }

    async fn send_from_any(
        &self,
        wanted: &Wanted,
        to: &mut Destination,
        (content, bytes): (Content, u64),
        mut untried: Vec<NodeId>,
    ) -> Result<Part, Vec<Error>> {
        let (job, place) = (self.job.id, &self.job.place);
        let next = |errors: &[Error]| {
            // It may be an fsync of the folder that has failed. Another would prove nothing
            // about the names that it had, so they are made again.
            to.full |= errors.iter().any(|it| it.kind == ErrorKind::Io)
                && place.location.folder().is_some();
            let call = Upload {
                job,
                partition: wanted.partition.id,
                place: place.clone(),
                to: to.clone(),
            };
            self.begin(wanted, &mut untried, Arc::new(call))
        };
        let (source, sent) = self.job.ask_any(bytes, next).await?;
        self.sent_bytes.fetch_add(sent.sent_bytes, Relaxed);
        self.format.fetch_max(sent.format, Relaxed);
        Ok(Part { content, bytes: sent.bytes, list: sent.list, source })
    }

    /// Gives a transfer to one of the `untried` nodes.
    fn begin<'a, T, C: Call<Reply = Result<T>>>(
        &'a self,
        wanted: &Wanted,
        untried: &mut Vec<NodeId>,
        call: Arc<C>,
    ) -> Option<(NodeId, impl Future<Output = (NodeId, Result<T>)> + use<'a, T, C>)> {
        let (node, sending) = (self.choose(wanted, untried)?, &self.sending);
        let count_off = move |_: &_| _ = sending.lock().entry(node).and_modify(|count| *count -= 1);
        Some((node, self.job.watched(node, call).inspect(count_off)))
    }

    /// Takes the node that sent the earlier part, or else the one that is sending least. Stalled ones come last.
    fn choose(&self, wanted: &Wanted, untried: &mut Vec<NodeId>) -> Option<NodeId> {
        let (mut sending, last) = (self.sending.lock(), wanted.to.earlier().map(|it| it.source));
        let drawbacks = |node| {
            let is_stalled = self.job.stalls.lock().is_stalled(node);
            (is_stalled, Some(node) != last, sending.get(&node).copied().unwrap_or(0))
        };
        let node = untried.remove((0..untried.len()).min_by_key(|&at| drawbacks(untried[at]))?);
        *sending.entry(node).or_default() += 1;
        Some(node)
    }
}

/// A node that does not hear this lets its holds go by itself in the end.
async fn tell(peers: &Arc<Peers>, nodes: Vec<NodeId>, call: impl Call) {
    join_all(nodes.into_iter().map(|node| peers.call(node, &call))).await;
}
