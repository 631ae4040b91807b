//! A model cluster, whose dashboards are routed by [`rank`] and whose nodes set their own tolls.

use std::ops::Range;

use trefoil_model::{NodeId, TimeRange};

use super::*;
use crate::{Candidate, Policy, Quote, rank};

const NODES: usize = 6;
const PARTITIONS: usize = 12;
/// Times are in steps of this length, and work is in steps of one core.
const STEP: Duration = Duration::from_millis(5);
const SECOND: usize = 200;
const REVIEW: usize = SECOND / 4;
/// Each panel is refreshed this often, and one refresh in so many is the first sight of a new panel.
const ROUND: usize = 10 * SECOND;
const NEW_ONE_IN: u64 = 12;
/// A first sight costs so many refreshes.
const COLD: f32 = 5.0;
const PANELS: usize = 3_000;
/// Clients give up after this long.
const TIME_OUT: usize = 5 * SECOND;
/// By this second a cold start has been worked off. Nodes are slowed then.
const WARM: usize = 30;
/// The cores that a sound node has for scans, of which the panels need about 1.2.
const CORES: f32 = 4.0;

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.0 >> 33
    }

    /// Spread evenly over the logarithms of a range.
    fn within(&mut self, range: Range<f32>) -> f32 {
        range.start * (range.end / range.start).powf((self.next() % 1_000) as f32 / 1e3)
    }
}

struct Panel {
    fingerprint: ScanFingerprint,
    /// The work of a refresh of one partition, in each layout.
    work: [f32; 3],
    /// For each partition: the layout that was last read, and when each was.
    read: [(Option<usize>, [Option<usize>; 3]); PARTITIONS],
}

impl Panel {
    fn new(random: &mut Random) -> Self {
        let best = random.within(0.02..1.3);
        let work = [best, best * random.within(2.5..8.0), best * random.within(5.0..30.0)];
        let fingerprint = ScanFingerprint::new(random.next(), TimeRange::default(), 0);
        Self { fingerprint, work, read: Default::default() }
    }

    /// Routes a refresh. Gives the work for each node, and how many partitions have moved.
    fn refresh(&mut self, loads: &[Load; NODES], now: usize) -> ([f32; NODES], usize) {
        // A replica loses the tiles within a minute.
        let cached = |at: Option<usize>| at.map_or(0.0, |at| f32::from(now - at < 60 * SECOND));
        let replica = |partition: usize, layout: usize| {
            let node = (partition + layout * (1 + partition / NODES)) % NODES;
            let cold = STEP.mul_f32(COLD * self.work[layout]);
            let cached = cached(self.read[partition].1[layout]);
            let quote = Some(Quote { blocks: 1, cold, cached, ..Quote::default() });
            let toll = loads[node].toll.for_scan(self.fingerprint);
            Candidate { node: NodeId(node as u32), layout, quote, toll, ..Candidate::default() }
        };
        let mut all: [_; PARTITIONS] =
            std::array::from_fn(|it| Vec::from_iter((0..3).map(|layout| replica(it, layout))));
        let runs = if self.read[0].0.is_some() { 128 } else { 1 };
        rank(Policy::Adaptive, 0, (runs, false), &mut all);
        let (mut work, mut moves) = ([0.0; NODES], 0);
        for ((last, times), ranked) in self.read.iter_mut().zip(all) {
            let Candidate { node, layout, .. } = ranked[0];
            let is_warm = cached(times[layout].replace(now)) > 0.0;
            work[node.0 as usize] += self.work[layout] * if is_warm { 1.0 } else { COLD };
            moves += usize::from(last.replace(layout).is_some_and(|last| last != layout));
        }
        (work, moves)
    }
}

#[derive(Default)]
struct Node {
    /// For each request: the work that is left, its price, and when it came. The cheapest is last.
    requests: Vec<(f32, f32, usize)>,
    waited: f32,
    controller: TollController,
}

impl Node {
    /// Works for one step, cheapest first.
    fn step(&mut self, cores: f32, now: usize, second: &mut Second) {
        let mut left = cores;
        while let Some((work, _, came)) = self.requests.last_mut().filter(|_| left > 0.0) {
            let done = work.min(left);
            (*work, left) = (*work - done, left - done);
            if *work == 0.0 {
                second.waits.push(now - *came);
                self.waited += 1.0 - left / cores;
                self.requests.pop();
            }
        }
        second.missed += self.requests.extract_if(.., |it| now - it.2 > TIME_OUT).count();
        self.waited += self.requests.len() as f32 - (cores - left);
        second.cores += (cores - left) / SECOND as f32;
    }
}

/// What happened in one second.
#[derive(Default)]
struct Second {
    waits: Vec<usize>,
    missed: usize,
    moves: usize,
    cores: f32,
    tolls: [f32; NODES],
}

