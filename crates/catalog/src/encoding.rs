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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Instant;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use trefoil_model::{MemberId, NodeId, PartitionId, Stamp};

    use super::*;
    use crate::example::{SECOND, TABLE, catalog_with_windows};
    use crate::{NodeEntry, Partition, Phase, Placement, Window};

    const NODES: u32 = 1000;
    const SHARDS: u32 = 64;

    /// Its partitions lie on nodes that are drawn at random, which compresses worst.
    fn large_catalog(windows: i64) -> Catalog {
        let (mut catalog, mut rng) = (catalog_with_windows(1), SmallRng::seed_from_u64(1));
        for node in 1..=NODES {
            let entry =
                NodeEntry { disk: rng.random(), ..NodeEntry::numbered(node, Some("a/rack")) };
            catalog.nodes.insert(NodeId(node), entry.into());
        }
        let entry = Arc::make_mut(catalog.tables.get_mut(&TABLE).unwrap());
        let model = entry.windows[&0].clone();
        for window in 0..windows {
            let first = 1_772_323_200 * SECOND + window * 86_400 * SECOND;
            let time = trefoil_model::TimeRange { first, last: first + 86_400 * SECOND - 1 };
            let partition = |shard| {
                let place = |layout| {
                    let member =
                        MemberId { node: NodeId(rng.random_range(1..=NODES)), incarnation: 0 };
                    Placement { member, layout, newcomer: false }
                };
                let replicas = Vec::from_iter((0..3).map(place));
                Arc::new(Partition {
                    id: PartitionId(2 + window as u64 * u64::from(SHARDS) + u64::from(shard)),
                    time,
                    shard,
                    preferred_leader: replicas[0].member.node,
                    founders: replicas.iter().map(|it| it.member).collect(),
                    replicas,
                    phase: Phase::Open { since: Stamp(first + rng.random_range(0..SECOND)) },
                    ..Partition::clone(&model.partitions[0])
                })
            };
            let partitions = (0..SHARDS).map(partition).collect();
            entry.windows.insert(first, Window { time, partitions, map: model.map.clone() }.into());
        }
        catalog
    }

    /// The bytes, and the least time of five to encode and to decode them.
    fn measure<T: Serialize + serde::de::DeserializeOwned>(what: &str, value: &T) -> Vec<u8> {
        let least = |work: &dyn Fn()| {
            let once = |_| (Instant::now(), work()).0.elapsed();
            (0..5).map(once).min().unwrap()
        };
        let bytes = postcard::to_stdvec(value).unwrap();
        let encoding = least(&|| drop(postcard::to_stdvec(value)));
        let decoding = least(&|| drop(postcard::from_bytes::<T>(&bytes)));
        println!("{what}: {} bytes, encoded in {encoding:?}, decoded in {decoding:?}", bytes.len());
        bytes
    }

    #[test]
    fn names_make_the_catalog_of_a_thousand_nodes_under_twice_as_large() {
        for windows in [90, 365] {
            let catalog = large_catalog(windows);
            println!("{} partitions", catalog.partitions().count());
            let named = measure("named", &catalog);
            let plain = measure("by position", &CatalogFields(catalog.clone()));
            assert!(named.len() < 2 * plain.len());
            assert!(postcard::from_bytes::<Catalog>(&named).unwrap() == catalog);
        }
    }
}
