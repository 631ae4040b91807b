//! What the grammar draws.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::*;
use crate::clock::SECOND;
use crate::traffic::REFRESH;

const NOW: Micros = 1_800_000_000 * SECOND;

fn pages(seed: u64, due: Micros) -> (Arc<Fleet>, Vec<Vec<Panel>>) {
    let fleet = Arc::new(Fleet::new(seed, 1_000, 72).unwrap());
    let grammar = Grammar::new(fleet.clone(), seed, 0);
    let count = grammar.dashboards(300.0).len();
    (fleet, (0..count).map(|number| grammar.page(number, due)).collect())
}

fn sql(seed: u64, due: Micros) -> Vec<Vec<String>> {
    let (fleet, pages) = pages(seed, due);
    pages.iter().map(|page| page.iter().map(|p| p.statement(&fleet, due).0).collect()).collect()
}

#[test]
fn every_seed_has_the_stated_rate_and_shares_of_scopes() {
    for seed in 0..3 {
        let panels = pages(seed, NOW).1.concat();
        assert_eq!(panels.len(), 3_000);
        for (class, percent) in Class::SCOPES {
            let count = panels.iter().filter(|panel| panel.class == class).count();
            assert!(count.abs_diff(percent * 30) < 90, "{class:?}: {count}");
        }
    }
}

#[test]
fn a_seed_decides_the_pages_and_one_in_ten_changes_with_each_refresh() {
    assert_eq!(sql(1, NOW), sql(1, NOW));
    assert_ne!(sql(1, NOW), sql(2, NOW));
    let later = sql(1, NOW + REFRESH);
    assert_eq!(sql(1, NOW).iter().zip(&later).filter(|(a, b)| a != b).count(), 50);
}

#[test]
fn most_panels_differ_in_more_than_their_constants() {
    let all = sql(1, NOW).concat();
    let shape = |sql: &String| {
        let unquoted: String = sql.split('\'').step_by(2).collect();
        unquoted.replace(|c: char| c.is_ascii_digit() || ".-, ".contains(c), "")
    };
    assert!(all.iter().map(shape).collect::<BTreeSet<_>>().len() > 2_000);
    let parts = "LIKE,~,VALUES,IN (SELECT,JOIN fleet_assets,FILTER,CASE,stddev,DISTINCT turbine),\
        approx_,first(,last(,abs(,least(,value BETWEEN,LIMIT,HAVING,AS parts,nullif,lag(,PRECEDING,\
        SELECT time,SELECT DISTINCT,time <= now()";
    for part in parts.split(',') {
        assert!(all.iter().any(|sql| sql.contains(part)), "{part}");
    }
}

#[test]
fn charts_have_100_to_1000_points_in_buckets_of_many_widths() {
    let mut widths = BTreeSet::new();
    for panel in pages(1, NOW).1.concat() {
        if let (Some(window), Some(&Key::Bucket(width, _))) = (panel.window, panel.keys.first()) {
            let (from, to) = window.literal_bounds(NOW);
            assert!((100..=1_000).contains(&((to - from) / SECOND / width)), "{panel:?}");
            widths.insert(width);
        }
    }
    assert!(widths.len() > 50);
}
