//! Keeps two `SERIALIZABLE` transactions from each missing the other's writes.
//!
//! Their writes wait, and they commit one at a time. If another has committed meanwhile, what one has read must still be
//! so. A query counts as reading its tables whole. An `UPDATE` or a `DELETE` reads only the rows that meet its
//! condition. Their partitions refuse it if one of those has changed, so it is enough that no more rows meet it now.
//! An `INSERT ... SELECT` reads only [its query's answer](super::copies).

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use tokio::time::Instant;
use trefoil_cluster::turnstile::SERIAL_ORDER;
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{ErrorKind, Privilege, Result, SnapshotId, Stamp, TableId};
use trefoil_sql::Query;
use trefoil_sql::modes::Isolation;
use trefoil_sql::statement::{Command, Modification, Statement};

use super::Copied;
use crate::Session;
use crate::upkeep::rows_of;

/// Beyond these, a statement counts as reading its whole table.
const MOST_CONDITIONS: usize = 100;
const MOST_CONDITION_BYTES: usize = 16 << 10;

/// What a transaction has read.
#[derive(Default)]
pub(crate) struct Reads {
    /// A moment before its first snapshot was taken.
    began: Option<Instant>,
    /// Each with the first stamp at which it was read whole.
    tables: BTreeMap<TableId, Stamp>,
    conditions: Vec<Condition>,
    /// Those of its `INSERT ... SELECT`, which no write can follow. They count as read whole unless it has the `copy`.
    copied: BTreeMap<TableId, Stamp>,
    copy: Option<Box<Copied>>,
    /// Whether a statement outside `BEGIN` writes by what it reads.
    pub decide_writes: bool,
}

struct Condition {
    read: (TableId, Stamp),
    /// Counts the rows that meet it.
    count: Query,
    parameters: Vec<ScalarValue>,
    /// Pinned to a snapshot from just before its statement, and with the changes that waited then.
    settings: Settings,
}

impl Reads {
    pub fn begin(&mut self) {
        self.began.get_or_insert_with(Instant::now);
    }

    pub fn note_table(&mut self, table: TableId, stamp: Stamp) {
        self.tables.entry(table).or_insert(stamp);
    }

    pub fn note_copied(&mut self, table: TableId, stamp: Stamp) {
        self.copied.entry(table).or_insert(stamp);
    }
}

impl Session {
    /// Has a statement outside `BEGIN` commit like any serializable transaction, if it writes by what it reads.
    /// Says whether it comes alone, and so must be [committed](Self::end_message) once it has run.
    pub(crate) async fn enlist(&mut self, statement: &Statement) -> Result<bool> {
        let level = self.open().map_or(self.variables.defaults, |it| it.modes).isolation;
        if level != Isolation::Serializable || self.transaction.is_some() || self.batch.is_some() {
            return Ok(false);
        }
        let reads = match &*statement.0 {
            Command::Modify(_) => true,
            Command::InsertValues(..) | Command::InsertQuery(..) => {
                self.inserts_from_table(statement).await?
            }
            _ => false,
        };
        self.current().held.reads.decide_writes |= reads;
        Ok(reads && !std::mem::replace(&mut self.is_in_message, true))
    }

    /// Whether the answer of the `INSERT ... SELECT` that is about to run is to be compared at the commit.
    pub(crate) fn compares_copy(&self) -> bool {
        self.open().is_some_and(|it| !it.held.reads.copied.is_empty())
    }

    pub(crate) fn note_answer(&mut self, copy: Box<Copied>) {
        self.current().held.reads.copy = Some(copy);
    }

