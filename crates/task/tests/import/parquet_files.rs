//! Reading and writing Parquet.

use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampSecondArray};
use arrow_schema::{DataType, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use pessimist_task::{LogBuilder, PlantConfig, import_log, write_csv, write_parquet};

use crate::support::*;

/// Returns the clean log as Parquet, with `replacements` added or put in place of the columns of the same name.
fn encode_parquet(replacements: &[(&str, ArrayRef)], compression: Compression) -> Vec<u8> {
    encode_with_properties(replacements, WriterProperties::builder().set_compression(compression).build())
}

fn encode_with_properties(replacements: &[(&str, ArrayRef)], properties: WriterProperties) -> Vec<u8> {
    let mut columns: Vec<(&str, ArrayRef)> = vec![("timestamp", Arc::new(create_seconds(1)))];
    for (index, name) in ["outdoor_temperature", "load", "setpoint", "reward"].into_iter().enumerate() {
        columns.push((name, create_values(index)));
    }
    columns.retain(|(name, _)| replacements.iter().all(|(replaced_name, _)| name != replaced_name));
    let batch = RecordBatch::try_from_iter([&columns, replacements].concat()).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn encode_column(name: &str, column: ArrayRef) -> Vec<u8> {
    encode_parquet(&[(name, column)], Compression::UNCOMPRESSED)
}

fn create_seconds(factor: i64) -> Int64Array {
    (0..4).map(|step| (START_SECONDS + 300 * step) * factor).collect()
}

fn create_values(index: usize) -> ArrayRef {
    Arc::new(Float64Array::from_iter_values(ROWS.map(|row| row[index].into())))
}

fn create_dictionary_type(value_type: DataType) -> DataType {
    DataType::Dictionary(Box::new(DataType::Int8), Box::new(value_type))
}

#[test]
fn written_files_import_unchanged() {
    let task = parse_task();
    let mut builder = LogBuilder::new(&task);
    for (series, start_seconds, row_count) in [("9", 0, 5000), ("9", 3_000_000, 3), ("10", 600, 40)] {
        builder.start_segment(series, start_seconds);
        for row in 0..row_count {
            let value = (row as f32).sin();
            builder.push_row(&[value, 100.0 + value], &[80.0 + value], value * 1e-7, row % 1000 == 7);
        }
    }
    let log = builder.build_log();
    let directory = tempfile::tempdir().unwrap();
    let (parquet_path, csv_path) = (directory.path().join("log.parquet"), directory.path().join("log.csv"));
    write_parquet(&task, &log, &parquet_path).unwrap();
    write_csv(&task, &log, &csv_path).unwrap();
    for path in [parquet_path, csv_path] {
        let (imported, report) = import_log(&task, &[path], &PlantConfig::default()).unwrap();
        assert!(imported == log);
        assert_eq!((report.transition_count, report.terminal_count, report.dropped_transitions.gap), (5040, 6, 1));
    }
}

#[test]
fn every_codec_is_read() {
    let compressed = [Compression::GZIP(Default::default()), Compression::BROTLI(Default::default())];
    let fast = [Compression::SNAPPY, Compression::LZ4, Compression::LZ4_RAW, Compression::ZSTD(Default::default())];
    for compression in compressed.into_iter().chain(fast) {
        assert_clean(encode_parquet(&[], compression), "");
    }
}

#[test]
fn every_timestamp_encoding_is_read() {
    let seconds = TimestampSecondArray::from_iter_values(create_seconds(1).values().iter().copied());
    for unit in [TimeUnit::Second, TimeUnit::Millisecond, TimeUnit::Microsecond, TimeUnit::Nanosecond] {
        let naive = arrow_cast::cast(&seconds, &DataType::Timestamp(unit, None)).unwrap();
        assert_clean(encode_column("timestamp", naive.clone()), "");
        for zone in ["UTC", "Europe/Helsinki"] {
            let data = naive.to_data().into_builder().data_type(DataType::Timestamp(unit, Some(zone.into())));
            let zoned = arrow_array::make_array(data.build().unwrap());
            assert_clean(encode_column("timestamp", zoned), "time_zone = 'Asia/Tokyo'");
        }
    }
    let local = TimestampSecondArray::from_iter_values(seconds.values().iter().map(|value| value + 3600));
    assert_clean(encode_column("timestamp", Arc::new(local)), "time_zone = 'Europe/Berlin'");
    for factor in [1, 1_000, 1_000_000, 1_000_000_000] {
        assert_clean(encode_column("timestamp", Arc::new(create_seconds(factor))), "");
    }
    for data_type in [DataType::Int32, DataType::UInt64, DataType::Float64, DataType::Duration(TimeUnit::Second)] {
        assert_clean(encode_column("timestamp", arrow_cast::cast(&create_seconds(1), &data_type).unwrap()), "");
    }
    for data_type in [DataType::Utf8, DataType::LargeUtf8, DataType::Utf8View] {
        assert_clean(encode_column("timestamp", arrow_cast::cast(&seconds, &data_type).unwrap()), "");
    }
}

#[test]
fn spark_timestamps_without_a_zone_are_utc() {
    let nanosecond_type = DataType::Timestamp(TimeUnit::Nanosecond, None);
    let timestamps = arrow_cast::cast(&create_seconds(1_000_000_000), &nanosecond_type).unwrap();
    let metadata = vec![KeyValue::new("org.apache.spark.version".into(), "3.5.1".to_string())];
    let properties = WriterProperties::builder().set_key_value_metadata(Some(metadata)).build();
    assert_clean(encode_with_properties(&[("timestamp", timestamps)], properties), "time_zone = 'Asia/Tokyo'");
}

#[test]
fn a_null_timestamp_in_a_named_zone_skips_its_row() {
    let seconds = TimestampSecondArray::from(vec![Some(0), Some(300), Some(600), None]);
    let (_, report) = import_file(encode_column("timestamp", Arc::new(seconds.with_timezone("UTC"))), "").unwrap();
    assert_eq!((report.transition_count, report.skipped_rows.not_data), (2, 1));
}

#[test]
fn every_value_type_is_read() {
    let numeric_types = [DataType::Float16, DataType::Float32, DataType::Decimal128(9, 2)];
    let text_types = [DataType::Utf8, DataType::LargeUtf8, create_dictionary_type(DataType::Utf8)];
    for data_type in numeric_types.into_iter().chain(text_types) {
        assert_clean(encode_column("setpoint", arrow_cast::cast(&create_values(2), &data_type).unwrap()), "");
    }
}

#[test]
fn interleaved_series_and_terminals_are_read_in_every_type() {
    let timestamps: ArrayRef = Arc::new(Int64Array::from(vec![0, 0, 300, 300]));
    let series_types = [DataType::Int8, DataType::UInt32, DataType::Utf8View, create_dictionary_type(DataType::Utf8)];
    let terminal_types = [DataType::Boolean, DataType::Int64, DataType::Float32, DataType::Utf8];
    for (series_type, terminal_type) in series_types.iter().zip(&terminal_types) {
        let series = arrow_cast::cast(&Int64Array::from(vec![7, 3, 7, 3]), series_type).unwrap();
        let terminals = Int64Array::from(vec![Some(0), None, Some(1), Some(0)]);
        let terminals = arrow_cast::cast(&terminals, terminal_type).unwrap();
        let columns = [("timestamp", timestamps.clone()), ("series", series), ("terminal", terminals)];
        let (log, report) = import_file(encode_parquet(&columns, Compression::SNAPPY), "").unwrap();
        assert_eq!(log.series_names, ["3", "7"]);
        assert_eq!(log.rewards, [-0.5, -2.0, -0.25, -1.0]);
        assert_eq!((report.transition_count, report.terminal_count), (3, 1));
    }
}

#[test]
fn warnings_name_the_row() {
    let timestamps = StringArray::from(vec!["2024-03-14 10:00", "2024-03-14 10:05", "2024-13-14 10:10", ""]);
    assert_damaged(
        encode_column("timestamp", Arc::new(timestamps)),
        &[1200.5, 1300.25],
        &["log0.csv, row 3", "2024-13-14"],
    );
}

#[test]
fn corrupt_files_never_panic() {
    let bytes = encode_parquet(&[], Compression::SNAPPY);
    assert_refused(&bytes[..bytes.len() / 2], "", &["log0.csv", "truncated or corrupt"]);
    let corrupt_byte = |index: usize| [&bytes[..index], &[bytes[index] ^ 0x15], &bytes[index + 1..]].concat();
    let error_count = (4..bytes.len()).filter(|&index| import_file(corrupt_byte(index), "").is_err()).count();
    assert!(error_count > 100, "{error_count}");
}
