//! An aggregate's share in the dormant replicas of one node, of which a long window has hundreds.
//!
//! Those that it takes in whole have their totals remembered. Any other may have to read files even
//! to be planned, and then holds a dictionary. So it is planned on the bulk threads, a few at a time.

use std::sync::Arc;

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use futures::{StreamExt, TryStreamExt, stream};
use trefoil_model::{Error, PartitionId, Result};
use trefoil_store::{Aggregate, Aggregation, Cache, Totals, View, Whole};

use super::aggregations::{Job, SingleFlight};
use super::loans::Loans;
use super::read_ahead::ReadAhead;
use super::scheduler::Request;
use crate::messages::{Failure, Scan};

/// What is asked of each replica.
#[derive(Clone)]
pub(super) struct Question {
    pub scan: Arc<Scan>,
    pub aggregate: Aggregate,
    pub cache: Option<Cache>,
}

/// How far one replica's share has come without any reading.
pub(super) enum Begun {
    Planned(Box<Aggregation>),
    Recalled(Totals),
    PutOff(View, Option<Whole>),
}

impl Question {
    pub fn begin(&self, view: View) -> Result<Begun> {
        let (Scan { stamp, filter, .. }, cache) = (&*self.scan, self.cache.as_ref());
        let whole = cache.and_then(|_| view.whole(*stamp, filter, &self.aggregate.grouping));
        match cache.zip(whole.as_ref()).and_then(|(cache, whole)| cache.recall(whole)) {
            Some(totals) => Ok(Begun::Recalled(self.of_whole(&view, totals))),
            None if whole.is_some() || !view.is_at_hand() => Ok(Begun::PutOff(view, whole)),
            None => match ReadAhead::new(view.has_buffered_rows())
                .plan_at_once(|| self.plan(&view, false))
            {
                Some(planned) => Ok(Begun::Planned(planned?.into())),
                None => Ok(Begun::PutOff(view, None)),
            },
        }
    }

    /// Totals that are to be remembered as `whole` must have the known buckets too.
    fn plan(&self, view: &View, is_whole: bool) -> Result<Aggregation> {
        let Scan { stamp, filter, .. } = &*self.scan;
        let known = self.aggregate.known.filter(|_| !is_whole);
        view.aggregate(
            *stamp,
            filter,
            &Aggregate { known, ..self.aggregate.clone() },
            self.cache.as_ref(),
        )
    }

    /// The answer of a replica whose whole totals these are.
    fn of_whole(&self, view: &View, mut totals: Totals) -> Totals {
        totals.changed = self.aggregate.known.and_then(|known| view.changed_since(known));
        totals
    }
}

/// The totals of each share that was put off, and the blocks that it read, so many `lanes` at once.
pub(super) async fn run(
    all: Vec<(PartitionId, View, Option<Whole>)>,
    (question, loans): (&Question, &Arc<Loans>),
    (single_flight, pool): (&Arc<SingleFlight>, &Arc<dyn MemoryPool>),
    (request, lanes): (&Request, usize),
) -> Result<Vec<(Totals, u64)>, Failure> {
    let memory = Arc::new(MemoryConsumer::new("an aggregate's totals").register(pool));
    let run = |(partition, view, whole): (PartitionId, View, Option<Whole>)| {
        let (question, single_flight, memory) =
            (question.clone(), single_flight.clone(), memory.clone());
        let loans = loans.clone();
        let job = async move {
            let blame = |error: Error| Failure { partitions: vec![partition], ..error.into() };
            let _loan = loans.take(partition, &view).await.map_err(blame)?;
            let plan = || question.plan(&view, whole.is_some());
            let aggregation =
                ReadAhead::new(view.has_buffered_rows()).plan(plan).await.map_err(blame)?;
            let done = Job { partition, aggregation, memory, single_flight }.finish().await?;
            if let Some((cache, whole)) = question.cache.as_ref().zip(whole) {
                cache.remember(whole, done.0.clone());
                return Ok((question.of_whole(&view, done.0), done.1));
            }
            Ok::<_, Failure>(done)
        };
        async { request.run_in_queue(async { Ok(job.await) }).await? }
    };
    let runs: Vec<_> = all.into_iter().map(run).collect();
    stream::iter(runs).buffer_unordered(lanes).try_collect().await
}
