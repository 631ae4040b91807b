//! What a leader can tell of a write before it is sent, so that no other partition need save its share in vain.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Deletion, Expectation, OnConflict, PartitionId, Parts, Result, Rows, Stamp};
use trefoil_store::View;

use super::lead::{APPLYING_PATIENCE, Save};
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, leading_term};

/// Asks for an expectation of some rows that the partition would not meet now. A deletion also expects that nobody has
/// written its rows again with the same values, which its log entry cannot tell.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindUnmet(pub PartitionId, pub Parts);

impl Call for FindUnmet {
    type Reply = Result<Option<Expectation>, LeaderError>;
    const NAME: &'static str = "find-unmet";
    const TRAFFIC_CLASS: TrafficClass = Save::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Save::TIMEOUT;
}

/// Asks for the [numbers](trefoil_model::Rounded::numbers) of the rows whose keys the partition has. If they come with
/// values, only of those that would change a stored one.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindStored(pub PartitionId, pub Parts);

impl Call for FindStored {
    type Reply = Result<Vec<u32>, LeaderError>;
    const NAME: &'static str = "find-stored";
    const TRAFFIC_CLASS: TrafficClass = Save::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Save::TIMEOUT;
}

/// Asks whether some rows would change nothing, whatever they expect.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holds(pub PartitionId, pub Parts);

impl Call for Holds {
    type Reply = Result<bool, LeaderError>;
    const NAME: &'static str = "holds-rows";
    const TRAFFIC_CLASS: TrafficClass = Save::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Save::TIMEOUT;
}

/// Asks whether a row of a deletion may have been written again since a stamp, with the same values.
#[derive(Serialize, Deserialize)]
pub(crate) struct MayHaveRepeated(pub PartitionId, pub Arc<Deletion>, pub Stamp);

impl Call for MayHaveRepeated {
    type Reply = Result<bool, LeaderError>;
    const NAME: &'static str = "may-have-repeated";
    const TRAFFIC_CLASS: TrafficClass = Save::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Save::TIMEOUT;
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, FindUnmet(partition, parts)| {
        look(local, partition, move |view| {
            for part in parts {
                let rows = part.decode()?;
                let is_repeated = match rows.on_conflict {
                    OnConflict::DeleteAsRead(read) => view.may_have_repeated(&rows, read)?,
                    _ => false,
                };
                if is_repeated || !view.meets_expectation(&rows)? {
                    return Ok(rows.on_conflict.expectation());
                }
            }
            Ok(None)
        })
    });
    handlers.serve(local, |local, FindStored(partition, parts)| {
        look(local, partition, move |view| {
            let mut numbers = Vec::new();
            for part in parts {
                let rows = part.decode()?;
                let number = |row: usize| rows.rounded.numbers[row];
                match rows.values.is_empty() {
                    true => numbers.extend(view.stored_among(&rows)?.map(number)),
                    false => numbers.extend(view.overwriting_among(&rows)?.map(number)),
                }
            }
            Ok(numbers)
        })
    });
    handlers.serve(local, |local, Holds(partition, parts)| {
        look(local, partition, move |view| {
            parts.iter().try_fold(true, |so_far, part| Ok(so_far && holds(&view, part.decode()?)?))
        })
    });
    handlers.serve(local, |local, MayHaveRepeated(partition, rows, read)| {
        look(local, partition, move |view| view.may_have_repeated_among(&rows, read))
    });
}

fn holds(view: &View, rows: Rows) -> Result<bool> {
    let on_conflict = match rows.on_conflict.clone() {
        OnConflict::DeleteAsRead(_) => return Ok(view.stored_among(&rows)?.next().is_none()),
        OnConflict::UpdateAsRead(_, rules) => OnConflict::Update(rules),
        OnConflict::Fail => OnConflict::Replace,
        rule => rule,
    };
    view.holds(&Rows { on_conflict, ..rows })
}

/// Puts a question to a leader's store, once that has every write that was acknowledged.
async fn look<T: Send + 'static>(
    local: Arc<LocalReplicas>,
    partition: PartitionId,
    question: impl FnOnce(View) -> Result<T> + Send + 'static,
) -> Result<T, LeaderError> {
    let replica = local.member_of(partition)?;
    leading_term(&replica.group)?;
    let fence = replica.committed_fence().await?;
    let view = replica.view(Some(fence), APPLYING_PATIENCE).await.map_err(LeaderError::Refused)?;
    local.context.comparisons.run(move || question(view)).await.map_err(LeaderError::Refused)
}
