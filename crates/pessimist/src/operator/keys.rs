//! `pessimist keys`.

use pessimist_protocol::Client;
use pessimist_protocol::pki::{Identity, Role};

use super::nodes::remove_member;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the revoked operators, monitors and nodes
    List,
    /// Refuse every certificate with this role and name for good; a node is also removed from the cluster
    Revoke { role: RevocableRole, name: String },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RevocableRole {
    Operator,
    Monitor,
    Node,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    if let Command::Revoke { role, name } = command {
        let role = match role {
            RevocableRole::Operator => Role::Operator,
            RevocableRole::Monitor => Role::Monitor,
            RevocableRole::Node => remove_member(client, &name, false).await.map(|_| Role::Node)?,
        };
        client.revoke_identity(&Identity::new(role, name)).await?;
        if role == Role::Node {
            eprintln!("If its keys may be stolen, also run `pessimist cluster rotate-authority`.");
        }
    }
    let identities = client.list_revoked_identities().await?;
    output.print_result(&identities, || {
        format!("Revoked: {}.", if identities.is_empty() { "none".into() } else { identities.join(", ") })
    })
}
