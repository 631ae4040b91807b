//! How a session begins a [`Load`].

use std::borrow::Cow;
use std::sync::Arc;

use trefoil_catalog::Redefinition;
use trefoil_cluster::Snapshot;
use trefoil_model::{Privilege, Result, TableKind};
use trefoil_sql::statement::{Conflict, TableName, Target};

use super::ties::{Ties, time_tags};
use super::{Destination, Load, check_not_materialized, insert};
use crate::{Access, Session};

impl Session {
    /// Begins a write of new rows in the transaction.
    pub(crate) async fn load(&mut self, target: &Target) -> Result<Load> {
        let load = self.load_in_transaction(&target.table, Privilege::Insert).await?;
        self.note_target(
            load.id,
            load.snapshot.stamp,
            matches!(target.conflict, Some(Conflict { assignments: None, .. })),
        );
        let mut load = self.noting_ties(load);
        load.ties.iter_mut().for_each(|it| it.refuses = true);
        self.with_defaults(load).await
    }

    /// Has a load note its keys that the clock dates, so that no later reading of the transaction replaces those rows.
    pub(crate) fn noting_ties(&self, mut load: Load) -> Load {
        if load.table.declaration.kind == TableKind::Readings && !load.table.has_no_key() {
            let now = self.variables.settings.now(&load.snapshot);
            let ties = Ties::new(
                self.transaction.dated_keys.clone(),
                load.id,
                time_tags(&load.table),
                now,
            );
            load.ties.insert(ties).note_time(load.snapshot.now());
        }
        load
    }

    pub(crate) async fn load_in_transaction(
        &mut self,
        table: &TableName,
        privilege: Privilege,
    ) -> Result<Load> {
        self.check_may_change(table)?;
        let snapshot = self.snapshot_in_turn(table).await?;
        self.load_in_transaction_at(snapshot, table, privilege)
    }

    /// The same, for a statement that has just taken its [snapshot](Self::snapshot_in_turn).
    pub(crate) fn load_in_transaction_at(
        &mut self,
        snapshot: Snapshot,
        table: &TableName,
        privilege: Privilege,
    ) -> Result<Load> {
        let mut load = self.load_at(snapshot, table, privilege)?;
        self.note_time(&load.snapshot);
        let (held, commits) = (self.held_for(load.id), self.commits_by_rows());
        load.destination = Destination::Transaction { rows: self.rows()?, held, commits };
        Ok(load)
    }

    /// Begins a write of new rows that is no transaction.
    pub(crate) async fn load_plainly(&mut self, table: &TableName) -> Result<Load> {
        self.check_may_change(table)?;
        let snapshot = self.snapshot_in_turn(table).await?;
        self.with_defaults(self.load_at(snapshot, table, Privilege::Insert)?).await
    }

    pub(super) fn load_at(
        &self,
        snapshot: Snapshot,
        table: &TableName,
        privilege: Privilege,
    ) -> Result<Load> {
        // Every write begins here, with or without a statement, and the catalog is now up to date.
        self.require(Access::Write, || trefoil_sql::statement::writing_to(&table.to_string()))?;
        let load = Load::begin(self, snapshot, table, self.variables.settings.uncommitted.clone())?;
        if privilege == Privilege::Insert || load.table().continuous().is_none() {
            check_not_materialized(load.table())?;
        }
        self.require_on(load.table(), privilege).map(|_| load)
    }

    /// Begins a write to a table that these changes show. Nothing comes of it unless they are made.
    pub(crate) async fn load_unseen(
        &self,
        table: &TableName,
        shown: Vec<Redefinition>,
    ) -> Result<Load> {
        let snapshot = self.engine.cluster().snapshot_to_write().await?;
        let changes = [self.variables.settings.uncommitted.clone(), shown].concat();
        let load = self.noting_ties(Load::begin(self, snapshot, table, changes)?);
        // Its error need not count its rows.
        self.progress.lock().unfinished = None;
        Ok(Load { progress: Arc::default(), destination: Destination::Unseen, ..load })
    }

    /// A load, once the defaults of its table's columns have been worked out.
    async fn with_defaults(&self, mut load: Load) -> Result<Load> {
        if let Some(rules) = load.rules.take().and_then(Arc::into_inner) {
            let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings));
            let settings = insert::at_snapshot_of(&load, &settings);
            load.rules = Some(
                Box::pin(rules.with_defaults(&self.engine, &settings, &load.computed_times))
                    .await?
                    .into(),
            );
        }
        Ok(load)
    }
}
