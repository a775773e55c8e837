//! Routes that issue and revoke certificates. A node that cannot issue answers `unavailable`, so clients try another.

use std::time::Duration;

use axum::Json;
use axum::extract::{ConnectInfo, Path, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, Queries, SiteCertificate, SiteStatus, TaskQueries};
use pessimist_protocol::pki::{
    Authority, CertificateInfo, DEFAULT_CERTIFICATE_LIFETIME, EnrolmentToken, Identity, Role, SigningRequest,
};
use pessimist_protocol::runtime::{convert_to_ms, get_now_ms};
use pessimist_protocol::tls::Peer;
use pessimist_protocol::wire::{EnrolRequest, ErrorCode, IssuedCertificate, TokenReply, TokenRequest};
use pessimist_types::{Hash, SiteId};
use utoipa_axum::routes;

use super::access::{AdministratorCaller, RenewalCaller, TokenCaller};
use super::poll::list_addresses;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::state::{Coordinator, propose_for};

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(create_token))
        .routes(routes!(enrol_site))
        .routes(routes!(renew_certificate))
        .routes(routes!(list_revoked_identities, revoke_identity))
}

fn get_authority(coordinator: &Coordinator) -> Result<&Authority> {
    coordinator.peers.get_confirmed_time_ms()?;
    let authority = coordinator.authority.as_ref();
    authority
        .ok_or_else(|| Error::new(ErrorCode::Unavailable, "this node has no ca-key.pem, so it issues no certificates"))
}

fn describe_certificate(pem: &str) -> Result<SiteCertificate> {
    let info = CertificateInfo::from_pem(pem)?;
    Ok(SiteCertificate { key_hash: Hash(info.key_hash), expires_at_ms: convert_to_ms(info.not_after) })
}

/// Create a one-time enrolment token
///
/// It replaces the site's unused token. The site's current certificate stays valid until the token is used.
#[utoipa::path(post, path = "/v1/sites/{site}/token", tag = "operator", responses((status = OK, description = "The token", body = TokenReply)))]
async fn create_token(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(site): Path<SiteId>,
    Json(request): Json<TokenRequest>,
) -> Result<Json<TokenReply>> {
    let addresses = coordinator.read_ledger(|ledger| list_addresses(ledger))?;
    let lifetime = Duration::from_secs(request.lifetime_seconds);
    let seed = administrator.request_id.map_or_else(rand::random, |id| id.0);
    let token = EnrolmentToken::issue_for_site(get_authority(&coordinator)?, site.as_str(), addresses, lifetime, seed);
    let token = token.map_err(Error::from_invalid_input)?;
    let info = token.get_certificate_info()?;
    let record =
        pessimist_ledger::EnrolmentToken { hash: Hash(info.key_hash), expires_at_ms: convert_to_ms(info.not_after) };
    let site =
        propose_for!(Site, coordinator.with_administrator(&administrator), Command::InviteSite { site, token: record });
    // The token of a retry expires with that of the first attempt.
    let expires_at_ms = site.token.unwrap_or(record).expires_at_ms;
    Ok(Json(TokenReply { token: token.encode_text(), expires_at_ms }))
}

/// An enrolment ties the site's name to its task for good, so it must not follow a forgotten `--task`.
async fn require_invited_task(coordinator: &Coordinator, site: &SiteId, task_name: &str) -> Result<()> {
    coordinator.wait_for_read_barrier().await?;
    let invited_name = coordinator.read_ledger(|ledger| {
        let invited = ledger.select_task(ledger.get_site_task(site)?);
        let is_other = ledger.find_task(task_name)?.is_some_and(|task| task != invited.task)
            && invited.get_site(site)?.is_some_and(|site| site.status == SiteStatus::Invited);
        is_other.then(|| invited.get_task_name()).transpose()
    })?;
    invited_name.map_or(Ok(()), |name| {
        Err(Error::from_invalid_input(format!(
            "site {site} was invited to task {name:?}, but its task.toml is of task {task_name:?}; replace that file, or \
             ask for a token from `pessimist sites invite {site} --task NAME`"
        )))
    })
}

