//! Finding that this node's links are far slower than its peers', as when they lose packets or have little bandwidth.
//!
//! Most pings and heartbeats pass such links promptly, so the node would keep its leads and hold up everybody's
//! writes. A caller whose request is slow therefore tells the leader, which times an exchange of the size of real
//! writes with the other members of its group. If all of those are slow while one between two of the members is
//! quick, the node hands its leads to others for as long as that lasts. Distance alone does not count.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use trefoil_log::Log;
use trefoil_model::{NodeId, Result};

use super::call::{Call, Handlers};
use super::connection::TrafficClass;
use super::echo::Echo;
use super::peers::{Peers, Ping};

/// An exchange is so many echoes of this size, one after another.
const ECHOES: u32 = 8;
static ECHO: [u8; 128 << 10] = [0; _];
/// A link is slow if an exchange takes this much longer than its round trips, as it does below 56 Mbit/s.
const SLOW: Duration = Duration::from_millis(300);
const QUICK: Duration = Duration::from_millis(75);
/// A new connection's window takes a few more round trips to grow.
const ROUND_TRIPS: u32 = ECHOES + 4;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A lossy link is often lucky, so the node takes its leads back only after so many good looks in a row.
const GOOD_LOOKS: u32 = 4;
/// Links that are quick as soon as the leads have gone were only busy. To pass the leads on again and again would
/// then keep any large write from arriving, so slowness is ignored for this long.
const TRUCE: Duration = Duration::from_secs(30);

/// Tells a leader that a request to it is slow, and names the other members of its group.
#[derive(Serialize, Deserialize)]
struct RequestIsSlow(Vec<NodeId>);

impl Call for RequestIsSlow {
    type Reply = ();
    const NAME: &'static str = "request-is-slow";
    const TIMEOUT: Duration = Ping::TIMEOUT;
}

/// Has a node time its link to another.
#[derive(Serialize, Deserialize)]
struct TimeLink(NodeId);

impl Call for TimeLink {
    type Reply = Option<Duration>;
    const NAME: &'static str = "time-link";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

impl Peers {
    /// Tells a `leader` that a request to it is slow, unless this node has just done so.
    pub(super) async fn report_slowness(self: &Arc<Self>, leader: NodeId, others: Vec<NodeId>) {
        // All nodes of a large cluster may be waiting for the same leader.
        let pause = LOOK_EVERY.max(Duration::from_millis(5) * self.cluster_size() as u32);
        let is_due = {
            let mut last = self.slowness_reported.lock();
            last.retain(|_, at| at.elapsed() < pause);
            others.len() > 1
                && !last.contains_key(&leader)
                && last.insert(leader, Instant::now()).is_none()
        };
        if is_due {
            let _ = self.call(leader, &RequestIsSlow(others)).await;
        }
    }

    /// How much longer than its round trips an exchange with a node takes, up to [`SLOW`].
    async fn time_link(self: &Arc<Self>, node: NodeId) -> Option<Duration> {
        let peer = self.peer(node).ok().filter(|it| !it.is_suspect())?;
        let _only_echoes = peer.finding.lock().await;
        let mut round_trip = Duration::MAX;
        for _ in 0..3 {
            let began = Instant::now();
            self.probe(&peer, &Ping).await?;
            round_trip = round_trip.min(began.elapsed());
            if ROUND_TRIPS * round_trip < QUICK {
                break;
            }
        }
        let (began, allowed) = (Instant::now(), ROUND_TRIPS * round_trip);
        let exchange = async {
            for _ in 0..ECHOES {
                self.probe(&peer, &Echo(Bytes::from_static(&ECHO))).await?;
            }
            Some(began.elapsed().saturating_sub(allowed).min(SLOW))
        };
        timeout(allowed + SLOW, exchange).await.unwrap_or_else(|_| {
            peer.hang_up(|traffic_class| traffic_class == TrafficClass::Echoes);
            Some(SLOW)
        })
    }

    async fn has_slow_links(self: &Arc<Self>, others: &[NodeId]) -> bool {
        let own = join_all(others.iter().map(|&node| self.time_link(node))).await;
        let Some([one, another]) = slow_peers(others, &own) else { return false };
        self.call(one, &TimeLink(another)).await.ok().flatten().is_some_and(|it| it < QUICK)
    }
}

/// Two peers to compare with, if the link to every peer that answers is slow. One slow link does not show which end is at fault.
fn slow_peers(peers: &[NodeId], times: &[Option<Duration>]) -> Option<[NodeId; 2]> {
    let mut timed = peers.iter().zip(times).filter(|it| it.1.is_some()).map(|it| *it.0);
    times.iter().flatten().all(|&time| time >= SLOW).then_some([timed.next()?, timed.next()?])
}

/// Serves the calls, and returns the task that times this node's links when it is told to.
pub(crate) fn serve(
    peers: Arc<Peers>,
    log: Arc<Log>,
    handlers: &mut Handlers,
) -> impl Future<Output = Result<()>> + use<> {
    let (report, mut reports) = mpsc::channel(1);
    handlers.serve(&peers, |peers, TimeLink(node)| async move { peers.time_link(node).await });
    handlers.serve(&Arc::new(report), |report, RequestIsSlow(others)| async move {
        let _ = report.try_send(others);
    });
    async move {
        while let Some(others) = reports.recv().await {
            let (mut bad_looks, mut good_looks) = (0, 0);
            while good_looks < if bad_looks == 0 { 1 } else { GOOD_LOOKS } {
                let is_slow = peers.has_slow_links(&others).await;
                if is_slow && bad_looks == 0 {
                    tracing::warn!(
                        "this node's links are far slower than its peers', so it gives up its leads"
                    );
                }
                (bad_looks, good_looks) =
                    if is_slow { (bad_looks + 1, 0) } else { (bad_looks, good_looks + 1) };
                if bad_looks > 0 {
                    log.note_choked();
                }
                sleep(LOOK_EVERY).await;
            }
            if bad_looks == 1 {
                sleep(TRUCE).await;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_suspects_itself_only_if_two_links_are_slow_and_none_is_not() {
        let (peers, slow, quick) = ([1, 2, 3].map(NodeId), Some(SLOW), Some(SLOW / 2));
        for (times, expected) in [
            ([slow, slow, slow], Some([1, 2])),
            ([None, slow, slow], Some([2, 3])),
            ([slow, slow, quick], None),
            ([slow, None, None], None),
        ] {
            assert_eq!(slow_peers(&peers, &times), expected.map(|it| it.map(NodeId)), "{times:?}");
        }
    }
}
