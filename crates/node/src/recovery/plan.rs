//! Deciding what a cluster carries on from, given what each node holds. This is a pure function.
//!
//! Disks may have been copied at different times, so the catalog and each partition may be furthest on
//! a different node. All of them are parts of one history, so the plan takes the latest catalog and,
//! for each of its partitions, the longest log. Whatever the catalog said about a log is then made
//! true again: who its voters are, where it is sealed, which columns it has, and that later stamps are
//! higher than its own.
//!
//! The longest log may be that of a replica whose store is damaged. It counts if a sound store reaches to where
//! it begins, or if it has the partition's whole history. Otherwise an operator must give up what it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{
    Basis, Catalog, Change, NodeEntry, Partition, Phase, Placement, REPLICAS, Step,
};
use trefoil_log::FORCED_TERMS;
use trefoil_model::{
    ErrorKind, Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Stamp, Table,
    TableId, Term,
};

use super::party::Losses;
use super::survey::{Holding, Holdings};
use super::{fillings, sides, transactions};
use crate::replica::holding::Fitness;

/// Several times the catalog's voters, without most of whom an old cluster cannot serve.
const FORMER_ADDRESSES: usize = 16;

/// The beginning of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    /// The first catalog of the epoch. It says where every replica is.
    pub catalog: Arc<Catalog>,
    /// The term in which every group begins.
    pub term: Term,
    pub partitions: BTreeMap<PartitionId, Beginning>,
    /// The replicas that may have something which the epoch begins without. They are not deleted.
    pub left_out: BTreeSet<(NodeId, PartitionId)>,
    /// Those of the disks that it was made for.
    pub tickets: BTreeSet<u64>,
    /// What it does, for an operator.
    pub summary: Vec<String>,
}

/// How a partition's group begins.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Beginning {
    /// The node whose log it carries on from.
    pub source: NodeId,
    /// The entry after the end of that log.
    pub first: LogIndex,
    /// The nodes that keep their replicas. The partition's other replicas begin empty.
    pub kept: Vec<NodeId>,
    /// Whether the source keeps only its log, and applies all of that again to an empty store.
    pub replays: bool,
}

/// The latest catalog that anyone has. Of two with one version, the one that is known to have been
/// committed is right, or else the one from the later term.
pub(super) fn latest_catalog(all: &[Holdings]) -> &Arc<Catalog> {
    let committed = all.iter().map(|it| (&it.catalog, Term(u64::MAX)));
    let tentative = all.iter().filter_map(|it| Some((it.tentative.as_ref()?, it.catalog_term)));
    let rank = |(it, term): &(&Arc<Catalog>, Term)| (it.epoch.number(), it.version, *term);
    committed.chain(tentative).max_by_key(rank).expect("the coordinator takes part").0
}

