//! After a run: checks the answers that were timed, and then the whole table.
//!
//! None of this overlaps the measured phase, so it may take every core.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::chance::Chance;
use crate::check::{Answer, Exchange, Ledger, Verdict, check};
use crate::client::Pool;
use crate::clock::{self, Micros};
use crate::data::Fleet;
use crate::traffic::{Class, Key, Measure, Query, Scope};
use crate::viewers::Refresh;

const TABLE_QUERIES_IN_FLIGHT: usize = 4;

/// The verdict on one answer.
pub struct Finding {
    /// None for the checks of the whole table.
    pub class: Option<Class>,
    /// What is wrong ends with the query's SQL.
    pub verdict: Verdict,
}

/// Checks the panels' answers in a random order, until there are none left or the time is up.
pub fn check_panels(
    fleet: &Fleet,
    ledger: &Ledger,
    refreshes: &[Refresh],
    allowed: Duration,
) -> Vec<Finding> {
    let panels = refreshes.iter().flat_map(|refresh| &refresh.panels);
    let mut answers: Vec<_> =
        panels.filter_map(|panel| Some((Some(panel.class), panel.exchange.as_ref()?))).collect();
    Chance::new(0).dice().shuffle(&mut answers);
    // One of each class goes first, so that a short check leaves none out.
    for (place, (class, _)) in Class::MIX.into_iter().enumerate().take(answers.len()) {
        if let Some(found) = answers[place..].iter().position(|answer| answer.0 == Some(class)) {
            answers.swap(place, place + found);
        }
    }
    check_all(fleet, ledger, &answers, clock::now() + clock::micros(allowed))
}

/// The whole table, asked for once all writes are saved.
pub struct Census {
    /// Each site's count, exact sum, least and greatest value, by sensor.
    sites: Vec<Exchange>,
    /// `count(*)` with no filter, which would show rows of no site.
    pub rows: u64,
}

pub async fn take_census(fleet: &Fleet, pool: &Pool) -> Result<Census> {
    let ask = |site| async move {
        let query = Query {
            scope: Scope { site: Some(site), ..Scope::default() },
            keys: vec![Key::Sensor],
            measures: vec![Measure::Count, Measure::Sum, Measure::Min, Measure::Max],
            ..Query::default()
        };
        let due = clock::now();
        let reply = pool.ask(&query.sql(fleet, due)).await?;
        let answer = Answer::parse(fleet, &query, reply.rows());
        anyhow::Ok(Exchange { query, due, span: reply.span, answer })
    };
    let sites = stream::iter(0..fleet.sites.len()).map(ask).buffered(TABLE_QUERIES_IN_FLIGHT);
    let sites = sites.try_collect().await?;
    let count = pool.ask("SELECT count(*) FROM readings").await?;
    let rows =
        count.scalar().and_then(|rows| rows.parse().ok()).context("count(*) gave no number")?;
    Ok(Census { sites, rows })
}

pub fn check_census(fleet: &Fleet, ledger: &Ledger, census: &Census) -> Vec<Finding> {
    let answers: Vec<_> = census.sites.iter().map(|exchange| (None, exchange)).collect();
    let mut findings = check_all(fleet, ledger, &answers, Micros::MAX);
    let answers =
        census.sites.iter().filter_map(|site| Some((&site.query, site.answer.as_ref().ok()?)));
    let of_sites: u64 =
        answers.flat_map(|(query, answer)| answer.rows(query)).map(|row| row[1]).sum();
    if of_sites != census.rows {
        let wrong = format!("the table has {} rows, and its sites have {of_sites}", census.rows);
        findings.push(Finding { class: None, verdict: Verdict::Wrong(wrong) });
    }
    findings
}

fn check_all(
    fleet: &Fleet,
    ledger: &Ledger,
    answers: &[(Option<Class>, &Exchange)],
    deadline: Micros,
) -> Vec<Finding> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut findings = vec![];
        while clock::now() < deadline
            && let Some(&(class, exchange)) = answers.get(next.fetch_add(1, Ordering::Relaxed))
        {
            let mut verdict = check(fleet, ledger, exchange);
            if let Verdict::Wrong(why) = &mut verdict {
                let sql = exchange.query.sql(fleet, exchange.due);
                *why = format!("{why}; sent at {}: {sql}", clock::iso(exchange.span.sent));
            }
            findings.push(Finding { class, verdict });
        }
        findings
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("the checker failed")).collect()
    })
}
