//! The record of what was written and when: all that the checker knows besides the seed.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::clock::Micros;
use crate::data::operations::Operations;
use crate::data::{Delivery, Fleet, Outbox};
use crate::progress::Progress;

/// From just before a request was first sent until just after its success was seen.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub sent: Micros,
    pub done: Micros,
}

pub struct Ledger {
    /// Where history begins.
    pub first_second: i64,
    pub sites: Vec<SiteLedger>,
    /// Only a run with joined panels has one.
    pub logbook: Option<Logbook>,
}

/// The changes to the log of events. One is in flight at a time.
pub struct Logbook {
    pub operations: Operations,
    pub spans: Vec<Span>,
    /// The time up to which the log has the events: at first, and after each change.
    pub ends: Vec<Micros>,
}

/// A site has one write in flight at a time, so the table always holds a prefix of its writes.
#[derive(Clone, Default)]
pub struct SiteLedger {
    pub spans: Vec<Span>,
    /// The last delivery of each write.
    ends: Vec<Delivery>,
    /// The seconds whose corrections were never sent.
    withheld: BTreeSet<i64>,
}

impl Ledger {
    pub fn new(first_second: i64, sites: usize) -> Self {
        Self { first_second, sites: vec![SiteLedger::default(); sites], logbook: None }
    }

    /// All that other drivers have written counts as one write of each site, long ago.
    pub fn resume(fleet: &Fleet, progress: &Progress) -> Self {
        let mut ledger = Self::new(progress.first_second, fleet.sites.len());
        for (index, (site, past)) in fleet.sites.iter().zip(&progress.sites).enumerate() {
            if let Some(last) = Outbox::new(progress.first_second).skip(site, past.reached) {
                ledger.sites[index].record(Span { sent: 0, done: 0 }, &[last], &past.withheld);
            }
        }
        ledger
    }

    /// Each site and second whose correction was never sent.
    pub fn withheld(&self) -> Vec<(usize, i64)> {
        let sites = self.sites.iter().enumerate();
        sites.flat_map(|(site, it)| it.withheld.iter().map(move |&second| (site, second))).collect()
    }
}

impl SiteLedger {
    pub fn record(&mut self, span: Span, deliveries: &[Delivery], withheld: &[i64]) {
        self.spans.push(span);
        self.ends.push(*deliveries.last().expect("a write delivers something"));
        self.withheld.extend(withheld);
    }

    /// Whether the first `writes` writes made this delivery.
    pub fn has(&self, writes: usize, delivery: Delivery) -> bool {
        self.last_delivery(writes).is_some_and(|last| delivery <= last)
            && !(delivery.is_correction && self.withheld.contains(&delivery.second))
    }

    pub fn last_delivery(&self, writes: usize) -> Option<Delivery> {
        self.ends[..writes].last().copied()
    }
}

/// Those of a site's writes that a reader may or may not see: it must see all that were
/// acknowledged before it began, and none that was sent after it ended.
pub fn in_flight(writes: &[Span], reader: Span) -> Range<usize> {
    writes.partition_point(|write| write.done < reader.sent)
        ..writes.partition_point(|write| write.sent <= reader.done)
}
