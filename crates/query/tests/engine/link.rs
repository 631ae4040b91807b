//! The way in to a node, which a test can cut.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

/// A proxy in front of a node's services.
pub struct Link {
    pub address: SocketAddr,
    /// How many more bytes the node may send.
    budget: AtomicUsize,
    is_cut: watch::Sender<bool>,
    is_frozen: AtomicBool,
}

impl Link {
    pub async fn open(routes: Routes) -> Arc<Self> {
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (front, back) = (bind().await, bind().await);
        let (address, node) = (front.local_addr().unwrap(), back.local_addr().unwrap());
        let incoming = TcpIncoming::from(back).with_nodelay(Some(true));
        tokio::spawn(Server::builder().add_routes(routes).serve_with_incoming(incoming));

        let (is_cut, is_frozen) = Default::default();
        let link = Arc::new(Self { address, budget: usize::MAX.into(), is_cut, is_frozen });
        let accepting = link.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = front.accept().await {
                tokio::spawn(accepting.clone().carry(client, node));
            }
        });
        link
    }

    /// Closes every connection, now and from now on.
    pub fn cut(&self) {
        self.is_cut.send_replace(true);
    }

    /// Cuts the link once the node has sent this much more.
    pub fn cut_after(&self, bytes: usize) {
        self.budget.store(bytes, SeqCst);
    }

    /// Passes on nothing more that the node says, and keeps its connections open.
    pub fn freeze(&self) {
        self.is_frozen.store(true, SeqCst);
    }

    pub fn is_cut(&self) -> bool {
        *self.is_cut.borrow()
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
            let mut buffer = vec![0; 1 << 14];
            while let length @ 1.. = replies.read(&mut buffer).await? {
                if self
                    .budget
                    .fetch_update(SeqCst, SeqCst, |left| left.checked_sub(length))
                    .is_err()
                {
                    self.cut();
                    break;
                }
                if !self.is_frozen.load(SeqCst) {
                    to_client.write_all(&buffer[..length]).await?;
                }
            }
            Ok(())
        };
        let mut is_cut = self.is_cut.subscribe();
        tokio::select! {
            biased;
            _ = is_cut.wait_for(|&is_cut| is_cut) => Ok(()),
            copied = tokio::io::copy(&mut requests, &mut to_node) => copied.map(drop),
            ended = metered => ended,
        }
    }
}
