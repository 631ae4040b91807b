//! A replica's part in a [`DELETE`](crate::coordinator::delete): counting its rows, logging it, and seeing to it that
//! their space is given back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use trefoil_model::{Content, Deletion, Filter, PartitionId, Result, Stamp, Threshold};
use trefoil_store::Delete;

use super::lead::Payload;
use super::local::LocalReplicas;
use super::premise::Premise;
use super::premise::overtaking::ForWaiter;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, Leaders, leading_term};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a replica for the content of a deletion's rows at a stamp.
#[derive(Serialize, Deserialize)]
pub(crate) struct Count {
    pub partition: PartitionId,
    pub rows: Arc<Deletion>,
    pub stamp: Stamp,
    pub threshold: Threshold,
}

impl Call for Count {
    type Reply = Result<Content>;
    const NAME: &'static str = "count-to-delete";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(6 * 3600);
}

/// Asks a replica whether a filter's rows at one stamp [may be gone](trefoil_store::View::may_lose) at another.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindLosses {
    pub partition: PartitionId,
    pub filter: Filter,
    pub stamps: [Stamp; 2],
    pub threshold: Threshold,
}

impl Call for FindLosses {
    type Reply = Result<bool>;
    const NAME: &'static str = "find-losses";
    const TRAFFIC_CLASS: TrafficClass = Count::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// Has a leader log a deletion, if its premise holds. The reply comes once a majority holds it durably.
#[derive(Serialize, Deserialize)]
pub(crate) struct LogDelete {
    pub premise: Premise,
    pub partition: PartitionId,
    pub delete: Delete,
}

impl Call for LogDelete {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "delete";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(30);
}

impl Call for ForWaiter<LogDelete> {
    type Reply = <LogDelete as Call>::Reply;
    const NAME: &'static str = "delete-for";
    const TRAFFIC_CLASS: TrafficClass = LogDelete::TRAFFIC_CLASS;
    const TIMEOUT: Duration = LogDelete::TIMEOUT;
}

pub(crate) fn serve(local: &Arc<LocalReplicas>, leaders: &Arc<Leaders>, handlers: &mut Handlers) {
    let both = Arc::new((local.clone(), leaders.clone()));
    handlers.serve(&both, |both, Count { partition, rows, stamp, threshold }| async move {
        let (local, leaders) = &*both;
        let view = local
            .counted_replica(partition)
            .await?
            .view_at(threshold, leaders, CATCH_UP_TIMEOUT)
            .await?;
        let hung_up = CancellationToken::new();
        let _until_dropped = hung_up.clone().drop_guard();
        let count = move || view.content_of(&rows, stamp, || !hung_up.is_cancelled());
        local.context.counts.run(count).await
    });
    handlers.serve(&both, |both, FindLosses { partition, filter, stamps, threshold }| async move {
        let (local, leaders) = &*both;
        let replica = local.counted_replica(partition).await?;
        let view = replica.view_at(threshold, leaders, CATCH_UP_TIMEOUT).await?;
        local.context.counts.run(move || view.may_lose(&filter, stamps)).await
    });
    handlers.serve(local, log);
    handlers.serve(local, |local, ForWaiter(waiter, mut call): ForWaiter<LogDelete>| {
        call.premise.waiter = Some(waiter);
        log(local, call)
    });
}

async fn log(
    local: Arc<LocalReplicas>,
    LogDelete { premise, partition, delete }: LogDelete,
) -> Result<(), LeaderError> {
    let (replica, arrived) = (local.member_of(partition)?, Instant::now());
    leading_term(&replica.group)?;
    replica
        .hold_back(&Default::default(), &local.context.peers)
        .await
        .map_err(LeaderError::Refused)?;
    replica
        .append(Payload::Delete(delete), Some(premise.held_for(arrived.elapsed())))
        .await
        .map(drop)
}
