//! The `trefoil` command: run a node, run a cluster on one host, and look at either.
//!
//! Only `node` and `inspect` touch the engine. The other commands start processes and speak SQL
//! to them, as any user could.

#[macro_use]
mod display;

mod advise;
mod allocator;
mod backup;
mod bench;
mod binary_rows;
mod certs;
mod claim;
mod client;
mod csv;
mod definition;
mod demo;
mod drain;
mod exact_numbers;
mod export;
mod file_format;
mod import;
mod init;
mod inspect;
mod loader;
mod local;
mod logging;
mod memory;
mod migrate;
mod node;
mod problems;
mod recover;
mod remove;
mod settings;
mod shell;
mod signal;
mod status;
mod table_name;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use console::style;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// A column store whose three replicas hold the same rows in three orders.
#[derive(Parser)]
#[command(version, after_help = "New here? Try `trefoil demo`.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster with history and a live fleet, and show the three layouts at work.
    Demo(demo::Options),
    /// Run a cluster of node processes on this host, in the foreground.
    Up(Box<up::Options>),
    /// Found a new cluster on its first node's empty disk, and print the cluster's id.
    Init(Box<init::Options>),
    /// Run one node.
    Node(Box<node::Options>),
    /// Make or renew the certificates and the first password of a cluster.
    Certs(certs::Options),
    /// Run SQL: typed at a prompt, given with -c, or read from a file.
    Sql(shell::Options),
    /// Show a cluster's nodes, tables and replicas, and whether it can lose any one node.
    Status(status::Options),
    /// Have every replica recompute its digest, and compare them. Exits 0 only if all agree, and
    /// none is missing.
    Verify(verify::Options),
    /// Propose the layouts that would suit a table's queries, and print the statement that sets them.
    Advise(advise::Options),
    /// Move everything off a node, so that it can be stopped for good.
    Drain(drain::Options),
    /// Forget a node that has been drained and stopped.
    Remove(remove::Options),
    /// Carry on after losing two replicas for good. Saved writes may be lost.
    Recover(recover::Options),
    /// Back up every table and user at one snapshot, sending only what the last backup lacks.
    Backup(backup::BackupOptions),
    /// Restore a backup: all of it, or nothing.
    Restore(backup::RestoreOptions),
    /// Load CSV or Parquet files into a table.
    Import(Box<import::Options>),
    /// Write a table or a query's answer to a CSV or Parquet file, at one snapshot.
    Export(export::Options),
    /// Copy tables from a running cluster, which may be of an earlier release, and verify them.
    Migrate(migrate::Options),
    /// Load a cluster with a generated fleet and its dashboards, and check the answers.
    Bench(Box<trefoil_fleet::BenchOptions>),
    /// Show the order, blocks and rows of segments as they are stored.
    Inspect(inspect::Options),
    /// Print the script that completes these commands in a shell.
    Completions {
        /// For bash, add `source <(trefoil completions bash)` to ~/.bashrc
        shell: clap_complete::Shell,
    },
    /// Run queries for the node that started this process.
    #[command(hide = true)]
    Worker,
}

fn main() -> ExitCode {
    allocator::use_huge_pages(false);
    raise_open_files_limit();
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{} {}", style("error:").for_stderr().red().bold(), display::failure(&error));
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(options) => on_all_cores(demo::run(options)),
        Command::Up(options) => on_this_thread(up::run(*options)),
        Command::Init(options) => on_this_thread(init::run(*options)),
        Command::Node(options) => on_this_thread(node::run(*options)),
        Command::Certs(options) => certs::run(options),
        Command::Status(options) => on_this_thread(status::run(options)),
        Command::Verify(options) => on_this_thread(verify::run(options)),
        Command::Advise(options) => on_this_thread(advise::run(options)),
        Command::Drain(options) => on_this_thread(drain::run(options)),
        Command::Remove(options) => on_this_thread(remove::run(options)),
        Command::Sql(options) => on_all_cores(shell::run(options)),
        Command::Recover(options) => on_this_thread(recover::run(options)),
        Command::Backup(options) => on_this_thread(backup::backup(options)),
        Command::Restore(options) => on_this_thread(backup::restore(options)),
        Command::Import(options) => on_all_cores(import::run(*options)),
        Command::Export(options) => on_this_thread(export::run(options)),
        Command::Migrate(options) => on_all_cores(migrate::run(options)),
        Command::Bench(options) => on_all_cores(bench::run(*options)),
        Command::Inspect(options) => inspect::run(options),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "trefoil", &mut script);
            say!("{}", String::from_utf8(script)?.trim_end());
            Ok(())
        }
        Command::Worker => node::work(),
    }
}

fn on_this_thread(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

fn on_all_cores(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(command);
    // After Ctrl-C, rows that are still being generated are not worth waiting for.
    runtime.shutdown_background();
    outcome
}

/// Every connection and segment takes a descriptor, and shells often allow only 1,024.
fn raise_open_files_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    /// The most that macOS grants, although it reports no hard limit.
    const WITHOUT_HARD_LIMIT: u64 = 10_240;

    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = maximum.unwrap_or(WITHOUT_HARD_LIMIT);
    if current.is_some_and(|current| current < wanted) {
        // If this is refused, the old limit may still be enough.
        let _ = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum });
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_flags_of_a_command_clash() {
        super::Cli::command().debug_assert();
    }
}
