//! From Arrow batches to [`Rows`].

use arrow::array::{
    Array, ArrayAccessor, ArrayRef, AsArray, GenericStringArray, OffsetSizeTrait, RecordBatch,
    StringViewArray, downcast_dictionary_array,
};
use arrow::compute::{cast, concat};
use arrow::datatypes::{ArrowNativeType, DataType, Int64Type, TimestampMicrosecondType};
use foldhash::HashMap;

use super::keys::{Breaks, ends_of};
use super::{Keys, Nulls, Rows, Tag, TagColumn, arrow_failure, is_all_null};
use crate::{ErrorKind, Result, Table};

/// A dictionary is taken whole unless it has over so many values for each row.
const MOST_UNUSED: usize = 64;

impl Rows {
    /// Takes the rows of batches that have the table's columns, in its order and of its Arrow
    /// types. A text tag may also be `Utf8`, `LargeUtf8` or a dictionary of any of the three.
    ///
    /// Fails on a null key, naming its row (from 1) and column.
    pub fn from_batches(table: &Table, batches: &[RecordBatch]) -> Result<Self> {
        let rows = batches.iter().map(RecordBatch::num_rows).sum();
        let mut keys = Keys::default();
        let mut tags: Vec<TagCoder> = table.tags.iter().map(|_| TagCoder::default()).collect();
        tags.last_mut().into_iter().for_each(|coder| coder.column.codes.reserve_exact(rows));
        for batch in batches {
            check(table, batch, keys.len())?;
            append_bursts(table, batch, &mut keys, &mut tags)?;
        }
        keys.tags = tags.into_iter().map(|coder| coder.column).collect();

        let mut nulls = Nulls::new(rows);
        let value = |&column: &usize| -> Result<ArrayRef> {
            let parts: Vec<&dyn Array> =
                batches.iter().map(|batch| batch.column(column).as_ref()).collect();
            if parts.iter().all(|part| is_all_null(*part)) {
                return Ok(nulls.of(&table.columns[column].ty.arrow()));
            }
            concat(&parts).map_err(arrow_failure)
        };
        Ok(Self::new(keys, table.values.iter().map(value).collect::<Result<_>>()?))
    }
}

/// Finds the bursts in the columns as they are, so that only the first row of each is coded.
fn append_bursts(
    table: &Table,
    batch: &RecordBatch,
    keys: &mut Keys,
    tags: &mut [TagCoder],
) -> Result<()> {
    let times = batch.column(table.time).as_primitive::<TimestampMicrosecondType>().values();
    let (mut breaks, stem) = (Breaks::new(times.len()), tags.len().saturating_sub(1));
    breaks.add(times);
    let arrays = Vec::from_iter(table.tags.iter().map(|&column| batch.column(column)));
    for &array in &arrays[..stem] {
        downcast_dictionary_array!(
            array => breaks.add(array.keys().values()),
            DataType::Utf8 => breaks.add_texts(array.as_string::<i32>()),
            DataType::LargeUtf8 => breaks.add_texts(array.as_string::<i64>()),
            DataType::Utf8View => breaks.add_views(array.as_string_view()),
            _ => breaks.add(wide(array)?.as_primitive::<Int64Type>().values()),
        );
    }
    let starts = breaks.starts();
    for (coder, &array) in tags.iter_mut().zip(&arrays[..stem]) {
        coder.append(array, starts.iter().map(|&row| row as usize))?;
    }
    if let Some((coder, array)) = tags.last_mut().zip(arrays.last()) {
        coder.append(array, 0..array.len())?;
    }
    let (before, first) = (keys.len() as u32, keys.ends.len());
    keys.ends.extend(ends_of(&starts, times.len()).map(|end| before + end));
    keys.times.extend(starts.iter().map(|&row| times[row as usize]));

    // Clients cut their batches by size, and so in the middle of a burst.
    let goes_on = (1..keys.ends.len()).contains(&first)
        && keys.times[first - 1] == keys.times[first]
        && tags[..stem].iter().all(|it| it.column.codes[first - 1] == it.column.codes[first]);
    if goes_on {
        keys.ends.remove(first - 1);
        keys.times.remove(first);
        tags[..stem].iter_mut().for_each(|it| _ = it.column.codes.remove(first));
    }
    Ok(())
}

fn wide(integers: &ArrayRef) -> Result<ArrayRef> {
    cast(integers, &DataType::Int64).map_err(arrow_failure)
}

impl Breaks {
    /// Texts lie one after another, so those of a run are compared all at once, with the same bytes a text further on.
    fn add_texts<O: OffsetSizeTrait>(&mut self, texts: &GenericStringArray<O>) {
        let (offsets, bytes) = (texts.value_offsets(), texts.value_data());
        let text = |row: usize| &bytes[offsets[row].as_usize()..offsets[row + 1].as_usize()];
        let are_like = |row: usize, count: usize| {
            let Some(ends) = offsets.get(row..row + count + 2) else { return false };
            let (first, len) = (ends[0].as_usize(), ends[1] - ends[0]);
            ends.iter().zip(&ends[1..]).fold(true, |all, (&start, &end)| all & (end - start == len))
                && bytes[first..ends[count].as_usize()]
                    == bytes[ends[1].as_usize()..ends[count + 1].as_usize()]
        };
        let mut row = 0;
        while row + 1 < texts.len() {
            if text(row) != text(row + 1) {
                row += 1;
                self.set(row);
                continue;
            }
            row += 1;
            for count in [32, 4] {
                while are_like(row, count) {
                    row += count;
                }
            }
        }
    }

