//! Sends the site's monthly savings when they change. They are too large for every heartbeat.

use std::cell::RefCell;
use std::time::Duration;

use pessimist_ledger::SiteSavings;
use pessimist_protocol::Client;
use pessimist_protocol::wire::SiteView;
use pessimist_site_store::WarningLimiter;
use pessimist_types::SiteId;
use tokio::sync::watch;

use crate::report::Report;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(30);

pub(super) async fn share_savings(
    client: &Client,
    site: &SiteId,
    report: &RefCell<Report>,
    views: watch::Receiver<Option<SiteView>>,
) -> anyhow::Result<()> {
    let (mut warnings, mut sent, mut idle_version) = (WarningLimiter::default(), None, None);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        // A recovery begins a new epoch, and may have lost the totals.
        let epoch = views.borrow().as_ref().filter(|view| !view.is_restoring).map(|view| view.epoch);
        // A delayed request can store the totals again after their deletion, so that is repeated after each run.
        if let Some(view) = views.borrow().as_ref().filter(|view| view.active_run.is_none())
            && std::mem::replace(&mut idle_version, view.latest_version) != view.latest_version
            && !report.borrow().share_costs
        {
            sent = None;
        }
        let quantities = report.borrow().get_shared_quantities().map(<[_]>::to_vec);
        let current = epoch.zip(quantities.map(|quantities| SiteSavings { site: site.clone(), quantities }));
        let Some((_, savings)) = current.as_ref().filter(|_| current != sent) else { continue };
        match client.share_savings(savings).await {
            Ok(()) => sent = current,
            Err(error) => {
                warnings.log_warning(format_args!("cannot share the monthly savings: {error}"));
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}
