//! The changes that the catalog's log carries, and what each does.
//!
//! A change whose answer is late is sent again. It travels inside [`Change::Once`], so only one copy counts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{
    Client, Error, ErrorKind, MemberId, NodeId, PartitionId, Result, ShardMap, Stamp, Table,
    TableChanges, TableId, TimeRange,
};

use crate::retention::{has_expired, window_has_expired};
use crate::{
    Addresses, Catalog, Event, Fate, NodeEntry, Partition, Phase, REPLICAS, Request, Secrets,
    ShardPlan, Step, TableEntry, TimeSetting, Transition, TrashKey, UserChange, Window,
};

/// A change to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Admits a node, or notes its new addresses.
    Join(Applicant),
    /// Creates a table.
    CreateTable {
        /// The table.
        table: Arc<Table>,
        /// Drawn at random, and the same in every retry.
        request: u64,
    },
    /// Moves a table to the trash, which hides it from later snapshots.
    DropTable(TableId),
    /// Moves the windows that are past their retention to the trash, and forgets whatever has been there
    /// for its grace period.
    Expire,
    /// Creates the partitions of a window.
    OpenWindow {
        /// The table.
        table: TableId,
        /// Any time in the window.
        time: i64,
        /// Where each shard goes.
        shards: Vec<ShardPlan>,
        /// Which shards its large keys go to.
        map: ShardMap,
        /// The most that it covers, if not one `time_window`. It ends where another window begins.
        #[serde(default, deserialize_with = "trefoil_model::format::since_15")]
        within: Option<TimeRange>,
    },
    /// Starts moving everything off a node, or calls that off.
    Drain {
        /// The node.
        node: NodeId,
        /// Whether it is to be emptied.
        draining: bool,
    },
    /// Moves replicas, leads and votes.
    Repair(Vec<Step>),
    /// Closes, seals and reopens partitions.
    Transitions(Vec<Transition>),
    /// Creates, alters or drops users.
    Users {
        /// What changes.
        change: UserChange,
        /// Drawn at random. It becomes the id of a new user, and of a new password.
        request: u64,
        /// Who asked for it. Nothing changes unless that client still has the right.
        by: Option<Arc<Client>>,
    },
    /// Gives the cluster its secrets, unless it has some.
    Secrets(Secrets),
    /// Makes a change, if its request is still [open](Fate::Open).
    Once(Request, Box<Change>),
    /// Makes all of these changes, or none.
    Together(Vec<Change>),
    /// Adds events to the audit log.
    Audit(Vec<Arc<Event>>),
    /// Changes a table's options.
    AlterTable(TableId, TableChanges),
    /// Changes the time that later stamps stand for.
    SetTime(TimeSetting),
    /// Notes that no stamp was issued between this ceiling and the change's own, since nobody led.
    SkipStamps(Stamp),
    /// Does nothing. Only logs of format 12 have it.
    ResumeStamps(Stamp),
    /// Brings a dropped table back from the trash.
    RestoreTable {
        /// The table.
        table: TableId,
        /// Its name from now on.
        name: String,
    },
    /// Brings all of a table's expired windows back from the trash.
    RestoreWindows(TableId),
    /// Gives these up before their grace period is over.
    Purge(Vec<TrashKey>),
    /// Notes how many replicas a node has room for.
    SetCapacity(NodeId, u64),
    /// Notes that some partitions are about to carry on without writes that they may have had.
    Recover,
    /// Takes back a disk that an empty one had replaced.
    Reinstate(Applicant),
    /// Takes a drained node off the list of nodes.
    RemoveNode(NodeId),
    /// Takes a step of the restore from a backup that has drawn this number.
    Restore(u64, crate::RestoreStep),
    /// Has every node write a newer version of the formats.
    SetFormat {
        /// The version.
        format: u8,
        /// [`Catalog::nodes_version`], when every node promised to know it.
        nodes_version: u64,
    },
    /// Ends the earlier snapshots, unless the catalog [covers](Catalog::covers) the lapse already.
    NoteLapse {
        /// The voters that have lost their marks.
        lapse: crate::Lapse,
        /// Drawn at random. It decides how far the snapshots' ids leap.
        random: u64,
    },
    /// Changes tables, views and schemas.
    Redefine(Vec<crate::Redefinition>),
    /// Changes which buckets a continuous aggregate holds.
    Upkeep(crate::Upkeep),
    /// Makes a change that [counts on](crate::Filling) these writes. Since format 17.
    Filled(crate::LastWrites, Box<Change>),
    /// Gives up what a restore has left these partitions short of. Since format 17.
    GiveUpFillings(Vec<PartitionId>),
    /// Does nothing. Only logs of format 17 have it.
    NoteMissed(TableId, crate::Missed, trefoil_model::TimeSet),
    /// Notes what is about to feed a table. Since format 17.
    Feed(TableId, Arc<crate::Feeds>),
    /// Notes that some hidden columns have no values, and that nobody will show them. Since format 17.
    SpareColumns(TableId, Vec<usize>),
    /// Reserves such columns again, or fails if one is no longer spare.
    TakeColumns(TableId, Vec<usize>),
    /// Takes all of these steps or none. Their stamps ascend, and none is above the change's own.
    Transactions(Vec<(Stamp, crate::TransactionStep)>),
}

