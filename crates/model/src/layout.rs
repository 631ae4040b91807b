//! Layouts: the orders in which a table's replicas keep its rows, and what follows from them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::table::{MAX_WINDOW, first_repeat, invalid, resolve};
use crate::{Column, ErrorKind, Result, Table, TableChanges, check_name};

const MAX_LAYOUTS: usize = 3;
const MIN_GRAIN: Duration = Duration::from_millis(1);

/// A layout as it is written: its name, and those of its leading columns.
pub type NamedLayout = (String, Vec<String>);

/// One physical order of a table's rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// The name that `EXPLAIN` and `trefoil.layout` use.
    pub name: String,
    /// The key's columns, most significant first: those that were named, then [the rest of the key](Table::order_beginning).
    /// [Added tags](Table::tags_sorted_by) that were not named are left out.
    pub order: Vec<usize>,
    /// The length of the periods by which it sorts time, if one was declared. Within a period, rows are
    /// sorted by the rest of `order` before their exact time, so that each series lies together.
    pub grain: Option<Duration>,
}

impl Layout {
    /// Whether the two differ in nothing but their names.
    pub fn sorts_like(&self, other: &Self) -> bool {
        (&self.order, self.grain) == (&other.order, other.grain)
    }
}

/// Some of a table's [first](Self::CAPACITY) columns, by their positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnSet([u64; ColumnSet::CAPACITY / 64]);

impl ColumnSet {
    /// It leaves out the columns from this position on. Files have it at this size.
    pub const CAPACITY: usize = 256;

    /// Whether it has this one.
    pub fn contains(self, column: usize) -> bool {
        self.0.get(column / 64).is_some_and(|word| word >> (column % 64) & 1 == 1)
    }

    /// Whether it has all of those.
    pub fn includes(self, other: Self) -> bool {
        self.0.iter().zip(other.0).all(|(own, other)| other & !own == 0)
    }
}

impl FromIterator<usize> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = usize>>(columns: I) -> Self {
        let mut set = Self::default();
        for column in columns.into_iter().filter(|&column| column < Self::CAPACITY) {
            set.0[column / 64] |= 1 << (column % 64);
        }
        set
    }
}

impl Table {
    /// The tags that its queries are expected to filter and group by: those that it is sharded by, and those
    /// that lead a layout. Series that agree in them are a *cohort*, and new files summarise each as one.
    pub fn cohort_tags(&self) -> ColumnSet {
        let leading =
            self.layouts.iter().flat_map(|it| it.order.iter().take_while(|&&at| at != self.time));
        leading.chain(&self.shard_by).copied().collect()
    }

    /// The same for the layouts that it was created with.
    pub fn first_cohort_tags(&self) -> ColumnSet {
        self.replaced_cohort_tags.unwrap_or_else(|| self.cohort_tags())
    }

    /// Whether it has ever had other layouts.
    pub fn has_changed_layouts(&self) -> bool {
        self.replaced_cohort_tags.is_some()
    }

    /// The order of a layout that names these columns: them, and then the rest of the key.
    ///
    /// If a tag leads, the key's last tag goes ahead of the other unnamed tags that follow the time. In the key's
    /// order its rows would be spread over every block, and losing the layout that it leads would leave its queries
    /// no good one. A layout that begins with the time keeps the key's order, for queries of the broader tags.
    pub fn order_beginning(&self, named: &[usize]) -> Vec<usize> {
        completed(named, &self.key_columns(), self.time)
    }

    /// Those that it was created with. An order has an added tag only if it names it, so that adding one changes no order.
    fn key_columns(&self) -> Vec<usize> {
        let mut key = Vec::from_iter(self.first_tags().map(|tag| self.tags[tag]));
        key.insert(self.tags_before_time.min(key.len()), self.time);
        key
    }

    /// The positions in [`Self::tags`] by which an order sorts: its own, and then the added tags that it lacks.
    pub fn tags_sorted_by(&self, order: &[usize]) -> Vec<usize> {
        let lacking = self.tags_in_key_order().into_iter().filter(|it| !order.contains(it));
        let columns = order.iter().copied().chain(lacking.filter(|&it| self.is_added_tag(it)));
        columns.filter_map(|column| self.tags.iter().position(|&it| it == column)).collect()
    }

