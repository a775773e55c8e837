//! Who may make a call. TLS has authenticated the certificate; each handler names its callers by one extractor.

use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::Method;
use axum::http::request::Parts;
use pessimist_ledger::{CommandError, Queries, RecoveryQueries, Revision, Site, SiteStatus, TaskQueries};
use pessimist_protocol::pki::{CertificateInfo, Role};
use pessimist_protocol::tls::Peer;
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::{Hash, SiteId};

use super::administrator_requests::identify_request;
use crate::error::{Error, Result};
use crate::state::Coordinator;

fn get_peer(parts: &Parts) -> &Peer {
    &parts.extensions.get::<ConnectInfo<Peer>>().expect("the TLS listener adds the peer").0
}

pub fn get_certificate(parts: &Parts) -> Arc<CertificateInfo> {
    get_peer(parts).certificate.clone()
}

/// Refuses a revoked identity, and a replaced authority's certificate unless the ledger pins its key to a site.
pub fn check_revocation(parts: &Parts, coordinator: &Coordinator) -> Result<()> {
    let peer @ Peer { certificate, has_replaced_issuer, .. } = get_peer(parts);
    let identity = &certificate.identity;
    let cause = if coordinator.credentials.is_revoked(identity) {
        "is revoked"
    } else if *has_replaced_issuer
        && !has_pinned_key(coordinator, certificate)?
        && !may_be_lost_site(coordinator, peer)?
    {
        "is from an authority that was replaced"
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::Forbidden, format!("the certificate of {identity} {cause}; ask for new credentials")))
}

/// Tells whether a recovery may have lost this site's enrolment. `SiteCaller` still refuses such a site, which can only
/// return what a node has signed.
///
/// A thief of an authority's key can sign both a site and a chain, so after a rotation another site must vouch for it.
fn may_be_lost_site(coordinator: &Coordinator, Peer { certificate, has_rotated_issuer, .. }: &Peer) -> Result<bool> {
    let Some(id) = parse_site_id(certificate).ok().filter(|_| certificate.identity.role == Role::Site) else {
        return Ok(false);
    };
    coordinator.read_ledger(|ledger| {
        if *has_rotated_issuer {
            return ledger.has_returned_key(&id, Hash(certificate.key_hash));
        }
        let is_unknown = ledger.get_site(&id)?.is_none_or(|site| site.status == SiteStatus::Invited);
        let mut can_skip_numbers = false;
        for task in ledger.list_task_ids()?.into_iter().filter(|_| is_unknown) {
            can_skip_numbers |= ledger.select_task(task).can_skip_numbers()?;
        }
        Ok(ledger.get_state()?.restore.is_some() || can_skip_numbers)
    })
}

pub fn has_pinned_key(coordinator: &Coordinator, certificate: &CertificateInfo) -> Result<bool> {
    if certificate.identity.role != Role::Site {
        return Ok(false);
    }
    let id = parse_site_id(certificate)?;
    let site = coordinator.read_ledger(|ledger| ledger.select_task(ledger.get_site_task(&id)?).get_site(&id))?;
    let pinned = site.and_then(|site| site.certificate);
    Ok(pinned.is_some_and(|pinned| pinned.key_hash == Hash(certificate.key_hash)))
}

fn require_role(parts: &Parts, roles: &[Role]) -> Result<Arc<CertificateInfo>> {
    let certificate = get_certificate(parts);
    if roles.contains(&certificate.identity.role) {
        return Ok(certificate);
    }
    let roles = roles.iter().map(|role| role.as_str()).collect::<Vec<_>>().join(" or ");
    let message = format!("this call needs the role {roles}, but the certificate is for {}", certificate.identity);
    Err(Error::new(ErrorCode::Forbidden, message))
}

fn parse_site_id(certificate: &CertificateInfo) -> Result<SiteId> {
    certificate.identity.name.parse().map_err(|error| Error::new(ErrorCode::Forbidden, error))
}

