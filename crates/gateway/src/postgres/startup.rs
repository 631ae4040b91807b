//! The first messages on a socket, up to the client's saying what it wants.
//!
//! They are read straight from the socket, and not a byte further. So nothing that arrived before TLS
//! began can be taken for something that arrived under it.

use std::sync::Arc;

use pgwire::messages::startup::NegotiateProtocolVersion;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use trefoil_auth::{Stream, Tls};
use trefoil_model::{ErrorKind, FIRST_USER, Protocol, Result};
use trefoil_pgcatalog::DATABASE;
use trefoil_scalar::text::excerpt;

use super::cancel::Key;
use super::inbox::{hung_up, protocol};
use super::outbox::Outbox;
use super::request::Reader;
use crate::accept::begins_with_tls;

/// Requests that are not for a connection pose as this major version of the protocol.
const SPECIAL: u16 = 1234;
const CANCEL: u16 = 5678;
const SSL: u16 = 5679;
const GSS: u16 = 5680;
const VERSION_3_0: i32 = 3 << 16;
/// The longest message of a client that has yet to log in.
const MAX_STARTUP_BYTES: usize = 10_000;

/// A connection whose client has said what it wants, or has failed to.
pub(super) struct Opened {
    pub stream: Stream,
    pub encryption: Encryption,
    pub greeting: Result<Greeting>,
}

pub(super) enum Encryption {
    None,
    /// With the hash of the certificate that the client was shown, if SCRAM can bind to it.
    Tls(Option<Arc<[u8]>>),
}

pub(super) enum Greeting {
    Cancel(Key),
    Connect(Startup),
}

/// What a client asks for when it connects.
pub(super) struct Startup {
    pub user: String,
    database: String,
    /// The settings that the connection is to begin with.
    pub settings: Vec<(String, String)>,
    minor_version: u16,
    extensions: Vec<String>,
}

/// What a message before the login can be.
pub(super) enum Opening {
    AskForTls,
    AskForGss,
    Greeting(Greeting),
}

/// Starts TLS if the client asks for it, or simply begins with it, and reads its greeting.
pub(super) async fn open(mut socket: TcpStream, tls: Option<&Arc<Tls>>) -> Result<Opened> {
    if let Some(tls) = tls
        && begins_with_tls(&socket).await?
    {
        return open_tls(socket, tls).await;
    }
    // A client asks for each kind of encryption at most once.
    for _ in 0..3 {
        let greeting = match (opening(&mut socket).await, tls) {
            (Ok(Opening::AskForTls), Some(tls)) => {
                socket.write_u8(b'S').await?;
                return open_tls(socket, tls).await;
            }
            (Ok(Opening::AskForTls | Opening::AskForGss), _) => {
                socket.write_u8(b'N').await?;
                continue;
            }
            (Ok(Opening::Greeting(greeting)), _) => Ok(greeting),
            (Err(error), _) => Err(error),
        };
        return Ok(Opened { stream: socket.into(), encryption: Encryption::None, greeting });
    }
    Err(protocol("the client keeps asking for encryption"))
}

async fn open_tls(socket: TcpStream, tls: &Arc<Tls>) -> Result<Opened> {
    let (mut stream, binding) = tls.accept(socket, Protocol::Postgres).await?;
    let greeting = opening(&mut stream).await.and_then(|opening| match opening {
        Opening::Greeting(greeting) => Ok(greeting),
        _ => Err(protocol("the connection is already encrypted")),
    });
    Ok(Opened { stream, encryption: Encryption::Tls(binding), greeting })
}

async fn opening(socket: &mut (impl AsyncRead + Unpin)) -> Result<Opening> {
    Opening::decode(&short_message(socket).await?)
}

/// Reads a length and the body that follows it, from a client that has yet to log in.
pub(super) async fn short_message(socket: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let length = socket.read_u32().await.map_err(|_| hung_up())? as usize;
    if !(8..=MAX_STARTUP_BYTES).contains(&length) {
        return Err(protocol("this is not a PostgreSQL startup message"));
    }
    let mut body = vec![0; length - 4];
    socket.read_exact(&mut body).await.map_err(|_| hung_up())?;
    Ok(body)
}

impl Opening {
    pub fn decode(body: &[u8]) -> Result<Self> {
        let mut body = Reader(body);
        Ok(match (body.short()?, body.short()?) {
            (SPECIAL, SSL) => Self::AskForTls,
            (SPECIAL, GSS) => Self::AskForGss,
            (SPECIAL, CANCEL) => {
                Self::Greeting(Greeting::Cancel(Key { pid: body.int()?, secret: body.int()? }))
            }
            (3, minor) => Self::Greeting(Greeting::Connect(Startup::decode(minor, body)?)),
            _ => return Err(protocol("only version 3 of the PostgreSQL protocol is supported")),
        })
    }
}

impl Startup {
    fn decode(minor_version: u16, mut body: Reader) -> Result<Self> {
        let (mut user, mut settings, mut extensions) = (FIRST_USER, Vec::new(), Vec::new());
        let mut database = String::new();
        loop {
            match body.string()? {
                "" => {
                    return Ok(Self {
                        user: user.into(),
                        database,
                        settings,
                        minor_version,
                        extensions,
                    });
                }
                "user" => user = body.string()?,
                "database" => database = body.string()?.into(),
                "options" => settings.extend(options(body.string()?)?),
                name if name.starts_with("_pq_.") => {
                    body.string()?;
                    extensions.push(name.to_owned());
                }
                name => settings.push((name.to_owned(), body.string()?.to_owned())),
            }
        }
    }

    /// Fails if the client wants another database than the one that there is. Those that have been told
    /// of none ask for their user's name, or for `postgres`.
    pub fn check_database(&self) -> Result<()> {
        if [DATABASE, "", "postgres", &self.user].contains(&&*self.database) {
            return Ok(());
        }
        Err(ErrorKind::UndefinedDatabase
            .error(format!("database \"{}\" does not exist", excerpt(&self.database)))
            .with_hint(format!("The only database is \"{DATABASE}\".")))
    }

    /// Tells a client that asked for more than version 3.0 that this is all there is.
    pub fn negotiate(&self, outbox: &mut Outbox) {
        if self.minor_version > 0 || !self.extensions.is_empty() {
            outbox.send(NegotiateProtocolVersion::new(VERSION_3_0, self.extensions.clone()));
        }
    }
}

/// Parses `-c name=value --name=value`, in which a backslash escapes a space.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    // No string of the protocol holds a zero byte, so one can stand in for those spaces.
    let text = text.replace("\\ ", "\0");
    let setting = |word: &str| {
        let word = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        let (name, value) = word.split_once('=').ok_or_else(|| {
            ErrorKind::InvalidParameter.error("the connection's options must be -c name=value")
        })?;
        Ok((name.replace('-', "_"), value.replace('\0', " ")))
    };
    text.split_whitespace().filter(|&word| word != "-c").map(setting).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_are_settings_in_any_of_three_spellings() {
        let expected = [("a.b", "1"), ("c", "x y"), ("d_e", "=")];
        let expected = expected.map(|(name, value)| (name.to_owned(), value.to_owned()));
        assert_eq!(options(r"-c a.b=1 -cc=x\ y  --d-e==").unwrap(), expected);
        assert!(options("-v").is_err());
    }
}
