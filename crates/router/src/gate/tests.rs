//! The gate in front of a model node, a millisecond at a time.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use super::*;

const THREADS: usize = 4;
const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct Query {
    arrived: u32,
    cost: Duration,
    /// When it was answered or refused.
    ended: Option<(u32, Verdict)>,
}

/// Runs 20 s. `arrivals` gives the costs, in µs, of those that come in each millisecond. The running
/// queries share the threads evenly, except that nothing moves during `stall`. Each costs `error`
/// times what was predicted.
fn run(arrivals: impl Fn(u32) -> Vec<u64>, stall: Range<u32>, error: u32) -> Vec<Query> {
    let (start, mut gate) = (Instant::now(), Gate::new(Budget::of(Class::Panel, THREADS)));
    let (mut queries, mut running) = (HashMap::new(), Vec::<(Ticket, Duration)>::new());
    for ms in 0..20_000 {
        let now = start + MS * ms;
        for cost in arrivals(ms).into_iter().map(Duration::from_micros) {
            queries
                .insert(gate.arrive(cost / error, now), Query { arrived: ms, cost, ended: None });
        }
        let is_saturated = running.len() > THREADS && !stall.contains(&ms);
        gate.tick(now, if is_saturated { MS } else { Duration::ZERO });
        for (ticket, verdict) in gate.verdicts() {
            let query = queries.get_mut(&ticket).unwrap();
            match verdict {
                Verdict::Admitted => running.push((ticket, query.cost)),
                Verdict::Refused => query.ended = Some((ms, verdict)),
            }
        }
        if !stall.contains(&ms) {
            let (mut time, mut sharers) = (MS * THREADS as u32, running.len() as u32);
            running.sort_by_key(|&(_, left)| left);
            for (_, left) in &mut running {
                let share = (time / sharers).min(*left);
                (*left, time, sharers) = (*left - share, time - share, sharers - 1);
            }
        }
        for (ticket, _) in running.extract_if(.., |(_, left)| left.is_zero()) {
            queries.get_mut(&ticket).unwrap().ended = Some((ms, Verdict::Admitted));
            gate.leave(ticket, now);
        }
    }
    queries.into_values().collect()
}

/// The share of the queries from `arrived` that met `verdict` within `ms`.
fn share(queries: &[Query], arrived: Range<u32>, verdict: Verdict, ms: u32) -> f64 {
    let all: Vec<_> = queries.iter().filter(|query| arrived.contains(&query.arrived)).collect();
    let met = |query: &&&Query| {
        query.ended.is_some_and(|(at, end)| end == verdict && at - query.arrived <= ms)
    };
    all.iter().filter(met).count() as f64 / all.len() as f64
}

#[test]
fn a_stall_of_two_seconds_refuses_nothing_and_later_queries_pass_its_backlog() {
    let queries = run(|_| vec![800; 3], 1_000..3_000, 1);
    assert_eq!(share(&queries, 0..19_000, Verdict::Admitted, 3_100), 1.0);
    assert_eq!(share(&queries, 3_600..19_000, Verdict::Admitted, 20), 1.0);
}

#[test]
fn three_times_the_capacity_keeps_the_goodput_and_the_excess_is_refused_at_once() {
    for (cost, every) in [(1_000, 1), (30_000, 30)] {
        let load = |ms| match ms {
            _ if ms % every != 0 => vec![],
            0..10_000 => vec![cost; 3 * THREADS],
            _ => vec![cost; THREADS / 2],
        };
        let queries = run(load, 0..0, 1);
        assert!(share(&queries, 0..10_000, Verdict::Admitted, 100) > 0.32, "{cost}");
        assert!(share(&queries, 800..10_000, Verdict::Refused, 1) > 0.66, "{cost}");
        assert!(share(&queries, 0..800, Verdict::Refused, 800) > 0.6, "{cost}");
        assert_eq!(share(&queries, 10_100..19_000, Verdict::Admitted, 100), 1.0, "{cost}");
    }
}

