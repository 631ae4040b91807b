//! The record of a run: what clients sent and got back, and what was done to the cluster.
//!
//! One JSON object a line, written as each thing ends. All times come from one monotonic clock in
//! this process. A call's `start` is taken before anything is sent and its `end` after the whole
//! reply, so "ended before the other started" is never claimed wrongly.

use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write as _};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::lanes::{Cell, Lane, Scope, Seen, Statement};

/// Microseconds since the run began.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Ties the history's times to those in the nodes' logs.
    Began {
        utc: String,
        table: String,
        seed: u64,
    },
    Write(Write),
    Read(Read),
    Fault(Fault),
    Changed(crate::changes::Sent),
    Looked(crate::changes::Looked),
    Did(crate::derived::Done),
    Saw(crate::derived::Sight),
    /// A node ended, or logged a panic, without being made to.
    Died {
        node: usize,
        at: Micros,
        how: String,
    },
    /// `trefoil verify` found replicas that differ, and nobody had damaged them.
    Diverged {
        at: Micros,
        detail: String,
    },
    /// The cluster did not serve, or did not become whole, in the time allowed.
    Stuck {
        at: Micros,
        detail: String,
    },
    ForcedRecovery(Recovery),
    /// No node ran the previous release any more, which saved a statement in each partition by itself.
    Upgraded {
        at: Micros,
    },
    /// From `start` on two or more nodes were without their marks or disks. By `end` every replica was ready.
    PowerCut {
        start: Micros,
        end: Micros,
    },
    /// After a forced recovery, nodes disagreed on a table's rows, or had some in the wrong window.
    Forked {
        at: Micros,
        detail: String,
    },
    /// After the last fault, every node served and `trefoil verify` passed.
    Recovered {
        at: Micros,
    },
}

/// A disaster, and the operator's recovery from it, which was allowed to lose saved writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub start: Micros,
    /// When the cluster served again.
    pub end: Micros,
    /// The writes that were saved before this were not to be lost.
    pub kept_before: Micros,
    /// Except in these windows, a bit for each, where some partition had all its replicas on lost nodes.
    #[serde(default)]
    pub emptied: u64,
    /// If the table was refused for a transaction that may be torn, when the operator had accepted that.
    #[serde(default)]
    pub accepted: Option<Micros>,
}

impl Recovery {
    /// Stands in [`Self::emptied`] for all windows of the other tables.
    pub const OTHER_TABLES: u8 = 63;

    /// Whether it was allowed to lose what a call saved in these windows.
    pub fn may_lose(&self, call: &Call, mut windows: impl Iterator<Item = u8>) -> bool {
        let is_emptied = |window: u8| self.emptied >> window & 1 == 1;
        call.start <= self.end && (self.kept_before <= call.end || windows.any(is_emptied))
    }
}

/// One request and how it ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Call {
    pub client: usize,
    pub role: Role,
    /// Unique in the run.
    pub connection: u64,
    /// The node's place in the cluster, from 1. A replacement takes over a place.
    pub node: usize,
    pub start: Micros,
    pub end: Micros,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The server's SQLSTATE. There is none if the connection broke or the client gave up.
    pub code: Option<String>,
    pub message: String,
}

/// What a client spends its time on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Small writes to busy windows, and now and then a read of them.
    #[default]
    Writer,
    /// Large writes, so that buffers flush, segments merge and logs are truncated.
    Bulk,
    /// Rare writes to old windows, which go quiet in between.
    Late,
    /// Writes that it corrects through another node as soon as they show, with or without a reply.
    Corrector,
    /// Reads of every kind.
    Reader,
    /// Fresh reads of all partitions, which show how long queries stall.
    Watcher,
    /// After the faults, writes through each node and reads everything back.
    Auditor,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub statement: Statement,
    pub via: Via,
    pub call: Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    Insert,
    CopyText,
    CopyCsv,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved,
    Refused,
    Unknown,
}

impl Write {
    pub fn outcome(&self) -> Outcome {
        self.call.outcome()
    }
}

impl Call {
    /// What the client of a write was told. An error that is not documented promises nothing.
    pub fn outcome(&self) -> Outcome {
        match self.failure.as_ref().map(|failure| failure.code.as_deref()) {
            None => Outcome::Saved,
            Some(Some("57P03" | "53000" | "53100" | "23502")) => Outcome::Refused,
            Some(Some(code)) if code.starts_with("22") => Outcome::Refused,
            Some(_) => Outcome::Unknown,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub question: Question,
    /// Empty if the call failed.
    pub answer: Answer,
    pub call: Call,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub scope: Scope,
    pub form: Form,
    pub snapshot: Snapshot,
    /// The layout that it was forced to.
    pub layout: Option<String>,
}

/// Both forms tell which writes are visible, by different paths through the engine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Form {
    #[default]
    Rows,
    Totals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Snapshot {
    #[default]
    Fresh,
    Pinned(i64),
    /// At most this many seconds old.
    Stale(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// What `trefoil_snapshot()` said, if there was a row to say it in.
    pub stamp: Option<i64>,
    pub seen: Vec<(Lane, Cell, Seen)>,
    /// Rows that came twice, or that no statement could have written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub strange: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    pub nodes: Vec<usize>,
    pub start: Micros,
    pub end: Micros,
    /// Whether requests to the other nodes are promised to succeed meanwhile.
    pub graceful: bool,
}

/// Appends events to a history file, from any task.
pub struct Recorder {
    began: Instant,
    file: Mutex<LineWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { began: Instant::now(), file: Mutex::new(LineWriter::new(file)) })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn record(&self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        self.file.lock().write_all(line.as_bytes()).context("cannot write the history")
    }
}

/// Reads a history. Event `i` is on line `i + 1`.
pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(i, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{}", path.display(), i + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}

/// A time of the history, for people.
pub fn seconds(time: Micros) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}
