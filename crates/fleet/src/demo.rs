//! The fleet behind `trefoil demo`: the benchmark's data, with nothing timed or checked.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Mutex;

use crate::client::{self, Cluster, Ingester, Pool};
use crate::clock::{self, Micros, SECOND};
use crate::data::{Fleet, MODELS, REGIONS};
use crate::options::Ingest;
use crate::pace::Pace;
use crate::traffic::Layout;
use crate::writers::{self, Writers};

/// Fixed, so that a demo that is started again continues the same fleet.
const SEED: u64 = 1;
const SHARDS: usize = 4;
/// The fleet writes as a user of its own, so that the visitor can give the first user a password.
const USER: &str = "demo_fleet";
const TURBINES_PER_SITE: usize = 8;

/// The size of the demo's fleet.
#[derive(Clone, Debug, clap::Args)]
pub struct DemoOptions {
    /// Turbines in the fleet
    #[arg(long, default_value_t = 200)]
    pub turbines: usize,
    /// How much of the past to load first
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30m")]
    pub history: Duration,
}

/// A query that shows what one layout is for.
#[derive(Clone, Debug)]
pub struct Example {
    /// What it asks, in a few words.
    pub title: String,
    /// The layout that should serve it.
    pub layout: &'static str,
    /// The query.
    pub sql: String,
}

/// A small fleet that writes to the table `readings`.
pub struct Demo {
    fleet: Arc<Fleet>,
    writers: Mutex<Writers>,
    /// When the loading of history ended.
    loaded: Micros,
}

impl Demo {
    /// Connects to any node, and creates `readings` unless it is there, and the user who writes to it.
    pub async fn connect(url: &str, options: &DemoOptions) -> Result<Self> {
        let sites = options.turbines.div_ceil(TURBINES_PER_SITE).clamp(1, 400);
        let fleet = Arc::new(Fleet::new(SEED, options.turbines, sites)?);
        let cluster = Cluster::discover(url).await?;
        let pool = Pool::new(cluster.clone(), 1);

        let mut start = (clock::now() - clock::micros(options.history)).max(0);
        if !client::create_readings(&pool, SHARDS, &Layout::ALL, options.history).await? {
            let sql =
                format!("SELECT max(time) FROM readings WHERE time >= '{}'", clock::iso(start));
            if let Some(newest) = pool.ask(&sql).await?.scalar().and_then(clock::parse) {
                // When the last demo stopped, some sites may have been a write behind the others.
                start = start.max(newest - writers::stride(&fleet));
            }
        }
        let password = format!("{:032x}", rand::random::<u128>());
        pool.ask(&format!("DROP USER IF EXISTS {USER}")).await?;
        pool.ask(&format!("CREATE USER {USER} PASSWORD '{password}' IN ROLE writer")).await?;
        let cluster = cluster.as_user(USER, &password);
        let ingester = Arc::new(Ingester::new(cluster, fleet.clone(), Ingest::Flight)?);
        let writers = Mutex::new(Writers::new(fleet.clone(), ingester, start / SECOND));
        Ok(Self { fleet, writers, loaded: start })
    }

    /// Loads whatever the table lacks of the history, up to the present, with a progress bar on
    /// standard error. Returns the number of rows sent.
    pub async fn load_history(&mut self) -> Result<u64> {
        let rows = AtomicU64::new(0);
        let loading = self.writers.get_mut().load_history(|receipt| {
            rows.fetch_add(receipt.saved.rows as u64, Ordering::Relaxed);
        });
        loading.await?;
        self.loaded = clock::now();
        Ok(rows.into_inner())
    }

    /// Writes every site's batch each second, until this future is dropped. It outlasts a lost node,
    /// and ends only on an error that ten minutes of sending again do not cure.
    pub async fn keep_writing(&self) -> Result<Infallible> {
        self.writers.lock().await.run(&Pace::new(self.fleet.sites.len()), drop).await?;
        unreachable!("deliveries fall due for ever")
    }

    /// About how many rows the fleet writes each second.
    pub fn rows_per_second(&self) -> u64 {
        writers::rows_in(&self.fleet, SECOND)
    }

    /// Three queries, one for each layout.
    pub fn examples(&self) -> [Example; 3] {
        let turbine = &self.fleet.turbines[0];
        let (region, model) =
            (REGIONS[self.fleet.sites[turbine.site].region], MODELS[turbine.model]);
        let example = |layout, title: &str, lines: &[&str]| Example {
            title: title.to_owned(),
            layout,
            sql: lines.join("\n"),
        };
        // A second of the history, however long merging that takes. Later rows are in the buffers or in small
        // files, where no order is better than another.
        let second = (self.loaded / SECOND - 60) * SECOND;
        let by_time = [
            "SELECT region, count(DISTINCT turbine) AS turbines, count(*) AS readings",
            "FROM readings",
            &format!("WHERE time >= '{}'", clock::iso(second)),
            &format!("  AND time < '{}'", clock::iso(second + SECOND)),
            "GROUP BY region ORDER BY region",
        ];
        // Over a few minutes, `by_time` reads so few blocks more that the state of the merges can decide.
        let by_region = [
            "SELECT sensor, min(value) AS least, max(value) AS greatest",
            "FROM readings",
            &format!("WHERE region = '{region}' AND model = '{model}'"),
            "  AND time > now() - interval '1 hour'",
            "GROUP BY sensor ORDER BY sensor",
        ];
        let by_sensor = [
            "SELECT site, avg(value) AS mean_kw",
            "FROM readings",
            "WHERE sensor = 'active_power_01'",
            "GROUP BY site ORDER BY mean_kw DESC LIMIT 5",
        ];
        [
            example("by_time", "Every sensor of the fleet, for one second a minute ago", &by_time),
            example("by_region", "One model in one region, in the last hour", &by_region),
            example("by_sensor", "One sensor of the fleet, over all of its history", &by_sensor),
        ]
    }
}
