//! A table whose rows are computed each time that it is read.

use std::fmt;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray, new_null_array,
};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::FutureExt;
use trefoil_model::Result;
use trefoil_sql::failure::into_datafusion;

/// Turns rows into columns. The same code, given no rows, gives the table's schema.
pub(super) struct Columns<'a, Row> {
    rows: &'a [Row],
    fields: Vec<Field>,
    arrays: Vec<ArrayRef>,
}

impl<Row> Columns<'_, Row> {
    pub fn text(&mut self, name: &str, get: impl Fn(&Row) -> Option<String>) {
        self.push(name, Arc::new(self.rows.iter().map(get).collect::<StringArray>()));
    }

    pub fn integer<N: TryInto<i64>>(&mut self, name: &str, get: impl Fn(&Row) -> Option<N>) {
        let values = self.rows.iter().map(|row| get(row)?.try_into().ok());
        self.push(name, Arc::new(values.collect::<Int64Array>()));
    }

    pub fn float(&mut self, name: &str, get: impl Fn(&Row) -> Option<f64>) {
        self.push(name, Arc::new(self.rows.iter().map(get).collect::<Float64Array>()));
    }

    pub fn boolean(&mut self, name: &str, get: impl Fn(&Row) -> Option<bool>) {
        self.push(name, Arc::new(self.rows.iter().map(get).collect::<BooleanArray>()));
    }

    pub fn time(&mut self, name: &str, get: impl Fn(&Row) -> Option<i64>) {
        let micros: TimestampMicrosecondArray = self.rows.iter().map(get).collect();
        self.push(name, Arc::new(micros.with_timezone_utc()));
    }

    /// Adds the columns of `describe`, with nulls in those that have one of these names.
    pub fn all_but(&mut self, names: &str, describe: Describe<Row>) {
        describe(self);
        for (field, array) in self.fields.iter().zip(&mut self.arrays) {
            if names.split(' ').any(|it| it == field.name()) {
                *array = new_null_array(field.data_type(), self.rows.len());
            }
        }
    }

    fn push(&mut self, name: &str, array: ArrayRef) {
        self.fields.push(Field::new(name, array.data_type().clone(), true));
        self.arrays.push(array);
    }
}

pub(super) type Describe<Row> = fn(&mut Columns<'_, Row>);

fn batch<Row>(describe: Describe<Row>, rows: &[Row]) -> RecordBatch {
    let mut columns = Columns { rows, fields: Vec::new(), arrays: Vec::new() };
    describe(&mut columns);
    RecordBatch::try_new(Arc::new(Schema::new(columns.fields)), columns.arrays)
        .expect("each column has a value for each row")
}

/// A table with the columns that `describe` makes of the rows that `compute` finds.
pub(super) fn computed<Row: 'static, Rows>(
    describe: Describe<Row>,
    compute: impl Fn() -> Rows + Send + Sync + 'static,
) -> Arc<dyn TableProvider>
where
    Rows: Future<Output = Vec<Row>> + Send + 'static,
{
    guarded(describe, || Ok(()), compute)
}

/// The same, but reading it fails if `check` does.
pub(super) fn guarded<Row: 'static, Rows>(
    describe: Describe<Row>,
    check: impl Fn() -> Result<()> + Send + Sync + 'static,
    compute: impl Fn() -> Rows + Send + Sync + 'static,
) -> Arc<dyn TableProvider>
where
    Rows: Future<Output = Vec<Row>> + Send + 'static,
{
    fallible(describe, check, move || compute().map(Ok))
}

/// The same, for rows whose finding can fail.
pub(super) fn fallible<Row: 'static, Rows>(
    describe: Describe<Row>,
    check: impl Fn() -> Result<()> + Send + Sync + 'static,
    compute: impl Fn() -> Rows + Send + Sync + 'static,
) -> Arc<dyn TableProvider>
where
    Rows: Future<Output = Result<Vec<Row>>> + Send + 'static,
{
    let schema = batch(describe, &[]).schema();
    let stream_schema = schema.clone();
    let start = move || -> SendableRecordBatchStream {
        let rows = check().map(|()| compute()).map_err(into_datafusion);
        let batches = futures::stream::once(async move {
            Ok(batch(describe, &rows?.await.map_err(into_datafusion)?))
        });
        Box::pin(RecordBatchStreamAdapter::new(stream_schema.clone(), batches))
    };
    let source = Arc::new(Computed { schema: schema.clone(), start: Box::new(start) });
    Arc::new(StreamingTable::try_new(schema, vec![source]).expect("the schemas are the same"))
}

struct Computed {
    schema: SchemaRef,
    start: Box<dyn Fn() -> SendableRecordBatchStream + Send + Sync>,
}

impl fmt::Debug for Computed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Computed")
    }
}

impl PartitionStream for Computed {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        (self.start)()
    }
}
