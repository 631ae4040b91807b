//! Logging in over the PostgreSQL protocol: the messages that carry a SCRAM exchange.

use std::sync::Arc;

use pgwire::messages::startup::Authentication;
use tokio::io::AsyncReadExt;
use trefoil_auth::scram::{self, Exchange};
use trefoil_auth::{ReadHalf, Slot};
use trefoil_model::{Client, ErrorKind, Protocol, Result};
use trefoil_sql::literal;

use super::inbox::{hung_up, protocol};
use super::outbox::Outbox;
use super::request::Reader;
use super::startup::{Encryption, short_message};
use crate::login::Logins;

/// Returns who the client is, and how many connections its user may have.
pub(super) async fn log_in(
    logins: &Logins,
    slot: &Slot,
    user: &str,
    encryption: Encryption,
    reader: &mut ReadHalf,
    outbox: &mut Outbox,
) -> Result<(Arc<Client>, Option<u32>)> {
    let mut attempt = logins.attempt(slot, Protocol::Postgres, user);
    attempt.refresh().await;
    if let Some(client) = attempt.without_password() {
        return Ok((client, None));
    }
    let binding = match encryption {
        Encryption::Tls(binding) => binding,
        Encryption::None if logins.security.tls.is_none() => None,
        Encryption::None => {
            let error = ErrorKind::LoginRefused
                .error("this node takes only connections with TLS")
                .with_hint("Connect with sslmode=verify-full and sslrootcert=ca.crt.");
            return Err(attempt.refuse(error));
        }
    };

    let mechanisms = scram::mechanisms(binding.as_deref()).iter().map(|&name| name.into());
    outbox.send(Authentication::SASL(mechanisms.collect()));
    // A client that hangs up here has not failed: psql does so to ask its user for the password.
    let first = response(reader, outbox).await?;
    let begin = || {
        let mut first = Reader(&first);
        let (mechanism, message) = (first.string()?, first.value()?.unwrap_or_default());
        Exchange::begin(mechanism, literal::text(message)?, binding.as_deref(), attempt.verifier())
    };
    let exchange = begin().map_err(|error| attempt.refuse(error))?;
    outbox.send(Authentication::SASLContinue(exchange.challenge().to_owned().into()));

    let last = response(reader, outbox).await?;
    let proof = exchange.finish(&String::from_utf8_lossy(&last), attempt.verifier());
    let (key, signature) = proof.map_err(|error| attempt.refuse(error))?;
    attempt.confirm().await;
    let client = attempt.conclude(&key)?;
    outbox.send(Authentication::SASLFinal(signature.into()));
    Ok((client, attempt.connection_limit()))
}

async fn response(reader: &mut ReadHalf, outbox: &mut Outbox) -> Result<Vec<u8>> {
    outbox.flush().await?;
    match reader.read_u8().await.map_err(|_| hung_up())? {
        b'p' => short_message(reader).await,
        _ => Err(protocol("a message came before the client had logged in")),
    }
}
