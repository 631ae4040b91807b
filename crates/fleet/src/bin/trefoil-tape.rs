//! Writes the benchmark's rows or queries to standard output, for `cargo xtask peers`.

use std::io::{BufWriter, stdout};

use clap::Parser;

fn main() -> anyhow::Result<()> {
    trefoil_fleet::tape(&trefoil_fleet::TapeOptions::parse(), BufWriter::new(stdout().lock()))
}
