//! The client's side, for Trefoil's own commands: a `postgres://` URL read as libpq reads it.
//!
//! The password may come from `PGPASSWORD`, and `sslmode` and `sslrootcert` from `PGSSLMODE` and
//! `PGSSLROOTCERT`. So whatever connects `psql` to a cluster connects `trefoil status` too.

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
use tokio_postgres::config::{Host, SslMode};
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
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let mut parameters: Vec<_> = query.split('&').filter(|it| !it.is_empty()).collect();
        let mut take = |prefix: &str, variable| {
            let given = parameters.extract_if(.., |it| it.starts_with(prefix)).last();
            let decode =
                |it: &str| percent_decode_str(&it[prefix.len()..]).decode_utf8_lossy().into();
            given.map(decode).or_else(|| environment(variable))
        };
        let mode: String = take("sslmode=", "PGSSLMODE").unwrap_or("prefer".into());
        let root = take("sslrootcert=", "PGSSLROOTCERT").map(PathBuf::from);

        let rest = if parameters.is_empty() {
            base.into()
        } else {
            format!("{base}?{}", parameters.join("&"))
        };
        let mut postgres: tokio_postgres::Config = rest.parse().map_err(|_| invalid(FORM))?;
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
