//! Works out a table from the first rows of a file.
//!
//! A key with too few columns would have rows replace one another, so it must tell those first rows apart.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use trefoil_model::{ColumnType, OnDuplicate};

use super::columns::{Column, ColumnOptions, Fate, plain_name};
use super::date_forms::Forms;
use super::encoder::Conventions;
use super::numbers::lack_a_flag;
use super::source::{Source, Values};
use super::values::plain;
use crate::client::{quoted_list, quoted_name};
use crate::table_name::TableName;

/// So many chunks are looked at.
const SAMPLED: usize = 16;
/// A text that repeats so few fractions is taken for a tag.
const MOST_VERSIONS: usize = 8;

#[derive(clap::Args)]
#[command(next_help_heading = "Making the table")]
pub struct CreateOptions {
    /// Makes the table from the first file, unless there is one
    #[arg(long)]
    pub create: bool,

    /// Its key: the time, and the columns that tell series apart [default: the first time, the texts before the
    /// first number, and those of --set and of folders such as turbine=T1]. For a table whose key was guessed, it confirms that key
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    key: Vec<String>,
}

/// A column to be made.
struct Draft {
    name: String,
    /// Its values in the sample: none if it comes from a flag, and two lots if it is a date and a clock.
    sample: Vec<ArrayRef>,
    ty: ColumnType,
    /// Whether an export has made it of a `numeric`.
    has_scale: bool,
}

impl Draft {
    fn is_time(&self) -> bool {
        self.ty == ColumnType::Timestamp || self.name == "time"
    }

    fn sql_type(&self) -> &str {
        let is_decimal = self.has_scale || self.sample.iter().any(|it| it.data_type().is_decimal());
        if is_decimal && self.ty == ColumnType::Float64 { "numeric" } else { self.ty.sql_name() }
    }
}

impl CreateOptions {
    /// The columns of `--key`, as a table names them.
    pub fn key(&self, flags: &ColumnOptions, names: &[String]) -> Vec<String> {
        self.key.iter().map(|it| plain_name(flags.name_of(it, names).unwrap_or(it))).collect()
    }

    /// The statement that makes the table. It leaves the `source` as it was.
    pub fn statement(
        &self,
        table: &TableName,
        source: &mut Source,
        flags: &ColumnOptions,
        conventions: &Conventions,
    ) -> Result<String> {
        let sample = sample(source, flags)?;
        let mut drafts = Vec::<Draft>::new();
        for (name, values) in source.names.iter().zip(sample) {
            let (Some(own), Some(values)) =
                (flags.name_of(name, &source.names).filter(|it| !it.is_empty()), values)
            else {
                continue;
            };
            let (plain, ty) = (plain_name(own), type_of(&values, source.has_types, conventions));
            match drafts.iter_mut().find(|it| it.name == plain) {
                Some(first) if first.ty == ColumnType::Timestamp || own != name => {
                    first.ty = ColumnType::Timestamp;
                    first.sample.push(values);
                }
                None if !plain.is_empty() => {
                    let has_scale = source.scales.contains_key(name);
                    drafts.push(Draft { name: plain, sample: vec![values], ty, has_scale })
                }
                _ if flags.unpivot.is_some() => {}
                _ => bail!("column \"{name}\" needs another name; give --rename \"{name}=COLUMN\""),
            }
        }

        let mut key = self.key(flags, &source.names);
        let of_folders = source.names[source.names.len() - source.from_path..].iter();
        let of_folders = Vec::from_iter(
            of_folders.filter_map(|it| flags.name_of(it, &source.names).map(plain_name)),
        );
        // As texts they would sort wrongly, and might be taken for tags.
        for draft in drafts.iter().filter(|it| it.ty == ColumnType::Text && !key.contains(&it.name))
        {
            if let [texts] = &draft.sample[..]
                && !source.has_types
                && draft.name != "time"
                && !of_folders.contains(&draft.name)
                && let Err((_, error)) = conventions.numbers.convert(texts, ColumnType::Float64)
                && lack_a_flag(texts.as_string_view().iter().flatten().map(str::trim))
            {
                bail!(
                    "column \"{}\": {error}\n{}\nIf it is a text, name it in --key, or create the table first.",
                    draft.name,
                    error.advice()
                );
            }
        }
        keep_doubtful_dates_as_texts(&mut drafts, key.first())?;
        if key.is_empty() {
            let is_time = |it: &&Draft| it.is_time();
            let time = drafts.iter().find(is_time).with_context(|| {
                format!(
                    "no column has times; name it with --key, and give any --time-format.{}",
                    source.not_a_header
                )
            })?;
            let leading = drafts.iter().take_while(|it| it.ty == ColumnType::Text || is_time(it));
            let tags = leading.filter(|it| {
                !is_time(it) && it.sample.iter().any(|it| it.logical_null_count() < it.len())
            });
            key.extend([time].into_iter().chain(tags).map(|it| it.name.clone()));
            for name in &of_folders {
                key.extend((!key.contains(name)).then(|| name.clone()));
            }
        }
        let given = flags.set.iter().map(|it| &it.0).chain(flags.unpivot.iter().map(|it| &it.0));
        for name in given.map(|it| plain_name(it)) {
            key.extend((!key.contains(&name)).then(|| name.clone()));
            drafts.push(Draft { name, sample: Vec::new(), ty: ColumnType::Text, has_scale: false });
        }
        if let Some(name) = key.iter().find(|&name| !drafts.iter().any(|it| it.name == *name)) {
            bail!("--key: the file has no column \"{name}\".{}", source.not_a_header);
        }
        if let Some((_, value)) = &flags.unpivot {
            drafts.retain(|it| key.contains(&it.name));
            drafts.push(Draft {
                name: plain_name(value),
                sample: Vec::new(),
                ty: ColumnType::Float64,
                has_scale: false,
            });
        }
        for draft in &mut drafts {
            draft.ty = match (key.iter().position(|it| *it == draft.name), draft.ty) {
                (Some(0), _) => {
                    // A table that its own file cannot fill is not made.
                    if let [only] = &draft.sample[..]
                        && let Err((_, error)) = conventions.times.read(only)
                    {
                        bail!("column \"{}\": {error}\n{}", draft.name, error.advice());
                    }
                    ColumnType::Timestamp
                }
                (Some(_), _) if draft.sample.iter().any(|it| it.data_type().is_integer()) => {
                    ColumnType::Int64
                }
                (Some(_), _) => ColumnType::Text,
                (None, ty) => ty,
            };
        }
        if self.key.is_empty() {
            let key = Vec::from_iter(drafts.iter().filter(|it| key.contains(&it.name)));
            check_tells_apart(&key)?;
            check_has_no_readings(&key, conventions)?;
            if let [time] = key[..] {
                drafts.iter().try_for_each(|it| check_names_no_series(it, time))?;
            }
        }
        let columns =
            drafts.iter().map(|it| format!("{} {}", quoted_name(&it.name), it.sql_type()));
        let columns = Vec::from_iter(columns).join(", ");
        let rule = if self.key.is_empty() {
            OnDuplicate::ReplaceExceptImport
        } else {
            OnDuplicate::Replace
        };
        Ok(format!(
            "CREATE TABLE IF NOT EXISTS {} ({columns}, PRIMARY KEY ({})) WITH (on_duplicate = '{}')",
            table.quoted(),
            quoted_list(&key),
            rule.name()
        ))
    }
}

