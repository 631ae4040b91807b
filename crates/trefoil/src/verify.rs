//! `trefoil verify`: the rows of `trefoil_verify()`, as a verdict.
//!
//! A check that could not run has not passed. A replica that was down, or an outcome that this
//! version does not know, fails the command just as a wrong digest does. So does whatever else keeps
//! the cluster from losing a node, such as a rebuilt replica that has no vote yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use console::style;
use serde::Deserialize;
use serde_json::json;
use trefoil_catalog::TOO_FEW_NODES;

use crate::client::{self, Client, quoted_text};
use crate::display::{self, Columns, count, counted};
use crate::problems::{Problem, problems};

/// The comparison wakes every sleeping group, and some then need an election before they count.
const SETTLING: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Only this table
    #[arg(long, value_name = "NAME")]
    table: Option<String>,

    /// Only the windows that have times from this one on, such as 2027-01-31 or '2027-01-31 12:00+01'
    #[arg(long, value_name = "TIME")]
    from: Option<String>,

    /// Only the windows that have times before this one
    #[arg(long, value_name = "TIME", alias = "to")]
    until: Option<String>,

    #[command(flatten)]
    client: client::Options,
}

/// A row of `trefoil_verify()`.
#[derive(Deserialize)]
struct Finding {
    table_name: String,
    partition: u64,
    node: u32,
    layout: String,
    log_index: Option<u64>,
    rows: Option<u64>,
    digest: Option<String>,
    outcome: String,
    detail: Option<String>,
}

impl Finding {
    fn agreed(&self) -> bool {
        self.outcome == "ok"
    }
}

pub async fn run(Options { table, from, until, client: options }: Options) -> Result<()> {
    let client = Client::connect(&options.url).await?;
    let started = Instant::now();
    let arguments = [table, from, until].map(|it| it.as_deref().map_or("NULL".into(), quoted_text));
    let call = format!("trefoil_verify({})", arguments.join(", "));
    let records = client
        .records(&format!("SELECT * FROM {call} ORDER BY table_name, \"partition\", node"))
        .await?;
    let findings: Vec<Finding> = client::typed(&records)?;
    let faults: Vec<_> = findings.iter().filter(|finding| !finding.agreed()).collect();
    let took = started.elapsed();
    let risks = risks(&client, if faults.is_empty() { SETTLING } else { Duration::ZERO }).await?;
    // One or two nodes can never lose one, and their replicas are worth comparing all the same.
    let failing = risks.iter().rfind(|risk| risk.kind != TOO_FEW_NODES);

    if options.json {
        let (ok, can_lose_a_node) = (faults.is_empty() && failing.is_none(), risks.is_empty());
        let report = json!({
            "ok": ok,
            "can_lose_a_node": can_lose_a_node,
            "problems": risks,
            "replicas": records,
        });
        say!("{report:#}");
    } else if faults.is_empty() && failing.is_some() {
        say!("{}\n", table_listing(&findings));
    } else if findings.is_empty() {
        say!("{} there are no replicas to compare", style("ok:").green().bold());
    } else if faults.is_empty() {
        say!("{}\n", table_listing(&findings));
        say!(
            "{} {} recomputed from stored rows in {}, and all agree",
            style("ok:").green().bold(),
            counted(findings.len(), "digest"),
            display::duration(took)
        );
    } else {
        say!("{}\n\n{}\n", table_listing(&findings), fault_listing(&findings, &faults));
    }
    if !options.json {
        risks.iter().for_each(|risk| display::warn(&risk.message));
    }
    ensure!(faults.is_empty(), "{}", verdict(&faults, findings.len()));
    failing.map_or(Ok(()), |risk| Err(anyhow!("the digests agree, but: {}", risk.message)))
}

/// What keeps the cluster from losing a node, unless it passes within the `timeout`.
async fn risks(client: &Client, timeout: Duration) -> Result<Vec<Problem>> {
    let began = Instant::now();
    loop {
        let mut risks = problems(client).await?;
        risks.retain(Problem::is_risk);
        if risks.iter().all(|risk| risk.kind == TOO_FEW_NODES) || began.elapsed() >= timeout {
            return Ok(risks);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn table_listing(findings: &[Finding]) -> Columns {
    let tables: BTreeSet<_> = findings.iter().map(|finding| &finding.table_name).collect();
    let mut listing = Columns::new(["table", "partitions", "rows", "replicas that agree"]);
    for table in tables {
        let members = || findings.iter().filter(|finding| finding.table_name == *table);
        let mut rows = BTreeMap::new();
        for finding in members() {
            let most: &mut u64 = rows.entry(finding.partition).or_default();
            *most = finding.rows.unwrap_or(0).max(*most);
        }
        let agreed = members().filter(|finding| finding.agreed()).count();
        listing.row([
            table.clone(),
            count(rows.len() as u64),
            count(rows.values().sum()),
            format!("{agreed} of {}", members().count()),
        ]);
    }
    listing
}

/// Every replica of each partition that has a fault, so that the odd one out can be seen.
fn fault_listing(findings: &[Finding], faults: &[&Finding]) -> Columns {
    let faulty: BTreeSet<_> = faults.iter().map(|fault| fault.partition).collect();
    let heading =
        ["table", "partition", "node", "layout", "index", "rows", "digest", "outcome", "detail"];
    let mut listing = Columns::new(heading);
    for finding in findings.iter().filter(|finding| faulty.contains(&finding.partition)) {
        let outcome = style(&finding.outcome);
        listing.row([
            finding.table_name.clone(),
            finding.partition.to_string(),
            finding.node.to_string(),
            finding.layout.clone(),
            finding.log_index.map(count).unwrap_or_default(),
            finding.rows.map(count).unwrap_or_default(),
            finding.digest.clone().unwrap_or_default(),
            if finding.agreed() { outcome.green() } else { outcome.red() }.to_string(),
            finding.detail.clone().unwrap_or_default(),
        ]);
    }
    listing
}

fn verdict(faults: &[&Finding], replicas: usize) -> String {
    let mut outcomes = BTreeMap::<_, usize>::new();
    faults.iter().for_each(|fault| *outcomes.entry(&fault.outcome).or_default() += 1);
    let outcomes = outcomes.iter().map(|(outcome, n)| format!("{n} {}", outcome.replace('_', " ")));
    let outcomes = outcomes.collect::<Vec<_>>().join(", ");
    format!("{} of {} did not pass: {outcomes}", faults.len(), counted(replicas, "replica"))
}
