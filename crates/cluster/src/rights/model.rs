//! Random histories of rights, held against a plain model that keeps every past state.
//!
//! In the model a user may read a column at a snapshot if it could then and can now. The catalog must allow nothing
//! more, must allow all of that at the newest snapshot, and must call each change that takes some of it a withdrawal.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use trefoil_catalog::{
    Catalog, Change, Redefinition, RestoreStep, TableEntry, UserChange, UserEdit,
};
use trefoil_model::{
    Client, Column, ColumnEdit, Declared, Edit, Grantee, Privilege, Protocol, RightsEdit, SqlType,
    Stamp, TEMPORARY, Table, TableDefinition, TableId, UserId, View, ViewSource,
};

use super::Clearance;
use crate::Snapshot;

const USERS: usize = 4;
/// The one of them that can have members.
const TEAM: usize = 3;
const TABLES: usize = 2;
const COLUMNS: [&str; 2] = ["a", "b"];

/// A table or a view. It stays the same one when it gets a key, and so do its columns when they get other types.
#[derive(Clone, Debug, Default)]
struct Relation {
    /// For a view, the relation that it reads and the column of that.
    query: Option<(usize, usize)>,
    owner: Option<usize>,
    /// Each is for a user, on one column or on all.
    grants: BTreeSet<(usize, Option<usize>)>,
    is_dropped: bool,
    has_row_security: bool,
}

#[derive(Clone, Debug, Default)]
struct State {
    relations: Vec<Relation>,
    members: BTreeSet<usize>,
    gone: BTreeSet<usize>,
}

impl State {
    fn acts_for(&self, user: usize, other: usize) -> bool {
        !self.gone.contains(&user)
            && (user == other || other == TEAM && self.members.contains(&user))
    }

    fn owns(&self, user: usize, relation: usize) -> bool {
        self.relations[relation].owner.is_some_and(|it| self.acts_for(user, it))
    }

    /// A `user` of `None` stands for the admins.
    fn may_read(&self, user: Option<usize>, relation: usize, column: usize) -> bool {
        let Relation { query, owner, grants, .. } = &self.relations[relation];
        let may_name = user.is_none_or(|user| {
            let gives = |&(to, on): &(usize, Option<usize>)| {
                self.acts_for(user, to) && on.is_none_or(|it| it == column)
            };
            self.owns(user, relation) || grants.iter().any(gives)
        });
        may_name && query.is_none_or(|(source, used)| self.may_read(*owner, source, used))
    }

    /// No policy is ever made, so row security hides all the rows of a table.
    fn sees_rows(&self, user: usize, table: usize) -> bool {
        !self.relations[table].has_row_security || self.owns(user, table)
    }
}

struct World {
    catalog: Arc<Catalog>,
    /// The model after each change. A change's stamp is its position here.
    states: Vec<State>,
    /// A temporary view of each user, which that has made without a source.
    temporary: Vec<TableId>,
    rng: SmallRng,
}

fn name_of(relation: usize) -> String {
    format!("r{relation}")
}

fn id_of(user: usize) -> UserId {
    UserId(100 + user as u64)
}

fn client(user: usize) -> Client {
    Client {
        user: format!("u{user}"),
        user_id: id_of(user),
        password_id: 0,
        outlives_password: false,
        address: ([127, 0, 0, 1], 1).into(),
        protocol: Protocol::Postgres,
        role: None,
    }
}

fn declared() -> Vec<Declared> {
    COLUMNS.map(|it| Declared::new(it, SqlType::named("text"))).into()
}

fn position(table: &Table, column: usize) -> usize {
    table.declared_named(COLUMNS[column]).unwrap()
}

fn view_of(text: String, source: Option<(&Table, usize)>) -> View {
    let source = source.map(|(table, column)| ViewSource {
        written: (None, table.name.clone()),
        table: table.name.clone(),
        columns: table.declared().into_iter().map(|(at, it)| (at, it.name)).collect(),
        used: vec![position(table, column)],
        stored: table.columns.clone(),
    });
    let (zone, date_order) = Default::default();
    View { text, sources: Vec::from_iter(source), zone, date_order, has_old_buckets: false }
}

