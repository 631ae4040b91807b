//! Fuzzes a replica's files, past their checksums: its manifest, its series and its segments.

use std::fs;

use rand::prelude::*;
use trefoil_fuzz::Fuzzer;
use trefoil_model::{Filter, Function, Measure, Result, Tag, TagSet, TimeRange};
use trefoil_store::{Cache, Options};

use crate::groupings::by;
use crate::model::{EPOCH, Model, SECOND, open};
use crate::pages::paged_share;
use crate::random::{Random, every_type};
use crate::runs::{Habits, machines, report};

#[test]
fn fuzz_a_replicas_files() {
    let (mut model, mut random) = (Model::new(&every_type()), Random::new(1));
    (0..12).for_each(|_| random.write(&mut model));
    let measures = [(Function::Sum, 4), (Function::Max, 10), (Function::Last, 6)];
    fuzz(&model, (16, false), &measures, 3000);
}

#[test]
fn fuzz_segments_with_long_runs_and_shared_time_vectors() {
    fuzz(&long_runs(1), (4096, false), &[(Function::Sum, 3), (Function::Min, 3)], 2000);
}

#[test]
fn fuzz_segments_with_pages() {
    for values in [1, 3] {
        fuzz(&long_runs(values), (4096, true), &[(Function::Sum, 3), (Function::Last, 3)], 1500);
    }
}

fn long_runs(values: usize) -> Model {
    let (mut model, rng) = (Model::new(&machines(values)), &mut StdRng::seed_from_u64(1));
    for (is_uneven, disorder, seconds) in [(false, 0.0, 0..30), (true, 0.1, 30..60)] {
        let habits = Habits { machines: 2, sensors: 4, loss: 0.1, is_uneven, disorder };
        report(&mut model, habits, seconds, rng);
    }
    model
}

/// Flushes a log in two halves, and reads each mutation of the files in every way.
fn fuzz(
    model: &Model,
    (block_rows, has_pages): (usize, bool),
    measures: &[(Function, usize)],
    rounds: u64,
) {
    let sizes = Options { buffer_bytes: 1 << 20, segment_bytes: 1 << 20, ..Options::default() };
    let options = Options { block_rows, page_lanes: if has_pages { 0 } else { 17 }, ..sizes };
    let (dir, table, layout) = (tempfile::tempdir().unwrap(), &model.table, 1 + has_pages as usize);
    let replica = open(dir.path(), table, layout, &options).unwrap();
    for entries in [model.log.len() / 2, model.log.len()] {
        model.apply(&replica, entries);
        replica.flush().unwrap();
    }
    drop(replica);
    assert_eq!(paged_share(dir.path()) > 0.5, has_pages);
    let mut paths: Vec<_> =
        fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    let files: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();

    let (all, columns) = (Filter::default(), Vec::from_iter(0..table.columns.len()));
    let time = TimeRange { first: EPOCH + 17 * SECOND, last: EPOCH + 44 * SECOND };
    let some = Filter { time, tags: [(2, TagSet::of([Tag::Integer(1)]))].into(), ..all.clone() };
    let measures = measures.iter().map(|&(function, column)| Measure::of(function, column));
    let grouping = by(vec![1], None, measures.chain([Measure::ROWS]).collect()).into();
    Fuzzer::new(rounds).past_checksums().run(&files, |at, bytes| -> Result<()> {
        for (number, (path, whole)) in paths.iter().zip(&files).enumerate() {
            fs::write(path, if number == at { bytes } else { whole }).unwrap();
        }
        let view = open(dir.path(), table, layout, &options)?.view();
        let scan = |stamp, filter| {
            view.scan(stamp, filter, &columns)?
                .into_iter()
                .flatten()
                .try_for_each(|it| it.map(drop))
        };
        let aggregate = |cache: Option<&Cache>| {
            let mut aggregation = view.aggregate(model.stamp(), &all, &grouping, cache)?;
            while aggregation.step()?.is_none() {}
            Ok(())
        };
        // Each is tried even if another fails.
        let earlier = model.stamp_at(model.log.len() * 3 / 4);
        let scans =
            scan(model.stamp(), &all).and(scan(model.stamp(), &some)).and(scan(earlier, &all));
        let aggregates = aggregate(None).and(aggregate(Some(&Cache::new(0))));
        scans.and(aggregates).and(view.audit().map(drop))
    });
}
