//! An aggregate's *shares* in the replicas of one node, as one piece of work.
//!
//! The first few are planned on the spot, and their price speaks for the rest. Then a few *lanes* each plan and
//! run one share after another. So a share is planned and read on one processor, only a lane's worth of cells
//! is held at a time, and a request wakes threads for each lane and not for each share. More lanes join if the
//! price turns out too low. A share that is more than one thread's part of the whole is divided among several.
//!
//! A long window has hundreds of dormant replicas. Those that it takes in whole have their totals remembered. Any
//! other may have to read files even to be planned, and then holds a dictionary, for which it takes a loan.
//!
//! A plan with many cells needs [room](Cells) for them.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;
use trefoil_model::{Cost, Error, PartitionId, Result};
use trefoil_router::{SMALL, price};
use trefoil_store::{Aggregate, Aggregation, Cache, Totals, View, Whole};

use super::aggregations::{Job, SingleFlight};
use super::cells::Cells;
use super::loans::Loans;
use super::read_ahead::ReadAhead;
use crate::messages::{Failure, Scan};
use crate::scheduler::{Request, TURN};

const PLANNED_AT_ONCE: usize = 2;
/// Shares that wait for the disk need no thread, so this many lanes wait together.
const WAITING_AT_ONCE: usize = 4;

/// What is asked of each replica, and the means to answer it.
pub(super) struct Question {
    pub scan: Arc<Scan>,
    pub aggregate: Aggregate,
    pub cache: Option<Cache>,
    pub loans: Arc<Loans>,
    pub single_flight: Arc<SingleFlight>,
    pub memory: Arc<MemoryReservation>,
    pub request: Arc<Request>,
    pub cells: Cells,
}

enum Share {
    Planned(Box<Aggregation>),
    /// It has been priced, and must wait for so much room for cells.
    Large(View, usize),
    /// Planning it will be quick.
    AtHand(View),
    PutOff(View, Option<Whole>),
}

/// Some totals, and the blocks that were read for them.
type Done = (Totals, u64);

/// The shares that no lane has taken yet.
type Waiting = Mutex<Vec<(PartitionId, Share)>>;

pub(super) fn blame(partition: PartitionId) -> impl Fn(Error) -> Failure {
    move |error| Failure { partitions: vec![partition], ..error.into() }
}

impl Question {
    /// The totals of some replicas together.
    pub async fn answer(mut self, views: Vec<(PartitionId, View)>) -> Result<Done, Failure> {
        self.cells.lanes = views.len().min(self.request.most_threads());
        let (Scan { stamp, filter, .. }, cache) = (&*self.scan, self.cache.as_ref());
        let (mut waiting, mut done) = (Vec::with_capacity(views.len()), Vec::new());
        let (mut cost, [mut planned, mut at_hand, mut put_off, mut on_disk]) =
            (Cost::default(), [0; 4]);
        for (partition, view) in views {
            let whole = cache.and_then(|_| view.whole(*stamp, filter, &self.aggregate));
            if let Some(totals) = cache.zip(whole.as_ref()).and_then(|(cache, it)| cache.recall(it))
            {
                done.push((self.of_whole(&view, totals), 0));
                continue;
            }
            let mut ahead = ReadAhead::new(view.has_buffered_rows());
            on_disk += usize::from(ahead.is_on());
            let share = if whole.is_some() || !view.is_at_hand() {
                Share::PutOff(view, whole)
            } else if planned == PLANNED_AT_ONCE && !view.is_dormant() {
                Share::AtHand(view)
            } else if let Some(aggregation) =
                ahead.plan_at_once(|| self.plan(partition, &view, false))
            {
                let aggregation = aggregation.map_err(blame(partition))?;
                (planned, cost) = (planned + 1, cost + aggregation.cost());
                match self.cells.lack_for(aggregation.bytes()) {
                    None => Share::Planned(aggregation.into()),
                    Some(bytes) => Share::Large(view, bytes),
                }
            } else {
                Share::PutOff(view, None)
            };
            match &share {
                Share::Planned(..) | Share::Large(..) => {}
                Share::AtHand(_) => at_hand += 1,
                Share::PutOff(..) => put_off += 1,
            }
            waiting.push((partition, share));
        }
        // Nothing is known of those that were put off, except that they are not small.
        let of_all = price(cost).mul_f64((planned + at_hand) as f64 / planned.max(1) as f64);
        let request = self.request.clone();
        let threads = request.priced_at(of_all + SMALL * put_off as u32).await?;
        let first =
            threads.max(on_disk.min(WAITING_AT_ONCE)).max(put_off.min(request.most_threads()));
        let lanes = waiting.len().min(first.max(request.most_threads()));
        waiting.reverse();
        let (question, waiting) = (Arc::new(self), Arc::new(Mutex::new(waiting)));
        let of_all = (put_off + on_disk == 0).then_some(of_all);
        let lanes = (0..lanes).map(|_| question.clone().lane(waiting.clone(), of_all));
        done.extend(request.widen(first, Vec::from_iter(lanes)).await?.into_iter().flatten());
        Ok(question.merged(done).await?)
    }