impl Change {
    /// The changes that this one consists of, without those that only wrap others.
    pub fn leaves(&self) -> Vec<&Self> {
        match self {
            Self::Once(_, change) | Self::Filled(_, change) => change.leaves(),
            Self::Together(changes) => changes.iter().flat_map(Self::leaves).collect(),
            leaf => vec![leaf],
        }
    }

    /// Whether a write either does not depend on it, or is held against it by its partition's leader.
    fn is_housekeeping(&self) -> bool {
        use Change::*;
        matches!(
            self,
            Join(_)
                | Drain { .. }
                | Repair(_)
                | SetCapacity(..)
                | OpenWindow { .. }
                | Transitions(_)
                | Expire
                | Upkeep(_)
                | Audit(_)
                | SkipStamps(_)
        )
    }
}

/// A node that asks to be in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// The number that it wants, if it cares.
    pub node: Option<NodeId>,
    /// The random id of its data directory.
    pub disk: u128,
    /// Where it is reached.
    pub addresses: Addresses,
    /// The failure domains that it is in, widest first, such as `a/rack3/host7`.
    pub zone: Option<String>,
    /// How many nodes it knows the cluster to have, itself included.
    pub expected_nodes: usize,
}

impl Catalog {
    /// Applies a change that was made at `stamp`. If that fails, nothing has changed.
    pub fn apply(&mut self, stamp: Stamp, change: &Change) -> Result<()> {
        if let Change::Transactions(steps) = change
            && self.steps_keep_revision(steps)
        {
            let revision = self.revision();
            self.make(stamp, change)?;
            self.begin_version(stamp);
            self.transactions.revision = Some(revision);
            return Ok(());
        }
        self.check_kept_buckets(change)?;
        let is_of_17 = self.replays_before(18) && !self.replays_before(17);
        let before = (is_of_17 && change.may_name()).then(|| self.tables.clone());
        self.make(stamp, change)?;
        if self.replays_before(18) {
            self.replay_consequences(stamp, before, change.may_name());
        } else {
            if change.may_name() {
                self.tie_views(stamp);
                self.trace_origins(stamp);
            }
            self.restore_unexpired(stamp);
            self.reconcile_aggregates(stamp);
            if !change.leaves().into_iter().all(Change::is_housekeeping) {
                self.redefined = stamp;
            }
        }
        self.condense_declarations(stamp);
        self.forget_commits_to_purged();
        self.begin_version(stamp);
        Ok(())
    }

