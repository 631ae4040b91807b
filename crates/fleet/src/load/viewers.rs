//! The dashboards, refreshing, in an open loop.
//!
//! A refresh starts when it is due, whether or not earlier ones have been answered, and each panel
//! is timed from then. So a stall counts against every panel that it delays, as it would for the
//! people watching, and waiting for a connection counts too.
//!
//! Dashboards are dealt to a few *lanes*, each a thread with connections of its own. A panel never
//! leaves its lane, which spares it the waking of other threads: that would cost more than the rest.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};

use anyhow::Result;
use futures::future::join_all;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, oneshot};
use tokio_util::task::TaskTracker;

use super::{Evidence, Outcomes, Period, Subject, Timed};
use crate::chance::Chance;
use crate::check::{Answer, Cells, Exchange, MixedSample, Sample, Table};
use crate::client::{Cluster, Pool, Request};
use crate::clock::{self, Micros};
use crate::data::Fleet;
use crate::traffic::mixed::{self, Mixer};
use crate::traffic::varied::{Grammar, Panel};
use crate::traffic::{Dashboard, Protocol, Query, REFRESH};

/// One for each so many cores of the driver's machine.
const CORES_PER_LANE: usize = 8;

/// Refreshes that may be under way in one lane. The panels of any more are missed at once.
const MOST_REFRESHING: usize = 5_000;

/// How many connections a dashboard server has open to a database at most.
const POOL_CONNECTIONS: usize = 100;

pub struct Viewers {
    fleet: Arc<Fleet>,
    grammar: Option<Arc<Grammar>>,
    mixer: Option<Arc<Mixer>>,
    /// Each is a limit on the connections that its dashboards use at once, whatever their lanes.
    pools: Arc<[Semaphore]>,
    lanes: Arc<[Lane]>,
}

struct Lane {
    runtime: Handle,
    pool: Pool,
    room: Semaphore,
    /// The thread ends when this is dropped.
    _running: oneshot::Sender<()>,
}

/// The dashboards of one stage.
struct Audience {
    grammar: Option<Arc<Grammar>>,
    mixer: Option<Arc<Mixer>>,
    pools: Arc<[Semaphore]>,
    fleet: Arc<Fleet>,
    lanes: Arc<[Lane]>,
    dashboards: Arc<[Dashboard]>,
    outcomes: Arc<Outcomes>,
    share_kept: f64,
    /// Where answers are read for the checker, so that no lane's clock waits for that.
    readers: Handle,
    tasks: TaskTracker,
}

