//! The figures of one stage.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::Serialize;

use super::waits::{Waits, milliseconds};
use crate::check::Verdict;
use crate::client::Saved;
use crate::client::system::NodeUsage;
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::conductor::Played;
use crate::load::{Ending, Subject, Timed};
use crate::monitor::Usage;
use crate::scenario::Role;
use crate::traffic::{Class, Kind, STUDY_TARGET};

const WINDOW: Micros = 10 * SECOND;

/// The p99 that writes should keep within.
pub const WRITE_TARGET: Micros = 100 * MILLISECOND;

/// How many reasons for a miss are spelled out.
const REASONS: usize = 5;

/// One write of a site.
pub struct Write {
    pub saved: Saved,
    /// When each of its batches was due. Those of history are not timed.
    pub due: Vec<Micros>,
    /// How long the driver took to make and send it, once it was due and its site was free.
    pub lag: Micros,
}

#[derive(Clone, Debug, Serialize)]
pub struct StageReport {
    pub stage: &'static str,
    pub role: Role,
    /// In seconds since 1970, as are the windows' starts.
    pub start: f64,
    pub panel_rate: f64,
    pub analyst_rate: f64,
    /// Whether the panels of each target, the studies and the writes all kept within theirs.
    pub holds_targets: bool,
    pub panels: Queries,
    pub classes: Vec<ClassReport>,
    /// Until the last of a dashboard's six panels.
    pub dashboards: Waits,
    pub studies: Queries,
    pub kinds: Vec<ClassReport>,
    /// Panels a second that were answered within their targets.
    pub goodput: f64,
    /// How long refused panels waited to be told so.
    pub refusals: Waits,
    /// The same, from when they had a connection and were sent.
    pub refusals_once_sent: Waits,
    /// The commonest reasons, each with its count.
    pub misses: Vec<(String, usize)>,
    pub live: Phase,
    /// From when each batch was due until it was acknowledged.
    pub writes: Waits,
    /// Answered panels over all of the nodes' CPU time, whatever else that went on.
    pub panels_per_cpu_second: Option<f64>,
    pub driver_lag: Waits,
    pub driver_lag_of_writes: Waits,
    /// How long panels then waited in the driver for a connection.
    pub connection_waits: Waits,
    pub windows: Vec<Window>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ClassReport {
    pub class: &'static str,
    pub target_ms: f64,
    pub window_filled: bool,
    #[serde(flatten)]
    pub queries: Queries,
}

#[derive(Clone, Debug, Serialize)]
pub struct Queries {
    #[serde(flatten)]
    pub waits: Waits,
    pub misses: usize,
    /// The greatest p99 of those due in any one 10 s of the stage.
    pub worst_window_p99_ms: f64,
    /// Answers found right or wrong.
    pub checked: usize,
    /// Answers that could be checked only where no write in flight touched them.
    pub partly_checked: usize,
    /// Varied panels that were compared with a scan at the same snapshot.
    pub compared_with_scan: usize,
    /// `checked`, of those answered.
    pub share_checked: f64,
}

/// What was due in 10 s of a stage.
#[derive(Clone, Debug, Serialize)]
pub struct Window {
    pub start: f64,
    #[serde(flatten)]
    pub panels: Waits,
    pub misses: usize,
    pub write_p99_ms: f64,
}

/// The writes that were saved between two readings of the CPU time.
#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub seconds: f64,
    pub rows: u64,
    pub rows_per_second: f64,
    pub statements: u64,
    pub refused_attempts: u64,
    pub unknown_attempts: u64,
    /// Of the nodes that were up at the end. None unless all of those said, both before and after.
    pub node_cpu_seconds: Option<f64>,
    /// The same for each of those that said.
    pub cpu_seconds_by_node: Vec<f64>,
    pub driver_cpu_seconds: f64,
}

