//! The clients of `--changes`. Each keeps to one node, and sends its [scripts](crate::changes) between looks at
//! anybody's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Connection, PIN_LIFE, Workload};
use crate::changes::{Look, Looked, Sent, Step, Table};
use crate::history::{Call, Event, Failure, Form, Outcome, Question, Snapshot};
use crate::lanes::LAYOUTS;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const STEPS_IN_SCRIPT: u32 = 24;
const MAX_COLUMNS: u32 = 40;

/// What the clients share.
struct Shared {
    workload: Arc<Workload>,
    table: Table,
    scripts: AtomicU32,
    /// How many columns are known to have been added.
    columns: AtomicU32,
    /// The stamps of earlier looks, with their scripts.
    pins: Mutex<Vec<(Instant, i64, u32)>>,
}

struct Changer {
    shared: Arc<Shared>,
    node: usize,
    rng: SmallRng,
    connection: Option<Connection>,
}

impl Workload {
    /// Creates their table, and starts one on each node. When the workload stops, each reads its scripts back.
    pub async fn start_changers(
        self: &Arc<Self>,
        clients: &mut JoinSet<Result<()>>,
        patience: Duration,
    ) -> Result<()> {
        let table = Table::new(chrono::Utc::now());
        let create =
            async { Connection::open(&self.url(1), patience).await?.query(&table.create()).await };
        if let Err(failure) = create.await {
            bail!("cannot create the table of changes: {}", failure.message);
        }
        let (scripts, columns, pins) = Default::default();
        let shared = Arc::new(Shared { workload: self.clone(), table, scripts, columns, pins });
        for node in self.nodes() {
            let rng = SmallRng::seed_from_u64(!self.seed ^ node as u64);
            clients.spawn(
                Changer { shared: shared.clone(), node, rng, connection: None }.run(patience),
            );
        }
        Ok(())
    }
}

impl Changer {
    async fn run(mut self, patience: Duration) -> Result<()> {
        let (workload, mut own) = (self.shared.workload.clone(), Vec::new());
        while !workload.stopping() {
            own.push(self.shared.scripts.fetch_add(1, SeqCst));
            self.send_script(own[own.len() - 1]).await?;
        }
        for (script, layout) in own.into_iter().flat_map(|it| LAYOUTS.map(|layout| (it, layout))) {
            let (form, snapshot, layout) = (Form::Rows, Snapshot::Fresh, Some(layout.into()));
            let look = Look { script, form, snapshot, layout, column: None };
            let deadline = Instant::now() + patience;
            while !self.look(look.clone()).await? {
                if Instant::now() > deadline {
                    let detail = format!("node {} answers no {look:?}", self.node);
                    return workload
                        .recorder
                        .record(&Event::Stuck { at: workload.recorder.now(), detail });
                }
                sleep(super::RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    async fn send_script(&mut self, script: u32) -> Result<()> {
        let mut number = 0;
        while number < STEPS_IN_SCRIPT && !self.shared.workload.stopping() {
            let columns = self.shared.columns.load(SeqCst);
            if columns < MAX_COLUMNS
                && self.rng.random_ratio(1, 12)
                && self.send(Step::AddColumn(columns)).await? == Outcome::Saved
            {
                self.shared.columns.fetch_max(columns + 1, SeqCst);
            }
            let step =
                Step::choose(script, number, self.shared.columns.load(SeqCst), &mut self.rng);
            match self.send(step).await? {
                Outcome::Saved => number += 1,
                Outcome::Refused => {}
                Outcome::Unknown => break,
            }
            for _ in 0..3 {
                let look = self.choose_look(script);
                self.look(look).await?;
                sleep(Duration::from_millis(self.rng.random_range(0..100))).await;
            }
        }
        Ok(())
    }

    fn choose_look(&mut self, own: u32) -> Look {
        let (rng, scripts) = (&mut self.rng, self.shared.scripts.load(SeqCst));
        let mut look = Look {
            script: match rng.random_range(0..3) {
                0 => own,
                1 => scripts.saturating_sub(rng.random_range(1..6)),
                _ => rng.random_range(0..scripts),
            },
            form: if rng.random_ratio(1, 3) { Form::Rows } else { Form::Totals },
            snapshot: Snapshot::Fresh,
            layout: LAYOUTS.get(rng.random_range(0..5)).map(|&layout| layout.into()),
            column: self.shared.columns.load(SeqCst).checked_sub(rng.random_range(1..4)),
        };
        let mut pins = self.shared.pins.lock();
        pins.retain(|(taken, ..)| taken.elapsed() < PIN_LIFE);
        if let Some(&(_, stamp, script)) = pins.choose(rng).filter(|_| rng.random_ratio(1, 3)) {
            (look.script, look.snapshot, look.column) = (script, Snapshot::Pinned(stamp), None);
        }
        look
    }

    /// A step that could not be sent counts as refused, and is not recorded.
    async fn send(&mut self, step: Step) -> Result<Outcome> {
        let Some(mut connection) = self.connect().await else { return Ok(Outcome::Refused) };
        if connection.prepare_for(&Question::default()).await.is_err() {
            return Ok(Outcome::Refused);
        }
        let (sql, start) =
            (self.shared.table.statement(&step), self.shared.workload.recorder.now());
        let reply = connection.execute(&sql).await;
        let call = self.finish(connection, start, reply.as_ref().err().cloned());
        let outcome = call.outcome();
        self.shared.workload.recorder.record(&Event::Changed(Sent {
            step,
            rows: reply.unwrap_or(0),
            call,
        }))?;
        Ok(outcome)
    }

    /// Says whether it was answered.
    async fn look(&mut self, look: Look) -> Result<bool> {
        let Some(mut connection) = self.connect().await else { return Ok(false) };
        let shared = self.shared.clone();
        let question = Question {
            snapshot: look.snapshot,
            layout: look.layout.clone(),
            ..Question::default()
        };
        let prepared = connection.prepare_for(&question).await;
        let (sql, start) = (shared.table.select(&look), shared.workload.recorder.now());
        let reply = async { prepared.and(Ok(&connection))?.query(&sql).await }.await;
        let call = self.finish(connection, start, reply.as_ref().err().cloned());

        let mut looked =
            Looked { look, stamp: None, columns: None, sites: Default::default(), call };
        for row in reply.iter().flatten() {
            let row = Vec::from_iter((0..row.len()).map(|at| row.get(at)));
            if shared.table.absorb(&mut looked, &row).is_none() {
                bail!("the answer to {sql} has the row {row:?}");
            }
        }
        if let (Some(stamp), Snapshot::Fresh) = (looked.stamp, looked.look.snapshot) {
            shared.pins.lock().push((Instant::now(), stamp, looked.look.script));
        }
        shared.workload.recorder.record(&Event::Looked(looked))?;
        Ok(reply.is_ok())
    }

    async fn connect(&mut self) -> Option<Connection> {
        if self.connection.is_none() {
            self.connection =
                Connection::open(&self.shared.workload.url(self.node), CALL_TIMEOUT).await.ok();
        }
        self.connection.take()
    }

    /// Ends a call, and keeps its connection if the server had the last word.
    fn finish(&mut self, connection: Connection, start: u64, failure: Option<Failure>) -> Call {
        let end = self.shared.workload.recorder.now();
        if failure.as_ref().is_none_or(|failure| failure.code.is_some()) {
            self.connection = Some(connection);
        }
        Call { node: self.node, start, end, failure, ..Call::default() }
    }
}
