//! The largest site, sending its history again as fast as the cluster takes it.
//!
//! It sends each second as the table already holds it, with its correction, and passes over those
//! whose correction is still to come. So no answer may change, and the checker need not know.

use std::ops::Range;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::Period;
use crate::check::Ledger;
use crate::client::Ingester;
use crate::clock::SECOND;
use crate::data::{Delivery, Fleet, TIME_WINDOW};
use crate::writers::stride;

const WRITES_IN_FLIGHT: usize = 4;

/// What has been sent again.
#[derive(Clone, Copy, Default)]
pub struct Resent {
    pub rows: u64,
    /// Of the site's readings.
    pub seconds: u64,
    pub refused: u64,
}

/// Starts over whenever it reaches the present, until the period ends.
pub async fn backfill(
    fleet: &Fleet,
    ingester: &Ingester,
    ledger: &Mutex<Ledger>,
    period: &Period,
) -> Result<Resent> {
    let site = (0..fleet.sites.len()).max_by_key(|&site| fleet.sites[site].series()).unwrap_or(0);
    let (first, present) = (ledger.lock().first_second, period.start / SECOND);
    let stride = stride(fleet) / SECOND;
    let starts = (first..present).step_by(stride as usize).cycle();
    let resend = |from: i64| async move {
        let midnight = from - from % TIME_WINDOW + TIME_WINDOW;
        let deliveries = settled(fleet, &ledger.lock(), site, from..midnight.min(from + stride));
        let saved = ingester.write(site, &deliveries).await?;
        let seconds = deliveries.iter().filter(|delivery| !delivery.is_correction).count() as u64;
        anyhow::Ok(Resent { rows: saved.rows as u64, seconds, refused: saved.refused })
    };
    let add = |all: Resent, one: Resent| async move {
        let Resent { rows, seconds, refused } = all;
        Ok(Resent {
            rows: rows + one.rows,
            seconds: seconds + one.seconds,
            refused: refused + one.refused,
        })
    };
    let writes = stream::iter(starts).take_until(period.ended()).map(resend);
    writes.buffer_unordered(WRITES_IN_FLIGHT).try_fold(Resent::default(), add).await
}

/// The deliveries of those of these seconds that will never change again.
fn settled(fleet: &Fleet, ledger: &Ledger, site: usize, seconds: Range<i64>) -> Vec<Delivery> {
    let written = &ledger.sites[site];
    let plans = seconds.map(|second| fleet.sites[site].plan(second));
    let plans = plans.filter(|p| written.has(written.spans.len(), p.correction.unwrap_or(p.batch)));
    plans.flat_map(|plan| [Some(plan.batch), plan.correction]).flatten().collect()
}
