//! Makes a transaction's changes of rows, definitions, rights and users, all at one stamp.

use std::sync::Arc;

use trefoil_catalog::{Change, EventKind, Redefinition, UserChange, kept_buckets_were_written};
use trefoil_cluster::{Commit, Snapshot};
use trefoil_model::{Client, ErrorKind, Result, Stamp, TableId};
use trefoil_sql::modes::Isolation;

use crate::Session;
use crate::definitions::Uncommitted;

/// Each statement of the transaction goes through them all.
const MAX_USER_CHANGES: usize = 1000;

impl Session {
    /// The commit of a message whose statements have all succeeded, unless it has nothing to commit or is in a block.
    pub fn commit_implicit(&mut self) -> Option<impl Future<Output = Result<()>>> {
        debug_assert!(self.batch.is_none(), "a batch is saved before its commit");
        let is_due = !self.transaction.is_block() && self.has_work_to_commit();
        is_due.then(|| Box::pin(self.commit_changes(true)))
    }

    pub(super) fn has_work_to_commit(&self) -> bool {
        let transaction = &self.transaction;
        transaction.changes_catalog() || transaction.has_rows() && !transaction.may_have_committed()
    }

    /// Whether the statement that is running is the transaction's last, and the commit needs only rows. Those rows can
    /// then commit by themselves, which for one partition is a plain write.
    pub(crate) fn commits_by_rows(&self) -> bool {
        !self.defers()
            && !self.transaction.changes_catalog()
            && self.transaction.replacements.is_empty()
            && self.modes().isolation != Isolation::Serializable
    }

    /// Adds a change of users to the transaction.
    pub(crate) async fn change_users(&mut self, change: UserChange) -> Result<()> {
        self.check_writable()?;
        if self.transaction.users.len() == MAX_USER_CHANGES {
            let message = format!("a transaction has at most {MAX_USER_CHANGES} changes of users");
            return Err(ErrorKind::TooLarge.error(message).with_hint("COMMIT in between."));
        }
        if let UserChange::Drop { names, .. } = &change {
            crate::definitions::check_own_nothing(&self.fresh_snapshot().await?, names)?;
        }
        let mut all = self.transaction.users.clone();
        all.push((rand::random(), change));
        if self.defers() {
            self.engine.cluster().snapshot(None).await?.catalog.with_users(&all)?;
        }
        self.transaction.users = all;
        self.commit_if_alone().await
    }

    /// Commits the changes of a statement that is a transaction by itself.
    pub(crate) async fn commit_if_alone(&mut self) -> Result<()> {
        if self.defers() { Ok(()) } else { Box::pin(self.commit_changes(false)).await }
    }

    /// If the changes `have_waited`, the audit log gets an entry for the commit, besides those of their statements.
    pub(super) async fn commit_changes(&mut self, have_waited: bool) -> Result<()> {
        if !self.has_work_to_commit() {
            return Ok(());
        }
        self.set_busy(true);
        let definitions = std::mem::take(&mut self.transaction.definitions);
        let users = std::mem::take(&mut self.transaction.users);
        // A temporary table that the transaction drops must outlast the commit of its rows.
        let (lasting, temporary) = definitions.split_by(&self.temporary);
        self.settle();

        let summary = self.summary_of(&lasting, &users);
        let entry = match summary.as_ref().filter(|_| have_waited) {
            Some(summary) => {
                // The events of other users must not crowd out those of admins.
                let kind = match (self.is_admin(), lasting.has_stated()) {
                    (true, _) => EventKind::Statement,
                    (false, true) => EventKind::Definition,
                    (false, false) => EventKind::Password,
                };
                Some(self.engine.audit().begin(kind, &self.client, summary).await?)
            }
            None => None,
        };
        let outcome = async {
            if lasting.has_stated() {
                let catalog = self.engine.cluster().catalog();
                let now = Snapshot { stamp: catalog.changed, catalog };
                self.recorded(lasting.check_rights(&now), || summary.unwrap_or_default())?;
            }
            self.commit_with(lasting, users).await?;
            self.temporary.add_temporary(temporary);
            self.settle();
            Ok(())
        };
        let outcome = outcome.await;
        match entry {
            Some(entry) => self.record(entry, outcome).await,
            None => outcome,
        }
    }

