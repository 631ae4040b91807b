//! The audit log: who changed the cluster, and who was turned away.
//!
//! It is part of the catalog, so it is as durable as the changes that it records, and every node can
//! show it without a majority. That also means that it must stay small. It keeps its newest events up to
//! a size. What admins do, what other users do and what strangers do are kept apart, so that nobody can
//! push out the record of someone who has more rights.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{NodeId, Protocol, Stamp};

use crate::{Catalog, NodeEntry};

const CHANGES_BYTES: usize = 1 << 20;
const PASSWORDS_BYTES: usize = 128 << 10;
const REFUSALS_BYTES: usize = 256 << 10;
/// About what an event takes besides its texts.
const EVENT_BYTES: usize = 32;

/// The newest events. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditLog {
    changes: Arc<VecDeque<Arc<Event>>>,
    passwords: Arc<VecDeque<Arc<Event>>>,
    refusals: Arc<VecDeque<Arc<Event>>>,
}

/// One thing that happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// An event that is sent again with the same id fills in the outcome, and is not listed twice.
    pub id: u64,
    /// When it began, in microseconds since 1970.
    pub time: i64,
    /// The node at which it happened.
    pub node: NodeId,
    /// What kind of thing it was.
    pub kind: EventKind,
    /// The user, or the name that a stranger gave.
    pub user: Option<String>,
    /// Where the client or the node connected from.
    pub client: String,
    /// How it connected.
    pub protocol: Protocol,
    /// The statement without its secrets, or what else happened.
    pub action: String,
    /// `ok`, or the error. A statement is recorded before it runs, and has none until it has ended.
    pub outcome: Option<String>,
    /// How many times it happened within a moment.
    pub count: u64,
}

/// The kinds of [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EventKind {
    /// A statement that changes tables, users or nodes.
    Statement,
    /// A user has changed its own password.
    Password,
    /// An admin has. It is kept with the changes, where other users cannot push it out.
    AdminsPassword,
    /// A node has joined, or has a new disk or address.
    Node,
    /// A client or a node could not show who it is.
    FailedLogin,
    /// A user lacked the role for a statement.
    Denied,
    /// A statement by which a user who is no admin defines something. It is kept with such users' passwords.
    Definition,
}

impl EventKind {
    /// Whether it says that someone was turned away.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::FailedLogin | Self::Denied)
    }

    /// Its name in `system.audit`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Statement | Self::Definition => "statement",
            Self::Password | Self::AdminsPassword => "password",
            Self::Node => "node",
            Self::FailedLogin => "failed_login",
            Self::Denied => "denied",
        }
    }
}

impl AuditLog {
    /// Every event that is kept.
    pub fn events(&self) -> impl Iterator<Item = &Arc<Event>> {
        [&self.changes, &self.passwords, &self.refusals]
            .into_iter()
            .flat_map(|events| events.iter())
    }

    pub(crate) fn record(&mut self, event: Arc<Event>) {
        let (events, limit) = match event.kind {
            EventKind::Statement | EventKind::AdminsPassword | EventKind::Node => {
                (&mut self.changes, CHANGES_BYTES)
            }
            EventKind::Password | EventKind::Definition => (&mut self.passwords, PASSWORDS_BYTES),
            EventKind::FailedLogin | EventKind::Denied => (&mut self.refusals, REFUSALS_BYTES),
        };
        let events = Arc::make_mut(events);
        match events.iter_mut().rfind(|known| known.id == event.id) {
            Some(known) if known.outcome.is_none() => *known = event,
            Some(_) => {}
            None => events.push_back(event),
        }
        let mut bytes: usize = events.iter().map(|event| event.bytes()).sum();
        while bytes > limit {
            bytes -= events.pop_front().map_or(bytes, |oldest| oldest.bytes());
        }
    }
}

impl Catalog {
    /// Records what a node's application has changed, given the entry that its disk had before.
    pub(crate) fn audit_join(&mut self, stamp: Stamp, before: Option<Arc<NodeEntry>>, disk: u128) {
        let Some(entry) = self.node_with_disk(disk).filter(|now| Some(*now) != before.as_ref())
        else {
            return;
        };
        let news = match (before, entry.member.incarnation) {
            (Some(_), _) => "has a new address or zone",
            (None, 0) => "joined",
            (None, _) => "joined again with a new disk",
        };
        let event = Event {
            id: stamp.0 as u64,
            time: self.time.at(stamp),
            node: entry.member.node,
            kind: EventKind::Node,
            user: None,
            client: entry.addresses.peer.clone(),
            protocol: Protocol::Peer,
            action: format!("node {} {news}", entry.member.node),
            outcome: Some("ok".into()),
            count: 1,
        };
        self.audit.record(event.into());
    }
}

impl Event {
    fn bytes(&self) -> usize {
        let optional = [&self.user, &self.outcome].into_iter().flatten();
        EVENT_BYTES + optional.chain([&self.client, &self.action]).map(String::len).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(id: u64, kind: EventKind, outcome: Option<&str>) -> Arc<Event> {
        Arc::new(Event {
            id,
            time: 0,
            node: NodeId(1),
            kind,
            user: None,
            client: String::new(),
            protocol: Protocol::Postgres,
            action: "x".repeat(1000),
            outcome: outcome.map(Into::into),
            count: 1,
        })
    }

    #[test]
    fn a_statement_is_listed_once_and_keeps_its_outcome() {
        let mut log = AuditLog::default();
        for outcome in [None, None, Some("ok"), None] {
            log.record(event(1, EventKind::Statement, outcome));
        }
        assert!(log.events().eq([&event(1, EventKind::Statement, Some("ok"))]));
    }

    #[test]
    fn a_flood_of_failed_logins_is_bounded_and_pushes_out_no_change() {
        let mut log = AuditLog::default();
        log.record(event(0, EventKind::Statement, Some("ok")));
        (1..=2000).for_each(|id| log.record(event(id, EventKind::FailedLogin, None)));
        let ids: Vec<_> = log.events().map(|event| event.id).collect();
        assert_eq!((ids[0], ids[ids.len() - 1]), (0, 2000));
        assert!(ids.len() < 300);
    }
}
