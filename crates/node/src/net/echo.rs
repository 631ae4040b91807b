//! Finding the links that carry small messages and lose large ones, as one does with a wrong MTU, or whose
//! connections keep being reset.
//!
//! Pings and heartbeats pass over such a link, so a leader behind it keeps its lead and gets no write. A
//! caller whose request is slow therefore sends it a large *echo*. If that is lost, the caller may be the
//! one at fault. So it only tells the leader, which tries the same with the rest of its group. If that fails
//! too, the node is *choked*, and hands its leads to others for as long as it stays so.
//!
//! Echoes have a connection of their own. They wait behind no other message, and none waits behind a lost one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use trefoil_log::Log;
use trefoil_model::{NodeId, Result};

use super::call::{self, Call, Handlers};
use super::connection::TrafficClass;
use super::peer::Peer;
use super::peers::{Peers, Ping};

/// More than a jumbo frame.
const ECHO: &[u8] = &[0; 10 << 10];
/// An echo is lost if it takes this long, and so many times as long as a ping: it may have to connect first.
const PATIENCE: (Duration, u32) = (Duration::from_millis(300), 8);
/// So many are sent in a row. One of them may fail, since it may have found a connection that was already dead.
const ECHOES: usize = 12;
/// No further one is begun after this long.
const ECHOES_WITHIN: Duration = Duration::from_millis(100);
/// For how long a finding holds.
const FINDING_LIFE: Duration = Duration::from_millis(500);
/// In a large cluster it holds this long for each node, since all may be waiting for the same one.
const FINDING_LIFE_PER_NODE: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
pub(super) struct Echo(pub Bytes);

impl Call for Echo {
    type Reply = Bytes;
    const NAME: &'static str = "echo";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Echoes;
}

/// Tells a leader that an echo to it was lost, and names the other members of its group.
#[derive(Serialize, Deserialize)]
struct CheckLinks(Vec<NodeId>);

impl Call for CheckLinks {
    type Reply = ();
    const NAME: &'static str = "check-links";
    const TIMEOUT: Duration = Ping::TIMEOUT;
}

/// What was last found of the link to a peer, and when. Its lock lets one echo go at a time.
pub(super) type Finding = tokio::sync::Mutex<Option<(Option<bool>, Instant)>>;

impl Peers {
    /// Whether large messages get to another node and back. Nothing is known unless small ones do.
    pub(super) async fn carries_large(self: &Arc<Self>, node: NodeId) -> Option<bool> {
        let peer = self.peer(Some(node).filter(|&node| node != self.me.node)?).ok()?;
        let mut finding = peer.finding.lock().await;
        let life = FINDING_LIFE.max(FINDING_LIFE_PER_NODE * self.cluster_size() as u32);
        if let Some((found, _)) = finding.filter(|(_, when)| when.elapsed() < life) {
            return found;
        }
        let found = async {
            let began = Instant::now();
            self.probe(&peer, &Ping).await?;
            let patience = PATIENCE.0 + PATIENCE.1 * began.elapsed();
            let (mut has_failed, began) = (false, Instant::now());
            for _ in (0..ECHOES).take_while(|_| began.elapsed() < ECHOES_WITHIN) {
                match timeout(patience, self.probe(&peer, &Echo(Bytes::from_static(ECHO)))).await {
                    Ok(Some(_)) => {}
                    Ok(None) if !std::mem::replace(&mut has_failed, true) => {}
                    // The node may have gone since its ping.
                    Ok(None) => return self.probe(&peer, &Ping).await.map(|_| false),
                    Err(_) => return Some(false),
                }
            }
            (!has_failed).then_some(true)
        };
        let found = found.await;
        if found == Some(false) {
            peer.hang_up(|traffic_class| traffic_class == TrafficClass::Echoes);
        }
        *finding = Some((found, Instant::now()));
        found
    }

    /// Tells a `leader` if large messages do not reach it, so that it tries the `others` of its group. Says whether it did.
    pub(super) async fn complain_to(self: &Arc<Self>, leader: NodeId, others: Vec<NodeId>) -> bool {
        if self.carries_large(leader).await != Some(false) {
            return false;
        }
        let Ok(peer) = self.peer(leader) else { return false };
        self.probe(&peer, &CheckLinks(others)).await.is_some()
    }

    /// Calls even a suspect, on the echoes' connection. A large reply that is lost holds up the pings on the usual one.
    pub(super) async fn probe<C: Call>(&self, peer: &Peer, call: &C) -> Option<C::Reply> {
        let sent = self.carry(peer, TrafficClass::Echoes, C::NAME, call.encoded());
        let reply = timeout(C::TIMEOUT, sent).await;
        let reply = reply.inspect_err(|_| peer.hang_up(|it| it == TrafficClass::Echoes));
        call::decode::<C>(&reply.ok()?.ok()?).ok()
    }

    /// One bad link does not show which end is at fault.
    async fn is_choked(self: &Arc<Self>, others: &[NodeId]) -> bool {
        let found = join_all(others.iter().map(|&node| self.carries_large(node))).await;
        !found.contains(&Some(true)) && found.iter().flatten().count() > 1
    }
}

/// Serves echoes, and returns the task that checks this node's own links when it is told to.
pub(crate) fn serve(
    peers: Arc<Peers>,
    log: Arc<Log>,
    handlers: &mut Handlers,
) -> impl Future<Output = Result<()>> + use<> {
    let (complain, mut complaints) = mpsc::channel(1);
    handlers.serve(&peers, |_, Echo(bytes)| async move { bytes });
    handlers.serve(&Arc::new(complain), |complain, CheckLinks(others)| async move {
        let _ = complain.try_send(others);
    });
    async move {
        while let Some(others) = complaints.recv().await {
            let mut is_news = true;
            while peers.is_choked(&others).await {
                if std::mem::take(&mut is_news) {
                    tracing::warn!(
                        "this node's links lose large messages, as with a wrong MTU or resets, so it gives up its leads"
                    );
                }
                log.note_choked();
                sleep(FINDING_LIFE).await;
            }
        }
        Ok(())
    }
}
