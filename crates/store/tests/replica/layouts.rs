//! That layouts are real: rows are stored in their order, and each suits its own queries.

use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use rand::prelude::*;
use trefoil_model::ColumnType::{Float64, Int32, Text, Timestamp};
use trefoil_model::{Filter, TagSet, TimeRange};
use trefoil_store::{Fetch, Options, Reads, StoredRow, unless_it_must_read};

use crate::inspection::segments_in;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, stage, table};
use crate::random::{Random, every_type};

#[test]
fn a_copy_keeps_its_peers_order_until_merged_and_then_has_its_own() {
    let (table, mut random) = (every_type(), Random::new(1));
    let mut model = Model::new(&table);
    let options = Options { block_rows: 50, ..Options::default() };
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [peer, replica] = [0, 1].map(|at| open(dirs[at].path(), &table, at * 2, &options).unwrap());
    (0..60).for_each(|_| random.write(&mut model));
    model.catch_up(&peer);

    let assert_stored_in = |order: [&str; 4]| {
        let segments = segments_in(dirs[1].path(), usize::MAX).unwrap();
        assert!(segments.len() > 1);
        for segment in segments {
            // The time counts first at the grain, and last exactly. Replaced rows follow a series' live ones.
            let key = |row: &StoredRow| -> (Vec<Cell>, bool, i64) {
                let mut time = 0;
                let cell = |(name, text): (&&str, String)| match *name {
                    "b" | "c" => Cell::Integer(text.parse().unwrap()),
                    "time" => {
                        time = string_to_timestamp_nanos(&text).unwrap() / 1_000;
                        Cell::Integer(time.div_euclid(segment.grain))
                    }
                    _ => Cell::Text(text),
                };
                let cells =
                    order.iter().zip(row.cells.iter().flatten().cloned()).map(cell).collect();
                (cells, row.replaced_at.is_some(), if row.replaced_at.is_some() { 0 } else { time })
            };
            let role = |name| table.role(table.column(name).unwrap());
            assert_eq!(segment.order, order.map(role));
            assert_eq!(segment.stored_rows.len() as u64, segment.rows);
            assert!(segment.stored_rows.iter().map(key).is_sorted());
            let hour = |time: i64| time.div_euclid(3600 * SECOND);
            assert_eq!(hour(segment.time.first), hour(segment.time.last));
            let alone = trefoil_store::inspect(dirs[1].path(), &|it| it == segment.path, 0);
            assert_eq!(alone.unwrap().unwrap().files[0].rows, segment.rows);
        }
    };
    replica.install(stage(&peer.checkpoint().unwrap()).path()).unwrap();
    assert_stored_in(["time", "b", "a", "c"]);
    assert_eq!(replica.stats().foreign_segments, replica.stats().segments);
    while replica.merge().unwrap() {}
    assert_stored_in(["c", "b", "time", "a"]);
}

#[test]
fn a_copy_sorts_first_what_queries_have_asked_about() {
    let (mut model, options) = (ten_series(), Options::default());
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [peer, replica] =
        [0, 1].map(|at| open(dirs[at].path(), &model.table, at, &options).unwrap());
    let hours = [0, 3600, 7200];
    model.write(1, &readings(hours, 1.0));
    model.catch_up(&peer);
    replica.install(stage(&peer.checkpoint().unwrap()).path()).unwrap();

    let [oldest, middle, newest] = hours.map(|second| EPOCH + second * SECOND);
    let time = TimeRange { first: oldest, last: oldest };
    replica.view().estimate(&Filter { time, ..Filter::default() }).unwrap();
    let mut sorted = Vec::new();
    while replica.merge().unwrap() {
        let segments = segments_in(dirs[1].path(), 0).unwrap();
        sorted.push(segments.iter().max_by_key(|segment| &segment.path).unwrap().time.first);
    }
    assert_eq!(sorted, [oldest, newest, middle]);
}

