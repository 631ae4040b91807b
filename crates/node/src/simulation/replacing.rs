//! A storm of another kind: an operator who acts the moment that the cluster says it can lose a node.
//!
//! The weather is as bad as in any storm, and the clients are as busy. But the only faults are the
//! operator's, one after another, and none of them may leave any group waiting.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trefoil_catalog::{Addresses, Applicant, Change};
use trefoil_cluster::{Cluster, find_problems};
use trefoil_model::Severity;

use super::clients::Clients;
use super::machine::Machine;
use super::recoveries::copy_dir;
use super::weather::{any, ms, up_to};
use super::world::World;
use super::{endure_all, seeds_to_run, times_of};
use crate::disk::Disk;

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_REPLACING";
/// Its value if the operator is to put old copies of disks back.
const OLD_DISKS: &str = "old disks";
/// Its value if there is to be no storm, but one empty disk whose request to join is slow to commit.
const SLOW_JOIN: &str = "slow join";
/// Its value if there is to be no storm, but one empty disk that is displaced before it hears of its admission.
const LATE_JOIN: &str = "late join";
const ACTIONS: usize = 6;
/// How long the cluster may take to be safe again, or to take a write, in the worst weather.
const TIMEOUT: Duration = Duration::from_secs(180);
const COVERAGE: [&str; 4] = [
    "disks replaced",
    "real disks taken back",
    "containers restarted with a node down",
    "drains begun or called off",
];

#[derive(Clone, Copy, Debug)]
enum Action {
    ReplaceDisk,
    /// Starts a node on an empty folder, and gives it its real disk back soon after.
    MisplaceDisk,
    /// Stops a node cleanly and loses its mark, while another is down.
    RestartContainer,
    /// So that the next action may come in the middle of moves.
    Drain,
    /// Puts an earlier copy of a disk back, with its mark or after a reboot, and tells nobody.
    RollBack,
}

pub fn is_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

pub fn is_slow_join_wanted() -> bool {
    std::env::var(WANTED).is_ok_and(|kind| kind == SLOW_JOIN)
}

pub fn is_late_join_wanted() -> bool {
    std::env::var(WANTED).is_ok_and(|kind| kind == LATE_JOIN)
}

impl World {
    pub async fn operate(&'static self, clients: Clients) {
        use Action::*;
        for _ in 0..ACTIONS {
            self.within_timeout("the cluster to say that it is safe", || self.says_it_is_safe())
                .await;
            let action = match std::env::var(WANTED).is_ok_and(|kind| kind == OLD_DISKS) {
                true => RollBack,
                false => any(&[ReplaceDisk, ReplaceDisk, MisplaceDisk, RestartContainer, Drain]),
            };
            let victim = self.any_machine();
            tracing::info!("the operator turns to node {}: {action:?}", victim.id);
            match action {
                ReplaceDisk => {
                    victim.crash(&self.checker);
                    victim.wipe();
                    victim.start(false);
                    self.checker.count("disks replaced", 1);
                }
                MisplaceDisk => self.misplace_disk(victim).await,
                RestartContainer => self.restart_container(victim, clients).await,
                Drain => self.drain_or_undrain(victim).await,
                RollBack => self.roll_back(victim).await,
            }
        }
        self.within_timeout("the cluster to say that it is safe", || self.says_it_is_safe()).await;
    }

    pub async fn within_timeout<F: Future<Output = Option<()>>>(
        &self,
        what: &str,
        attempt: impl Fn() -> F,
    ) {
        let attempts = async {
            while attempt().await.is_none() {
                sleep(ms(10)).await;
            }
        };
        if timeout(TIMEOUT, attempts).await.is_err() {
            panic!("no recovery: waited for {what}, with {:?}", self.problems().await);
        }
    }

    /// What `system.problems` says on any node.
    pub async fn problems(&self) -> Option<Vec<trefoil_model::Problem>> {
        let node = self.any_machine().node()?;
        let asked = node.clone();
        node.run(async move { find_problems(&asked.cluster).await }).await
    }

    pub async fn says_it_is_safe(&self) -> Option<()> {
        self.problems().await?.iter().all(|it| it.severity < Severity::AtRisk).then_some(())
    }

    /// Does what SIGTERM does, and loses the mark as a new container would.
    async fn stop_cleanly(&self, victim: &Machine) {
        if let Some(node) = victim.node() {
            let stopping = node.clone();
            node.run(async move { crate::step_down(&stopping.log, &stopping.cluster).await }).await;
        }
        victim.crash(&self.checker);
        victim.reboot();
    }

    async fn misplace_disk(&'static self, victim: &'static Machine) {
        let name = victim.node().map(|node| node.me);
        self.stop_cleanly(victim).await;
        let real = victim.take_disk_out();
        victim.start(false);
        sleep(up_to(ms(any(&[1000, 4000])))).await;
        let was_replaced = victim.node().is_some();
        victim.crash(&self.checker);
        victim.put_disk_back(real);
        victim.start(false);
        self.within_timeout("the cluster to get over it", || self.says_it_is_safe()).await;
        let is_back = was_replaced && victim.node().map(|node| node.me) == name;
        self.checker.count_if(is_back, "real disks taken back");
    }

