//! How the catalog's leader commits transactions.
//!
//! All the commits of a batch that change only rows share one entry of the log, and so one fsync.
//!
//! No stamp above a commit may be issued before the commit has been applied. So that queries need not wait for the fsync,
//! the leader sets some stamps aside below the commits, and gives those to readers meanwhile. That is as if the readers
//! had come first, which they may, since no client has heard of the commits yet. Writers wait: a write below a commit
//! could change a guarded row, or reach its partition's log after the commit.

use std::ops::Range;
use std::time::Duration;

use tokio::sync::mpsc;
use trefoil_catalog::{Catalog, Change, Outcome, TransactionStep};
use trefoil_model::{ErrorKind, Stamp};
use trefoil_resources::metrics;

use super::{CatalogOp, CatalogResponse, LeaderTerm, QUEUE, Reply, Request};
use crate::catalog::commits::{CommitRequest, TransactionOp, must_check_again};
use crate::catalog::voter::Command;
use crate::net::leaders::LeaderError;
use crate::replica::premise::overtaking::was_overtaken;

/// The stamps that are set aside reach this far ahead of the clock, and so does the commit's. That gives 500 of them.
const SET_ASIDE: Duration = Duration::from_micros(500);
/// They are used for this long at most, since each stands for the time at which the commit began.
const SET_ASIDE_FOR: Duration = Duration::from_millis(100);

/// The requests that arrive while an entry is being logged.
pub(super) struct Arrivals<'a> {
    pub queue: &'a mut mpsc::Receiver<Request>,
    /// Those that were taken from the queue, and must be part of the next batch.
    pub deferred: &'a mut Vec<Request>,
}

impl LeaderTerm {
    pub(super) async fn grant_transaction_ops(
        &mut self,
        ops: Vec<(TransactionOp, Reply)>,
        time: Stamp,
        arrivals: Arrivals<'_>,
    ) {
        let mut together = Vec::new();
        for (op, reply) in ops {
            match op {
                TransactionOp::Published(stamps) => {
                    for (partition, stamp) in stamps {
                        let last = self.published.entry(partition).or_insert(stamp);
                        *last = stamp.max(*last);
                    }
                    let _ = reply.send(Ok(CatalogResponse::default()));
                }
                TransactionOp::Commit(ref request)
                | TransactionOp::CommitUnlessOvertaken(ref request, _)
                    if request.change.is_some() =>
                {
                    let outcome =
                        self.commit_with_definitions(request.change.clone(), op, time).await;
                    self.recent.clear_pending();
                    let _ = reply.send(outcome.map(response));
                }
                op => together.push((op, reply)),
            }
        }
        if !together.is_empty() {
            self.take_steps(together, time, arrivals).await;
        }
    }

    /// Drops what has been published or has expired, unless the last commits have done so.
    pub(super) async fn tidy_transactions(&mut self, time: Stamp, arrivals: Arrivals<'_>) {
        if !self.published.is_empty() || self.catalog().has_transactions_to_forget(time) {
            self.take_steps(Vec::new(), time, arrivals).await;
        }
    }

    /// Makes one change of all the operations that are not refused.
    async fn take_steps(
        &mut self,
        ops: Vec<(TransactionOp, Reply)>,
        time: Stamp,
        arrivals: Arrivals<'_>,
    ) {
        let is_for_tidying = ops.is_empty();
        let count = self.issuer.count_until(time, time.plus(SET_ASIDE));
        let spare = self.issue(count, time).await.map(|it| it.0..it.0 + i64::from(count));
        let mut trial = Catalog::clone(&self.catalog());
        let (mut steps, mut waiting) = (Vec::new(), Vec::new());
        for (op, reply) in ops {
            // No answer may come before the entry is applied: a refusal may rest on a step that precedes it there.
            waiting.push((self.try_step(op, time, &mut trial, &mut steps).await, reply));
        }
        let outcome = match spare {
            Ok(spare) if is_for_tidying || !steps.is_empty() => {
                self.log_steps(steps, time, spare, arrivals).await
            }
            spare => spare.map(drop),
        };
        self.recent.clear_pending();
        for (answer, reply) in waiting {
            let _ = reply.send(outcome.clone().and(answer).map(response));
        }
    }

    /// Takes an operation's step in the `trial`, and adds it to the `steps`. Returns its stamp.
    async fn try_step(
        &mut self,
        op: TransactionOp,
        time: Stamp,
        trial: &mut Catalog,
        steps: &mut Vec<(Stamp, TransactionStep)>,
    ) -> Result<Stamp, LeaderError> {
        let step = match op {
            TransactionOp::Commit(request) => {
                return self.try_commit(*request, None, time, trial, steps).await;
            }
            TransactionOp::CommitUnlessOvertaken(request, sent) => {
                return self.try_commit(*request, Some(sent), time, trial, steps).await;
            }
            TransactionOp::Withdraw(attempt) => TransactionStep::Withdraw(attempt),
            TransactionOp::Renew(transaction) => TransactionStep::Renew(transaction),
            TransactionOp::Published(stamps) => TransactionStep::Published(stamps),
        };
        let stamp = self.issue(1, time).await?;
        trial.take_transaction_step(stamp, &step).map_err(LeaderError::Refused)?;
        steps.push((stamp, step));
        Ok(stamp)
    }

