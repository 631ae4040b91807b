//! Which layouts would suit the queries that a table has had.
//!
//! Each node keeps a sample of the scans that it has `served`, with the time that they really took. Their filters
//! suggest orders (`choice`). A sample of one partition's rows is written in each, and priced for each scan just as the
//! router has a replica do (`trials`). A scan's time is expected to change as its least price does.

mod choice;
mod served;
mod trials;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use trefoil_catalog::{REPLICAS, TableEntry};
use trefoil_model::{ColumnSet, ErrorKind, Layout, NodeId, PartitionId, Result, Table};
use trefoil_store::Arrangement;

pub use self::choice::Costs;
pub use self::served::Served;
use self::served::{Scan, Workload};
pub use self::trials::Adviser;
pub(crate) use self::trials::Request;
use self::trials::{Bench, Outcome};
use crate::route::{Dispatcher, calls};

const NODES_AT_ONCE: usize = 32;
/// The sample is the largest that any of so many of the most read partitions has.
const PARTITIONS: usize = 4;
/// No layouts are advised that take so many times the disk.
const MAX_GROWTH: f64 = 1.5;

/// What is known of a table's layouts.
#[derive(Debug, Default)]
pub struct Advice {
    /// How many scans that rests on.
    pub scans: u64,
    /// Those that it has, unless there was nothing to judge by.
    pub present: Option<Verdict>,
    /// The best others, if any are better.
    pub best: Option<Verdict>,
}

/// Some layouts, and how they compare with the present ones.
#[derive(Debug)]
pub struct Verdict {
    /// The layouts.
    pub layouts: Vec<Layout>,
    /// The replicas' time for the scans.
    pub costs: Costs,
    /// The size of their files.
    pub size: f64,
}

impl Advice {
    /// Whether the best layouts gain enough to have the table sorted again.
    pub fn is_worthwhile(&self) -> bool {
        let both = self.present.as_ref().zip(self.best.as_ref());
        both.is_some_and(|(present, best)| present.costs.are_worth_leaving(best.costs))
    }
}

impl Dispatcher {
    /// Judges a table's layouts by the scans that the nodes which answer have served since it got them.
    pub async fn advise(self: Arc<Self>, entry: Arc<TableEntry>) -> Result<Advice> {
        let (table, workload) = (&*entry.table, self.workload(&entry).await);
        let (weights, scans): (Vec<f64>, Vec<Scan>) = workload.weighted().unzip();
        let Some((bench, nodes)) = self.bench(&entry, &weights, &scans).await? else {
            return Ok(Advice { scans: workload.scans, ..Advice::default() });
        };
        let mut trials =
            Trials { dispatcher: &self, table, bench: bench.into(), nodes, done: Vec::new() };
        let scale = Scale::new(&weights, &trials.together(&table.layouts).await?);
        let present = scale.verdict(table.layouts.clone(), &trials.together(&table.layouts).await?);

        // Cohorts follow from all three layouts. So each order is first tried as if it were added to the present ones.
        let filters = scans.iter().map(|scan| &scan.subject.filter);
        let candidates = choice::candidates(table, weights.iter().copied().zip(filters));
        let as_added = |layout: &Layout| Arrangement {
            layout: layout.clone(),
            cohort_tags: cohort_tags(
                table,
                [&table.layouts[..], std::slice::from_ref(layout)].concat(),
            ),
        };
        let alone = trials.of(candidates.iter().map(as_added).collect()).await?;
        let finalists = {
            let costs = Vec::from_iter(alone.iter().map(|outcome| scale.costs(outcome)));
            let costs = Vec::from_iter(costs.iter().map(Vec::as_slice));
            let layouts = |triple: [usize; 3]| Vec::from(triple.map(|at| candidates[at].clone()));
            [false, true].map(|keeps_cohorts| {
                let is_allowed = |triple: [usize; 3]| {
                    scale.size(triple.iter().map(|&at| &alone[at])) <= MAX_GROWTH
                        && (!keeps_cohorts
                            || cohort_tags(table, layouts(triple)) == table.cohort_tags())
                };
                choice::best(&costs, table.layouts.len(), is_allowed).map(layouts)
            })
        };

        let score = |it: &Verdict| {
            it.costs.score(it.layouts.iter().filter(|new| !table.layouts.contains(new)).count())
        };
        let mut best = None;
        for layouts in finalists.into_iter().flatten() {
            let outcomes = trials.together(&layouts).await?;
            let verdict = scale.verdict(choice::named(table, layouts), &outcomes);
            if score(&verdict) < score(best.as_ref().unwrap_or(&present)) {
                best = Some(verdict);
            }
        }
        Ok(Advice { scans: workload.scans, present: Some(present), best })
    }

    async fn workload(self: &Arc<Self>, entry: &TableEntry) -> Workload {
        let (catalog, mut all) = (self.cluster.catalog(), Workload::default());
        let asks = Vec::from_iter(
            catalog.nodes.keys().map(|&node| self.ask(node, Request::Served(entry.id))),
        );
        let mut replies = stream::iter(asks).buffer_unordered(NODES_AT_ONCE);
        while let Some(reply) = replies.next().await {
            let current =
                reply.into_iter().filter(|it: &Workload| it.layouts == entry.table.layouts);
            current.for_each(|some| all.merge(some));
        }
        all
    }

