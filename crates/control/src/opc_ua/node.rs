//! The conversion of OPC UA values.

use opcua::types::{DataValue, DateTime, Variant, VariantScalarTypeId};
use pessimist_opc_ua::TICKS_PER_SECOND;

use crate::connection::{Reading, require_finite};
use crate::number::BoundedValue;

/// A timestamp up to this value is null. A null one is 0, but the estimate of the clock offset may have changed since
/// it was decoded.
const NULL_TICKS: i64 = 86_400 * TICKS_PER_SECOND;

/// The server's clock, on which ages are measured.
pub struct ServerClock {
    /// The server's CurrentTime, less `offset_ticks`.
    pub now: DateTime,
    /// How far the server's clock is ahead. The library subtracts it from every time but a source timestamp.
    pub offset_ticks: i64,
}

/// A node's latest timestamp, and the time by which it had been read, both in ticks of the server's clock.
#[derive(Default)]
pub struct Confirmation {
    stated_ticks: i64,
    read_ticks: i64,
}

impl ServerClock {
    /// Returns the time at which the server last confirmed the value in `data`.
    fn find_confirmation_ticks(&self, data: &DataValue) -> Option<i64> {
        // The server timestamp also confirms a constant value. The source timestamp may be from another clock.
        let server_ticks = data.server_timestamp.map(|timestamp| timestamp.ticks() + self.offset_ticks);
        let source_ticks = data.source_timestamp.map(|timestamp| timestamp.ticks());
        [server_ticks, source_ticks].into_iter().flatten().find(|&ticks| ticks > NULL_TICKS)
    }

    /// `latest` belongs to the node of `data`. With it, a timestamp that is ahead ages from when it was first read.
    pub fn check_age(&self, data: &DataValue, max_age_seconds: f64, latest: &mut Confirmation) -> Result<(), String> {
        let Some(stated_ticks) = self.find_confirmation_ticks(data) else { return Ok(()) };
        let now_ticks = self.now.ticks() + self.offset_ticks;
        if stated_ticks != latest.stated_ticks {
            *latest = Confirmation { stated_ticks, read_ticks: now_ticks };
        }
        let ticks = stated_ticks.min(latest.read_ticks);
        if (now_ticks - ticks) as f64 > max_age_seconds * TICKS_PER_SECOND as f64 {
            let timestamp = DateTime::from(ticks);
            return Err(format!("the value is stale since {timestamp}, with max_age_seconds = {max_age_seconds}"));
        }
        Ok(())
    }
}

/// Returns the number in `data`, unless its status is bad or uncertain.
pub fn decode_value(data: &DataValue) -> Reading {
    if !data.status().is_good() {
        return Err(format!("the status is {}", data.status()));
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
    fn only_a_good_number_is_read() {
        let data = DataValue::value_only(2.5);
        assert_eq!(decode_value(&data), Ok(2.5));
        for invalid in [
            DataValue { status: Some(StatusCode::UncertainLastUsableValue), ..data },
            DataValue::value_only(f64::NAN),
            DataValue::value_only("2.5"),
        ] {
            assert!(decode_value(&invalid).is_err(), "{invalid:?}");
        }
    }

    #[test]
    fn a_value_is_stale_if_both_timestamps_are_old_on_the_servers_clock() {
        let [old, new, now] = [0, 55, 59].map(|minute| DateTime::ymd_hms(2027, 1, 1, 0, minute, 0));
        let null = DateTime::null();
        for offset in [now - now, now - old, old - now] {
            let clock = ServerClock { now: now - offset, offset_ticks: offset.num_seconds() * TICKS_PER_SECOND };
            for (source, server, is_stale) in
                [(old, old, true), (old, new, false), (new, null, false), (old, null, true), (null, null, false)]
            {
                let (source_timestamp, server_timestamp) = (Some(source), Some(server - offset));
                let data = DataValue { source_timestamp, server_timestamp, ..DataValue::value_only(2.5) };
                assert_eq!(
                    clock.check_age(&data, 600.0, &mut Confirmation::default()).is_err(),
                    is_stale,
                    "{offset} {data:?}"
                );
            }
        }
    }

    #[test]
    fn a_timestamp_that_is_ahead_keeps_no_value_current() {
        let get_time = |minute: u16| DateTime::ymd_hms(2027, 1, 1, minute / 60, minute % 60, 0);
        // The sensor stops in minute 30.
        for (source_lead, server_lead) in [(120, Some(0)), (5, Some(0)), (120, None), (120, Some(120))] {
            let mut latest = Confirmation::default();
            for minute in 0..200 {
                let data = DataValue {
                    source_timestamp: Some(get_time(minute.min(30) + source_lead)),
                    server_timestamp: server_lead.map(|lead| get_time(minute.min(30) + lead)),
                    ..DataValue::value_only(2.5)
                };
                let result =
                    ServerClock { now: get_time(minute), offset_ticks: 0 }.check_age(&data, 600.0, &mut latest);
                assert_eq!(result.is_err(), minute > 40, "{source_lead} {server_lead:?} {minute}");
            }
        }
    }
}
