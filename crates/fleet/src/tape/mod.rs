//! A run's rows and queries, written out so that another database can be given the same.
//!
//! The rows are those that the table holds once a run's writes have stopped: each key once, with
//! its correction if that had been sent. So whoever loads them is spared the replacing.

mod describe;
mod operations;
mod queries;

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{
    ArrayRef, DictionaryArray, Float64Array, Int32Array, RecordBatch, StringArray,
    TimestampMillisecondArray,
};
use arrow::ipc::writer::StreamWriter;
use serde::Serialize;

use self::queries::Queries;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::data::operations::Operations;
use crate::data::{Fleet, MODELS, REGIONS, SENSORS, Version};
use crate::options::Panels;

/// A batch ends with the first second that takes it past this.
const ROWS_PER_BATCH: usize = 500_000;

/// The options of `trefoil-tape`.
#[derive(clap::Parser)]
#[command(about = "Writes the benchmark's rows or queries to standard output.")]
pub struct TapeOptions {
    /// As for `trefoil bench`
    #[arg(long)]
    seed: u64,
    /// As for `trefoil bench`
    #[arg(long)]
    turbines: usize,
    /// As for `trefoil bench`
    #[arg(long)]
    sites: usize,
    /// As for `trefoil bench`, with the clocks that are its default
    #[arg(long, value_enum, default_value_t = Panels::Fixed)]
    panels: Panels,
    /// Where history begins, in seconds since 1970
    #[arg(long)]
    first_second: i64,
    /// When the writes stopped, in microseconds since 1970
    #[arg(long)]
    until: Micros,
    #[command(subcommand)]
    track: Track,
}

#[derive(clap::Subcommand)]
enum Track {
    /// The rows of the seconds from FIRST up to END, as an Arrow stream. Every batch's dictionaries
    /// have all of a tag's names.
    Rows { first: i64, end: i64 },
    /// The rows of `fleet_assets`, as lines of JSON
    Assets,
    /// The tables of joined panels, as one line of JSON
    Operations,
    /// The last REFRESHES of every dashboard before the writes stopped, as lines of JSON
    Panels { panel_rate: f64, refreshes: i64 },
    /// So many of the analysts' queries
    Studies { count: usize },
}

/// Writes what the options ask for.
pub fn tape(options: &TapeOptions, out: impl Write) -> Result<()> {
    let &TapeOptions { seed, turbines, sites, panels, first_second, until, ref track } = options;
    let fleet = Fleet::new(seed, turbines, sites)?;
    let fleet = Arc::new(match panels {
        Panels::Fixed => fleet,
        Panels::Varied | Panels::Mixed | Panels::Joined => fleet.with_uneven_clocks(seed),
    });
    let queries = Queries::new(&fleet, seed, panels, first_second * SECOND..until);
    match *track {
        Track::Rows { first, end } => write_rows(&fleet, first..end, until, out),
        Track::Assets => write_lines(describe::assets(&fleet), out),
        Track::Operations => write_lines(
            [operations::tables(&fleet, &Operations::new(seed, first_second * SECOND), until)],
            out,
        ),
        Track::Panels { panel_rate, refreshes } => {
            write_lines(queries.panels(panel_rate, refreshes), out)
        }
        Track::Studies { count } => write_lines((0..count).map(|it| queries.study(it)), out),
    }
}

fn write_lines(lines: impl IntoIterator<Item: Serialize>, mut out: impl Write) -> Result<()> {
    for line in lines {
        writeln!(out, "{}", serde_json::to_string(&line)?)?;
    }
    Ok(out.flush()?)
}

fn write_rows(fleet: &Fleet, seconds: Range<i64>, until: Micros, out: impl Write) -> Result<()> {
    let mut rows = Settled::default();
    let mut stream = StreamWriter::try_new(out, &Settled::default().batch(fleet)?.schema())?;
    for second in seconds {
        if rows.values.len() >= ROWS_PER_BATCH {
            stream.write(&std::mem::take(&mut rows).batch(fleet)?)?;
        }
        (0..fleet.sites.len()).for_each(|site| rows.add(fleet, site, second, until));
    }
    stream.write(&rows.batch(fleet)?)?;
    Ok(stream.finish()?)
}

