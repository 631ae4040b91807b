//! Rows as a binary `COPY`.

use bytes::BufMut;

use super::reply::POSTGRES_EPOCH;
use crate::data::{Fleet, MODELS, REGIONS, Rows};

pub const STATEMENT: &str = "COPY readings (time, region, site, model, turbine, sensor, value) \
                         FROM STDIN WITH (FORMAT binary)";

/// The signature, no flags and no header extension.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub fn encode(fleet: &Fleet, site: usize, rows: &Rows) -> Vec<u8> {
    let site = &fleet.sites[site];
    let tags = |turbine: usize| {
        let turbine = &fleet.turbines[turbine];
        fields(&[REGIONS[site.region], &site.name, MODELS[turbine.model], &turbine.name])
    };
    let turbines: Vec<_> = site.turbines.clone().map(tags).collect();
    let sensors: Vec<_> = fleet.sensors.iter().map(|sensor| fields(&[&sensor.name])).collect();

    let mut data = Vec::with_capacity(HEADER.len() + rows.values.len() * 104);
    data.put_slice(HEADER);
    for (row, &value) in rows.values.iter().enumerate() {
        data.put_i16(7);
        data.put_i32(8);
        data.put_i64(rows.times[row] - POSTGRES_EPOCH);
        data.put_slice(&turbines[usize::from(rows.turbines[row])]);
        data.put_slice(&sensors[usize::from(rows.sensors[row])]);
        data.put_i32(8);
        data.put_f64(value);
    }
    data.put_i16(-1);
    data
}

fn fields(texts: &[&str]) -> Vec<u8> {
    let mut fields = vec![];
    for text in texts {
        fields.put_i32(text.len() as i32);
        fields.put_slice(text.as_bytes());
    }
    fields
}
