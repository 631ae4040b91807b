//! How hostile a world is. Each seed draws its own mix, so that no one fault always hides another.

use std::time::Duration;

use rand::seq::IndexedRandom;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn any<T: Copy>(choices: &[T]) -> T {
    *choices.choose(&mut rand::rng()).expect("there is a choice")
}

pub fn up_to(longest: Duration) -> Duration {
    rand::random_range(Duration::ZERO..=longest)
}

/// Every duration is the longest of a uniform draw.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub latency: Duration,
    pub fsync: Duration,
    /// How long a job for another thread, such as applying or flushing, waits for its turn.
    pub job: Duration,
    /// The chance for a packet or a ping to be lost.
    pub loss: f64,
    /// The chance for any other call's connection to break.
    pub breakage: f64,
    /// The chance for any message to arrive late, by up to seconds.
    pub straggling: f64,
}

impl Weather {
    pub fn fair() -> Self {
        Self { latency: ms(1), fsync: ms(1), job: ms(1), loss: 0.0, breakage: 0.0, straggling: 0.0 }
    }

    pub fn stormy() -> Self {
        Self {
            latency: ms(any(&[1, 4, 20])),
            fsync: ms(any(&[2, 20, 100])),
            job: ms(any(&[1, 10, 100])),
            loss: any(&[0.0, 0.005, 0.03]),
            breakage: any(&[0.0, 0.02, 0.2]),
            straggling: any(&[0.0, 0.005, 0.05]),
        }
    }
}

/// How a cluster is set up.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub nodes: u32,
    pub seal_after: Duration,
    pub grace: Duration,
    pub buffer_bytes: usize,
    pub tail_entries: u64,
    /// Whether any clock may go wrong, or only the first node's.
    pub all_clocks_are_wild: bool,
}

impl Setup {
    pub fn draw() -> Self {
        Self {
            nodes: any(&[3, 3, 4, 5]),
            seal_after: ms(any(&[0, 0, 300, 1500])),
            grace: ms(any(&[1500, 60_000])),
            buffer_bytes: any(&[1 << 10, 1 << 20]),
            tail_entries: any(&[2, 1000]),
            all_clocks_are_wild: rand::random::<bool>() || super::clocks::are_wanted(),
        }
    }
}