/// Rows as they stand after their corrections.
#[derive(Default)]
struct Settled {
    milliseconds: Vec<i64>,
    turbines: Vec<usize>,
    sensors: Vec<i32>,
    values: Vec<f64>,
}

impl Settled {
    fn add(&mut self, fleet: &Fleet, site_index: usize, second: i64, until: Micros) {
        let site = &fleet.sites[site_index];
        let plan = site.plan(second);
        if plan.batch.due > until {
            return;
        }
        let is_corrected = plan.correction.is_some_and(|correction| correction.due <= until);
        let moment = fleet.moment(site_index, second);
        for (local, turbine) in site.turbines.clone().enumerate() {
            let Some(moment) = moment.turbine(turbine) else { continue };
            for sensor in 0..SENSORS {
                let version =
                    match is_corrected && plan.corrected.contains(&(local * SENSORS + sensor)) {
                        true => Version::Corrected,
                        false => Version::Original,
                    };
                if let Some(value) = moment.reading(sensor, version) {
                    self.sensors.push(sensor as i32);
                    self.values.push(value);
                }
            }
            self.turbines.resize(self.values.len(), turbine);
            self.milliseconds.resize(self.values.len(), fleet.time(turbine, second) / MILLISECOND);
        }
    }

    fn batch(self, fleet: &Fleet) -> Result<RecordBatch> {
        let keys = |of_turbine: &dyn Fn(usize) -> usize| {
            let keys: Vec<i32> = (0..fleet.turbines.len()).map(|t| of_turbine(t) as i32).collect();
            self.turbines.iter().map(|&turbine| keys[turbine]).collect()
        };
        let site = |turbine: usize| fleet.turbines[turbine].site;
        Ok(RecordBatch::try_from_iter([
            ("time", Arc::new(TimestampMillisecondArray::from(self.milliseconds)) as ArrayRef),
            ("region", tag(keys(&|turbine| fleet.sites[site(turbine)].region), REGIONS)?),
            ("site", tag(keys(&site), fleet.sites.iter().map(|site| &site.name))?),
            ("model", tag(keys(&|turbine| fleet.turbines[turbine].model), MODELS)?),
            ("turbine", tag(keys(&|turbine| turbine), fleet.turbines.iter().map(|t| &t.name))?),
            ("sensor", tag(self.sensors, fleet.sensors.iter().map(|sensor| &sensor.name))?),
            ("value", Arc::new(Float64Array::from(self.values))),
        ])?)
    }
}

fn tag(keys: Vec<i32>, names: impl IntoIterator<Item: AsRef<str>>) -> Result<ArrayRef> {
    let names = Arc::new(StringArray::from_iter_values(names));
    Ok(Arc::new(DictionaryArray::try_new(Int32Array::from(keys), names)?))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::data::Outbox;

    #[test]
    fn the_rows_are_those_that_the_writes_leave_in_the_table() {
        // One of the two sites keeps even clocks.
        let fleet = Fleet::new(5, 8, 2).unwrap().with_uneven_clocks(5);
        let (first, end) = (1_000, 1_200);
        let (mut written, mut settled) = (BTreeMap::new(), Settled::default());
        for (index, site) in fleet.sites.iter().enumerate() {
            let rows = fleet.rows(index, &Outbox::new(first).take(site, end * SECOND));
            for n in 0..rows.values.len() {
                let turbine = site.turbines.start + usize::from(rows.turbines[n]);
                let key = (rows.times[n] / MILLISECOND, turbine, i32::from(rows.sensors[n]));
                written.insert(key, rows.values[n]);
            }
            (first..=end).for_each(|second| settled.add(&fleet, index, second, end * SECOND));
        }
        let Settled { milliseconds, turbines, sensors, values } = settled;
        let row = |n: usize| ((milliseconds[n], turbines[n], sensors[n]), values[n]);
        assert_eq!(values.len(), written.len());
        assert!((0..values.len()).map(row).collect::<BTreeMap<_, _>>() == written);
    }
}
