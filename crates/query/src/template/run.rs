//! One run of a template: its inputs, and then its query.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use trefoil_cluster::{Answer, Clearance, Settings, Snapshot};
use trefoil_dialect::fill::Filler;
use trefoil_dialect::typing::blanks;
use trefoil_dialect::{KeyConstant, bounded, parameters};
use trefoil_model::{Error, ErrorKind, Filter, PartitionId, Stamp};
use trefoil_plan::bind::names;
use trefoil_plan::inputs::{self, Purpose};
use trefoil_plan::joins::{Rewrites, Sizes};
use trefoil_plan::{filter, low_memory, subqueries};
use trefoil_resources::{Cache, Share};
use trefoil_scalar::{TimeStyle, Zone};
use trefoil_scan::route::FEW_GROUPS;
use trefoil_sql::Shape;
use trefoil_sql::failure::from_datafusion;

use super::fragment::{Compiled, Fragment, Scan, Variant};
use super::reader::{Reader, Rows, Scans};
use super::results::{Kept, Results, Source};
use super::small_tables::{self, SmallTables};
use super::weight::{self, ENTRY_BYTES};
use super::{Draft, Template};
use crate::execution::{Execution, needs_worker};

/// Why a template gives no answer.
pub(crate) enum Declined {
    /// One of its tables has been defined anew.
    Outdated,
    /// An input's rows have shown that its joins can be rewritten only so far.
    Misjudged(Rewrites),
    /// Its values or its rows need a plan of their own, in a worker.
    Unsuited,
    /// The query has failed, as it would with any plan.
    Failed(Error),
}

impl From<Error> for Declined {
    fn from(error: Error) -> Self {
        if error == needs_worker() { Self::Unsuited } else { Self::Failed(error) }
    }
}

impl Declined {
    /// Only a full plan can be run again with less memory.
    fn in_run_of(self, fragment: &Fragment) -> Self {
        let is_short = matches!(&self, Self::Failed(it) if it.kind == ErrorKind::OutOfMemory);
        if is_short && low_memory::helps(&fragment.plan) { Self::Unsuited } else { self }
    }
}

type Result<T> = std::result::Result<T, Declined>;
type Outcome = Arc<[ScalarValue]>;
type Batches = BoxStream<'static, trefoil_model::Result<RecordBatch>>;

/// A door prints a batch whole, and rows may share their texts until then. So a larger one is cut.
const PIECE_BYTES: usize = 1 << 20;
/// A whole answer of up to this size is not reserved.
const UNRESERVED_BYTES: usize = 16 << 10;
const MAX_ROW_BYTES: usize = 64 << 20;
/// A compiled variant that would take over one part in so many of the cache is made anew each time. It would push out a hundred others.
const LARGE_SHARE: u64 = 64;

/// What runs keep for later ones.
pub(crate) struct RunCaches {
    /// Nothing, for a variant that a node may not run.
    compiled: Cache<Variant, Option<Arc<Compiled>>>,
    tables: SmallTables,
}

/// All that an input's outcome depends on, but for the rows in its partitions. The panels of a
/// dashboard mostly share their subqueries, so this does not name the template.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct InputKey {
    plan: LogicalPlan,
    /// Each scan's filter and residual predicates, which may be the same for other literals.
    scans: (Vec<Filter>, Vec<Vec<Expr>>),
    purpose: Purpose,
    zone: Arc<str>,
    values: Vec<KeyConstant>,
    /// That of each scan, since one without partitions leaves no trace among those.
    tables: Vec<trefoil_model::TableId>,
    partitions: Vec<PartitionId>,
    clearance: Clearance,
}

impl RunCaches {
    pub fn new(compiled_bytes: u64, result_bytes: u64) -> Self {
        Self {
            compiled: Cache::new("compiled_plans", Share::Plans, compiled_bytes, 8 << 10),
            tables: SmallTables::new(Results::new(result_bytes)),
        }
    }
}

/// The values of one run's placeholders.
#[derive(Clone)]
pub(crate) struct Arguments {
    literals: Arc<[Box<str>]>,
    parameters: Arc<[ScalarValue]>,
    pub(super) snapshot: Snapshot,
    now: i64,
    statement_time: i64,
    zone: Arc<str>,
    style: TimeStyle,
    clearance: Clearance,
    /// Those of the inputs that have run, by their numbers.
    outcomes: Vec<Outcome>,
}

