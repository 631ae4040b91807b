//! What an operator is told about the clocks, in `trefoil status` and in the log.

use trefoil_model::{NodeId, Problem, Severity};

use super::{Clocks, SECOND, SMALL, TimeSetting, Timekeeping};
use crate::Catalog;

const KIND: &str = "clock";
/// A clock that is off by less is not mentioned. Nodes' reports may be a few seconds apart.
const NOTEWORTHY: i64 = 10 * SECOND;
/// Beyond this many, nodes with wrong clocks are only counted.
const MAX_NAMED: usize = 5;

impl Catalog {
    /// What is wrong with the time, given how far each clock that is known is ahead of it.
    pub fn clock_problems(&self, leads: &[(NodeId, i64)]) -> Vec<Problem> {
        let mut problems = Vec::new();
        let mut warn = |message: String| problems.push(Severity::Warning.problem(KIND, message));
        if let Some(outage) = self.time.outage.filter(|_| !self.time.unconfirmed().is_zero()) {
            warn(format!(
                "the clocks say that the cluster was switched off for {}. It takes current rows, but \
                 expires none for that time. If now() is right, run the SQL statement ACCEPT CLOCKS",
                in_words(self.time.offset() - outage.least)
            ));
        }

        let is_voter = |node| self.voters.iter().any(|voter| voter.node == node);
        let of_voters = leads.iter().filter(|&&(node, _)| is_voter(node)).map(|&(_, lead)| lead);
        let shared = Clocks::new(of_voters.collect(), self.voters.len()).agreed();
        let shared = shared.filter(|lead| lead.abs() > NOTEWORTHY);
        let is_odd =
            |lead: i64| [0, shared.unwrap_or(0)].iter().all(|it| (lead - it).abs() > NOTEWORTHY);
        let odd: Vec<_> = leads.iter().filter(|&&(_, lead)| is_odd(lead)).collect();
        for (node, lead) in odd.iter().take(MAX_NAMED) {
            warn(format!(
                "the clock of node {node} is {} the cluster's time",
                ahead_or_behind(*lead)
            ));
        }
        if odd.len() > MAX_NAMED {
            warn(format!("the clocks of {} more nodes are wrong", odd.len() - MAX_NAMED));
        }

        problems.extend(shared.map(|lead| match lead.abs() > SMALL {
            true => Severity::Unhealthy.problem(KIND, Timekeeping::disagreement(lead)),
            false => {
                let lead = ahead_or_behind(lead);
                let message =
                    format!("most clocks are {lead} the cluster's time, which is slewing to them");
                Severity::Warning.problem(KIND, message)
            }
        }));
        problems
    }
}

impl Timekeeping {
    /// How far a setting moves the time, in words, if it does so by a second or more.
    pub fn step_of(&self, setting: TimeSetting) -> Option<String> {
        let step = setting.offset - self.offset();
        let way = if step > 0 { "forward" } else { "back" };
        (step.abs() >= SECOND).then(|| format!("{way} by {}", in_words(step)))
    }

    /// What to tell an operator when most clocks are so far `ahead` of the time, and are not followed.
    pub fn disagreement(ahead: i64) -> String {
        format!(
            "most clocks are {} the cluster's time, which does not follow them. If they are wrong, \
             set them. If they are right, run the SQL statement ACCEPT CLOCKS",
            ahead_or_behind(ahead)
        )
    }
}

fn ahead_or_behind(ahead: i64) -> String {
    format!("{} {}", in_words(ahead), if ahead > 0 { "ahead of" } else { "behind" })
}

/// The size of a difference in time, rounded to a unit that suits it.
fn in_words(micros: i64) -> String {
    let seconds = micros.abs() as f64 / SECOND as f64;
    let units = [(86_400.0, "days"), (3600.0, "hours"), (60.0, "minutes")];
    let (unit, name) =
        units.into_iter().find(|it| seconds >= 1.5 * it.0).unwrap_or((1.0, "seconds"));
    format!("{:.0} {name}", seconds / unit)
}
