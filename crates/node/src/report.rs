//! What a node says about itself, for the `system` tables.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use trefoil_catalog::{MemberReport, Memberships};
use trefoil_cluster::{NodeReport, NodeStatus, cold_caches};
use trefoil_log::{Group, Log};
use trefoil_model::{PartitionId, Problem, Severity};
use trefoil_resources::Budget;

use crate::catalog::voter::Voter;
use crate::findings::Findings;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::notices::Notices;
use crate::queries::LateEngine;
use crate::replica::local::LocalReplicas;

/// Longer than it takes to plan a change of the catalog and to commit it.
const LONG_SILENCE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(crate) struct Report;

impl Call for Report {
    type Reply = NodeReport;
    const NAME: &'static str = "report";
    const TIMEOUT: Duration = Duration::from_secs(3);
}

pub(crate) struct Reporter {
    peers: Arc<Peers>,
    log: Arc<Log>,
    pub voter: Arc<Voter>,
    local: Arc<LocalReplicas>,
    engine: Arc<LateEngine>,
    pub notices: Arc<Notices>,
    pub findings: Arc<Mutex<Findings>>,
    started: Instant,
}

pub(crate) fn serve(
    peers: Arc<Peers>,
    log: Arc<Log>,
    voter: Arc<Voter>,
    (local, notices): (Arc<LocalReplicas>, Arc<Notices>),
    engine: Arc<LateEngine>,
    handlers: &mut Handlers,
) -> Arc<Reporter> {
    let (findings, started) = (Arc::default(), Instant::now());
    let reporter =
        Arc::new(Reporter { peers, log, voter, local, engine, notices, findings, started });
    handlers.serve(&reporter, |reporter, Report| async move { reporter.report() });
    reporter
}

/// Nothing, if the member has stopped for good.
fn member_report(group: &Group, is_store_out_of_service: bool, log: &Log) -> Option<MemberReport> {
    let status = group.status().borrow().clone();
    status.stopped.is_none().then_some(MemberReport {
        voters: status.voters,
        next_voters: status.next_voters,
        has_leader: status.leader.is_some(),
        lagging: status.lagging,
        doubt: status.doubt,
        lacks_only_a_majority: status.lacks_only_a_majority,
        is_full: status.is_full || log.awaits_room(),
        lacks_copy: is_store_out_of_service || status.needs_checkpoint.is_some(),
    })
}

impl Reporter {
    pub fn memberships(&self) -> Memberships {
        let catalog = self.voter.group().map(|group| (PartitionId::CATALOG, group));
        let report = |(id, group)| {
            Some((id, member_report(&group, self.local.is_out_of_service(id), &self.log)?))
        };
        let groups = self.local.groups().into_iter().chain(catalog).filter_map(report).collect();
        let (incarnation, is_stopping) = (self.peers.me.incarnation, self.log.is_abdicating());
        let leads = self.voter.role().1;
        Memberships {
            long_silent: if leads { self.peers.silent_for(LONG_SILENCE) } else { Vec::new() },
            catalog_version: self.voter.catalog_version(),
            incarnation,
            is_stopping,
            groups,
        }
    }

    /// For the metrics and the console. Blocks.
    pub fn status(&self) -> NodeStatus {
        let Usage { cpu_seconds, memory_bytes, worker_bytes, .. } = Usage::of(&self.engine);
        let mut status = NodeStatus {
            catalog_leader: self.voter.role().1,
            uptime_seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds,
            memory_bytes,
            worker_bytes,
            memory_budget: Budget::current().total(),
            certificate_expires: self.peers.tls.as_ref().map(|tls| tls.report().expires),
            suspects: self.peers.suspects().len() as u64,
            leaderless: self
                .voter
                .group()
                .is_some_and(|it| it.status().borrow().leader.is_none())
                .into(),
            ..NodeStatus::default()
        };
        self.local.describe(&mut status);
        let Findings { held_back, zone_risks } = &*self.findings.lock();
        status.zones_at_risk = zone_risks.as_ref().map(|risks| risks.len() as u64);
        status.repairs_held_back = held_back.replicas();
        status
    }

    /// What this node has found that no rule can settle.
    fn conflicts(&self) -> Vec<Problem> {
        let status = self.voter.group().map(|group| group.status().borrow().clone());
        let in_log = status.filter(|status| status.is_forked).and_then(|status| status.doubt);
        let fork = in_log.map(|why| format!("the catalog has forked: {why}"));
        let fork = fork.or_else(|| Some(self.voter.check_copy().err()?.message));
        let problem = fork.map(|message| Severity::Unavailable.problem("forked", message));
        problem.into_iter().chain(self.local.conflicts()).chain(self.unproven_disks()).collect()
    }

    fn unproven_disks(&self) -> Option<Problem> {
        let groups = self.local.groups().into_iter().map(|(_, group)| group);
        let mut groups = self.voter.group().into_iter().chain(groups);
        let emptied = groups.find_map(|group| group.status().borrow().passed_over)?;
        let me = self.peers.me.node;
        let message = format!(
            "node {me} came back from a reboot without the lost disk of node {emptied}; nothing is missing \
             unless another disk went back in time too, which nobody can now tell; this is said until \
             node {me} is restarted"
        );
        Some(Severity::Warning.problem("unproven_disks", message))
    }

    fn report(&self) -> NodeReport {
        let (catalog_voter, catalog_leader) = self.voter.role();
        let (clock, cluster_time) = self.voter.times();
        let usage = Usage::of(&self.engine);
        let engine = self.engine.get().and_then(Weak::upgrade);
        // Before the catalog's version is read, so that one which takes effect meanwhile shows in either.
        let replacements = self.voter.pending_replacements();
        NodeReport {
            clock,
            cluster_time,
            catalog_voter,
            release: env!("CARGO_PKG_VERSION").into(),
            formats: [trefoil_model::format::active(), trefoil_model::format::VERSION],
            catalog_leader,
            uptime_seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds: usage.cpu_seconds,
            memory_bytes: usage.memory_bytes,
            peak_memory_bytes: usage.peak_memory_bytes,
            replicas: self.local.reports(),
            memberships: self.memberships(),
            certificate: self.peers.tls.as_ref().map(|tls| tls.report()),
            problems: self
                .conflicts()
                .into_iter()
                .chain(replacements)
                .chain(self.findings.lock().held_back.problems())
                .chain(self.notices.all())
                .chain(engine.iter().flat_map(|it| it.cold_nodes()).map(cold_caches))
                .collect(),
        }
    }
}

/// What the process and its workers have used.
struct Usage {
    cpu_seconds: f64,
    memory_bytes: u64,
    worker_bytes: u64,
    peak_memory_bytes: u64,
}

impl Usage {
    fn of(engine: &LateEngine) -> Self {
        let (cpu, engine) =
            (clock_gettime(ClockId::ProcessCPUTime), engine.get().and_then(Weak::upgrade));
        let workers = engine.map(|engine| engine.worker_usage()).unwrap_or_default();
        // Only Linux has this file. Elsewhere memory reads as zero.
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let bytes = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
        };
        let memory_bytes = bytes("VmRSS:").unwrap_or(0) + workers.memory_bytes;
        Self {
            cpu_seconds: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9 + workers.cpu.as_secs_f64(),
            memory_bytes,
            worker_bytes: workers.memory_bytes,
            peak_memory_bytes: bytes("VmHWM:")
                .unwrap_or(0)
                .max(workers.peak_total_bytes)
                .max(memory_bytes),
        }
    }
}
