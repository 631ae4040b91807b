//! Turns a chunk of a file into rows of binary `COPY`. Chunks are encoded side by side.
//!
//! A row begins with its key, in the table's order, whatever order the file has.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use trefoil_model::{ColumnType, Error, ErrorKind};
use trefoil_session::RoundedOff;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::columns::{Fate, Mapping};
use super::declared;
use super::numbers::NumberOptions;
use super::source::{Chunk, Source, Values};
use super::times::{Instants, Times};
use super::values::{Converted, plain};
use crate::definition::Definition;
use crate::file_format::{PutField, field_writer, put_time};

/// The most bytes that are set aside for a chunk's rows before they are known.
const MOST_RESERVED: usize = 4 << 20;

/// How the values of all the files are read.
pub struct Conventions {
    pub times: Times,
    pub numbers: NumberOptions,
}

/// What is the same for all the chunks of one file.
pub struct Encoder {
    table: Arc<Definition>,
    conventions: Arc<Conventions>,
    mapping: Mapping,
    unit: &'static str,
    scales: HashMap<String, u16>,
    /// The table's columns that its rows have.
    sent: Vec<usize>,
}

#[derive(Default)]
pub struct Encoded {
    pub bytes: Vec<u8>,
    pub rows: Vec<Row>,
    /// For each row, if the series' clocks are followed: a hash of its series, and what its time may mean.
    pub clocks: Vec<(u128, Instants)>,
    /// The rows whose times come twice, each as it is in the second pass.
    pub later: Vec<(usize, Vec<u8>, u128)>,
}

pub struct Row {
    /// Where its bytes end. It has none if it only says that an empty cell's series has had a time.
    pub end: usize,
    /// In its file.
    pub place: u64,
    /// A hash of its key.
    pub key: u128,
}

/// A column in the type of the table's.
enum Typed {
    Times(Vec<Option<Instants>>, RoundedOff),
    Other(ArrayRef),
}

/// Which of a column's values a row gets.
#[derive(Clone, Copy)]
enum Pick {
    Row,
    Only,
    /// The name of the column that the row is unpivoted from.
    Name,
}

/// One row to be sent.
#[derive(Clone, Copy)]
struct Cell {
    row: usize,
    /// Among the columns that are unpivoted.
    column: usize,
    /// Which of its [`Instants`] its time is.
    instant: usize,
}

impl Encoder {
    pub fn new(
        table: Arc<Definition>,
        conventions: Arc<Conventions>,
        mapping: Mapping,
        source: &Source,
    ) -> Self {
        let is_given = |&at: &usize| mapping.sources(at).count() + mapping.flags_for(at) > 0;
        let mut sent = Vec::from_iter((0..table.columns.len()).filter(is_given));
        sent.sort_by_key(|&at| {
            (!table.is_key(&table.columns[at]), table.columns[at] != table.time)
        });
        Self { table, conventions, mapping, unit: source.unit, scales: source.scales.clone(), sent }
    }

    /// The names of the columns that its rows have.
    pub fn columns(&self) -> Vec<String> {
        self.sent.iter().map(|&at| self.table.columns[at].clone()).collect()
    }

