//! The raw history of OPC UA nodes, in the long layout.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use opcua::client::HistoryReadAction;
use opcua::types::{
    AccessLevelType, AttributeId, BrowseDescription, BrowseDirection, BrowseResultMask, ByteString, DataValue,
    DateTime, HistoryData, HistoryReadValueId, NodeClass, NodeId, ObjectId, ReadRawModifiedDetails, ReadValueId,
    ReferenceDescription, ReferenceTypeId, StatusCode, TimestampsToReturn, Variant,
};
use pessimist_opc_ua::{OpenSession, SessionOptions, TICKS_PER_SECOND};

use crate::config::{SourceConfig, SourceKind};
use crate::fetch::{Source, apply_timeout};
use crate::period::Period;
use crate::url::SourceUrl;

const PAGE_SIZE: usize = 5000;
const UNIX_EPOCH_TICKS: i64 = 11_644_473_600 * TICKS_PER_SECOND;
const MAX_BROWSED_NODE_COUNT: usize = 20_000;

/// The source uses the client certificate of `control`, so that a server has to trust only one.
pub(crate) fn create_options(
    url: &SourceUrl,
    password: Option<String>,
    server_certificate: Option<PathBuf>,
    data_directory: &Path,
) -> Result<SessionOptions> {
    ensure!(url.user.is_some() || password.is_none(), "a password needs a user, as in opc.tcp://reader@plc:4840");
    Ok(SessionOptions {
        url: url.address.clone(),
        server_certificate,
        login: url.user.clone().map(|user| (user, password.unwrap_or_default())),
        pki_directory: data_directory.join("control/opc-ua"),
        table_name: "source",
    })
}

pub(crate) struct OpcUaSource {
    session: OpenSession,
    nodes: Vec<(String, NodeId)>,
    timeout: Duration,
}

/// A status text makes import drop the reading, and end its hold.
fn format_value(data: &DataValue) -> String {
    match data.value.as_ref().filter(|_| data.status().is_good()) {
        Some(Variant::Boolean(value)) => u8::from(*value).to_string(),
        Some(Variant::Float(value)) => value.to_string(),
        Some(Variant::String(text)) => text.as_ref().into(),
        value => value.and_then(Variant::as_f64).map_or("Bad".into(), |value| value.to_string()),
    }
}

impl OpcUaSource {
    pub async fn open_source(config: &SourceConfig, password: Option<String>, data_directory: &Path) -> Result<Self> {
        let SourceKind::OpcUa { url, nodes, server_certificate } = &config.kind else {
            bail!("the URL is not opc.tcp")
        };
        let certificate_path = server_certificate.as_ref().map(|path| config.base_directory.join(path));
        let options = create_options(url, password, certificate_path, data_directory)?;
        let namespaces_path = config.get_row_directory(data_directory).with_extension("namespaces.json");
        let points: Vec<_> = nodes.values().collect();
        let session =
            apply_timeout(config.timeout, OpenSession::open_session(&options, &points, Some(&namespaces_path)))
                .await??;
        let nodes = nodes.iter().map(|(tag, node)| Ok((tag.clone(), node.resolve_id(&session.namespaces)?)));
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, session, timeout: config.timeout })
    }

    pub async fn close_session(self) {
        apply_timeout(self.timeout, self.session.close_session()).await.ok();
    }

    /// Returns the values and the continuation point. With `is_release`, the server only frees `continuation_point`.
    async fn read_page(
        &self,
        node_id: &NodeId,
        [start_ticks, end_ticks]: [i64; 2],
        continuation_point: ByteString,
        is_release: bool,
    ) -> Result<(Vec<DataValue>, ByteString)> {
        let action = HistoryReadAction::ReadRawModifiedDetails(ReadRawModifiedDetails {
            is_read_modified: false,
            start_time: DateTime::from(start_ticks),
            end_time: DateTime::from(end_ticks),
            num_values_per_node: PAGE_SIZE as u32,
            return_bounds: false,
        });
        let nodes = [HistoryReadValueId { node_id: node_id.clone(), continuation_point, ..Default::default() }];
        let response = self.session.session.history_read(action, TimestampsToReturn::Source, is_release, &nodes);
        let result = apply_timeout(self.timeout, response).await??.pop().context("the response has no result")?;
        let status = result.status_code;
        ensure!(!status.is_bad() || status == StatusCode::BadNoData, "the status is {status}");
        let values = result.history_data.into_inner_as::<HistoryData>().and_then(|data| data.data_values);
        Ok((values.unwrap_or_default(), result.continuation_point))
    }

    /// Calls `handle_value` until it returns false.
    ///
    /// Each page starts at the last timestamp, and skips the values that were read with it. Some servers give a full
    /// page no continuation point, or repeat equal timestamps after one.
    async fn read_history(
        &self,
        node_id: &NodeId,
        period: Period,
        mut handle_value: impl FnMut(Timestamp, &DataValue) -> Result<bool>,
    ) -> Result<()> {
        let [start, end] = period.to_timestamps().map(|time| UNIX_EPOCH_TICKS + time.as_second() * TICKS_PER_SECOND);
        let (mut page_start, mut continuation_point) = (start, ByteString::null());
        let (mut last_ticks, mut last_count, mut skip_count) = (start, 0, 0);
        loop {
            let (values, next_point) =
                self.read_page(node_id, [page_start, end], continuation_point.clone(), false).await?;
            let mut is_done = next_point.is_null_or_empty() && values.len() < PAGE_SIZE;
            for value in &values {
                let ticks = value.source_timestamp.context("a value has no source timestamp")?.ticks();
                if ticks == page_start && skip_count > 0 {
                    skip_count -= 1;
                } else if (page_start..end).contains(&ticks) {
                    (last_ticks, last_count) = (ticks, if ticks == last_ticks { last_count + 1 } else { 1 });
                    if !handle_value(Timestamp::from_nanosecond(i128::from(ticks - UNIX_EPOCH_TICKS) * 100)?, value)? {
                        is_done = true;
                        break;
                    }
                }
            }
            if !is_done && last_ticks == page_start {
                let has_progress = !next_point.is_null_or_empty() && next_point != continuation_point;
                ensure!(has_progress, "a page of {} values has only one timestamp, and no successor", values.len());
                continuation_point = next_point;
                continue;
            }
            if !next_point.is_null_or_empty() {
                self.read_page(node_id, [page_start, end], next_point, true).await.ok();
            }
            if is_done {
                return Ok(());
            }
            (page_start, skip_count, continuation_point) = (last_ticks, last_count, ByteString::null());
        }
    }
}

