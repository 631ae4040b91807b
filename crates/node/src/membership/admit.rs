//! Whether a cluster takes a node that [applies](super::join) to it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Applicant, Catalog, Change, ClusterId, Epoch};
use trefoil_model::{ErrorKind, Result};

use super::sole_voter::Inquiry;
use crate::catalog::client::{CatalogClient, Past};
use crate::net::call::{Call, Handlers};

/// Asks any node of a cluster to have the catalog admit the caller.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub applicant: Applicant,
    pub past: Past,
    pub wanted: Wanted,
}

impl Call for Join {
    /// With the cluster's id in its first epoch.
    type Reply = Result<(ClusterId, Catalog)>;
    const NAME: &'static str = "join";
}

/// The cluster that an applicant is looking for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// Any but a clone, since its config names none.
    Any,
    /// The one with this id, or one that has replaced it.
    Named(ClusterId),
    /// The one that drew this at its founding, in an epoch that it has given way to or a later one.
    Successor(ClusterId, Epoch),
    /// The clone for which an operator has trusted its disk.
    Clone,
}

impl Wanted {
    /// Whether that is the cluster which has `drawn` one id and was `founded` with another, is in `epoch`, and may
    /// be about to become a clone.
    fn is(&self, [drawn, founded]: [ClusterId; 2], epoch: &Epoch, is_cloning: bool) -> bool {
        match self {
            Self::Clone => is_cloning || epoch.is_clone(),
            _ if is_cloning => false,
            Self::Any => !epoch.is_clone(),
            Self::Named(id) => epoch.succeeds(founded, *id),
            Self::Successor(id, met) => *id == drawn && (epoch == met || epoch.replaces(met)),
        }
    }
}

pub(crate) fn serve(
    client: Arc<CatalogClient>,
    inquiry: Arc<Inquiry>,
    is_cloning: bool,
    handlers: &mut Handlers,
) {
    handlers.serve(&Arc::new((client, inquiry, is_cloning)), |parts, join: Join| async move {
        let (ref client, ref inquiry, is_cloning) = *parts;
        let (catalog, peers) = (client.copy.get(), client.peers());
        if !join.wanted.is([peers.cluster, peers.first_id], &catalog.epoch, is_cloning) {
            let is_clone = is_cloning || catalog.epoch.is_clone();
            let kind = if is_clone { "a clone" } else { "another cluster" };
            let other = format!("it is in {kind}, {}", peers.cluster_id());
            return Err(ErrorKind::Unavailable.error(other));
        }
        inquiry.prepare_for(&join.applicant.addresses.peer).await?;
        // A removed machine that has missed a recovery is not a new one that takes its number.
        let is_old = matches!(join.wanted, Wanted::Successor(..));
        let removed = join.applicant.node.filter(|&it| is_old && catalog.is_removed(it));
        let admitted = client.admit(join.applicant, join.past).await?;
        if let Some(node) = removed
            && let Err(error) = client.change(Change::Drain { node, draining: true }).await
        {
            tracing::warn!("node {node} was removed, and cannot be drained again: {error}");
        }
        Ok((peers.first_id, admitted))
    });
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::Basis;

    use super::*;

    #[test]
    fn an_applicant_gets_into_the_cluster_that_it_names_or_a_replacement_and_never_into_a_clone() {
        let (drawn, founded, first) = (ClusterId(9), ClusterId(1), Epoch::default());
        let (replacement, mut clone) = (first.next(7), first.next(8));
        clone.note_recovery(Basis::Clone, 0);
        let clusters = [(&first, false), (&replacement, false), (&first, true), (&clone, false)];
        for (wanted, expected) in [
            (Wanted::Any, [true, true, false, false]),
            (Wanted::Named(founded), [true, true, false, false]),
            (Wanted::Named(ClusterId(2)), [false; 4]),
            (Wanted::Named(replacement.cluster_id(founded)), [false, true, false, false]),
            (Wanted::Named(clone.cluster_id(founded)), [false, false, false, true]),
            (Wanted::Successor(drawn, replacement.clone()), [false, true, false, false]),
            (Wanted::Successor(founded, first.clone()), [false; 4]),
            (Wanted::Clone, [false, false, true, true]),
        ] {
            let found =
                clusters.map(|(epoch, is_cloning)| wanted.is([drawn, founded], epoch, is_cloning));
            assert_eq!(found, expected, "{wanted:?}");
        }
    }
}
