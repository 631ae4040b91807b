//! The dashboards, refreshing, in an open loop.
//!
//! A refresh starts when it is due, whether or not earlier ones have been answered, and each panel
//! is timed from then. So a stall counts against every panel that it delays, as it would for the
//! people watching, and waiting for a connection counts too.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::chance::Chance;
use crate::check::{Answer, Exchange};
use crate::client::Pool;
use crate::clock::{self, Micros};
use crate::data::Fleet;
use crate::traffic::{Class, Dashboard, Query, REFRESH};

/// About the most answers that are kept for the checker: some 400 MB.
const MOST_ANSWERS_KEPT: f64 = 60_000.0;

pub struct Viewers {
    pub fleet: Arc<Fleet>,
    pub pool: Pool,
    pub dashboards: Vec<Dashboard>,
    pub timeout: Duration,
}

/// When a run's load starts, when it starts to count, and when it ends.
#[derive(Clone, Copy)]
pub struct Phases {
    pub warm_up: Micros,
    pub measure: Micros,
    pub end: Micros,
}

/// One refresh of one dashboard.
pub struct Refresh {
    pub due: Micros,
    pub panels: Vec<Panel>,
}

pub struct Panel {
    pub class: Class,
    /// How late the driver itself was in starting it.
    pub lag: Micros,
    /// From when it was due. A miss counts as the whole time-out, however soon it failed.
    pub wait: Micros,
    /// Why there is no answer.
    pub miss: Option<String>,
    /// The answer, if it is among those kept.
    pub exchange: Option<Exchange>,
}

impl Viewers {
    /// Returns the refreshes that were due in the measured phase, once all have ended.
    pub async fn run(self, phases: Phases) -> Result<Vec<Refresh>> {
        let viewers = Arc::new(self);
        let runtime = Handle::current();
        // The runtime's timers are good to a millisecond, which would be added to every panel.
        let (_running, stopped) = std::sync::mpsc::channel::<()>();
        let pace = move || {
            let mut started = vec![];
            for (due, dashboard) in viewers.schedule(phases) {
                let woken = stopped.recv_timeout(clock::until(due));
                if woken == Err(std::sync::mpsc::RecvTimeoutError::Disconnected) {
                    break;
                }
                let panels = viewers.start(&runtime, dashboard, due, phases);
                started.extend((due >= phases.measure).then_some((due, panels)));
            }
            started
        };
        let mut refreshes = vec![];
        for (due, panels) in spawn_blocking(pace).await? {
            refreshes.push(Refresh { due, panels: futures::future::try_join_all(panels).await? });
        }
        Ok(refreshes)
    }

    fn schedule(&self, phases: Phases) -> impl Iterator<Item = (Micros, usize)> {
        let period = move |start: Micros| {
            self.dashboards.iter().enumerate().map(move |(index, d)| (start + d.phase, index))
        };
        let periods = (phases.warm_up..phases.end).step_by(REFRESH as usize);
        periods.flat_map(period).take_while(move |&(due, _)| due < phases.end)
    }

    fn start(
        self: &Arc<Self>,
        runtime: &Handle,
        dashboard: usize,
        due: Micros,
        phases: Phases,
    ) -> Vec<JoinHandle<Panel>> {
        let panels = self.dashboards[dashboard].panels.len();
        let periods = (phases.end - phases.measure) as f64 / REFRESH as f64;
        let share_kept = MOST_ANSWERS_KEPT / (periods * (self.dashboards.len() * panels) as f64);
        let keep = due >= phases.measure && Chance::new(dashboard as u64).unit(due) < share_kept;
        let start = |panel: usize| {
            let viewers = self.clone();
            runtime.spawn(async move {
                let (class, query) = &viewers.dashboards[dashboard].panels[panel];
                viewers.show(dashboard, *class, query, due, keep).await
            })
        };
        (0..panels).map(start).collect()
    }

    async fn show(
        &self,
        client: usize,
        class: Class,
        query: &Query,
        due: Micros,
        keep: bool,
    ) -> Panel {
        let sql = query.sql(&self.fleet, due);
        let lag = clock::now() - due;
        let timeout = clock::micros(self.timeout);
        let reply =
            tokio::time::timeout(clock::until(due + timeout), self.pool.query(client, &sql));
        let missed = |why| Panel { class, lag, wait: timeout, miss: Some(why), exchange: None };
        let reply = match reply.await {
            Ok(Ok(reply)) => reply,
            Ok(Err(error)) => {
                return missed(match error.as_db_error() {
                    Some(error) => format!("{}: {}", error.code().code(), error.message()),
                    None => error.to_string(),
                });
            }
            Err(_) => return missed("timed out".to_owned()),
        };
        let exchange = keep.then(|| {
            let answer = Answer::parse(&self.fleet, query, reply.rows());
            Exchange { query: query.clone(), due, span: reply.span, answer }
        });
        Panel { class, lag, wait: reply.span.done - due, miss: None, exchange }
    }
}
