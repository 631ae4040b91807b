//! `trefoil bench`: runs the fleet's benchmark, and prints its report.

use anyhow::{Context, Result, ensure};
use trefoil_fleet::BenchOptions;

pub async fn run(options: BenchOptions) -> Result<()> {
    let (json, save) = (options.json, options.save.clone());
    let Some(report) = trefoil_fleet::bench(options).await? else { return Ok(()) };
    if json {
        say!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        say!("{report}");
    }
    if let Some(file) = save {
        std::fs::write(&file, serde_json::to_vec_pretty(&report)?)
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    ensure!(report.is_valid(), "a wrong answer voids this run");
    Ok(())
}
