//! The search for a set of writes in flight that explains an answer.
//!
//! A snapshot that holds a write also holds every write that was acknowledged before that one was
//! sent. So for every legal snapshot there is an *instant*, the later of when the query was sent and
//! when the last write that it holds was sent, at which everything acknowledged is in, everything
//! unsent is out, and only the writes then in flight are free. The search tries each such instant,
//! and at each goes through the free sites depth first. It abandons a guess as soon as a group that
//! no undecided site touches disagrees, or a group's count is out of reach.
//!
//! Where many free sites feed one sum this is subset sum, so the search has a budget.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::Verdict;
use super::claim::Claim;
use super::ledger::{Span, in_flight};
use super::reference::{Group, Reference, Unsettled};
use super::tally::Tally;
use crate::clock::Micros;

/// Tallies that one answer's search may merge: about a fifth of a second.
const BUDGET: usize = 4_000_000;

pub fn explain(claim: &Claim, reference: &Reference, asked: Span) -> Verdict {
    let settled = |group: &Group| reference.settled.get(group).cloned().unwrap_or_default();
    let touched: BTreeSet<Group> = reference.unsettled.iter().flat_map(touched_by).collect();
    let others = reference.settled.keys().copied().chain(claim.groups());
    let wrong = others.filter(|g| !touched.contains(g) && !claim.agrees(*g, &settled(g))).min();
    if let Some(group) = wrong {
        return Verdict::Wrong(claim.disagreement(group, &settled(&group)));
    }

    let groups: Vec<Group> = touched.into_iter().collect();
    let start: Vec<Tally> = groups.iter().map(settled).collect();
    let sites: Vec<Site> =
        reference.unsettled.iter().map(|site| Site::new(site, &groups)).collect();
    let sends = sites.iter().flat_map(|site| site.writes).map(|write| write.sent);
    let instants: BTreeSet<Micros> = sends.map(|sent| sent.max(asked.sent)).collect();

    let mut search = Search { claim, groups: &groups, tallies: vec![], open: vec![], spent: 0 };
    for instant in BTreeSet::from([asked.sent]).union(&instants) {
        if search.at(*instant, &start, &sites) {
            return Verdict::Right;
        }
        if search.spent > BUDGET {
            return Verdict::Undecided;
        }
    }

    let mut without: BTreeMap<Group, Tally> = groups.iter().copied().zip(start).collect();
    for (group, tally) in reference.unsettled.iter().flat_map(|site| &site.outcomes[0]) {
        without.entry(*group).or_default().merge(tally);
    }
    let (group, tally) = (without.iter().find(|(group, tally)| !claim.agrees(**group, tally)))
        .expect("the first instant's guesses include seeing no write in flight");
    let writes: usize = sites.iter().map(|site| site.writes.len()).sum();
    let example = claim.disagreement(*group, tally);
    Verdict::Wrong(format!(
        "no choice of {writes} writes in flight explains it; with none, {example}"
    ))
}

fn touched_by(site: &Unsettled) -> BTreeSet<Group> {
    site.outcomes.iter().flat_map(|outcome| outcome.keys().copied()).collect()
}

/// An unsettled site, with its groups numbered.
struct Site<'a> {
    writes: &'a [Span],
    groups: Vec<usize>,
    /// For each prefix of `writes`, a tally for each of `groups`.
    outcomes: Vec<Vec<Tally>>,
}

impl<'a> Site<'a> {
    fn new(site: &'a Unsettled, all: &[Group]) -> Self {
        let touched = touched_by(site);
        let outcomes = site.outcomes.iter().map(|outcome| {
            touched.iter().map(|group| outcome.get(group).cloned().unwrap_or_default()).collect()
        });
        let groups = touched.iter().map(|group| all.partition_point(|other| other < group));
        Self { writes: &site.writes, groups: groups.collect(), outcomes: outcomes.collect() }
    }
}

/// A site, and the prefixes of its writes that are legal at one instant.
type Choice<'a> = (&'a Site<'a>, RangeInclusive<usize>);

/// What the undecided sites may yet add to a group.
#[derive(Clone, Copy, Default)]
struct Open {
    sites: i64,
    least_rows: i64,
    most_rows: i64,
}

struct Search<'a> {
    claim: &'a Claim<'a>,
    groups: &'a [Group],
    tallies: Vec<Tally>,
    open: Vec<Open>,
    spent: usize,
}

impl Search<'_> {
    fn at(&mut self, instant: Micros, start: &[Tally], sites: &[Site]) -> bool {
        let choices = sites.iter().map(|site| {
            let free = in_flight(site.writes, Span { sent: instant, done: instant });
            (site, free.start..=free.end)
        });
        // Sites with no choice go first. Then the oldest writes, which are the likeliest to be in,
        // so that backtracking begins with the most doubtful.
        let mut choices: Vec<Choice> = choices.collect();
        choices.sort_by_key(|(site, prefixes)| {
            (prefixes.start() < prefixes.end()).then(|| site.writes[*prefixes.start()].sent)
        });
        self.tallies = start.to_vec();
        self.open = vec![Open::default(); start.len()];
        choices.iter().for_each(|choice| self.count_as_open(choice, 1));
        self.decide(&choices)
    }

    fn decide(&mut self, choices: &[Choice]) -> bool {
        let Some((choice @ (site, prefixes), rest)) = choices.split_first() else { return true };
        self.count_as_open(choice, -1);
        let before: Vec<Tally> = site.groups.iter().map(|&g| self.tallies[g].clone()).collect();
        for prefix in prefixes.clone().rev() {
            self.spent += site.groups.len();
            if self.spent > BUDGET {
                return false;
            }
            for (&group, tally) in site.groups.iter().zip(&site.outcomes[prefix]) {
                self.tallies[group].merge(tally);
            }
            if site.groups.iter().all(|&group| self.may_agree(group)) && self.decide(rest) {
                return true;
            }
            for (&group, tally) in site.groups.iter().zip(&before) {
                self.tallies[group].clone_from(tally);
            }
        }
        self.count_as_open(choice, 1);
        false
    }

    fn count_as_open(&mut self, (site, prefixes): &Choice, sign: i64) {
        for (position, &group) in site.groups.iter().enumerate() {
            // Writes never remove rows, so the shortest prefix has the fewest.
            let rows = |prefix: &usize| site.outcomes[*prefix][position].count as i64;
            let open = &mut self.open[group];
            open.sites += sign;
            open.least_rows += sign * rows(prefixes.start());
            open.most_rows += sign * rows(prefixes.end());
        }
    }

    fn may_agree(&self, index: usize) -> bool {
        let (group, tally, open) = (self.groups[index], &self.tallies[index], self.open[index]);
        if open.sites == 0 {
            return self.claim.agrees(group, tally);
        }
        let reach = tally.count + open.least_rows as u64..=tally.count + open.most_rows as u64;
        self.claim.count(group).is_none_or(|count| reach.contains(&count))
    }
}