    /// As [`Self::try_step`]. It adds no step if another copy of the request has committed.
    async fn try_commit(
        &mut self,
        request: CommitRequest,
        sent: Option<Stamp>,
        time: Stamp,
        trial: &mut Catalog,
        steps: &mut Vec<(Stamp, TransactionStep)>,
    ) -> Result<Stamp, LeaderError> {
        if let Some(Outcome::Committed(stamp)) = trial.outcome(request.attempt()) {
            return Ok(stamp);
        }
        if !self.recent.allow(&request.guards, trial, &self.watermarks) {
            return Err(LeaderError::Refused(must_check_again()));
        } else if sent.is_some_and(|it| {
            !self.recent.allow(&request.guards_since(it), trial, &self.watermarks)
        }) {
            return Err(LeaderError::Refused(was_overtaken()));
        }
        let CommitRequest { record, change, guards, deadline } = request;
        let count = record.stamps();
        let stamp = Stamp(self.issue(count, time).await?.0 + i64::from(count) - 1);
        trial.check_premises(&record, stamp).map_err(LeaderError::Refused)?;
        if guards.partitions.is_empty() {
            trial.check_unguarded_deletion(&record).map_err(LeaderError::Refused)?;
        }
        let step =
            TransactionStep::Commit { record: record.clone(), deadline, defines: change.is_some() };
        trial.take_transaction_step(stamp, &step).map_err(LeaderError::Refused)?;
        self.recent.note(stamp, &record, guards.keys, &self.watermarks);
        steps.push((stamp, step));
        Ok(stamp)
    }

    async fn commit_with_definitions(
        &mut self,
        definitions: Option<Change>,
        commit: TransactionOp,
        time: Stamp,
    ) -> Result<Stamp, LeaderError> {
        let (mut trial, mut steps) = (Catalog::clone(&self.catalog()), Vec::new());
        let stamp = self.try_step(commit, time, &mut trial, &mut steps).await?;
        if !steps.is_empty() {
            let changes = [Change::Transactions(steps.clone())].into_iter().chain(definitions);
            self.change_at(stamp, Change::Together(changes.collect())).await?;
            self.raise_watermarks(&steps);
        }
        Ok(stamp)
    }

    /// Logs the steps and waits until they are applied. Meanwhile it gives the `spare` stamps to readers.
    async fn log_steps(
        &mut self,
        mut steps: Vec<(Stamp, TransactionStep)>,
        time: Stamp,
        spare: Range<i64>,
        arrivals: Arrivals<'_>,
    ) -> Result<(), LeaderError> {
        let stamp = self.issue(1, time).await?;
        if !self.published.is_empty() {
            steps.push((stamp, TransactionStep::Published(std::mem::take(&mut self.published))));
        }
        let appended = self.append(Command::Change(stamp, Change::Transactions(steps.clone())));
        let mut appended = std::pin::pin!(appended);
        let reading = tokio::time::timeout(SET_ASIDE_FOR, self.serve_readers(spare, arrivals));
        let outcome = tokio::select! {
            biased;
            outcome = &mut appended => outcome,
            _ = reading => appended.await,
        };
        self.note_outcome(outcome)?;
        // The trial ran the same code on the same state, and nothing else changes the catalog during this term.
        if self.catalog().changed < stamp {
            self.deposed = true;
            let failed = "the catalog has not applied commits that its leader had accepted";
            return Err(LeaderError::Refused(ErrorKind::Internal.error(failed)));
        }
        self.raise_watermarks(&steps);
        Ok(())
    }

    /// Answers the requests that only want stamps to read at and make their own term check. Defers all others.
    async fn serve_readers(
        &self,
        mut spare: Range<i64>,
        Arrivals { queue, deferred }: Arrivals<'_>,
    ) {
        while deferred.len() < QUEUE
            && let Some(request) = queue.recv().await
        {
            match &request.op {
                CatalogOp::Stamps(wanted)
                    if request.claimed == Some(self.term)
                        && wanted.writes.is_empty()
                        && wanted.reads <= (spare.end - spare.start) as u64 =>
                {
                    metrics::STAMP_REQUESTS.with(["leader"]).inc();
                    let (first_read, writes) =
                        (Stamp(spare.start), self.watermarks.since(wanted.known));
                    spare.start += wanted.reads as i64;
                    let first_write = Stamp(spare.start);
                    let _ =
                        request.reply.send(Ok(CatalogResponse { first_read, first_write, writes }));
                }
                _ => deferred.push(request),
            }
        }
    }

    fn raise_watermarks(&mut self, steps: &[(Stamp, TransactionStep)]) {
        for (stamp, step) in steps {
            if let TransactionStep::Commit { record, .. } = step {
                self.watermarks.note_commit(*stamp, record);
            }
        }
    }
}

fn response(stamp: Stamp) -> CatalogResponse {
    CatalogResponse { first_write: stamp, ..CatalogResponse::default() }
}
