//! `REPEATABLE READ` and `SERIALIZABLE`: one snapshot for all of a transaction's queries.
//!
//! A write is saved at once, after that snapshot, so no later query could see both it and the snapshot.
//! Whatever would have to is refused. Writes that come before any table has been read are no trouble,
//! since the snapshot is taken after them and [checked](FirstWrites), or they [wait](super::message) and queries see them on top of it.

mod copies;
mod refreshes;
mod serial;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_cluster::{Settings, Snapshot, recency};
use trefoil_model::{ErrorKind, Result, SnapshotId, TableId, cut_name};
use trefoil_sql::lexer::Lexer;
use trefoil_sql::modes::Isolation;
use trefoil_sql::statement::{Command, Definition, Modification, Statement};

pub(crate) use self::copies::Copied;
use super::Session;
use super::effects::{Effect, Moment};
use super::write::{FirstWrites, Guard};

/// Once a transaction has written more tables than this, it counts as having written all.
const MAX_WRITTEN: usize = 100;

/// The snapshot that a transaction keeps, and what it has changed since.
#[derive(Default)]
pub(super) struct HeldSnapshot {
    id: Option<SnapshotId>,
    guard: Option<Arc<Guard>>,
    /// Whether a table has been read at it, so that no later one can take its place.
    has_read: bool,
    /// Whether its first read was an `UPDATE` or a `DELETE`, and no query has followed. Its commit checks all such reads.
    reads_only_to_write: bool,
    written: BTreeSet<String>,
    reads: serial::Reads,
    refreshed: refreshes::Refreshed,
    first_writes: Option<Arc<FirstWrites>>,
    /// The tables for which changes waited when it was taken.
    unsaved: Vec<(TableId, String)>,
    /// Whether a query of any table may lack something, as one of the catalog lacks a new table.
    lacks_more: bool,
}

impl HeldSnapshot {
    /// Has it refuse to read a table from now on.
    pub fn note_written(&mut self, table: String) {
        self.written.insert(table);
    }

    /// Lets a later snapshot take its place, if any can.
    pub fn give_up_unless_read(&mut self) {
        self.id.take_if(|_| !self.has_read);
        self.refreshed.snapshot = None;
    }

    /// Takes note of a statement that is about to run, or refuses it. It `copies` if it writes what it reads of other rows.
    fn admit(&mut self, statement: &Statement, level: Isolation, copies: bool) -> Result<()> {
        use Command::*;
        let refuse = |what| {
            let message = format!("{what} is not supported in {}", level.name().to_uppercase());
            Err(ErrorKind::Unsupported.error(message).with_hint(
                "Writes are saved at once, outside the snapshot. COMMIT first, or use READ COMMITTED.",
            ))
        };
        let is_written = |name: &str| self.written.contains(name);
        let refreshes =
            matches!(&*statement.0, Define(it) if matches!(**it, Definition::Materialize { .. }));
        if (self.lacks_more || !self.written.is_empty() && statement.has_name(is_written))
            && may_read(statement)
            || refreshes && !self.written.is_empty()
        {
            return refuse("reading what was changed after the transaction's first read");
        }
        let written = match &*statement.0 {
            Query(_) | CopyOut(..) | Declare(..) => {
                self.has_read = self.has_read || may_read(statement);
                self.reads_only_to_write &= !may_read(statement);
                return Ok(());
            }
            Modify(_) if self.has_read => return refuse("an update or a deletion after a read"),
            InsertValues(to, _) | InsertQuery(to, _) | CopyIn(to, ..) => Some(&to.table),
            Modify(it) => Some(&it.table),
            CreateTable { .. } | Trash(_) => None,
            Define(it) if matches!(**it, Definition::Drop { .. }) => return Ok(()),
            Define(_) => None,
            Backup(request) if matches!(request.action, trefoil_backup::Action::Restore { .. }) => {
                None
            }
            _ => return Ok(()),
        };
        match written {
            _ if !self.has_read && !copies => self.id = None,
            // Nothing could tell whether the rows that were read have changed since.
            Some(_)
                if self.has_read
                    && level == Isolation::Serializable
                    && !self.reads_only_to_write =>
            {
                return refuse("a write after a read");
            }
            Some(table) if self.written.len() < MAX_WRITTEN => {
                self.written.insert(cut_name(table).into());
            }
            _ => self.lacks_more = true,
        }
        self.has_read |= copies;
        self.reads_only_to_write |= copies && matches!(*statement.0, Modify(_));
        Ok(())
    }
}

