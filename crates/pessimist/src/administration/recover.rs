//! `pessimist recover`, which writes a new epoch's credentials and data into the cluster directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use pessimist_archive::Location;
use pessimist_coordinator::{BackupSummary, CoordinatorConfig, RecoverySource};
use pessimist_ledger::{MAX_EPOCH, Queries};
use pessimist_protocol::pki::{Authority, Credentials, Generation, Identity, Role, Root};
use serde_json::json;

use super::keys::list_known_revocations;
use super::members::{fetch_state, list_api_addresses};
use super::pending_recovery::{abandon_recovery, keep_replaced_files, record_pending_seal, remove_pending_seal};
use super::setup::{
    ClusterDirectory, Staging, advise_on_root, check_distinct, lock_cluster_directory, read_task_archive,
};
use super::values::{NodeAddress, parse_duration};
use super::{Connection, run_to_completion};
use crate::local::read_local_replicas;
use crate::output::Output;
use crate::recovery::describe_versions;

#[derive(clap::Args)]
pub struct Arguments {
    /// An archive's URL, a backup, a copy of a stopped replica's data directory, or its `consensus.replaced-*`
    #[arg(required_unless_present_any = ["force", "abandon"], value_parser = parse_source)]
    source: Option<Source>,
    /// The replicas, which must all start. The default is those of SOURCE. Sites dial the earlier addresses
    #[arg(value_name = "NAME=HOST:PORT")]
    replicas: Vec<NodeAddress>,
    /// A copy of each further replica's data directory that has survived. The most recent one replaces SOURCE
    #[arg(long = "other-disk", value_name = "DIRECTORY", requires = "source")]
    other_disks: Vec<PathBuf>,
    /// Only rehearse the recovery and audit SOURCE; this contacts no node and needs only root/backup-key.txt
    #[arg(long, conflicts_with_all = ["replicas", "epoch"])]
    verify: bool,
    /// End the running cluster's recovery now; without over half of the sites, an earlier cluster may continue
    #[arg(long, conflicts_with_all = ["source", "verify", "epoch"])]
    force: bool,
    /// Return the cluster directory to the earlier cluster, which runs again in place of the recovered one
    #[arg(long, conflicts_with_all = ["source", "verify", "epoch", "force"])]
    abandon: bool,
    /// The cluster directory, which needs only its `root`
    #[arg(long, default_value = "cluster")]
    directory: PathBuf,
    /// How long to wait for the other sites once over half have reported
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_duration)]
    wait: Duration,
    /// The new epoch, if the sites have seen a later one than SOURCE and `root` have
    #[arg(long)]
    epoch: Option<u64>,
    /// The task directory, for a SOURCE of release 0.3.0 or earlier that has none
    #[arg(long, value_name = "DIRECTORY")]
    task: Option<PathBuf>,
    /// How long each certificate is valid
    #[arg(long, value_name = "DURATION", default_value = "365d", value_parser = parse_duration)]
    certificate_lifetime: Duration,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone)]
enum Source {
    Archive(Location),
    Directory(PathBuf),
}

fn parse_source(text: &str) -> Result<Source, String> {
    if text.contains("://") { text.parse().map(Source::Archive) } else { Ok(Source::Directory(text.into())) }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    run_to_completion(async {
        if arguments.abandon {
            abandon_recovery(&arguments.directory, arguments.connection.proxy.get_url()).await?;
            let text = "Copy the credentials in `nodes` to each replica that has got those of the recovery.";
            return arguments.output.print_result(&json!({"is_abandoned": true}), || text.into());
        }
        let Some(source) = &arguments.source else {
            arguments.connection.create_client().await?.finish_restore(true).await?;
            return arguments
                .output
                .print_result(&json!({"is_restoring": false}), || "No recovery is in progress now.".into());
        };
        let root_directory = arguments.directory.join("root");
        let mut source = match source {
            Source::Archive(location) => RecoverySource::open_archive(location, &root_directory).await?,
            Source::Directory(path) => RecoverySource::open_path(path, &root_directory)?,
        };
        let mut older_sources = Vec::new();
        for path in &arguments.other_disks {
            let mut other = RecoverySource::open_path(path, &root_directory)?;
            if other.get_position()? > source.get_position()? {
                std::mem::swap(&mut source, &mut other);
            }
            older_sources.push(other);
        }
        source.older_sources = older_sources;
        if arguments.verify {
            verify_source(&source, arguments.output).await
        } else {
            recover_cluster(&source, &arguments).await
        }
    })
}

async fn verify_source(source: &RecoverySource, output: Output) -> anyhow::Result<()> {
    let (summary, mut violations) = source.verify_contents().await?;
    violations.extend(summary.missing_models.iter().map(|hash| format!("the model {hash} is missing or damaged")));
    let missing_files = summary.missing_history_files.iter();
    violations.extend(missing_files.map(|hash| format!("the history file {hash} is missing or damaged")));
    let mut report = json!(summary);
    report["violations"] = json!(violations);
    output.print_result(&report, || {
        let (versions, model_count) = (describe_versions(summary.latest_version), summary.model_count);
        let lines = violations.iter().map(|violation| format!("violation: {violation}\n"));
        lines
            .chain([format!(
                "Checked {versions} and {model_count} models in epoch {}. Violations: {}.",
                summary.epoch,
                violations.len()
            )])
            .collect()
    })?;
    ensure!(violations.is_empty(), "the verification failed");
    Ok(())
}

