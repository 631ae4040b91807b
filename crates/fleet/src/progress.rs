//! How far each site has been written, kept in the cluster for the drivers that share one table.
//!
//! A site's writes are a function of the seed, except for the corrections that it withheld. So two
//! small tables are all that one driver needs to go on where another stopped, and to check answers
//! about rows that it did not send. A driver that dies has recorded less than it sent. The next one
//! sends the rest again, in the same order, which leaves the same rows.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use crate::client::Pool;
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;

/// A row says that the site has delivered all that was due by that time.
const REACHED: &str = "fleet_reached";
/// A row says that the site will never correct that second.
const WITHHELD: &str = "fleet_withheld";

const LOOK_AGAIN: Duration = Duration::from_millis(50);
const PATIENCE: Micros = 600 * SECOND;

pub struct Progress {
    /// Where history begins.
    pub first_second: i64,
    pub sites: Vec<SiteProgress>,
}

#[derive(Clone, Default)]
pub struct SiteProgress {
    pub reached: Micros,
    pub withheld: Vec<i64>,
}

impl Progress {
    /// Records that nothing has been written, in place of any earlier record.
    pub async fn create(pool: &Pool, fleet: &Fleet, first_second: i64) -> Result<()> {
        for table in [REACHED, WITHHELD] {
            pool.ask(&format!("DROP TABLE IF EXISTS {table}")).await?;
            let columns = "time timestamptz, site text, PRIMARY KEY (time, site)";
            let options = "on_duplicate = 'replace', time_window = '30 days'";
            pool.ask(&format!("CREATE TABLE {table} ({columns}) WITH ({options})")).await?;
        }
        let nothing = first_second * SECOND - 1;
        insert(pool, fleet, REACHED, (0..fleet.sites.len()).map(|site| (site, nothing))).await
    }

    pub async fn read(pool: &Pool, fleet: &Fleet) -> Result<Self> {
        let sql =
            format!("SELECT site, min(time) AS first, max(time) AS time FROM {REACHED} GROUP BY 1");
        let reached = pool.ask(&sql).await.context("has --duty create been run?")?;
        let withheld = pool.ask(&format!("SELECT site, time FROM {WITHHELD}")).await?;
        let count = reached.records().count();
        ensure!(count == fleet.sites.len(), "the table was created for {count} sites");
        let site = |name: Option<String>| {
            let name = name.context("a row of progress has no site")?;
            let found = fleet.sites.binary_search_by(|site| site.name.cmp(&name));
            found.ok().with_context(|| format!("the fleet has no {name}"))
        };
        let time = |text: Option<String>| {
            text.as_deref().and_then(clock::parse).context("a row of progress has no time")
        };
        let mut progress = Self { first_second: 0, sites: vec![SiteProgress::default(); count] };
        for row in reached.records() {
            progress.first_second = (time(row.get("first"))? + 1) / SECOND;
            progress.sites[site(row.get("site"))?].reached = time(row.get("time"))?;
        }
        for row in withheld.records() {
            progress.sites[site(row.get("site"))?].withheld.push(time(row.get("time"))? / SECOND);
        }
        Ok(progress)
    }

    /// Records that these sites have reached that time, and the seconds that some of them withheld.
    pub async fn record(
        pool: &Pool,
        fleet: &Fleet,
        (sites, reached): (&[usize], Micros),
        withheld: Vec<(usize, i64)>,
    ) -> Result<()> {
        let withheld = withheld.into_iter().map(|(site, second)| (site, second * SECOND));
        insert(pool, fleet, WITHHELD, withheld).await?;
        insert(pool, fleet, REACHED, sites.iter().map(|&site| (site, reached))).await
    }

    /// Returns once every site has reached that time.
    pub async fn wait_for_all(pool: &Pool, fleet: &Fleet, time: Micros) -> Result<()> {
        let (time, deadline) = (clock::iso(time), clock::now() + PATIENCE);
        let sql = format!("SELECT count(DISTINCT site) FROM {REACHED} WHERE time >= '{time}'");
        let all = fleet.sites.len().to_string();
        // A cluster that is being loaded may refuse a query.
        while !pool.ask(&sql).await.is_ok_and(|reply| reply.scalar() == Some(&all)) {
            ensure!(clock::now() < deadline, "not all sites reach {time}: is every part loading?");
            sleep(LOOK_AGAIN).await;
        }
        Ok(())
    }
}

/// Tries until it succeeds or [`PATIENCE`] is over, since saving a row twice changes nothing.
async fn insert(
    pool: &Pool,
    fleet: &Fleet,
    table: &str,
    rows: impl Iterator<Item = (usize, Micros)>,
) -> Result<()> {
    let row = |(site, time): (usize, Micros)| {
        format!("('{}', '{}')", clock::iso(time), fleet.sites[site].name)
    };
    let (rows, deadline) = (Vec::from_iter(rows.map(row)), clock::now() + PATIENCE);
    let sql = format!("INSERT INTO {table} VALUES {}", rows.join(", "));
    while !rows.is_empty()
        && let Err(error) = pool.ask(&sql).await
    {
        if clock::now() > deadline {
            return Err(error);
        }
        sleep(LOOK_AGAIN).await;
    }
    Ok(())
}