impl StageReport {
    pub fn new(played: &Played, writes: &[Write]) -> Self {
        let Played { stage, start, end, outcomes, .. } = played;
        let queries = outcomes.queries.lock();
        let panels = || queries.iter().filter(|query| query.subject.is_panel());
        let of = |includes: &dyn Fn(Subject) -> bool| Queries::new(played, &queries, includes);
        let class = |subject: Subject| ClassReport {
            class: subject.name(),
            target_ms: milliseconds(subject.target()),
            window_filled: !played.unfilled.contains(&subject),
            queries: of(&|other| other == subject),
        };

        // Rows count where they were saved, and waits where they began. So a cluster that falls
        // behind shows it in both.
        let batches =
            writes.iter().flat_map(|w| w.due.iter().map(|&due| (due, w.saved.span.done - due)));
        let batches: Vec<_> = batches.filter(|(due, _)| (*start..*end).contains(due)).collect();
        let write_waits: Waits = batches.iter().map(|&(_, wait)| wait).collect();
        let is_due =
            |write: &&Write| write.due.first().is_some_and(|due| (start..end).contains(&due));
        let live = Phase::new(writes, &played.usage);
        let windows = by_window(*start..*end, panels().map(|panel| (panel.due, panel)));
        let windows = windows.into_iter().zip(by_window(*start..*end, batches.into_iter()));
        let window = |(number, (panels, writes)): (usize, (Vec<&Timed>, Vec<Micros>))| Window {
            start: clock::seconds(start + number as Micros * WINDOW),
            panels: panels.iter().map(|panel| outcomes.wait(panel)).collect(),
            misses: panels.iter().filter(|panel| panel.ending != Ending::Answered).count(),
            write_p99_ms: writes.into_iter().collect::<Waits>().p99_ms,
        };

        let (all, studies) = (of(&Subject::is_panel), of(&|subject| !subject.is_panel()));
        let holds = |class: Class| {
            let alike = panels().filter(|panel| panel.subject.target() == class.target());
            alike.map(|panel| outcomes.wait(panel)).collect::<Waits>().p99_ms
                <= milliseconds(class.target())
        };
        let is_shown = |&long: &Class| panels().any(|panel| panel.subject == Subject::Panel(long));
        let long = Class::LONG.map(|(long, ..)| long).into_iter().filter(is_shown);
        let varied = Class::SCOPES.map(|(own, _)| own).into_iter().chain([Class::Choices]);
        let classes: Vec<Class> = match varied.clone().any(|class| is_shown(&class)) {
            true => varied.collect(),
            false => Class::MIX.map(|(own, _)| own).into_iter().chain(long).collect(),
        };
        let subjects = queries.iter().map(|query| query.subject);
        let (mixed_panels, mixed_studies): (BTreeSet<_>, BTreeSet<_>) =
            subjects.filter(|it| matches!(it, Subject::Mixed(_))).partition(|it| it.is_panel());
        let refused = panels().filter(|panel| panel.ending == Ending::Refused);
        let mut misses: Vec<_> = outcomes.reasons.lock().clone().into_iter().collect();
        misses.sort_by_key(|&(_, count)| Reverse(count));
        misses.truncate(REASONS);
        Self {
            stage: stage.name,
            role: stage.role,
            start: clock::seconds(*start),
            panel_rate: stage.panel_rate,
            analyst_rate: stage.analyst_rate,
            holds_targets: [Class::SiteSensor, Class::FleetSensor].into_iter().all(holds)
                && studies.waits.p95_ms <= milliseconds(STUDY_TARGET)
                && write_waits.p99_ms <= milliseconds(WRITE_TARGET),
            classes: classes
                .into_iter()
                .map(Subject::Panel)
                .chain(mixed_panels)
                .map(class)
                .collect(),
            dashboards: outcomes.dashboards.lock().iter().copied().collect(),
            kinds: Kind::ALL
                .map(Subject::Study)
                .into_iter()
                .chain(mixed_studies)
                .map(class)
                .collect(),
            goodput: panels().filter(|panel| panel.is_on_target()).count() as f64
                / clock::seconds(end - start),
            refusals: refused.clone().map(|panel| panel.done - panel.due).collect(),
            refusals_once_sent: refused.map(|panel| panel.done - panel.sent).collect(),
            misses,
            writes: write_waits,
            panels_per_cpu_second: live.node_cpu_seconds.map(|cpu| all.answered() as f64 / cpu),
            driver_lag: panels().map(|panel| panel.begun - panel.due).collect(),
            driver_lag_of_writes: writes.iter().filter(is_due).map(|write| write.lag).collect(),
            connection_waits: panels().map(|panel| panel.sent - panel.begun).collect(),
            windows: windows.enumerate().map(window).collect(),
            panels: all,
            studies,
            live,
        }
    }
}

