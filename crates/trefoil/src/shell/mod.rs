//! `trefoil sql`: a small shell, so that trying Trefoil needs no other client.
//!
//! At a terminal it edits lines and keeps a history, and an error ends only the paste that it is in. From a file,
//! a pipe or `-c` it stops at the first error, and fails.

mod block;
mod input;
mod output;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use console::style;
use futures::future::join;
use futures::{FutureExt, TryStreamExt};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_postgres::SimpleQueryMessage;

use self::block::{Block, Step};
use self::input::{HELP, Pending, Request, has_copy, may_hold_secret, statements};
use self::output::{Format, Listing};
use crate::client::{self, Client};
use crate::display::{self, counted};

#[derive(clap::Args)]
pub struct Options {
    /// Run these statements, and exit
    #[arg(short, long, value_name = "SQL", conflicts_with = "file")]
    command: Vec<String>,

    /// Run the statements in this file, and exit
    #[arg(short, long)]
    file: Option<PathBuf>,

    /// Print CSV instead of tables
    #[arg(long, conflicts_with = "json")]
    csv: bool,

    #[command(flatten)]
    client: client::Options,
}

const OUTPUT_CLOSED: &str =
    "the output was closed, so the statements from here on may not have run";

struct Shell {
    client: Client,
    format: Format,
    shows_times: bool,
    interrupts: Signal,
    /// Whether a reader such as `head` has seen enough. That is no failure unless a statement is left to run.
    is_output_closed: bool,
    /// How many statements of the last request have succeeded. There is none if it was not sent.
    succeeded: Option<usize>,
}

pub async fn run(Options { command, file, csv, client: options }: Options) -> Result<()> {
    let format = match (csv, options.json) {
        (true, _) => Format::Csv,
        (_, true) => Format::Json,
        _ => Format::Table,
    };
    let client = Client::log_in(&crate::client::login_with_settings(&options.url)?).await?;
    let is_interactive = file.is_none() && command.is_empty() && io::stdin().is_terminal();
    // The editor comes first, since it replaces any handler of SIGINT that is there already.
    let editor = is_interactive.then(DefaultEditor::new).transpose()?;
    let interrupts = signal(SignalKind::interrupt())?;
    let mut shell = Shell {
        client,
        format,
        shows_times: false,
        interrupts,
        is_output_closed: false,
        succeeded: None,
    };
    match (editor, file) {
        (Some(editor), _) => shell.converse(editor, &options.url).await,
        (_, Some(path)) => {
            let name = path.display().to_string();
            let file = File::open(&path).with_context(|| format!("cannot read {name}"))?;
            shell.run_script(BufReader::new(file), Some(&name)).await
        }
        _ if !command.is_empty() => shell.run_each(&command).await,
        _ => shell.run_script(BufReader::new(io::stdin()), Some("standard input")).await,
    }
}

impl Shell {
    async fn run_each(&mut self, scripts: &[String]) -> Result<()> {
        for script in scripts {
            self.run_script(script.as_bytes(), None).await?;
        }
        Ok(())
    }

    async fn run_script(&mut self, script: impl BufRead, name: Option<&str>) -> Result<()> {
        let (mut pending, mut first_line) = (Pending::default(), 0);
        // A carriage return at the end of a line may be inside a literal, and so must stay.
        for (line, number) in script.split(b'\n').map(Some).chain([None]).zip(1..) {
            if pending.is_empty() {
                first_line = number;
            }
            let request = match line {
                Some(line) => pending.push(
                    str::from_utf8(&line?)
                        .with_context(|| format!("line {number} is not UTF-8"))?
                        .trim_start_matches(|it| number == 1 && it == '\u{feff}'),
                ),
                None => pending.finish(),
            };
            let Some(request) = request else { continue };
            let outcome = self.serve(request).await.map_err(|error| match name {
                Some(name) => error.context(format!("{name}, line {first_line}")),
                None => error,
            });
            if outcome?.is_break() {
                break;
            }
            first_line = number;
        }
        Ok(())
    }