    /// Equal views are equal texts, but equal long texts may lie in different places.
    fn add_views(&mut self, texts: &StringViewArray) {
        for (row, pair) in (1..).zip(texts.views().windows(2)) {
            if pair[0] != pair[1] && texts.value(row - 1) != texts.value(row) {
                self.set(row);
            }
        }
    }
}

/// A row of the wrong shape would stop every replica that applied it, so none gets past here.
fn check(table: &Table, batch: &RecordBatch, rows_before: usize) -> Result<()> {
    if batch.num_columns() != table.columns.len() {
        let (got, wanted) = (batch.num_columns(), table.columns.len());
        return Err(ErrorKind::BadData.error(format!("got {got} columns instead of {wanted}")));
    }
    for (position, (array, column)) in batch.columns().iter().zip(&table.columns).enumerate() {
        let (got, wanted, name) = (array.data_type(), column.ty.arrow(), &column.name);
        let text_tag = table.tags.contains(&position) && is_text(&wanted);
        if *got != wanted && !(text_tag && is_text(got)) {
            let wanted = column.ty.sql_name();
            return Err(ErrorKind::BadData.error(format!("column {name} is {got}, not {wanted}")));
        }
        if !table.values.contains(&position)
            && let Some(nulls) = array.logical_nulls().filter(|nulls| nulls.null_count() > 0)
        {
            let row = rows_before + nulls.iter().take_while(|&valid| valid).count() + 1;
            return Err(ErrorKind::NullKey
                .error(format!("row {row}, column {name}: a primary key column cannot be null")));
        }
    }
    Ok(())
}

fn is_text(ty: &DataType) -> bool {
    match ty {
        DataType::Dictionary(_, values) => values.is_string(),
        plain => plain.is_string(),
    }
}

/// Builds a [`TagColumn`] from arrays that have no nulls.
#[derive(Default)]
struct TagCoder {
    column: TagColumn,
    texts: HashMap<std::sync::Arc<str>, u32>,
    integers: HashMap<i64, u32>,
}

impl TagCoder {
    /// Appends the codes of some rows of an array.
    fn append(
        &mut self,
        array: &ArrayRef,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> Result<()> {
        self.column.codes.reserve(rows.len());
        downcast_dictionary_array!(
            array => {
                let keys = array.keys().values();
                self.append_keys(rows.map(|row| keys[row].as_usize()), array.values());
            }
            DataType::Utf8 => self.append_texts(array.as_string::<i32>(), rows),
            DataType::LargeUtf8 => self.append_texts(array.as_string::<i64>(), rows),
            DataType::Utf8View => self.append_texts(array.as_string_view(), rows),
            _ => {
                let (integers, mut above) = (wide(array)?, None);
                let integers = integers.as_primitive::<Int64Type>().values();
                for integer in rows.map(|row| integers[row]) {
                    let same = above.filter(|&(same, _)| same == integer);
                    let (_, code) = *above.insert(same.unwrap_or_else(|| (integer, self.integer(integer))));
                    self.column.codes.push(code);
                }
            }
        );
        Ok(())
    }

    /// Codes keep the order of the sender's dictionary, in which it tends to send its rows too.
    fn append_keys(
        &mut self,
        keys: impl ExactSizeIterator<Item = usize> + Clone,
        texts: &ArrayRef,
    ) {
        const UNUSED: u32 = u32::MAX;
        let text = |key: usize| match texts.data_type() {
            DataType::Utf8 => texts.as_string::<i32>().value(key),
            DataType::LargeUtf8 => texts.as_string::<i64>().value(key),
            _ => texts.as_string_view().value(key),
        };
        // One large dictionary may serve any number of short batches, and is not gone through for each.
        if texts.len() / MOST_UNUSED > keys.len() {
            for key in keys {
                let code = self.text(text(key));
                self.column.codes.push(code);
            }
            return;
        }
        let mut codes = vec![UNUSED; texts.len()];
        keys.clone().for_each(|key| codes[key] = 0);
        if self.texts.is_empty() {
            let used = codes.iter().filter(|&&code| code != UNUSED).count();
            self.texts.reserve(used);
            self.column.dictionary.reserve(used);
        }
        for (key, code) in codes.iter_mut().enumerate().filter(|(_, code)| **code != UNUSED) {
            *code = self.text(text(key));
        }
        self.column.codes.extend(keys.map(|key| codes[key]));
    }

    /// A source lists its sensors in one order each time, so a text is first compared with the one that last followed the row above.
    fn append_texts<'a>(
        &mut self,
        texts: impl ArrayAccessor<Item = &'a str>,
        rows: impl Iterator<Item = usize>,
    ) {
        const GUESSES: usize = 512;
        let (mut followers, mut above) = ([None::<(&str, u32)>; GUESSES], 0);
        for text in rows.map(|row| texts.value(row)) {
            let follower = &mut followers[above as usize % GUESSES];
            above = match *follower {
                Some((same, code)) if same == text => code,
                _ => follower.insert((text, self.text(text))).1,
            };
            self.column.codes.push(above);
        }
    }

    fn text(&mut self, text: &str) -> u32 {
        if let Some(&code) = self.texts.get(text) {
            return code;
        }
        let (code, text) = (self.texts.len() as u32, std::sync::Arc::<str>::from(text));
        self.column.dictionary.push(Tag::Text(text.clone()));
        self.texts.insert(text, code);
        code
    }

    fn integer(&mut self, integer: i64) -> u32 {
        let dictionary = &mut self.column.dictionary;
        *self.integers.entry(integer).or_insert_with(|| {
            dictionary.push(Tag::Integer(integer));
            dictionary.len() as u32 - 1
        })
    }
}