pub(super) fn may_read(statement: &Statement) -> bool {
    statement.has_name(|word| matches!(word, "from" | "table"))
}

fn table_names(Snapshot { stamp, catalog }: &Snapshot) -> BTreeSet<String> {
    catalog.tables_at(*stamp).map(|it| cut_name(it.table_as_of(*stamp).own_name()).into()).collect()
}

impl Session {
    /// Whether the statement that comes next belongs to a transaction that keeps one snapshot.
    pub(super) fn is_isolated(&self) -> bool {
        let level = self.open().map_or(self.variables.defaults.isolation, |it| it.modes.isolation);
        level >= Isolation::RepeatableRead
    }

    /// Lets a statement into such a transaction. Its first query takes the snapshot.
    pub(super) async fn isolate(&mut self, statement: &Statement) -> Result<()> {
        let copies = !self.current().held.has_read && self.inserts_from_table(statement).await?;
        let (deferred, held) = (self.deferred.clone(), &mut self.current().held);
        let saved_since = held.unsaved.extract_if(.., |it| held.has_read && !deferred.has(it.0));
        held.written.extend(saved_since.map(|it| it.1));
        if !self.current().held.written.is_empty() && self.names_a_view(statement) {
            self.current().held.lacks_more = true;
        }
        let transaction = self.current();
        let lacks_definitions = transaction.held.lacks_more;
        transaction.held.admit(statement, transaction.modes.isolation, copies)?;
        let is_query = copies || statement.is_query() && statement.query().is_some();
        if transaction.held.id.is_none() && is_query {
            self.take_snapshot().await?;
        }
        if let Some(guard) = self.guard() {
            self.deferred.take_saved_early().into_iter().for_each(|it| guard.note_saved(it));
        }
        if let Some(guard) = self.guard().filter(|_| self.batch.is_none())
            && let Some(target) = self.written_by(&statement.0)
        {
            Box::pin(guard.account_for(target.id, &**self.engine.cluster(), self.sender.author))
                .await?;
        }
        Box::pin(self.check_first_writes(statement)).await?;
        Box::pin(self.isolate_refresh(statement, lacks_definitions)).await?;
        // Once it has been shown what it reads, it can write no more.
        let writes = copies || !self.deferred.is_empty() || self.current().held.reads_only_to_write;
        if let Some(guard) = self.guard().filter(|_| writes && self.is_serializable()) {
            let is_copy = copies && matches!(*statement.0, Command::InsertQuery(..));
            for (table, _) in self.sources_of(statement, &self.fresh_snapshot().await?).await {
                let reads = &mut self.current().held.reads;
                match is_copy {
                    true => reads.note_copied(table, guard.read_at),
                    false => reads.note_table(table, guard.read_at),
                }
            }
        }
        Ok(())
    }

    /// Keeps the transaction's writes until its first read, and then has it refuse the tables whose snapshot lacks one.
    async fn check_first_writes(&mut self, statement: &Statement) -> Result<()> {
        let (cluster, memory) = (self.engine.cluster().clone(), self.loads.clone());
        let held = &mut self.current().held;
        if !held.has_read {
            held.first_writes.get_or_insert_with(|| FirstWrites::new(memory).into());
        } else if let Some(writes) = held.first_writes.take() {
            let changed = writes.changed(&*cluster, self.sender.author).await?;
            let known = self.latest_known();
            for entry in changed.iter().filter_map(|it| known.catalog.tables.get(it)) {
                self.current().held.note_written(cut_name(entry.table.own_name()).into());
            }
            if !changed.is_empty()
                && self
                    .sources_of(statement, &self.fresh_snapshot().await?)
                    .await
                    .iter()
                    .any(|it| changed.contains(&it.0))
            {
                return Err(ErrorKind::Unsupported
                    .error("reading what others have changed since the transaction wrote it is not supported")
                    .with_hint("Its writes are saved. Use SERIALIZABLE, in which they wait, or READ COMMITTED."));
            }
        }
        Ok(())
    }

