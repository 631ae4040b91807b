//! The other nodes, and calls to them.
//!
//! A node connects only to the [peers](super::peer) that it uses, and watches them for as long as it
//! does.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::transport::Channel;
use trefoil_auth::Tls;
use trefoil_catalog::{Catalog, ClusterId, NodeEntry};
use trefoil_model::{MemberId, NodeId};
use trefoil_wire::{Caller, Inflow};

use super::call::{self, Call, Handlers, NoReply};
use super::connection::{self, Ends, Handshake, TrafficClass};
use super::peer::{PING_TIMEOUT, Peer};
use super::ping_schedule::{PingSchedule, SMALL_CLUSTER, Signs};
use super::versions::PLAN_LIBRARIES;
use crate::membership::identity::Identity;
use crate::runtime::clock::{Reading, RunningClock};

/// All peers are looked at on the same beat, which then wakes a thread only once.
const BEAT: Duration = Duration::from_millis(200);

/// The bytes of long replies that may be on their way over each traffic class, for each query thread. That is
/// a few milliseconds of what a thread can take in, and enough to keep it busy across zones.
const INFLOW_PER_THREAD: u32 = 512 << 10;
const GRANT_LAPSE: Duration = Duration::from_millis(30);
/// How long a caller waits for a reply before it has the peer pinged, to see whether that is late.
const PING_AFTER: Duration = Duration::from_millis(100);

/// Asks whether a node is there, and what its clocks say.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl Call for Ping {
    type Reply = Reading;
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
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(30);
}

/// This node's way to every node, itself included.
pub(crate) struct Peers {
    pub me: MemberId,
    pub running_clock: RunningClock,
    /// As in its [`Identity`].
    pub cluster: ClusterId,
    pub first_id: ClusterId,
    /// The epoch that this disk is to be a clone of.
    cloned_epoch: OnceLock<u64>,
    pub tls: Option<Arc<Tls>>,
    catalog: watch::Receiver<Arc<Catalog>>,
    in_use: Mutex<HashMap<NodeId, Arc<Peer>>>,
    /// Where nodes have been found instead, for as long as the catalog has the same entry for them.
    moved: Mutex<HashMap<NodeId, (Arc<NodeEntry>, String)>>,
    /// When each leader was last told that a request to it was [slow](super::slow_links).
    pub(super) slowness_reported: Mutex<HashMap<NodeId, Instant>>,
    own_handlers: OnceLock<Arc<Handlers>>,
    /// When the beats began.
    first_beat: Instant,
    control: Handle,
    queries: Handle,
    analysts: OnceLock<Handle>,
    writes: OnceLock<Handle>,
    intake: OnceLock<Handle>,
    /// Each traffic class has its own, since threads of a low priority may be slow to read theirs.
    inflows: [Inflow; TrafficClass::COUNT],
}

/// What both ends of a connection must have in common.
fn greeted_epoch(catalog: &Catalog, cloned: &OnceLock<u64>) -> u64 {
    let epoch = catalog.epoch.id();
    if cloned.get() == Some(&epoch) { !epoch } else { epoch }
}

impl Peers {
    pub fn new(
        identity: Identity,
        tls: Option<Arc<Tls>>,
        catalog: watch::Receiver<Arc<Catalog>>,
        queries: Handle,
    ) -> Arc<Self> {
        let (in_use, moved, own_handlers, analysts, writes, intake) = Default::default();
        let (first_beat, control) = (Instant::now(), Handle::current());
        let inflow = INFLOW_PER_THREAD * queries.metrics().num_workers().min(64) as u32;
        Arc::new(Self {
            inflows: std::array::from_fn(|_| Inflow::new(inflow, GRANT_LAPSE)),
            me: identity.member,
            running_clock: RunningClock::default(),
            cluster: identity.cluster,
            first_id: identity.first_id(),
            cloned_epoch: OnceLock::new(),
            tls,
            catalog,
            in_use,
            moved,
            slowness_reported: Mutex::default(),
            own_handlers,
            first_beat,
            control,
            queries,
            analysts,
            writes,
            intake,
        })
    }

