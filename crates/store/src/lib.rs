//! One replica on disk: apply, flush, merge and scan.
