//! What a node says about itself, for the `system` tables.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use trefoil_query::NodeReport;

use crate::catalog::voter::Voter;
use crate::net::call::{Call, Handlers};
use crate::replica::host::Host;

#[derive(Serialize, Deserialize)]
pub(crate) struct Report;

impl Call for Report {
    type Reply = NodeReport;
    const NAME: &'static str = "report";
    const TIMEOUT: Duration = Duration::from_secs(3);
}

struct Reporter {
    voter: Arc<Voter>,
    host: Arc<Host>,
    started: Instant,
}

pub(crate) fn serve(voter: Arc<Voter>, host: Arc<Host>, handlers: &mut Handlers) {
    let reporter = Arc::new(Reporter { voter, host, started: Instant::now() });
    handlers.serve(&reporter, |reporter, Report| async move { reporter.report() });
}

impl Reporter {
    fn report(&self) -> NodeReport {
        let (catalog_voter, catalog_leader) = self.voter.role();
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        // Only Linux has this file. Elsewhere memory reads as zero.
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let bytes = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
        };
        NodeReport {
            catalog_voter,
            catalog_leader,
            uptime_seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
            memory_bytes: bytes("VmRSS:").unwrap_or(0),
            peak_memory_bytes: bytes("VmHWM:").unwrap_or(0),
            replicas: self.host.reports(),
        }
    }
}
