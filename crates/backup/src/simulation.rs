//! Backups and prunes that overlap in one place, and are paused or killed before any request.
//!
//! None writes a marker, as if each had been silent for too long. One runs at a time, and a seed decides which.
//! A request that reaches a bucket late is like one whose sender was paused before it and killed after it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use trefoil_model::{
    Column, ColumnType, Content, NodeId, Result, SnapshotId, Table, TableDefinition, format,
};

use crate::names::BackupName;
use crate::store::Store;
use crate::take::FINISHING;
use crate::{Backup, Location, Owner, Part, PartFile, Repository, TableBackup, WindowBackup};

const FILES: u128 = 5;

tokio::task_local! {
    static REQUESTS: mpsc::UnboundedSender<oneshot::Sender<()>>;
}

/// Holds a request back until it is its turn.
pub(crate) async fn delay() {
    let (turn, wait) = oneshot::channel();
    if REQUESTS.try_with(|requests| requests.send(turn)).is_ok() {
        let _ = wait.await;
    }
}

struct Actor {
    task: JoinHandle<()>,
    requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    paused_until: usize,
}

impl Actor {
    /// Work whose requests wait for their turns. It may fail, since another may overtake it.
    fn spawn(work: impl Future<Output = Result<()>> + Send + 'static) -> Self {
        let (sender, requests) = mpsc::unbounded_channel();
        let task = tokio::spawn(REQUESTS.scope(sender, async move { drop(work.await) }));
        Self { task, requests, paused_until: 0 }
    }

    /// Lets one request be carried out, unless it has ended.
    async fn step(&mut self) -> bool {
        let Some(turn) = self.requests.recv().await else { return false };
        turn.send(()).unwrap();
        // It has been carried out when the next is made.
        while self.requests.is_empty() && !self.task.is_finished() {
            tokio::task::yield_now().await;
        }
        true
    }

    async fn steps(&mut self, count: usize) {
        for _ in 0..count {
            self.step().await;
        }
    }

    async fn finish(mut self) {
        while self.step().await {}
        self.task.await.unwrap();
    }
}

struct World {
    repository: Repository,
    sources: tempfile::TempDir,
    clock: AtomicI64,
    /// The stamp of each backup that was confirmed.
    confirmed: Mutex<BTreeMap<String, SnapshotId>>,
}

/// The files that a snapshot has. They come and go, so that what was garbage is wanted again.
fn keys_at(stamp: SnapshotId) -> BTreeSet<u128> {
    let mut rng = StdRng::seed_from_u64(stamp.0 as u64);
    (0..FILES).filter(|_| rng.random_bool(0.5)).collect()
}

fn bytes_of(key: u128) -> u64 {
    key as u64 + 1
}

impl World {
    fn new(repository: Repository, clock: i64) -> Arc<Self> {
        let sources = tempfile::tempdir().unwrap();
        for key in 0..FILES {
            std::fs::write(sources.path().join(key.to_string()), vec![7; bytes_of(key) as usize])
                .unwrap();
        }
        Arc::new(Self { repository, sources, clock: clock.into(), confirmed: Mutex::default() })
    }

    async fn take(&self, full: bool, cluster: Owner) -> Result<()> {
        let (repository, at_once) = (&self.repository, |_| std::future::ready(()));
        let (start, earlier, stamp) = loop {
            let start = repository.start().await?;
            let earlier = match &start.latest {
                Some(name) => repository.read(name).await?.parts().next().cloned(),
                None => None,
            };
            let stamp = SnapshotId(self.clock.fetch_add(1, SeqCst));
            if repository.is_current(&start).await? {
                break (start, earlier, stamp);
            }
        };
        let to = start.destination(Part::folder_for("t", 0, 0), earlier, full);
        let (shelf, mut files) = (repository.shelf(&to).await?, Vec::new());
        for key in keys_at(stamp) {
            let (name, object) = (key.to_string(), shelf.object_for(key));
            let file = PartFile { name, object, bytes: bytes_of(key) };
            if !shelf.has(&file, at_once).await? {
                repository
                    .upload(&file.object, self.sources.path().join(&file.name), at_once)
                    .await?;
            }
            files.push(file);
        }
        let list = shelf.put_list(&files).await?;
        let part = Part { content: Content::default(), bytes: 0, list, source: NodeId(1) };
        let windows = vec![WindowBackup {
            first: 0,
            last: None,
            shards: vec![Some(part)],
            map: Arc::default(),
        }];
        let tables = vec![TableBackup {
            added_columns: 0,
            table: table(),
            windows,
            original: None,
            former_sources: Vec::new(),
            feeds: Default::default(),
        }];
        let name = repository.commit(&start, &record(stamp, tables), "0Z", cluster).await?;
        self.confirmed.lock().unwrap().insert(name, stamp);
        Ok(())
    }

