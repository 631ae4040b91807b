//! A map that forgets what has not been used lately.
//!
//! Entries go into the young generation, and move back there when they are used. When it is full it
//! becomes the old one, whose entries are dropped. So what is in use survives any flood of what is not.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

pub(super) struct Recent<K, V> {
    /// The weight at which a generation is full.
    capacity: usize,
    generations: Mutex<Generations<K, V>>,
}

struct Generations<K, V> {
    young: HashMap<K, (V, usize)>,
    old: HashMap<K, (V, usize)>,
    /// Of all that has been put into `young`.
    weight: usize,
}

impl<K: Hash + Eq, V: Clone> Recent<K, V> {
    pub fn new(capacity: usize) -> Self {
        let generations = Generations { young: HashMap::new(), old: HashMap::new(), weight: 0 };
        Self { capacity: capacity / 2, generations: Mutex::new(generations) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let mut generations = self.generations.lock();
        if let Some((value, _)) = generations.young.get(key) {
            return Some(value.clone());
        }
        let (key, (value, weight)) = generations.old.remove_entry(key)?;
        drop(generations);
        self.insert(key, value.clone(), weight);
        Some(value)
    }

    pub fn insert(&self, key: K, value: V, weight: usize) {
        let mut generations = self.generations.lock();
        let mut forgotten = HashMap::new();
        if generations.weight + weight > self.capacity {
            let young = std::mem::take(&mut generations.young);
            forgotten = std::mem::replace(&mut generations.old, young);
            generations.weight = 0;
        }
        generations.weight += weight;
        generations.old.remove(&key);
        generations.young.insert(key, (value, weight));
        // Nobody need wait while a generation is freed.
        drop((generations, forgotten));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_in_use_outlives_a_flood_that_is_itself_forgotten() {
        let recent = Recent::new(100);
        recent.insert(0, "in use", 10);
        for key in 1..1000 {
            recent.insert(key, "once", 10);
            assert_eq!(recent.get(&0), Some("in use"));
        }
        let generations = recent.generations.lock();
        assert!(generations.young.len() + generations.old.len() <= 10);
    }
}
