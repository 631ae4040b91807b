//! Who is watching: the viewers of the grammar's pages, in each of the benchmark's mixes.
//!
//! Nothing here draws a panel. A mix only chooses among the pages and panels that the
//! [grammar](super::grammar) draws anyway.

use std::collections::BTreeMap;

use super::grammar::{BROWSING_ONE_IN, Grammar};
use super::{Panel, Tag};
use crate::clock::Micros;
use crate::traffic::dashboards::PANELS;
use crate::traffic::{Class, Dashboard, Layout, Mix, REFRESH};

/// A newly opened page has five panels and two drop-downs.
const OPENING_QUERIES: f64 = 7.0;
/// The next shift's pages are so many further on.
const NEXT_SHIFT: usize = 1_000_000 * BROWSING_ONE_IN;

/// Where a dashboard's varied panels come from.
#[derive(Clone, Default)]
pub enum Source {
    /// The grammar's page for the dashboard's number.
    #[default]
    Own,
    /// A page that nobody has seen, at every refresh.
    New,
    /// Its own page until this time, and then another.
    TurningAt(Micros),
    /// Always these, which were picked from many pages.
    Picked(Vec<Panel>),
}

impl Grammar {
    /// Enough dashboards to ask about this many panels a second, in the order of their phases.
    pub fn audience(&self, mix: Mix, panel_rate: f64) -> Vec<Dashboard> {
        match mix {
            Mix::Usual => self.dashboards(panel_rate),
            Mix::Opening => {
                let usual = self.dashboards(panel_rate / 2.0).len();
                let more = panel_rate / 2.0 * PANELS as f64 / OPENING_QUERIES;
                let mut all = self.dashboards(panel_rate / 2.0 + more);
                all.iter_mut()
                    .filter(|it| it.number >= usual)
                    .for_each(|it| it.source = Source::New);
                all
            }
            Mix::HotSite => self.with_hot_site(panel_rate),
            Mix::Even | Mix::Favouring(_) => self.picked(mix, panel_rate),
        }
    }

    /// What a dashboard asks in the refresh that is due then.
    pub fn panels_of(&self, dashboard: &Dashboard, due: Micros) -> Vec<Panel> {
        match &dashboard.source {
            Source::TurningAt(time) if due >= *time => {
                self.page(NEXT_SHIFT + dashboard.number, due)
            }
            Source::Own | Source::TurningAt(_) => self.page(dashboard.number, due),
            Source::Picked(panels) => panels.clone(),
            // Browsing viewers open a page and zoom in by turns, so of two neighbours one is opening.
            Source::New => {
                let browser = 2 * dashboard.number + (due / REFRESH % 2) as usize;
                self.page(browser * BROWSING_ONE_IN + BROWSING_ONE_IN - 1, due)
            }
        }
    }

    /// The pages that nobody browses.
    fn lasting_pages(&self) -> impl Iterator<Item = Vec<Panel>> {
        let numbers = (0..).filter(|number| number % BROWSING_ONE_IN != BROWSING_ONE_IN - 1);
        numbers.map(|number| self.page(number, 0))
    }

    fn with_hot_site(&self, panel_rate: f64) -> Vec<Dashboard> {
        let site = |page: &Vec<Panel>| {
            Some(page[0].selections.iter().find(|it| it.tag == Tag::Site)?.members[0])
        };
        let sites = Vec::from_iter(self.lasting_pages().filter_map(|page| site(&page)).take(500));
        let hot =
            sites.iter().copied().max_by_key(|one| sites.iter().filter(|&it| it == one).count());
        let mut dashboards = self.dashboards(panel_rate);
        let pages = self.lasting_pages().filter(|page| site(page) == hot);
        for (dashboard, page) in dashboards.iter_mut().step_by(2).zip(pages) {
            dashboard.source = Source::Picked(page);
        }
        dashboards
    }

