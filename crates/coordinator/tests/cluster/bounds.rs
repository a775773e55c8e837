//! One site's oversized, refused, unfinished and unread requests.

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt};
use pessimist_protocol::tls::create_multiplexed_client_builder;
use pessimist_protocol::wire::{ApiError, ErrorCode};
use serde_json::json;

use crate::harness::{Cluster, wait_until};

async fn read_error_code(response: reqwest::Response) -> ErrorCode {
    response.json::<ApiError>().await.unwrap().code
}

#[tokio::test]
async fn refused_requests_do_not_reach_the_log() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let name = "refused-".repeat(100);
    for (method, path, body) in [
        ("PUT", "/v1/sites/site 0/savings", json!([{"name": name, "unit": "EUR", "months": []}])),
        ("POST", "/v1/recovery/decisions", json!({"signed_texts": vec![""; 1001]})),
        (
            "POST",
            "/v1/recovery/decisions",
            json!({"statements": vec![json!({"statement": "", "signature": ""}); 1000]}),
        ),
    ] {
        let result = cluster.call_available_node(&cluster.sites[0], 0, method, path, body.to_string().into()).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::InvalidRequest, "{path}");
    }
    let log = std::fs::read(cluster.configs[0].data_directory.join("consensus/log.redb")).unwrap();
    let has_text = |text: &str| log.windows(text.len()).any(|window| window == text.as_bytes());
    assert!(has_text("site 0") && !has_text(&name));
}

#[tokio::test]
async fn unfinished_bodies_beyond_a_sites_limits_are_refused_while_another_site_is_served() {
    let cluster = Cluster::start_with(1, 0, 3, |_| {}).await;
    let url = format!("https://{}/v1/poll", cluster.get_address(0));
    for (site, body_bytes, admitted_count) in [(&cluster.sites[0], 100_000, 1), (&cluster.sites[1], 100, 64)] {
        let clients = [(); 4].map(|()| create_multiplexed_client_builder(site.get_credentials()).build().unwrap());
        let send_poll = |client: &reqwest::Client| {
            let body =
                stream::iter([std::io::Result::Ok(Bytes::from(vec![b' '; body_bytes]))]).chain(stream::pending());
            client.post(&url).header("content-type", "application/json").body(reqwest::Body::wrap_stream(body)).send()
        };
        let mut requests: FuturesUnordered<_> = clients.iter().cycle().take(100).map(send_poll).collect();
        while requests.len() > admitted_count {
            assert_eq!(read_error_code(requests.next().await.unwrap().unwrap()).await, ErrorCode::Busy);
        }
        cluster.call_available_node(&cluster.sites[2], 0, "POST", "/v1/poll", "{}".into()).await.unwrap();
    }
}

#[tokio::test]
async fn unread_replies_block_only_their_site_and_end_with_its_connection() {
    let cluster = Cluster::start_with(1, 0, 2, |_| {}).await;
    cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    let path = "/v1/versions/0/policy.onnx";
    let builder = create_multiplexed_client_builder(cluster.sites[0].get_credentials());
    let client = builder.http2_initial_stream_window_size(1).build().unwrap();
    let url = format!("https://{}{path}", cluster.get_address(0));
    let responses = futures::future::try_join_all((0..8).map(|_| client.get(&url).send())).await.unwrap();
    let count_responses = |status| responses.iter().filter(|response| response.status() == status).count();
    assert_eq!([200, ErrorCode::Busy.get_http_status()].map(count_responses), [2, 6]);
    cluster.call_available_node(&cluster.sites[1], 0, "GET", path, Bytes::new()).await.unwrap();

    drop((responses, client));
    let read_policy = async || cluster.call_node(&cluster.sites[0], 0, "GET", path, Bytes::new()).await.ok();
    wait_until("the site is served again", read_policy).await;
}
