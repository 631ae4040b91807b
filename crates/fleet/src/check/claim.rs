//! An answer, seen as a claim about each group on its own.
//!
//! Once its rows are known to be in order, an answer is right exactly if every group agrees with
//! it: one that it lists has those very cells, and one that it leaves out is empty, or ranks below
//! a full list of the top few. That lets the search reject a guess at the first group it spoils.

use std::cmp::Ordering;

use foldhash::HashMap;

use super::answer::{Answer, describe};
use super::reference::Group;
use super::tally::Tally;
use crate::data::Fleet;
use crate::traffic::{Measure, Query};

pub struct Claim<'a> {
    fleet: &'a Fleet,
    query: &'a Query,
    rows: HashMap<Group, &'a [u64]>,
    /// The last row of a list that its limit cut short.
    cut: Option<&'a [u64]>,
}

impl<'a> Claim<'a> {
    pub fn new(fleet: &'a Fleet, query: &'a Query, answer: &'a Answer) -> Result<Self, String> {
        let mut claim = Self { fleet, query, rows: HashMap::default(), cut: None };
        let mut previous = None;
        for row in answer.rows(query) {
            let mut group = Group::default();
            group[..query.keys.len()].copy_from_slice(&row[..query.keys.len()]);
            if claim.rows.insert(group, row).is_some() {
                return Err(format!("it repeats the group of {}", describe(fleet, query, row)));
            }
            if previous.replace(row).is_some_and(|previous| claim.order(previous, row).is_ge()) {
                return Err(format!("{} is out of order", describe(fleet, query, row)));
            }
        }
        match query.top.map(|top| claim.rows.len().cmp(&top)) {
            Some(Ordering::Greater) => return Err("it has more rows than its limit".to_owned()),
            Some(Ordering::Equal) => claim.cut = previous,
            _ => {}
        }
        Ok(claim)
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.rows.keys().copied()
    }

    /// How many rows it says that the group has, if it says.
    pub fn count(&self, group: Group) -> Option<u64> {
        let column = self.query.measures.iter().position(|&measure| measure == Measure::Count)?;
        Some(self.rows.get(&group)?[self.query.keys.len() + column])
    }

    pub fn agrees(&self, group: Group, tally: &Tally) -> bool {
        match self.rows.get(&group) {
            Some(row) => tally.count > 0 && self.row(group, tally).eq(row.iter().copied()),
            None if tally.count == 0 => true,
            None => self.cut.is_some_and(|cut| {
                self.order(cut, &self.row(group, tally).collect::<Vec<_>>()).is_lt()
            }),
        }
    }

    pub fn disagreement(&self, group: Group, tally: &Tally) -> String {
        let show = |row: Option<&[u64]>| {
            row.map_or("no row".to_owned(), |row| describe(self.fleet, self.query, row))
        };
        let expected = (tally.count > 0).then(|| self.row(group, tally).collect::<Vec<_>>());
        let found = self.rows.get(&group).copied();
        format!("it has {} in place of {}", show(found), show(expected.as_deref()))
    }

    fn row(&self, group: Group, tally: &Tally) -> impl Iterator<Item = u64> {
        let measures = self.query.measures.iter().map(|&measure| tally.cell(measure));
        group.into_iter().take(self.query.keys.len()).chain(measures)
    }

    fn order(&self, a: &[u64], b: &[u64]) -> Ordering {
        let keys = self.query.keys.len();
        let by_rank = match self.query.top {
            Some(_) => f64::from_bits(b[keys]).total_cmp(&f64::from_bits(a[keys])),
            None => Ordering::Equal,
        };
        by_rank.then_with(|| a[..keys].cmp(&b[..keys]))
    }
}
