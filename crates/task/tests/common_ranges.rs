//! The range that enough rows of a column reach.

use pessimist_task::disclosure::find_common_ranges;

#[test]
fn common_ranges_equal_the_order_statistics_of_sorted_columns() {
    let columns: [fn(usize) -> f32; 6] = [
        |row| (row as f32).sin(),
        |row| row as f32,
        |row| -(row as f32),
        |_| 2.5,
        |row| (row * 7 % 3) as f32 - 1.0,
        |row| [f32::NAN, -0.0, 0.0, f32::NEG_INFINITY][row % 4],
    ];
    for row_count in [1, 2, 3, 30, 31, 32, 33, 1000] {
        let values: Vec<f32> = (0..row_count).flat_map(|row| columns.map(|get_value| get_value(row))).collect();
        let actual = find_common_ranges(&values, columns.len());
        for (column, get_value) in columns.into_iter().enumerate() {
            let mut sorted: Vec<f32> = (0..row_count).map(get_value).collect();
            sorted.sort_by(f32::total_cmp);
            let rank = ((row_count - 1) / 2).min(15);
            let expected = [sorted[rank], sorted[row_count - 1 - rank]];
            assert_eq!(
                actual[column].map(f32::to_bits),
                expected.map(f32::to_bits),
                "{row_count} rows, column {column}"
            );
        }
    }
    assert_eq!(find_common_ranges(&[], 2), [[0.0; 2]; 2]);
}
