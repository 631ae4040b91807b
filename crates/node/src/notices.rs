//! What a node's parts know to be wrong, for it to [report](crate::report).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trefoil_model::Problem;

/// The problems that only this node can know of, each under a key that its poster chooses.
#[derive(Default)]
pub(crate) struct Notices(Mutex<BTreeMap<String, Problem>>);

impl Notices {
    pub fn all(&self) -> Vec<Problem> {
        self.0.lock().values().cloned().collect()
    }

    /// Returns whether it is the first under its key.
    pub fn post(&self, key: &str, problem: Problem) -> bool {
        self.0.lock().insert(key.into(), problem).is_none()
    }

    pub fn withdraw(&self, key: &str) {
        self.0.lock().remove(key);
    }
}
