//! `trefoil certs`: makes a cluster's certificates and its first password, and renews them.

use std::path::PathBuf;

use anyhow::Result;
use trefoil_auth::{Certificates, Rotation};

#[derive(clap::Args)]
pub struct Options {
    /// The folder with the authority's key and a folder for each host. Keep it off the nodes.
    #[arg(long, global = true, env = "TREFOIL_CERTS_DIR", default_value = "certs")]
    dir: PathBuf,

    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an authority, a certificate for each host, and the password of the user trefoil.
    Create(Hosts),
    /// Make certificates for more hosts, or give a host other names.
    Add(Hosts),
    /// Give every host a new key and certificate. Nodes take them up without a restart.
    Renew,
    /// Take the next of the three steps that replace the authority on a running cluster.
    RotateAuthority,
}

#[derive(clap::Args)]
struct Hosts {
    /// The name by which clients reach each host, with any other names after commas, as in
    /// db1.example.com,10.0.0.1
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
}

impl Hosts {
    fn names(&self) -> Vec<Vec<String>> {
        self.hosts.iter().map(|host| host.split(',').map(Into::into).collect()).collect()
    }
}

pub fn run(Options { dir, action }: Options) -> Result<()> {
    let certificates = Certificates::at(&dir);
    let (for_clients, for_host) = (certificates.authorities_file(), certificates.host_dir("HOST"));
    let (for_clients, for_host) = (for_clients.display(), for_host.display());
    match action {
        Action::Create(hosts) => {
            certificates.create(&hosts.names())?;
            say!(
                "The password of the user trefoil is in {}.",
                certificates.password_file().display()
            );
            say!("Give clients {for_clients}, which is no secret.");
        }
        Action::Add(hosts) => certificates.add(&hosts.names())?,
        Action::Renew => certificates.renew()?,
        Action::RotateAuthority => {
            match certificates.rotate_authority()? {
                Rotation::Trusted => {
                    say!("Step 1 of 3: a new authority is trusted beside the old one.");
                    say!("Before step 2, give every client the new {for_clients}.");
                }
                Rotation::Signed => say!("Step 2 of 3: the new authority has signed every host."),
                Rotation::Retired => say!("Step 3 of 3: the old authority is no longer trusted."),
            }
            say!("system.nodes shows which authorities each node trusts, and which has signed it.");
        }
    }
    say!("Copy each {for_host} to its host, as the node's --tls-dir.");
    Ok(())
}