fn new_table(name: &str, view: Option<View>, owner: Option<usize>) -> Table {
    let definition = TableDefinition { name: name.into(), ..Default::default() };
    let table = Table::new(match view {
        Some(view) => definition.with_view(view, declared()),
        None => definition.with_declared(declared()).unwrap(),
    });
    table.unwrap().edited(&Edit::Rights(RightsEdit::Owner(owner.map(id_of)))).unwrap()
}

fn of_users(change: UserChange, request: u64) -> Change {
    Change::Users { change, request, by: None }
}

impl World {
    fn new(seed: u64) -> Self {
        let catalog = Catalog { format: trefoil_model::format::PREVIOUS, ..Catalog::default() };
        let (states, rng) = (vec![State::default()], SmallRng::seed_from_u64(seed));
        let mut world = Self { catalog: catalog.into(), states, temporary: Vec::new(), rng };
        for user in 0..USERS {
            let create = UserChange::Create(client(user).user, Vec::new());
            world.make(of_users(create, id_of(user).0), |_| {});
            let view = new_table("mine", Some(view_of(String::new(), None)), Some(user));
            let id = world.unseen(&view);
            world.temporary.push(id);
        }
        (0..TABLES).for_each(|_| world.create(None, None));
        world
    }

    fn now(&self) -> &State {
        self.states.last().unwrap()
    }

    fn stamp(&self) -> Stamp {
        Stamp(self.states.len() as i64 - 1)
    }

    fn entry(&self, relation: usize) -> Arc<TableEntry> {
        self.catalog.table_at(&name_of(relation), self.stamp()).unwrap().clone()
    }

    /// Makes a change as the catalog's leader does, and its counterpart in the model, unless it is refused.
    fn make(&mut self, change: Change, counterpart: impl FnOnce(&mut State)) {
        let (mut after, stamp) = (Catalog::clone(&self.catalog), Stamp(self.stamp().0 + 1));
        let outcome = after.apply(stamp, &change);
        if outcome.and_then(|()| after.check_references(&self.catalog, &change)).is_err() {
            return;
        }
        let (before, mut state) = (self.now(), self.now().clone());
        counterpart(&mut state);
        for (user, relation, column) in self.all_reads() {
            let reads = |it: &State| {
                it.may_read(Some(user), relation, column) && it.sees_rows(user, relation)
            };
            assert!(!reads(before) || reads(&state) || change.withdraws_rights(), "{change:?}");
        }
        for (was, is) in before.relations.iter().zip(&state.relations) {
            let is_orphan = is.owner.is_some_and(|it| state.gone.contains(&it)) && !is.is_dropped;
            let had_no_owner = was.owner.is_some_and(|it| before.gone.contains(&it));
            let shares_its_owner = before.relations.iter().any(|it| {
                !it.is_dropped
                    && it.owner == is.owner
                    && is.owner.is_some_and(|it| before.gone.contains(&it))
            });
            assert!(!is_orphan || had_no_owner || shares_its_owner, "{change:?}");
        }
        self.catalog = after.into();
        self.states.push(state);
    }

    fn all_reads(&self) -> impl Iterator<Item = (usize, usize, usize)> + use<> {
        let relations = self.now().relations.len();
        (0..USERS * relations * 2).map(move |it| (it / 2 / relations, it / 2 % relations, it % 2))
    }

    fn unseen(&mut self, table: &Table) -> TableId {
        let request = self.rng.random();
        let stand_in = table.moved(TEMPORARY, &format!("unseen_{request}"));
        self.make(Change::Restore(request, RestoreStep::Begin(vec![stand_in.into()])), |_| {});
        self.catalog.tables_of_restore(request).next().unwrap().id
    }

    fn query(&self, (source, column): (usize, usize)) -> View {
        view_of(format!("{source} {column}"), Some((&self.entry(source).table, column)))
    }

    fn create(&mut self, query: Option<(usize, usize)>, owner: Option<usize>) {
        let name = name_of(self.now().relations.len());
        let table = self.unseen(&new_table(&name, query.map(|it| self.query(it)), owner));
        let show = Redefinition::Show { table, schema: "public".into(), name };
        let relation = Relation { query, owner, ..Relation::default() };
        self.make(Change::Redefine(vec![show]), |it| it.relations.push(relation));
    }

