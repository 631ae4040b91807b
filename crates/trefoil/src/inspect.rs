//! `trefoil inspect`: segments as they lie on disk. It needs no running node, and disturbs none.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use arrow::util::display::array_value_to_string;
use console::style;
use serde_json::json;
use trefoil_model::{LogIndex, Rows};
use trefoil_node::GivenUp;
use trefoil_store::{BlockDescription, SegmentDescription};

use crate::display::{Columns, bytes, count, counted};

#[derive(clap::Args)]
pub struct Options {
    /// A segment file, any folder above segments, or a .tail file from a node's set-aside folder
    path: PathBuf,

    /// How many of each segment's rows to show, in stored order
    #[arg(long, value_name = "N", default_value_t = 8)]
    rows: usize,

    /// How many of each segment's blocks to list. JSON has them all.
    #[arg(long, value_name = "N", default_value_t = 4)]
    blocks: usize,

    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

pub fn run(options: Options) -> Result<()> {
    let failed = || format!("cannot inspect {}", options.path.display());
    if let Some(entries) = trefoil_node::read_tail(&options.path).with_context(failed)? {
        return show_tail(entries, options.json);
    }
    let segments = trefoil_store::inspect(&options.path, options.rows).with_context(failed)?;
    if options.json {
        say!("{}", serde_json::to_string_pretty(&segments)?);
        return Ok(());
    }
    segments.iter().for_each(|segment| show(segment, options.blocks));
    match segments.len() {
        0 => say!(
            "No segments in {}. New rows wait in the log; the SQL statement CHECKPOINT flushes them.",
            options.path.display()
        ),
        1 => {}
        _ => say!("{}\n{}", style("All together").bold(), summary(&segments)),
    }
    Ok(())
}

/// One line for each row, and for each entry of another kind.
fn show_tail(entries: Vec<(LogIndex, GivenUp)>, as_json: bool) -> Result<()> {
    for (LogIndex(entry), given_up) in entries {
        let show = |kind: &str, what: serde_json::Value| match as_json {
            true => say!("{}", json!({ "entry": entry, kind: what })),
            false => say!("{}  {what}", style(format!("entry {entry}")).dim()),
        };
        match given_up {
            GivenUp::Other(change) => show("change", change.into()),
            GivenUp::Rows(parts) => {
                for part in parts.iter() {
                    let rows = part.decode()?;
                    (0..rows.len()).for_each(|row| show("row", cells(&rows, row).into()));
                }
            }
        }
    }
    Ok(())
}

/// A row's time, tags and values.
fn cells(rows: &Rows, row: usize) -> Vec<Option<String>> {
    let (keys, burst) = (&rows.keys, rows.keys.burst_of(row));
    let time = arrow::temporal_conversions::timestamp_us_to_datetime(keys.times[burst]);
    let tags = (0..keys.tags.len()).map(|tag| Some(keys.tag(tag, (burst, row)).to_string()));
    let values = rows
        .values
        .iter()
        .map(|it| array_value_to_string(it, row).ok().filter(|_| it.is_valid(row)));
    [time.map(|it| it.format("%FT%T%.6fZ").to_string())]
        .into_iter()
        .chain(tags)
        .chain(values)
        .collect()
}

/// One line for each order that was found.
fn summary(segments: &[SegmentDescription]) -> Columns {
    let mut orders = BTreeMap::<_, Vec<_>>::new();
    for segment in segments {
        orders.entry((&segment.table, &segment.layout, &segment.order)).or_default().push(segment);
    }
    let mut listing = Columns::new(["table", "layout", "order", "segments", "rows", "size"]);
    for ((table, layout, order), segments) in orders {
        listing.row([
            table.clone(),
            layout.clone(),
            order.join(", "),
            count(segments.len() as u64),
            count(segments.iter().map(|segment| segment.rows).sum()),
            bytes(segments.iter().map(|segment| segment.bytes).sum()),
        ]);
    }
    listing
}

fn show(segment: &SegmentDescription, max_blocks: usize) {
    let fact = |name: &str, text: String| say!("  {}  {text}", style(format!("{name:5}")).dim());
    say!("{}", style(segment.path.display()).bold());
    fact("table", segment.table.clone());
    fact("order", format!("{} ({})", style(&segment.layout).cyan(), segment.order.join(", ")));
    fact("grain", format!("{:?}", Duration::from_micros(segment.grain as u64)));
    fact("time", format!("{} to {}", time(segment.time.first), time(segment.time.last)));
    let (series, blocks) = (count(segment.series), counted(segment.blocks.len(), "block"));
    fact("size", format!("{}, {series} series, {blocks}", weight(segment.rows, segment.bytes)));
    if segment.paged_rows > 0 {
        fact("pages", format!("{} of the rows", count(segment.paged_rows)));
    }

    let blocks = &segment.blocks[..max_blocks.min(segment.blocks.len())];
    part(block_listing(blocks), blocks.len(), segment.blocks.len(), "block");
    part(row_listing(segment), segment.stored_rows.len(), segment.rows as usize, "row");
    say!();
}

/// Prints the start of a list, and how much of it is left out.
fn part(listing: Columns, shown: usize, all: usize, noun: &str) {
    if shown > 0 {
        say!("\n{listing}");
    }
    if shown > 0 && shown < all {
        say!("  {}", style(format!("… {}", counted(all - shown, &format!("more {noun}")))).dim());
    }
}

fn block_listing(blocks: &[BlockDescription]) -> Columns {
    let mut listing = Columns::new(["block", "rows", "size", "first key", "last key"]);
    for (number, block) in blocks.iter().enumerate() {
        let (first, last) = (block.first_key.join(" "), block.last_key.join(" "));
        listing.row([number.to_string(), count(block.rows), bytes(block.bytes), first, last]);
    }
    listing
}

fn row_listing(segment: &SegmentDescription) -> Columns {
    let mut listing = Columns::new(segment.columns.iter().map(String::as_str).chain([""]));
    for row in &segment.stored_rows {
        let cells = row.cells.iter().map(|cell| cell.clone().unwrap_or_default());
        let fate = row.replaced_at.map(|stamp| format!("replaced at stamp {stamp}"));
        listing.row(cells.chain([fate.unwrap_or_default()]));
    }
    listing
}

fn weight(rows: u64, size: u64) -> String {
    let each = size as f64 / rows.max(1) as f64;
    format!("{} in {} ({each:.2} bytes a row)", counted(rows as usize, "row"), bytes(size))
}

fn time(micros: i64) -> String {
    let time = chrono::DateTime::from_timestamp_micros(micros);
    time.map_or_else(|| micros.to_string(), |time| time.to_string())
}