impl Plan {
    /// `id` is drawn at random, and is the new epoch's. Fails if that would give up more than these `losses`.
    pub fn make(all: &[Holdings], losses: &Losses, id: u64) -> Result<Self> {
        // Such a disk may adopt the earlier plan at any moment, and would then have missed this one.
        let earlier = BTreeSet::from_iter(all.iter().flat_map(|it| &it.earlier_tickets));
        if let Some(late) = all.iter().find(|it| earlier.contains(&it.ticket)) {
            let late = format!("node {} has yet to finish the last recovery", late.member.node);
            return Err(ErrorKind::Unavailable.error(late));
        }
        let mut catalog = Catalog::clone(latest_catalog(all));
        let of_epoch = all.iter().filter(|it| it.catalog.epoch == catalog.epoch);
        sides::check_one_catalog_is_left(&Vec::from_iter(of_epoch))?;
        // The end of a restore may be among the changes that were lost, so its replicas are kept.
        let known = BTreeSet::from_iter(catalog.partitions().map(|it| it.id));
        catalog.abandon_restores();
        let ceiling = all.iter().map(|it| it.ceiling).fold(catalog.changed, Stamp::max);
        let mut clocks: Vec<i64> = all.iter().map(|it| it.clock).collect();
        clocks.sort_unstable();
        let logs = all.iter().flat_map(|it| it.replicas.values().map(|replica| replica.log.term));
        let highest = logs.chain(all.iter().map(|it| it.catalog_term)).max().unwrap_or_default();
        let term = Term(highest.0 + FORCED_TERMS);

        let (mut holders, widened) = holders(&catalog, all);
        let (mut stranded, mut estranged) = (BTreeMap::new(), BTreeSet::new());
        for partition in catalog.partitions() {
            let Some(holders) = holders.get_mut(&partition.id) else { continue };
            if !losses.partitions.contains(&partition.id) {
                let logs = Vec::from_iter(holders.iter().map(|(node, it)| (*node, &it.log)));
                sides::check_one_is_left(partition.id, &logs)?;
            }
            let further = rank(holders);
            let apart = take_estranged(holders, partition, all);
            estranged.extend(apart.into_iter().map(|node| (node, partition.id)));
            // Naming most of its nodes gives up a partition whose survivors have no rows to read.
            let named = partition.nodes().filter(|&it| losses.has_disk_of(it, &catalog)).count();
            let is_given_up = named * 2 >= partition.replicas.len()
                && !holders.iter().any(|(_, it)| it.has_entries());
            stranded.extend(further.filter(|_| !is_given_up).map(|node| (partition.id, node)));
        }
        holders.retain(|_, holders| !holders.is_empty());
        let lacking = catalog.partitions().filter(|it| {
            stranded.contains_key(&it.id) || is_lacking(it, &catalog, (all, &holders), losses)
        });
        let details = String::from_iter(stranded.iter().map(|(id, node)| {
            format!("; node {node} has more of {id} than any sound replica, but is damaged")
        }));
        losses.check_has(&catalog, lacking, &details)?;
        let left_out = &left_out((&catalog, &known), all, &holders) | &estranged;
        transactions::note_torn(&mut catalog, (all, &holders), losses);
        fillings::do_without(&mut catalog, (all, &holders), losses);
        let basis = all.iter().map(|it| it.basis).max().unwrap_or_default();
        // Any change that was committed is on some disk of each majority.
        let present = catalog.voters.iter().filter(|&&it| all.iter().any(|disk| disk.member == it));
        if present.count() * 2 <= catalog.voters.len() {
            Arc::make_mut(&mut catalog.users).lock_until_confirmed();
        }
        leave_addresses(&mut catalog, basis);
        let written_off = seat(&mut catalog, all, ceiling);
        let mut recalled = Vec::new();
        for (id, wider) in widened {
            let known = catalog.tables[&id].table.columns.len();
            catalog.recall_columns(id, wider, ceiling);
            let table = &catalog.tables[&id].table;
            let columns =
                table.declared().into_iter().filter(|it| it.0 >= known).map(|it| it.1.name);
            recalled.extend(columns.map(|name| {
                format!("table {} has a column that only replicas remember, as {name}", table.name)
            }));
        }
        let mut partitions = BTreeMap::new();
        for partition in catalog.partitions_mut() {
            let holders = holders.get(&partition.id).map_or(&[][..], Vec::as_slice);
            partitions.insert(partition.id, refound(partition, holders, all, term));
        }
        catalog.begin_epoch(id, ceiling, clocks[clocks.len() / 2]);
        catalog.epoch.note_recovery(basis, clocks[clocks.len() / 2]);

        let mut summary = vec![format!("the catalog carries on in {}", catalog.epoch)];
        summary.extend(written_off.iter().map(|node| format!("node {node}'s disk is written off")));
        summary.extend(partitions.iter().map(|(id, it)| match it.first.0 - 1 {
            0 => format!("partition {id} has no replica left, and begins empty"),
            last => format!("partition {id} carries on from node {}, at entry {last}", it.source),
        }));
        summary.extend(recalled);
        summary
            .extend(catalog.filling_problems().chain(catalog.users.problem()).map(|it| it.message));
        summary.extend(left_out.iter().map(|(node, id)| {
            format!("node {node} sets aside a replica of partition {id}, which may have more rows")
        }));
        let tickets = all.iter().map(|it| it.ticket).collect();
        Ok(Self { catalog: catalog.into(), term, partitions, left_out, tickets, summary })
    }

