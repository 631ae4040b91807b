//! Restores into clusters that have users, schemas and tables of their own, at both formats.

use std::sync::Arc;
use std::time::Duration;

use trefoil_model::{
    Declared, Edit, ErrorKind, Grantee, Policy, Privilege, Result, Rights, RightsEdit, Role,
    SchemaEdit, Scope, SqlType, Stamp, Table, TableDefinition, UserId, View, WHOLE_DATABASE,
    format,
};

use crate::example::create_table;
use crate::{Catalog, Change, Completion, Redefinition, RestoreStep, User, UserChange, UserEdit};

const RESTORE: u64 = u64::MAX / 2;

/// A catalog with its leader's checks.
#[derive(Clone)]
struct Cluster {
    catalog: Catalog,
    last_id: u64,
}

impl Cluster {
    /// Its users get ids above `last_id`.
    fn new(format: u8, last_id: u64) -> Self {
        Self { catalog: Catalog { format, ..Catalog::default() }, last_id }
    }

    fn try_change(&mut self, change: &Change) -> Result<()> {
        let (mut after, stamp) = (self.catalog.clone(), Stamp(self.catalog.changed.0 + 1));
        after.apply(stamp, change)?;
        after.check_schemas(&self.catalog, stamp, change)?;
        after.check_references(&self.catalog, change)?;
        self.catalog = after;
        Ok(())
    }

    fn define(&mut self, change: Redefinition) {
        self.try_change(&Change::Redefine(vec![change])).unwrap();
    }

    fn change_users(&mut self, change: UserChange) {
        self.last_id += 1;
        self.try_change(&Change::Users { change, request: self.last_id, by: None }).unwrap();
    }

    fn create_user(&mut self, name: &str, edits: &[UserEdit]) -> UserId {
        self.change_users(UserChange::Create(name.into(), edits.into()));
        self.user(name).id
    }

    fn drop_user(&mut self, name: &str) {
        self.change_users(UserChange::Drop { names: vec![name.into()], if_exists: false });
    }

    fn user(&self, name: &str) -> &User {
        self.catalog.users.get(name).unwrap()
    }

    fn create_table(&mut self, name: &str, edits: &[RightsEdit]) {
        self.try_change(&create_table(name, 1, None)).unwrap();
        edits.iter().for_each(|it| self.edit(name, Edit::Rights(it.clone())));
    }

    fn create_view(&mut self, name: &str, owner: UserId) {
        let (text, sources, zone, date_order) = Default::default();
        let view = View { text, sources, zone, date_order, has_old_buckets: false };
        let definition = TableDefinition { name: name.into(), ..Default::default() }
            .with_view(view, vec![Declared::new("n", SqlType::named("int4"))]);
        let table = Table::new(definition).unwrap().into();
        self.try_change(&Change::CreateTable { table, request: RESTORE - 1 }).unwrap();
        self.edit(name, Edit::Rights(RightsEdit::Owner(Some(owner))));
    }

    fn edit(&mut self, table: &str, edit: Edit) {
        let id = self.catalog.table_at(table, self.catalog.changed).unwrap().id;
        self.define(Redefinition::Edit(id, edit));
    }

    fn drop_table(&mut self, table: &str) {
        self.define(Redefinition::Drop(
            self.catalog.table_at(table, self.catalog.changed).unwrap().id,
        ));
    }

    fn rights(&self, table: &str) -> &Rights {
        &self.catalog.table_at(table, self.catalog.changed).unwrap().table.declaration.rights
    }

    /// Begins to restore all that another has.
    fn begin(&mut self, from: &Self) -> Completion {
        let saved = &from.catalog;
        let tables = Vec::from_iter(saved.tables_at(saved.changed).map(|it| it.table.clone()));
        self.try_change(&Change::Restore(RESTORE, RestoreStep::Begin(tables.clone()))).unwrap();
        Completion {
            request: RESTORE,
            tables: tables.len(),
            users: saved.users.iter().map(|it| (it.0.into(), it.1.clone())).collect(),
            schemas: saved.schemas_at(saved.changed).into_iter().map(Into::into).collect(),
            schema_rights: (*saved.schema_rights).clone(),
            is_whole: true,
            ..Completion::default()
        }
    }

    fn plan(&self, completion: &Completion) -> Change {
        completion.plan(&self.catalog, self.catalog.changed).0
    }

    fn complete(&mut self, completion: &Completion) -> String {
        let (change, notes) = completion.plan(&self.catalog, self.catalog.changed);
        self.try_change(&change).unwrap();
        assert!(completion.is_done(&self.catalog));
        notes.join("\n")
    }

