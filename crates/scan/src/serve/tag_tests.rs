//! Makes a [`TagTest`] of a predicate on the gateway, and an evaluator of that on a replica.
//!
//! Its code is a fragment that projects the predicate's value, so it travels as
//! any other expression does, and only if it is bounded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use datafusion::common::DFSchema;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::projection::ProjectionExec;
use sha2::{Digest, Sha256};
use trefoil_dialect::bounded;
use trefoil_model::{ErrorKind, Filter, Result, Scope, Table, Tag, TagTest};
use trefoil_sql::failure::{from_arrow, from_datafusion};
use trefoil_store::View;

use super::morsels::ScanExec;
use super::{footprint, fragment};
use crate::states::States;

/// A replica evaluates and remembers each test of a filter apart.
const MAX_TESTS: usize = 16;
const MAX_DESCRIPTION_BYTES: usize = 200;
/// In place of the zone, this says that a test's code has a [`Scope`], and no fragment.
const OF_A_SCOPE: &str = "scope";

/// Makes tests of those predicates that can be, and returns the others too.
pub fn split(table: &Table, zone: &str, predicates: Vec<Expr>) -> (Vec<TagTest>, Vec<Expr>) {
    let (mut tests, mut others) = (Vec::new(), Vec::new());
    for predicate in predicates {
        match (tests.len() < MAX_TESTS).then(|| test_of(table, zone, &predicate)).flatten() {
            Some(test) => tests.push(test),
            None => others.push(predicate),
        }
    }
    // Conditions that are written in another order share their tiles.
    tests.sort_by_key(TagTest::digest);
    (tests, others)
}

/// The positions of the columns that an expression reads, if there are some and all are tags.
pub fn tags_read(table: &Table, expr: &Expr) -> Option<Vec<usize>> {
    let tag = |name| table.column(name).filter(|column| table.tags.contains(column));
    let columns = expr.column_refs().into_iter().map(|column| tag(&column.name));
    let mut columns: Vec<_> = columns.collect::<Option<_>>()?;
    columns.sort_unstable();
    Some(columns).filter(|columns| !columns.is_empty() && !expr.is_volatile())
}

fn test_of(table: &Table, zone: &str, predicate: &Expr) -> Option<TagTest> {
    let columns = tags_read(table, predicate)?;
    let schema = Arc::new(table.arrow_schema().project(&columns).ok()?);
    let outcome = bounded::lower(predicate, &DFSchema::try_from(schema.clone()).ok()?)?;
    let tags = Arc::new(ScanExec::placeholder(schema));
    let plan = ProjectionExec::try_new([(outcome, "passes".to_owned())], tags).ok()?;
    let plan: Arc<dyn ExecutionPlan> = Arc::new(plan);
    footprint::of(&plan)?;
    sealed(zone, columns, &fragment::encode(&plan).ok()?, description(predicate))
}

/// The test for a series to be in a scope, which may be far larger than any expression.
pub fn of_scope(scope: &Scope) -> Option<TagTest> {
    let columns = BTreeSet::from_iter(scope.0.iter().flat_map(|it| it.keys().copied()));
    let code = postcard::to_stdvec(scope).ok()?;
    sealed(OF_A_SCOPE, Vec::from_iter(columns), &code, "your policies".into())
}

fn sealed(zone: &str, columns: Vec<usize>, body: &[u8], description: String) -> Option<TagTest> {
    let code = postcard::to_stdvec(&(zone, &columns, body)).ok()?;
    let digest = u128::from_le_bytes(*Sha256::digest(&code).first_chunk()?);
    Some(TagTest::new(digest, columns, code.into(), description))
}

fn description(predicate: &Expr) -> String {
    let abridged = predicate.clone().transform_up(|expr| match expr.as_literal() {
        Some(list) if list.data_type().is_nested() => Ok(Transformed::yes(lit("..."))),
        _ => Ok(Transformed::no(expr)),
    });
    let mut text = abridged.map(|it| it.data.human_display().to_string()).unwrap_or_default();
    text.truncate(text.floor_char_boundary(MAX_DESCRIPTION_BYTES));
    text
}

/// Gives each test of a filter an evaluator. Most are never called, since the replicas remember their
/// outcomes, so the code is decoded only when one is.
pub(crate) fn prepare(filter: &Filter, states: &Arc<States>) {
    for test in &filter.tests {
        test.prepare(|code| {
            if let Ok((OF_A_SCOPE, columns, scope)) =
                postcard::from_bytes::<(&str, Vec<usize>, &[u8])>(&code)
                && let Ok(scope) = postcard::from_bytes(scope)
            {
                return Box::new(move |tags: &[ArrayRef]| in_scope(&scope, &columns, tags));
            }
            let (states, decoded) = (states.clone(), OnceLock::new());
            Box::new(move |tags: &[ArrayRef]| {
                let plan = decoded.get_or_init(|| decode(&code, &states)).as_ref();
                let plan: &ProjectionExec = plan.map_err(Clone::clone)?;
                let tags = RecordBatch::try_new(plan.input().schema(), tags.to_vec());
                let tags = tags.map_err(from_arrow)?;
                let outcomes = plan.expr()[0].expr.evaluate(&tags);
                let outcomes = outcomes.and_then(|it| it.into_array_of_size(tags.num_rows()));
                outcomes.and_then(|it| as_boolean_array(&it).cloned()).map_err(from_datafusion)
            })
        });
    }
}

fn in_scope(scope: &Scope, columns: &[usize], tags: &[ArrayRef]) -> Result<BooleanArray> {
    let values = |array: &ArrayRef| -> Result<Vec<Tag>> {
        Ok(match array.data_type().is_integer() {
            true => {
                let integers = cast(array, &DataType::Int64).map_err(from_arrow)?;
                integers
                    .as_primitive::<Int64Type>()
                    .values()
                    .iter()
                    .map(|&it| Tag::Integer(it))
                    .collect()
            }
            false => {
                let texts = cast(array, &DataType::Utf8View).map_err(from_arrow)?;
                texts.as_string_view().iter().map(|it| it.unwrap_or_default().into()).collect()
            }
        })
    };
    let each = columns.iter().zip(tags).map(|(&at, array)| Ok((at, values(array)?)));
    let values: BTreeMap<_, _> = each.collect::<Result<_>>()?;
    let rows = 0..tags.first().map_or(0, |it| it.len());
    Ok(rows.map(|row| Some(scope.contains(|at| &values[&at][row]))).collect())
}

fn decode(code: &[u8], states: &States) -> Result<ProjectionExec> {
    let garbled = || ErrorKind::Internal.error("a test of tags does not decode");
    let (zone, _, plan): (&str, Vec<usize>, Bytes) =
        postcard::from_bytes(code).map_err(|_| garbled())?;
    let plan = fragment::decode(&plan, &states.in_zone(zone)?.task, &[], 1);
    plan.map_err(from_datafusion)?.downcast_ref::<ProjectionExec>().cloned().ok_or_else(garbled)
}

/// Evaluates a filter's tests on a replica's dictionary, letting other tasks run in between.
pub(crate) async fn evaluate(filter: &Filter, view: &View) {
    // Were the outcomes not to fit their cache, this would otherwise never end.
    const MAX_STEPS: usize = 1 << 14;
    for _ in (0..MAX_STEPS).take_while(|_| view.evaluate_some_tests(filter)) {
        tokio::task::yield_now().await;
    }
}
