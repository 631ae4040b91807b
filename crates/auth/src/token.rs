//! Bearer tokens, which Flight SQL's handshake gives in exchange for a password.
//!
//! A token is a SCRAM proof whose message is the user's name and the token's time of expiry. So no node
//! keeps anything for it, and it ends when the password is changed. Neither the token alone nor the
//! catalog alone is enough to make another.
//!
//! The proof is masked and sealed with a secret of the cluster. So nobody can make a token for a guess at
//! a password, or test guesses against a token that was stolen.

use aws_lc_rs::constant_time;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use trefoil_model::{Secret, Verifier};

use crate::password::{ClientKey, sign};

const PREFIX: &str = "trefoil.";

/// A token as a client sent it. Nothing in it can be believed until its [key](Self::key) fits.
pub struct Token {
    /// The name of its user.
    pub user: String,
    /// When it ends, in seconds since 1970.
    pub expires: i64,
    proof: [u8; 32],
    seal: [u8; 32],
}

impl Token {
    /// The text of a new token for a user who has shown `key`.
    pub fn issue(
        user: &str,
        expires: i64,
        key: &ClientKey,
        verifier: &Verifier,
        secret: &Secret,
    ) -> String {
        let message = message(user, expires);
        let proof = key.prove(verifier, &masked(&message, secret));
        let seal = seal(&message, &proof, secret);
        let bytes = [&proof[..], &seal, &expires.to_be_bytes(), user.as_bytes()].concat();
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Reads the text of a token, if it is one.
    pub fn parse(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
        let (&proof, rest) = bytes.split_first_chunk()?;
        let (&seal, rest) = rest.split_first_chunk()?;
        let (&expires, user) = rest.split_first_chunk()?;
        let user = str::from_utf8(user).ok()?.to_owned();
        Some(Self { user, expires: i64::from_be_bytes(expires), proof, seal })
    }

    /// Whether the cluster that has this secret issued it. That says nothing of any password.
    pub fn is_sealed_by(&self, secret: &Secret) -> bool {
        let expected = seal(&message(&self.user, self.expires), &self.proof, secret);
        constant_time::verify_slices_are_equal(&expected, &self.seal).is_ok()
    }

    /// The key that it claims.
    pub fn key(&self, verifier: &Verifier, secret: &Secret) -> ClientKey {
        let message = masked(&message(&self.user, self.expires), secret);
        ClientKey::from_proof(self.proof, verifier, &message)
    }
}

fn masked(message: &[u8], secret: &Secret) -> Vec<u8> {
    [message, &sign(&secret.0, message)].concat()
}

fn seal(message: &[u8], proof: &[u8; 32], secret: &Secret) -> [u8; 32] {
    sign(&secret.0, &[b"seal,", &proof[..], message].concat())
}

/// No transcript of a SCRAM exchange begins like this, so neither kind of proof can pass for the other.
fn message(user: &str, expires: i64) -> Vec<u8> {
    format!("token,{expires},{user}").into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::password;

    #[test]
    fn a_token_is_good_only_for_its_user_its_time_and_its_password() {
        let verifier = password::verifier("secret").unwrap();
        let (key, secret) = (ClientKey::derive(b"secret", &verifier), Secret([1; 32]));
        let text = Token::issue("ada", 100, &key, &verifier, &secret);
        let token = || Token::parse(&text).unwrap();
        let fits = |token: Token, verifier| token.key(verifier, &secret).fits(verifier);
        assert!(token().is_sealed_by(&secret));
        assert!(!Token { expires: 101, ..token() }.is_sealed_by(&secret));
        assert!(!Token { proof: [0; 32], ..token() }.is_sealed_by(&secret));
        // Knowing the password is not enough to make one, or to recognise it in one.
        let made_up = Token::issue("ada", 100, &key, &verifier, &Secret([2; 32]));
        let made_up = Token::parse(&made_up).unwrap();
        assert!(!made_up.is_sealed_by(&secret) && made_up.proof != token().proof);
        assert!(fits(token(), &verifier));
        assert!(!fits(Token { expires: 101, ..token() }, &verifier));
        assert!(!fits(Token { user: "bob".into(), ..token() }, &verifier));
        assert!(!fits(token(), &password::verifier("secret").unwrap()));
    }
}
