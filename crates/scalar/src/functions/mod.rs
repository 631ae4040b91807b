//! The table of functions, operators and casts. Each module adds those of one family.
//!
//! A signature is written with the types' short names. `T`, `T[]` and `any` are explained at
//! [`Parameter`](crate::Parameter).

mod aggregates;
mod arithmetic;
mod arrays;
mod casts;
mod comparisons;
mod mathematics;
mod regexes;
mod strings;
mod times;

use std::collections::BTreeMap;
use std::sync::LazyLock;

pub use aggregates::aggregates;
pub use casts::{assign, cast, cast_target};
pub use strings::quote_name;

use crate::function::{BatchBody, Body, QuickBody, RowBody};
use crate::{Function, Parameter};

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let mut table = Table::default();
    arithmetic::add_to(&mut table);
    arrays::add_to(&mut table);
    casts::add_to(&mut table);
    comparisons::add_to(&mut table);
    mathematics::add_to(&mut table);
    regexes::add_to(&mut table);
    strings::add_to(&mut table);
    times::add_to(&mut table);
    table
});

/// The signatures of a function or an operator.
pub fn named(name: &str) -> &'static [Function] {
    TABLE.0.get(name).map_or(&[], Vec::as_slice)
}

/// Every signature, by name.
pub fn all() -> impl Iterator<Item = &'static Function> {
    TABLE.0.values().flatten()
}

/// Whether PostgreSQL has a function of this name, which the table may lack.
pub fn is_in_postgres(name: &str) -> bool {
    name.starts_with("pg_")
        || include_str!("in_postgres.txt").split_whitespace().any(|it| it == name)
}

#[derive(Default)]
struct Table(BTreeMap<&'static str, Vec<Function>>);

impl Table {
    /// Several signatures that share a body are joined by semicolons, and several names that share
    /// a signature by spaces.
    fn add(&mut self, signatures: &str, body: Body) {
        for signature in signatures.split("; ") {
            let (names, rest) = signature.split_at(signature.find('(').expect("it has parameters"));
            for name in names.split(' ') {
                let function = Function::new(&[name, rest].concat(), body);
                self.0.entry(function.name).or_default().push(function);
            }
        }
    }

    /// A function of one row, which gives null if an argument is null.
    fn strict(&mut self, signatures: &str, body: RowBody) {
        self.add(signatures, Body::Strict(body));
    }

    /// A function of one row, whose arguments may be null.
    fn lenient(&mut self, signatures: &str, body: RowBody) {
        self.add(signatures, Body::Lenient(body));
    }

    fn batch(&mut self, signatures: &str, body: BatchBody) {
        self.add(signatures, Body::Batch(body));
    }

    /// Gives all the signatures that a name has so far a quicker way for some batches.
    fn quick(&mut self, name: &str, body: QuickBody) {
        self.named(name).for_each(|it| it.quick = it.quick.or(Some(body)));
    }

    fn named(&mut self, name: &str) -> impl Iterator<Item = &mut Function> {
        self.0.get_mut(name).into_iter().flatten()
    }

    /// Signatures that only steer the choice, and are computed by the one that takes `types`.
    fn widened(&mut self, signatures: &str, types: &str) {
        let wider = Function::new(&format!("_({types}) any"), Body::Comparison).parameters;
        let exact =
            |parameter| if let Parameter::Exactly(ty) = parameter { Some(ty) } else { None };
        let wider: Vec<_> = wider.into_iter().filter_map(exact).collect();
        self.add(signatures, Body::Widened(wider.leak()));
    }
}

/// The pairs of different types for which PostgreSQL has operators, each with the wider of the two.
const MIXED_NUMBERS: [(&str, &str); 4] =
    [("int2", "int4"), ("int2", "int8"), ("int4", "int8"), ("float4", "float8")];
