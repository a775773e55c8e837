//! `pessimist policy`: a plant's own control over releases. It needs no running agent, and takes effect without the cluster.

use std::path::PathBuf;

use pessimist_agent::{open_policy_store, run_policy_command};
use pessimist_report::{PLANT_PAGE_FILE, format_percent_interval};
use pessimist_site_store::{PolicyCommand, PolicyRecord, PolicyStatus, SiteConfig};

use crate::administration::run_to_completion;
use crate::local::{find_unlinked_output_directory, write_plant_page};
use crate::output::{Output, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The site's site.toml
    #[arg(long, global = true, default_value = "site.toml")]
    config: PathBuf,
    #[command(flatten)]
    output: Output,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the installed release, and one that waits for approval
    Show,
    /// Keep the installed policy; later releases wait for approval
    Hold,
    /// Install the waiting release, and keep holding later ones
    Approve {
        /// Fail unless the waiting release has this number
        release: Option<u64>,
    },
    /// Remove the policy, so that the plant's own controller acts, and hold later releases
    Withdraw,
    /// Install the latest release, and each later one as it arrives
    Resume,
}

pub fn run_command(Arguments { config, output, command }: Arguments) -> anyhow::Result<()> {
    let config = SiteConfig::load_file(&config)?;
    let store = open_policy_store(&config);
    let command = match command {
        Command::Show => None,
        Command::Hold => Some(PolicyCommand::Hold),
        Command::Approve { release } => Some(PolicyCommand::Approve(release)),
        Command::Withdraw => Some(PolicyCommand::Withdraw),
        Command::Resume => Some(PolicyCommand::Resume),
    };
    if let Some(command) = command {
        run_to_completion(async {
            if let Some(warning) = run_policy_command(&config, &store, command).await? {
                eprintln!("warning: {warning:#}");
            }
            Ok(())
        })?;
        let output_directory = find_unlinked_output_directory(&config);
        if let Some(path) = output_directory.clone() {
            store.clone().with_released_directory(path).apply_command(command)?;
        }
        for directory in [config.get_released_directory()].into_iter().chain(output_directory) {
            if directory.join(PLANT_PAGE_FILE).exists()
                && let Err(error) = write_plant_page(&config, &directory)
            {
                eprintln!("warning: cannot update {PLANT_PAGE_FILE} in {}: {error:#}", directory.display());
            }
        }
    }
    let status = store.read_status()?;
    output.print_result(&status, || format_status(&status))
}

fn format_status(status: &PolicyStatus) -> String {
    let installed = status.installed.as_ref().filter(|_| status.has_policy);
    let mut text = installed.map_or("No policy is installed, so the plant's own controller acts.\n".into(), |record| {
        format_record("Installed", record)
    });
    if status.is_removal_pending {
        text = "The policy was withdrawn or rolled back, so `advise` and `control` ignore it. The agent deletes its \
             file at its next contact, if it can write to data_directory.\n"
            .into();
    }
    if status.is_revoked {
        text += "The cluster refuses this site, which was revoked or enrolled elsewhere. No policy acts.\n";
    } else if let Some(problem) = status.lease_problem.as_ref().filter(|_| !status.is_removal_pending) {
        text += &format!("`advise` and `control` ignore this policy: {problem}.\n");
    }
    if let Some(latest) = status.get_uninstalled_record() {
        text += &format_record("Latest", latest);
    }
    if let Some(savings) = status.latest.as_ref().and_then(|record| record.measured_savings.as_ref()) {
        let percent = format_percent_interval(savings.percent);
        text += &format!("Saving measured in {:.0} days of trial: {percent}\n", savings.trial_days);
    }
    if status.is_held_after_data_loss {
        text += "The data directory has no state file, so its disk is unmounted or it was lost.\n";
    } else if status.is_held && !status.is_hold_confirmed {
        text += "The cluster has not confirmed the following, so an earlier copy of this site could undo it.\n";
    }
    if let Some(time) = status.withdrawn_at_ms.map(format_time) {
        text += &format!("Withdrawn at this plant on {time}. `pessimist policy resume` undoes that.");
    } else if status.is_held {
        text += "Releases are held. `pessimist policy approve` installs the latest, and `resume` ends the hold.";
    }
    text
}

fn format_record(
    label: &str,
    PolicyRecord { release, adopted, reason, estimated_gain_percent, .. }: &PolicyRecord,
) -> String {
    format!(
        "{label}: release {} (version {})\n  {}: {reason}\n  Estimated saving: {}\n",
        release.release,
        release.get_named_version().map_or("unknown".into(), |version| version.to_string()),
        if *adopted { "Adopted" } else { "Not adopted" },
        estimated_gain_percent.map_or("-".into(), |percent| format!("{:.1}%", percent.mean))
    )
}
