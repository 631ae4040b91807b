//! The faults of a storm. They overlap, and half of them are aimed at a leader.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};
use trefoil_cluster::Cluster;
use trefoil_model::PartitionId;

use super::machine::{Condition, Machine};
use super::network::Traffic;
use super::weather::{any, ms, up_to};
use super::world::World;

const EVERYTHING: [Traffic; 3] = [Traffic::Calls, Traffic::Control, Traffic::Entries];
/// At a tick for each step, more than any election timeout.
const HASTE: Duration = Duration::from_millis(40);
/// How long a power cut waits for a wiped node to be admitted.
const ADMISSION_STEPS: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Crash,
    /// A crash that also loses the mark, so that every member is in doubt.
    Reboot,
    /// Every disk hangs and wild clocks leap ahead. Then all crash, and their clocks are right again.
    PowerCut,
    /// At most one in a run, since nothing is promised of two lost disks.
    Wipe,
    Pause,
    Isolate,
    Unheard,
    Deaf,
    /// One direction between two nodes.
    CutOneLink,
    /// It is sent heartbeats but no entries, so its replicas fall far behind.
    Starve,
    /// Its heartbeats get out but its entries do not, so it leads and commits nothing.
    BlackHole,
    /// Its log is cut off and its time stands still, while the others' races. So it is replaced at once,
    /// and goes on claiming the lead to those who can still call it.
    Delude,
    /// Every log's time races for a moment, which brings elections everywhere.
    Haste,
    StallDisk,
    Sluggish,
    SkewClock,
    /// With SIGTERM.
    Stop,
    Drain,
}

/// One fault of a storm, and when it comes.
pub struct Strike {
    at: Duration,
    fault: Fault,
    aim: Aim,
    lasting: Duration,
}

enum Aim {
    CatalogLeader,
    /// The leader of the group with this place among all, counting round.
    Leader(usize),
    Machine(usize),
}

/// Drawn before any node runs, so that a seed has the same faults again once a bug has been fixed.
pub fn schedule(storm: Duration) -> Vec<Strike> {
    use Fault::*;
    let all = [
        Crash, Reboot, PowerCut, Wipe, Pause, Isolate, Unheard, Deaf, CutOneLink, Starve,
        BlackHole, Delude, Haste, StallDisk, Sluggish, SkewClock, Stop, Drain,
    ];
    // Each storm leaves most kinds out, so that the rest come often enough to meet.
    let mut kinds = all.into_iter().choose_multiple(&mut rand::rng(), any(&[3, 5, 8]));
    let (gap, longest) = (ms(any(&[1000, 2500, 4000])), ms(any(&[1000, 3000, 9000])));
    let strike = |at| {
        let (fault, place) = (any(&kinds), rand::random_range(0..60));
        kinds.retain(|&kind| (kind, fault) != (Wipe, Wipe));
        let aim = match rand::random_range(0..4) {
            0 => Aim::CatalogLeader,
            1 => Aim::Leader(place),
            _ => Aim::Machine(place),
        };
        Strike { at, fault, aim, lasting: up_to(longest) }
    };
    let times = std::iter::successors(Some(up_to(gap)), |&at| Some(at + up_to(gap)));
    times.take_while(|&at| at < storm).map(strike).collect()
}

impl World {
    /// A fault that has begun runs its course, even past the end of the storm.
    pub fn unleash(&'static self, schedule: Vec<Strike>) {
        for Strike { at, fault, aim, lasting } in schedule {
            self.spawn(async move {
                sleep(at).await;
                self.strike(fault, self.victim(aim), lasting).await;
            });
        }
    }

    fn victim(&self, aim: Aim) -> &Machine {
        let leaders = self.leaders.lock();
        let leader = match aim {
            Aim::CatalogLeader => leaders.get(&PartitionId::CATALOG),
            Aim::Leader(place) => leaders.values().cycle().nth(place),
            Aim::Machine(place) => return &self.machines[place % self.machines.len()],
        };
        leader.map_or(&self.machines[0], |&leader| self.machine(leader))
    }

    pub fn any_machine(&self) -> &Machine {
        &self.machines[rand::random_range(0..self.machines.len())]
    }

