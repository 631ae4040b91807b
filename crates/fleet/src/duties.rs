//! A run that is too large for one driver, and is shared between several.
//!
//! Each is started with the same seed and sizes, and a *duty*. They never speak to one another, and
//! learn what they need from [`Progress`].

use std::cmp::Reverse;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::audit::{check_census, take_census};
use crate::check::Ledger;
use crate::client::{Ingester, Pool};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::progress::Progress;
use crate::writers::{self, Receipt, Writers};

/// Loaders compare their progress after so many writes of each site.
const STRIDES_PER_STEP: Micros = 4;

/// This near the present a loader waits for no other, which may have finished.
const NEARLY_LOADED: Micros = 600 * SECOND;

/// What one of several drivers does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// Create the tables, and fix where history begins
    Create,
    /// Load its part of the sites up to the present, through the node at --url
    Load,
    /// Write for all sites, play the scenarios, and refresh its part of the dashboards
    Lead,
    /// Only refresh its part of the dashboards
    Watch,
    /// Check the totals of its part of the sites, once no driver writes
    Check,
}

/// One of so many, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Part {
    number: usize,
    of: usize,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, of) = text.split_once('/').context("a part is written as 2/8")?;
        let (number, of) = (number.parse()?, of.parse()?);
        ensure!((1..=of).contains(&number), "the parts are 1/{of} to {of}/{of}");
        Ok(Self { number, of })
    }
}

impl Part {
    /// That of a single driver.
    pub const WHOLE: Self = Self { number: 1, of: 1 };

    /// Whether the item with this index, from 0, is dealt to it.
    pub fn has(self, index: usize) -> bool {
        index % self.of == self.number - 1
    }

    /// Sites are dealt by size, so that the parts have about as many rows.
    fn sites(self, fleet: &Fleet) -> Vec<usize> {
        let mut sites = Vec::from_iter(0..fleet.sites.len());
        sites.sort_by_key(|&site| Reverse(fleet.sites[site].series()));
        sites.into_iter().enumerate().filter(|it| self.has(it.0)).map(|it| it.1).collect()
    }
}

/// Loaders keep within two steps of one another. Any shard has sites of several parts, and its
/// files would otherwise be unlike those of a fleet that wrote them live.
pub async fn load(fleet: Arc<Fleet>, ingester: Ingester, pool: &Pool, part: Part) -> Result<()> {
    let (sites, progress) = (part.sites(&fleet), Progress::read(pool, &fleet).await?);
    let mut writers = Writers::resume(fleet.clone(), ingester.into(), &progress, &sites);
    let (step, began) = (STRIDES_PER_STEP * writers::stride(&fleet), clock::now());
    let (rows, withheld) = (Mutex::new(0), Mutex::new(vec![]));
    let observe = |receipt: Receipt| {
        *rows.lock() += receipt.saved.rows;
        withheld.lock().extend(receipt.withheld.iter().map(|&second| (receipt.site, second)));
    };
    let mut waited = 0;
    while !sites.is_empty() {
        let from = writers.reached();
        let reached = writers.load_history_until(from + step, observe).await?;
        let withheld = std::mem::take(&mut *withheld.lock());
        Progress::record(pool, &fleet, (&sites, reached), withheld).await?;
        if reached < from + step {
            break;
        }
        if let now = clock::now()
            && now - reached > NEARLY_LOADED
        {
            Progress::wait_for_all(pool, &fleet, from).await?;
            waited += clock::now() - now;
        }
    }
    let (took, waited) = (clock::seconds(clock::now() - began), clock::seconds(waited));
    eprintln!("sent {} rows in {took:.0} s, and waited {waited:.0} s for others", rows.lock());
    Ok(())
}

pub async fn check(fleet: Arc<Fleet>, pool: &Pool, part: Part) -> Result<()> {
    let (sites, progress) = (part.sites(&fleet), Progress::read(pool, &fleet).await?);
    let census = take_census(&fleet, pool, &sites).await?;
    eprintln!("{} sites have {} of {} rows", sites.len(), census.rows_of_sites(), census.rows);
    let checking = move || check_census(&fleet, &Ledger::resume(&fleet, &progress), &census);
    let wrong = spawn_blocking(checking).await?;
    ensure!(wrong.is_empty(), "a wrong answer voids this run: {}", wrong.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_have_every_site_once_and_about_as_many_rows() {
        let fleet = Fleet::new(1, 40_000, 400).unwrap();
        let parts = (1..=8).map(|number| Part { number, of: 8 }.sites(&fleet));
        let series = |sites: &[usize]| sites.iter().map(|&it| fleet.sites[it].series()).sum();
        let mut all = vec![];
        for sites in parts {
            assert!(usize::abs_diff(series(&sites), 600_000) < 30_000);
            all.extend(sites);
        }
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..400));
    }

    #[test]
    fn a_part_is_one_of_so_many() {
        assert_eq!("2/8".parse::<Part>().unwrap(), Part { number: 2, of: 8 });
        assert!(["0/8", "9/8", "0/0", "2", "a/b"].iter().all(|it| it.parse::<Part>().is_err()));
    }
}