impl Source for OpcUaSource {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(["timestamp", "tag", "value"])?;
        for (tag, node_id) in &self.nodes {
            let write_value = |time: Timestamp, data: &DataValue| {
                Ok(writer.write_record([&time.to_string(), tag, &format_value(data)]).map(|()| true)?)
            };
            let result = self.read_history(node_id, period, write_value).await;
            result.with_context(|| format!("cannot read the history of source.nodes.{tag}"))?;
        }
        Ok(writer.flush()?)
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        let mut has_rows = false;
        for (tag, node_id) in &self.nodes {
            let record_value = |_, _: &DataValue| {
                has_rows = true;
                Ok(false)
            };
            let result = self.read_history(node_id, period, record_value).await;
            result.with_context(|| format!("cannot read the history of source.nodes.{tag}"))?;
            if has_rows {
                break;
            }
        }
        Ok(has_rows)
    }
}

async fn list_children(session: &OpenSession, node_id: NodeId) -> Result<Vec<ReferenceDescription>> {
    let request = BrowseDescription {
        node_id,
        browse_direction: BrowseDirection::Forward,
        reference_type_id: ReferenceTypeId::HierarchicalReferences.into(),
        include_subtypes: true,
        node_class_mask: NodeClass::Object as u32 | NodeClass::Variable as u32,
        result_mask: BrowseResultMask::All as u32,
    };
    let (mut results, mut children) = (session.session.browse(&[request], 0, None).await?, Vec::new());
    while let Some(result) = results.pop() {
        children.extend(result.references.unwrap_or_default());
        if !result.continuation_point.is_null_or_empty() {
            results = session.session.browse_next(false, &[result.continuation_point]).await?;
        }
    }
    Ok(children)
}

/// Returns the ID of each variable with a history, by its browse name or, if that is not unique, by its path.
pub(crate) async fn find_historized_nodes(session: &OpenSession) -> Result<BTreeMap<String, String>> {
    let mut stack = vec![(NodeId::from(ObjectId::ObjectsFolder), String::new())];
    let (mut visited_ids, mut variables) = (BTreeSet::new(), Vec::new());
    while let Some((parent_id, prefix)) = stack.pop() {
        for child in list_children(session, parent_id).await? {
            let (node_id, name) = (child.node_id.node_id, child.browse_name.name.to_string());
            // The namespace 0 holds the server's own variables.
            if node_id.namespace == 0 || !visited_ids.insert(node_id.to_string()) {
                continue;
            }
            ensure!(
                visited_ids.len() <= MAX_BROWSED_NODE_COUNT,
                "the server has over {MAX_BROWSED_NODE_COUNT} nodes; write [source.nodes]"
            );
            let request = [ReadValueId::new(node_id.clone(), AttributeId::AccessLevel)];
            let access = session.session.read(&request, TimestampsToReturn::Neither, 0.0).await?.pop();
            let mask = AccessLevelType::HistoryRead.bits();
            if matches!(access.and_then(|data| data.value), Some(Variant::Byte(bits)) if bits & mask != 0) {
                variables.push((name.clone(), format!("{prefix}{name}"), node_id.clone()));
            }
            stack.push((node_id, format!("{prefix}{name}.")));
        }
    }
    let create_entry = |(name, path, node_id): &(String, String, NodeId)| {
        let is_unique = variables.iter().filter(|other| other.0 == *name).count() == 1;
        let uri = session.namespaces.known_namespaces().iter().find(|(_, index)| **index == node_id.namespace);
        let text = uri.map_or(node_id.to_string(), |(uri, _)| format!("nsu={uri};{}", node_id.identifier));
        (if is_unique { name } else { path }.clone(), text)
    };
    Ok(variables.iter().map(create_entry).collect())
}
