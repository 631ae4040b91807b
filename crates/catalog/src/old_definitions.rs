//! What is presumed of views and defaults from before format 17, which recorded too little about them.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_model::{Declared, Problem, Severity, Table};

use crate::{Catalog, FormerSource};

const CLOCK_WORDS: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

impl Catalog {
    /// Runs once, as format 18 begins. A plain view may have had any other query when it filled a materialized one. So
    /// every table of that time becomes an origin of the latter, which is locked if any of them has row security.
    pub(crate) fn presume_origins(&mut self) {
        let old = || self.tables.values().filter(|it| it.lineage.upgraded.is_some());
        let all = Vec::from_iter(self.tables.values().map(|it| it.table.clone()));
        let views = Vec::from_iter(
            old().filter(|it| is_filled_through_a_view(&it.table, &all)).map(|it| it.id),
        );
        let tables = BTreeSet::from_iter(
            old().filter(|it| it.table.query().is_none()).map(|it| it.first_id()),
        );
        for view in views {
            let view = self.tables.get_mut(&view).expect("it has just been found");
            Arc::make_mut(view).lineage.origins.extend(&tables);
        }
    }

    /// The same for one of `all` the tables in a backup from before format 18: those that may have filled it.
    pub fn presumed_sources(&self, view: &Table, all: &[Arc<Table>]) -> Vec<FormerSource> {
        if !(view.query().is_some_and(|it| it.has_old_buckets)
            && is_filled_through_a_view(view, all))
        {
            return Vec::new();
        }
        let own = self
            .tables
            .values()
            .filter(|it| it.lineage.upgraded.is_some() && it.table.query().is_none());
        let backed_up = all.iter().filter(|it| it.query().is_none());
        own.map(FormerSource::of).chain(backed_up.map(|it| FormerSource::named(&it.name))).collect()
    }

    /// A warning for each such table or view that has a literal time whose meaning was not stored with it.
    pub fn old_time_problems(&self) -> impl Iterator<Item = Problem> {
        let old = self.tables_at(self.changed).filter(|it| it.lineage.upgraded.is_some());
        let message = |table: &Table| {
            let name = &table.name;
            if let Some(query) = table.query() {
                return (query.has_old_buckets && literals(&query.text).any(is_clock_word)).then(|| {
                    format!("view \"{name}\" reads the clock for a literal such as 'today' each time that it is run: create it again, with now() or current_date")
                });
            }
            let columns = table.declared().into_iter().map(|it| it.1).filter(has_loose_time);
            let columns = Vec::from_iter(columns.map(|it| it.name)).join(", ");
            (!columns.is_empty()).then(|| {
                format!("the zone in which the defaults of {columns} in table \"{name}\" were written is not on record, so their times are read in UTC: set them again")
            })
        };
        old.filter_map(move |it| message(&it.table))
            .map(|it| Severity::Warning.problem("old_literal_time", it))
    }
}

/// A name that leads nowhere may have been a view's.
fn is_filled_through_a_view(view: &Table, all: &[Arc<Table>]) -> bool {
    let mut next = Vec::from_iter(
        view.materialized()
            .filter(|it| it.is_populated && it.continuous.is_none())
            .map(|it| &it.view),
    );
    let mut seen = BTreeSet::new();
    while let Some(query) = next.pop() {
        for source in query.sources.iter().filter(|it| seen.insert(&it.table)) {
            let named = Vec::from_iter(all.iter().filter(|it| it.name == source.table));
            if named.is_empty() || named.iter().any(|it| it.view().is_some()) {
                return true;
            }
            next.extend(named.iter().filter_map(|it| it.query()));
        }
    }
    false
}

/// Whether a default has a literal that writers with other settings read as other times. Only a warning rests on this.
fn has_loose_time(column: &Declared) -> bool {
    let Some(default) = &column.default else { return false };
    let types = format!("{} {default}", column.ty).to_lowercase();
    let has_zone = types.contains("timestamptz") || types.contains("with time zone");
    let is_loose = |text: &str| {
        let is_date = text.starts_with(|it: char| it.is_ascii_digit()) && text.contains(['-', '/']);
        let names_zone = text.split_once(':').is_some_and(|it| it.1.contains(['+', '-', 'Z', 'z']));
        is_clock_word(text) || is_date && (text.contains('/') || has_zone && !names_zone)
    };
    (types.contains("time") || types.contains("date")) && literals(default).any(is_loose)
}

fn literals(sql: &str) -> impl Iterator<Item = &str> {
    sql.split('\'').skip(1).step_by(2)
}

fn is_clock_word(text: &str) -> bool {
    CLOCK_WORDS.iter().any(|it| text.trim().eq_ignore_ascii_case(it))
}
