//! Rows as a binary `COPY`.

use bytes::{BufMut, Bytes};
use futures::SinkExt;
use tokio_postgres::{Client, Error};

use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, MODELS, REGIONS, Rows};

const STATEMENT: &str = "COPY readings (time, region, site, model, turbine, sensor, value) \
                         FROM STDIN WITH (FORMAT binary)";

/// The signature, no flags and no header extension.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

/// PostgreSQL counts time from the year 2000.
const POSTGRES_EPOCH: Micros = 946_684_800 * SECOND;

const MESSAGE_BYTES: usize = 256 << 10;

pub fn encode(fleet: &Fleet, site: usize, rows: &Rows) -> Bytes {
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
    data.into()
}

fn fields(texts: &[&str]) -> Vec<u8> {
    let mut fields = vec![];
    for text in texts {
        fields.put_i32(text.len() as i32);
        fields.put_slice(text.as_bytes());
    }
    fields
}

pub async fn send(client: &Client, data: &Bytes) -> Result<(), Error> {
    let mut sink = std::pin::pin!(client.copy_in(STATEMENT).await?);
    for message in data.chunks(MESSAGE_BYTES) {
        sink.feed(data.slice_ref(message)).await?;
    }
    sink.finish().await.map(drop)
}