    /// Its layouts after some changes. Unless those give grains, a layout has the grain that its name had.
    pub(crate) fn layouts_after(&self, changes: &TableChanges) -> Result<Vec<Layout>> {
        let mut new = self.layouts.clone();
        if let Some(named) = &changes.layouts {
            let key = self.key_columns();
            let as_written = |(at, stored): (usize, &Column)| {
                let hidden = if key.contains(&at) { &*stored.name } else { "" };
                Column {
                    name: self.declared_at(at).map_or(hidden.into(), |it| it.name),
                    ty: stored.ty,
                }
            };
            let columns = Vec::from_iter(self.columns.iter().enumerate().map(as_written));
            new = layouts(named, &columns, &key, self.time, &self.tags)?;
        }
        for layout in &mut new {
            let namesake = self.layouts.iter().find(|old| old.name == layout.name);
            layout.grain = namesake.filter(|_| changes.grains.is_none()).and_then(|old| old.grain);
        }
        with_grains(new, changes.grains.as_deref().unwrap_or_default())
    }
}

fn completed(named: &[usize], key: &[usize], time: usize) -> Vec<usize> {
    let mut order = Vec::new();
    for column in named.iter().chain(key) {
        if !order.contains(column) {
            order.push(*column);
        }
    }
    // The columns up to the time stay as they are, since they decide the cohorts.
    let place = |column: &usize| order.iter().position(|it| it == column);
    let settled = named.iter().chain([&time]).filter_map(place).max().map_or(0, |at| at + 1);
    let last_tag = key.iter().rfind(|&&column| column != time).and_then(place);
    if let Some(at) = last_tag.filter(|&at| at > settled && order[0] != time) {
        order[settled..=at].rotate_right(1);
    }
    order
}

pub(crate) fn with_grains(
    mut layouts: Vec<Layout>,
    grains: &[(String, Duration)],
) -> Result<Vec<Layout>> {
    if let Some(twice) = first_repeat(grains.iter().map(|(name, _)| name)) {
        return Err(invalid(format!("grains names \"{twice}\" twice")));
    }
    for (name, grain) in grains {
        let Some(layout) = layouts.iter_mut().find(|layout| layout.name == *name) else {
            return Err(invalid(format!("grains names \"{name}\", which is not a layout")));
        };
        if !(MIN_GRAIN..=MAX_WINDOW).contains(grain) {
            let message = "a grain must be from a millisecond to ten years";
            return Err(ErrorKind::InvalidParameter.error(message));
        }
        layout.grain = Some(*grain);
    }
    Ok(layouts)
}

/// The layouts that are `named`, or else three that follow from the key.
pub(crate) fn layouts(
    named: &[NamedLayout],
    columns: &[Column],
    key: &[usize],
    time: usize,
    tags: &[usize],
) -> Result<Vec<Layout>> {
    let layout =
        |name, named: Vec<usize>| Layout { name, order: completed(&named, key, time), grain: None };

    if named.is_empty() {
        // Keys tend to run from the broadest tag to the finest, and queries to name either end.
        let mut leading = vec![time];
        let mut own = key.iter().filter(|&&column| column != time);
        leading.extend(own.clone().next().into_iter().chain(own.next_back()));
        leading.dedup();
        let led_by = |first: usize| {
            let order = if first == time { vec![time] } else { vec![first, time] };
            layout(format!("by_{}", columns[first].name), order)
        };
        return Ok(leading.into_iter().map(led_by).collect());
    }

    if named.len() > MAX_LAYOUTS {
        return Err(invalid(format!("a table has at most {MAX_LAYOUTS} layouts, one a replica")));
    }
    if let Some(twice) = first_repeat(named.iter().map(|(name, _)| name)) {
        return Err(invalid(format!("layout \"{twice}\" is declared twice")));
    }
    let declared = |(name, named): &(String, Vec<String>)| {
        check_name(name)?;
        if name == "auto" {
            return Err(invalid("a layout cannot be called \"auto\"".into()));
        }
        let order = resolve(columns, named, &format!("layout \"{name}\""))?;
        match order.iter().find(|column| **column != time && !tags.contains(column)) {
            Some(&value) => Err(invalid(format!(
                "layout \"{name}\" names \"{}\", which is not in the primary key",
                columns[value].name
            ))),
            None => Ok(layout(name.clone(), order)),
        }
    };
    named.iter().map(declared).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_tag_breaks_ties_first_unless_the_time_leads() {
        // Each letter is a column, and T is the time.
        for (key, named, expected) in [
            ("Tabcd", "Tb", "Tbacd"),
            ("Tabcd", "acT", "acTdb"),
            ("Tabcd", "dcT", "dcTab"),
            ("Tabcd", "a", "aTdbc"),
            ("Tabcd", "aTb", "aTbdc"),
            ("Tabcd", "aTbc", "aTbcd"),
            ("abcdT", "aT", "aTdbc"),
            ("abcdT", "b", "bacdT"),
            ("abTcd", "b", "baTdc"),
            ("T", "T", "T"),
        ] {
            let columns = |names: &str| Vec::from_iter(names.bytes().map(usize::from));
            let order = completed(&columns(named), &columns(key), b'T'.into());
            assert_eq!(order, columns(expected), "{named} of {key}");
        }
    }
}