    /// Where the catalog's log begins. All before it is in the catalog itself.
    pub fn catalog_position(&self) -> LogPosition {
        LogPosition { index: LogIndex(1), term: self.term }
    }
}

/// A clone forgets where the original's nodes are. A replacement remembers, so as to tell any that turn up.
fn leave_addresses(catalog: &mut Catalog, basis: Basis) {
    let mut nodes = Vec::from_iter(catalog.nodes.values());
    nodes.sort_by_key(|entry| !catalog.voters.contains(&entry.member));
    let mut former = Vec::from_iter(nodes.iter().map(|entry| entry.addresses.peer.clone()));
    former.append(&mut catalog.former_addresses);
    if basis == Basis::Clone {
        let entries = catalog.nodes.values_mut().map(Arc::make_mut);
        return entries.for_each(|entry| entry.addresses = Default::default());
    }
    let mut seen = BTreeSet::from([String::new()]);
    former.retain(|address| seen.insert(address.clone()));
    former.truncate(FORMER_ADDRESSES);
    catalog.former_addresses = former;
}

/// Makes the catalog's nodes and voters those that take part. Returns the nodes that it wrote off.
fn seat(catalog: &mut Catalog, all: &[Holdings], stamp: Stamp) -> Vec<NodeId> {
    let is_absent = |entry: &&Arc<NodeEntry>| {
        entry.disk != 0 && all.iter().all(|it| it.member.node != entry.member.node)
    };
    let absent: Vec<_> = catalog.nodes.values().filter(is_absent).map(|it| it.member).collect();
    let write_off = Change::Repair(absent.iter().copied().map(Step::WriteOff).collect());
    catalog.apply(stamp, &write_off).expect("repairs never fail");
    for Holdings { member, applicant, .. } in all {
        catalog.reseat(*member, applicant);
    }

    let mut voters: Vec<_> = all.iter().map(|it| it.member).collect();
    let voted = |node| catalog.voters.iter().any(|voter| voter.node == node);
    voters.sort_by_key(|it| (catalog.nodes[&it.node].draining, !voted(it.node)));
    voters.truncate(if voters.len() >= 5 { 5 } else { REPLICAS });
    catalog.founder.get_or_insert(voters[0]);
    (catalog.voters, catalog.leaving_voters) = (voters, Vec::new());
    absent.iter().map(|member| member.node).collect()
}

pub(super) type Holder<'a> = (NodeId, &'a Holding);

pub(super) type Holders<'a> = BTreeMap<PartitionId, Vec<Holder<'a>>>;

/// Who holds each of the catalog's partitions, and the tables that have more columns there than the catalog
/// knows of.
fn holders<'a>(catalog: &Catalog, all: &'a [Holdings]) -> (Holders<'a>, BTreeMap<TableId, Table>) {
    let place = |it: &Arc<Partition>| (it.id, (it.table, it.time, it.shard));
    let wanted: BTreeMap<_, _> = catalog.partitions().map(place).collect();
    let committed = all.iter().map(|it| it.catalog.last_id).max().unwrap_or(0);
    let (mut holders, mut widened) = (Holders::new(), BTreeMap::new());
    // A disk from an earlier epoch may have a column where a later one has another.
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|node| Reverse(node.catalog.epoch.number()));
    for node in all {
        let own = node.tentative.as_ref().unwrap_or(&node.catalog);
        let own: BTreeMap<_, _> = own.partitions().map(place).collect();
        for (id, holding) in &node.replicas {
            let Some(place @ (table, ..)) = wanted.get(id) else { continue };
            // A change that was never committed may have given the same ids to another window.
            let is_same = own.get(id).map_or(id.0 <= committed, |own| own == place);
            let known: &Table = widened.get(table).unwrap_or(&catalog.tables[table].table);
            let Some(wider) = known.with_known(&holding.columns).filter(|_| is_same) else {
                continue;
            };
            if wider != *known {
                widened.insert(*table, wider);
            }
            holders.entry(*id).or_default().push((node.member.node, holding));
        }
    }
    (holders, widened)
}

