//! `trefoil verify`: the rows of `trefoil_verify()`, as a verdict.
//!
//! A check that could not run has not passed. A replica that was down, or an outcome that this
//! version does not know, fails the command just as a wrong digest does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, ensure};
use console::style;
use serde::Deserialize;
use serde_json::json;

use crate::client::{self, Client, Options};
use crate::display::{self, Columns, count, counted};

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

pub async fn run(options: Options) -> Result<()> {
    let client = Client::connect(&options.url).await?;
    let started = Instant::now();
    let records = client
        .records("SELECT * FROM trefoil_verify() ORDER BY table_name, \"partition\", node")
        .await?;
    let findings: Vec<Finding> = client::typed(&records)?;
    let faults: Vec<_> = findings.iter().filter(|finding| !finding.agreed()).collect();

    if options.json {
        say!("{:#}", json!({ "ok": faults.is_empty(), "replicas": records }));
    } else if findings.is_empty() {
        say!("{} there are no replicas to compare yet", style("ok:").green().bold());
    } else if faults.is_empty() {
        say!("{}\n", table_listing(&findings));
        say!(
            "{} {} recomputed from stored rows in {}, and all agree",
            style("ok:").green().bold(),
            counted(findings.len(), "digest"),
            display::duration(started.elapsed())
        );
    } else {
        say!("{}\n\n{}\n", table_listing(&findings), fault_listing(&findings, &faults));
    }
    ensure!(faults.is_empty(), "{}", verdict(&faults, findings.len()));
    Ok(())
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
