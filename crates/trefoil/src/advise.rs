//! `trefoil advise`: the row of `trefoil_advise()`, as a recommendation.

use anyhow::{Context, Result};
use console::style;

use crate::client::{self, Client, quoted_text};
use crate::display::{Columns, counted, harmless};

#[derive(clap::Args)]
pub struct Options {
    /// The table
    table: String,

    #[command(flatten)]
    client: client::Options,
}

pub async fn run(Options { table, client: options }: Options) -> Result<()> {
    let client = Client::connect(&options.url).await?;
    let query = format!("SELECT * FROM trefoil_advise({})", quoted_text(&table));
    let row = client.records(&query).await?.pop().context("the cluster gave no advice")?;
    if options.json {
        say!("{row:#}");
        return Ok(());
    }
    if row["present_layouts"].is_string() {
        let mut listing = Columns::new(["", "cost", "with one lost", "size", "layouts"]);
        for which in ["present", "best"] {
            let field = |name: &str| &row[format!("{which}_{name}")];
            let Some(layouts) = field("layouts").as_str() else { continue };
            let figure = |name| format!("{:.2}", field(name).as_f64().unwrap_or_default());
            let figures = ["cost", "cost_with_one_lost", "size"].map(figure);
            listing.row([which.into()].into_iter().chain(figures).chain([harmless(layouts)]));
        }
        let scans = counted(row["scans"].as_u64().unwrap_or_default() as usize, "scan");
        say!("Judged by {scans}, with the present layouts as 1:\n\n{listing}\n");
    }
    say!("{}", row["advice"].as_str().unwrap_or_default());
    if let Some(statement) = row["statement"].as_str() {
        say!("To change them while the table is in use:\n\n{};", style(harmless(statement)).bold());
    }
    Ok(())
}