#[test]
fn several_threads_sort_each_segment_of_a_copy_once() {
    let (mut model, options) = (ten_series(), Options::default());
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [peer, replica] =
        [0, 1].map(|at| open(dirs[at].path(), &model.table, at, &options).unwrap());
    model.write(1, &readings((0..12 * 3600).step_by(60), 1.0));
    model.catch_up(&peer);
    replica.install(stage(&peer.checkpoint().unwrap()).path()).unwrap();

    let sort = || std::iter::from_fn(|| replica.sort().unwrap().then_some(())).count();
    let sorted = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(sort)).map(|it| it.join().unwrap())
    });
    assert_eq!((sorted.iter().sum::<usize>(), replica.stats().foreign_segments), (12, 0));
    assert_eq!(replica.view().audit().unwrap(), peer.view().audit().unwrap());
}

#[test]
fn a_layout_of_many_groups_gathers_an_hour_into_one_file_and_names_what_a_scan_will_read() {
    let mut model = ten_series();
    let options = Options { block_rows: 64, segment_bytes: 64 << 10, ..Options::default() };
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let replicas = [0, 1].map(|at| open(dirs[at].path(), &model.table, at, &options).unwrap());
    for spell in 0..12 {
        let row = |second: i64, tag: i64| {
            vec![
                Cell::Integer(EPOCH + second * SECOND),
                Cell::Integer(tag),
                Cell::double((second * tag % 17) as f64),
            ]
        };
        let seconds = (300 * spell..300 * (spell + 1)).step_by(5);
        model.write(
            1,
            &Vec::from_iter(seconds.flat_map(|second| (0..20).map(move |tag| row(second, tag)))),
        );
    }
    for replica in &replicas {
        model.catch_up(replica);
        replica.flush().unwrap();
        replica.set_time_offset(EPOCH + 7200 * SECOND - model.stamp().0);
        replica.come_to_rest();
        while replica.merge().unwrap() {}
    }
    let [by_time, by_tag] = &replicas;
    assert!(by_time.stats().segments > 4 && by_tag.stats().segments == 1);

    // Its lists of blocks are not in memory yet.
    let plan = || by_tag.view().scan(model.stamp(), &Filter::default(), &[2]).unwrap();
    assert!(unless_it_must_read(plan).is_err_and(|indexes| indexes.len() == 1));
    let mut morsels = plan();
    assert!(unless_it_must_read(plan).is_ok());
    let (first, later) = morsels.split_first_mut().unwrap();
    let named: u64 = first.next_fetches(later.iter_mut()).iter().map(Fetch::bytes).sum();
    assert!(later[0].next_fetches([].into_iter()).is_empty());
    let before = Reads::of_this_thread();
    assert_eq!(
        morsels.into_iter().flatten().map(|it| it.unwrap().num_rows()).sum::<usize>(),
        14_400
    );
    assert!((1..=named).contains(&(Reads::of_this_thread() - before).bytes));
    assert_eq!(by_time.view().audit().unwrap(), by_tag.view().audit().unwrap());
}

/// A table of ten series, whose second layout is (tag, time).
fn ten_series() -> Model {
    Model::new(&table(&[("time", Timestamp), ("tag", Int32), ("value", Float64)], 2, &[]))
}

/// A row of each of the ten series in each of these seconds.
fn readings(seconds: impl IntoIterator<Item = i64>, value: f64) -> Vec<Row> {
    let row = |second: i64, tag: i64| {
        vec![Cell::Integer(EPOCH + second * SECOND), Cell::Integer(tag), Cell::double(value)]
    };
    seconds.into_iter().flat_map(|second| (0..10).map(move |tag| row(second, tag))).collect()
}

#[test]
fn replaced_rows_are_stored_beside_their_replacements() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), ten_series());
    let replica = open(dir.path(), &model.table, 0, &Options::default()).unwrap();
    model.write(1, &readings([0], 1.0));
    model.write(1, &readings([0], 2.0));
    model.catch_up(&replica);
    replica.flush().unwrap();

    let rows = segments_in(dir.path(), usize::MAX).unwrap().remove(0).stored_rows;
    assert!(rows.is_sorted_by_key(|row| row.cells[1].clone()), "{rows:?}");
    assert_eq!(rows.iter().filter(|row| row.replaced_at == Some(model.stamp())).count(), 10);
}

