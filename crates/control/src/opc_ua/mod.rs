//! OPC UA, always signed and encrypted.

mod certificates;
mod namespaces;
mod node;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use certificates::{
    APPLICATION_NAME, APPLICATION_URI, create_client_certificate, read_server_certificate, trust_server_certificate,
};
use namespaces::check_namespaces;
use node::{Node, ServerClock, TICKS_PER_SECOND, check_measurement, decode_value, encode_value};
use opcua::client::{ClientBuilder, IdentityToken, Session};
use opcua::crypto::{SecurityPolicy, X509};
use opcua::types::{
    AttributeId, DataValue, EndpointDescription, MessageSecurityMode, NamespaceMap, NodeId, ReadValueId, ServerState,
    StatusCode, TimestampsToReturn, VariableId, Variant, VariantScalarTypeId, WriteValue,
};
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, ConnectionContext, Reading, SessionError, WriteResponse};
use crate::number::BoundedValue;

/// In order of preference. The others use SHA-1 and are deprecated.
const SECURITY_POLICIES: [SecurityPolicy; 3] =
    [SecurityPolicy::Aes256Sha256RsaPss, SecurityPolicy::Basic256Sha256, SecurityPolicy::Aes128Sha256RsaOaep];
/// A controller allows few sessions, and keeps that of a lost connection for this long.
const SESSION_TIMEOUT_MS: u32 = 30_000;
const MAX_LOGIN_RETRY_DELAY: Duration = Duration::from_secs(900);
/// A failed attempt can leave a session on the server, so attempts are one session timeout apart.
const MAX_SESSION_RETRY_DELAY: Duration = Duration::from_millis(SESSION_TIMEOUT_MS as u64);

/// The `[control.opc_ua]` table.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    url: String,
    server_certificate: PathBuf,
    login: Option<Login>,
    max_age_seconds: Option<f64>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Login {
    user: String,
    password_file: PathBuf,
}

pub struct OpcUaConnection {
    session: Arc<Session>,
    _event_loop: AbortOnDropHandle<StatusCode>,
    namespaces: NamespaceMap,
    data_types: HashMap<NodeId, VariantScalarTypeId>,
    max_age_seconds: f64,
    max_nodes_per_read: usize,
}

fn select_endpoint(
    endpoints: &[EndpointDescription],
    settings: &Settings,
    pinned_certificate: &X509,
) -> anyhow::Result<EndpointDescription> {
    let find_endpoint = |policy: &SecurityPolicy| {
        endpoints.iter().find(|endpoint| {
            endpoint.security_mode == MessageSecurityMode::SignAndEncrypt
                && endpoint.security_policy_uri.as_ref() == policy.to_uri()
        })
    };
    let endpoint = (SECURITY_POLICIES.iter().find_map(find_endpoint))
        .with_context(|| format!("the server has no SignAndEncrypt endpoint with one of {SECURITY_POLICIES:?}"))?;
    let certificate = X509::from_byte_string(&endpoint.server_certificate).context(
        "the server must send one certificate and no certificate chain; disable the chain or use a self-signed one",
    )?;
    ensure!(
        certificate.to_der()? == pinned_certificate.to_der()?,
        "the server's certificate, with thumbprint {}, is not the one in control.opc_ua.server_certificate",
        certificate.thumbprint().as_hex_string()
    );
    // A server often announces a host name that its clients cannot resolve.
    Ok(EndpointDescription { endpoint_url: settings.url.as_str().into(), ..endpoint.clone() })
}

fn load_identity(settings: &Settings, config_directory: &Path) -> anyhow::Result<IdentityToken> {
    let Some(Login { user, password_file }) = &settings.login else { return Ok(IdentityToken::Anonymous) };
    let path = config_directory.join(password_file);
    let password = pessimist_task::read_text_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(IdentityToken::new_user_name(user, password.trim_end_matches(['\r', '\n'])))
}

