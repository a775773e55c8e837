//! `pessimist keys`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_protocol::Client;
use pessimist_protocol::pki::{Credentials, Identity, Role};

use super::nodes::remove_member;
use super::setup::list_credentials_directories;
use crate::output::Output;

/// In the operator's credentials directory. It has one line for each revoked identity that `keys` or `status` has seen.
const REVOCATIONS_FILE: &str = "listed-revocations.txt";
/// In the cluster directory. It has one line for each identity that `cluster issue` has granted or replaced.
const ISSUED_IDENTITIES_FILE: &str = "authority/issued-identities.txt";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the revoked operators, viewers, monitors and nodes
    List,
    /// Refuse every certificate with this role and name for good; a node is also removed from the cluster
    Revoke { role: IssuedRole, name: String },
}

/// The roles that `cluster issue` grants.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum IssuedRole {
    Operator,
    /// Reads the status, the records and the dashboard, and changes nothing
    Viewer,
    /// Reads metrics and health
    Monitor,
    Node,
}

impl From<IssuedRole> for Role {
    fn from(role: IssuedRole) -> Self {
        match role {
            IssuedRole::Operator => Self::Operator,
            IssuedRole::Viewer => Self::Viewer,
            IssuedRole::Monitor => Self::Monitor,
            IssuedRole::Node => Self::Node,
        }
    }
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    if let Command::Revoke { role, name } = command {
        let role = Role::from(role);
        let was_member = role == Role::Node && remove_member(client, &name, false).await?;
        let identity = Identity::new(role, name);
        // Credentials are issued offline, so a key that is unknown here can exist, and must be revocable.
        client.revoke_identity(&identity).await?;
        if !was_member {
            warn_of_unknown_identity(client, &identity);
        }
        if role == Role::Node {
            eprintln!("If its keys may be stolen, also run `pessimist cluster rotate-authority`.");
        }
    }
    let identities = refresh_revocations(client).await?;
    output.print_result(&identities, || {
        format!("Revoked: {}.", if identities.is_empty() { "none".into() } else { identities.join(", ") })
    })
}

fn warn_of_unknown_identity(client: &Client, identity: &Identity) {
    let cluster_path = client.get_credentials().get_directory().map(|directory| directory.join(".."));
    let identities = cluster_path.map(|path| list_issued_identities(&path)).unwrap_or_default();
    if !identities.contains(&identity.to_string()) {
        let known_keys = match identities.is_empty() {
            true => "Only the cluster directory lists the issued keys".into(),
            false => format!("The cluster directory lists: {}", Vec::from_iter(identities).join(", ")),
        };
        eprintln!(
            "warning: no key of {identity} is known here; if the role or the name is mistyped, the key that you meant \
             still works. {known_keys}."
        );
    }
}

pub fn list_issued_identities(cluster_path: &Path) -> BTreeSet<String> {
    let text = fs::read_to_string(cluster_path.join(ISSUED_IDENTITIES_FILE)).unwrap_or_default();
    let directories = list_credentials_directories(cluster_path).unwrap_or_default().into_iter();
    let credentials =
        directories.filter_map(|directory| Credentials::load_directory(&cluster_path.join(directory)).ok());
    credentials
        .map(|credentials| credentials.get_identity().to_string())
        .chain(text.lines().map(String::from))
        .collect()
}

pub fn save_issued_identities(cluster_path: &Path, identities: BTreeSet<String>) {
    let text = Vec::from_iter(identities).join("\n");
    // The cluster directory may be read-only.
    write_atomically(&cluster_path.join(ISSUED_IDENTITIES_FILE), text.as_bytes(), PRIVATE_MODE).ok();
}

/// Returns the revoked identities, and adds them to the copy that a recovery and a rotation of a stopped cluster read.
pub async fn refresh_revocations(client: &Client) -> anyhow::Result<Vec<String>> {
    let identities = client.list_revoked_identities().await?;
    if let Some(directory) = client.get_credentials().get_directory() {
        // The copy keeps a revocation that a recovery has lost.
        let mut stored_identities = read_stored_revocations(directory);
        if identities.iter().any(|identity| !stored_identities.contains(identity)) {
            stored_identities.extend(identities.iter().cloned());
            let text = Vec::from_iter(stored_identities).join("\n");
            // The credentials may be read-only.
            write_atomically(&directory.join(REVOCATIONS_FILE), text.as_bytes(), PRIVATE_MODE).ok();
        }
    }
    Ok(identities)
}

/// Returns the revocations that any credentials in the cluster directory `path` have stored. A node that runs there
/// stores each one at once.
pub fn list_known_revocations(path: &Path) -> anyhow::Result<BTreeSet<String>> {
    let mut identities = BTreeSet::new();
    for directory in list_credentials_directories(path)?.into_iter().map(|directory| path.join(directory)) {
        identities.extend(read_stored_revocations(&directory));
        identities
            .extend(Credentials::load_directory(&directory).iter().flat_map(Credentials::list_revoked_identities));
    }
    Ok(identities)
}

fn read_stored_revocations(credentials_directory: &Path) -> BTreeSet<String> {
    let text = fs::read_to_string(credentials_directory.join(REVOCATIONS_FILE)).unwrap_or_default();
    text.lines().map(String::from).collect()
}
