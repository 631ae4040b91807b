//! Callers and servers, over pipes in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::runtime::Handle;
use trefoil_wire::{Answering, Caller, Inflow, Replier, Replies, Service, serve};

const MIB: usize = 1 << 20;
const NEVER: Duration = Duration::from_secs(3600);
const TICK: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Parrot {
    /// Each endless stream holds a clone.
    streams: Arc<()>,
    produced: AtomicUsize,
    notes: Mutex<Vec<Bytes>>,
}

impl Service for Parrot {
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes> {
        match &request[..] {
            b"panic" => panic!("a service has a bug"),
            b"hang" => stream::pending().boxed(),
            b"endless" => {
                let (alive, reply) = (self.streams.clone(), Bytes::from(vec![0; MIB]));
                let next = move || (self.produced.fetch_add(1, SeqCst), &alive, reply.clone()).2;
                stream::repeat_with(next).boxed()
            }
            _ => stream::iter([request.clone(), request]).boxed(),
        }
    }

    fn take_note(&self, note: Bytes) {
        self.notes.lock().push(note);
    }
}

/// A caller whose every connection has its other end given to `accept`.
fn caller(accept: impl Fn(DuplexStream) + Send + Sync + 'static) -> Caller {
    Caller::new(Handle::current(), TICK, move || {
        let (near, far) = duplex(10_000);
        accept(far);
        async { Ok(split(near).into()) }
    })
}

fn parrot() -> (Caller, Arc<Parrot>) {
    let parrot = Arc::new(Parrot::default());
    let service = parrot.clone();
    (caller(move |far| _ = tokio::spawn(serve(split(far).into(), service.clone()))), parrot)
}

async fn all(replies: Replies) -> Result<Vec<Bytes>, bool> {
    replies.try_collect().await.map_err(|broken| broken.maybe_received)
}

async fn until(condition: impl Fn() -> bool) {
    let met = async {
        while !condition() {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), met).await.expect("it never happened");
}

#[tokio::test]
async fn calls_of_any_size_share_a_connection_and_each_gets_its_own_replies() {
    let (caller, _) = parrot();
    let requests = [0, 5 * MIB, 1, 9_987, 20_000].map(|size| Bytes::from(vec![size as u8; size]));
    let calls = requests.clone().map(|request| caller.call(b"to", request));
    for (request, replies) in requests.into_iter().zip(calls).rev() {
        let expected = Bytes::from([b"to", &request[..]].concat());
        assert!(all(replies).await == Ok(vec![expected; 2]));
    }
}

#[tokio::test]
async fn a_slow_reader_holds_up_only_its_own_call_and_dropping_it_stops_the_work() {
    let (caller, parrot) = parrot();
    let mut endless = caller.call(b"endless", Bytes::new());
    assert_eq!(endless.by_ref().take(20).count().await, 20);
    assert!(all(caller.call(b"other", Bytes::new())).await.is_ok());
    assert!(parrot.produced.load(SeqCst) < 27);
    assert_eq!(Arc::strong_count(&parrot.streams), 2);

    drop(endless);
    until(|| Arc::strong_count(&parrot.streams) == 1).await;
}

#[tokio::test]
async fn paced_replies_come_whole_and_in_order_and_a_slow_reader_holds_up_no_other() {
    let inflow = Inflow::new(100_000, TICK);
    let callers = [(); 3].map(|()| parrot().0.paced_by(Some(inflow.clone())));
    let mut unread = callers[0].call(b"endless", Bytes::new());
    assert_eq!(unread.next().await.unwrap().unwrap().len(), MIB);

    let sizes = [0, 1, 16_384, 16_385, 32_768, 32_769, 57_768, 3 * MIB];
    let requests = sizes.map(|size| Bytes::from_iter((0..size).map(|at| (at % 251) as u8)));
    let each = callers.iter().flat_map(|caller| requests.iter().map(move |it| (caller, it)));
    let calls: Vec<_> = each.map(|(caller, it)| (it, caller.call(&[], it.clone()))).collect();
    for (request, replies) in calls.into_iter().rev() {
        assert!(all(replies).await == Ok(vec![request.clone(); 2]));
    }
    assert_eq!(unread.take(10).count().await, 10);
}

/// A caller of a parrot whose bytes take a while to come back. `on_the_way` counts them meanwhile, and
/// keeps the most that there ever were. Once so many have come, the rest never do.
fn far_away(on_the_way: Arc<[AtomicUsize; 2]>, stalls_after: usize) -> Caller {
    Caller::new(Handle::current(), NEVER, move || {
        let [(requests, heard), (said, mut sent), (mut arrived, replies)] =
            [8 * MIB; 3].map(duplex);
        tokio::spawn(serve((heard, said).into(), Arc::new(Parrot::default())));
        let on_the_way = on_the_way.clone();
        tokio::spawn(async move {
            let ([now, most], mut bytes, mut total) =
                (&*on_the_way, Vec::with_capacity(8 * MIB), 0);
            while sent.read_buf(&mut bytes).await.is_ok_and(|read| read > 0) {
                most.fetch_max(now.fetch_add(bytes.len(), SeqCst) + bytes.len(), SeqCst);
                let delay = if total < stalls_after { Duration::from_millis(1) } else { NEVER };
                tokio::time::sleep(delay).await;
                now.fetch_sub(bytes.len(), SeqCst);
                total += bytes.len();
                let _ = arrived.write_all(&bytes).await;
                bytes.clear();
            }
        });
        async { Ok((replies, requests).into()) }
    })
}

