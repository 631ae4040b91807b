//! A node's TLS: its certificate, the authorities that it trusts, and following changes to both.
//!
//! Clients check the node's certificate against the host name that they dialled. Nodes check each
//! other's in both directions against [`NODE_NAME`], which says "a node of this cluster" and stays true
//! when an address changes.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use aws_lc_rs::digest;
use parking_lot::RwLock;
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use trefoil_model::{ErrorKind, Protocol, Result, Verifier};
use x509_parser::oid_registry as oid;

use crate::{Stream, password};

/// The name that every node's certificate has besides its host's. No public authority may issue it.
pub(crate) const NODE_NAME: &str = "node.trefoil.invalid";

/// The files of a node's folder.
pub(crate) const AUTHORITIES: &str = "ca.crt";
pub(crate) const CERTIFICATE: &str = "node.crt";
pub(crate) const KEY: &str = "node.key";
pub(crate) const FIRST_VERIFIER: &str = "first-password.scram";
/// Optional: what clients are shown instead, such as a certificate from a public authority.
const PUBLIC_CERTIFICATE: &str = "public.crt";
const PUBLIC_KEY: &str = "public.key";
const FILES: [&str; 6] =
    [AUTHORITIES, CERTIFICATE, KEY, FIRST_VERIFIER, PUBLIC_CERTIFICATE, PUBLIC_KEY];

const RELOAD_EVERY: Duration = Duration::from_secs(1);
const WARN_BEFORE_EXPIRY: Duration = Duration::from_secs(30 * 86_400);
const WARN_EVERY: Duration = Duration::from_secs(3600);

/// The content of each of [`FILES`], if it can be read.
type Files = [Result<Vec<u8>, io::ErrorKind>; FILES.len()];
type Chain = Vec<CertificateDer<'static>>;
type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A node's TLS, as its folder last gave it.
pub struct Tls {
    dir: PathBuf,
    current: RwLock<Arc<Loaded>>,
    /// Counts the changes to `current`, so that a connection can notice one cheaply.
    generation: AtomicU64,
}

struct Loaded {
    files: Files,
    authorities: Arc<RootCertStore>,
    postgres: Arc<ServerConfig>,
    http: Arc<ServerConfig>,
    flight: Arc<ServerConfig>,
    from_peers: Arc<ServerConfig>,
    to_peers: Arc<ClientConfig>,
    binding: Option<Arc<[u8]>>,
    first_password: Verifier,
    /// When the first of its own certificates expires, in seconds since 1970.
    expires: i64,
}

impl std::fmt::Debug for Tls {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Tls({})", self.dir.display())
    }
}

impl Tls {
    /// Reads a node's folder, as `trefoil certs` makes it.
    pub fn open(dir: &Path) -> Result<Arc<Self>> {
        let loaded = Loaded::from_files(read(dir)).map_err(|error| {
            ErrorKind::InvalidParameter
                .error(format!("cannot use the certificates in {}: {error}", dir.display()))
                .with_hint("Give a node the folder that `trefoil certs` made for its host.")
        })?;
        let current = RwLock::new(Arc::new(loaded));
        Ok(Arc::new(Self { dir: dir.to_owned(), current, generation: 0.into() }))
    }

    /// Follows changes to the folder for ever, on the calling thread.
    ///
    /// Files that do not fit together, as when only one of them has been copied yet, change nothing.
    pub fn keep_reloading(&self) -> ! {
        let (mut last_read, mut next_warning) = (self.loaded().files.clone(), Instant::now());
        loop {
            let left = self.expires() - UnixTime::now().as_secs() as i64;
            if left < WARN_BEFORE_EXPIRY.as_secs() as i64 && Instant::now() >= next_warning {
                next_warning = Instant::now() + WARN_EVERY;
                let days = left.max(0) / 86_400;
                tracing::warn!(
                    "this node's certificate has {days} days left: `trefoil certs renew`"
                );
            }
            std::thread::sleep(RELOAD_EVERY);
            let files = read(&self.dir);
            if files != last_read {
                last_read = files.clone();
                match self.replace(files) {
                    Ok(()) => {
                        tracing::info!("using the new certificates in {}", self.dir.display())
                    }
                    Err(error) => tracing::warn!("keeping the old certificates: {error}"),
                }
            }
        }
    }