    /// Fails if something has been [redefined](Self::redefined) after this stamp.
    pub fn check_not_redefined_since(&self, stamp: Stamp) -> Result<()> {
        if self.redefined > stamp { Err(was_redefined()) } else { Ok(()) }
    }

    fn make(&mut self, stamp: Stamp, change: &Change) -> Result<()> {
        match change {
            Change::Once(request, change) => {
                if self.requests.fate(request) != Fate::Open {
                    return Err(crate::request_is_too_old());
                }
                self.make(stamp, change)?;
                self.requests.note(request, self.version + 1);
            }
            Change::Together(changes) => {
                let mut after = self.clone();
                changes.iter().try_for_each(|change| after.make(stamp, change))?;
                *self = after;
            }
            Change::Secrets(secrets) => _ = self.secrets.get_or_insert(*secrets),
            Change::Join(applicant) => {
                let before = self.node_with_disk(applicant.disk).cloned();
                self.join(applicant)?;
                self.audit_join(stamp, before, applicant.disk);
            }
            Change::CreateTable { table, request } => {
                self.if_it_fits(|catalog| catalog.create_table(stamp, table, *request))?;
            }
            Change::DropTable(table) => {
                Arc::make_mut(self.table_mut(*table)?).dropped.get_or_insert(stamp);
                if !self.replays_before(18) {
                    self.name_sources(stamp);
                }
            }
            Change::AlterTable(table, changes) => {
                self.if_it_fits(|catalog| catalog.alter_table(stamp, *table, changes))?;
            }
            Change::Redefine(changes) => {
                self.if_it_fits(|catalog| catalog.redefine(stamp, changes))?;
            }
            Change::SkipStamps(ceiling) => self.time.note_skipped(*ceiling, stamp),
            Change::ResumeStamps(_) => {}
            Change::NoteLapse { lapse, random } => self.note_lapse(stamp, lapse, *random),
            Change::SetTime(setting) => self.set_time(stamp, *setting),
            Change::RestoreTable { table, name } => {
                self.if_it_fits(|catalog| catalog.restore_table(stamp, *table, name))?;
            }
            Change::RestoreWindows(table) => {
                self.if_it_fits(|catalog| catalog.restore_windows(stamp, *table))?;
            }
            Change::Purge(keys) => keys.iter().for_each(|key| self.purge(key)),
            Change::SetCapacity(node, replicas) => _ = self.capacities.insert(*node, *replicas),
            Change::Drain { node, draining } => self.drain(*node, *draining)?,
            Change::Repair(steps) => steps.iter().for_each(|step| self.take_step(step)),
            Change::Transitions(all) => all.iter().for_each(|it| self.make_transition(stamp, it)),
            Change::Users { change, request, by } => {
                by.iter().try_for_each(|client| self.users.check_author(client, change))?;
                let mut users = self.users.after(*request, change)?;
                if !self.replays_before(17) {
                    users.note_promotions(&self.users, stamp);
                }
                self.users = users.into();
            }
            Change::Audit(events) => events.iter().for_each(|it| self.audit.record(it.clone())),
            Change::Expire => self.expire(stamp),
            Change::Upkeep(step) => {
                self.check_upkeep(step)?;
                self.keep_up(stamp, step);
            }
            Change::Filled(writes, change) => {
                self.make(stamp, change)?;
                self.note_fillings(stamp, writes);
            }
            Change::GiveUpFillings(partitions) => self.give_up_fillings(stamp, partitions),
            Change::NoteMissed(..) => {}
            Change::Feed(table, feeds) => self.note_feeds(stamp, *table, feeds),
            Change::SpareColumns(table, columns) => {
                Arc::make_mut(self.table_mut(*table)?).lineage.spare_columns.extend(columns);
            }
            Change::TakeColumns(table, columns) => {
                let spare = &mut Arc::make_mut(self.table_mut(*table)?).lineage.spare_columns;
                if !columns.iter().all(|it| spare.contains(it)) {
                    return Err(ErrorKind::Conflict.error("another statement has added a column"));
                }
                spare.retain(|it| !columns.contains(it));
            }
            Change::Transactions(steps) => self.take_transaction_steps(stamp, steps)?,
            Change::Recover => self.note_recovery(stamp),
            Change::Restore(request, step) => {
                self.if_it_fits(|catalog| catalog.restore(stamp, *request, step))?;
            }
            Change::Reinstate(applicant) => self.reinstate(applicant)?,
            Change::SetFormat { format, nodes_version } if *format > self.format => {
                if *nodes_version != self.nodes_version {
                    let changed = "a node has joined or moved meanwhile";
                    return Err(ErrorKind::InvalidParameter.error(changed).with_hint("Try again."));
                }
                if *format >= 17 && self.replays_before(17) {
                    self.upgrade_aggregates(stamp);
                    self.upgrade_lineages(stamp);
                }
                if *format >= 18 && self.replays_before(18) {
                    self.presume_origins();
                    self.upgrade_views(stamp);
                }
                if *format >= 20 && self.replays_before(20) {
                    self.doubt_stored_figures(stamp);
                }
                self.format = *format;
            }
            Change::SetFormat { .. } => {}
            Change::RemoveNode(node) => self.remove_node(*node)?,
            Change::OpenWindow { table, time, shards, map, within } => {
                self.open_window(stamp, *table, (*time, *within), shards, map)?;
            }
        }
        Ok(())
    }

