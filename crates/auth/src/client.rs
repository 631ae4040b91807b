//! The client's side, for Trefoil's own commands: a `postgres://` URL, or `keyword=value` pairs, read as
//! libpq reads them.
//!
//! The password may come from `PGPASSWORD`, and `sslmode` and `sslrootcert` from `PGSSLMODE` and
//! `PGSSLROOTCERT`. So whatever connects `psql` to a cluster connects `trefoil status` too.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use percent_encoding::percent_decode_str;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::net::TcpStream;
use tokio_postgres::config::{ChannelBinding, Host, LoadBalanceHosts, SslMode};
use tokio_rustls::TlsConnector;
use trefoil_model::{Error, ErrorKind, FIRST_USER, Result};

use crate::Stream;

const FORM: &str = "should look like postgres://trefoil@host:port/trefoil";

/// How to log in to any node of a cluster.
#[derive(Clone)]
pub struct Login {
    /// The host, the user, the password, and whether TLS is wanted.
    pub postgres: tokio_postgres::Config,
    /// For when it is.
    pub tls: Arc<ClientConfig>,
    /// Whether a node's certificate is checked. If not, only SCRAM is safe, and no password may be sent.
    pub is_verified: bool,
}

/// Checks as much of a node's certificate as `sslmode` asks for.
#[derive(Debug)]
struct Check {
    authorities: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Login {
    /// Reads a URL, with the environment for what it leaves out. Errors never quote the URL.
    pub fn from_url(url: &str) -> Result<Self> {
        Self::parse(url, |name| std::env::var(name).ok().filter(|value| !value.is_empty()))
    }

    fn parse(url: &str, environment: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let (rest, mut tls_settings) = split_off_tls_settings(url).ok_or_else(|| invalid(FORM))?;
        let mut postgres: tokio_postgres::Config = rest.parse().map_err(|_| invalid(FORM))?;
        // The driver may find a mode where we saw none, as behind a password with a question mark in it.
        if postgres.get_ssl_mode() == SslMode::Require {
            let mode = tls_settings.entry("sslmode".into()).or_default();
            if !mode.starts_with("verify-") {
                *mode = "require".into();
            }
        }
        let mut take = |name, variable| tls_settings.remove(name).or_else(|| environment(variable));
        let is_set =
            |variable, value: &str| environment(variable).is_some_and(|it| it.starts_with(value));
        if is_set("PGCHANNELBINDING", "require")
            && postgres.get_channel_binding() == ChannelBinding::Prefer
        {
            postgres.channel_binding(ChannelBinding::Require);
        }
        let is_required = is_set("PGREQUIRESSL", "1") || is_set("PGSSLNEGOTIATION", "direct");
        let default = if is_required { "require" } else { "prefer" };
        let mode = take("sslmode", "PGSSLMODE").unwrap_or(default.into());
        let root = take("sslrootcert", "PGSSLROOTCERT").map(PathBuf::from);
        if postgres.get_user().is_none() {
            postgres.user(environment("PGUSER").unwrap_or(FIRST_USER.into()));
        }
        if let (None, Some(password)) = (postgres.get_password(), environment("PGPASSWORD")) {
            postgres.password(password);
        }
        postgres.ssl_mode(match (mode.as_str(), &root) {
            ("disable", _) => SslMode::Disable,
            ("allow" | "prefer", _) => SslMode::Prefer,
            ("require", _) | ("verify-ca" | "verify-full", Some(_)) => SslMode::Require,
            ("verify-ca" | "verify-full", None) => return Err(invalid("needs sslrootcert=ca.crt")),
            _ => return Err(invalid("has an sslmode that libpq does not know")),
        });

        let provider = default_provider();
        let check = Check {
            authorities: root.filter(|_| mode != "disable").map(authorities).transpose()?,
            checks_name: mode == "verify-full",
            algorithms: provider.signature_verification_algorithms,
        };
        let is_verified = check.authorities.is_some();
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(check))
            .with_no_client_auth();
        Ok(Self { postgres, tls: Arc::new(tls), is_verified })
    }