    /// Takes note of an `UPDATE` or a `DELETE` that is about to run.
    pub(crate) async fn note_condition(
        &mut self,
        change: &Modification,
        parameters: &[ScalarValue],
    ) -> Result<()> {
        if !self.is_serializable() || self.guard().is_some() {
            return Ok(());
        }
        self.check_may_change(&change.table)?;
        let entry = self.find_as(&self.fresh_snapshot().await?, &change.table, None)?;
        let may = |&privilege: &Privilege| self.require_on(&entry.table, privilege).is_ok();
        if !self.defers_deletions(entry.id)
            || ![Privilege::Update, Privilege::Delete, Privilege::Truncate].iter().any(may)
        {
            return Ok(());
        }
        self.take_turn(entry.id).await;
        self.current().held.reads.begin();
        let snapshot = self.engine.cluster().snapshot(None).await?;
        let settings = &self.variables.settings;
        let settings = Settings {
            snapshot: Some(snapshot.id()),
            transaction_time: Some(settings.now(&snapshot)),
            ..settings.clone()
        };
        let count = change.keys_and(&[], &["count(*)".into()]);
        let bytes = count.text.len() + parameters.iter().map(ScalarValue::size).sum::<usize>();
        let reads = &mut self.current().held.reads;
        if reads.conditions.len() < MOST_CONDITIONS && bytes <= MOST_CONDITION_BYTES {
            let (read, parameters) = ((entry.id, snapshot.stamp), parameters.into());
            reads.conditions.push(Condition { read, count, parameters, settings });
        } else {
            reads.note_table(entry.id, snapshot.stamp);
        }
        Ok(())
    }

    /// Waits for the transaction's turn to commit. Fails if it may have missed the writes of one that came before.
    pub(crate) async fn serialize(&mut self) -> Result<()> {
        let (cluster, author) = (self.engine.cluster().clone(), self.sender.author);
        if !self.is_serializable() || self.deferred.is_empty() {
            return Ok(());
        }
        self.take_turn(SERIAL_ORDER).await;
        let Reads { began, tables, conditions, copied, copy, .. } =
            &self.open().expect("it has its turn").held.reads;
        let follows_another =
            cluster.confirm_serial_turn(author, began.unwrap_or_else(Instant::now)).await?;
        if !follows_another || began.is_none() {
            return Ok(());
        }
        let mut has_missed = self.was_written(Vec::from_iter(tables.clone())).await?;
        let now = cluster.snapshot(None).await?;
        if !has_missed && !copied.is_empty() {
            has_missed = self.was_written(Vec::from_iter(copied.clone())).await?;
            if let Some(copy) = copy.as_ref().filter(|_| has_missed) {
                has_missed = !Box::pin(copy.is_the_same_at(&now, &self.engine)).await;
            }
        }
        for condition in conditions {
            has_missed = has_missed
                || self.was_written(vec![condition.read]).await?
                    && !self.is_met_as_often(condition, &now).await;
        }
        match has_missed {
            true => Err(ErrorKind::Conflict
                .error("others have written meanwhile to a table that the transaction has read")
                .with_hint("Run the transaction again.")),
            false => Ok(()),
        }
    }

    async fn was_written(&self, since: Vec<(TableId, Stamp)>) -> Result<bool> {
        match self.engine.cluster().check_unwritten(self.sender.author, &since).await {
            Err(error) if error.kind == ErrorKind::Conflict => Ok(true),
            outcome => outcome.map(|()| false),
        }
    }

    /// False also if that cannot be told, as when a new row fails the condition's query.
    async fn is_met_as_often(&self, condition: &Condition, now: &Snapshot) -> bool {
        let before = self.count_at(condition, condition.settings.snapshot);
        let counts = tokio::try_join!(before, self.count_at(condition, Some(now.id())));
        counts.is_ok_and(|(before, now)| before == now)
    }

    async fn count_at(
        &self,
        Condition { count, parameters, settings, .. }: &Condition,
        snapshot: Option<SnapshotId>,
    ) -> Result<Vec<Vec<ScalarValue>>> {
        let settings = Settings { snapshot, ..settings.clone() };
        rows_of(self.engine.run(count, parameters.clone(), &settings).await?).await
    }
}
