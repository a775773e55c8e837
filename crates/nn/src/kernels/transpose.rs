//! Conversion between row-major samples and panels.

use std::slice::from_ref;

use bytemuck::cast_slice;

use super::vector::{Vector, cast_rows, cast_rows_mut};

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

/// Transposes `panel` into row-major `samples`, which may be fewer than the panel's lanes.
pub fn store_panel<V: Vector, const N: usize>(panel: &[f32], samples: &mut [f32]) {
    let panel_width = N * V::LANE_COUNT;
    let feature_count = panel.len() / panel_width;
    if feature_count == 1 {
        return samples.copy_from_slice(&panel[..samples.len()]);
    }
    if samples.len() < panel.len() || feature_count < 4 {
        for (feature, row) in panel.chunks_exact(panel_width).enumerate() {
            samples.chunks_exact_mut(feature_count).zip(row).for_each(|(sample, &lane)| sample[feature] = lane);
        }
        return;
    }
    V::run_with_features(
        #[inline(always)]
        move || {
            let rows = cast_rows::<V, N>(panel);
            for vector in 0..N {
                let samples = &mut samples[vector * V::LANE_COUNT * feature_count..];
                for start in (0..feature_count).step_by(4) {
                    let start = start.min(feature_count - 4);
                    let rows = &rows[start..][..4];
                    let blocks =
                        V::transpose_blocks([rows[0][vector], rows[1][vector], rows[2][vector], rows[3][vector]]);
                    for (offset, block) in blocks.iter().enumerate() {
                        for (group, values) in cast_slice::<V, [f32; 4]>(from_ref(block)).iter().enumerate() {
                            samples[(4 * group + offset) * feature_count + start..][..4].copy_from_slice(values);
                        }
                    }
                }
            }
        },
    );
}
