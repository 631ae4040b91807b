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
use parking_lot::{Mutex, RwLock};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use trefoil_model::{ErrorKind, Protocol, Result, Verifier};
use x509_parser::{oid_registry as oid, parse_x509_certificate};

use crate::handshakes::Handshakes;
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
    handshakes: Mutex<Handshakes>,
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
    report: CertificateReport,
}

/// What a node says of its certificates, so that an operator can follow their renewal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateReport {
    /// When the first of its own expires, in seconds since 1970.
    pub expires: i64,
    /// The name of the authority that has signed it.
    pub signed_by: String,
    /// The names of the authorities that it trusts.
    pub trusts: Vec<String>,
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
        Ok(Arc::new(Self {
            dir: dir.to_owned(),
            current,
            generation: 0.into(),
            handshakes: Mutex::default(),
        }))
    }

    /// Follows changes to the folder for ever, on the calling thread.
    ///
    /// Files that do not fit together, as when only one of them has been copied yet, change nothing.
    pub fn keep_reloading(&self) -> ! {
        let (mut last_read, mut next_warning) = (self.loaded().files.clone(), Instant::now());
        loop {
            let left = self.report().expires - UnixTime::now().as_secs() as i64;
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

    /// The certificates that are in use.
    pub fn report(&self) -> CertificateReport {
        self.current.read().report.clone()
    }

    /// Answers a client's handshake. With the stream comes the hash of the certificate that the client
    /// was shown, for SCRAM's channel binding, if its kind of signature defines one.
    pub async fn accept(
        self: &Arc<Self>,
        socket: TcpStream,
        protocol: Protocol,
    ) -> io::Result<(Stream, Option<Arc<[u8]>>)> {
        let wait = self.handshakes.lock().wait(socket.peer_addr()?.ip(), Instant::now());
        match wait.ok_or_else(|| io::Error::other("too many handshakes from this address"))? {
            Duration::ZERO => {}
            wait => tokio::time::sleep(wait).await,
        }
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

        let report = report(&own[0], &public[0], &chain(AUTHORITIES)?)?;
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
            report,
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

fn report(own: &[u8], public: &[u8], authorities: &Chain) -> Result<CertificateReport, Failure> {
    let (own, public) = (parse_x509_certificate(own)?.1, parse_x509_certificate(public)?.1);
    let name = |it: &CertificateDer| Some(parse_x509_certificate(it).ok()?.1.subject().to_string());
    Ok(CertificateReport {
        expires: own.validity().not_after.min(public.validity().not_after).timestamp(),
        signed_by: own.issuer().to_string(),
        trusts: authorities.iter().filter_map(name).collect(),
    })
}

/// A certificate's hash, by the function that its signature uses (RFC 5929, section 4.1).
fn channel_binding(certificate: &[u8]) -> Option<Arc<[u8]>> {
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    let hashes = [
        ([oid::OID_SIG_ECDSA_WITH_SHA256, oid::OID_PKCS1_SHA256WITHRSA], &digest::SHA256),
        ([oid::OID_SIG_ECDSA_WITH_SHA384, oid::OID_PKCS1_SHA384WITHRSA], &digest::SHA384),
        ([oid::OID_SIG_ECDSA_WITH_SHA512, oid::OID_PKCS1_SHA512WITHRSA], &digest::SHA512),
    ];
    let signature = &parsed.signature_algorithm.algorithm;
    let (_, hash) = hashes.iter().find(|(signatures, _)| signatures.contains(signature))?;
    Some(digest::digest(hash, certificate).as_ref().into())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::{Certificates, Rotation};

    /// The operator's folder of a new cluster, and its one node.
    fn cluster(dir: &Path) -> (Certificates, Arc<Tls>) {
        let certificates = Certificates::at(dir);
        certificates.create(&[vec!["db".into()]]).unwrap();
        let tls = Tls::open(&certificates.host_dir("db")).unwrap();
        (certificates, tls)
    }

    async fn connect(from: &Arc<Tls>, to: &Arc<Tls>) -> io::Result<(Stream, Stream)> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let socket = TcpStream::connect(listener.local_addr()?).await?;
        let accept = to.accept(listener.accept().await?.0, Protocol::Peer);
        tokio::try_join!(from.connect(socket), accept).map(|(from, (to, _))| (from, to))
    }

    async fn is_heard((from, to): &mut (Stream, Stream)) -> bool {
        from.write_u8(1).await.is_ok() && from.flush().await.is_ok() && to.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn a_stranger_that_trusts_the_cluster_is_not_trusted_by_it() {
        let dir = tempfile::tempdir().unwrap();
        let ((_, ours), (_, theirs)) =
            (cluster(&dir.path().join("a")), cluster(&dir.path().join("b")));
        let both = [&ours, &theirs].map(|it| std::fs::read(it.dir.join(AUTHORITIES)).unwrap());
        std::fs::write(theirs.dir.join(AUTHORITIES), both.concat()).unwrap();
        theirs.replace(read(&theirs.dir)).unwrap();
        assert!(connect(&ours, &ours).await.is_ok());
        assert!(connect(&theirs, &ours).await.is_err());
        assert!(connect(&ours, &theirs).await.is_err());
    }

    #[tokio::test]
    async fn nodes_a_step_apart_can_talk_and_the_last_step_cuts_off_an_old_key() {
        let dir = tempfile::tempdir().unwrap();
        let (certificates, node) = cluster(dir.path());
        let mut thief = connect(&Tls::open(&node.dir).unwrap(), &node).await.unwrap();
        for step in [Rotation::Trusted, Rotation::Signed, Rotation::Retired] {
            assert!(is_heard(&mut thief).await);
            let behind = Tls::open(&node.dir).unwrap();
            assert_eq!(certificates.rotate_authority(), Ok(step));
            node.replace(read(&node.dir)).unwrap();
            assert!(is_heard(&mut connect(&behind, &node).await.unwrap()).await);
            assert!(is_heard(&mut connect(&node, &behind).await.unwrap()).await);
        }
        assert!(!is_heard(&mut thief).await);
    }

    #[test]
    fn a_certificate_that_has_come_without_its_key_changes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (certificates, node) = cluster(dir.path());
        let old_key = std::fs::read(node.dir.join(KEY)).unwrap();
        certificates.renew().unwrap();
        std::fs::write(node.dir.join(KEY), old_key).unwrap();
        assert!(node.replace(read(&node.dir)).is_err());
    }
}
