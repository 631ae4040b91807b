//! One client: it keeps to one node, makes one call at a time, and records each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::connection::Connection;
use super::{Workload, cells};
use crate::history::*;
use crate::lanes::{BUSY_WINDOWS, Cell, LAYOUTS, SITES, STATEMENTS_IN_LANE, WINDOWS};
use crate::lanes::{Lane, Scope, Statement};

/// Longer than any one fault, so that a frozen node still has someone to answer when it wakes.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_millis(30);
const CELLS_IN_LANE: usize = 4;
/// Makes a write larger than a packet, which is how the network tells it from stamps and pings.
const CORRECTED_ROWS: u32 = 250;

pub struct Client {
    workload: Arc<Workload>,
    id: usize,
    role: Role,
    node: usize,
    rng: SmallRng,
    connection: Option<(u64, Connection)>,
}

impl Client {
    pub fn new(workload: &Arc<Workload>, role: Role, node: usize) -> Self {
        let id = workload.clients.fetch_add(1, Ordering::Relaxed);
        let rng = SmallRng::seed_from_u64(workload.seed.rotate_left(32) ^ id as u64);
        Self { workload: workload.clone(), id, role, node, rng, connection: None }
    }

    /// Plays its role until the workload stops.
    pub async fn run(mut self) -> Result<()> {
        while !self.workload.stopping() {
            match self.role {
                Role::Reader | Role::Watcher => {
                    let question = self.choose_question();
                    self.read(question).await?;
                    self.rest().await;
                }
                Role::Corrector => self.correct_lane().await?,
                _ => self.write_lane().await?,
            }
        }
        Ok(())
    }

    async fn rest(&mut self) {
        let longest = match self.role {
            Role::Late => 5_000,
            Role::Bulk | Role::Corrector => 200,
            _ => 40,
        };
        sleep(Duration::from_millis(self.rng.random_range(0..longest))).await;
    }

    async fn write_lane(&mut self) -> Result<()> {
        let lane = self.workload.open_lane(self.id);
        let mut own: Vec<_> = match self.role {
            Role::Late => cells(BUSY_WINDOWS..WINDOWS),
            _ => cells(0..BUSY_WINDOWS),
        };
        own.shuffle(&mut self.rng);
        if self.role != Role::Late {
            own.truncate(CELLS_IN_LANE);
        }
        for number in 0..STATEMENTS_IN_LANE {
            let width = *[1, 1, 2, 3].choose(&mut self.rng).expect("not empty");
            let statement = Statement {
                lane,
                number,
                cells: own.choose_multiple(&mut self.rng, width).copied().collect(),
                ballast: if self.role == Role::Bulk { self.workload.ballast } else { 0 },
                spoiled: self.role != Role::Late && self.rng.random_ratio(1, 40),
            };
            if self.workload.stopping()
                || (self.write(&statement).await? == Outcome::Unknown
                    && !self.settle(&statement).await?)
            {
                break;
            }
            if self.role == Role::Writer && self.rng.random_ratio(1, 6) {
                let snapshot = if self.rng.random() { Snapshot::Fresh } else { Snapshot::Stale(5) };
                self.read_back(lane, statement.cells.first(), snapshot).await?;
            }
            self.rest().await;
        }
        Ok(())
    }

    /// Deals with an unknown outcome, and says whether the lane may go on.
    ///
    /// If the statement turns out to have landed, the lane goes on to correct it, and a retry still
    /// under way inside the cluster must not undo that. One that is sent again is a new write,
    /// which the first may yet follow, so that ends the lane.
    async fn settle(&mut self, statement: &Statement) -> Result<bool> {
        if self.rng.random_ratio(1, 3) {
            self.write(statement).await?;
            return Ok(false);
        }
        self.sees(statement).await
    }

    /// Sends statements in pairs: the second goes through the next node once the first shows there.
    /// If the first's own node has not heard that it landed, its retry comes after the correction.
    async fn correct_lane(&mut self) -> Result<()> {
        let lane = self.workload.open_lane(self.id);
        let (node, next_node) = (self.node, self.node % self.workload.nodes().len() + 1);
        let mut partner = Self::new(&self.workload, self.role, next_node);
        let own = cells(0..BUSY_WINDOWS);
        let own: Vec<_> = own.choose_multiple(&mut self.rng, CELLS_IN_LANE).copied().collect();
        for number in (0..STATEMENTS_IN_LANE).step_by(2) {
            // A write to two partitions shows only at its commit, whose request is small and so keeps its reply.
            let width = self.rng.random_range(1..=2);
            let cells = own.choose_multiple(&mut self.rng, width).copied().collect();
            let first = Statement { lane, number, cells, ballast: CORRECTED_ROWS, spoiled: false };
            let has_ended = AtomicBool::new(false);
            let write = async {
                let outcome = self.write(&first).await;
                has_ended.store(true, Ordering::Relaxed);
                outcome
            };
            let correct = async {
                let outcome = partner.correct(&first, &has_ended).await?;
                if outcome == Some(Outcome::Saved) && !has_ended.load(Ordering::Relaxed) {
                    *partner.workload.overtaken.lock().entry(node).or_default() += 1;
                }
                Ok(outcome)
            };
            let last = match tokio::try_join!(write, correct)? {
                (first, None) => first,
                (_, Some(correction)) => correction,
            };
            if last == Outcome::Unknown || self.workload.stopping() {
                break;
            }
            self.rest().await;
        }
        Ok(())
    }

