//! One write, sent until it is saved.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use arrow_flight::FlightData;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;

use super::{Cluster, Failure, Pool, Request, Trip, copy, flight};
use crate::check::Span;
use crate::clock::{self, Micros, SECOND};
use crate::data::{Delivery, Fleet};
use crate::options::Ingest;

const COPY_CONNECTIONS: usize = 128;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
const GIVE_UP_AFTER: Micros = 600 * SECOND;

pub struct Ingester {
    cluster: Arc<Cluster>,
    fleet: Arc<Fleet>,
    protocol: Ingest,
    authorization: Option<AsciiMetadataValue>,
    /// By site and node. On a shared connection, sites would wait for one another's bytes.
    channels: Mutex<HashMap<(usize, usize), Channel>>,
    pool: Pool,
}

/// How a write went.
#[derive(Clone, Copy)]
pub struct Saved {
    pub rows: usize,
    /// From the first attempt to the acknowledgement.
    pub span: Span,
    /// Attempts that saved nothing.
    pub refused: u64,
    /// Attempts that may have been saved, or may yet be.
    pub unknown: u64,
}

enum Payload {
    Flight(Vec<FlightData>),
    Copy(Vec<u8>),
}

impl Ingester {
    pub fn new(cluster: Arc<Cluster>, fleet: Arc<Fleet>, protocol: Ingest) -> Result<Self> {
        let authorization = flight::authorization(&cluster.login)?;
        let pool = Pool::new(cluster.clone(), COPY_CONNECTIONS);
        Ok(Self { cluster, fleet, protocol, authorization, channels: Mutex::default(), pool })
    }

    pub fn nodes(&self) -> usize {
        self.cluster.size()
    }

    /// Sends these deliveries as one statement. Fails only if sending it again cannot help, or has
    /// not helped for a long time.
    pub async fn write(&self, site: usize, deliveries: &[Delivery]) -> Result<Saved> {
        let (rows, payload) = self.encode(site, deliveries.to_vec()).await?;
        let sent = clock::now();
        let (mut refused, mut unknown, mut backoff) = (0, 0, FIRST_BACKOFF);
        // A batch is empty when all of its site's turbines are silent.
        while rows > 0
            && let node = self.cluster.route(site + (refused + unknown) as usize)
            && let Err(Failure { sqlstate, message }) = self.attempt(site, node, &payload).await
        {
            let name = &self.fleet.sites[site].name;
            match sqlstate.as_deref() {
                Some("57P03" | "53000") => refused += 1,
                Some("40003") => unknown += 1,
                Some(_) => bail!("a write of {name} failed: {message}"),
                None => {
                    unknown += 1;
                    self.cluster.shun(node);
                }
            }
            if clock::now() - sent > GIVE_UP_AFTER {
                bail!("a write of {name} failed {} times, last with: {message}", refused + unknown);
            }
            sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
        }
        Ok(Saved { rows, span: Span { sent, done: clock::now() }, refused, unknown })
    }

    /// Off the runtime's threads, which time the panels.
    async fn encode(&self, site: usize, deliveries: Vec<Delivery>) -> Result<(usize, Payload)> {
        let (fleet, protocol) = (self.fleet.clone(), self.protocol);
        let encode = move || {
            let rows = fleet.rows(site, &deliveries);
            let count = rows.values.len();
            Ok(match protocol {
                Ingest::Flight => (count, Payload::Flight(flight::encode(&fleet, site, rows)?)),
                Ingest::Copy => (count, Payload::Copy(copy::encode(&fleet, site, &rows))),
            })
        };
        tokio::task::spawn_blocking(encode).await?
    }

    fn channel(&self, site: usize, node: usize) -> Channel {
        let mut channels = self.channels.lock();
        let open = || flight::channel(&self.cluster.nodes[node].flight, &self.cluster.login);
        channels.entry((site, node)).or_insert_with(open).clone()
    }

    async fn attempt(&self, site: usize, node: usize, payload: &Payload) -> Result<(), Failure> {
        let attempt = async {
            match payload {
                Payload::Flight(messages) => {
                    flight::send(self.channel(site, node), self.authorization.clone(), messages)
                        .await?
                }
                Payload::Copy(data) => {
                    let request = Request::Copy(copy::STATEMENT, data);
                    self.pool.query_node(node, request, &mut Trip::default()).await?;
                }
            }
            Ok(())
        };
        let silence = |_| Err(Failure { sqlstate: None, message: "no answer".to_owned() });
        timeout(ATTEMPT_TIMEOUT, attempt).await.unwrap_or_else(silence)
    }
}
