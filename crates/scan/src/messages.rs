//! What the node that routes a scan says to the nodes that serve it, and what they reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Error, Filter, Grouping, PartitionId, Result, Staged, Stamp, Tag, Threshold};
use trefoil_router::Load;
use trefoil_store::{Known, Reads, Shortening, Totals, View};

/// Which rows to read, and what to make of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub(crate) stamp: Stamp,
    pub(crate) filter: Filter,
    pub(crate) work: Work,
    pub(crate) branches: Branches,
    /// Whose query it is.
    pub(crate) user: trefoil_model::UserId,
}

/// The partitions that a query's own transaction has changed, which are read through [branches](trefoil_cluster::Cluster::branch).
pub type Branches = Option<Arc<BTreeMap<PartitionId, Staged>>>;

impl Scan {
    /// About the bytes in a message of its formulas and spans, which may hold a value for each of a fleet's machines.
    pub(crate) fn long_bytes(&self) -> usize {
        const SPAN_BYTES: usize = 20;
        match &self.work {
            Work::Fragment(fragment) => fragment.operators.len(),
            Work::Totals { grouping, .. } | Work::Changes { grouping, .. } => {
                let spans = grouping.spans.as_ref().map_or(0, |it| SPAN_BYTES * it.all.len());
                spans + grouping.formulas.iter().map(|it| it.code.len()).sum::<usize>()
            }
        }
    }

    /// The transaction's own parts in a partition, if it has any.
    pub(crate) fn staged(&self, partition: PartitionId) -> Option<&Staged> {
        self.branches.as_ref()?.get(&partition)
    }

    /// The stamp at which to read the view that was opened for a partition.
    pub(crate) fn stamp_of(&self, partition: PartitionId, view: &View) -> Stamp {
        self.staged(partition).map_or(self.stamp, |_| view.last_write())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    /// Run DataFusion's operators over them, and send the batches that come out.
    Fragment(Fragment),
    /// Have the store aggregate them, and send the totals with the [`Summary`].
    Totals {
        grouping: Arc<Grouping>,
        shortcuts: bool,
        tiles: bool,
        known: Option<Known>,
        shortening: Shortening,
    },
    /// Send totals that only say which of the known buckets have changed.
    Changes { grouping: Arc<Grouping>, known: Known },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub operators: Bytes,
    pub columns: Vec<usize>,
    /// The session's time zone, which its functions may depend on.
    pub zone: Arc<str>,
    /// Whether it must run even if there is no block to read.
    pub needs_empty_input: bool,
    pub footprint: Footprint,
    /// If it has this, its scans read these rows in place of the request's.
    pub local: Option<Arc<Local>>,
    pub excerpts: Option<Arc<crate::leaf::Excerpts>>,
}

/// The scans of a plan that is local to each partition, and the columns by which it may be run in pieces.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Local {
    pub sides: Vec<Side>,
    pub is_by_time: bool,
    pub tags: Vec<usize>,
    /// About what it takes to read one partition.
    pub price: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Side {
    pub filter: Filter,
    pub columns: Vec<usize>,
    /// Whether an operator may keep all its rows.
    pub is_kept: bool,
}

/// A request to scan some of one node's replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Read {
    pub scan: Arc<Scan>,
    /// Each partition's threshold, and how long to wait for it if another replica could be asked.
    pub partitions: Vec<(PartitionId, Threshold, Option<Patience>)>,
}

/// When a replica that has not reached its threshold is to say so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Patience {
    /// After waiting for so long.
    pub wait: Duration,
    /// Once its [lag](trefoil_cluster::Cluster::lag) is more than this, which it may be already.
    pub lag: Option<Duration>,
}

/// A piece of the reply to a [`Read`]: any number of batches, and then how it ended.
#[derive(Debug)]
pub(crate) enum Piece {
    Batch(RecordBatch),
    End(Result<Summary, Failure>),
}

/// Says that a reply is complete.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub blocks: u64,
    /// The processor time that it took.
    pub work: Duration,
    pub reads: Reads,
    /// For how long it waited behind cheaper scans, as far as its own size explains that. A dear scan
    /// that waits does not show its replica to be late for cheap ones.
    pub fair_wait: Duration,
    pub load: Load,
    /// Of all its partitions together, if they were asked for.
    pub totals: Option<Totals>,
}

/// Says that a reply's batches must not be used.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub error: Error,
    /// The replicas at fault. None means all of them.
    pub partitions: Vec<PartitionId>,
    /// Those of them that were not waited for, and may yet catch up. Each has its lag, if that was why.
    pub behind: BTreeMap<PartitionId, Option<Duration>>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, partitions: Vec::new(), behind: BTreeMap::new() }
    }
}

/// A scan, as far as its price depends on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub filter: Filter,
    /// The aggregate that they are to work out, if any.
    pub grouping: Option<Arc<Grouping>>,
    /// The settings of those names.
    pub shortcuts: bool,
    pub tiles: bool,
}

/// A replica's [values of each tag](trefoil_store::View::tag_values).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub last_write: Stamp,
    pub tags: Vec<Option<Vec<Tag>>>,
}

/// What each replica that was asked says of itself, if it is in a state to.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Answers<T> {
    pub replicas: Vec<Option<T>>,
    pub load: Load,
}