    /// One login for each of the URL's hosts, in the order in which they are to be tried.
    pub fn each_host(&self) -> Vec<Self> {
        let all = &self.postgres;
        if all.get_hosts().len() < 2 {
            return vec![self.clone()];
        }
        // The driver cannot take a host out of a list.
        let mut bare = tokio_postgres::Config::new();
        all.get_user().map(|it| bare.user(it));
        all.get_password().map(|it| bare.password(it));
        all.get_dbname().map(|it| bare.dbname(it));
        all.get_options().map(|it| bare.options(it));
        all.get_application_name().map(|it| bare.application_name(it));
        all.get_connect_timeout().map(|&it| bare.connect_timeout(it));
        all.get_tcp_user_timeout().map(|&it| bare.tcp_user_timeout(it));
        all.get_keepalives_interval().map(|it| bare.keepalives_interval(it));
        all.get_keepalives_retries().map(|it| bare.keepalives_retries(it));
        bare.keepalives(all.get_keepalives())
            .keepalives_idle(all.get_keepalives_idle())
            .ssl_mode(all.get_ssl_mode())
            .ssl_negotiation(all.get_ssl_negotiation())
            .channel_binding(all.get_channel_binding())
            .target_session_attrs(all.get_target_session_attrs());
        let one = |(at, host): (usize, &Host)| {
            let mut postgres = bare.clone();
            match host {
                Host::Tcp(name) => postgres.host(name),
                Host::Unix(path) => postgres.host_path(path),
            };
            all.get_hostaddrs().get(at).map(|&it| postgres.hostaddr(it));
            all.get_ports().get(at).or(all.get_ports().first()).map(|&it| postgres.port(it));
            Self { postgres, ..self.clone() }
        };
        let mut logins = Vec::from_iter(all.get_hosts().iter().enumerate().map(one));
        if all.get_load_balance_hosts() == LoadBalanceHosts::Random {
            let random = RandomState::new();
            logins.sort_by_key(|it| random.hash_one(it.address().ok()));
        }
        logins
    }

    /// The URL's first host and port, as `host:port`.
    pub fn address(&self) -> Result<String> {
        let port = self.postgres.get_ports().first().copied().unwrap_or(5432);
        match self.postgres.get_hosts() {
            [Host::Tcp(host), ..] if host.contains(':') => Ok(format!("[{host}]:{port}")),
            [Host::Tcp(host), ..] => Ok(format!("{host}:{port}")),
            _ => Err(invalid(FORM)),
        }
    }

    /// Starts TLS on a socket to `address`, which is `host:port`, for the protocol of this ALPN name.
    pub async fn encrypt(
        &self,
        socket: TcpStream,
        address: &str,
        alpn: &str,
    ) -> io::Result<Stream> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let connector = TlsConnector::from(self.tls.clone());
        let stream =
            connector.with_alpn(vec![alpn.into()]).connect(name.map_err(io::Error::other)?, socket);
        Ok(Stream::encrypted(stream.await?.into(), None))
    }
}

/// Returns what the driver is to read, and the settings that it knows too little of.
fn split_off_tls_settings(url: &str) -> Option<(String, HashMap<String, String>)> {
    let (mut others, mut settings) = (Vec::new(), HashMap::new());
    let mut sort = |name: &str, value: String, written| match name {
        "sslmode" | "sslrootcert" => _ = settings.insert(name.to_owned(), value),
        _ => others.push(written),
    };
    if url.starts_with("postgres://") || url.starts_with("postgresql://") {
        // A password may hold a question mark.
        let host = url.find('@').filter(|&at| url[..at].matches('/').count() == 2).unwrap_or(0);
        let (base, query) = url.split_at(url[host..].find('?').map_or(url.len(), |at| host + at));
        let decode = |text| percent_decode_str(text).decode_utf8_lossy();
        for written in query.trim_start_matches('?').split('&').filter(|it| !it.is_empty()) {
            let (name, value) = written.split_once('=')?;
            sort(&decode(name), decode(value).into(), written);
        }
        let mark = if others.is_empty() { "" } else { "?" };
        return Some((format!("{base}{mark}{}", others.join("&")), settings));
    }
    let mut rest = url.trim_start();
    while !rest.is_empty() {
        let (name, after) = rest.split_once('=')?;
        let (value, after) = keyword_value(after.trim_start())?;
        let name = Some(name.trim_end()).filter(|it| !it.is_empty())?;
        sort(name, value, &rest[..rest.len() - after.len()]);
        rest = after.trim_start();
    }
    Some((others.join(" "), settings))
}

