//! One client's connection, whichever protocol it speaks.
//!
//! A door parses text into [`Statement`]s and has a [`Session`] execute them. It may stop one at any
//! moment by dropping its future. Every failure, that one included, must then go through
//! [`Session::fail`], which knows what the statement had saved and so what the client must be told.

mod backup;
mod definitions;
mod execute;
mod holding;
mod modification;
mod moving;
mod parameters;
mod prepare;
mod progress;
mod read_ahead;
mod replacements;
mod rerun;
mod rights;
mod setting_functions;
mod settings;
mod signals;
mod transaction;
mod upkeep;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use definitions::Uncommitted;
pub use execute::Outcome;
use futures::StreamExt;
use parking_lot::Mutex;
pub use prepare::Signature;
use progress::Progress;
pub use rerun::Rerun;
use rights::Access;
use transaction::Transaction;
pub use transaction::TransactionStatus;
use trefoil_cluster::{Answer, Snapshot, StaleReadLease};
use trefoil_model::{
    Author, Client, Error, ErrorKind, InventoryItem, Result, Sender, Table, cut_name,
};
use trefoil_query::Engine;
use trefoil_sql::statement::{Statement, TableName, long_names};
use trefoil_sql::variables::Variables;
pub use upkeep::keep_aggregates;
use write::Batch;
pub use write::{
    Argument, BATCH_BYTES, BatchOutcome, Budget, CopyIn, Label, Labels, Points, Precision,
    Refusals, Repeat, Reservation, RoundedOff, Sample, Unsaved, Upload, convert, nanoseconds_in,
};

/// One client's connection.
pub struct Session {
    engine: Arc<Engine>,
    client: Arc<Client>,
    sender: Sender,
    loads: Budget,
    variables: Variables,
    /// What `RESET` goes back to.
    initial: Variables,
    transaction: Transaction,
    /// Its temporary tables.
    temporary: Uncommitted,
    /// See [`Session::begin_message`].
    is_in_message: bool,
    /// See [`Session::next_cursor`] and [`Session::take_last_cursor_kept`].
    cursors: u64,
    last_cursor_kept: Option<u64>,
    progress: Arc<Mutex<Progress>>,
    /// Held while the columns of a transaction that was rolled back are on their way back to the catalog.
    giving_back: Arc<tokio::sync::RwLock<()>>,
    /// Held while the connection allows stale reads.
    stale_reads: Option<StaleReadLease>,
    /// See [`Session::batch_inserts`].
    batches_inserts: bool,
    batch: Option<Box<Batch>>,
}

impl Session {
    /// A new connection of a client that has logged in. All those of one node share the memory for `loads`.
    pub fn new(engine: Arc<Engine>, loads: Budget, client: Arc<Client>) -> Self {
        let mut variables =
            Variables::of(&client, engine.cluster().catalog().users.of(&client).map(|it| &**it));
        variables.connect_to(engine.cluster().id());
        variables.settings.node = engine.cluster().node();
        let mut session = Self {
            engine,
            client,
            sender: Sender::new(Author(rand::random())),
            loads,
            // A clone, so that `RESET ALL` keeps the connection's recency.
            initial: variables.clone(),
            variables,
            transaction: Transaction::default(),
            temporary: Uncommitted::default(),
            is_in_message: false,
            cursors: 0,
            last_cursor_kept: None,
            progress: Arc::default(),
            giving_back: Arc::default(),
            stale_reads: None,
            batches_inserts: false,
            batch: None,
        };
        session.settle();
        session
    }

    /// The connection, as its writes know it.
    pub fn sender(&self) -> &Sender {
        &self.sender
    }

    /// Who is on the other end.
    pub fn client(&self) -> &Arc<Client> {
        &self.client
    }

    /// Takes the door's prepared statements and cursors, if the next statement may ask for them.
    pub fn take_inventory(&mut self, next: &Statement, list: impl FnOnce() -> Vec<InventoryItem>) {
        let may_ask = next.query().is_some_and(|it| trefoil_sql::lexer::mentions(&it.text, "pg_"))
            && next.has_name(|name| matches!(name, "pg_cursors" | "pg_prepared_statements"));
        self.variables.settings.inventory = if may_ask { list() } else { Vec::new() };
    }

    /// A notice for each name that a definition gives, or uses, and that is not kept whole.
    pub fn names_cut_in(&self, statement: &Statement) -> BTreeSet<String> {
        let is_heard = || !matches!(self.setting("client_min_messages"), Ok("warning" | "error"));
        let Some(text) = statement.definition().filter(|_| is_heard()) else {
            return BTreeSet::new();
        };
        let catalog = self.engine.cluster().catalog();
        let cut = long_names(text).filter(|name| !catalog.stores_name(name, catalog.changed));
        cut.map(|name| {
            format!("identifier \"{name}\" will be truncated to \"{}\"", cut_name(&name))
        })
        .collect()
    }