    /// With the nodes that hold its partition.
    async fn bench(
        self: &Arc<Self>,
        entry: &TableEntry,
        weights: &[f64],
        scans: &[Scan],
    ) -> Result<Option<(Bench, Vec<NodeId>)>> {
        let mut read = BTreeMap::<PartitionId, f64>::new();
        scans
            .iter()
            .zip(weights)
            .for_each(|(scan, weight)| *read.entry(scan.partition).or_default() += weight);
        let mut partitions =
            Vec::from_iter(entry.partitions().filter(|it| read.contains_key(&it.id)));
        partitions.sort_by(|one, other| read[&other.id].total_cmp(&read[&one.id]));
        let mut benches = Vec::new();
        for partition in partitions.into_iter().take(PARTITIONS) {
            let nodes = Vec::from_iter(partition.nodes());
            let bench: Option<Bench> =
                self.ask_any(&nodes, 0, Request::Prepare(partition.id, scans.into())).await?;
            benches.extend(bench.map(|bench| (bench, nodes)));
        }
        Ok(benches.into_iter().max_by_key(|it| it.0.sample.bytes))
    }

    /// Asks some nodes one after another, beginning with the one whose `turn` it is, until one succeeds.
    async fn ask_any<T: DeserializeOwned>(
        self: &Arc<Self>,
        nodes: &[NodeId],
        turn: usize,
        request: Request,
    ) -> Result<T> {
        let mut error = ErrorKind::Unavailable.error("a partition has no replica");
        for at in turn..turn + nodes.len() {
            match self.ask(nodes[at % nodes.len()], request.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => error = failure,
            }
        }
        Err(error)
    }

    async fn ask<T: DeserializeOwned>(
        self: &Arc<Self>,
        node: NodeId,
        request: Request,
    ) -> Result<T> {
        let reply = match node == self.cluster.node() {
            true => self.clone().answer_adviser(request).await?,
            false => tokio::select! {
                reply = calls::advice(&*self.cluster, node, request) => reply?,
                silence = self.suspicion(std::slice::from_ref(&node)) => return Err(silence),
            },
        };
        postcard::from_bytes(&reply).map_err(|error| ErrorKind::Internal.error(error.to_string()))
    }
}

fn cohort_tags(table: &Table, layouts: Vec<Layout>) -> ColumnSet {
    Table { layouts, ..table.clone() }.cohort_tags()
}

/// The trials on one bench. None is made twice.
struct Trials<'a> {
    dispatcher: &'a Arc<Dispatcher>,
    table: &'a Table,
    bench: Arc<Bench>,
    nodes: Vec<NodeId>,
    done: Vec<(Arrangement, Outcome)>,
}

impl Trials<'_> {
    async fn of(&mut self, wanted: Vec<Arrangement>) -> Result<Vec<Outcome>> {
        let Self { dispatcher, bench, nodes, done, .. } = &*self;
        let mut trials = Vec::new();
        for (turn, arrangement) in wanted.iter().enumerate() {
            trials.push(async move {
                match done.iter().find(|it| it.0 == *arrangement) {
                    Some((_, outcome)) => Ok(outcome.clone()),
                    None => {
                        dispatcher
                            .ask_any(nodes, turn, Request::Try(bench.clone(), arrangement.clone()))
                            .await
                    }
                }
            });
        }
        let outcomes: Vec<Outcome> = stream::iter(trials).buffered(REPLICAS).try_collect().await?;
        self.done.extend(wanted.into_iter().zip(outcomes.iter().cloned()));
        Ok(outcomes)
    }

    /// Those of the three replicas of a table with these layouts.
    async fn together(&mut self, layouts: &[Layout]) -> Result<[Outcome; REPLICAS]> {
        let cohort_tags = cohort_tags(self.table, layouts.into());
        let arranged =
            layouts.iter().map(|layout| Arrangement { layout: layout.clone(), cohort_tags });
        let outcomes = self.of(arranged.collect()).await?;
        Ok(std::array::from_fn(|at| outcomes[at % outcomes.len()].clone()))
    }
}

/// Turns outcomes into shares of what the present layouts take.
struct Scale {
    /// For each scan, its share of the time over its present price.
    rates: Vec<f64>,
    bytes: u64,
}

impl Scale {
    fn new(weights: &[f64], present: &[Outcome; REPLICAS]) -> Self {
        let all: f64 = weights.iter().sum();
        let least = |scan: usize| present.iter().map(|it| it.prices[scan]).fold(f64::MAX, f64::min);
        let rates = weights.iter().zip(0..).map(|(weight, scan)| weight / all / least(scan));
        Self { rates: rates.collect(), bytes: present.iter().map(|it| it.bytes).sum() }
    }

    fn costs(&self, outcome: &Outcome) -> Vec<f64> {
        outcome.prices.iter().zip(&self.rates).map(|(price, rate)| price * rate).collect()
    }

    fn size<'a>(&self, outcomes: impl Iterator<Item = &'a Outcome>) -> f64 {
        outcomes.map(|it| it.bytes).sum::<u64>() as f64 / self.bytes.max(1) as f64
    }

    fn verdict(&self, layouts: Vec<Layout>, outcomes: &[Outcome; REPLICAS]) -> Verdict {
        let costs = outcomes.each_ref().map(|outcome| self.costs(outcome));
        Verdict {
            layouts,
            costs: Costs::of(costs.each_ref().map(Vec::as_slice)),
            size: self.size(outcomes.iter()),
        }
    }
}
