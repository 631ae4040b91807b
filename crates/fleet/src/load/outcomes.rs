//! How each query of a stage went.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::check::{Exchange, Inquiry, MixedSample, Sample, Span, Verdict};
use crate::client::{Failure, Pool, Reply, Request, Trip};
use crate::clock::{self, Micros};
use crate::data::Fleet;
use crate::traffic::mixed::Category;
use crate::traffic::{Class, Kind, STUDY_TARGET};

/// Messages can hold numbers, so there is no end to the different ones.
const MOST_REASONS: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Panel(Class),
    Study(Kind),
    Mixed(Category),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Answered,
    /// By an error with a SQLSTATE.
    Refused,
    /// No answer came in time, or no node could be reached.
    Abandoned,
}

/// One query.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub subject: Subject,
    pub due: Micros,
    /// When the driver got round to it.
    pub begun: Micros,
    /// When it had a connection and left; or `done`, if it never did.
    pub sent: Micros,
    pub done: Micros,
    pub ending: Ending,
    /// Whether it went to another node, because its own was gone.
    pub rerouted: bool,
}

/// An answer that is kept for the checker.
pub struct Kept {
    pub subject: Subject,
    pub evidence: Evidence,
    pub verdict: OnceLock<Verdict>,
    /// How it compared with a scan at the same snapshot, if one was made.
    pub against_scan: Option<Verdict>,
}

pub enum Evidence {
    Panel(Exchange),
    Study(Inquiry),
    Varied(Sample),
    Mixed(MixedSample),
}

pub struct Outcomes {
    /// A query that has waited this long is abandoned.
    pub timeout: Micros,
    pub queries: Mutex<Vec<Timed>>,
    /// For each refresh, the wait for the last of its panels.
    pub dashboards: Mutex<Vec<Micros>>,
    /// Why queries were missed, and how many for each reason.
    pub reasons: Mutex<BTreeMap<String, usize>>,
    pub kept: Mutex<Vec<Kept>>,
}

impl Subject {
    pub fn name(self) -> &'static str {
        match self {
            Self::Panel(class) => class.name(),
            Self::Study(kind) => kind.name(),
            Self::Mixed(category) => category.name(),
        }
    }

    pub fn is_panel(self) -> bool {
        matches!(self, Self::Panel(_)) || matches!(self, Self::Mixed(it) if it.is_panel())
    }

    pub fn target(self) -> Micros {
        match self {
            Self::Panel(class) => class.target(),
            Self::Study(_) => STUDY_TARGET,
            Self::Mixed(category) => category.target(),
        }
    }
}

impl Evidence {
    /// When its query was asked, and as what SQL.
    pub fn asked(&self, fleet: &Fleet) -> (Span, String) {
        match self {
            Self::Panel(it) => (it.span, it.query.sql(fleet, it.due)),
            Self::Study(it) => (it.span, it.study.sql(fleet)),
            Self::Varied(it) => (it.span, it.panel.sql(fleet, it.due)),
            Self::Mixed(it) => (it.span, it.query.sql(fleet, it.due)),
        }
    }
}

impl Timed {
    /// A query that the driver had no room even to queue.
    pub fn dropped(subject: Subject, due: Micros) -> Self {
        let (now, ending) = (clock::now(), Ending::Abandoned);
        Self { subject, due, begun: now, sent: now, done: now, ending, rerouted: false }
    }

    pub fn span(&self) -> Span {
        Span { sent: self.sent, done: self.done }
    }

    pub fn is_on_target(&self) -> bool {
        self.ending == Ending::Answered && self.done - self.due <= self.subject.target()
    }
}

impl Outcomes {
    pub fn new(timeout: Micros) -> Self {
        let (queries, dashboards, reasons, kept) = Default::default();
        Self { timeout, queries, dashboards, reasons, kept }
    }

    /// From when it was due. A miss counts as the whole time-out, however soon it failed.
    pub fn wait(&self, query: &Timed) -> Micros {
        if query.ending == Ending::Answered { query.done - query.due } else { self.timeout }
    }

    /// Sends a query that is due, and records how it went. If it has to share a limited number of
    /// connections, the wait for one is part of its own.
    pub async fn ask(
        &self,
        (pool, client): (&Pool, usize),
        shared: Option<&Semaphore>,
        subject: Subject,
        request: Request<'_>,
        due: Micros,
    ) -> (Timed, Option<Reply>) {
        let (begun, mut trip) = (clock::now(), Trip::default());
        let patience = clock::until(due + self.timeout);
        let asking = async {
            let _connection = OptionFuture::from(shared.map(Semaphore::acquire)).await;
            pool.query(client, request, &mut trip).await
        };
        let reply = timeout(patience, asking).await;
        let done = clock::now();
        let (ending, reply) = match reply {
            Ok(Ok(reply)) => (Ending::Answered, Ok(reply)),
            Ok(Err(Failure { sqlstate: Some(_), message })) => (Ending::Refused, Err(message)),
            Ok(Err(Failure { message, .. })) => (Ending::Abandoned, Err(message)),
            Err(_) if trip.sent.is_none() => (Ending::Abandoned, Err("no connection".to_owned())),
            Err(_) => (Ending::Abandoned, Err("timed out".to_owned())),
        };
        let Trip { sent, rerouted } = trip;
        let timed =
            Timed { subject, due, begun, sent: sent.unwrap_or(done), done, ending, rerouted };
        self.record(timed, reply.as_ref().err().map(String::as_str));
        (timed, reply.ok())
    }

    pub fn record(&self, query: Timed, why_missed: Option<&str>) {
        self.queries.lock().push(query);
        if let Some(why) = why_missed {
            let mut reasons = self.reasons.lock();
            let has_room = reasons.len() < MOST_REASONS || reasons.contains_key(why);
            *reasons.entry(if has_room { why } else { "other reasons" }.to_owned()).or_default() +=
                1;
        }
    }

    pub fn keep(&self, subject: Subject, evidence: Evidence) {
        self.kept.lock().push(Kept {
            subject,
            evidence,
            verdict: OnceLock::new(),
            against_scan: None,
        });
    }
}
