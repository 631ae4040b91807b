//! `system.users` and `system.audit`. Neither shows anything of a password but whether there is one.

use std::sync::Arc;

use trefoil_catalog::{Catalog, Event, User};

use super::computed::Columns;

type UserRow = (String, Arc<User>);

pub(super) fn users(catalog: &Catalog) -> Vec<UserRow> {
    catalog.users.iter().map(|(name, user)| (name.to_owned(), user.clone())).collect()
}

pub(super) fn user_columns(columns: &mut Columns<'_, UserRow>) {
    columns.text("user_name", |(name, _)| Some(name.clone()));
    columns.text("role", |(_, user)| Some(user.role()?.name().into()));
    columns.text("granted", |(_, user)| {
        Some(user.roles.iter().map(|role| role.name()).collect::<Vec<_>>().join(", "))
    });
    columns.boolean("can_login", |(_, user)| Some(user.can_login));
    columns.boolean("has_password", |(_, user)| Some(user.password.is_some()));
    columns.integer("connection_limit", |(_, user)| user.connection_limit);
    columns.text("settings", |(_, user)| {
        let settings = user.settings().map(|(name, value)| format!("{name}={value}"));
        Some(settings.collect::<Vec<_>>().join(", "))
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