async fn recover_cluster(source: &RecoverySource, arguments: &Arguments) -> anyhow::Result<()> {
    let path = &arguments.directory;
    let saved_authority = source.find_authority()?;
    if saved_authority.is_some() {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let _lock = lock_cluster_directory(path)?;
    let authority_path = path.join("authority");
    let previous =
        if authority_path.exists() { Some(Authority::load_directory(&authority_path)?) } else { saved_authority };
    let local_replicas = read_local_replicas(path)?;
    let replicas = select_replicas(source, &arguments.replicas, path)?;
    let nodes =
        local_replicas.clone().unwrap_or_else(|| replicas.iter().map(|replica| replica.to_config(false)).collect());
    check_distinct(&nodes)?;
    // With replicas at new addresses, only SOURCE may name those of the earlier cluster.
    let mut addresses = list_api_addresses(&nodes);
    addresses.extend(source.list_replicas()?.into_iter().map(|(_, address)| address));
    check_no_working_cluster(previous.as_ref(), path, addresses, arguments.connection.proxy.get_url()).await?;
    let is_root_new = !Root::is_in_directory(&path.join("root"));
    let (root, authority) = create_authority(source, arguments, previous.as_ref())?;
    let (epoch, wait_ms) = (authority.get_generation().epoch, arguments.wait.as_millis() as u64);
    let cluster =
        ClusterDirectory { path: path.clone(), authority, certificate_lifetime: arguments.certificate_lifetime };

    let staging = cluster.begin_staging(&root)?;
    let get_directory = |name: &str| if local_replicas.is_some() { name.into() } else { Path::new("nodes").join(name) };
    // `pessimist local` writes its credentials and configurations itself.
    if local_replicas.is_none() {
        let archive = match &arguments.source {
            Some(Source::Archive(location)) => Some(location),
            _ => None,
        };
        keep_replaced_files(path, staging.get_path(), epoch, archive)?;
        stage_credentials(source, arguments, &cluster, &staging, &replicas)?;
        if let Some(location) = archive {
            record_pending_seal(path, location, source.ledger.get_state()?.epoch, epoch)?;
        }
    }
    let data_directories: Vec<_> = nodes
        .iter()
        .map(|node| (node.clone(), staging.get_path().join(get_directory(&node.name)).join("data")))
        .collect();
    let summary = source.write_data_directories(path, &data_directories, epoch, wait_ms, describe_user()).await?;
    cluster.install_staging(staging)?;
    remove_pending_seal(path)?;
    if is_root_new {
        advise_on_root(path);
    }
    if is_root_new && previous.is_none() {
        eprintln!("Neither SOURCE nor --directory has the earlier authority, so every site must enrol again.");
    }
    if source.ledger.get_state()?.version.ledger < 4 {
        eprintln!(
            "SOURCE is of release 0.2.0 or earlier, whose sites keep no withdrawals: unless the cluster was upgraded \
             afterwards, repeat each later withdrawal and revocation."
        );
    }
    print_summary(&summary, nodes.iter().map(|node| path.join(get_directory(&node.name))).collect(), arguments.output)
}

fn select_replicas(source: &RecoverySource, listed: &[NodeAddress], path: &Path) -> anyhow::Result<Vec<NodeAddress>> {
    let mut replicas: Vec<NodeAddress> = match listed {
        [] => source.list_replicas()?.iter().map(|(name, address)| format!("{name}={address}").parse()).collect(),
        listed => anyhow::Ok(listed.to_vec()),
    }?;
    ensure!(!replicas.is_empty(), "SOURCE has no ledger yet; use a backup, or another replica's data directory");
    // Only a node's configuration has its zone, and the recovery replaces that file.
    for replica in replicas.iter_mut().filter(|replica| replica.zone.is_none()) {
        let config = CoordinatorConfig::load_file(&path.join("nodes").join(&replica.name).join("coordinator.toml"));
        replica.zone = config.ok().and_then(|config| config.zone);
    }
    // SOURCE can precede a revocation, and each replica gets the new authority's key.
    let mut revoked_identities = list_known_revocations(path)?;
    revoked_identities.extend(source.ledger.list_revoked_identities()?);
    for NodeAddress { name, .. } in &replicas {
        ensure!(
            !revoked_identities.contains(&Identity::new(Role::Node, name).to_string()),
            "node {name} is revoked; choose another name"
        );
    }
    Ok(replicas)
}

/// The cluster directory would lose its access to a working cluster, and the new one would take its sites.
async fn check_no_working_cluster(
    previous: Option<&Authority>,
    path: &Path,
    mut addresses: Vec<String>,
    proxy: Option<&str>,
) -> anyhow::Result<()> {
    addresses.extend(Credentials::read_replica_addresses(&path.join("operator")).unwrap_or_default());
    addresses.sort();
    addresses.dedup();
    // The nodes accept the root's certificate even if `previous` is missing or outdated.
    let root = Root::load_directory(&path.join("root")).and_then(Root::into_authority).ok();
    let Some(authority) = root.as_ref().or(previous) else { return Ok(()) };
    let state = fetch_state(authority, &addresses, proxy).await?;
    let is_working = state.is_some_and(|state| state.lost_decision.is_none() && state.restore.is_none());
    ensure!(!is_working, "the cluster is working; a replica that lost its disk rejoins when it is started");
    Ok(())
}

fn create_authority(
    source: &RecoverySource,
    arguments: &Arguments,
    previous: Option<&Authority>,
) -> anyhow::Result<(Root, Authority)> {
    let root_path = arguments.directory.join("root");
    let is_older_than_roots = source.ledger.get_state()?.version.ledger < 5;
    let needs_root = Root::is_in_directory(&root_path) || previous.map_or(!is_older_than_roots, Authority::has_root);
    let root = needs_root.then(|| Root::load_directory(&root_path)).transpose();
    let mut root = root.context("a recovery needs the directory `root` in --directory")?;
    // The backups of release 0.2.0 and the data directories of 0.3.0 name no cluster.
    ensure!(
        !(is_older_than_roots && root.as_ref().is_some_and(Root::has_first_authority)),
        "SOURCE is of release 0.3.0 or earlier, but a later release has created the cluster in --directory; use the \
         directory of SOURCE's cluster, or an empty one"
    );
    if let Some((root, previous)) = root.as_mut().zip(previous) {
        root.record_authority(previous)?;
    }
    let last_epoch = source.get_last_epoch()?.max(root.as_ref().map_or(0, Root::get_last_epoch));
    let generation = Generation { epoch: arguments.epoch.unwrap_or(last_epoch + 1), rotation: 0 };
    ensure!(
        (last_epoch + 1..=MAX_EPOCH).contains(&generation.epoch),
        "--epoch must be from {} to {MAX_EPOCH}",
        last_epoch + 1
    );
    let (root, authority) = match root {
        Some(mut root) => root.issue_successor(generation, None).map(|authority| (root, authority))?,
        None => Root::generate_after(previous, generation, None)?,
    };
    source.check_cluster_id(&root.compute_cluster_id())?;
    Ok((root, authority))
}

fn stage_credentials(
    source: &RecoverySource,
    arguments: &Arguments,
    cluster: &ClusterDirectory,
    staging: &Staging,
    replicas: &[NodeAddress],
) -> anyhow::Result<()> {
    let nodes: Vec<_> = replicas.iter().map(|replica| replica.to_config(false)).collect();
    let revoked_identities = source.ledger.list_revoked_identities()?;
    for role in [Role::Operator, Role::Monitor] {
        let own_identity = Credentials::read_identity(&cluster.path.join(role.as_str())).ok();
        let numbered_names = (2..).map(|number| format!("{}-{number}", role.as_str()));
        let names = std::iter::once(role.as_str().into()).chain(numbered_names);
        let mut identities = own_identity.into_iter().chain(names.map(|name| Identity::new(role, name)));
        let identity = identities
            .find(|identity| !revoked_identities.contains(&identity.to_string()))
            .expect("the list is finite");
        cluster.issue_credentials(&staging.get_path().join(role.as_str()), &identity, &list_api_addresses(&nodes))?;
    }
    let task_archive = read_task_archive(arguments.task.clone().or(source.find_task_directory()?))?;
    for replica in replicas {
        let directory = staging.get_path().join("nodes").join(&replica.name);
        cluster.write_node(&directory, replica, &nodes, task_archive.as_deref(), None)?;
        pessimist_coordinator::write_joined_marker(&directory.join("credentials"))?;
        // The node's own list may name a replica, which must take part until the sites have returned its revocation.
        Credentials::write_revoked_identities(&directory.join("credentials"), &revoked_identities)?;
    }
    Ok(())
}

/// Names who runs the command, for the list of changes.
fn describe_user() -> String {
    let user = ["SUDO_USER", "USER", "LOGNAME"].into_iter().find_map(|name| std::env::var(name).ok());
    format!("{} with the root key", user.as_deref().unwrap_or("a user"))
}

fn print_summary(summary: &BackupSummary, directories: Vec<PathBuf>, output: Output) -> anyhow::Result<()> {
    for hash in &summary.missing_models {
        tracing::warn!(%hash, "SOURCE has no valid copy of this model; a replica or a site may have one");
    }
    for hash in &summary.missing_history_files {
        tracing::warn!(%hash, "SOURCE has no valid copy of this history file; a replica or a backup may have one");
    }
    let mut report = json!(summary);
    report["directories"] = json!(directories);
    output.print_result(&report, || {
        let lines: String = directories.iter().map(|directory| format!("Wrote {}\n", directory.display())).collect();
        format!(
            "{lines}Each has {} as epoch {}. Copy it over its replica's directory, and start all replicas.\n\
             Runs resume when the sites have returned the later decisions; see `pessimist status`. Releases are then \
             held until `pessimist releases resume`.",
            describe_versions(summary.latest_version),
            summary.epoch
        )
    })
}
