//! What the leader does with commits that arrive together, and with requests that arrive while it logs them.

use trefoil_catalog::{CommitRecord, Guards, PartitionKey, Placement, ShardPlan, Share};
use trefoil_model::{Column, ColumnType, Table, TableDefinition, TransactionId};

use super::*;
use crate::catalog::commits::{CommitRequest, must_check_again};

type Replied = oneshot::Receiver<Result<CatalogResponse, LeaderError>>;

struct Leading {
    node: Elected,
    term: LeaderTerm,
    partition: PartitionKey,
    /// When the transactions began, and were checked.
    checked: Stamp,
}

impl Leading {
    async fn with_a_partition() -> Self {
        let node = Elected::new().await;
        let table = Table::new(TableDefinition {
            name: "t".into(),
            columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
            primary_key: vec!["time".into()],
            ..TableDefinition::default()
        });
        let member = node.voter.peers.me;
        let replicas = vec![Placement { member, layout: 0, newcomer: false }];
        let changes = [
            Change::CreateTable { table: table.unwrap().into(), request: 1 },
            Change::OpenWindow {
                table: TableId(1),
                time: 0,
                shards: vec![ShardPlan { replicas, leader: member.node }],
                map: Default::default(),
                within: None,
            },
        ];
        let begin = async {
            let mut term = LeaderTerm::begin(&node.voter, &node.group, node.term).await.unwrap();
            for change in changes {
                term.change(change, Stamp(0)).await.unwrap();
            }
            (term.issue(1, Stamp(0)).await.unwrap(), term)
        };
        let (checked, term) = node.applying(begin).await;
        let partition = term.catalog().partitions().next().unwrap().key();
        Self { node, term, partition, checked }
    }

    /// The commit of a node's transaction, which guards and writes one key.
    fn commit(&self, node: u32, key: u64) -> TransactionOp {
        let (partition, checked) = (self.partition, self.checked);
        let share = Share {
            partition,
            parts: (0..3).collect(),
            logged: LogIndex(1),
            footprints: Vec::new(),
            may_add_tags: false,
            must_stay_whole: true,
        };
        let record = CommitRecord {
            transaction: TransactionId { began: checked, node: NodeId(node) },
            shares: vec![share],
            premises: Vec::new(),
            serializable: None,
        };
        let (partitions, keys) = (vec![partition.id()], [(partition.id(), vec![key])].into());
        let guards = Guards { checked, partitions, keys, tables: Vec::new() };
        let deadline = checked.plus(Duration::from_secs(60));
        let request = CommitRequest { record: record.into(), change: None, guards, deadline };
        TransactionOp::Commit(request.into())
    }

    /// Grants a batch while other requests are waiting in the queue. Returns each one's stamp, and the deferred requests.
    async fn grant(
        &mut self,
        batch: Vec<TransactionOp>,
        queued: Vec<Request>,
    ) -> (Vec<Result<Stamp, trefoil_model::Error>>, Vec<Request>) {
        let (sender, mut queue) = mpsc::channel(QUEUE);
        queued.into_iter().for_each(|request| sender.try_send(request).ok().unwrap());
        let with_reply = |op| {
            let (reply, replied) = oneshot::channel();
            ((op, reply), replied)
        };
        let (ops, replies): (_, Vec<Replied>) = batch.into_iter().map(with_reply).unzip();
        let mut deferred = Vec::new();
        let arrivals = Arrivals { queue: &mut queue, deferred: &mut deferred };
        let time = self.term.catalog().changed.max(self.checked);
        self.node.applying(self.term.grant_transaction_ops(ops, time, arrivals)).await;
        let stamp = |mut replied: Replied| match replied.try_recv().unwrap() {
            Ok(response) => Ok(response.first_write),
            Err(LeaderError::Refused(error)) => Err(error),
            Err(other) => panic!("{other:?}"),
        };
        (replies.into_iter().map(stamp).collect(), deferred)
    }
}

#[tokio::test]
async fn commits_that_arrive_together_share_a_change_unless_they_share_a_key() {
    let mut it = Leading::with_a_partition().await;
    let version = it.term.catalog().version;
    let batch = [(1, 10), (2, 10), (3, 30), (1, 10)].map(|(node, key)| it.commit(node, key));
    let (answers, _) = it.grant(batch.into(), Vec::new()).await;

    let catalog = it.term.catalog();
    let stamps = Vec::from_iter(catalog.unpublished(it.partition.id()).map(|it| it.stamp));
    let [first, second] = stamps[..] else { panic!("{stamps:?}") };
    assert_eq!(answers, [Ok(first), Err(must_check_again()), Ok(second), Ok(first)]);
    assert!(second.0 - first.0 >= 3, "each part has a stamp of its own");
    assert_eq!(catalog.version, version + 1);
    assert_eq!(it.term.watermarks.last_write(it.partition.id()), second);

    let (again, _) = it.grant(vec![it.commit(3, 30), it.commit(4, 30)], Vec::new()).await;
    assert_eq!(again, [Ok(second), Err(must_check_again())]);
    assert_eq!(it.term.catalog().version, version + 1);
}

#[tokio::test]
async fn while_a_commit_is_logged_readers_get_stamps_below_it_and_all_others_wait() {
    let mut it = Leading::with_a_partition().await;
    let (own, mut replies) = (Some(it.node.term), Vec::new());
    // Of each request: the term that its asker checks, its reads, and its writes.
    let wanted = [(own, 2, 0), (own, 0, 1), (own, 1, 1), (None, 1, 0), (own, 9999, 0), (own, 1, 0)];
    let queued = wanted.map(|(claimed, reads, writes)| {
        let (reply, replied) = oneshot::channel();
        replies.push(replied);
        let wanted = StampsWanted { reads, known: Stamp(0), writes: vec![(None, 1); writes] };
        Request { op: CatalogOp::Stamps(wanted), claimed, reply }
    });
    let (answers, deferred) = it.grant(vec![it.commit(1, 10)], queued.into()).await;

    let served = Vec::from_iter(replies.iter_mut().map(|it| it.try_recv().ok()?.ok()));
    let [Some(first), None, None, None, None, Some(last)] =
        <[_; 6]>::try_from(served).ok().unwrap()
    else {
        panic!("other requests were served");
    };
    assert_eq!(deferred.len(), 4);
    assert!(it.checked < first.first_read && first.first_read.0 + 2 == last.first_read.0);
    assert!(last.first_read.0 <= answers[0].as_ref().unwrap().0 - 3);
    // They need not wait for the commit to be published either.
    let mut watermarks = WriteWatermarks::default();
    watermarks.absorb(last.writes);
    assert!(watermarks.last_write(it.partition.id()) < it.checked);
}