    /// Whether the change that is being applied was logged before `format` began, and so must have its effect of then.
    ///
    /// Only what [`apply`](Self::apply) reaches may ask. A catalog that serves is never older than
    /// [`PREVIOUS`](trefoil_model::format::PREVIOUS), since its first leader raises it.
    pub(crate) fn replays_before(&self, format: u8) -> bool {
        self.format < format
    }

    /// The node that has this data directory.
    pub fn node_with_disk(&self, disk: u128) -> Option<&Arc<NodeEntry>> {
        self.nodes.values().find(|entry| entry.disk == disk)
    }

    /// The member whose place an applicant with an unknown disk takes, if any.
    ///
    /// An applicant that has no number takes the place of the member that had its address. One that
    /// asks for a number never takes another's, since nodes may have exchanged their addresses. It
    /// takes that member's place if it has its address, or if the member has no disk or address left.
    pub fn predecessor_of(&self, applicant: &Applicant) -> Option<MemberId> {
        let was_there = |old: &NodeEntry| old.addresses.peer == applicant.addresses.peer;
        let is_vacant = |old: &NodeEntry| old.disk == 0 || old.addresses.peer.is_empty();
        let old = match applicant.node {
            Some(node) => self.nodes.get(&node).filter(|old| was_there(old) || is_vacant(old))?,
            None => self.nodes.values().find(|old| was_there(old))?,
        };
        self.node_with_disk(applicant.disk).is_none().then_some(old.member)
    }

    /// The same, unless the applicant would be turned down.
    pub fn displaced_by(&self, applicant: &Applicant) -> Option<MemberId> {
        self.predecessor_of(applicant).filter(|_| self.identify(applicant).is_ok())
    }

    fn join(&mut self, applicant: &Applicant) -> Result<()> {
        let member = self.identify(applicant)?;
        self.reseat(member, applicant);
        self.expected_nodes = self.expected_nodes.max(applicant.expected_nodes);
        if self.founder.is_none() {
            self.founder = Some(member);
            self.voters.push(member);
        }
        Ok(())
    }