    /// Completes this node's handlers, and has calls to itself go straight to them.
    pub fn serve(self: &Arc<Self>, mut handlers: Handlers) -> Arc<Handlers> {
        handlers.serve(self, |peers, Ping| async move { peers.running_clock.reading() });
        handlers.serve(self, |peers, Relay { to, name, call }| async move {
            peers.exchange(to, Relay::TRAFFIC_CLASS, &name, call).await
        });
        self.own_handlers.get_or_init(|| Arc::new(handlers)).clone()
    }

    /// This node's copy of the catalog.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    /// The id by which configs, backups and clients name this cluster.
    pub fn cluster_id(&self) -> ClusterId {
        self.catalog.borrow().epoch.cluster_id(self.first_id)
    }

    /// Makes a call, once.
    pub async fn call<C: Call>(
        self: &Arc<Self>,
        node: NodeId,
        call: &C,
    ) -> Result<C::Reply, NoReply> {
        let is_on_intake = || self.intake.get().is_some_and(|it| it.id() == Handle::current().id());
        let traffic_class = match call.traffic_class() {
            TrafficClass::Writes if is_on_intake() => TrafficClass::Uploads,
            usual => usual,
        };
        self.call_on(traffic_class, node, call).await
    }

    /// The same, in another traffic class than its usual one.
    pub async fn call_on<C: Call>(
        self: &Arc<Self>,
        traffic_class: TrafficClass,
        node: NodeId,
        call: &C,
    ) -> Result<C::Reply, NoReply> {
        let exchange = self.exchange(node, traffic_class, C::NAME, call.encoded());
        let reply = tokio::time::timeout(C::TIMEOUT, exchange).await;
        let reply = reply.unwrap_or_else(|_| Err(NoReply::lost("no answer in time")));
        let named =
            |failure: NoReply| NoReply { why: format!("node {node}: {}", failure.why), ..failure };
        call::decode::<C>(&reply.map_err(named)?)
    }

    /// Makes a call of whichever node of the cluster is at an address, in whichever epoch, over a
    /// connection of its own.
    pub async fn call_at<C: Call>(&self, address: &str, call: &C) -> Result<C::Reply, NoReply> {
        self.call_release_at(address, call, false).await
    }

    /// The same, also of a node that has missed the upgrade if it `may_be_previous`.
    pub async fn call_release_at<C: Call>(
        &self,
        address: &str,
        call: &C,
        may_be_previous: bool,
    ) -> Result<C::Reply, NoReply> {
        let exchange = self.carry_to(address, C::NAME, call::encode(call), may_be_previous);
        let reply = tokio::time::timeout(C::TIMEOUT, exchange).await;
        let reply = reply.unwrap_or_else(|_| Err(NoReply::lost("no answer in time")));
        let named =
            |failure: NoReply| NoReply { why: format!("{address}: {}", failure.why), ..failure };
        call::decode::<C>(&reply.map_err(named)?)
    }

    async fn carry_to(
        &self,
        address: &str,
        name: &str,
        call: Bytes,
        may_be_previous: bool,
    ) -> Result<Bytes, NoReply> {
        #[cfg(all(test, target_os = "linux"))]
        if let Some(machine) = crate::simulation::here() {
            return machine.call_at(address, name, call).await;
        }
        let handshake = Handshake::Open {
            cluster: self.cluster,
            traffic_class: TrafficClass::Control,
            ends: None,
        };
        let (runtime, tls) = (&self.control, self.tls.clone());
        let caller = match may_be_previous {
            true => connection::caller_of_any_release(runtime, address, tls, handshake),
            false => connection::caller(runtime, address, tls, move || handshake.clone()),
        };
        call::send_encoded(&caller, name, call).await
    }

    /// Makes a call through a third node, for when only the link between the two is cut.
    pub async fn call_via<C: Call>(
        self: &Arc<Self>,
        via: NodeId,
        to: NodeId,
        call: &C,
    ) -> Result<C::Reply, NoReply> {
        let relay = Relay { to, name: C::NAME.into(), call: call.encoded() };
        call::decode::<C>(&self.call(via, &relay).await??)
    }

    async fn exchange(
        self: &Arc<Self>,
        node: NodeId,
        traffic_class: TrafficClass,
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
        peer.owes_reply.store(true, Relaxed);
        tokio::select! {
            biased;
            reply = self.carry(&peer, traffic_class, name, call) => {
                reply.inspect(|_| peer.note_reply())
            }
            _ = suspect.wait_for(|&suspect| suspect) => Err(NoReply::lost("stopped answering")),
        }
    }

