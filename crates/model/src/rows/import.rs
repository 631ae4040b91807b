//! From Arrow batches to [`Rows`].

use arrow::array::{
    Array, ArrayRef, AsArray, RecordBatch, StringViewArray, UInt32Array, downcast_dictionary_array,
};
use arrow::compute::{cast, concat, take};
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
    for (coder, &array) in tags.iter_mut().zip(&arrays[..stem]) {
        downcast_dictionary_array!(
            array => breaks.add(array.keys().values()),
            // Equal texts may lie in different places, so each row is coded.
            _ => {
                coder.append(array)?;
                breaks.add(&coder.column.codes[keys.ends.len()..]);
            }
        );
    }
    let starts = UInt32Array::from(breaks.starts());
    for (coder, &array) in tags.iter_mut().zip(&arrays[..stem]) {
        if array.as_any_dictionary_opt().is_some() {
            coder.append(&take(array, &starts, None).map_err(arrow_failure)?)?;
        } else {
            let codes = &mut coder.column.codes[keys.ends.len()..];
            starts
                .values()
                .iter()
                .enumerate()
                .for_each(|(at, &row)| codes[at] = codes[row as usize]);
            coder.column.codes.truncate(keys.ends.len() + starts.len());
        }
    }
    if let Some((coder, array)) = tags.last_mut().zip(arrays.last()) {
        coder.append(array)?;
    }
    let before = keys.len() as u32;
    keys.ends.extend(ends_of(starts.values(), times.len()).map(|end| before + end));
    keys.times.extend(starts.values().iter().map(|&row| times[row as usize]));
    Ok(())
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
    fn append(&mut self, array: &ArrayRef) -> Result<()> {
        if array.is_empty() {
            return Ok(());
        }
        if array.data_type().is_integer() {
            let wide = cast(array, &DataType::Int64).map_err(arrow_failure)?;
            for run in wide.as_primitive::<Int64Type>().values().chunk_by(PartialEq::eq) {
                let code = self.integer(run[0]);
                self.column.codes.extend(std::iter::repeat_n(code, run.len()));
            }
            return Ok(());
        }

        let dictionary = array.as_any_dictionary_opt();
        // One large dictionary may serve any number of short batches, and is not gone through for each.
        if let Some(coded) = dictionary.filter(|it| it.values().len() / MOST_UNUSED > it.len()) {
            return self.append(&take(coded.values(), coded.keys(), None).map_err(arrow_failure)?);
        }
        let texts = dictionary.map_or(array, |dictionary| dictionary.values());
        let texts = cast(texts, &DataType::Utf8View).map_err(arrow_failure)?;
        let texts = texts.as_string_view();
        downcast_dictionary_array!(
            array => self.append_keys(array.keys().values(), texts),
            _ => self.append_texts(texts),
        );
        Ok(())
    }

    /// Codes keep the order of the sender's dictionary, in which it tends to send its rows too.
    fn append_keys<K: ArrowNativeType>(&mut self, keys: &[K], texts: &StringViewArray) {
        const UNUSED: u32 = u32::MAX;
        if texts.len() == 1 {
            let code = self.text(texts.value(0));
            return self.column.codes.extend(std::iter::repeat_n(code, keys.len()));
        }
        let mut codes = vec![UNUSED; texts.len()];
        keys.iter().for_each(|key| codes[key.as_usize()] = 0);
        for (key, code) in codes.iter_mut().enumerate().filter(|(_, code)| **code != UNUSED) {
            *code = self.text(texts.value(key));
        }
        self.column.codes.extend(keys.iter().map(|key| codes[key.as_usize()]));
    }

    /// Rows come in runs of one tag, and equal views are equal strings.
    fn append_texts(&mut self, texts: &StringViewArray) {
        let mut run = None;
        for (row, &view) in texts.views().iter().enumerate() {
            let code = match run {
                Some((same, code)) if same == view => code,
                _ => self.text(texts.value(row)),
            };
            run = Some((view, code));
            self.column.codes.push(code);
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
