//! Generated turbines, a load driver and an answer checker: a client only.