/// Returns the site that `certificate` may act as, according to the local ledger.
pub fn find_authorized_site(coordinator: &Coordinator, certificate: &CertificateInfo) -> Result<Site> {
    let id = parse_site_id(certificate)?;
    match coordinator.read_ledger(|ledger| ledger.get_site(&id))? {
        Some(site) if site.accepts_key(Hash(certificate.key_hash)) => Ok(site),
        Some(_) => Err(CommandError::SiteRevoked(id).into()),
        None if coordinator.read_ledger(|ledger| ledger.get_site_task(&id))? != coordinator.task => {
            Err(Error::new(ErrorCode::Unavailable, "the node has learned of the site's task during the request"))
        }
        None => Err(Error::new(ErrorCode::SiteRevoked, CommandError::UnknownSite(id))),
    }
}

/// An administrator, or in a `GET` request a viewer. The read barrier has passed, so the handler's reads are
/// linearizable.
pub struct AdministratorCaller {
    pub name: String,
    /// See `AdministratorRequest`, also for `revision`.
    pub request_id: Option<Hash>,
    pub revision: Revision,
}

/// A monitoring system, an administrator or a viewer, without a read barrier, for calls that must work without a
/// quorum.
pub struct MonitoringCaller;

/// An enrolled site that is not revoked. The read barrier has passed.
pub struct SiteCaller {
    pub id: SiteId,
    pub certificate: Arc<CertificateInfo>,
}

/// A site that returns what it keeps, even if the ledger does not know its key. The read barrier has passed.
pub struct ReturningSite {
    pub id: SiteId,
    pub key_hash: Hash,
    /// The last recovery lacks its report. Long after its end, only that of an enrolled site counts.
    pub is_report_due: bool,
}

/// A `ReturningSite` whose report is due, or whose key the ledger accepts.
pub struct ReportingSite(pub ReturningSite);

/// An `AdministratorCaller` or an enrolled site. The read barrier has passed.
pub enum ReadCaller {
    Administrator,
    Site(SiteCaller),
}

/// The holder of an enrolment token.
pub struct TokenCaller {
    pub site: SiteId,
    pub token_hash: Hash,
}

/// Another node. It is served in every phase, because recovery needs blobs.
pub struct NodeCaller;

/// The holder of a certificate that can be renewed. The read barrier has passed for a site.
pub enum RenewalCaller {
    Site(SiteCaller),
    AdministratorOrNode(Arc<CertificateInfo>),
}

impl SiteCaller {
    pub fn require_own_site(&self, site: &SiteId) -> Result<()> {
        if *site == self.id {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Forbidden, format!("the certificate is for site {}, not for site {site}", self.id)))
    }
}

impl ReturningSite {
    fn from_peer(coordinator: &Coordinator, peer @ Peer { certificate, .. }: &Peer) -> Result<Self> {
        let (id, key_hash) = (parse_site_id(certificate)?, Hash(certificate.key_hash));
        let is_report_due = coordinator.read_ledger(|ledger| ledger.is_report_due(&id, key_hash))?
            && (may_be_lost_site(coordinator, peer)? || find_authorized_site(coordinator, certificate).is_ok());
        Ok(Self { id, key_hash, is_report_due })
    }

    pub fn require_due_report(&self) -> Result<()> {
        if self.is_report_due {
            Ok(())
        } else {
            Err(Error::new(ErrorCode::Conflict, "no recovery waits for this site"))
        }
    }
}

impl ReadCaller {
    /// Refuses a site that asks about another one.
    pub fn require_site_access(&self, site: &SiteId) -> Result<()> {
        match self {
            Self::Administrator => Ok(()),
            Self::Site(caller) => caller.require_own_site(site),
        }
    }
}

