//! Reading and writing Parquet.

use std::sync::Arc;

use arrow_array::types::{Float16Type, Int8Type};
use arrow_array::*;
use arrow_schema::{DataType, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use pessimist_import::{PlantConfig, import_log, write_csv, write_parquet};
use pessimist_task::LogBuilder;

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

/// Returns the clean log's times, counted in `1 / factor` seconds, as a type that is stored in 64 bits.
fn create_times(factor: i64, data_type: DataType) -> ArrayRef {
    make_array(create_seconds(factor).to_data().into_builder().data_type(data_type).build().unwrap())
}

fn create_text_arrays(cells: [&str; 4]) -> Vec<ArrayRef> {
    vec![
        Arc::new(StringArray::from_iter_values(cells)),
        Arc::new(LargeStringArray::from_iter_values(cells)),
        Arc::new(StringViewArray::from_iter_values(cells)),
        Arc::new(BinaryArray::from_iter_values(cells)),
        Arc::new(DictionaryArray::<Int8Type>::from_iter(cells)),
    ]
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
        assert!(pessimist_task::Log { signals: Default::default(), ..imported } == log);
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
    let units = [TimeUnit::Second, TimeUnit::Millisecond, TimeUnit::Microsecond, TimeUnit::Nanosecond];
    for (unit, factor) in units.into_iter().zip([1, 1_000, 1_000_000, 1_000_000_000]) {
        for data_type in [DataType::Timestamp(unit, None), DataType::Duration(unit), DataType::Int64, DataType::UInt64]
        {
            assert_clean(encode_column("timestamp", create_times(factor, data_type)), "");
        }
        for zone in ["UTC", "Europe/Helsinki"] {
            let zoned = create_times(factor, DataType::Timestamp(unit, Some(zone.into())));
            assert_clean(encode_column("timestamp", zoned), "time_zone = 'Asia/Tokyo'");
        }
    }
    let seconds = [0, 1, 2, 3].map(|step| START_SECONDS + 300 * step);
    let local = TimestampSecondArray::from_iter_values(seconds.map(|value| value + 3600));
    assert_clean(encode_column("timestamp", Arc::new(local)), "time_zone = 'Europe/Berlin'");
    let mut arrays =
        create_text_arrays(["2024-03-14T10:00", "2024-03-14T10:05", "2024-03-14T10:10", "2024-03-14T10:15"]);
    arrays.push(Arc::new(Int32Array::from_iter_values(seconds.map(|value| value as i32))));
    arrays.push(Arc::new(Float64Array::from_iter_values(seconds.map(|value| value as f64))));
    for array in arrays {
        assert_clean(encode_column("timestamp", array), "");
    }
    let dates = Date32Array::from_iter_values(seconds.map(|value| (value / 86_400) as i32));
    let times = Time32SecondArray::from_iter_values(seconds.map(|value| (value % 86_400) as i32));
    let separate = encode_parquet(&[("day", Arc::new(dates)), ("timestamp", Arc::new(times))], Compression::SNAPPY);
    assert_clean(separate, "date_column = 'day'");
}

#[test]
fn spark_timestamps_without_a_zone_are_utc() {
    let timestamps = create_times(1_000_000_000, DataType::Timestamp(TimeUnit::Nanosecond, None));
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
    let (setpoints, mut arrays) = (ROWS.map(|row| row[2]), create_text_arrays(["80", "81.5", "79", "78.5"]));
    arrays.push(Arc::new(Float16Array::from_iter_values(
        setpoints.map(<Float16Type as ArrowPrimitiveType>::Native::from_f32),
    )));
    arrays.push(Arc::new(Float32Array::from_iter_values(setpoints)));
    let decimals = Decimal128Array::from_iter_values(setpoints.map(|value| (100.0 * value) as i128));
    arrays.push(Arc::new(decimals.with_precision_and_scale(9, 2).unwrap()));
    for array in arrays {
        assert_clean(encode_column("setpoint", array), "");
    }
    assert_refused(encode_column("setpoint", create_times(1, DataType::Date64)), "", &["\"setpoint\"", "type"]);
}

#[test]
fn interleaved_series_and_terminals_are_read_in_every_type() {
    let timestamps: ArrayRef = Arc::new(Int64Array::from(vec![0, 0, 300, 300]));
    let mut all_series = create_text_arrays(["7", "3", "7", "3"]);
    all_series.push(Arc::new(Int8Array::from(vec![7, 3, 7, 3])));
    all_series.push(Arc::new(UInt32Array::from(vec![7, 3, 7, 3])));
    let all_terminals: [ArrayRef; 4] = [
        Arc::new(BooleanArray::from(vec![Some(false), None, Some(true), Some(false)])),
        Arc::new(Int64Array::from(vec![Some(0), None, Some(1), Some(0)])),
        Arc::new(Float32Array::from(vec![Some(0.0), None, Some(1.0), Some(0.0)])),
        Arc::new(StringArray::from(vec![Some("0"), None, Some("1"), Some("0")])),
    ];
    for (series, terminals) in all_series.into_iter().zip(all_terminals.into_iter().cycle()) {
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

#[test]
fn huge_text_that_a_dictionary_repeats_in_every_row_is_refused() {
    let encode_notes = |byte_count| {
        let mut columns: Vec<(&str, ArrayRef)> = Vec::new();
        let times = (0..1024).map(|step| START_SECONDS + 300 * step);
        columns.push(("timestamp", Arc::new(Int64Array::from_iter_values(times))));
        for name in ["outdoor_temperature", "load", "setpoint", "reward"] {
            let values = create_values(columns.len() - 1);
            let indexes = UInt32Array::from_iter_values((0..1024).map(|row| row % 4));
            columns.push((name, Arc::new(DictionaryArray::new(indexes, values))));
        }
        let note = "x".repeat(byte_count);
        columns.push(("note", Arc::new(StringArray::from_iter_values(std::iter::repeat_n(&note, 1024)))));
        encode_parquet(&columns, Compression::SNAPPY)
    };
    assert_eq!(import_file(encode_notes(10_000), "").unwrap().0.count_rows(), 1024);
    assert_refused(encode_notes(100_000), "", &["log0.csv", "expands to over 200 times"]);
}
