//! Callers and servers, over pipes in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncWriteExt, DuplexStream, duplex, split};
use tokio::runtime::Handle;
use trefoil_wire::{Caller, Replies, Service, serve};

const MIB: usize = 1 << 20;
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

#[tokio::test]
async fn notes_arrive_in_order() {
    let (caller, parrot) = parrot();
    let notes = [Bytes::from(vec![1; MIB]), Bytes::new(), "last".into()];
    notes.iter().cloned().for_each(|note| caller.tell(note));
    until(|| parrot.notes.lock().len() == notes.len()).await;
    assert!(*parrot.notes.lock() == notes);
}

#[tokio::test]
async fn garbage_ends_the_connection_at_either_end_without_a_panic() {
    for seed in 0..300 {
        // Small numbers, so that most of it reads as frames.
        let mut rng = SmallRng::seed_from_u64(seed);
        let byte = |_| if rng.random_ratio(1, 12) { rng.random_range(0..9) } else { 0 };
        let garbage = Bytes::from_iter((0..2000).map(byte));

        let (mut near, far) = duplex(10_000);
        near.write_all(&garbage).await.unwrap();
        near.shutdown().await.unwrap();
        serve(split(far).into(), Arc::new(Parrot::default())).await;

        let babble = async |mut far: DuplexStream, garbage: Bytes| far.write_all(&garbage).await;
        let caller = caller(move |far| _ = tokio::spawn(babble(far, garbage.clone())));
        caller.call(b"x", Bytes::new()).count().await;
    }
}
