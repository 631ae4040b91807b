//! The way in to a node, which a test can cut.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint, Server};
use trefoil_cluster::QueryService;
use trefoil_query::Engine;
use trefoil_wire::{Caller, Pipe};

/// A proxy in front of a node's services.
pub struct Link {
    pub leaves: Caller,
    pub stages: Channel,
    /// How many more bytes the node may send.
    budget: AtomicUsize,
    is_cut: watch::Sender<bool>,
    is_frozen: AtomicBool,
    breaks_once: AtomicBool,
}

fn pipe(stream: TcpStream) -> Pipe {
    stream.set_nodelay(true).unwrap();
    stream.into_split().into()
}

impl Link {
    pub async fn open(engine: &Engine) -> Arc<Self> {
        let bind = async || {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            (listener.local_addr().unwrap(), listener)
        };
        let (leaf_front, leaf_back) = (bind().await, bind().await);
        let (stage_front, stage_back) = (bind().await, bind().await);

        let service = engine.leaf_service();
        tokio::spawn(async move {
            while let Ok((stream, _)) = leaf_back.1.accept().await {
                tokio::spawn(trefoil_wire::serve(pipe(stream), service.clone()));
            }
        });
        let incoming = TcpIncoming::from(stage_back.1).with_nodelay(Some(true));
        tokio::spawn(Server::builder().serve_with_incoming(engine.stage_routes(), incoming));

        let dial = move || async move { TcpStream::connect(leaf_front.0).await.map(pipe) };
        // Never probed, so that only the engine can notice a link that is frozen.
        let leaves = Caller::new(Handle::current(), Duration::from_secs(3600), dial);
        let stages = Endpoint::new(format!("http://{}", stage_front.0)).unwrap().connect_lazy();
        let (is_cut, is_frozen, breaks_once) = Default::default();
        let link = Arc::new(Self {
            leaves,
            stages,
            budget: usize::MAX.into(),
            is_cut,
            is_frozen,
            breaks_once,
        });
        for (front, node) in [(leaf_front.1, leaf_back.0), (stage_front.1, stage_back.0)] {
            let link = link.clone();
            tokio::spawn(async move {
                while let Ok((client, _)) = front.accept().await {
                    tokio::spawn(link.clone().carry(client, node));
                }
            });
        }
        link
    }

    /// Closes every connection, now and from now on.
    pub fn cut(&self) {
        self.is_cut.send_replace(true);
    }

    /// Cuts the link once this much more has gone from the node to its callers.
    pub fn cut_after(&self, bytes: usize) {
        self.budget.store(bytes, SeqCst);
    }

    /// Closes the next connection on which the node sends much, as a restart would.
    pub fn break_once(&self) {
        self.breaks_once.store(true, SeqCst);
    }

    pub fn is_to_break(&self) -> bool {
        self.breaks_once.load(SeqCst)
    }

    /// Passes on nothing more that the node says, and keeps its connections open.
    pub fn freeze(&self) {
        self.is_frozen.store(true, SeqCst);
    }

    pub fn is_cut(&self) -> bool {
        *self.is_cut.borrow()
    }

    pub fn is_frozen(&self) -> bool {
        self.is_frozen.load(SeqCst)
    }

    async fn carry(
        self: Arc<Self>,
        mut client: TcpStream,
        node: SocketAddr,
    ) -> std::io::Result<()> {
        let mut node = TcpStream::connect(node).await?;
        client.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let ((mut requests, mut to_client), (mut replies, mut to_node)) =
            (client.split(), node.split());
        let metered = async {
            let (mut buffer, mut sent) = (vec![0; 1 << 14], 0);
            while let length @ 1.. = replies.read(&mut buffer).await? {
                if self
                    .budget
                    .fetch_update(SeqCst, SeqCst, |left| left.checked_sub(length))
                    .is_err()
                {
                    self.cut();
                    break;
                }
                sent += length;
                if sent > 100_000 && self.breaks_once.swap(false, SeqCst) {
                    break;
                }
                if !self.is_frozen() {
                    to_client.write_all(&buffer[..length]).await?;
                }
            }
            std::io::Result::Ok(())
        };
        let mut is_cut = self.is_cut.subscribe();
        tokio::select! {
            biased;
            _ = is_cut.wait_for(|&is_cut| is_cut) => return Ok(()),
            copied = tokio::io::copy(&mut requests, &mut to_node) => return copied.map(drop),
            ended = metered => ended?,
        }
        // Closing with a request unread would reset the connection, and lose replies that the budget
        // has paid for.
        drop(node);
        client.shutdown().await?;
        tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop)
    }
}
