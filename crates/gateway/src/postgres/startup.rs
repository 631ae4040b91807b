//! The first messages on a socket, up to the client's saying what it wants.

use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::NegotiateProtocolVersion;
use trefoil_model::{ErrorKind, Result};

use super::cancel::Key;
use super::inbox::{Inbox, protocol};
use super::outbox::Outbox;
use super::request::Reader;

/// Requests that are not for a connection pose as this major version of the protocol.
const SPECIAL: u16 = 1234;
const CANCEL: u16 = 5678;
const SSL: u16 = 5679;
const GSS: u16 = 5680;
const VERSION_3_0: i32 = 3 << 16;

pub(super) enum Greeting {
    Cancel(Key),
    /// The settings that the connection is to begin with.
    Connect(Vec<(String, String)>),
}

pub(super) async fn greet(inbox: &mut Inbox, outbox: &mut Outbox) -> Result<Greeting> {
    loop {
        let body = inbox.greeting().await?;
        let mut body = Reader(&body);
        match (body.short()?, body.short()?) {
            (SPECIAL, SSL) => outbox.send(SslResponse::Refuse),
            (SPECIAL, GSS) => outbox.send(GssEncResponse::Refuse),
            (SPECIAL, CANCEL) => {
                return Ok(Greeting::Cancel(Key { pid: body.int()?, secret: body.int()? }));
            }
            (3, minor) => return connect(minor, body, outbox),
            _ => return Err(protocol("only version 3 of the PostgreSQL protocol is supported")),
        }
        outbox.flush().await?;
    }
}

fn connect(minor: u16, mut body: Reader, outbox: &mut Outbox) -> Result<Greeting> {
    let (mut settings, mut extensions) = (Vec::new(), Vec::new());
    loop {
        match body.string()? {
            "" => break,
            "user" | "database" => drop(body.string()?),
            "options" => settings.extend(options(body.string()?)?),
            name if name.starts_with("_pq_.") => {
                body.string()?;
                extensions.push(name.to_owned());
            }
            name => settings.push((name.to_owned(), body.string()?.to_owned())),
        }
    }
    if minor > 0 || !extensions.is_empty() {
        outbox.send(NegotiateProtocolVersion::new(VERSION_3_0, extensions));
    }
    Ok(Greeting::Connect(settings))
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
