//! Fuzzes a replica's files, past their checksums: its manifest, its series and its segments.

use std::fs;

use trefoil_fuzz::Fuzzer;
use trefoil_model::{Filter, Function, Measure, Result};
use trefoil_store::Options;

use crate::groupings::by;
use crate::model::{Model, open};
use crate::random::{Random, every_type};

#[test]
fn fuzz_a_replicas_files() {
    let options = Options { block_rows: 16, buffer_bytes: 1 << 20, segment_bytes: 1 << 20 };
    let (dir, table, mut random) = (tempfile::tempdir().unwrap(), every_type(), Random::new(1));
    let (mut model, replica) = (Model::new(&table), open(dir.path(), &table, 1, &options).unwrap());
    for _ in 0..2 {
        (0..6).for_each(|_| random.write(&mut model));
        model.catch_up(&replica);
        replica.flush().unwrap();
    }
    drop(replica);
    let mut paths: Vec<_> =
        fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    let files: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();

    let (all, columns) = (Filter::default(), Vec::from_iter(0..table.columns.len()));
    let measures = vec![
        Measure::ROWS,
        Measure::of(Function::Sum, 4),
        Measure::of(Function::Max, 10),
        Measure::of(Function::Last, 6),
    ];
    let grouping = by(vec![1], None, measures).into();
    Fuzzer::new(3000).past_checksums().run(&files, |at, bytes| -> Result<()> {
        for (number, (path, whole)) in paths.iter().zip(&files).enumerate() {
            fs::write(path, if number == at { bytes } else { whole }).unwrap();
        }
        let view = open(dir.path(), &table, 1, &options)?.view();
        let scan = || {
            view.scan(model.stamp(), &all, &columns)?
                .into_iter()
                .flatten()
                .try_for_each(|it| it.map(drop))
        };
        let aggregate = || {
            let mut aggregation = view.aggregate(model.stamp(), &all, &grouping, None)?;
            while aggregation.step()?.is_none() {}
            Ok(())
        };
        // Each is tried even if another fails.
        scan().and(aggregate()).and(view.audit().map(drop))
    });
}