/// The first values of each column that is not left out.
fn sample(source: &mut Source, flags: &ColumnOptions) -> Result<Vec<Option<ArrayRef>>> {
    let column = |name: &String| {
        let fate = if flags.name_of(name, &source.names).is_some_and(|it| !it.is_empty()) {
            Fate::Saved(0)
        } else {
            Fate::Ignored
        };
        // As for a number, nothing in quotes is no value.
        Column { name: name.clone(), fate, ty: ColumnType::Float64, is_tag: false }
    };
    let columns = Vec::from_iter(source.names.iter().map(column));
    let chunks = source.chunks.by_ref().take(SAMPLED).collect::<Result<Vec<_>>>()?;
    let values = chunks.iter().map(|chunk| chunk(&columns)).collect::<Result<Vec<Values>>>();
    let values = values.map_err(|error| anyhow::anyhow!("{error:#}{}", source.not_a_header))?;
    ensure!(!values.is_empty(), "the file has no rows to make a table from");
    let rest = std::mem::replace(&mut source.chunks, Box::new(std::iter::empty()));
    source.chunks = Box::new(chunks.into_iter().map(Ok).chain(rest));
    let whole = |at: usize| {
        arrow::compute::concat(&Vec::from_iter(values.iter().map(|it| &*it.columns[at])))
    };
    Ok((0..columns.len())
        .map(|at| columns[at].is_read().then(|| whole(at)).transpose())
        .collect::<Result<_, _>>()?)
}

/// A column of CSV that has only whole numbers so far may still come to a fraction, so it gets doubles if they hold those.
fn type_of(
    values: &ArrayRef,
    has_type: bool,
    Conventions { times, numbers }: &Conventions,
) -> ColumnType {
    match values.data_type() {
        DataType::Boolean => return ColumnType::Boolean,
        DataType::Float32 => return ColumnType::Float32,
        ty if ty.is_integer() => return ColumnType::Int64,
        ty if ty.is_numeric() => return ColumnType::Float64,
        DataType::Timestamp(..) | DataType::Date32 | DataType::Date64 => {
            return ColumnType::Timestamp;
        }
        _ => {}
    }
    let Ok(texts) = plain(values, ColumnType::Text) else { return ColumnType::Text };
    let all = || texts.as_string_view().iter().flatten().map(str::trim);
    let is_code = |text: &str| matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..]);
    let is_flag = |text: &str| ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(text));
    let is_integer =
        |text: &str| text.trim_start_matches(['-', '+']).bytes().all(|it| it.is_ascii_digit());
    let is_long = |it: i64| it.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
    if numbers.convert(&texts, ColumnType::Float64).is_ok() {
        return match numbers.convert(&texts, ColumnType::Int64) {
            _ if has_type || all().any(is_code) => ColumnType::Text,
            Ok(whole) if whole.as_primitive::<Int64Type>().iter().flatten().any(is_long) => {
                ColumnType::Int64
            }
            Err(_) if all().all(is_integer) => ColumnType::Text,
            _ => ColumnType::Float64,
        };
    }
    // SQL would read `12,345` or `2024-001` as a year and its day.
    let has_one_mark = |text: &str| {
        let groups = Vec::from_iter(text.split(|it: char| !it.is_ascii_digit()).map(str::len));
        matches!(groups[..], [_, 3])
    };
    // A time that is ambiguous is a time, and reading it will name the flag that it needs.
    let is_time =
        times.read(&texts).err().is_none_or(|(_, error)| error.message.contains("ambiguous"));
    match () {
        () if all().all(is_flag) => ColumnType::Boolean,
        () if is_time && !all().any(has_one_mark) => ColumnType::Timestamp,
        () => ColumnType::Text,
    }
}

