//! What a transaction's coordinator promises in fair weather, step by step.

use std::collections::BTreeMap;
use std::env;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_catalog::{Change, Fate, TRANSACTION_LEASE, TableEntry};
use trefoil_cluster::{Cluster, Commit, Snapshot, Transaction};
use trefoil_model::{
    Assignment, Author, Column, ColumnType, Deletion, ErrorKind, Filter, Gathered, NodeId,
    OnConflict, Result, Rows, Sender, Stamp, TableChanges,
};

use super::clients::{Clients, TABLE};
use super::endure_all;
use super::machine::RunningNode;
use super::weather::{any, ms};
use super::world::{World, world};

const WANTED: &str = "TREFOIL_SIMULATED_COORDINATORS";
/// Their rows fall in both shards.
const SITES: [i64; 6] = [0, 1, 2, 3, 4, 5];

/// The value of each site's row with the key 0.
type Values = BTreeMap<i64, i64>;

pub fn are_wanted() -> bool {
    env::var_os(WANTED).is_some()
}

/// A connection to one node.
#[derive(Clone)]
struct Connection(Arc<RunningNode>);

impl Connection {
    fn begin(&self) -> Arc<dyn Transaction> {
        let sender = Sender::new(Author(rand::random()));
        self.0.cluster.begin(sender, any(&[0, 1 << 20])).expect("a node has transactions")
    }

    async fn snapshot(&self) -> (Snapshot, Arc<TableEntry>) {
        let snapshot = self.0.cluster.snapshot(None).await.expect("the weather is fair");
        let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp).expect("it exists").clone();
        (snapshot, entry)
    }

    async fn write(
        &self,
        transaction: &dyn Transaction,
        rule: OnConflict,
        values: &[(i64, i64)],
    ) -> Result<usize> {
        let (snapshot, entry) = self.snapshot().await;
        let rows = rows(&entry, rule, 0, values);
        Ok(transaction.write(&snapshot, entry.id, rows, None).await?.rows)
    }

    /// Writes outside any transaction.
    async fn save(&self, key: i64, values: &[(i64, i64)]) {
        let (snapshot, entry) = self.snapshot().await;
        let rows = rows(&entry, OnConflict::Replace, key, values);
        self.0.cluster.write(&snapshot, entry.id, rows).await.expect("the weather is fair");
    }

    /// Reads at a fresh stamp, as a transaction sees the rows if one is given.
    async fn read(&self, transaction: Option<&dyn Transaction>) -> (Stamp, Values) {
        let own = match transaction {
            Some(it) => it.own_writes().await.expect("the weather is fair"),
            None => BTreeMap::new(),
        };
        let (Snapshot { stamp, .. }, entry) = self.snapshot().await;
        let partitions = Vec::from_iter(entry.partitions().cloned());
        let mut values = Values::new();
        for (partition, threshold) in
            partitions.iter().zip(self.0.cluster.thresholds(&partitions, stamp))
        {
            let staged =
                own.get(&entry.id).and_then(|it| it.partitions.get(&partition.id)).cloned();
            let node = any(&Vec::from_iter(partition.nodes()));
            let (replica, id) = (world().machine(node).node().expect("it is up"), partition.id);
            let runner = replica.clone();
            let reading = runner.run(async move {
                match staged {
                    Some(staged) => {
                        let view = replica.cluster.branch(id, (threshold, stamp), &staged).await?;
                        view.scan(view.last_write(), &Filter::default(), &[1, 2, 3])
                    }
                    None => {
                        let view = replica.cluster.view(id, Some(threshold)).await?;
                        view.scan(stamp, &Filter::default(), &[1, 2, 3])
                    }
                }
            });
            let morsels = reading.await.expect("it stays up").expect("a replica can be read");
            for batch in morsels.into_iter().flatten() {
                let batch = batch.expect("no file is damaged");
                let column =
                    |at| cast(batch.column(at), &ColumnType::Int64.arrow()).expect("it is one");
                let [sites, keys, all] =
                    [0, 1, 2].map(|at| column(at).as_primitive::<Int64Type>().clone());
                let rows = (0..batch.num_rows()).filter(|&row| keys.value(row) == 0);
                values.extend(rows.map(|row| (sites.value(row), all.value(row))));
            }
        }
        (stamp, values)
    }

    async fn values(&self, transaction: Option<&dyn Transaction>) -> Values {
        self.read(transaction).await.1
    }

    /// Adds to a site's value as an `UPDATE` does under `READ COMMITTED`. Says how often the statement ran.
    async fn add(&self, transaction: &dyn Transaction, site: i64, amount: i64) -> Result<usize> {
        for runs in 1..=2 {
            let before = transaction.savepoint();
            let (stamp, values) = self.read(Some(transaction)).await;
            let rule = OnConflict::UpdateAsRead(stamp, [Assignment::New].into());
            match self.write(transaction, rule, &[(site, values[&site] + amount)]).await {
                Err(error) if error.kind == ErrorKind::Conflict => transaction.roll_back_to(before),
                outcome => return outcome.map(|_| runs),
            }
        }
        panic!("a row changed although it was locked");
    }
}

