//! A lock that goes to the most urgent of those who wait for it, and to the earliest among equals.

use std::collections::BTreeSet;

use tokio::sync::watch;

pub(super) struct PriorityLock<P>(watch::Sender<State<P>>);

struct State<P> {
    arrivals: u64,
    holder: Option<u64>,
    /// The holder and those who wait. The least priority is the most urgent.
    places: BTreeSet<(P, u64)>,
}

/// A place in the queue, or the lock itself, until it is dropped.
pub(super) struct Place<'a, P: Ord + Copy>(&'a PriorityLock<P>, (P, u64));

impl<P: Ord + Copy> PriorityLock<P> {
    pub fn new() -> Self {
        Self(watch::Sender::new(State { arrivals: 0, holder: None, places: BTreeSet::new() }))
    }

    pub async fn lock(&self, priority: P) -> Place<'_, P> {
        let (mut changes, mut key) = (self.0.subscribe(), (priority, 0));
        self.0.send_if_modified(|state| {
            state.arrivals += 1;
            key.1 = state.arrivals;
            state.places.insert(key);
            false
        });
        let place = Place(self, key);
        let take = |state: &mut State<P>| {
            let is_next = state.holder.is_none() && state.places.first() == Some(&key);
            is_next && state.holder.replace(key.1).is_none()
        };
        while !self.0.send_if_modified(take) {
            changes.changed().await.expect("it holds the sender");
        }
        place
    }
}

impl<P: Ord + Copy> Drop for Place<'_, P> {
    fn drop(&mut self) {
        let Self(lock, key) = self;
        lock.0.send_modify(|state| {
            state.places.remove(key);
            state.holder.take_if(|holder| *holder == key.1);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_most_urgent_goes_next_and_one_that_gives_up_holds_nobody_back() {
        let lock = PriorityLock::new();
        let held = lock.lock(9).now_or_never().unwrap();
        let [mut late, mut quitter, mut first, mut second] =
            [5, 1, 3, 3].map(|priority| Box::pin(lock.lock(priority)));
        for waiting in [&mut late, &mut quitter, &mut first, &mut second] {
            assert!(waiting.now_or_never().is_none());
        }
        drop((quitter, held));
        assert!((&mut late).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(first.now_or_never().unwrap());
        assert!((&mut late).now_or_never().is_none());
        drop(second.now_or_never().unwrap());
        assert!(late.now_or_never().is_some());
    }
}
