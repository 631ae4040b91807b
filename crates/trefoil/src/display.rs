//! Text for people: aligned columns, and quantities in readable units.

use std::fmt;
use std::time::Duration;

use console::{Alignment, measure_text_width, pad_str, style};

/// Like `println!`, but a reader that has gone away, such as `head`, is no reason to panic.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stdout(), $($text)*);
    }};
}

/// What `up`, `status` and a node's log say about a cluster of fewer than three nodes.
pub fn redundancy_warning(nodes: usize) -> Option<&'static str> {
    match nodes {
        1 => Some("one node alone has no redundancy: it keeps one copy, in one layout"),
        2 => Some("two nodes have no redundancy for writes: losing either one stops them"),
        _ => None,
    }
}

/// Prints something that the reader should not miss.
pub fn warn(text: impl fmt::Display) {
    say!("{} {text}", style("warning:").yellow().bold());
}

/// An error with its causes, and what to do about it if the engine has said.
pub fn failure(error: &anyhow::Error) -> String {
    let engine_error = error.downcast_ref::<trefoil_model::Error>();
    match engine_error.and_then(|error| error.hint.as_ref()) {
        Some(hint) => harmless(&format!("{error:#}. {hint}")),
        None => harmless(&format!("{error:#}")),
    }
}

/// A message that may quote stored text, which must not be able to send commands to the terminal.
pub fn harmless(message: &str) -> String {
    let is_command = |it: char| it.is_control() && it != '\n' && it != '\t';
    let safe =
        |it: char| if is_command(it) { it.escape_default().collect() } else { String::from(it) };
    message.chars().map(safe).collect()
}

/// Rows under a heading, indented. Columns of quantities are aligned to the right.
pub struct Columns {
    heading: Vec<String>,
    rows: Vec<Vec<String>>,
}

impl Columns {
    /// No rows yet.
    pub fn new(heading: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { heading: heading.into_iter().map(Into::into).collect(), rows: Vec::new() }
    }

    /// Adds a row with one cell for each column.
    pub fn row(&mut self, cells: impl IntoIterator<Item = String>) {
        let cells: Vec<_> = cells.into_iter().collect();
        assert_eq!(cells.len(), self.heading.len());
        self.rows.push(cells);
    }

    fn shape(&self, column: usize) -> (usize, Alignment) {
        let cells = || self.rows.iter().map(|row| &row[column]);
        let width = cells().chain([&self.heading[column]]).map(|cell| measure_text_width(cell));
        let quantities = cells().filter(|cell| !cell.is_empty()).all(|cell| is_quantity(cell));
        (width.max().unwrap_or(0), if quantities { Alignment::Right } else { Alignment::Left })
    }
}

fn is_quantity(cell: &str) -> bool {
    let plain = console::strip_ansi_codes(cell);
    plain.split(' ').next().is_some_and(|number| number.replace(',', "").parse::<f64>().is_ok())
}

impl fmt::Display for Columns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shapes: Vec<_> = (0..self.heading.len()).map(|column| self.shape(column)).collect();
        let line = |cells: &[String]| {
            let padded = cells.iter().zip(&shapes);
            let padded = padded.map(|(cell, &(width, side))| pad_str(cell, width, side, None));
            format!("  {}", padded.collect::<Vec<_>>().join("  ").trim_end())
        };
        write!(f, "{}", style(line(&self.heading)).dim())?;
        self.rows.iter().try_for_each(|row| write!(f, "\n{}", line(row)))
    }
}

/// A bar for so many bytes, which is drawn only on a terminal.
pub fn progress_bar(bytes: u64) -> indicatif::ProgressBar {
    let template = "{wide_bar} {bytes} of {total_bytes}, {elapsed} so far, {eta} to go";
    let style = indicatif::ProgressStyle::with_template(template).expect("the template is valid");
    let bar = indicatif::ProgressBar::new(bytes).with_style(style);
    bar.enable_steady_tick(Duration::from_millis(250));
    bar
}

/// `1,234,567`.
pub fn count(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

/// `1 node`, `3 nodes`.
pub fn counted(number: usize, noun: &str) -> String {
    format!("{} {noun}{}", count(number as u64), if number == 1 { "" } else { "s" })
}

/// `1.50 MiB`.
pub fn bytes(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// A duration in the one unit that suits it.
pub fn duration(duration: Duration) -> String {
    match duration.as_secs_f64() {
        seconds if seconds < 1.0 => format!("{:.1} ms", seconds * 1e3),
        seconds if seconds < 120.0 => format!("{seconds:.1} s"),
        seconds if seconds < 7200.0 => format!("{:.0} min", seconds / 60.0),
        seconds if seconds < 172_800.0 => format!("{:.1} h", seconds / 3600.0),
        seconds => format!("{:.1} days", seconds / 86_400.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_align_right_and_words_left() {
        let mut columns = Columns::new(["layout", "size"]);
        columns.row(["by_time".into(), bytes(3 << 20)]);
        columns.row(["by_sensor".into(), count(1234)]);
        assert_eq!(
            console::strip_ansi_codes(&columns.to_string()),
            "  layout         size\n  by_time    3.00 MiB\n  by_sensor     1,234"
        );
    }
}
