//! The raw history of OPC UA nodes, in the long layout.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use jiff::{Timestamp, ToSpan};
use opcua::client::HistoryReadAction;
use opcua::types::{
    AccessLevelType, AttributeId, BrowseDescription, BrowseDirection, BrowseResultMask, ByteString, DataValue,
    DateTime, EUInformation, HistoryData, HistoryReadValueId, NodeClass, NodeId, ObjectId, ReadRawModifiedDetails,
    ReadValueId, ReferenceDescription, ReferenceTypeId, StatusCode, TimestampsToReturn, Variant,
};
use pessimist_files::{PRIVATE_MODE, read_if_present, write_if_changed};
use pessimist_import::SUBSTITUTED_SUFFIX;
use pessimist_opc_ua::{OpenSession, SessionOptions, TICKS_PER_SECOND, check_measurement};

use crate::config::{SourceConfig, SourceKind};
use crate::fetch::{Source, apply_timeout};
use crate::period::Period;
use crate::url::SourceUrl;

const PAGE_SIZE: usize = 5000;
const UNIX_EPOCH_TICKS: i64 = 11_644_473_600 * TICKS_PER_SECOND;
/// The search for the value in force at `source.start` goes back 2 to this power of days.
const MAX_LOOKBACK_EXPONENT: u32 = 12;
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
        request_timeout: None,
    })
}

/// The server has answered a node's read with a bad status, unlike after a timeout or a lost connection.
#[derive(Debug)]
struct RefusedRead(StatusCode);

impl std::fmt::Display for RefusedRead {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the status is {}", self.0)
    }
}

struct HistoryNode {
    tag: String,
    id: NodeId,
    /// Empty if the node states none.
    unit: String,
    must_be_measured: bool,
}

pub(crate) struct OpcUaSource {
    session: OpenSession,
    nodes: Vec<HistoryNode>,
    timeout: Duration,
    start: Date,
}

impl HistoryNode {
    /// A status text makes import drop the reading, and end its hold. Only import knows whether the tag is a setpoint,
    /// for which a substituted value counts.
    fn format_value(&self, data: &DataValue) -> String {
        let status = data.status();
        if [StatusCode::GoodNoData, StatusCode::BadNoData].contains(&status) {
            // Unlike another status, it replaces no stored reading.
            return "No Data".into();
        }
        let number = match data.value.as_ref().filter(|_| status.is_good()) {
            Some(Variant::Boolean(value)) => Some(u8::from(*value).to_string()),
            Some(Variant::Float(value)) => Some(value.to_string()),
            Some(Variant::String(text)) => Some(text.as_ref().into()),
            value => value.and_then(Variant::as_f64).map(|value| value.to_string()),
        };
        let is_substituted = self.must_be_measured && check_measurement(status).is_err();
        number.map_or("Bad".into(), |number| number + if is_substituted { SUBSTITUTED_SUFFIX } else { "" })
    }

    fn describe_failure(&self) -> String {
        format!("cannot read the history of source.nodes.{}", self.tag)
    }
}

/// Returns the symbol of the node's EngineeringUnits, or else their name. It is empty if the node has none, and
/// `None` if its status is bad, as while a gateway starts.
async fn read_unit(session: &OpenSession, node_id: &NodeId) -> Result<Option<String>> {
    let children = list_children(session, node_id.clone()).await?;
    let Some(property) = children.into_iter().find(|child| child.browse_name.name.as_ref() == "EngineeringUnits")
    else {
        return Ok(Some(String::new()));
    };
    let request = [ReadValueId::new(property.node_id.node_id, AttributeId::Value)];
    let data = session.session.read(&request, TimestampsToReturn::Neither, 0.0).await?.pop().unwrap_or_default();
    let unit = match data.value {
        _ if data.status().is_bad() => return Ok(None),
        Some(Variant::ExtensionObject(object)) => object.into_inner_as::<EUInformation>().unwrap_or_default(),
        Some(Variant::String(symbol)) => return Ok(Some(symbol.as_ref().into())),
        _ => Box::default(),
    };
    let names = [unit.display_name, unit.description].map(|name| name.text.as_ref().trim().to_owned());
    Ok(Some(names.into_iter().find(|name| !name.is_empty()).unwrap_or_default()))
}

