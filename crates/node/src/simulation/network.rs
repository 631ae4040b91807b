//! What carries calls and the log's packets between machines.
//!
//! Each message has a delay of its own, so any may overtake any other. A cut holds calls back until
//! it heals, and loses most packets. A call whose caller has given up, or whose connection has broken,
//! may be dropped at any point, or may still arrive and run to its end. Now and then a copy of a request
//! that was granted arrives seconds after the call itself, as one does that its caller has sent another way too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trefoil_log::{Lane, Transport};
use trefoil_model::{MemberId, NodeId};

use super::machine::RunningNode;
use super::weather::{any, ms, up_to};
use super::world::{World, world};
use crate::net::call::{Call, NoReply};
use crate::net::peers::Ping;

const STRAGGLE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    Calls,
    /// New calls, which fail at once while this is cut.
    Dials,
    /// The log's small packets: heartbeats, votes, acknowledgements and fences.
    Control,
    /// The log's large ones.
    Entries,
}

/// One kind of traffic, from one node to another.
pub type Link = (NodeId, NodeId, Traffic);

impl World {
    pub fn cut(&self, link: Link, lasting: Duration) {
        self.cuts.lock().insert(link, Instant::now() + lasting);
    }

    pub fn machine_at(&self, address: &str) -> Result<NodeId, NoReply> {
        let found = self.machines.iter().find(|machine| machine.address() == address);
        found.map(|machine| machine.id).ok_or_else(|| NoReply::unsent("no route to host"))
    }

    fn is_cut_until(&self, link: Link) -> Option<Instant> {
        self.cuts.lock().get(&link).copied().filter(|&heals| heals > Instant::now())
    }

    /// Takes as long as a message does, and says whether it arrives.
    async fn travel(&self, link @ (.., traffic): Link, bytes: usize) -> bool {
        let weather = self.weather();
        let straggles = rand::random_bool(weather.straggling);
        sleep(up_to(if straggles { STRAGGLE / any(&[1, 10, 30]) } else { weather.latency })).await;
        let heals = self.is_cut_until(link);
        let loss = if heals.is_some() { 0.9 } else { weather.loss };
        if traffic != Traffic::Calls && rand::random_bool(loss) {
            return false;
        }
        if let Some(heals) = heals {
            sleep_until(heals + up_to(ms(50))).await;
        }
        self.note_arrival(bytes);
        true
    }

    async fn deliver_late(
        &self,
        to: NodeId,
        expected: Option<(MemberId, u64)>,
        call: Bytes,
        was_granted: Arc<AtomicBool>,
    ) {
        sleep(up_to(2 * STRAGGLE)).await;
        if !was_granted.load(Relaxed) {
            return;
        }
        let Some(node) = self.machine(to).node().filter(|it| expected == Some(it.name())) else {
            return;
        };
        let handlers = node.handlers.clone();
        self.checker.count("late copies of petitions", 1);
        node.run(async move { handlers.answer("petition", call).await }).await;
    }

    /// Makes a call of whichever member is at `to`, or only of the one that is `expected` in an epoch.
    pub async fn call(
        &'static self,
        (from, to): (NodeId, NodeId),
        expected: Option<(MemberId, u64)>,
        name: &str,
        call: Bytes,
    ) -> Result<Bytes, NoReply> {
        if self.is_cut_until((from, to, Traffic::Dials)).is_some() {
            return Err(NoReply::unsent("connection refused"));
        }
        let (name, weather) = (name.to_owned(), self.weather());
        self.checker.count_if(name == "borrow-checkpoint", "checkpoints asked for");
        self.checker.count_if(name == "ask-proxy", "requests to proxies");
        let breaks =
            rand::random_bool(if name == Ping::NAME { weather.loss } else { weather.breakage });
        // A caller that is turned away knows of every copy that it has sent, so no other may be made up.
        let was_granted = Arc::new(AtomicBool::new(false));
        if name == "petition" && rand::random_bool((4.0 * weather.straggling).min(1.0)) {
            self.spawn(self.deliver_late(to, expected, call.clone(), was_granted.clone()));
        }
        let exchange = async move {
            if breaks && rand::random() {
                sleep(up_to(STRAGGLE)).await;
            }
            self.travel((from, to, Traffic::Calls), call.len()).await;
            let node = self.machine(to).node();
            let is_meant = |node: &Arc<RunningNode>| expected.is_none_or(|it| it == node.name());
            let reply = match node.filter(is_meant) {
                None => Err(NoReply::unsent("connection refused")),
                Some(node) => {
                    let handlers = node.handlers.clone();
                    let reply = node.run(async move { handlers.answer(&name, call).await }).await;
                    reply.flatten().ok_or_else(|| NoReply::lost("the connection broke"))
                }
            };
            let is_ok = |reply: &Bytes| postcard::from_bytes(reply) == Ok(Ok::<(), ()>(()));
            was_granted.store(reply.as_ref().is_ok_and(is_ok), Relaxed);
            self.travel((to, from, Traffic::Calls), reply.as_ref().map_or(0, Bytes::len)).await;
            reply
        };

        let (mut caller, reply) = oneshot::channel();
        self.spawn(async move {
            let hung_up = async {
                caller.closed().await;
                sleep(up_to(if rand::random() { 2 * STRAGGLE } else { weather.latency })).await;
            };
            tokio::select! {
                reply = exchange => drop(caller.send(reply)),
                () = hung_up => {}
            }
        });
        let reply = match breaks {
            true => timeout(up_to(4 * weather.latency), reply).await.ok().and_then(Result::ok),
            false => reply.await.ok(),
        };
        reply.unwrap_or_else(|| Err(NoReply::lost("the connection broke")))
    }
}

/// The way out for one node's packets.
pub struct Socket(pub NodeId);

impl Transport for Socket {
    fn send(&self, to: NodeId, lane: Lane, pieces: &[Bytes]) {
        let packet = Bytes::from(pieces.concat());
        let traffic = if lane == Lane::Bulk { Traffic::Entries } else { Traffic::Control };
        let (world, from) = (world(), self.0);
        let Some(sender) = world.machine(from).node() else { return };
        let peers = &sender.cluster.leaders.peers;
        let found = peers.address_of(to).and_then(|address| world.machine_at(&address).ok());
        let (Some(to), epoch) = (found, peers.epoch()) else { return };
        world.spawn(async move {
            if world.travel((from, to, traffic), packet.len()).await
                && let Some(node) = world.machine(to).node()
                && node.name().1 == epoch
            {
                node.log.receive(packet);
            }
        });
    }
}