    async fn converse(&mut self, mut editor: DefaultEditor, url: &str) -> Result<()> {
        let history = std::env::home_dir().map(|home| home.join(".trefoil_history"));
        // There is none at first, and a shell without one is still of use.
        history.iter().for_each(|file| _ = editor.load_history(file));
        say!("Connected. End statements with a semicolon; \\? shows the other commands.");
        self.shows_times = true;

        let (mut pending, mut block) = (Pending::default(), Block::None);
        loop {
            let (is_whole, sign) = (if pending.is_empty() { '=' } else { '-' }, block.sign());
            let paste = match editor.readline(&format!("trefoil{is_whole}{sign}> ")) {
                Err(ReadlineError::Interrupted) => {
                    pending = Pending::default();
                    continue;
                }
                Err(ReadlineError::Eof) => return Ok(()),
                paste => paste?,
            };
            // A paste arrives as one text of many lines.
            let mut requests = VecDeque::new();
            for line in paste.lines() {
                let is_alone = pending.is_empty();
                let Some(request) = pending.push(line) else { continue };
                let typed = match &request {
                    Request::Sql(sql) if !is_alone => sql.trim_end(),
                    _ => line,
                };
                if !may_hold_secret(typed) {
                    editor.add_history_entry(typed)?;
                    history.iter().for_each(|file| _ = editor.append_history(file));
                }
                requests.push_back(request);
            }
            while let Some(request) = requests.pop_front() {
                let (outcome, left_out) = self.serve_within(&mut block, request, url).await;
                let error = match outcome {
                    Ok(ControlFlow::Break(())) => return Ok(()),
                    Ok(ControlFlow::Continue(())) => continue,
                    Err(error) => error,
                };
                let label = style("error:").for_stderr().red().bold();
                eprintln!("{label} {}", display::failure(&error));
                requests.extend(pending.finish());
                if !requests.is_empty() {
                    eprintln!("The rest of the paste was not run.");
                }
                let rest = requests.drain(..).flat_map(|it| steps_of(&it));
                block = block.after_failure(&Vec::from_iter(left_out.into_iter().chain(rest)));
            }
        }
    }

    /// Serves a request, and moves the block past the statements that have had their effect. Also returns the others.
    async fn serve_within(
        &mut self,
        block: &mut Block,
        request: Request,
        url: &str,
    ) -> (Result<ControlFlow<()>>, Vec<Step>) {
        let mut steps = steps_of(&request);
        self.succeeded = None;
        let outcome = match (*block, &request, &steps[..]) {
            (Block::Failed, _, [Step::Commit { .. }, ..]) => {
                // A lost connection has ended its transaction too.
                if let Err(error) = self.client.run("ROLLBACK").await
                    && !self.client.is_closed()
                {
                    return (Err(error), steps);
                }
                *block = Block::None;
                return (
                    Err(anyhow!("the transaction had failed, and has been rolled back")),
                    steps,
                );
            }
            (Block::Failed, _, [Step::Rollback { .. } | Step::RollbackToSavepoint, ..]) => {
                self.serve_or_reconnect(request, url).await
            }
            (Block::Failed, Request::Sql(_), _) => {
                Err(anyhow!("the transaction has failed: end it with ROLLBACK"))
            }
            _ => self.serve_or_reconnect(request, url).await,
        };
        let done = match self.succeeded {
            // A `COMMIT` that was sent ends its block even if it fails.
            Some(count) if steps.get(count..) == Some(&[Step::Commit { chains: false }]) => {
                count + 1
            }
            count => count.unwrap_or(0).min(steps.len()),
        };
        let left_out = steps.split_off(done);
        *block = block.after(&steps);
        (outcome, left_out)
    }