    fn restore(&mut self, from: &Self) -> String {
        let completion = self.begin(from);
        self.complete(&completion)
    }
}

/// Runs a test with the cluster that is backed up, and the one that restores it.
fn at_both_formats(test: impl Fn(Cluster, Cluster)) {
    for format in [format::PREVIOUS, format::VERSION] {
        test(Cluster::new(format, 100), Cluster::new(format, 200));
    }
}

/// A right of each kind.
fn all_for(user: UserId) -> Vec<RightsEdit> {
    let (to, rows) = (vec![Grantee::User(user)], Scope::default());
    let (condition, owner_tags) = Default::default();
    let policy = Policy { command: None, grantees: to.clone(), condition, rows, owner_tags };
    vec![
        RightsEdit::Owner(Some(user)),
        RightsEdit::Grant(vec![Privilege::Select], vec![Grantee::Public, to[0]]),
        RightsEdit::Columns(true, vec![(Privilege::Select, 0), (Privilege::Update, 0)], to),
        RightsEdit::CreatePolicy("p".into(), policy),
    ]
}

fn with_schema_of(cluster: &mut Cluster, name: &str, user: UserId) {
    let to = vec![Grantee::User(user)];
    cluster.define(Redefinition::CreateSchema(name.into()));
    for edit in [
        SchemaEdit::Owner(Some(user)),
        SchemaEdit::Creators(true, to.clone()),
        SchemaEdit::Defaults(true, user, vec![Privilege::Select], to),
    ] {
        cluster.define(Redefinition::Schema(name.into(), edit));
    }
}

#[test]
fn a_namesake_from_another_cluster_gets_every_kind_of_right() {
    at_both_formats(|mut old, mut new| {
        let [then, now] = [&mut old, &mut new].map(|it| it.create_user("ada", &[]));
        let mut expected = new.clone();
        for (cluster, ada) in [(&mut old, then), (&mut expected, now)] {
            cluster.create_table("t", &all_for(ada));
            cluster.create_view("v", ada);
            with_schema_of(cluster, "work", ada);
        }
        assert!(new.restore(&old).contains("It gets what the backup's user of that name owned"));
        assert_eq!(["t", "v"].map(|it| new.rights(it)), ["t", "v"].map(|it| expected.rights(it)));
        assert_eq!(new.catalog.schema_rights, expected.catalog.schema_rights);
        assert_eq!(new.catalog.users, expected.catalog.users);
    });
}

#[test]
fn a_later_user_of_the_same_name_gets_nothing_and_no_view_passes_to_the_admins() {
    at_both_formats(|mut old, _| {
        old.create_user("stays", &[]);
        let mut new = old.clone();
        let then = old.create_user("ada", &[]);
        old.create_table("t", &all_for(then));
        old.create_view("v", then);
        with_schema_of(&mut old, "work", then);
        new.last_id += 10;
        let later = new.create_user("ada", &[]);

        let notes = new.restore(&old);
        assert!(new.rights("t").users().all(|it| it != later));
        assert_eq!((new.rights("t").owner, new.rights("v").owner), (None, Some(then)));
        assert_eq!(new.catalog.schema_rights["work"].owner, None);
        for told in
            ["gets none of its rights", "\"t\" belongs to the admins", "\"v\" reads nothing"]
        {
            assert!(notes.contains(told), "{notes}");
        }
    });
}

#[test]
fn a_view_does_not_pass_to_a_stronger_namesake() {
    for edit in [UserEdit::Grant(Role::Reader), UserEdit::Join("team".into())] {
        at_both_formats(|mut old, mut new| {
            let then = old.create_user("ada", &[]);
            old.create_view("v", then);
            new.create_user("team", &[]);
            new.create_user("ada", std::slice::from_ref(&edit));
            assert!(new.restore(&old).contains("its owner \"ada\" has more rights"));
            assert_eq!(new.rights("v").owner, Some(then));
        });
    }
}

#[test]
fn a_user_joins_its_teams_namesake_only_if_that_gives_no_more_and_keeps_its_limits_anyway() {
    let second = Some(Duration::from_secs(1));
    let limits = [UserEdit::StatementTime(second), UserEdit::RunningQueries(Some(2))];
    for (role, has_a_grant, joins) in
        [(Role::Reader, false, true), (Role::Admin, false, false), (Role::Reader, true, false)]
    {
        at_both_formats(|mut old, mut new| {
            old.create_user("team", &[&limits[..], &[UserEdit::Grant(Role::Reader)]].concat());
            old.create_user("bob", &[UserEdit::Join("team".into())]);
            let team = new.create_user("team", &[UserEdit::Grant(role)]);
            new.create_table("own", &if has_a_grant { all_for(team) } else { Vec::new() });

            let notes = new.restore(&old);
            let bob = new.user("bob");
            assert_eq!((bob.teams() == [team], notes.contains("is no member of")), (joins, !joins));
            assert_eq!(bob.role(), joins.then_some(Role::Reader));
            assert_eq!(bob.most_statement_time(), second);
            assert_eq!(bob.limits_on_queries(), [(bob.id, 2)]);
        });
    }
}

