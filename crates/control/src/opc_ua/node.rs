//! OPC UA node addresses and the conversion of their values.

use opcua::types::{DataValue, DateTime, NamespaceMap, NodeId, Variant, VariantScalarTypeId};
use serde::Deserialize;

use crate::connection::{Reading, require_finite};
use crate::number::BoundedValue;

/// A node ID in its standard text form: `ns=2;s=Name`, or `nsu=URI;s=Name`, which survives a renumbering of the
/// server's namespaces.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Node {
    namespace_uri: Option<String>,
    id: NodeId,
}

impl TryFrom<String> for Node {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parts = text.strip_prefix("nsu=").and_then(|rest| rest.split_once(';'));
        let id = parts.map_or(&text[..], |(_, id)| id).parse();
        let id =
            id.map_err(|_| format!("{text:?} is not a node ID such as \"ns=2;s=Supply\" or \"nsu=urn:plant;i=7\""))?;
        Ok(Self { namespace_uri: parts.map(|(uri, _)| uri.into()), id })
    }
}

impl Node {
    /// Only the server knows which index a namespace URI has, so a URI may equal any index.
    pub fn may_equal(&self, other: &Self) -> bool {
        let is_mixed = self.namespace_uri.is_some() != other.namespace_uri.is_some();
        self == other || is_mixed && self.id.identifier == other.id.identifier
    }

    pub fn resolve_id(&self, namespaces: &NamespaceMap) -> anyhow::Result<NodeId> {
        let Some(uri) = &self.namespace_uri else { return Ok(self.id.clone()) };
        let namespace =
            namespaces.get_index(uri).ok_or_else(|| anyhow::anyhow!("the server has no namespace {uri}"))?;
        Ok(NodeId { namespace, ..self.id.clone() })
    }
}

/// Returns the number in `data`, unless its status is bad or uncertain or the server last confirmed it before `oldest`.
pub fn decode_value(data: &DataValue, oldest: Option<DateTime>) -> Reading {
    if !data.status().is_good() {
        return Err(format!("the status is {}", data.status()));
    }
    // The source timestamp changes only with the value, whereas the server timestamp also confirms a constant one.
    if let (Some(timestamp), Some(oldest)) = (data.source_timestamp.max(data.server_timestamp), oldest)
        && !timestamp.is_null()
        && timestamp < oldest
    {
        return Err(format!("the value is stale since {timestamp}; see control.opc_ua.max_age_seconds"));
    }
    match data.value.as_ref().unwrap_or(&Variant::Empty) {
        Variant::Boolean(value) => Ok((*value).into()),
        value => require_finite(value.as_f64().ok_or_else(|| format!("{:?} is not numeric", value.type_id()))?),
    }
}

/// A server rejects a value of any other type than the node's.
pub fn encode_value(value: BoundedValue, data_type: VariantScalarTypeId) -> Result<Variant, String> {
    let variant = match data_type {
        VariantScalarTypeId::Double => value.value.into(),
        VariantScalarTypeId::Float => value.round_to_f32().into(),
        // The library's cast from a Double turns -3.0 into -2.
        _ => Variant::Int64(value.round_to_count(1.0)?).cast(data_type),
    };
    if variant.is_numeric() || matches!(variant, Variant::Boolean(_)) {
        Ok(variant)
    } else {
        Err(format!("{} does not fit the node's type {data_type:?}", value.value))
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::StatusCode;

    use super::*;

    #[test]
    fn a_value_is_written_in_the_type_of_its_node() {
        let encode_exact = |value, data_type| encode_value(BoundedValue::from_exact(value), data_type);
        assert_eq!(encode_exact(-3.0, VariantScalarTypeId::Int16), Ok(Variant::Int16(-3)));
        assert_eq!(encode_exact(1.0, VariantScalarTypeId::Boolean), Ok(Variant::Boolean(true)));
        assert_eq!(encode_exact(0.0, VariantScalarTypeId::Boolean), Ok(Variant::Boolean(false)));
        assert_eq!(encode_exact(85.5, VariantScalarTypeId::Float), Ok(Variant::Float(85.5)));
        for data_type in [VariantScalarTypeId::UInt16, VariantScalarTypeId::UInt64, VariantScalarTypeId::String] {
            assert!(encode_exact(-1.0, data_type).is_err(), "{data_type:?}");
        }
    }

    #[test]
    fn only_a_good_and_recently_confirmed_value_is_read() {
        let [old, limit, new] = [1, 2, 3].map(|day| Some(DateTime::ymd(2027, 1, day)));
        let data = DataValue { source_timestamp: old, server_timestamp: new, ..DataValue::value_only(2.5) };
        assert_eq!(decode_value(&data, limit), Ok(2.5));
        for invalid in [
            DataValue { server_timestamp: old, ..data.clone() },
            DataValue { status: Some(StatusCode::UncertainLastUsableValue), ..data.clone() },
            DataValue { value: Some(f64::NAN.into()), ..data.clone() },
            DataValue { value: Some("2.5".into()), ..data.clone() },
        ] {
            assert!(decode_value(&invalid, limit).is_err(), "{invalid:?}");
        }
    }
}
