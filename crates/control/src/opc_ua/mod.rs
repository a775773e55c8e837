//! OPC UA, always signed and encrypted.

mod node;

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use node::{ServerClock, decode_value, encode_value};
use opcua::types::{
    AttributeId, DataValue, NodeId, ReadValueId, ServerState, StatusCode, TimestampsToReturn, VariableId, Variant,
    VariantScalarTypeId, WriteValue,
};
use pessimist_opc_ua::{Node, OpenSession, SessionOptions, TICKS_PER_SECOND, check_measurement};
use serde::Deserialize;

use crate::connection::{Connection, ConnectionContext, Reading, WriteResponse};
use crate::number::BoundedValue;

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
    server: OpenSession,
    data_types: HashMap<NodeId, VariantScalarTypeId>,
    confirmations: HashMap<NodeId, node::Confirmation>,
    max_age_seconds: f64,
    max_nodes_per_read: usize,
}

fn load_login(Login { user, password_file }: &Login, config_directory: &Path) -> anyhow::Result<(String, String)> {
    let path = config_directory.join(password_file);
    let password = pessimist_task::read_text_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok((user.clone(), password.trim_end_matches(['\r', '\n']).into()))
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
            match self.server.session.read(chunk, TimestampsToReturn::Both, 0.0).await {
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
        let offset = self.server.session.encoding_context().read().options().client_offset;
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
        let options = SessionOptions {
            url: settings.url.clone(),
            server_certificate: Some(context.config_directory.join(&settings.server_certificate)),
            login: settings.login.as_ref().map(|login| load_login(login, context.config_directory)).transpose()?,
            pki_directory: context.state_directory.join("opc-ua"),
            table_name: "control.opc_ua",
            request_timeout: None,
        };
        let namespaces_path = options.pki_directory.join("namespaces.json");
        Ok(Self {
            server: OpenSession::open_session(&options, &context.points, Some(&namespaces_path)).await?,
            data_types: HashMap::new(),
            confirmations: HashMap::new(),
            max_age_seconds: context.max_age_seconds,
            max_nodes_per_read: usize::MAX,
        })
    }

    async fn read_points(&mut self, points: &[&Node], are_sensors: bool) -> anyhow::Result<Vec<Reading>> {
        let mut ids =
            points.iter().map(|point| point.resolve_id(&self.server.namespaces)).collect::<anyhow::Result<Vec<_>>>()?;
        if are_sensors || points.iter().any(|point| point.max_age_seconds.is_some()) {
            ids.extend(
                [VariableId::Server_ServerStatus_CurrentTime, VariableId::Server_ServerStatus_State].map(NodeId::from),
            );
        }
        let values = self.read_attributes(&ids.iter().cloned().map(ReadValueId::from).collect::<Vec<_>>()).await?;
        let (values, [current_time, state]) = values.split_at(points.len()) else {
            return Ok(values.iter().map(decode_value).collect());
        };
        let clock = self.decode_clock(current_time)?;
        let default_max_age = if are_sensors { self.max_age_seconds } else { f64::INFINITY };
        let decode_current_value = |((point, id), data): ((&&Node, NodeId), &DataValue)| {
            check_server_state(state)?;
            let value = decode_value(data)?;
            if are_sensors && point.must_be_measured() {
                check_measurement(data.status())?;
            }
            let latest = self.confirmations.entry(id).or_default();
            clock.check_age(data, point.max_age_seconds.unwrap_or(default_max_age), latest).map(|()| value)
        };
        Ok(points.iter().zip(ids).zip(values).map(decode_current_value).collect())
    }

    async fn write_point(
        &mut self,
        point: &Node,
        value: BoundedValue,
    ) -> anyhow::Result<Result<(f64, WriteResponse), String>> {
        let node_id = point.resolve_id(&self.server.namespaces)?;
        // Many servers reject a write that carries a status or timestamps.
        let value = match self.find_data_type(&node_id).await?.and_then(|data_type| encode_value(value, data_type)) {
            Ok(variant) => DataValue::value_only(variant),
            Err(cause) => return Ok(Err(cause)),
        };
        let written = decode_value(&value);
        let request = WriteValue { node_id, attribute_id: AttributeId::Value as u32, value, ..WriteValue::default() };
        let response = match self.server.session.write(&[request]).await.context("OPC UA write failed")?[..] {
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
        self.server.close_session().await;
    }
}
