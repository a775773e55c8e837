//! OPC UA, always signed and encrypted.

mod certificates;
mod node;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use certificates::{APPLICATION_NAME, APPLICATION_URI, create_client_certificate, read_server_certificate};
use node::{Node, decode_value, encode_value};
use opcua::client::{ClientBuilder, IdentityToken, Session};
use opcua::crypto::{SecurityPolicy, X509};
use opcua::types::{
    AttributeId, DataValue, DateTime, EndpointDescription, MessageSecurityMode, NamespaceMap, NodeId, ReadValueId,
    StatusCode, TimestampsToReturn, VariableId, Variant, VariantScalarTypeId, WriteValue,
};
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, ConnectionContext, LoginRefused, Reading};
use crate::number::BoundedValue;

/// In order of preference. The others use SHA-1 and are deprecated.
const SECURITY_POLICIES: [SecurityPolicy; 3] =
    [SecurityPolicy::Aes256Sha256RsaPss, SecurityPolicy::Basic256Sha256, SecurityPolicy::Aes128Sha256RsaOaep];
/// A controller allows few sessions, and keeps that of a lost connection for this long.
const SESSION_TIMEOUT_MS: u32 = 30_000;
const DEFAULT_MAX_AGE_STEP_COUNT: f64 = 2.0;
const TICKS_PER_SECOND: f64 = 1e7;

/// The `[control.opc_ua]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    url: String,
    server_certificate: PathBuf,
    login: Option<Login>,
    max_age_seconds: Option<f64>,
}

#[derive(Deserialize)]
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

fn load_identity(settings: &Settings, context: ConnectionContext<'_>) -> anyhow::Result<IdentityToken> {
    let Some(Login { user, password_file }) = &settings.login else { return Ok(IdentityToken::Anonymous) };
    let path = context.config_directory.join(password_file);
    let password = pessimist_task::read_text_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(IdentityToken::new_user_name(user, password.trim_end_matches(['\r', '\n'])))
}

impl OpcUaConnection {
    async fn read_nodes(&self, ids: Vec<NodeId>) -> anyhow::Result<Vec<DataValue>> {
        let requests: Vec<_> = ids.into_iter().map(ReadValueId::from).collect();
        let values = self.session.read(&requests, TimestampsToReturn::Both, 0.0).await.context("OPC UA read failed")?;
        ensure!(values.len() == requests.len(), "a read of {} nodes returned {} values", requests.len(), values.len());
        Ok(values)
    }

    /// Uses the current value's type, because the DataType attribute may be abstract or specific to the vendor.
    async fn find_data_type(&mut self, id: &NodeId) -> anyhow::Result<Result<VariantScalarTypeId, String>> {
        if !self.data_types.contains_key(id) {
            let requests =
                [AttributeId::Value, AttributeId::DataType].map(|attribute| ReadValueId::new(id.clone(), attribute));
            let values = self.session.read(&requests, TimestampsToReturn::Neither, 0.0).await?;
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

    async fn open_connection(settings: &Settings, context: ConnectionContext<'_>) -> anyhow::Result<Self> {
        let pki_directory = context.state_directory.join("opc-ua");
        let certificate_path = create_client_certificate(&pki_directory)?;
        let pinned_certificate = read_server_certificate(&context.config_directory.join(&settings.server_certificate))?;
        // `select_endpoint` pins the certificate, and the library verifies that the server holds its key.
        let mut client = ClientBuilder::new()
            .application_name(APPLICATION_NAME)
            .application_uri(APPLICATION_URI)
            .session_name(APPLICATION_NAME)
            .pki_dir(pki_directory)
            .trust_server_certs(true)
            .verify_server_certs(false)
            .session_retry_limit(0)
            .session_timeout(SESSION_TIMEOUT_MS)
            .client()
            .map_err(|causes| anyhow!(causes.join("; ")))?;
        let endpoints = (client.get_server_endpoints_from_url(settings.url.as_str()).await)
            .with_context(|| format!("cannot connect to {}", settings.url))?;
        let endpoint = select_endpoint(&endpoints, settings, &pinned_certificate)?;
        let (session, event_loop) = client.connect_to_endpoint_directly(endpoint, load_identity(settings, context)?)?;
        // A silent reconnection would skip the deactivation that starts each connection.
        session.disable_reconnects();
        let mut event_loop = AbortOnDropHandle::new(event_loop.spawn());
        tokio::select! {
            status = &mut event_loop => bail!(LoginRefused(format!(
                "the server refused the session with {}; it must trust {} and accept control.opc_ua.login",
                status?,
                certificate_path.display()
            ))),
            true = session.wait_for_connection() => {}
        }
        Ok(Self {
            namespaces: session.read_namespace_array().await?,
            session,
            _event_loop: event_loop,
            data_types: HashMap::new(),
            max_age_seconds: settings.max_age_seconds.unwrap_or(DEFAULT_MAX_AGE_STEP_COUNT * context.step_seconds),
        })
    }

    async fn read_points(&mut self, points: &[&Node], check_age: bool) -> anyhow::Result<Vec<Reading>> {
        // Ages are measured on the server's clock, which may differ from this machine's.
        let mut ids = vec![VariableId::Server_ServerStatus_CurrentTime.into()];
        for point in points {
            ids.push(point.resolve_id(&self.namespaces)?);
        }
        let values = self.read_nodes(ids).await?;
        let Some(Variant::DateTime(now)) = &values[0].value else { bail!("the server's CurrentTime is unreadable") };
        let oldest_ticks = now.checked_ticks().saturating_sub((self.max_age_seconds * TICKS_PER_SECOND) as i64);
        let oldest = check_age.then(|| DateTime::from(oldest_ticks.max(0)));
        Ok(values[1..].iter().map(|data| decode_value(data, oldest)).collect())
    }

    async fn write_point(&mut self, point: &Node, value: BoundedValue) -> anyhow::Result<Result<(), String>> {
        let node_id = point.resolve_id(&self.namespaces)?;
        // Many servers reject a write that carries a status or timestamps.
        let value = match self.find_data_type(&node_id).await?.and_then(|data_type| encode_value(value, data_type)) {
            Ok(variant) => DataValue::value_only(variant),
            Err(cause) => return Ok(Err(cause)),
        };
        let request = WriteValue { node_id, attribute_id: AttributeId::Value as u32, value, ..WriteValue::default() };
        Ok(match self.session.write(&[request]).await.context("OPC UA write failed")?[..] {
            [status] if status.is_good() => Ok(()),
            [status] => Err(format!("the status is {status}")),
            ref statuses => bail!("a write of one node returned {} results", statuses.len()),
        })
    }

    fn are_overlapping(first: &Node, second: &Node) -> bool {
        first.may_equal(second)
    }

    async fn close_connection(self) {
        if let Err(error) = self.session.disconnect().await {
            tracing::debug!(%error, "cannot close the OPC UA session");
        }
    }
}