/// Runs for so many `seconds` from a cold start, with the `cores` that each node has in each second.
fn run(seconds: usize, has_tolls: bool, cores: impl Fn(usize, usize) -> f32) -> Vec<Second> {
    let mut random = Random(1);
    let mut panels = Vec::from_iter((0..PANELS).map(|_| Panel::new(&mut random)));
    let mut due = vec![Vec::new(); ROUND];
    (0..PANELS).for_each(|panel| due[random.next() as usize % ROUND].push(panel));
    let (mut nodes, mut loads) = <([Node; NODES], [Load; NODES])>::default();
    let mut all = Vec::from_iter((0..seconds).map(|_| Second::default()));
    for now in 0..seconds * SECOND {
        let second = &mut all[now / SECOND];
        for &panel in &due[now % ROUND] {
            if random.next().is_multiple_of(NEW_ONE_IN) {
                panels[panel] = Panel::new(&mut random);
            }
            let (work, moves) = panels[panel].refresh(&loads, now);
            second.moves += moves;
            for (node, work) in nodes.iter_mut().zip(work).filter(|it| it.1 > 0.0) {
                let at = node.requests.partition_point(|it| it.1 > work);
                node.requests.insert(at, (work, work, now));
            }
        }
        (0..NODES).for_each(|node| nodes[node].step(cores(node, now / SECOND), now, second));
        if has_tolls && now % REVIEW == REVIEW - 1 {
            let heard = loads;
            for (at, node) in nodes.iter_mut().enumerate() {
                let peers = (0..NODES).filter(|&it| it != at).filter_map(|it| heard[it].backlog);
                let backlog = Backlog(std::mem::take(&mut node.waited).max(0.0) / REVIEW as f32);
                let usual = Backlog::usual(peers.collect());
                loads[at] = node.controller.review(backlog, usual, STEP * REVIEW as u32);
            }
        }
        second.tolls = loads.map(|it| it.toll.factor());
    }
    all
}

fn p99(seconds: &[Second]) -> Duration {
    let mut waits = Vec::from_iter(seconds.iter().flat_map(|it| &it.waits));
    waits.sort_unstable();
    STEP * *waits[waits.len() * 99 / 100] as u32
}

fn missed(seconds: &[Second]) -> usize {
    seconds.iter().map(|it| it.missed).sum()
}

/// The share of the partitions read that had changed their replica since their panel's last refresh.
fn moved(seconds: &[Second]) -> f32 {
    let reads = PANELS * PARTITIONS * seconds.len() * SECOND / ROUND;
    seconds.iter().map(|it| it.moves).sum::<usize>() as f32 / reads as f32
}

fn cores(seconds: &[Second]) -> f32 {
    seconds.iter().map(|it| it.cores).sum::<f32>() / seconds.len() as f32
}

/// The least and the greatest toll of these nodes.
fn tolls(seconds: &[Second], nodes: Range<usize>) -> (f32, f32) {
    let all = seconds.iter().flat_map(|it| &it.tolls[nodes.clone()]);
    all.fold((f32::MAX, 0.0), |(least, most), &it| (least.min(it), most.max(it)))
}

/// The cores of nodes that are sound until they are warm, and of which the first few then keep only so many.
fn slowed(kept: &[f32]) -> impl Fn(usize, usize) -> f32 {
    |node, second| kept.get(node).copied().filter(|_| second >= WARM).unwrap_or(CORES)
}

#[test]
fn a_sound_cluster_has_no_tolls_even_while_its_caches_are_cold() {
    let all = run(60, true, slowed(&[]));
    assert!(p99(&all[..10]) > 20 * p99(&all[WARM..]), "the start was an overload");
    assert_eq!((tolls(&all, 0..NODES), moved(&all)), ((1.0, 1.0), 0.0));
}

#[test]
fn uniform_saturation_moves_nothing() {
    for least in [1.4, 1.0, 0.5] {
        let kept: [_; NODES] = std::array::from_fn(|node| least * (1.0 + 0.02 * node as f32));
        assert_eq!(moved(&run(70, true, slowed(&kept))), 0.0, "with {least} cores each");
    }
}

#[test]
fn slow_nodes_are_relieved_for_little_work_and_their_tolls_come_to_rest() {
    for (case, kept, most_cores) in [
        ("one", &[1.0][..], 8.5),
        ("one that must shed two thirds", &[0.4], 11.0),
        ("two", &[1.0, 1.0], 9.5),
        ("a stand-in that fills", &[1.0, 1.6], 9.0),
    ] {
        let [without, with] = [false, true].map(|has_tolls| run(150, has_tolls, slowed(kept)));
        assert!(20 * missed(&with[WARM..]) < missed(&without[WARM..]), "{case}");
        let settled = &with[110..];
        let (least, most) = tolls(settled, 0..1);
        assert!(missed(settled) <= 1 && p99(settled) < Duration::from_millis(100), "{case}");
        assert!(cores(settled) < most_cores, "{case} takes {} cores", cores(settled));
        assert!(least > 2.0 && most < 2.0 * least, "{case} has tolls of {least} to {most}");
        assert!(moved(settled) < 0.005, "{case} moves {}", moved(settled));
    }
}

