//! Each kind of open statement against each definition and each pair of them, committed at once and past the horizon.

use trefoil_model::{
    Column, ColumnEdit, Declared, EMPTY_TEXT, Edit, NodeId, OnDuplicate, RightsEdit, SqlType,
    Table, TableChanges, TableDefinition, TransactionId, format,
};

use super::*;
use crate::example::{TABLE, at, create_table};
use crate::{Change, Redefinition};

/// The positions of the columns `given` and `omitted`, after those of the key.
const GIVEN: usize = 2;
const OMITTED: usize = 3;
const LAG: i64 = Stamp::HORIZON_LAG.as_secs() as i64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Open {
    /// An `INSERT` or an `UPDATE` that gives only the first value.
    WriteOfOne,
    WriteOfAll,
    DeletionOfRange,
    SerializableRead,
}

use Open::*;

const OPEN: [Open; 4] = [WriteOfOne, WriteOfAll, DeletionOfRange, SerializableRead];
const ALL_WITH_ROWS: &[Open] = &[WriteOfOne, WriteOfAll, SerializableRead];

/// What a definition is called, its edits of a table, and the statements that must not commit after it.
type Definition = (&'static str, fn(&Table) -> Vec<Edit>, &'static [Open]);

const DEFINITIONS: &[Definition] = &[
    ("comment", |_| vec![Edit::Comment(Some("why".into()))], &[]),
    ("comment on a column", |_| edit(GIVEN, ColumnEdit::Comment(Some("why".into()))), &[]),
    ("rights", |_| vec![Edit::Rights(RightsEdit::RowSecurity(true))], &[]),
    ("shards", |_| vec![Edit::Options(TableChanges { shards: Some(2), ..<_>::default() })], &[]),
    ("add a field", |table| add(table, |_| {}), &[]),
    ("add a tag", add_tag, &[]),
    ("add a field and widen it", add_and_widen, &[]),
    ("add a filled column and drop it", |table| fill_then(table, ColumnEdit::Drop), &[]),
    ("rename a column", |table| edit(GIVEN, ColumnEdit::Rename(new_name(table))), &[]),
    ("set a default", |_| edit(OMITTED, ColumnEdit::Default(Some("7".into()))), &[]),
    ("drop not null", |_| edit(GIVEN, ColumnEdit::AllowNull), &[]),
    ("drop what is omitted", |_| edit(OMITTED, ColumnEdit::Drop), &[WriteOfAll, SerializableRead]),
    ("drop what is given", |_| edit(GIVEN, ColumnEdit::Drop), ALL_WITH_ROWS),
    ("add with a default", |table| add(table, |it| it.default = Some("7".into())), ALL_WITH_ROWS),
    ("add as not null", |table| add(table, |it| it.not_null = true), ALL_WITH_ROWS),
    ("fill, drop the default", |it| fill_then(it, ColumnEdit::Default(None)), ALL_WITH_ROWS),
    ("retype what is given", |table| retype(table, GIVEN), ALL_WITH_ROWS),
    ("retype what is omitted", |table| retype(table, OMITTED), ALL_WITH_ROWS),
    ("swap two names", swap_names, ALL_WITH_ROWS),
    ("refuse duplicates", |_| on_duplicate(OnDuplicate::Error), ALL_WITH_ROWS),
    ("rename the table", |it| vec![Edit::Move("public".into(), format!("{}2", it.name))], &OPEN),
];

fn edit(at: usize, edit: ColumnEdit) -> Vec<Edit> {
    vec![Edit::Column(at, edit)]
}

fn on_duplicate(rule: OnDuplicate) -> Vec<Edit> {
    vec![Edit::Options(TableChanges { on_duplicate: Some(rule), ..TableChanges::default() })]
}

fn new_name(table: &Table) -> String {
    let mut names = (0..).map(|number| format!("new{number}"));
    names.find(|it| table.column(it).is_none() && table.declared_named(it).is_err()).unwrap()
}

fn add(table: &Table, declare: impl Fn(&mut Declared)) -> Vec<Edit> {
    let mut column = Declared::new(new_name(table), SqlType::named("int8"));
    let stored = Column { name: column.name.clone(), ty: column.ty.stored() };
    declare(&mut column);
    vec![Edit::Reserve(stored.clone()), Edit::Show(stored.name, column)]
}

fn add_tag(table: &Table) -> Vec<Edit> {
    let mut column = Declared::new(new_name(table), SqlType::named("text"));
    column.default = Some(EMPTY_TEXT.into());
    let stored = Column { name: column.name.clone(), ty: column.ty.stored() };
    vec![Edit::ReserveTag(stored.clone()), Edit::Show(stored.name, column)]
}

fn fill_then(table: &Table, then: ColumnEdit) -> Vec<Edit> {
    [add(table, |it| it.default = Some("7".into())), edit(table.columns.len(), then)].concat()
}

fn retype(table: &Table, at: usize) -> Vec<Edit> {
    let Some(old) = table.declared_at(at) else { return edit(at, ColumnEdit::Drop) };
    let new = Declared { place: old.place.or(Some(at)), ..old };
    let show = Edit::Show(new_name(table), new);
    [add(table, |_| {}), edit(at, ColumnEdit::Drop), vec![show]].concat()
}

fn add_and_widen(table: &Table) -> Vec<Edit> {
    let added = add(table, |_| {});
    let wider = added.iter().fold(table.clone(), |table, edit| table.edited(edit).unwrap());
    [added, retype(&wider, table.columns.len())].concat()
}

