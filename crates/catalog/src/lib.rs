//! Tables, nodes and stamps, with placement as a pure plan.
