//! Roles, revocation, enrolment and renewal.

use std::time::Duration;

use bytes::Bytes;
use pessimist_coordinator::generate_openapi_json;
use pessimist_ledger::SiteStatus;
use pessimist_protocol::Client;
use pessimist_protocol::pki::{Credentials, EnrolmentToken, Identity, Role, SigningRequest, load_or_create_key};
use pessimist_protocol::wire::{ErrorCode, PollRequest};

use crate::harness::{Cluster, create_client, get_site_id, wait_until};

async fn create_token_client(cluster: &Cluster, site_index: usize) -> Client {
    let reply = cluster.administrator.create_token(&get_site_id(site_index), Duration::from_secs(3600)).await.unwrap();
    create_client(Credentials::from_token(&EnrolmentToken::decode_text(&reply.token).unwrap()).unwrap())
}

/// Returns (method, path, permitted roles) for every route, with arguments that name "site 0".
fn list_routes() -> Vec<(String, String, serde_json::Value)> {
    let document: serde_json::Value = serde_json::from_str(&generate_openapi_json()).unwrap();
    let mut routes = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let path = path.replace("{site}", "site 0").replace("{name}", "absent");
        let path = ["{run}", "{round}", "{version}"].iter().fold(path, |path, name| path.replace(name, "1"));
        for (method, operation) in operations.as_object().unwrap() {
            routes.push((method.to_uppercase(), path.clone(), operation["tags"].clone()));
        }
    }
    for route in
        ["GET ping", "GET blob", "PUT blob", "POST blob", "POST synchronize", "POST scores", "POST initial-task"]
    {
        let (method, name) = route.split_once(' ').unwrap();
        routes.push((method.into(), format!("/v1/internal/{name}"), serde_json::json!(["node"])));
    }
    routes
}

#[tokio::test]
async fn each_route_admits_exactly_the_roles_that_it_documents() {
    let cluster = Cluster::start_with(1, 0, 2, |_| {}).await;
    let node = create_client(Credentials::load_directory(&cluster.configs[0].credentials_directory).unwrap());
    let token = create_token_client(&cluster, 7).await;
    let addresses = token.get_credentials().get_replica_addresses();
    let [monitor, viewer] = [Role::Monitor, Role::Viewer].map(|role| {
        let (directory, identity) = (cluster.directory.path().join(role.as_str()), Identity::new(role, role.as_str()));
        let lifetime = Duration::from_secs(3600);
        create_client(cluster.authority.issue_credentials(&directory, &identity, &addresses, lifetime).unwrap())
    });
    cluster.administrator.set_site_status(&get_site_id(1), SiteStatus::Revoked).await.unwrap();
    let callers = [
        ("site", &cluster.sites[0]),
        ("operator", &cluster.administrator),
        ("node", &node),
        ("enrolment", &token),
        ("monitor", &monitor),
        ("viewer", &viewer),
    ];
    for (method, path, tags) in list_routes() {
        let has_tag = |role: &str| tags.as_array().unwrap().contains(&role.into());
        assert!(!has_tag("viewer") || method == "GET" || path == "/v1/renew", "a viewer may call {method} {path}");
        let get_code = async |caller| {
            cluster
                .call_available_node(caller, 0, &method, &path, "not JSON".into())
                .await
                .err()
                .map(|error| error.code)
        };
        for (role, caller) in callers {
            let code = get_code(caller).await;
            assert_eq!(code != Some(ErrorCode::Forbidden), has_tag(role) || has_tag("any"), "{role}: {method} {path}");
            assert_ne!(code, Some(ErrorCode::Internal), "{role}: {method} {path}");
        }
        // A key that the ledger refuses may show a signed decision, such as its own enrolment after a return to old
        // disks.
        if has_tag("site") && path != "/v1/recovery/decisions" {
            assert_eq!(get_code(&cluster.sites[1]).await, Some(ErrorCode::SiteRevoked), "{method} {path}");
        }
    }
    for path in ["/v1/sites/site 1/uploads", "/v1/sites/site 1/uploads/1"] {
        let result = cluster.call_available_node(&cluster.sites[0], 0, "GET", path, Bytes::new()).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Forbidden);
    }
    let result = cluster.call_node(&cluster.administrator, 0, "GET", "/v2/status", Bytes::new()).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::NotFound);
}

#[tokio::test]
async fn token_enrols_once_and_replaces_the_previous_key() {
    let cluster = Cluster::start_with_sites(1).await;
    let token = create_token_client(&cluster, 0).await;
    let create_request =
        |name| SigningRequest::create_pem(&load_or_create_key(&cluster.directory.path().join(name)).unwrap()).unwrap();
    token.enrol_site(create_request("first"), None).await.unwrap();
    let certificate = token.enrol_site(create_request("first"), None).await.unwrap();
    assert_eq!(
        token.enrol_site(create_request("second"), None).await.unwrap_err().get_code(),
        Some(ErrorCode::TokenInvalid)
    );

    let (directory, addresses) =
        (cluster.directory.path().join("first"), token.get_credentials().get_replica_addresses());
    let credentials =
        Credentials::create_in_directory(&directory, cluster.authority.get_certificate_pem(), &certificate, &addresses);
    create_client(credentials.unwrap()).poll_cluster(&PollRequest::default()).await.unwrap();
    let old_key_error = cluster.sites[0].poll_cluster(&PollRequest::default()).await.unwrap_err();
    assert_eq!(old_key_error.get_code(), Some(ErrorCode::SiteRevoked));
}

#[tokio::test]
async fn replica_and_worker_renew_their_certificates_without_a_restart() {
    let mut cluster = Cluster::start_with(1, 1, 0, |_| {}).await;
    for index in 0..2 {
        cluster.stop_node(index);
        let config = &cluster.configs[index];
        let (identity, addresses) = (Identity::new(Role::Node, &config.name), [cluster.get_address(0).to_owned()]);
        let lifetime = Duration::from_secs(24);
        let credentials =
            cluster.authority.issue_credentials(&config.credentials_directory, &identity, &addresses, lifetime);
        assert!(credentials.is_ok());
        cluster.start_node(index);
    }
    let get_expiry = |index: usize| {
        Credentials::load_directory(&cluster.configs[index].credentials_directory)
            .unwrap()
            .get_certificate_info()
            .not_after
    };
    for (index, first_expiry) in [0, 1].map(get_expiry).into_iter().enumerate() {
        wait_until("the certificate is renewed", async || (get_expiry(index) > first_expiry).then_some(())).await;
        cluster.wait_until_ready(index).await;
        // The node stores the certificate before it uses it.
        wait_until("the node uses the new certificate", async || {
            let health = cluster.administrator.get_node_health(cluster.get_address(index)).await.unwrap();
            (health.certificate_expires_at_ms > first_expiry.as_millisecond() as u64).then_some(())
        })
        .await;
    }
}
