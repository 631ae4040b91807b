//! Plans and runs queries.
#![allow(unused_variables, clippy::todo)]

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use futures::stream::BoxStream;
use trefoil_model::Result;

use crate::{Cluster, Settings};

/// What a node gives its queries.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The memory that all queries together may use on this node.
    pub memory_bytes: usize,
    /// The threads that one query may keep busy on this node.
    pub threads: usize,
    /// Where queries spill.
    pub spill_dir: PathBuf,
}

/// A node's query engine.
pub struct Engine {
    cluster: Arc<dyn Cluster>,
}

/// A query that has been checked, and can be run any number of times.
pub struct PreparedQuery {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer.
    pub schema: SchemaRef,
}

/// The rows of a running query. Dropping them cancels it, on every node.
pub struct Answer {
    /// The columns.
    pub schema: SchemaRef,
    /// The rows.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl Engine {
    /// An engine for this node.
    pub fn new(cluster: Arc<dyn Cluster>, options: EngineOptions) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { cluster }))
    }

    /// The cluster that it runs on.
    pub fn cluster(&self) -> &Arc<dyn Cluster> {
        &self.cluster
    }

    /// The services through which other nodes' engines reach this one.
    pub fn routes(self: &Arc<Self>) -> tonic::service::Routes {
        todo!()
    }

    /// Checks a query (or an `EXPLAIN` of one), and finds the types of its parameters and columns.
    /// `declared` holds the parameter types that the client gave.
    pub async fn prepare(
        self: &Arc<Self>,
        statement: &ast::Statement,
        declared: &[Option<DataType>],
        settings: &Settings,
    ) -> Result<PreparedQuery> {
        todo!()
    }

    /// Takes a snapshot and starts a query (or an `EXPLAIN` of one). It need not be prepared first.
    pub async fn run(
        self: &Arc<Self>,
        statement: &ast::Statement,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        todo!()
    }
}
