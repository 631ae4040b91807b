//! The other nodes: connections to them, and whether they answer.
//!
//! A node connects only to the peers that it uses, and pings them for as long as it does. A peer
//! that is late with a ping is *suspect* until it answers one: calls to it end at once, so that their
//! callers can turn elsewhere. Suspicion only ever costs a retry; no promise rests on it.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tonic::transport::Channel;
use trefoil_catalog::Catalog;
use trefoil_model::{MemberId, NodeId, Stamp};

use super::call::{self, Call, Handlers, NoReply};
use super::lane::{self, ClusterId, Greeting, Lane};

const PING_EVERY: Duration = Duration::from_millis(200);
/// The least silence after which a group replaces its leader, so that callers are free by the time that
/// there is another, and a peer is not suspected for less than would depose it.
const SUSPECT_AFTER: Duration = Duration::from_millis(600);
/// After this long the ping's connections are given up too.
const PING_TIMEOUT: Duration = Duration::from_millis(1000);
/// A peer that has not been used for this long is forgotten, and its connections are closed.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// Asks whether a node is there, and what its clock says.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl Call for Ping {
    type Reply = Stamp;
    const NAME: &'static str = "ping";
    const TIMEOUT: Duration = PING_TIMEOUT;
}

/// Has a node pass a call on, and its reply back.
#[derive(Serialize, Deserialize)]
struct Relay {
    to: NodeId,
    name: String,
    call: Bytes,
}

impl Call for Relay {
    type Reply = Result<Bytes, NoReply>;
    const NAME: &'static str = "relay";
    const LANE: Lane = Lane::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(30);
}

/// This node's way to every node, itself included.
pub(crate) struct Peers {
    pub me: MemberId,
    cluster: ClusterId,
    catalog: watch::Receiver<Arc<Catalog>>,
    in_use: Mutex<HashMap<NodeId, Arc<Peer>>>,
    own_handlers: OnceLock<Arc<Handlers>>,
    control: Handle,
    queries: Handle,
    analysts: OnceLock<Handle>,
}

/// Another node, while it is in use.
pub(super) struct Peer {
    member: MemberId,
    pub address: String,
    pub suspect: watch::Sender<bool>,
    /// Has the next ping sent at once.
    called: Notify,
    state: Mutex<PeerState>,
}

struct PeerState {
    channels: HashMap<Lane, Channel>,
    last_used: Instant,
    /// Its clock at the last ping, and when that was.
    clock: Option<(Stamp, Instant)>,
}

impl Peers {
    pub fn new(
        me: MemberId,
        cluster: ClusterId,
        catalog: watch::Receiver<Arc<Catalog>>,
        queries: Handle,
    ) -> Arc<Self> {
        let (in_use, own_handlers, analysts) = Default::default();
        let control = Handle::current();
        Arc::new(Self { me, cluster, catalog, in_use, own_handlers, control, queries, analysts })
    }

    /// Completes this node's handlers, and has calls to itself go straight to them.
    pub fn serve(self: &Arc<Self>, mut handlers: Handlers) -> Arc<Handlers> {
        handlers.serve(self, |_, Ping| async { wall_clock() });
        handlers.serve(self, |peers, Relay { to, name, call }| async move {
            peers.exchange(to, Relay::LANE, &name, call).await
        });
        self.own_handlers.get_or_init(|| Arc::new(handlers)).clone()
    }

    /// Makes a call, once.
    pub async fn call<C: Call>(
        self: &Arc<Self>,
        node: NodeId,
        call: &C,
    ) -> Result<C::Reply, NoReply> {
        let exchange = self.exchange(node, C::LANE, C::NAME, call::encode(call));
        let reply = tokio::time::timeout(C::TIMEOUT, exchange).await;
        let reply = reply.unwrap_or_else(|_| Err(NoReply::lost("no answer in time")));
        let named =
            |failure: NoReply| NoReply { why: format!("node {node}: {}", failure.why), ..failure };
        call::decode::<C>(&reply.map_err(named)?)
    }

    /// Makes a call through a third node, for when only the link between the two is cut.
    pub async fn call_via<C: Call>(
        self: &Arc<Self>,
        via: NodeId,
        to: NodeId,
        call: &C,
    ) -> Result<C::Reply, NoReply> {
        let relay = Relay { to, name: C::NAME.into(), call: call::encode(call) };
        call::decode::<C>(&self.call(via, &relay).await??)
    }

    async fn exchange(
        self: &Arc<Self>,
        node: NodeId,
        lane: Lane,
        name: &str,
        call: Bytes,
    ) -> Result<Bytes, NoReply> {
        if node == self.me.node {
            let handlers = self.own_handlers.get().ok_or(NoReply::unsent("still starting"))?;
            return handlers.answer(name, call).await.ok_or(NoReply::unsent("no such call"));
        }
        let peer = self.peer(node)?;
        let mut suspect = peer.suspect.subscribe();
        if *suspect.borrow() {
            return Err(NoReply::unsent("not answering"));
        }
        tokio::select! {
            reply = self.carry(&peer, lane, name, call) => reply,
            _ = suspect.wait_for(|&suspect| suspect) => Err(NoReply::lost("stopped answering")),
        }
    }

    /// The one way by which calls leave the node, so that the simulation can carry them instead.
    async fn carry(
        &self,
        peer: &Peer,
        lane: Lane,
        name: &str,
        call: Bytes,
    ) -> Result<Bytes, NoReply> {
        #[cfg(all(test, target_os = "linux"))]
        if let Some(machine) = crate::simulation::here() {
            return machine.call(peer.member, name, call).await;
        }
        call::send_encoded(self.channel_to(peer, lane), name, call).await
    }