impl Arguments {
    pub fn new(
        shape: &Shape,
        parameters: &[ScalarValue],
        snapshot: &Snapshot,
        settings: &Settings,
    ) -> trefoil_model::Result<Self> {
        Ok(Self {
            literals: shape.literals.clone(),
            parameters: parameters.into(),
            snapshot: snapshot.clone(),
            now: settings.now(snapshot),
            statement_time: settings.statement_time.unwrap_or(snapshot.now()),
            zone: settings.time_zone.as_str().into(),
            style: TimeStyle {
                zone: Zone::of_connection(&settings.time_zone)?,
                order: settings.conventions.date_order,
            },
            clearance: settings.clearance.clone(),
            outcomes: Vec::new(),
        })
    }

    /// A placeholder has none if its literal cannot be read. Planning in full then gives the error.
    pub(super) fn value(&self, placeholder: &Placeholder) -> Option<ScalarValue> {
        let snapshot = &self.snapshot;
        let time =
            |time| Some(ScalarValue::TimestampMicrosecond(Some(time), Some(self.zone.clone())));
        match (placeholder.id.as_str(), parameters::position(placeholder)) {
            ("$now", _) => time(self.now),
            ("$statement_timestamp", _) => time(self.statement_time.max(self.now)),
            ("$trefoil_snapshot", _) => Some(snapshot.id().0.into()),
            (_, Some(at)) => self.parameters.get(at).cloned(),
            _ => blanks::read(placeholder, &self.literals, self.style)
                .or_else(|| inputs::value_of(placeholder, &self.outcomes).cloned()),
        }
    }
}

/// Runs templates for one query.
pub(crate) struct Run<'a> {
    pub arguments: Arguments,
    pub execution: &'a mut Execution,
    /// A worker has none, and runs a template only once.
    pub caches: Option<&'a RunCaches>,
}