    pub fn encode(&self, chunk: Chunk) -> Result<Encoded> {
        let Mapping { columns, unpivot, .. } = &self.mapping;
        let values = chunk(columns)?;
        let (mut names, mut unpivoted) = (Vec::new(), Vec::new());
        for (at, column) in columns.iter().enumerate() {
            if let Fate::Unpivoted(name) = &column.fate {
                names.push(name.as_str());
                unpivoted.push(self.typed_at(&values, at, &values.columns[at])?);
            }
        }
        let is_unpivoted = |&column: &usize| unpivot.is_some_and(|[_, value]| value == column);
        let typed = self
            .sent
            .iter()
            .map(|it| (!is_unpivoted(it)).then(|| self.column(*it, &values, &names)).transpose());
        let typed = typed.collect::<Result<Vec<_>>>()?;
        let writers = Vec::from_iter(
            typed.iter().map(|it| it.as_ref().map(|(typed, pick)| (typed.writers(), *pick))),
        );
        let unpivoted_writers = Vec::from_iter(unpivoted.iter().map(Typed::writers));

        let is_time = |&&at: &&usize| self.table.columns[at] == self.table.time;
        let time = self.sent.first().filter(is_time).filter(|_| self.table.has_key());
        let times = match typed.first().filter(|_| time.is_some()) {
            Some(Some((Typed::Times(times, _), pick))) => Some((times, *pick)),
            _ => None,
        };
        let keys =
            self.sent.iter().filter(|&&at| self.table.is_key(&self.table.columns[at])).count();
        let instants =
            |cell: Cell| times.and_then(|(times, pick)| times[pick.of(cell)]).unwrap_or_default();
        // Returns the hashes of its series and of its key, in which the time's nanoseconds do not count.
        let put = |cell: Cell, out: &mut Vec<u8>| {
            out.extend_from_slice(&(writers.len() as u16).to_be_bytes());
            let mut tags = out.len()..out.len();
            for (at, writer) in writers.iter().enumerate() {
                match writer {
                    Some((writers, pick)) => writers[cell.instant](pick.of(cell), out),
                    None => unpivoted_writers[cell.column][cell.instant](cell.row, out),
                }
                if at < keys {
                    tags =
                        if at == 0 && times.is_some() { out.len() } else { tags.start }..out.len();
                }
            }
            let series = xxh3_128(&out[tags]);
            let time = instants(cell)[cell.instant];
            (series, xxh3_128_with_seed(&series.to_le_bytes(), time as u64))
        };

        let comes_twice = |column: &Option<(Typed, Pick)>, cell: Cell| {
            let Some((Typed::Times(times, _), pick)) = column else { return false };
            times[pick.of(cell)].is_some_and(|[earlier, later]| earlier != later)
        };

        let is_followed = times.is_some() && self.conventions.times.are_in_order();
        let mut encoded = Encoded::default();
        for (row, &place) in values.places.iter().enumerate() {
            for column in 0..unpivoted.len().max(1) {
                let cell = Cell { row, column, instant: 0 };
                let [earlier, later] = instants(cell);
                if unpivoted.get(column).is_some_and(|it| !it.has(row)) {
                    if earlier != later {
                        let (series, key) = put(cell, &mut Vec::new());
                        encoded.clocks.push((series, [earlier, later]));
                        encoded.later.push((encoded.rows.len(), Vec::new(), key));
                        encoded.rows.push(Row { end: encoded.bytes.len(), place, key });
                    }
                    continue;
                }
                if earlier != later {
                    let mut bytes = Vec::new();
                    let (_, key) = put(Cell { instant: 1, ..cell }, &mut bytes);
                    encoded.later.push((encoded.rows.len(), bytes, key));
                } else if let Some(at) = typed.iter().position(|it| comes_twice(it, cell)) {
                    anyhow::bail!(
                        "{} {place}, column \"{}\": its time is ambiguous, and in-order can follow only \
                         a time in the table's key; give --repeated-hour earlier or later",
                        self.unit,
                        self.table.columns[self.sent[at]]
                    );
                }
                let (series, key) = put(cell, &mut encoded.bytes);
                encoded.clocks.extend(is_followed.then_some((series, [earlier, later])));
                if encoded.rows.is_empty() {
                    // Most rows are about as long as the first, and a buffer that grew would be copied.
                    let rows = values.places.len() * unpivoted.len().max(1);
                    encoded.bytes.reserve((rows * (encoded.bytes.len() + 8)).min(MOST_RESERVED));
                    encoded.rows.reserve(rows.min(MOST_RESERVED / size_of::<Row>()));
                }
                encoded.rows.push(Row { end: encoded.bytes.len(), place, key });
            }
        }
        Ok(encoded)
    }