/// Exchange an enrolment token for a site certificate
///
/// The token works once. Only a repeat with the same public key succeeds again.
#[utoipa::path(post, path = "/v1/enrol", tag = "enrolment", responses((status = OK, description = "The certificate", body = IssuedCertificate)))]
async fn enrol_site(
    State(coordinator): CoordinatorState,
    caller: TokenCaller,
    Json(request): Json<EnrolRequest>,
) -> Result<Json<IssuedCertificate>> {
    let TokenCaller { site, token_hash } = caller;
    if let Some(name) = &request.task_name {
        require_invited_task(&coordinator, &site, name).await?;
    }
    let signing_request = SigningRequest::from_pem(&request.signing_request).map_err(Error::from_invalid_input)?;
    let lifetime = coordinator.config.certificate_lifetime_seconds;
    let lifetime = lifetime.map_or(DEFAULT_CERTIFICATE_LIFETIME, |seconds| Duration::from_secs(seconds.get()));
    let identity = Identity::new(Role::Site, site.as_str());
    let pem = get_authority(&coordinator)?.sign_request(&identity, &signing_request, lifetime)?;
    let certificate = describe_certificate(&pem)?;
    coordinator.propose_command(Command::EnrolSite { site, token_hash, certificate, now_ms: get_now_ms() }).await?;
    Ok(Json(IssuedCertificate { certificate: pem }))
}

/// Renew the caller's certificate
///
/// The new certificate has the same key, subject and lifetime.
#[utoipa::path(
    post, path = "/v1/renew", tags = ["site", "operator", "viewer", "node"],
    responses((status = OK, description = "The certificate", body = IssuedCertificate)),
)]
async fn renew_certificate(
    State(coordinator): CoordinatorState,
    caller: RenewalCaller,
) -> Result<Json<IssuedCertificate>> {
    let authority = get_authority(&coordinator)?;
    let certificate = match caller {
        RenewalCaller::AdministratorOrNode(presented) => authority.renew_certificate(&presented)?,
        RenewalCaller::Site(caller) => {
            let pem = authority.renew_certificate(&caller.certificate)?;
            let (presented_key_hash, certificate) = (Hash(caller.certificate.key_hash), describe_certificate(&pem)?);
            coordinator
                .propose_command(Command::RenewCertificate { site: caller.id, presented_key_hash, certificate })
                .await?;
            pem
        }
    };
    Ok(Json(IssuedCertificate { certificate }))
}

/// List the revoked operators, viewers, monitors and nodes
#[utoipa::path(
    get, path = "/v1/revoked-identities", tag = "operator",
    responses((status = OK, description = "Each role and name, with a space between them", body = Vec<String>)),
)]
async fn list_revoked_identities(State(coordinator): CoordinatorState, _: AdministratorCaller) -> Json<Vec<String>> {
    Json(coordinator.credentials.list_revoked_identities().into_iter().collect())
}

/// Revoke an operator, a viewer, a monitor or a node
///
/// Every certificate with this role and name is refused for good. A node must be removed first.
#[utoipa::path(post, path = "/v1/revoked-identities", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn revoke_identity(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    ConnectInfo(caller): ConnectInfo<Peer>,
    Json(identity): Json<Identity>,
) -> Result<StatusCode> {
    let Identity { role, name } = &identity;
    let nodes = coordinator.read_ledger(|ledger| ledger.list_nodes())?;
    let refusal = match role {
        Role::Site | Role::Enrolment => "a site or its token is revoked with `pessimist sites revoke`".into(),
        Role::Node if nodes.iter().any(|node| node.name == *name) => {
            format!("node {name} is a member; run `pessimist nodes remove {name}` first")
        }
        _ if identity == caller.certificate.identity => format!(
            "{identity} cannot revoke itself; first run `pessimist cluster issue NEW_NAME --credentials DIRECTORY`, \
             and use those credentials"
        ),
        _ => {
            coordinator
                .with_administrator(&administrator)
                .propose_command(Command::RevokeIdentity { identity: identity.to_string() })
                .await?;
            return Ok(StatusCode::NO_CONTENT);
        }
    };
    Err(Error::new(ErrorCode::Conflict, refusal))
}
