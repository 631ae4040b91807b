//! A model node, with its queue and its shedder, behind a client's pool of connections.

use std::ops::Range;

use super::*;
use crate::{Account, Class, Queue, RequestId, Tier, Turn};

const THREADS: usize = 4;
const POOL: usize = 64;
const MS: Duration = Duration::from_millis(1);
const ALWAYS: Range<u32> = 0..59_000;
/// From when an overload has been noticed, and the client's own queue has drained.
const LATER: Range<u32> = 12_000..59_000;

#[derive(Clone, Copy, Debug, Default)]
struct Query {
    /// In milliseconds, as are the times.
    price: u32,
    work: u32,
    /// How long it then waits for something other than a processor.
    delay: u32,
    /// Each has its own pool.
    user: usize,
    is_patient: bool,
    due: u32,
    /// When it ended, and whether it was answered.
    end: Option<(u32, bool)>,
}

fn query(work: u32) -> Query {
    Query { price: work, work, ..Query::default() }
}

fn run(kinds: &[(Query, u32, Range<u32>)], stall: Range<u32>) -> Vec<Query> {
    run_with_stalls(kinds, |ms| stall.contains(&ms))
}

/// Runs a minute, a millisecond at a time, in which nothing is worked on while it `is_stalled`. The queries of
/// each kind come at random, once in its period on average, during its times. Each has a task for each thread.
fn run_with_stalls(
    kinds: &[(Query, u32, Range<u32>)],
    is_stalled: impl Fn(u32) -> bool,
) -> Vec<Query> {
    let start = Instant::now();
    let (mut queue, mut shedder) = (Queue::new(THREADS), Shedder::new(THREADS, start));
    let (mut queries, mut unsent) = (Vec::<Query>::new(), [const { Vec::new() }; 2]);
    let mut open = BTreeMap::<QueryId, (usize, RequestId, u32)>::new();
    let mut random = 1_u64;
    for ms in 0..62_000 {
        let now = start + MS * ms;
        for (query, period, times) in kinds {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            if ((random >> 33) as u32).is_multiple_of(*period) && times.contains(&ms) {
                unsent[query.user].insert(0, queries.len());
                queries.push(Query { due: ms, ..*query });
            }
        }
        let is_busy = queue.is_moving(now)
            && (queue.is_saturated(Class::Panel, now) || queue.ready()[0] > 8 * THREADS);
        let is_due = ms % 25 == 0 && shedder.needs_ticks();
        let refused = if is_due { shedder.tick(MS * 25, is_busy, now) } else { Vec::new() };
        for (at, request, _) in refused.iter().filter_map(|id| open.remove(id)) {
            queue.leave(request, now);
            queries[at].end = Some((ms, false));
        }
        for (user, unsent) in unsent.iter_mut().enumerate() {
            while open.values().filter(|(at, ..)| queries[*at].user == user).count() < POOL
                && let Some(at) = unsent.pop()
            {
                let Query { price, is_patient, .. } = queries[at];
                let (user, cost) = (UserId(user as u64), Magnitude::of(MS * price));
                let Some(id) =
                    shedder.enter(Demand { user, is_dashboards: !is_patient, cost }, now)
                else {
                    queries[at].end = Some((ms, false));
                    continue;
                };
                let request = queue.enter(Account { user, class: Class::Panel }, MS * price);
                (0..THREADS).for_each(|_| _ = queue.push(request, id, now));
                open.insert(id, (at, request, 0));
            }
        }
        for _ in (0..THREADS).filter(|_| !is_stalled(ms)) {
            let Some(Turn { request, task: id, .. }) = queue.pop(Tier::Small..=Tier::Huge, now)
            else {
                break;
            };
            let (at, _, done) = open.get_mut(&id).unwrap();
            *done += 1;
            queue.end_turn(request, MS * *done, now);
            queue.push(request, id, now);
            if *done == queries[*at].work {
                queries[*at].end = Some((ms + 1 + queries[*at].delay, true));
                queue.leave(request, now);
            }
        }
        for (id, _) in open
            .extract_if(.., |_, (at, ..)| queries[*at].end.is_some_and(|(end, _)| end <= ms + 1))
        {
            shedder.leave(id, true, now);
        }
    }
    queries
}

/// The share of those with this `work`, due in these times, that were answered (or refused) within `ms`.
fn share(queries: &[Query], work: u32, due: Range<u32>, is_answered: bool, ms: u32) -> f64 {
    let all = Vec::from_iter(queries.iter().filter(|it| it.work == work && due.contains(&it.due)));
    let met =
        |it: &&&Query| it.end.is_some_and(|(at, end)| end == is_answered && at - it.due <= ms);
    all.iter().filter(met).count() as f64 / all.len() as f64
}

/// The share of the processors that went on queries which were due in these times, and were answered.
fn useful(queries: &[Query], due: Range<u32>) -> f64 {
    let answered =
        queries.iter().filter(|it| due.contains(&it.due) && matches!(it.end, Some((_, true))));
    f64::from(answered.map(|it| it.work).sum::<u32>()) / (due.len() * THREADS) as f64
}

