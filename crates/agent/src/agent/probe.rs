//! The agent's health probes. They share its thread, so a blocked agent does not answer.

use std::time::{Duration, Instant};

use pessimist_protocol::probe::ProbeListener;
use pessimist_protocol::wire::{MAX_WAIT_MS, SiteView};
use tokio::sync::watch;

/// The time without an answered poll after which the agent's probe reports `no_contact`.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(2 * MAX_WAIT_MS);

/// The agent is ready while the cluster answers its polls.
pub(super) async fn serve_probes(
    listener: ProbeListener,
    mut views: watch::Receiver<Option<SiteView>>,
) -> anyhow::Result<()> {
    let (contact_sender, contact) = watch::channel(None::<Instant>);
    let find_problem =
        move || contact.borrow().is_none_or(|time| time.elapsed() > CONTACT_TIMEOUT).then(|| "no_contact".into());
    let record_contacts = async {
        loop {
            views.changed().await?;
            contact_sender.send_replace(Some(Instant::now()));
        }
    };
    tokio::select! {
        never = listener.serve_probes(find_problem) => match never {},
        result = record_contacts => result,
    }
}
