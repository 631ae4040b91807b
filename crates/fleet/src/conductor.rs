//! Plays scenarios, stage by stage, while the sites write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::capacity::{LOWEST, Search};
use crate::check::Ledger;
use crate::client::{Cluster, Ingester, Pool, system};
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::load::{self, Desk, Fault, Outcomes, Period, Resent, Subject, Viewers};
use crate::monitor::{self, Rebuild, Usage};
use crate::options::{Profile, Setup};
use crate::pace::{Outage, Pace};
use crate::report::{StageReport, Write};
use crate::routing::{self, Choice};
use crate::scenario::{self, Event, FLAT_OUT, Role, Scenario, Stage};
use crate::traffic::varied::{self, Grammar, Source};
use crate::traffic::{Dashboard, Mix, dashboards_of, look_back};

const ANALYST_CONNECTIONS: usize = 300;

/// About the most answers that a run keeps for the checker: some 400 MB of each kind.
const PANELS_KEPT: f64 = 60_000.0;
const STUDIES_KEPT: f64 = 600.0;
const VARIED_PANELS_KEPT: f64 = 3_000.0;

/// A probe's misses are not worth a long wait: it has failed by then.
const PROBE_TIMEOUT: Micros = 12 * SECOND;

/// An act starts once the sites are no further behind than this, or have had this long to get there.
const CAUGHT_UP: Micros = SECOND;
const CATCH_UP_PATIENCE: Micros = 120 * SECOND;

/// Time for all the stages of an act to get ready.
const LEAD: Micros = 100 * MILLISECOND;

pub struct Conductor<'a> {
    pub setup: &'a Setup,
    pub cluster: &'a Arc<Cluster>,
    /// For all that is not measured.
    pub pool: &'a Pool,
    pub desk: Desk,
    /// None if the panels are the fixed ones.
    pub grammar: Option<Arc<Grammar>>,
    pub ingester: &'a Ingester,
    pub ledger: &'a Mutex<Ledger>,
    pub pace: &'a Pace,
    pub writes: &'a Mutex<Vec<Write>>,
}

/// One scenario, as it was played with one set of settings.
pub struct Trial {
    pub scenario: Scenario,
    /// Beyond those of the whole run.
    pub versus: Option<String>,
    pub stages: Vec<Played>,
    /// What each search found.
    pub capacities: Vec<(Mix, f64)>,
    pub choices: Vec<Choice>,
}

pub struct Played {
    pub stage: Stage,
    pub start: Micros,
    pub end: Micros,
    pub outcomes: Arc<Outcomes>,
    pub usage: [Usage; 2],
    /// The classes that have a panel whose window is longer than the history.
    pub unfilled: BTreeSet<Subject>,
    pub aftermath: Aftermath,
}

/// What a stage's event came to.
#[derive(Default)]
pub struct Aftermath {
    pub victim: Option<String>,
    pub rebuild: Rebuild,
    pub resent: Resent,
}

/// The connections of one trial.
struct Clients {
    viewers: Viewers,
    analysts: Arc<Pool>,
}

