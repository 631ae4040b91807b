//! What a node's stores hold, for a [forced recovery](crate::recovery).

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::SurvivingWrites;
use trefoil_log::Entry;
use trefoil_model::{
    EncodedRows, KnownColumns, LogIndex, PartChange, PartitionId, Result, Stamp, TransactionId,
};
use trefoil_store::{Owner, Reach};

use super::backup::STAGED;
use super::damage::Finding;
use super::local::LocalReplicas;
use super::{Command, Replica};
use crate::runtime::threads::blocking;

/// Whether a group could carry on from a replica, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fitness {
    /// Its log needs rows that only a peer could give it. Alone, it would take writes and never answer.
    Hollow,
    /// Some of its files are damaged, and may yet be salvaged.
    Damaged,
    Whole,
}

/// A replica's store, as it will be once it has applied the entries that it has been shown.
pub(crate) struct Stored {
    pub reach: Reach,
    /// The last entry that its files hold.
    pub flushed: LogIndex,
    /// If it runs, it will go on applying up to here.
    pub committed: Option<LogIndex>,
    pub fitness: Fitness,
    /// Whether it has fetched the files of a backup.
    has_staged: bool,
    /// The value columns of the rows that each transaction stages in those entries. Only a commit adds them to the store.
    staged_columns: BTreeMap<TransactionId, KnownColumns>,
}

impl Stored {
    fn new(dir: &Path, is_sound: bool, reach: impl FnOnce() -> Result<Reach>) -> Self {
        // These files go only once the store has taken them in, so they are looked for first.
        let has_staged = dir.join(STAGED).try_exists().unwrap_or(true);
        let (is_sound, reach) = reach().map_or((false, Reach::default()), |it| (is_sound, it));
        let fitness = match (is_sound, reach.last_write) {
            (true, _) => Fitness::Whole,
            (false, Some(_)) => Fitness::Damaged,
            (false, None) => Fitness::Hollow,
        };
        let staged_columns = BTreeMap::new();
        Self {
            flushed: reach.position.index,
            reach,
            committed: None,
            fitness,
            has_staged,
            staged_columns,
        }
    }

    /// Notes that its log begins after `base`, and returns the first entry that it has yet to be shown.
    pub fn meet_log(&mut self, base: LogIndex) -> LogIndex {
        if self.reach.position.index < base {
            self.fitness = Fitness::Hollow;
        }
        LogIndex(self.reach.position.index.max(base).0 + 1)
    }

    /// There is no arm for "the rest", so that whoever adds a kind of entry must decide.
    pub fn foresee(&mut self, entry: &Entry) {
        let Ok(command) = postcard::from_bytes(&entry.data) else { return };
        let stamp = match command {
            Command::Verify => return,
            Command::Stage { transaction, parts } => {
                let numbers = self.reach.staged.entry(transaction).or_default();
                numbers.extend(parts.iter().map(|part| part.number));
                for part in &parts {
                    if let PartChange::Rows(rows) = &part.change {
                        add_columns(self.staged_columns.entry(transaction).or_default(), rows);
                    }
                }
                return;
            }
            Command::Discard { transaction } => {
                self.reach.staged.remove(&transaction);
                self.staged_columns.remove(&transaction);
                return;
            }
            Command::Publish { transaction, stamp, parts, tables } => {
                let staged = self.reach.staged.remove(&transaction).unwrap_or_default();
                let columns = self.staged_columns.remove(&transaction).unwrap_or_default();
                if Some(stamp) > self.reach.last_write
                    && parts.iter().all(|it| staged.contains(&it))
                {
                    self.reach.columns.extend(&columns);
                    // The store may have applied the entries that staged them.
                    for number in parts.iter() {
                        let change =
                            self.reach.staged_part(transaction, number).map(|it| it.change);
                        if let Some(PartChange::Rows(rows)) = change {
                            add_columns(&mut self.reach.columns, &rows);
                        }
                    }
                    self.reach.last_commits.extend(tables.into_iter().map(|table| (table, stamp)));
                }
                stamp
            }
            Command::Write { id: _, stamp, rows } => {
                rows.first().inspect(|part| add_columns(&mut self.reach.columns, part));
                stamp
            }
            Command::Delete { stamp, .. } | Command::DeleteAsCounted { stamp, .. } => stamp,
            Command::Install { stamp, content: _ } => {
                if self.reach.last_write.is_none() && !self.has_staged {
                    self.fitness = Fitness::Hollow;
                }
                stamp
            }
        };
        self.reach.last_write = self.reach.last_write.max(Some(stamp));
    }

    pub fn writes(&self) -> SurvivingWrites {
        let Reach { last_write, staged, last_commits, .. } = self.reach.clone();
        SurvivingWrites { last_write: last_write.unwrap_or_default(), staged, last_commits }
    }
}

/// Adds the value columns that some rows have beyond the `known` ones.
fn add_columns(known: &mut KnownColumns, rows: &EncodedRows) {
    rows.decode().iter().for_each(|rows| known.extend(&KnownColumns::of_rows(rows)));
}

