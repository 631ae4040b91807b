//! Logging a transaction's parts, which nobody sees until they are [published](super::publish).
//!
//! Publishing cannot be refused. So a leader holds parts back, and refuses them, for all that it would a write.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_log::FORCED_TERMS;
use trefoil_model::{
    Error, ErrorKind, LogIndex, Part, PartChange, PartitionId, Parts, Result, TransactionId,
};

use super::cardinality::Growth;
use super::lead::{Payload, Save, traffic_class_of_rows};
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers, encode};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, leading_term};

/// Has a leader log some parts. The reply comes once a majority holds them durably. They may be sent any number of times.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stage {
    pub partition: PartitionId,
    pub transaction: TransactionId,
    /// Its own message, if the parts lie in that.
    #[serde(skip)]
    pub message: Option<Bytes>,
    pub parts: Vec<Part>,
}

/// Where parts were logged.
#[derive(Serialize, Deserialize)]
pub(crate) struct StagedAt {
    pub index: LogIndex,
    /// As for the [stamps of a write](trefoil_catalog::Stamped::may_add_tags).
    pub may_add_tags: bool,
    /// That of all the transaction's parts that this leader has staged.
    pub growth: Growth,
}

impl Call for Stage {
    type Reply = Result<StagedAt, LeaderError>;
    const NAME: &'static str = "stage";
    const TIMEOUT: Duration = Save::TIMEOUT;

    fn traffic_class(&self) -> TrafficClass {
        traffic_class_of_rows(self.message.is_some())
    }

    fn encoded(&self) -> Bytes {
        self.message.clone().unwrap_or_else(|| encode(self))
    }
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, stage);
}

async fn stage(local: Arc<LocalReplicas>, call: Stage) -> Result<StagedAt, LeaderError> {
    let Stage { partition, transaction, parts, .. } = call;
    let (replica, context) = (local.member_of(partition)?, &local.context);
    let term = leading_term(&replica.group)?;
    let rows = rows_of(&parts).map_err(LeaderError::Refused)?;
    replica.hold_back(&rows, &context.peers).await.map_err(LeaderError::Refused)?;
    let share = replica.admit(&rows).await?;
    let growth = replica.count_staged_series(transaction, &rows, context).await;
    let growth = growth.map_err(LeaderError::Refused)?;
    let may_add_tags = term.0 >= FORCED_TERMS || !replica.store.view().lists_tags_of(&rows);
    drop(rows);
    let (index, _) = replica.append(Payload::Stage(transaction, parts), None).await?;
    replica.keep_until_applied(index, share, None);
    Ok(StagedAt { index, may_add_tags, growth })
}

fn rows_of(parts: &[Part]) -> Result<Parts> {
    let mut all = Parts::default();
    for part in parts {
        if let PartChange::Rows(rows) = &part.change {
            all.push(rows.clone())?;
        }
    }
    Ok(all)
}

pub(super) fn transaction_has_lapsed() -> Error {
    ErrorKind::Conflict
        .error("the transaction has lost its uncommitted rows, since its node was out of touch for too long")
        .with_hint("Run the transaction again.")
}
