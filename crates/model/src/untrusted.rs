//! Runs a decoder that trusts its input, on input that cannot be trusted.
//!
//! Some decoders, Arrow's among them, panic where bytes make no sense. For them a panic is only a way of
//! saying "malformed", and is no bug to be logged.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// What `decode` returns, or nothing if it panics. Whatever it was changing must not be used after that.
pub fn decode_untrusted<T>(decode: impl FnOnce() -> T) -> Option<T> {
    let was_decoding = IS_DECODING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(was_decoding);
    outcome.ok()
}

/// Whether a panic on this thread will be caught by [`decode_untrusted`], so that a hook need not log it.
pub fn is_decoding_untrusted() -> bool {
    IS_DECODING.get()
}
