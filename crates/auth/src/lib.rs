//! Passwords, tokens, certificates and TLS, and the limits on strangers.
//!
//! This crate knows how a client or a node proves who it is. It does not know who the users are, which
//! is in the catalog, nor what they may do, which each session checks. The cryptography is that of
//! rustls and aws-lc-rs.

mod certificates;
mod client;
mod handshakes;
mod listener;
pub mod password;
pub mod scram;
mod stream;
mod throttle;
mod tls;
pub mod token;

pub use certificates::{Certificates, Rotation};
pub use client::Login;
pub use listener::{Limits, Listener, Slot};
pub use stream::{ReadHalf, Stream, WriteHalf};
pub use throttle::Throttle;
pub use tls::{CertificateReport, Tls};