    /// The values for one of the table's columns, given the `names` of those that are unpivoted.
    fn column(&self, column: usize, values: &Values, names: &[&str]) -> Result<(Typed, Pick)> {
        let of_flag = |flag: &str, texts: &[&str]| {
            let texts: ArrayRef = Arc::new(StringViewArray::from_iter_values(texts));
            let typed = self.typed((&texts, None), column);
            typed.map_err(|(_, error)| fault(flag, &self.table.columns[column], &error))
        };
        let constant = self.mapping.constants.iter().find(|it| it.0 == column);
        Ok(match (&Vec::from_iter(self.mapping.sources(column))[..], constant) {
            (&[only], _) => (self.typed_at(values, only, &values.columns[only])?, Pick::Row),
            (&[date, clock], _) => {
                let text = |at: usize| {
                    self.located(values, at, plain(&values.columns[at], ColumnType::Text))
                };
                let (dates, clocks) = (text(date)?, text(clock)?);
                let both = dates.as_string_view().iter().zip(clocks.as_string_view());
                let join = |(row, both)| match both {
                    (Some(date), Some(clock)) => Ok(Some(format!("{date} {clock}"))),
                    (None, None) => Ok(None),
                    (first, _) => {
                        let error = ErrorKind::InvalidText
                            .error("it is empty, and the other part of its time is not");
                        let empty = if first.is_none() { date } else { clock };
                        self.located(values, empty, Err((row, error)))
                    }
                };
                let joined = both.enumerate().map(join).collect::<Result<StringViewArray>>()?;
                (self.typed_at(values, date, &(Arc::new(joined) as _))?, Pick::Row)
            }
            (_, Some((_, text))) => (of_flag("--set", &[text])?, Pick::Only),
            _ => (of_flag("--unpivot", names)?, Pick::Name),
        })
    }

    fn typed_at(&self, values: &Values, at: usize, array: &ArrayRef) -> Result<Typed> {
        let column = match (&self.mapping.columns[at].fate, self.mapping.unpivot) {
            (&Fate::Saved(column), _) | (_, Some([_, column])) => column,
            _ => unreachable!("no other column is read"),
        };
        let scale = self.scales.get(&self.mapping.columns[at].name).copied();
        self.located(values, at, self.typed((array, scale), column))
    }

    fn typed(&self, (array, scale): (&ArrayRef, Option<u16>), column: usize) -> Converted<Typed> {
        let Conventions { times, numbers } = &*self.conventions;
        if let Some(ty) = &self.table.declared[column] {
            return declared::convert((array, scale), ty, &self.conventions).map(Typed::Other);
        }
        match self.table.types[column] {
            // Only the key's time takes what was rounded off it.
            ColumnType::Timestamp if self.table.columns[column] != self.table.time => {
                times.read_rounded(array).map(|times| Typed::Times(times, RoundedOff::default()))
            }
            ColumnType::Timestamp => {
                times.read(array).map(|(times, rest)| Typed::Times(times, rest))
            }
            ty => numbers.convert(&plain(array, ty)?, ty).map(Typed::Other),
        }
    }

    fn located<T>(&self, values: &Values, column: usize, outcome: Converted<T>) -> Result<T> {
        outcome.map_err(|(row, error)| {
            fault(
                &format!("{} {}", self.unit, values.places[row]),
                &self.mapping.columns[column].name,
                &error,
            )
        })
    }
}

fn fault(place: &str, column: &str, error: &Error) -> anyhow::Error {
    let hint = error.hint.as_ref().map(|it| format!("\n{it}")).unwrap_or_default();
    anyhow!(
        "{place}, column \"{column}\": {} (SQLSTATE {}){hint}",
        error.message,
        error.kind.sqlstate()
    )
}

impl Typed {
    fn has(&self, row: usize) -> bool {
        match self {
            Self::Times(times, _) => times[row].is_some(),
            Self::Other(array) => array.is_valid(row),
        }
    }

    /// One for each of a row's [`Instants`].
    fn writers(&self) -> [PutField<'_>; 2] {
        [0, 1].map(|instant| match self {
            Self::Times(times, rest) => Box::new(move |row: usize, out: &mut Vec<u8>| {
                put_time(times[row].map(|it| it[instant]), rest.of(row), out)
            }),
            Self::Other(array) => field_writer(array),
        })
    }
}

impl Pick {
    fn of(self, cell: Cell) -> usize {
        match self {
            Self::Row => cell.row,
            Self::Only => 0,
            Self::Name => cell.column,
        }
    }
}
