//! Development tasks, run as `cargo xtask TASK`.
//!
//! `test` runs the Rust tests and then the tests in `tests/`, which drive real processes from
//! Python. Whatever those need is installed under `target/`, and nothing anywhere else. It ends
//! with short runs of `faults`, the fault test in `crates/faults`, and of panels under faults.
//!
//! `peers` is a benchmark and no test. It has packages of its own, since ClickHouse is large.

mod debian;
mod lint;
mod old_releases;
mod package;

use std::env;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

const USAGE: &str = "\
usage: cargo xtask test             run every test
       cargo xtask test ARGS...     run only tests/, with these arguments for pytest (-k verify)
       cargo xtask unit CRATE ARGS...
                                    run one crate's unit tests, with these arguments for cargo test
       cargo xtask install          only install what the tests need, under target/
       cargo xtask lint             lint Python, JavaScript and deploy/kubernetes, and check the links in Markdown
       cargo xtask faults ARGS...   run the fault test (--help lists its arguments)
       cargo xtask fuzz [SECONDS] [SEED]
                                    fuzz each parser for a minute, or that long, from a new seed
       cargo xtask stalls [ROUNDS]  measure the stalls after losing a leader, on 3 and 6 nodes
       cargo xtask differential --queries 100000
                                    try random queries with new seeds (--help lists the rest)
       cargo xtask hostile ARGS...  try SQL that is made to harm a node, with new seeds (--help)
       cargo xtask regress CHECKOUT compare answers on PostgreSQL's regression files (--help)
       cargo xtask scale --nodes N  measure N nodes on this host, and kill many of them (--help)
       cargo xtask old-releases     build the releases of formats 3 and 10, and migrate from each
       cargo xtask package          pack a release build and its documents, under target/
       cargo xtask peers ARGS...    measure Trefoil beside ClickHouse and DuckDB (--help)

TREFOIL_BIN names a server for any of these to run, instead of building one.";

/// Optimised, with assertions. See the workspace's `Cargo.toml`.
const PROFILE: &str = "checked";

/// A folder under `target/`, and the list of the Python packages that it holds.
const TEST_PACKAGES: (&str, &str) = ("venv", "tests/requirements.txt");
const PEERS_PACKAGES: (&str, &str) = ("peers-venv", "tests/peers/requirements.txt");

/// Rounds of the faults that the default run leaves out. They run beside it.
const OTHER_FAULT_RUNS: &[&str] = &[
    "--seed 2 --duration 1s \
    --faults wipe,roll-back,corrupt-segment,corrupt-manifest,corrupt-log,lose-replies",
    "--seed 3 --duration 1s --faults jump-clocks,restart-with-wrong-clocks",
    "--seed 5 --duration 1s \
     --faults replace-disks,misplace-disk,restart-container,restore-stopped",
    "--seed 6 --duration 1s --changes --faults kill,isolate,wipe,lose-replies",
    "--seed 10 --duration 40s --derived --faults kill,kill-all,pause,isolate,wipe,lose-replies",
    "--seed 9 --duration 1s --layouts --faults kill,kill-all,isolate,wipe",
    "--seed 7 --duration 1s --faults resume",
    "--seed 8 --duration 1s --nodes 6 --faults lose-zone",
    "--seed 4 --duration 1s --nodes 4 --faults restore,recover,readdress",
    "--seed 12 --duration 1s \
     --faults silent-names,slow-names,blocked-output,slow-reads,dead-connections",
];

/// The faults before and after an upgrade by a full stop.
const UPGRADE_RUN: &str = "--seed 11 --duration 1s --derived --changes --faults kill,isolate";
/// The faults at each stage of a rolling upgrade.
const ROLLING_UPGRADE_RUN: &str =
    "--seed 13 --duration 1s --derived --changes --faults kill,isolate,pause";

const NEEDS_PYTHON: &str = "the tests need Python 3.11 or later as `python3`, with its venv module \
                            (on Debian or Ubuntu: apt install python3-venv)";

