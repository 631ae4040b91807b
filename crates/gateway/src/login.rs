//! Deciding who a client is, for all three protocols.
//!
//! Whatever a client shows (a SCRAM proof, a password or a token) comes down to a [`ClientKey`], which
//! [`Attempt::conclude`] holds against the user's verifier. That is also where failures are counted and
//! recorded. A name that cannot log in gets a decoy verifier, and fails just as a wrong password does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT;
use chrono::Utc;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trefoil_auth::password::{self, ClientKey};
use trefoil_auth::token::Token;
use trefoil_auth::{Slot, Throttle};
use trefoil_catalog::{MAX_USER_NAME_BYTES, Secrets, User};
use trefoil_model::{
    Client, Error, ErrorKind, FIRST_USER, Protocol, Result, Role, Secret, Verifier,
};
use trefoil_query::Engine;

use crate::{Security, stopped};

/// How long a login waits for a current catalog. Without a majority, admins must still get in.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(500);
/// The same where no password is asked for. Less depends on it, and stale reads must not wait long.
const CATALOG_TIMEOUT_ON_TRUST: Duration = Duration::from_millis(250);
/// Keys are derived on at most this many threads, so that strangers cannot take the node's cores.
const DERIVATIONS: usize = 1;
const TOKEN_SECONDS: i64 = 24 * 3600;
const RENEW_AFTER_SECONDS: i64 = 3600;

/// What a node needs to let clients in.
pub(crate) struct Logins {
    pub security: Security,
    engine: Arc<Engine>,
    throttle: Mutex<Throttle>,
    derivations: Arc<Semaphore>,
    /// For each user, the fingerprint of the password that last fitted, and its key. HTTP brings the
    /// password with every request, and deriving the key each time would cost more than a panel does.
    known: Mutex<HashMap<String, ([u8; 32], ClientKey)>>,
    /// Keys those fingerprints.
    secret: [u8; 32],
    /// Stand in for the cluster's, which a founder lacks until it has entered its catalog.
    own_secrets: Secrets,
}

/// One try at logging in.
pub(crate) struct Attempt<'a> {
    logins: &'a Logins,
    slot: &'a Slot,
    protocol: Protocol,
    name: &'a str,
    user: Option<Arc<User>>,
    /// The user's own, or a decoy.
    verifier: Verifier,
    /// Whether the user was looked up in a catalog that is known to be current.
    is_current: bool,
}

/// A password that is not the one which the node remembers, and whose key has yet to be derived.
///
/// The remembered one is answered at once, so the delay already tells the client that this one is wrong. It
/// therefore counts as a failure if the client hangs up, and until it is judged no other gets the quick answer.
struct Guess<'a> {
    logins: &'a Logins,
    slot: &'a Slot,
    protocol: Protocol,
    name: &'a str,
    is_judged: bool,
}

/// A request that has shown who made it.
pub(crate) struct Login {
    pub client: Arc<Client>,
    /// What a token can be made from, unless no password was needed.
    keys: Option<(ClientKey, Verifier, Secret)>,
    /// Whether it showed a token that should be replaced.
    is_aging: bool,
}

/// What an `Authorization` header holds.
pub(crate) enum Credentials {
    Password { user: String, password: Vec<u8> },
    Token(Token),
}

impl Logins {
    pub fn new(engine: Arc<Engine>, security: Security) -> Self {
        let (throttle, known) = Default::default();
        let derivations = Arc::new(Semaphore::new(DERIVATIONS));
        let [decoys, tokens] = rand::random::<[[u8; 32]; 2]>().map(Secret);
        let (secret, own_secrets) = (rand::random(), Secrets { decoys, tokens });
        Self { security, engine, throttle, derivations, known, secret, own_secrets }
    }

    fn secrets(&self) -> Secrets {
        self.engine.cluster().catalog().secrets.unwrap_or(self.own_secrets)
    }

    /// Whether whoever is on this connection may be the first user just by saying so.
    pub fn needs_no_password(&self, slot: &Slot) -> bool {
        self.trusts(slot) && self.look_up(FIRST_USER).1.is_none()
    }

    fn trusts(&self, slot: &Slot) -> bool {
        self.security.tls.is_none() && (self.security.insecure || slot.address.ip().is_loopback())
    }