    /// Where the transaction keeps what it saves before its first read.
    pub(super) fn first_writes(&self) -> Option<Arc<FirstWrites>> {
        self.open()?.held.first_writes.clone().filter(|_| self.defers())
    }

    pub(super) fn is_serializable(&self) -> bool {
        self.open().is_some_and(|it| it.modes.isolation == Isolation::Serializable)
    }

    /// Whether its writes wait for their turn among serializable commits.
    pub(super) fn commits_in_turn(&self) -> bool {
        let has_asked = self.open().is_some_and(|it| it.held.reads.decide_writes);
        self.is_serializable() && (self.transaction.is_some() || has_asked)
    }

    /// Whether to save new rows early would escape the commit's check of what it has read. Once a deletion is saved, to
    /// refuse them would lose rows.
    pub(super) fn inserts_must_wait(&self) -> bool {
        let is_deletion = |it| matches!(it, Effect::Deleted(_));
        self.is_serializable()
            && self.open().is_some_and(|it| it.held.reads_only_to_write)
            && !self.progress.lock().effects.since(Moment::default()).any(is_deletion)
    }

    /// What protects others' rows from the transaction's writes, once it has read a table.
    pub(super) fn guard(&self) -> Option<Arc<Guard>> {
        self.open().filter(|it| it.held.has_read)?.held.guard.clone()
    }

    /// Whether it is a write whose rows may depend on others.
    async fn inserts_from_table(&self, statement: &Statement) -> Result<bool> {
        if let Command::Modify(change) = &*statement.0 {
            return self.reads_other_rows(change).await;
        }
        let inserts = matches!(
            *statement.0,
            Command::InsertValues(..) | Command::InsertQuery(..) | Command::Define(_)
        );
        if !inserts || !may_read(statement) {
            return Ok(false);
        }
        let names = table_names(&self.fresh_snapshot().await?);
        Ok(statement.has_name(|name| names.contains(name)))
    }

    /// Whether an `UPDATE` or a `DELETE` has a join or a subquery of a table.
    async fn reads_other_rows(&self, change: &Modification) -> Result<bool> {
        if !change.reads_more() {
            return Ok(false);
        }
        let (snapshot, own) = (self.fresh_snapshot().await?, cut_name(&change.table));
        let names = table_names(&snapshot);
        let is_other = |name: &str| name != own && names.contains(name);
        Ok(change.names_again(own)
            || Lexer::new(&change.rows.text).names().any(|it| is_other(cut_name(&it))))
    }

    /// Gives a later snapshot to an `UPDATE` or a `DELETE` that is the transaction's first read, and begins again.
    pub(super) async fn renew_first_read(&mut self) -> Result<()> {
        if self.guard().is_some() { self.take_snapshot().await } else { Ok(()) }
    }

    async fn take_snapshot(&mut self) -> Result<()> {
        self.current().held.unsaved = self.deferred_names();
        self.current().held.reads.begin();
        let snapshot =
            recency::snapshot(&**self.engine.cluster(), &self.variables.settings).await?;
        let held = &mut self.current().held;
        (held.id, held.guard) = (Some(snapshot.id()), Some(Guard::new(snapshot.stamp).into()));
        Ok(())
    }

    /// The settings, with the transaction's snapshot unless the client has pinned one itself.
    pub(super) fn at_held_snapshot<'a>(
        &self,
        mut settings: Cow<'a, Settings>,
    ) -> Cow<'a, Settings> {
        let held = self.open().and_then(|it| it.held.id.or(it.held.refreshed.snapshot));
        if held.is_some() && settings.snapshot.is_none() {
            settings.to_mut().snapshot = held;
        }
        settings
    }
}
