//! The clients of `--derived`. Each keeps to one node, and [acts and looks](crate::derived) in turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Connection, PIN_LIFE, RETRY_PAUSE, Workload};
use crate::derived::{Act, Done, Sight, Subject, Tally, create};
use crate::history::{Call, Event, Failure, Micros, Question, SECOND, Snapshot};

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

struct Shared {
    workload: Arc<Workload>,
    schema: String,
    subjects: Vec<Subject>,
    serial: AtomicU64,
    /// For each node, after which restore its swapped tables were last seen to be whole.
    whole_after: Vec<AtomicU64>,
    /// The stamps of earlier looks at the buckets.
    pins: Mutex<Vec<(Instant, i64)>>,
}

struct Deriver {
    shared: Arc<Shared>,
    node: usize,
    connection: Option<Connection>,
    swaps: Swaps,
    /// The first restore since its tables were last seen to be whole.
    first_unseen: Option<Micros>,
}

/// Those that may have taken effect: after which restore each began, and when its call ended.
///
/// A commit of unknown outcome may land later, but its rows were saved before it was sent.
#[derive(Default)]
struct Swaps(Vec<(Micros, Micros)>);

impl Swaps {
    fn note(&mut self, after_restore: Micros, done: &Done) {
        if matches!(done.act, Act::Swap(..)) && done.may_have_landed() {
            self.0.push((after_restore, done.call.end));
        }
    }

    /// Whether the restores from the `first` to the `last` may lack the rows of one.
    fn were_at_risk(&self, first: Micros, last: Micros) -> bool {
        self.0.iter().any(|&(after_restore, end)| after_restore < last && first <= end)
    }
}

impl Workload {
    /// Creates their tables, and starts one on each node. When the workload stops, each looks at everything once more.
    pub async fn start_derivers(
        self: &Arc<Self>,
        clients: &mut JoinSet<Result<()>>,
        patience: Duration,
    ) -> Result<()> {
        let schema = format!("derived_{}", chrono::Utc::now().timestamp());
        let failed = |it: Failure| anyhow!("cannot create the derived tables: {}", it.message);
        let connection = Connection::open(&self.url(1), patience).await.map_err(failed)?;
        for statement in create(&schema, self.nodes()) {
            connection.query(&statement).await.map_err(failed)?;
        }
        let tallies = [Tally::Aggregated, Tally::Updated, Tally::Keyless].map(Subject::Tally);
        let others = self.nodes().flat_map(|node| [Subject::Swapped(node), Subject::Buckets]);
        let (subjects, pins) = (others.chain(tallies).collect(), Mutex::default());
        let whole_after = self.nodes().map(|_| 0.into()).collect();
        let shared = Arc::new(Shared {
            workload: self.clone(),
            schema,
            subjects,
            serial: 1.into(),
            whole_after,
            pins,
        });
        for node in self.nodes() {
            let rng = SmallRng::seed_from_u64(self.seed ^ (node as u64) << 32);
            clients.spawn(
                Deriver {
                    shared: shared.clone(),
                    node,
                    connection: None,
                    swaps: Swaps::default(),
                    first_unseen: None,
                }
                .run(rng, patience),
            );
        }
        Ok(())
    }
}

impl Shared {
    /// The time of the last restore, unless a node's swapped tables have been seen to be whole since.
    fn unseen_restore(&self, node: usize) -> Option<u64> {
        let restores = self.workload.restored_to.load(Relaxed);
        (self.whole_after[node - 1].load(Relaxed) < restores).then_some(restores)
    }
}

