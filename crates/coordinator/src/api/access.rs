//! Who may make a call. TLS has authenticated the certificate; each handler names its callers by one extractor.

use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::request::Parts;
use pessimist_ledger::{CommandError, Hash, Queries, Revision, Site, SiteId};
use pessimist_protocol::pki::{CertificateInfo, Role};
use pessimist_protocol::tls::Peer;
use pessimist_protocol::wire::ErrorCode;

use super::operator_requests::identify_request;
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
    let Peer { certificate, has_replaced_issuer, .. } = get_peer(parts);
    let identity = &certificate.identity;
    let cause = if coordinator.credentials.is_revoked(identity) {
        "is revoked"
    } else if *has_replaced_issuer && !has_pinned_key(coordinator, certificate)? {
        "is from an authority that was replaced"
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::Forbidden, format!("the certificate of {identity} {cause}; ask for new credentials")))
}

pub fn has_pinned_key(coordinator: &Coordinator, certificate: &CertificateInfo) -> Result<bool> {
    if certificate.identity.role != Role::Site {
        return Ok(false);
    }
    let id = parse_site_id(certificate)?;
    let pinned = coordinator.read_ledger(|ledger| ledger.get_site(&id))?.and_then(|site| site.certificate);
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
        None => Err(Error::new(ErrorCode::SiteRevoked, CommandError::UnknownSite(id))),
    }
}

fn has_lost_enrolment(coordinator: &Coordinator, certificate: &CertificateInfo) -> Result<bool> {
    let id = parse_site_id(certificate)?;
    coordinator.read_ledger(|ledger| ledger.has_lost_enrolment(&id, Hash(certificate.key_hash)))
}

/// Makes a restore wait for a site whose enrolment it lost, and whose certificate `check_revocation` therefore refuses
/// after a rotation. The certificate gains no other access.
pub async fn await_refused_site(parts: &Parts, coordinator: &Coordinator) -> Result<()> {
    let Peer { certificate, has_replaced_issuer, .. } = get_peer(parts);
    let is_candidate = *has_replaced_issuer && certificate.identity.role == Role::Site && certificate.is_valid_now();
    let Some(id) = parse_site_id(certificate).ok().filter(|_| is_candidate) else { return Ok(()) };
    if coordinator.read_ledger(|ledger| ledger.can_await_site(&id))? {
        coordinator.wait_for_read_barrier().await?;
        if has_lost_enrolment(coordinator, certificate)? {
            coordinator.await_site(&id).await?;
        }
    }
    Ok(())
}

/// An operator. The read barrier has passed, so the handler's reads are linearizable.
pub struct OperatorCaller {
    pub name: String,
    /// See `OperatorRequest`, also for `revision`.
    pub request_id: Option<Hash>,
    pub revision: Revision,
}

/// An operator, without a read barrier, for calls that concern one node and must work without a quorum.
pub struct LocalOperatorCaller {
    pub name: String,
}

/// A monitoring system or an operator, without a read barrier, for calls that must work without a quorum.
pub struct MonitoringCaller;

/// An enrolled site that is not revoked. The read barrier has passed.
pub struct SiteCaller {
    pub id: SiteId,
    pub certificate: Arc<CertificateInfo>,
}

/// An operator or an enrolled site. The read barrier has passed.
pub enum ReadCaller {
    Operator,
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
    OperatorOrNode(Arc<CertificateInfo>),
}

impl SiteCaller {
    pub fn require_own_site(&self, site: &SiteId) -> Result<()> {
        if *site == self.id {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Forbidden, format!("the certificate is for site {}, not for site {site}", self.id)))
    }
}

impl ReadCaller {
    /// Refuses a site that asks about another one.
    pub fn require_site_access(&self, site: &SiteId) -> Result<()> {
        match self {
            Self::Operator => Ok(()),
            Self::Site(caller) => caller.require_own_site(site),
        }
    }
}

impl FromRequestParts<Arc<Coordinator>> for OperatorCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let name = require_role(parts, &[Role::Operator])?.identity.name.clone();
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

impl FromRequestParts<Arc<Coordinator>> for LocalOperatorCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Coordinator>) -> Result<Self> {
        require_role(parts, &[Role::Operator]).map(|certificate| Self { name: certificate.identity.name.clone() })
    }
}

impl FromRequestParts<Arc<Coordinator>> for MonitoringCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Coordinator>) -> Result<Self> {
        require_role(parts, &[Role::Monitor, Role::Operator]).map(|_| Self)
    }
}

impl FromRequestParts<Arc<Coordinator>> for SiteCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        let certificate = require_role(parts, &[Role::Site])?;
        coordinator.wait_for_read_barrier().await?;
        let result = find_authorized_site(coordinator, &certificate);
        if result.is_err() && has_lost_enrolment(coordinator, &certificate)? {
            coordinator.await_site(&parse_site_id(&certificate)?).await?;
        }
        Ok(Self { id: result?.id, certificate })
    }
}

impl FromRequestParts<Arc<Coordinator>> for ReadCaller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, coordinator: &Arc<Coordinator>) -> Result<Self> {
        match require_role(parts, &[Role::Site, Role::Operator])?.identity.role {
            Role::Site => SiteCaller::from_request_parts(parts, coordinator).await.map(Self::Site),
            _ => OperatorCaller::from_request_parts(parts, coordinator).await.map(|_| Self::Operator),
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
        let certificate = require_role(parts, &[Role::Site, Role::Operator, Role::Node])?;
        match certificate.identity.role {
            Role::Site => SiteCaller::from_request_parts(parts, coordinator).await.map(Self::Site),
            _ => Ok(Self::OperatorOrNode(certificate)),
        }
    }
}