    async fn lane(
        self: Arc<Self>,
        waiting: Arc<Waiting>,
        of_all: Option<Duration>,
    ) -> Result<Vec<Done>, Failure> {
        let (mut done, mut turn_began) = (Vec::new(), Instant::now());
        while let Some((partition, share)) = next_share(&waiting) {
            done.push(self.finish(partition, share, of_all).await?);
            if turn_began.elapsed() > TURN && !waiting.lock().is_empty() {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
        Ok(done)
    }

    async fn merged(&self, all: Vec<Done>) -> Result<Done> {
        let blocks = all.iter().map(|(_, blocks)| blocks).sum();
        let totals = Totals::merge(all.into_iter().map(|(totals, _)| totals).collect());
        let divisions = totals.divided(&self.aggregate, self.request.most_threads());
        let compact = |totals: Totals| {
            let aggregate = self.aggregate.clone();
            async move { totals.compacted(&aggregate) }
        };
        let divisions = self.request.join(Vec::from_iter(divisions.into_iter().map(compact)));
        Ok((Totals::merge(divisions.await?), blocks))
    }

    async fn finish(
        &self,
        partition: PartitionId,
        share: Share,
        of_all: Option<Duration>,
    ) -> Result<Done, Failure> {
        let (view, whole) = match share {
            Share::Planned(aggregation) => {
                return self.job(partition, *aggregation).finish(of_all).await;
            }
            Share::Large(view, bytes) => {
                self.cells.wait_for(bytes).await;
                (view, None)
            }
            Share::AtHand(view) => (view, None),
            Share::PutOff(view, whole) => (view, whole),
        };
        let plan = || self.plan(partition, &view, whole.is_some());
        let (_loan, aggregation) = loop {
            let loan = self.loans.take(partition, &view).await.map_err(blame(partition))?;
            let aggregation = ReadAhead::new(view.has_buffered_rows()).plan(plan).await;
            let aggregation = aggregation.map_err(blame(partition))?;
            let Some(bytes) = self.cells.lack_for(aggregation.bytes()) else {
                break (loan, aggregation);
            };
            drop((aggregation, loan));
            self.cells.wait_for(bytes).await;
        };
        let (totals, blocks) = self.job(partition, aggregation).finish(of_all).await?;
        let Some((cache, whole)) = self.cache.as_ref().zip(whole) else {
            return Ok((totals, blocks));
        };
        cache.remember(whole, totals.clone());
        Ok((self.of_whole(&view, totals), blocks))
    }

    fn job(&self, partition: PartitionId, aggregation: Aggregation) -> Job {
        Job {
            partition,
            aggregation,
            memory: self.memory.clone(),
            single_flight: self.single_flight.clone(),
            request: self.request.clone(),
        }
    }

    /// Totals that are to be remembered as `whole` must lack nothing.
    fn plan(&self, partition: PartitionId, view: &View, is_whole: bool) -> Result<Aggregation> {
        let (stamp, filter) = (self.scan.stamp_of(partition, view), &self.scan.filter);
        let mut aggregate = Cow::Borrowed(&self.aggregate);
        if is_whole {
            let Aggregate { known, shortening, .. } = aggregate.to_mut();
            (*known, *shortening) = Default::default();
        }
        view.aggregate(stamp, filter, &aggregate, self.cache.as_ref())
    }

    /// The answer of a replica whose whole totals these are.
    fn of_whole(&self, view: &View, mut totals: Totals) -> Totals {
        totals.changed = view.changed_since(self.aggregate.known.as_ref());
        totals.shortened(self.aggregate.shortening)
    }
}

fn next_share(waiting: &Waiting) -> Option<(PartitionId, Share)> {
    waiting.lock().pop()
}
