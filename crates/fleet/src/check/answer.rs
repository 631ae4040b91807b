//! An answer as the cluster gave it, kept at eight bytes a cell.

use super::Cell;
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::{Bucket, Key, Query};

#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// Row after row. A key is a time in microseconds, or the number of a site, turbine or sensor.
    /// A measure is an integer or the bits of a float.
    pub cells: Vec<u64>,
    /// The server's `now()`, if the query asks for it and there is a row to carry it.
    pub now: Option<Micros>,
}

impl Answer {
    /// Fails on anything that no right answer could hold.
    pub fn parse<'a>(
        fleet: &Fleet,
        query: &Query,
        rows: impl Iterator<Item = Vec<Cell<'a>>>,
    ) -> Result<Self, String> {
        let mut answer = Self::default();
        for row in rows {
            answer.push(fleet, query, &row).ok_or_else(|| format!("it has the row {row:?}"))?;
        }
        answer.cells.shrink_to_fit();
        Ok(answer)
    }

    fn push(&mut self, fleet: &Fleet, query: &Query, row: &[Cell]) -> Option<()> {
        let mut cells = row.iter().copied();
        for &key in &query.keys {
            self.cells.push(parse_key(fleet, key, cells.next()?)?);
        }
        for measure in &query.measures {
            let cell = cells.next()?;
            self.cells.push(if measure.is_integer() {
                cell.count()?
            } else {
                cell.float()?.to_bits()
            });
        }
        if query.returns_now() {
            let now = cells.next()?.time()?;
            if *self.now.get_or_insert(now) != now {
                return None;
            }
        }
        cells.next().is_none().then_some(())
    }

    pub fn rows(&self, query: &Query) -> std::slice::ChunksExact<'_, u64> {
        self.cells.chunks_exact(query.keys.len() + query.measures.len())
    }
}

fn parse_key(fleet: &Fleet, key: Key, cell: Cell) -> Option<u64> {
    match key {
        Key::Time(_, Bucket::DateBin) => cell.time()?.try_into().ok(),
        Key::Time(_, Bucket::FloorOfEpoch) => {
            let seconds = cell.float().filter(|seconds| seconds.fract() == 0.0)?;
            (seconds as u64).checked_mul(SECOND as u64)
        }
        Key::Site => cell.site(fleet),
        Key::Turbine => cell.turbine(fleet),
        Key::Sensor => cell.sensor(fleet),
    }
}

/// A row, for a person to read.
pub fn describe(fleet: &Fleet, query: &Query, row: &[u64]) -> String {
    let keys = query.keys.iter().zip(row).map(|(key, &cell)| match key {
        Key::Time(..) => clock::iso(cell as Micros),
        Key::Site => fleet.sites[cell as usize].name.clone(),
        Key::Turbine => fleet.turbines[cell as usize].name.clone(),
        Key::Sensor => fleet.sensors[cell as usize].name.clone(),
    });
    let measures = query.measures.iter().zip(&row[query.keys.len()..]).map(|(measure, &cell)| {
        if measure.is_integer() { cell.to_string() } else { f64::from_bits(cell).to_string() }
    });
    format!("({})", keys.chain(measures).collect::<Vec<_>>().join(", "))
}
