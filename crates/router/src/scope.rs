//! A price for a statement that has never been planned.
//!
//! Planning a panel of one machine takes longer than answering it. So an overloaded node cannot plan every new statement to
//! find the cheap ones. But what a statement costs follows mostly from its *scope*: the tables that it reads, and the columns
//! by which it picks their rows. The text shows those, and thousands of different panels have a few dozen scopes between them.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// The name before one of these picks rows, and so does the name after one of the others.
const AFTER_COLUMN: [&[u8]; 5] = [b"=", b"~", b"in", b"like", b"ilike"];
const BEFORE_NAME: [&[u8]; 3] = [b"from", b"join", b"using"];
/// Only so much of a statement is looked at.
const MAX_BYTES: usize = 16 << 10;
/// The weight of the latest price in a [`UsualPrice`].
const WEIGHT: f32 = 0.25;

/// The names of a statement's tables, and of the columns that it matches with something. Two that collide are only admitted alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Scope(u64);

impl Scope {
    /// That of a statement, which need not be valid.
    pub fn of(sql: &str) -> Self {
        let sql = sql.as_bytes()[..sql.len().min(MAX_BYTES)].to_ascii_lowercase();
        let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
        let tokens = (sql.split(|&byte| byte == b'\'').step_by(2))
            .flat_map(|unquoted| unquoted.chunk_by(|one, next| is_word(one) && is_word(next)))
            .filter(|token| is_word(&token[0]) || b"=~<>!".contains(&token[0]));
        let (mut names, mut last) = (BTreeSet::new(), &b""[..]);
        for token in tokens {
            names.extend(AFTER_COLUMN.contains(&token).then_some(last));
            names.extend(BEFORE_NAME.contains(&last).then_some(token));
            last = token;
        }
        names.retain(|name| name.first().is_some_and(|it| is_word(it) && !it.is_ascii_digit()));
        let mut hasher = DefaultHasher::new();
        names.hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// The geometric mean of the last few prices of new statements with one [`Scope`].
#[derive(Clone, Copy, Debug)]
pub struct UsualPrice(f32);

impl UsualPrice {
    /// What is usual after one more price.
    pub fn after(earlier: Option<Self>, price: Duration) -> Self {
        let log = (price.as_micros() as f32).max(1.0).log2();
        Self(earlier.map_or(log, |Self(usual)| usual + WEIGHT * (log - usual)))
    }

    /// As a time.
    pub fn get(self) -> Duration {
        Duration::from_micros(self.0.exp2().round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_share_a_scope_if_they_pick_rows_of_the_same_tables_by_the_same_columns() {
        let groups: [&[&str]; 5] = [
            &[
                "SELECT avg(v) FROM r WHERE unit = 'a' AND sensor = 'b' AND time >= $1",
                "select time, max(w) from R where r.sensor IN ('x = y', 'z') and \"unit\"~'c' group by 1",
                "SELECT 1 FROM r WHERE unit LIKE 'a%' AND sensor = $1 AND v <= 3 AND 1 = 1",
            ],
            &["SELECT unit, avg(v) FROM r WHERE sensor = 'b' AND unit != 'a' GROUP BY unit"],
            &["SELECT avg(v) FROM other WHERE unit = 'a' AND sensor = 'b'"],
            &["SELECT avg(v) FROM r JOIN (VALUES ('a')) AS it(unit) USING (unit)"],
            &["SELECT avg(v) FROM r JOIN (VALUES ('a')) AS it(site) USING (site)"],
        ];
        let all = || (0..).zip(groups).flat_map(|(at, own)| own.iter().map(move |sql| (at, *sql)));
        for ((group, sql), (others, other)) in all().flat_map(|one| all().map(move |it| (one, it)))
        {
            assert_eq!(Scope::of(sql) == Scope::of(other), group == others, "{sql}; {other}");
        }
        assert_eq!(Scope::of("= 'é"), Scope::of(&"é".repeat(MAX_BYTES)));
    }

    #[test]
    fn one_dear_statement_does_not_make_its_scope_dear_but_many_do() {
        let after = |ms: &[u64]| {
            let next = |usual, &ms| Some(UsualPrice::after(usual, Duration::from_millis(ms)));
            ms.iter().fold(None, next).unwrap().get().as_millis()
        };
        assert_eq!(after(&[1, 1, 1_000]), 5);
        assert!(after(&[[1].as_slice(), &[1_000; 12]].concat()) > 750);
    }
}
