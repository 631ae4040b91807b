//! A bounded amount of memory that is taken before it is used.
//!
//! A [`Charge`] holds some of an [`Account`] until it is lowered or dropped. Those who find no room wait in order. Small
//! requests may overtake the first of them, but only until together they have had as much as it wants. So a bulk load
//! delays a small write for a moment at most, and small writes cannot starve the load.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Some memory that many share.
pub struct Account {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used: usize,
    waiting: VecDeque<(usize, oneshot::Sender<Charge>)>,
    /// The bytes that have overtaken the first of `waiting`.
    overtaken: usize,
    last_lowered: Option<Instant>,
}

/// Some bytes of an account.
pub struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl State {
    /// Takes room for a request that is not the first in the queue, and says whether it could.
    fn overtake(&mut self, bytes: usize, limit: usize) -> bool {
        let first = self.waiting.front().map(|it| it.0);
        let may = self.used + bytes <= limit && first.is_none_or(|it| self.overtaken + bytes < it);
        if may {
            self.used += bytes;
            self.overtaken = first.map_or(0, |_| self.overtaken + bytes);
        }
        may
    }

    /// Takes room for the next in the queue who can have it.
    fn next_served(&mut self, limit: usize) -> Option<(usize, oneshot::Sender<Charge>)> {
        while self.waiting.pop_front_if(|it| it.1.is_closed()).is_some() {
            self.overtaken = 0;
        }
        let (smallest, bytes) =
            self.waiting.iter().map(|it| it.0).enumerate().min_by_key(|it| it.1)?;
        if self.overtake(bytes, limit) {
            return self.waiting.remove(smallest);
        }
        let first = self.waiting.pop_front_if(|it| self.used + it.0 <= limit)?;
        (self.used, self.overtaken) = (self.used + first.0, 0);
        Some(first)
    }
}

impl Account {
    /// An account of so many bytes.
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, state: Mutex::default() })
    }

    /// The bytes that it has for all its charges together.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The bytes that they hold.
    pub fn used(&self) -> usize {
        self.state.lock().used
    }

    /// The part of the limit that each charge would have if all had the same. It takes no lock.
    pub fn equal_part(self: &Arc<Self>) -> usize {
        self.limit / Arc::strong_count(self).saturating_sub(1).max(1)
    }

    /// A charge of no bytes.
    pub fn open(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), bytes: 0 }
    }

    /// Waits for room. The caller must hold nothing that others need in order to give theirs back.
    pub async fn take(self: &Arc<Self>, bytes: usize) -> Charge {
        /// Has the queue move on if its first gives up.
        struct Queued<'a>(oneshot::Receiver<Charge>, &'a Arc<Account>);
        impl Drop for Queued<'_> {
            fn drop(&mut self) {
                self.0.close();
                self.1.change(|_| {});
            }
        }
        assert!(bytes <= self.limit, "a request fits an empty account");
        let (sender, receiver) = oneshot::channel();
        let mut queued = Queued(receiver, self);
        self.change(|state| state.waiting.push_back((bytes, sender)));
        (&mut queued.0).await.expect("it stays in the queue until it is served")
    }

    /// Takes room out of turn, and up to `overdraft` beyond the limit.
    pub fn overdraw(self: &Arc<Self>, bytes: usize, overdraft: usize) -> Option<Charge> {
        let mut state = self.state.lock();
        (state.used + bytes <= self.limit + overdraft).then(|| {
            state.used += bytes;
            Charge { account: self.clone(), bytes }
        })
    }

    /// When a charge was last [set](Charge::set) lower, which tells whether waiting is likely to help.
    pub fn last_lowered(&self) -> Option<Instant> {
        self.state.lock().last_lowered
    }

    /// Makes an edit, and serves those who can then have room.
    fn change(self: &Arc<Self>, edit: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        edit(&mut state);
        let served = Vec::from_iter(std::iter::from_fn(|| state.next_served(self.limit)));
        // A charge that nobody receives is dropped, which needs the lock.
        drop(state);
        for (bytes, waiter) in served {
            let _ = waiter.send(Charge { account: self.clone(), bytes });
        }
    }
}

impl Charge {
    /// What it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Makes it at least so many bytes, unless that means waiting. Says whether it has them.
    pub fn try_raise_to(&mut self, bytes: usize) -> bool {
        let (account, more) = (&self.account, bytes.saturating_sub(self.bytes));
        let has_them = more == 0 || account.state.lock().overtake(more, account.limit);
        self.bytes += if has_them { more } else { 0 };
        has_them
    }

    /// Makes it what is really in use. If that passes the limit, nobody gets more until it has come back.
    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes != before {
            self.account.change(|state| {
                state.used = state.used - before + bytes;
                state.last_lowered = (bytes < before).then(Instant::now).or(state.last_lowered);
            });
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.account.change(|state| state.used -= self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn queued(account: &Arc<Account>, bytes: usize) -> BoxFuture<'_, Charge> {
        let mut request = account.take(bytes).boxed();
        assert!((&mut request).now_or_never().is_none());
        request
    }

    fn charge(account: &Arc<Account>, bytes: usize) -> Charge {
        let mut charge = account.open();
        charge.set(bytes);
        charge
    }

    #[test]
    fn small_requests_overtake_a_large_one_only_until_they_have_had_as_much() {
        let account = Account::new(100);
        let mut full = charge(&account, 100);
        let (mut large, mut small) = (queued(&account, 30), queued(&account, 10));
        full.set(71);
        assert!((&mut small).now_or_never().is_some());
        assert!(account.open().try_raise_to(19));
        assert!(!account.open().try_raise_to(1));
        assert!((&mut large).now_or_never().is_none());
        full.set(70);
        assert!(large.now_or_never().is_some());
    }

    #[test]
    fn a_request_that_is_given_up_keeps_nobody_waiting() {
        let account = Account::new(100);
        let _half = charge(&account, 50);
        let first = queued(&account, 60);
        assert!(account.open().try_raise_to(50));
        let second = queued(&account, 40);
        drop(first);
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn only_an_overdraft_passes_the_limit_and_nobody_gets_room_until_it_has_come_back() {
        let account = Account::new(100);
        let _most = charge(&account, 90);
        let overdrawn = account.overdraw(50, 50).unwrap();
        assert!(account.overdraw(11, 50).is_none() && !account.open().try_raise_to(1));
        let waiting = queued(&account, 10);
        drop(overdrawn);
        assert!(waiting.now_or_never().is_some());
    }

    #[test]
    fn random_requests_stay_within_the_limit_and_all_are_served() {
        let (account, mut rng) = (Account::new(1000), SmallRng::seed_from_u64(1));
        let (mut held, mut waiting) = (Vec::<Charge>::new(), Vec::new());
        for step in 0.. {
            match rng.random_range(0..8) {
                0..3 if step < 20_000 => {
                    waiting.push(account.take(1 << rng.random_range(0..10)).boxed());
                }
                3 if !waiting.is_empty() => {
                    drop(waiting.remove(rng.random_range(0..waiting.len())))
                }
                _ if !held.is_empty() => drop(held.swap_remove(rng.random_range(0..held.len()))),
                _ if step >= 20_000 => break,
                _ => {}
            }
            waiting.retain_mut(|it| it.now_or_never().map(|it| held.push(it)).is_none());
            let used: usize = held.iter().map(|it| it.bytes).sum();
            assert!(used <= 1000 && (used > 0 || waiting.is_empty()), "step {step}");
        }
        assert_eq!(account.state.lock().used, 0);
    }
}
