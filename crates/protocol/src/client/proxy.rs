//! A proxy's refusals: their cause, and the backoff that keeps a wrong password from locking its account.

use std::time::Duration;

use reqwest::header::PROXY_AUTHENTICATE;
use reqwest::{Method, Proxy, Response, Url};
use tokio::time::Instant;

use super::{Client, ClientError, Failure};

/// The pauses after consecutive refused proxy logins. They allow four logins in the first hour, which is below common
/// lockout thresholds.
const LOGIN_BACKOFF_MINUTES: [u64; 4] = [1, 4, 16, 60];
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct LoginRefusal {
    cause: String,
    backoff_index: usize,
    retry_at: Instant,
}

pub(super) fn parse_proxy_url(text: &str) -> Result<Url, ClientError> {
    let url = if text.contains("://") { Url::parse(text) } else { Url::parse(&format!("http://{text}")) };
    // The message omits the URL, which may hold a password.
    url.ok().filter(|url| url.scheme() == "http").ok_or_else(|| {
        ClientError::Configuration("the proxy must have the form http://[user:password@]host:port".into())
    })
}

impl Client {
    /// Fails until the backoff after the last refused login has passed.
    pub(super) fn check_login_backoff(&self) -> Result<(), Failure> {
        match &*self.login_refusal.lock().expect("lock is not poisoned") {
            Some(refusal) if Instant::now() < refusal.retry_at => Err(Failure::Persistent(refusal.cause.clone())),
            _ => Ok(()),
        }
    }

    pub(super) fn reset_login_backoff(&self) {
        // During the backoff, only a tunnel that was opened before the refusal can succeed.
        self.login_refusal.lock().expect("lock is not poisoned").take_if(|refusal| refusal.retry_at <= Instant::now());
    }

    pub(super) async fn record_login_refusal(&self, proxy_url: &Url, address: &str) -> Failure {
        let mut anonymous_url = proxy_url.clone();
        anonymous_url.set_username("").and(anonymous_url.set_password(None)).expect("an HTTP URL has a host");
        let schemes =
            self.send_connect(anonymous_url, address).await.as_ref().map_or_else(Vec::new, list_login_schemes);
        let cause = if !schemes.is_empty() && !schemes.iter().any(|scheme| scheme.eq_ignore_ascii_case("basic")) {
            format!(
                "the proxy offers only {} authentication, and pessimist supports only Basic; exempt this machine \
                 from the login, or set `proxy` to a local relay such as cntlm",
                schemes.join(", ")
            )
        } else if proxy_url.username().is_empty() {
            "the proxy requires a valid login; use http://user:password@host:port".into()
        } else {
            "the proxy requires a valid login, and refused the user and password in `proxy`; correct them \
             (percent-encoded) and start again"
                .into()
        };
        let mut refusal = self.login_refusal.lock().expect("lock is not poisoned");
        if refusal.as_ref().is_none_or(|refusal| refusal.retry_at <= Instant::now()) {
            let backoff_index = refusal.as_ref().map_or(0, |refusal| refusal.backoff_index + 1);
            let minutes = LOGIN_BACKOFF_MINUTES[backoff_index.min(LOGIN_BACKOFF_MINUTES.len() - 1)];
            let retry_at = Instant::now() + Duration::from_mins(minutes);
            *refusal = Some(LoginRefusal { cause: cause.clone(), backoff_index, retry_at });
        }
        Failure::Persistent(cause)
    }

    pub(super) async fn diagnose_tunnel_refusal(&self, proxy_url: &Url, address: &str) -> Failure {
        Failure::Transient(
            match self.send_connect(proxy_url.clone(), address).await.map(|response| response.status()) {
                Some(status) if status.is_server_error() => format!(
                    "the proxy cannot reach this replica (HTTP {status}); check that `pessimist coordinator` runs there"
                ),
                Some(status) if !status.is_success() => {
                    format!(
                        "the proxy forbids the connection (HTTP {status}); allow CONNECT to this address in the proxy"
                    )
                }
                _ => "the proxy did not open a tunnel to this address".into(),
            },
        )
    }

    /// Repeats a refused CONNECT as a plain request, since hyper-util's tunnel discards the status and the headers.
    async fn send_connect(&self, proxy_url: Url, address: &str) -> Option<Response> {
        let builder = crate::tls::create_http_client_builder(&self.credentials);
        let http =
            builder.proxy(Proxy::http(proxy_url).ok()?).redirect(reqwest::redirect::Policy::none()).build().ok()?;
        http.request(Method::CONNECT, format!("http://{address}")).timeout(PROBE_TIMEOUT).send().await.ok()
    }
}

/// A challenge starts with its scheme. The other items of the comma-separated list are `name=value` parameters.
fn list_login_schemes(response: &Response) -> Vec<String> {
    let values = response.headers().get_all(PROXY_AUTHENTICATE).iter().filter_map(|value| value.to_str().ok());
    let first_words = values.flat_map(|value| value.split(',')).filter_map(|item| item.split_whitespace().next());
    first_words.filter(|word| word.bytes().all(|byte| byte.is_ascii_alphanumeric())).map(String::from).collect()
}
