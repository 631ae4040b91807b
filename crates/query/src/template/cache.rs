//! The templates that a node keeps, and the descriptions of statements that are prepared again and again.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};
use trefoil_model::Table;

use super::recent::Recent;
use super::{Shape, Template};
use crate::{PreparedQuery, Snapshot};

/// The memory for each of the two, about.
const CAPACITY_BYTES: usize = 32 << 20;
/// About what an entry takes beside its text, and a plan for each byte of that.
const ENTRY_BYTES: usize = 512;
const PLAN_BYTES_PER_BYTE: usize = 100;

/// All that a template depends on, but for the definition of its table.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    text: Arc<str>,
    zone: Arc<str>,
    /// The parameters that are not the condition's. Equal values can differ in type.
    parameters: Vec<(DataType, ScalarValue)>,
}

impl Key {
    pub fn new(shape: &Shape, zone: &Arc<str>, parameters: &[ScalarValue]) -> Option<Self> {
        let is_small = |value: &&ScalarValue| value.size() <= ENTRY_BYTES;
        let typed = |&at: &usize| {
            parameters.get(at).filter(is_small).map(|it| (it.data_type(), it.clone()))
        };
        let parameters = shape.parameters.iter().map(typed).collect::<Option<_>>()?;
        Some(Self { text: shape.text.clone(), zone: zone.clone(), parameters })
    }

    fn bytes(&self) -> usize {
        self.text.len() + ENTRY_BYTES * (1 + self.parameters.len())
    }
}

/// How often a node has seen a query like this one, which tells its worker what to do about a template.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sighting {
    /// Nothing. A query that can have no template is always treated so.
    First,
    /// Build one, and say whether the node can do the same.
    Second,
    /// Use one of the worker's own, since the node has none that will do.
    Later,
}

/// Where a query's template can be used.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Venue {
    /// It has none.
    Nowhere,
    Workers,
    /// In the node as well.
    Node,
}

#[derive(Clone)]
enum Slot {
    /// Most queries that are not panels are never seen again, so the first sight builds nothing.
    SeenOnce,
    Unfit,
    /// It has a template, but only workers may use it.
    InWorkers,
    Ready(Arc<Template>),
}

/// All that a statement's types depend on, but for the definitions of its tables.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Declaration {
    text: Arc<str>,
    outline: Arc<str>,
    zone: Arc<str>,
    /// The types that the client gave its parameters.
    declared: Vec<Option<DataType>>,
}

impl Declaration {
    pub fn new(shape: &Shape, zone: &Arc<str>, declared: &[Option<DataType>]) -> Self {
        let Shape { text, outline, .. } = shape;
        Self {
            text: text.clone(),
            outline: outline.clone(),
            zone: zone.clone(),
            declared: declared.into(),
        }
    }
}

/// A statement's types, which hold for as long as its tables' definitions do.
pub(crate) struct Description {
    tables: Vec<Arc<Table>>,
    prepared: PreparedQuery,
}

impl Description {
    pub fn at(&self, snapshot: &Snapshot) -> Option<PreparedQuery> {
        let stands = |table| super::entry_of(table, snapshot).is_some();
        self.tables.iter().all(stands).then(|| self.prepared.clone())
    }
}

pub(crate) struct PlanCache {
    templates: Recent<Key, Slot>,
    descriptions: Recent<Declaration, Arc<Description>>,
}

impl PlanCache {
    pub fn new() -> Self {
        Self { templates: Recent::new(CAPACITY_BYTES), descriptions: Recent::new(CAPACITY_BYTES) }
    }

    pub fn template(&self, key: &Key) -> Option<Arc<Template>> {
        match self.templates.get(key)? {
            Slot::Ready(template) => Some(template),
            Slot::SeenOnce | Slot::Unfit | Slot::InWorkers => None,
        }
    }

    /// In a node: notes that a query is going to a worker, and says how often it has before.
    /// A template that is outdated must be rehearsed again.
    pub fn sight(&self, key: &Key, is_outdated: bool) -> Sighting {
        match self.templates.get(key) {
            None => {
                self.templates.insert(key.clone(), Slot::SeenOnce, key.bytes());
                Sighting::First
            }
            Some(Slot::Unfit) => Sighting::First,
            Some(Slot::SeenOnce) => Sighting::Second,
            Some(_) if is_outdated => Sighting::Second,
            Some(_) => Sighting::Later,
        }
    }

    /// In a node: notes that a query's template is not to be built here.
    pub fn decline(&self, key: Key, venue: Venue) {
        let slot = if venue == Venue::Nowhere { Slot::Unfit } else { Slot::InWorkers };
        let bytes = key.bytes();
        self.templates.insert(key, slot, bytes);
    }

    /// The template for a query at `snapshot`. Unless that is known, it is what `build` gives.
    pub fn keep(
        &self,
        key: Key,
        snapshot: &Snapshot,
        build: impl FnOnce() -> Option<Template>,
    ) -> Option<Arc<Template>> {
        let template = match self.templates.get(&key) {
            Some(Slot::Unfit) => return None,
            Some(Slot::Ready(known)) if known.entry_at(snapshot).is_some() => return Some(known),
            _ => build().map(Arc::new),
        };
        let plan_bytes = usize::from(template.is_some()) * PLAN_BYTES_PER_BYTE * key.text.len();
        let bytes = key.bytes() + plan_bytes;
        self.templates.insert(key, template.clone().map_or(Slot::Unfit, Slot::Ready), bytes);
        template
    }

    pub fn description(&self, declaration: &Declaration) -> Option<Arc<Description>> {
        self.descriptions.get(declaration)
    }

    /// Keeps the types of a query that reads these tables and nothing else.
    pub fn describe(
        &self,
        declaration: Declaration,
        tables: Vec<Arc<Table>>,
        prepared: &PreparedQuery,
    ) {
        let columns =
            declaration.declared.len() + prepared.parameters.len() + prepared.schema.fields().len();
        let bytes =
            declaration.text.len() + declaration.outline.len() + ENTRY_BYTES * (1 + columns);
        let description = Description { tables, prepared: prepared.clone() };
        self.descriptions.insert(declaration, Arc::new(description), bytes);
    }
}
