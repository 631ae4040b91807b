//! Telling a replica's owner of damage that somebody else came across.
//!
//! Views are read far from whoever could repair the replica, and a reader only turns to another one.

use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind};

type Listener = Box<dyn FnOnce(Error) + Send>;

/// Shared by all versions of a replica from one installed checkpoint to the next, so that a late
/// reader of the old files says nothing about the new ones. It rings once.
#[derive(Default)]
pub struct Alarm(Mutex<Option<Listener>>);

impl Alarm {
    pub fn set(&self, listener: Option<Listener>) {
        *self.0.lock() = listener;
    }

    /// Rings if `error` says that stored bytes are wrong.
    pub fn note(&self, error: &Error) {
        let listener = self.0.lock().take_if(|_| error.kind == ErrorKind::Corrupt);
        if let Some(listener) = listener {
            listener(error.clone());
        }
    }
}