impl Deriver {
    async fn run(mut self, mut rng: SmallRng, patience: Duration) -> Result<()> {
        let Shared { workload, subjects, serial, pins, .. } = &*self.shared.clone();
        let recorder = &workload.recorder;
        while !workload.stopping() {
            let serial = serial.fetch_add(1, Relaxed);
            let act = Act::choose(self.node, (recorder.now() / SECOND) as u32, serial, &mut rng);
            self.act(act, &act.sql(serial, &mut rng)).await?;
            self.mend(&rng).await?;
            pins.lock().retain(|(taken, _)| taken.elapsed() < PIN_LIFE);
            let pin = pins.lock().choose(&mut rng).map(|it| Snapshot::Pinned(it.1));
            if let Some(pin) = pin.filter(|_| rng.random_ratio(1, 4)) {
                self.look(Subject::Buckets, pin).await?;
            }
            self.look(*subjects.choose(&mut rng).expect("there are some"), Snapshot::Fresh).await?;
            sleep(Duration::from_millis(rng.random_range(0..100))).await;
        }
        for &subject in subjects {
            let deadline = Instant::now() + patience;
            while !self.look(subject, Snapshot::Fresh).await? {
                if Instant::now() > deadline {
                    let detail = format!("node {} answers no look at {subject:?}", self.node);
                    return recorder.record(&Event::Stuck { at: recorder.now(), detail });
                }
                self.mend(&rng).await?;
                sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    async fn act(&mut self, act: Act, sql: &str) -> Result<()> {
        let Some((connection, start)) = self.begin(Snapshot::Fresh).await else { return Ok(()) };
        let after_restore = self.shared.workload.restored_to.load(Relaxed);
        let reply = connection.execute(sql).await;
        let call = self.end(connection, start, reply.as_ref().err());
        let done = Done { act, rows: reply.unwrap_or(0), call };
        self.swaps.note(after_restore, &done);
        self.shared.workload.recorder.record(&Event::Did(done))
    }

    /// Does what an operator does after a restore, before readers are let back: makes its tables anew if `status` says that they lack rows.
    async fn mend(&mut self, rng: &SmallRng) -> Result<()> {
        let (shared, node) = (self.shared.clone(), self.node);
        let Some(restore) = shared.unseen_restore(node) else { return Ok(()) };
        let was_at_risk =
            self.swaps.were_at_risk(*self.first_unseen.get_or_insert(restore), restore);
        let Some((connection, start)) = self.begin(Snapshot::Fresh).await else { return Ok(()) };
        let reply = incomplete_tables(&connection, node).await;
        let at = self.end(connection, start, reply.as_ref().err()).end;
        let (Ok(tables), true) = (reply, shared.unseen_restore(node) == Some(restore)) else {
            return Ok(());
        };
        if tables.is_empty() {
            shared.whole_after[node - 1].store(restore, Relaxed);
            self.first_unseen = None;
            return Ok(());
        }
        for (table, answers) in tables.into_iter().filter(|it| it.1 || !was_at_risk) {
            let but = if answers { "answers" } else { "is older than all the copies" };
            let detail = format!("`status` says that {table} lacks rows, but it {but}");
            shared.workload.recorder.record(&Event::Stuck { at, detail })?;
        }
        let serial = shared.serial.fetch_add(1, Relaxed);
        let act = Act::Swap(node, serial);
        println!("making the swapped tables of node {node} anew");
        self.act(act, &act.sql(serial, &mut rng.clone())).await
    }

    /// Says whether it was answered.
    async fn look(&mut self, subject: Subject, snapshot: Snapshot) -> Result<bool> {
        let Some((connection, start)) = self.begin(snapshot).await else { return Ok(false) };
        if matches!(subject, Subject::Swapped(node) if self.shared.unseen_restore(node).is_some()) {
            self.connection = Some(connection);
            return Ok(false);
        }
        let reply = connection.query(&subject.sql()).await;
        let call = self.end(connection, start, reply.as_ref().err());
        let rows = reply.iter().flatten().map(|row| (0..row.len()).map(|at| row.get(at)).collect());
        let rows = Vec::from_iter(rows);
        let sight = Sight::of(subject, snapshot, &rows, call)
            .with_context(|| format!("{subject:?} is {rows:?}"))?;
        if let (Some(stamp), Subject::Buckets, Snapshot::Fresh) = (sight.stamp, subject, snapshot) {
            self.shared.pins.lock().push((Instant::now(), stamp));
        }
        self.shared.workload.recorder.record(&Event::Saw(sight)).map(|()| reply.is_ok())
    }

    /// Begins a call, unless nothing can be sent.
    async fn begin(&mut self, snapshot: Snapshot) -> Option<(Connection, u64)> {
        let Shared { workload, schema, .. } = &*self.shared;
        if self.connection.is_none() {
            let connection = Connection::open(&workload.url(self.node), CALL_TIMEOUT).await.ok()?;
            connection.query(&format!("SET search_path = {schema}")).await.ok()?;
            self.connection = Some(connection);
        }
        let mut connection = self.connection.take()?;
        connection.prepare_for(&Question { snapshot, ..Question::default() }).await.ok()?;
        Some((connection, workload.recorder.now()))
    }

    fn end(&mut self, connection: Connection, start: u64, failure: Option<&Failure>) -> Call {
        self.connection = failure.is_none_or(|it| it.code.is_some()).then_some(connection);
        let (end, failure) = (self.shared.workload.recorder.now(), failure.cloned());
        Call { node: self.node, start, end, failure, ..Call::default() }
    }
}

/// Those of a node's swapped tables that `status` warns of, and whether each answers a query all the same.
async fn incomplete_tables(
    connection: &Connection,
    node: usize,
) -> Result<Vec<(String, bool)>, Failure> {
    // The `system` tables answer before the node has the restored catalog.
    connection.query("SELECT trefoil_snapshot()").await?;
    let mut found = Vec::new();
    for table in ["table", "copy"].map(|it| format!("{it}_{node}")) {
        let warnings = format!(
            "SELECT 1 FROM system.problems WHERE kind = 'table_incomplete' AND message ~ '{table}\"'"
        );
        if connection.query(&warnings).await?.is_empty() {
            continue;
        }
        let answers = match connection.query(&format!("TABLE {table}")).await {
            Err(failure) if failure.code.as_deref() == Some("55000") => false,
            reply => reply.map(|_| true)?,
        };
        // A swap whose outcome was unknown may have landed meanwhile.
        if !connection.query(&warnings).await?.is_empty() {
            found.push((table, answers));
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_swap_between_the_first_copy_and_the_restore_may_lack_rows() {
        let copied = 10;
        for (case, after_restore, end, failure, is_at_risk) in [
            ("saved before", 0, 9, None, false),
            ("saved between", 0, 11, None, true),
            ("unknown before", 0, 9, Some("40003"), false),
            ("unknown between", 0, 11, Some("40003"), true),
            ("unknown afterwards", copied, 20, Some("40003"), false),
            ("refused between", 0, 11, Some("57P03"), false),
            ("in conflict between", 0, 11, Some("40001"), false),
        ] {
            let failure = failure.map(|it| Failure { code: Some(it.into()), message: case.into() });
            let (call, mut swaps) = (Call { end, failure, ..Call::default() }, Swaps::default());
            swaps.note(after_restore, &Done { act: Act::Swap(1, 7), rows: 0, call });
            assert_eq!(swaps.were_at_risk(copied, copied), is_at_risk, "{case}");
        }
    }
}
