//! What a transaction's statements see: a snapshot, and the transaction's own changes on top of it.
//!
//! In `READ COMMITTED` each statement has its own snapshot. From `REPEATABLE READ` up, all read the first one, and no
//! row may be written that others have changed since. `SERIALIZABLE` also has the commit check the tables that were read.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Instant;

use trefoil_catalog::TableEntry;
use trefoil_cluster::{Settings, Snapshot, recency};
use trefoil_model::{Declared, Error, ErrorKind, Result, Stamp, TableId};
use trefoil_sql::modes::Isolation;
use trefoil_sql::statement::{Command, Definition, Materialization, Statement, TableName};

use crate::Session;
use crate::replacements::named_in;

impl Session {
    /// Gives a statement its time, its snapshot and the transaction's own rows. It had `arrived` by that moment.
    pub(crate) async fn enter(&mut self, statement: &Statement, arrived: Instant) -> Result<()> {
        self.set_busy(true);
        self.keep_time();
        self.variables.settings.recency.note_arrival(arrived);
        let command = &*statement.0;
        let is_write =
            !command.changed_tables().is_empty() || matches!(command, Command::Define(_));
        if !is_write && statement.query().is_none() {
            return Ok(());
        }
        // Looking through the text of every statement would slow down panels and batches.
        let reads = (self.transaction.has_rows() || self.is_isolated()) && statement.may_read();
        match command {
            // It finds its rows once their writers wait, so it begins no snapshot that would lack the last of them.
            Command::Modify(it) if it.is_truncate && self.defers() => {
                self.prepare_statement(is_write, reads, false).await?;
            }
            _ => self.prepare_snapshot(is_write, reads).await?,
        }
        if reads && self.modes().isolation == Isolation::Serializable {
            Box::pin(self.note_reads(statement)).await?;
        }
        if is_write && self.defers() && self.note_copy(statement) {
            Box::pin(self.note_sources(statement)).await?;
        }
        Ok(())
    }

    /// The same, for rows that come without a statement.
    pub(crate) async fn enter_to_write(&mut self) -> Result<()> {
        self.keep_time();
        self.prepare_snapshot(true, false).await
    }

    pub(crate) async fn prepare_snapshot(&mut self, is_write: bool, reads: bool) -> Result<()> {
        // A lone statement that reads nothing might as well have begun at its commit.
        self.prepare_statement(is_write, reads, self.defers() || reads).await
    }

    async fn prepare_statement(&mut self, is_write: bool, reads: bool, holds: bool) -> Result<()> {
        self.transaction.has_queried = true;
        if is_write {
            self.freshen_time().await?;
        }
        self.hide_own_writes();
        if holds && self.is_isolated() && self.transaction.held.is_none() {
            let has_truncated = !self.transaction.replacements.is_empty();
            Box::pin(self.hold_snapshot(is_write || has_truncated)).await?;
        }
        if self.transaction.held.is_some() {
            self.transaction.replacements.note_snapshot();
        }
        let settings = &mut self.variables.settings;
        if let Some(rows) = &self.transaction.rows
            && reads
            && !rows.is_empty()
            && settings.snapshot.is_none()
        {
            settings.own_writes = Arc::new(rows.own_writes().await?);
            // An earlier snapshot may lack the partitions that those rows have opened.
            settings.recency.note_write();
        }
        Ok(())
    }

    pub(super) fn hide_own_writes(&mut self) {
        let own_writes = &mut self.variables.settings.own_writes;
        if !own_writes.is_empty() {
            *own_writes = Arc::default();
        }
    }

    /// Whether the transaction keeps one snapshot.
    pub(crate) fn is_isolated(&self) -> bool {
        self.modes().isolation >= Isolation::RepeatableRead
    }

    async fn hold_snapshot(&mut self, is_for_write: bool) -> Result<()> {
        let (cluster, settings) = (&**self.engine.cluster(), &self.variables.settings);
        let snapshot = match is_for_write {
            true => recency::current_snapshot(cluster, settings).await?,
            false => recency::snapshot(cluster, settings).await?,
        };
        self.transaction.held = Some((snapshot.id(), snapshot.stamp));
        self.begin_time_at(&snapshot, is_for_write);
        Ok(())
    }