    /// The one way by which calls to a peer leave the node, so that the simulation can carry them instead.
    pub(super) async fn carry(
        &self,
        peer: &Peer,
        traffic_class: TrafficClass,
        name: &str,
        call: Bytes,
    ) -> Result<Bytes, NoReply> {
        #[cfg(all(test, target_os = "linux"))]
        if let Some(machine) = crate::simulation::here() {
            return machine.call(&peer.address, (peer.member, self.epoch()), name, call).await;
        }
        call::send_encoded(self.caller(peer, traffic_class), name, call).await
    }

    /// Names the threads that drive the connections of analysts, which exist once the engine does.
    pub fn drive_analysts_on(&self, runtime: &Handle) {
        self.analysts.get_or_init(|| runtime.clone());
    }

    /// Names the thread of `writes`, which is the log's, and the one that takes in uploads.
    pub fn drive_writes_on(&self, writes: &Handle, intake: &Handle) {
        self.writes.get_or_init(|| writes.clone());
        self.intake.get_or_init(|| intake.clone());
    }

    /// Makes a call of a node's query engine, whose replies are a stream.
    pub fn call_engine(
        self: &Arc<Self>,
        node: NodeId,
        traffic_class: TrafficClass,
        call: Bytes,
    ) -> Result<BoxStream<'static, Result<Bytes, NoReply>>, NoReply> {
        let peer = self.peer(node)?;
        peer.owes_reply.store(true, Relaxed);
        let replies = self.caller(&peer, traffic_class).call(&[], call).err_into();
        Ok(replies.inspect_ok(move |_| peer.note_reply()).boxed())
    }

    /// A channel to the worker that runs a node's stages.
    pub fn stage_channel(self: &Arc<Self>, node: NodeId) -> Result<Channel, NoReply> {
        let peer = self.peer(node)?;
        let open = || {
            // A channel does its I/O on the runtime that created it.
            let _runtime = self.runtime(TrafficClass::Stages).enter();
            connection::channel(
                &peer.address,
                self.tls.clone(),
                self.handshaker(&peer, TrafficClass::Stages),
            )
        };
        Ok(peer.stages.lock().get_or_insert_with(open).clone())
    }

    /// Whether calls to a member's node go to that member, and not to another disk of the node's.
    pub fn knows(&self, member: MemberId) -> bool {
        self.catalog.borrow().is_current(member)
    }

    pub(super) fn cluster_size(&self) -> usize {
        self.catalog.borrow().nodes.len()
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.in_use.lock().get(&node).is_some_and(|peer| peer.is_suspect())
    }

    /// Whether the round trip to `node` is so long that a call which takes several would often be broken off.
    pub fn is_distant(&self, node: NodeId) -> bool {
        self.in_use.lock().get(&node).is_some_and(|peer| peer.is_distant())
    }

    /// The last sign of life from `node`, if there has been one.
    pub fn alive_at(&self, node: NodeId) -> Option<Instant> {
        *self.in_use.lock().get(&node)?.alive_at.lock()
    }

    /// A process that ends closes its connections. A machine that is lost does not.
    pub(super) fn note_farewell(&self, node: NodeId) {
        if let Some(peer) = self.in_use.lock().get(&node) {
            *peer.alive_at.lock() = Some(Instant::now());
        }
    }

    /// How many failure domains this node shares with another.
    pub fn domains_shared_with(&self, node: NodeId) -> usize {
        let nodes = &self.catalog.borrow().nodes;
        nodes.get(&self.me.node).zip(nodes.get(&node)).map_or(0, |(a, b)| a.domains_shared_with(b))
    }

    /// Resolves once a node that the caller is waiting for is [late](super::peer), which may be never.
    pub async fn until_late(self: &Arc<Self>, node: NodeId) {
        let peer =
            Some(node).filter(|&node| node != self.me.node).and_then(|it| self.peer(it).ok());
        let Some(peer) = peer else { return std::future::pending().await };
        let mut late = peer.late.subscribe();
        while tokio::time::timeout(PING_AFTER, late.wait_for(|&late| late).map(drop)).await.is_err()
        {
            peer.ping_unless_within(PING_AFTER);
        }
    }

    pub fn suspects(&self) -> Vec<NodeId> {
        let in_use = self.in_use.lock();
        in_use.iter().filter(|(_, peer)| peer.is_suspect()).map(|(&node, _)| node).collect()
    }

    /// The suspects that have been so for at least this long.
    pub fn silent_for(&self, time: Duration) -> Vec<NodeId> {
        self.silences().into_iter().filter(|&(_, it)| it >= time).map(|(node, _)| node).collect()
    }

    /// Begins a suspect's silence anew, since it has answered through another node.
    pub(super) fn note_relayed_answer(&self, node: NodeId) {
        if let Some(peer) = self.in_use.lock().get(&node) {
            peer.excuse_silence(peer.silence().unwrap_or_default());
        }
    }

    /// Each suspect, and for how long it has been one.
    pub fn silences(&self) -> Vec<(NodeId, Duration)> {
        self.in_use.lock().iter().filter_map(|(&node, it)| Some((node, it.silence()?))).collect()
    }

    /// Takes a `time` in which this node was not listening out of every peer's silence.
    pub fn excuse_silence(&self, time: Duration) {
        self.in_use.lock().values().for_each(|peer| peer.excuse_silence(time));
    }

    /// The id of this node's epoch, which never changes while it takes part in the cluster.
    pub fn epoch(&self) -> u64 {
        greeted_epoch(&self.catalog.borrow(), &self.cloned_epoch)
    }

    /// Closes all connections between a copy that is to be a clone and its original, which would take it for the member
    /// that it was copied from. Must come before the first call.
    pub fn part_from_original(&self) {
        self.cloned_epoch.get_or_init(|| self.catalog.borrow().epoch.id());
    }

    /// Has a member reached at an address where it has been [found](crate::membership::discovery).
    pub fn relocate(&self, member: MemberId, address: &str) {
        let entry = self.catalog.borrow().nodes.get(&member.node).cloned();
        if let Some(entry) = entry.filter(|entry| entry.member == member)
            && self.address_of(member.node).is_some_and(|known| known != address)
        {
            tracing::info!("node {} has moved to {address}", member.node);
            self.moved.lock().insert(member.node, (entry, address.to_owned()));
        }
    }

    /// Whether a node has been found at another address than the catalog's.
    pub fn has_moved(&self, node: NodeId) -> bool {
        self.locate(node, |entry, address| entry.addresses.peer != address) == Some(true)
    }

    pub fn address_of(&self, node: NodeId) -> Option<String> {
        self.locate(node, |_, address| address.to_owned())
    }

    fn locate<T>(&self, node: NodeId, found: impl FnOnce(&NodeEntry, &str) -> T) -> Option<T> {
        let entry = self.catalog.borrow().nodes.get(&node).cloned()?;
        let mut moved = self.moved.lock();
        // It is forgotten, or it would hold again if the entry were ever changed back.
        if moved.get(&node).is_some_and(|(was, _)| *was != entry) {
            moved.remove(&node);
        }
        let elsewhere = moved.get(&node);
        Some(found(&entry, elsewhere.map_or(&entry.addresses.peer, |(_, address)| address)))
    }

    /// Notes that a node has just connected, as one does that has been restarted. That does not
    /// clear it: one that can send and not receive does so again and again.
    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.in_use.lock().get(&node).filter(|peer| peer.is_suspect()) {
            peer.called.notify_one();
        }
    }

    /// What a node's clocks say by now, if it answers pings.
    pub fn clock(self: &Arc<Self>, node: NodeId) -> Option<Reading> {
        if node == self.me.node {
            return Some(self.running_clock.reading());
        }
        let peer = self.peer(node).ok()?;
        peer.is_watched.store(true, Relaxed);
        peer.clock()
    }

    /// The node as the catalog now knows it. Asking counts as using it.
    pub(super) fn peer(self: &Arc<Self>, node: NodeId) -> Result<Arc<Peer>, NoReply> {
        let peer = self.locate(node, |entry, address| {
            let mut in_use = self.in_use.lock();
            if let Some(peer) = in_use.get(&node).filter(|peer| peer.is(entry.member, address)) {
                peer.is_used.store(true, Relaxed);
                return peer.clone();
            }
            let peer = Arc::new(Peer::at(entry.member, address.to_owned()));
            if let Some(old) = in_use.insert(node, peer.clone()) {
                old.is_forgotten.store(true, Relaxed);
            }
            self.control.spawn(self.clone().keep_watching(node, Arc::downgrade(&peer)));
            peer
        });
        peer.ok_or_else(|| NoReply::unsent("not in this node's catalog yet"))
    }

    pub(super) fn caller<'a>(&self, peer: &'a Peer, traffic_class: TrafficClass) -> &'a Caller {
        let create = || {
            let late = peer.late.subscribe();
            connection::caller(
                self.runtime(traffic_class),
                &peer.address,
                self.tls.clone(),
                self.handshaker(peer, traffic_class),
            )
            .replacing_silent_connections(move || !traffic_class.carries_plans() && !*late.borrow())
            .paced_by(
                traffic_class
                    .has_long_replies()
                    .then(|| self.inflows[traffic_class as usize].clone()),
            )
        };
        peer.caller(traffic_class, create)
    }

    /// The threads that wait for a connection's replies, and so had best read them too.
    pub fn runtime(&self, traffic_class: TrafficClass) -> &Handle {
        match traffic_class {
            TrafficClass::Control
            | TrafficClass::Bulk
            | TrafficClass::Heartbeats
            | TrafficClass::Entries
            | TrafficClass::Echoes => &self.control,
            TrafficClass::Leading => self.writes.get().unwrap_or(&self.control),
            TrafficClass::Uploads => self.intake.get().unwrap_or(&self.control),
            TrafficClass::Stamps | TrafficClass::Writes | TrafficClass::Panels => &self.queries,
            TrafficClass::Analysts | TrafficClass::Stages => {
                self.analysts.get().unwrap_or(&self.queries)
            }
        }
    }

    /// Makes the handshake anew for each connection, since this node's address may change.
    fn handshaker(
        &self,
        peer: &Peer,
        traffic_class: TrafficClass,
    ) -> impl Fn() -> Handshake + Send + Sync + use<> {
        let (me, cluster, catalog, to) = (self.me, self.cluster, self.catalog.clone(), peer.member);
        let cloned = self.cloned_epoch.clone();
        move || {
            let catalog = catalog.borrow();
            let own = catalog.nodes.get(&me.node).map(|me| me.addresses.peer.clone());
            let (address, epoch) = (own.unwrap_or_default(), greeted_epoch(&catalog, &cloned));
            let plan_libraries = traffic_class.carries_plans().then(|| PLAN_LIBRARIES.into());
            Handshake::Open {
                cluster,
                traffic_class,
                ends: Some(Ends { from: me, address, to, epoch, plan_libraries }),
            }
        }
    }

    async fn keep_watching(self: Arc<Self>, turn: NodeId, peer: Weak<Peer>) {
        let is_small = || self.cluster_size() <= SMALL_CLUSTER;
        let (mut is_due, mut ping_schedule) = (is_small(), PingSchedule::new(turn.0));
        while let Some(peer) = peer.upgrade() {
            if peer.needs_prompt_ping() || is_due {
                let ping = self.carry(&peer, Ping::TRAFFIC_CLASS, Ping::NAME, call::encode(&Ping));
                peer.judge(ping.map(|reply| call::decode::<Ping>(&reply.ok()?).ok())).await;
            }
            let beat = (self.first_beat.elapsed().as_millis() / BEAT.as_millis()) as u32 + 1;
            let _ = tokio::time::timeout_at(self.first_beat + BEAT * beat, peer.called.notified())
                .await;
            let signs = Signs {
                was_used: peer.is_used.swap(false, Relaxed),
                was_watched: peer.is_watched.swap(false, Relaxed) || is_small(),
                has_replied: peer.has_replied.swap(false, Relaxed),
            };
            is_due = ping_schedule.note(beat, signs);
            if ping_schedule.is_over() || !self.is_current(&peer) {
                self.forget(&peer);
            }
        }
    }

    fn is_current(&self, peer: &Peer) -> bool {
        self.locate(peer.member.node, |entry, address| peer.is(entry.member, address)) == Some(true)
    }

    fn forget(&self, peer: &Arc<Peer>) {
        peer.is_forgotten.store(true, Relaxed);
        let mut in_use = self.in_use.lock();
        if in_use.get(&peer.member.node).is_some_and(|current| Arc::ptr_eq(current, peer)) {
            in_use.remove(&peer.member.node);
        }
    }
}