    pub fn attempt<'a>(&'a self, slot: &'a Slot, protocol: Protocol, name: &'a str) -> Attempt<'a> {
        // One byte more than any user has, so that a longer name is bounded and still is nobody's.
        let name = &name[..name.ceil_char_boundary(MAX_USER_NAME_BYTES + 1)];
        let (user, verifier) = self.look_up(name);
        // Made in either case, so that a name which exists is no quicker.
        let verifier = verifier.unwrap_or(password::decoy(name, &self.secrets().decoys));
        Attempt { logins: self, slot, protocol, name, user, verifier, is_current: false }
    }

    /// A user and its password. Until the catalog has one for the first user, the node's folder does.
    fn look_up(&self, name: &str) -> (Option<Arc<User>>, Option<Verifier>) {
        let user = self.engine.cluster().catalog().users.get(name).cloned();
        let first =
            || Some(self.security.tls.as_ref().filter(|_| name == FIRST_USER)?.first_password());
        let verifier = user.as_ref().and_then(|user| user.password.clone().or_else(first));
        (user, verifier)
    }

    /// Logs in a request of HTTP or Flight SQL, by its `Authorization` header.
    pub async fn by_header(
        &self,
        slot: &Slot,
        protocol: Protocol,
        header: Option<&HeaderValue>,
    ) -> Result<Login> {
        let credentials = header.and_then(|header| Credentials::parse(header.as_bytes()));
        let name = match &credentials {
            Some(Credentials::Password { user, .. } | Credentials::Token(Token { user, .. })) => {
                user
            }
            None => FIRST_USER,
        };
        let attempt = self.attempt(slot, protocol, name);
        let login = match (attempt.without_password(), &credentials) {
            (Some(client), _) => Login { client, keys: None, is_aging: false },
            (None, Some(Credentials::Password { password, .. })) => {
                attempt.by_password(password).await?
            }
            (None, Some(Credentials::Token(token))) => attempt.by_token(token).await?,
            (None, None) => {
                // What was sent instead is not recorded: it may be some other system's secret.
                let why =
                    if header.is_some() { "unreadable credentials" } else { "no credentials" };
                self.engine.audit().failed_login(None, slot.address, protocol, why);
                return Err(ErrorKind::LoginRefused.error("a user and a password are needed").with_hint(
                    "Send them by Basic authentication, or as \"Authorization: Token user:password\".",
                ));
            }
        };
        self.admit(slot, &login.client).map(|()| login)
    }

    /// Counts a connection among those that have logged in, if there is room for it.
    pub fn admit(&self, slot: &Slot, client: &Client) -> Result<()> {
        let catalog = self.engine.cluster().catalog();
        slot.log_in(catalog.users.of(client).is_some_and(|user| user.has(Role::Admin)))
    }
}

impl<'a> Attempt<'a> {
    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    pub fn connection_limit(&self) -> Option<u32> {
        self.user.as_ref()?.connection_limit
    }

    /// The client, if it needs no password.
    pub fn without_password(&self) -> Option<Arc<Client>> {
        let is_trusted = self.name == FIRST_USER && self.logins.trusts(self.slot);
        let user = self.user.as_deref().filter(|user| is_trusted && user.password.is_none());
        user.map(|user| self.client(user))
    }

    /// Looks the user up in a current catalog, if one is to be had. A node that has just come back
    /// must not take a password that was changed while it was away.
    pub async fn refresh(&mut self) {
        let on_trust = self.without_password().is_some();
        let patience = if on_trust { CATALOG_TIMEOUT_ON_TRUST } else { CATALOG_TIMEOUT };
        let snapshot = self.logins.engine.cluster().snapshot_to_write();
        let is_current = matches!(tokio::time::timeout(patience, snapshot).await, Ok(Ok(_)));
        *self = Self { is_current, ..self.logins.attempt(self.slot, self.protocol, self.name) };
    }

    /// Looks again at the end of an exchange, which a client can draw out while its password is replaced.
    pub async fn confirm(&mut self) {
        if self.is_current {
            self.refresh().await;
        }
    }

    /// Lets the client in if it has shown the right key, and is not having to wait.
    pub fn conclude(&self, key: &ClientKey) -> Result<Arc<Client>> {
        // Held throughout, so that guesses which arrive together are all counted.
        let mut throttle = self.logins.throttle.lock();
        self.check_pace(&throttle)?;
        self.judge(key).inspect_err(|_| {
            throttle.note_failure(self.slot.address.ip(), self.name, Instant::now());
        })
    }

