//! What each node does for advice: it gives its sample of scans, and tries layouts on its replicas' rows.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, PartitionId, Result, TableId};
use trefoil_router::{Class, Quote};
use trefoil_store::{Arrangement, Sample, View};

use super::choice::stand_ins;
use super::served::{Scan, Served};
use crate::messages::Subject;
use crate::route::Dispatcher;

/// The seconds that a replica takes over any scan, and that no layout saves.
const SETTING_OUT: f64 = 60e-6;

/// A node's part in advice.
pub struct Adviser {
    /// What its queries have asked of the replicas.
    pub served: Served,
    /// Where a trial's files go. Whoever holds it has the memory for one.
    folder: Arc<tokio::sync::Mutex<PathBuf>>,
}

impl Adviser {
    pub(crate) fn new(scratch: &std::path::Path) -> Self {
        Self { served: Served::default(), folder: Arc::new(scratch.join("trials").into()) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Gives a [`Workload`](super::served::Workload).
    Served(TableId),
    /// Gives a [`Bench`] of these scans, unless the replica has no files.
    Prepare(PartitionId, Vec<Scan>),
    /// Gives an [`Outcome`].
    Try(Arc<Bench>, Arrangement),
}

/// What every layout is tried on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bench {
    pub partition: PartitionId,
    pub sample: Sample,
    scans: Vec<Scan>,
}

/// What came of trying one layout.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Outcome {
    /// Of each scan, in seconds.
    pub prices: Vec<f64>,
    /// Of its files.
    pub bytes: u64,
}

impl Dispatcher {
    pub(crate) async fn answer_adviser(self: Arc<Self>, request: Request) -> Result<Bytes> {
        let (scanner, folder) = (self.scanner.clone(), self.adviser.folder.clone());
        let work = async move {
            let reply = match request {
                Request::Served(table) => postcard::to_stdvec(&self.adviser.served.of(table)),
                Request::Prepare(partition, scans) => {
                    let view = self.cluster.view(partition, None).await?;
                    postcard::to_stdvec(&prepare(&view, partition, scans)?)
                }
                Request::Try(bench, arrangement) => {
                    let folder = folder.lock_owned().await;
                    let (view, sample) =
                        (self.cluster.view(bench.partition, None).await?, bench.sample.clone());
                    let sort = tokio::task::spawn_blocking(move || {
                        view.tried(&sample, arrangement, &folder)
                    });
                    let (tried, bytes) = sort.await.map_err(std::io::Error::from)??;
                    postcard::to_stdvec(&Outcome {
                        prices: self.prices(&tried, &bench).await?,
                        bytes,
                    })
                }
            };
            Ok(reply.expect("messages always serialise").into())
        };
        scanner.pools().run_as(Class::Analyst, work).await
    }

    async fn prices(&self, tried: &View, Bench { sample, scans, .. }: &Bench) -> Result<Vec<f64>> {
        let mut prices = vec![SETTING_OUT; scans.len()];
        for (Scan { subject, is_refresh, .. }, price) in scans.iter().zip(&mut prices) {
            for (time, times) in stand_ins(subject.filter.time, sample.time, sample.held) {
                let filter = Filter { time, ..subject.filter.clone() };
                let quote =
                    self.scanner.quote_of(tried, Subject { filter, ..subject.clone() }).await?;
                *price +=
                    times * Quote { cached: f32::from(*is_refresh), ..quote }.price().as_secs_f64();
            }
            tokio::task::yield_now().await;
        }
        Ok(prices)
    }
}

fn prepare(view: &View, partition: PartitionId, mut scans: Vec<Scan>) -> Result<Option<Bench>> {
    let Some(sample) = view.sample() else { return Ok(None) };
    for (seed, Scan { subject, .. }) in scans.iter_mut().enumerate() {
        subject.filter = view.counterpart(std::mem::take(&mut subject.filter), seed)?;
    }
    Ok(Some(Bench { partition, sample, scans }))
}
