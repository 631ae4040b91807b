//! After a run: checks the answers that were timed, and then the whole table.
//!
//! None of this overlaps the measured phase, so it may take every core.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::chance::Chance;
use crate::check::{Answer, Exchange, Ledger, Span, Verdict, check};
use crate::client::Pool;
use crate::clock::{self, Micros, SECOND};
use crate::conductor::Trial;
use crate::data::Fleet;
use crate::load::{Evidence, Kept};
use crate::traffic::{Key, Measure, Query, Scope};

const TABLE_QUERIES_IN_FLIGHT: usize = 4;

/// What a check is taken to cost while it runs, so that the cores do not all turn to one class.
const DEPOSIT: Micros = SECOND;

/// Gives the kept answers their verdicts, until there are none left or the time is up. Returns what
/// is wrong with those that are.
///
/// Some classes take a thousand times as long to check as others. So each class of each stage gets an
/// equal share of the time, and spends it on its answers in a random order.
pub fn check_answers(
    fleet: &Fleet,
    ledger: &Ledger,
    trials: &[Trial],
    allowed: Duration,
) -> Vec<String> {
    let stages = trials.iter().flat_map(|trial| &trial.stages);
    let stages: Vec<_> = stages.map(|played| played.outcomes.kept.lock()).collect();
    let mut classes = BTreeMap::<_, Vec<&Kept>>::new();
    for (stage, answers) in stages.iter().enumerate() {
        answers
            .iter()
            .for_each(|kept| classes.entry((stage, kept.subject)).or_default().push(kept));
    }
    classes.values_mut().for_each(|answers| Chance::new(0).dice().shuffle(answers));
    let deadline = clock::now() + clock::micros(allowed);
    let unlike_scans = stages.iter().flat_map(|answers| answers.iter()).filter_map(|kept| {
        let verdict = kept.against_scan.as_ref()?;
        let (span, sql) = kept.evidence.asked(fleet);
        complaint(verdict, span, &sql)
    });
    let wrong = on_all_cores(classes.into_values().collect(), deadline, |kept| {
        let verdict = match &kept.evidence {
            Evidence::Panel(panel) => check(fleet, ledger, panel),
            Evidence::Varied(sample) => sample.check(fleet, ledger),
            Evidence::Mixed(sample) => sample.check(fleet, ledger),
            Evidence::Study(study) => study.check(fleet, ledger),
        };
        let (span, sql) = kept.evidence.asked(fleet);
        complaint(kept.verdict.get_or_init(|| verdict), span, &sql)
    });
    unlike_scans.chain(wrong).collect()
}

/// The whole table, or some of its sites, asked for once all writes are saved.
pub struct Census {
    /// Each site's count, exact sum, least and greatest value, by sensor.
    sites: Vec<Exchange>,
    /// `count(*)` with no filter, which would show rows of no site.
    pub rows: u64,
}

impl Census {
    pub fn rows_of_sites(&self) -> u64 {
        let answers =
            self.sites.iter().filter_map(|site| Some((&site.query, site.answer.as_ref().ok()?)));
        answers.flat_map(|(query, answer)| answer.rows(query)).map(|row| row[1]).sum()
    }
}

pub async fn take_census(fleet: &Fleet, pool: &Pool, sites: &[usize]) -> Result<Census> {
    let ask = |site| async move {
        let query = Query {
            scope: Scope { site: Some(site), ..Scope::default() },
            keys: vec![Key::Sensor],
            measures: vec![Measure::Count, Measure::Sum, Measure::Min, Measure::Max],
            ..Query::default()
        };
        let due = clock::now();
        let reply = pool.ask(&query.sql(fleet, due)).await?;
        let span = Span { sent: due, done: clock::now() };
        let answer = Answer::parse(fleet, &query, reply.rows());
        anyhow::Ok(Exchange { query, due, span, answer })
    };
    let sites = stream::iter(sites.iter().copied()).map(ask).buffered(TABLE_QUERIES_IN_FLIGHT);
    let sites = sites.try_collect().await?;
    let count = pool.ask("SELECT count(*) FROM readings").await?;
    let rows =
        count.scalar().and_then(|rows| rows.parse().ok()).context("count(*) gave no number")?;
    Ok(Census { sites, rows })
}

/// Returns what is wrong.
pub fn check_census(fleet: &Fleet, ledger: &Ledger, census: &Census) -> Vec<String> {
    let mut wrong = on_all_cores(vec![census.sites.iter().collect()], Micros::MAX, |site| {
        complaint(&check(fleet, ledger, site), site.span, &site.query.sql(fleet, site.due))
    });
    let of_sites = census.rows_of_sites();
    if census.sites.len() == fleet.sites.len() && of_sites != census.rows {
        wrong.push(format!("the table has {} rows, and its sites have {of_sites}", census.rows));
    }
    wrong
}

fn complaint(verdict: &Verdict, span: Span, sql: &str) -> Option<String> {
    let Verdict::Wrong(why) = verdict else { return None };
    Some(format!("{why}; sent at {}: {sql}", clock::iso(span.sent)))
}

/// Takes items until the deadline, each from the queue that has had the least time. Returns what
/// `look` finds.
fn on_all_cores<T: Sync>(
    queues: Vec<Vec<&T>>,
    deadline: Micros,
    look: impl Fn(&T) -> Option<String> + Sync,
) -> Vec<String> {
    let queues = Mutex::new(queues.into_iter().map(|items| (0, items)).collect::<Vec<_>>());
    let take = || {
        let mut queues = queues.lock();
        let waiting = queues.iter_mut().enumerate().filter(|(_, (_, items))| !items.is_empty());
        let (queue, (spent, items)) = waiting.min_by_key(|(_, (spent, _))| *spent)?;
        *spent += DEPOSIT;
        Some((queue, items.pop()?))
    };
    let work = || {
        let mut found = vec![];
        while let begun = clock::now()
            && begun < deadline
            && let Some((queue, item)) = take()
        {
            found.extend(look(item));
            queues.lock()[queue].0 += clock::now() - begun - DEPOSIT;
        }
        found
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("the checker failed")).collect()
    })
}