    /// What the audit log says of a commit, if that changes more than rows.
    fn summary_of(&self, definitions: &Uncommitted, users: &[(u64, UserChange)]) -> Option<String> {
        let catalog = self.engine.cluster().catalog();
        let definitions = definitions.has_stated().then(|| definitions.summary(&catalog));
        let users = (!users.is_empty()).then(|| "changes of users".to_owned());
        let all = Vec::from_iter(definitions.into_iter().chain(users));
        (!all.is_empty()).then(|| format!("COMMIT of {}", all.join(", ")))
    }

    async fn commit_with(
        &mut self,
        definitions: Uncommitted,
        users: Vec<(u64, UserChange)>,
    ) -> Result<()> {
        let (cluster, list) = (self.engine.cluster().clone(), definitions.list());
        // A replica turns away queries of a column that its node has yet to hear of.
        let must_spread =
            !users.is_empty() || list.iter().any(|it| matches!(it, Redefinition::Edit(..)));
        let unwritten = self.transaction.replacements.of(&list, &cluster.catalog());
        let (change, client) = as_one_change(list, users, self.client.clone());
        let commit = Commit { change, unwritten, serializable: self.serializable_reads().await? };
        if commit.change.is_none() && !self.transaction.has_rows() {
            return Ok(());
        }
        for tries in 0.. {
            match self.send_commit(commit.clone()).await {
                Err(error) if error == kept_buckets_were_written() => {
                    Box::pin(self.store_stale(&definitions.list(), tries)).await?;
                }
                Err(error) => return Err(error),
                Ok(()) => break,
            }
        }
        definitions.keep();
        if client.password_id != self.client.password_id {
            self.log_in_as(client);
        }
        if must_spread {
            self.in_doubt_during(async {
                cluster.spread_catalog().await;
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// A refusal leaves the transaction's rows as they were.
    async fn send_commit(&mut self, commit: Commit) -> Result<()> {
        let has_read = commit.serializable.as_ref().is_some_and(|(_, tables)| !tables.is_empty());
        let needs_rows = self.transaction.has_rows() || has_read || !commit.unwritten.is_empty();
        match commit {
            Commit { change: Some(change), .. } if !needs_rows => {
                self.in_doubt_during(self.engine.cluster().change(change)).await
            }
            commit => {
                let outcome = self.rows()?.commit(commit).await;
                self.variables.settings.recency.note_write();
                outcome
            }
        }
    }

    /// In `SERIALIZABLE`, the transaction's snapshot and the tables that it has read.
    async fn serializable_reads(&self) -> Result<Option<(Stamp, Vec<TableId>)>> {
        if self.modes().isolation != Isolation::Serializable {
            return Ok(None);
        }
        // Any other lone write has read nothing, but its stamp must still be above any recovery.
        let stamp = match self.held_stamp().or(self.transaction.first_read) {
            Some(stamp) => stamp,
            None => self.engine.cluster().snapshot_to_write().await?.stamp,
        };
        Ok(Some((stamp, self.transaction.reads.iter().copied().collect())))
    }

    /// Whoever has set a password knows it, and stays logged in.
    fn log_in_as(&mut self, client: Arc<Client>) {
        let context = self.transaction.context.iter_mut();
        let saved = context.flat_map(|it| [&mut it.after_commit, &mut it.after_rollback]);
        for variables in saved.chain([&mut self.variables, &mut self.initial]) {
            let role = variables.settings.client.take().and_then(|it| it.role.clone());
            variables.settings.client = Some(Client { role, ..Client::clone(&client) }.into());
        }
        self.client = client;
    }
}

/// The change that a client asks of the catalog, and that client once it is made. Users come first, since grants name them.
fn as_one_change(
    definitions: Vec<Redefinition>,
    users: Vec<(u64, UserChange)>,
    mut client: Arc<Client>,
) -> (Option<Change>, Arc<Client>) {
    let mut changes = Vec::new();
    for (request, change) in users {
        let by = Some(client.clone());
        if change.sets_password_of(&client.user) {
            client = Arc::new(Client { password_id: request, ..Client::clone(&client) });
        }
        changes.push(Change::Users { change, request, by });
    }
    changes.extend((!definitions.is_empty()).then_some(Change::Redefine(definitions)));
    (if changes.len() > 1 { Some(Change::Together(changes)) } else { changes.pop() }, client)
}
