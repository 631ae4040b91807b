//! The defaults of the columns that a line leaves out. A new row gets them, and a row that exists keeps what it has.

use std::collections::BTreeMap;

use foldhash::HashMap;
use trefoil_model::{Assignment, EMPTY_TEXT, OnConflict, Result, Rows, Table};

use super::{Origin, Target, takes_any_text};
use crate::Session;
use crate::write::declared::Rules;
use crate::write::insert;

/// Which values of a table's lines are defaults.
#[derive(Default)]
pub(super) struct Defaults {
    /// Whether the table has some that have yet to be worked out.
    pub are_unknown: bool,
    /// The columns of those in the line that is being read.
    current: Vec<usize>,
    /// A number for each set of columns so far. The empty set has 0.
    sets: HashMap<Vec<usize>, u32>,
}

/// What lines do to rows that exist, if these columns have their defaults.
pub(super) fn rule(table: &Table, defaults: &[usize]) -> OnConflict {
    // The protocol has no null, so a null is a field that was left out.
    let of = |it| if defaults.contains(it) { Assignment::Old } else { Assignment::NewUnlessNull };
    OnConflict::Update(table.values.iter().map(of).collect())
}

impl Defaults {
    pub fn of(table: &Table) -> Self {
        let are_unknown = table.declaration.columns.iter().any(|(&at, column)| {
            let is_implied = |it: &str| {
                it == EMPTY_TEXT && table.tags.contains(&at) && takes_any_text(table, at)
            };
            at != table.time && column.iter().flat_map(|it| &it.default).any(|it| !is_implied(it))
        });
        Self { are_unknown, ..Self::default() }
    }

    /// Notes a value of the line that is being read.
    pub fn note(&mut self, column: Option<usize>) {
        self.current.extend(column);
    }

    /// Ends that line, and gives the number of its set.
    pub fn number(&mut self) -> u32 {
        if self.current.is_empty() {
            return 0;
        }
        let (known, next) = (self.sets.get(&self.current).copied(), self.sets.len() as u32 + 1);
        let number =
            known.unwrap_or_else(|| *self.sets.entry(self.current.clone()).or_insert(next));
        self.current.clear();
        number
    }

    /// The writes for some rows, each with its lines and its rule. The lines of one key keep their order.
    pub fn writes(
        &self,
        table: &Table,
        rows: Rows,
        origins: &[Origin],
    ) -> Vec<(Rows, Vec<u32>, OnConflict)> {
        let rule_of = |number: u32| {
            rule(table, self.sets.iter().find(|it| *it.1 == number).map_or(&[], |it| it.0))
        };
        let first = origins.first().map_or(0, |it| it.defaults);
        if origins.iter().all(|it| it.defaults == first) {
            return vec![(rows, origins.iter().map(|it| it.line).collect(), rule_of(first))];
        }
        let (mut latest, mut writes) = (HashMap::default(), BTreeMap::<_, Vec<u32>>::new());
        for ((row, key), origin) in (0..).zip(rows.keys.hashes()).zip(origins) {
            let (round, set) = latest.entry(key).or_insert((0u32, origin.defaults));
            *round += u32::from(std::mem::replace(set, origin.defaults) != origin.defaults);
            writes.entry((*round, *set)).or_default().push(row);
        }
        let write = |((_, set), own): ((u32, u32), Vec<u32>)| {
            let lines = own.iter().map(|&row| origins[row as usize].line).collect();
            (rows.select(own), lines, rule_of(set))
        };
        writes.into_iter().map(write).collect()
    }
}

impl Target {
    /// Works out its table's defaults, once for the request.
    pub(super) async fn work_out_defaults(&mut self, session: &Session) -> Result<()> {
        let (load, settings) =
            (&self.load, insert::at_snapshot_of(&self.load, &session.variables.settings));
        if let Some(rules) = Rules::of(&load.table, load.style) {
            self.rows.follow(
                rules.with_defaults(&session.engine, &settings, &load.computed_times).await?,
            );
        }
        self.defaults.are_unknown = false;
        Ok(())
    }
}