fn main() -> ExitCode {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let outcome = match arguments.split_first() {
        Some((task, [])) if task == "test" => test_everything(),
        Some((task, rest)) if task == "test" => pytest(rest),
        Some((task, [name, rest @ ..])) if task == "unit" => unit_tests(name, rest),
        Some((task, [])) if task == "install" => install().map(drop),
        Some((task, [])) if task == "lint" => lint::lint(),
        Some((task, [])) if task == "old-releases" => old_releases::migrate_from_each(),
        Some((task, [])) if task == "package" => package::package(),
        Some((task, rest)) if task == "faults" => faults(rest),
        Some((task, rest)) if task == "fuzz" => fuzz(rest),
        Some((task, rest)) if task == "stalls" => stalls(rest.first().map_or("5", |n| n)),
        Some((task, rest))
            if ["differential", "hostile", "regress", "scale"].contains(&task.as_str()) =>
        {
            python_module(task, rest)
        }
        Some((task, rest)) if task == "peers" => peers(rest),
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    };
    outcome
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

/// The parts that have limits on memory or time, which another's load could break, run by themselves.
/// One that fails does not hide the rest.
fn test_everything() -> Result<()> {
    // First, so that a missing Python is found before a long build and not after it.
    install()?;
    let (built, line) = timed("the build", build);
    built?;

    let (outcomes, lines): (Vec<_>, Vec<_>) = [
        timed("the Rust tests, and those of real processes", most_tests),
        timed("the tests of peak memory", || {
            pytest(&["-m", "peak_memory", "--maxprocesses=8"].map(String::from))
        }),
        timed("the fault runs", short_fault_runs),
    ]
    .into_iter()
    .unzip();
    eprintln!("\n{line}\n{}", lines.join("\n"));
    let errors = outcomes.into_iter().filter_map(Result::err);
    let errors = Vec::from_iter(errors.map(|error| format!("{error:#}")));
    ensure!(errors.is_empty(), errors.join("\n"));
    Ok(())
}

fn most_tests() -> Result<()> {
    let (mut rust, mut processes) = (cargo("test"), python_in_tests("pytest")?);
    rust.args(["--workspace", "--no-fail-fast"]);
    processes.args(["-m", "not peak_memory"]);
    eprintln!("The tests take some minutes. Their output follows when they have ended.");
    run_side_by_side(vec![rust, processes])
}

/// Installs all that the tests need, and returns their Python.
fn install() -> Result<PathBuf> {
    debian::unpack_packages()?;
    install_python_packages(TEST_PACKAGES)
}

/// Does some work, and returns its outcome with a line that sums it up.
fn timed(name: &str, work: impl FnOnce() -> Result<()>) -> (Result<()>, String) {
    let start = Instant::now();
    let outcome = work();
    let verdict = if outcome.is_ok() { "ok" } else { "FAILED" };
    (outcome, format!("{verdict:<6} {:>5} s  {name}", start.elapsed().as_secs()))
}

/// Naming the program too, which has no library to test, resolves the workspace's features. A crate
/// alone would resolve others, and have Arrow compiled again.
fn unit_tests(name: &str, arguments: &[String]) -> Result<()> {
    let package = format!("trefoil-{name}");
    run(cargo("test").args(["-p", &package, "-p", "trefoil", "--lib"]).args(arguments))
}

fn pytest(arguments: &[String]) -> Result<()> {
    python_module("pytest", arguments)
}

fn python_module(name: &str, arguments: &[String]) -> Result<()> {
    run(python_in_tests(name)?.args(arguments))
}

/// A command that runs a module of `tests/` against the server.
fn python_in_tests(module: &str) -> Result<Command> {
    let mut command = Command::new(install()?);
    command.args(["-m", module]).current_dir(root().join("tests")).env("TREFOIL_BIN", server()?);
    if module == "pytest" {
        command.env("TREFOIL_FORMAT_18_BIN", old_releases::previous()?);
        command.env("TREFOIL_FORMAT_17_BIN", old_releases::of_format_17()?);
        command.env("TREFOIL_FORMAT_15_BIN", old_releases::of_format_15()?);
    }
    Ok(command)
}

fn peers(arguments: &[String]) -> Result<()> {
    let python = install_python_packages(PEERS_PACKAGES)?;
    run(cargo_in("release", "build").args(["--workspace", "--bins"]))?;
    let built = target().join("release");
    run(Command::new(python)
        .args(["-m", "peers"])
        .args(arguments)
        .env("PYTHONPATH", root().join("tests"))
        .env("TREFOIL_BIN", env::var_os("TREFOIL_BIN").unwrap_or(built.join("trefoil").into()))
        .env("TREFOIL_TAPE", built.join("trefoil-tape")))
}

/// A fault run mostly waits, so more clusters beside the first cost no time.
fn short_fault_runs() -> Result<()> {
    let words = |line: &str| Vec::from_iter(line.split_whitespace().map(String::from));
    let mut runs = vec![fault_test(&[])];
    runs.extend(OTHER_FAULT_RUNS.iter().map(|line| fault_test(&words(line))));
    let mut upgrade = fault_test(&words(UPGRADE_RUN))?;
    upgrade.arg("--upgrade-from").arg(old_releases::of_format_17()?);
    let mut rolling = fault_test(&words(ROLLING_UPGRADE_RUN))?;
    rolling.arg("--roll-from").arg(old_releases::previous()?);
    runs.extend([Ok(upgrade), Ok(rolling), panels_under_faults()]);
    run_side_by_side(runs.into_iter().collect::<Result<_>>()?)
}

/// Its error repeats how each command that failed ended, since only the end of a log may be kept.
fn run_side_by_side(commands: Vec<Command>) -> Result<()> {
    thread::scope(|scope| {
        let start =
            |mut command: Command| scope.spawn(move || (describe(&command), command.output()));
        let running = Vec::from_iter(commands.into_iter().map(start));
        let mut failures = Vec::new();
        for command in running {
            let (line, output) = command.join().expect("it only waits");
            let output = output.with_context(|| format!("cannot run `{line}`"))?;
            let [progress, report] =
                [&output.stderr, &output.stdout].map(|it| String::from_utf8_lossy(it));
            eprint!("\n$ {line}\n{progress}");
            print!("{report}");
            if !output.status.success() {
                let (progress, report) = (last_lines(&progress, 6), last_lines(&report, 12));
                failures
                    .push(format!("`{line}` failed ({}):\n{progress}\n{report}", output.status));
            }
        }
        ensure!(failures.is_empty(), failures.join("\n"));
        Ok(())
    })
}

/// The last lines that are not empty, each cut to a length that can be read.
fn last_lines(text: &str, count: usize) -> String {
    let lines = text.lines().filter(|line| !line.trim().is_empty());
    let lines = Vec::from_iter(lines.map(|line| format!("    {line:.400}")));
    lines[lines.len().saturating_sub(count)..].join("\n")
}

/// A minute in which summaries, tiles and cached plans meet faults. Its record stays until the next.
fn panels_under_faults() -> Result<Command> {
    let dir = target().join("faults/panels");
    if dir.exists() {
        fs::remove_dir_all(&dir)?;
    }
    let mut command = python_in_tests("under_faults.panels")?;
    command.args(["--seconds", "60", "--dir"]).arg(dir);
    Ok(command)
}

fn faults(arguments: &[String]) -> Result<()> {
    run(&mut fault_test(arguments)?)
}

fn fault_test(arguments: &[String]) -> Result<Command> {
    let mut command = Command::new(target().join(PROFILE).join("trefoil-faults"));
    if !arguments.iter().any(|given| given.starts_with("--url") || given.starts_with("--check")) {
        debian::unpack_packages()?;
    }
    let starts_no_server = ["--url", "--check", "--binary", "--help", "-h"];
    let is_given = |flag| arguments.iter().any(|given| given.starts_with(flag));
    if env::var_os("TREFOIL_BIN").is_some() || starts_no_server.into_iter().any(is_given) {
        // By itself it resolves other features, so this is only quicker if no server is built.
        run(cargo("build").args(["--package", "trefoil-faults"]))?;
    } else {
        command.env("TREFOIL_BIN", server()?);
    }
    command.args(arguments);
    Ok(command)
}

/// Runs the same targets as `test` does, for longer: those in Rust, and then those of a running node.
fn fuzz(arguments: &[String]) -> Result<()> {
    let seconds = arguments.first().map_or("60", |it| it);
    let seed = arguments.get(1).cloned().unwrap_or_else(|| std::process::id().to_string());
    let settings = [("TREFOIL_FUZZ_SECONDS", seconds), ("TREFOIL_FUZZ_SEED", &seed)];
    let filter = ["--workspace", "--no-fail-fast", "--tests", "fuzz_", "--", "--nocapture"];
    let parsers = run(cargo("test").args(filter).envs(settings));
    parsers
        .and(run(python_in_tests("pytest")?.args(["-rP", "clients/test_fuzz.py"]).envs(settings)))
}

fn stalls(rounds: &str) -> Result<()> {
    let on = |nodes| faults(&["--stalls", rounds, "--nodes", nodes].map(String::from));
    on("3").and_then(|()| on("6"))
}

/// The server that was given, or else one that is built now.
fn server() -> Result<PathBuf> {
    if let Some(given) = env::var_os("TREFOIL_BIN") {
        return Ok(std::path::absolute(given)?);
    }
    build()?;
    Ok(target().join(PROFILE).join("trefoil"))
}

/// Naming every target resolves the same features as `cargo test` does. Without that, one
/// dev-dependency could have DataFusion compiled a second time.
fn build() -> Result<()> {
    run(cargo("build").args(["--workspace", "--all-targets"]))
}

/// Makes sure that a folder holds exactly its list of packages, and returns its Python.
fn install_python_packages((folder, list): (&str, &str)) -> Result<PathBuf> {
    let venv = target().join(folder);
    let python = venv.join("bin/python");
    let (wanted, installed) = (root().join(list), venv.join("installed.txt"));
    if python.exists() && fs::read(&installed).ok() == Some(fs::read(&wanted)?) {
        return Ok(python);
    }

    let recent_enough = "import sys; sys.exit(sys.version_info < (3, 11))";
    let found = Command::new("python3").args(["-c", recent_enough]).status();
    ensure!(found.is_ok_and(|status| status.success()), NEEDS_PYTHON);
    run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&venv))
        .context(NEEDS_PYTHON)?;
    run(Command::new(&python)
        .args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--requirement"])
        .arg(&wanted))?;
    fs::copy(wanted, installed)?;
    Ok(python)
}

