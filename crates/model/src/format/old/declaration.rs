//! How formats 15 and 17 stored declarations. What the latter added is in variants that the former lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;

use crate::declaration::ColumnNotes;
use crate::{DateOrder, Declaration, Declared, Materialized, Rights, TableKind, View, ViewSource};

crate::with_old_form!(Declaration, StoredDeclaration);
crate::with_old_form!(View, StoredView);

#[derive(Deserialize)]
struct StoredDeclaration {
    schema: Option<String>,
    kind: Kind,
    materialized: Option<Materialized>,
    columns: BTreeMap<usize, Option<Declared>>,
    comment: Option<String>,
    rights: Arc<Rights>,
}

#[derive(Deserialize)]
enum Kind {
    Readings,
    Keyed,
    Keyless,
    View(View),
    ReadingsWithKeyName(String),
    KeyedWithKeyName(String),
    Noted(ColumnNotes, TableKind, Option<String>),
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
        Self {
            schema,
            kind,
            materialized,
            columns,
            comment,
            rights,
            key_name,
            notes,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct StoredView {
    text: String,
    sources: Vec<ViewSource>,
    zone: String,
    date_order: Order,
}

#[derive(Deserialize)]
enum Order {
    Mdy,
    Dmy,
    Ymd,
    Since17(DateOrder),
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