    /// Dashboards whose panels favour the layouts in the mix's shares, and that nobody browses.
    fn picked(&self, mix: Mix, panel_rate: f64) -> Vec<Dashboard> {
        let favouring = |layout| {
            let panels = self.lasting_pages().flatten();
            (layout, (0.0, panels.filter(move |panel| panel.favours() == layout)))
        };
        let mut supplies = BTreeMap::from(Layout::ALL.map(favouring));
        let mut next = || {
            supplies.iter_mut().for_each(|(&layout, (owed, _))| *owed += mix.share(layout));
            let (owed, supply) = supplies.values_mut().max_by(|a, b| f64::total_cmp(&a.0, &b.0))?;
            *owed -= 1.0;
            supply.next()
        };
        let mut dashboards = self.dashboards(panel_rate);
        dashboards.sort_by_key(|dashboard| dashboard.number);
        for dashboard in &mut dashboards {
            dashboard.source = Source::Picked((0..PANELS).filter_map(|_| next()).collect());
        }
        dashboards.sort_by_key(|dashboard| dashboard.phase);
        dashboards
    }
}

impl Panel {
    /// The layout whose order suits it, judged by what it selects.
    pub fn favours(&self) -> Layout {
        let names_sensors = self.selections.iter().any(|selection| selection.tag == Tag::Sensor);
        match self.class {
            Class::OfTurbine => Layout::ByRegion,
            _ if names_sensors => Layout::BySensor,
            // All sensors, for a few minutes.
            _ => Layout::ByTime,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use super::*;
    use crate::clock::SECOND;
    use crate::data::Fleet;

    const NOW: Micros = 1_800_000_000 * SECOND;

    fn asked(mix: Mix, rate: f64, due: Micros) -> (Arc<Fleet>, Vec<Panel>) {
        let fleet = Arc::new(Fleet::new(3, 1_000, 72).unwrap());
        let grammar = Grammar::new(fleet.clone(), 3, 0);
        let audience = grammar.audience(mix, rate);
        (fleet, audience.iter().flat_map(|dashboard| grammar.panels_of(dashboard, due)).collect())
    }

    #[test]
    fn opening_doubles_the_load_with_pages_that_nobody_has_seen() {
        let sql = |mix, rate, due| {
            let (fleet, panels) = asked(mix, rate, due);
            Vec::from_iter(panels.iter().map(|panel| panel.sql(&fleet, NOW)))
        };
        let mut seen = BTreeSet::from_iter(sql(Mix::Usual, 60.0, NOW));
        for due in [NOW, NOW + REFRESH, NOW + 2 * REFRESH] {
            let usual = BTreeSet::from_iter(sql(Mix::Usual, 60.0, due));
            let all = sql(Mix::Opening, 120.0, due);
            assert!(all.len().abs_diff(1_200) < 10, "{}", all.len());
            assert!(usual.is_subset(&all.iter().cloned().collect()));
            // Drop-downs are few, and so they repeat.
            let extra =
                all.into_iter().filter(|it| !usual.contains(it) && !it.contains("DISTINCT"));
            assert!(extra.filter(|sql| seen.insert(sql.clone())).count() > 350);
        }
    }

    #[test]
    fn a_hot_site_has_over_half_of_the_panels() {
        let (_, panels) = asked(Mix::HotSite, 30.0, NOW);
        let mut counts = BTreeMap::<usize, usize>::new();
        for selection in
            panels.iter().flat_map(|it| &it.selections).filter(|it| it.tag == Tag::Site)
        {
            *counts.entry(selection.members[0]).or_default() += 1;
        }
        assert!((150..200).contains(counts.values().max().unwrap()), "{counts:?}");
    }

    #[test]
    fn picked_panels_favour_the_layouts_in_the_shares_of_the_mix() {
        let (_, panels) = asked(Mix::Favouring(Layout::ByRegion), 30.0, NOW);
        let favouring = |layout| panels.iter().filter(|panel| panel.favours() == layout).count();
        assert_eq!(Layout::ALL.map(favouring), [30, 240, 30]);
    }
}
