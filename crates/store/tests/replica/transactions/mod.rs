//! Staged parts, their branches and guards, and publishing them.

mod branches;
mod guards;
mod history;
mod preparing;
mod staging;
