//! A model node, with its queue and its shedder, behind a client's pool of connections.

use std::ops::Range;

use super::*;
use crate::{Class, Queue, RequestId};

const THREADS: usize = 4;
const POOL: usize = 64;
const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default)]
struct Query {
    /// In milliseconds, as are the times.
    price: u32,
    work: u32,
    is_displaced: bool,
    due: u32,
    /// When it ended, and whether it was answered.
    end: Option<(u32, bool)>,
}

fn query(work: u32) -> Query {
    Query { price: work, work, ..Query::default() }
}

/// Runs a minute, a millisecond at a time, in which nothing is worked on during `stall`. The queries of
/// each kind come once in its period, during its times. Each has a task for each thread.
fn run(kinds: &[(Query, u32, Range<u32>)], stall: Range<u32>) -> Vec<Query> {
    let (start, mut queue, mut shedder) =
        (Instant::now(), Queue::new(THREADS), Shedder::new(THREADS));
    let (mut queries, mut sent) = (Vec::<Query>::new(), 0);
    let mut open = BTreeMap::<QueryId, (usize, RequestId, u32)>::new();
    for ms in 0..60_000 {
        let now = start + MS * ms;
        let due = kinds.iter().filter(|(_, period, times)| ms % period == 0 && times.contains(&ms));
        queries.extend(due.map(|&(query, ..)| Query { due: ms, ..query }));
        let mut refused = if ms % 25 == 0 { shedder.tick(now) } else { Vec::new() };
        while open.len() < POOL && sent < queries.len() {
            let (Query { price, is_displaced, .. }, id) = (queries[sent], shedder.enter(now));
            refused.extend(shedder.price(id, MS * price, is_displaced, now));
            let request = queue.enter(Class::Panel, MS * price).unwrap();
            (0..THREADS).for_each(|_| _ = queue.push(request, id, Duration::ZERO, now));
            open.insert(id, (sent, request, 0));
            sent += 1;
        }
        for (at, request, _) in refused.iter().filter_map(|id| open.remove(id)) {
            queue.leave(request);
            queries[at].end = Some((ms, false));
        }
        let threads = if stall.contains(&ms) { 0 } else { THREADS };
        for (request, id) in
            Vec::from_iter((0..threads).filter_map(|_| queue.pop(Class::Panel, now)))
        {
            let Some((at, _, done)) = open.get_mut(&id) else { continue };
            *done += 1;
            queue.end_turn(request, now + MS);
            queue.push(request, id, MS * *done, now + MS);
            if *done == queries[*at].work {
                queries[*at].end = Some((ms + 1, true));
                queue.leave(request);
                shedder.leave(id, now);
                open.remove(&id);
            }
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

const ALWAYS: Range<u32> = 0..59_000;

#[test]
fn cheap_panels_wait_for_no_dear_ones_even_if_those_were_priced_as_cheap() {
    let liar = Query { price: 3, ..query(1_000) };
    let queries = run(&[(query(4), 10, ALWAYS), (liar, 500, ALWAYS)], 0..0);
    assert_eq!(share(&queries, 4, ALWAYS, true, 8), 1.0);
    assert_eq!(share(&queries, 1_000, ALWAYS, true, 400), 1.0);
}

#[test]
fn under_overload_dear_panels_end_soon_and_leave_the_pool_to_the_cheap_ones() {
    // Three quarters of the node is left for the dear ones, which is 0.375 of what they ask.
    for (price, least_answered) in [(200, 0.35), (70, 0.35), (3, 0.0)] {
        let dear = Query { price, ..query(200) };
        let kinds = [(query(4), 4, ALWAYS), (dear, 25, 0..30_000), (dear, 200, 30_000..59_000)];
        let queries = run(&kinds, 0..0);
        assert_eq!(share(&queries, 4, 4_000..59_000, true, 10), 1.0, "{dear:?}");
        let [answered, refused] =
            [true, false].map(|it| share(&queries, 200, 4_000..30_000, it, 2_100));
        assert!(answered + refused > 0.999, "{answered} and {refused} of {dear:?}");
        assert!(answered >= least_answered, "{answered} of {dear:?}");
        assert_eq!(share(&queries, 200, 32_000..59_000, true, 200), 1.0, "{dear:?}");
    }
}

#[test]
fn a_burst_a_stall_and_the_panels_of_a_lost_replica_are_answered_in_full() {
    let displaced = Query { is_displaced: true, ..query(200) };
    for (case, dear, stall) in [
        ("a burst", (query(200), 25, 1_000..1_600), 0..0),
        ("a stall", (query(200), 1_000, ALWAYS), 1_000..6_000),
        ("a loss", (displaced, 25, 1_000..11_000), 0..0),
    ] {
        let queries = run(&[(query(4), 10, ALWAYS), dear], stall);
        assert!(queries.iter().all(|query| matches!(query.end, Some((_, true)))), "{case}");
    }
}

#[test]
fn displaced_panels_excuse_an_overload_only_for_a_while() {
    let queries = run(&[(Query { is_displaced: true, ..query(200) }, 25, ALWAYS)], 0..0);
    assert!(share(&queries, 200, 35_000..59_000, false, 400) > 0.45);
}

#[test]
fn a_few_slow_panels_are_no_overload() {
    let queries = run(&[(query(4), 10, ALWAYS), (query(1_900), 600, 0..58_000)], 0..0);
    assert_eq!(share(&queries, 1_900, ALWAYS, true, 1_000), 1.0);
}

#[test]
fn once_most_queries_are_abandoned_only_a_few_are_planned_at_a_time() {
    for (abandoned, answered, expected) in [(10, 0, 0), (100, 200, 0), (100, 10, 8)] {
        let (now, mut shedder) = (Instant::now(), Shedder::new(THREADS));
        (0..answered + abandoned).for_each(|at| _ = shedder.note_end(at >= answered, now));
        let mut plan = |at: u32| {
            let id = shedder.enter(now + MS * at);
            let refused = shedder.plan(id, now + MS * at);
            assert!(refused.iter().all(|&other| other == id), "those that have begun are kept");
            refused.len()
        };
        assert_eq!((0..10).map(&mut plan).sum::<usize>(), expected);
    }
}