    /// Records that the attempt has failed for this reason.
    pub fn refuse(&self, error: Error) -> Error {
        self.record(&error.message);
        error
    }

    fn judge(&self, key: &ClientKey) -> Result<Arc<Client>> {
        let why = match (&self.user, key.fits(&self.verifier)) {
            (Some(user), true) if user.can_login => return Ok(self.client(user)),
            (Some(user), true) if user.is_unconfirmed => {
                let message = format!("user \"{}\" has been locked by a recovery", self.name);
                let hint = "Ask an admin to run CONFIRM USERS.";
                return Err(self.refuse(ErrorKind::LoginRefused.error(message).with_hint(hint)));
            }
            (Some(_), true) => "the user may not log in",
            (Some(_), false) => "wrong password",
            (None, _) => "no such user",
        };
        Err(self.fail(why))
    }

    /// Records the reason, which the client is not told.
    fn fail(&self, why: &str) -> Error {
        self.record(why);
        let message = format!("password authentication failed for user \"{}\"", self.name);
        ErrorKind::WrongPassword.error(message)
    }

    fn check_pace(&self, throttle: &Throttle) -> Result<()> {
        let Some(wait) = throttle.wait(self.slot.address.ip(), self.name, Instant::now()) else {
            return Ok(());
        };
        let hint = format!("Try again in {} seconds, with the right password.", wait.as_secs() + 1);
        Err(self.refuse(ErrorKind::TooManyLogins.error("too many failed logins").with_hint(hint)))
    }

    /// Logs in with a password that was sent as it is.
    async fn by_password(mut self, password: &[u8]) -> Result<Login> {
        let (logins, mut guess) = (self.logins, None);
        if let Some(key) = self.recall(password, &mut guess, false)? {
            return self.with_key(key, guess);
        }
        self.refresh().await;
        let turn = logins.derivations.clone().acquire_owned().await.expect("it is never closed");
        // Much may have happened during the wait, such as the same login on another connection.
        if let Some(key) = self.recall(password, &mut guess, true)? {
            return self.with_key(key, guess);
        }
        let fingerprint = password::fingerprint(&logins.secret, password, &self.verifier);
        let (verifier, password) = (self.verifier.clone(), password.to_vec());
        let derive = move || (ClientKey::derive(&password, &verifier), turn);
        let (key, _turn) = tokio::task::spawn_blocking(derive).await.map_err(stopped)?;
        if key.fits(&self.verifier) {
            let (mut known, catalog) = (logins.known.lock(), logins.engine.cluster().catalog());
            known.retain(|name, _| catalog.users.get(name).is_some());
            known.insert(self.name.to_owned(), (fingerprint, key));
        }
        self.with_key(key, guess)
    }

    /// The key of a password, if that is the one which last fitted. Otherwise it has become a `guess`, unless
    /// it must wait for its turn to be looked at.
    fn recall(
        &self,
        password: &[u8],
        guess: &mut Option<Guess<'a>>,
        has_turn: bool,
    ) -> Result<Option<ClientKey>> {
        let &Self { logins, slot, protocol, name, .. } = self;
        let wanted = password::fingerprint(&logins.secret, password, &self.verifier);
        let mut throttle = logins.throttle.lock();
        // First, since how quickly a refusal comes must not tell whether the password was right.
        self.check_pace(&throttle)?;
        if !has_turn && throttle.is_undecided(slot.address.ip(), name) {
            return Ok(None);
        }
        let known = logins.known.lock().get(name).copied().filter(|(found, _)| *found == wanted);
        if known.is_none() && guess.is_none() {
            throttle.defer(slot.address.ip(), name);
            *guess = Some(Guess { logins, slot, protocol, name, is_judged: false });
        }
        Ok(known.map(|(_, key)| key))
    }

    fn with_key(self, key: ClientKey, mut guess: Option<Guess>) -> Result<Login> {
        guess.iter_mut().for_each(|guess| guess.is_judged = true);
        let (client, secret) = (self.conclude(&key)?, self.logins.secrets().tokens);
        Ok(Login { client, keys: Some((key, self.verifier, secret)), is_aging: false })
    }

