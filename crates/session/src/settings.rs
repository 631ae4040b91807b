//! `SET`, `RESET` and `SHOW`, and the settings that a door needs.

use std::time::Duration;

use arrow::array::timezone::Tz;
use trefoil_cluster::Answer;
use trefoil_model::{Client, Error, ErrorKind, Result, Role};
use trefoil_scalar::{TimeStyle, Zone};
use trefoil_sql::modes::{GivenModes, Modes};
use trefoil_sql::variables;

use crate::{Session, texts};

impl Session {
    /// Applies a setting that came with the connection. `RESET` keeps it.
    pub async fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        match variables::is_of_transaction(name) {
            true => self.set(&format!("default_{name}"), value, false).await?,
            false => self.set(name, value, false).await?,
        }
        self.end(true);
        self.initial = self.variables.clone();
        Ok(())
    }

    /// Whether a name is meant as that of one of the server's settings.
    pub fn is_setting(name: &str) -> bool {
        name.starts_with("trefoil.") || variables::exists(name)
    }

    /// A setting's value, as `SHOW` gives it.
    pub fn setting(&self, name: &str) -> Result<&str> {
        self.variables.get(name).map(|(_, value)| value)
    }

    /// The zone in which times are shown.
    pub fn zone(&self) -> Tz {
        self.variables.zone()
    }

    /// How the text of a time is read.
    pub fn time_style(&self) -> TimeStyle {
        let order = self.variables.settings.conventions.date_order;
        TimeStyle { zone: Zone::of_arrow(self.zone()), order }
    }

    /// Resolves when a statement that starts now has used up `statement_timeout`, or its role's limit.
    pub fn time_out(&self) -> impl Future<Output = Error> + use<> {
        let own = Some(self.variables.statement_timeout).filter(|it| !it.is_zero());
        let catalog = self.engine.cluster().catalog();
        let of_role = catalog.users.get(&self.client.user).and_then(|it| it.most_statement_time());
        let limit = own.into_iter().chain(of_role).min().unwrap_or_default();
        let start = tokio::time::Instant::now();
        async move {
            if limit.is_zero() {
                return std::future::pending().await;
            }
            tokio::time::sleep(limit.saturating_sub(start.elapsed())).await;
            trefoil_query::timed_out()
        }
    }

    /// How long the client may now stay silent, and the error that then ends its connection.
    pub fn idle_limit(&self) -> Option<(Duration, Error)> {
        let (limit, kind) = match self.transaction.is_block() {
            true => (self.variables.idle_transaction_timeout, ErrorKind::IdleTransaction),
            false => (self.variables.idle_session_timeout, ErrorKind::IdleSession),
        };
        (!limit.is_zero()).then(|| (limit, kind.error("the connection was idle for too long")))
    }

    pub(crate) async fn set(&mut self, name: &str, value: &str, local: bool) -> Result<()> {
        if name.eq_ignore_ascii_case("role") {
            return Box::pin(self.set_role(value, local)).await;
        }
        let mut changed = self.variables.clone();
        changed.set(name, value)?;
        if variables::is_of_transaction(name) {
            let Modes { isolation, read_only } = changed.modes();
            return self
                .set_modes(GivenModes { isolation: Some(isolation), read_only: Some(read_only) });
        }
        let pinned = changed.settings.snapshot;
        if pinned.is_some() && pinned != self.variables.settings.snapshot {
            self.engine.cluster().snapshot(pinned).await?;
        }
        let context = self.context();
        if !local {
            context.after_commit.set(name, value)?;
        }
        self.variables = changed;
        Ok(())
    }

    /// `SET ROLE`. The user must be a member of it, or an admin.
    pub(crate) async fn set_role(&mut self, name: &str, local: bool) -> Result<()> {
        let mut role = None;
        if name != "none" {
            let users = self.engine.cluster().snapshot(None).await?.catalog.users.clone();
            let id = Role::named(name).map_or_else(|| users.team_named(name), |it| Ok(it.id()))?;
            role = Some((name.to_owned(), id));
            users.holder(&Client { role: role.clone(), ..Client::clone(&self.client) })?;
        }
        let context = self.context();
        if !local {
            context.after_commit.set_role(role.clone());
        }
        self.variables.set_role(role);
        self.settle();
        Ok(())
    }

    /// Resets one variable, or all but the role.
    pub(crate) async fn reset(&mut self, name: Option<&str>, local: bool) -> Result<()> {
        if let Some(name) = name {
            // One that the application made up goes back to being empty.
            let initial = self.initial.get(name).map_or("", |(_, value)| value).to_owned();
            return self.set(name, &initial, local).await;
        }
        let initial = self.initial.clone();
        let reset = |variables: &mut variables::Variables| {
            let role = variables.settings.client.as_ref().and_then(|it| it.role.clone());
            *variables = initial.clone();
            variables.set_role(role);
        };
        reset(&mut self.context().after_commit);
        reset(&mut self.variables);
        Ok(())
    }

    /// Shows one variable, or all.
    pub(crate) fn show(&self, name: Option<&str>) -> Result<Answer> {
        Ok(texts(match name {
            Some(name) => {
                self.variables.get(name).map(|(name, value)| vec![(name, vec![value])])?
            }
            None => {
                let (names, values) = self.variables.all().unzip();
                vec![("name", names), ("setting", values)]
            }
        }))
    }
}
