//! The order of a commit's definitions and rows: whatever it adds comes before whatever it takes away.
//!
//! New tables, [new columns](super::columns) and longer retentions come before the rows, which may have been moved
//! to them or need them. Drops and shorter retentions come after the rows, which may have been copied from what those
//! remove. So do rights, which must not show anybody what was deleted.
//! The definitions are made at one stamp, unless some must come before and others after.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use trefoil_catalog::{Catalog, Change, Expected, Redefinition};
use trefoil_cluster::Snapshot;
use trefoil_model::{ColumnEdit, Edit, Result, TEMPORARY, TableId, cut_name};

use crate::definitions::Uncommitted;
use crate::{Replacements, Session};

impl Session {
    pub(super) async fn commit_waiting(
        &mut self,
        mut definitions: Uncommitted,
        mut replacements: Replacements,
    ) -> Result<()> {
        let (changes, deferred) = (definitions.list(), self.deferred.clone());
        let (cluster, author) = (self.engine.cluster().clone(), self.sender.author);
        if !deferred.is_empty() {
            replacements.take_turns_again(&cluster, author).await;
            deferred.verify().await?;
        }
        self.progress.lock().effects.forget(|table| definitions.creates(table));
        for change in &changes {
            if let Redefinition::Drop(table) = change {
                deferred.forget_dropped(*table);
            }
        }
        let catalog = cluster.catalog();
        let follows_rows = |it| {
            shows_rows(it, &definitions, &catalog)
                || drops(it, &definitions, &catalog) && deferred.adds_values()
        };
        if deferred.is_empty() || !changes.iter().any(follows_rows) {
            if !definitions.is_empty() {
                self.commit_definitions(definitions, Some(&replacements)).await?;
            }
            return deferred.save(|table| changes.iter().any(|it| it.table() == Some(table))).await;
        }

        // What would fail the definitions is found while nothing is saved.
        let Snapshot { stamp, catalog } = cluster.snapshot(None).await?;
        let temporary = self.temporary.list();
        let rehearse = |changes: &[Redefinition]| {
            let mut after = catalog.with_uncommitted(&temporary, stamp);
            after.redefine(stamp, changes)?;
            after.check_schemas(&catalog, stamp, &Change::Redefine(changes.into()))
        };
        rehearse(&changes)?;
        cluster.check_unwritten(author, &replacements.of(&changes, &catalog)).await?;
        let mut filled = filled_tables(&changes, &catalog);
        filled.retain(|_| deferred.loses_values());
        let longer = changes.iter().filter(|it| new_retention(it, &catalog).is_gt());
        let longer = Vec::from_iter(
            longer.filter(|it| it.table().is_some_and(|id| deferred.has(id))).cloned(),
        );
        let columns = self.columns_to_show_first(&changes, &replacements, &catalog)?;
        let early = [&longer[..], &columns].concat();
        if !filled.is_empty() || !early.is_empty() {
            let mut steps = in_two_steps(&changes, (&early, &filled), true);
            if rehearse(&steps.concat()).is_err() {
                steps = in_two_steps(&changes, (&early, &filled), false);
                rehearse(&steps.concat())?;
            }
            let first;
            [first, definitions] = definitions.in_steps(steps);
            self.commit_definitions(first, Some(&Replacements::default())).await?;
        }
        deferred.save(|table| columns.iter().any(|it| it.table() == Some(table))).await?;
        self.commit_definitions(definitions, Some(&replacements)).await
    }
}

fn drops(change: &Redefinition, all: &Uncommitted, catalog: &Catalog) -> bool {
    match change {
        Redefinition::Drop(id) | Redefinition::Edit(id, Edit::Column(_, ColumnEdit::Drop)) => {
            !all.creates(*id)
        }
        _ => new_retention(change, catalog).is_lt(),
    }
}

/// How the retention that a change sets compares with its table's.
pub(super) fn new_retention(change: &Redefinition, catalog: &Catalog) -> Ordering {
    let Redefinition::Edit(id, Edit::Options(options)) = change else { return Ordering::Equal };
    let old = catalog.tables.get(id).and_then(|it| it.table.retention);
    let [new, old] = [options.retention.unwrap_or(old), old].map(|it| it.unwrap_or(Duration::MAX));
    new.cmp(&old)
}

fn shows_rows(change: &Redefinition, all: &Uncommitted, catalog: &Catalog) -> bool {
    let is_view = |id| catalog.tables.get(id).is_some_and(|it| it.table.query().is_some());
    matches!(change, Redefinition::Edit(id, Edit::Rights(_)) if !all.creates(*id) || is_view(id))
}

/// The new tables that have been written to, and are to last.
fn filled_tables(changes: &[Redefinition], catalog: &Catalog) -> BTreeSet<TableId> {
    let lasting = changes.iter().filter_map(|change| match change {
        Redefinition::Show { table, schema, .. } if schema != TEMPORARY => {
            catalog.tables.get(table)
        }
        _ => None,
    });
    let filled =
        lasting.filter(|it| it.table.query().is_none() && it.partitions().next().is_some());
    filled.map(|it| it.id).filter(|&id| !changes.contains(&Redefinition::Drop(id))).collect()
}

/// The changes that are made `twice` or show the `first` tables, and all others. Unless new tables and columns can have
/// their `own_names` at once, they have stand-ins until the second step.
fn in_two_steps(
    changes: &[Redefinition],
    (twice, first): (&[Redefinition], &BTreeSet<TableId>),
    own_names: bool,
) -> [Vec<Redefinition>; 2] {
    use Redefinition::{CreateSchema, DropSchema, Expect, Show};
    let (mut early, mut late) = (twice.to_vec(), Vec::new());
    for change in early.iter_mut().filter(|_| !own_names) {
        if let Redefinition::Edit(_, Edit::Show(stored, column)) = change {
            column.name = cut_name(&format!("unfinished_{stored}")).into();
        }
    }
    for change in changes.iter().cloned() {
        match change {
            CreateSchema(_) => {
                early.push(change.clone());
                late.push(change);
            }
            _ if !change.table().is_some_and(|it| first.contains(&it)) => late.push(change),
            Show { table, schema, name } if !own_names => {
                let stays = !changes.contains(&DropSchema(schema.clone()));
                early.push(Show {
                    table,
                    schema: if stays { schema.clone() } else { "public".into() },
                    name: cut_name(&format!("unfinished_{}_{name}", table.0)).into(),
                });
                late.push(Redefinition::Edit(table, Edit::Move(schema, name)));
            }
            Redefinition::Edit(_, Edit::Move(..)) | Expect(_, Expected::Name(_)) => {
                late.push(change)
            }
            _ => early.push(change),
        }
    }
    [early, late]
}