impl OpcUaSource {
    pub async fn open_source(config: &SourceConfig, password: Option<String>, data_directory: &Path) -> Result<Self> {
        let SourceKind::OpcUa { url, nodes, server_certificate } = &config.kind else {
            bail!("the URL is not opc.tcp")
        };
        let certificate_path = server_certificate.as_ref().map(|path| config.base_directory.join(path));
        let options = create_options(url, password, certificate_path, data_directory)?;
        // `apply_timeout` expires first, and names the setting.
        let options = SessionOptions { request_timeout: Some(config.timeout + Duration::from_secs(1)), ..options };
        let namespaces_path = config.get_row_directory(data_directory).with_extension("namespaces.json");
        let points: Vec<_> = nodes.values().collect();
        let session =
            apply_timeout(config.timeout, OpenSession::open_session(&options, &points, Some(&namespaces_path)))
                .await??;
        // It has a line with each node's last known unit.
        let units_path = config.get_row_directory(data_directory).with_extension("units");
        let stored_text = String::from_utf8_lossy(&read_if_present(&units_path)?.unwrap_or_default()).into_owned();
        let mut resolved_nodes = Vec::new();
        for (tag, node) in nodes {
            let node_id = node.resolve_id(&session.namespaces)?;
            let unit = apply_timeout(config.timeout, read_unit(&session, &node_id)).await?;
            let unit = unit.with_context(|| format!("cannot read the unit of source.nodes.{tag}"))?;
            let unit = unit.unwrap_or_else(|| stored_text.lines().nth(resolved_nodes.len()).unwrap_or_default().into());
            resolved_nodes.push(HistoryNode {
                tag: tag.clone(),
                id: node_id,
                unit,
                must_be_measured: node.must_be_measured(),
            });
        }
        let text = String::from_iter(resolved_nodes.iter().map(|node| node.unit.replace('\n', " ") + "\n"));
        write_if_changed(&units_path, text.as_bytes(), PRIVATE_MODE)?;
        Ok(Self { nodes: resolved_nodes, session, timeout: config.timeout, start: config.start })
    }

    pub async fn close_session(self) {
        apply_timeout(self.timeout, self.session.close_session()).await.ok();
    }

    /// Returns the values and the continuation point. With `is_release`, the server only frees `continuation_point`.
    async fn read_page(
        &self,
        node_id: &NodeId,
        [start_ticks, end_ticks]: [i64; 2],
        timestamps: TimestampsToReturn,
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
        let response = self.session.session.history_read(action, timestamps, is_release, &nodes);
        let result = apply_timeout(self.timeout, response).await??.pop().context("the response has no result")?;
        let status = result.status_code;
        ensure!(!status.is_bad() || status == StatusCode::BadNoData, RefusedRead(status));
        let values = result.history_data.into_inner_as::<HistoryData>().and_then(|data| data.data_values);
        Ok((values.unwrap_or_default(), result.continuation_point))
    }

    /// A client that writes a value may leave out its source timestamp.
    fn find_ticks(&self, data: &DataValue) -> Option<i64> {
        // The library subtracts its estimate of the clocks' offset from a server timestamp, which differs in each fetch.
        let offset = self.session.session.encoding_context().read().options().client_offset;
        let timestamps = [data.source_timestamp, data.server_timestamp.map(|timestamp| timestamp + offset)];
        timestamps.into_iter().flatten().map(|timestamp| timestamp.ticks()).find(|ticks| *ticks > 0)
    }

    /// Returns the values of `range` with their ticks, in the order of time, and whether they are all.
    async fn read_range(&self, node_id: &NodeId, range: [i64; 2]) -> Result<(Vec<(i64, DataValue)>, bool)> {
        let (mut values, mut point, mut timestamps) = (Vec::new(), ByteString::null(), TimestampsToReturn::Source);
        let is_complete = loop {
            let (page, next_point) = self.read_page(node_id, range, timestamps, point.clone(), false).await?;
            let is_complete = next_point.is_null_or_empty() && page.len() < PAGE_SIZE;
            // Not every server can return server timestamps, so they are requested only if needed.
            let needs_server_time =
                timestamps == TimestampsToReturn::Source && page.iter().any(|data| self.find_ticks(data).is_none());
            values.extend(page);
            if range[1] - range[0] == 1 && !is_complete && !needs_server_time {
                let has_progress = !next_point.is_null_or_empty() && next_point != point;
                ensure!(has_progress, "a page of {} values has only one timestamp, and no successor", values.len());
                point = next_point;
                continue;
            }
            if !next_point.is_null_or_empty() {
                self.read_page(node_id, range, timestamps, next_point, true).await.ok();
            }
            if !needs_server_time {
                break is_complete;
            }
            (values, point, timestamps) = (Vec::new(), ByteString::null(), TimestampsToReturn::Both);
        };
        let values = values.into_iter().filter_map(|data| Some((self.find_ticks(&data)?, data)));
        let mut values = Vec::from_iter(values.filter(|(ticks, _)| (range[0]..range[1]).contains(ticks)));
        values.sort_by_key(|(ticks, _)| *ticks);
        Ok((values, is_complete))
    }