    /// A token that the cluster has sealed is no guess, so it is taken even from an address that has to wait.
    async fn by_token(mut self, token: &Token) -> Result<Login> {
        let secret = self.logins.secrets().tokens;
        if !token.is_sealed_by(&secret) {
            let mut throttle = self.logins.throttle.lock();
            self.check_pace(&throttle)?;
            throttle.note_failure(self.slot.address.ip(), self.name, Instant::now());
            return Err(self.fail("a token that this cluster did not issue"));
        }
        let left = token.expires.saturating_sub(Utc::now().timestamp());
        if left < 0 {
            let error = ErrorKind::LoginRefused.error("the token has expired");
            return Err(self.refuse(error.with_hint("Log in with the password again.")));
        }
        // It may be for a password that this node has yet to hear of.
        if !token.key(&self.verifier, &secret).fits(&self.verifier) {
            self.refresh().await;
        }
        let key = token.key(&self.verifier, &secret);
        let (client, is_aging) = (self.judge(&key)?, left < TOKEN_SECONDS - RENEW_AFTER_SECONDS);
        Ok(Login { client, keys: Some((key, self.verifier, secret)), is_aging })
    }

    fn client(&self, user: &User) -> Arc<Client> {
        Arc::new(Client {
            user: self.name.to_owned(),
            user_id: user.id,
            password_id: user.password_id,
            outlives_password: false,
            role: None,
            address: self.slot.address,
            protocol: self.protocol,
        })
    }

    fn record(&self, why: &str) {
        let audit = self.logins.engine.audit();
        audit.failed_login(Some(self.name), self.slot.address, self.protocol, why);
    }
}

impl Drop for Guess<'_> {
    fn drop(&mut self) {
        let (mut throttle, address) = (self.logins.throttle.lock(), self.slot.address);
        throttle.decide(address.ip(), self.name);
        if !self.is_judged {
            throttle.note_failure(address.ip(), self.name, Instant::now());
            let (audit, why) =
                (self.logins.engine.audit(), "it ended before its password was checked");
            audit.failed_login(Some(self.name), address, self.protocol, why);
        }
    }
}

impl Login {
    /// Whether it was let in for where it came from, and not for a secret.
    pub fn is_on_trust(&self) -> bool {
        self.keys.is_none()
    }

    /// A token for the client's next calls, if it has asked for one, or needs one.
    pub fn new_token(&self, is_asked_for: bool) -> Option<String> {
        if !is_asked_for && !self.is_aging {
            return None;
        }
        // A client that needs no password still expects a token from the handshake.
        let Some((key, verifier, secret)) = &self.keys else { return Some("none".into()) };
        let expires = Utc::now().timestamp() + TOKEN_SECONDS;
        Some(Token::issue(&self.client.user, expires, key, verifier, secret))
    }
}

impl Credentials {
    /// Reads `Basic base64(user:password)`, or `Token` or `Bearer` with `user:password` or with a token.
    pub fn parse(header: &[u8]) -> Option<Self> {
        let (scheme, value) = header.split_at(header.iter().position(|&byte| byte == b' ')?);
        let pair = match &scheme.to_ascii_lowercase()[..] {
            b"basic" => STANDARD_PAD_INDIFFERENT.decode(value.trim_ascii()).ok()?,
            b"token" | b"bearer" if value.contains(&b':') => value.trim_ascii_start().to_vec(),
            b"token" | b"bearer" => {
                return Token::parse(str::from_utf8(value.trim_ascii()).ok()?).map(Self::Token);
            }
            _ => return None,
        };
        let (user, password) = pair.split_at(pair.iter().position(|&byte| byte == b':')?);
        let password = Some(password[1..].to_vec()).filter(|it| it.len() <= password::MAX_BYTES)?;
        Some(Self::Password { user: str::from_utf8(user).ok()?.to_owned(), password })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_authorization_headers() {
        let verifier = password::verifier("x").unwrap();
        let key = ClientKey::derive(b"x", &verifier);
        let token = Token::issue("ada", 7, &key, &verifier, &Secret([0; 32]));
        let valid =
            ["Basic YWRhOmE6Yg==".into(), "token ada:a b".into(), format!("Bearer {token}")];
        trefoil_fuzz::Fuzzer::new(50_000)
            .run(&valid, |_, it| Credentials::parse(it).ok_or("unreadable"));
    }
}
