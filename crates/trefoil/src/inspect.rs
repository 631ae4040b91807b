//! `trefoil inspect`: segments as they lie on disk. It needs no running node, and disturbs none.

use std::path::PathBuf;

use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Options {
    /// A segment file, or any folder above segments
    path: PathBuf,

    /// How many of each segment's rows to show, in stored order
    #[arg(long, value_name = "N", default_value_t = 10)]
    rows: usize,
}

pub fn run(options: Options) -> Result<()> {
    let segments = trefoil_store::inspect(&options.path, options.rows)
        .with_context(|| format!("cannot inspect {}", options.path.display()))?;
    say!("{}", serde_json::to_string_pretty(&segments)?);
    Ok(())
}