fn are_all_answered(queries: &[Query]) -> bool {
    queries.iter().all(|query| matches!(query.end, Some((_, true))))
}

#[test]
fn cheap_panels_wait_for_no_dear_ones_even_if_those_were_priced_as_cheap() {
    let liar = Query { price: 3, ..query(1_000) };
    let queries = run(&[(query(4), 10, ALWAYS), (liar, 500, ALWAYS)], 0..0);
    assert_eq!(share(&queries, 4, ALWAYS, true, 15), 1.0);
    assert!(are_all_answered(&queries));
}

#[test]
fn nothing_is_refused_while_the_processors_can_carry_the_load() {
    // This is nine tenths of them.
    let kinds = [(query(4), 8, ALWAYS), (query(20), 20, ALWAYS), (query(300), 140, ALWAYS)];
    assert!(are_all_answered(&run(&kinds, 0..0)));
}

#[test]
fn an_overload_refuses_only_the_dearest_and_at_once_whatever_the_scale_of_the_prices() {
    for (times_capacity, scale) in [(2, 1), (3, 1), (3, 4)] {
        let kind = |work, period: u32| {
            (Query { price: work * scale, ..query(work) }, period / times_capacity, ALWAYS)
        };
        let queries = run(&[kind(2, 24), kind(8, 12), kind(200, 60)], 0..0);
        let case = format!("{times_capacity} times, priced at {scale} times");
        assert!(share(&queries, 2, LATER, true, 100) == 1.0, "{case}");
        assert!(share(&queries, 8, LATER, true, 100) > 0.97, "{case}");
        let [at_once, ever] = [1, 9_000].map(|ms| share(&queries, 200, LATER, false, ms));
        assert!(at_once > 0.9 * ever, "{case}: {at_once} of {ever}");
        assert!(useful(&queries, LATER) > 0.9, "{case}");
    }
}

#[test]
fn queries_that_were_refused_before_they_had_a_price_take_no_place_from_those_that_stayed() {
    let start = Instant::now();
    let mut shedder = Shedder::new(THREADS, start);
    let mut waiting =
        Vec::from_iter((0..2_000).flat_map(|_| shedder.enter(Demand::default(), start)));
    for ms in (0..1_000).step_by(10) {
        let refused = shedder.tick(MS * 10, true, start + MS * ms);
        waiting.retain(|id| !refused.contains(id));
    }
    assert!(waiting.len() < 500, "{}", waiting.len());
    let priced = Demand { cost: Magnitude::of(MS), ..Demand::default() };
    assert_eq!(waiting.into_iter().filter(|&id| shedder.revise(id, priced)).count(), PATIENT.0);
}

#[test]
fn a_slight_overload_does_not_keep_ending_and_filling_the_pool() {
    for period in [45, 60] {
        let kinds =
            [(2, 7), (12, 60), (30, 60), (60, period), (110, period), (200, 200), (400, 600)];
        let queries = run(&kinds.map(|(work, period)| (query(work), period, ALWAYS)), 0..0);
        assert!(share(&queries, 2, 20_000..59_000, true, 100) > 0.99, "{period}");
        assert!(useful(&queries, LATER) > 0.95, "{period}");
    }
}

#[test]
fn neither_studies_nor_long_waits_make_the_dearest_panels_look_cheap() {
    let study = Query { is_patient: true, user: 0, ..query(4_000) };
    let kinds = [
        (query(2), 12, ALWAYS),
        (query(12), 30, ALWAYS),
        (query(40), 6, ALWAYS),
        (study, 3_000, ALWAYS),
    ];
    let queries = run(&kinds, 0..0);
    assert_eq!(share(&queries, 2, LATER, true, 100), 1.0);
    assert!(share(&queries, 12, LATER, true, 100) > 0.99);
}

#[test]
fn a_flood_of_equal_panels_keeps_its_goodput_and_its_end_ends_the_refusals() {
    let queries = run(&[(query(12), 1, 0..30_000), (query(12), 5, 30_000..59_000)], 0..0);
    assert!(share(&queries, 12, 6_000..30_000, true, 100) > 0.31);
    assert_eq!(share(&queries, 12, 33_000..59_000, true, 100), 1.0);
}

#[test]
fn a_burst_a_stall_and_a_slow_network_are_answered_in_full() {
    for (case, other, stall) in [
        ("a burst", (query(200), 25, 1_000..2_000), 0..0),
        ("a stall", (query(200), 100, ALWAYS), 1_000..6_000),
        ("a slow network", (Query { delay: 300, ..query(2) }, 10, ALWAYS), 0..0),
        ("a few slow ones", (query(1_900), 900, ALWAYS), 0..0),
    ] {
        assert!(are_all_answered(&run(&[(query(4), 10, ALWAYS), other], stall)), "{case}");
    }
}