    fn replace(&self, files: Files) -> Result<(), Failure> {
        *self.current.write() = Arc::new(Loaded::from_files(files)?);
        self.generation.fetch_add(1, SeqCst);
        Ok(())
    }

    /// The password of the first user, until the catalog has another.
    pub fn first_password(&self) -> Verifier {
        self.current.read().first_password.clone()
    }

    /// When its certificate expires, in seconds since 1970.
    pub fn expires(&self) -> i64 {
        self.current.read().expires
    }

    /// Answers a client's handshake. With the stream comes the hash of the certificate that the client
    /// was shown, for SCRAM's channel binding, if its kind of signature defines one.
    pub async fn accept(
        self: &Arc<Self>,
        socket: TcpStream,
        protocol: Protocol,
    ) -> io::Result<(Stream, Option<Arc<[u8]>>)> {
        let loaded = self.loaded();
        let config = match protocol {
            Protocol::Postgres => &loaded.postgres,
            Protocol::Http => &loaded.http,
            Protocol::Flight => &loaded.flight,
            Protocol::Peer => &loaded.from_peers,
        };
        let stream = TlsAcceptor::from(config.clone()).accept(socket).await?;
        let check = match protocol {
            Protocol::Peer => Some(PeerCheck::new(self, stream.get_ref().1)?),
            _ => None,
        };
        Ok((Stream::encrypted(stream.into(), check), loaded.binding.clone()))
    }

    /// Opens the handshake with another node.
    pub async fn connect(self: &Arc<Self>, socket: TcpStream) -> io::Result<Stream> {
        let connector = TlsConnector::from(self.loaded().to_peers.clone());
        let stream = connector.connect(node_name(), socket).await?;
        let check = PeerCheck::new(self, stream.get_ref().1)?;
        Ok(Stream::encrypted(stream.into(), Some(check)))
    }

    fn loaded(&self) -> Arc<Loaded> {
        self.current.read().clone()
    }
}

/// Ends a connection between nodes once the other's authority is no longer trusted. Otherwise whoever
/// had stolen a key could stay connected through the change of authority that was meant to shut them out.
pub(crate) struct PeerCheck {
    tls: Arc<Tls>,
    /// The generation under which the peer was last checked.
    checked: Option<u64>,
}

impl PeerCheck {
    fn new(tls: &Arc<Tls>, connection: &CommonState) -> io::Result<Self> {
        let mut check = Self { tls: tls.clone(), checked: None };
        check.keep_current(connection).map(|()| check)
    }

    pub fn keep_current(&mut self, connection: &CommonState) -> io::Result<()> {
        let generation = Some(self.tls.generation.load(SeqCst));
        if self.checked != generation {
            let chain = connection.peer_certificates().unwrap_or_default();
            check_node(chain, &self.tls.loaded().authorities)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            self.checked = generation;
        }
        Ok(())
    }
}