    fn edit(&mut self, relation: usize, edits: Vec<Edit>, counterpart: impl FnOnce(&mut Relation)) {
        let id = self.entry(relation).id;
        let changes = edits.into_iter().map(|it| Redefinition::Edit(id, it)).collect();
        self.make(Change::Redefine(changes), |it| counterpart(&mut it.relations[relation]));
    }

    fn give_key(&mut self, table: usize) {
        let (old, name) = (self.entry(table), name_of(table));
        let mut new = new_table(&name, None, None);
        let mut rights = trefoil_model::Rights::clone(&old.table.declaration.rights);
        let moved = |&(to, it, at): &(Grantee, Privilege, usize)| {
            Some((to, it, new.column(&old.table.declared_at(at)?.name)?))
        };
        rights.column_grants = rights.column_grants.iter().filter_map(moved).collect();
        Arc::make_mut(&mut new.declaration).rights = rights.into();
        let mut changes = vec![
            Redefinition::Edit(old.id, Edit::Move("public".into(), old.name_once_replaced())),
            Redefinition::Show { table: self.unseen(&new), schema: "public".into(), name },
        ];
        for (view, relation) in self.now().relations.iter().enumerate() {
            let Some((_, column)) = relation.query.filter(|it| it.0 == table) else { continue };
            if relation.is_dropped {
                return;
            }
            let query = view_of(format!("{table} {column}"), Some((&new, column)));
            changes.push(Redefinition::Edit(self.entry(view).id, Edit::Query(query, declared())));
        }
        changes.push(Redefinition::Drop(old.id));
        self.make(Change::Redefine(changes), |_| {});
    }

    fn retype(&mut self, relation: usize, column: usize) {
        let table = self.entry(relation).table.clone();
        let (at, stored) = (position(&table, column), table.free_name("new"));
        let new = Declared { place: table.place_of(at), ..declared().remove(column) };
        let mut edits = vec![
            Edit::Reserve(Column { name: stored.clone(), ty: new.ty.stored() }),
            Edit::Column(at, ColumnEdit::Drop),
            Edit::Show(stored, new),
        ];
        let grants = table.declaration.rights.column_grants.iter().filter(|it| it.2 == at);
        edits.extend(grants.map(|&(to, it, _)| {
            Edit::Rights(RightsEdit::Columns(true, vec![(it, table.columns.len())], vec![to]))
        }));
        self.edit(relation, edits, |_| {});
    }

    fn take_a_step(&mut self) {
        let state = self.now().clone();
        let (user, column) = (self.rng.random_range(0..USERS), self.rng.random_range(0..2));
        let (relation, flag) = (self.rng.random_range(0..state.relations.len()), self.rng.random());
        let (source, owner) =
            (self.rng.random_range(0..=relation), self.rng.random_bool(0.8).then_some(user));
        let (to, select) = (vec![Grantee::User(id_of(user))], vec![Privilege::Select]);
        let (is_table, rights) = (relation < TABLES, |it| vec![Edit::Rights(it)]);
        if state.relations[relation].is_dropped {
            let name = name_of(relation);
            let table = self.catalog.tables.values().find(|it| it.table.name == name).unwrap().id;
            if state.relations[relation].query.is_some_and(|it| !state.relations[it.0].is_dropped) {
                self.make(Change::RestoreTable { table, name }, |it| {
                    it.relations[relation].is_dropped = false
                });
            }
            return;
        }
        match self.rng.random_range(0..20) {
            0..=3 => self.edit(relation, rights(RightsEdit::Grant(select, to)), |it| {
                it.grants.insert((user, None));
            }),
            4..=5 => self.edit(relation, rights(RightsEdit::Revoke(select, to)), |it| {
                it.grants.retain(|it| it.0 != user);
            }),
            6..=8 => {
                let on = vec![(Privilege::Select, position(&self.entry(relation).table, column))];
                self.edit(relation, rights(RightsEdit::Columns(flag, on, to)), |it| {
                    let grant = (user, Some(column));
                    _ = if flag { it.grants.insert(grant) } else { it.grants.remove(&grant) };
                });
            }
            9 => self
                .edit(relation, rights(RightsEdit::Owner(owner.map(id_of))), |it| it.owner = owner),
            10..=11 if state.relations.len() < 6 => self.create(Some((relation, column)), owner),
            12 if !is_table && source < relation && !state.relations[source].is_dropped => {
                let replace = Edit::Query(self.query((source, column)), declared());
                self.edit(relation, vec![replace], |it| it.query = Some((source, column)));
            }
            13 if user != TEAM => {
                let edit = if flag { UserEdit::Join } else { UserEdit::Leave }(client(TEAM).user);
                self.make(
                    of_users(UserChange::Alter(vec![client(user).user], vec![edit]), 0),
                    |it| {
                        _ = if flag { it.members.insert(user) } else { it.members.remove(&user) };
                    },
                );
            }
            14 if user != TEAM && flag => {
                let drop = UserChange::Drop { names: vec![client(user).user], if_exists: false };
                self.make(of_users(drop, 0), |it| _ = it.gone.insert(user));
            }
            15..=16 if !is_table => {
                let drop = Change::Redefine(vec![Redefinition::Drop(self.entry(relation).id)]);
                self.make(drop, |it| it.relations[relation].is_dropped = true);
            }
            17 if is_table => self.give_key(relation),
            18 if is_table => self.retype(relation, column),
            19 if is_table => self.edit(relation, rights(RightsEdit::RowSecurity(flag)), |it| {
                it.has_row_security = flag;
            }),
            _ => {}
        }
    }

