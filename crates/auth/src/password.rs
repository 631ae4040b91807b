//! The keys that SCRAM-SHA-256 derives from a password (RFC 5802 and RFC 7677).
//!
//! A password gives a *client key*. The [`Verifier`] that the catalog keeps holds only the hash of that
//! key. Every way of logging in ends in showing the key, and in one comparison: [`ClientKey::fits`].

use std::borrow::Cow;
use std::num::NonZeroU32;

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use trefoil_model::{ErrorKind, Result, Secret, Verifier};

/// PostgreSQL's number. Clients pay it at each login too.
const ITERATIONS: u32 = 4096;
/// A node pays the rounds for each password that HTTP brings, so nobody may choose many more.
const MAX_ITERATIONS: u32 = 100_000;
const SALT_BYTES: usize = 16;
const MAX_SALT_BYTES: usize = 64;
/// The longest password.
pub const MAX_BYTES: usize = 1024;
const PREFIX: &str = "SCRAM-SHA-256$";

/// The secret that a client shows, openly or in a proof. It is as good as the password.
#[derive(Clone, Copy)]
pub struct ClientKey([u8; 32]);

impl ClientKey {
    /// The key of a password under the salt of `verifier`. This takes about a millisecond, by design.
    pub fn derive(password: &[u8], verifier: &Verifier) -> Self {
        Self(sign(&salted(password, &verifier.salt, verifier.iterations), b"Client Key"))
    }

    /// Whether it is the key that `verifier` was made for. The time taken does not depend on either.
    pub fn fits(&self, verifier: &Verifier) -> bool {
        constant_time::verify_slices_are_equal(&hash(&self.0), &verifier.stored_key).is_ok()
    }

    /// Hides the key in a proof that is good for this `message` alone.
    pub(crate) fn prove(&self, verifier: &Verifier, message: &[u8]) -> [u8; 32] {
        let signature = sign(&verifier.stored_key, message);
        std::array::from_fn(|at| self.0[at] ^ signature[at])
    }

    /// Takes the key out of a proof. It [fits](Self::fits) only if the proof was made for this `message`.
    pub(crate) fn from_proof(proof: [u8; 32], verifier: &Verifier, message: &[u8]) -> Self {
        Self(Self(proof).prove(verifier, message))
    }
}

/// The verifier of a new password, with a fresh salt.
///
/// As in PostgreSQL, the text may already be a verifier in the form of [`to_text`]. That is what psql's
/// `\password` sends, so that the password itself never leaves the client.
pub fn verifier(password: &str) -> Result<Verifier> {
    let invalid = |message| Err(ErrorKind::InvalidParameter.error(message));
    let is_md5 = |hex: &str| hex.len() == 32 && hex.bytes().all(|byte| byte.is_ascii_hexdigit());
    if password.starts_with(PREFIX) {
        return from_text(password);
    } else if password.strip_prefix("md5").is_some_and(is_md5) {
        return invalid("MD5 passwords are not supported: use SCRAM-SHA-256".into());
    } else if password.is_empty() || password.len() > MAX_BYTES {
        return invalid(format!("a password must have 1 to {MAX_BYTES} bytes"));
    }
    let salt = rand::random::<[u8; SALT_BYTES]>().to_vec();
    let salted = salted(password.as_bytes(), &salt, ITERATIONS);
    Ok(Verifier {
        iterations: ITERATIONS,
        salt,
        stored_key: hash(&sign(&salted, b"Client Key")),
        server_key: sign(&salted, b"Server Key"),
    })
}

/// A verifier that no password fits, for a name that cannot log in.
///
/// The login then fails as it would with a wrong password, and takes as long, so that a stranger does not
/// learn which names exist. The salt depends only on the name and `secret`, as a real one would not change.
pub fn decoy(name: &str, secret: &Secret) -> Verifier {
    let salt = sign(&secret.0, name.as_bytes())[..SALT_BYTES].to_vec();
    Verifier { iterations: ITERATIONS, salt, stored_key: rand::random(), server_key: [0; 32] }
}

/// A password with 192 random bits, which needs no quoting in a URL or a shell.
pub fn generate() -> String {
    rand::random::<[u8; 24]>().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A quick digest of a password together with its verifier, by which to recognise the same pair again.
pub fn fingerprint(secret: &[u8; 32], password: &[u8], verifier: &Verifier) -> [u8; 32] {
    sign(secret, &[&verifier.stored_key, password].concat())
}

/// A verifier as PostgreSQL writes it (RFC 5803).
pub fn to_text(verifier: &Verifier) -> String {
    let Verifier { iterations, salt, stored_key, server_key } = verifier;
    let [salt, stored, server] = [&salt[..], stored_key, server_key].map(|it| STANDARD.encode(it));
    format!("{PREFIX}{iterations}:{salt}${stored}:{server}")
}

/// Reads what [`to_text`] wrote. The error does not quote the text.
pub fn from_text(text: &str) -> Result<Verifier> {
    let parse = || {
        let (derivation, keys) = text.strip_prefix(PREFIX)?.split_once('$')?;
        let ((iterations, salt), (stored, server)) =
            (derivation.split_once(':')?, keys.split_once(':')?);
        Some(Verifier {
            iterations: iterations.parse().ok().filter(|it| (1..=MAX_ITERATIONS).contains(it))?,
            salt: STANDARD
                .decode(salt)
                .ok()
                .filter(|it| (1..=MAX_SALT_BYTES).contains(&it.len()))?,
            stored_key: decode_key(stored)?,
            server_key: decode_key(server)?,
        })
    };
    parse().ok_or_else(|| {
        ErrorKind::InvalidParameter.error(format!(
            "the SCRAM-SHA-256 verifier is malformed, or has over {MAX_ITERATIONS} iterations"
        ))
    })
}

pub(crate) fn decode_key(base64: &str) -> Option<[u8; 32]> {
    STANDARD.decode(base64).ok()?.try_into().ok()
}

pub(crate) fn sign(key: &[u8; 32], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn hash(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// Like PostgreSQL's clients, this normalises a password if it can, and otherwise takes its bytes.
fn salted(password: &[u8], salt: &[u8], iterations: u32) -> [u8; 32] {
    let normal = str::from_utf8(password).ok().and_then(|text| stringprep::saslprep(text).ok());
    let password = normal.as_ref().map_or(password, |text: &Cow<str>| text.as_bytes());
    let (iterations, mut key) = (NonZeroU32::new(iterations).unwrap_or(NonZeroU32::MIN), [0; 32]);
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, salt, password, &mut key);
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verifier_from_another_implementation_fits_its_password_and_no_other() {
        // The two spellings of the last letter are one password once they are normalised.
        let text = postgres_protocol::password::scram_sha_256("caf\u{e9}".as_bytes());
        let theirs = verifier(&text).unwrap();
        assert_eq!(to_text(&theirs), text);
        assert!(ClientKey::derive("cafe\u{301}".as_bytes(), &theirs).fits(&theirs));
        assert!(!ClientKey::derive(b"cafe", &theirs).fits(&theirs));
        assert!(!ClientKey::derive(text.as_bytes(), &theirs).fits(&theirs));
    }

    #[test]
    fn what_is_no_usable_password_is_refused_without_being_quoted() {
        let costly = to_text(&Verifier { iterations: u32::MAX, ..verifier("x").unwrap() });
        for text in ["", "SCRAM-SHA-256$hunter2", &costly, &format!("md5{:032}", 7)] {
            let error = verifier(text).unwrap_err();
            assert!(text.is_empty() || !error.message.contains(text));
        }
    }
}