fn explain_refusal(status: StatusCode, certificate_path: &Path) -> anyhow::Error {
    let refusal = format!("the server refused the session with {status}");
    let (remedy, max_retry_delay) = match status {
        StatusCode::BadTooManySessions | StatusCode::BadMaxConnectionsReached | StatusCode::BadTcpServerTooBusy => {
            return anyhow!("{refusal}; it has reached its session limit, so another client must disconnect");
        }
        StatusCode::BadUserAccessDenied
        | StatusCode::BadUserSignatureInvalid
        | StatusCode::BadIdentityTokenInvalid
        | StatusCode::BadIdentityTokenRejected => ("it must accept control.opc_ua.login".into(), MAX_LOGIN_RETRY_DELAY),
        _ => (format!("check that it is running and trusts {}", certificate_path.display()), MAX_SESSION_RETRY_DELAY),
    };
    SessionError { cause: format!("{refusal}; {remedy}"), max_retry_delay }.into()
}

/// A server in any other state than Running may serve its last values with a good status.
fn check_server_state(data: &DataValue) -> Result<(), String> {
    let code = decode_value(data).map_err(|cause| format!("the server's state is unreadable: {cause}"))?;
    match ServerState::try_from(code as i32).unwrap_or(ServerState::Unknown) {
        ServerState::Running => Ok(()),
        state => Err(format!("the server's state is {state:?}, not Running")),
    }
}

impl OpcUaConnection {
    /// Learns the size limit from refusals, because a server need not announce its MaxNodesPerRead.
    async fn read_attributes(&mut self, requests: &[ReadValueId]) -> anyhow::Result<Vec<DataValue>> {
        let mut values = Vec::new();
        while let Some(chunk) = requests[values.len()..].chunks(self.max_nodes_per_read).next() {
            let node_count = chunk.len();
            match self.session.read(chunk, TimestampsToReturn::Both, 0.0).await {
                Err(error) if error.status() == StatusCode::BadTooManyOperations && node_count > 1 => {
                    self.max_nodes_per_read = node_count.div_ceil(2);
                }
                result => {
                    let part = result.context("OPC UA read failed")?;
                    ensure!(part.len() == node_count, "a read of {node_count} nodes returned {} values", part.len());
                    values.extend(part);
                }
            }
        }
        Ok(values)
    }

    fn decode_clock(&self, current_time: &DataValue) -> anyhow::Result<ServerClock> {
        let Some(Variant::DateTime(now)) = &current_time.value else { bail!("the server's CurrentTime is unreadable") };
        let offset = self.session.encoding_context().read().options().client_offset;
        Ok(ServerClock { now: **now, offset_ticks: offset.num_milliseconds() * (TICKS_PER_SECOND / 1000) })
    }

    /// Uses the current value's type, because the DataType attribute may be abstract or specific to the vendor.
    async fn find_data_type(&mut self, id: &NodeId) -> anyhow::Result<Result<VariantScalarTypeId, String>> {
        if !self.data_types.contains_key(id) {
            let requests =
                [AttributeId::Value, AttributeId::DataType].map(|attribute| ReadValueId::new(id.clone(), attribute));
            let values = self.read_attributes(&requests).await?;
            let data_type = values.iter().find_map(|data| match data.value.as_ref()? {
                // A node that was never written has no value.
                Variant::NodeId(data_type) => VariantScalarTypeId::try_from(&**data_type).ok(),
                value => value.scalar_type_id(),
            });
            self.data_types.extend(data_type.map(|data_type| (id.clone(), data_type)));
        }
        Ok(self
            .data_types
            .get(id)
            .copied()
            .ok_or_else(|| format!("{id} is not a readable variable of a built-in type")))
    }
}

impl Connection for OpcUaConnection {
    type Settings = Settings;
    type Point = Node;