    /// Sends the statement that follows `first`, if that shows by the time that it `has_ended`.
    async fn correct(
        &mut self,
        first: &Statement,
        has_ended: &AtomicBool,
    ) -> Result<Option<Outcome>> {
        loop {
            sleep(LOOK_EVERY).await;
            let is_last_look = has_ended.load(Ordering::Relaxed);
            if self.sees(first).await? {
                let correction = Statement { number: first.number + 1, ..first.clone() };
                return self.write(&correction).await.map(Some);
            } else if is_last_look {
                return Ok(None);
            }
        }
    }

    /// Whether a fresh read has all of the statement.
    async fn sees(&mut self, statement: &Statement) -> Result<bool> {
        let answer = self.read_back(statement.lane, None, Snapshot::Fresh).await?;
        let seen = answer.map(|answer| answer.seen).unwrap_or_default();
        let landed = |cell: &Cell| {
            seen.iter()
                .any(|(_, c, seen)| c == cell && seen.receipts[0] >> statement.number & 1 == 1)
        };
        Ok(statement.cells.iter().all(landed))
    }

    async fn read_back(
        &mut self,
        lane: Lane,
        only: Option<&Cell>,
        snapshot: Snapshot,
    ) -> Result<Option<Answer>> {
        let (site, window) = only.map(|&Cell(site, window)| (site, window)).unzip();
        let scope = Scope { lanes: vec![lane], site, window };
        self.read(Question { scope, snapshot, ..Question::default() }).await
    }

    fn choose_question(&mut self) -> Question {
        let rng = &mut self.rng;
        let mut question = Question::default();
        question.scope.lanes = self.workload.choose_lanes(rng);
        if self.role == Role::Watcher {
            return question;
        }
        question.form = if rng.random() { Form::Rows } else { Form::Totals };
        // A narrow read can be answered while other partitions, or their layouts, are away.
        question.scope.site = rng.random_ratio(1, 2).then(|| rng.random_range(0..SITES));
        question.scope.window = rng.random_ratio(1, 3).then(|| rng.random_range(0..BUSY_WINDOWS));
        question.layout = LAYOUTS.get(rng.random_range(0..5)).map(|&layout| layout.into());
        match rng.random_range(0..10) {
            0..2 => question.snapshot = Snapshot::Stale(rng.random_range(1..=5)),
            2..5 => {
                if let Some((stamp, scope)) = self.workload.choose_pin(rng) {
                    (question.snapshot, question.scope) = (Snapshot::Pinned(stamp), scope);
                }
            }
            _ => {}
        }
        question
    }

    /// A statement that could not be sent counts as refused, and is not recorded.
    pub async fn write(&mut self, statement: &Statement) -> Result<Outcome> {
        let vias = [Via::CopyText, Via::CopyCsv, Via::Insert, Via::Insert];
        let via = vias[self.rng.random_range(0..if statement.ballast > 0 { 2 } else { 4 })];
        let Some((id, mut connection)) = self.connect().await else { return Ok(Outcome::Refused) };
        if connection.prepare_for(&Question::default()).await.is_err() {
            return Ok(Outcome::Refused);
        }
        let Workload { table, recorder, calls, .. } = &*self.workload;
        let rows = table.rows(statement);
        let _under_way = calls.begin();
        let start = recorder.now();
        let failure = connection.write(&table.name, &rows, via).await.err();
        let call = self.finish((id, connection), start, failure);
        let write = Write { statement: statement.clone(), via, call };
        let outcome = write.outcome();
        self.workload.recorder.record(&Event::Write(write))?;
        Ok(outcome)
    }

    pub async fn read(&mut self, question: Question) -> Result<Option<Answer>> {
        let Some((id, mut connection)) = self.connect().await else { return Ok(None) };
        let workload = self.workload.clone();
        let prepared = connection.prepare_for(&question).await;
        let sql = workload.table.select(&question.scope, question.form);
        let _under_way = workload.calls.begin();
        let start = workload.recorder.now();
        let reply = async { prepared.and(Ok(&connection))?.query(&sql).await }.await;
        let call = self.finish((id, connection), start, reply.as_ref().err().cloned());

        let rows = reply.iter().flatten().map(|row| (0..row.len()).map(|i| row.get(i)).collect());
        let answer = workload.table.answer(rows);
        if let (Some(stamp), Snapshot::Fresh | Snapshot::Stale(_)) =
            (answer.stamp, question.snapshot)
        {
            workload.offer_pin(stamp, &question.scope, &mut self.rng);
        }
        workload.recorder.record(&Event::Read(Read { question, answer: answer.clone(), call }))?;
        Ok(reply.is_ok().then_some(answer))
    }

    async fn connect(&mut self) -> Option<(u64, Connection)> {
        if self.connection.is_some() {
            return self.connection.take();
        }
        let timeout = if self.role == Role::Auditor { AUDIT_TIMEOUT } else { CALL_TIMEOUT };
        let Ok(connection) = Connection::open(&self.workload.url(self.node), timeout).await else {
            sleep(RECONNECT_PAUSE).await;
            return None;
        };
        Some((self.workload.connections.fetch_add(1, Ordering::Relaxed), connection))
    }

    /// Ends a call, and keeps its connection if the server had the last word.
    fn finish(&mut self, used: (u64, Connection), start: Micros, failure: Option<Failure>) -> Call {
        let (end, connection) = (self.workload.recorder.now(), used.0);
        if failure.as_ref().is_none_or(|failure| failure.code.is_some()) {
            self.connection = Some(used);
        }
        Call { client: self.id, role: self.role, connection, node: self.node, start, end, failure }
    }
}