    /// Records that a statement has failed or was stopped, and returns the error for the client.
    pub fn fail(&mut self, error: Error) -> Error {
        self.record_refusal(&error);
        let may_have_committed = self.transaction.may_have_committed();
        let error = self.progress.lock().account_for(error, may_have_committed);
        self.batch = None;
        self.abort(&error);
        error
    }

    /// Brings up to date what follows from the transaction and the variables.
    fn settle(&mut self) {
        self.variables.in_transaction = self.transaction.modes();
        self.variables.publish();
        if let Some(client) =
            self.variables.settings.client.as_ref().filter(|it| it.role != self.client.role)
        {
            self.client = client.clone();
        }
        let users = self.transaction.users().iter();
        self.variables.settings.uncommitted_users =
            users.map(|(request, change)| (*request, change.without_passwords())).collect();
        let own = [&self.temporary, &self.transaction.definitions].into_iter();
        let has_temporary = own.clone().any(Uncommitted::has_temporary);
        self.variables.settings.uncommitted = own.flat_map(Uncommitted::list).collect();
        self.variables.settings.conventions.search_path.has_temporary = has_temporary;
        // The lease is taken as soon as stale reads are allowed, so that there is a snapshot before an election.
        if self.variables.settings.max_staleness.is_zero() {
            self.stale_reads = None;
        } else {
            self.stale_reads.get_or_insert_with(|| self.engine.cluster().lease_stale_reads());
        }
    }

    /// The tables that a query would see, for the protocols that list them without SQL.
    pub async fn tables(&self) -> Result<Vec<Arc<Table>>> {
        let Snapshot { stamp, catalog } =
            self.engine.cluster().snapshot(self.variables.settings.snapshot).await?;
        self.require(Access::Read, || "list the tables".into())?;
        Ok(catalog.tables_at(stamp).map(|entry| entry.table_as_of(stamp)).collect())
    }

    /// This node's copy of the catalog, as the transaction sees it.
    fn latest_known(&self) -> Snapshot {
        let catalog = self.engine.cluster().catalog();
        self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog })
    }

    /// A fresh snapshot, as the transaction sees it.
    async fn fresh_snapshot(&self) -> Result<Snapshot> {
        Ok(self.variables.settings.view(self.engine.cluster().snapshot(None).await?))
    }

    /// Changes the catalog, unless the connection may only read.
    async fn define(&self, change: impl Future<Output = Result<()>>) -> Result<()> {
        self.check_writable()?;
        self.in_doubt_during(change).await
    }

    /// Waits for a change that is a transaction by itself, or for what follows one. A cancel meanwhile leaves its outcome unknown.
    async fn in_doubt_during(&self, change: impl Future<Output = Result<()>>) -> Result<()> {
        self.progress.lock().is_changing = true;
        let outcome = change.await;
        self.variables.settings.recency.note_write();
        self.progress.lock().is_changing = false;
        outcome
    }

    fn check_writable(&self) -> Result<()> {
        if let Some(stamp) = self.variables.settings.snapshot {
            let message =
                format!("cannot write while the connection is pinned to snapshot {stamp}");
            return Err(ErrorKind::ReadOnly.error(message));
        }
        if self.modes().read_only {
            return Err(ErrorKind::ReadOnly
                .error("cannot write in a read-only transaction")
                .with_hint("End it, and check default_transaction_read_only."));
        }
        Ok(())
    }

    /// The same for a table's rows. A read-only transaction may change those of a temporary one.
    fn check_may_change(&self, table: &TableName) -> Result<()> {
        self.check_writable().or_else(|error| {
            let is_temporary = self
                .find_as(&self.latest_known(), table, None)
                .is_ok_and(|it| it.table.schema() == trefoil_model::TEMPORARY);
            if is_temporary && self.variables.settings.snapshot.is_none() {
                Ok(())
            } else {
                Err(error)
            }
        })
    }
}

/// An answer of text columns, each with its name.
fn texts(columns: Vec<(&str, Vec<&str>)>) -> Answer {
    let column = |(name, texts)| (name, Arc::new(StringArray::from(texts)) as ArrayRef);
    answer_of(columns.into_iter().map(column))
}

fn answer_of<'a>(columns: impl IntoIterator<Item = (&'a str, ArrayRef)>) -> Answer {
    let batch = RecordBatch::try_from_iter(columns).expect("the columns are equally long");
    Answer { schema: batch.schema(), batches: futures::stream::iter([Ok(batch)]).boxed() }
}