impl LocalReplicas {
    /// Every replica that has a folder here, whether or not it runs. Waits for those that should.
    pub async fn stores(self: &Arc<Self>) -> Result<BTreeMap<PartitionId, Stored>> {
        self.until_all_started().await;
        let local = self.clone();
        blocking(move || {
            let mut stores =
                BTreeMap::from_iter(local.running().iter().map(|it| (it.id, it.stored())));
            // The node's copy of the catalog may have moved a replica away that is still here.
            for id in local.context.disk.stored_partitions()? {
                let dir = local.context.disk.replicas().join(id.to_string());
                let owner = Owner { cluster: local.context.peers.cluster.0, partition: id };
                let is_sound = || {
                    Finding::load(&dir, true)
                        .is_ok_and(|it| it.is_none_or(|finding| finding.is_mended))
                };
                stores
                    .entry(id)
                    .or_insert_with(|| Stored::new(&dir, is_sound(), || Reach::read(&dir, owner)));
            }
            Ok(stores)
        })
        .await
    }

    /// The fitness of a replica whose log is not suspended. Blocks.
    pub fn fitness(&self, partition: PartitionId) -> Fitness {
        self.stored_up_to(partition, Stamp::default()).map_or(Fitness::Hollow, |it| it.fitness)
    }

    /// What such a replica has in its store and its log. Blocks.
    pub fn surviving_writes(&self, partition: PartitionId) -> SurvivingWrites {
        self.stored_up_to(partition, Stamp(i64::MAX)).map(|it| it.writes()).unwrap_or_default()
    }

    fn stored_up_to(&self, partition: PartitionId, write: Stamp) -> Option<Stored> {
        let replica = self.member_of(partition).ok()?;
        let status = replica.group.status().borrow().clone();
        let mut stored = replica.stored();
        let next = stored.meet_log(LogIndex(status.first_index.0.saturating_sub(1)));
        for index in (next.0..=status.last.index.0).map(LogIndex) {
            if stored.reach.last_write >= Some(write) {
                break;
            }
            self.log.saved_entry(partition, index).iter().for_each(|entry| stored.foresee(entry));
        }
        Some(stored)
    }

    /// What a replica has applied, whether or not it may answer queries.
    #[cfg(all(test, target_os = "linux"))]
    pub fn view_now(&self, partition: PartitionId) -> Option<trefoil_store::View> {
        Some(self.member_of(partition).ok()?.store.view())
    }
}

impl Replica {
    fn stored(&self) -> Stored {
        let stored =
            Stored::new(self.store.dir(), !self.is_quarantined(), || Ok(self.store.reach()));
        let committed = Some(self.group.status().borrow().committed);
        Stored { committed, flushed: self.store.stats().flushed, ..stored }
    }
}

/// Whether it takes more than the entry and those before it to apply it.
pub(crate) fn needs_files(entry: &Entry) -> bool {
    match postcard::from_bytes(&entry.data) {
        Ok(Command::Install { .. }) => true,
        Ok(
            Command::Write { .. }
            | Command::Delete { .. }
            | Command::DeleteAsCounted { .. }
            | Command::Stage { .. }
            | Command::Publish { .. }
            | Command::Discard { .. }
            | Command::Verify,
        )
        | Err(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Content, Deletion, Part, WriteId};

    use super::*;

    fn empty() -> Stored {
        Stored::new(Path::new("/nonexistent"), true, || Ok(Reach::default()))
    }

    #[test]
    fn a_survey_finds_the_parts_that_stay_staged_and_the_commits_that_took_effect() {
        let transaction = TransactionId { began: Stamp(1), node: trefoil_model::NodeId(1) };
        let (stamp, table) = (Stamp(7), trefoil_model::TableId(1));
        let stage = |number| {
            let (rows, counted) = (Deletion::of_nothing(), Default::default());
            let part = Part { number, change: PartChange::Deletion { rows, counted }, guard: None };
            Command::Stage { transaction, parts: vec![part] }
        };
        let publish = || Command::Publish {
            transaction,
            stamp,
            parts: (0..2).collect(),
            tables: vec![table],
        };
        let none = SurvivingWrites::default;
        let published = SurvivingWrites { last_write: stamp, ..none() };
        for (commands, expected) in [
            (
                vec![stage(0), stage(2)],
                SurvivingWrites { staged: [(transaction, [0, 2].into())].into(), ..none() },
            ),
            (vec![stage(0), Command::Discard { transaction }], none()),
            (vec![stage(0), stage(2), publish()], published.clone()),
            (
                vec![stage(0), stage(1), stage(2), publish()],
                SurvivingWrites { last_commits: [(table, stamp)].into(), ..published },
            ),
        ] {
            let mut stored = empty();
            for command in commands {
                stored.foresee(&Entry { position: Default::default(), data: command.encode() });
            }
            assert_eq!(stored.writes(), expected);
        }
    }

    #[test]
    fn a_survey_takes_in_every_kind_of_entry() {
        let (stamp, content) = (Stamp(7), Content::default());
        let id = WriteId { writer: 1, sequence: 0, settled_below: 0 };
        let delete =
            trefoil_store::Delete { id, rows: Deletion::of_nothing(), counted: (stamp, content) };
        for (command, has_staged, expected) in [
            (Command::Verify, false, (None, Fitness::Whole)),
            (Command::Delete { stamp, delete }, false, (Some(stamp), Fitness::Whole)),
            (Command::Install { stamp, content }, true, (Some(stamp), Fitness::Whole)),
            (Command::Install { stamp, content }, false, (Some(stamp), Fitness::Hollow)),
        ] {
            let mut stored = Stored { has_staged, ..empty() };
            stored.foresee(&Entry { position: Default::default(), data: command.encode() });
            assert_eq!((stored.reach.last_write, stored.fitness), expected);
        }
    }
}