#[derive(Clone, Copy)]
enum Shown<'a> {
    Fixed(&'a Query),
    Varied(&'a Panel),
    Mixed(&'a mixed::Query),
}

impl Viewers {
    pub fn new(
        fleet: Arc<Fleet>,
        cluster: &Arc<Cluster>,
        connections: usize,
        settings: &[String],
    ) -> Result<Self> {
        let lanes = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_LANE);
        let lane = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (_running, stopped) = oneshot::channel();
            let pool = Pool::new(cluster.clone(), connections.div_ceil(lanes));
            let (pool, room) = (pool.with_settings(settings), Semaphore::new(MOST_REFRESHING));
            let lane = Lane { runtime: runtime.handle().clone(), pool, room, _running };
            spawn_punctual("lane", move || drop(runtime.block_on(stopped)))?;
            Ok(lane)
        };
        let lanes = (0..lanes).map(lane).collect::<Result<_>>()?;
        Ok(Self { fleet, grammar: None, mixer: None, pools: Arc::default(), lanes })
    }

    /// The same, with any grammars that draw the dashboards' pages, and any pools that they share.
    pub fn with_pages(
        self,
        grammar: Option<Arc<Grammar>>,
        mixer: Option<Arc<Mixer>>,
        pools: Option<usize>,
    ) -> Self {
        let pools = (0..pools.unwrap_or(0)).map(|_| Semaphore::new(POOL_CONNECTIONS)).collect();
        Self { grammar, mixer, pools, ..self }
    }

    /// Makes every refresh that is due in the period, and returns once all have ended. About this
    /// share of the answers are kept.
    pub async fn watch(
        &self,
        dashboards: Arc<[Dashboard]>,
        period: Arc<Period>,
        outcomes: Arc<Outcomes>,
        share_kept: f64,
    ) -> Result<()> {
        let (fleet, lanes, tasks) = (self.fleet.clone(), self.lanes.clone(), TaskTracker::new());
        let readers = Handle::current();
        let (grammar, pools) = (self.grammar.clone(), self.pools.clone());
        let audience = Audience {
            grammar,
            mixer: self.mixer.clone(),
            pools,
            fleet,
            lanes,
            dashboards,
            outcomes,
            share_kept,
            readers,
            tasks,
        };
        let audience = Arc::new(audience);
        let tasks = audience.tasks.clone();
        // The runtime's timers are good to a millisecond, which would be added to every panel.
        let (_running, stopped) = mpsc::channel::<()>();
        let pace = move || {
            for (due, index) in schedule(&audience.dashboards, period.start) {
                if due >= period.end()
                    || stopped.recv_timeout(clock::until(due)) != Err(RecvTimeoutError::Timeout)
                    || due >= period.end()
                {
                    break;
                }
                let refresh = audience.clone().refresh(index, due);
                audience.tasks.spawn_on(refresh, &audience.lane(index).0.runtime);
            }
        };
        spawn_punctual("pacer", pace)?.await?;
        tasks.close();
        tasks.wait().await;
        Ok(())
    }
}

/// Runs a job on a thread of its own, ahead of others where that is allowed. On a host that the
/// driver shares with busy nodes, its wait for a core would count against them.
fn spawn_punctual(
    name: &str,
    job: impl FnOnce() + Send + 'static,
) -> Result<oneshot::Receiver<()>> {
    let (done, awaited) = oneshot::channel();
    std::thread::Builder::new().name(name.to_owned()).spawn(|| {
        // Only Linux has a priority for each thread.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(-10);
        }
        job();
        done.send(())
    })?;
    Ok(awaited)
}

/// When each dashboard is due, from `start` on. Phases are counted from 1970, so a dashboard keeps
/// its rhythm from one stage to the next.
fn schedule(dashboards: &[Dashboard], start: Micros) -> impl Iterator<Item = (Micros, usize)> {
    let round = move |from: Micros| {
        dashboards.iter().enumerate().map(move |(index, dashboard)| (from + dashboard.phase, index))
    };
    let rounds = (start - start % REFRESH..).step_by(REFRESH as usize);
    rounds.take_while(|_| !dashboards.is_empty()).flat_map(round).skip_while(move |d| d.0 < start)
}

impl Audience {
    /// A dashboard's lane, and which of that lane's clients it is.
    fn lane(&self, index: usize) -> (&Lane, usize) {
        let number = self.dashboards[index].number;
        (&self.lanes[number % self.lanes.len()], number / self.lanes.len())
    }

    async fn refresh(self: Arc<Self>, index: usize, due: Micros) {
        let dashboard @ Dashboard { panels, number, .. } = &self.dashboards[index];
        let mut page =
            self.grammar.as_ref().map_or(vec![], |grammar| grammar.panels_of(dashboard, due));
        let mixed = self.mixer.as_ref().map_or(vec![], |mixer| mixer.replace(*number, &mut page));
        let fixed = panels.iter().map(|(class, query)| (*class, Shown::Fixed(query)));
        let panels = fixed.chain(page.iter().map(|panel| (panel.class, Shown::Varied(panel))));
        let panels = (panels.map(|(class, panel)| (Subject::Panel(class), panel)))
            .chain(mixed.iter().map(|query| (Subject::Mixed(query.category), Shown::Mixed(query))));
        let slowest = match self.lane(index).0.room.try_acquire() {
            Ok(_room) => {
                let waits = join_all(panels.map(|panel| self.show(index, panel, due)));
                waits.await.into_iter().max().unwrap_or_default()
            }
            Err(_) => {
                for (subject, _) in panels {
                    let panel = Timed::dropped(subject, due);
                    self.outcomes.record(panel, Some("too many were waiting in the driver"));
                }
                self.outcomes.timeout
            }
        };
        self.outcomes.dashboards.lock().push(slowest);
    }