    /// The real disk is back while the empty one's request waits for the other nodes' fsyncs.
    pub async fn misplace_disk_during_slow_fsyncs(&'static self, clients: Clients) {
        self.insist("a write to every partition", || clients.write_everywhere()).await;
        self.insist("the cluster to say that it is safe", || self.says_it_is_safe()).await;
        let (victim, others) = self.machines.split_last().expect("there are machines");
        let stall = |until| others.iter().for_each(|it| it.condition.lock().stalled_until = until);
        let name = victim.node().expect("it runs").me;

        self.stop_cleanly(victim).await;
        let real = victim.take_disk_out();
        stall(Some(Instant::now() + TIMEOUT));
        victim.start(false);
        sleep(ms(60)).await;
        victim.crash(&self.checker);
        victim.put_disk_back(real);
        victim.start(false);
        let (end, mut fewest_risks) = (Instant::now() + ms(300), usize::MAX);
        while Instant::now() < end {
            if let Some(problems) = self.problems().await {
                let risks = problems.iter().filter(|it| it.severity >= Severity::AtRisk);
                let others = risks.clone().filter(|it| !it.message.contains("may yet replace"));
                self.checker.count_if(others.count() == 0, "verdicts that the join decides");
                fewest_risks = fewest_risks.min(risks.count());
            }
            sleep(ms(10)).await;
        }
        stall(None);

        let mut catalog = others[0].node().expect("it runs").cluster.catalog.copy.watch();
        let displaced = timeout(ms(3000), catalog.wait_for(|it| !it.is_current(name)));
        let is_displaced = displaced.await.is_ok();
        assert!(
            fewest_risks > 0 || !is_displaced,
            "a disk was displaced after all was called safe"
        );
        self.checker.count_if(is_displaced, "running disks displaced");
        self.insist("the cluster to get over it", || self.says_it_is_safe()).await;
    }

    /// An empty disk is admitted, the reply is lost, and then the request of a disk that is long gone arrives.
    pub async fn displace_disk_before_it_runs(&'static self) {
        let victim = self.machines.last().expect("there are machines");
        victim.crash(&self.checker);
        victim.wipe();
        let (present, gone) = rand::random::<(u128, u128)>();
        Disk::open(&victim.dir).and_then(|it| it.save("disk", &present)).expect("it is empty");
        let seed = self.machines[0].node().expect("it runs");
        for disk in [present, gone] {
            let addresses = Addresses { peer: victim.address(), ..Addresses::default() };
            let applicant =
                Applicant { node: Some(victim.id), disk, addresses, zone: None, expected_nodes: 1 };
            let admit = || {
                let (asked, join) = (seed.clone(), Change::Join(applicant.clone()));
                let joined = seed.run(async move { asked.cluster.change(join).await });
                async { joined.await?.ok() }
            };
            self.insist("a disk's admission", admit).await;
        }
        victim.start(false);
        self.insist("the node to run", || async { victim.node().map(drop) }).await;
        self.insist("the cluster to get over it", || self.says_it_is_safe()).await;
    }

    async fn roll_back(&'static self, victim: &'static Machine) {
        copy_dir(&victim.dir, &victim.dir.with_extension("real"));
        let log = victim.log_disk.lock().copy();
        sleep(up_to(ms(any(&[200, 3000])))).await;
        victim.crash(&self.checker);
        victim.put_disk_back(log.into());
        victim.condition.lock().has_gone_back = true;
        rand::random::<bool>().then(|| victim.reboot());
        victim.start(false);
        // The cluster would say that it is safe before it has heard from the old disk.
        sleep(ms(3000)).await;
    }

    async fn restart_container(&'static self, victim: &'static Machine, clients: Clients) {
        let others = Vec::from_iter(self.machines.iter().filter(|other| other.id != victim.id));
        let down = any(&others);
        down.crash(&self.checker);
        sleep(up_to(ms(1000))).await;
        self.stop_cleanly(victim).await;
        sleep(up_to(ms(1000))).await;
        victim.start(false);
        self.within_timeout("a write while a node is down", || clients.write_everywhere()).await;
        down.start(false);
        self.checker.count("containers restarted with a node down", 1);
    }

    async fn drain_or_undrain(&self, victim: &'static Machine) {
        let Some(node) = victim.node() else { return };
        let (asked, draining) = (node.clone(), rand::random_bool(0.7));
        let outcome = node.run(async move { asked.cluster.drain(victim.id, draining).await }).await;
        self.checker.count_if(outcome == Some(Ok(())), "drains begun or called off");
        sleep(up_to(ms(2000))).await;
    }
}

#[test]
fn the_promises_hold_when_one_disk_after_another_goes_back_in_time() {
    let seeds = if std::env::var_os("TREFOIL_SEEDS").is_some() { seeds_to_run() } else { 0..12 };
    let outcomes = endure_all(seeds, |command| _ = command.env(WANTED, OLD_DISKS));
    assert!(outcomes.iter().any(|tally| tally.contains_key("old disks found out")));
}

#[test]
fn the_cluster_does_not_say_that_it_is_safe_while_an_empty_disk_may_yet_displace_a_running_one() {
    let outcomes = endure_all(0..8, |command| _ = command.env(WANTED, SLOW_JOIN));
    let needed = ["verdicts that the join decides", "running disks displaced"];
    assert!(outcomes.iter().any(|tally| needed.iter().all(|it| tally.contains_key(*it))));
}

#[test]
fn an_empty_disk_joins_although_it_was_displaced_before_it_heard_of_its_admission() {
    for outcome in endure_all(0..3, |command| _ = command.env(WANTED, LATE_JOIN)) {
        assert_eq!(outcome["disk ids given up"], 1);
    }
}

#[test]
fn nothing_waits_for_an_operator_who_acts_as_soon_as_the_cluster_says_that_it_is_safe() {
    let outcomes = endure_all(seeds_to_run(), |command| _ = command.env(WANTED, "1"));
    for what in COVERAGE {
        let times = times_of(what, &outcomes);
        println!("{times:>9} {what}");
        assert!(times * 5 >= outcomes.len() as u64 || outcomes.len() < 60, "too few {what}");
    }
}