    /// Names the threads that drive the lanes of analysts, which exist once the engine does.
    pub fn drive_analysts_on(&self, runtime: &Handle) {
        self.analysts.get_or_init(|| runtime.clone());
    }

    /// A channel to a node's query engine.
    pub fn query_channel(self: &Arc<Self>, node: NodeId, lane: Lane) -> Result<Channel, NoReply> {
        Ok(self.channel_to(&*self.peer(node)?, lane))
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.in_use.lock().get(&node).is_some_and(|peer| *peer.suspect.borrow())
    }

    /// Notes that a node has just connected, as one does that has been restarted. That does not
    /// clear it: one that can send and not receive does so again and again.
    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.in_use.lock().get(&node).filter(|peer| *peer.suspect.borrow()) {
            peer.called.notify_one();
        }
    }

    /// What a node's clock says by now, if it answers pings.
    pub fn clock(self: &Arc<Self>, node: NodeId) -> Option<Stamp> {
        if node == self.me.node {
            return Some(wall_clock());
        }
        let (reading, read_at) = self.peer(node).ok()?.state.lock().clock?;
        Some(reading.plus(read_at.elapsed()))
    }

    pub(super) fn greeting(&self, peer: &Peer, lane: Lane) -> Greeting {
        let own =
            self.catalog.borrow().nodes.get(&self.me.node).map(|me| me.addresses.peer.clone());
        let from = Some((self.me, own.unwrap_or_default()));
        Greeting::Open { cluster: self.cluster, lane, from, to: Some(peer.member) }
    }

    /// The node as the catalog now knows it. Asking counts as using it.
    pub(super) fn peer(self: &Arc<Self>, node: NodeId) -> Result<Arc<Peer>, NoReply> {
        let entry = self.catalog.borrow().nodes.get(&node).cloned();
        let entry = entry.ok_or_else(|| NoReply::unsent("not in this node's catalog yet"))?;
        let mut in_use = self.in_use.lock();
        if let Some(peer) = in_use.get(&node)
            && (peer.member, &peer.address) == (entry.member, &entry.addresses.peer)
        {
            peer.state.lock().last_used = Instant::now();
            return Ok(peer.clone());
        }
        let state = PeerState { channels: HashMap::new(), last_used: Instant::now(), clock: None };
        let peer = Arc::new(Peer {
            member: entry.member,
            address: entry.addresses.peer.clone(),
            suspect: watch::Sender::new(false),
            called: Notify::new(),
            state: Mutex::new(state),
        });
        in_use.insert(node, peer.clone());
        self.control.spawn(self.clone().keep_pinging(Arc::downgrade(&peer)));
        Ok(peer)
    }

    fn channel_to(&self, peer: &Peer, lane: Lane) -> Channel {
        let open = || {
            // A channel does its I/O on the runtime that created it.
            let runtime = match lane {
                Lane::Query => &self.queries,
                Lane::Analysis => self.analysts.get().unwrap_or(&self.queries),
                _ => &self.control,
            };
            let _runtime = runtime.enter();
            lane::channel(&peer.address, self.greeting(peer, lane))
        };
        peer.state.lock().channels.entry(lane).or_insert_with(open).clone()
    }

    async fn keep_pinging(self: Arc<Self>, peer: Weak<Peer>) {
        while let Some(peer) = peer.upgrade() {
            peer.note_ping(self.ping(&peer).await);
            let _ = tokio::time::timeout(PING_EVERY, peer.called.notified()).await;
            self.forget_if_idle(peer);
        }
    }

    async fn ping(&self, peer: &Peer) -> Option<Stamp> {
        let ping = self.carry(peer, Ping::LANE, Ping::NAME, call::encode(&Ping));
        let mut ping = pin!(tokio::time::timeout(PING_TIMEOUT, ping));
        let reply = match tokio::time::timeout(SUSPECT_AFTER, &mut ping).await {
            Ok(prompt) => prompt,
            Err(_) => {
                peer.set_suspect(true);
                ping.await
            }
        };
        call::decode::<Ping>(&reply.ok()?.ok()?).ok()
    }

    fn forget_if_idle(&self, peer: Arc<Peer>) {
        let mut in_use = self.in_use.lock();
        let node = peer.member.node;
        let is_current = in_use.get(&node).is_some_and(|current| Arc::ptr_eq(current, &peer));
        if is_current && peer.state.lock().last_used.elapsed() > IDLE_AFTER {
            in_use.remove(&node);
        }
    }
}

impl Peer {
    fn note_ping(&self, reading: Option<Stamp>) {
        let mut state = self.state.lock();
        state.clock = reading.map(|reading| (reading, Instant::now()));
        if reading.is_none() {
            // TCP backs off for a long time on a link that was cut. New connections do not.
            state.channels.clear();
        }
        self.set_suspect(reading.is_none());
    }

    fn set_suspect(&self, silent: bool) {
        if self.suspect.send_if_modified(|suspect| std::mem::replace(suspect, silent) != silent) {
            let news = if silent { "does not answer" } else { "answers again" };
            tracing::info!("node {} {news}", self.member.node);
        }
    }
}

/// This machine's time. Only the catalog's leader makes anything of it, and never of one alone.
fn wall_clock() -> Stamp {
    Stamp(0).plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}