impl FromRequestParts<Arc<Coordinator>> for AdministratorCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let roles: &[_] = if parts.method == Method::GET { &[Role::Operator, Role::Viewer] } else { &[Role::Operator] };
        let name = require_role(parts, roles)?.identity.name.clone();
        // A shard has the whole ledger, but only its own sites' heartbeats.
        if coordinator.config.shard && parts.uri.path() != "/v1/ledger-digest" {
            return Err(Error::new(ErrorCode::Unavailable, "a shard knows only its own sites; ask a replica"));
        }
        coordinator.wait_for_read_barrier().await?;
        coordinator.copy_revocations()?;
        check_revocation(parts, coordinator)?;
        let (revision, request_id) = match identify_request(parts)? {
            Some((revision, id)) => (revision, Some(id)),
            None => (coordinator.read_ledger(|ledger| ledger.get_request_revision())?, None),
        };
        Ok(Self { name, request_id, revision })
    }
}

impl FromRequestParts<Arc<Coordinator>> for MonitoringCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Coordinator>) -> Result<Self> {
        require_role(parts, &[Role::Monitor, Role::Operator, Role::Viewer]).map(|_| Self)
    }
}

impl FromRequestParts<Arc<Coordinator>> for SiteCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let certificate = require_role(parts, &[Role::Site])?;
        coordinator.wait_for_site_barrier().await?;
        coordinator.require_no_lost_decision()?;
        let has_valid_issuer = !get_peer(parts).has_replaced_issuer || has_pinned_key(coordinator, &certificate)?;
        let error = match find_authorized_site(coordinator, &certificate) {
            Ok(site) if has_valid_issuer => return Ok(Self { id: site.id, certificate }),
            result => result.err().unwrap_or_else(|| Error::new(ErrorCode::Forbidden, "the authority was replaced")),
        };
        Err(if ReturningSite::from_peer(coordinator, get_peer(parts))?.is_report_due {
            Error::new(ErrorCode::DecisionsRequired, "the recovery does not know this site's key; return the decisions")
        } else if coordinator.read_ledger(|ledger| ledger.get_state())?.restore.is_some() {
            Error::new(ErrorCode::Unavailable, "a recovery is in progress, and does not know this site's key yet")
        } else {
            error
        })
    }
}

impl FromRequestParts<Arc<Coordinator>> for ReportingSite {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let site = ReturningSite::from_request_parts(parts, coordinator).await?;
        if !site.is_report_due {
            find_authorized_site(coordinator, &get_certificate(parts))?;
        }
        Ok(Self(site))
    }
}

impl FromRequestParts<Arc<Coordinator>> for ReturningSite {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        require_role(parts, &[Role::Site])?;
        coordinator.wait_for_read_barrier().await?;
        coordinator.copy_revocations()?;
        Self::from_peer(coordinator, get_peer(parts))
    }
}

impl FromRequestParts<Arc<Coordinator>> for ReadCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        match require_role(parts, &[Role::Site, Role::Operator, Role::Viewer])?.identity.role {
            Role::Site => SiteCaller::from_request_parts(parts, coordinator).await.map(Self::Site),
            _ => AdministratorCaller::from_request_parts(parts, coordinator).await.map(|_| Self::Administrator),
        }
    }
}

impl FromRequestParts<Arc<Coordinator>> for TokenCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Coordinator>) -> Result<Self> {
        let certificate = require_role(parts, &[Role::Enrolment])?;
        Ok(Self { site: parse_site_id(&certificate)?, token_hash: Hash(certificate.key_hash) })
    }
}

impl FromRequestParts<Arc<Coordinator>> for NodeCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Coordinator>) -> Result<Self> {
        require_role(parts, &[Role::Node]).map(|_| Self)
    }
}

impl FromRequestParts<Arc<Coordinator>> for RenewalCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let certificate = require_role(parts, &[Role::Site, Role::Operator, Role::Viewer, Role::Node])?;
        match certificate.identity.role {
            Role::Site => SiteCaller::from_request_parts(parts, coordinator).await.map(Self::Site),
            _ => Ok(Self::AdministratorOrNode(certificate)),
        }
    }
}