fn swap_names(table: &Table) -> Vec<Edit> {
    let name_at = |at| table.declared_at(at).map(|it| it.name).unwrap_or_default();
    [(GIVEN, "aside".into()), (OMITTED, name_at(GIVEN)), (GIVEN, name_at(OMITTED))]
        .map(|(at, name)| Edit::Column(at, ColumnEdit::Rename(name)))
        .into()
}

fn with_a_table() -> Catalog {
    let column = |name, ty| Declared::new(name, SqlType::named(ty));
    let given = Declared { not_null: true, ..column("given", "int4") };
    let columns = vec![
        column("time", "timestamptz"),
        column("tag", "text"),
        given,
        column("omitted", "int4"),
    ];
    let primary_key = vec!["time".into(), "tag".into()];
    let definition = TableDefinition { name: "t".into(), primary_key, ..Default::default() };
    let table = Table::new(definition.with_declared(columns).unwrap()).unwrap().into();
    let mut catalog = Catalog { format: format::VERSION, ..Catalog::default() };
    catalog.apply(at(0), &Change::CreateTable { table, request: u64::MAX }).unwrap();
    catalog
}

/// False if the table no longer has what the edits need.
fn define(catalog: &mut Catalog, second: i64, edits: fn(&Table) -> Vec<Edit>) -> bool {
    let edits = edits(&catalog.tables[&TABLE].table);
    let changes = edits.into_iter().map(|it| Redefinition::Edit(TABLE, it));
    catalog.apply(at(second), &Change::Redefine(changes.collect())).is_ok()
}

/// Whether a statement of the second `seen` may commit at that second.
fn may_commit(catalog: &Catalog, open: Open, seen: i64, second: i64) -> bool {
    let seen = at(seen);
    let premise =
        |columns| vec![TablePremise { table: TABLE, seen, columns, bucket: None, by_name: true }];
    let (premises, serializable) = match open {
        WriteOfOne => (premise(vec![0, 1, GIVEN]), None),
        WriteOfAll => (premise(vec![0, 1, GIVEN, OMITTED]), None),
        DeletionOfRange => (premise(Vec::new()), None),
        SerializableRead => (Vec::new(), Some((seen, vec![TABLE]))),
    };
    let transaction = TransactionId { began: seen, node: NodeId(1) };
    let record = CommitRecord { transaction, shares: Vec::new(), premises, serializable };
    let outcome = catalog.check_premises(&record, at(second));
    outcome.inspect_err(|error| assert_eq!(error.kind, ErrorKind::Conflict)).is_ok()
}

/// Each definition by itself, and each pair that can be made.
fn histories() -> impl Iterator<Item = (Vec<&'static Definition>, Catalog)> {
    let pairs = DEFINITIONS.iter().flat_map(|one| DEFINITIONS.iter().map(move |it| vec![one, it]));
    DEFINITIONS.iter().map(|it| vec![it]).chain(pairs).filter_map(|history| {
        let mut catalog = with_a_table();
        let is_made = (2..).zip(&history).all(|(second, it)| define(&mut catalog, second, it.1));
        assert!(is_made || history.len() > 1, "{} cannot be made", history[0].0);
        is_made.then_some((history, catalog))
    })
}

#[test]
fn a_statement_commits_only_after_definitions_that_are_harmless_to_it() {
    for (history, catalog) in histories() {
        let names = Vec::from_iter(history.iter().map(|it| it.0));
        let is_undone = names == ["swap two names"; 2];
        for open in OPEN {
            let is_harmless = is_undone || history.iter().all(|it| !it.2.contains(&open));
            assert_eq!(may_commit(&catalog, open, 1, 9), is_harmless, "{open:?} after {names:?}");
        }
    }
}

#[test]
fn no_statement_commits_once_the_catalog_has_forgotten_the_definitions_since() {
    for (history, mut catalog) in histories() {
        catalog.apply(at(LAG + 9), &Change::Expire).unwrap();
        assert!(catalog.tables[&TABLE].former_declarations.is_empty());
        for open in OPEN {
            assert!(!may_commit(&catalog, open, 1, LAG + 10), "{open:?} after {}", history[0].0);
        }
    }
}

#[test]
fn an_old_statement_commits_if_nothing_has_been_defined_since_or_its_premise_has_moved_up() {
    let mut catalog = with_a_table();
    catalog.apply(at(2 * LAG), &Change::Expire).unwrap();
    assert!(OPEN.iter().all(|&it| may_commit(&catalog, it, 1, 2 * LAG + 1)));
    catalog.apply(at(2 * LAG + 2), &create_table("other", 1, None)).unwrap();
    assert!(OPEN.iter().all(|&it| may_commit(&catalog, it, 2 * LAG, 2 * LAG + 3)));
}

#[test]
fn a_definition_after_the_stamp_of_a_write_or_a_query_does_not_count() {
    for (_, catalog) in histories() {
        assert!(OPEN.iter().all(|&it| may_commit(&catalog, it, 0, 1)));
    }
}

#[test]
fn a_table_that_goes_back_to_replacing_duplicates_takes_any_rows() {
    let mut catalog = with_a_table();
    assert!(define(&mut catalog, 2, |_| on_duplicate(OnDuplicate::Replace)));
    assert!(may_commit(&catalog, WriteOfAll, 1, 3));
}