    /// Makes an applicant the node of this member, whichever disk that node had.
    pub fn reseat(&mut self, member: MemberId, applicant: &Applicant) {
        let old = self.nodes.get(&member.node);
        // A node stays drained on its next disk, but whoever takes the number of a removed one is new.
        let inherits = !self.replays_before(17) && !self.is_removed(member.node);
        let known = self.node_with_disk(applicant.disk).or(old.filter(|_| inherits));
        let entry = NodeEntry {
            member,
            disk: applicant.disk,
            addresses: applicant.addresses.clone(),
            zone: applicant.zone.clone(),
            draining: known.is_some_and(|known| known.draining),
            disks: old.map(|old| old.history_with(applicant.disk)).unwrap_or_default(),
        };
        self.vacate(&applicant.addresses.peer);
        self.nodes.insert(member.node, entry.into());
        self.nodes_version = self.version + 1;
    }

    /// Notes that whichever node had this peer address is no longer there.
    fn vacate(&mut self, address: &str) {
        for old in self.nodes.values_mut().filter(|old| old.addresses.peer == address) {
            Arc::make_mut(old).addresses = Addresses::default();
        }
    }

    fn drain(&mut self, node: NodeId, draining: bool) -> Result<()> {
        let others = self.nodes.values().filter(|e| e.member.node != node && !e.draining).count();
        let is_removed = self.is_removed(node);
        let Some(entry) = self.nodes.get_mut(&node).filter(|_| !is_removed) else {
            return Err(ErrorKind::UndefinedObject.error(format!("there is no node {node}")));
        };
        if draining && others < REPLICAS {
            return Err(ErrorKind::InvalidParameter
                .error(format!(
                    "without node {node}, {others} nodes would hold {REPLICAS} replicas"
                ))
                .with_hint("Add a node first."));
        }
        Arc::make_mut(entry).draining = draining;
        Ok(())
    }

    /// Who an applicant is: a node that is known by its disk, the successor of the one whose address
    /// it has, or a new one.
    fn identify(&self, applicant: &Applicant) -> Result<MemberId> {
        if let Some(known) = self.node_with_disk(applicant.disk) {
            return Ok(known.member);
        }
        if let Some(old) = self.predecessor_of(applicant) {
            self.nodes[&old.node].check_never_had(applicant.disk)?;
            return Ok(self.nodes[&old.node].next_incarnation());
        }
        let unused = NodeId(self.nodes.keys().next_back().map_or(1, |last| last.0 + 1));
        let node = applicant.node.unwrap_or(unused);
        match self.nodes.get(&node) {
            None => Ok(MemberId { node, incarnation: 0 }),
            Some(holder) => Err(ErrorKind::InvalidParameter
                .error(format!("node {node} is already at {}", holder.addresses.peer))
                .with_hint("Give this node another id, or none.")),
        }
    }

    fn create_table(&mut self, stamp: Stamp, table: &Arc<Table>, request: u64) -> Result<()> {
        if self.tables.values().any(|entry| entry.request == request) {
            return Ok(());
        }
        self.add_table(stamp, table, request).map(drop)
    }

