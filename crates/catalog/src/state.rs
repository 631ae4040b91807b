//! The catalog's contents, and the questions that can be asked of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::format::{Until15, since_15};
use trefoil_model::{
    Filter, MemberId, NodeId, PartitionId, ShardMap, Stamp, Table, TableId, TimeRange, find_named,
};

use crate::{AuditLog, Epoch, Phase, Requests, Secrets, Timekeeping, Trash, Users};

/// Everything that the cluster has agreed on, at one version. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Catalog {
    /// Counts the changes so far.
    pub version: u64,
    /// Every node that has joined.
    pub nodes: BTreeMap<NodeId, Arc<NodeEntry>>,
    /// Every table, including dropped ones that are in the trash.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// The node that founded the cluster, and with it the catalog's group.
    pub founder: Option<MemberId>,
    /// The nodes that should be the catalog's voters: three, or five from five nodes up.
    pub voters: Vec<MemberId>,
    /// Voters that have been replaced, until the catalog's group has let them go.
    pub leaving_voters: Vec<MemberId>,
    /// No partition is placed until this many nodes have joined, so that a cluster which is still
    /// forming does not settle for fewer replicas.
    pub expected_nodes: usize,
    /// How many partitions have ever been placed.
    pub partitions_placed: u64,
    /// The last id given to a table or a partition.
    pub last_id: u64,
    /// Who may log in.
    pub users: Arc<Users>,
    /// What logins rest on besides passwords. They are drawn before the first node joins.
    pub secrets: Option<Secrets>,
    /// The last requests that were applied, so that none is applied again.
    pub requests: Requests,
    /// Who has changed the cluster, and who has been turned away.
    pub audit: AuditLog,
    /// The time of each stamp.
    pub time: Timekeeping,
    /// How many replicas each node has said that it has room for.
    pub capacities: BTreeMap<NodeId, u64>,
    /// The epoch that this catalog belongs to. Its version means nothing in any other.
    pub epoch: Epoch,
    /// Only format 12 has these.
    pub removed_addresses: Until15<BTreeMap<NodeId, String>>,
    /// Where the nodes of the epochs that this one has replaced were, and may turn up again.
    #[serde(deserialize_with = "since_15")]
    pub former_addresses: Vec<String>,
    /// The stamp of the last forced recovery. No snapshot up to it can be read.
    pub recovered: Stamp,
    /// What else ends snapshots, and what clients call them.
    #[serde(deserialize_with = "trefoil_model::format::since_15")]
    pub snapshots: crate::Snapshots,
    /// The stamp of the last change.
    pub changed: Stamp,
    /// Those of the changes before it, the latest first.
    #[serde(default, deserialize_with = "trefoil_model::format::since_15")]
    pub past: Arc<VecDeque<Stamp>>,
    /// The version at which a node last joined, moved or changed its disk.
    pub nodes_version: u64,
    /// The version of the formats that every node writes. Zero stands for the oldest that they know.
    pub format: u8,
    /// The schemas that users have made.
    #[serde(default, deserialize_with = "since_15")]
    pub schemas: Arc<BTreeSet<String>>,
    /// The commits that are yet to be published, and what else it knows of transactions.
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    pub transactions: crate::Transactions,
    /// The stamp of the last change that may bear on what a name means, what a table takes or who may write it.
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    pub redefined: Stamp,
    /// The rights on each schema, and on the database, if they have ever been set.
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    pub schema_rights: Arc<BTreeMap<String, trefoil_model::SchemaRights>>,
    /// If it has a connection's uncommitted changes, the catalog without them.
    #[serde(skip)]
    pub beneath: Option<Arc<Catalog>>,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its identity in Raft groups.
    pub member: MemberId,
    /// The random id of its data directory.
    pub disk: u128,
    /// Where it is reached.
    pub addresses: Addresses,
    /// The failure domains that it is in, widest first, such as `a/rack3/host7`.
    pub zone: Option<String>,
    /// Whether everything is to be moved off it.
    pub draining: bool,
    /// The other disks that it has had.
    pub disks: crate::DiskHistory,
}

/// Where a node is reached, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// By other nodes.
    pub peer: String,
    /// By PostgreSQL clients.
    pub postgres: String,
    /// By HTTP clients.
    pub http: String,
    /// By Flight SQL clients.
    pub flight: String,
}