fn cargo(verb: &str) -> Command {
    cargo_in(PROFILE, verb)
}

fn cargo_in(profile: &str, verb: &str) -> Command {
    let mut command = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.args([verb, "--profile", profile]).current_dir(root());
    command.env("CARGO_TARGET_DIR", target());
    // `cargo run` describes this package in the environment. Some build scripts watch those
    // variables, and would run again after every build that did not come through here.
    for (name, _) in env::vars_os() {
        if name
            .to_str()
            .is_some_and(|n| n.starts_with("CARGO_PKG_") || n.starts_with("CARGO_MANIFEST_"))
        {
            command.env_remove(name);
        }
    }
    command
}

fn describe(command: &Command) -> String {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ")
}

fn run(command: &mut Command) -> Result<()> {
    let line = describe(command);
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    Ok(())
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a folder of the workspace")
}

fn target() -> PathBuf {
    root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_of_runs_side_by_side_says_how_each_that_failed_ended() {
        let shell = |script: &str| {
            let mut command = Command::new("sh");
            command.args(["-c", script]);
            command
        };
        let scripts = ["seq 100 200; exit 1", "seq 300 400", "seq 500 600 >&2; exit 1"];
        let error = run_side_by_side(scripts.map(shell).into()).unwrap_err().to_string();
        let shown = ["150", "199", "399", "599"].map(|line| error.contains(line));
        assert_eq!(shown, [false, true, false, true], "{error}");
    }
}