    /// Returns its wait.
    async fn show(
        self: &Arc<Self>,
        index: usize,
        (subject, panel): (Subject, Shown<'_>),
        due: Micros,
    ) -> Micros {
        let Dashboard { number, protocol, .. } = self.dashboards[index];
        let (sql, times) = match (protocol, panel) {
            (Protocol::Simple, Shown::Fixed(query)) => (query.sql(&self.fleet, due), vec![]),
            (Protocol::Simple, Shown::Varied(panel)) => (panel.sql(&self.fleet, due), vec![]),
            (Protocol::Simple, Shown::Mixed(query)) => (query.sql(&self.fleet, due), vec![]),
            (Protocol::Extended, Shown::Mixed(query)) => query.statement(&self.fleet, due),
            (Protocol::Extended, Shown::Fixed(query)) => query.statement(&self.fleet, due),
            (Protocol::Extended, Shown::Varied(panel)) => panel.statement(&self.fleet, due),
        };
        let request = match protocol {
            Protocol::Simple => Request::Simple(&sql),
            Protocol::Extended => Request::Extended(&sql, &times),
        };
        let (lane, client) = self.lane(index);
        let shared = number.checked_rem(self.pools.len()).map(|pool| &self.pools[pool]);
        let asking = self.outcomes.ask((&lane.pool, client), shared, subject, request, due);
        let (timed, reply) = asking.await;
        if let Some(reply) = reply
            && Chance::new(index as u64).unit(due) < self.share_kept
        {
            let span = timed.span();
            match panel {
                Shown::Fixed(query) => {
                    let query = query.clone();
                    self.keep(subject, move |fleet| {
                        let answer = Answer::parse(fleet, &query, reply.rows());
                        Evidence::Panel(Exchange { query, due, span, answer })
                    });
                }
                Shown::Varied(panel) if panel.is_sampled => {
                    let panel = panel.clone();
                    self.keep(subject, move |fleet| {
                        let answer = Table::parse(fleet, &panel, reply.rows());
                        Evidence::Varied(Sample { panel, due, span, answer })
                    });
                }
                Shown::Mixed(query) if query.is_sampled => {
                    let query = query.clone();
                    self.keep(subject, move |_| {
                        Evidence::Mixed(MixedSample {
                            query,
                            due,
                            span,
                            answer: Cells::new(reply.rows()),
                        })
                    });
                }
                Shown::Varied(_) | Shown::Mixed(_) => {}
            }
        }
        self.outcomes.wait(&timed)
    }

    fn keep(
        self: &Arc<Self>,
        subject: Subject,
        read: impl FnOnce(&Fleet) -> Evidence + Send + 'static,
    ) {
        let audience = self.clone();
        let keeping = async move { audience.outcomes.keep(subject, read(&audience.fleet)) };
        self.tasks.spawn_on(keeping, &self.readers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::traffic::dashboards;

    #[test]
    fn two_stages_in_a_row_refresh_as_one_long_stage_would() {
        let dashboards = dashboards(&Fleet::new(1, 10, 2).unwrap(), 1, 30.0);
        let stage = |from: i64, to: i64| {
            let refreshes = schedule(&dashboards, from * SECOND);
            refreshes.take_while(|&(due, _)| due < to * SECOND).collect::<Vec<_>>()
        };
        assert_eq!(stage(1_003, 1_033).len(), 150);
        assert_eq!([stage(1_003, 1_017), stage(1_017, 1_033)].concat(), stage(1_003, 1_033));
        assert_eq!(schedule(&[], 0).next(), None);
    }
}