/// Puts first the holder whose log a partition carries on from, and then the others that are of use, the best
/// first. Returns a node whose log is longer still, if there is one that no store can be brought up to.
fn rank(holders: &mut Vec<Holder>) -> Option<NodeId> {
    holders.sort_by_key(|(_, it)| Reverse((it.end(), it.fitness)));
    let furthest = *holders.first()?;
    let is_usable = |(_, it): &Holder| {
        it.fitness == Fitness::Whole
            || it.has_whole_history()
            || holders.iter().any(|(_, other)| other.can_supply(it))
    };
    let source = holders.iter().position(is_usable).map(|at| holders.remove(at));
    holders.retain(|(_, it)| it.fitness > Fitness::Hollow);
    holders.sort_by_key(|(_, it)| Reverse(it.fitness));
    holders.splice(..0, source);
    let end = holders.first().map(|(_, it)| it.end()).unwrap_or_default();
    (furthest.1.has_entries() && furthest.1.end() > end).then_some(furthest.0)
}

/// Takes out the former replicas that their nodes have not removed, and that the first holder is not known to
/// cover. A node removes one only once its successors have shown that they lack none of its writes.
fn take_estranged(
    holders: &mut Vec<Holder>,
    partition: &Partition,
    all: &[Holdings],
) -> Vec<NodeId> {
    let Some(&(_, source)) = holders.first() else { return Vec::new() };
    let is_estranged = |(node, holding): &mut Holder| {
        all.iter().any(|it| it.member.node == *node && it.basis == Basis::Originals)
            && partition.placements().all(|it| it.member.node != *node)
            && !holding.log.is_known_to_be_within(&source.log)
    };
    holders.extract_if(1.., is_estranged).map(|(node, _)| node).collect()
}

impl Holding {
    /// Whether its log alone gives all its rows.
    fn has_whole_history(&self) -> bool {
        self.has_entries() && self.rests_on == LogIndex::default()
    }

    /// Whether its store and the log of a `damaged` one together give all the rows of that one.
    pub(super) fn can_supply(&self, damaged: &Self) -> bool {
        self.fitness == Fitness::Whole
            && self.reaches >= damaged.rests_on
            && self.log.can_follow(&damaged.log)
    }

    /// Whether it can follow the `source`, and whichever of the `holders` may lead after that.
    ///
    /// The source may have dropped the entries which show that an earlier recovery gave up this one's. Another
    /// leader would find that out, and this node's whole disk would be retired.
    fn can_follow(&self, source: &Self, holders: &[Holder]) -> bool {
        let committed = self.log.committed;
        let mut further = (holders.iter())
            .filter(|(_, it)| it.end() > self.end() && it.log.last().index >= committed);
        self.log.can_follow(&source.log)
            && (committed >= source.log.base.index
                || further.all(|(_, it)| self.log.can_follow(&it.log)))
    }

    /// The end of its log, in the order in which logs are more advanced.
    pub(super) fn end(&self) -> (Term, LogIndex) {
        (self.log.last().term, self.log.last().index)
    }

    pub(super) fn has_entries(&self) -> bool {
        self.log.last().index > LogIndex::default()
    }
}

