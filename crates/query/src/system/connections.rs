//! `system.connections`: the PostgreSQL clients that are connected, and the way to stop one from any node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use trefoil_cluster::{Cluster, MonitorRequest, Selection, Signal};
use trefoil_model::{Client, NodeId};

use super::computed::Columns;
use crate::monitor::rows_of_all;

/// Those of one node.
#[derive(Default)]
pub struct Connections(Mutex<BTreeMap<usize, Arc<Shared>>>);

struct Shared {
    report: Mutex<Report>,
    cancelled: Arc<Notify>,
    terminated: Notify,
}

/// What a connection is doing.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectionState {
    /// It is answering a message.
    Active,
    /// It waits for its client, outside a block.
    Idle,
    /// The same, inside one.
    InTransaction,
    /// The same, inside one that has failed.
    InFailedTransaction,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    client: Arc<Client>,
    application: String,
    state: ConnectionState,
    /// In microseconds since 1970.
    connected: i64,
    changed: i64,
}

/// One connection's place among those, until it is dropped.
pub struct ListedConnection<'a> {
    all: &'a Connections,
    shared: Arc<Shared>,
}

impl Connections {
    /// Lists a client. Whoever waits for `cancelled` is woken if its statement is to stop.
    pub fn list(&self, client: Arc<Client>, cancelled: Arc<Notify>) -> ListedConnection<'_> {
        let (now, state) = (Utc::now().timestamp_micros(), ConnectionState::Idle);
        let report =
            Report { client, application: String::new(), state, connected: now, changed: now };
        let shared =
            Arc::new(Shared { report: report.into(), cancelled, terminated: Notify::new() });
        self.0.lock().insert(Arc::as_ptr(&shared).addr(), shared.clone());
        ListedConnection { all: self, shared }
    }

    pub(super) fn reports(&self, wanted: Selection) -> Vec<Report> {
        let all = self.0.lock().values().map(|it| it.report.lock().clone()).collect();
        wanted.apply(all, |it| (Some(it.client.user_id), Duration::ZERO))
    }

    /// Says for each connection with the signal's process id whether it has got it.
    pub(super) fn signal(&self, signal: Signal, pid_of: impl Fn(&Client) -> i32) -> Vec<bool> {
        let all = Vec::from_iter(self.0.lock().values().cloned());
        let send = |shared: &Arc<Shared>| {
            let is_allowed = reaches(signal, &shared.report.lock().client, &pid_of)?;
            match (is_allowed, signal.terminates) {
                (true, true) => shared.terminated.notify_one(),
                (true, false) => shared.cancelled.notify_waiters(),
                (false, _) => {}
            }
            Some(is_allowed)
        };
        all.iter().filter_map(send).collect()
    }
}

/// If a signal is for this client, whether it may be sent it.
pub(super) fn reaches(
    signal: Signal,
    client: &Client,
    pid_of: impl Fn(&Client) -> i32,
) -> Option<bool> {
    (pid_of(client) == signal.pid).then(|| signal.only.is_none_or(|it| it == client.user_id))
}

impl ListedConnection<'_> {
    /// Notes what it is doing from now on, and its `application_name` if that may have changed.
    pub fn enter(&self, state: ConnectionState, application: Option<&str>) {
        let mut report = self.shared.report.lock();
        if std::mem::replace(&mut report.state, state) != state {
            report.changed = Utc::now().timestamp_micros();
        }
        if let Some(name) = application.filter(|it| *it != report.application) {
            report.application = name.into();
        }
    }

    /// Resolves once it is to end. Says whether it is in the middle of a message.
    pub async fn terminated(&self) -> bool {
        self.shared.terminated.notified().await;
        self.shared.report.lock().state == ConnectionState::Active
    }
}

impl Drop for ListedConnection<'_> {
    fn drop(&mut self) {
        self.all.0.lock().remove(&Arc::as_ptr(&self.shared).addr());
    }
}

/// Those of all nodes, each with its node and its pid.
pub(super) async fn list(
    cluster: Arc<dyn Cluster>,
    wanted: Selection,
) -> Vec<((NodeId, i32), Report)> {
    let all = rows_of_all::<Report>(cluster.clone(), MonitorRequest::Connections(wanted)).await;
    let catalog = cluster.catalog();
    all.into_iter().map(|(node, it)| ((node, catalog.pid(node, &it.client)), it)).collect()
}

pub(super) fn columns(columns: &mut Columns<'_, ((NodeId, i32), Report)>) {
    const STATES: [&str; 4] =
        ["active", "idle", "idle in transaction", "idle in transaction (aborted)"];
    columns.integer("node", |((node, _), _)| Some(node.0));
    columns.integer("pid", |((_, pid), _)| Some(*pid));
    columns.text("user_name", |(_, it)| Some(it.client.user.clone()));
    columns.text("client", |(_, it)| Some(it.client.address.to_string()));
    columns.text("application_name", |(_, it)| Some(it.application.clone()));
    columns.text("state", |(_, it)| Some(STATES[it.state as usize].into()));
    columns.time("connected", |(_, it)| Some(it.connected));
    columns.time("state_changed", |(_, it)| Some(it.changed));
}