impl Loaded {
    fn from_files(files: Files) -> Result<Self, Failure> {
        let content = |name: &str| {
            let at = FILES.iter().position(|file| *file == name).expect("it is listed");
            files[at].as_deref().map_err(|error| format!("{name}: {error}"))
        };
        let chain = |name| -> Result<Chain, Failure> {
            let chain: Result<Chain, _> = CertificateDer::pem_slice_iter(content(name)?).collect();
            let chain = chain.ok().filter(|chain| !chain.is_empty());
            Ok(chain.ok_or_else(|| format!("{name} holds no certificates in PEM"))?)
        };
        // The parser's own errors may quote the file.
        let key = |name| -> Result<PrivateKeyDer, Failure> {
            let key = PrivateKeyDer::from_pem_slice(content(name)?);
            Ok(key.map_err(|_| format!("{name} holds no private key in PEM"))?)
        };

        let mut authorities = RootCertStore::empty();
        chain(AUTHORITIES)?.into_iter().try_for_each(|authority| authorities.add(authority))?;
        let (authorities, own) = (Arc::new(authorities), chain(CERTIFICATE)?);
        check_node(&own, &authorities).map_err(|error| {
            format!("{CERTIFICATE} is not that of a node under {AUTHORITIES}: {error}")
        })?;
        let (public, public_key) = match content(PUBLIC_CERTIFICATE) {
            Ok(_) => (chain(PUBLIC_CERTIFICATE)?, key(PUBLIC_KEY)?),
            Err(_) => (own.clone(), key(KEY)?),
        };

        let mut provider = default_provider();
        // The quickest of the suites, which are all strong enough.
        provider.cipher_suites.sort_by_key(|it| *it != cipher_suite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);
        let mut clients = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(public.clone(), public_key)?;
        clients.ignore_client_order = true;
        let speaking = |protocol: &str| {
            let mut config = clients.clone();
            config.alpn_protocols = vec![protocol.into()];
            Arc::new(config)
        };

        // Sessions are never resumed between nodes, so that each connection shows a current certificate.
        let verifier =
            WebPkiClientVerifier::builder_with_provider(authorities.clone(), provider.clone());
        let mut from_peers = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(own.clone(), key(KEY)?)?;
        from_peers.session_storage = Arc::new(NoServerSessionStorage {});
        from_peers.send_tls13_tickets = 0;
        let mut to_peers = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(authorities.clone())
            .with_client_auth_cert(own.clone(), key(KEY)?)?;
        to_peers.resumption = Resumption::disabled();

        let first_password = password::from_text(str::from_utf8(content(FIRST_VERIFIER)?)?.trim())
            .map_err(|error| error.context(FIRST_VERIFIER))?;
        Ok(Self {
            authorities,
            postgres: speaking("postgresql"),
            http: speaking("http/1.1"),
            flight: speaking("h2"),
            from_peers: Arc::new(from_peers),
            to_peers: Arc::new(to_peers),
            binding: channel_binding(&public[0]),
            first_password,
            expires: expiry(&own[0])?.min(expiry(&public[0])?),
            files,
        })
    }
}

fn read(dir: &Path) -> Files {
    FILES.map(|name| std::fs::read(dir.join(name)).map_err(|error| error.kind()))
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a valid name")
}

/// Checks that a chain leads to one of the authorities, and is a node's. The authority may be one that
/// also signs for others.
fn check_node(chain: &[CertificateDer], authorities: &RootCertStore) -> Result<(), rustls::Error> {
    let (own, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    let (own, now) = (ParsedCertificate::try_from(own)?, UnixTime::now());
    let algorithms = default_provider().signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(&own, authorities, intermediates, now, algorithms)?;
    verify_server_name(&own, &node_name())
}

pub(crate) fn expiry(certificate: &[u8]) -> Result<i64, Failure> {
    Ok(x509_parser::parse_x509_certificate(certificate)?.1.validity().not_after.timestamp())
}

/// A certificate's hash, by the function that its signature uses (RFC 5929, section 4.1).
fn channel_binding(certificate: &[u8]) -> Option<Arc<[u8]>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let hashes = [
        ([oid::OID_SIG_ECDSA_WITH_SHA256, oid::OID_PKCS1_SHA256WITHRSA], &digest::SHA256),
        ([oid::OID_SIG_ECDSA_WITH_SHA384, oid::OID_PKCS1_SHA384WITHRSA], &digest::SHA384),
        ([oid::OID_SIG_ECDSA_WITH_SHA512, oid::OID_PKCS1_SHA512WITHRSA], &digest::SHA512),
    ];
    let signature = &parsed.signature_algorithm.algorithm;
    let (_, hash) = hashes.iter().find(|(signatures, _)| signatures.contains(signature))?;
    Some(digest::digest(hash, certificate).as_ref().into())
}