fn rows(entry: &TableEntry, rule: OnConflict, key: i64, values: &[(i64, i64)]) -> Gathered {
    let column = |(at, column): (usize, &Column)| -> (String, ArrayRef) {
        let numbers = values.iter().map(|&(site, value)| [0, site, key, value][at]);
        let numbers = Int64Array::from_iter_values(numbers);
        (column.name.clone(), cast(&numbers, &column.ty.arrow()).expect("all are integers"))
    };
    let batch = RecordBatch::try_from_iter(entry.table.columns.iter().enumerate().map(column));
    let rows = Rows::from_batches(&entry.table, &[batch.expect("they are of one length")]);
    Rows { on_conflict: rule, ..rows.expect("they fit") }.into()
}

fn everywhere(value: i64) -> [(i64, i64); SITES.len()] {
    SITES.map(|site| (site, value))
}

fn kind<T>(outcome: Result<T>) -> Option<ErrorKind> {
    outcome.err().map(|error| error.kind)
}

async fn commit(transaction: Arc<dyn Transaction>) -> Result<()> {
    transaction.commit(Commit::default()).await
}

async fn commits_and_rollbacks(db: Connection) {
    let transaction = db.begin();
    assert_eq!(db.write(&*transaction, OnConflict::Fail, &everywhere(1)).await, Ok(SITES.len()));
    let kept = transaction.savepoint();
    db.write(&*transaction, OnConflict::Replace, &everywhere(2)).await.unwrap();
    assert_eq!(db.values(Some(&*transaction)).await, everywhere(2).into());
    assert_eq!(db.values(None).await, Values::new());
    transaction.roll_back_to(kept);
    let again = db.write(&*transaction, OnConflict::Fail, &[(0, 3)]).await;
    assert_eq!(kind(again), Some(ErrorKind::DuplicateKey));
    assert_eq!(db.write(&*transaction, OnConflict::Nothing, &everywhere(3)).await, Ok(0));
    let (before, _) = db.read(None).await;
    commit(transaction).await.unwrap();
    assert_eq!(db.values(None).await, everywhere(1).into());

    let (snapshot, entry) = db.snapshot().await;
    assert_eq!(entry.partitions().count(), 2);
    let transaction = db.begin();
    db.write(&*transaction, OnConflict::Replace, &[(9, 9)]).await.unwrap();
    let counting = transaction.count_to_delete(&snapshot, entry.id, Deletion::default());
    let (counted, seen) = counting.await.unwrap();
    assert_eq!((counted.total(), seen), (SITES.len() as u64, SITES.len() as u64 + 1));
    transaction.delete(entry.id, counted).await.unwrap();
    assert_eq!(db.values(Some(&*transaction)).await, Values::new());
    drop(transaction);
    assert_eq!(db.values(None).await, everywhere(1).into());

    // A block of blind rows for one partition is a plain write, which takes no change of the catalog.
    world().insist("the end of all staged parts", || is_tidy(world())).await;
    let transaction = db.0.cluster.begin(Sender::new(Author(1)), 1 << 20).unwrap();
    for value in [4, 5] {
        db.write(&*transaction, OnConflict::Replace, &[(0, value)]).await.unwrap();
    }
    commit(transaction).await.unwrap();
    assert_eq!(db.0.cluster.catalog().partitions_to_publish().count(), 0);
    assert_eq!(db.values(None).await[&0], 5);

    for (since, expected) in [(before, Some(ErrorKind::Conflict)), (db.read(None).await.0, None)] {
        let transaction = db.begin();
        db.write(&*transaction, OnConflict::Replace, &everywhere(6)).await.unwrap();
        let on_condition = Commit { unwritten: vec![(entry.id, since)], ..Commit::default() };
        assert_eq!(kind(transaction.commit(on_condition).await), expected);
        assert_eq!(transaction.may_have_committed(), expected.is_none());
    }
    assert_eq!(db.values(None).await, everywhere(6).into());

    let (snapshot, _) = db.snapshot().await;
    let counted = db.0.cluster.count_to_delete(&snapshot, entry.id, Deletion::default()).await;
    db.0.cluster.delete(counted.unwrap()).await.unwrap();
    assert_eq!(db.values(None).await, Values::new());
}

