//! How near the router's choice comes to the cheapest replica, by what queries really cost.
//!
//! Each query is run as a client would run it, and then on each layout. `system.queries` says what
//! each run took: the replicas' processor time, and the bytes and requests that they read. The
//! router's own prices play no part in this.
//!
//! A query is tried in two [ways](Way). Processor time is noisy, so each run is repeated and the
//! least counts. A replica's cached tiles would spare it the repeats, so they are switched off.

use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::client::{Cluster, Pool};
use crate::clock::{self, MILLISECOND, Micros};
use crate::data::Fleet;
use crate::load::Subject;
use crate::options::Setup;
use crate::traffic::varied::{self, Form, Grammar};
use crate::traffic::{Analysts, Edges, Layout, Window, dashboards};

/// That of 300 panels.
const PANEL_RATE: f64 = 30.0;
const PANELS_PER_STUDY: usize = 10;
const REPEATS: usize = 3;

/// A disk is taken to give this many bytes in a millisecond, and a request to cost as much as the
/// second figure more. The files are in the page cache during the run, but at full size few would be.
const BYTES_PER_MS: f64 = 2e6;
const REQUEST_BYTES: f64 = 32_768.0;

const LAST_QUERY: &str =
    "SELECT * FROM system.queries WHERE sql NOT LIKE '%system.%' ORDER BY id DESC LIMIT 1";

/// What a replica may use, besides its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// Its summaries, as when a panel is seen for the first time.
    FirstSight,
    /// Nothing.
    Scan,
}

/// What one query cost, in milliseconds.
pub struct Choice {
    pub subject: Subject,
    pub way: Way,
    pub chosen: f64,
    pub forced: Vec<(Layout, f64)>,
}

impl Way {
    pub fn name(self) -> &'static str {
        match self {
            Self::FirstSight => "first sight",
            Self::Scan => "scan",
        }
    }

    fn setting(self) -> &'static str {
        match self {
            Self::FirstSight => "trefoil.tiles=off",
            Self::Scan => "trefoil.shortcuts=off",
        }
    }
}

/// Tries the queries that would be asked as `history` ends, until there are none left or the
/// setup's duration is over.
pub async fn try_layouts(
    (fleet, grammar, cluster): (&Fleet, Option<&Grammar>, &Arc<Cluster>),
    setup: &Setup,
    settings: &[String],
    history: std::ops::Range<Micros>,
) -> Result<Vec<Choice>> {
    let pool = |way: Way, layout: &str| {
        let own = [way.setting().to_owned(), format!("trefoil.layout={layout}")];
        Pool::new(cluster.clone(), 1).with_settings(&[settings, &own].concat())
    };
    let ways = [Way::FirstSight, Way::Scan].map(|way| {
        let forced = setup.layouts.iter().map(|&layout| (layout, pool(way, layout.name())));
        (way, pool(way, "auto"), forced.collect::<Vec<_>>())
    });

    let analysts = Analysts::new(fleet, setup.seed);
    let mut queries = vec![];
    for (number, panel) in panels(fleet, grammar, setup.seed, history.end).into_iter().enumerate() {
        queries.push(panel);
        if number % PANELS_PER_STUDY == 0 {
            let study = analysts.study(number / PANELS_PER_STUDY, history.clone());
            queries.push((Subject::Study(study.kind()), study.sql(fleet)));
        }
    }

    let (deadline, mut choices) = (clock::now() + clock::micros(setup.duration), vec![]);
    for (subject, sql) in queries.into_iter().take_while(|_| clock::now() < deadline) {
        for (way, auto, pools) in &ways {
            let (layouts, mut chosen) = run(auto, &sql).await?;
            let mut forced = Vec::from_iter(pools.iter().map(|&(layout, _)| (layout, f64::MAX)));
            // The router may give each partition another layout. If it does not, its run is one
            // of the forced ones, and noise must not set the two apart.
            let same = pools.iter().position(|(layout, _)| layout.name() == layouts);
            for _ in 0..REPEATS {
                for ((_, pool), (_, least)) in pools.iter().zip(&mut forced) {
                    *least = least.min(run(pool, &sql).await?.1);
                }
                chosen = match same {
                    Some(same) => forced[same].1,
                    None => chosen.min(run(auto, &sql).await?.1),
                };
            }
            choices.push(Choice { subject, way: *way, chosen, forced });
        }
    }
    Ok(choices)
}

/// The dashboards' panels, with literal times: `now()` would leave the rows behind, since nothing is
/// being written.
fn panels(
    fleet: &Fleet,
    grammar: Option<&Grammar>,
    seed: u64,
    end: Micros,
) -> Vec<(Subject, String)> {
    let due = |number: usize| end - number as Micros * MILLISECOND;
    let Some(grammar) = grammar else {
        let panels = dashboards(fleet, seed, PANEL_RATE).into_iter().flat_map(|d| d.panels);
        let written = panels.enumerate().map(|(number, (class, mut query))| {
            query.window = query.window.map(|window| Window { edges: Edges::Literal, ..window });
            (Subject::Panel(class), query.sql(fleet, due(number)))
        });
        return written.collect();
    };
    let dashboards = grammar.dashboards(PANEL_RATE);
    let panels = dashboards.iter().flat_map(|dashboard| grammar.panels_of(dashboard, end));
    let written = panels.enumerate().map(|(number, mut panel)| {
        if let Some(varied::Window::Moving { edges, .. }) = &mut panel.window {
            *edges = Edges::Literal;
        }
        // A layout can be forced only on a query whose tables all have it.
        for selection in &mut panel.selections {
            if matches!(selection.form, Form::Subquery | Form::Join) {
                selection.form = Form::List;
            }
        }
        (Subject::Panel(panel.class), panel.sql(fleet, due(number)))
    });
    written.collect()
}

/// The layouts that a query read, and its cost.
async fn run(pool: &Pool, sql: &str) -> Result<(String, f64)> {
    pool.ask(sql).await?;
    let reply = pool.ask(LAST_QUERY).await?;
    let last = reply.records().next().context("system.queries is empty")?;
    let number =
        |name| last.get::<f64>(name).with_context(|| format!("no {name} in system.queries"));
    let disk = (number("bytes_read")? + number("requests")? * REQUEST_BYTES) / BYTES_PER_MS;
    Ok((last.get("layouts").unwrap_or_default(), number("replica_cpu_ms")? + disk))
}
