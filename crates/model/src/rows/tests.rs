use std::sync::Arc;
use std::time::Duration;

use arrow::array::{
    ArrayRef, AsArray, DictionaryArray, Float64Array, Int32Array, RecordBatch, StringArray,
    StringViewArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{Float64Type, Int8Type};
use proptest::prelude::*;

use crate::{
    Column, ColumnType, ErrorKind, Filter, Rows, ShardKey, ShardMap, Table, TableDefinition, Tag,
    TagSet,
};

type Row = (i64, String, i32, Option<u64>);

fn table() -> Table {
    let column = |name: &str, ty| Column { name: name.into(), ty };
    Table::new(TableDefinition {
        name: "meters".into(),
        columns: vec![
            column("time", ColumnType::Timestamp),
            column("site", ColumnType::Text),
            column("meter", ColumnType::Int32),
            column("value", ColumnType::Float64),
        ],
        primary_key: vec!["time".into(), "site".into(), "meter".into()],
        shard_by: vec!["site".into()],
        time_window: Some(Duration::from_secs(1)),
        ..TableDefinition::default()
    })
    .unwrap()
}

fn batch(rows: &[Row], site: ArrayRef) -> RecordBatch {
    let time = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.0));
    let value = Float64Array::from_iter(rows.iter().map(|row| row.3.map(f64::from_bits)));
    let columns: [(&str, ArrayRef); 4] = [
        ("time", Arc::new(time.with_timezone("+00:00"))),
        ("site", site),
        ("meter", Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.2)))),
        ("value", Arc::new(value)),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

fn listed(rows: &Rows) -> Vec<Row> {
    let tag = |tag: usize, place| rows.keys.tag(tag, place).to_string();
    let values = rows.values[0].as_primitive::<Float64Type>().iter();
    let row = |(at, value): ((usize, usize), Option<f64>)| {
        (rows.keys.times[at.0], tag(0, at), tag(1, at).parse().unwrap(), value.map(f64::to_bits))
    };
    rows.keys.rows().zip(values).map(row).collect()
}

proptest! {
    #[test]
    fn each_row_reaches_its_partition_in_order_and_bit_for_bit(
        sent in prop::collection::vec(
            (-2_000_000..2_000_000i64, "[a-c]{0,2}(x{20})?", -3..3, any::<Option<u64>>()),
            0..60,
        ),
    ) {
        // Half of the rows are in the burst of the row before.
        let mut sent: Vec<Row> = sent;
        for at in (1..sent.len()).filter(|at| at % 6 < 3) {
            (sent[at].0, sent[at].1) = (sent[at - 1].0, sent[at - 1].1.clone());
        }
        let table = table();
        let (first, rest) = sent.split_at(sent.len() / 3);
        let (second, third) = rest.split_at(rest.len() / 2);
        let coded: DictionaryArray<Int8Type> = first.iter().map(|row| row.1.as_str()).collect();
        let plain = StringViewArray::from_iter_values(second.iter().map(|row| &row.1));
        let joined = StringArray::from_iter_values(third.iter().map(|row| &row.1));
        let batches = [
            batch(first, Arc::new(coded)),
            batch(second, Arc::new(plain)),
            batch(third, Arc::new(joined)),
        ];
        let rows = Rows::from_batches(&table, &batches).unwrap();
        prop_assert_eq!(listed(&rows), sent.clone());

        let windows = rows.windows(|time| table.window_of(time));
        let mut arrived = 0;
        // In every other window, one site is moved and another is split by meter.
        let key = |site| ShardKey::of([&Tag::from(site)]);
        let keys = [(key("a"), vec![(key("a").among(4) + 1) % 4]), (key(""), vec![3, 0, 1])];
        let maps = [ShardMap::default(), ShardMap { keys: keys.into(), split_by: vec![2] }];
        let map = |window: i64| &maps[(window / 1_000_000).rem_euclid(2) as usize];
        for ((window, shard), part) in rows.split(&table, |time| (table.window_of(time), 4, map(table.window_of(time).first))) {
            let belongs = |row: &&Row| {
                let site = TagSet::of([Tag::from(row.1.as_str())]);
                let mut filter = Filter { tags: [(1, site)].into(), ..Filter::default() };
                let of_site = map(window).shards_matching(&table, &filter, 4);
                filter.tags.insert(2, TagSet::of([Tag::Integer(row.2.into())]));
                let of_meter = map(window).shards_matching(&table, &filter, 4);
                assert!(of_meter.len() == 1 && of_site.contains(&of_meter[0]));
                table.window_of(row.0).first == window && of_meter == [shard]
            };
            let expected: Vec<Row> = sent.iter().filter(belongs).cloned().collect();
            prop_assert_eq!(listed(&part.encode().unwrap().decode().unwrap()), expected);
            prop_assert!(windows.iter().any(|range| range.first == window));
            arrived += part.len();
        }
        prop_assert_eq!(arrived, sent.len());
    }
}

proptest! {
    #[test]
    fn a_burst_is_as_long_as_its_texts_agree_wherever_its_batches_are_cut(
        runs in prop::collection::vec(("a{0,3}b?", 1..90usize), 1..12),
        cut: prop::sample::Index,
    ) {
        let sites = runs.iter().flat_map(|(site, len)| std::iter::repeat_n(site.clone(), *len));
        let sent = Vec::from_iter((0..).zip(sites).map(|(meter, site)| (0, site, meter, None)));
        let whole = batch(&sent, Arc::new(StringArray::from_iter_values(sent.iter().map(|row| &row.1))));
        let cut = cut.index(sent.len());
        let batches = [whole.slice(0, cut), whole.slice(cut, sent.len() - cut)];
        let rows = Rows::from_batches(&table(), &batches).unwrap();
        prop_assert_eq!(rows.keys.ends.len(), sent.chunk_by(|a, b| a.1 == b.1).count());
        prop_assert_eq!(listed(&rows), sent);
    }
}

#[test]
fn a_null_key_is_reported_with_its_row_and_column() {
    let rows = vec![(0, String::new(), 0, None); 2];
    let good = batch(&rows, Arc::new(StringArray::from(vec!["a", "b"])));
    let bad = batch(&rows, Arc::new(StringArray::from(vec![Some("a"), None])));
    let error = Rows::from_batches(&table(), &[good, bad]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::NullKey);
    assert!(error.message.starts_with("row 4, column site"), "{error}");
}

#[test]
fn a_flipped_bit_is_noticed_before_decoding() {
    let sent = batch(&[(7, "a".into(), 1, Some(2))], Arc::new(StringArray::from(vec!["a"])));
    let encoded = Rows::from_batches(&table(), &[sent]).unwrap().encode().unwrap();
    let mut bytes = postcard::to_stdvec(&encoded).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    let damaged: crate::EncodedRows = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(damaged.decode().unwrap_err().kind, ErrorKind::Corrupt);
}