    /// Checks every read at a snapshot, by its own name and through a temporary view that has been replaced.
    fn check_reads(&self, stamp: Stamp) {
        let (then, now) = (&self.states[stamp.0 as usize], self.now());
        let clearances =
            Vec::from_iter((0..USERS).map(|it| Clearance::of(&self.catalog, &client(it))));
        let snapshot = Snapshot { stamp, catalog: self.catalog.clone() };
        for (user, relation, column) in self.all_reads() {
            let Some(entry) = self.catalog.table_at(&name_of(relation), stamp) else { continue };
            if self.catalog.was_promoted_after(&client(user).user, stamp) {
                continue;
            }
            let (clearance, bound) = (&clearances[user], entry.as_of(stamp));
            let may_name = clearance.check_may_read(&snapshot, entry).is_ok()
                && clearance.refusal_of_column(&bound, position(&bound.table, column)).is_none();

            let (table, query) =
                (self.temporary[user], view_of("new".into(), Some((&bound.table, column))));
            let own = snapshot.clone().with_uncommitted(&[
                Redefinition::Show { table, schema: TEMPORARY.into(), name: "mine".into() },
                Redefinition::Edit(table, Edit::Query(query, declared())),
            ]);
            let may_reach = clearance.check_may_read(&own, &own.catalog.tables[&table]).is_ok();

            let may =
                |column| [then, now].iter().all(|it| it.may_read(Some(user), relation, column));
            let case =
                || format!("u{user}, r{relation}.{column} at {stamp:?}: {then:?}, and now {now:?}");
            assert!(may(column) || !may_name && !may_reach, "a leak to {}", case());
            assert!(
                !may(column) || stamp < self.stamp() || may_name && may_reach,
                "a refusal of {}",
                case()
            );
            if relation < TABLES {
                let needs_no_guard = clearance.is_granted(entry.id, stamp);
                assert!(!needs_no_guard || may(0) && may(1), "no barrier for {}", case());
                let sees_rows = clearance.scope(entry.id).is_none() && may_name;
                assert!(!sees_rows || now.sees_rows(user, relation), "hidden rows for {}", case());
            }
        }
    }
}

#[test]
fn no_history_of_rights_gives_more_than_the_model_does() {
    for seed in 0..80 {
        let mut world = World::new(seed);
        for _ in 0..80 {
            world.take_a_step();
            let newest = world.stamp().0;
            let pinned =
                [world.rng.random_range(0..=newest), world.rng.random_range(newest - 8..=newest)];
            pinned.into_iter().chain([newest]).for_each(|it| world.check_reads(Stamp(it)));
        }
    }
}
