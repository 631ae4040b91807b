//! Bearer tokens, which Flight SQL's handshake gives in exchange for a password.
//!
//! A token is a SCRAM proof whose message is the user's name and the token's time of expiry. So no node
//! keeps anything for it, every node can check it with two hashes, and it ends when the password is
//! changed. Neither the token alone nor the catalog alone is enough to make another.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use trefoil_model::Verifier;

use crate::password::ClientKey;

const PREFIX: &str = "trefoil.";

/// A token as a client sent it. Nothing in it can be believed until its [key](Self::key) fits.
pub struct Token {
    /// The name of its user.
    pub user: String,
    /// When it ends, in seconds since 1970.
    pub expires: i64,
    proof: [u8; 32],
}

impl Token {
    /// The text of a new token for a user who has shown `key`.
    pub fn issue(user: &str, expires: i64, key: &ClientKey, verifier: &Verifier) -> String {
        let proof = key.prove(verifier, &message(user, expires));
        let bytes = [&proof[..], &expires.to_be_bytes(), user.as_bytes()].concat();
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Reads the text of a token, if it is one.
    pub fn parse(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
        let (&proof, rest) = bytes.split_first_chunk()?;
        let (&expires, user) = rest.split_first_chunk()?;
        let user = str::from_utf8(user).ok()?.to_owned();
        Some(Self { user, expires: i64::from_be_bytes(expires), proof })
    }

    /// The key that it claims.
    pub fn key(&self, verifier: &Verifier) -> ClientKey {
        ClientKey::from_proof(self.proof, verifier, &message(&self.user, self.expires))
    }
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
        let text = Token::issue("ada", 100, &ClientKey::derive(b"secret", &verifier), &verifier);
        let token = || Token::parse(&text).unwrap();
        let fits = |token: Token, verifier| token.key(verifier).fits(verifier);
        assert!(fits(token(), &verifier));
        assert!(!fits(Token { expires: 101, ..token() }, &verifier));
        assert!(!fits(Token { user: "bob".into(), ..token() }, &verifier));
        assert!(!fits(token(), &password::verifier("secret").unwrap()));
    }
}