#[test]
fn corrections_do_not_drag_later_blocks_into_a_query_of_the_past() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), ten_series());
    let options = Options { block_rows: 100, ..Options::default() };
    let replica = open(dir.path(), &model.table, 1, &options).unwrap();
    for round in 0..20 {
        model.write(1, &readings(round * 100..(round + 1) * 100, 1.0));
        model.write(1, &readings((round > 1).then_some(round), 2.0));
        model.catch_up(&replica);
        replica.flush().unwrap();
    }
    // The ten blocks of the first segment, and none of the 190 after it.
    let time = TimeRange { first: EPOCH + 50 * SECOND, last: EPOCH + 60 * SECOND };
    assert_eq!(replica.view().estimate(&Filter { time, ..Filter::default() }).unwrap().blocks, 10);
}

/// Ten minutes of a small fleet, with gaps, clocks off the second, late batches and corrections.
fn fleet() -> Model {
    let columns = ["time", "region", "site", "model", "turbine", "sensor", "value"];
    let types = [Timestamp, Text, Text, Text, Text, Text, Float64];
    let layouts: [(_, &[_]); 3] = [
        ("by_time", &["time", "site"]),
        ("by_region", &["region", "model", "time"]),
        ("by_sensor", &["sensor", "model", "time"]),
    ];
    let columns: Vec<_> = columns.into_iter().zip(types).collect();
    let (mut model, mut rng) =
        (Model::new(&table(&columns, 6, &layouts)), StdRng::seed_from_u64(0));
    let row = |second: i64, site: i64, series: i64, value: f64| -> Row {
        let (turbine, sensor) = (series / 16, series % 16);
        let tags = [site % 2, site, (site / 2 + turbine) % 3, turbine, sensor];
        let time = Cell::Integer(EPOCH + second * SECOND + site % 3 * 1234);
        let tags = tags.map(|tag| Cell::Text(tag.to_string()));
        [time].into_iter().chain(tags).chain([Cell::double(value)]).collect()
    };
    let mut late: Vec<Vec<Row>> = Vec::new();
    for (second, site) in (0..600).flat_map(|second| (0..4).map(move |site| (second, site))) {
        let present = (0..48).filter(|_| rng.random_bool(0.95));
        let mut rows: Vec<Row> = present.map(|series| row(second, site, series, 1.0)).collect();
        if rng.random_bool(0.02) {
            rows.push(row(rng.random_range(0..=second), site, rng.random_range(0..48), 2.0));
        }
        if rng.random_bool(0.01) {
            late.push(rows);
            continue;
        }
        model.write(SECOND / 4, &rows);
        if let Some(rows) = late.pop_if(|_| rng.random_bool(0.005)) {
            model.write(1, &rows);
        }
    }
    model
}

#[test]
fn each_kind_of_query_reads_the_fewest_blocks_on_its_own_layout() {
    let model = fleet();
    let options = Options {
        block_rows: 128,
        buffer_bytes: 100_000,
        segment_bytes: 2_000_000,
        ..Options::default()
    };
    let filter = |seconds: std::ops::Range<i64>, tags: &[usize]| Filter {
        value_ranges: Vec::new(),
        tests: Vec::new(),
        time: TimeRange {
            first: EPOCH + seconds.start * SECOND,
            last: EPOCH + seconds.end * SECOND,
        },
        tags: tags.iter().map(|&column| (column, TagSet::of(["1".into()]))).collect(),
    };
    // Not at the start of a segment, where every layout has its earliest rows in few blocks.
    let filters = [filter(420..421, &[]), filter(300..600, &[1, 3]), filter(0..600, &[5, 3])];

    let mut blocks = [[0; 3]; 3];
    for layout in 0..3 {
        let dir = tempfile::tempdir().unwrap();
        let replica = open(dir.path(), &model.table, layout, &options).unwrap();
        for entries in 1..=model.log.len() {
            model.apply(&replica, entries);
            if replica.wants_flush() || entries == model.log.len() {
                replica.flush().unwrap();
                while replica.merge().unwrap() {}
            }
        }
        replica.come_to_rest();
        while replica.merge().unwrap() {}
        for (filter, blocks) in filters.iter().zip(&mut blocks) {
            model.check(&replica.view(), model.stamp(), filter, &[0, 4, 6]);
            blocks[layout] = replica.view().estimate(filter).unwrap().blocks;
        }
    }
    for (own, blocks) in blocks.iter().enumerate() {
        let mut others = (0..3).filter(|&other| other != own);
        assert!(others.all(|other| blocks[other] * 2 > blocks[own] * 3), "{blocks:?}");
    }
}
