//! Makes and renews a cluster's certificates, in a folder that stays with the operator.
//!
//! ```text
//! ca.crt            the authorities that are trusted; clients get a copy
//! first-password    the first user's password, until another is set
//! authority/        the keys that sign; no node needs them
//! hosts/NAME/       all that the node on that host needs
//! ```
//!
//! An authority is replaced in three steps, each of which is copied to every node before the next is
//! taken. At no moment does a node then show a certificate that another does not trust.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use chrono::{Datelike, Days, Utc};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use trefoil_model::{Error, ErrorKind, Result};

use crate::password;
use crate::tls::{AUTHORITIES, CERTIFICATE, FIRST_VERIFIER, KEY, NODE_NAME};

const AUTHORITY_DAYS: u64 = 3650;
/// The most that Apple's systems accept.
const NODE_DAYS: u64 = 820;
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
const NAMES: &str = "names";
/// Each is one file, with the certificate and then the key.
const CURRENT: &str = "authority/current.pem";
const NEXT: &str = "authority/next.pem";
const PREVIOUS: &str = "authority/previous.pem";

/// The operator's folder.
pub struct Certificates {
    dir: PathBuf,
}

/// The step of replacing the authority that has just been taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// A new authority is trusted beside the old one.
    Trusted,
    /// Every node has a new key, signed by the new authority.
    Signed,
    /// The old authority is no longer trusted.
    Retired,
}

impl Certificates {
    /// The folder at `dir`, whether or not it has been [created](Self::create).
    pub fn at(dir: &Path) -> Self {
        Self { dir: dir.to_owned() }
    }

    /// Whether it has an authority.
    pub fn exists(&self) -> bool {
        self.dir.join(CURRENT).exists()
    }

    /// The file that clients are to trust.
    pub fn authorities_file(&self) -> PathBuf {
        self.dir.join(AUTHORITIES)
    }

    /// The file with the first password.
    pub fn password_file(&self) -> PathBuf {
        self.dir.join("first-password")
    }

    /// The folder for the node on a host.
    pub fn host_dir(&self, host: &str) -> PathBuf {
        self.dir.join("hosts").join(host)
    }

    /// Makes an authority, the first password and a folder for each host, which is given by all its names.
    pub fn create(&self, hosts: &[Vec<String>]) -> Result<()> {
        if self.dir.join(CURRENT).try_exists()? {
            return Err(ErrorKind::DuplicateObject
                .error(format!("{} already has an authority", self.dir.display()))
                .with_hint("Use `trefoil certs add`, `renew` or `rotate-authority`."));
        }
        hosts.iter().try_for_each(|names| check_names(names))?;
        let first = password::generate();
        write(&self.password_file(), &format!("{first}\n"))?;
        write(&self.verifier_file(), &(password::to_text(&password::verifier(&first)?) + "\n"))?;
        write(&self.dir.join(CURRENT), &new_authority()?)?;
        self.add(hosts)
    }

    /// Makes a folder for each of these hosts, or gives it a new key with these names.
    pub fn add(&self, hosts: &[Vec<String>]) -> Result<()> {
        hosts.iter().try_for_each(|names| check_names(names))?;
        let authority = self.read(CURRENT)?;
        let key = KeyPair::from_pem(key_of(&authority)).map_err(failed)?;
        let issuer = Issuer::from_ca_cert_pem(certificate_of(&authority), key).map_err(failed)?;
        let verifier = read(&self.verifier_file())?;
        for names in hosts {
            let (dir, key) = (self.host_dir(&names[0]), KeyPair::generate().map_err(failed)?);
            let certificate = node_parameters(names)?.signed_by(&key, &issuer).map_err(failed)?;
            write(&dir.join(NAMES), &(names.join("\n") + "\n"))?;
            write(&dir.join(FIRST_VERIFIER), &verifier)?;
            write(&dir.join(KEY), &key.serialize_pem())?;
            write(&dir.join(CERTIFICATE), &certificate.pem())?;
        }
        self.publish_authorities()
    }

    /// Gives every host a new key and certificate.
    pub fn renew(&self) -> Result<()> {
        self.add(&self.hosts()?)
    }

    /// Takes the next of the three steps that replace the authority.
    pub fn rotate_authority(&self) -> Result<Rotation> {
        let current = self.read(CURRENT)?;
        let [next, previous] = [NEXT, PREVIOUS].map(|name| self.dir.join(name));
        let step = if next.try_exists()? {
            // Its key is left out, since it is never to sign again.
            write(&previous, certificate_of(&current))?;
            fs::rename(next, self.dir.join(CURRENT))?;
            self.renew()?;
            Rotation::Signed
        } else if previous.try_exists()? {
            fs::remove_file(previous)?;
            Rotation::Retired
        } else {
            write(&next, &new_authority()?)?;
            Rotation::Trusted
        };
        self.publish_authorities().map(|()| step)
    }