impl Conductor<'_> {
    /// Plays each scenario with the run's settings, and then with each of those to compare.
    pub async fn play_all(&self) -> Result<Vec<Trial>> {
        let variants = || [None].into_iter().chain(self.setup.versus.iter().map(Some));
        let mut capacities: Vec<Option<f64>> = variants().map(|_| self.setup.capacity).collect();
        let mut trials = vec![];
        for &scenario in &self.setup.scenarios {
            for (versus, capacity) in variants().zip(&mut capacities) {
                trials.push(self.trial(scenario, versus.cloned(), capacity).await?);
            }
        }
        Ok(trials)
    }

    async fn trial(
        &self,
        scenario: Scenario,
        versus: Option<String>,
        capacity: &mut Option<f64>,
    ) -> Result<Trial> {
        let (setup, fleet, cluster) = (self.setup, &self.desk.fleet, self.cluster);
        let settings = [&setup.settings[..], versus.as_slice()].concat();
        eprintln!("{} {}", scenario.name(), settings.join(" "));
        let clients = Clients {
            viewers: Viewers::new(fleet.clone(), cluster, setup.connections, &settings)?
                .with_pages(self.grammar.clone(), self.desk.mixer.clone(), setup.pools),
            analysts: Pool::new(cluster.clone(), ANALYST_CONNECTIONS)
                .with_settings(&settings)
                .into(),
        };
        let mut trial =
            Trial { scenario, versus, stages: vec![], capacities: vec![], choices: vec![] };

        if scenario == Scenario::Capacity || scenario == Scenario::Overload && capacity.is_none() {
            // With no panels at all, the stages that follow would seem to go perfectly.
            *capacity = Some(self.search(&clients, Mix::Usual, &mut trial).await?.max(LOWEST));
        }
        for act in scenario.acts(setup, *capacity) {
            let played = self.act(&clients, &act).await?;
            self.rescan(&played).await;
            trial.stages.extend(played);
        }
        if scenario == Scenario::Skew {
            self.search(&clients, Mix::Even, &mut trial).await?;
            self.search(&clients, Mix::Favouring(setup.favour), &mut trial).await?;
        }
        if scenario == Scenario::Routing {
            let outage = Outage { from: clock::now(), until: Micros::MAX, speed: FLAT_OUT };
            self.pace.interrupt(outage);
            let history = self.desk.since..outage.from;
            let subjects = (&**fleet, self.grammar.as_deref(), cluster);
            trial.choices = routing::try_layouts(subjects, setup, &settings, history).await?;
            self.pace.interrupt(Outage { until: clock::now(), ..outage });
        }
        Ok(trial)
    }

    /// Gives each stage's varied panels its share of the time for checking.
    async fn rescan(&self, stages: &[Played]) {
        let pool = Pool::new(self.cluster.clone(), ANALYST_CONNECTIONS);
        for Played { stage, outcomes, .. } in stages.iter().filter(|_| self.grammar.is_some()) {
            let allowed = self.setup.check_time.mul_f64(self.share_of_checking(stage.role));
            let deadline = clock::now() + clock::micros(allowed);
            load::rescan(&self.desk.fleet, &pool, outcomes, deadline).await;
        }
    }

    /// Returns zero if not even the lowest rate holds.
    async fn search(&self, clients: &Clients, mix: Mix, trial: &mut Trial) -> Result<f64> {
        let mut search = Search::default();
        while let Some(rate) = search.next(self.setup.panel_rate) {
            let act = self.act(clients, &scenario::probe(self.setup, mix, rate)).await?;
            let probe = act.into_iter().next().context("a probe has a stage")?;
            // A write's wait is known only once it has been saved.
            self.let_sites_catch_up().await;
            let StageReport { holds_targets: holds, goodput, .. } =
                StageReport::new(&probe, &self.writes.lock());
            eprintln!("  {rate} panels/s {}", if holds { "holds" } else { "does not hold" });
            search.learn(rate, holds, goodput);
            trial.stages.push(probe);
        }
        let capacity = search.held.unwrap_or(0.0);
        trial.capacities.push((mix, capacity));
        Ok(capacity)
    }

    /// Returns all but its warm-up, once every query has ended.
    async fn act(&self, clients: &Clients, stages: &[Stage]) -> Result<Vec<Played>> {
        let (fleet, seed) = (self.desk.fleet.clone(), self.setup.seed);
        let loads: Vec<_> = stages.iter().map(|stage| (stage.mix, stage.panel_rate)).collect();
        let looks_back = self.setup.profile == Profile::Deep;
        let grammar = self.grammar.clone();
        let (part, pools) = (self.setup.part, self.setup.pools);
        let draw = move |(mix, rate)| {
            let mut dashboards = match &grammar {
                Some(grammar) => grammar.audience(mix, rate),
                None => dashboards_of(mix, &fleet, seed, rate),
            };
            if looks_back && grammar.is_none() {
                look_back(&mut dashboards);
            }
            // All the dashboards of a pool have one driver, or each driver would have its connections.
            dashboards.retain(|it| part.has(pools.map_or(it.number, |pools| it.number % pools)));
            dashboards.into()
        };
        let audiences = tokio::task::spawn_blocking(|| loads.into_iter().map(draw).collect());
        let audiences: Vec<Arc<[Dashboard]>> = audiences.await?;
        self.let_sites_catch_up().await;
        if stages.iter().any(|stage| stage.event == Some(Event::Merged)) {
            self.pool.ask("CHECKPOINT").await?;
        }

        let mut start = clock::now() + LEAD;
        let plays = stages.iter().zip(audiences).map(|(&stage, dashboards)| {
            let is_open = matches!(stage.event, Some(Event::Fault(Fault::Lose | Fault::Restart)));
            let period = Period::new(start, (!is_open).then_some(start + stage.length));
            start += stage.length;
            self.play(clients, stage, dashboards, Arc::new(period))
        });
        let mut played = try_join_all(plays).await?;
        played.retain(|played| played.stage.role != Role::WarmUp);
        Ok(played)
    }

    async fn play(
        &self,
        clients: &Clients,
        stage: Stage,
        mut dashboards: Arc<[Dashboard]>,
        period: Arc<Period>,
    ) -> Result<Played> {
        if stage.event == Some(Event::Shift) {
            let each = stage.length / dashboards.len().max(1) as Micros;
            for dashboard in Arc::make_mut(&mut dashboards) {
                dashboard.source =
                    Source::TurningAt(period.start + each * dashboard.number as Micros);
            }
        }
        let timeout = clock::micros(self.setup.timeout);
        let is_probe = stage.role == Role::Probe;
        let outcomes =
            Arc::new(Outcomes::new(if is_probe { timeout.min(PROBE_TIMEOUT) } else { timeout }));
        let unfilled = self.unfilled(&dashboards, period.start);

        let share = |most: f64, rate: f64| {
            most * self.share_of_checking(stage.role) / (rate * clock::seconds(stage.length))
        };
        let kept = match self.grammar {
            Some(_) => share(VARIED_PANELS_KEPT, stage.panel_rate * varied::SHARE_SAMPLED),
            None => share(PANELS_KEPT, stage.panel_rate),
        };
        let watching = clients.viewers.watch(dashboards, period.clone(), outcomes.clone(), kept);
        let asking = async {
            let (desk, rate) = ((&self.desk, &clients.analysts), stage.analyst_rate);
            load::ask_studies(desk, rate, &period, &outcomes, share(STUDIES_KEPT, rate)).await;
            Ok(())
        };
        let metering = async {
            sleep(clock::until(period.start)).await;
            let (before, ()) = tokio::join!(monitor::usage(self.pool), period.ended());
            if stage.event == Some(Event::Merged) {
                self.pool.ask("CHECKPOINT").await?;
            }
            Ok([before, monitor::usage(self.pool).await])
        };
        let ((), (), usage, aftermath) =
            tokio::try_join!(watching, asking, metering, self.stage_event(stage, &period))?;
        let (start, end) = (period.start, period.end());
        Ok(Played { stage, start, end, outcomes, usage, unfilled, aftermath })
    }

    /// The classes that have a panel whose window begins before the history does.
    fn unfilled(&self, dashboards: &[Dashboard], now: Micros) -> BTreeSet<Subject> {
        let mut unfilled = BTreeSet::new();
        let start = |window: Option<varied::Window>| Some(window?.literal_bounds(now).0);
        for dashboard in dashboards {
            let mut page = self.grammar.as_ref().map_or(vec![], |it| it.panels_of(dashboard, now));
            let mixed = self.desk.mixer.as_ref().map(|it| it.replace(dashboard.number, &mut page));
            let fixed = dashboard.panels.iter().map(|(class, query)| {
                (Subject::Panel(*class), query.window.map(|it| now - it.seconds * SECOND))
            });
            let varied = page.iter().map(|it| (Subject::Panel(it.class), start(it.window)));
            let mixed =
                mixed.iter().flatten().map(|it| (Subject::Mixed(it.category), start(it.window)));
            let is_unfilled =
                |(_, from): &(_, Option<Micros>)| from.is_some_and(|it| it < self.desk.since);
            unfilled.extend(fixed.chain(varied).chain(mixed).filter(is_unfilled).map(|it| it.0));
        }
        unfilled
    }

    /// How much of the run's room for answers a stage may take.
    fn share_of_checking(&self, role: Role) -> f64 {
        let trials = self.setup.scenarios.len() * (1 + self.setup.versus.len());
        let share = match role {
            Role::WarmUp => 0.0,
            Role::Probe => 0.02,
            Role::Measured => 0.25,
            Role::Headline => 1.0,
        };
        share / trials as f64
    }

    async fn stage_event(&self, stage: Stage, period: &Period) -> Result<Aftermath> {
        let mut aftermath = Aftermath::default();
        match stage.event {
            None | Some(Event::Merged | Event::Shift) => {}
            Some(Event::Outage(speed)) => {
                self.pace.interrupt(Outage { from: period.start, until: period.end(), speed });
            }
            Some(Event::Backfill) => {
                sleep(clock::until(period.start)).await;
                let resending =
                    load::backfill(&self.desk.fleet, self.ingester, self.ledger, period);
                aftermath.resent = resending.await?;
            }
            Some(Event::Fault(Fault::Restart)) => {
                let command = self.setup.fault_command.as_deref().context("no --fault-command")?;
                let nodes = system::node_usage(self.pool).await?;
                sleep(clock::until(period.start)).await;
                for node in nodes {
                    eprintln!("  node {} restarts at {}", node.node, clock::iso(clock::now()));
                    load::inflict(command, Fault::Restart, &node.node, async {}).await?;
                }
                period.close(period.start + stage.length);
            }
            Some(Event::Fault(fault)) => {
                let command = self.setup.fault_command.as_deref().context("no --fault-command")?;
                let replicas = system::replicas(self.pool).await?;
                let victim = load::victim(&replicas).context("the table has no replicas")?;
                let victims = match fault {
                    Fault::LoseZone => system::zone_of(self.pool, &victim).await?,
                    _ => vec![victim.clone()],
                };
                ensure!(!victims.is_empty(), "node {victim} is in no zone");
                let (names, time) = (victims.join(" and "), clock::iso(period.start));
                eprintln!("  the fault falls on node {names} at {time}");
                sleep(clock::until(period.start)).await;
                let rebuilding = async {
                    if fault == Fault::Lose {
                        aftermath.rebuild = monitor::rebuild(self.pool, &replicas, &victim).await;
                        period.close(period.start + stage.length);
                    }
                    Ok(())
                };
                let harms =
                    victims.iter().map(|it| load::inflict(command, fault, it, period.ended()));
                tokio::try_join!(try_join_all(harms), rebuilding)?;
                aftermath.victim = Some(victim);
            }
        }
        Ok(aftermath)
    }

    async fn let_sites_catch_up(&self) {
        let deadline = clock::now() + CATCH_UP_PATIENCE;
        while self.pace.backlog() > CAUGHT_UP && clock::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
