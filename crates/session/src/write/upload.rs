//! An upload of Arrow batches, which begins without asking the catalog's leader if it can.
//!
//! A statement takes a stamp to learn that its node's catalog has every earlier change. A small upload *presumes* that,
//! and goes by the node's last stamp. Its partition's leader needs a stamp anyway, and refuses the rows if anything has
//! been [redefined](trefoil_catalog::Catalog::redefined) in between. The upload keeps its batches until then. After
//! that refusal, or any other that an old catalog may have caused, it begins again with a fresh stamp.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use trefoil_model::{Error, ErrorKind, Result, TableKind};
use trefoil_sql::statement::{TableName, Target};

use super::{Destination, Ingest, Load, Reservation, check_not_materialized};
use crate::{Access, Session};

/// A larger upload confirms its catalog, since a stamp costs little beside its rows.
const MOST_KEPT_BYTES: usize = 1 << 20;
/// A batch counts as no less, so that few are kept.
const KEPT_BATCH_BYTES: usize = 16 << 10;

/// A write of batches, whose columns are matched to the table's by name. Dropping it saves nothing that is not yet saved.
pub struct Upload<'a> {
    session: &'a mut Session,
    table: &'a TableName,
    schema: SchemaRef,
    /// Absent only while it begins or finishes.
    ingest: Option<Ingest>,
    /// All its batches so far, with their bytes as they were sent, for as long as it presumes.
    kept: Vec<(RecordBatch, usize)>,
}

impl Session {
    /// Begins an upload. The door [commits](Self::commit_implicit) once that has finished.
    pub async fn upload<'a>(
        &'a mut self,
        table: &'a TableName,
        schema: SchemaRef,
    ) -> Result<Upload<'a>> {
        let mut upload = Upload { session: self, table, schema, ingest: None, kept: Vec::new() };
        upload.ingest = upload.begin_presuming();
        if upload.ingest.is_none() {
            upload.begin_afresh().await?;
        }
        Ok(upload)
    }
}

impl Upload<'_> {
    fn names(&self) -> Vec<String> {
        self.schema.fields().iter().map(|field| field.name().clone()).collect()
    }

    /// Only for readings without defaults, whose rows do not depend on the stamp.
    fn begin_presuming(&mut self) -> Option<Ingest> {
        let (names, session) = (self.names(), &mut *self.session);
        // These checks leave it to the second beginning to record a refusal.
        let may_presume = session.commits_by_rows()
            && session.check_writable().is_ok()
            && session.check_access(Access::Write).is_ok();
        let snapshot = session.engine.cluster().recent_snapshot().filter(|_| may_presume)?;
        let uncommitted = session.variables.settings.uncommitted.clone();
        let mut load = Load::begin(session, snapshot, self.table, uncommitted).ok()?;
        check_not_materialized(&load.table).and_then(|()| load.scopes()).ok()?;
        let is_plain = load.table.declaration.kind == TableKind::Readings && load.rules.is_none();
        if !is_plain || load.next_turn().is_some() {
            return None;
        }
        let rows = session.rows().ok()?;
        load.destination = Destination::Transaction { rows, held: None, commits: true };
        load.is_presumed = true;
        Ingest::new(load, &names, names.len()).ok()
    }

    async fn begin_afresh(&mut self) -> Result<()> {
        self.ingest = None;
        self.session.progress.lock().unfinished = None;
        let names = self.names();
        let target = Target { table: self.table.clone(), columns: Vec::new(), conflict: None };
        self.session.enter_to_write().await?;
        let load = Box::pin(self.session.load(&target)).await?;
        let mut ingest = Ingest::new(load, &names, names.len())?;
        for (batch, bytes) in std::mem::take(&mut self.kept) {
            Box::pin(ingest.append(&batch, bytes)).await?;
        }
        self.ingest = Some(ingest);
        Ok(())
    }

    fn ingest(&mut self) -> &mut Ingest {
        self.ingest.as_mut().expect("an upload is not used after an error")
    }

    /// The memory that it holds.
    pub fn memory(&mut self) -> &Reservation {
        self.ingest().memory()
    }

    /// Waits for room for so many more bytes, which are about to be inflated.
    pub async fn make_room(&mut self, bytes: usize) -> Result<()> {
        self.ingest().make_room(bytes).await
    }

    /// Takes the next batch, which was sent as this many bytes.
    pub async fn append(&mut self, batch: RecordBatch, bytes: usize) -> Result<()> {
        if !self.ingest().load.is_presumed {
            return self.ingest().append(&batch, bytes).await;
        }
        self.kept.push((batch.clone(), bytes));
        let is_large =
            self.kept.iter().map(|it| it.1.max(KEPT_BATCH_BYTES)).sum::<usize>() > MOST_KEPT_BYTES;
        let ingest = self.ingest();
        let outcome = async {
            if is_large {
                ingest.load.confirm().await?;
            }
            ingest.append(&batch, bytes).await
        };
        match (outcome.await, ingest.load.is_presumed) {
            (Err(error), true) if self.may_begin_again(&error) => self.begin_afresh().await,
            (outcome, true) => outcome,
            (outcome, false) => {
                self.kept.clear();
                outcome
            }
        }
    }

    /// Saves what is left, and returns the number of rows in all the batches.
    pub async fn finish(mut self) -> Result<usize> {
        let ingest = self.ingest.take().expect("an upload is not used after an error");
        let was_presumed = ingest.load.is_presumed;
        match ingest.finish().await {
            Err(error) if was_presumed && self.may_begin_again(&error) => {
                self.begin_afresh().await?;
                Box::pin(self.ingest.take().expect("it has just begun").finish()).await
            }
            outcome => outcome,
        }
    }

    /// Whether nothing can have been saved, and an old catalog may be the cause of the error.
    fn may_begin_again(&self, error: &Error) -> bool {
        use ErrorKind::{
            Cancelled, DiskFull, OutOfMemory, OutcomeUnknown, Overloaded, Unavailable,
        };
        let transaction = &self.session.transaction;
        !matches!(
            error.kind,
            Cancelled | DiskFull | OutOfMemory | OutcomeUnknown | Overloaded | Unavailable
        ) && !transaction.may_have_committed()
            && !transaction.has_rows()
    }
}