#[tokio::test]
async fn many_servers_together_send_no_more_at_once_than_the_inflow_and_what_is_free() {
    let most_on_the_way = async |inflow: Option<Inflow>| {
        let on_the_way = Arc::<[AtomicUsize; 2]>::default();
        let callers =
            [(); 20].map(|()| far_away(on_the_way.clone(), usize::MAX).paced_by(inflow.clone()));
        join_all(callers.iter().map(|it| it.call(b"endless", Bytes::new()).take(1).count())).await;
        on_the_way[1].load(SeqCst)
    };
    assert!(most_on_the_way(None).await > 20 * MIB);
    assert!(most_on_the_way(Some(Inflow::new(400_000, NEVER))).await < 400_000 + 20 * 34_000);
}

#[tokio::test]
async fn servers_that_stall_with_grants_in_hand_hold_up_no_other_for_good() {
    let (inflow, on_the_way) = (Inflow::new(400_000, TICK), Arc::<[AtomicUsize; 2]>::default());
    let call = |stalls_after| {
        let caller = far_away(on_the_way.clone(), stalls_after).paced_by(Some(inflow.clone()));
        caller.call(b"endless", Bytes::new())
    };
    let _stalled = [1; 5].map(call);
    until(|| on_the_way[0].load(SeqCst) >= 400_000).await;
    let reading = tokio::time::timeout(Duration::from_secs(60), call(usize::MAX).take(2).count());
    assert_eq!(reading.await, Ok(2));
}

#[tokio::test]
async fn a_panic_ends_one_call_and_a_long_wait_ends_none() {
    let (caller, _) = parrot();
    let hanging = caller.call(b"hang", Bytes::new());
    assert_eq!(all(caller.call(b"panic", Bytes::new())).await, Ok(Vec::new()));
    assert!(tokio::time::timeout(20 * TICK, all(hanging)).await.is_err());
}

#[tokio::test]
async fn a_failure_says_whether_the_request_may_have_arrived() {
    let refused =
        Caller::new(Handle::current(), TICK, async || Err(io::ErrorKind::NotFound.into()));
    assert_eq!(all(refused.call(b"x", Bytes::new())).await, Err(false));
    assert_eq!(all(caller(drop).call(b"x", Bytes::new())).await, Err(true));
}

#[tokio::test]
async fn a_silent_connection_is_given_up_and_the_next_call_dials_again() {
    let kept = Arc::new(Mutex::new(Vec::new()));
    let keeping = kept.clone();
    let caller = caller(move |far| keeping.lock().push(far));
    for dialled in 1..=2 {
        assert_eq!(all(caller.call(b"x", Bytes::new())).await, Err(true));
        assert_eq!(kept.lock().len(), dialled);
    }
}

/// A caller whose first connection leads to `first`, and all others to a parrot. It counts them.
fn with_one_bad_connection(
    tick: Duration,
    first: impl Fn(DuplexStream) + Send + Sync + 'static,
) -> (Caller, Arc<AtomicUsize>) {
    let dialled = Arc::new(AtomicUsize::new(0));
    let count = dialled.clone();
    let caller = Caller::new(Handle::current(), tick, move || {
        let (near, far) = duplex(10_000);
        match count.fetch_add(1, SeqCst) {
            0 => first(far),
            _ => drop(tokio::spawn(serve(split(far).into(), Arc::new(Parrot::default())))),
        }
        async { Ok(split(near).into()) }
    });
    (caller.replacing_silent_connections(|| true), dialled)
}

#[tokio::test]
async fn a_connection_that_alone_is_silent_gives_way_to_a_new_one_while_calls_keep_coming() {
    let (caller, dialled) = with_one_bad_connection(10 * TICK, std::mem::forget);
    let (first, mut later) = (caller.call(b"x", Bytes::new()).try_collect::<Vec<_>>(), Vec::new());
    let calling = async {
        loop {
            later.push(caller.call(b"x", Bytes::new()));
            tokio::time::sleep(TICK / 4).await;
        }
    };
    let broken = tokio::select! {
        outcome = first => outcome.unwrap_err(),
        never = calling => never,
    };
    assert!(broken.why.contains("a new one answers"), "{}", broken.why);
    assert!(all(caller.call(b"x", Bytes::new())).await.is_ok());
    assert_eq!(dialled.load(SeqCst), 3);
}