    async fn open_connection(settings: &Settings, context: &ConnectionContext<'_, Node>) -> anyhow::Result<Self> {
        let pki_directory = context.state_directory.join("opc-ua");
        let certificate_path = create_client_certificate(&pki_directory)?;
        let pinned_certificate = read_server_certificate(&context.config_directory.join(&settings.server_certificate))?;
        trust_server_certificate(&pki_directory, &pinned_certificate)?;
        // `select_endpoint` pins the certificate, and the library verifies that the server holds its key.
        let mut client = ClientBuilder::new()
            .application_name(APPLICATION_NAME)
            .application_uri(APPLICATION_URI)
            .session_name(APPLICATION_NAME)
            .pki_dir(&pki_directory)
            .verify_server_certs(false)
            // Otherwise the library times the renewal of the channel's token by comparing the two clocks.
            .ignore_clock_skew(true)
            .session_retry_limit(0)
            .session_timeout(SESSION_TIMEOUT_MS)
            .client()
            .map_err(|causes| anyhow!(causes.join("; ")))?;
        let endpoints = (client.get_server_endpoints_from_url(settings.url.as_str()).await)
            .with_context(|| format!("cannot connect to {}", settings.url))?;
        let endpoint = select_endpoint(&endpoints, settings, &pinned_certificate)?;
        let (session, event_loop) =
            client.connect_to_endpoint_directly(endpoint, load_identity(settings, context.config_directory)?)?;
        // A silent reconnection would skip the deactivation that starts each connection.
        session.disable_reconnects();
        let mut event_loop = AbortOnDropHandle::new(event_loop.spawn());
        tokio::select! {
            status = &mut event_loop => return Err(explain_refusal(status?, &certificate_path)),
            true = session.wait_for_connection() => {}
        }
        let connection = Self {
            namespaces: session.read_namespace_array().await?,
            session,
            _event_loop: event_loop,
            data_types: HashMap::new(),
            max_age_seconds: context.max_age_seconds,
            max_nodes_per_read: usize::MAX,
        };
        let namespaces_path = pki_directory.join("namespaces.json");
        if let Err(error) = check_namespaces(&namespaces_path, &context.points, &connection.namespaces) {
            connection.close_connection().await;
            bail!(SessionError { cause: format!("{error:#}"), max_retry_delay: MAX_SESSION_RETRY_DELAY });
        }
        Ok(connection)
    }

    async fn read_points(&mut self, points: &[&Node], are_sensors: bool) -> anyhow::Result<Vec<Reading>> {
        let mut ids =
            points.iter().map(|point| point.resolve_id(&self.namespaces)).collect::<anyhow::Result<Vec<_>>>()?;
        if are_sensors || points.iter().any(|point| point.max_age_seconds.is_some()) {
            ids.extend(
                [VariableId::Server_ServerStatus_CurrentTime, VariableId::Server_ServerStatus_State].map(NodeId::from),
            );
        }
        let values = self.read_attributes(&ids.into_iter().map(ReadValueId::from).collect::<Vec<_>>()).await?;
        let (values, [current_time, state]) = values.split_at(points.len()) else {
            return Ok(values.iter().map(decode_value).collect());
        };
        let clock = self.decode_clock(current_time)?;
        let default_max_age = if are_sensors { self.max_age_seconds } else { f64::INFINITY };
        let decode_current_value = |(point, data): (&&Node, &DataValue)| {
            check_server_state(state)?;
            let value = decode_value(data)?;
            // A value that may stay constant forever, such as a price or a setpoint, may also be entered by hand.
            let must_be_measured = are_sensors && point.max_age_seconds != Some(f64::INFINITY);
            if must_be_measured {
                check_measurement(data.status())?;
            }
            clock.check_age(data, point.max_age_seconds.unwrap_or(default_max_age)).map(|()| value)
        };
        Ok(points.iter().zip(values).map(decode_current_value).collect())
    }

    async fn write_point(
        &mut self,
        point: &Node,
        value: BoundedValue,
    ) -> anyhow::Result<Result<(f64, WriteResponse), String>> {
        let node_id = point.resolve_id(&self.namespaces)?;
        // Many servers reject a write that carries a status or timestamps.
        let value = match self.find_data_type(&node_id).await?.and_then(|data_type| encode_value(value, data_type)) {
            Ok(variant) => DataValue::value_only(variant),
            Err(cause) => return Ok(Err(cause)),
        };
        let written = decode_value(&value);
        let request = WriteValue { node_id, attribute_id: AttributeId::Value as u32, value, ..WriteValue::default() };
        let response = match self.session.write(&[request]).await.context("OPC UA write failed")?[..] {
            [StatusCode::GoodClamped] => WriteResponse::Clamped,
            [status] if status.is_good() => WriteResponse::Accepted,
            [status] => WriteResponse::Rejected(format!("the status is {status}")),
            ref statuses => bail!("a write of one node returned {} results", statuses.len()),
        };
        Ok(written.map(|written| (written, response)))
    }

    fn are_overlapping(_: &Settings, first: &Node, second: &Node) -> bool {
        first.may_equal(second)
    }

    fn get_max_age_seconds(settings: &Settings) -> Option<f64> {
        settings.max_age_seconds
    }

    async fn close_connection(self) {
        if let Err(error) = self.session.disconnect().await {
            tracing::debug!(%error, "cannot close the OPC UA session");
        }
    }
}