#[test]
fn a_short_burst_is_answered_in_full() {
    for (times_capacity, ms) in [(2, 900), (3, 500), (4, 300)] {
        let load = |at| vec![1_000; if at < ms { times_capacity * THREADS } else { THREADS / 2 }];
        assert_eq!(share(&run(load, 0..0, 1), 0..19_000, Verdict::Admitted, 3_000), 1.0);
    }
}

#[test]
fn clumps_that_overflow_the_line_do_not_keep_an_overload_going() {
    let load = |ms| match ms {
        0..3_000 => vec![1_000; 3 * THREADS],
        _ => vec![1_000; if ms % 50 == 0 { 35 * THREADS } else { 0 }],
    };
    assert_eq!(share(&run(load, 0..0, 1), 3_200..19_000, Verdict::Admitted, 100), 1.0);
}

#[test]
fn a_backlog_that_stands_is_refused_early_though_it_does_not_grow() {
    // Each client asks again as soon as it is answered, and has more waiting behind that.
    let (start, mut gate) = (Instant::now(), Gate::new(Budget::of(Class::Panel, THREADS)));
    (0..4_000).for_each(|_| _ = gate.arrive(MS, start));
    let mut running = VecDeque::new();
    let is_refused_at = |&ms: &u32| {
        let now = start + MS * ms;
        for ticket in Vec::from_iter(running.drain(..THREADS.min(running.len()))) {
            gate.leave(ticket, now);
            gate.arrive(MS, now);
        }
        gate.tick(now, MS);
        let (admitted, refused): (Vec<_>, Vec<_>) =
            gate.verdicts().partition(|&(_, verdict)| verdict == Verdict::Admitted);
        running.extend(admitted.into_iter().map(|(ticket, _)| ticket));
        !refused.is_empty()
    };
    assert!((1..1_500).find(is_refused_at).is_some());
}

#[test]
fn queries_that_cost_twenty_times_their_prediction_do_not_pile_up() {
    let queries = run(|_| vec![10_000], 0..0, 20);
    assert!(share(&queries, 15_000..19_000, Verdict::Admitted, 250) > 0.35);
}

#[test]
fn the_dearest_are_refused_first() {
    let queries = run(|_| vec![8_000, 1_000, 1_000], 0..0, 1);
    let (cheap, dear): (Vec<_>, Vec<_>) = queries.iter().partition(|query| query.cost == MS);
    assert_eq!(share(&cheap, 0..19_000, Verdict::Admitted, 100), 1.0);
    assert!(share(&dear, 0..19_000, Verdict::Admitted, u32::MAX) > 0.2);
}

#[test]
fn dear_queries_that_fill_the_budget_keep_out_only_their_like() {
    let (now, mut gate) = (Instant::now(), Gate::new(Budget::of(Class::Panel, THREADS)));
    (0..THREADS + 1).for_each(|_| _ = gate.arrive(500 * MS, now));
    assert_eq!(gate.verdicts().count(), THREADS);
    (0..20).for_each(|_| _ = gate.arrive(MS, now));
    assert_eq!(gate.verdicts().count(), 20);
}

#[test]
fn queries_that_are_stuck_or_have_gone_away_keep_nobody_out() {
    let (start, budget) = (Instant::now(), Budget { at_least: 2, ..Budget::of(Class::Analyst, 1) });
    let mut gate = Gate::new(budget);
    let [_, _, gone, next] = [(); 4].map(|()| gate.arrive(budget.cost, start));
    assert_eq!(gate.verdicts().count(), 2);
    gate.leave(gone, start);
    gate.tick(start + budget.lease, Duration::ZERO);
    assert_eq!(gate.verdicts().count(), 0);
    gate.tick(start + budget.lease + MS, Duration::ZERO);
    assert_eq!(Vec::from_iter(gate.verdicts()), [(next, Verdict::Admitted)]);
}