#[tokio::test]
async fn a_slow_connection_is_kept_although_its_probes_wait_behind_a_long_request() {
    let (caller, dialled) = with_one_bad_connection(20 * TICK, |far| {
        let ((mut requests, replies), (mut slowed, arrived)) = (split(far), duplex(10_000));
        tokio::spawn(serve((arrived, replies).into(), Arc::new(Parrot::default())));
        tokio::spawn(async move {
            let mut bytes = [0; 2048];
            while let Ok(count @ 1..) = requests.read(&mut bytes).await {
                slowed.write_all(&bytes[..count]).await.unwrap();
                tokio::time::sleep(TICK / 4).await;
            }
        });
    });
    assert!(all(caller.call(b"x", vec![0; MIB / 2].into())).await.is_ok());
    assert!(dialled.load(SeqCst) <= 2);
}

#[tokio::test]
async fn a_call_finds_a_reset_that_only_the_other_end_has_seen_before_the_first_tick() {
    // A tick never comes sooner than this. The reset is found in a quarter of it.
    let (tick, began) = (Duration::from_secs(24), std::time::Instant::now());
    let caller = Caller::new(Handle::current(), tick, move || {
        let (near, mut far) = duplex(10_000);
        // It takes the request, and the next thing that it is sent is answered by a reset.
        tokio::spawn(async move {
            let mut bytes = [0; 100];
            far.read(&mut bytes).await.and(far.read(&mut bytes).await)
        });
        async { Ok(split(near).into()) }
    });
    assert_eq!(all(caller.call(b"x", Bytes::new())).await, Err(true));
    assert!(began.elapsed() < tick);
}

#[tokio::test]
async fn notes_arrive_in_order() {
    let (caller, parrot) = parrot();
    let notes = [Bytes::from(vec![1; MIB]), Bytes::new(), "last".into()];
    notes.iter().for_each(|note| {
        caller.tell(&[note.slice(..note.len() / 2), note.slice(note.len() / 2..)])
    });
    until(|| parrot.notes.lock().len() == notes.len()).await;
    assert!(*parrot.notes.lock() == notes);
}

#[tokio::test]
async fn garbage_ends_the_connection_at_either_end_without_a_panic() {
    for seed in 0..300 {
        // Small numbers, so that most of it reads as frames.
        let mut rng = SmallRng::seed_from_u64(seed);
        let byte = |_| if rng.random_ratio(1, 12) { rng.random_range(0..13) } else { 0 };
        let garbage = Bytes::from_iter((0..2000).map(byte));

        let (mut near, far) = duplex(10_000);
        near.write_all(&garbage).await.unwrap();
        near.shutdown().await.unwrap();
        serve(split(far).into(), Arc::new(Parrot::default())).await;

        let babble = async |mut far: DuplexStream, garbage: Bytes| far.write_all(&garbage).await;
        let caller = caller(move |far| _ = tokio::spawn(babble(far, garbage.clone())));
        let caller = caller.paced_by((seed % 2 == 0).then(|| Inflow::new(1000, TICK)));
        caller.call(b"x", Bytes::new()).count().await;
    }
}

/// Answers without a task: at once, from another thread, or never.
#[derive(Default)]
struct Direct {
    /// Each call that is never answered holds a clone.
    held: Arc<()>,
}

impl Service for Direct {
    fn answer(self: Arc<Self>, _: Bytes) -> BoxStream<'static, Bytes> {
        unreachable!("it begins every request itself")
    }

    fn begin(self: Arc<Self>, request: Bytes, replier: Replier) -> Answering {
        match &request[..] {
            b"panic" => panic!("a service has a bug"),
            b"hold" => return Box::new((replier, self.held.clone())),
            b"give up" => drop(replier),
            b"at once" => replier.send_only(request),
            _ => drop(std::thread::spawn(move || replier.send_only(request))),
        }
        Box::new(())
    }
}

#[tokio::test]
async fn any_thread_can_send_a_calls_only_reply_and_a_call_ends_with_its_replier() {
    let service = Arc::new(Direct::default());
    let served = service.clone();
    let caller = caller(move |far| _ = tokio::spawn(serve(split(far).into(), served.clone())));
    let caller = caller.paced_by(Some(Inflow::new(100_000, TICK)));

    let held = caller.call(b"hold", Bytes::new());
    for request in [&b"panic"[..], b"give up"] {
        assert_eq!(all(caller.call(request, Bytes::new())).await, Ok(Vec::new()));
    }
    for request in ["at once".into(), "short".into(), Bytes::from(vec![7; 5 * MIB])] {
        assert!(all(caller.call(&[], request.clone())).await == Ok(vec![request]));
    }
    assert_eq!(Arc::strong_count(&service.held), 2);
    drop(held);
    until(|| Arc::strong_count(&service.held) == 1).await;
}
