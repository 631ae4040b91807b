//! One run of the benchmark, from an empty table to the report.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::audit::{check_answers, check_census, take_census};
use crate::check::Ledger;
use crate::client::{self, Cluster, Ingester, Pool, system};
use crate::clock::{self, SECOND};
use crate::cold;
use crate::conductor::Conductor;
use crate::data::Fleet;
use crate::data::operations::Operations;
use crate::duties::{self, Duty};
use crate::load::{Clerk, Desk};
use crate::monitor;
use crate::options::{BenchOptions, Clocks, Panels, Setup};
use crate::pace::Pace;
use crate::progress::Progress;
use crate::report::{Phase, Report, Run, Sent, Write};
use crate::scenario::Scenario;
use crate::traffic::mixed::{CREATE_VIEW, Mixer};
use crate::traffic::varied::{ASSETS, Grammar, asset_statements};
use crate::writers::{Receipt, Writers};

const OTHER_CONNECTIONS: usize = 32;

/// Runs the benchmark. Progress goes to standard error; the caller prints the report. Of the
/// drivers that share a run, only those with dashboards have one.
pub async fn bench(options: BenchOptions) -> Result<Option<Report>> {
    let setup = Setup::new(&options)?;
    let fleet = Fleet::new(setup.seed, setup.turbines, setup.sites)?;
    let fleet = Arc::new(match setup.clocks {
        Clocks::Even => fleet,
        Clocks::Uneven => fleet.with_uneven_clocks(setup.seed),
    });
    let cluster = Cluster::discover(&options.url).await?;
    let pool = Pool::new(cluster.clone(), OTHER_CONNECTIONS);
    for setting in setup.settings.iter().chain(&setup.versus) {
        let pool = Pool::new(cluster.clone(), 1).with_settings(std::slice::from_ref(setting));
        pool.ask("SELECT 1").await.with_context(|| format!("setting {setting}"))?;
    }
    let progress = match setup.duty {
        None => {
            create_tables(&pool, &fleet, &setup, options.replace).await?;
            None
        }
        Some(Duty::Create) => {
            create_tables(&pool, &fleet, &setup, options.replace).await?;
            return Progress::create(&pool, &fleet, first_second(&setup)).await.map(|()| None);
        }
        Some(Duty::Load) => {
            let cluster = cluster.nearby()?;
            let ingester = Ingester::new(cluster.clone(), fleet.clone(), setup.ingest)?;
            let pool = Pool::new(cluster, 1);
            return duties::load(fleet, ingester, &pool, setup.part).await.map(|()| None);
        }
        Some(Duty::Check) => {
            let pool = Pool::new(cluster.nearby()?, OTHER_CONNECTIONS * cluster.size());
            return duties::check(fleet, &pool, setup.part).await.map(|()| None);
        }
        Some(Duty::Lead | Duty::Watch) => Some(Progress::read(&pool, &fleet).await?),
    };
    let is_watching = setup.duty == Some(Duty::Watch);
    let sites = Vec::from_iter((0..setup.sites).filter(|_| !is_watching));

    let length = humantime::format_duration(setup.history);
    eprintln!("seed {}: loading {length} of history", setup.seed);
    let ledger = match &progress {
        Some(progress) => Ledger::resume(&fleet, progress),
        None => Ledger::new(first_second(&setup), setup.sites),
    };
    let (first_second, ledger) = (ledger.first_second, Mutex::new(ledger));
    let operations = Operations::new(setup.seed, first_second * SECOND);
    let mut clerk = match setup.panels {
        Panels::Joined => {
            Some(Clerk::start((&fleet, operations), &pool, &ledger, options.replace).await?)
        }
        _ => None,
    };
    let (pace, writes) = (Pace::new(sites.len()), Mutex::new(vec![]));
    let record = |Receipt { site, deliveries, withheld, saved }: Receipt, is_timed: bool| {
        let timed = deliveries.iter().filter(|_| is_timed && saved.rows > 0);
        let due: Vec<_> = timed.map(|delivery| pace.release(delivery.due)).collect();
        let written = &mut ledger.lock().sites[site];
        let free = written.spans.last().map_or(0, |last| last.done);
        written.record(saved.span, &deliveries, &withheld);
        let lag = due.first().map_or(0, |&due| saved.span.sent - due.max(free));
        writes.lock().push(Write { saved, due, lag });
    };
    let ingester = Arc::new(Ingester::new(cluster.clone(), fleet.clone(), setup.ingest)?);
    let mut writers = match &progress {
        Some(progress) => Writers::resume(fleet.clone(), ingester.clone(), progress, &sites),
        None => Writers::new(fleet.clone(), ingester.clone(), first_second),
    };
    let counts_merging = setup.scenarios.contains(&Scenario::Cost);
    let at_start = monitor::usage(&pool).await;
    writers.load_history(|receipt| record(receipt, false)).await?;
    if counts_merging {
        pool.ask("CHECKPOINT").await?;
    }
    let usage = [at_start, monitor::usage(&pool).await];
    let history = Phase::new(&std::mem::take(&mut *writes.lock()), &usage);

    let (since, asked) = (first_second * SECOND, 0.into());
    let mixer = Mixer::of(setup.panels, fleet.clone(), setup.seed, clock::micros(setup.history))
        .map(Arc::new);
    let conductor = Conductor {
        setup: &setup,
        cluster: &cluster,
        pool: &pool,
        desk: Desk { fleet: fleet.clone(), seed: setup.seed, mixer, since, asked },
        grammar: (setup.panels != Panels::Fixed)
            .then(|| Grammar::new(fleet.clone(), setup.seed, since).into()),
        ingester: &ingester,
        ledger: &ledger,
        pace: &pace,
        writes: &writes,
    };
    let samples = Mutex::default();
    let playing = async {
        let early = options.start.and_then(|start| start.duration_since(SystemTime::now()).ok());
        sleep(early.unwrap_or_default()).await;
        tokio::select! {
            trials = conductor.play_all() => Ok((trials?, pace.end())),
            () = monitor::keep_sampling(&pool, &samples), if !is_watching => unreachable!("it never ends"),
            Some(error) = OptionFuture::from(clerk.as_mut().map(Clerk::keep_logging)) => Err(error),
        }
    };
    let writing = writers.run(&pace, |receipt| record(receipt, true));
    let ((), (trials, until)) = tokio::try_join!(writing, playing)?;
    if setup.duty == Some(Duty::Lead) {
        let withheld = ledger.lock().withheld();
        Progress::record(&pool, &fleet, (&sites, until), withheld).await?;
    }
    if let Some(clerk) = clerk {
        clerk.save(until).await?;
    }
    if counts_merging {
        pool.ask("CHECKPOINT").await?;
    }
    let replicas = system::replicas(&pool).await?;
    let nodes = monitor::usage(&pool).await.nodes;

    eprintln!("checking the table and the answers");
    // A table that several drivers share is too large for one to check.
    let census = take_census(&fleet, &pool, if progress.is_some() { &[] } else { &sites }).await?;
    let cold = match setup.scenarios.contains(&Scenario::Cold) {
        true => cold::measure((&fleet, &cluster), &setup, since..until).await?,
        false => vec![],
    };
    let (ledger, writes, samples) =
        (ledger.into_inner(), writes.into_inner(), samples.into_inner());
    let report = spawn_blocking(move || {
        let mut wrong = check_census(&fleet, &ledger, &census);
        // A watcher does not know when each write was sent, and can compare only with scans.
        let allowed = if is_watching { Duration::ZERO } else { setup.check_time };
        wrong.extend(check_answers(&fleet, &ledger, &trials, allowed));
        let differing = cold.iter().filter(|draw| !draw.answers_agree);
        wrong.extend(differing.map(|draw| format!("the layouts disagree on {}", draw.sql)));
        Report::new(Run {
            setup,
            sent: Sent { first_second, until },
            history,
            trials,
            cold,
            writes,
            samples,
            nodes,
            replicas,
            table_rows: census.rows,
            wrong,
        })
    });
    Ok(Some(report.await?))
}

fn first_second(setup: &Setup) -> i64 {
    (clock::now() - clock::micros(setup.history)).max(0) / SECOND
}

async fn create_tables(pool: &Pool, fleet: &Fleet, setup: &Setup, replace: bool) -> Result<()> {
    if replace {
        pool.ask("DROP TABLE IF EXISTS readings CASCADE").await?;
    }
    ensure!(
        client::create_readings(pool, setup.shards, &setup.layouts, setup.history).await?,
        "the table readings exists, and answers can be checked only on a new one; \
         --replace drops it first"
    );
    if setup.panels != Panels::Fixed {
        let drop = replace.then(|| format!("DROP TABLE IF EXISTS {ASSETS}"));
        for statement in drop.into_iter().chain(asset_statements(fleet, clock::now())) {
            pool.ask(&statement).await?;
        }
    }
    if matches!(setup.panels, Panels::Mixed | Panels::Joined) {
        pool.ask(CREATE_VIEW).await?;
    }
    Ok(())
}
