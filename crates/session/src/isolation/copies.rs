//! What a serializable `INSERT ... SELECT` has read: the answer of its query, and no more.
//!
//! If the query gives the same rows when the transaction's turn has come, the statement might as well have run then.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use foldhash::quality::FixedState;
use futures::TryStreamExt;
use tokio::time::Instant;
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::Content;
use trefoil_query::Engine;
use trefoil_sql::lexer::Lexer;
use trefoil_sql::{Query, off_the_reactor};

/// A slower query is not run again, since all other serializable commits would wait for it.
const LONGEST_QUERY: Duration = Duration::from_secs(5);
const MOST_BATCH_BYTES: usize = 16 << 20;

/// A query, and the rows that it has given so far.
pub(crate) struct Copied {
    query: Query,
    parameters: Vec<ScalarValue>,
    settings: Settings,
    /// Of two rows with one key the last wins, so an order that it asks for is part of its answer.
    is_ordered: bool,
    began: Instant,
    /// None if they cannot be compared.
    rows: Option<Content>,
}

impl Copied {
    /// The settings must fix the query's `now()`.
    pub fn new(query: &Query, parameters: &[ScalarValue], settings: Settings) -> Self {
        Self {
            query: query.clone(),
            parameters: parameters.into(),
            settings,
            is_ordered: Lexer::new(&query.text).names().any(|it| it == "order"),
            began: Instant::now(),
            rows: Some(Content::default()),
        }
    }

    pub fn add(&mut self, batch: &RecordBatch) {
        let rows = self.rows.filter(|_| self.began.elapsed() < LONGEST_QUERY);
        self.rows = rows.and_then(|it| self.followed_by(it, batch));
    }

    /// Takes note that the answer has ended. It is compared only if it is the one that `is_saved`.
    pub fn finish(&mut self, is_saved: bool) {
        self.rows.take_if(|_| !is_saved || self.began.elapsed() >= LONGEST_QUERY);
    }

    /// False also if that cannot be told, as when a new row fails the query.
    pub async fn is_the_same_at(&self, now: &Snapshot, engine: &Arc<Engine>) -> bool {
        let again = async {
            self.rows?;
            let settings = Settings { snapshot: Some(now.id()), ..self.settings.clone() };
            let mut answer =
                engine.run(&self.query, self.parameters.clone(), &settings).await.ok()?;
            let mut rows = Content::default();
            while let Some(batch) = answer.batches.try_next().await.ok()? {
                rows = self.followed_by(rows, &batch)?;
            }
            Some(rows)
        };
        again.await.is_some_and(|it| Some(it) == self.rows)
    }

    fn followed_by(&self, earlier: Content, batch: &RecordBatch) -> Option<Content> {
        let fields = batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
        let converter = RowConverter::new(fields.collect()).ok()?;
        let add = |all: Content, row: arrow::row::Row| {
            let row = (self.is_ordered.then_some(all.rows), row);
            let [high, low] = [1, 2].map(|it| u128::from(FixedState::with_seed(it).hash_one(row)));
            all + Content { rows: 1, digest: high << 64 | low }
        };
        // One long value can stand for many rows, and takes its full room in each once converted.
        let bytes: usize =
            batch.columns().iter().map(trefoil_dialect::bounded::expanded_bytes).sum();
        (bytes <= MOST_BATCH_BYTES).then_some(())?;
        off_the_reactor(bytes, || {
            Some(converter.convert_columns(batch.columns()).ok()?.iter().fold(earlier, add))
        })
    }
}
