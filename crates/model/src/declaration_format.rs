//! How declarations are stored. What format 17 has added is in variants that format 15 lacks, and never gets.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::declaration::ColumnNotes;
use crate::{DateOrder, Declaration, Declared, Materialized, Rights, TableKind, View, ViewSource};

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredDeclaration {
    schema: Option<String>,
    kind: Kind,
    materialized: Option<Materialized>,
    columns: BTreeMap<usize, Option<Declared>>,
    comment: Option<String>,
    rights: Arc<Rights>,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    Readings,
    Keyed,
    Keyless,
    View(View),
    ReadingsWithKeyName(String),
    KeyedWithKeyName(String),
    Noted(ColumnNotes, TableKind, Option<String>),
}

impl From<Declaration> for StoredDeclaration {
    fn from(whole: Declaration) -> Self {
        let Declaration { schema, kind, materialized, columns, comment, rights, key_name, notes } =
            whole;
        let kind = match kind {
            _ if notes != ColumnNotes::default() => Kind::Noted(notes, kind, key_name),
            TableKind::Readings => key_name.map_or(Kind::Readings, Kind::ReadingsWithKeyName),
            TableKind::Keyed => key_name.map_or(Kind::Keyed, Kind::KeyedWithKeyName),
            TableKind::Keyless => Kind::Keyless,
            TableKind::View(view) => Kind::View(view),
        };
        Self { schema, kind, materialized, columns, comment, rights }
    }
}

impl From<StoredDeclaration> for Declaration {
    fn from(stored: StoredDeclaration) -> Self {
        let StoredDeclaration { schema, kind, materialized, columns, comment, rights } = stored;
        let mut notes = ColumnNotes::default();
        let (kind, key_name) = match kind {
            Kind::Noted(own, kind, key_name) => {
                notes = own;
                (kind, key_name)
            }
            Kind::Readings => (TableKind::Readings, None),
            Kind::Keyed => (TableKind::Keyed, None),
            Kind::Keyless => (TableKind::Keyless, None),
            Kind::View(view) => (TableKind::View(view), None),
            Kind::ReadingsWithKeyName(name) => (TableKind::Readings, Some(name)),
            Kind::KeyedWithKeyName(name) => (TableKind::Keyed, Some(name)),
        };
        Self { schema, kind, materialized, columns, comment, rights, key_name, notes }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredView {
    text: String,
    sources: Vec<ViewSource>,
    zone: String,
    date_order: Order,
}

#[derive(Serialize, Deserialize)]
enum Order {
    Mdy,
    Dmy,
    Ymd,
    Since17(DateOrder),
}

impl From<View> for StoredView {
    fn from(View { text, sources, zone, date_order, has_old_buckets }: View) -> Self {
        let date_order = match date_order {
            _ if !has_old_buckets => Order::Since17(date_order),
            DateOrder::Mdy => Order::Mdy,
            DateOrder::Dmy => Order::Dmy,
            DateOrder::Ymd => Order::Ymd,
        };
        Self { text, sources, zone, date_order }
    }
}

impl From<StoredView> for View {
    fn from(StoredView { text, sources, zone, date_order }: StoredView) -> Self {
        let (date_order, has_old_buckets) = match date_order {
            Order::Mdy => (DateOrder::Mdy, true),
            Order::Dmy => (DateOrder::Dmy, true),
            Order::Ymd => (DateOrder::Ymd, true),
            Order::Since17(order) => (order, false),
        };
        Self { text, sources, zone, date_order, has_old_buckets }
    }
}
