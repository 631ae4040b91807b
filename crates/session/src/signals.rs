//! Runs a query that calls `pg_cancel_backend` or `pg_terminate_backend`.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Int32Type, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt};
use trefoil_cluster::{Answer, Signal};
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{SIGNALLED, Signalling};

use crate::Session;

/// Each signal is a call to every node.
const MAX_SIGNALS: usize = 10_000;

/// The columns of the answer, given those of the query for the process ids.
pub(crate) fn schema(call: &Signalling, of_query: &Schema) -> SchemaRef {
    let outcome = || Arc::new(Field::new(&call.name, DataType::Boolean, true));
    let fields = of_query
        .fields()
        .iter()
        .map(|it| if it.name() == SIGNALLED { outcome() } else { it.clone() });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

impl Session {
    /// Sends a signal to each process id of an answer, and puts in its place whether it had a client.
    pub(crate) async fn signal(&self, call: &Signalling, mut answer: Answer) -> Result<Answer> {
        let bug = |error: arrow::error::ArrowError| ErrorKind::Internal.error(error.to_string());
        let (at, schema) =
            (answer.schema.index_of(SIGNALLED).map_err(bug)?, schema(call, &answer.schema));
        let (mut batches, mut rows) = (Vec::new(), 0);
        while let Some(batch) = answer.batches.try_next().await? {
            rows += batch.num_rows();
            if rows > MAX_SIGNALS {
                return Err(ErrorKind::TooLarge
                    .error(format!("a statement sends at most {MAX_SIGNALS} signals")));
            }
            batches.push(batch);
        }
        let (only, terminates) =
            ((!self.is_admin()).then_some(self.client.user_id), call.terminates);
        for batch in &mut batches {
            let mut outcomes = Vec::new();
            for pid in batch.column(at).as_primitive::<Int32Type>() {
                let outcome = match pid {
                    Some(pid) => Some(self.engine.signal(Signal { pid, terminates, only }).await),
                    None => None,
                };
                if outcome == Some(Some(false)) {
                    return Err(ErrorKind::Forbidden
                        .error("permission denied: only an admin may stop another user's client"));
                }
                outcomes.push(outcome.map(|it| it.is_some()));
            }
            let mut columns = batch.columns().to_vec();
            columns[at] = Arc::new(BooleanArray::from(outcomes));
            *batch = RecordBatch::try_new(schema.clone(), columns).map_err(bug)?;
        }
        Ok(Answer { schema, batches: futures::stream::iter(batches).map(Ok).boxed() })
    }
}
