//! The client of `--layouts`, which keeps giving the table other orders under the same three names.
//!
//! It records nothing, since no promise is any weaker while layouts change.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use super::{Connection, Workload};
use crate::lanes::LAYOUTS;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

impl Workload {
    /// Fails if no change was ever confirmed.
    pub async fn keep_changing_layouts(self: Arc<Self>) -> Result<()> {
        let (mut rng, mut changes) = (SmallRng::seed_from_u64(self.seed.rotate_left(32)), 0);
        while !self.stopping() {
            let layouts = LAYOUTS.map(|name| {
                let mut key = ["time", "region", "site", "model", "turbine", "sensor"];
                key.shuffle(&mut rng);
                format!("{name} ({})", key[..rng.random_range(1..=4)].join(", "))
            });
            let sql =
                format!("ALTER TABLE {} SET (layouts = '{}')", self.table.name, layouts.join(", "));
            // So a change comes just before the next fault, which then strikes while replicas are sorted.
            drop(self.settling.write().await);
            let url = self.url(rng.random_range(self.nodes()));
            let change = async { Connection::open(&url, CALL_TIMEOUT).await?.query(&sql).await };
            changes += u32::from(change.await.is_ok());
            sleep(Duration::from_millis(rng.random_range(50..3000))).await;
        }
        eprintln!("the layouts were changed {changes} times");
        ensure!(changes > 0, "no change of layouts was confirmed");
        Ok(())
    }
}
