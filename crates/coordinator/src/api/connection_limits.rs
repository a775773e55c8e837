//! Limits the open connections of each key, so that no certificate's holder can exhaust a node's descriptors.

use std::collections::{HashMap, VecDeque};

use pessimist_ledger::TaskQueries;
use pessimist_protocol::pki::{CertificateInfo, Role};
use pessimist_protocol::tls::Peer;
use pessimist_protocol::wire::ErrorCode;
use tokio::task::AbortHandle;

use super::access::{find_authorized_site, has_pinned_key};
use crate::state::Coordinator;

/// The most connections of a refused key, which are enough for its holder to receive the refusal.
const REFUSED_KEY_LIMIT: usize = 4;
/// The most connections of a site's key. An audit beside the agent uses about 20.
const SITE_LIMIT: usize = 64;
/// The most connections of an administrator's or a viewer's key.
const ADMINISTRATOR_LIMIT: usize = 1024;

/// The hash of a key. It is `None` for all keys that the thief of a replaced authority can have generated.
type Group = Option<[u8; 32]>;

#[derive(Default)]
pub struct ConnectionLimits(HashMap<Group, VecDeque<AbortHandle>>);

impl ConnectionLimits {
    /// Counts the keys that have connected since the node started.
    pub fn count_keys(&self) -> usize {
        self.0.len()
    }

    pub fn add_connection(&mut self, coordinator: &Coordinator, peer: &Peer, task: AbortHandle) {
        let (group, limit) = choose_limit(coordinator, peer);
        let tasks = self.0.entry(group).or_default();
        tasks.retain(|task| !task.is_finished());
        tasks.push_back(task);
        // The oldest are closed, since a client whose connections died silently must be able to open another.
        tasks.drain(..tasks.len().saturating_sub(limit)).for_each(|task| task.abort());
    }
}

/// Tells whether the ledger has revoked the peer's identity, or its site's key.
pub fn is_revoked(coordinator: &Coordinator, certificate: &CertificateInfo) -> bool {
    let is_site_revoked = || {
        let site = certificate.identity.name.parse().ok();
        let task = site.and_then(|site| coordinator.read_ledger(|ledger| ledger.get_site_task(&site)).ok());
        find_authorized_site(&coordinator.select_task(task.unwrap_or_default()), certificate)
            .is_err_and(|error| error.get_code() == ErrorCode::SiteRevoked)
    };
    coordinator.credentials.is_revoked(&certificate.identity)
        || certificate.identity.role == Role::Site && is_site_revoked()
}

fn choose_limit(coordinator: &Coordinator, Peer { certificate, has_replaced_issuer, .. }: &Peer) -> (Group, usize) {
    if *has_replaced_issuer && !has_pinned_key(coordinator, certificate).unwrap_or(false) {
        return (None, SITE_LIMIT);
    }
    let limit = match certificate.identity.role {
        _ if is_revoked(coordinator, certificate) => REFUSED_KEY_LIMIT,
        Role::Site | Role::Enrolment | Role::Monitor => SITE_LIMIT,
        Role::Operator | Role::Viewer => ADMINISTRATOR_LIMIT,
        Role::Node => usize::MAX,
    };
    (Some(certificate.key_hash), limit)
}
