//! The sites, writing.
//!
//! A site behaves like a gateway with a queue on disk: it has one write in flight, and its next
//! holds whatever has fallen due. While the cluster keeps up that is one batch a second. When it
//! does not, nothing is dropped and the wait counts against every batch that queued.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};

use crate::client::{Ingester, Saved};
use crate::clock::{self, Micros, SECOND};
use crate::data::{Delivery, Fleet, Outbox};
use crate::pace::Pace;
use crate::progress::Progress;

/// About the most rows in one write. As a `COPY` that is under 64 MiB, and so saved as a whole.
const ROWS_PER_WRITE: usize = 500_000;
const HISTORY_WRITES_PER_NODE: usize = 3;

/// History has reached the present when it is this close. The live writes close the gap.
const CAUGHT_UP: Micros = 2 * SECOND;

/// If this many rounds in a row get no closer to the present, none will.
const MOST_FUTILE_ROUNDS: usize = 10;

pub struct Writers {
    fleet: Arc<Fleet>,
    ingester: Arc<Ingester>,
    /// With the number of each one's site.
    outboxes: Vec<(usize, Outbox)>,
    /// Every site has delivered what was due by this time.
    reached: Micros,
}

/// A write that has been acknowledged.
pub struct Receipt {
    pub site: usize,
    pub deliveries: Vec<Delivery>,
    /// The seconds that the site will no longer correct, because of attempts with unknown outcomes.
    pub withheld: Vec<i64>,
    pub saved: Saved,
}

/// The longest stretch of time that one write covers.
pub fn stride(fleet: &Fleet) -> Micros {
    let largest = fleet.sites.iter().map(|site| site.series()).max().unwrap_or(1);
    (ROWS_PER_WRITE / largest).max(1) as Micros * SECOND
}

impl Writers {
    pub fn new(fleet: Arc<Fleet>, ingester: Arc<Ingester>, first_second: i64) -> Self {
        let outboxes =
            (0..fleet.sites.len()).map(|site| (site, Outbox::new(first_second))).collect();
        Self { fleet, ingester, outboxes, reached: first_second * SECOND }
    }

    /// Only these sites, from where other drivers left them.
    pub fn resume(
        fleet: Arc<Fleet>,
        ingester: Arc<Ingester>,
        progress: &Progress,
        sites: &[usize],
    ) -> Self {
        let resume = |&site: &usize| {
            let (past, mut outbox) = (&progress.sites[site], Outbox::new(progress.first_second));
            outbox.skip(&fleet.sites[site], past.reached);
            outbox.withhold_corrections(&past.withheld);
            (site, outbox)
        };
        let outboxes = sites.iter().map(resume).collect();
        let reached = sites.iter().map(|&site| progress.sites[site].reached).min();
        Self { fleet, ingester, outboxes, reached: reached.unwrap_or_else(clock::now) }
    }

    pub fn reached(&self) -> Micros {
        self.reached
    }

    /// Sends the past as fast as the cluster takes it, up to the present. All sites go through it
    /// together, a stride at a time, so that rows arrive in about the order that they would have.
    pub async fn load_history(&mut self, observe: impl Fn(Receipt)) -> Result<()> {
        self.load_history_until(Micros::MAX, observe).await.map(drop)
    }

    /// Stops at that time or at the present, and returns where.
    pub async fn load_history_until(
        &mut self,
        end: Micros,
        observe: impl Fn(Receipt),
    ) -> Result<Micros> {
        let (fleet, ingester, observe) = (&*self.fleet, &*self.ingester, &observe);
        let start = self.reached;
        let bar = progress_bar();
        let (mut least_behind, mut futile_rounds) = (Micros::MAX, 0);
        while let behind = clock::now() - self.reached
            && behind > CAUGHT_UP
            && self.reached < end
        {
            futile_rounds = if behind < least_behind { 0 } else { futile_rounds + 1 };
            least_behind = least_behind.min(behind);
            ensure!(
                futile_rounds < MOST_FUTILE_ROUNDS,
                "the cluster cannot keep up with the fleet: history stays {} s behind the present",
                behind / SECOND
            );
            let until = end.min(self.reached + behind.min(stride(fleet)));
            bar.set_length(rows_in(fleet, clock::now() - start));

            // Largest first, so that a round does not end waiting for one long write.
            let mut sites: Vec<_> = self.outboxes.iter_mut().map(|it| (it.0, &mut it.1)).collect();
            sites.sort_by_key(|(site, _)| Reverse(fleet.sites[*site].series()));
            let in_flight = HISTORY_WRITES_PER_NODE * ingester.nodes();
            let bar = &bar;
            let round = stream::iter(sites.into_iter().map(anyhow::Ok));
            round
                .try_for_each_concurrent(in_flight, |(site, outbox)| async move {
                    while outbox.peek(&fleet.sites[site]).due <= until {
                        let receipt = write(fleet, ingester, site, outbox, until).await?;
                        bar.inc(receipt.saved.rows as u64);
                        observe(receipt);
                    }
                    Ok(())
                })
                .await?;
            self.reached = until;
        }
        bar.finish_and_clear();
        Ok(self.reached)
    }

    /// Makes each delivery when `pace` releases it. Returns once all that were due by its end are
    /// saved.
    pub async fn run(&mut self, pace: &Pace, observe: impl Fn(Receipt)) -> Result<()> {
        let (fleet, ingester, observe) = (&*self.fleet, &*self.ingester, &observe);
        let stride = stride(fleet);
        let sites = stream::iter(self.outboxes.iter_mut().map(|it| anyhow::Ok((it.0, &mut it.1))));
        sites
            .try_for_each_concurrent(None, |(site, outbox)| async move {
                while let due = outbox.peek(&fleet.sites[site]).due
                    && let Some(released) = pace.wait(site, due).await
                {
                    let until = released.min(due + stride);
                    observe(write(fleet, ingester, site, outbox, until).await?);
                }
                Ok(())
            })
            .await
    }
}

async fn write(
    fleet: &Fleet,
    ingester: &Ingester,
    site: usize,
    outbox: &mut Outbox,
    due_by: Micros,
) -> Result<Receipt> {
    let deliveries = outbox.take(&fleet.sites[site], due_by);
    let saved = ingester.write(site, &deliveries).await?;
    let unsure = deliveries.iter().filter(|_| saved.unknown > 0).map(|delivery| delivery.second);
    let withheld = outbox.withhold_corrections(&Vec::from_iter(unsure));
    Ok(Receipt { site, deliveries, withheld, saved })
}

/// About how many rows the fleet sends in that time.
pub fn rows_in(fleet: &Fleet, span: Micros) -> u64 {
    (fleet.series() as f64 * clock::seconds(span) * 0.95) as u64
}

fn progress_bar() -> ProgressBar {
    let template = "history {bar:32} {human_pos} of {human_len} rows, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    ProgressBar::new(0).with_style(style)
}
