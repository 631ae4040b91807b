//! Running the statements about backups, and their answers.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use trefoil_backup::{Action, JobProgress, Report, Request};
use trefoil_cluster::{Answer, recency};
use trefoil_model::Result;

use super::{Session, answer_of};

impl Session {
    pub(super) async fn run_backup(&self, request: &Request) -> Result<Answer> {
        self.engine.cluster().catalog().users.check_may_manage(&self.client)?;
        let mut done = Report::default();
        let work = async {
            done = self.engine.cluster().run_backup(request.clone(), self.client.clone()).await?;
            Ok(())
        };
        match request.action {
            Action::Restore { .. } => self.define(work).await?,
            Action::Backup { .. } => {
                Box::pin(self.store_before_backup()).await;
                work.await.map_err(recency::for_unpinned)?
            }
            Action::Verify { .. } => work.await?,
        }
        Ok(report(&done))
    }
}

pub(super) fn report(report: &Report) -> Answer {
    let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
    answer_of([
        ("backup", text(&report.backup)),
        ("snapshot", Arc::new(Int64Array::from(vec![report.snapshot]))),
        ("tables", numbers(Some(report.tables))),
        ("rows", numbers(Some(report.rows))),
        ("bytes", numbers(Some(report.bytes))),
        ("moved_bytes", numbers(Some(report.moved_bytes))),
        ("notes", text(&report.notes.join("\n"))),
    ])
}

/// One row, or none if there is no such job.
pub(super) fn progress(progress: Option<JobProgress>) -> Answer {
    answer_of([
        ("done_bytes", numbers(progress.map(|it| it.done))),
        ("total_bytes", numbers(progress.map(|it| it.total))),
    ])
}

fn numbers(number: Option<u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(number.map(|it| it as i64)))
}
