//! Keeping the cluster's time: followers copy the leader's [running clock](crate::runtime::clock), and the leader
//! compares it with the voters' wall clocks. What to do about a difference is decided by
//! [`Timekeeping::correction`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use trefoil_catalog::{Clocks, Correction, StampIssuer, TimeSetting, Timekeeping};
use trefoil_log::Group;
use trefoil_model::{ErrorKind, Result, Stamp};

use crate::net::leaders::LeaderError;
use crate::net::peers::Peers;
use crate::runtime::clock::{Reading, Running};

/// How often the log says again that the clocks are not being followed.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// The readings of the voters that answer, and how many voters there are.
fn read_voters(peers: &Arc<Peers>, group: &Group) -> (Vec<Reading>, usize) {
    let status = group.status();
    let voters = {
        let status = status.borrow();
        Vec::from_iter(status.voters.iter().copied().filter(|&it| Some(it) != status.outgoing))
    };
    (voters.iter().filter_map(|voter| peers.clock(voter.node)).collect(), voters.len())
}

fn wall_clocks((readings, voters): &(Vec<Reading>, usize)) -> Clocks {
    Clocks::new(readings.iter().map(|reading| reading.wall).collect(), *voters)
}

/// The best of some running clocks. One that was copied is behind its source by a message's delay.
fn best(readings: &[Reading]) -> Option<Running> {
    readings.iter().filter_map(|it| it.running).max_by_key(|it| (!it.has_gap, it.stamp))
}

/// Sets a follower's running clock by the leader's, or by another voter's if it has none. It reads all
/// voters' clocks, so that the readings are there if it is elected.
pub(super) fn follow(peers: &Arc<Peers>, group: &Group) {
    let (readings, _) = read_voters(peers, group);
    let leader = group.status().borrow().leader;
    let source = match leader {
        Some(leader) if leader == peers.me.node => None,
        Some(leader) => peers.clock(leader).and_then(|reading| reading.running),
        None => best(&readings).filter(|_| peers.running_clock.read().is_none()),
    };
    source.into_iter().for_each(|running| peers.running_clock.set(running));
}

/// The running clock, for one term as the catalog's leader.
pub(super) struct Timekeeper {
    peers: Arc<Peers>,
    group: Group,
    corrected: Instant,
    warned: Option<Instant>,
}

impl Timekeeper {
    /// Carries on from the last leader, which logged `ceiling`. If no voter has kept its running clock,
    /// this needs the wall clocks of a majority.
    pub fn take_over(
        peers: &Arc<Peers>,
        group: &Group,
        ceiling: Stamp,
    ) -> Result<Self, LeaderError> {
        let voters = read_voters(peers, group);
        let own = peers.running_clock.reading();
        let logged = StampIssuer::time_behind(ceiling);
        let running = match own.running.filter(|own| !own.has_gap).or_else(|| best(&voters.0)) {
            Some(kept) => Running { stamp: kept.stamp.max(logged), ..kept },
            None if !wall_clocks(&voters).have_majority() => {
                return Err(LeaderError::NotLeader(None));
            }
            // No stamp has ever been issued.
            None if ceiling == Stamp::default() => {
                Running { stamp: Stamp(own.wall), has_gap: false }
            }
            None => Running { stamp: logged, has_gap: true },
        };
        peers.running_clock.set(running);
        let (peers, group) = (peers.clone(), group.clone());
        Ok(Self { peers, group, corrected: Instant::now(), warned: None })
    }

    /// What the running clock says.
    pub fn running(&self) -> Stamp {
        self.read().stamp
    }

    fn read(&self) -> Running {
        self.peers.running_clock.read().expect("it was set when the term began")
    }

    /// Whether the running clock has stood still, as it does while every voter is down.
    pub fn has_gap(&self) -> bool {
        self.read().has_gap
    }

    /// Corrects the running clock, or returns a setting that the catalog must take instead.
    pub fn correct(&mut self, time: &Timekeeping) -> Option<TimeSetting> {
        let clocks = wall_clocks(&read_voters(&self.peers, &self.group));
        let since = std::mem::replace(&mut self.corrected, Instant::now()).elapsed();
        let Running { stamp, has_gap } = self.read();
        // A correction for a long stall is not made at once, since its readings may be as old.
        match time.correction(stamp, has_gap, &clocks, since.min(Duration::from_secs(1))) {
            Correction::Adjust(by) => {
                let stamp = Stamp(self.running().0 + by);
                self.peers.running_clock.set(Running { stamp, has_gap: false });
                self.warned = None;
            }
            Correction::Set(setting) => {
                if let Some(step) = time.step_of(setting) {
                    tracing::warn!("the cluster's time follows the clocks, and moves {step}");
                }
                return Some(setting);
            }
            Correction::Hold => {
                if let Some(agreed) = clocks.agreed()
                    && self.warned.is_none_or(|warned| warned.elapsed() > WARN_EVERY)
                {
                    tracing::warn!("{}", Timekeeping::disagreement(agreed - time.at(stamp)));
                    self.warned = Some(Instant::now());
                }
            }
        }
        None
    }

    /// The setting that takes the voters' clocks for right.
    pub fn accept(&self, time: &Timekeeping) -> Result<TimeSetting> {
        let agreed = wall_clocks(&read_voters(&self.peers, &self.group)).agreed();
        let agreed = agreed.ok_or_else(|| {
            ErrorKind::Unavailable
                .error("no majority of the catalog's voters agrees on the time")
                .with_hint("See system.clocks, and set the clocks that are wrong.")
        })?;
        let setting = time.accepting(self.running(), agreed);
        let step = time.step_of(setting).unwrap_or_else(|| "no further".into());
        tracing::warn!("an operator has accepted the clocks: the cluster's time moves {step}");
        Ok(setting)
    }

    /// Notes that the catalog has taken a setting, which accounts for any gap.
    pub fn note_setting(&self) {
        self.peers.running_clock.set(Running { has_gap: false, ..self.read() });
    }
}