#[test]
fn a_node_that_is_slow_while_all_caches_are_cold_is_relieved_as_soon_as_the_others_can() {
    let all = run(60, true, |node, _| if node == 0 { 1.0 } else { CORES });
    assert!(missed(&all[20..]) == 0 && p99(&all[20..]) < Duration::from_millis(100));
}

#[test]
fn a_node_that_recovers_gets_its_work_back_without_a_surge() {
    let cores_of = |node, second| if second < 70 { slowed(&[1.0])(node, second) } else { CORES };
    let (all, sound) = (run(140, true, cores_of), run(140, true, slowed(&[])));
    assert!(missed(&all[70..]) == 0 && p99(&all[70..]) <= 2 * p99(&sound[70..]));
    assert_eq!(tolls(&all[120..], 0..NODES), (1.0, 1.0));
    assert_eq!(cores(&all[130..]), cores(&sound[130..]));
}

#[test]
fn a_node_gives_up_its_leads_after_seconds_of_backlog_and_takes_them_back_once_it_has_no_toll() {
    let mut controller = TollController::default();
    let mut is_unfit_after = |seconds: usize, backlog| {
        let (usual, period) = (Some(Backlog(1.0)), STEP * REVIEW as u32);
        (0..4 * seconds).for_each(|_| _ = controller.review(Backlog(backlog), usual, period));
        controller.is_unfit_to_lead()
    };
    let steps = [(2, 50.0), (30, 0.0), (8, 50.0), (60, 2.0), (30, 0.0), (30, 0.0)];
    let found = steps.map(|(seconds, backlog)| is_unfit_after(seconds, backlog));
    assert_eq!(found, [false, false, true, true, true, false]);
}

#[test]
fn a_pause_or_a_node_without_peers_leaves_no_toll() {
    let (quarter, idle) = (Duration::from_millis(250), Backlog(0.0));
    let mut paused = TollController::default();
    paused.review(Backlog(50.0), Some(idle), 20 * quarter);
    let later = [(); 24].map(|()| paused.review(idle, Some(idle), quarter));
    assert_eq!(later[23].toll, Toll::NONE);

    let mut alone = TollController::default();
    assert!((0..100).all(|_| alone.review(Backlog(500.0), None, quarter).toll == Toll::NONE));
}

#[test]
fn queries_are_to_be_refused_only_for_a_shortage_that_tolls_cannot_end() {
    let (idle, full) = ((1.0, 1.0), (1.0, 30.0));
    for (case, all, expected) in [
        ("all keep up", &[idle, (1.0, 5.0), (1.0, 5.0)][..], Shortage::Unknown),
        ("a peer has just been slowed", &[idle, idle, (9.0, 70.0)], Shortage::Unknown),
        ("this node has", &[(9.0, 70.0), idle, idle], Shortage::Passing),
        ("a peer's scans cannot leave", &[idle, idle, (40.0, 70.0)], Shortage::Lasting),
        ("they have left at last", &[idle, idle, (32.0, 2.0)], Shortage::Unknown),
        ("most are full", &[idle, full, full], Shortage::Lasting),
        ("a node alone is full", &[full], Shortage::Lasting),
    ] {
        let load = |&(toll, it): &(f32, f32)| Load { toll: Toll(toll), backlog: Some(Backlog(it)) };
        assert_eq!(Shortage::of(Toll(all[0].0), all.iter().map(load)), expected, "{case}");
    }
}

#[test]
fn a_load_is_told_from_the_waits_of_a_release_without_tolls() {
    for (toll, backlog) in [(1.0, 0.0), (2.5, 7.25), (256.0, 1_000.0)] {
        let load = Load { toll: Toll::of(toll), backlog: Some(Backlog(backlog)) };
        let words = Words::from(load);
        assert_eq!((Load::from(words), &words[1..]), (load, &[0; 11][..]));
    }
    for waits in [[0; 12], [u32::MAX; 12], std::array::from_fn(|at| 70_000 + at as u32)] {
        assert_eq!(Load::from(waits), Load::default());
    }
}

/// A known issue: nothing takes off the part of a toll that all nodes share.
#[test]
#[should_panic(expected = "every node has a toll")]
fn a_queue_that_goes_round_saturated_nodes_leaves_one_without_a_toll() {
    let (mut controllers, period) = (<[TollController; 3]>::default(), STEP * REVIEW as u32);
    let mut loads = [Load::default(); 3];
    for review in 0..240 {
        let heard = loads;
        for (at, controller) in controllers.iter_mut().enumerate() {
            let peers = (0..3).filter(|&it| it != at).filter_map(|it| heard[it].backlog);
            let backlog = Backlog(if review / 12 % 3 == at { 80.0 } else { 5.0 });
            loads[at] = controller.review(backlog, Backlog::usual(peers.collect()), period);
        }
    }
    assert!(loads.iter().any(|it| it.toll.factor() < 2.0), "every node has a toll: {loads:?}");
}
