//! Deletions and added columns, amid flushes, merges, rollups, restarts, copies and cached tiles.

use rand::prelude::*;
use trefoil_model::{Deletion, ErrorKind, Filter, Function, Measure, Stamp, TagSet};
use trefoil_store::{Cache, Options, Replica};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{by, expected, panel};
use crate::histories::seeds;
use crate::inspection::segments_in;
use crate::model::{Cell, EPOCH, Model, SECOND, open, stage, table};
use crate::random::{Random, every_type};

fn settle(replica: &Replica) {
    replica.flush().unwrap();
    replica.come_to_rest();
    while replica.merge().unwrap() {}
    replica.doze();
}

#[test]
fn scans_aggregates_and_digests_follow_the_model_through_deletions_and_added_columns() {
    for seed in seeds(0..8) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        random.tag_values = 2;
        let first_table = random.table();
        let (mut model, cache) = (Model::new(&first_table), Cache::new(16 << 20));
        let options = Options { block_rows: 16, ..random.options() };
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        // A node that restarts may have an old catalog.
        let reopen = |at: usize| open(dirs[at].path(), &first_table, at, &options).unwrap();
        let mut replicas = [0, 1].map(reopen);
        let mut panels = Vec::from_iter((0..3).map(|_| panel(&mut random, &first_table)));
        let mut dense = EPOCH - 3 * 3600 * SECOND;

        for _ in 0..200 {
            let at = random.rng.random_range(0..2);
            match random.rng.random_range(0..100) {
                0..25 => random.write_or_delete(&mut model),
                25..30 => {
                    // Enough rows for summaries and rollups.
                    let (table, mut burst) = (model.table.clone(), Vec::new());
                    for _ in 0..60 {
                        dense += 10 * SECOND;
                        burst.extend((0..8).map(|series| random.row(&table, dense, series)));
                    }
                    random.sent.extend(burst.iter().step_by(50).cloned());
                    model.write(1, &burst);
                }
                30..32 => {
                    random.add_column(&mut model);
                    panels.push(panel(&mut random, &model.table));
                }
                32..42 => model.catch_up(&replicas[at]),
                42..50 => drop(replicas[at].flush().unwrap()),
                50..53 => drop(replicas[at].merge().unwrap()),
                53..58 => settle(&replicas[at]),
                58..60 => replicas[at] = reopen(at),
                60..62 => {
                    let checkpoint = replicas[1 - at].checkpoint().unwrap();
                    replicas[at].install(stage(&checkpoint).path()).unwrap();
                }
                62..66 => {
                    replicas.iter().for_each(|replica| model.catch_up(replica));
                    let [one, other] = replicas.each_ref().map(|it| it.view().audit().unwrap());
                    assert_eq!(one, other);
                }
                _ => {
                    model.catch_up(&replicas[at]);
                    if !replicas[at].knows_columns_of(&model.table) {
                        let newest = [model.table.columns.len() - 1];
                        let refusal =
                            replicas[at].view().scan(model.stamp(), &Filter::default(), &newest);
                        assert_eq!(refusal.err().unwrap().kind, ErrorKind::Unavailable);
                        replicas[at].add_columns_of(&model.table);
                    }
                    let (view, stamp) =
                        random.snapshot(&model, &replicas[at], &replicas[at].view());
                    random.check(&model, &view);
                    for (filter, grouping, _) in &panels {
                        let grid = grouping
                            .grid
                            .map(|it| trefoil_model::Grid { width: it.width * 30, ..it });
                        let grouping = trefoil_model::Grouping { grid, ..grouping.clone() };
                        let filter = Filter { time: Default::default(), ..filter.clone() };
                        let (totals, _) =
                            aggregate(&view, stamp, &filter, &grouping, Some(&cache)).unwrap();
                        let expected = expected(&model, stamp, &filter, &grouping);
                        assert_eq!(
                            rows(totals, &model.table, &grouping),
                            expected,
                            "{stamp} {grouping:?}"
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn adding_a_column_changes_no_digest_and_a_value_counts_for_its_own_column() {
    let digest = |values: &[Cell]| {
        let mut model =
            Model::new(&table(&[("time", trefoil_model::ColumnType::Timestamp)], 1, &[]));
        values.iter().for_each(|_| model.add_column(trefoil_model::ColumnType::Int32));
        model.write(1, &[[&[Cell::Integer(EPOCH)], values].concat()]);
        let dir = tempfile::tempdir().unwrap();
        let replica = open(dir.path(), &model.table, 0, &Options::default()).unwrap();
        model.catch_up(&replica);
        replica.view().digest()
    };
    let (null, zero) = (Cell::Null, Cell::Integer(0));
    let rows = [
        vec![],
        vec![zero.clone()],
        vec![null.clone(), zero.clone()],
        vec![null.clone(), null, zero],
    ];
    let digests = rows.each_ref().map(|values| digest(values));
    assert_eq!(std::collections::BTreeSet::from(digests).len(), rows.len());
    assert_eq!(rows.map(|values| digest(&[values, vec![Cell::Null]].concat())), digests);
}

#[test]
fn a_deletion_takes_no_room_for_each_row_spares_other_summaries_and_frees_its_rows_at_the_horizon()
{
    let (dir, mut random) = (tempfile::tempdir().unwrap(), Random::new(1));
    let (mut model, options) =
        (Model::new(&every_type()), Options { block_rows: 64, ..Options::default() });
    random.tag_values = 2;
    let keys =
        (0..3000).flat_map(|second| (0..8).map(move |series| (EPOCH + second * SECOND, series)));
    let all = Vec::from_iter(keys.map(|(time, series)| random.row(&every_type(), time, series)));
    model.write(1, &all);
    let replica = open(dir.path(), &model.table, 1, &options).unwrap();
    let observe = |model: &Model| {
        model.catch_up(&replica);
        settle(&replica);
        let (count, cache) =
            (by(vec![], None, vec![Measure::of(Function::Count, 9)]), Cache::new(0));
        let read =
            aggregate(&replica.view(), model.stamp(), &Filter::default(), &count, Some(&cache));
        let stored: u64 =
            segments_in(dir.path(), 0).unwrap().iter().map(|segment| segment.rows).sum();
        (stored, dir.path().join("manifest").metadata().unwrap().len(), read.unwrap().1)
    };
    let (_, manifest_before, blocks_before) = observe(&model);

    let tags = [(1, TagSet::of([all[0][1].tag()]))].into();
    model.delete(1, Deletion { tags, ..Deletion::default() }, 0);
    let (stored, manifest, blocks) = observe(&model);
    assert_eq!((stored, replica.stats().rows), (24_000, 12_000));
    assert!(manifest < manifest_before + 100, "{manifest} bytes");
    assert!(
        blocks < blocks_before + 24_000 / 64 / 8,
        "{blocks} blocks, and {blocks_before} before"
    );
    let due = model.stamp().plus(Stamp::HORIZON_LAG);
    assert_eq!(replica.view().deletions_expire_at(), Some(due));

    model.delete(due.0 - model.stamp().0, Deletion::of_nothing(), 0);
    assert_eq!(observe(&model).0, 12_000);
    assert_eq!(replica.view().deletions_expire_at(), None);
    model.check_all(&replica.view());
}