    pub(crate) fn check_name_is_free(&self, name: &str, stamp: Stamp) -> Result<()> {
        match self.table_at(name, stamp) {
            Some(_) => {
                Err(ErrorKind::DuplicateTable.error(format!("table \"{name}\" already exists")))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn add_table(
        &mut self,
        stamp: Stamp,
        table: &Arc<Table>,
        request: u64,
    ) -> Result<&mut TableEntry> {
        self.check_name_is_free(&table.name, stamp)?;
        self.last_id += 1;
        let entry = TableEntry {
            id: TableId(self.last_id),
            table: table.clone(),
            request,
            created: stamp,
            dropped: None,
            windows: Default::default(),
            trash: Default::default(),
            restoring: None,
            columns_added: Vec::new(),
            former_declarations: Vec::new(),
            lineage: Default::default(),
        };
        Ok(Arc::make_mut(self.tables.entry(entry.id).or_insert(entry.into())))
    }

    fn alter_table(&mut self, stamp: Stamp, table: TableId, changes: &TableChanges) -> Result<()> {
        let entry = self.table_mut(table)?;
        let table = entry.table.altered(changes)?;
        Arc::make_mut(entry).redefine(stamp, table);
        self.restore_unexpired(stamp);
        Ok(())
    }

    fn open_window(
        &mut self,
        stamp: Stamp,
        table: TableId,
        (time, within): (i64, Option<TimeRange>),
        shards: &[ShardPlan],
        map: &ShardMap,
    ) -> Result<()> {
        let now = self.time.for_retention(stamp);
        let entry = self.table_mut(table)?;
        if entry.dropped.is_some() {
            return Err(table_was_dropped());
        }
        if entry.window_at(time).is_some() {
            return Ok(());
        }
        let within = within.filter(|it| it.contains(time)).unwrap_or(entry.table.window_of(time));
        let (time, layouts) = (entry.window_within(time, within), entry.table.layouts.clone());
        let is_in_trash = entry.trash.windows.contains_key(&time.first)
            && !entry.dropped_times().contains(time.first);
        if is_in_trash || entry.restoring.is_none() && has_expired(&entry.table, time, now) {
            return Err(window_has_expired());
        }
        if !map.fits(&entry.table, shards.len() as u32) {
            return Err(ErrorKind::Internal.error("a window's map of keys does not fit its shards"));
        }
        self.check_room(table, &[time], stamp)?;
        let is_replaced =
            |member: MemberId| self.nodes.get(&member.node).is_some_and(|it| it.member != member);
        if shards.iter().flat_map(|plan| &plan.replicas).any(|replica| is_replaced(replica.member))
        {
            return Err(
                ErrorKind::Unavailable.error("a disk was replaced while a window was placed")
            );
        }
        let first_id = self.last_id + 1;
        let partition = |(shard, plan): (usize, &ShardPlan)| {
            let mut partition = Partition {
                id: PartitionId(first_id + shard as u64),
                table,
                time,
                shard: shard as u32,
                replicas: plan.replicas.clone(),
                preferred_leader: plan.leader,
                founders: plan.replicas.iter().map(|replica| replica.member).collect(),
                incoming: None,
                leaving: Vec::new(),
                unsettled: false,
                revision: 0,
                phase: Phase::Open { since: stamp },
                reopenings: 0,
            };
            // The table may have had more or fewer when the window was planned.
            partition.deal_layouts(&layouts, &layouts);
            Arc::new(partition)
        };
        let partitions = shards.iter().enumerate().map(partition).collect();
        let window = Arc::new(Window { time, partitions, map: map.clone().into() });
        let entry = Arc::make_mut(self.table_mut(table)?);
        entry.outdate_dropped(time);
        entry.windows.insert(time.first, window);
        self.last_id += shards.len() as u64;
        self.partitions_placed += shards.len() as u64;
        self.purge_for_room();
        Ok(())
    }

    pub(crate) fn table_mut(&mut self, table: TableId) -> Result<&mut Arc<TableEntry>> {
        self.tables.get_mut(&table).ok_or_else(table_was_dropped)
    }
}

/// What a write is told that went by a catalog from before a change of tables or users.
pub fn was_redefined() -> Error {
    ErrorKind::Conflict.error("tables or users have been changed meanwhile")
}

/// What a statement is told whose table was dropped while it ran.
pub fn table_was_dropped() -> Error {
    ErrorKind::UndefinedTable.error("the table has been dropped")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trefoil_model::{Column, ColumnType, TableDefinition};

    use super::*;

    fn join(catalog: &mut Catalog, address: &str, disk: u128) -> MemberId {
        let addresses = Addresses { peer: address.into(), ..Addresses::default() };
        let applicant = Applicant { node: None, disk, addresses, zone: None, expected_nodes: 1 };
        catalog.apply(Stamp(0), &Change::Join(applicant)).unwrap();
        catalog.node_with_disk(disk).unwrap().member
    }

    fn create(request: u64) -> Change {
        let table = Table::new(TableDefinition {
            name: "t".into(),
            columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
            primary_key: vec!["time".into()],
            ..TableDefinition::default()
        });
        Change::CreateTable { table: table.unwrap().into(), request }
    }

    #[test]
    fn a_node_with_a_new_disk_is_a_new_incarnation_and_inherits_no_vote() {
        let mut catalog = Catalog::default();
        let old = join(&mut catalog, "a", 1);
        assert_eq!(join(&mut catalog, "moved", 1), old);
        let new = join(&mut catalog, "moved", 2);
        assert_eq!(new, MemberId { node: old.node, incarnation: 1 });
        assert!(!catalog.voters.contains(&new));
    }

    #[test]
    fn a_node_that_comes_to_anothers_address_is_not_taken_for_that_one() {
        let mut catalog = Catalog::default();
        let (one, two) = (join(&mut catalog, "a", 1), join(&mut catalog, "b", 2));
        let addresses = Addresses { peer: "a".into(), ..Addresses::default() };
        let emptied =
            Applicant { node: Some(two.node), disk: 3, addresses, zone: None, expected_nodes: 1 };
        assert_eq!(catalog.predecessor_of(&emptied), None);

        assert_eq!(join(&mut catalog, "b", 1), one);
        assert_eq!(catalog.predecessor_of(&emptied), Some(two));
    }

    #[test]
    fn a_retried_create_succeeds_but_a_second_table_of_the_name_does_not() {
        let mut catalog = Catalog::default();
        catalog.apply(Stamp(1), &create(7)).unwrap();
        catalog.apply(Stamp(2), &create(7)).unwrap();
        assert_eq!(catalog.tables.len(), 1);

        let before = catalog.clone();
        assert_eq!(
            catalog.apply(Stamp(3), &create(8)).unwrap_err().kind,
            ErrorKind::DuplicateTable
        );
        assert_eq!(catalog, before);
    }

    #[test]
    fn a_dropped_table_serves_older_snapshots_until_its_grace_period_is_over() {
        let mut catalog = Catalog::default();
        catalog.apply(Stamp(10), &create(1)).unwrap();
        catalog.apply(Stamp(20), &Change::DropTable(TableId(1))).unwrap();
        catalog.apply(Stamp(30), &create(2)).unwrap();
        let seen = [9, 10, 19, 20, 30].map(|at| catalog.table_at("t", Stamp(at)).map(|t| t.id.0));
        assert_eq!(seen, [None, Some(1), Some(1), None, Some(2)]);

        catalog.apply(Stamp(20).plus(Duration::from_secs(600)), &Change::Expire).unwrap();
        assert_eq!(catalog.tables.len(), 2);
        catalog.apply(Stamp(21).plus(Duration::from_secs(86_400)), &Change::Expire).unwrap();
        assert_eq!(catalog.tables.len(), 1);
    }

    #[test]
    fn fuzz_the_catalog_and_its_changes() {
        let mut catalog = crate::example::catalog_with_windows(2);
        join(&mut catalog, "a", 1);
        let edits = vec![crate::UserEdit::Set("a".into(), "b".into())];
        let user =
            Change::Users { change: UserChange::Create("ada".into(), edits), request: 9, by: None };
        let user = Change::Once(catalog.request(9, user.subjects()), user.into());
        let changes = [create(u64::MAX), crate::example::open_window(5), user];
        let mut valid = vec![postcard::to_stdvec(&crate::CatalogFields(catalog.clone())).unwrap()];
        valid.extend(changes.iter().map(|change| postcard::to_stdvec(change).unwrap()));
        trefoil_fuzz::Fuzzer::new(100_000).run(&valid, |at, bytes| match at {
            0 => postcard::from_bytes::<crate::CatalogFields>(bytes).map(drop),
            _ => postcard::from_bytes(bytes)
                .map(|change| drop(catalog.clone().apply(Stamp(1), &change))),
        });
    }
}