/// A table and its partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableEntry {
    /// The table's id.
    pub id: TableId,
    /// Its definition.
    pub table: Arc<Table>,
    /// Tells a retry of the request that created it from another table of the same name.
    pub request: u64,
    /// Snapshots from this stamp on see it...
    pub created: Stamp,
    /// ...and from this one on no longer do.
    pub dropped: Option<Stamp>,
    /// Its windows, by their first microsecond.
    pub windows: BTreeMap<i64, Arc<Window>>,
    /// Those that have expired, and what older snapshots must know of restorations.
    pub trash: Trash,
    /// While it is [unseen](crate::RESTORE_LEASE), when whoever made it is taken to have gone.
    pub restoring: Option<Stamp>,
    /// The stamp at which each of its last so many columns was added.
    pub columns_added: Vec<Stamp>,
    /// The declarations that it has lately had, oldest first, each with the stamp at which it was replaced.
    #[serde(default, deserialize_with = "since_15")]
    pub former_declarations: Vec<(Stamp, Arc<crate::FormerDeclaration>)>,
    /// Where it has come from, if it is a materialized view.
    #[serde(default, deserialize_with = "since_15")]
    pub lineage: crate::Lineage,
}

/// The partitions of one table for one span of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The times that it covers.
    pub time: TimeRange,
    /// One partition for each shard. Their number never changes.
    pub partitions: Vec<Arc<Partition>>,
    /// The large keys that are not in the shard which their hash picks. It never changes either.
    pub map: Arc<ShardMap>,
}

/// One shard of one window: one log, and its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The partition's id.
    pub id: PartitionId,
    /// Its table.
    pub table: TableId,
    /// Its window.
    pub time: TimeRange,
    /// Its shard.
    pub shard: u32,
    /// Its replicas, each on a different node: three, unless the cluster had fewer nodes.
    pub replicas: Vec<Placement>,
    /// The node that should lead its log while it is healthy.
    pub preferred_leader: NodeId,
    /// The voters that its group began with.
    pub founders: Vec<MemberId>,
    /// A replica that is being built, and does not count yet.
    pub incoming: Option<Incoming>,
    /// Replicas that no longer count, until the group has let them go.
    pub leaving: Vec<Placement>,
    /// Whether the group has yet to be brought in line with `replicas`.
    pub unsettled: bool,
    /// Counts the changes to the fields above, so that a step planned earlier cannot undo one.
    pub revision: u64,
    /// Whether it takes writes.
    pub phase: Phase,
    /// How many times it has been reopened.
    pub reopenings: u64,
}

/// A replica that is being built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    /// Where, and in which order.
    pub placement: Placement,
    /// The member that it will stand in for, unless the partition is short of replicas.
    pub replaces: Option<MemberId>,
    /// How many layouts its table's queries need more. Its node sorts the copies of those first.
    pub rank: u8,
}

/// Where to find a partition in the catalog. Those of older windows sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionKey {
    window: i64,
    table: TableId,
    shard: u32,
    /// A window that was purged can be opened again, with other partitions.
    id: PartitionId,
}

/// Where one replica lives, and in which order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Who holds it.
    pub member: MemberId,
    /// Its position in the table's layouts.
    pub layout: usize,
    /// Whether it was added after the group began.
    pub newcomer: bool,
}

impl Catalog {
    /// All that planning a query needs. That leaves out the tables' windows and the audit log,
    /// which are most of a catalog and most of what changes in it. It also leaves out the passwords and secrets.
    /// It is the same for all versions of one [revision](Self::revision).
    pub fn outline(&self) -> Self {
        let mut outline = Self { version: 0, audit: AuditLog::default(), ..self.clone() };
        (outline.secrets, outline.requests, outline.past) = Default::default();
        (outline.changed, outline.transactions) = (self.revision().stamp, Default::default());
        Arc::make_mut(&mut outline.users).forget_passwords();
        for entry in outline.tables.values_mut().map(Arc::make_mut) {
            entry.windows.clear();
            entry.trash.clear();
            entry.lineage.fillings = Default::default();
            entry.lineage.feeds = Default::default();
        }
        outline
    }

    /// The same, as one that a connection's uncommitted changes have made of `other`.
    pub fn laid_over(mut self, other: &Arc<Self>) -> Self {
        self.beneath.get_or_insert_with(|| other.clone());
        self
    }

