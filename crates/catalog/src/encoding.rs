//! How the catalog is encoded: with [named] fields, wherever it is saved or sent to another node.

mod old;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_model::format::named;

use crate::Catalog;

/// A catalog that is encoded as its plain fields. In postcard that is faster, and only the same build can read it.
#[derive(Serialize, Deserialize)]
pub struct CatalogFields(#[serde(with = "Catalog")] pub Catalog);

impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a>(#[serde(with = "Catalog")] &'a Catalog);
        named::serialize(&Fields(self), to)
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        named::deserialize(from).map(|CatalogFields(catalog)| catalog)
    }
}
