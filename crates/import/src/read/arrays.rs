//! Converts Arrow arrays to numbers, times and text. `arrow-cast` converts between all pairs of types, which made it
//! the slowest dependency to compile.

use std::fmt::Write;
use std::sync::Arc;

use arrow_array::builder::StringBuilder;
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{
    Array, ArrayRef, Float64Array, Int64Array, StringArray, TimestampMicrosecondArray, downcast_integer_array,
    downcast_temporal_array,
};
use arrow_schema::{ArrowError, DataType, TimeUnit};
use jiff::Timestamp;
use num_traits::{AsPrimitive, ToPrimitive};

/// Expands dictionaries, and gives all text one type and all points in time another. `has_utc_int96` says that
/// nanoseconds without a zone, which is how Arrow reads INT96, are UTC.
pub(super) fn simplify_array(array: &ArrayRef, has_utc_int96: bool) -> Result<ArrayRef, ArrowError> {
    fn decode_bytes<'a>(cells: impl Iterator<Item = Option<&'a [u8]>>) -> ArrayRef {
        Arc::new(cells.map(|cell| cell.map(String::from_utf8_lossy)).collect::<StringArray>())
    }
    let convert_times = |tick_nanoseconds, is_utc: bool| -> ArrayRef {
        Arc::new(convert_ticks(array, tick_nanoseconds).with_timezone_opt(is_utc.then_some("UTC")))
    };
    let get_nanoseconds = |unit: &TimeUnit| match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    };
    Ok(match array.data_type() {
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            simplify_array(&arrow_select::take::take(dictionary.values(), dictionary.keys(), None)?, has_utc_int96)?
        }
        // Instants are stored in UTC whatever their zone.
        DataType::Timestamp(unit, zone) => {
            convert_times(get_nanoseconds(unit), zone.is_some() || has_utc_int96 && *unit == TimeUnit::Nanosecond)
        }
        DataType::Duration(unit) => convert_times(get_nanoseconds(unit), true),
        DataType::Date32 => convert_times(86_400_000_000_000, false),
        DataType::Date64 => convert_times(1_000_000, false),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            Arc::new(format_times(&convert_ticks(array, get_nanoseconds(unit)), "%T%.f"))
        }
        DataType::LargeUtf8 => Arc::new(array.as_string::<i64>().iter().collect::<StringArray>()),
        DataType::Utf8View => Arc::new(array.as_string_view().iter().collect::<StringArray>()),
        DataType::Binary => decode_bytes(array.as_binary::<i32>().iter()),
        DataType::LargeBinary => decode_bytes(array.as_binary::<i64>().iter()),
        DataType::BinaryView => decode_bytes(array.as_binary_view().iter()),
        DataType::Null => Arc::new(Float64Array::new_null(array.len())),
        _ => array.clone(),
    })
}

fn convert_ticks(array: &dyn Array, tick_nanoseconds: i64) -> TimestampMicrosecondArray {
    let ticks: Int64Array = downcast_temporal_array!(
        array => array.unary(AsPrimitive::as_),
        DataType::Duration(TimeUnit::Second) => array.as_primitive::<DurationSecondType>().reinterpret_cast(),
        DataType::Duration(TimeUnit::Millisecond) => array.as_primitive::<DurationMillisecondType>().reinterpret_cast(),
        DataType::Duration(TimeUnit::Microsecond) => array.as_primitive::<DurationMicrosecondType>().reinterpret_cast(),
        _ => array.as_primitive::<DurationNanosecondType>().reinterpret_cast()
    );
    match tick_nanoseconds / 1000 {
        0 => ticks.unary(|nanoseconds| nanoseconds / 1000),
        tick_microseconds => ticks.unary(|count| count.saturating_mul(tick_microseconds)),
    }
}

fn format_times(times: &TimestampMicrosecondArray, pattern: &str) -> StringArray {
    times.iter().map(|time| Some(Timestamp::from_microsecond(time?).ok()?.strftime(pattern).to_string())).collect()
}

/// Returns `None` unless the array holds numbers or booleans.
pub(super) fn convert_to_numbers(array: &dyn Array) -> Option<Float64Array> {
    fn convert_decimals<T: ArrowPrimitiveType<Native: ToPrimitive>>(array: &dyn Array, scale: i8) -> Float64Array {
        let divisor = 10_f64.powi(scale.into());
        array.as_primitive::<T>().unary(|value| value.to_f64().unwrap_or(f64::INFINITY) / divisor)
    }
    Some(downcast_integer_array!(
        array => array.unary(AsPrimitive::as_),
        DataType::Float64 => array.as_primitive().clone(),
        DataType::Float32 => array.as_primitive::<Float32Type>().unary(f64::from),
        DataType::Float16 => array.as_primitive::<Float16Type>().unary(f64::from),
        DataType::Decimal32(_, scale) => convert_decimals::<Decimal32Type>(array, *scale),
        DataType::Decimal64(_, scale) => convert_decimals::<Decimal64Type>(array, *scale),
        DataType::Decimal128(_, scale) => convert_decimals::<Decimal128Type>(array, *scale),
        DataType::Decimal256(_, scale) => convert_decimals::<Decimal256Type>(array, *scale),
        DataType::Boolean => array.as_boolean().iter().map(|flag| flag.map(f64::from)).collect(),
        _ => return None
    ))
}

/// Takes the result of [`simplify_array`]. Returns `None` for a nested type.
pub(crate) fn convert_to_text(array: &dyn Array) -> Option<StringArray> {
    fn format_values(values: impl Iterator<Item = Option<impl std::fmt::Debug>>) -> StringArray {
        let mut builder = StringBuilder::new();
        for value in values {
            value.iter().for_each(|value| write!(builder, "{value:?}").expect("writing to memory succeeds"));
            builder.append_value("");
        }
        builder.finish()
    }
    Some(downcast_integer_array!(
        array => format_values(array.iter()),
        DataType::Utf8 => array.as_string().clone(),
        DataType::Boolean => format_values(array.as_boolean().iter()),
        DataType::Timestamp(_, Some(_)) => format_times(array.as_primitive(), "%FT%T%.fZ"),
        DataType::Timestamp(_, None) => {
            let times: &TimestampMicrosecondArray = array.as_primitive();
            let has_only_dates = times.iter().flatten().all(|microseconds| microseconds % 86_400_000_000 == 0);
            format_times(times, if has_only_dates { "%F" } else { "%FT%T%.f" })
        },
        _ => format_values(convert_to_numbers(array)?.iter())
    ))
}