#[test]
fn only_an_unused_cluster_takes_the_rights_of_what_it_had_already() {
    let uses: [fn(&mut Cluster); 4] = [
        |_| {},
        |it| it.create_table("own", &[]),
        |it| _ = it.create_user("bob", &[]),
        |it| it.define(Redefinition::CreateSchema("work".into())),
    ];
    for (number, make_use) in uses.into_iter().enumerate() {
        at_both_formats(|mut old, mut new| {
            let ada = old.create_user("ada", &[]);
            with_schema_of(&mut old, "work", ada);
            for name in ["public", WHOLE_DATABASE] {
                let to_all = SchemaEdit::Creators(true, vec![Grantee::Public]);
                old.define(Redefinition::Schema(name.into(), to_all));
            }
            make_use(&mut new);
            let notes = new.restore(&old);
            let expected: &[&str] =
                [&["", "public", "work"][..], &["work"], &["work"], &[]][number];
            assert_eq!(Vec::from_iter(new.catalog.schema_rights.keys()), expected);
            assert_eq!(notes.matches("keeps its owner").count(), 3 - expected.len());
        });
    }
}

#[test]
fn the_rights_of_a_schema_that_the_backup_lacks_are_left_out() {
    at_both_formats(|mut old, mut new| {
        let ada = old.create_user("ada", &[]);
        with_schema_of(&mut old, "work", ada);
        Arc::make_mut(&mut old.catalog.schemas).clear();
        new.restore(&old);
        assert!(new.catalog.schemas.is_empty() && new.catalog.schema_rights.is_empty());
    });
}

#[test]
fn a_plan_that_is_overtaken_changes_nothing_and_the_next_one_fits() {
    let rivals: [fn(&mut Cluster); 3] = [
        |it| it.define(Redefinition::CreateSchema("work".into())),
        |it| _ = it.create_user("bob", &[]),
        |it| it.drop_user("ada"),
    ];
    for rival in rivals {
        at_both_formats(|mut old, mut new| {
            let [ada, bob] = ["ada", "bob"].map(|it| old.create_user(it, &[]));
            old.create_table("t", &all_for(ada));
            with_schema_of(&mut old, "work", bob);
            new.create_user("ada", &[]);
            let completion = new.begin(&old);
            let plan = new.plan(&completion);
            rival(&mut new);
            assert!(new.try_change(&plan).is_err() && !completion.is_done(&new.catalog));
            new.complete(&completion);
            assert_eq!(new.rights("t").owner, Some(new.user("ada").id));
            assert_eq!(
                new.try_change(&new.plan(&completion)).unwrap_err().kind,
                ErrorKind::Conflict
            );
        });
    }
}

#[test]
fn a_dropped_user_comes_back_without_its_logins() {
    at_both_formats(|mut old, _| {
        old.create_user("ada", &[UserEdit::Password(None)]);
        let mut new = old.clone();
        new.drop_user("ada");
        assert!(new.restore(&old).contains("\"ada\" is brought back"));
        assert_eq!(new.user("ada").id, old.user("ada").id);
        assert_ne!(new.user("ada").password_id, old.user("ada").password_id);
    });
}

#[test]
fn a_copy_under_another_name_has_the_row_security_that_its_table_gets_during_the_restore() {
    for (is_guarded, is_dropped) in [(false, false), (true, false), (true, true)] {
        at_both_formats(|mut cluster, mut saved| {
            cluster.create_table("pay", &[]);
            cluster.create_table("alike", &[RightsEdit::RowSecurity(!is_guarded)]);
            saved.create_table("before", &[]);
            let original = cluster.catalog.tables.values().next().unwrap().original();
            let renamed_from = Some(("pay".into(), Some(original)));
            let completion = Completion { renamed_from, ..cluster.begin(&saved) };
            cluster.edit("pay", Edit::Rights(RightsEdit::RowSecurity(is_guarded)));
            cluster.edit("pay", Edit::Move("public".into(), "salaries".into()));
            is_dropped.then(|| cluster.drop_table("salaries"));
            cluster.complete(&completion);
            assert_eq!(cluster.rights("before").has_row_security, is_guarded);
        });
    }
}