/// Reads a value that ends at a space, or is in single quotes, and returns what follows it.
fn keyword_value(text: &str) -> Option<(String, &str)> {
    let is_quoted = text.starts_with('\'');
    let (mut letters, mut value) = (text[usize::from(is_quoted)..].chars(), String::new());
    loop {
        match letters.next() {
            None => return (!is_quoted).then_some((value, "")),
            Some('\\') => value.extend(letters.next()),
            Some('\'') if is_quoted => return Some((value, letters.as_str())),
            Some(letter) if letter.is_whitespace() && !is_quoted => {
                return Some((value, letters.as_str()));
            }
            Some(letter) => value.push(letter),
        }
    }
}

fn authorities(file: PathBuf) -> Result<RootCertStore> {
    let mut store = RootCertStore::empty();
    let certificates = CertificateDer::pem_file_iter(&file).into_iter().flatten().flatten();
    match store.add_parsable_certificates(certificates) {
        (0, _) => {
            Err(invalid(&format!("has sslrootcert={}, which holds no certificate", file.display())))
        }
        _ => Ok(store),
    }
}

fn invalid(fault: &str) -> Error {
    ErrorKind::InvalidParameter.error(format!("--url {fault}"))
}

impl ServerCertVerifier for Check {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let (own, algorithms) = (ParsedCertificate::try_from(own)?, self.algorithms.all);
        if let Some(roots) = &self.authorities {
            verify_server_cert_signed_by_trust_anchor(&own, roots, intermediates, now, algorithms)?;
        }
        if self.checks_name {
            verify_server_name(&own, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_is_required_however_it_is_asked_for() {
        let lax = |name: &str| (name == "PGSSLMODE").then(|| "disable".to_owned());
        for url in [
            "host=db sslmode=require",
            " sslmode = 'require' host=db",
            "host=db password='a?b sslmode=disable' sslmode=require port=1",
            "host=db password=a\\ b sslmode=disable sslmode=require",
            "postgres://db?ssl%6Dode=require",
            "postgres://ada:a?b@db?sslmode=require",
            "postgresql://ada:a?sslmode=disable&b@db/trefoil?sslmode=require",
            "postgres://ada:a/b?c=d@db?sslmode=require",
        ] {
            let login = Login::parse(url, lax).unwrap_or_else(|error| panic!("{url}: {error}"));
            assert_eq!(login.postgres.get_ssl_mode(), SslMode::Require, "{url}");
            assert_eq!(login.postgres.get_hosts(), [Host::Tcp("db".into())], "{url}");
        }
        for url in ["host=db sslmode=verify-full", "host=db =x sslmode=require", "host=db sslmode"]
        {
            assert!(Login::parse(url, lax).is_err(), "{url}");
        }
    }

    #[test]
    fn the_url_comes_before_the_environment_and_is_never_quoted() {
        let environment = |name: &str| match name {
            "PGPASSWORD" => Some("from the environment".to_owned()),
            "PGSSLMODE" => Some("verify-full".to_owned()),
            _ => None,
        };
        let login = Login::parse("postgres://ada:hunter2@db?sslmode=require", environment).unwrap();
        assert_eq!(login.postgres.get_password(), Some(&b"hunter2"[..]));
        assert_eq!((login.postgres.get_ssl_mode(), login.is_verified), (SslMode::Require, false));
        for url in ["postgres://ada:hunter2@db", "postgres://ada:hunter2@db:x?sslmode=require"] {
            assert!(!Login::parse(url, environment).err().unwrap().message.contains("hunter2"));
        }
    }
}
