//! Saving a pipeline's inserts together, and reporting none of them as done before that.
//!
//! The session gathers the rows of consecutive `INSERT`s into a batch. Their replies wait in the
//! outbox, which is not flushed meanwhile. The batch is saved when the client asks for its replies,
//! pauses, or sends a statement that cannot join it. If the saving fails, the waiting replies are
//! withdrawn, and the error takes the place of the first: to the client, that statement failed and
//! the rest were skipped. Only a duplicate key is traced to its own statement.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use trefoil_model::{Error, Result};
use trefoil_session::BatchOutcome;
use trefoil_sql::statement::Statement;

use super::connection::Connection;
use super::inbox::Frame;
use super::request::{Request, Subject};
use crate::supervise;

/// A client that sends nothing for this long has its batch saved, which frees the batch's memory.
const PAUSE: Duration = Duration::from_millis(100);
/// Some drivers send each row by itself, and to be woken for it costs several times what the row does. So rows are left
/// to gather, for this part of the time that their batch has taken so far, if that is within these bounds.
const GATHERING_SHARE: u32 = 8;
const LEAST_GATHERING: Duration = Duration::from_millis(1);
const MOST_GATHERING: Duration = Duration::from_millis(5);
/// The most replies that wait for one batch: those to about 30,000 statements.
const MAX_WAITING_BYTES: usize = 1 << 20;

/// What has happened to the inserts since the client was last told that the connection is ready.
#[derive(Default)]
pub(super) struct Pipeline {
    /// Where in the outbox the replies begin that wait for a batch to be saved, and when that began.
    waiting_from: Option<(usize, Instant)>,
    /// For each statement of that batch, its rows, and where its replies end.
    pub statements: Vec<(usize, usize)>,
    /// The body of the last `Parse` of the unnamed statement.
    pub last_parse: Bytes,
}

impl Connection<'_> {
    /// Whether replies wait in the outbox, so that it must not be flushed.
    pub fn is_batching(&self) -> bool {
        self.pipeline.waiting_from.is_some()
    }

    /// The client's next message, or `None` if it pauses while a batch is unsaved.
    pub async fn next_unless_pause(&mut self) -> Result<Option<Frame>> {
        let Some((_, began)) = self.pipeline.waiting_from else {
            return self.inbox.next().await.map(Some);
        };
        let mut next = self.inbox.next().now_or_never();
        if next.is_none() && began.elapsed() / GATHERING_SHARE >= LEAST_GATHERING {
            let patience = MOST_GATHERING.min(began.elapsed() / GATHERING_SHARE);
            next = self.inbox.next_of_many(patience).await;
        }
        if next.is_none() {
            next = tokio::time::timeout(PAUSE, self.inbox.next()).await.ok();
        }
        // An error ends the connection, and the last flush must not claim the unsaved rows.
        next.transpose().inspect_err(|_| self.withdraw_replies())
    }

    pub fn joins_batch(&self, statement: &Statement) -> bool {
        self.outbox.gathered() < MAX_WAITING_BYTES && self.session.joins_batch(statement)
    }

    /// Answers an `INSERT` whose rows the session has added to its batch.
    pub fn note_batched(&mut self, rows: usize) {
        self.pipeline.waiting_from.get_or_insert_with(|| (self.outbox.gathered(), Instant::now()));
        self.outbox.complete(format!("INSERT 0 {rows}"));
        self.pipeline.statements.push((rows, self.outbox.gathered()));
    }

    /// Some drivers parse the same unnamed statement again for each row of a batch. Finding its
    /// parameters' types again would cost a call to the catalog's leader each time.
    pub fn repeats_last_parse(&mut self, body: &Bytes) -> bool {
        let last = std::mem::replace(&mut self.pipeline.last_parse, body.clone());
        self.is_batching() && last == body && self.statements.get("").is_ok()
    }

    /// Saves the batch first, unless this request can be taken back along with it. What leaves
    /// something behind under a name cannot.
    pub async fn save_batch_before(&mut self, request: &Request<'_>) -> Result<()> {
        let is_fleeting = match request {
            Request::Parse { name, .. } => name.is_empty(),
            Request::Bind(bind) => bind.portal.is_empty(),
            Request::Close(Subject::Portal(name) | Subject::Statement(name)) => name.is_empty(),
            Request::Describe(_) | Request::Execute { .. } => true,
            Request::Query(_) => false,
        };
        if !is_fleeting || self.outbox.gathered() >= MAX_WAITING_BYTES {
            self.save_batch().await?;
        }
        Ok(())
    }

    /// Saves the batch, if there is one, which lets its replies go.
    pub async fn save_batch(&mut self) -> Result<()> {
        if self.is_batching() {
            self.save_rows().await?;
            self.pipeline.waiting_from = None;
            if self.outbox.is_full() {
                self.outbox.flush().await?;
            }
        }
        Ok(())
    }

    /// Answers an `INSERT` that is a batch by itself, since only saving it tells its count.
    pub async fn save_and_count(&mut self) -> Result<()> {
        let rows = self.save_rows().await?;
        self.outbox.complete(format!("INSERT 0 {rows}"));
        Ok(())
    }

    async fn save_rows(&mut self) -> Result<usize> {
        let time_out = self.session.time_out();
        let statements = std::mem::take(&mut self.pipeline.statements);
        let saving = self.session.save_statements(statements.iter().map(|it| it.0).collect());
        match Box::pin(supervise(supervise(saving, self.inbox.hung_up()), time_out)).await? {
            BatchOutcome::Saved(rows) => Ok(rows),
            BatchOutcome::RefusedAt(statement, error) => {
                if let Some(&(_, end)) = statements[..statement].last() {
                    self.pipeline.waiting_from.iter_mut().for_each(|from| from.0 = end);
                }
                Err(error)
            }
        }
    }

    /// Tells the client that a request has failed. The inserts before it keep their replies, unless it was their saving
    /// that failed. As in PostgreSQL, they are rolled back all the same.
    pub async fn report(&mut self, error: Error) {
        if self.session.has_batch() {
            (self.pipeline.waiting_from, self.pipeline.statements) = Default::default();
        }
        self.withdraw_replies();
        let error = self.session.fail(error);
        self.session.until_settled().await;
        self.outbox.error("ERROR", &error);
    }

    pub fn withdraw_replies(&mut self) {
        if let Some((kept, _)) = self.pipeline.waiting_from.take() {
            self.outbox.withdraw(kept);
            self.pipeline.statements.clear();
            // The reply to its `Parse` may have been among them.
            self.statements.remove("");
        }
    }
}