    /// The tables in the trash, or purged from it, that no query at `stamp` has any use for. It does not see them, and they
    /// have neither replaced nor fed one that it does.
    pub fn tables_unrelated_to(&self, stamp: Stamp) -> Vec<TableId> {
        let mut replaced_at = BTreeSet::new();
        let views = self
            .tables
            .values()
            .filter(|it| it.table.materialized().is_some() || it.name_at(stamp).is_some());
        let tied = BTreeSet::from_iter(views.flat_map(|it| it.lineage.ties.values()));
        let is_unrelated = |entry: &&Arc<TableEntry>| {
            let Some(dropped) = entry.dropped else { return false };
            let is_related = (entry.created..dropped).contains(&stamp)
                || entry.table.materialized().is_some()
                || tied.contains(&entry.first_id())
                || replaced_at.contains(&entry.created);
            replaced_at.extend(is_related.then_some(dropped));
            !is_related
        };
        self.tables.values().filter(is_unrelated).map(|it| it.id).collect()
    }

    /// The catalog without a connection's uncommitted changes. Those give no right, and hide no withdrawal.
    pub fn committed(&self) -> &Self {
        self.beneath.as_deref().unwrap_or(self)
    }

    /// Whether it has the users of an `earlier` catalog, and each table of that has kept its rights, its query and its place.
    pub fn has_rights_of(&self, earlier: &Self) -> bool {
        let is_kept = |old: &Arc<TableEntry>| {
            self.tables.get(&old.id).is_none_or(|new| {
                let [was, is] = [old, new].map(|it| &it.table.declaration);
                old.dropped == new.dropped
                    && (Arc::ptr_eq(was, is) || (&was.rights, &was.kind) == (&is.rights, &is.kind))
            })
        };
        self.redefined == earlier.redefined
            || self.users == earlier.users && earlier.tables.values().all(is_kept)
    }

    /// The tables that a snapshot at `stamp` sees.
    pub fn tables_at(&self, stamp: Stamp) -> impl Iterator<Item = &Arc<TableEntry>> {
        self.tables.values().filter(move |entry| entry.name_at(stamp).is_some())
    }

    /// The table that a snapshot at `stamp` knows by this name.
    pub fn table_at(&self, name: &str, stamp: Stamp) -> Option<&Arc<TableEntry>> {
        self.tables.values().find(|entry| entry.name_at(stamp) == Some(name))
    }

    /// The table that a client [means](find_named) by a name, at `stamp`.
    pub fn table_meant(&self, name: &str, stamp: Stamp) -> Option<&Arc<TableEntry>> {
        find_named(self.tables.values().filter_map(|it| Some((it.name_at(stamp)?, it))), name)
    }

    /// Whether a table or a column has just this name at `stamp`.
    pub fn stores_name(&self, name: &str, stamp: Stamp) -> bool {
        self.table_at(name, stamp).is_some()
            || self.tables_at(stamp).flat_map(|it| &it.table.columns).any(|it| it.name == name)
    }

    /// Every partition that nodes keep, including those in the trash.
    pub fn partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        let windows = self.tables.values().flat_map(|entry| entry.all_windows());
        windows.flat_map(|window| &window.partitions)
    }

    /// The partitions that an `earlier` catalog lacks or has otherwise, and perhaps some more. It is quick
    /// where one was made from the other, because they share the tables and windows that did not change.
    pub fn partitions_changed_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = &'a Arc<Partition>> {
        fn is_shared<T>(new: &Arc<T>, old: Option<&Arc<T>>) -> bool {
            old.is_some_and(|old| Arc::ptr_eq(new, old))
        }
        let tables = self.tables.values().map(|entry| (entry, earlier.tables.get(&entry.id)));
        let windows = tables.filter(|&(new, old)| !is_shared(new, old)).flat_map(|(new, old)| {
            let before = move |window: &Window| old?.window(window.time.first, 0, window.id());
            new.all_windows().filter(move |window| !is_shared(window, before(window)))
        });
        windows.flat_map(|window| &window.partitions)
    }

    /// The partition with this key, even if it is in the trash.
    pub fn partition(&self, key: PartitionKey) -> Option<&Arc<Partition>> {
        let shard = key.shard as usize;
        Some(&self.tables.get(&key.table)?.window(key.window, shard, key.id)?.partitions[shard])
    }

    /// Whether a partition of this catalog has expired, or its table has been dropped.
    pub fn is_in_trash(&self, partition: &Partition) -> bool {
        let entry = &self.tables[&partition.table];
        let live = entry.windows.get(&partition.time.first);
        entry.dropped.is_some()
            || !live.is_some_and(|it| it.has(partition.shard as usize, partition.id))
    }

    pub(crate) fn partition_mut(&mut self, key: PartitionKey) -> Option<&mut Partition> {
        self.partition(key)?;
        let TableEntry { windows, trash, .. } = Arc::make_mut(self.tables.get_mut(&key.table)?);
        let (shard, live) = (key.shard as usize, windows.get_mut(&key.window));
        let mut all = live.into_iter().chain(trash.starting_at_mut(key.window));
        let window = Arc::make_mut(all.find(|it| it.has(shard, key.id))?);
        Some(Arc::make_mut(&mut window.partitions[shard]))
    }

    /// Whether a member's node still has the disk that the member lived on.
    pub fn is_current(&self, member: MemberId) -> bool {
        self.nodes.get(&member.node).is_some_and(|entry| entry.member == member)
    }

    /// Whether a node holds no replica and no vote, so that nothing is lost with it.
    pub fn is_empty_handed(&self, node: NodeId) -> bool {
        let voters = self.voters.iter().chain(&self.leaving_voters).copied();
        let holders = self.partitions().flat_map(|p| p.placements().map(|place| place.member));
        !voters.chain(holders).any(|member| member.node == node)
    }
}