#[test]
fn stalls_that_recur_excuse_no_overload_and_each_is_excused_without_one() {
    let kinds = |period| [(query(4), 10, ALWAYS), (query(200), period, ALWAYS)];
    let queries = run_with_stalls(&kinds(20), |ms| ms % 5_000 < 1_200);
    for start in [20_000, 35_000, 50_000] {
        assert_eq!(share(&queries, 4, start + 3_000..start + 4_900, true, 100), 1.0);
    }
    assert!(are_all_answered(&run_with_stalls(&kinds(100), |ms| ms % 25_000 < 4_000)));
}

#[test]
fn clients_that_wait_are_refused_only_beside_dashboards() {
    let patient = (Query { is_patient: true, ..query(200) }, 25, 0..20_000);
    assert!(are_all_answered(&run(std::slice::from_ref(&patient), 0..0)));
    let queries = run(&[(query(4), 10, ALWAYS), patient], 0..0);
    assert_eq!(share(&queries, 4, LATER, true, 100), 1.0);
}

#[test]
fn the_dear_panels_of_a_lost_replica_never_keep_cheap_ones_waiting() {
    let queries = run(&[(query(4), 10, ALWAYS), (query(200), 25, 1_000..11_000)], 0..0);
    assert_eq!(share(&queries, 4, ALWAYS, true, 100), 1.0);
    assert!(useful(&queries, 1_000..11_000) > 0.95);
}

#[test]
fn a_backlog_that_leaves_half_of_the_pool_free_is_answered_in_full() {
    let every = |period, times: Range<u32>, work| {
        times.step_by(period).map(move |ms| (query(work), 1, ms..ms + 1))
    };
    let dear = every(1, 3_000..3_026, 200).chain(every(63, 3_000..15_000, 200));
    let queries = run(&Vec::from_iter(dear.chain([(query(3), 4, ALWAYS)])), 0..0);
    assert!(are_all_answered(&queries));
    assert_eq!(share(&queries, 3, ALWAYS, true, 100), 1.0);
}

#[test]
fn cheap_panels_that_wait_for_something_else_leave_fewer_places_to_dear_ones() {
    let slow = Query { delay: 120, ..query(1) };
    let queries = run(&[(slow, 3, ALWAYS), (query(2), 10, ALWAYS), (query(200), 20, ALWAYS)], 0..0);
    assert_eq!(share(&queries, 2, LATER, true, 10), 1.0);
}

#[test]
fn a_flood_of_one_users_cheap_queries_starves_no_dearer_panel_of_another() {
    for is_patient in [false, true] {
        let flood = Query { user: 1, is_patient, ..query(8) };
        let queries = run(&[(flood, 1, ALWAYS), (query(20), 200, ALWAYS)], 0..0);
        assert!(share(&queries, 20, LATER, true, 1_000) > 0.95, "{is_patient}");
    }
}

#[test]
fn a_statement_is_expected_to_cost_what_its_cheapest_recent_run_did() {
    let [cheap, dear] = [2, 2_000].map(|ms| Magnitude::of(MS * ms));
    let after = |costs: &[Magnitude]| {
        costs.iter().fold(Magnitude::default(), |it, &last| it.expected_after(last))
    };
    assert!(after(&[dear, dear]) < cheap);
    assert_eq!(after(&[dear; 20]), dear);
    assert_eq!(dear.expected_after(cheap), cheap);
}

#[test]
fn a_pool_that_is_full_of_dear_panels_is_not_taken_for_a_stall() {
    let queries = run(&[(query(2), 10, ALWAYS), (query(900), 10, ALWAYS)], 0..0);
    assert!(share(&queries, 2, 6_000..59_000, true, 100) > 0.99);
}

#[test]
fn a_few_slow_panels_are_no_overload() {
    let slow = (0..58_000).step_by(600).map(|ms| (query(1_900), 1, ms..ms + 1));
    let queries = run(&Vec::from_iter(slow.chain([(query(4), 10, ALWAYS)])), 0..0);
    assert_eq!(share(&queries, 1_900, ALWAYS, true, 1_000), 1.0);
}

#[test]
fn stuck_queries_do_not_take_the_pool_although_the_processors_are_idle() {
    let stuck = Query { delay: 90_000, ..query(2) };
    let queries = run(&[(query(4), 50, ALWAYS), (stuck, 300, ALWAYS)], 0..0);
    assert_eq!(share(&queries, 4, ALWAYS, true, 100), 1.0);
    assert_eq!(share(&queries, 2, 12_000..50_000, false, 4_100), 1.0);
}

#[test]
fn clients_that_give_up_are_not_taken_for_patient_although_none_has_refreshed() {
    for gives_up in [false, true] {
        let start = Instant::now();
        let (mut shedder, mut open) = (Shedder::new(THREADS, start), Vec::new());
        let is_any_refused = (0..3_000).step_by(10).any(|ms| {
            let now = start + MS * ms;
            let is_any_stopped = !shedder.tick(MS * 10, true, now).is_empty();
            if open.len() == POOL {
                shedder.leave(open.remove(0), !gives_up, now);
            }
            is_any_stopped
                || shedder.enter(Demand::default(), now).map(|id| open.push(id)).is_none()
        });
        assert_eq!(is_any_refused, gives_up);
    }
}