impl Run<'_> {
    /// How large the scans of a draft's joins are with these arguments.
    pub async fn sizes(&self, draft: &Draft) -> trefoil_model::Result<Sizes> {
        // What depends on a subquery is not known yet, and is taken to pass every row.
        let value = |placeholder: &Placeholder| self.arguments.value(placeholder);
        let fill = |predicate: Expr| Filler::new(&value).expr(predicate).ok();
        self.execution.sizes(&draft.plans, &fill).await
    }

    /// Starts the query.
    pub fn answer<'a>(&'a mut self, template: &'a Template) -> BoxFuture<'a, Result<Answer>> {
        // Unboxed, all of this would be compiled again by each crate that awaits a query.
        Box::pin(self.start(template))
    }

    async fn start(&mut self, template: &Template) -> Result<Answer> {
        if !template.tables.holds_at(&self.arguments.snapshot, &self.arguments.clearance) {
            return Err(Declined::Outdated);
        }
        self.arguments.outcomes = vec![Outcome::default(); template.inputs.len()];
        for (number, fragment, purpose) in &template.inputs {
            // On the heap, so that a run without inputs does not carry their state about.
            let outcome = Box::pin(self.input(template, fragment, purpose)).await;
            self.arguments.outcomes[*number] = outcome.map_err(unless_of_values)?;
        }
        let scans = self.scans(template, &template.query)?;
        let rows = self.rows(&template.query, scans, false).await;
        let rows = rows.map_err(|it| it.in_run_of(&template.query));
        let batches = match rows.map_err(unless_of_values)? {
            // A worker cuts its answer as it sends it.
            Rows::Streamed(answer) if self.caches.is_none() => answer.batches,
            Rows::Streamed(answer) => answer.batches.map_ok(in_pieces).try_flatten().boxed(),
            Rows::Whole(rows) if rows.num_rows() == 0 => stream::empty().boxed(),
            Rows::Whole(rows) => self.reserved(names::unmarked_rows(rows)?)?,
        };
        Ok(Answer { schema: template.schema.clone(), batches })
    }

    /// Gives out an answer that has been made whole. A client may be slow to take it, so a large one is
    /// reserved meanwhile.
    fn reserved(&self, rows: RecordBatch) -> Result<Batches> {
        let bytes = expanded_bytes(&rows);
        if bytes <= UNRESERVED_BYTES || self.caches.is_none() {
            return Ok(stream::iter([Ok(rows)]).boxed());
        }
        let memory =
            MemoryConsumer::new("answer").register(self.execution.states.task.memory_pool());
        memory.try_grow(bytes.min(rows.get_array_memory_size())).map_err(|_| Declined::Unsuited)?;
        Ok(in_pieces(rows)
            .inspect(move |_| {
                let _held = &memory;
            })
            .boxed())
    }

    /// An input's outcome. That of an earlier run will do if nothing has been written since.
    async fn input(
        &mut self,
        template: &Template,
        fragment: &Fragment,
        purpose: &Purpose,
    ) -> Result<Outcome> {
        let (scans, stamp) = (self.scans(template, fragment)?, self.arguments.snapshot.stamp);
        let cached = self.caches.and_then(|caches| {
            let (key, last_write) = self.key(fragment, purpose, &scans)?;
            Some((&caches.tables.results, Source::Input(key.into()), last_write))
        });
        if let Some((results, source, last_write)) = &cached
            && let Some(Kept::Input(outcome)) = results.get(source, &(*last_write..=stamp))
        {
            return Ok(outcome);
        }
        let rows =
            match self.rows(fragment, scans, true).await.map_err(|it| it.in_run_of(fragment))? {
                Rows::Whole(rows) => Some(rows).filter(|it| it.num_rows() <= inputs::MAX_ROWS),
                Rows::Streamed(answer) => inputs::collect(&answer.schema, answer.batches).await?,
            };
        let rows = rows.ok_or(match purpose {
            Purpose::Value => Declined::Unsuited,
            _ => Declined::Misjudged(Rewrites::None),
        })?;
        let (are_few, purpose) = (rows.num_rows() <= FEW_GROUPS, purpose.clone());
        let outcome = async move { purpose.outcome(&rows).map_err(from_datafusion) };
        let outcome =
            if are_few { outcome.await } else { self.execution.pools.run(outcome).await }?;
        let outcome: Outcome = outcome.map_err(Declined::Misjudged)?.into();
        if let Some((results, source, _)) = cached
            && let Source::Input(key) = &source
        {
            let values =
                key.values.iter().map(|it| &it.0).chain(&*outcome).map(bounded::constant_bytes);
            let scans = key.scans.0.iter().zip(&key.scans.1).map(|it| weight::of_scan(it.0, it.1));
            let bytes =
                ENTRY_BYTES + fragment.bytes() + values.sum::<usize>() as u64 + scans.sum::<u64>();
            results.insert(source, stamp, Kept::Input(outcome.clone()), bytes);
        }
        Ok(outcome)
    }

    /// What an input's outcome is kept under, and a stamp that no write to its partitions is above.
    fn key(
        &self,
        fragment: &Fragment,
        purpose: &Purpose,
        scans: &Scans,
    ) -> Option<(InputKey, Stamp)> {
        let is_lasting = |it: &Placeholder| {
            !["$now", "$statement_timestamp", "$trefoil_snapshot"].contains(&it.id.as_str())
        };
        fragment.placeholders.iter().all(is_lasting).then_some(())?;
        let matching = scans.entries.iter().zip(&scans.filters);
        let partitions = matching.flat_map(|(entry, filter)| entry.partitions_matching(filter));
        let partitions: Vec<_> = partitions.map(|partition| partition.id).collect();
        let last_write = self.execution.unchanged_since(&partitions)?;
        let values =
            fragment.placeholders.iter().map(|it| self.arguments.value(it).map(KeyConstant));
        let key = InputKey {
            plan: fragment.plan.clone(),
            scans: (scans.filters.clone(), scans.residuals.clone()),
            purpose: purpose.clone(),
            zone: self.arguments.zone.clone(),
            values: values.collect::<Option<_>>()?,
            tables: scans.entries.iter().map(|it| it.id).collect(),
            partitions,
            clearance: self.arguments.clearance.clone(),
        };
        Some((key, last_write))
    }

    fn scans(&self, template: &Template, fragment: &Fragment) -> Result<Scans> {
        let Arguments { snapshot, zone, .. } = &self.arguments;
        let value = |placeholder: &Placeholder| self.arguments.value(placeholder);
        let mut filler = Filler::new(&value);
        if !fragment
            .must_fold
            .iter()
            .all(|it| matches!(filler.expr(it.clone()), Ok(Expr::Literal(..))))
        {
            return Err(Declined::Unsuited);
        }
        let (entries, filters, residuals) = Default::default();
        let mut scans = Scans { entries, filters, residuals };
        for Scan { table, predicates } in &fragment.scans {
            let entry = template.tables.entry(table, snapshot).ok_or(Declined::Outdated)?;
            let predicates = predicates.iter().map(|it| filler.expr(it.clone()).ok());
            let predicates: Vec<_> = predicates.collect::<Option<_>>().ok_or(Declined::Unsuited)?;
            let (filter, residual) = filter::boxed(&entry.table, zone, &predicates);
            scans.entries.push(entry.as_of(snapshot.stamp));
            scans.filters.push(filter);
            scans.residuals.push(residual);
        }
        Ok(scans)
    }

    async fn rows(
        &mut self,
        fragment: &Fragment,
        mut scans: Scans,
        is_input: bool,
    ) -> Result<Rows> {
        let value = |placeholder: &Placeholder| self.arguments.value(placeholder);
        let residuals = std::mem::take(&mut scans.residuals);
        let variant = fragment.variant(residuals, value, self.execution.push_aggregates);
        let mut variant = variant.ok_or(Declined::Unsuited)?;
        variant.is_over_a_copy = fragment.reduces_one_scan && self.may_have_copy(&scans);
        loop {
            let compiled = self.compiled(fragment, &variant, &scans);
            if compiled.is_none() && std::mem::take(&mut variant.is_over_a_copy) {
                continue;
            }
            let compiled = compiled.ok_or(Declined::Unsuited)?;
            for (filter, tests) in scans.filters.iter_mut().zip(&compiled.tests) {
                filter.tests.clone_from(tests);
                bounded::is_small_filter(filter).then_some(()).ok_or(Declined::Unsuited)?;
            }
            let (arguments, execution, push_aggregates) =
                (&self.arguments, &*self.execution, variant.push_aggregates);
            let tables = self.caches.map(|it| &it.tables);
            let reader = Reader { arguments, execution, compiled, tables, push_aggregates };
            let rows = reader.rows(&mut scans).await;
            let is_given_up =
                rows.as_ref().map_or_else(|it| *it == needs_worker(), Option::is_none);
            if is_given_up && std::mem::take(&mut variant.is_over_a_copy) {
                continue;
            }
            if let Some(rows) = rows? {
                return Ok(rows);
            }
            variant.push_aggregates = false;
            self.execution.push_aggregates &= is_input;
        }
    }

    /// Whether the first of some scans is likely to be run on a copy of its table.
    fn may_have_copy(&self, scans: &Scans) -> bool {
        let (entry, Arguments { zone, snapshot, .. }) = (&scans.entries[0], &self.arguments);
        entry.table.hides(entry.table.time)
            && small_tables::is_whole(&scans.filters[0])
            && self.execution.unchanged_since(&[]).is_some()
            && self.caches.is_some_and(|it| it.tables.copies.admits(entry.id, zone, snapshot.stamp))
    }

    fn compiled(
        &self,
        fragment: &Fragment,
        variant: &Variant,
        scans: &Scans,
    ) -> Option<Arc<Compiled>> {
        if let Some(known) = self.caches.and_then(|it| it.compiled.get(variant)) {
            return known;
        }
        let tables: Vec<_> = scans.entries.iter().map(|entry| &*entry.table).collect();
        let compiled = fragment.compile(variant, &tables, &self.execution.states).map(Arc::new);
        let bytes = ENTRY_BYTES + variant.bytes() + fragment.bytes();
        if let Some(caches) = self.caches.filter(|it| bytes <= it.compiled.capacity() / LARGE_SHARE)
        {
            caches.compiled.insert(variant.clone(), compiled.clone(), bytes);
        }
        compiled
    }
}

/// A full plan knows the literals, and so may not need the rows that an error comes of. It tells.
fn unless_of_values(declined: Declined) -> Declined {
    match declined {
        Declined::Failed(error) if subqueries::is_of_values(&error) => Declined::Unsuited,
        other => other,
    }
}

fn expanded_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(bounded::expanded_bytes).fold(0, usize::saturating_add)
}

/// The same rows, in batches of about [`PIECE_BYTES`].
fn in_pieces(rows: RecordBatch) -> Batches {
    let pieces = stream::unfold(vec![rows], async |mut rest| {
        loop {
            let rows = rest.pop()?;
            let (count, bytes) = (rows.num_rows(), expanded_bytes(&rows));
            if count == 1 && bytes > MAX_ROW_BYTES {
                let message = format!("a row of the answer takes over {} MiB", MAX_ROW_BYTES >> 20);
                return Some((Err(ErrorKind::OutOfMemory.error(message)), Vec::new()));
            } else if count <= 1 || bytes <= PIECE_BYTES {
                return Some((Ok(rows), rest));
            }
            rest.extend([rows.slice(count / 2, count - count / 2), rows.slice(0, count / 2)]);
        }
    });
    pieces.boxed()
}
