//! The states of [calls](super::calls) whose [outlines](Outline) say what they are.
//!
//! The store makes and merges those itself, straight from and to their bytes. An accumulator would copy each of them twice more.

use serde::{Deserialize, Serialize};
use trefoil_exact::{Decimals, Distinct, Moments, Sketch, Step};

use super::calls::State;
use super::formulas::Outline;

/// Some values of one cell.
pub enum Values<'a> {
    Doubles(&'a [f64]),
    /// Those of decimals that have so many places.
    Codes(u8, &'a [i32]),
}

/// Replaces `out` by the sketch of what some steps make of some values.
pub fn sketch_of(steps: &[Step], values: Values, out: &mut Vec<u8>) {
    let mut sketch = Sketch::default();
    match values {
        Values::Doubles(values) => sketch.add_after(steps, values),
        Values::Codes(places, codes) => sketch.add_decimals(steps, counted(places, codes)),
    }
    sketch.tidy();
    encode(&sketch, out);
}

/// Replaces `out` by the set of some values.
pub fn set_of(values: Values, out: &mut Vec<u8>) {
    let mut set = Distinct::default();
    match values {
        Values::Doubles(values) => set.add_doubles(values),
        Values::Codes(places, codes) => set.add_codes(places, codes),
    }
    set.tidy();
    encode(&set, out);
}

pub fn counted(places: u8, codes: &[i32]) -> Decimals {
    Decimals::of_codes(places, codes).expect("they have few places")
}

/// Replaces `out` by one state for several. It gives nothing if their outline does not say what they are, or one is malformed.
pub fn merge(outline: &Outline, states: &[State], out: &mut Vec<u8>) -> Option<()> {
    match outline {
        Outline::Sketch(_) => {
            let mut sketch = Sketch::default();
            sketch.merge_all(&decode(states)?)?;
            sketch.tidy();
            encode(&sketch, out);
        }
        Outline::Distinct => {
            let mut set = Distinct::default();
            set.merge_all(&decode(states)?);
            set.tidy();
            encode(&set, out);
        }
        Outline::Moments(_) => {
            let mut all: Vec<Moments> = decode(states)?;
            let mut moments = all.pop()?;
            all.iter().for_each(|other| moments.merge(other));
            encode(&moments, out);
        }
        Outline::Value(_) | Outline::WithConstants(_) | Outline::OfDifferent => return None,
    }
    Some(())
}

/// Replaces `out` by the bytes of a state.
pub fn encode(state: &impl Serialize, out: &mut Vec<u8>) {
    out.clear();
    postcard::to_io(state, out).expect("plain data serialises");
}

fn decode<'a, T: Deserialize<'a>>(states: &'a [State]) -> Option<Vec<T>> {
    let mut all = Vec::with_capacity(states.len());
    for state in states {
        all.push(postcard::from_bytes(state).ok()?);
    }
    Some(all)
}
