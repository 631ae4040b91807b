//! Writing to the audit log, which the catalog keeps.
//!
//! A statement that changes the cluster is recorded *before* it runs, and its outcome afterwards, so that
//! no crash can leave a change without a record. Refusals are queued, and sent in batches at a bounded
//! pace: each change to the catalog holds up all stamps for an fsync, and a stranger must not be able to
//! cause many. Every event also goes to the node's own log, under the target `trefoil::audit`.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use parking_lot::Mutex;
use tokio::time::Instant;
use trefoil_catalog::{Change, Event, EventKind};
use trefoil_model::{Client, Error, ErrorKind, Protocol, Result, UserId};

use crate::Cluster;

const MAX_TEXT_BYTES: usize = 2048;
/// A statement that runs is recorded whole, or it could hide what it did behind padding.
pub const MAX_STATEMENT_BYTES: usize = 32 << 10;
/// With this many events waiting, further refusals are counted by their address alone...
const DETAILED_EVENTS: usize = 100;
/// ...and with this many, only counted.
const MAX_EVENTS: usize = 200;
/// The least time between a node's batches. It grows with the cluster, to bound the rate of all together.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_NODE: Duration = Duration::from_millis(100);
/// How long a statement waits for its outcome to be recorded, before that is left to the queue.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(2);

/// One node's way to the audit log.
pub struct Audit {
    cluster: Arc<dyn Cluster>,
    queue: Mutex<Queue>,
    /// When the next user may change its own password.
    next_password: tokio::sync::Mutex<Instant>,
    /// Those who are waiting for that.
    changing_passwords: Mutex<HashSet<UserId>>,
}

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    /// Whether a task is sending them.
    is_served: bool,
}

/// A statement that is under way. If this is dropped, its outcome is recorded as unknown.
pub struct Entry {
    audit: Arc<Audit>,
    event: Option<Event>,
}

impl Audit {
    /// Its events go to the catalog of `cluster`.
    pub fn new(cluster: Arc<dyn Cluster>) -> Arc<Self> {
        let ((queue, changing_passwords), next_password) =
            (Default::default(), Instant::now().into());
        Arc::new(Self { cluster, queue, next_password, changing_passwords })
    }

    /// Records that someone could not show who they are. `user` is the name that they gave, if any.
    pub fn failed_login(
        self: &Arc<Self>,
        user: Option<&str>,
        address: SocketAddr,
        protocol: Protocol,
        why: &str,
    ) {
        let event = self.event(EventKind::FailedLogin, user, address, protocol, "log in");
        self.enqueue(Event { outcome: Some(bounded(why)), ..event });
    }

    /// Records that a user lacked the role for something.
    pub fn denied(self: &Arc<Self>, client: &Client, action: &str, error: &Error) {
        let event = self.event_of(EventKind::Denied, client, action);
        self.enqueue(Event { outcome: Some(describe(error)), ..event });
    }

    /// Records durably that a statement is about to run. It must not run if this fails.
    pub async fn begin(
        self: &Arc<Self>,
        kind: EventKind,
        client: &Client,
        statement: &str,
    ) -> Result<Entry> {
        if kind == EventKind::Password {
            self.wait_to_change_password(client).await?;
        }
        let event = self.event_of(kind, client, statement);
        let entry = Entry { audit: self.clone(), event: Some(event.clone()) };
        let Err(error) = self.send(vec![event]).await else { return Ok(entry) };
        // Only the record is in doubt. The statement itself has certainly done nothing.
        let error = match error.kind {
            ErrorKind::OutcomeUnknown => ErrorKind::Unavailable.error(error.message),
            _ => error,
        };
        self.enqueue(entry.with_outcome(Some(&error)));
        Err(error)
    }

    /// Anyone may change its password, so that is paced like the refusals. Each user has one place in the
    /// queue. An admin, who may be shutting a thief out, does not come here.
    async fn wait_to_change_password(&self, client: &Client) -> Result<()> {
        struct Place<'a>(&'a Audit, UserId);

