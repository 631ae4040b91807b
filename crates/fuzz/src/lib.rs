//! A seeded mutation fuzzer, for the tests of the parsers.
//!
//! A *target* is a test whose name begins with `fuzz_`. It gives [`Fuzzer::run`] some valid inputs and a
//! parser. The parser may refuse what it is fed, but it must not panic, or ask for memory out of all
//! proportion. An input that draws a new kind of answer is kept and mutated further, which leads the
//! search inwards without the coverage counters that would need a nightly compiler.
//!
//! In `cargo xtask test`, each target makes a fixed number of tries from a fixed seed. `cargo xtask fuzz`
//! gives each some time and a new seed, by `TREFOIL_FUZZ_SECONDS` and `TREFOIL_FUZZ_SEED`.

mod memory;
mod mutate;

pub use memory::peak_of;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MAX_CORPUS: usize = 4096;
const SHOWN_BYTES: usize = 400;

thread_local! {
    /// While a target runs on this thread: where it last panicked, and the message.
    static LAST_PANIC: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

/// How a target is fuzzed.
pub struct Fuzzer {
    tries: u64,
    keeps_crc: bool,
}

impl Fuzzer {
    /// Makes this many tries, unless it is given a time instead.
    pub fn new(tries: u64) -> Self {
        Self { tries, keeps_crc: false }
    }

    /// Makes most mutations such that every CRC-32 over them still fits. Otherwise a format with
    /// checksums would refuse every input before its parser saw any.
    pub fn past_checksums(self) -> Self {
        Self { keeps_crc: true, ..self }
    }

    /// Feeds `parse` mutations of the `valid` inputs, each with the number of the one that it came from.
    /// It panics at the end if there was any finding, or if the parser never got anywhere.
    pub fn run<T, E: ToString>(
        self,
        valid: &[impl AsRef<[u8]>],
        mut parse: impl FnMut(usize, &[u8]) -> Result<T, E>,
    ) {
        let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().expect("a number"));
        let seed = number("TREFOIL_FUZZ_SEED").unwrap_or(1);
        let end = number("TREFOIL_FUZZ_SECONDS").map(|it| Instant::now() + Duration::from_secs(it));
        let mut corpus: Vec<_> = valid.iter().map(|it| it.as_ref().to_vec()).enumerate().collect();
        for (origin, input) in &corpus {
            let refusal = parse(*origin, input).err().map(|error| error.to_string());
            assert_eq!(refusal, None, "input {origin} is meant to be valid");
        }

        let (mut random, mut answers) = (StdRng::seed_from_u64(seed), HashSet::new());
        let (mut tries, mut accepted, mut findings) = (0, 0, BTreeMap::new());
        while end.map_or(tries < self.tries, |end| Instant::now() < end) {
            tries += 1;
            // Half begin from a valid input, since those reach furthest.
            let among = if random.random() { valid.len() } else { corpus.len() };
            let (origin, mut input) = corpus[random.random_range(0..among)].clone();
            let other = &corpus[random.random_range(0..corpus.len())].1;
            mutate::mutate(&mut input, other, self.keeps_crc, &mut random);
            match watch(|| parse(origin, &input).err().map(|error| error.to_string())) {
                Ok(refusal) => {
                    accepted += u64::from(refusal.is_none());
                    if corpus.len() < MAX_CORPUS && answers.insert((origin, refusal.map(kind_of))) {
                        corpus.push((origin, input));
                    }
                }
                Err((place, message)) => {
                    let shown = input[..input.len().min(SHOWN_BYTES)].escape_ascii();
                    let finding =
                        || format!("{message}\n    try {tries}, from input {origin}: {shown}");
                    findings.entry(place).or_insert_with(finding);
                }
            }
        }

        let (thread, kinds) = (std::thread::current(), answers.len());
        let name = thread.name().unwrap_or_default();
        println!(
            "{name}: seed {seed}, {tries} tries, {accepted} accepted, {kinds} kinds of answer"
        );
        let findings: Vec<_> =
            findings.iter().map(|(place, what)| format!("{place}: {what}")).collect();
        assert!(findings.is_empty(), "seed {seed} found:\n{}", findings.join("\n"));
        assert!(0 < accepted && accepted < tries, "the mutations do not reach the parser");
    }
}

/// Runs a parser once. A finding is a place, and what went wrong there.
fn watch<T>(parse: impl FnOnce() -> T) -> Result<T, (String, String)> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            LAST_PANIC.with_borrow_mut(|last| match last {
                None => usual(panic),
                Some(last) => {
                    let place = panic.location().map(ToString::to_string).unwrap_or_default();
                    *last = (place, panic.payload_as_str().unwrap_or_default().into());
                }
            });
        }));
    });
    LAST_PANIC.set(Some(Default::default()));
    let (outcome, greed) = memory::watch(|| panic::catch_unwind(AssertUnwindSafe(parse)));
    let last_panic = LAST_PANIC.take().unwrap_or_default();
    greed.map_or(outcome.map_err(|_| last_panic), Err)
}

/// An error without the numbers and quotations that differ from one input to the next.
fn kind_of(error: String) -> String {
    let unquoted = error.split('"').step_by(2).flat_map(str::chars);
    unquoted.filter(char::is_ascii_alphabetic).take(80).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "index out of bounds"]
    fn an_index_that_is_believed_is_found_behind_a_checksum() {
        let body = [3; 16];
        let sealed = [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat();
        Fuzzer::new(1000).past_checksums().run(&[sealed], |_, bytes| {
            match bytes.split_last_chunk() {
                Some((body, &crc))
                    if crc32fast::hash(body) == u32::from_le_bytes(crc) && body.len() > 3 =>
                {
                    Ok(body[usize::from(body[0])])
                }
                _ => Err("damaged"),
            }
        });
    }

    #[test]
    #[should_panic = "bytes at once"]
    fn a_length_that_is_believed_is_found() {
        Fuzzer::new(1000).run(&[[1, 0, 0, 0]], |_, bytes| {
            let length = u32::from_le_bytes(bytes.try_into().map_err(|_| "cut")?) as usize;
            Ok::<_, &str>(std::hint::black_box(Vec::<u8>::with_capacity(length)).len())
        });
    }
}
