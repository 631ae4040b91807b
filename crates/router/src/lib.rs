//! Which replica answers: cost and load as pure decisions.
