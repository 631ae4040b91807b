//! The analysts, asking, in an open loop like the dashboards'.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio_util::task::TaskTracker;

use super::{Evidence, Outcomes, Period, Subject};
use crate::chance::Chance;
use crate::check::{Cells, Inquiry, MixedSample};
use crate::client::{Pool, Request};
use crate::clock::Micros;
use crate::data::Fleet;
use crate::traffic::Analysts;
use crate::traffic::mixed::Mixer;

/// Who asks, and of what.
pub struct Desk {
    pub fleet: Arc<Fleet>,
    pub seed: u64,
    /// Draws the mixed panels and studies, if there are to be any.
    pub mixer: Option<Arc<Mixer>>,
    /// Where history begins.
    pub since: Micros,
    /// The number of the next study, so that no stage repeats another's.
    pub asked: AtomicUsize,
}

/// Asks every study that is due in the period, and returns once all have ended. About this share of
/// the answers are kept. Those under way are bounded by the rate and the time-out.
pub async fn ask_studies(
    (desk, pool): (&Desk, &Arc<Pool>),
    rate: f64,
    period: &Period,
    outcomes: &Arc<Outcomes>,
    share_kept: f64,
) {
    let (analysts, tasks) = (Analysts::new(&desk.fleet, desk.seed), TaskTracker::new());
    let mut due = period.start;
    while rate > 0.0 && period.reaches(due).await {
        let number = desk.asked.fetch_add(1, Ordering::Relaxed);
        let mixed = desk.mixer.as_ref().map_or(Err(number), |it| it.study(number, desk.since..due));
        let study = mixed.map_err(|number| analysts.study(number, desk.since..due));
        let (fleet, pool, outcomes) = (desk.fleet.clone(), pool.clone(), outcomes.clone());
        tasks.spawn(async move {
            let (subject, sql) = match &study {
                Ok(query) => (Subject::Mixed(query.category), query.sql(&fleet, due)),
                Err(usual) => (Subject::Study(usual.kind()), usual.sql(&fleet)),
            };
            let request = Request::Simple(&sql);
            let (timed, reply) = outcomes.ask((&pool, number), None, subject, request, due).await;
            if let Some(reply) = reply.filter(|_| Chance::new(0).unit(due) < share_kept) {
                let (span, rows) = (timed.span(), reply.rows());
                let evidence = match study {
                    Ok(query) => {
                        Evidence::Mixed(MixedSample { query, due, span, answer: Cells::new(rows) })
                    }
                    Err(usual) => Evidence::Study(Inquiry::new(&fleet, usual, span, rows)),
                };
                outcomes.keep(subject, evidence);
            }
        });
        due = due.saturating_add(analysts.gap(number, rate));
    }
    tasks.close();
    tasks.wait().await;
}