    /// Calls `handle_value` for each value, in the order of time.
    ///
    /// It narrows each request until one page holds the result. Servers return values in the order of their insertion,
    /// give a full page no continuation point, or repeat equal timestamps after one, so a cut page is of no use.
    async fn read_history(
        &self,
        node_id: &NodeId,
        period: Period,
        mut handle_value: impl FnMut(Timestamp, &DataValue) -> Result<()>,
    ) -> Result<()> {
        let [mut start, end] = convert_to_ticks(period);
        let (mut width, mut capacity) = (end - start, PAGE_SIZE);
        while start < end {
            width = width.clamp(1, end - start);
            let (values, is_complete) = self.read_range(node_id, [start, start + width]).await?;
            if !is_complete {
                // The next request covers three quarters of this page, and less than this request did.
                let ticks = values.get(3 * values.len() / 4).map_or(start + width / 2, |(ticks, _)| *ticks);
                (width, capacity) = ((ticks - start).min(width - 1), values.len());
                continue;
            }
            for (ticks, data) in &values {
                handle_value(Timestamp::from_nanosecond(i128::from(ticks - UNIX_EPOCH_TICKS) * 100)?, data)?;
            }
            start += width;
            width = width.saturating_mul(if 3 * values.len() < capacity { 2 } else { 1 });
        }
        Ok(())
    }

    /// Returns the last value before `source.start`. Not every server returns a bounding value, or reads backward.
    async fn find_preceding_value(&self, node_id: &NodeId) -> Result<Option<DataValue>> {
        let (mut last_value, mut end) = (None, self.start);
        for exponent in 0..=MAX_LOOKBACK_EXPONENT {
            let start = self.start - (1 << exponent).days();
            let keep_value = |_, data: &DataValue| {
                last_value = Some(data.clone());
                Ok(())
            };
            match self.read_history(node_id, Period { start, end }, keep_value).await {
                // A server may refuse times before its retention. A value from a partly read window may not be the last.
                Err(error) if error.is::<RefusedRead>() => {
                    tracing::warn!("cannot read the value of {node_id} before source.start: {error}");
                    return Ok(None);
                }
                result => result?,
            }
            if last_value.is_some() {
                break;
            }
            end = start;
        }
        Ok(last_value)
    }
}

fn convert_to_ticks(period: Period) -> [i64; 2] {
    period.to_timestamps().map(|time| UNIX_EPOCH_TICKS + time.as_second() * TICKS_PER_SECOND)
}

impl Source for OpcUaSource {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        let column_count = 3 + usize::from(self.nodes.iter().any(|node| !node.unit.is_empty()));
        writer.write_record(&["timestamp", "tag", "value", "unit"][..column_count])?;
        let mut write_value = |node: &HistoryNode, time: Timestamp, data: &DataValue| {
            Ok(writer
                .write_record(&[&time.to_string(), &node.tag, &node.format_value(data), &node.unit][..column_count])?)
        };
        let mut first_times = vec![None; self.nodes.len()];
        for (node, first_time) in self.nodes.iter().zip(&mut first_times) {
            let handle_value = |time, data: &DataValue| {
                first_time.get_or_insert(time);
                write_value(node, time, data)
            };
            self.read_history(&node.id, period, handle_value).await.with_context(|| node.describe_failure())?;
        }
        // A value that is stored on change is still in force at the log's first row.
        if let Some(&time) = first_times.iter().flatten().min().filter(|_| period.start == self.start) {
            for (node, _) in self.nodes.iter().zip(&first_times).filter(|(_, first_time)| **first_time != Some(time)) {
                let value = self.find_preceding_value(&node.id).await.with_context(|| node.describe_failure())?;
                value.iter().try_for_each(|data| write_value(node, time, data))?;
            }
        }
        Ok(writer.flush()?)
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        for node in &self.nodes {
            let result = self.read_range(&node.id, convert_to_ticks(period)).await;
            let (values, is_complete) = result.with_context(|| node.describe_failure())?;
            if !values.is_empty() || !is_complete {
                return Ok(true);
            }
        }
        Ok(false)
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