#[cfg(test)]
impl NodeEntry {
    pub(crate) fn numbered(node: u32, zone: Option<&str>) -> Self {
        Self {
            member: MemberId { node: NodeId(node), incarnation: 0 },
            disk: node.into(),
            addresses: Addresses { peer: format!("host{node}"), ..Addresses::default() },
            zone: zone.map(Into::into),
            draining: false,
            disks: Default::default(),
        }
    }
}

impl PartitionKey {
    /// The partition's id.
    pub fn id(self) -> PartitionId {
        self.id
    }

    /// The partition's table.
    pub fn table(self) -> TableId {
        self.table
    }
}

impl Window {
    fn has(&self, shard: usize, partition: PartitionId) -> bool {
        self.partitions.get(shard).is_some_and(|it| it.id == partition)
    }
}

impl Partition {
    /// Where to find it in the catalog.
    pub fn key(&self) -> PartitionKey {
        PartitionKey { table: self.table, window: self.time.first, shard: self.shard, id: self.id }
    }

    /// Every copy that some node keeps: the replicas, and those on their way in or out.
    pub fn placements(&self) -> impl Iterator<Item = &Placement> {
        let incoming = self.incoming.iter().map(|incoming| &incoming.placement);
        self.replicas.iter().chain(incoming).chain(&self.leaving)
    }

    /// The nodes that hold its replicas.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().map(|replica| replica.member.node)
    }
}

impl TableEntry {
    /// The partitions of its `windows`, oldest window first.
    pub fn partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        self.windows.values().flat_map(|window| &window.partitions)
    }

    /// The window that starts at `first` and has this partition as a shard, even if it is in the trash.
    fn window(&self, first: i64, shard: usize, partition: PartitionId) -> Option<&Arc<Window>> {
        let is_it = |window: &&Arc<Window>| window.has(shard, partition);
        self.windows.get(&first).filter(is_it).or_else(|| self.trash.starting_at(first).find(is_it))
    }

    /// Its windows, including those that have expired and are in the trash.
    pub(crate) fn all_windows(&self) -> impl Iterator<Item = &Arc<Window>> {
        self.trash.all().map(|it| it.1).chain(self.windows.values())
    }

    /// The partitions that can hold rows which pass `filter`.
    pub fn partitions_matching(&self, filter: &Filter) -> Vec<Arc<Partition>> {
        let mut matching = Vec::new();
        for window in self.windows.values().filter(|window| window.time.overlaps(filter.time)) {
            let shards =
                window.map.shards_matching(&self.table, filter, window.partitions.len() as u32);
            matching.extend(shards.iter().map(|&shard| window.partitions[shard as usize].clone()));
        }
        matching
    }
}

#[cfg(test)]
mod tests {
    use crate::example::{SECOND, at, catalog_with_windows, open_window};
    use crate::{Catalog, Change};

    #[test]
    fn only_the_windows_that_a_change_touched_count_as_changed() {
        let seconds = |new: &Catalog, old: &Catalog| {
            Vec::from_iter(new.partitions_changed_since(old).map(|it| it.time.first / SECOND))
        };
        let old = catalog_with_windows(4);
        let close = old.partitions().nth(2).unwrap().to_closing();
        let mut new = old.clone();
        for change in [Change::Transitions(vec![close]), open_window(9), Change::Expire] {
            new.apply(at(61), &change).unwrap();
        }
        assert_eq!((seconds(&new, &old), seconds(&old, &new)), (vec![2, 9], vec![2]));
        assert_eq!(seconds(&new, &Catalog::default()), [0, 1, 2, 3, 9]);
    }
}
