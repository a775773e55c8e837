//! Conversion from row-major samples to a panel.

use super::vector::{Vector, cast_rows_mut};

/// Transposes at most one panel's worth of `samples` into `panel`, and zeroes the lanes that have no sample.
pub fn load_panel<V: Vector, const N: usize>(samples: &[f32], panel: &mut [f32]) {
    let panel_width = N * V::LANE_COUNT;
    let feature_count = panel.len() / panel_width;
    if samples.len() < panel.len() || feature_count < 4 {
        panel.fill(0.0);
        for (feature, row) in panel.chunks_exact_mut(panel_width).enumerate() {
            row.iter_mut().zip(samples.chunks_exact(feature_count)).for_each(|(lane, sample)| *lane = sample[feature]);
        }
        return;
    }
    V::run_with_features(
        #[inline(always)]
        || {
            let rows = cast_rows_mut::<V, N>(panel);
            for vector in 0..N {
                let samples = &samples[vector * V::LANE_COUNT * feature_count..];
                for start in (0..feature_count).step_by(4) {
                    // The last block overlaps the previous one if `feature_count` is not a multiple of 4.
                    let start = start.min(feature_count - 4);
                    let columns = V::load_columns(&samples[start..], feature_count);
                    for (row, column) in rows[start..][..4].iter_mut().zip(columns) {
                        row[vector] = column;
                    }
                }
            }
        },
    );
}
