//! `system.users` and `system.audit`. Neither shows anything of a password but whether there is one.

use std::sync::Arc;

use trefoil_catalog::{Catalog, Event, User};

use super::computed::Columns;

type UserRow = (String, Arc<User>, Vec<String>);

pub(super) fn users(catalog: &Catalog) -> Vec<UserRow> {
    let names =
        std::collections::BTreeMap::from_iter(catalog.users.iter().map(|(name, it)| (it.id, name)));
    let teams = |user: &User| {
        user.member_of.iter().filter_map(|it| Some(names.get(it)?.to_string())).collect()
    };
    catalog.users.iter().map(|(name, user)| (name.to_owned(), user.clone(), teams(user))).collect()
}

pub(super) fn user_columns(columns: &mut Columns<'_, UserRow>) {
    columns.text("user_name", |(name, ..)| Some(name.clone()));
    columns.text("role", |(_, user, _)| Some(user.role()?.name().into()));
    columns.text("granted", |(_, user, teams)| {
        let roles = user.roles.iter().map(|role| role.name());
        Some(Vec::from_iter(roles.chain(teams.iter().map(String::as_str))).join(", "))
    });
    columns.boolean("can_login", |(_, user, _)| Some(user.can_login));
    columns.boolean("has_password", |(_, user, _)| Some(user.password.is_some()));
    columns.integer("connection_limit", |(_, user, _)| user.connection_limit);
    columns.text("settings", |(_, user, _)| {
        let settings = user.settings().map(|(name, value)| format!("{name}={value}"));
        Some(settings.collect::<Vec<_>>().join(", "))
    });
    columns.float("max_statement_ms", |(_, user, _)| {
        super::monitoring::millis(user.most_statement_time()?)
    });
    columns.integer("max_running_queries", |(_, user, _)| {
        user.limits_on_queries().iter().map(|it| it.1).min()
    });
}

pub(super) fn events(catalog: &Catalog) -> Vec<Arc<Event>> {
    let mut events: Vec<_> = catalog.audit.events().cloned().collect();
    events.sort_by_key(|event| event.time);
    events
}

pub(super) fn event_columns(columns: &mut Columns<'_, Arc<Event>>) {
    columns.time("time", |event| Some(event.time));
    columns.text("kind", |event| Some(event.kind.name().into()));
    columns.text("user_name", |event| event.user.clone());
    columns.text("client", |event| Some(event.client.clone()));
    columns.text("protocol", |event| Some(event.protocol.name().into()));
    columns.integer("node", |event| Some(event.node.0));
    columns.text("action", |event| Some(event.action.clone()));
    columns.text("outcome", |event| event.outcome.clone());
    columns.integer("count", |event| Some(event.count));
}