    /// The settings, with the transaction's snapshot unless the client has pinned one itself.
    pub(crate) fn at_held_snapshot<'a>(
        &self,
        mut settings: Cow<'a, Settings>,
    ) -> Cow<'a, Settings> {
        if let (Some((id, _)), None) = (self.transaction.held, settings.snapshot) {
            let settings = settings.to_mut();
            (settings.snapshot, settings.holds_snapshot) = (Some(id), true);
        }
        settings
    }

    /// The stamp of the transaction's snapshot, if it has one.
    pub(crate) fn held_stamp(&self) -> Option<Stamp> {
        self.transaction.held.map(|(_, stamp)| stamp)
    }

    /// The same, if others can write to this table.
    pub(crate) fn held_for(&self, table: TableId) -> Option<Stamp> {
        self.held_stamp().filter(|_| !self.variables.settings.is_own(table))
    }

    /// Fails a write if the name of its table, or of a column, means another to the transaction's queries.
    pub(super) fn check_not_replaced(
        &self,
        name: &TableName,
        now: &TableEntry,
        fresh: &Snapshot,
    ) -> Result<()> {
        let Some(stamp) = self.held_for(now.id) else { return Ok(()) };
        let held = self.variables.settings.view(Snapshot { stamp, catalog: fresh.catalog.clone() });
        let Ok(then) = self.find_as(&held, name, None) else { return Ok(()) };
        let has_moved = |(at, column): &(usize, Declared)| {
            now.table.declared_named(&column.name).is_ok_and(|heir| heir != *at)
        };
        if then.id == now.id && !then.table_as_of(stamp).declared().iter().any(has_moved) {
            return Ok(());
        }
        let message = format!(
            "\"{name}\" or one of its columns was replaced after the transaction's snapshot"
        );
        Err(ErrorKind::Conflict.error(message).with_hint("Run the transaction again."))
    }

    /// Fails a statement that names these columns of each row that it changes, if the transaction's snapshot lacks one.
    pub(crate) fn check_not_added(
        &self,
        now: &TableEntry,
        columns: &[usize],
        fresh: &Snapshot,
    ) -> Result<()> {
        let Some(stamp) = self.held_for(now.id) else { return Ok(()) };
        let held = self.variables.settings.view(Snapshot { stamp, catalog: fresh.catalog.clone() });
        let then = held.catalog.tables[&now.id].table_as_of(stamp);
        let is_new =
            |&at: &usize| at >= then.columns.len() || then.hides(at) && !now.table.hides(at);
        if !columns.iter().any(is_new) {
            return Ok(());
        }
        let name = &now.table.name;
        let message = format!("\"{name}\" has gained a column since the transaction's snapshot");
        Err(ErrorKind::Conflict.error(message).with_hint("Run the transaction again."))
    }

    /// Takes note of the tables that a serializable statement reads, also through views.
    async fn note_reads(&mut self, statement: &Statement) -> Result<()> {
        let held = self.engine.cluster().snapshot(self.transaction.held.map(|it| it.0)).await?;
        let snapshot = self.variables.settings.view(held);
        let sources = match &*statement.0 {
            Command::Define(it)
                if let Definition::Materialize { name, action: Materialization::Refresh(_) } =
                    &**it =>
            {
                named_in(&trefoil_scalar::quote_name(name), &snapshot)
            }
            _ => self.sources_of(statement, &snapshot).await,
        };
        let tables = sources.into_iter().map(|(table, _)| table);
        let shared = Vec::from_iter(tables.filter(|&table| !self.variables.settings.is_own(table)));
        self.transaction.reads.extend(shared);
        Ok(())
    }

    /// Takes note of the table that a statement writes, after a snapshot at `stamp`. One that `passes_over` stored rows reads them.
    pub(crate) fn note_target(&mut self, table: TableId, stamp: Stamp, passes_over: bool) {
        if self.modes().isolation == Isolation::Serializable {
            self.transaction.last_target =
                Some(table).filter(|&it| !self.variables.settings.is_own(it));
            self.transaction.reads.extend(self.transaction.last_target.filter(|_| passes_over));
            if passes_over {
                self.transaction.first_read.get_or_insert(stamp);
            }
        }
    }

    /// A client that goes on from a savepoint after a write's error has learnt something of that table's rows.
    pub(super) fn note_failure(&mut self, error: &Error) {
        if matches!(error.kind, ErrorKind::DuplicateKey | ErrorKind::BadData | ErrorKind::Forbidden)
        {
            self.transaction.reads.extend(self.transaction.last_target);
        }
    }
}
