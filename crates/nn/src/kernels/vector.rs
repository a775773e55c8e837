//! The SIMD operations that the kernels are written in.

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::Pod;

/// A SIMD register of `f32` lanes.
///
/// The methods are safe because a kernel is instantiated for a type only after its CPU features were detected. They
/// compile to single instructions only when inlined into [`Self::run_with_features`], so kernels mark every helper
/// and closure `#[inline(always)]` and use plain loops, not iterator closures.
pub trait Vector: Pod + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self> {
    const LANE_COUNT: usize = size_of::<Self>() / size_of::<f32>();

    /// Calls `kernel` from a function that is compiled with this type's CPU features.
    fn run_with_features<Output>(kernel: impl FnOnce() -> Output) -> Output;

    fn broadcast_value(value: f32) -> Self;

    /// Returns `self + left * right`. For packed BF16 operands, the product is the dot product of each lane's pairs.
    fn add_product(self, left: Self, right: Self) -> Self;

    /// Shifts the bits of each lane left by 23, the width of the mantissa.
    fn shift_into_exponent(self) -> Self;

    /// Returns the larger value. A NaN in `self` is kept.
    fn clamp_below(self, limit: Self) -> Self;

    /// Returns the smaller value. A NaN in `self` is kept.
    fn clamp_above(self, limit: Self) -> Self;

    /// Zeroes the lanes in which `condition` is not above 0.
    fn keep_where_positive(self, condition: Self) -> Self;

    /// Returns the sum of the lanes of each vector.
    fn sum_lanes(vectors: [Self; 4]) -> [f32; 4];

    /// Transposes the 4 x 4 block that `rows` form in each group of four lanes.
    fn transpose_blocks(rows: [Self; 4]) -> [Self; 4];

    /// Returns the first four columns of a row-major matrix with `LANE_COUNT` rows that start `stride` values apart.
    fn load_columns(matrix: &[f32], stride: usize) -> [Self; 4];
}

/// Views a panel as rows of `N` vectors.
#[inline(always)]
pub fn cast_rows<V: Vector, const N: usize>(panel: &[f32]) -> &[[V; N]] {
    bytemuck::cast_slice(panel).as_chunks().0
}

#[inline(always)]
pub fn cast_rows_mut<V: Vector, const N: usize>(panel: &mut [f32]) -> &mut [[V; N]] {
    bytemuck::cast_slice_mut(panel).as_chunks_mut().0
}
