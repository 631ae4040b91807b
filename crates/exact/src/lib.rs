//! Sums and digests that do not depend on the order of their input.