    /// The names of each host that has a folder.
    pub fn hosts(&self) -> Result<Vec<Vec<String>>> {
        self.read(CURRENT)?;
        let mut hosts = Vec::new();
        for entry in fs::read_dir(self.dir.join("hosts"))? {
            let names = entry?.path().join(NAMES);
            if names.try_exists()? {
                hosts.push(read(&names)?.split_whitespace().map(Into::into).collect());
            }
        }
        hosts.sort();
        Ok(hosts)
    }

    fn publish_authorities(&self) -> Result<()> {
        let mut trusted = String::new();
        for name in [CURRENT, NEXT, PREVIOUS] {
            if self.dir.join(name).try_exists()? {
                trusted += certificate_of(&self.read(name)?);
            }
        }
        for names in self.hosts()? {
            write(&self.host_dir(&names[0]).join(AUTHORITIES), &trusted)?;
        }
        write(&self.authorities_file(), &trusted)
    }

    fn verifier_file(&self) -> PathBuf {
        self.dir.join("authority").join(FIRST_VERIFIER)
    }

    fn read(&self, name: &str) -> Result<String> {
        let hint = "Give --dir the folder that `trefoil certs create` made.";
        read(&self.dir.join(name)).map_err(|error| error.with_hint(hint))
    }
}

/// Each has a name of its own, since clients look an authority up by its name.
fn new_authority() -> Result<String> {
    let mut parameters = parameters(Vec::new(), AUTHORITY_DAYS)?;
    let name = format!("Trefoil CA {:08x}", rand::random::<u32>());
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = KeyPair::generate().map_err(failed)?;
    Ok(parameters.self_signed(&key).map_err(failed)?.pem() + &key.serialize_pem())
}

fn node_parameters(names: &[String]) -> Result<CertificateParams> {
    let usual = LOOPBACK.into_iter().chain([NODE_NAME]).map(String::from);
    let usual = usual.filter(|name| !names.contains(name));
    let mut parameters = parameters(names.iter().cloned().chain(usual).collect(), NODE_DAYS)?;
    parameters.distinguished_name.push(DnType::CommonName, &names[0]);
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(parameters)
}

/// Valid from two days ago, so that a host whose clock is behind takes it too.
fn parameters(names: Vec<String>, days: u64) -> Result<CertificateParams> {
    let (mut parameters, today) = (CertificateParams::new(names).map_err(failed)?, Utc::now());
    [parameters.not_before, parameters.not_after] = [today - Days::new(2), today + Days::new(days)]
        .map(|date| rcgen::date_time_ymd(date.year(), date.month() as u8, date.day() as u8));
    Ok(parameters)
}

/// The first name also names a folder, so it must not be a path.
fn check_names(names: &[String]) -> Result<()> {
    let is_valid = |name: &String| {
        rustls::pki_types::ServerName::try_from(name.strip_prefix("*.").unwrap_or(name)).is_ok()
    };
    if !names.is_empty() && names.iter().all(is_valid) {
        return Ok(());
    }
    Err(ErrorKind::InvalidParameter
        .error(format!("\"{}\" is not a list of host names or addresses", names.join(",")))
        .with_hint("Leave out any port, as in db1.example.com,10.0.0.1."))
}

fn certificate_of(authority: &str) -> &str {
    &authority[..authority.len() - key_of(authority).len()]
}

fn key_of(authority: &str) -> &str {
    authority.find("-----BEGIN PRIVATE KEY").map_or("", |start| &authority[start..])
}

fn read(file: &Path) -> Result<String> {
    fs::read_to_string(file).map_err(|error| Error::from(error).context(file.display()))
}

/// Replaces a file in one step. Only its owner can read it, unless it is a certificate.
fn write(file: &Path, content: &str) -> Result<()> {
    let replace = || -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(file.parent().unwrap_or(file))?;
        let mode = if file.extension().is_some_and(|it| it == "crt") { 0o644 } else { 0o600 };
        let draft = file.with_added_extension("new");
        let _ = fs::remove_file(&draft);
        let mut new = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
        new.write_all(content.as_bytes())?;
        new.sync_all()?;
        fs::rename(draft, file)
    };
    replace().map_err(|error| Error::from(error).context(file.display()))
}

fn failed(error: rcgen::Error) -> Error {
    ErrorKind::InvalidParameter.error(format!("cannot make a certificate: {error}"))
}
