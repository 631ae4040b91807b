//! The messages that answered one statement, read only if someone asks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::str::FromStr;

use bytes::Buf;
use tokio_postgres::types::Type;

use crate::check::Cell;
use crate::clock::{Micros, SECOND};

/// PostgreSQL counts time from the year 2000.
pub const POSTGRES_EPOCH: Micros = 946_684_800 * SECOND;

const DESCRIPTION: u8 = b'T';
const ROW: u8 = b'D';

pub struct Reply(pub(super) Vec<u8>);

struct Column<'a> {
    name: &'a [u8],
    /// None if its values come as text.
    binary: Option<u32>,
}

/// A row in text, whose cells can be asked for by name.
pub struct Record<'a>(Vec<(&'a [u8], Cell<'a>)>);

impl Reply {
    /// A row that is malformed has no cells.
    pub fn rows(&self) -> impl Iterator<Item = Vec<Cell<'_>>> {
        let columns = self.columns();
        self.bodies(ROW).map(move |body| cells(&columns, body).unwrap_or_default())
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let columns = self.columns();
        self.rows().map(move |row| Record(columns.iter().map(|c| c.name).zip(row).collect()))
    }

    /// The first cell of a reply in text, unless it is null or there is none.
    pub fn scalar(&self) -> Option<&str> {
        self.rows().next()?.first()?.text()
    }

    /// Equal for replies that have the same rows, in any order.
    pub fn digest(&self) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        self.bodies(ROW).map(|row| hasher.hash_one(row)).fold(0, u64::wrapping_add)
    }

    fn bodies(&self, wanted: u8) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        let messages = std::iter::from_fn(move || next_message(&mut rest));
        messages.filter_map(move |(kind, body)| (kind == wanted).then_some(body))
    }

    fn columns(&self) -> Vec<Column<'_>> {
        let mut rest = self.bodies(DESCRIPTION).next().and_then(|b| b.get(2..)).unwrap_or_default();
        let column = || {
            let name = rest.split_off(..rest.iter().position(|&byte| byte == 0)?)?;
            // After the name's end: table, number, type, size, modifier and format.
            let fields = rest.split_off(..19)?;
            let (ty, format) = ((&fields[7..]).get_u32(), (&fields[17..]).get_u16());
            Some(Column { name, binary: (format == 1).then_some(ty) })
        };
        std::iter::from_fn(column).collect()
    }
}

impl Record<'_> {
    /// None if it is null, or this version of the server has no such column.
    pub fn get<T: FromStr>(&self, name: &str) -> Option<T> {
        self.0.iter().find(|(own, _)| *own == name.as_bytes())?.1.text()?.parse().ok()
    }
}

/// Takes a message's kind and body off the front, if all of it is there.
pub(super) fn next_message<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let mut rest = *bytes;
    let (kind, length) = (rest.try_get_u8().ok()?, rest.try_get_u32().ok()? as usize);
    let body = rest.split_off(..length.saturating_sub(4))?;
    *bytes = rest;
    Some((kind, body))
}

fn cells<'a>(columns: &[Column], mut row: &'a [u8]) -> Option<Vec<Cell<'a>>> {
    if usize::from(row.try_get_u16().ok()?) != columns.len() {
        return None;
    }
    let cell = |column: &Column| {
        let Ok(length) = usize::try_from(row.try_get_i32().ok()?) else { return Some(Cell::Null) };
        let raw = row.split_off(..length)?;
        let word = || raw.try_into().ok().map(i64::from_be_bytes);
        Some(match column.binary.map_or(Some(Type::TEXT), Type::from_oid)? {
            Type::TEXT | Type::VARCHAR => Cell::Text(str::from_utf8(raw).ok()?),
            Type::INT4 => Cell::Integer(i32::from_be_bytes(raw.try_into().ok()?).into()),
            Type::NUMERIC => Cell::Float(numeric(raw)?),
            Type::INT8 => Cell::Integer(word()?),
            Type::FLOAT8 => Cell::Float(f64::from_bits(word()? as u64)),
            Type::TIMESTAMPTZ => Cell::Time(word()?.checked_add(POSTGRES_EPOCH)?),
            _ => return None,
        })
    };
    columns.iter().map(cell).collect()
}

/// The double that is nearest to a finite `numeric`, whose digits are in base 10,000.
fn numeric(mut raw: &[u8]) -> Option<f64> {
    let mut word = || raw.try_get_i16().ok();
    let (count, weight, sign, _scale) = (word()?, word()?, word()?, word()?);
    let sign = [(0, '+'), (0x4000, '-')].into_iter().find(|it| it.0 == sign)?.1;
    let digits: String =
        (0..count).map(|_| Some(format!("{:04}", word()?))).collect::<Option<_>>()?;
    format!("{sign}0.{digits}e{}", 4 * (i32::from(weight) + 1)).parse().ok()
}
