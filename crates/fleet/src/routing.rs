//! How near the router's choice comes to the fewest blocks.
//!
//! Each query is run as a client would run it, and then once on each layout. `system.queries` says
//! how many blocks each run really read. Shortcuts are off, or the first run would spare the others.

use std::sync::Arc;

use anyhow::{Context, Result};

use crate::client::{Cluster, Pool};
use crate::clock::{self, MILLISECOND, Micros};
use crate::data::Fleet;
use crate::load::Subject;
use crate::options::Setup;
use crate::traffic::{Analysts, Edges, Layout, Window, dashboards};

/// That of 300 panels.
const PANEL_RATE: f64 = 30.0;
const PANELS_PER_STUDY: usize = 10;

const BLOCKS_OF_LAST_QUERY: &str = "SELECT blocks FROM system.queries \
    WHERE sql NOT LIKE '%system.%' ORDER BY id DESC LIMIT 1";

/// The blocks that one query read.
pub struct Choice {
    pub subject: Subject,
    pub chosen: u64,
    pub forced: Vec<(Layout, u64)>,
}

/// Tries the queries that would be asked as `history` ends, until there are none left or the
/// setup's duration is over.
pub async fn try_layouts(
    (fleet, cluster): (&Fleet, &Arc<Cluster>),
    setup: &Setup,
    settings: &[String],
    history: std::ops::Range<Micros>,
) -> Result<Vec<Choice>> {
    let pool = |layout: &str| {
        let own = ["trefoil.shortcuts=off".to_owned(), format!("trefoil.layout={layout}")];
        Pool::new(cluster.clone(), 1).with_settings(&[settings, &own].concat())
    };
    let auto = pool("auto");
    let pools: Vec<_> = setup.layouts.iter().map(|&layout| (layout, pool(layout.name()))).collect();
    let blocks = async |pool: &Pool, sql: &str| {
        pool.ask(sql).await?;
        let reply = pool.ask(BLOCKS_OF_LAST_QUERY).await?;
        reply
            .scalar()
            .and_then(|blocks| blocks.parse().ok())
            .context("system.queries has no blocks")
    };

    let analysts = Analysts::new(fleet, setup.seed);
    let mut queries = vec![];
    let panels = dashboards(fleet, setup.seed, PANEL_RATE).into_iter().flat_map(|d| d.panels);
    for (number, (class, mut query)) in panels.enumerate() {
        // `now()` would leave the rows behind, since nothing is being written.
        query.window = query.window.map(|window| Window { edges: Edges::Literal, ..window });
        let due = history.end - number as Micros * MILLISECOND;
        queries.push((Subject::Panel(class), query.sql(fleet, due)));
        if number % PANELS_PER_STUDY == 0 {
            let study = analysts.study(number / PANELS_PER_STUDY, history.clone());
            queries.push((Subject::Study(study.kind()), study.sql(fleet)));
        }
    }

    let (deadline, mut choices) = (clock::now() + clock::micros(setup.duration), vec![]);
    for (subject, sql) in queries.into_iter().take_while(|_| clock::now() < deadline) {
        let mut choice = Choice { subject, chosen: blocks(&auto, &sql).await?, forced: vec![] };
        for (layout, pool) in &pools {
            choice.forced.push((*layout, blocks(pool, &sql).await?));
        }
        choices.push(choice);
    }
    Ok(choices)
}