/// SQL reads many a version or code as a date, and nothing would give its text back. The key's `time` may be given.
fn keep_doubtful_dates_as_texts(drafts: &mut [Draft], time: Option<&String>) -> Result<()> {
    let is_it = |it: &Draft| time.map_or(it.is_time(), |name| it.name == *name);
    let Some(at) = drafts.iter().position(is_it) else { return Ok(()) };
    let (name, of_key) = (drafts[at].name.clone(), Forms::of(&drafts[at].sample[0]));
    let is_doubtful = time.is_none() && name != "time" && drafts[at].sample.len() == 1;
    for draft in drafts.iter_mut().filter(|it| it.is_time() && it.name != name) {
        if let [only] = &draft.sample[..]
            && !Forms::of(only).are_surely_times(&of_key)
        {
            draft.ty = ColumnType::Text;
        }
        ensure!(
            !(is_doubtful && of_key.may_be_versions()),
            "column \"{name}\" may have dates or versions, and \"{}\" may have times too\nGive --key with the time, \
             and then the columns that tell series apart.",
            draft.name
        );
    }
    Ok(())
}

fn check_tells_apart(key: &[&Draft]) -> Result<()> {
    let samples = key.iter().flat_map(|it| &it.sample);
    let texts = samples
        .map(|it| plain(it, ColumnType::Text).map_err(|it| it.1))
        .collect::<Result<Vec<_>, _>>()?;
    let of_row = |row: usize| Vec::from_iter(texts.iter().map(|it| it.as_string_view().value(row)));
    let (mut seen, rows) = (HashSet::new(), texts.first().map_or(0, |it| it.len()));
    if let Some(row) = (0..rows).find(|&row| !seen.insert(of_row(row))) {
        let names = Vec::from_iter(key.iter().map(|it| &*it.name)).join(",");
        bail!(
            "several rows have {}, so the key {names} would not tell them apart\nGive --key {names}, and add to it the \
             columns that do.",
            of_row(row).join(", ")
        );
    }
    Ok(())
}

/// Parquet may hold readings as texts. In the key, each would make a series, and a correction another row. But without
/// a true tag, such as a version, files would replace one another's rows.
fn check_has_no_readings(key: &[&Draft], conventions: &Conventions) -> Result<()> {
    for draft in key.iter().rev().filter(|it| it.ty == ColumnType::Text) {
        let [sample] = &draft.sample[..] else { continue };
        let texts = plain(sample, ColumnType::Text).map_err(|it| it.1)?;
        let Ok(numbers) = conventions.numbers.convert(&texts, ColumnType::Float64) else {
            continue;
        };
        let numbers = || numbers.as_primitive::<Float64Type>().iter().flatten();
        let distinct = HashSet::<u64>::from_iter(numbers().map(f64::to_bits)).len();
        let others = Vec::from_iter(key.iter().copied().filter(|it| it.name != draft.name));
        if distinct > (texts.len() / 2).clamp(1, MOST_VERSIONS)
            && numbers().any(|it| it.fract() != 0.0)
            && check_tells_apart(&others).is_ok()
        {
            bail!(
                "column \"{}\" has numbers as texts, which may be readings or tags\nGive --key with the time, and \
                 then the columns that tell series apart.",
                draft.name
            );
        }
    }
    Ok(())
}

/// With the time alone as the key, the file of another series would replace these rows.
fn check_names_no_series(draft: &Draft, time: &Draft) -> Result<()> {
    let ([sample], ColumnType::Text) = (&draft.sample[..], draft.ty) else { return Ok(()) };
    let texts = plain(sample, ColumnType::Text).map_err(|it| it.1)?;
    let (mut rest, name, time) = (texts.as_string_view().iter(), &draft.name, &time.name);
    match rest.next().flatten() {
        Some(first) if texts.len() > 1 && !first.is_empty() && rest.all(|it| it == Some(first)) => {
            bail!(
                "column \"{name}\" is the same in every row, so it may tell this file's series from others\nGive --key \
             {time},{name} if it does, or else --key {time}."
            )
        }
        _ => Ok(()),
    }
}