    /// A statement is never sent over a new connection unannounced: its `SET`s would be missing.
    async fn serve_or_reconnect(&mut self, request: Request, url: &str) -> Result<ControlFlow<()>> {
        if matches!(request, Request::Sql(_)) && self.client.is_closed() {
            self.client = Client::log_in(&crate::client::login_with_settings(url)?).await?;
            bail!(
                "the connection was lost. There is a new one, with the default settings: try again"
            );
        }
        self.serve(request).await
    }

    async fn serve(&mut self, request: Request) -> Result<ControlFlow<()>> {
        match request {
            Request::Sql(sql) if has_copy(&sql) => {
                bail!("this shell cannot COPY: use `trefoil import`, `trefoil export` or psql")
            }
            Request::Sql(sql) => self.run_until_interrupted(&sql).await?,
            Request::ToggleExpanded if self.format == Format::Expanded => {
                self.format = Format::Table
            }
            Request::ToggleExpanded => self.format = Format::Expanded,
            Request::ToggleTiming => self.shows_times = !self.shows_times,
            Request::Help => say!("{HELP}"),
            Request::Quit => return Ok(ControlFlow::Break(())),
            Request::Refused(why) => bail!(why),
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The first Ctrl-C asks the node to cancel, and the second stops waiting for it. A script
    /// ends even if Ctrl-C came between two statements, or too late to cancel one.
    async fn run_until_interrupted(&mut self, sql: &str) -> Result<()> {
        ensure!(self.interrupts.recv().now_or_never().is_none(), "interrupted");
        ensure!(!self.is_output_closed, OUTPUT_CLOSED);
        let began = Instant::now();
        let succeeded = self.succeeded.insert(0);
        let mut printing = pin!(print_answers(&self.client, sql, self.format, succeeded));
        self.is_output_closed = tokio::select! {
            outcome = &mut printing => outcome?,
            _ = self.interrupts.recv() => {
                tokio::select! {
                    (outcome, _) = join(printing, self.client.cancel()) => outcome.map(drop)?,
                    _ = self.interrupts.recv() => bail!("interrupted; the statement may still be running"),
                }
                bail!("interrupted, but the statement had finished");
            }
        };
        if self.shows_times {
            eprintln!("{}", style(display::duration(began.elapsed())).for_stderr().dim());
        }
        Ok(())
    }
}

fn steps_of(request: &Request) -> Vec<Step> {
    if let Request::Sql(sql) = request { Step::all_of(sql) } else { Vec::new() }
}

/// Returns whether the output was closed while the last statement was being answered.
async fn print_answers(
    client: &Client,
    sql: &str,
    format: Format,
    printed: &mut usize,
) -> Result<bool> {
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match print_each(client, sql, format, printed).await {
        Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => {
            ensure!(statements(sql).is_some_and(|all| *printed + 1 >= all.len()), OUTPUT_CLOSED);
            Ok(true)
        }
        outcome => outcome.map(|()| false),
    }
}

async fn print_each(client: &Client, sql: &str, format: Format, printed: &mut usize) -> Result<()> {
    let (mut out, mut listing) = (BufWriter::new(io::stdout()), None);
    let mut messages = pin!(client.stream(sql).await?);
    while let Some(message) = messages.try_next().await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                let names = columns.iter().map(|column| column.name().into()).collect();
                listing = Some(Listing::begin(format, names, &mut out)?);
            }
            SimpleQueryMessage::Row(row) => {
                let cells = Vec::from_iter((0..row.len()).map(|column| row.get(column)));
                listing.as_mut().context("a row has no columns")?.row(&cells, &mut out)?;
            }
            SimpleQueryMessage::CommandComplete(rows) => {
                match listing.take() {
                    Some(listing) => listing.end(&mut out)?,
                    None if !format.is_for_people() => {}
                    None if rows == 0 => writeln!(out, "ok")?,
                    None => writeln!(out, "ok: {}", counted(rows as usize, "row"))?,
                }
                *printed += 1;
            }
            _ => {}
        }
    }
    Ok(out.flush()?)
}
