//! The templates that a node keeps, and the descriptions of statements that are prepared again and again.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::LogicalPlan;
use trefoil_model::Table;

use super::recent::Recent;
use super::{Shape, Template, scans_of};
use crate::plan::table::UserTable;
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

#[derive(Clone)]
enum Slot {
    /// Most queries that are not panels are never seen again, so the first sight builds nothing.
    SeenOnce,
    Unfit,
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
            Slot::SeenOnce | Slot::Unfit => None,
        }
    }

    /// Notes that a query has been planned in full at `snapshot`, and may `build` a template for it.
    pub fn note(&self, key: Key, snapshot: &Snapshot, build: impl FnOnce() -> Option<Template>) {
        let slot = match self.templates.get(&key) {
            None => Slot::SeenOnce,
            Some(Slot::Unfit) => return,
            Some(Slot::Ready(template)) if template.entry_at(snapshot).is_some() => return,
            Some(_) => build().map_or(Slot::Unfit, |template| Slot::Ready(Arc::new(template))),
        };
        let plan_bytes =
            usize::from(matches!(slot, Slot::Ready(_))) * PLAN_BYTES_PER_BYTE * key.text.len();
        let bytes = key.bytes() + plan_bytes;
        self.templates.insert(key, slot, bytes);
    }

    pub fn description(&self, declaration: &Declaration) -> Option<Arc<Description>> {
        self.descriptions.get(declaration)
    }

    /// Keeps what was found from `plan`, if that reads users' tables and nothing else.
    pub fn describe(&self, declaration: Declaration, plan: &LogicalPlan, prepared: &PreparedQuery) {
        let table = |scan| Some(UserTable::of(scan)?.entry.table.clone());
        let tables: Option<Vec<_>> = scans_of(plan).iter().map(table).collect();
        let Some(tables) = tables.filter(|tables| !tables.is_empty()) else { return };
        let columns =
            declaration.declared.len() + prepared.parameters.len() + prepared.schema.fields().len();
        let bytes =
            declaration.text.len() + declaration.outline.len() + ENTRY_BYTES * (1 + columns);
        let description = Description { tables, prepared: prepared.clone() };
        self.descriptions.insert(declaration, Arc::new(description), bytes);
    }
}
