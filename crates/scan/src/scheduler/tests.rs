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
    until(|| scheduler.state.lock().threads.busy == [0, 1]).await;

    let name = async { Ok(std::thread::current().name().map(str::to_owned)) };
    assert_eq!(request(&scheduler, MS).spawn(name).await.unwrap().unwrap(), "scan");
    assert_eq!(scheduler.state.lock().queue.ready(), [0, 2]);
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
    assert_eq!(scheduler.load(), Load::default());
    scheduler.stop();
}

#[tokio::test]
async fn work_that_outruns_its_price_gives_way_to_cheaper_work_but_for_its_fair_turns() {
    const TURNS: usize = 30;
    let (scheduler, order) = (Scheduler::new(1), Arc::<Mutex<Vec<&str>>>::default());
    let take_turns = |name, turns| {
        let order = order.clone();
        async move {
            for _ in 0..turns {
                order.lock().push(name);
                tokio::task::yield_now().await;
            }
            Ok(())
        }
    };
    // With one thread, the order of the turns is the queue's alone.
    scheduler.state.lock().started = 1;
    let liar = request(&scheduler, MS);
    let _endless = liar.spawn(take_turns("liar", usize::MAX));
    until(|| liar.meter.total() > 200 * MS).await;
    request(&scheduler, 4 * MS).spawn(take_turns("honest", TURNS)).await.unwrap();
    scheduler.stop();

    let order = order.lock();
    let from = order.iter().position(|&it| it == "honest").unwrap();
    let to = order.iter().rposition(|&it| it == "honest").unwrap();
    let passed_by = order[from..to].iter().filter(|&&it| it == "liar").count();
    assert!((TURNS / 3 - 1..=TURNS / 3).contains(&passed_by), "{passed_by}");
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
fn large_requests_get_the_threads_that_small_ones_leave() {
    for (case, busy, ready, most_for_large, wanted) in [
        ("an idle node", [0, 0], [0, 20], 8, 8),
        ("beside small ones", [2, 0], [1, 20], 8, 6),
        ("small ones come later", [0, 8], [20, 20], 8, 8),
        ("small ones fill the cores", [8, 0], [20, 20], 8, 0),
        ("other nodes want the cores", [0, 3], [0, 20], 4, 1),
    ] {
        let threads = Threads { cores: 8, busy, coming: 0, most_for_large };
        assert_eq!(threads.wanted(ready), wanted, "{case}");
    }
}

#[test]
fn large_requests_leave_the_cores_that_others_take_and_come_back() {
    let mut threads = Threads { cores: 8, busy: [0, 6], coming: 0, most_for_large: 8 };
    let most = [true, true, true, false, false, false, false, false].map(|was_taken| {
        threads.note_offer(was_taken);
        threads.most_for_large
    });
    assert_eq!(most, [5, 4, 4, 5, 6, 7, 8, 8]);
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
