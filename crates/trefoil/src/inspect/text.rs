//! What was found, as a person reads it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use console::style;
use trefoil_store::BlockDescription;

use super::{ChangesFile, SavedFile};
use crate::display::{Columns, bytes, count, counted};

/// One line for each order that was found.
pub fn summary(files: &[SavedFile]) -> Columns {
    let mut orders = BTreeMap::<_, Vec<_>>::new();
    for SavedFile { table, order, file, .. } in files {
        orders.entry((table, &file.layout, order)).or_default().push(file);
    }
    let mut listing = Columns::new(["table", "layout", "order", "files", "rows", "size"]);
    for ((table, layout, order), files) in orders {
        listing.row([
            table.clone(),
            if layout.is_empty() { "in packs".into() } else { layout.clone() },
            order.join(", "),
            count(files.len() as u64),
            count(files.iter().map(|file| file.rows).sum()),
            bytes(files.iter().map(|file| file.bytes).sum()),
        ]);
    }
    listing
}

fn fact(name: &str, text: String) {
    say!("  {}  {text}", style(format!("{name:5}")).dim());
}

pub fn show_changes(file: &ChangesFile) {
    say!("{}", style(file.path.display()).bold());
    fact("table", format!("{} (partition {})", file.table, file.partition));
    fact("size", counted(file.all_changes, "change"));
    let lines = Vec::from_iter(file.changes.iter().map(|change| format!("  {change}")));
    part(lines.join("\n"), lines.len(), file.all_changes, "change");
    say!();
}

pub fn show_saved(saved: &SavedFile, max_blocks: usize) {
    let file = &saved.file;
    say!("{}", style(file.path.display()).bold());
    fact("table", saved.table.clone());
    if !saved.order.is_empty() {
        fact("order", format!("{} ({})", style(&file.layout).cyan(), saved.order.join(", ")));
        fact("grain", format!("{:?}", Duration::from_micros(file.grain as u64)));
    }
    fact("time", format!("{} to {}", time(file.time.first), time(file.time.last)));
    let (series, blocks) = (count(file.series), counted(file.blocks.len(), "block"));
    fact("size", format!("{}, {series} series, {blocks}", weight(file.rows, file.bytes)));
    if file.paged_rows > 0 {
        fact("pages", format!("{} of the rows", count(file.paged_rows)));
    }

    let blocks = &file.blocks[..max_blocks.min(file.blocks.len())];
    part(block_listing(blocks), blocks.len(), file.blocks.len(), "block");
    part(row_listing(saved), file.stored_rows.len(), file.rows as usize, "row");
    say!();
}

/// Prints the start of a list, and how much of it is left out.
fn part(listing: impl Display, shown: usize, all: usize, noun: &str) {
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

fn row_listing(saved: &SavedFile) -> Columns {
    let mut listing = Columns::new(saved.columns.iter().map(String::as_str).chain([""]));
    for row in &saved.file.stored_rows {
        let cells = row.cells.iter().map(|cell| cell.clone().unwrap_or_default());
        let fate = row.replaced_at.map(|stamp| format!("replaced or deleted at stamp {stamp}"));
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