    /// Every backup that is listed is whole, and a confirmed one goes only once its cluster has `keep` later ones.
    async fn check(&self, keep: usize) -> Result<()> {
        let (names, mut stamps) = (self.repository.names().await?, Vec::new());
        for name in &names {
            let backup = self.repository.read(name).await?;
            let files = self.repository.files_of(backup.parts().next().unwrap()).await?;
            assert_eq!(files.len(), keys_at(backup.snapshot).len());
            for (file, key) in files.iter().zip(keys_at(backup.snapshot)) {
                let at_once = |_| std::future::ready(());
                self.repository.download((&file.object, bytes_of(key)), None, at_once).await?;
            }
            stamps.push(backup.snapshot);
        }
        assert!(stamps.is_sorted(), "{names:?}");
        for (name, stamp) in self.confirmed.lock().unwrap().iter() {
            let cluster = |name| BackupName::parse(name).unwrap().cluster;
            let own = names.iter().zip(&stamps).filter(|it| cluster(it.0) == cluster(name));
            let later = own.filter(|it| it.1 > stamp).count();
            assert!(names.contains(name) || later >= keep, "{name} is not among {names:?}");
        }
        Ok(())
    }
}

fn record(stamp: SnapshotId, tables: Vec<TableBackup>) -> Backup {
    Backup {
        schemas: Vec::new(),
        schema_rights: Default::default(),
        format: format::active(),
        snapshot: stamp,
        time: 0,
        tables,
        users: Vec::new(),
        decoys: None,
    }
}

fn table() -> Arc<Table> {
    let columns = vec![Column { name: "time".into(), ty: ColumnType::Timestamp }];
    let (name, primary_key) = ("t".into(), vec!["time".into()]);
    Table::new(TableDefinition { name, columns, primary_key, ..Default::default() }).unwrap().into()
}

/// Returns how many backups were confirmed.
async fn simulate(seed: u64, repository: Repository, clusters: u128) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let folder = Part::folder_for("t", 0, 0);
    let foreign = [
        "backups/0001-db.dump",
        "finishing/x",
        "pruned/1-none",
        "data/a/b/c",
        &format!("{folder}/{:032x}", 1),
    ];
    for name in foreign {
        repository.put(name, &()).await.unwrap();
    }
    let world = World::new(repository, seed as i64 * 1000);
    let (keep, mut actors) = (rng.random_range(1..=2), Vec::<Actor>::new());

    for step in 0..1500 {
        let awake = Vec::from_iter((0..actors.len()).filter(|&at| actors[at].paused_until <= step));
        if awake.is_empty() || (awake.len() < 3 && rng.random_ratio(1, 30)) {
            let (world, prunes, full) = (world.clone(), rng.random_bool(0.4), rng.random_bool(0.2));
            let cluster = Owner::new(step as u128 % clusters, &[]);
            actors.push(Actor::spawn(async move {
                if prunes {
                    world.repository.prune(cluster, keep).await.map(drop)
                } else {
                    world.take(full, cluster).await
                }
            }));
            continue;
        }
        let at = awake[rng.random_range(0..awake.len())];
        let actor = &mut actors[at];
        if !actor.step().await {
            actors.swap_remove(at).task.await.unwrap();
            continue;
        }
        match rng.random_range(0..100) {
            0 => actors.swap_remove(at).task.abort(),
            1..5 => actor.paused_until = step + rng.random_range(10..300),
            _ => {}
        }
        world.check(keep).await.unwrap_or_else(|error| panic!("seed {seed}, step {step}: {error}"));
    }
    actors.iter().for_each(|actor| actor.task.abort());

    // In peace, a prune leaves nothing but the latest backups' files, and the strangers'. It takes two backups
    // to retire the name of one that was killed as it finished.
    for cluster in (0..clusters).map(|id| Owner::new(id, &[])) {
        world.take(false, cluster).await.unwrap();
        world.take(false, cluster).await.unwrap();
        world.repository.prune(cluster, 1).await.unwrap();
    }
    world.check(1).await.unwrap();
    let (names, mut needed) = (world.repository.names().await.unwrap(), BTreeSet::new());
    assert_eq!(names.len() as u128, clusters, "seed {seed}");
    for name in names {
        let part = world.repository.read(&name).await.unwrap().parts().next().unwrap().clone();
        let files = world.repository.files_of(&part).await.unwrap();
        needed.extend(files.into_iter().map(|file| file.object).chain([part.list]));
    }
    let left = world.repository.sizes(&folder).await.unwrap().len();
    assert_eq!(left, needed.len() + 1, "seed {seed}");
    for name in foreign {
        assert!(world.repository.has(name).await.unwrap(), "seed {seed}: {name}");
    }
    world.confirmed.lock().unwrap().len()
}