/// Whether no disk has a whole replica of a partition, though it had rows that nobody has given up.
///
/// A partition that is younger than its founders' copies had none when those were made.
fn is_lacking(
    partition: &Partition,
    catalog: &Catalog,
    (all, holders): (&[Holdings], &Holders),
    losses: &Losses,
) -> bool {
    let disk_of = |node| all.iter().find(|it| it.member.node == node);
    let as_known_to = |disk: &Holdings| disk.catalog.partition(partition.key()).cloned();
    let is_whole = |(node, holding): &Holder| {
        let incoming = disk_of(*node).and_then(as_known_to).and_then(|it| it.incoming);
        holding.has_entries() && incoming.is_none_or(|it| it.placement.member.node != *node)
    };
    if holders.get(&partition.id).is_some_and(|holders| holders.iter().any(is_whole)) {
        return false;
    }

    let has_entries =
        |disk: &Holdings| disk.replicas.get(&partition.id).is_some_and(Holding::has_entries);
    let is_named = |member: &MemberId| losses.has_disk_of(member.node, catalog);
    let is_from_before = |founder: &MemberId| {
        let disk = disk_of(founder.node).filter(|disk| disk.member == *founder);
        disk.is_some_and(|disk| match as_known_to(disk) {
            None => disk.catalog.last_id < partition.id.0,
            Some(then) => then.nodes().any(|it| it == founder.node) && !has_entries(disk),
        })
    };
    // Its real disk may only be unmounted, unless the new one has taken over from that.
    let may_return = |member: &MemberId| {
        let is_here = |disk: &Holdings| disk.member == *member || has_entries(disk);
        !is_named(member) && !disk_of(member.node).is_some_and(is_here)
    };
    let replicas = Vec::from_iter(partition.replicas.iter().map(|replica| replica.member));
    let most = |members: &[MemberId], are: &dyn Fn(&MemberId) -> bool| {
        members.iter().filter(|it| are(it)).count() * 2 >= members.len()
    };
    let is_given_up = most(&replicas, &is_named)
        || most(&partition.founders, &|it| is_named(it) || is_from_before(it));
    !most(&partition.founders, &is_from_before) && (!is_given_up || replicas.iter().any(may_return))
}

/// The replicas that may have entries which no partition carries on with.
fn left_out(
    (catalog, known): (&Catalog, &BTreeSet<PartitionId>),
    all: &[Holdings],
    holders: &Holders,
) -> BTreeSet<(NodeId, PartitionId)> {
    // A later catalog that no voter's log vouches for may be from the other side of a fork.
    let version = latest_catalog(all).version;
    let is_vouched_for = all.iter().any(|it| {
        let head = it.tentative.as_ref().unwrap_or(&it.catalog);
        it.catalog_log.last().index > LogIndex::default()
            && (head.epoch == catalog.epoch && head.version >= version)
    });
    let is_covered = |node: &Holdings, id: &PartitionId, own: &Holding| match holders.get(id) {
        Some(holders) => own.can_follow(holders[0].1, holders) && own.end() <= holders[0].1.end(),
        // It has expired, or been dropped.
        None => {
            !known.contains(id)
                && id.0 <= catalog.last_id
                && node.catalog.epoch == catalog.epoch
                && (is_vouched_for || node.catalog.partitions().all(|it| it.id != *id))
        }
    };
    let replicas = all.iter().flat_map(|node| node.replicas.iter().map(move |it| (node, it)));
    let left_out =
        replicas.filter(|(node, (id, it))| it.has_entries() && !is_covered(node, id, it));
    left_out.map(|(node, (id, _))| (node.member.node, *id)).collect()
}

