//! One run of the benchmark, from an empty table to the report.

use std::sync::Arc;

use anyhow::{Result, ensure};
use cpu_time::ProcessTime;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::audit::{check_census, check_panels, take_census};
use crate::check::Ledger;
use crate::client::{self, Cluster, Ingester, Pool};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::options::{BenchOptions, Setup};
use crate::report::{Report, Run, Usage, Writes};
use crate::traffic::dashboards;
use crate::viewers::{Phases, Viewers};
use crate::writers::{Receipt, Writers};

/// Panels beyond this many wait in the driver, on the clock.
const PANEL_CONNECTIONS: usize = 512;
const OTHER_CONNECTIONS: usize = 32;

/// Runs the benchmark. Progress goes to standard error; the caller prints the report.
pub async fn bench(options: BenchOptions) -> Result<Report> {
    let setup = Setup::new(&options)?;
    let fleet = Arc::new(Fleet::new(setup.seed, setup.turbines, setup.sites)?);
    let cluster = Cluster::discover(&options.url).await?;
    let pool = Pool::new(cluster.clone(), OTHER_CONNECTIONS);
    if options.replace {
        pool.ask("DROP TABLE IF EXISTS readings").await?;
    }
    ensure!(
        client::create_readings(&pool, setup.shards, setup.history).await?,
        "the table readings exists, and answers can be checked only on a new one; \
         --replace drops it first"
    );

    eprintln!(
        "seed {}: loading {} of history",
        setup.seed,
        humantime::format_duration(setup.history)
    );
    let first_second = (clock::now() - clock::micros(setup.history)).max(0) / SECOND;
    let ledger = Mutex::new(Ledger::new(first_second, setup.sites));
    let record = |Receipt { site, deliveries, withheld, saved }: &Receipt| {
        ledger.lock().sites[*site].record(saved.span, deliveries, withheld);
    };
    let ingester = Ingester::new(cluster.clone(), fleet.clone(), setup.ingest)?;
    let mut writers = Writers::new(fleet.clone(), ingester, first_second);
    let (history, live) = (Mutex::new(Writes::default()), Mutex::new(Writes::default()));
    let at_start = usage(&pool, 0).await;
    let loading = writers.load_history(|receipt| {
        record(&receipt);
        history.lock().count(&receipt.saved);
    });
    loading.await?;

    let warm_up = clock::now();
    let measure = warm_up + clock::micros(setup.warmup);
    let phases = Phases { warm_up, measure, end: measure + clock::micros(setup.duration) };
    eprintln!("warming up for {:?}, then measuring for {:?}", setup.warmup, setup.duration);
    let viewers = Viewers {
        fleet: fleet.clone(),
        pool: Pool::new(cluster, PANEL_CONNECTIONS),
        dashboards: dashboards(&fleet, setup.seed, setup.panel_rate),
        timeout: options.timeout,
    };
    let unfilled = viewers.dashboards.iter().flat_map(|dashboard| &dashboard.panels);
    let unfilled = unfilled.filter(|(_, query)| {
        query.window.is_some_and(|window| measure - window.seconds * SECOND < first_second * SECOND)
    });
    let unfilled = unfilled.map(|(class, _)| *class).collect();
    let writing = writers.run(phases.end, |receipt| {
        record(&receipt);
        live.lock().measure(&receipt, phases);
    });
    let sampling = async {
        Ok(tokio::join!(usage(&pool, warm_up), usage(&pool, measure), usage(&pool, phases.end)))
    };
    let ((), refreshes, (loaded, before, after)) =
        tokio::try_join!(writing, viewers.run(phases), sampling)?;
    let layouts = client::layout_sizes(&pool).await?;

    eprintln!("checking the table and the answers");
    let census = take_census(&fleet, &pool).await?;
    let (ledger, history, live) = (ledger.into_inner(), history.into_inner(), live.into_inner());
    let report = spawn_blocking(move || {
        let mut findings = check_census(&fleet, &ledger, &census);
        findings.extend(check_panels(&fleet, &ledger, &refreshes, options.check_time));
        Report::new(Run {
            setup,
            phases,
            unfilled,
            history,
            history_usage: [at_start, loaded],
            live,
            live_usage: [before, after],
            refreshes,
            layouts,
            table_rows: census.rows,
            findings,
        })
    });
    Ok(report.await?)
}

/// What the driver and the nodes have used by that time. A cluster too busy to say is still worth
/// a report.
async fn usage(pool: &Pool, at: Micros) -> Usage {
    tokio::time::sleep(clock::until(at)).await;
    let (time, driver_cpu) = (clock::now(), ProcessTime::now().as_duration());
    let nodes = client::node_usage(pool).await.unwrap_or_else(|error| {
        eprintln!("the nodes' usage is unknown: {error:#}");
        vec![]
    });
    Usage { time, driver_cpu, nodes }
}