fn location(place: &Path) -> Location {
    Location { place: place.display().to_string(), options: Vec::new() }
}

/// `BACKUP_SEED=n` chooses another batch of as many.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let batch: u64 = std::env::var("BACKUP_SEED").map_or(0, |it| it.parse().unwrap());
    batch * count..(batch + 1) * count
}

fn bucket() -> Repository {
    let store = Store::Bucket(Arc::new(InMemory::new()));
    Repository { store, location: location(Path::new("s3://bucket")), id: String::new() }
}

#[tokio::test]
async fn every_listed_backup_in_a_bucket_stays_whole() {
    let mut confirmed = 0;
    for seed in seeds(100) {
        confirmed += simulate(seed, bucket(), 1).await;
    }
    assert!(confirmed > 1000, "{confirmed}");
}

#[tokio::test]
async fn clusters_that_share_a_place_retire_only_their_own_backups() {
    let mut confirmed = 0;
    for seed in seeds(50) {
        confirmed += simulate(seed, bucket(), 3).await;
    }
    assert!(confirmed > 300, "{confirmed}");
}

#[tokio::test]
async fn every_listed_backup_in_a_folder_stays_whole() {
    for seed in seeds(2) {
        let dir = tempfile::tempdir().unwrap();
        simulate(seed, Repository::prepare(&location(dir.path())).await.unwrap(), 1).await;
    }
}

/// Chance hardly ever finds this order. The second of four backups has a file that only the third shares.
#[tokio::test]
async fn a_prune_that_another_overtakes_spares_what_a_paused_backup_shares() {
    let own = Owner::new(0, &[]);
    let is_in = |first: i64| [0, 1, 2].map(|it| keys_at(SnapshotId(first + it)).contains(&0));
    let first = (1..).find(|&first| is_in(first) == [true, true, false]).unwrap();
    for (before, after) in (0..10).flat_map(|before| (0..10).map(move |after| (before, after))) {
        let world = World::new(bucket(), first);
        let (repository, pruner, taker) = (&world.repository, world.clone(), world.clone());
        // The first has no such partition, so the first prune misses none of the files that it keeps.
        let start = repository.start().await.unwrap();
        repository.commit(&start, &record(SnapshotId(0), Vec::new()), "0Z", own).await.unwrap();
        let mut prune =
            Actor::spawn(async move { pruner.repository.prune(own, 1).await.map(drop) });
        prune.steps(before).await;
        world.take(false, own).await.unwrap();
        prune.steps(after).await;

        // This one is paused when it has looked at the generation for the last time.
        let mut take = Actor::spawn(async move { taker.take(false, own).await });
        while repository.list(FINISHING).await.unwrap().objects.is_empty() {
            assert!(take.step().await);
        }
        take.step().await;
        world.take(false, own).await.unwrap();
        repository.prune(own, 1).await.unwrap();

        prune.finish().await;
        take.finish().await;
        assert_eq!(world.confirmed.lock().unwrap().len(), 3);
        world.check(1).await.unwrap_or_else(|error| panic!("{before}, {after}: {error}"));
    }
}