/// A request that is still on its way, from a node that has given up, must not undo a definition that came with rows.
async fn overtaking(db: Connection) {
    let (snapshot, entry) = db.snapshot().await;
    let change = Change::AlterTable(entry.id, TableChanges::default());
    let late = snapshot.catalog.request(1, change.subjects());
    let transaction = db.begin();
    db.write(&*transaction, OnConflict::Replace, &everywhere(1)).await.unwrap();
    transaction.commit(Commit { change: Some(change), ..Commit::default() }).await.unwrap();
    assert_eq!(db.0.cluster.catalog().requests.fate(&late), Fate::Overtaken);
}

/// Commits that change one table's definition overtake one another, and each is then sent anew.
async fn definitions_at_once(db: Connection) {
    let define = async |site| {
        let change = Some(Change::AlterTable(db.snapshot().await.1.id, TableChanges::default()));
        let transaction = db.begin();
        db.write(&*transaction, OnConflict::Replace, &[(site, 2)]).await.unwrap();
        transaction.commit(Commit { change, ..Commit::default() }).await.unwrap();
    };
    join_all(SITES.map(define)).await;
    assert_eq!(db.values(None).await, everywhere(2).into());
}

async fn conflicts(db: Connection) {
    db.save(0, &everywhere(10)).await;
    let transaction = db.begin();
    for site in SITES {
        db.add(&*transaction, site, 1).await.unwrap();
    }
    db.save(0, &[(3, 30)]).await;
    assert_eq!(kind(commit(transaction).await), Some(ErrorKind::Conflict));
    assert_eq!(db.values(None).await.values().sum::<i64>(), 80);

    let (first, second) = (db.begin(), db.begin());
    db.add(&*first, 0, 1).await.unwrap();
    second.limit_lock_waits(Some(ms(200)));
    assert_eq!(kind(db.add(&*second, 0, 1).await), Some(ErrorKind::LockNotAvailable));
    second.limit_lock_waits(None);
    let (runs, ()) = tokio::join!(db.add(&*second, 0, 1), async {
        sleep(ms(2000)).await;
        commit(first).await.unwrap();
    });
    assert_eq!(runs, Ok(2));
    commit(second).await.unwrap();
    assert_eq!(db.values(None).await[&0], 12);

    // A transaction that holds a snapshot may not overwrite what it has not seen.
    let (held, transaction) = (db.read(None).await.0, db.begin());
    db.save(0, &[(1, 11)]).await;
    for (site, expected) in [(1, Some(ErrorKind::Conflict)), (2, None)] {
        let (snapshot, entry) = db.snapshot().await;
        let rows = rows(&entry, OnConflict::Replace, 0, &[(site, 0)]);
        assert_eq!(kind(transaction.write(&snapshot, entry.id, rows, Some(held)).await), expected);
    }

    // A statement with one duplicate key saves nothing in any partition.
    let (snapshot, entry) = db.snapshot().await;
    let new = Vec::from_iter((20..30).chain([5]).map(|site| (site, 1)));
    let outcome =
        db.0.cluster.write(&snapshot, entry.id, rows(&entry, OnConflict::Fail, 0, &new)).await;
    assert_eq!(
        (kind(outcome), db.values(None).await.len()),
        (Some(ErrorKind::DuplicateKey), SITES.len())
    );
}

/// Transfers on all nodes, while blind writers keep both partitions busy.
async fn transfers(clients: Clients) {
    on_node(clients, NodeId(1), |db| async move { db.save(0, &everywhere(100)).await }).await;
    let mut bystanders = JoinSet::new();
    for site in SITES {
        bystanders.spawn(async move {
            loop {
                let write = move |db: Connection| async move {
                    db.save(1, &[(site, rand::random())]).await
                };
                on_node(clients, world().any_machine().id, write).await;
            }
        });
    }
    bystanders.spawn(async move {
        loop {
            let values =
                on_node(
                    clients,
                    world().any_machine().id,
                    |db| async move { db.values(None).await },
                );
            assert_eq!(values.await.values().sum::<i64>(), 100 * SITES.len() as i64);
        }
    });
    let transfer = |from: i64| async move {
        for _ in 0..5 {
            let to = rand::random_range(from + 1..SITES.len() as i64);
            on_node(clients, world().any_machine().id, |db| async move {
                let transaction = db.begin();
                db.add(&*transaction, from, -7).await.unwrap();
                db.add(&*transaction, to, 7).await.unwrap();
                commit(transaction).await.expect("no other writer has touched its rows");
            })
            .await;
        }
    };
    join_all([0, 0, 1, 2, 3, 4].map(transfer)).await;
    bystanders.shutdown().await;
    let values = on_node(clients, NodeId(1), |db| async move { db.values(None).await }).await;
    assert_eq!(values[&0], 100 - 2 * 5 * 7);
}

