//! Holding back a partition's writes for a moment, so that a transaction can check its guards and commit.
//!
//! The catalog's leader refuses a commit if a guarded partition has been written since the check, which steady writers
//! would bring about every time. No answer rests on a hold: one that is missed, or ends early, only costs another check.
//! Fences and publishing go on during a hold.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, oneshot};
use trefoil_model::{PartitionId, TransactionId};

use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, leading_term};

/// The longest that one hold keeps writers waiting.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(2);

/// A transaction's wish that a partition's writes should wait.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub transaction: TransactionId,
    /// Each of a transaction's holds is longer than the one before, whose release may come late.
    pub lasts: Duration,
}

/// Asks a leader to stamp no write and no `Stage` during a hold. The reply comes once the earlier ones have their stamps.
#[derive(Serialize, Deserialize)]
pub(crate) struct HoldWrites(pub PartitionId, pub Hold);

impl Call for HoldWrites {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "hold-writes";
}

/// Ends a hold early.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseWrites(pub PartitionId, pub Hold);

impl Call for ReleaseWrites {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "release-writes";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, HoldWrites(partition, hold)| async move {
        let replica = local.member_of(partition)?;
        leading_term(&replica.group)?;
        replica.inbox.holds.grant(hold).await;
        Ok(())
    });
    handlers.serve(local, |local, ReleaseWrites(partition, hold)| async move {
        let replica = local.member_of(partition)?;
        replica.inbox.holds.release(hold);
        leading_term(&replica.group).map(drop)
    });
}

/// One partition's holds. Holds and writes get their turns in the order in which they came.
#[derive(Default)]
pub(super) struct Holds {
    turns: Arc<RwLock<()>>,
    /// The last hold, which ends when its sender is dropped.
    holder: Mutex<Option<(Hold, oneshot::Sender<()>)>>,
}

/// A write's turn, which it keeps until it has its stamp.
pub(super) type Turn = OwnedRwLockReadGuard<()>;

impl Holds {
    /// Waits for the end of the holds that have been asked for so far.
    pub async fn turn(&self) -> Turn {
        self.turns.clone().read_owned().await
    }

    async fn grant(&self, hold: Hold) {
        self.holder.lock().take_if(|it| it.0.transaction == hold.transaction);
        let turn = self.turns.clone().write_owned().await;
        let (release, released) = oneshot::channel();
        *self.holder.lock() = Some((hold, release));
        tokio::spawn(async move {
            let _ = tokio::time::timeout(hold.lasts.min(LONGEST_HOLD), released).await;
            drop(turn);
        });
    }

    fn release(&self, hold: Hold) {
        self.holder.lock().take_if(|it| it.0 == hold);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use trefoil_model::{NodeId, Stamp};

    use super::*;

    #[tokio::test]
    async fn a_hold_waits_for_earlier_writes_and_keeps_out_later_ones_until_it_ends() {
        let transaction = TransactionId { began: Stamp(1), node: NodeId(1) };
        let [short, long] =
            [Duration::from_millis(1), LONGEST_HOLD].map(|lasts| Hold { transaction, lasts });
        let holds = Holds::default();
        let write = holds.turn().await;
        assert!(holds.grant(long).now_or_never().is_none());
        drop(write);

        holds.grant(long).await;
        holds.release(short);
        tokio::task::yield_now().await;
        assert!(holds.turn().now_or_never().is_none());
        holds.release(long);
        tokio::task::yield_now().await;
        assert!(holds.turn().now_or_never().is_some());

        holds.grant(short).await;
        drop(holds.turn().await);
    }
}
