//! The panels and studies of a run, for a table whose writes have stopped.
//!
//! Every window has literal edges, since the server's `now()` has moved past the last row, and no
//! query has the checker's columns.

use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use serde_json::Value;

use super::describe;
use crate::clock::Micros;
use crate::data::Fleet;
use crate::options::Panels;
use crate::traffic::mixed::{self, Mixer};
use crate::traffic::varied::{self, Grammar, Panel};
use crate::traffic::{Analysts, Dashboard, Edges, REFRESH, Window, dashboards};

/// One query, and who sends it when.
#[derive(Serialize)]
pub struct Line {
    client: usize,
    round: i64,
    /// Whether the client asked the same one refresh earlier, but for the window's moving on.
    is_refresh: bool,
    #[serde(flatten)]
    asked: Asked,
}

#[derive(Serialize)]
struct Asked {
    kind: &'static str,
    sql: String,
    description: Value,
}

pub struct Queries<'a> {
    fleet: &'a Fleet,
    seed: u64,
    grammar: Option<Grammar>,
    mixer: Option<Mixer>,
    analysts: Analysts<'a>,
    history: Range<Micros>,
}

impl<'a> Queries<'a> {
    pub fn new(fleet: &'a Arc<Fleet>, seed: u64, panels: Panels, history: Range<Micros>) -> Self {
        let grammar =
            (panels != Panels::Fixed).then(|| Grammar::new(fleet.clone(), seed, history.start));
        let mixer = Mixer::of(panels, fleet.clone(), seed, history.end - history.start);
        Self { fleet, seed, grammar, mixer, analysts: Analysts::new(fleet, seed), history }
    }

    /// The last refreshes of every dashboard.
    pub fn panels(&self, panel_rate: f64, refreshes: i64) -> Vec<Line> {
        let dashboards = match &self.grammar {
            Some(grammar) => grammar.dashboards(panel_rate),
            None => dashboards(self.fleet, self.seed, panel_rate),
        };
        let mut lines = vec![];
        for round in 0..refreshes {
            for (client, dashboard) in dashboards.iter().enumerate() {
                let due = self.history.end - (refreshes - round) * REFRESH + dashboard.phase;
                let before = self.page(dashboard, due - REFRESH, due);
                lines.extend(self.page(dashboard, due, due).into_iter().map(|asked| {
                    let is_refresh = before.iter().any(|it| it.sql == asked.sql);
                    Line { client, round, is_refresh, asked }
                }));
            }
        }
        lines
    }

    pub fn study(&self, number: usize) -> Line {
        let (fleet, history) = (self.fleet, || self.history.clone());
        let asked = match self.mixer.as_ref().map_or(Err(number), |it| it.study(number, history()))
        {
            Ok(query) => self.mixed(query, self.history.end),
            Err(usual) => {
                let study = self.analysts.study(usual, history());
                let description = describe::study(fleet, &study);
                Asked { kind: study.kind().name(), sql: study.sql(fleet), description }
            }
        };
        Line { client: number, round: 0, is_refresh: false, asked }
    }

    /// The panels that a dashboard shows at one time, with the windows that they have at another.
    fn page(&self, dashboard: &Dashboard, shown: Micros, due: Micros) -> Vec<Asked> {
        let fleet = self.fleet;
        let mut page = self.grammar.as_ref().map_or(vec![], |it| it.panels_of(dashboard, shown));
        let mixed =
            self.mixer.as_ref().map_or(vec![], |it| it.replace(dashboard.number, &mut page));
        let fixed = dashboard.panels.iter().cloned().map(|(class, mut query)| {
            query.window = query.window.map(|window| Window { edges: Edges::Literal, ..window });
            let description = describe::fixed(fleet, &query, due);
            Asked { kind: class.name(), sql: query.sql(fleet, due), description }
        });
        let varied = page.into_iter().map(|panel| {
            let panel = Panel { window: panel.window.map(literal), is_sampled: false, ..panel };
            let description = describe::varied(fleet, &panel, due);
            Asked { kind: panel.class.name(), sql: panel.sql(fleet, due), description }
        });
        fixed.chain(varied).chain(mixed.into_iter().map(|query| self.mixed(query, due))).collect()
    }

    fn mixed(&self, query: mixed::Query, due: Micros) -> Asked {
        let query = mixed::Query { window: query.window.map(literal), is_sampled: false, ..query };
        let description = describe::mixed(self.fleet, &query, due);
        Asked { kind: query.category.name(), sql: query.sql(self.fleet, due), description }
    }
}

fn literal(mut window: varied::Window) -> varied::Window {
    if let varied::Window::Moving { edges, .. } = &mut window {
        *edges = Edges::Literal;
    }
    window
}
