//! A network that can be cut or slowed between any two nodes, with no privileges.
//!
//! A node listens on 127.0.0.1 and advertises 127.0.0.2, where a proxy listens on the same ports.
//! The proxy learns who is calling by finding the caller's socket among the nodes' open files.
//!
//! A cut holds back the bytes that one node sends to another, whichever of them dialled. Nothing
//! tells the sender, as with a real cut. When it heals, the old bytes either arrive late, or are
//! lost with their connections.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const PACKET_BYTES: usize = 1400;
/// Long enough for another node to serve a read and a write meanwhile.
const LOST_REPLY_DELAY: Duration = Duration::from_millis(600);

/// From one node to another.
pub type Link = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Cut,
    /// A connection is cut as soon as it carries more than fits in one packet.
    Narrow,
    /// Each read from the sender waits this long.
    Slow(Duration),
    /// Half of the replies to requests of more than one packet are held up, and then lost with their
    /// connections. Everything else flows, so the cluster goes on working.
    LosesReplies,
    /// Connections that hold bytes back close instead of delivering them.
    Broken,
}

/// Which node held which socket, at some time after `began`.
#[derive(Default)]
struct Look {
    began: Option<Instant>,
    owners: BTreeMap<(u16, u16), usize>,
}

#[derive(Default)]
pub struct Network {
    links: watch::Sender<BTreeMap<Link, Condition>>,
    /// How many times all nodes have been given a new address.
    moves: AtomicU32,
    /// The last node to have had some of its connections forgotten, and a seed that says which.
    forgotten: watch::Sender<(usize, u64)>,
    pids: Mutex<BTreeMap<usize, u32>>,
    last_look: tokio::sync::Mutex<Look>,
}

impl Network {
    /// Puts these links in this condition, and all others in order.
    pub fn set(&self, links: &[Link], condition: Condition) {
        self.links.send_replace(links.iter().map(|&link| (link, condition)).collect());
    }

    pub fn heal(&self) {
        self.links.send_replace(BTreeMap::new());
    }

    /// Has about a third of the connections that a node has opened so far carry nothing more, and stay open.
    pub fn forget_connections_of(&self, node: usize, seed: u64) {
        self.forgotten.send_replace((node, seed));
    }

    /// The address that nodes advertise: 127.0.0.2 at first.
    pub fn advertised(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 0, 2).to_bits() + self.moves.load(Relaxed))
    }

    /// Moves on to the next address. The proxies at the last one let no more callers through.
    pub fn readdress(&self) {
        self.moves.fetch_add(1, Relaxed);
    }

    pub fn runs_as(&self, node: usize, pid: u32) {
        self.pids.lock().insert(node, pid);
    }

    /// Stands in front of one of `node`'s ports, for as long as nodes have this address.
    pub async fn guard(self: &Arc<Self>, node: usize, port: u16) -> Result<()> {
        let address = self.advertised();
        let listener = TcpListener::bind((address, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}:{port}"))?;
        let network = self.clone();
        tokio::spawn(async move {
            while let Ok((caller, from)) = listener.accept().await
                && network.advertised() == address
            {
                tokio::spawn(network.clone().relay(caller, from.port(), node, port));
            }
        });
        Ok(())
    }

    async fn relay(
        self: Arc<Self>,
        mut caller: TcpStream,
        from: u16,
        to: usize,
        port: u16,
    ) -> Option<()> {
        let mut callee = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.ok()?;
        // A caller that is not found is hung up on: letting it through could bypass a cut.
        let (own_port, from) = (from, self.owner(from, port).await?);
        let mut forgotten = self.forgotten.subscribe();
        let is_forgotten = async {
            while forgotten.changed().await.is_ok() {
                let (node, seed) = *forgotten.borrow();
                if node == from
                    && SmallRng::seed_from_u64(seed ^ u64::from(own_port)).random_ratio(1, 3)
                {
                    return;
                }
            }
            std::future::pending().await
        };
        caller.set_nodelay(true).and(callee.set_nodelay(true)).ok()?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        let asked_at_length = AtomicBool::new(false);
        let request = |length| {
            asked_at_length.fetch_or(length > PACKET_BYTES, Relaxed);
            false
        };
        let reply = |_| asked_at_length.swap(false, Relaxed) && rand::random();
        tokio::select! {
            ended = self.carry((from, to), from_caller, to_callee, request) => return ended,
            ended = self.carry((to, from), from_callee, to_caller, reply) => return ended,
            () = is_forgotten => {}
        }
        tokio::io::copy(&mut caller, &mut tokio::io::sink()).await.ok().map(drop)
    }

    /// The node that holds the socket from port `from` to port `to`.
    ///
    /// A look is dear, so all who came before it began share it. With a look each, a restart of every
    /// node on a busy machine would leave this proxy too far behind ever to connect them again.
    async fn owner(&self, from: u16, to: u16) -> Option<usize> {
        // The kernel's list can skip a line while other sockets come and go.
        const LOOKS: usize = 3;
        for _ in 0..LOOKS {
            let came = Some(Instant::now());
            let mut look = self.last_look.lock().await;
            if look.began < came {
                let (began, pids) = (Some(Instant::now()), self.pids.lock().clone());
                let owners = tokio::task::spawn_blocking(move || owners(&pids)).await.ok()?;
                *look = Look { began, owners };
            }
            if let Some(&node) = look.owners.get(&(from, to)) {
                return Some(node);
            }
        }
        None
    }

    /// `is_reply_to_lose` is told the length of each read.
    async fn carry(
        &self,
        link: Link,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        is_reply_to_lose: impl Fn(usize) -> bool,
    ) -> Option<()> {
        let mut links = self.links.subscribe();
        let mut buffer = vec![0; 256 << 10];
        loop {
            // The news that the sender has gone is held back like anything else.
            let length = from.read(&mut buffer).await.unwrap_or(0);
            let condition = links.borrow().get(&link).copied();
            if let Some(Condition::Slow(delay)) = condition {
                tokio::time::sleep(delay).await;
            }
            if is_reply_to_lose(length) && condition == Some(Condition::LosesReplies) {
                tokio::time::sleep(LOST_REPLY_DELAY).await;
                return None;
            }
            let open = links.wait_for(|links| match links.get(&link) {
                Some(Condition::Cut) => false,
                Some(Condition::Narrow) => length <= PACKET_BYTES,
                _ => true,
            });
            if open.await.ok()?.get(&link) == Some(&Condition::Broken) || length == 0 {
                return None;
            }
            to.write_all(&buffer[..length]).await.ok()?;
        }
    }
}

/// The node that holds each TCP socket, by its own port and the other end's.
fn owners(pids: &BTreeMap<usize, u32>) -> BTreeMap<(u16, u16), usize> {
    let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let mut holders = BTreeMap::new();
    for (&node, pid) in pids {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        holders.extend(files.filter_map(|file| Some((fs::read_link(file.path()).ok()?, node))));
    }
    let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let owned = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let node = holders.get(Path::new(&format!("socket:[{}]", fields.get(9)?)))?;
        Some(((port(fields[1])?, port(fields[2])?), *node))
    };
    table.lines().filter_map(owned).collect()
}
