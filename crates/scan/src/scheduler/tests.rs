use std::sync::mpsc;

use super::*;

const MS: Duration = Duration::from_millis(1);

fn request(scheduler: &Arc<Scheduler>, price: Duration) -> Request {
    scheduler.request(Account::default(), price)
}

async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        tokio::time::sleep(MS).await;
    }
}

#[tokio::test]
async fn a_small_request_finds_a_thread_while_large_ones_hold_theirs() {
    let scheduler = Scheduler::new(1);
    let large = [(); 3].map(|()| request(&scheduler, 100 * MS));
    let held = large.each_ref().map(|request| {
        let (release, released) = mpsc::channel::<()>();
        (release, request.spawn(async move { Ok(released.recv().is_ok()) }))
    });
    until(|| scheduler.state.lock().threads.busy == [0, 0, 1]).await;

    let name = async { Ok(std::thread::current().name().map(str::to_owned)) };
    assert_eq!(request(&scheduler, MS).spawn(name).await.unwrap().unwrap(), "scan");
    assert_eq!(scheduler.state.lock().queue.ready(), [0, 0, 2]);
    drop((held, large));
    until(|| scheduler.tasks() == 0).await;
    scheduler.stop();
}

#[tokio::test]
async fn work_that_outruns_its_price_becomes_large_and_ends_when_it_is_dropped() {
    let scheduler = Scheduler::new(1);
    let liar = request(&scheduler, MS);
    let endless = liar.spawn::<(), _>(async {
        loop {
            tokio::task::yield_now().await;
        }
    });
    until(|| liar.meter.total() > 20 * MS).await;
    drop(endless);
    until(|| scheduler.tasks() == 0).await;
    assert!(liar.finish().1);
    assert_eq!(scheduler.state.lock().queue.ready(), [0; 3]);
    scheduler.stop();
}

#[tokio::test]
async fn work_that_outruns_its_price_gives_way_to_cheaper_work_but_for_its_fair_turns() {
    const TURNS: usize = 30;
    let (scheduler, order) =
        (Scheduler::new(1), Arc::<Mutex<Vec<(std::thread::ThreadId, &str)>>>::default());
    let take_turns = |name, turns| {
        let order = order.clone();
        async move {
            for _ in 0..turns {
                order.lock().push((std::thread::current().id(), name));
                tokio::task::yield_now().await;
            }
            Ok(())
        }
    };
    // With one thread for small requests, the order of its turns is the queue's alone.
    scheduler.state.lock().started[0] = 1;
    let liar = request(&scheduler, MS);
    let _endless = liar.spawn(take_turns("liar", usize::MAX));
    until(|| liar.meter.total() > 70 * MS).await;
    request(&scheduler, 4 * MS).spawn(take_turns("honest", TURNS)).await.unwrap();
    scheduler.stop();

    let all = order.lock();
    let thread = all.iter().find(|it| it.1 == "honest").unwrap().0;
    let order = Vec::from_iter(all.iter().filter(|it| it.0 == thread).map(|it| it.1));
    let from = order.iter().position(|&it| it == "honest").unwrap();
    let to = order.iter().rposition(|&it| it == "honest").unwrap();
    let passed_by = order[from..to].iter().filter(|&&it| it == "liar").count();
    assert_eq!(order[from..=to].len() - passed_by, TURNS);
    assert!(passed_by <= TURNS / 3, "{passed_by}");
}

#[tokio::test]
async fn tasks_have_their_requests_class_and_their_callers_timers_and_may_panic() {
    let scheduler = Scheduler::new(2);
    let study = scheduler.request(Account { class: Class::Analyst, ..Account::default() }, MS);
    let class = || tokio::time::sleep(MS).map(|()| Ok(pools::class()));
    assert_eq!(study.spawn(async move { class().await }).await, Ok(Class::Analyst));
    let panel = request(&scheduler, MS);
    assert!(panel.spawn::<(), _>(async { panic!("on purpose") }).await.is_err());
    assert_eq!(panel.spawn(async move { class().await }).await, Ok(Class::Panel));

    scheduler.stop();
    let error = panel.spawn(async { Ok(()) }).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn a_request_that_would_wait_for_minutes_is_refused_at_once() {
    let scheduler = Scheduler::new(1);
    let requests = [(); 60].map(|()| request(&scheduler, Duration::ZERO));
    let priced = futures::future::try_join_all(requests.iter().map(|it| it.priced_at(1000 * MS)));
    assert_eq!(priced.await.unwrap_err().kind, ErrorKind::Overloaded);
    assert_eq!(request(&scheduler, Duration::ZERO).priced_at(3 * MS).await, Ok(1));
}

#[test]
fn each_tier_gets_the_cores_that_smaller_ones_leave() {
    for (case, busy, ready, wanted) in [
        ("an idle node", [0, 0, 0], [0, 0, 20], [0, 0, 8]),
        ("beside smaller ones", [2, 1, 0], [1, 1, 20], [1, 1, 3]),
        ("smaller ones come later", [0, 0, 8], [2, 20, 20], [2, 6, 0]),
        ("small ones come last", [0, 8, 8], [20, 20, 20], [8, 0, 0]),
        ("small ones fill the cores", [8, 0, 0], [20, 20, 20], [0, 0, 0]),
    ] {
        let threads = Threads { cores: 8, busy, ..Threads::default() };
        assert_eq!(threads.wanted(ready), wanted, "{case}");
    }
}

#[test]
fn a_few_threads_give_fair_turns_to_larger_tiers_only_while_those_are_crowded_out() {
    for (case, small, lent, last) in [
        ("room for all", 4, 0, Tier::Small),
        ("crowded", 7, 1, Tier::Huge),
        ("enough", 7, 2, Tier::Small),
    ] {
        let threads = Threads { cores: 8, lent: [lent, 0, 0], ..Threads::default() };
        assert_eq!(
            threads.may_take(Tier::Small, [small, 0, 9]),
            Some(Tier::Small..=last),
            "{case}"
        );
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_request_runs_at_the_priority_of_its_size() {
    let scheduler = Scheduler::new(4);
    scheduler.start();
    for (ms, priority) in [1, 20, 500].into_iter().zip(PRIORITIES) {
        let niceness = async {
            let stat = std::fs::read_to_string("/proc/thread-self/stat")?;
            Ok(stat.split(' ').nth(18).unwrap().parse::<i32>().unwrap())
        };
        assert_eq!(request(&scheduler, ms * MS).spawn(niceness).await, Ok(priority.niceness()));
    }
    scheduler.stop();
}

#[tokio::test]
async fn more_lanes_begin_only_once_a_request_has_outrun_its_price() {
    let scheduler = Scheduler::new(4);
    for (is_dear, expected) in [(false, 1), (true, 4)] {
        let (request, begun) = (Arc::new(request(&scheduler, MS)), Arc::<AtomicUsize>::default());
        let lane = |begun: Arc<AtomicUsize>| async move {
            begun.fetch_add(1, Relaxed);
            while is_dear && begun.load(Relaxed) < 4 {
                tokio::task::yield_now().await;
            }
            Ok::<_, Error>(())
        };
        let (own, lanes) =
            (request.clone(), Vec::from_iter((0..9).map(|_| Box::pin(lane(begun.clone())))));
        let ends = request.spawn(async move { own.widen(1, lanes).await }).await;
        assert_eq!(ends.unwrap().len(), expected);
    }
    scheduler.stop();
}
