//! A column store whose three replicas hold the same rows in three orders.

fn main() {}
