//! Checks answers, bit for bit, against what was sent while they were being computed.
//!
//! An answer must hold every write that was acknowledged before its query was sent, and none that
//! was sent after it came. Each write in between is in or out as a whole, and no later write is in
//! without an earlier one. An answer is right if some such choice explains every cell of it.
//!
//! `ledger` is the record of writes, `reference` works out what each choice would give, `claim`
//! holds one group against the answer, and `search` looks for the choice. `studies` checks the
//! analysts' answers, and `varied` and `mixed` those of such panels, from the same `scan` of what was sent.
//!
//! Not checked here: that two answers at one stamp are equal, and whether a write that was refused
//! stays invisible, since the driver sends every write until it is saved.

mod answer;
mod cell;
mod claim;
mod ledger;
mod mixed;
mod reference;
mod scan;
mod search;
mod studies;
mod tally;
#[cfg(test)]
mod tests;
mod varied;

use std::ops::RangeInclusive;

pub use self::answer::Answer;
pub use self::cell::Cell;
pub use self::ledger::{Ledger, Logbook, Span};
pub use self::mixed::{Cells, MixedSample};
pub use self::studies::Inquiry;
pub use self::varied::{Sample, Table};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::{Edges, Query};

/// A `now()` further than this from the driver's clock is wrong.
const CLOCK_TOLERANCE: Micros = 60 * SECOND;

/// An answer with no rows cannot return `now()`. It must be right for a clock this far ahead of the
/// driver's, which gives the narrowest window that is plausible.
const CLOCK_LEAD: Micros = 2 * SECOND;

/// One query, and what came back.
pub struct Exchange {
    pub query: Query,
    /// The time that its SQL was written for.
    pub due: Micros,
    pub span: Span,
    /// The answer, or what made it unreadable.
    pub answer: Result<Answer, String>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// Right in every group that no write in flight touches. For the others there were too many
    /// choices to try.
    Undecided,
    /// Of a study or a varied panel: nothing can be said, as when too many writes in flight touched it.
    Skipped,
    Wrong(String),
}

pub fn check(fleet: &Fleet, ledger: &Ledger, exchange: &Exchange) -> Verdict {
    let Exchange { query, span, answer, .. } = exchange;
    let verdict = answer.as_ref().map_err(String::clone).and_then(|answer| {
        let claim = claim::Claim::new(fleet, query, answer)?;
        let reference = reference::reference(fleet, ledger, query, times(exchange, answer)?, *span);
        Ok(search::explain(&claim, &reference, *span))
    });
    verdict.unwrap_or_else(Verdict::Wrong)
}

/// The times that the query covered.
fn times(exchange: &Exchange, answer: &Answer) -> Result<RangeInclusive<Micros>, String> {
    let Some(window) = exchange.query.window else { return Ok(0..=Micros::MAX) };
    if window.edges == Edges::Literal {
        let (from, to) = window.literal_bounds(exchange.due);
        return Ok(from..=to);
    }
    let now = plausible_now(answer.now.unwrap_or(exchange.span.done + CLOCK_LEAD), exchange.span)?;
    Ok(now - window.seconds * SECOND + 1..=Micros::MAX)
}

fn plausible_now(now: Micros, Span { sent, done }: Span) -> Result<Micros, String> {
    if !(sent - CLOCK_TOLERANCE..=done + CLOCK_TOLERANCE).contains(&now) {
        return Err(format!("its now() is {}, at {}", clock::iso(now), clock::iso(sent)));
    }
    Ok(now)
}