/// Places a partition on the nodes that take part, and says what each starts from.
///
/// Replicas stay where the catalog has them, even those whose disks are from before they were made.
/// A node that the catalog has moved one away from gets it back only if it has the most, or there is room.
fn refound(
    partition: &mut Partition,
    holders: &[Holder],
    all: &[Holdings],
    term: Term,
) -> Beginning {
    let member = |node| all.iter().map(|it| it.member).find(|member| member.node == node);
    let placed = |node| partition.replicas.iter().find(|replica| replica.member.node == node);
    let last = holders.first().map(|(_, it)| it.log.last()).unwrap_or_default();
    let longest =
        holders.iter().filter(|(_, it)| it.log.last() == last && it.fitness == Fitness::Whole);
    let source = longest.clone().find(|(node, _)| placed(*node).is_some()).or(holders.first());
    let damaged = source.map(|&(_, it)| it).filter(|it| it.fitness != Fitness::Whole);
    let supplier = damaged.and_then(|damaged| holders.iter().find(|it| it.1.can_supply(damaged)));
    let replays = supplier.is_none() && damaged.is_some_and(Holding::has_whole_history);

    let (old, others): (Vec<_>, Vec<_>) =
        holders.iter().map(|&(node, _)| node).partition(|&node| placed(node).is_some());
    let mut nodes: Vec<NodeId> = Vec::new();
    let first = source.into_iter().chain(supplier).map(|&(node, _)| node);
    for node in first.chain(old).chain(partition.nodes()).chain(others) {
        if nodes.len() < REPLICAS && !nodes.contains(&node) && member(node).is_some() {
            nodes.push(node);
        }
    }
    if nodes.is_empty() {
        nodes.push(all[partition.id.0 as usize % all.len()].member.node);
    }

    let is_free = |old: &&Placement| !nodes.contains(&old.member.node);
    let mut free = partition.replicas.iter().filter(is_free).map(|old| old.layout);
    let mut place = |&node: &NodeId| {
        let layout = placed(node).map(|old| old.layout).or_else(|| free.next()).unwrap_or(0);
        Some(Placement { member: member(node)?, layout, newcomer: true })
    };
    partition.replicas = nodes.iter().filter_map(&mut place).collect();
    partition.founders = partition.replicas.iter().map(|replica| replica.member).collect();
    if !nodes.contains(&partition.preferred_leader) {
        partition.preferred_leader = nodes[0];
    }
    (partition.incoming, partition.leaving, partition.unsettled) = (None, Vec::new(), false);
    partition.revision += 1;

    // The log may go on beyond the old seal, or end before it.
    let first = LogIndex(last.index.0 + 1);
    if partition.seal().is_some() {
        partition.phase = Phase::Sealed(Fence { index: first, term });
    }
    let can_follow = |(node, it): &&Holder| {
        nodes.contains(node) && source.is_some_and(|(_, source)| it.can_follow(source, holders))
    };
    let kept = holders.iter().filter(can_follow).map(|&(node, _)| node).collect();
    Beginning { source: nodes[0], first, kept, replays }
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Addresses, Applicant};
    use trefoil_log::Outline;
    use trefoil_model::TimeRange;

    use super::*;

    fn empty_disk(node: u32, ticket: u64) -> Holdings {
        let addresses = Addresses { peer: format!("node-{node}"), ..Addresses::default() };
        Holdings {
            member: MemberId { node: NodeId(node), incarnation: 0 },
            applicant: Applicant {
                node: None,
                disk: node.into(),
                addresses,
                zone: None,
                expected_nodes: 1,
            },
            ticket,
            basis: Basis::Originals,
            earlier_tickets: BTreeSet::new(),
            catalog: Arc::default(),
            tentative: None,
            catalog_term: Term::default(),
            ceiling: Stamp::default(),
            catalog_log: Outline::default(),
            clock: 0,
            replicas: BTreeMap::new(),
        }
    }

    /// With the old one, a query could be answered before the replica had applied what lies beyond that.
    #[test]
    fn a_sealed_partition_is_fenced_at_the_first_entry_of_the_new_epoch() {
        let mut partition = Partition {
            id: PartitionId(1),
            table: trefoil_model::TableId(1),
            time: trefoil_model::TimeRange { first: 0, last: 9 },
            shard: 0,
            replicas: Vec::new(),
            preferred_leader: NodeId(1),
            founders: Vec::new(),
            incoming: None,
            leaving: Vec::new(),
            unsettled: false,
            revision: 0,
            phase: Phase::Sealed(Fence { index: LogIndex(5), term: Term(2) }),
            reopenings: 0,
        };
        let beginning = refound(&mut partition, &[], &[empty_disk(1, 10)], Term(9));
        assert_eq!(partition.phase, Phase::Sealed(Fence { index: beginning.first, term: Term(9) }));
    }

    #[test]
    fn a_sealed_partition_is_read_behind_a_new_fence_whether_its_log_passes_the_old_one_or_not() {
        let (disk, term) = (empty_disk(1, 10), Term(FORCED_TERMS + 1));
        for last in [LogIndex(3), LogIndex(9)] {
            let mut partition = Partition {
                id: PartitionId(7),
                table: TableId(1),
                time: TimeRange { first: 0, last: 1 },
                shard: 0,
                replicas: vec![Placement { member: disk.member, layout: 0, newcomer: false }],
                preferred_leader: disk.member.node,
                founders: vec![disk.member],
                incoming: None,
                leaving: Vec::new(),
                unsettled: false,
                revision: 0,
                phase: Phase::Sealed(Fence { index: LogIndex(5), term: Term(1) }),
                reopenings: 0,
            };
            let ends = vec![LogPosition { index: last, term: Term(1) }];
            let holding = Holding {
                log: Outline { committed: last, ends, ..Outline::default() },
                fitness: Fitness::Whole,
                reaches: last,
                rests_on: LogIndex::default(),
                columns: Default::default(),
                writes: Default::default(),
            };
            let holders = [(disk.member.node, &holding)];
            refound(&mut partition, &holders, std::slice::from_ref(&disk), term);
            // A lower fence lets a replica answer without the last writes, and a higher one is never reached.
            assert_eq!(partition.seal(), Some(Fence { index: LogIndex(last.0 + 1), term }));
        }
    }

    #[test]
    fn a_replica_is_not_kept_if_any_further_log_shows_that_its_entries_were_given_up() {
        let at = |index, term| LogPosition { index: LogIndex(index), term: Term(term) };
        let holding = |base, last: LogPosition| Holding {
            log: Outline { base, committed: last.index, ends: vec![last], ..Outline::default() },
            fitness: Fitness::Whole,
            reaches: last.index,
            rests_on: base.index,
            columns: Default::default(),
            writes: Default::default(),
        };
        let source = holding(at(96, FORCED_TERMS), at(108, FORCED_TERMS));
        let witness = holding(at(67, 1), at(108, FORCED_TERMS));
        for (last, is_kept) in [(67, true), (73, false)] {
            let old = holding(at(0, 0), at(last, 1));
            let holders = [(NodeId(1), &source), (NodeId(2), &witness), (NodeId(3), &old)];
            assert_eq!(old.can_follow(&source, &holders), is_kept);
        }
    }

    #[test]
    fn no_plan_counts_on_a_disk_that_may_yet_adopt_an_earlier_one() {
        let make = |all: &[Holdings]| Plan::make(all, &Losses::default(), 7);
        let first = make(&[empty_disk(1, 10), empty_disk(2, 20)]).unwrap();
        let adopted = |node, ticket| Holdings {
            catalog: first.catalog.clone(),
            earlier_tickets: first.tickets.clone(),
            ..empty_disk(node, ticket)
        };
        assert!(make(&[adopted(1, 11), empty_disk(2, 20)]).is_err());
        assert!(make(&[adopted(1, 11), adopted(2, 21)]).is_ok());
        // An operator has restored it once more.
        assert!(make(&[adopted(1, 11), empty_disk(2, 22)]).is_ok());
    }
}
