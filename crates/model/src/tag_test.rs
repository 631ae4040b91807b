//! A condition on tags that is not a set of intervals: a pattern, a function, or one across tags.
//!
//! Tags are constant within a series, so a replica evaluates such a condition on its dictionary and
//! never on rows. The store does not know SQL. To it a test is only an identity, by which it
//! remembers the outcomes, and a function that the query engine has supplied.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, BooleanArray};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ErrorKind, Result};

/// Says which of some combinations of tags pass a test. It is given a column for each tag.
pub type Evaluator = dyn Fn(&[ArrayRef]) -> Result<BooleanArray> + Send + Sync;

/// A deterministic condition on one or more tags. It is cheap to clone, compare and hash.
#[derive(Clone, Serialize, Deserialize)]
pub struct TagTest(Arc<Test>);

#[derive(Serialize, Deserialize)]
struct Test {
    digest: u128,
    columns: Vec<usize>,
    code: Bytes,
    description: String,
    #[serde(skip)]
    evaluator: OnceLock<Box<Evaluator>>,
}

impl TagTest {
    /// A test of the tags at these positions in a table. `code` is whatever its evaluator needs.
    /// Tests with the same `digest` are taken to be the same, so it must be a cryptographic one.
    pub fn new(digest: u128, columns: Vec<usize>, code: Bytes, description: String) -> Self {
        Self(Arc::new(Test { digest, columns, code, description, evaluator: OnceLock::new() }))
    }

    /// What identifies it.
    pub fn digest(&self) -> u128 {
        self.0.digest
    }

    /// The positions in the table of the tags that it reads.
    pub fn columns(&self) -> &[usize] {
        &self.0.columns
    }

    /// How `EXPLAIN` shows it.
    pub fn description(&self) -> &str {
        &self.0.description
    }

    /// Gives it an evaluator, which is made from its code, unless it has one.
    pub fn prepare(&self, evaluator: impl FnOnce(Bytes) -> Box<Evaluator>) {
        self.0.evaluator.get_or_init(|| evaluator(self.0.code.clone()));
    }

    /// Which of these combinations of its tags pass. One for which it is null does not.
    pub fn evaluate(&self, tags: &[ArrayRef]) -> Result<BooleanArray> {
        let unprepared = || ErrorKind::Internal.error("a test of tags has no evaluator");
        self.0.evaluator.get().ok_or_else(unprepared)?(tags)
    }
}

impl PartialEq for TagTest {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for TagTest {}

impl Hash for TagTest {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest().hash(state);
    }
}

impl fmt::Debug for TagTest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.description())
    }
}