impl Queries {
    fn new(played: &Played, all: &[Timed], includes: &dyn Fn(Subject) -> bool) -> Self {
        let queries = || all.iter().filter(|query| includes(query.subject));
        let waits = || queries().map(|query| (query.due, played.outcomes.wait(query)));
        let kept = played.outcomes.kept.lock();
        let verdicts =
            || kept.iter().filter(|k| includes(k.subject)).filter_map(|k| k.verdict.get());
        let checked =
            verdicts().filter(|v| matches!(v, Verdict::Right | Verdict::Wrong(_))).count();
        let answered = queries().filter(|query| query.ending == Ending::Answered).count();
        Self {
            waits: waits().map(|(_, wait)| wait).collect(),
            misses: queries().count() - answered,
            worst_window_p99_ms: worst_window(played.start..played.end, waits()),
            checked,
            partly_checked: verdicts().filter(|&verdict| *verdict == Verdict::Undecided).count(),
            compared_with_scan: kept
                .iter()
                .filter(|k| includes(k.subject) && k.against_scan.is_some())
                .count(),
            share_checked: checked as f64 / answered.max(1) as f64,
        }
    }

    pub fn answered(&self) -> usize {
        self.waits.count - self.misses
    }
}

/// The greatest p99, in milliseconds, of the waits that began in any 10 s of these times.
pub fn worst_window(
    times: std::ops::Range<Micros>,
    waits: impl Iterator<Item = (Micros, Micros)>,
) -> f64 {
    let windows = by_window(times, waits).into_iter();
    windows.map(|waits| waits.into_iter().collect::<Waits>().p99_ms).fold(0.0, f64::max)
}

/// What is left over at the end joins the last window, unless it is half as long.
fn by_window<T>(
    times: std::ops::Range<Micros>,
    items: impl Iterator<Item = (Micros, T)>,
) -> Vec<Vec<T>> {
    let count = ((times.end - times.start + WINDOW / 2) / WINDOW).max(1);
    let mut windows: Vec<Vec<T>> = (0..count).map(|_| vec![]).collect();
    for (time, item) in items.filter(|(time, _)| times.contains(time)) {
        windows[((time - times.start) / WINDOW).min(count - 1) as usize].push(item);
    }
    windows
}

impl Phase {
    pub fn new(writes: &[Write], [before, after]: &[Usage; 2]) -> Self {
        let seconds = clock::seconds(after.time - before.time);
        let saved = writes.iter().map(|write| &write.saved);
        let saved = saved.filter(|saved| (before.time..=after.time).contains(&saved.span.done));
        let sum = |of: fn(&Saved) -> u64| saved.clone().map(of).sum::<u64>();
        let used = |node: &NodeUsage| {
            let earlier = before.nodes.iter().find(|earlier| earlier.node == node.node)?;
            // A node that restarted has begun to count again.
            Some(node.cpu_seconds? - earlier.cpu_seconds?).filter(|&used| used >= 0.0)
        };
        let up = after.nodes.iter().filter(|node| node.state != "down");
        let rows = sum(|saved| saved.rows as u64);
        Self {
            seconds,
            rows,
            rows_per_second: rows as f64 / seconds,
            statements: sum(|saved| (saved.rows > 0).into()),
            refused_attempts: sum(|saved| saved.refused),
            unknown_attempts: sum(|saved| saved.unknown),
            cpu_seconds_by_node: up.clone().filter_map(used).collect(),
            node_cpu_seconds: up.map(used).sum::<Option<f64>>().filter(|&used| used > 0.0),
            driver_cpu_seconds: (after.driver_cpu - before.driver_cpu).as_secs_f64(),
        }
    }

    /// How many cores the nodes kept busy.
    pub fn cores(&self) -> Option<f64> {
        Some(self.node_cpu_seconds? / self.seconds)
    }

    pub fn rows_per_cpu_second(&self) -> Option<f64> {
        Some(self.rows as f64 / self.node_cpu_seconds?)
    }
}
