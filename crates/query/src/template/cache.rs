//! The templates that a node keeps, and the descriptions of statements that are prepared again and again.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use trefoil_cluster::{Clearance, Settings, Snapshot};
use trefoil_model::Conventions;
use trefoil_resources::{Cache, Share};
use trefoil_sql::Shape;

use super::{Basis, Rehearsal, Template};
use crate::PreparedQuery;
use crate::template::weight::ENTRY_BYTES;

/// All that a template depends on, but for the definitions of its tables.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    text: Arc<str>,
    zone: Arc<str>,
    conventions: Conventions,
    clearance: Clearance,
    /// Without them, joins are not rewritten.
    shortcuts: bool,
    types: Vec<DataType>,
    /// The values of the parameters that are outside its conditions.
    values: Vec<ScalarValue>,
}

impl Key {
    pub fn new(shape: &Shape, settings: &Settings, parameters: &[ScalarValue]) -> Option<Self> {
        let is_small = |value: &&ScalarValue| value.size() as u64 <= ENTRY_BYTES;
        let value = |&at: &usize| parameters.get(at).filter(is_small).cloned();
        let values = shape.parameters.iter().map(value).collect::<Option<_>>()?;
        let types = parameters.iter().map(ScalarValue::data_type).collect();
        let (zone, shortcuts) = (settings.time_zone.as_str().into(), settings.shortcuts);
        Some(Self {
            text: shape.text.clone(),
            zone,
            conventions: settings.conventions,
            clearance: settings.clearance.clone(),
            shortcuts,
            types,
            values,
        })
    }

    fn bytes(&self) -> u64 {
        let types = size_of_val(&self.types[..]);
        (self.text.len() + types) as u64 + ENTRY_BYTES * (1 + self.values.len() as u64)
    }
}

/// What a node knows of the queries with one key.
#[derive(Clone)]
pub(crate) enum Slot {
    /// They can have no template.
    Unfit,
    /// A worker has built one, and the node has yet to do the same.
    Rehearsed(Arc<Rehearsal>),
    Ready(Arc<Template>),
    /// They are all the same query, which reads nothing and always has this answer.
    Constant(RecordBatch),
}

/// All that a statement's types depend on, but for the definitions of its tables.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Declaration {
    text: Arc<str>,
    zone: Arc<str>,
    conventions: Conventions,
    clearance: Clearance,
    /// The types that the client gave its parameters.
    declared: Vec<Option<DataType>>,
}

impl Declaration {
    pub fn new(shape: &Shape, settings: &Settings, declared: &[Option<DataType>]) -> Self {
        Self {
            text: shape.text.clone(),
            zone: settings.time_zone.as_str().into(),
            conventions: settings.conventions,
            clearance: settings.clearance.clone(),
            declared: declared.into(),
        }
    }
}

/// A statement's types, which hold for as long as its tables' definitions do.
pub(crate) struct Description {
    tables: Basis,
    prepared: PreparedQuery,
}

impl Description {
    /// The types, if they hold at any snapshot.
    pub fn for_ever(&self) -> Option<PreparedQuery> {
        self.tables.is_empty().then(|| self.prepared.clone())
    }

    pub fn at(&self, snapshot: &Snapshot, clearance: &Clearance) -> Option<PreparedQuery> {
        self.tables.holds_at(snapshot, clearance).then(|| self.prepared.clone())
    }
}

pub(crate) struct PlanCache {
    templates: Cache<Key, Slot>,
    descriptions: Cache<Declaration, Arc<Description>>,
    /// For the runs of all templates.
    pub runs: super::RunCaches,
}

impl PlanCache {
    pub fn new() -> Self {
        let sixteenth = Share::Plans.bytes() / 16;
        Self {
            templates: Cache::new("templates", Share::Plans, 4 * sixteenth, 8 << 10),
            descriptions: Cache::new("statement_types", Share::Plans, sixteenth / 2, 2 << 10),
            runs: super::RunCaches::new(4 * sixteenth, 5 * sixteenth / 2),
        }
    }

    pub fn get(&self, key: &Key) -> Option<Slot> {
        self.templates.get(key)
    }

    pub fn insert(&self, key: Key, slot: Slot) {
        let bytes = key.bytes()
            + match &slot {
                Slot::Ready(template) => template.bytes(),
                Slot::Constant(rows) => rows.get_array_memory_size() as u64,
                Slot::Unfit | Slot::Rehearsed(_) => 0,
            };
        self.templates.insert(key, slot, bytes);
    }

    pub fn description(&self, declaration: &Declaration) -> Option<Arc<Description>> {
        self.descriptions.get(declaration)
    }

    /// Keeps the types of a query that reads these tables and nothing else.
    pub fn describe(&self, declaration: Declaration, tables: Basis, prepared: &PreparedQuery) {
        let columns =
            declaration.declared.len() + prepared.parameters.len() + prepared.schema.fields().len();
        let bytes = declaration.text.len() as u64 + ENTRY_BYTES * (2 + columns as u64) / 2;
        let description = Description { tables, prepared: prepared.clone() };
        self.descriptions.insert(declaration, Arc::new(description), bytes);
    }
}
