//! What a node's parts know to be wrong, for it to [report](crate::report).

use std::collections::BTreeMap;
use std::sync::Arc;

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

    /// Posts a problem until the result is dropped.
    pub fn post_while_kept(self: &Arc<Self>, problem: Problem) -> Posted {
        let key = format!("{} {:016x}", problem.kind, rand::random::<u64>());
        self.post(&key, problem);
        Posted { notices: self.clone(), key }
    }
}

/// Withdraws its problem when it is dropped.
pub(crate) struct Posted {
    notices: Arc<Notices>,
    key: String,
}

impl Drop for Posted {
    fn drop(&mut self) {
        self.notices.withdraw(&self.key);
    }
}
