//! Refuses the raw rows that an aggregate could not count, since their group is final or kept.
//!
//! Only a node that has the rows can tell their groups. So a connection, a coordinator or a partition's leader judges
//! them, and [`Catalog::check_footprint`] makes sure that nothing has been frozen at their times since.

use std::sync::Arc;

use trefoil_model::{
    Assignment, Error, ErrorKind, Groups, Keys, OnConflict, Result, Table, TableId, TimeSet,
};

use crate::{Catalog, TableEntry};

/// What one aggregate has frozen, in the terms of its raw table.
#[derive(Clone, Debug)]
pub struct Frozen {
    /// The aggregate.
    pub aggregate: Arc<TableEntry>,
    raw: Arc<Table>,
    expired: TimeSet,
    /// The buckets in which all groups are frozen, and those in which any is.
    whole: TimeSet,
    any: TimeSet,
    groups: Vec<(Arc<Groups>, TimeSet)>,
}

impl Catalog {
    /// For each aggregate of a table that has frozen anything.
    pub fn frozen(&self, table: TableId) -> Vec<Frozen> {
        let all = self.aggregates_of(table).filter_map(|(entry, holdings)| {
            let any = Some(holdings.frozen()).filter(|it| !it.is_empty())?;
            Some(Frozen {
                aggregate: self.tables[&entry.id].clone(),
                raw: self.tables.get(&table)?.table.clone(),
                expired: holdings.expired(),
                whole: holdings.finals(),
                any,
                groups: holdings.kept_groups().map(|it| (it.0.clone(), it.1)).collect(),
            })
        });
        all.collect()
    }

    /// The times at which a table may refuse rows for its aggregates' sake.
    pub fn frozen_times(&self, table: TableId) -> TimeSet {
        self.aggregates_of(table).fold(TimeSet::default(), |all, it| all.union(&it.1.frozen()))
    }
}

impl Frozen {
    /// Fails if it would ignore one of some rows.
    pub fn check(&self, keys: &Keys, rule: &OnConflict) -> Result<()> {
        let first = self.minds(rule).then(|| self.rows_among(keys).first().copied()).flatten();
        first.map_or(Ok(()), |place| Err(self.refusal(keys.times[place.0])))
    }

    /// Whether a write with this rule would change what it computes. To delete more rows of a frozen group loses nothing.
    pub fn minds(&self, rule: &OnConflict) -> bool {
        match rule {
            OnConflict::DeleteAsRead(_) => false,
            OnConflict::UpdateAsRead(_, rules) => (self.raw.values.iter().zip(rules.iter()))
                .any(|(&column, &rule)| rule != Assignment::Old && self.reads(column)),
            OnConflict::Replace
            | OnConflict::Update(_)
            | OnConflict::Nothing
            | OnConflict::Fail
            | OnConflict::Clear(..) => true,
        }
    }

    /// Whether the aggregate's query may read a column of the raw table.
    pub fn reads(&self, column: usize) -> bool {
        let source = self.aggregate.table.query().and_then(|it| it.sources.first());
        source.is_none_or(|it| it.used.contains(&column))
    }

    /// Whether all groups are frozen at a time.
    pub fn covers(&self, time: i64) -> bool {
        self.whole.contains(time)
    }

    /// The [places](Keys::rows) of those of some rows whose groups are frozen.
    pub fn rows_among(&self, keys: &Keys) -> Vec<(usize, usize)> {
        if !keys.times.iter().any(|&time| self.any.contains(time)) {
            return Vec::new();
        }
        let keys = &*keys.with_tags(self.raw.tags.len());
        let aggregate = self.aggregate.table.continuous().expect("only an aggregate freezes rows");
        let tag_of = |column| {
            let raw = aggregate.keys.iter().find(|it| it.column == column)?.tag?;
            self.raw.tags.iter().position(|&it| it == raw)
        };
        // For each key that some groups are told by, whether they have each value of its dictionary.
        let tests = Vec::from_iter(self.groups.iter().map(|(groups, buckets)| {
            let codes = groups.0.iter().filter_map(|(&column, values)| {
                let (tag, contains) = (tag_of(column)?, values.searcher());
                Some((tag, Vec::from_iter(keys.tags[tag].dictionary.iter().map(contains))))
            });
            (buckets, Vec::from_iter(codes))
        }));
        let is_frozen = |&place: &(usize, usize)| {
            let time = keys.times[place.0];
            let has = |(tag, codes): &(usize, Vec<bool>)| codes[keys.code(*tag, place) as usize];
            self.covers(time) || tests.iter().any(|it| it.1.iter().all(has) && it.0.contains(time))
        };
        keys.rows().filter(is_frozen).collect()
    }

    /// What a write is told that has a frozen row at this time.
    pub fn refusal(&self, time: i64) -> Error {
        refusal(&self.aggregate, self.expired.contains(time))
    }
}

/// The error for a row of an aggregate's bucket that `is_final`, or else of a kept group.
pub(super) fn refusal(aggregate: &TableEntry, is_final: bool) -> Error {
    let name = &aggregate.table.name;
    let what = match is_final {
        true => format!("buckets of \"{name}\" whose other rows have expired"),
        false => format!("groups that \"{name}\" has kept without their rows"),
    };
    let way_out = match (aggregate.dropped, is_final) {
        (Some(_), _) => format!("give up the dropped aggregate: PURGE TRASH OF {name}"),
        (None, true) => format!(
            "bring back the expired windows. ALTER MATERIALIZED VIEW {name} COMPUTE FROM a time also \
             lets them in, but loses the statistics of all expired and deleted rows from then on"
        ),
        (None, false) => format!(
            "correct the aggregate with UPDATE. CALL refresh_continuous_aggregate('{name}', start, \
             end, force => true) also lets them in, but loses the statistics of all deleted rows in that time"
        ),
    };
    ErrorKind::TimeOutOfRange
        .error(format!("some rows belong to {what}"))
        .with_hint(format!("Leave the rows out, or {way_out}."))
}
