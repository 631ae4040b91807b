//! `trefoil bench`: runs the fleet's benchmark, and prints its report.

use anyhow::{Result, ensure};
use trefoil_fleet::BenchOptions;

pub async fn run(options: BenchOptions) -> Result<()> {
    let json = options.json;
    let report = trefoil_fleet::bench(options).await?;
    if json {
        say!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        say!("{report}");
    }
    ensure!(report.is_valid(), "a wrong answer voids this run");
    Ok(())
}
