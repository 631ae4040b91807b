//! The server's side of a SCRAM-SHA-256 exchange (RFC 5802), as PostgreSQL's clients speak it.
//!
//! The client sends a nonce. The server answers with a longer nonce and the salt. The client sends a
//! proof that covers all of that, and the server answers with a signature of its own. With *channel
//! binding* the proof also covers the server's certificate, so that nobody in between can pass it on.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use trefoil_model::{Error, ErrorKind, Result, Verifier};

use crate::password::{ClientKey, decode_key, sign};

const PLAIN: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";

/// The mechanisms to offer, best first. `binding` is the hash of the certificate that the client saw.
pub fn mechanisms(binding: Option<&[u8]>) -> &'static [&'static str] {
    if binding.is_some() { &[BOUND, PLAIN] } else { &[PLAIN] }
}

/// An exchange that is waiting for the client's proof.
pub struct Exchange {
    /// The client's first message, without its header.
    greeting: String,
    challenge: String,
    /// What the client's last message must begin with: its channel binding and the nonce.
    expected: String,
}

impl Exchange {
    /// Takes the client's first message. The name in it is ignored: the connection has given one.
    pub fn begin(
        mechanism: &str,
        message: &str,
        binding: Option<&[u8]>,
        verifier: &Verifier,
    ) -> Result<Self> {
        let (flag, rest) = message.split_once(",,").ok_or_else(malformed)?;
        let bound_to = match (mechanism, flag, binding) {
            (BOUND, "p=tls-server-end-point", Some(binding)) => binding,
            // "y" says that the client would have bound had it been offered to. If it was, the offer has
            // been tampered with.
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            _ => return Err(malformed()),
        };
        let mut attributes = rest.split(',');
        let mut next = |name| attributes.next()?.strip_prefix(name);
        let (_, theirs) = next("n=").zip(next("r=")).ok_or_else(malformed)?;
        if theirs.is_empty() || !theirs.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(malformed());
        }
        let nonce = format!("{theirs}{}", STANDARD.encode(rand::random::<[u8; 18]>()));
        let salt = STANDARD.encode(&verifier.salt);
        let channel = STANDARD.encode([flag.as_bytes(), b",,", bound_to].concat());
        Ok(Self {
            greeting: rest.to_owned(),
            challenge: format!("r={nonce},s={salt},i={}", verifier.iterations),
            expected: format!("c={channel},r={nonce}"),
        })
    }

    /// The server's first message.
    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// Takes the client's last message. It returns the key that the client claims, which the caller must
    /// check, and the server's last message, which must be sent only if that key fits.
    pub fn finish(self, message: &str, verifier: &Verifier) -> Result<(ClientKey, String)> {
        let (proven, proof) = message.rsplit_once(",p=").ok_or_else(malformed)?;
        let extensions = proven.strip_prefix(&self.expected).ok_or_else(malformed)?;
        if !extensions.is_empty() && !extensions.starts_with(',') {
            return Err(malformed());
        }
        let transcript = format!("{},{},{proven}", self.greeting, self.challenge);
        let proof = decode_key(proof).ok_or_else(malformed)?;
        let signature = STANDARD.encode(sign(&verifier.server_key, transcript.as_bytes()));
        let key = ClientKey::from_proof(proof, verifier, transcript.as_bytes());
        Ok((key, format!("v={signature}")))
    }
}

fn malformed() -> Error {
    ErrorKind::Protocol
        .error("a SCRAM message is malformed, or belongs to another connection")
        .with_hint(
            "Use a client that supports SCRAM-SHA-256, with nothing in between that ends TLS.",
        )
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;
    use crate::password;

    /// Whether another implementation's client gets in, and is satisfied with the server.
    fn logs_in(password: &str, mechanism: &str, sees: ChannelBinding, ours: Option<&[u8]>) -> bool {
        let verifier = password::verifier("right").unwrap();
        let mut client = ScramSha256::new(password.as_bytes(), sees);
        let text = |client: &ScramSha256| String::from_utf8(client.message().to_vec()).unwrap();
        let Ok(exchange) = Exchange::begin(mechanism, &text(&client), ours, &verifier) else {
            return false;
        };
        client.update(exchange.challenge().as_bytes()).unwrap();
        exchange.finish(&text(&client), &verifier).is_ok_and(|(key, last)| {
            key.fits(&verifier) && client.finish(last.as_bytes()).map(|()| true).unwrap()
        })
    }

    #[test]
    fn only_the_right_password_logs_in() {
        assert!(logs_in("right", PLAIN, ChannelBinding::unsupported(), None));
        assert!(!logs_in("wrong", PLAIN, ChannelBinding::unsupported(), None));
    }

    #[test]
    fn someone_in_between_can_neither_relay_a_bound_proof_nor_hide_the_offer_to_bind() {
        let sees = |certificate: &[u8]| ChannelBinding::tls_server_end_point(certificate.to_vec());
        assert!(logs_in("right", BOUND, sees(b"ours"), Some(b"ours")));
        assert!(!logs_in("right", BOUND, sees(b"theirs"), Some(b"ours")));
        assert!(logs_in("right", PLAIN, ChannelBinding::unrequested(), None));
        assert!(!logs_in("right", PLAIN, ChannelBinding::unrequested(), Some(b"ours")));
    }

    #[test]
    fn a_recorded_proof_is_no_good_a_second_time() {
        let verifier = password::verifier("right").unwrap();
        let mut client = ScramSha256::new(b"right", ChannelBinding::unsupported());
        let first = String::from_utf8(client.message().to_vec()).unwrap();
        let begin = || Exchange::begin(PLAIN, &first, None, &verifier).unwrap();
        client.update(begin().challenge().as_bytes()).unwrap();
        assert!(begin().finish(str::from_utf8(client.message()).unwrap(), &verifier).is_err());
    }

    #[test]
    fn fuzz_scram_messages_and_verifiers() {
        let verifier = password::verifier("right").unwrap();
        let begin = |first: &str| Exchange::begin(BOUND, first, Some(b"ours"), &verifier);
        let (first, proof) = ("p=tls-server-end-point,,n=,r=abc", STANDARD.encode([0; 32]));
        let valid = [first.into(), format!(",x=y,p={proof}"), password::to_text(&verifier)];
        trefoil_fuzz::Fuzzer::new(30_000).run(&valid, |at, bytes| {
            let text = String::from_utf8_lossy(bytes);
            match at {
                0 => begin(&text).map(drop),
                1 => {
                    let exchange = begin(first)?;
                    let last = format!("{}{text}", exchange.expected);
                    let (key, _) = exchange.finish(&last, &verifier)?;
                    assert!(!key.fits(&verifier));
                    Ok(())
                }
                _ => password::from_text(&text).map(drop),
            }
        });
    }
}