/// One transaction outlives its first lease and the horizon, and another loses its node.
async fn leases(world: &'static World, clients: Clients) {
    on_node(clients, NodeId(1), |db| async move { db.save(0, &everywhere(1)).await }).await;
    let abandoned = on_node(clients, NodeId(2), |db| async move {
        let transaction = db.begin();
        db.write(&*transaction, OnConflict::Replace, &everywhere(2)).await.unwrap();
        transaction.own_writes().await.unwrap();
        transaction
    });
    let _never_ended = std::mem::ManuallyDrop::new(abandoned.await);
    world.machine(NodeId(2)).crash(&world.checker);
    world.machine(NodeId(2)).start(false);
    world
        .insist("a write", || {
            clients.on(NodeId(2), |it| async move { it.cluster.check_health().await.ok() })
        })
        .await;
    sleep(ms(5000)).await;
    on_node(clients, NodeId(1), |db| async move {
        let transaction = db.begin();
        db.add(&*transaction, 0, 1).await.unwrap();
        let minute = Duration::from_secs(60);
        for value in 0..=TRANSACTION_LEASE.max(Stamp::HORIZON_LAG).div_duration_f64(minute) as i64 {
            sleep(minute).await;
            db.save(1, &everywhere(value)).await;
        }
        commit(transaction).await.unwrap();
        assert_eq!(db.values(None).await.values().sum::<i64>(), SITES.len() as i64 + 1);
    })
    .await;
}

async fn on_node<T, F>(clients: Clients, node: NodeId, work: impl FnOnce(Connection) -> F) -> T
where
    T: Send + 'static,
    F: Future<Output = T> + Send + 'static,
{
    let working = clients.on(node, |node| {
        let work = work(Connection(node));
        async { Some(work.await) }
    });
    let done = timeout(Duration::from_secs(3600), working).await.expect("nothing waits for ever");
    done.expect("the node stays up")
}

/// Succeeds once no replica has a staged part, and the catalog has no commit to publish.
async fn is_tidy(world: &World) -> Option<()> {
    let is_tidy = |node: Arc<RunningNode>| {
        let replicas = node.cluster.local.running();
        replicas.iter().all(|it| it.store.view().staged_transactions().is_empty())
            && node.cluster.catalog().partitions_to_publish().next().is_none()
    };
    world.machines.iter().all(|it| it.node().is_some_and(is_tidy)).then_some(())
}

pub async fn tell(world: &'static World, clients: Clients) {
    let all_joined = || async {
        let catalog = world.machine(NodeId(1)).node()?.cluster.catalog();
        (catalog.nodes.len() == world.machines.len()).then_some(())?;
        world.machines.iter().all(|it| it.node().is_some()).then_some(())
    };
    world.insist("all nodes", all_joined).await;
    match &*env::var(WANTED).expect("it is wanted") {
        "commits" => on_node(clients, world.any_machine().id, commits_and_rollbacks).await,
        "conflicts" => on_node(clients, world.any_machine().id, conflicts).await,
        "definitions" => {
            on_node(clients, world.any_machine().id, overtaking).await;
            on_node(clients, world.any_machine().id, definitions_at_once).await;
        }
        "transfers" => transfers(clients).await,
        _ => leases(world, clients).await,
    }
    world.insist("the end of all staged parts", || is_tidy(world)).await;
}

#[test]
fn a_transaction_shows_to_others_only_what_it_commits() {
    endure_all(0..6, |command| _ = command.env(WANTED, "commits"));
}

#[test]
fn a_transaction_waits_for_locked_rows_and_fails_for_changed_ones() {
    endure_all(0..6, |command| _ = command.env(WANTED, "conflicts"));
}

#[test]
fn a_definition_that_is_committed_with_rows_overtakes_earlier_requests() {
    endure_all(0..2, |command| _ = command.env(WANTED, "definitions"));
}

#[test]
fn transfers_commit_without_a_conflict_among_steady_writers() {
    endure_all(0..6, |command| _ = command.env(WANTED, "transfers"));
}

#[test]
fn a_transaction_lives_for_as_long_as_its_coordinator() {
    endure_all(0..1, |command| _ = command.env(WANTED, "leases"));
}
