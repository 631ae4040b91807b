//! How the panels are shared out between the classes, and so between the layouts.

use serde::Serialize;

use super::Class;

/// The three orders of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Layout {
    /// (time, site)
    ByTime,
    /// (region, model, time)
    ByRegion,
    /// (sensor, model, time)
    BySensor,
}

impl Layout {
    /// In the order of the table's definition.
    pub const ALL: [Self; 3] = [Self::ByTime, Self::ByRegion, Self::BySensor];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::ByTime => "by_time",
            Self::ByRegion => "by_region",
            Self::BySensor => "by_sensor",
        }
    }
}

/// Classes that favour the same layout keep their proportions to one another in every mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mix {
    /// [`Class::MIX`].
    Usual,
    /// A third of the panels favour each layout.
    Even,
    /// 80% favour this one, and 10% each of the others.
    Favouring(Layout),
    /// Half of the panels are the usual varied ones, and half are of pages that are being opened.
    Opening,
    /// Half of the panels are the usual varied ones, and half are of the most popular site.
    HotSite,
}

impl Mix {
    /// So many panels' classes, in this mix as nearly as can be.
    pub fn deck(self, panels: usize) -> Vec<Class> {
        let mut deck = vec![];
        let mut dealt = 0.0;
        for (class, percent) in Class::MIX {
            dealt += self.share(class.favours()) * percent as f64 / usual_percent(class.favours());
            deck.resize((dealt * panels as f64).round() as usize, class);
        }
        deck
    }

    pub(super) fn share(self, layout: Layout) -> f64 {
        match self {
            Self::Usual | Self::Opening | Self::HotSite => usual_percent(layout) / 100.0,
            Self::Even => 1.0 / 3.0,
            Self::Favouring(favourite) if favourite == layout => 0.8,
            Self::Favouring(_) => 0.1,
        }
    }
}

fn usual_percent(layout: Layout) -> f64 {
    let classes = Class::MIX.into_iter().filter(|(class, _)| class.favours() == layout);
    classes.map(|(_, percent)| percent as f64).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mix_gives_the_layouts_their_shares() {
        for (mix, shares) in [
            (Mix::Usual, [3, 63, 234]),
            (Mix::Even, [100, 100, 100]),
            (Mix::Favouring(Layout::ByRegion), [30, 240, 30]),
        ] {
            let deck = mix.deck(300);
            let favouring = |layout| deck.iter().filter(|c| c.favours() == layout).count();
            for (found, share) in Layout::ALL.map(favouring).into_iter().zip(shares) {
                assert!(deck.len() == 300 && found.abs_diff(share) <= 1, "{mix:?}: {found}");
            }
        }
    }
}