    /// The worst moment, since the others may not yet have saved that its old disk is gone.
    async fn cut_power_once_admitted(&'static self, wiped: &Machine) {
        for _ in 0..ADMISSION_STEPS {
            if wiped.node().is_some() {
                for machine in &self.machines {
                    machine.crash(&self.checker);
                    machine.reboot();
                    machine.start(false);
                }
                return;
            }
            sleep(Duration::from_micros(1)).await;
        }
    }

    fn afflict_all(&self, change: impl Fn(&mut Condition)) {
        self.machines.iter().for_each(|machine| change(&mut machine.condition.lock()));
    }

    async fn strike(&'static self, fault: Fault, victim: &'static Machine, lasting: Duration) {
        tracing::info!("{fault:?} strikes node {} for {lasting:?}", victim.id);
        let until = Some(Instant::now() + lasting);
        let cut = |traffic: &[Traffic], outwards: bool, inwards: bool| {
            for (other, &traffic) in
                self.machines.iter().flat_map(|m| traffic.iter().map(move |t| (m, t)))
            {
                outwards.then(|| self.cut((victim.id, other.id, traffic), lasting));
                inwards.then(|| self.cut((other.id, victim.id, traffic), lasting));
            }
        };
        match fault {
            Fault::Crash | Fault::Reboot | Fault::Wipe | Fault::Stop => {
                if let Some(node) = victim.node().filter(|_| fault == Fault::Stop) {
                    let _ = tokio::time::timeout(ms(2000), node.log.abdicate()).await;
                }
                victim.crash(&self.checker);
                (fault == Fault::Reboot).then(|| victim.reboot());
                if fault == Fault::Wipe {
                    victim.wipe();
                    self.wiped.set(victim.id).expect("it is the only one");
                    self.note_groups_of_two(victim.id);
                    self.checker.count("wipes", 1);
                }
                sleep(lasting).await;
                victim.start(false);
                if fault == Fault::Wipe && rand::random() {
                    self.cut_power_once_admitted(victim).await;
                }
            }
            Fault::PowerCut => {
                let leap = if self.setup.all_clocks_are_wild { any(&[0, 60_000]) } else { 0 };
                self.afflict_all(|it| (it.stalled_until, it.skew_millis) = (until, leap));
                sleep(lasting / 10).await;
                self.machines.iter().for_each(|machine| machine.crash(&self.checker));
                self.afflict_all(|it| *it = Condition::default());
                self.machines.iter().filter(|_| rand::random()).for_each(Machine::reboot);
                sleep(lasting / 10).await;
                self.machines.iter().for_each(|machine| machine.start(false));
            }
            Fault::Pause => victim.condition.lock().paused_until = until,
            Fault::Isolate => cut(&EVERYTHING, true, true),
            Fault::Unheard => cut(&EVERYTHING, true, false),
            Fault::Deaf => cut(&EVERYTHING, false, true),
            Fault::CutOneLink => {
                let other = self.any_machine().id;
                for traffic in EVERYTHING {
                    self.cut((victim.id, other, traffic), lasting);
                }
            }
            Fault::Starve => cut(&[Traffic::Entries], false, true),
            Fault::BlackHole => cut(&[Traffic::Entries], true, false),
            Fault::Delude => {
                cut(&[Traffic::Control, Traffic::Entries], true, true);
                for other in self.machines.iter().filter(|_| rand::random()) {
                    self.cut((other.id, victim.id, Traffic::Dials), lasting);
                }
                victim.condition.lock().timeless_until = until;
                self.afflict_all(|it| it.hasty_until = Some(Instant::now() + HASTE));
            }
            Fault::Haste => self.afflict_all(|it| it.hasty_until = Some(Instant::now() + HASTE)),
            Fault::StallDisk => victim.condition.lock().stalled_until = until,
            Fault::Sluggish => victim.condition.lock().sluggish_until = until,
            Fault::SkewClock => {
                let skew = 10i64.pow(rand::random_range(2..12)) * any(&[-1, 1]);
                let wild = match self.setup.all_clocks_are_wild {
                    true => &self.machines[rand::random_range(0..self.machines.len())..],
                    false => &self.machines[..1],
                };
                wild.iter().for_each(|machine| machine.condition.lock().skew_millis = skew);
                self.checker.count("clocks set wrong", wild.len() as u64);
            }
            Fault::Drain => {
                let Some(node) = self.any_machine().node() else { return };
                let (asked, draining) = (node.clone(), rand::random_bool(0.7));
                node.run(async move { asked.cluster.drain(victim.id, draining).await }).await;
            }
        }
    }
}
