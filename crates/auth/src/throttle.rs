//! The limit on failed logins.
//!
//! Failures are counted in leaky buckets: one for each user at each address, and a larger one for the
//! address as a whole. While a bucket is full, attempts are refused without their password being looked
//! at. There is deliberately no bucket for a user alone, since any stranger could fill it and lock that
//! user out.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

/// How many failures a bucket holds, and how long each takes to leak out.
struct Bucket {
    holds: u32,
    leak: Duration,
}

const USER_AT_ADDRESS: Bucket = Bucket { holds: 10, leak: Duration::from_secs(6) };
const ADDRESS: Bucket = Bucket { holds: 100, leak: Duration::from_secs(1) };
const MAX_BUCKETS: usize = 50_000;

type Key = (IpAddr, Option<String>);

/// The recent failed logins at one node.
#[derive(Default)]
pub struct Throttle {
    /// When each bucket will be empty.
    empty_at: HashMap<Key, Instant>,
    /// How many passwords of each user at each address may be wrong, and have not been counted yet.
    undecided: HashMap<Key, usize>,
}

impl Throttle {
    /// How long this user must wait before trying from this address, if at all.
    pub fn wait(&self, address: IpAddr, user: &str, now: Instant) -> Option<Duration> {
        if self.empty_at.is_empty() {
            return None;
        }
        let wait = |(key, bucket): (Key, Bucket)| {
            let held = self.empty_at.get(&key)?.saturating_duration_since(now);
            held.checked_sub(bucket.leak * (bucket.holds - 1)).filter(|wait| !wait.is_zero())
        };
        buckets(address, user).into_iter().filter_map(wait).max()
    }

    /// Counts a wrong password.
    pub fn note_failure(&mut self, address: IpAddr, user: &str, now: Instant) {
        if self.empty_at.len() >= MAX_BUCKETS {
            self.forget_emptiest_half();
        }
        for (key, bucket) in buckets(address, user) {
            let empty_at = self.empty_at.entry(key).or_insert(now);
            *empty_at = now.max(*empty_at) + bucket.leak;
        }
    }

    /// Whether this user has a password from this address that may yet be counted.
    pub fn is_undecided(&self, address: IpAddr, user: &str) -> bool {
        !self.undecided.is_empty() && self.undecided.contains_key(&user_at(address, user))
    }

    /// Notes such a password, until [`decide`](Self::decide) is called.
    pub fn defer(&mut self, address: IpAddr, user: &str) {
        *self.undecided.entry(user_at(address, user)).or_default() += 1;
    }

    /// Notes that it was right, or has been counted.
    pub fn decide(&mut self, address: IpAddr, user: &str) {
        let key = user_at(address, user);
        match self.undecided.get_mut(&key) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.undecided.remove(&key),
        }
    }

    fn forget_emptiest_half(&mut self) {
        let mut times: Vec<Instant> = self.empty_at.values().copied().collect();
        let median = *times.select_nth_unstable(MAX_BUCKETS / 2).1;
        self.empty_at.retain(|_, empty_at| *empty_at > median);
    }
}

fn buckets(address: IpAddr, user: &str) -> [(Key, Bucket); 2] {
    [(user_at(address, user), USER_AT_ADDRESS), ((source(address), None), ADDRESS)]
}

fn user_at(address: IpAddr, user: &str) -> Key {
    (source(address), Some(user.to_owned()))
}

/// The address by which a stranger is counted. With IPv6, one host usually has a whole /64 to choose from.
pub(crate) fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn guessing_slows_only_that_user_at_that_address() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        for _ in 0..10 {
            assert_eq!(throttle.wait(ip("10.0.0.1"), "ada", now), None);
            throttle.note_failure(ip("10.0.0.1"), "ada", now);
        }
        let wait = throttle.wait(ip("::ffff:10.0.0.1"), "ada", now).unwrap();
        assert_eq!(throttle.wait(ip("10.0.0.1"), "ada", now + wait), None);
        assert_eq!(throttle.wait(ip("10.0.0.1"), "bob", now), None);
        assert_eq!(throttle.wait(ip("10.0.0.2"), "ada", now), None);
    }

    #[test]
    fn trying_many_names_slows_the_whole_network_of_a_host() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        (0..100)
            .for_each(|n| throttle.note_failure(ip(&format!("2001::{n}")), &n.to_string(), now));
        assert!(throttle.wait(ip("2001::ffff"), "ada", now).is_some());
    }

    #[test]
    fn a_flood_of_addresses_is_bounded_and_frees_no_guesser() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        (0..10).for_each(|_| throttle.note_failure(ip("10.0.0.1"), "ada", now));
        (0..100_000).for_each(|n| throttle.note_failure(Ipv4Addr::from(n).into(), "x", now));
        assert!(throttle.empty_at.len() <= MAX_BUCKETS + 1);
        assert!(throttle.wait(ip("10.0.0.1"), "ada", now).is_some());
    }
}
