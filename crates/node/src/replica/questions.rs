//! Small questions about the committed rows, which any replica answers once it has reached a threshold.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{PartitionId, Parts, Result, Rows, Stamp, Threshold};
use trefoil_store::View;

use super::delete::Count;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::Leaders;

const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// Asks for the stamp of the replica's last write.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastWrite(pub PartitionId, pub Threshold);

impl Call for LastWrite {
    type Reply = Result<Stamp>;
    const NAME: &'static str = "last-write";
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// Asks for the [numbers](trefoil_model::Rounded::numbers) of the rows whose keys the replica has.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindStored(pub PartitionId, pub Threshold, pub Parts);

impl Call for FindStored {
    type Reply = Result<Vec<u32>>;
    const NAME: &'static str = "find-stored";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// The same for the rows whose series it has. Since format 20.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindSeries(pub PartitionId, pub Threshold, pub Parts);

impl Call for FindSeries {
    type Reply = Result<Vec<u32>>;
    const NAME: &'static str = "find-series";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Count::TIMEOUT;
}

pub(crate) fn serve(local: &Arc<LocalReplicas>, leaders: &Arc<Leaders>, handlers: &mut Handlers) {
    let both = Arc::new((local.clone(), leaders.clone()));
    handlers.serve(&both, |both, LastWrite(partition, threshold)| async move {
        Ok(view(&both, partition, threshold).await?.last_write())
    });
    handlers.serve(&both, |both, FindStored(partition, threshold, parts)| async move {
        let find = |view: &View, rows: &Rows| Ok(view.stored_among(rows)?.collect());
        numbers(&both, (partition, threshold), parts, find).await
    });
    handlers.serve(&both, |both, FindSeries(partition, threshold, parts)| async move {
        numbers(&both, (partition, threshold), parts, View::known_among).await
    });
}

/// The numbers of the rows whose positions `find` gives.
async fn numbers(
    both: &(Arc<LocalReplicas>, Arc<Leaders>),
    (partition, threshold): (PartitionId, Threshold),
    parts: Parts,
    find: fn(&View, &Rows) -> Result<Vec<usize>>,
) -> Result<Vec<u32>> {
    let view = view(both, partition, threshold).await?;
    let find = move || {
        let mut numbers = Vec::new();
        for part in parts {
            let rows = part.decode()?;
            numbers.extend(find(&view, &rows)?.into_iter().map(|row| rows.rounded.numbers[row]));
        }
        Ok(numbers)
    };
    both.0.context.comparisons.run(find).await
}

async fn view(
    (local, leaders): &(Arc<LocalReplicas>, Arc<Leaders>),
    partition: PartitionId,
    threshold: Threshold,
) -> Result<View> {
    local.counted_replica(partition).await?.view_at(threshold, leaders, CATCH_UP_PATIENCE).await
}
