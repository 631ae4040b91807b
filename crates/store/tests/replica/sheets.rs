//! Writes that go from the log's sheets straight to the memtable.

use std::sync::Arc;

use rand::prelude::*;
use trefoil_model::ColumnType::{Float32, Float64, Int32, Int64, Timestamp};
use trefoil_model::{Assignment, OnConflict};
use trefoil_store::{Options, Verdict, Write};

use crate::histories::seeds;
use crate::model::{Cell, Model, Row, SECOND, open, position, table};
use crate::strips::{reading, time_of};

const SENSORS: i64 = 14;

/// One second's readings of some machines.
fn batch(second: i64, machines: i64, (clock, is_odd): (u64, bool), rng: &mut StdRng) -> Vec<Row> {
    let mut rows = Vec::new();
    for machine in 0..machines {
        let Some(time) = time_of(clock, machine, second, rng) else { continue };
        // One sensor joins late.
        let known = if second < 25 { SENSORS - 1 } else { SENSORS };
        let sensors = Vec::from_iter((0..known).filter(|_| rng.random_bool(0.95)));
        rows.extend(sensors.into_iter().map(|it| reading(time, machine, it, is_odd, rng)));
    }
    rows.retain(|row| !row.contains(&Cell::Null));
    rows
}

#[test]
fn sheets_leave_the_rows_and_the_digest_that_their_rows_would() {
    let keys = [("time", Timestamp), ("machine", Int32), ("sensor", Int32)];
    let values = [("double", Float64), ("real", Float32), ("big", Int64)];
    let table = table(&[keys, values].concat(), 3, &[("x", &["time"])]);
    let (mut straight, mut all) = (0, 0);
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let (rng, mut model) = (&mut StdRng::seed_from_u64(seed), Model::new(&table));
        // A roster has at most 1,024 slots, so the larger site has two.
        let (machines, habits) = ([30, 90][seed as usize % 2], (seed / 2 % 4, seed % 3 == 0));
        let (mut second, mut late, mut sent) = (0, Vec::new(), Vec::<Row>::new());
        while second < 100 {
            let mut rows = Vec::new();
            for _ in 0..*[1, 1, 1, 2, 12].choose(rng).unwrap() {
                let own = batch(second, machines, habits, rng);
                sent.extend(own.iter().step_by(50).cloned());
                match rng.random_range(0..25) {
                    0 => rows.extend(std::mem::replace(&mut late, own)),
                    1 => rows.extend(own.into_iter().chain(batch(second, machines, habits, rng))),
                    _ => rows.extend(own),
                }
                // A correction comes anywhere, even before the row that it has the key of.
                let mut correction =
                    sent[sent.len().saturating_sub(40)..].choose(rng).unwrap().clone();
                correction[3] = Cell::double(second as f64);
                let ends = (1..rows.len()).filter(|&at| rows[at][1] != rows[at - 1][1]);
                let at = ends.choose(rng).filter(|_| rng.random_bool(0.3)).unwrap_or(rows.len());
                rows.insert(at, correction);
                second += 1;
            }
            let some = [Assignment::New, Assignment::Old, Assignment::NewUnlessNull];
            let rule = match rng.random_range(0..8) {
                0 => OnConflict::Nothing,
                1 => OnConflict::Update(Arc::from(some)),
                2 => OnConflict::set(&table, &[3, 4, 5]),
                _ => OnConflict::Replace,
            };
            model.upsert(SECOND, &rows, rule);
            if rng.random_bool(0.1) {
                model.retry(model.log.len() - 1);
            }
        }

        let (dirs, options) = (
            [(); 2].map(|()| tempfile::tempdir().unwrap()),
            Options { block_rows: 64, ..Options::default() },
        );
        let [by_sheets, by_rows] =
            [0, 1].map(|at| open(dirs[at].path(), &table, 0, &options).unwrap());
        for (at, write) in (1..).zip(&model.log) {
            let (part, Write { id, stamp, .. }) = (write.rows.encode().unwrap(), write);
            match by_sheets.apply_sheets(position(at), (*id, *stamp), &part, *stamp).unwrap() {
                true => straight += 1,
                false => by_sheets.apply(position(at), Some(write)).unwrap(),
            }
            by_rows.apply(position(at), Some(write)).unwrap();
            let added = model.added.get(&id.sequence).copied().unwrap_or(0);
            assert_eq!(by_sheets.verdict(*id), Some(Verdict::Applied { added }));
            assert_eq!(by_sheets.view().content_at(*stamp), by_rows.view().content_at(*stamp));
            if rng.random_bool(0.05) {
                by_sheets.pack().unwrap();
            }
        }
        all += model.log.len();
        model.check_all(&by_sheets.view());
        by_sheets.flush().unwrap();
        model.check_all(&by_sheets.view());
    }
    assert!(3 * straight > all, "only {straight} of {all} writes went straight");
}