        impl Drop for Place<'_> {
            fn drop(&mut self) {
                self.0.changing_passwords.lock().remove(&self.1);
            }
        }

        if !self.changing_passwords.lock().insert(client.user_id) {
            return Err(ErrorKind::Overloaded.error("this user is changing its password already"));
        }
        let _place = Place(self, client.user_id);
        let mut next = self.next_password.lock().await;
        tokio::time::sleep_until(*next).await;
        *next = Instant::now() + PAUSE;
        Ok(())
    }

    /// Notes a statement that must run even if the catalog cannot record anything until it has.
    pub fn begin_unrecorded(self: &Arc<Self>, client: &Client, statement: &str) -> Entry {
        let event = self.event_of(EventKind::Statement, client, statement);
        log(&event);
        Entry { audit: self.clone(), event: Some(event) }
    }

    fn event_of(&self, kind: EventKind, client: &Client, action: &str) -> Event {
        self.event(kind, Some(&client.user), client.address, client.protocol, action)
    }

    fn event(
        &self,
        kind: EventKind,
        user: Option<&str>,
        address: SocketAddr,
        protocol: Protocol,
        action: &str,
    ) -> Event {
        Event {
            id: rand::random(),
            time: Utc::now().timestamp_micros(),
            node: self.cluster.node(),
            kind,
            user: user.map(bounded),
            // Without the port, which differs for each of a series of attempts.
            client: address.ip().to_string(),
            protocol,
            action: match kind {
                EventKind::Statement => cut_at(MAX_STATEMENT_BYTES, action),
                _ => bounded(action),
            },
            outcome: None,
            count: 1,
        }
    }

    async fn send(&self, events: Vec<Event>) -> Result<()> {
        self.cluster.change(Change::Audit(events.into_iter().map(Arc::new).collect())).await
    }

    fn enqueue(self: &Arc<Self>, event: Event) {
        if !event.kind.is_refusal() {
            log(&event);
        }
        let mut queue = self.queue.lock();
        add(&mut queue.events, event);
        if !std::mem::replace(&mut queue.is_served, true) {
            tokio::spawn(self.clone().serve_queue());
        }
    }

    async fn serve_queue(self: Arc<Self>) {
        let mut batch = Vec::new();
        loop {
            if batch.is_empty() {
                let mut queue = self.queue.lock();
                batch = std::mem::take(&mut queue.events);
                if batch.is_empty() {
                    queue.is_served = false;
                    return;
                }
                drop(queue);
                batch.iter().filter(|event| event.kind.is_refusal()).for_each(log);
            }
            if self.send(batch.clone()).await.is_ok() {
                batch.clear();
            }
            let nodes = self.cluster.catalog().nodes.len() as u32;
            tokio::time::sleep(PAUSE.max(PAUSE_PER_NODE * nodes)).await;
        }
    }
}

impl Entry {
    /// Records how the statement ended.
    pub async fn finish(self, error: Option<&Error>) {
        let audit = self.audit.clone();
        let event = self.with_outcome(error);
        // A task of its own, so that the outcome is recorded even if the client hangs up now.
        let recording = tokio::spawn(async move {
            match audit.send(vec![event.clone()]).await {
                Ok(()) => log(&event),
                Err(_) => audit.enqueue(event),
            }
        });
        let _ = tokio::time::timeout(OUTCOME_TIMEOUT, recording).await;
    }

    fn with_outcome(mut self, error: Option<&Error>) -> Event {
        let event = self.event.take().expect("it is taken only once");
        Event { outcome: Some(error.map_or_else(|| "ok".into(), describe)), ..event }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if let Some(event) = self.event.take() {
            let outcome = Some("unknown: the statement was cancelled".into());
            self.audit.enqueue(Event { outcome, ..event });
        }
    }
}

/// Queues an event. A refusal is counted with its like, and the fuller the queue, the less detail it keeps.
fn add(events: &mut Vec<Event>, mut event: Event) {
    if !event.kind.is_refusal() {
        // They queue only while the catalog is away, and the node's log has them in any case.
        if events.len() < 2 * MAX_EVENTS {
            events.push(event);
        }
        return;
    }
    for limit in [DETAILED_EVENTS, MAX_EVENTS, usize::MAX] {
        let is_alike = |known: &&mut Event| {
            (known.kind, known.protocol, &known.user, &known.client)
                == (event.kind, event.protocol, &event.user, &event.client)
                && (&known.action, &known.outcome) == (&event.action, &event.outcome)
        };
        if let Some(known) = events.iter_mut().find(is_alike) {
            known.count += 1;
            return;
        } else if events.len() < limit {
            events.push(event);
            return;
        }
        (event.user, event.action, event.outcome) =
            (None, "various".into(), Some("refused".into()));
        if limit == MAX_EVENTS {
            event.client = "various".into();
        }
    }
}

/// Texts are escaped, so that a name with a line break in it cannot forge a line of the log.
fn log(Event { kind, user, client, protocol, action, outcome, count, .. }: &Event) {
    tracing::info!(
        target: "trefoil::audit",
        user = user.as_deref(),
        client,
        protocol = protocol.name(),
        action,
        outcome = outcome.as_deref(),
        count,
        "{}",
        kind.name()
    );
}

fn describe(error: &Error) -> String {
    bounded(&format!("{}: {error}", error.kind.sqlstate()))
}

fn bounded(text: &str) -> String {
    cut_at(MAX_TEXT_BYTES, text)
}

fn cut_at(bytes: usize, text: &str) -> String {
    let mark = if text.len() > bytes { " [cut]" } else { "" };
    text[..text.floor_char_boundary(bytes)].replace('\0', " ") + mark
}

#[cfg(test)]
mod tests {
    use trefoil_model::NodeId;

    use super::*;

    #[test]
    fn a_flood_of_refusals_takes_bounded_room_and_every_one_is_counted() {
        let mut events = Vec::new();
        for attempt in 0..10_000 {
            let event = Event {
                id: attempt,
                time: 0,
                node: NodeId(1),
                kind: EventKind::FailedLogin,
                user: Some(attempt.to_string()),
                client: (attempt % 500).to_string(),
                protocol: Protocol::Http,
                action: "log in".into(),
                outcome: Some("wrong password".into()),
                count: 1,
            };
            add(&mut events, event);
        }
        assert_eq!(events.len(), MAX_EVENTS + 1);
        assert_eq!(events.iter().map(|event| event.count).sum::<u64>(), 10_000);
    }
}
